//! The daily names that a submission needs, and what an included one leaves in the book.

use foldhash::HashMap;
use std::borrow::Cow;

use switchyard_types::{
    AccountId, Action, Content, Cut, Fate, FormatVersion, IncludedCut, LineResults, MemberOrder, Name,
    Offset, Outcome, RegistryOrder, Scope, Timestamp, ValidatorId, job_mark,
};

use super::keys::{anchor, cut_key};
use super::quota::day_of;
use super::{BookRecord, CutRecord, Names, Unreadable};
use crate::prepare::Candidate;
use crate::register::{Key, Stamp};
use crate::state::State;

fn is_idle(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::ZeroAmount | Outcome::Frozen)
}

/// The open block's view, for the batches that have been fetched for. It never fails.
impl Names for State {
    fn records(&self, keys: &[Key]) -> Result<Vec<BookRecord>, Unreadable> {
        Ok(keys.iter().filter_map(|key| self.book.find(key)).collect())
    }

    fn is_history_unknown(&self, scope: Scope) -> bool {
        self.added.import.as_ref().is_some_and(|import| import.covers(scope))
    }
}

/// Each actor in the order of its name's offsets, with its own lines' results. The first line stands at `index`.
fn results_by_actor(action: &Action, index: u32, outcomes: &[Outcome]) -> Vec<(Scope, LineResults)> {
    let (actors, results) = (action.actors(), (index..).zip(outcomes.iter().copied()));
    if let [(only, _)] = actors[..] {
        return vec![(only, results.collect())];
    }
    let mut own = HashMap::<_, LineResults>::default();
    for (line, (index, outcome)) in action.lines().zip(results) {
        own.entry(Scope::Account(line.actor())).or_default().push(index, outcome);
    }
    actors.into_iter().map(|(actor, _)| (actor, own.remove(&actor).expect("an actor has a line"))).collect()
}

impl State {
    /// Each actor needs one of its daily names.
    pub fn check_name_quota(&self, content: &Content, now: Timestamp) -> Result<(), Fate> {
        let (day, limits) = (day_of(now), &self.charter.capacity.names);
        let has_room = |(actor, _)| match (actor, &content.action) {
            (Scope::Account(account), _) => {
                self.quota.has_room(account, self.member_of(account), day, limits)
                    || self.counts_as_claim(content) && self.quota.has_spare(account, day, limits)
            }
            (Scope::Member(member), Action::Member { order, .. }) => {
                self.added.orders.has_room(member, &self.rationed_as(order), day, limits)
            }
            // A validator's key must not spend its operator's names, and needs none.
            (Scope::Member(_), _) => false,
        };
        match content.action.actors().into_iter().all(has_room) {
            true => Ok(()),
            // A submission that is still valid tomorrow may be included then, so its refusal is not final.
            false if day_of(content.last_time()) != day => Err(Fate::Full),
            false => Err(Fate::OutOfNames),
        }
    }

    /// The order whose ration of names this one draws on. Before version 5, one on the registry is a motion like any other.
    fn rationed_as<'a>(&self, order: &'a MemberOrder) -> Cow<'a, MemberOrder> {
        match order {
            MemberOrder::Registry(its) if self.follows(FormatVersion::V5) => match **its {
                RegistryOrder::OpenAccounts { key, .. } => Cow::Owned(MemberOrder::OpenAccount { key }),
                _ => Cow::Borrowed(order),
            },
            _ => Cow::Borrowed(order),
        }
    }

    pub fn has_name_or_spare(&self, account: AccountId, now: Timestamp) -> bool {
        let (day, limits) = (day_of(now), &self.charter.capacity.names);
        self.quota.has_room(account, self.member_of(account), day, limits)
            || self.quota.has_spare(account, day, limits)
    }

    /// A frozen account's name is wasted, so that its member can still stop it.
    pub fn charge_name_or_spare(&mut self, account: AccountId, now: Timestamp) {
        let (member, day, limits) = (self.member_of(account), day_of(now), self.charter.capacity.names);
        let is_wasted = self.accounts.holder(account).is_some_and(|holder| self.is_frozen(holder));
        match self.quota.has_room(account, member, day, &limits) {
            true => self.quota.charge((account, member), day, is_wasted, &limits),
            false => self.quota.charge_spare(account, day, &limits),
        }
    }

    fn counts_as_claim(&self, content: &Content) -> bool {
        self.follows(FormatVersion::V4) && content.is_claim()
    }

    fn member_of(&self, actor: AccountId) -> ValidatorId {
        self.sponsor(self.accounts.get(actor).expect("the actor has been authorised").member)
    }

    /// Counts the lines of a submission that stands at `index` in its block, if it has a name.
    pub fn use_name(
        &mut self,
        candidate: &Candidate,
        Stamp { height, time }: Stamp,
        index: u32,
        outcomes: &[Outcome],
    ) {
        let content @ Content { id, name, action, .. } = &candidate.submission.content;
        let Some(Name { label, job, cut: Cut::Offsets(offsets) }) = name else { return };
        let (day, limits) = (day_of(time), self.charter.capacity.names);
        let (contents, job) = (candidate.contents, job_mark(job));
        let is_claim = self.counts_as_claim(content);
        for ((actor, results), &Offset { first, total }) in
            results_by_actor(action, index, outcomes).into_iter().zip(offsets)
        {
            match (actor, action) {
                (Scope::Account(account), _) if is_claim => self.charge_name_or_spare(account, time),
                (Scope::Account(account), _) => {
                    let is_wasted = results.outcomes().all(is_idle);
                    self.quota.charge((account, self.member_of(account)), day, is_wasted, &limits);
                }
                (Scope::Member(member), Action::Member { order, .. }) => {
                    let order = self.rationed_as(order);
                    self.added.orders.charge((member, &order), day, outcomes[0], &limits);
                }
                (Scope::Member(_), _) => unreachable!("a validator's key has no names"),
            }
            let cut = IncludedCut { height, time, id: *id, scope: content.scope(), index, first, results };
            let key = cut_key(actor, label, anchor(cut.offsets()));
            self.book.push(key, &BookRecord::Cut(CutRecord { contents, job, total, cut }));
        }
    }
}
