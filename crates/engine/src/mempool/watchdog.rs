//! Times work, to catch leaders that neglect it and senders that withhold it.
//!
//! A validator tells all its peers of each batch that it has held for too long. Only a batch that a quorum
//! has so claimed counts against the leader: at least f + 1 honest validators then hold it and have told the
//! leader, which fetches it if need be. So one liar's batches cannot depose an honest leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use switchyard_types::*;

use crate::chain::tree::Tree;
use crate::mempool::patience::Patience;
use crate::mempool::pool::{Held, Pool};
use crate::peers::{Peers, heartbeat_interval};
use crate::{Map, Set, ms};

/// Shorter round trips say little of how long a busy machine takes.
const ROUND_TRIP_MIN: Duration = ms(50);
/// How much longer everything may take while this validator can see that the network is saturated.
const LOADED_FACTOR: u32 = 8;
const IDLING_SLACK: Duration = ms(500);
const IDLING_ROUND_TRIPS: u32 = 6;
pub const CLAIMS_MAX: usize = 512;
/// Claims are made once, but for each sender's oldest, in case one was lost.
const CLAIMS_REPEATED_PER_SOURCE: usize = 2;
const STRAYS_PER_PEER_MAX: usize = 256;
const STRAY_LIFETIME: Duration = ms(1000);
/// How long a sender that withheld a batch is named for it. It doubles while the sender keeps relapsing.
const WITHHOLDER_MEMORY_FIRST: Duration = ms(10_000);
const WITHHOLDER_MEMORY_MAX: Duration = ms(160_000);
/// How long after its quarantine a sender is still the last choice to lead.
const LATELY: Duration = ms(60_000);
/// A quarantined batch that no quorum has claimed in this time was given to few.
const UNCLAIMED_AGE: Duration = ms(1000);
const LARGE_BATCH_BYTES: u32 = 64 << 10;
/// A new leader gets a round trip to take over, and one more for each before it that committed nothing.
const TAKEOVER_ROUND_TRIPS_MAX: u32 = 8;
/// How long after the last commit a leader with nothing under way may take to propose, beside its round trips.
const STALL_SLACK: Duration = ms(60);
/// How much later than late its batches must be, unless the leader before it has just failed.
const HICCUP: Duration = ms(160);
/// How long claims to be central count for nothing, once a leader has shown that liars are about.
const BETRAYAL_MEMORY: Duration = ms(60_000);
const REMOTE_PATIENCE_FIRST: Duration = ms(3000);
const DAWDLING_PATIENCE_FIRST: Duration = ms(1000);
/// A leader that lasts this long shows that the network can keep up, so dawdling is again the leader's fault.
const LONG_LEAD: Duration = ms(60_000);

/// A batch that peers have claimed and this validator lacks.
struct Stray {
    claimers: ValidatorSet,
    /// Whose allowance it uses.
    payer: ValidatorId,
    since: Time,
    asked: bool,
}

#[derive(Clone, Default)]
struct Sender {
    named_until: Time,
    named_for: Duration,
    /// What it sent before then is proposed only once a quorum has claimed it.
    quarantined_until: Time,
}

pub struct Watchdog {
    me: ValidatorId,
    committee: Committee,
    strays: Map<BatchId, Stray>,
    /// Those that use each validator's allowance, oldest first.
    charged_strays: Vec<VecDeque<BatchId>>,
    senders: Vec<Sender>,
    /// While anybody is in quarantine, so are everybody's large batches: it may have accomplices, and a
    /// proposal full of batches that only its leader holds takes seconds to fetch.
    wary_until: Time,
    /// The last f senders to be quarantined on their peers' word, newest first.
    lately_quarantined: Vec<ValidatorId>,
    leader: Option<(ValidatorId, Time)>,
    /// How many have taken over since the last commit.
    takeovers: u32,
    /// Waits before then are the fault of saturation, or of an earlier leader.
    excused: Time,
    betrayed_until: Time,
    pub remote: Patience,
    pub dawdling: Patience,
}

/// The times after which a batch is late.
pub struct Deadlines {
    round_trip: Duration,
    factor: u32,
    /// The batches in accepted proposals that are not starved, which get longer.
    proposed: Set<BatchId>,
}

impl Deadlines {
    pub fn new(peers: &Peers, tree: &Tree, starved: &Set<ProposalId>, loaded: bool) -> Self {
        let proposed =
            tree.under_way(starved).flat_map(|node| &node.proposal.batches).map(|batch| batch.id).collect();
        let factor = if loaded { LOADED_FACTOR } else { 1 };
        // A large network's rounds are slow, like its heartbeats.
        let round_trip =
            peers.round_trip().max(ROUND_TRIP_MIN).max(heartbeat_interval(peers.committee()) / 2);
        Self { round_trip, factor, proposed }
    }

    /// In a network that is not saturated.
    fn allowance(&self, held: &Held, slack: Duration) -> Duration {
        let round_trips = if self.proposed.contains(&held.batch.id()) { 6 } else { 2 };
        self.round_trip * round_trips + slack
    }

    fn is_late(&self, now: Time, held: &Held) -> bool {
        now - held.arrived > self.allowance(held, ms(60)) * self.factor
    }
}

impl Watchdog {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self {
            me,
            committee,
            strays: Map::default(),
            charged_strays: vec![VecDeque::new(); committee.size()],
            senders: vec![Sender::default(); committee.size()],
            wary_until: Time(0),
            lately_quarantined: Vec::new(),
            leader: None,
            takeovers: 0,
            excused: Time(0),
            betrayed_until: Time(0),
            remote: Patience::new(REMOTE_PATIENCE_FIRST, 4),
            dawdling: Patience::new(DAWDLING_PATIENCE_FIRST, 2),
        }
    }

    /// The batches to claim in this heartbeat.
    pub fn overdue(&self, now: Time, pool: &Pool, deadlines: &Deadlines) -> Vec<BatchId> {
        let mut claims = Vec::new();
        for source in self.committee.validators() {
            let quarantined =
                |held: &Held| self.is_quarantined(source, held) && !pool.is_pinned(held.batch.id());
            let is_late = |held: &Held| quarantined(held) || deadlines.is_late(now, held);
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
        } else if id.bytes as usize <= limits::BATCH_BYTES_MAX {
            let claimers = [from].into_iter().collect();
            self.strays.insert(id, Stray { claimers, payer: from, since: now, asked: false });
            self.charge_stray(from, id);
        }
        false
    }

    /// A full allowance gives up its oldest claim, since an honest validator claims whatever a liar gives it.
    /// That stray passes to another of its claimers, so nobody can erase any claim but its own.
    fn charge_stray(&mut self, mut payer: ValidatorId, mut id: BatchId) {
        loop {
            let charged = &mut self.charged_strays[payer.index()];
            let oldest = if charged.len() == STRAYS_PER_PEER_MAX { charged.pop_front() } else { None };
            charged.push_back(id);
            let Some(oldest) = oldest else { return };
            let stray = self.strays.get_mut(&oldest).expect("only strays are charged");
            stray.claimers.remove(payer);
            let Some(heir) = stray.claimers.iter().next() else {
                self.strays.remove(&oldest);
                return;
            };
            (stray.payer, payer, id) = (heir, heir, oldest);
        }
    }

    pub fn is_stray(&self, id: BatchId) -> bool {
        self.strays.contains_key(&id)
    }

    /// Those who claimed a batch before it arrived.
    pub fn take_stray(&mut self, id: BatchId) -> ValidatorSet {
        let Some(stray) = self.strays.remove(&id) else { return ValidatorSet::default() };
        self.charged_strays[stray.payer.index()].retain(|charged| *charged != id);
        stray.claimers
    }

    /// What a leader should ask of each validator. It asks more claimers than can lie. Short of a quorum,
    /// quarantined claimers do not count, or one honest holder would get their batches past the quarantine.
    pub fn strays_to_fetch(&mut self, now: Time) -> BTreeMap<ValidatorId, Vec<BatchId>> {
        let (liars_max, mut asks) = (self.committee.liars_max(), BTreeMap::<_, Vec<_>>::new());
        let is_credible = |claimer: &ValidatorId| now >= self.senders[claimer.index()].quarantined_until;
        for (id, stray) in self.strays.iter_mut().filter(|(_, stray)| stray.claimers.len() > liars_max) {
            let is_held = stray.claimers.iter().filter(is_credible).count() > liars_max
                || stray.claimers.len() >= self.committee.quorum(FaultModel::Byzantine);
            if is_held && !std::mem::replace(&mut stray.asked, true) {
                let claimers = stray.claimers.iter().filter(|&claimer| claimer != self.me);
                claimers.take(liars_max + 1).for_each(|claimer| asks.entry(claimer).or_default().push(*id));
            }
        }
        asks
    }

    /// Whether some batch that a quorum holds has waited too long under this leader. No excuse lasts longer
    /// than saturation would allow.
    pub fn is_neglected(&self, now: Time, pool: &Pool, deadlines: impl FnOnce() -> Deadlines) -> bool {
        let Some((_, leading_since)) = self.leader else { return false };
        let deadlines = std::cell::LazyCell::new(deadlines);
        let is_neglected = |held: &Held| {
            let since = held.claimed_since.filter(|_| held.claimers.contains(self.me));
            since.is_some_and(|since| {
                let in_charge = leading_since + deadlines.round_trip * self.takeovers;
                let (since, allowance) = (since.max(in_charge), deadlines.allowance(held, ms(150)));
                now - since.max(self.excused) > allowance || now - since > allowance * LOADED_FACTOR
            })
        };
        self.committee.validators().any(|source| pool.queue(source).any(is_neglected))
    }

    /// Whether more senders' batches are late than can have been withheld from the leader.
    pub fn is_dawdling(&self, now: Time, pool: &Pool, deadlines: impl FnOnce() -> Deadlines) -> bool {
        let deadlines = std::cell::LazyCell::new(deadlines);
        let has_late = |source: &ValidatorId| {
            let mut free = pool.queue(*source).filter(|held| !self.is_quarantined(*source, held));
            free.any(|held| now - held.arrived > ROUND_TRIP_MIN * 2 && deadlines.is_late(now, held))
        };
        self.committee.validators().filter(has_late).count() > self.committee.liars_max()
    }

    /// Whether the leader has had the time to follow up the last commit, and was `heard` in the second half of
    /// it. One that has gone silent may only have paused, and gets longer.
    pub fn is_proposal_due(&self, now: Time, last_commit: Time, heard: Time, round_trip: Duration) -> bool {
        let Some((_, leading_since)) = self.leader else { return false };
        let since = last_commit.max(leading_since).max(self.excused);
        let allowance = STALL_SLACK + round_trip.max(ROUND_TRIP_MIN) * self.takeovers;
        now - since > allowance && heard - since > allowance / 2
    }

    /// The time at which to judge whether a leader with nothing under way is late.
    pub fn before_hiccup(&self, now: Time) -> Time {
        let hiccup = if self.failed_leaders() == 0 { HICCUP } else { Duration::ZERO };
        Time(now.0.saturating_sub(hiccup.as_micros() as u64))
    }

    /// For a leader that was in touch, and lied or would not lead.
    pub fn note_betrayal(&mut self, now: Time) {
        self.betrayed_until = now + BETRAYAL_MEMORY;
    }

    /// Any liar can claim to be central, so a search for a central leader would find liar after liar.
    pub fn is_betrayed(&self, now: Time) -> bool {
        now < self.betrayed_until
    }

    /// Starts the leader's time again, since a backlog outlasts the saturation that shows it.
    pub fn excuse(&mut self, now: Time) {
        self.excused = now;
    }

    /// A new leader may have no room until its first commit clears away its predecessors' proposals.
    pub fn committed(&mut self, now: Time) {
        if self.takeovers > 1 {
            self.excuse(now);
        }
        self.takeovers = self.takeovers.min(1);
    }

    /// How many leaders in a row, before this one, have committed nothing more.
    pub fn failed_leaders(&self) -> u32 {
        self.takeovers.saturating_sub(1)
    }

    /// Whether this leader has had ample time for a block that no batch calls for.
    pub fn is_idling(&self, now: Time, last_commit: Time, deadlines: &Deadlines) -> bool {
        let patience = IDLING_SLACK + deadlines.round_trip * IDLING_ROUND_TRIPS;
        self.leader.is_some_and(|(_, leading_since)| now - last_commit.max(leading_since) > patience)
    }

    /// True if the leader has changed.
    pub fn observe_leader(&mut self, now: Time, leader: Option<ValidatorId>) -> bool {
        if leader == self.leader.map(|(leader, _)| leader) {
            return false;
        }
        self.remote.start_again(now);
        self.dawdling.start_again(now);
        if self.leader.is_some_and(|(_, since)| now - since > LONG_LEAD) {
            self.dawdling = Patience::new(DAWDLING_PATIENCE_FIRST, 2);
        }
        self.leader = leader.map(|leader| (leader, now));
        self.takeovers = TAKEOVER_ROUND_TRIPS_MAX.min(self.takeovers + u32::from(leader.is_some()));
        leader.is_some()
    }

    pub fn name_withholder(&mut self, now: Time, source: ValidatorId) {
        let sender = &mut self.senders[source.index()];
        if now >= sender.named_until {
            let relapsed = now - sender.named_until < sender.named_for;
            sender.named_for = if relapsed {
                WITHHOLDER_MEMORY_MAX.min(sender.named_for * 2)
            } else {
                WITHHOLDER_MEMORY_FIRST
            };
        }
        sender.named_until = now + sender.named_for;
    }

    pub fn withholders(&self, now: Time) -> ValidatorSet {
        self.committee.validators().filter(|source| now < self.senders[source.index()].named_until).collect()
    }

    /// A stalling leader goes before its accomplices can be quarantined, so this validator's own word then counts.
    pub fn has_withheld(&self, now: Time, source: ValidatorId) -> bool {
        let is_recent = |sender: &ValidatorId| now - self.senders[sender.index()].quarantined_until < LATELY;
        let quarantined: ValidatorSet = self.lately_quarantined.iter().copied().filter(is_recent).collect();
        let named = self.withholders(now);
        let named = named.iter().filter(|sender| self.is_betrayed(now) && !quarantined.contains(*sender));
        quarantined.iter().chain(named).take(self.committee.liars_max()).any(|sender| sender == source)
    }

    pub fn may_propose(&self, source: ValidatorId, held: &Held) -> bool {
        !self.is_quarantined(source, held) || held.claimed_since.is_some()
    }

    fn is_quarantined(&self, source: ValidatorId, held: &Held) -> bool {
        held.arrived < self.senders[source.index()].quarantined_until
            || (held.arrived < self.wary_until && held.batch.id().bytes > LARGE_BATCH_BYTES)
    }

    /// Quarantines the senders that more than f validators name, and at most f of them. A quarantine goes on
    /// for as long as it keeps out a batch that no quorum claims.
    pub fn refresh(&mut self, now: Time, peers: &Peers, pool: &Pool) {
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
        named.truncate(liars_max);
        self.lately_quarantined.retain(|source| !named.contains(source));
        self.lately_quarantined.splice(..0, named.iter().copied());
        self.lately_quarantined.truncate(liars_max);
        named.extend(self.committee.validators().filter(|source| {
            let is_unclaimed =
                |held: &Held| !self.may_propose(*source, held) && now - held.arrived > UNCLAIMED_AGE;
            pool.queue(*source).next().is_some_and(is_unclaimed)
        }));
        for source in named {
            self.wary_until = now + heartbeat_interval(self.committee) * 2;
            self.senders[source.index()].quarantined_until = self.wary_until;
        }
        self.strays.retain(|_, stray| now - stray.since < STRAY_LIFETIME);
        for charged in &mut self.charged_strays {
            charged.retain(|id| self.strays.contains_key(id));
        }
    }
}
