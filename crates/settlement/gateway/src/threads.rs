//! The threads that serve reads. Payments go before them whenever cores are short.

use std::{io, thread};

use switchyard_replica::Deputy;
use switchyard_server::panics::contain;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::limits::{DISK_READS_MAX, FOLLOWER_READS_MAX, LOOKUP_READS_MAX};

/// Beside a thread of normal priority, one of these gets a tenth of a core. So reads slow down, but never stop.
#[cfg(target_os = "linux")]
const READS_NICENESS: i32 = 10;

pub struct Threads {
    /// The gateway's own.
    pub payers: Handle,
    /// It runs at a low priority, and so do its blocking threads.
    pub readers: Handle,
    /// Execution waits for whoever holds the ledger's lock, so that thread keeps the normal priority.
    ledger: Deputy,
}

/// Dropping it ends the tasks of [`Threads::readers`].
pub struct Running(Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>);

impl Threads {
    pub fn start(payers: Handle) -> io::Result<(Self, Running)> {
        let (ledger, lower_priority) = (Deputy::start(|job| _ = contain(job))?, way_giver());
        let deputy = ledger.clone();
        let give_way = move || {
            deputy.appoint();
            lower_priority();
        };
        let runtime = Builder::new_current_thread()
            .enable_all()
            .thread_name("reads")
            .on_thread_start(give_way.clone())
            .max_blocking_threads(DISK_READS_MAX + FOLLOWER_READS_MAX + LOOKUP_READS_MAX)
            .build()?;
        let (readers, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name("readers".into()).spawn(move || {
            give_way();
            runtime.block_on(stopped).ok();
            runtime.shutdown_background();
        })?;
        Ok((Self { payers, readers, ledger }, Running(Some((stop, thread)))))
    }

    pub fn on_ledger_thread<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, result) = oneshot::channel();
        let job = move || {
            if !done.is_closed() {
                done.send(job()).ok();
            }
        };
        self.ledger.run(job);
        result
    }
}

impl Running {
    /// The readers stop first. A connection that has moved to them keeps timers of the `payers`, which panic once that has gone.
    pub fn stop_with(self, payers: Runtime) {
        drop(self);
        payers.shutdown_background();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

/// A function that lowers its thread's priority below that of this one. A new thread inherits its maker's niceness, so the
/// value is set and not added to.
#[cfg(target_os = "linux")]
fn way_giver() -> impl Fn() + Copy + Send + Sync {
    let niceness = rustix::process::getpriority_process(None).unwrap_or(0) + READS_NICENESS;
    move || _ = rustix::process::setpriority_process(None, niceness)
}

/// Other systems have one niceness for the whole process.
#[cfg(not(target_os = "linux"))]
fn way_giver() -> impl Fn() + Copy + Send + Sync {
    || ()
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::sync::mpsc;
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use tokio::time::{Sleep, sleep};

    use super::*;

    /// Looks at its timer at the last moment at which its task could.
    struct Connection(Pin<Box<Sleep>>, mpsc::Sender<Poll<()>>);

    impl Drop for Connection {
        fn drop(&mut self) {
            self.1.send(self.0.as_mut().poll(&mut Context::from_waker(Waker::noop()))).unwrap();
        }
    }

    #[test]
    fn the_ledgers_thread_outlives_a_job_that_panics() {
        let payers = Builder::new_current_thread().build().unwrap();
        let (threads, _running) = Threads::start(payers.handle().clone()).unwrap();
        assert!(threads.on_ledger_thread(|| -> u8 { panic!("on purpose") }).blocking_recv().is_err());
        assert_eq!(threads.on_ledger_thread(|| 7).blocking_recv(), Ok(7));
    }

    #[test]
    fn a_timer_that_has_moved_to_the_readers_works_until_they_have_stopped() {
        let payers = Builder::new_current_thread().enable_all().build().unwrap();
        let ((threads, running), (looked, looks)) =
            (Threads::start(payers.handle().clone()).unwrap(), mpsc::channel());
        let inside = payers.enter();
        let connection = Connection(Box::pin(sleep(Duration::from_secs(3600))), looked);
        drop(inside);
        threads.readers.spawn(async move {
            let _open = connection;
            std::future::pending::<()>().await;
        });
        running.stop_with(payers);
        assert_eq!(looks.recv(), Ok(Poll::Pending));
    }
}
