//! What a name does to its submission's fate, and what an included one leaves behind.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::NameRecord;
use super::quota::day_of;
use crate::formats::*;
use crate::memo::{NameMemo, name_key};
use crate::register::{Extent, Key, Stamp};
use crate::state::State;

/// How many names a member may hold in a version 1 epoch.
const V1_NAMES_PER_MEMBER: u32 = 1_000_000;

fn is_idle(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::ZeroAmount | Outcome::Frozen)
}

impl State {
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

    /// For a name that has not been used in the submission's own scope.
    pub fn admit_name(&self, content: &Content, memo: &NameMemo, now: Timestamp) -> Result<(), Fate> {
        let name @ Name { label, .. } = content.name.as_ref().expect("it has a name's memo");
        let part = &part_of(name);
        let mut new_payers = Vec::new();
        for (payer, its_part, key) in self.further_keys(content) {
            match self.name_in_force(&key, &content.id) {
                Some(NameRecord { first, .. }) if its_part == *part || first.job != memo.job() => {
                    return Err(Fate::Conflict { first: first.height });
                }
                Some(_) => {}
                None => new_payers.push(payer),
            }
        }
        if let Some(before) = part.checked_sub(1) {
            let key = name_key(content.scope(), label, before);
            let previous = self.name_in_force(&key, &content.id).ok_or(Fate::OutOfOrder)?.first;
            if previous.job != memo.job() {
                return Err(Fate::Conflict { first: previous.height });
            }
        }
        if self.version() == FormatVersion::V1 {
            let has_room = self.names_held[memo.member().index()] < V1_NAMES_PER_MEMBER;
            return if has_room { Ok(()) } else { Err(Fate::Full) };
        }
        let (day, limits) = (day_of(now), &self.charter.capacity.names);
        let has_room = |payer: &AccountId| self.quota.has_room(*payer, self.member_of(*payer), day, limits);
        let has_room = match (&content.action, self.revised()) {
            (Action::Transfers(transfers), _) => {
                has_room(&transfers[0].from) && new_payers.iter().all(has_room)
            }
            (_, None) => true,
            (Action::Member { member, order }, Some(revised)) => {
                revised.orders.has_room(*member, order, day, limits)
            }
            // A validator's key must not spend its operator's names, and needs none.
            (_, Some(_)) => false,
        };
        // A submission that is still valid tomorrow may be included then, so its refusal is not final.
        let lives_on = day_of(content.id.time() + ID_LATE_MAX) != day;
        has_room.then_some(()).ok_or(if lives_on { Fate::Full } else { Fate::OutOfNames })
    }

    /// Each of the [`further_parts`] with its key, once the revised rules hold.
    fn further_keys<'a>(
        &self,
        content: &'a Content,
    ) -> impl Iterator<Item = (AccountId, u32, Key)> + use<'a> {
        let name = content.name.as_ref().filter(|_| self.revised().is_some());
        name.into_iter().flat_map(|Name { label, .. }| {
            let with_key = |(payer, part)| (payer, part, name_key(Scope::Account(payer), label, part));
            further_parts(content).into_iter().map(with_key)
        })
    }

    fn member_of(&self, payer: AccountId) -> ValidatorId {
        self.accounts.get(payer).expect("the payer has been authorised").member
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
        let (day, limits) = (day_of(stamp.time), self.charter.capacity.names);
        match (&content.action, &mut self.added.revision.0) {
            (Action::Transfers(transfers), None) => {
                self.quota.charge(
                    (transfers[0].from, memo.member()),
                    day,
                    outcomes.iter().all(is_idle),
                    &limits,
                );
            }
            (Action::Transfers(transfers), Some(_)) => {
                let tried = transfers.iter().zip(outcomes).filter(|(_, outcome)| !is_idle(outcome));
                let active: BTreeSet<_> = tried.map(|(transfer, _)| transfer.from).collect();
                let mut payers = vec![transfers[0].from];
                for (payer, _, key) in self.further_keys(content) {
                    if self.name_in_force(&key, &content.id).is_none() {
                        // The result can take kilobytes, so it is not repeated for each of 2,000 payers.
                        self.book.push(key, &memo.record(stamp, None));
                        payers.push(payer);
                    }
                }
                // A payer has been found to have room for one.
                payers.dedup();
                for payer in payers {
                    self.quota.charge((payer, self.member_of(payer)), day, !active.contains(&payer), &limits);
                }
            }
            (Action::Member { member, order }, Some(revised)) => {
                revised.orders.charge((*member, order), day, outcomes[0], &limits);
            }
            _ => {}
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
