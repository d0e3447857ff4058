//! Threads that any other may borrow while they are idle.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::sync::{Arc, OnceLock};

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
/// callers leave cores free. The caller takes each part that no helper has begun, so it never waits for one to wake.
pub fn all<Item: Send + Sync + 'static>(
    items: Vec<Item>,
    parts_max: usize,
    test: impl Fn(&[Item]) -> bool + Send + Sync + 'static,
) -> bool {
    let parts_max = parts_max.min(items.len());
    let Some(helpers) = HELPERS.get().filter(|_| parts_max > 1) else { return test(&items) };
    let parts_beside =
        |busy: usize| (helpers.current_num_threads() + 1).saturating_sub(busy).clamp(1, parts_max);
    let (Ok(busy) | Err(busy)) = BUSY.fetch_update(Relaxed, Relaxed, |busy| Some(busy + parts_beside(busy)));
    let (parts, begun, (sender, verdicts)) = (parts_beside(busy), AtomicUsize::new(0), channel());
    let work = Arc::new(move || {
        for part in std::iter::repeat_with(|| begun.fetch_add(1, Relaxed)).take_while(|part| *part < parts) {
            let start = |part: usize| part * items.len() / parts;
            sender.send(test(&items[start(part)..start(part + 1)])).ok();
        }
    });
    std::iter::repeat_n(work.clone(), parts - 1).for_each(|work| helpers.spawn(move || work()));
    work();
    let passed = (0..parts).all(|_| verdicts.recv() == Ok(true));
    BUSY.fetch_sub(parts, Relaxed);
    passed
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
                assert_eq!(all(items.clone(), parts_max, move |part| !part.contains(&bad)), bad == count);
            }
        }
    }
}
