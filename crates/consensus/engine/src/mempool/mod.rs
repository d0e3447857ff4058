//! The batches that are not committed yet: how many there may be, whose turn is next, and whether the leader
//! proposes them in time.

pub mod arrears;
pub mod checker;
mod credit;
pub mod deadline;
mod load;
pub mod manifests;
mod pacer;
pub mod pool;
pub mod quarantine;
pub mod reports;
#[cfg(test)]
pub mod tests;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::limits::{BATCH_BYTES_MAX, PROPOSAL_BYTES_MAX};
use switchyard_types::{
    Batch, BatchId, BatchRef, Committee, Height, Proposal, Step, Time, Timestamp, ValidatorId, ValidatorSet,
};

use self::arrears::{Arrears, Owed};
use self::checker::{Checker, Unchecked};
use self::deadline::{Deadline, Excuse, Pending, Work};
use self::load::Load;
use self::manifests::Manifests;
use self::pacer::Pacer;
use self::pool::{Arrival, Pool, Pooled, Queued};
use self::quarantine::Quarantine;
use self::reports::Reports;
use self::window::{Sample, Window};
use crate::budget::PIPELINE_BYTES_MAX;
use crate::tuning::{
    BURST_MEMORY, LATE_BATCH_INTERVAL_MAX, LATENESS_MEMORY, LEADER_SLACK, QUEUEING_MAX, REPORT_AFTER,
};
use crate::wire::{BatchNumber, DISPERSED_BYTES_MIN, Heartbeat, Holdings, Overdue, Request};
use crate::{Room, Set};

const PIPELINE_BYTES_MIN: usize = 1 << 20;
/// About 200,000 transfers a second. Four cores check that many, and they take half of a disperser's gigabit uplink.
const DISPERSAL_BYTES_PER_SECOND_MIN: f64 = 30e6;
/// Every origin takes its spare bytes at once when a flood begins. So they are its part of half an idle network's pipeline:
/// an even one, or as large as its part of the load. They are at least what the network commits in this part of a second.
const OWN_SPARE_PARTS: f64 = 32.0;
const OWN_SPARE_BYTES_MIN: usize = 16 << 10;
/// A *head start* lets a load that is new here fill the window before any of it has committed. It is so many times what was in
/// use at the last tick, and at most these bytes, which are a busy member's for a commit time. A network that has carried
/// more in two commit times allows that much, so that any validator can stand in for any other.
const HEAD_START_GAIN: usize = 4;
const HEAD_START_BYTES: usize = 2 << 20;
/// It is for a few busy members. A rush has begun if more origins each have as much under way as the network commits in this time.
/// In a small network, it has begun if most of them have.
const HEAD_STARTS_MAX: usize = 4;
const HEAVY_TIME: Duration = Duration::from_millis(25);
/// Eight full batches are an origin's whole share of the pool. So even a leader that proposes only reported
/// batches cannot throttle the origin.
const REPORTS_PER_ORIGIN_MAX: usize = 8;
/// A proposed batch is reported after this many times as long, since few others may have seen that proposal.
const PROPOSED_PATIENCE: u32 = 4;
/// A smaller batch takes no time to speak of on the wires.
const SLOW_BODY_BYTES: u32 = 16 << 10;

/// What the mempool needs to know of the network.
pub struct Outlook {
    pub now: Time,
    pub network_time: Timestamp,
    /// The round trip within which a quorum answers.
    pub round_trip: Duration,
    /// The validators that answer about as soon as that.
    pub near: ValidatorSet,
    /// From sending a batch until a prompt leader's proposal of it is back.
    pub trip: Duration,
    pub quorum: usize,
    pub liars_max: usize,
}

/// What this validator has seen the leader do.
pub struct Progress {
    /// The batches in the leader's newest ready proposal and its ancestors.
    pub proposed: Set<BatchId>,
    /// The bytes of all ready proposals.
    pub ready_bytes: usize,
    /// The leader must wait for a certificate before it proposes again, or this validator is slow or behind.
    pub is_held_up: bool,
    /// Most validators are short of processor time.
    pub is_strained: bool,
    /// Relays have lately left this validator short of the leader's shards.
    pub lacks_shards: bool,
    /// The protocol keeps its leader.
    pub is_steady: bool,
    /// The batches that proposals are waiting for, each with whether the leader itself should have sent it.
    pub awaited: Vec<(BatchId, bool)>,
    /// The proposals so far, if another must follow although no batch calls for it.
    pub block_due_after: Option<u64>,
}

pub struct Mempool {
    me: ValidatorId,
    committee: Committee,
    pub pool: Pool,
    pub checker: Checker,
    pub deadline: Deadline,
    pub arrears: Arrears,
    pub quarantine: Quarantine,
    reports: Reports,
    /// For the batches in uncertified proposals. It keeps an overload's queue in the pool, where origins take turns even if
    /// some ignore their own windows.
    pipeline: Window,
    /// For this validator's uncommitted batches. Only their wait for a proposal narrows it.
    own_window: Window,
    /// How much longer they take if the leader must fetch them. That is no queue, and must not narrow the window.
    pub detour: Duration,
    /// When this validator's clients last sent far more than usual, in more than one batch.
    surged: Option<Time>,
    head_start_bytes: usize,
    pacer: Pacer,
    /// Since when this validator has always had a late batch, if it was sending little then.
    passed_over: Option<Time>,
    pub load: Load,
    /// How many other origins report a batch of their own, as of the last review.
    pub others_waiting: usize,
}

impl Mempool {
    pub fn new(me: ValidatorId, committee: Committee, share_bytes: usize, verifiers: usize) -> Self {
        Self {
            me,
            committee,
            pool: Pool::new(me, committee, share_bytes),
            checker: Checker::new(verifiers),
            deadline: Deadline::new(committee),
            arrears: Arrears::new(committee),
            quarantine: Quarantine::new(committee),
            reports: Reports::new(committee),
            pipeline: Window::default(),
            own_window: Window::default(),
            detour: Duration::ZERO,
            surged: None,
            head_start_bytes: 0,
            pacer: Pacer::default(),
            passed_over: None,
            load: Load::default(),
            others_waiting: 0,
        }
    }

    pub fn reseat(&mut self, committee: Committee, share_bytes: usize) {
        self.committee = committee;
        self.pool.reseat(committee, share_bytes);
        self.deadline.reseat(committee);
        self.arrears.reseat(committee);
        self.quarantine.reseat(committee);
        self.reports.reseat(committee);
    }

    /// What more this validator should take from its clients.
    pub fn room(&self, now: Time) -> Room {
        let spare = (self.load.bytes_per_second(now) / OWN_SPARE_PARTS) as usize;
        let parts = self.load.bytes_per_own_byte().clamp(1, self.committee.size());
        let spare = spare.max(PIPELINE_BYTES_MIN / 2 / parts);
        let brief = self.load.capacity_bytes(QUEUEING_MAX).map(|bytes| bytes / (1 + self.others_waiting));
        let spare = spare.clamp(OWN_SPARE_BYTES_MIN, 2 * BATCH_BYTES_MAX);
        let window = self.own_window.bytes(spare, brief).max(self.head_start_bytes);
        let used = self.uncommitted_bytes(self.me);
        let bytes = (window + BATCH_BYTES_MAX + Room::RESERVED_BYTES).saturating_sub(used);
        Room {
            bytes: bytes.min(self.pool.own_room_bytes()),
            window_bytes: if self.pacer.is_due(now) { window.saturating_sub(used) } else { 0 },
            uplink_bytes: usize::MAX,
        }
    }

    fn uncommitted_bytes(&self, origin: ValidatorId) -> usize {
        self.pool.queue(origin).map(|queued| self.pool.priced_bytes(queued.id)).sum()
    }

    /// Whether all of this validator's batches are about as young as a commit takes.
    fn is_prompt(&self, outlook: &Outlook) -> bool {
        let age_max = outlook.trip + outlook.round_trip + QUEUEING_MAX;
        self.pool.queue(self.me).next().is_some_and(|oldest| outlook.now - oldest.since < age_max)
    }

    /// Call it for each of this validator's own batches that it disperses.
    pub fn note_dispersed(&mut self, outlook: &Outlook, id: BatchId) {
        self.pacer.charge(outlook.now, id.bytes as usize, self.is_prompt(outlook));
        self.pool.get_mut(id).into_iter().for_each(|held| held.dispersed_by = Some(self.me));
    }

    /// Call it every tick, with the `proposed` batches. The head start grows only if nothing is late yet, and this machine
    /// and its uplink `have_room`. Only large batches count towards it, since no other origin sees small ones coming.
    pub fn review_head_start(
        &mut self,
        outlook: &Outlook,
        proposed: impl Iterator<Item = BatchRef>,
        have_room: bool,
    ) {
        let own = self.pool.queue(self.me).map(|queued| queued.id.bytes as usize);
        let large = own.filter(|bytes| *bytes >= DISPERSED_BYTES_MIN);
        let wanted = HEAD_START_GAIN * large.sum::<usize>();
        let (now, commit_time) = (outlook.now, outlook.trip + outlook.round_trip);
        let full_bytes = HEAD_START_BYTES.max(self.load.peak_bytes(2 * commit_time) as usize);
        let bytes_max = if wanted == 0 || self.own_window.is_narrowed(now) || self.is_rush(proposed) {
            0
        } else if have_room && self.is_prompt(outlook) && !self.is_congested(now) {
            full_bytes
        } else {
            self.head_start_bytes
        };
        self.head_start_bytes = wanted.min(bytes_max);
    }

    fn is_rush(&self, proposed: impl Iterator<Item = BatchRef>) -> bool {
        let mut carried = vec![0; self.committee.numbers()];
        for batch in proposed.filter(|batch| !self.pool.is_queued(*batch)) {
            carried.get_mut(batch.source.index()).into_iter().for_each(|sum| *sum += batch.id.bytes as usize);
        }
        let bytes = |origin: ValidatorId| self.uncommitted_bytes(origin) + carried[origin.index()];
        let heavy_bytes = OWN_SPARE_BYTES_MIN.max(self.load.peak_bytes(HEAVY_TIME) as usize);
        let heavy = self.committee.validators().filter(|&origin| bytes(origin) > heavy_bytes);
        heavy.count() > HEAD_STARTS_MAX.min(self.committee.size().div_ceil(2))
    }

    /// While this validator's batches are late, or will be by their detour, it makes no more of them than it can report.
    pub fn batch_interval_min(&self, now: Time, round_trip: Duration) -> Duration {
        let is_late =
            |oldest: &&Queued| oldest.available || now - oldest.since > 2 * (round_trip + QUEUEING_MAX);
        let wait = self
            .pool
            .queue(self.me)
            .next()
            .filter(is_late)
            .map_or(Duration::ZERO, |oldest| now - oldest.since);
        (wait.max(self.detour) / REPORTS_PER_ORIGIN_MAX as u32).min(LATE_BATCH_INTERVAL_MAX)
    }

    /// Whether the network has lately been offered more than it commits.
    pub fn is_congested(&self, now: Time) -> bool {
        self.do_proposals_queue(now)
            || self.own_window.is_congested(now)
            || self.others_waiting > self.committee.liars_max()
    }

    pub fn do_proposals_queue(&self, now: Time) -> bool {
        self.pipeline.is_congested(now)
    }

    /// A batch that did not fit would hold up all that follow it, and only a commit widens the window.
    fn pipeline_bytes(&self) -> usize {
        let brief = self.load.capacity_bytes(QUEUEING_MAX);
        self.pipeline.bytes(PIPELINE_BYTES_MIN, brief).clamp(BATCH_BYTES_MAX, PIPELINE_BYTES_MAX)
    }

    /// Whether a leader with so many bytes under way has no room for a full batch.
    pub fn fills_pipeline(&self, pinned_bytes: usize) -> bool {
        pinned_bytes + BATCH_BYTES_MAX > self.pipeline_bytes()
    }

    /// How fast a leader may disperse. A backlog thus leaves in small proposals that follow each other through the wires,
    /// the checks and the ledger, where one large one would pass each stage whole, and overflow the queues.
    pub fn dispersal_bytes_per_second(&self) -> f64 {
        DISPERSAL_BYTES_PER_SECOND_MIN + self.pipeline.bytes(0, None) as f64 / BURST_MEMORY.as_secs_f64()
    }

    pub fn own_batch(&self, id: BatchId) -> Option<&Pooled> {
        self.pool.get(id).filter(|held| held.checked && held.origins.contains(self.me))
    }

    /// Takes an unchecked batch, for which `from` answers.
    pub fn add(
        &mut self,
        now: Time,
        batch: Batch,
        from: ValidatorId,
        origin: Option<ValidatorId>,
    ) -> Arrival {
        let id = batch.id();
        let arrival = self.pool.add(now, batch, origin);
        if arrival == Arrival::New {
            if self.pool.checked(id).is_none() {
                let turn = origin.map_or(0, |origin| self.pool.last_turn(origin));
                self.checker.add(Unchecked { id, from, turn });
            }
            if self.pool.is_pinned(id) && id.bytes > SLOW_BODY_BYTES {
                self.deadline.note_late_body(now, id.bytes as usize);
            }
        }
        arrival
    }

    /// Takes a reported batch that the leader has fetched. It displaces its origin's others if need be.
    pub fn add_reported(
        &mut self,
        outlook: &Outlook,
        batch: &Batch,
        from: ValidatorId,
        number: BatchNumber,
    ) -> bool {
        let mut lacking = self.reports.vouched(batch.id(), outlook);
        lacking.retain(|&named| !self.pool.is_queued(named));
        for &named in &lacking {
            self.pool.make_room(batch, named.source);
            self.add(outlook.now, batch.clone(), from, Some(named.source));
            // Otherwise the next one to come would displace it.
            if self.reports.is_available(named, outlook) {
                self.pool.mark_newest_available(named);
                // So many hold it that it need not go with its proposal.
                let large = self.pool.get_mut(named.id).filter(|_| named.id.bytes > SLOW_BODY_BYTES);
                large.into_iter().for_each(|held| held.dispersed_by = Some(named.source));
            }
            self.pool.sort_in(named, number);
        }
        !lacking.is_empty()
    }

    /// The batches for a proposal whose ancestors have `taken` theirs, beside `pinned_bytes` under way. A leader that
    /// carries them gives the bytes that it has time for `dispersal`. They cannot be withheld then, so no quarantine applies.
    pub fn select(
        &self,
        taken: Set<BatchId>,
        pinned_bytes: usize,
        dispersal: Option<usize>,
    ) -> Vec<BatchRef> {
        let surcharge: usize = taken.iter().map(|id| self.pool.surcharge(*id)).sum();
        let room_bytes =
            self.pipeline_bytes().saturating_sub(pinned_bytes + surcharge).min(PROPOSAL_BYTES_MAX);
        let room_bytes = dispersal.map_or(room_bytes, |bytes| room_bytes.min(2 * bytes + BATCH_BYTES_MAX));
        // The leader's own batches need no check here, and would take the whole processor from those that wait for one.
        let own_turn_max = self.checker.backlog_turn().unwrap_or(u64::MAX);
        let mut selected = self.pool.select(taken, room_bytes, |origin, queued| {
            let is_kept_out = self.quarantine.applies(origin, queued.id, queued.since) && !queued.available;
            (!is_kept_out || dispersal.is_some()) && (origin != self.me || queued.turn <= own_turn_max)
        });
        let mut left_bytes = dispersal.unwrap_or(usize::MAX).max(1);
        selected.retain(|batch| {
            let has_time = left_bytes > 0;
            left_bytes = left_bytes.saturating_sub(self.dispersal_bytes(batch));
            has_time
        });
        selected
    }

    /// Whether a batch that `origin` disperses can be taken to reach everybody. A withholder may have accomplices, so while
    /// one is known only the busy origins are believed, whose batches would be too much for the leader.
    pub fn trusts_dispersal(&self, now: Time, origin: ValidatorId) -> bool {
        !self.quarantine.holds(now, origin)
            && (!self.quarantine.holds_anybody(now) || self.pool.credit.is_busy(origin))
    }

    /// The batches that must go with a leader's `proposal`: all but those that a trusted origin has dispersed.
    pub fn to_carry(&self, now: Time, proposal: &Proposal) -> Vec<Batch> {
        let held = proposal.batches.iter().filter_map(|named| Some((named.source, self.pool.get(named.id)?)));
        let carried = held.filter(|&(source, held)| {
            held.dispersed_by != Some(source) || !self.trusts_dispersal(now, source)
        });
        carried.map(|(_, held)| held.batch.clone()).collect()
    }

    /// Call it before a new view's first commit. The pause says nothing of what the network can carry.
    pub fn end_outage(&mut self) {
        self.own_window.end_outage();
        self.pipeline.end_outage();
        self.load.skip(BURST_MEMORY);
    }

    /// What `batch` takes of a leader's time for dispersal. One that its origin has dispersed has yet to pass only the ledger.
    pub fn dispersal_bytes(&self, batch: &BatchRef) -> usize {
        let is_dispersed =
            self.pool.get(batch.id).is_some_and(|held| held.dispersed_by == Some(batch.source));
        batch.id.bytes as usize / if is_dispersed { 2 } else { 1 }
    }

    /// Drops the batches that `step` has used, and returns those that had to be fetched. It was proposed `age` ago.
    /// This machine `has_backlog` if work has lately queued on it.
    pub fn commit(
        &mut self,
        outlook: &Outlook,
        step: &Step,
        age: Duration,
        has_backlog: bool,
        after: Height,
    ) -> Vec<BatchRef> {
        let newest =
            self.pool.queue(self.me).rev().take_while(|queued| outlook.now - queued.since < QUEUEING_MAX);
        let newest_bytes = newest.skip(1).map(|queued| queued.id.bytes as usize).sum();
        if self.load.is_surge(newest_bytes, QUEUEING_MAX) {
            self.surged = Some(outlook.now);
        }
        self.pool.wasted.waste_in(step);
        let (used, unused) = step.proposal.batches.split_at(step.execution.batches_used as usize);
        let is_own = |batch: &&BatchRef| self.pool.is_queued(BatchRef { source: self.me, ..**batch });
        // A batch that costs many full ones says little of what the network can carry, and would widen the windows for more.
        let priced = |batch: &BatchRef| self.pool.priced_bytes(batch.id).min(BATCH_BYTES_MAX);
        let own_bytes = used.iter().filter(is_own).map(priced).sum();
        let bytes = step.proposal.batches.iter().map(priced).sum();
        self.load.commit(outlook.now, bytes, own_bytes);
        let unproposed = self.pool.queue(self.me).find(|queued| !self.pool.is_pinned(queued.id));
        let own_wait = unproposed.map_or(Duration::ZERO, |oldest| outlook.now - oldest.since);
        let (own_wait_max, age_max) =
            (outlook.trip + self.detour + QUEUEING_MAX, 2 * outlook.round_trip + QUEUEING_MAX);
        // The proposal's way to this validator is a part of both times.
        let stay_max = own_wait_max + age.saturating_sub(outlook.trip / 2);
        let lateness = own_wait.saturating_sub(own_wait_max);
        self.own_window.commit(outlook.now, Sample { bytes: own_bytes, stay_max, lateness, has_backlog });
        let lateness = age.saturating_sub(age_max);
        self.pipeline.commit(outlook.now, Sample { bytes, stay_max: age_max, lateness, has_backlog });
        self.deadline.note_commit();
        unused.iter().for_each(|batch| self.pool.unpin(batch.id));
        self.reports.forget(used);
        used.iter().copied().filter(|batch| self.pool.commit(batch.id, after)).collect()
    }

    pub fn take_heartbeat(&mut self, from: ValidatorId, heartbeat: &Heartbeat) {
        if !heartbeat.overdue_stands || heartbeat.has_reports() {
            self.reports.take(from, &heartbeat.overdue, heartbeat.position.height);
            self.reports.manifests.take_holdings(from, &heartbeat.holdings, heartbeat.position.height);
        }
        self.quarantine.take_names(from, heartbeat.withholders);
    }

    /// Weighs what the `live` validators have said. True if a batch has become available.
    pub fn review(&mut self, outlook: &Outlook, live: ValidatorSet) -> bool {
        self.quarantine.take_names(self.me, self.quarantine.named(outlook.now));
        self.quarantine.review(outlook.now, live, &self.pool);
        self.reports.count(live, |id| self.pool.committed_after(id));
        self.others_waiting =
            self.reports.waiting_origins().iter().filter(|&origin| origin != self.me).count();
        self.pool.mark_available(|batch| self.reports.is_available(batch, outlook))
    }

    pub fn manifests(&self) -> &Manifests {
        &self.reports.manifests
    }

    /// See [`Manifests::take`].
    pub fn take_manifest(&mut self, origin: ValidatorId, batches: Vec<BatchId>, sent: Option<Time>) {
        self.reports.manifests.take(origin, batches, sent);
    }

    /// The reports and the holdings for the next heartbeat.
    pub fn report(
        &mut self,
        outlook: &Outlook,
        progress: &Progress,
        height: Height,
    ) -> (Vec<Overdue>, Vec<Holdings>) {
        let holdings = self.reports.manifests.holdings(|origin| {
            let checked = self.pool.queue(origin).filter(|queued| self.pool.checked(queued.id).is_some());
            checked.map(|queued| (queued.id, queued.available)).collect()
        });
        let is_late = |source, queued: &Queued| {
            let patience = if progress.proposed.contains(&queued.id) { PROPOSED_PATIENCE } else { 1 };
            queued.available
                || match source == self.me {
                    true => outlook.now - queued.since > (outlook.trip + REPORT_AFTER) * patience,
                    false => self.reports.is_reported_by_origin(BatchRef { id: queued.id, source }),
                }
        };
        let mut overdue = self.reports.merge(
            (self.me, outlook.network_time),
            self.committee.validators().map(|source| {
                let (quarantine, pool) = (&self.quarantine, &self.pool);
                let is_kept_out = move |queued: &Queued| {
                    quarantine.applies(source, queued.id, queued.since) && !pool.is_pinned(queued.id)
                };
                let judged = self.pool.queue(source).map(|queued| (queued, is_late(source, queued)));
                let mut due: Vec<_> =
                    judged.filter(|(queued, is_late)| *is_late || is_kept_out(queued)).collect();
                // Validators may have got an origin's batches in different orders, so the origin's own choice goes first.
                due.sort_by_cached_key(|&(queued, is_late)| {
                    let batch = BatchRef { id: queued.id, source };
                    (!is_late, (is_late && source != self.me).then(|| self.reports.rank_at_origin(batch)))
                });
                let checked = due
                    .into_iter()
                    .map(|(queued, _)| queued)
                    .filter(|queued| self.pool.checked(queued.id).is_some());
                let report = move |queued: &Queued| Overdue {
                    batch: BatchRef { id: queued.id, source },
                    available: queued.available,
                };
                checked.take(REPORTS_PER_ORIGIN_MAX).map(report)
            }),
        );
        overdue.truncate(self.reports.list_len_beside(&holdings));
        self.reports.take(self.me, &overdue, height);
        self.reports.manifests.take_holdings(self.me, &holdings, height);
        (overdue, holdings)
    }

    /// How many of its late batches this validator should show everybody. Any more would not be reported.
    pub fn room_to_show(&self, outlook: &Outlook) -> usize {
        self.reports.room_of(self.me, outlook.network_time)
    }

    /// What a leader should ask of each validator.
    pub fn asks(
        &mut self,
        outlook: &Outlook,
        answer_time: Duration,
        allow_stages: bool,
    ) -> BTreeMap<ValidatorId, Vec<BatchId>> {
        self.reports.asks((outlook, answer_time, allow_stages), |batch, available| {
            let is_eligible = available || !self.quarantine.applies(batch.source, batch.id, outlook.now);
            is_eligible && self.pool.is_lacking(batch)
        })
    }

    pub fn manifest_asks(&mut self, outlook: &Outlook) -> Vec<(ValidatorId, Request)> {
        self.reports.manifest_asks(outlook)
    }

    /// Whether the leader has missed the deadline. Call it every tick.
    ///
    /// A late batch of this validator's may be the fault of its own links, so it counts only while more than f
    /// validators say that they are waiting too.
    pub fn is_neglected(&mut self, outlook: &Outlook, progress: &Progress) -> bool {
        let Outlook { now, round_trip, .. } = *outlook;
        let shown = |work, backlog_bytes, is_proposed| Pending {
            work,
            since: now,
            trip: 2 * round_trip,
            backlog_bytes,
            is_proposed,
        };
        let mut pending =
            Vec::from_iter(progress.block_due_after.map(|after| shown(Work::Block(after), 0, false)));
        for source in self.committee.validators() {
            let mut backlog_bytes = 0;
            for queued in self.pool.queue(source).filter(|queued| source == self.me || queued.available) {
                let (id, is_proposed) = (queued.id, progress.proposed.contains(&queued.id));
                backlog_bytes += if is_proposed { 0 } else { self.pool.priced_bytes(id) };
                if self.reports.is_owed(BatchRef { id, source }, outlook) {
                    let owed = shown(Work::Owed(id), backlog_bytes, is_proposed);
                    pending.push(Pending { trip: owed.trip + reports::asking_time(id, round_trip), ..owed });
                }
                if source == self.me && !self.quarantine.applies(source, queued.id, queued.since) {
                    let (work, since, trip) = (Work::Own(id), queued.since, outlook.trip);
                    pending.push(Pending { work, since, trip, backlog_bytes, is_proposed });
                }
            }
        }
        // A follower sees a proposal later than its leader does, and the certificate perhaps sooner.
        let is_full = progress.ready_bytes > self.pipeline_bytes() / 3;
        let is_kept_back = |&(id, is_leaders): &(BatchId, bool)| {
            is_leaders && id.bytes <= SLOW_BODY_BYTES && self.pool.get(id).is_none()
        };
        // A want of processor time does not explain why a few origins wait while the others are served.
        let is_singling_out = self.load.is_slight(now, self.committee) && !self.are_many_waiting();
        let is_starved = progress.is_strained && !is_singling_out;
        // The windows let a surge bring a second's work at once, and any leader needs the time to work that off.
        let is_surging =
            progress.ready_bytes > 0 && self.surged.is_some_and(|at| now - at < 2 * BURST_MEMORY);
        let excuse = if is_starved || progress.ready_bytes > PIPELINE_BYTES_MIN {
            Excuse::Overload
        } else if is_full || is_surging || progress.is_held_up || self.checker.is_busy() {
            Excuse::Busy
        } else if progress.awaited.iter().any(is_kept_back) {
            Excuse::None
        } else if progress.lacks_shards || progress.awaited.iter().any(|(_, is_leaders)| !is_leaders) {
            if progress.is_steady { Excuse::Detour } else { Excuse::Fetch }
        } else {
            Excuse::Pause
        };
        let missed = self.deadline.check(now, round_trip, excuse, pending);
        let is_passed_over = self.is_passed_over(outlook);
        missed.shown || ((missed.own || is_passed_over) && self.are_many_waiting())
    }

    /// Whether this validator's batches have long been late although it sends under half of an equal share. Fair turns
    /// would put them first, so no load excuses the leader for that.
    fn is_passed_over(&mut self, &Outlook { now, trip, round_trip, .. }: &Outlook) -> bool {
        let unproposed = self.pool.queue(self.me).find(|queued| !self.pool.is_pinned(queued.id));
        let wait = unproposed.map_or(Duration::ZERO, |oldest| now - oldest.since.max(self.deadline.began));
        let share_bytes = self.load.bytes_per_second(now) * wait.as_secs_f64() / self.committee.size() as f64;
        let is_light = (self.pool.own_loose_bytes() as f64) < share_bytes / 2.0;
        let is_late = wait > trip + LEADER_SLACK.max(2 * round_trip);
        self.passed_over = self.passed_over.or(is_light.then_some(now)).filter(|_| is_late);
        self.passed_over.is_some_and(|since| now - since > LATENESS_MEMORY / 2)
    }

    /// The batches that any honest leader can order.
    pub fn owed(&self, outlook: &Outlook) -> Vec<Owed> {
        let mut owed = Vec::new();
        for source in self.committee.validators() {
            let (mut backlog_bytes, mut listed_bytes) = (0, None);
            for Queued { id, .. } in self.pool.queue(source).filter(|queued| queued.available) {
                backlog_bytes += self.pool.priced_bytes(*id);
                if self.reports.is_owed(BatchRef { id: *id, source }, outlook) {
                    owed.push(Owed { work: Work::Owed(*id), origin: Some(source), backlog_bytes });
                }
                if let Some((digest, manifest)) = self.reports.owed_by(BatchRef { id: *id, source }, outlook)
                {
                    // Its size earns it what it would as a queue of full batches, which is the time for the first.
                    let bytes = || {
                        manifest.iter().map(|id| self.pool.share_of(*id)).sum::<usize>().min(BATCH_BYTES_MAX)
                    };
                    let backlog_bytes = *listed_bytes.get_or_insert_with(bytes);
                    owed.push(Owed { work: Work::Listed(*id, digest), origin: Some(source), backlog_bytes });
                }
            }
        }
        owed
    }

    fn are_many_waiting(&self) -> bool {
        self.reports.waiting_origins().len() > self.committee.liars_max()
    }

    /// When the oldest available batch came.
    pub fn oldest_available(&self) -> Option<Time> {
        let oldest = self.committee.validators().filter_map(|origin| self.pool.queue(origin).next());
        oldest.filter(|queued| queued.available).map(|queued| queued.since).min()
    }

    pub fn sweep(&mut self, now: Time) {
        self.pool.expire(now);
        self.reports.forget_asks();
        self.reports.manifests.sweep(now);
    }
}
