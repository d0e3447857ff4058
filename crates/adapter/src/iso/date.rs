//! When a settlement date begins.

use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone, offset};
use switchyard_types::Timestamp;

use crate::problem::{Kind, Result};

/// No place on earth is further ahead of UTC.
const FOREMOST: Offset = offset(14);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SettlementDate {
    /// In the bank's own time zone.
    pub start: Timestamp,
    /// Anywhere on earth.
    pub earliest_start: Timestamp,
}

impl SettlementDate {
    /// A date without a zone has begun once it has in the zone of the message's `creation`, or in that of this machine.
    pub fn parse(text: &str, creation: Option<Offset>) -> Result<Self> {
        let read = || {
            let (date, zone) = text.split_at_checked(10)?;
            let date: jiff::civil::Date = date.parse().ok()?;
            let start = |zone: TimeZone| {
                let moment = date.to_zoned(zone).map_or(jiff::Timestamp::MAX, |it| it.timestamp());
                Timestamp(moment.as_microsecond().try_into().unwrap_or(0))
            };
            let fixed = |zone| start(TimeZone::fixed(zone));
            let own = zone_of(&format!("{date}T00:00:00{zone:.6}")).map(fixed);
            let start =
                own.or_else(|| creation.map(fixed).into_iter().chain([start(TimeZone::system())]).min())?;
            Some(Self { start, earliest_start: fixed(FOREMOST).min(start) })
        };
        read().ok_or_else(|| Kind::BadDate.because("IntrBkSttlmDt is not a date"))
    }
}

pub fn zone_of(date_and_time: &str) -> Option<Offset> {
    Pieces::parse(date_and_time).ok()?.to_numeric_offset().map(|zone| zone.min(FOREMOST))
}
