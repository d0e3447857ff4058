//! Threads that any other may borrow while they are idle.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rayon::{ThreadPool, ThreadPoolBuilder};

static HELPERS: OnceLock<ThreadPool> = OnceLock::new();
/// The parts that are being tested, by callers and by helpers.
static BUSY: AtomicUsize = AtomicUsize::new(0);

/// Lets [`all`] use so many `cores`, unless the process has helpers already. Each thread first calls `prepare`.
pub fn start_helpers(name: &'static str, cores: usize, prepare: fn()) -> io::Result<()> {
    if cores > 1 && HELPERS.get().is_none() {
        let builder = ThreadPoolBuilder::new().num_threads(cores - 1).thread_name(move |_| name.into());
        HELPERS.set(builder.start_handler(move |_| prepare()).build().map_err(io::Error::other)?).ok();
    }
    Ok(())
}

/// Whether every part of the `items` passes the `test`. They are cut into `parts_max` at most, and only as far as other
/// callers leave cores free. So no part waits for a thread, and under a full load nothing is lost by the cutting.
pub fn all<Item: Sync>(items: &[Item], parts_max: usize, test: impl Fn(&[Item]) -> bool + Sync) -> bool {
    let Some(helpers) = HELPERS.get().filter(|_| parts_max.min(items.len()) > 1) else { return test(items) };
    let parts_beside =
        |busy: usize| (helpers.current_num_threads() + 1).saturating_sub(busy).clamp(1, parts_max);
    let (Ok(busy) | Err(busy)) = BUSY.fetch_update(Relaxed, Relaxed, |busy| Some(busy + parts_beside(busy)));
    let (mut parts, passed) = (items.chunks(items.len().div_ceil(parts_beside(busy))), AtomicBool::new(true));
    let (own, test) = (parts.next(), &|part| _ = passed.fetch_and(test(part), Relaxed));
    helpers.in_place_scope(|scope| {
        parts.for_each(|part| scope.spawn(move |_| test(part)));
        own.into_iter().for_each(test);
    });
    BUSY.fetch_sub(parts_beside(busy), Relaxed);
    passed.into_inner()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_failing_item_fails_the_whole_wherever_it_lies() {
        start_helpers("test", 4, || {}).unwrap();
        for (count, parts_max) in (0..12).flat_map(|count| (0..7).map(move |parts| (count, parts))) {
            let items = Vec::from_iter(0..count);
            for bad in 0..=count {
                assert_eq!(all(&items, parts_max, |part| !part.contains(&bad)), bad == count);
            }
        }
    }
}
