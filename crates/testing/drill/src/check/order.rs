//! Real-time order. The chain gives every write and read a place, so this is all that linearizability asks:
//! whatever was answered before a call began has an earlier place than that call.

use foldhash::HashMap;
use switchyard_types::{Height, Scope, Time};

use super::books::{Key, key_of};
use super::{Case, Findings, Promise, at, reads};
use crate::record::{Answer, Question, Record};

pub fn check(case: &Case, findings: &mut Findings) {
    let known = Known::of(case);
    for (key, sent) in first_sent(case.record) {
        let Some((height, _)) = case.books.entries.get(&key) else { continue };
        let known = known.before(sent);
        let describe = || {
            format!("{} was first sent {}, when block {known} was known, and is in {height}", key.1, at(sent))
        };
        findings.require(Promise::RealTime, *height > known, describe);
    }
    for read in &case.record.reads {
        let known = known.before(read.span.began);
        let fresh = match (&read.question, &read.answer) {
            (Question::Balances { height: None, .. }, Answer::Balances { height, .. }) => *height >= known,
            (Question::Receipt { payer, id }, Answer::Refused(cause)) if cause == "not_found" => case
                .books
                .entries
                .get(&(Scope::Account(*payer), *id))
                .is_none_or(|(height, _)| *height > known),
            _ => continue,
        };
        findings.require(Promise::RealTime, fresh, || {
            format!("{}, when block {known} was known", reads::describe(read))
        });
    }
}

pub fn first_sent(record: &Record) -> HashMap<Key, Time> {
    let mut first = HashMap::<Key, Time>::default();
    for write in &record.writes {
        let sent = first.entry(key_of(&write.submission)).or_insert(write.span.began);
        *sent = write.span.began.min(*sent);
    }
    first
}

/// The highest block of the chain that any answer had shown to be final, by time.
pub struct Known(Vec<(Time, Height)>);

impl Known {
    pub fn of(Case { record, rollbacks, .. }: &Case) -> Self {
        let writes = record.writes.iter().map(|write| (write.span.ended, write.answer.height()));
        let reads = record.reads.iter().map(|read| (read.span.ended, read.answer.height()));
        let blocks = record.blocks.iter().map(|sighting| (sighting.at, Some(sighting.block.header.height)));
        let calls = record.calls.iter().filter(|call| !rollbacks.may_have_undone(call.span));
        let calls = calls.map(|call| (call.span.ended, call.told.height()));
        let is_canonical = |(time, height): (Time, Option<Height>)| {
            Some((time, height.filter(|height| !rollbacks.gave_up(*height, time))?))
        };
        let mut steps: Vec<_> =
            writes.chain(reads).chain(blocks).chain(calls).filter_map(is_canonical).collect();
        steps.sort_unstable();
        steps.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(steps)
    }

    pub fn before(&self, time: Time) -> Height {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().map_or(Height(0), |(_, height)| *height)
    }
}
