//! When a settlement date begins, and which moment a time means.

use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone, offset};
use switchyard_types::Timestamp;

use crate::fault::{Kind, Result};

/// No place on earth is further ahead of UTC.
const FOREMOST: Offset = offset(14);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SettlementDate {
    /// In the bank's own time zone.
    pub start: Timestamp,
    /// Anywhere on earth.
    pub earliest_start: Timestamp,
}

pub fn show(time: Timestamp) -> String {
    let time = i64::try_from(time.0).ok().and_then(|time| jiff::Timestamp::from_microsecond(time).ok());
    format!("{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
}

impl SettlementDate {
    /// A date without a zone has begun once it has in the zone of the message's `creation`, or in that of this machine.
    pub fn parse(text: &str, creation: Option<Offset>) -> Result<Self> {
        let read = || {
            let (date, zone) = text.split_at_checked(10)?;
            let date: jiff::civil::Date = date.parse().ok()?;
            let start = |zone| moment(date.into(), zone);
            let fixed = |zone| start(TimeZone::fixed(zone));
            let own = zone_of(&format!("{date}T00:00:00{zone:.6}")).map(fixed);
            let start =
                own.or_else(|| creation.map(fixed).into_iter().chain([start(TimeZone::system())]).min())?;
            Some(Self { start, earliest_start: fixed(FOREMOST).min(start) })
        };
        read().ok_or_else(|| Kind::BadDate.because("IntrBkSttlmDt is not a date"))
    }
}

/// The earliest and the latest moment that the `text` of the element `name` can mean. One without a zone may be in that of the
/// message's `creation`, or in that of this machine.
pub fn moments(name: &str, text: &str, creation: Option<Offset>) -> Result<[Timestamp; 2]> {
    let read = || {
        // XML writes the end of a day in this way too.
        let (text, days) =
            (text.replacen("T24:00:00", "T00:00:00", 1), i64::from(text.contains("T24:00:00")));
        let pieces = Pieces::parse(&text).ok()?;
        let local = pieces.date().checked_add(jiff::Span::new().days(days)).ok()?.to_datetime(pieces.time()?);
        let zones = match pieces.to_numeric_offset() {
            Some(own) => [TimeZone::fixed(own), TimeZone::fixed(own)],
            None => [creation.map_or_else(TimeZone::system, TimeZone::fixed), TimeZone::system()],
        };
        let [a, b] = zones.map(|zone| moment(local, zone));
        Some([a.min(b), a.max(b)])
    };
    read().ok_or_else(|| Kind::BadDate.because(format!("{name} is not a time, or has no date")))
}

/// Banks write the last day of the year 9999 for "never", which is beyond the library's range.
fn moment(local: jiff::civil::DateTime, zone: TimeZone) -> Timestamp {
    let beyond = if local.year() > 0 { jiff::Timestamp::MAX } else { jiff::Timestamp::MIN };
    let moment = local.to_zoned(zone).map_or(beyond, |it| it.timestamp());
    Timestamp(moment.as_microsecond().try_into().unwrap_or(0))
}

pub fn zone_of(date_and_time: &str) -> Option<Offset> {
    Pieces::parse(date_and_time).ok()?.to_numeric_offset().map(|zone| zone.min(FOREMOST))
}
