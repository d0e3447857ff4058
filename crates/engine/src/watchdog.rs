//! Times work, to catch leaders that neglect it and senders that withhold it.
//!
//! A validator tells all its peers of each batch that it has held for too long. Only a batch that a quorum
//! has so claimed counts against the leader: at least f + 1 honest validators then hold it and have told the
//! leader, which fetches it if need be. So one liar's batches cannot depose an honest leader.

use std::time::Duration;

use switchyard_types::*;

use crate::peers::Peers;
use crate::pool::{Held, Pool};
use crate::tree::Tree;
use crate::{Map, Set, ms};

/// Shorter round trips say little of how long a busy machine takes.
const ROUND_TRIP_MIN: Duration = ms(50);
/// How much longer everything may take while this validator can see that the network is saturated.
const LOADED_FACTOR: u32 = 8;
pub const CLAIMS_MAX: usize = 512;
/// Claims are made once, but for each sender's oldest, in case one was lost.
const CLAIMS_REPEATED_PER_SOURCE: usize = 2;
const STRAYS_PER_PEER_MAX: usize = 64;
const STRAY_LIFETIME: Duration = ms(1000);
/// How long a sender that withheld a batch is named for it.
const WITHHOLDER_MEMORY: Duration = ms(10_000);
const MISPLACED_PATIENCE_FIRST: Duration = ms(3000);
const MISPLACED_PATIENCE_MAX: Duration = ms(3_600_000);

/// A batch that peers have claimed and this validator lacks.
struct Stray {
    claimers: ValidatorSet,
    /// Whose allowance it uses.
    first: ValidatorId,
    since: Time,
    asked: bool,
}

pub struct Watchdog {
    me: ValidatorId,
    committee: Committee,
    strays: Map<BatchId, Stray>,
    stray_counts: Vec<usize>,
    withheld_until: Vec<Time>,
    /// Senders whose batches are proposed only once a quorum has claimed them.
    quarantined: ValidatorSet,
    leader: Option<(ValidatorId, Time)>,
    misplaced_since: Option<Time>,
    /// Grows each time that it is used, so that liars about their place gain few changes of leader.
    misplaced_patience: Duration,
}

/// The times after which a batch is late.
pub struct Deadlines {
    round_trip: Duration,
    factor: u32,
    /// The batches in ready proposals, which get longer.
    proposed: Set<BatchId>,
}

impl Deadlines {
    pub fn new(peers: &Peers, tree: &Tree, loaded: bool) -> Self {
        let proposed = tree.ready().flat_map(|node| &node.proposal.batches).map(|batch| batch.id).collect();
        let factor = if loaded { LOADED_FACTOR } else { 1 };
        Self { round_trip: peers.round_trip().max(ROUND_TRIP_MIN), factor, proposed }
    }

    fn allowance(&self, held: &Held, slack: Duration) -> Duration {
        let round_trips = if self.proposed.contains(&held.batch.id()) { 6 } else { 2 };
        (self.round_trip * round_trips + slack) * self.factor
    }
}

impl Watchdog {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self {
            me,
            committee,
            strays: Map::default(),
            stray_counts: vec![0; committee.size()],
            withheld_until: vec![Time(0); committee.size()],
            quarantined: ValidatorSet::default(),
            leader: None,
            misplaced_since: None,
            misplaced_patience: MISPLACED_PATIENCE_FIRST,
        }
    }

    /// The batches to claim in this heartbeat.
    pub fn overdue(&self, now: Time, pool: &Pool, deadlines: &Deadlines) -> Vec<BatchId> {
        let mut claims = Vec::new();
        for source in self.committee.validators() {
            let quarantined =
                |held: &Held| self.quarantined.contains(source) && !pool.is_pinned(held.batch.id());
            let is_late =
                |held: &Held| quarantined(held) || now - held.arrived > deadlines.allowance(held, ms(60));
            let late = pool.queue(source).filter(|held| held.checked && is_late(held)).enumerate();
            let due = late.filter(|(rank, held)| {
                *rank < CLAIMS_REPEATED_PER_SOURCE || !held.claimers.contains(self.me)
            });
            claims.extend(due.map(|(_, held)| held.batch.id()).take(CLAIMS_MAX).enumerate());
        }
        claims.sort_by_key(|(turn, _)| *turn);
        claims.into_iter().map(|(_, id)| id).take(CLAIMS_MAX).collect()
    }

    /// True if a quorum has now claimed the batch.
    pub fn take_claim(
        &mut self,
        now: Time,
        from: ValidatorId,
        id: BatchId,
        pool: &mut Pool,
        quorum: usize,
    ) -> bool {
        if let Some(held) = pool.get_mut(id) {
            held.claimers.insert(from);
            let reached = held.claimed_since.is_none() && held.claimers.len() >= quorum;
            held.claimed_since = held.claimed_since.or(reached.then_some(now));
            return reached;
        }
        if let Some(stray) = self.strays.get_mut(&id) {
            stray.claimers.insert(from);
        } else if self.stray_counts[from.index()] < STRAYS_PER_PEER_MAX {
            self.stray_counts[from.index()] += 1;
            self.strays.insert(
                id,
                Stray { claimers: [from].into_iter().collect(), first: from, since: now, asked: false },
            );
        }
        false
    }

    pub fn is_stray(&self, id: BatchId) -> bool {
        self.strays.contains_key(&id)
    }

    /// Those who claimed a batch before it arrived.
    pub fn take_stray(&mut self, id: BatchId) -> ValidatorSet {
        let stray = self.strays.remove(&id).inspect(|stray| self.stray_counts[stray.first.index()] -= 1);
        stray.map(|stray| stray.claimers).unwrap_or_default()
    }

    /// The batches that a leader should fetch, as an honest validator holds them, and who claims them.
    pub fn strays_to_fetch(&mut self) -> Vec<(BatchId, ValidatorSet)> {
        let liars_max = self.committee.liars_max();
        let due =
            self.strays.iter_mut().filter(|(_, stray)| stray.claimers.len() > liars_max && !stray.asked);
        due.map(|(id, stray)| {
            stray.asked = true;
            (*id, stray.claimers)
        })
        .collect()
    }

    /// Whether some batch that a quorum holds has waited too long under this leader.
    pub fn is_neglected(&self, now: Time, pool: &Pool, deadlines: impl FnOnce() -> Deadlines) -> bool {
        let Some((_, leading_since)) = self.leader else { return false };
        let deadlines = std::cell::LazyCell::new(deadlines);
        let is_neglected = |held: &Held| {
            let since = held.claimed_since.filter(|_| held.claimers.contains(self.me));
            since.is_some_and(|since| now - since.max(leading_since) > deadlines.allowance(held, ms(150)))
        };
        self.committee.validators().any(|source| pool.queue(source).any(is_neglected))
    }

    /// True if the leader has changed.
    pub fn observe_leader(&mut self, now: Time, leader: Option<ValidatorId>) -> bool {
        if leader == self.leader.map(|(leader, _)| leader) {
            return false;
        }
        if self.misplaced_since.take().is_some_and(|since| now - since > self.misplaced_patience) {
            self.misplaced_patience = (self.misplaced_patience * 4).min(MISPLACED_PATIENCE_MAX);
        }
        self.leader = leader.map(|leader| (leader, now));
        leader.is_some()
    }

    /// Whether the leader has been `remote` for long enough to be worth a change.
    pub fn is_misplaced(&mut self, now: Time, remote: bool) -> bool {
        self.misplaced_since = remote.then(|| self.misplaced_since.unwrap_or(now));
        self.misplaced_since.is_some_and(|since| now - since > self.misplaced_patience)
    }

    pub fn name_withholder(&mut self, now: Time, source: ValidatorId) {
        self.withheld_until[source.index()] = now + WITHHOLDER_MEMORY;
    }

    pub fn withholders(&self, now: Time) -> ValidatorSet {
        self.committee.validators().filter(|source| now < self.withheld_until[source.index()]).collect()
    }

    pub fn may_propose(&self, source: ValidatorId, held: &Held) -> bool {
        !self.quarantined.contains(source) || held.claimed_since.is_some()
    }

    /// Quarantines the senders that more than f validators name, and at most f of them.
    pub fn refresh(&mut self, now: Time, peers: &Peers) {
        let liars_max = self.committee.liars_max();
        let mut names = vec![0; self.committee.size()];
        let opinions =
            peers.others().filter(|&peer| peers.is_live(now, peer)).map(|peer| peers[peer].withholders);
        for opinion in opinions.chain([self.withholders(now)]).filter(|opinion| !opinion.is_empty()) {
            self.committee
                .validators()
                .for_each(|source| names[source.index()] += usize::from(opinion.contains(source)));
        }
        let mut named: Vec<_> =
            self.committee.validators().filter(|v| names[v.index()] > liars_max).collect();
        named.sort_by_key(|source| std::cmp::Reverse(names[source.index()]));
        self.quarantined = named.into_iter().take(liars_max).collect();
        let counts = &mut self.stray_counts;
        self.strays.retain(|_, stray| {
            let fresh = now - stray.since < STRAY_LIFETIME;
            counts[stray.first.index()] -= usize::from(!fresh);
            fresh
        });
    }
}
