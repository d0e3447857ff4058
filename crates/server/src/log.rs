//! The log: one JSON object a line, on standard error.

use std::fmt::Display;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};

/// Beyond this, lines are dropped rather than make a thread wait for a slow disk.
const LINES_MAX: usize = 4_096;
const LAST_LINES_WAIT_MAX: Duration = Duration::from_secs(1);

/// These belong to the process, as the log does.
static HAS_LOGGED_STOP: AtomicBool = AtomicBool::new(false);
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

/// Dropping it writes the last lines, unless nobody reads them.
pub struct Log(Option<WorkerGuard>);

impl Log {
    pub fn start(level: Level) -> Self {
        let queue = NonBlockingBuilder::default().buffered_lines_limit(LINES_MAX).thread_name("logger");
        let (writer, guard) = queue.finish(std::io::stderr());
        DROPPED.get_or_init(|| writer.error_counter());
        let subscriber = tracing_subscriber::fmt().json().flatten_event(true).with_max_level(level);
        // A program that embeds the validator may have set its own.
        subscriber.with_writer(writer).try_init().ok();
        Self(Some(guard))
    }

    /// Writes the last line, which says how the process has ended.
    pub fn close<E: Display>(self, ending: Result<(), E>) -> Result<(), E> {
        HAS_LOGGED_STOP.store(true, Relaxed);
        ending.inspect(|()| tracing::info!("stopped")).inspect_err(|error| tracing::error!(%error, "stopped"))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        // The guard complains on standard output if its queue is full, and that may be blocked as well.
        let (guard, (running, ended)) = (self.0.take(), std::sync::mpsc::channel::<()>());
        std::thread::Builder::new().spawn(move || drop((guard, running))).ok();
        ended.recv_timeout(LAST_LINES_WAIT_MAX).ok();
    }
}

pub fn has_logged_stop() -> bool {
    HAS_LOGGED_STOP.load(Relaxed)
}

pub(crate) fn dropped_lines() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
