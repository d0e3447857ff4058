//! Threads for the parts of a run, and the processor time that they take.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use switchyard_client::{Client, Error};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// One thread with its own timers, tasks and connections. A request begins and ends on its lane, so lanes do not wake each
/// other, and a flood on one delays no other.
pub(crate) struct Lane {
    runtime: Handle,
    /// Dropping it ends the thread.
    running: oneshot::Sender<()>,
}

impl Lane {
    pub fn start(name: &str) -> Self {
        let runtime =
            Builder::new_current_thread().enable_all().build().expect("the system has files to spare");
        let (handle, (running, ended)) = (runtime.handle().clone(), oneshot::channel());
        spawn_thread(name, move || runtime.block_on(ended));
        Self { runtime: handle, running }
    }

    /// A client that is `like` the given one, and whose connections this lane serves.
    pub fn client(&self, like: &Client) -> Result<Client, Error> {
        let _inside = self.runtime.enter();
        like.sibling()
    }

    /// The `work` starts at once.
    pub fn run<F>(&self, work: F) -> impl Future<Output = F::Output> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let task = self.runtime.spawn(work);
        async { task.await.expect("the work does not panic") }
    }

    /// Runs the lane's last `work`, and returns all the processor time that the lane has taken.
    pub async fn finish(self, work: impl Future<Output = ()> + Send + 'static) -> Duration {
        self.run(work).await;
        let spent = self.run(async { thread_time() }).await;
        drop(self.running);
        spent
    }
}

/// A lane that has fallen behind never sleeps, and would starve its connections if it did not yield.
pub(crate) async fn until(due: Instant) {
    if due > Instant::now() { tokio::time::sleep_until(due).await } else { tokio::task::yield_now().await }
}

/// Runs `work`, and the tasks that it spawns, on threads of their own.
pub(crate) async fn on_every_core<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let (done, result) = oneshot::channel();
    spawn_thread("replay", move || {
        let runtime = Builder::new_multi_thread().thread_name("check").enable_all().build();
        done.send(runtime.expect("the system has threads to spare").block_on(work)).ok();
    });
    result.await.expect("the work does not panic")
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> std::thread::JoinHandle<T> {
    std::thread::Builder::new().name(name.into()).spawn(work).expect("the system has threads to spare")
}

pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
