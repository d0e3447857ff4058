//! Gives a device one job at a time, and stops waiting for a job that takes too long.
//!
//! A call to a library cannot be interrupted, so there are two threads: one makes the calls, and one watches the clock.
//! Callers therefore need no timer, and may wait in a runtime or outside of one.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

use super::Fault;

type Job<S> = Box<dyn FnOnce(&mut S) + Send>;

pub struct Queue<D>(Sender<Job<Watch<D>>>);

struct Watch<D> {
    device: Sender<Job<D>>,
    timeout: Duration,
    /// It is disconnected once the last job has ended.
    overdue: Option<Receiver<()>>,
}

impl<D: Send + 'static> Queue<D> {
    pub fn start(device: D, timeout: Duration) -> Result<Self, Fault> {
        serve("device-watch", Watch { device: serve("device", device)?, timeout, overdue: None }).map(Self)
    }

    /// Returns at once. `reply` is called exactly once, and must not block.
    pub fn push<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut D) -> Result<T, Fault> + Send + 'static,
        reply: impl FnOnce(Result<T, Fault>) + Send + 'static,
    ) {
        self.0.send(Box::new(|watch| reply(watch.run(work)))).expect("the thread lasts as long as its queue");
    }
}

impl<D> Watch<D> {
    /// While a job is overdue the others fail at once, so none pile up behind a device that hangs.
    fn run<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut D) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let silent = || Fault::passing(format!("it has not answered within {:?}", self.timeout));
        if self.overdue.as_ref().is_some_and(|job| job.try_recv() == Err(TryRecvError::Empty)) {
            return Err(silent());
        }
        let ((answer, answered), (running, ended)) = (mpsc::channel(), mpsc::channel());
        self.device.send(Box::new(move |device| drop((answer.send(work(device)), running)))).ok();
        let result = answered.recv_timeout(self.timeout);
        self.overdue = matches!(result, Err(RecvTimeoutError::Timeout)).then_some(ended);
        result.map_err(|_| silent())?
    }
}

fn serve<S: Send + 'static>(name: &str, mut state: S) -> Result<Sender<Job<S>>, Fault> {
    let (sender, jobs) = mpsc::channel::<Job<S>>();
    let started =
        thread::Builder::new().name(name.into()).spawn(move || jobs.iter().for_each(|job| job(&mut state)));
    started.map(|_| sender).map_err(|error| Fault::passing(format!("its thread cannot start: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_behind_one_that_hangs_fail_without_running_and_the_device_serves_again_afterwards() {
        let queue = Queue::start(0, Duration::from_millis(20)).unwrap();
        let ((release, hang), (reply, replies)) = (mpsc::channel::<()>(), mpsc::channel());
        let ask = |work: Box<dyn FnOnce(&mut u32) -> u32 + Send>| {
            let reply = reply.clone();
            queue.push(|runs| Ok(work(runs)), move |result| reply.send(result).unwrap());
            replies.recv().unwrap()
        };
        assert!(ask(Box::new(move |_| hang.iter().count() as u32)).unwrap_err().may_pass);
        for _ in 0..100 {
            assert!(ask(Box::new(|runs| std::mem::replace(runs, 1))).is_err());
        }
        drop(release);
        assert_eq!(std::iter::repeat_with(|| ask(Box::new(|runs| *runs))).find_map(Result::ok), Some(0));
    }
}
