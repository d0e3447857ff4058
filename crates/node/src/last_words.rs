//! The last line of a process's log.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::NodeError;

/// It belongs to the process, as the log does.
static HAS_LOGGED_STOP: AtomicBool = AtomicBool::new(false);

pub(crate) fn log_stop(ending: Result<(), NodeError>) -> Result<(), NodeError> {
    HAS_LOGGED_STOP.store(true, Relaxed);
    ending.inspect(|()| tracing::info!("stopped")).inspect_err(|error| tracing::error!(%error, "stopped"))
}

/// Whether the log has said how the validator or observer ended. It has not if that failed before it could start.
pub fn has_logged_stop() -> bool {
    HAS_LOGGED_STOP.load(Relaxed)
}
