//! The signals that ask a long-running command to stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use futures_util::future::select_all;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use switchyard_user_io::Failure;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// No command has taken the signals over.
static ARE_FATAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Linux gives a container's first process only the signals that it has a handler for. These end it as they would any other,
/// with the status that a shell would report.
pub fn obey_as_first_process() {
    for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM].into_iter().filter(|_| std::process::id() == 1) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, ARE_FATAL.clone())
            .expect("these signals can be caught");
    }
}

/// For a command that has set its own handlers.
pub fn leave_to_the_command() {
    ARE_FATAL.store(false, Ordering::SeqCst);
}

/// From its creation on, these signals no longer end the process, so that it can clean up.
pub struct StopSignals(Vec<Signal>);

impl StopSignals {
    pub fn catch() -> Result<Self, Failure> {
        let catch = |kind| signal(kind).map_err(|error| Failure::not_now("system", error));
        let hangup = (!is_ignored(SIGHUP)).then_some(SIGHUP);
        let numbers = [SIGINT, SIGTERM, SIGQUIT].into_iter().chain(hangup);
        let signals = Self(numbers.map(SignalKind::from_raw).map(catch).collect::<Result<_, _>>()?);
        leave_to_the_command();
        Ok(signals)
    }

    pub async fn received(&mut self) {
        select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}

/// `nohup` starts a program in this way, and a handler would undo that.
fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}
