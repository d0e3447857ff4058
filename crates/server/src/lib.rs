//! What validators, observers and adapters share as servers, so that an operator meets the same behaviour in each.

pub mod files;
pub mod http2;
mod listen;
pub mod log;
pub mod metrics;
pub mod panics;

pub use listen::listen;

/// Tells systemd that the process has started and is alive. It does nothing under any other supervisor.
pub fn report_life() {
    sd_notify::notify(&[sd_notify::NotifyState::Ready, sd_notify::NotifyState::Watchdog]).ok();
}
