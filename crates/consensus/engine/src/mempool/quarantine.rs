//! Keeps senders from stalling proposals with batches that only the leader holds.
//!
//! A validator *names* the origin of a batch that it had to fetch or wait for. A sender that more than f name is
//! in quarantine: its batches are proposed only once they are available. A lying leader can bring that on an
//! honest sender, at the cost of a few heartbeats for each of its batches.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_protocol::Probation;
use switchyard_types::{BatchId, Committee, Time, ValidatorId, ValidatorSet};

use super::pool::{Pool, Queued};
use crate::peers::heartbeat_interval;
use crate::tuning::{
    LINK_SETTLED, LOOSE_LIFETIME, TICK, UNAVAILABLE_AGE, WITHHOLDER_MEMORY_FIRST, WITHHOLDER_MEMORY_MAX,
};

/// While anybody is in quarantine, so are everybody's batches beyond this size: it may have accomplices, and a
/// proposal full of batches that only its leader holds takes seconds to fetch.
const LARGE_BATCH_BYTES: u32 = 64 << 10;
/// An honest sender's batches are late when it or its relays pause. That is excused for long enough to bench those, and for
/// one part in so many of all time, since a withholder looks just the same.
const LATENESS_EXCUSE_MAX: Duration = Duration::from_secs(3);
const LATENESS_EXCUSE_RARITY: u32 = 100;

#[derive(Clone, Default)]
struct Sender {
    /// Whom it names.
    names: ValidatorSet,
    was_ever_live: bool,
    /// When it was last found not to be live any more.
    absent: Option<Time>,
    /// The last commit of a batch that it had not sent here.
    missed: Option<Time>,
    /// For the time in which its lateness has been excused, and when that ends.
    excused: (Debt, Time),
    /// Holds while this validator names it.
    named: Probation,
    /// The quarantine applies to the sender's batches that arrived before then.
    quarantined_until: Time,
}

pub struct Quarantine {
    committee: Committee,
    senders: Vec<Sender>,
    anybody_until: Time,
    /// As a sender's, but for all that are not busy together, since any liar can be one of those.
    others_excused: (Debt, Time),
}

impl Quarantine {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            senders: vec![Sender::default(); committee.numbers()],
            anybody_until: Time(0),
            others_excused: Default::default(),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.senders.resize_with(committee.numbers(), Default::default);
    }

    /// Whether to overlook that a batch has committed which `origin` had not sent here. A sender that pauses leaves
    /// batches with a few validators, who may lead much later. They propose them all at once, so one commit is excused.
    pub fn excuses(&mut self, now: Time, origin: ValidatorId) -> bool {
        let sender = &mut self.senders[origin.index()];
        let is_recent = |then: Time| now - then < LOOSE_LIFETIME + LINK_SETTLED;
        let is_relapse = sender.missed.replace(now).is_some_and(|last| last < now && is_recent(last));
        sender.absent.is_some_and(is_recent) && !is_relapse
    }

    /// Whether to overlook that a batch is missing, of this `busy` origin or of one that is not busy.
    pub fn excuses_lateness(&mut self, now: Time, busy: Option<ValidatorId>) -> bool {
        let (debt, until) =
            busy.map_or(&mut self.others_excused, |origin| &mut self.senders[origin.index()].excused);
        let [price, burst] = [TICK, LATENESS_EXCUSE_MAX].map(|time| time * LATENESS_EXCUSE_RARITY);
        if now >= *until && debt.try_charge(now, price, burst) {
            *until = now + TICK;
        }
        now < *until
    }

    /// Names `origin` as a withholder. True unless this validator was naming it already.
    pub fn name(&mut self, now: Time, origin: ValidatorId) -> bool {
        self.senders[origin.index()].named.sight(now, WITHHOLDER_MEMORY_FIRST, WITHHOLDER_MEMORY_MAX)
    }

    pub fn is_named(&self, now: Time, origin: ValidatorId) -> bool {
        self.senders[origin.index()].named.holds(now)
    }

    pub fn named(&self, now: Time) -> ValidatorSet {
        self.committee.validators().filter(|origin| self.is_named(now, *origin)).collect()
    }

    pub fn take_names(&mut self, from: ValidatorId, names: ValidatorSet) {
        self.senders[from.index()].names = names;
    }

    pub fn applies(&self, origin: ValidatorId, id: BatchId, arrived: Time) -> bool {
        self.holds(arrived, origin) || (self.holds_anybody(arrived) && id.bytes > LARGE_BATCH_BYTES)
    }

    pub fn holds(&self, now: Time, origin: ValidatorId) -> bool {
        now < self.senders[origin.index()].quarantined_until
    }

    pub fn holds_anybody(&self, now: Time) -> bool {
        now < self.anybody_until
    }

    /// Quarantines the senders that more than f of the `live` name, and at most f of them. A quarantine goes on
    /// for as long as it keeps out a batch that does not become available.
    pub fn review(&mut self, now: Time, live: ValidatorSet, pool: &Pool) {
        for (validator, sender) in (0..).map(ValidatorId).zip(&mut self.senders) {
            if live.contains(validator) {
                sender.was_ever_live = true;
            } else if sender.was_ever_live {
                sender.absent = Some(now);
            }
        }
        let liars_max = self.committee.liars_max();
        let mut names = vec![0; self.committee.numbers()];
        for named in live.iter().flat_map(|voter| self.senders[voter.index()].names.iter()) {
            names[named.index()] += 1;
        }
        let mut named: Vec<_> =
            self.committee.validators().filter(|v| names[v.index()] > liars_max).collect();
        named.sort_by_key(|origin| std::cmp::Reverse(names[origin.index()]));
        named.truncate(liars_max);
        named.extend(self.committee.validators().filter(|&origin| {
            let is_stuck = |queued: &Queued| {
                self.applies(origin, queued.id, queued.since)
                    && !queued.available
                    && now - queued.since > UNAVAILABLE_AGE
            };
            pool.queue(origin).next().is_some_and(is_stuck)
        }));
        for origin in named {
            self.anybody_until = now + heartbeat_interval(self.committee) * 2;
            self.senders[origin.index()].quarantined_until = self.anybody_until;
        }
    }
}
