//! What signals do to a validator. None that an operator's tools send ends it without a word.
//!
//! `SIGHUP`, `SIGUSR1` and `SIGUSR2` do nothing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::*;
use signal_hook::flag::{register, register_conditional_shutdown};

pub(crate) struct Signals {
    stop: Arc<AtomicBool>,
    /// A start can be long, and is as safe to cut short as by a crash. So a signal then ends the process at once.
    is_starting: Arc<AtomicBool>,
}

impl Signals {
    pub fn catch() -> io::Result<Self> {
        let signals = Self { stop: Arc::default(), is_starting: Arc::new(true.into()) };
        for signal in [SIGTERM, SIGINT, SIGQUIT] {
            register_conditional_shutdown(signal, 0, signals.is_starting.clone())?;
            register(signal, signals.stop.clone())?;
        }
        // The first three ask daemons to read their files again, which a validator does by itself. Without the
        // last, a write past the limit on a file's size fails with an error that can be reported.
        for signal in [SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ] {
            register(signal, Arc::default())?;
        }
        Ok(signals)
    }

    /// From now on, a signal only sets the returned flag.
    pub fn defer(&self) -> &Arc<AtomicBool> {
        self.is_starting.store(false, Ordering::SeqCst);
        &self.stop
    }

    pub fn obey_at_once(&self) {
        self.is_starting.store(true, Ordering::SeqCst);
    }
}
