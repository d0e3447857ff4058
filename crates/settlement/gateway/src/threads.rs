//! The threads that serve all but submissions, so that no other call can keep a payment waiting.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::{io, thread};

use switchyard_replica::Deputy;
use switchyard_server::panics::contain;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::limits::{DECISION_CHECKS_MAX, DISK_READS_MAX, FOLLOWER_READS_MAX, LOOKUP_READS_MAX};
use crate::room::Caller;
use crate::usage::{Usage, Work, thread_time};

/// Beside a thread of normal priority, one of these gets a tenth of a core. So reads slow down, but never stop.
#[cfg(target_os = "linux")]
const READS_NICENESS: i32 = 10;

pub struct Threads {
    /// The gateway's own.
    pub payers: Handle,
    /// Payments may be waiting for these calls, so it keeps the normal priority.
    calls: Handle,
    /// It runs at a low priority, and so do its blocking threads.
    pub readers: Handle,
    /// Execution waits for whoever holds the ledger's lock, so that thread keeps the normal priority.
    ledger: Deputy,
}

/// Dropping it ends the tasks of the readers, and then those of the calls, whose timers the readers may have taken over.
pub struct Running(Vec<(oneshot::Sender<()>, thread::JoinHandle<()>)>);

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
            .max_blocking_threads(
                DISK_READS_MAX + FOLLOWER_READS_MAX + LOOKUP_READS_MAX + DECISION_CHECKS_MAX,
            )
            .build()?;
        let mut running = Running(Vec::new());
        let readers = running.add("readers", runtime, give_way)?;
        let calls = running.add("calls", Builder::new_current_thread().enable_all().build()?, || ())?;
        Ok((Self { payers, calls, readers, ledger }, running))
    }

    /// Runs a call that is no submission, and charges its time to its `caller`.
    pub fn spawn_call(&self, caller: &Caller, call: impl Future<Output = ()> + Send + 'static) {
        let (usage, readers) = (caller.usage.clone(), self.readers.clone());
        let call = usage.clone().govern(call);
        if caller.only_reads() || usage.is_overdrawn(Work::Calls) {
            readers.spawn(call);
        } else {
            self.calls.spawn(run_within_ration(usage, call, readers));
        }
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

/// Thousands of calls may have begun before the first is charged, so each looks at the ration whenever it wakes.
fn run_within_ration(
    usage: Arc<Usage>,
    call: impl Future<Output = ()> + Send + 'static,
    readers: Handle,
) -> impl Future<Output = ()> {
    let mut call = Some(Box::pin(call));
    poll_fn(move |task| {
        if let Some(call) = call.take_if(|_| usage.is_overdrawn(Work::Calls)) {
            readers.spawn(call);
        }
        let Some(call) = &mut call else { return Poll::Ready(()) };
        let (began, polled) = (thread_time(), call.as_mut().poll(task));
        usage.charge(Work::Calls, thread_time().saturating_sub(began));
        polled
    })
}

impl Running {
    fn add(
        &mut self,
        name: &str,
        runtime: Runtime,
        prepare: impl FnOnce() + Send + 'static,
    ) -> io::Result<Handle> {
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            prepare();
            runtime.block_on(stopped).ok();
            runtime.shutdown_background();
        })?;
        self.0.push((stop, thread));
        Ok(handle)
    }

    /// The readers stop first. A connection that has moved to them keeps timers of the `payers`, which panic once that has gone.
    pub fn stop_with(self, payers: Runtime) {
        drop(self);
        payers.shutdown_background();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        for (stop, thread) in self.0.drain(..) {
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
    use crate::limits::{CONNECTION_THREAD_PARTS, RATION_PERIOD};
    use crate::room::{Room, tests::connect};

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

    #[tokio::test]
    async fn a_call_moves_to_the_readers_once_its_caller_is_beyond_its_ration() {
        let (threads, _running) = Threads::start(Handle::current()).unwrap();
        let (caller, (done, names)) = (connect(&Room::new(1 << 20, usize::MAX)).unwrap(), oneshot::channel());
        let name = || thread::current().name().unwrap().to_owned();
        threads.spawn_call(&caller, async move {
            let first = name();
            let began = thread_time();
            while thread_time() < began + 2 * RATION_PERIOD / CONNECTION_THREAD_PARTS {}
            tokio::task::yield_now().await;
            done.send([first, name()]).unwrap();
        });
        assert_eq!(names.await.unwrap(), ["calls", "readers"]);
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
