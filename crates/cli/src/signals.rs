//! The signals that ask a long-running command to stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::failure::Failure;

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
pub struct StopSignals([Signal; 4]);

impl StopSignals {
    pub fn catch() -> Result<Self, Failure> {
        let catch = |kind| signal(kind).map_err(|error| Failure::not_now("system", error));
        let signals = Self([
            catch(SignalKind::interrupt())?,
            catch(SignalKind::terminate())?,
            catch(SignalKind::hangup())?,
            catch(SignalKind::quit())?,
        ]);
        leave_to_the_command();
        Ok(signals)
    }

    pub async fn received(&mut self) {
        let [interrupt, terminate, hangup, quit] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
            _ = quit.recv() => {}
        }
    }
}
