//! What a name does to its submission's fate, and what an included one leaves behind.

use std::sync::Arc;
use std::time::Duration;

use switchyard_types::limits::{ID_LATE_MAX, VERSION_1_NAME_LIFETIME};
use switchyard_types::*;

use super::quota::day_of;
use super::{NameRecord, Recall};
use crate::memo::{NameMemo, name_key};
use crate::register::{Extent, Key, Stamp};
use crate::state::{Outline, State};

/// How many names a member may hold in a version 1 epoch.
const V1_NAMES_PER_MEMBER: u32 = 1_000_000;

impl State {
    /// The first use of a name in the committed state that has this `outline`.
    pub fn recall(&self, key: &Key, outline: &Outline) -> Recall {
        match self.in_register(key, &outline.names) {
            Some(record) => Recall::Known(Some(record)),
            None => self.book.recall(key, &outline.added.book),
        }
    }

    fn in_register(&self, key: &Key, extent: &Extent) -> Option<NameRecord> {
        self.names.find(key, extent).map(|(memo, stamp)| NameMemo(*memo).record(stamp, None))
    }

    /// In version 1 a name lapses by the time in the asker's id, not by block time. Otherwise a rerun that was
    /// called a duplicate just before the lapse could be ordered again just after it.
    pub fn name_in_force(&self, key: &Key, asker: &SubmissionId) -> Option<NameRecord> {
        let record = self.in_register(key, &self.names.extent()).or_else(|| self.book.find(key));
        let binds = |record: &NameRecord| {
            self.version() > FormatVersion::V1 || asker.time() <= record.first.time + VERSION_1_NAME_LIFETIME
        };
        record.filter(binds)
    }

    /// For a name that has not been used.
    pub fn admit_name(&self, content: &Content, memo: &NameMemo, now: Timestamp) -> Result<(), Fate> {
        if let Some(Name { label, part: part @ 1.., .. }) = &content.name {
            let key = name_key(content.scope(), label, part - 1);
            let previous = self.name_in_force(&key, &content.id).ok_or(Fate::OutOfOrder)?.first;
            if previous.job != memo.job() {
                return Err(Fate::Conflict { first: previous.height });
            }
        }
        let (member, day, limits) = (memo.member(), day_of(now), &self.charter.capacity.names);
        match (self.version(), content.scope()) {
            (FormatVersion::V1, _) if self.names_held[member.index()] >= V1_NAMES_PER_MEMBER => {
                Err(Fate::Full)
            }
            (FormatVersion::V2, Scope::Account(payer))
                if !self.quota.has_room(payer, member, day, limits) =>
            {
                // A submission that is still valid tomorrow may be included then, so its refusal is not final.
                let lives_on = day_of(content.id.time() + ID_LATE_MAX) != day;
                Err(if lives_on { Fate::Full } else { Fate::OutOfNames })
            }
            _ => Ok(()),
        }
    }

    /// Uses up the name of a submission that stands at `index` in its block.
    pub fn use_name(
        &mut self,
        content: &Content,
        memo: NameMemo,
        stamp: Stamp,
        index: u32,
        outcomes: &[Outcome],
    ) {
        if self.version() == FormatVersion::V1 {
            Arc::make_mut(&mut self.names_held)[memo.member().index()] += 1;
            return self.names.push(memo.0, stamp);
        }
        self.book.push(*memo.key(), &memo.record(stamp, Some(FirstResult::new(content.id, index, outcomes))));
        if let Scope::Account(payer) = content.scope() {
            let limits = &self.charter.capacity.names;
            self.quota.charge((payer, memo.member()), day_of(stamp.time), outcomes, limits);
        }
    }

    /// Takes some names out of the register: in version 1 those that have lapsed, and later any, for the book.
    pub fn retire_names(&mut self, now: Timestamp) {
        let (held, is_v1) = (self.names.extent(), self.version() == FormatVersion::V1);
        let lifetime = if is_v1 { VERSION_1_NAME_LIFETIME + ID_LATE_MAX } else { Duration::ZERO };
        for position in self.names.forget(now, lifetime) {
            let memo = NameMemo(*self.names.memo(position));
            Arc::make_mut(&mut self.names_held)[memo.member().index()] -= 1;
            // A name that had lapsed may have been used again, and then only its newest use binds.
            if !is_v1 && self.names.newest(memo.key(), &held) == Some(position) {
                self.book.push(*memo.key(), &memo.record(self.names.stamp(position), None));
            }
        }
    }
}
