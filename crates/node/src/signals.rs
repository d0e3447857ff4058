//! What signals do to a validator. None that an operator's tools send ends it without a word.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::*;
use signal_hook::flag::register;

/// Returns the flag that asks the validator to stop.
pub(crate) fn catch() -> io::Result<Arc<AtomicBool>> {
    let (stop, ignored) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
    for signal in [SIGTERM, SIGINT, SIGQUIT] {
        register(signal, stop.clone())?;
    }
    // The first three ask daemons to read their files again, which a validator does by itself. Without the
    // last, a write past the limit on a file's size fails with an error that can be reported.
    for signal in [SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ] {
        register(signal, ignored.clone())?;
    }
    Ok(stop)
}
