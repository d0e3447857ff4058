//! Threads that take work off one leading thread. Whatever none of them has begun, the leader does itself.

use std::io;

use rayon::ThreadPoolBuilder;

pub struct Crew;

impl Crew {
    /// Has a crew of so many new `threads` do one piece of `work`, and waits for it.
    pub fn run<Done: Send>(
        name: &'static str,
        threads: usize,
        work: impl FnOnce() -> Done + Send,
    ) -> io::Result<Done> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(move |_| name.into()).build();
        Ok(pool.map_err(io::Error::other)?.install(work))
    }
}

fn threads() -> usize {
    rayon::current_thread_index().map_or(1, |_| rayon::current_num_threads())
}

/// Into how many parts to cut so much `work`, if less than `least` is not worth waking a thread.
pub fn parts(work: usize, least: usize) -> usize {
    (work / least).clamp(1, threads())
}

/// Runs both, side by side if that `is_worthwhile` and a thread of the crew is free.
pub fn join<A: Send, B: Send>(
    is_worthwhile: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_worthwhile && threads() > 1 { rayon::join(first, second) } else { (first(), second()) }
}

/// Does the `own` work, which cannot leave this thread, while another thread of the crew does the `other`.
pub fn beside<Done>(own: impl FnOnce() -> Done, other: impl FnOnce() + Send) -> Done {
    if threads() == 1 {
        other();
        return own();
    }
    rayon::in_place_scope(|scope| {
        scope.spawn(|_| other());
        own()
    })
}

/// The result of `work` on each of the `parts`, in their order. Each must be worth waking a thread.
pub fn map<Part: Send, Done: Send>(
    parts: impl IntoIterator<Item = Part>,
    work: impl Fn(Part) -> Done + Sync,
) -> Vec<Done> {
    fn halve<Slot: Send>(slots: &mut [Slot], work: &(impl Fn(&mut Slot) + Sync)) {
        if slots.len() < 2 {
            return slots.iter_mut().for_each(work);
        }
        let (first, second) = slots.split_at_mut(slots.len() / 2);
        join(true, || halve(first, work), || halve(second, work));
    }
    let mut slots = Vec::from_iter(parts.into_iter().map(|part| (Some(part), None)));
    halve(&mut slots, &|(part, done)| *done = part.take().map(&work));
    slots.into_iter().filter_map(|(_, done)| done).collect()
}

/// Drops `garbage`, on another thread of the crew if that `is_worthwhile`.
pub fn discard(is_worthwhile: bool, garbage: impl Send + 'static) {
    if is_worthwhile && threads() > 1 {
        rayon::spawn(move || drop(garbage));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn without_a_crew_all_runs_on_the_calling_thread() {
        assert_eq!(parts(1000, 1), 1);
        assert_eq!(map(0..9, |_| thread::current().id()), [thread::current().id(); 9]);
    }

    #[test]
    fn a_crew_works_side_by_side_and_keeps_the_order() {
        let led = || {
            let barrier = Barrier::new(3);
            assert_eq!([parts(5, 10), parts(25, 10), parts(1000, 10)], [1, 2, 3]);
            map(0..3, |_| barrier.wait());
            let pair = Barrier::new(2);
            beside(|| pair.wait(), || _ = pair.wait());
            assert_eq!(map(0..100, |part| part), Vec::from_iter(0..100));
        };
        Crew::run("test", 3, led).unwrap();
    }
}
