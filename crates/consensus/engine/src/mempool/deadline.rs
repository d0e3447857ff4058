//! The one deadline by which a leader must propose what it has been given.
//!
//! A leader is late with a batch once the batch has waited for longer than its trip there and back explains. The
//! leader misses the deadline when its lateness, and half its mean lateness of the last seconds, add up to its slack.
//! So one pause is forgiven, and a habit is not.
//!
//! While the network is busy the clock runs slowly, but only until as much other work has been proposed as fair
//! turns allow. Only a view change starts the clock again. The end of an epoch does not.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_protocol::Surety;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{BatchId, Committee, Digest, Round, Time, ValidatorId};

use crate::budget::PIPELINE_BYTES_MAX;
use crate::tuning::{LATENESS_MEMORY, LEADER_SLACK, SUCCESSOR_SLACK, TICK, WITHHELD_SLACK};
use crate::{Map, ms};

const BUSY_SLOWDOWN: u32 = 8;
const OVERLOAD_SLOWDOWN: u32 = 64;
/// Each batch is allowed the time that half a gigabit a second takes to carry it to every validator.
const UPLINK_BYTES_PER_SECOND: f64 = 64e6;
/// Every origin may have as much waiting as this one. A leader is allowed the time to order all that at this rate,
/// since a new leader would only have to be sent it again.
const BACKLOG_BYTES_PER_SECOND: f64 = 8e6;
/// What even an empty proposal counts for, since a run of them can keep the pipeline full.
const PROPOSAL_COST_BYTES_MIN: usize = 32 << 10;
/// How many times a batch waits for a thread, from its origin to a ready proposal.
const THREAD_HOPS: u32 = 6;
/// While proposals keep coming, what they lack is seldom their leader's fault. But a lying leader can bring that about
/// too, so all leaders together have this excuse for so long, and for one part in so many of all time.
const DETOUR_MAX: Duration = ms(3000);
const DETOUR_RARITY: u32 = 10;
/// For so long after a change of view under load, any leader would still be working off the backlog.
const AFTERMATH: Duration = ms(10_000);
const DOUBLINGS_MAX: u32 = 3;
const TAKEOVERS_COUNTED_MAX: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Work {
    /// This validator's batch. Nobody else can tell whether it reached the leader.
    Own(BatchId),
    /// A batch that the leader has been shown.
    Owed(BatchId),
    /// The same by a manifest, for which only the backstop holds the leader to account. Each manifest has its own
    /// clocks, since the leader must fetch it first.
    Listed(BatchId, Digest),
    /// The block that an ending epoch calls for, after this many proposals or blocks.
    Block(u64),
}

pub struct Pending {
    pub work: Work,
    /// When the leader's time began.
    pub since: Time,
    /// How long a prompt leader takes.
    pub trip: Duration,
    /// It and its origin's unproposed batches before it.
    pub backlog_bytes: usize,
    /// The clock stands while this is so. It runs on if that proposal is lost.
    pub is_proposed: bool,
}

/// What could make an honest leader late just now, from the weakest excuse to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// It has sent a proposal, and kept back a small batch that should have come with it.
    None,
    /// It may have paused.
    Pause,
    /// Its proposal waits for a batch that the origin may have given to it alone, or for shards that relays kept back.
    Fetch,
    /// The same under a steady leader, whose successor would have the same relays and origins.
    Detour,
    /// The pipeline is full, or this machine has a backlog, and so may the leader's.
    Busy,
    /// The network carries all that it can, so no other leader would be quicker.
    Overload,
}

struct Wait {
    began: Time,
    /// On the clock that runs slowly in a busy network.
    waited: Duration,
    backlog_bytes: usize,
    /// The value of `proposed_bytes` by which its turn must have come.
    turn_bytes: u64,
}

/// What the leader has missed the deadline for.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Missed {
    pub own: bool,
    pub shown: bool,
}

pub struct Deadline {
    validators: usize,
    pub leader: Option<ValidatorId>,
    round: Round,
    pub surety: Surety,
    /// The leader answers for no time before this.
    pub began: Time,
    /// How often the view has changed under a load, each time in the aftermath of the last, and when it last did.
    changes: (u32, Time),
    /// How many leaders have taken over since the last commit, the one that made it included.
    takeovers: u32,
    waits: Map<Work, Wait>,
    mean_lateness: Duration,
    checked: Time,
    /// The longest that a tick has lately been delayed. Where all machines are starved, a new leader is no cure.
    own_pause: Duration,
    /// When the leader will miss the deadline, if it is late and proposes nothing.
    pub due: Option<Time>,
    proposed_bytes: u64,
    /// That figure when it was last seen to grow, and when that was.
    moved: (u64, Time),
    detours: Debt,
    /// It had used up half of its slack at the last check.
    is_late: bool,
    /// Bodies for waiting proposals are on the wires until then.
    receiving_until: Time,
}

impl Deadline {
    pub fn new(committee: Committee) -> Self {
        Self {
            validators: committee.size(),
            leader: None,
            round: Round(0),
            surety: Surety::default(),
            began: Time(0),
            changes: (0, Time(0)),
            takeovers: 0,
            waits: Map::default(),
            mean_lateness: Duration::ZERO,
            checked: Time(0),
            own_pause: Duration::ZERO,
            due: None,
            proposed_bytes: 0,
            moved: Default::default(),
            detours: Debt::default(),
            is_late: false,
            receiving_until: Time(0),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.validators = committee.size();
    }

    /// True if `leader` is not the last one. A leader that stays for a later round must take over again too.
    pub fn observe_leader(&mut self, now: Time, leader: ValidatorId, round: Round) -> bool {
        let is_new = self.leader.replace(leader) != Some(leader);
        self.takeovers = TAKEOVERS_COUNTED_MAX.min(self.takeovers + u32::from(is_new));
        if round > std::mem::replace(&mut self.round, round) || is_new {
            self.surety = Surety::default();
            self.excuse(now);
        }
        is_new
    }

    /// True if `transferee` takes over within the last leader's round. Its clocks then run on, or liars could take turns for ever.
    pub fn pass_to(&mut self, now: Time, transferee: ValidatorId, round: Round) -> bool {
        if round != self.round || self.leader == Some(transferee) {
            return false;
        }
        if let Some(last) = self.leader.replace(transferee) {
            self.surety.lead_passes_from(now, last);
        }
        true
    }

    /// For a time in which no leader could have made progress, or this validator could not have seen it.
    pub fn excuse(&mut self, now: Time) {
        (self.began, self.checked, self.mean_lateness) = (now, now, Duration::ZERO);
        self.waits.clear();
    }

    pub fn note_change_under_load(&mut self, now: Time) {
        self.changes = (self.recent_changes(now) + 1, now);
    }

    fn recent_changes(&self, now: Time) -> u32 {
        if now - self.changes.1 < AFTERMATH { self.changes.0 } else { 0 }
    }

    /// The factor on a leader's time. Each change of view under a load leaves the next leader a larger backlog.
    pub fn backoff(&self, now: Time) -> u32 {
        1 << self.recent_changes(now).min(DOUBLINGS_MAX)
    }

    pub fn note_commit(&mut self) {
        self.takeovers = self.takeovers.min(1);
    }

    /// Its batches cost so many `bytes`.
    pub fn note_proposal(&mut self, bytes: usize) {
        self.proposed_bytes += bytes.max(PROPOSAL_COST_BYTES_MIN) as u64;
    }

    /// A large batch has come after the proposal that names it.
    pub fn note_late_body(&mut self, now: Time, bytes: usize) {
        self.receiving_until = self.receiving_until.max(now + self.time_to_send(bytes));
    }

    fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64((bytes * self.validators) as f64 / UPLINK_BYTES_PER_SECOND)
    }

    fn affords_detour(&mut self, now: Time, elapsed: Duration) -> bool {
        let is_moving = self.moved.0 > 0 && now - self.moved.1 < 2 * LEADER_SLACK;
        is_moving && self.detours.try_charge(now, elapsed * DETOUR_RARITY, DETOUR_MAX * DETOUR_RARITY)
    }

    /// Call it every tick with all that is `pending`. A longer gap is this validator's own pause.
    pub fn check(
        &mut self,
        now: Time,
        round_trip: Duration,
        excuse: Excuse,
        pending: impl IntoIterator<Item = Pending>,
    ) -> Missed {
        let gap = now - std::mem::replace(&mut self.checked, now);
        let elapsed = gap.min(TICK * 3 / 2);
        let weight = elapsed.div_duration_f64(LATENESS_MEMORY);
        self.own_pause = self.own_pause.mul_f64(1.0 - weight).max(gap.saturating_sub(TICK).min(LEADER_SLACK));
        if self.moved.0 < self.proposed_bytes {
            self.moved = (self.proposed_bytes, now);
        }
        let slowdown = match excuse {
            Excuse::Overload => OVERLOAD_SLOWDOWN,
            Excuse::Detour if self.is_late && self.affords_detour(now, elapsed) => BUSY_SLOWDOWN,
            _ if excuse == Excuse::Busy || now < self.receiving_until => BUSY_SLOWDOWN,
            _ if self.recent_changes(now) > 0 && self.takeovers <= 1 => BUSY_SLOWDOWN,
            _ => self.backoff(now),
        };
        let (mut own, mut shown, mut before) =
            (Duration::ZERO, Duration::ZERO, std::mem::take(&mut self.waits));
        let mut own_backlog_bytes = 0;
        for Pending { work, since, trip, backlog_bytes, is_proposed } in pending {
            own_backlog_bytes = if matches!(work, Work::Own(_)) { backlog_bytes } else { own_backlog_bytes };
            let began = since.max(self.began);
            let turn_bytes = PIPELINE_BYTES_MAX + self.validators * (backlog_bytes + BATCH_BYTES_MAX);
            let turn_bytes = self.proposed_bytes + turn_bytes as u64;
            let new = Wait { began, waited: Duration::ZERO, backlog_bytes, turn_bytes };
            let mut wait = before.remove(&work).unwrap_or(new);
            if !is_proposed {
                wait.waited += elapsed.min(now - wait.began) / slowdown;
                let waited =
                    if self.proposed_bytes > wait.turn_bytes { now - wait.began } else { wait.waited };
                let worst = if matches!(work, Work::Own(_)) { &mut own } else { &mut shown };
                *worst = waited
                    .saturating_sub(
                        trip + self.own_pause * THREAD_HOPS + self.time_to_send(wait.backlog_bytes),
                    )
                    .max(*worst);
            }
            self.waits.insert(work, wait);
        }
        let backlog = (own_backlog_bytes * self.validators) as f64 / BACKLOG_BYTES_PER_SECOND;
        let own = own.saturating_sub(Duration::from_secs_f64(backlog));
        let slack = match self.takeovers.saturating_sub(1) {
            0 if excuse == Excuse::None => LEADER_SLACK / 2,
            0 => LEADER_SLACK,
            failed => SUCCESSOR_SLACK + round_trip * failed,
        };
        let fetch = if matches!(excuse, Excuse::Fetch | Excuse::Detour) {
            WITHHELD_SLACK + round_trip * 5 / 4
        } else {
            Duration::ZERO
        };
        // Liars can make any leader late with what it must fetch, so only own batches count as a habit.
        self.mean_lateness = self.mean_lateness.mul_f64(1.0 - weight) + own.mul_f64(weight);
        self.is_late = own.max(shown) > slack / 2;
        let own_left = (slack + fetch).saturating_sub(own + self.mean_lateness / 2);
        self.due = (!own.is_zero() && !own_left.is_zero()).then(|| now + own_left.max(ms(1)));
        Missed { own: !own.is_zero() && own_left.is_zero(), shown: shown > slack.max(LEADER_SLACK) + fetch }
    }
}
