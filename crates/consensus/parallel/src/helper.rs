//! A thread that works ahead of another, which never waits for it.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock, Weak};
use std::{io, thread};

/// Work that is late is done twice, so a helper that was late is given none of the next so many offers.
const OFFERS_SKIPPED: usize = 8;

struct Task<Done> {
    work: Box<dyn Fn() -> Done + Send + Sync>,
    done: OnceLock<Done>,
}

/// Its thread ends when it is dropped.
pub struct Helper<Done> {
    tasks: Sender<Weak<Task<Done>>>,
    offers_to_skip: usize,
}

pub struct Offer<Done> {
    task: Arc<Task<Done>>,
    is_sent: bool,
}

impl<Done: Clone + Send + Sync + 'static> Helper<Done> {
    pub fn start(name: &str) -> io::Result<Self> {
        let (tasks, offered) = channel::<Weak<Task<Done>>>();
        let help = move || {
            for task in offered.iter().filter_map(|task| task.upgrade()) {
                task.done.get_or_init(&task.work);
            }
        };
        if thread::available_parallelism().is_ok_and(|cores| cores.get() > 1) {
            thread::Builder::new().name(name.into()).spawn(help)?;
        }
        Ok(Self { tasks, offers_to_skip: 0 })
    }

    pub fn offer(&mut self, work: impl Fn() -> Done + Send + Sync + 'static) -> Offer<Done> {
        let task = Arc::new(Task { work: Box::new(work), done: OnceLock::new() });
        let is_sent = self.offers_to_skip == 0 && self.tasks.send(Arc::downgrade(&task)).is_ok();
        self.offers_to_skip = self.offers_to_skip.saturating_sub(1);
        Offer { task, is_sent }
    }

    /// The helper's result if it has one. Otherwise the caller does the work, since a thread that has lost its core may
    /// stand still for far longer than the work takes.
    pub fn take(&mut self, Offer { task, is_sent }: Offer<Done>) -> Done {
        if let Some(done) = task.done.get() {
            return done.clone();
        }
        if is_sent {
            self.offers_to_skip = OFFERS_SKIPPED;
        }
        // Unwrapping withdraws a task that the helper has not begun.
        Arc::try_unwrap(task).map_or_else(|begun| (begun.work)(), |withdrawn| (withdrawn.work)())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn is_helper() -> bool {
        thread::current().name() == Some("helper")
    }

    #[test]
    fn a_helper_that_stands_still_holds_up_nobody_and_is_used_again_later() {
        let (mut helper, barrier) = (Helper::start("helper").unwrap(), Arc::new(Barrier::new(2)));
        let its_barrier = barrier.clone();
        let stuck = helper.offer(move || {
            if is_helper() {
                its_barrier.wait();
                its_barrier.wait();
            }
            is_helper()
        });
        // A machine with one core has no helper.
        if !stuck.is_sent {
            return assert!(!helper.take(stuck));
        }
        barrier.wait();
        assert!(!helper.take(stuck));
        barrier.wait();
        assert!((0..OFFERS_SKIPPED).all(|_| !helper.offer(is_helper).is_sent));
        let prompt = helper.offer(is_helper);
        prompt.task.done.wait();
        assert!(helper.take(prompt));
    }
}
