//! The time by which this validator dates its proposals.
//!
//! Block time never goes back, so it must not follow clocks that are fast. The median of the validators' wall clocks
//! outvotes a few wrong ones. For when most are wrong together, as on a bad time server, each validator keeps a
//! *trusted* time, which runs by the monotonic clock. While the median is a leap ahead of that, one of the two is wrong.
//! The validator then *holds* to the trusted time, until a payer's clock sides with the median.
//!
//! A start has no trusted time. It takes what more peers trust than can lie, or else the median. If fewer give a much
//! earlier time that nothing refutes, they may be right, or the network may have been down for that long. Such a
//! [`Dissent`] can cost time, but decides no deadline.
//!
//! While some validators are down, the median may be a minority's. So each validator also keeps the time that half of all
//! members' clocks have *reached*. It holds to that, whatever a payer says, if the median could end a hold or deal sooner.
//! A deadline is never judged by an earlier time than that of the block which set it, running on from then.
//! That time is saved, so a restart does not count from a block that a minority has dated.
//!
//! A hold, an accept or a join gets a block only if the [`Bounds`] that half of the clocks set are near its time.
//!
//! If block time gets ahead all the same, it runs slowly until the clocks have caught up. It must not stand, since ids
//! expire and epochs end by it.

use std::ops::Range;
use std::time::Duration;

use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{Committee, FaultModel, Glance, Header, SubmissionId, Time, Timestamp};

use super::bounds::Bounds;
use super::deadlines::{Deadline, Deadlines};
use super::ranked;
use crate::ClockWait;
use crate::tuning::{
    CLOCK_DISSENT_MIN, CLOCK_DISSENT_SPAN, CLOCK_LEAP_MAX, CLOCK_SLEW_DIVISOR, CLOCKS_AGREE_AT_VOTE,
    CLOCKS_SHARED_AFTER, CREEP_ALLOWED, CREEP_PROPOSED, CreepRate, FUTURE_STALL_MAX, PAUSE_MIN,
    RELEASES_FIRST, TIME_AHEAD_MAX, TIME_BEHIND_MAX, TIME_STEP_MAX,
};

/// One validator's clocks. Each time here is an offset in microseconds from this process's monotonic clock.
#[derive(Clone, Copy)]
pub struct Reading {
    pub wall: i64,
    /// None while it is starting.
    pub trusted: Option<i64>,
}

/// An earlier time than the median, which too few peers give to be believed.
#[derive(Clone, Copy)]
enum Dissent {
    /// A running peer trusts it, and no hold or deal is open. It becomes the trusted time if it outlasts the start.
    Heeded(i64),
    /// Any other lapses with the start. No submission gets a block by it meanwhile.
    Doubted(i64),
}

enum Stage {
    /// Too few clocks have been heard to outvote this machine's own.
    Alone,
    Starting {
        dissent: Option<Dissent>,
        /// The most clocks that have been heard together.
        heard: usize,
        end: Time,
    },
    Running,
}

/// A time that runs on from the newest block, more slowly than real time. No block makes it run faster.
struct Creep {
    intervals: &'static CreepRate,
    time: Timestamp,
    at: Time,
}

impl Creep {
    fn time(&self, now: Time, newest_block: Timestamp) -> Timestamp {
        (self.time + (now - self.at).mul_f64(self.intervals.speed))
            .min(newest_block + self.intervals.lead_max)
    }

    fn note_block(&mut self, now: Time, [before, newest]: [Timestamp; 2]) {
        (self.time, self.at) = (self.time(now, before).max(newest), now);
    }
}

pub struct Clock {
    median: i64,
    trusted: i64,
    /// It runs on when those clocks fall silent, and follows the blocks while no deadline is at stake.
    reached: i64,
    /// By all that has been heard since this start. Votes go by these.
    bounds: Bounds,
    /// By what has been heard since the last new link has settled. A peer that has restarted knows no more, and must vote for what
    /// this validator proposes.
    shared_bounds: Bounds,
    last_link: Time,
    /// More peers than can lie have trusted about the median since this start.
    is_vouched: bool,
    stage: Stage,
    newest_block: Timestamp,
    /// Of the holds and deals that are open after that block.
    deadlines: Deadlines,
    /// When the last block came that followed a pause.
    resumed: Time,
    /// What this validator proposes while block time is ahead, and the most that it votes for.
    proposed: Creep,
    allowed: Creep,
    /// When a proposal from the future was first refused, if nothing has been committed since.
    refusing_since: Option<Time>,
    updated: Time,
}

pub fn offset_us(wall_clock: Timestamp, now: Time) -> i64 {
    (wall_clock.0.min(1 << 62) as i64).saturating_sub(now.0 as i64)
}

pub fn time_at(now: Time, offset_us: i64) -> Timestamp {
    Timestamp(now.0.saturating_add_signed(offset_us))
}

pub(super) fn is_past(from: i64, to: i64, span: Duration) -> bool {
    to.saturating_sub(from) > span.as_micros() as i64
}

impl Clock {
    pub fn new(now: Time, own: i64) -> Self {
        let (stage, newest_block) = (Stage::Alone, Timestamp(0));
        let [proposed, allowed] = [&CREEP_PROPOSED, &CREEP_ALLOWED].map(|intervals| Creep {
            intervals,
            time: newest_block,
            at: now,
        });
        Self {
            median: own,
            trusted: own,
            reached: i64::MIN,
            bounds: Bounds::NONE,
            shared_bounds: Bounds::NONE,
            last_link: now,
            is_vouched: false,
            stage,
            newest_block,
            deadlines: Deadlines::default(),
            resumed: now,
            proposed,
            allowed,
            refusing_since: None,
            updated: now,
        }
    }

    pub fn is_known(&self) -> bool {
        !matches!(self.stage, Stage::Alone)
    }

    /// The time to hold to, if only a minority speaks for the median, and a block of that time could bring a deadline
    /// forward. It would also do so if block time then crept past the deadline before the real time had caught up.
    fn limit(&self) -> Option<i64> {
        let limits = self.deadlines.iter().filter_map(|deadline| {
            let sure = self.sure_time(deadline);
            let lead = self.median.saturating_sub(sure) as f64;
            let caught_up = sure.saturating_add((lead / (1.0 - CREEP_ALLOWED.speed)) as i64);
            let is_near = offset_us(deadline.time, self.updated) < caught_up;
            (is_near && is_past(sure, self.median, CLOCK_LEAP_MAX)).then_some(sure)
        });
        limits.min().filter(|_| self.is_known())
    }

    fn sure_time(&self, deadline: &Deadline) -> i64 {
        deadline.counted_from.max(self.reached)
    }

    /// The time from which a restart must count the open deadlines, if the newest block or the next may be a leap past it.
    pub fn time_to_save(&self, now: Time) -> Option<Timestamp> {
        let sure = self.deadlines.iter().map(|deadline| self.sure_time(deadline)).min()?;
        let latest = self.median.max(offset_us(self.newest_block, now));
        is_past(sure, latest, CLOCK_LEAP_MAX).then(|| time_at(now, sure))
    }

    /// Call it after the newest block has been noted.
    pub fn restore(&mut self, now: Time, saved: Timestamp) {
        self.deadlines.count_from_at_most(offset_us(saved, now));
    }

    pub fn note_link(&mut self, now: Time) {
        self.last_link = now;
    }

    /// What may not go into a block now, if half of the clocks must be within `slack` of its time.
    pub fn wait(&self, now: Time, slack: Duration) -> ClockWait {
        let Bounds { earliest, latest } = self.shared_bounds;
        let is_too_early = |time| is_past(offset_us(time, now), latest, slack);
        // Until it knows the time, a validator neither proposes nor takes submissions.
        ClockWait {
            may_be_fast: self.is_known() && is_past(earliest, self.median, slack),
            may_be_slow: self.is_known() && is_too_early(self.block_time(now)),
            curing_ids: self
                .ids_that_end_hold(now)
                .filter(|_| !is_too_early(self.wall_time(now)))
                .unwrap_or_default(),
        }
    }

    /// What a proposal of this `time` may not hold.
    pub fn wait_at_vote(&self, now: Time, time: Timestamp) -> ClockWait {
        ClockWait {
            may_be_fast: is_past(self.bounds.earliest, self.median, CLOCKS_AGREE_AT_VOTE),
            may_be_slow: is_past(offset_us(time, now), self.bounds.latest, CLOCKS_AGREE_AT_VOTE),
            ..ClockWait::default()
        }
    }

    fn lacks_clocks(&self) -> bool {
        self.limit().is_some()
    }

    /// Whether a payer whose clock shows the median waits until more members' clocks agree.
    pub fn awaits_clocks(&self, now: Time) -> bool {
        self.lacks_clocks() && self.wall_time(now) - self.block_time(now) > TIME_BEHIND_MAX
    }

    fn held(&self) -> i64 {
        let held = match self.stage {
            Stage::Starting {
                dissent: Some(Dissent::Heeded(dissent) | Dissent::Doubted(dissent)), ..
            } => dissent.min(self.trusted),
            _ => self.trusted,
        };
        self.limit().map_or(held, |limit| held.min(limit))
    }

    fn is_holding(&self) -> bool {
        is_past(self.held(), self.median, CLOCK_LEAP_MAX)
    }

    pub fn offset_us(&self) -> i64 {
        if self.is_holding() { self.held() } else { self.median }
    }

    pub fn time(&self, now: Time) -> Timestamp {
        time_at(now, self.offset_us())
    }

    /// The time that a block would have now, by which an id is to be dated.
    pub fn block_time(&self, now: Time) -> Timestamp {
        self.time(now).max(self.proposed.time(now, self.newest_block))
    }

    pub fn wall_time(&self, now: Time) -> Timestamp {
        time_at(now, self.median)
    }

    /// Whether block time is ahead, and can creep no further without another block.
    pub fn stands(&self, now: Time) -> bool {
        self.newest_block > self.wall_time(now) + TIME_AHEAD_MAX
            && self.block_time(now) == self.newest_block + CREEP_PROPOSED.lead_max
    }

    /// Whether a proposal of this `time` is among the first after a pause.
    pub fn is_resuming(&self, now: Time, time: Timestamp) -> bool {
        time - self.newest_block > PAUSE_MIN || now - self.resumed < RELEASES_FIRST
    }

    fn has_leapt(&self) -> bool {
        is_past(self.trusted, self.median, CLOCK_LEAP_MAX)
    }

    /// For peers that start. One that is starting itself has something to tell only if peers have vouched for its time, or
    /// the clocks have left it.
    pub fn trusted_time(&self, now: Time) -> Option<Timestamp> {
        (matches!(self.stage, Stage::Running) || self.is_vouched || self.has_leapt())
            .then(|| time_at(now, self.trusted.min(self.median).min(self.reached)))
    }

    /// Whether so early a `time` is kept only because too few clocks agree on a later one.
    pub fn doubts(&self, now: Time, time: Timestamp) -> bool {
        let believed = if self.has_leapt() { self.trusted } else { self.median };
        let is_doubted = matches!(self.stage, Stage::Starting { dissent: Some(Dissent::Doubted(_)), .. });
        (is_doubted || self.lacks_clocks()) && time_at(now, believed) - time > TIME_BEHIND_MAX
    }

    /// Voters allow a leap that they would not make themselves, since only the leader may have seen what bears it out.
    pub fn is_ahead(&self, now: Time, time: Timestamp) -> bool {
        let crept = self.allowed.time(now, self.newest_block) + TIME_STEP_MAX;
        let latest = time_at(now, self.limit().unwrap_or(self.median));
        time > crept.max(latest + TIME_AHEAD_MAX)
    }

    /// Whether to keep a proposal of this `time` that is not certified. Under the crash model, half of the logs may
    /// hold one from a spell of fast clocks, and no leader can then go on without it. A leap is better than that stall.
    pub fn admits(&mut self, now: Time, time: Timestamp, model: FaultModel) -> bool {
        time - self.wall_time(now).max(self.newest_block) <= CLOCK_LEAP_MAX
            || model == FaultModel::Crash && now - *self.refusing_since.get_or_insert(now) > FUTURE_STALL_MAX
    }

    /// The times of the ids that side with the median, if this validator is holding and a payer may end that.
    fn ids_that_end_hold(&self, now: Time) -> Option<Range<Timestamp>> {
        (self.is_holding() && !self.lacks_clocks()).then(|| {
            let wall = self.wall_time(now);
            let expired = Timestamp(wall.0.saturating_sub(ID_LATE_MAX.as_micros() as u64));
            expired.max(self.time(now) + ID_EARLY_MAX) + Duration::from_micros(1)..wall + ID_EARLY_MAX
        })
    }

    /// Ends a hold if one of these `ids` sides with the median.
    fn hear_payers(&mut self, now: Time, mut ids: impl Iterator<Item = SubmissionId>) {
        if self.ids_that_end_hold(now).is_some_and(|siding| ids.any(|id| siding.contains(&id.time()))) {
            tracing::warn!("a payer's clock agrees with the wall clocks, so block time follows them");
            (self.trusted, self.stage) = (self.median, Stage::Running);
        }
    }

    /// Takes the `submissions` in a proposal of this `time`. If its leader has held on against a payer, this validator does
    /// not, and then finds the proposal too old for a vote. If the leader has followed, so will it with that block.
    ///
    /// Payers also bear out clocks that have gone back, as far as the newest block allows.
    pub fn review<'a>(
        &mut self,
        now: Time,
        time: Timestamp,
        mut submissions: impl Iterator<Item = Glance<'a>>,
    ) {
        let (wall, trusted) = (self.wall_time(now), time_at(now, self.trusted));
        let sides_with_median = |Glance { id, is_order, .. }| {
            !is_order && (id.time() - wall).max(wall - id.time()) < ID_EARLY_MAX
        };
        if trusted - wall <= CLOCK_LEAP_MAX || self.is_holding() {
            self.hear_payers(now, submissions.map(|its| its.id).filter(|id| id.time() > time + ID_EARLY_MAX));
        } else if self.newest_block <= wall && submissions.any(sides_with_median) {
            self.trusted = self.median;
        }
    }

    /// The time of a proposal that holds submissions with these `ids`. It is later than its `parent`'s if voters will
    /// take that, so that payments which follow each other have different times although the estimate steps back.
    pub fn date(
        &mut self,
        now: Time,
        parent: Timestamp,
        ids: impl Iterator<Item = SubmissionId>,
    ) -> Timestamp {
        self.hear_payers(now, ids);
        let next = parent.max(self.newest_block) + Duration::from_micros(1);
        if self.is_ahead(now, next) { self.block_time(now) } else { self.block_time(now).max(next) }
    }

    /// Takes the live validators' clocks. Where some may lie, the median is a slower one while they are few, since a slow
    /// estimate passes but a fast one is for ever. Without a majority, the old estimate runs on.
    pub fn update(&mut self, now: Time, committee: Committee, model: FaultModel, readings: &[Reading]) {
        if readings.len() < committee.quorum(FaultModel::Crash) {
            return;
        }
        let (was_holding, had_leapt, liars_max) =
            (self.is_holding(), self.has_leapt(), committee.liars_max());
        let honest = readings.len() - if model == FaultModel::Crash { 0 } else { liars_max };
        let rank = readings.len().div_ceil(2).min(honest);
        self.median = ranked(readings.iter().map(|reading| reading.wall), rank).expect("there is a majority");
        // What so many trust, an honest validator trusts.
        let trusted = || readings.iter().filter_map(|reading| reading.trusted);
        let vouched = ranked(trusted(), trusted().count().saturating_sub(liars_max));
        let vouched = vouched.map_or(i64::MIN, |vouched| vouched.min(self.median));

        let agrees = |its: &&Reading| its.wall.abs_diff(self.median) <= CLOCK_DISSENT_MIN.as_micros() as u64;
        let is_decided = readings.iter().filter(agrees).count() >= committee.quorum(FaultModel::Crash);

        match &mut self.stage {
            // Among fewer than a quorum, a minority of slow clocks may have set the median, so the start begins again.
            Stage::Alone => self.begin(now, readings.len()),
            Stage::Starting { heard, .. } if *heard < committee.quorum(model) => {
                self.begin(now, readings.len())
            }
            // A median that moves because more clocks are heard has not leapt.
            Stage::Starting { heard, .. } if *heard < readings.len() && !had_leapt => {
                (*heard, self.trusted) = (readings.len(), self.median);
            }
            // The clocks that have not been heard could still turn the median.
            Stage::Starting { dissent: None | Some(Dissent::Doubted(_)), end, .. } if !is_decided => {
                *end = now + CLOCK_DISSENT_SPAN;
            }
            Stage::Starting { dissent, end, .. } if now >= *end => {
                if let Some(Dissent::Heeded(earlier)) = *dissent {
                    self.trusted = self.trusted.min(earlier);
                }
                self.stage = Stage::Running;
            }
            _ => {}
        }
        self.hear_earlier_times(readings, offset_us(self.newest_block, now).max(vouched), liars_max);
        if !self.has_leapt() {
            let slew = ((now - self.updated) / CLOCK_SLEW_DIVISOR).as_micros() as i64;
            self.trusted = self.median.clamp(self.trusted, self.trusted + slew);
        }
        self.trusted = self.trusted.max(vouched);
        let before = std::mem::replace(&mut self.updated, now);
        let latest = readings.iter().map(|reading| reading.wall.max(reading.trusted.unwrap_or(i64::MIN)));
        let by_half =
            ranked(latest, readings.len() + 1 - committee.size().div_ceil(2)).expect("there is a majority");
        self.reached = self.reached.min(self.trusted).max(by_half).max(vouched);
        if self.last_link + CLOCKS_SHARED_AFTER > before {
            self.shared_bounds = Bounds::NONE;
        }
        for bounds in [&mut self.bounds, &mut self.shared_bounds] {
            bounds.update(committee, readings, self.trusted);
        }
        self.is_vouched |= !is_past(vouched, self.median, CLOCK_LEAP_MAX);

        if !was_holding && self.is_holding() {
            let seconds = (self.median - self.held()) / 1_000_000;
            tracing::warn!(
                seconds,
                "the wall clocks have leapt ahead; block time follows only if a payer does"
            );
        }
    }

    fn begin(&mut self, now: Time, heard: usize) {
        (self.trusted, self.stage) =
            (self.median, Stage::Starting { dissent: None, heard, end: now + CLOCK_DISSENT_SPAN });
    }

    /// At a start. The time is `proved` to be no earlier than that offset.
    fn hear_earlier_times(&mut self, readings: &[Reading], proved: i64, liars_max: usize) {
        let Stage::Starting { dissent, .. } = &mut self.stage else { return };
        let stands = |given: &i64| !is_past(*given, proved, CLOCK_LEAP_MAX);
        let trusted = || readings.iter().filter_map(|reading| reading.trusted).filter(stands);
        let believed = ranked(trusted().chain([i64::MAX]), liars_max + 1);
        self.trusted =
            believed.filter(|its| is_past(*its, self.trusted, CLOCK_LEAP_MAX)).unwrap_or(self.trusted);

        let dissents = |given: &i64| is_past(*given, self.median.min(self.trusted), CLOCK_DISSENT_MIN);
        let starting = readings.iter().filter(|reading| reading.trusted.is_none());
        *dissent = match trusted().filter(dissents).min() {
            Some(earlier) if self.deadlines.is_empty() => Some(Dissent::Heeded(earlier)),
            Some(earlier) => Some(Dissent::Doubted(earlier)),
            None => starting
                .map(|reading| reading.wall)
                .filter(stands)
                .filter(dissents)
                .min()
                .map(Dissent::Doubted),
        };
    }

    /// Takes a block that comes together with later ones. It may have set a deadline before they leapt.
    pub fn note_earlier_block(&mut self, now: Time, header: &Header) {
        self.deadlines.note_block(header.due(), offset_us(header.time, now));
    }

    pub fn note_block(&mut self, now: Time, newest: &Header) {
        let (time, shown) = (newest.time, offset_us(newest.time, now));
        if self.is_known() && self.deadlines.is_empty() {
            self.reached = self.reached.max(shown);
        }
        // Block time creeps, and this block may have set a deadline. What earlier blocks showed must not outrun it.
        if self.is_known() && is_past(self.median, shown, TIME_AHEAD_MAX) {
            self.reached = self.reached.min(shown);
            self.deadlines.count_from_at_most(shown);
        }
        self.deadlines.note_block(newest.due(), shown);
        self.refusing_since = None;
        if time - self.newest_block > PAUSE_MIN {
            self.resumed = now;
        }
        let before = std::mem::replace(&mut self.newest_block, time);
        self.proposed.note_block(now, [before, time]);
        self.allowed.note_block(now, [before, time]);
        if is_past(self.trusted, shown, CLOCK_LEAP_MAX) {
            self.trusted = shown;
        }
    }
}
