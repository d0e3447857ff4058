//! A record second by second, for finding out what went wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use switchyard_types::{Time, ValidatorSet};

use super::{Answer, Record, Route};

const HEADING: &str =
    "second     due  receipts  slowest  committed  blocks  voting  leaders; refusals; incidents";
const LEADERS_SHOWN_MAX: usize = 4;

#[derive(Default)]
struct Second {
    due: usize,
    receipts: usize,
    slowest_ms: u128,
    committed: u32,
    blocks: usize,
    voting: ValidatorSet,
    leaders: BTreeSet<u16>,
    refusals: BTreeMap<String, usize>,
    incidents: Vec<String>,
}

pub struct Seconds(BTreeMap<u64, Second>);

impl Seconds {
    pub fn of(record: &Record) -> Self {
        let mut seconds = Self(BTreeMap::new());
        for write in &record.writes {
            seconds.at(write.span.began).due += usize::from(write.route == Route::Client);
            let second = seconds.at(write.span.ended);
            match (write.route, &write.answer) {
                (Route::Client, Answer::Receipt(_)) => {
                    second.receipts += 1;
                    second.slowest_ms = second.slowest_ms.max(write.span.length().as_millis());
                }
                (_, Answer::Refused(cause)) => *second.refusals.entry(cause.clone()).or_default() += 1,
                _ => {}
            }
        }
        for sighting in &record.blocks {
            seconds.at(sighting.at).committed += sighting.block.header.transfers;
            seconds.at(sighting.at).blocks += 1;
        }
        for sample in &record.samples {
            if let Some(metrics) = sample.metrics.as_ref().filter(|metrics| metrics.voting) {
                seconds.at(sample.span.ended).voting.insert(sample.validator);
                seconds.at(sample.span.ended).leaders.extend(metrics.leader.map(|leader| leader.0));
            }
        }
        for incident in &record.incidents {
            let text = format!("{:.40} ({})", format!("{:?}", incident.kind), incident.validators.len());
            seconds.at(incident.span.began).incidents.push(text);
        }
        seconds
    }

    fn at(&mut self, time: Time) -> &mut Second {
        self.0.entry((time - Time(0)).as_secs()).or_default()
    }
}

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{HEADING}")?;
        for (time, second) in &self.0 {
            let Second { due, receipts, slowest_ms, committed, blocks, refusals, incidents, .. } = second;
            let (voting, leaders) =
                (second.voting.len(), Vec::from_iter(second.leaders.iter().take(LEADERS_SHOWN_MAX)));
            write!(
                f,
                "{time:6} {due:7} {receipts:9} {slowest_ms:5} ms {committed:10} {blocks:7} {voting:7}"
            )?;
            writeln!(f, "  {leaders:?}; {refusals:?}; {}", incidents.join(", "))?;
        }
        Ok(())
    }
}
