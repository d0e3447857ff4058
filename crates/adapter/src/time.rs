//! Moments as callers write them.

use std::time::Duration;

pub use switchyard_iso20022::date::show;
use switchyard_types::Timestamp;

use crate::problem::{Kind, Result};

/// A date stands for its first moment in UTC.
pub fn parse(text: &str) -> Result<Timestamp> {
    let time = text.parse().or_else(|_| format!("{text}T00:00:00Z").parse());
    let time: jiff::Timestamp =
        time.map_err(|_| Kind::Malformed.because("write a time as 2027-01-31 or 2027-01-31T17:00:00Z"))?;
    Ok(Timestamp(time.as_microsecond().try_into().unwrap_or(0)))
}

/// The moment that is at least `span` ago by both this machine's clock and a recent block's time, since either may be fast.
pub fn ago(span: Duration, block_time: Timestamp) -> Timestamp {
    Timestamp(block_time.min(switchyard_client::now()).0.saturating_sub((Timestamp(0) + span).0))
}

/// The time zone that this machine is set to, if it cannot be found. A machine without any setting is in UTC.
pub fn missing_zone() -> Option<String> {
    const SETTING: &str = "/etc/localtime";
    let named = match std::env::var_os("TZ") {
        Some(zone) => format!("{}, which TZ names", zone.display()),
        None => std::fs::symlink_metadata(SETTING).ok().map(|_| format!("that {SETTING} names"))?,
    };
    jiff::tz::TimeZone::try_system().is_err().then_some(named)
}
