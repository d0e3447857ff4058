use std::collections::VecDeque;

/// Does the `work` for so many `items` at once, each on a thread of its own, and gives the results to `take` in order.
pub fn in_order<Item: Send, Done: Send, Error>(
    items: impl Iterator<Item = Item>,
    at_once: usize,
    work: impl Fn(Item) -> Done + Sync,
    mut take: impl FnMut(Done) -> Result<(), Error>,
) -> Result<(), Error> {
    std::thread::scope(|scope| {
        let work = &work;
        let mut threads = items.fuse().map(|item| scope.spawn(move || work(item)));
        let mut running = VecDeque::from_iter(threads.by_ref().take(at_once.max(1)));
        while let Some(oldest) = running.pop_front() {
            let done = oldest.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            running.extend(threads.next());
            take(done)?;
        }
        Ok(())
    })
}
