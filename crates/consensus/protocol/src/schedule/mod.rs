//! Who should lead, and with which panel: one schedule for all modules.
//!
//! It rests on two things. The [`Map`] says how long clients would wait under each leader, from round trips that
//! nobody can shorten by their own word. The [`Reputation`] says who and what has failed lately. Both are one
//! validator's opinion, so a module must still have validators agree on their leader.

mod bearings;
mod drift;
mod map;

use std::time::Duration;

pub use map::{Map, Panel, Plan, Position};

use self::bearings::LANDMARKS_MAX;
use self::drift::Drift;
use crate::backstop::Rotation;
use crate::*;

/// The least time between two steps of a survey, and between two maps for each [`LANDMARKS_MAX`] validators.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
const MAP_INTERVAL: Duration = Duration::from_millis(250);
/// A step surveys about this number of sites, divided by the square of all sites. That takes up to 0.3 ms.
const STEP_EFFORT: usize = 500;
/// How long a leader must look misplaced before it is asked to go. It always takes a second map.
const PATIENCE: Duration = Duration::from_millis(700);
/// How long a leader has to make way by itself, which costs less than to depose it.
const NOTICE: Duration = Duration::from_millis(800);
/// What it has on top under a load. A change of view then leaves a backlog, which costs more than any place gains in that time.
const NOTICE_UNDER_LOAD: Duration = Duration::from_secs(30);
/// How long a leader still counts as misplaced while no map can be drawn.
const VERDICT_LIFETIME: Duration = Duration::from_secs(2);
/// A leader that was well placed gets half that time on top, up to this. Machines are often slow for a moment.
const PATIENCE_EARNED_MAX: Duration = Duration::from_secs(5);
/// A large network's leader is so busy that it looks further away than its neighbours, as any successor would. So for
/// each validator beyond the landmarks it may look this much worse, once it has had time to be found misplaced.
const ALLOWANCE_PER_VALIDATOR: Duration = Duration::from_micros(250);
const ALLOWANCE_AFTER: Duration = Duration::from_secs(10);
/// A validator that is so much further away than the map shows would cost a panel most of its gain.
const MEMBER_DRIFT_MAX: Duration = Duration::from_millis(20);
/// How long a leader has to seat its panel, which takes a certificate and may meet slow disks.
const SEATING_GRACE: Duration = Duration::from_secs(5);
/// A network that must stay wide for longer than this looks for the leader that is best without a panel.
const WIDE_FOR_LONG: Duration = Duration::from_secs(8);

/// While the panel is unearned, a move must gain one part in so many. A leader that was chosen for its panel may be that far off without it.
const UNEARNED_GAIN_PARTS: u32 = 6;

/// The first probation of each kind.
const BENCH_FIRST: Duration = Duration::from_secs(10);
const LATE_FIRST: Duration = Duration::from_secs(1);
const WIDE_FIRST: Duration = Duration::from_millis(250);
/// A wide minute adds about 40 ms to each wait, and a stall adds ten times that to a hundredth of them.
const UNEARNED_FIRST: Duration = Duration::from_secs(60);
const UNEARNED_LONGEST: Duration = Duration::from_secs(3600);
const RELIEF_FIRST: Duration = Duration::from_secs(2);
const RELIEF_LONGEST: Duration = Duration::from_secs(32);
/// For so long after a change of view, a better place is worth a transferee but not another change. Liars can keep changing the map.
const UNREST: Duration = Duration::from_secs(30);
const MOVE_FIRST: Duration = Duration::from_millis(250);
const BACKSTOP_FIRST: Duration = Duration::from_secs(10);
const BACKSTOP_LONGEST: Duration = Duration::from_secs(640);
/// A panel's stall counts once for each so many bytes that it held up, up to so many times.
const STALL_BYTES: usize = 512 << 10;
const STALL_WEIGHT_MAX: usize = 8;

/// What has failed lately. It passes from each epoch's module to the next, and is lost in a restart.
#[derive(Clone, Debug)]
pub struct Reputation {
    /// For each validator, as a leader.
    bench: Vec<Probation>,
    /// For each validator, as a member of a panel.
    late: Vec<Probation>,
    /// While it holds, there is no panel.
    wide: Probation,
    /// The same after a stall that no outage explains. The map then shows what liars choose to show, so the lead moves only
    /// by a transferee, and only from a place that is far from the best.
    unearned: Probation,
    /// What `unearned` would be if every stall had counted, as it may have for the leader.
    stalls: Probation,
    /// While it holds, a slow leader stays. Its forerunner has only just made way, so the next would probably have to as well.
    relief: Probation,
    /// While it holds, places count for nothing. Liars may fill the best site, and each would cost a stall.
    moves: Probation,
    /// The same after the backstop has acted, or the lead would go straight back to that site.
    backstop: Probation,
    pub(crate) rotation: Rotation,
}

impl Reputation {
    pub fn new(committee: Committee) -> Self {
        let each = vec![Probation::default(); committee.numbers()];
        let (wide, unearned, stalls, relief, moves, backstop, rotation) = Default::default();
        Self { bench: each.clone(), late: each, wide, unearned, stalls, relief, moves, backstop, rotation }
    }

    /// A newcomer has failed at nothing.
    fn among(mut self, committee: Committee) -> Self {
        for each in [&mut self.bench, &mut self.late] {
            each.resize(committee.numbers(), Probation::default());
        }
        self
    }

    pub fn leader_failed(&mut self, now: Time, leader: ValidatorId) {
        self.bench[leader.index()].strike(now, BENCH_FIRST);
    }

    fn is_benched(&self, now: Time, leader: ValidatorId) -> bool {
        self.bench[leader.index()].holds(now)
    }

    /// For any reason, a better place included.
    pub fn leader_changed(&mut self, now: Time) {
        self.moves.strike(now, MOVE_FIRST);
    }

    pub(crate) fn backstop_acted(&mut self, now: Time) {
        self.backstop.sight(now, BACKSTOP_FIRST, BACKSTOP_LONGEST);
    }

    fn do_places_count(&self, now: Time) -> bool {
        !self.moves.holds(now) && !self.backstop.holds(now)
    }

    pub fn member_was_late(&mut self, now: Time, member: ValidatorId) {
        self.late[member.index()].sight(now, LATE_FIRST, Duration::MAX);
    }

    /// A panel has stalled its view, with so many bytes of batches behind it. The more they are, the longer the network
    /// needs to work them off, and a second stall before that would add to the same waits.
    pub fn panel_stalled(&mut self, now: Time, stalled_bytes: usize, cause: Stall) {
        // Liars can fall silent too, so only one such stall passes for an outage.
        if cause == Stall::Unexplained || cause == Stall::Silence && self.stalls.holds(now) {
            self.unearned.strike_up_to(now, UNEARNED_FIRST, UNEARNED_LONGEST);
        }
        if cause != Stall::Departure {
            self.stalls.strike_up_to(now, UNEARNED_FIRST, UNEARNED_LONGEST);
        }
        self.wide.strike(now, WIDE_FIRST * (stalled_bytes / STALL_BYTES).clamp(1, STALL_WEIGHT_MAX) as u32);
    }

    pub fn must_stay_wide(&self, now: Time) -> bool {
        self.wide.holds(now) || self.unearned.holds(now)
    }

    /// Whether the leader must know that too, although it may have counted otherwise.
    pub fn must_surely_stay_wide(&self, now: Time) -> bool {
        self.wide.surely_holds(now) || self.unearned.surely_holds(now)
    }

    /// A leader that is not leaving has named a transferee.
    pub fn leader_was_relieved(&mut self, now: Time) {
        self.relief.strike_up_to(now, RELIEF_FIRST, RELIEF_LONGEST);
    }
}

/// Why a panel had too few members at work, from the worst excuse to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stall {
    /// They were up, and so was the leader.
    Unexplained,
    /// They or the leader had fallen silent, behind or into disgrace, or this validator did not see the stall.
    #[default]
    Silence,
    /// They were [leaving](Conditions::is_leaving), or this validator has only just started.
    Departure,
}

/// How well a validator would lead, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Merit {
    WellPlaced,
    Fit,
    Doubtful,
    Slow,
    /// It has failed as a leader lately.
    Benched,
    Unfit,
}

struct Survey {
    map: Map,
    drift: Drift,
    sites_done: usize,
    /// For each validator at those sites, the least that clients would wait under it.
    waits: Vec<Option<Duration>>,
}

pub struct Schedule {
    pub reputation: Reputation,
    committee: Committee,
    model: FaultModel,
    has_panels: bool,
    succession: Vec<ValidatorId>,
    under_way: Option<Survey>,
    finished: Option<Survey>,
    next_step: Time,
    next_map: Time,
    /// Since when too few validators have been fit for a map.
    mapless_since: Option<Time>,
    tenure: Option<Tenure>,
}

/// A steady leader's time in office, as far as this validator has seen it.
struct Tenure {
    leader: ValidatorId,
    since: Time,
    /// Since when the surveys have found it misplaced, and when it should go.
    misplaced: Option<(Time, Time)>,
    slow_since: Option<Time>,
    /// A transferee cannot make way before its least term is over, so it is not deposed before this time. Only one transferee gets
    /// that until the verdict has been revised or has lapsed, or liars could take turns.
    spared_until: Option<Time>,
}

impl Schedule {
    pub fn new(start: &Start, protocol: &Protocol) -> Self {
        Self {
            reputation: start.reputation.clone().among(start.committee),
            committee: start.committee,
            model: protocol.model,
            has_panels: !protocol.panel_votes.is_empty(),
            succession: start.succession.clone(),
            under_way: None,
            finished: None,
            next_step: start.now,
            next_map: start.now,
            mapless_since: None,
            tenure: None,
        }
    }

    /// The validator whose turn has this number.
    pub fn turn(&self, number: u64) -> ValidatorId {
        self.succession[(number % self.succession.len() as u64) as usize]
    }

    pub fn succession(&self) -> &[ValidatorId] {
        &self.succession
    }

    fn map_interval(&self) -> Duration {
        MAP_INTERVAL * self.committee.size().div_ceil(LANDMARKS_MAX) as u32
    }

    fn newest(&self) -> Option<&Survey> {
        self.under_way.as_ref().or(self.finished.as_ref())
    }

    pub fn map(&self) -> Option<&Map> {
        self.newest().map(|survey| &survey.map)
    }

    /// Takes the survey one bounded step further, if it is time. A module calls it on every event, and the core's
    /// regular [`Event::Work`] keeps it going while nothing else happens. True if that finished a survey.
    pub fn survey(&mut self, now: Time, host: &dyn Host) -> bool {
        if now < self.next_step {
            return false;
        }
        self.next_step = now + STEP_INTERVAL;
        if self.under_way.is_none() && now >= self.next_map {
            self.next_map = now + self.map_interval();
            self.under_way = self.begin_survey(host);
            self.mapless_since = self.under_way.is_none().then(|| self.mapless_since.unwrap_or(now));
            return false;
        }
        let is_finished = self.survey_sites(now, host);
        if is_finished {
            self.finished = self.under_way.take();
        }
        is_finished
    }

    /// Goes on with the survey, and judges a steady `leader` by the `panel` that it uses, against the best that
    /// another could do. True while it has been clearly worse for long enough, or its machine is slow.
    pub fn wants_better_than(
        &mut self,
        now: Time,
        leader: Option<ValidatorId>,
        panel: Panel,
        host: &dyn Host,
    ) -> bool {
        let is_finished = self.survey(now, host);
        let Some(leader) = leader else { return false };
        let known = self.tenure.take().filter(|tenure| tenure.leader == leader);
        let new = Tenure { leader, since: now, misplaced: None, slow_since: None, spared_until: None };
        let mut tenure = known.unwrap_or(new);
        if is_finished {
            let is_excused = now - tenure.since < SEATING_GRACE
                || self.reputation.wide.may_hold(now, SEATING_GRACE)
                || panel.is_none() && self.reputation.stalls.may_hold(now, SEATING_GRACE)
                || panel.is_none() && self.reputation.late.iter().any(|late| late.holds(now));
            let delivered = if is_excused { self.wait_under(leader) } else { self.wait_with(leader, panel) };
            let crowd = self.committee.size().saturating_sub(LANDMARKS_MAX) as u32;
            let allowance = ALLOWANCE_PER_VALIDATOR * crowd * u32::from(now - tenure.since > ALLOWANCE_AFTER);
            let parts = if self.reputation.unearned.holds(now) { UNEARNED_GAIN_PARTS } else { 40 };
            let is_worse = |&(delivered, least): &(Duration, Duration)| {
                delivered > least + (least / parts).max(Duration::from_millis(5)) + allowance
            };
            let from = tenure.misplaced.map_or(now, |(from, _)| from);
            let waits = delivered.zip(self.least_wait(now, host)).filter(is_worse);
            tenure.misplaced =
                waits.map(|waits| (from, from + self.patience(now, from - tenure.since, waits, host)));
        }
        // Transferees inherit the verdict, so one that no survey can revise would have them pass the lead around for ever.
        tenure.misplaced.take_if(|_| self.mapless_since.is_some_and(|since| now - since > VERDICT_LIFETIME));
        tenure.slow_since = self.is_too_slow(now, leader, host).then(|| tenure.slow_since.unwrap_or(now));
        let has_transferees = self.model == FaultModel::Byzantine;
        let grace =
            if has_transferees && host.conditions().is_loaded() { NOTICE_UNDER_LOAD } else { Duration::ZERO };
        let is_over = tenure.misplaced.is_some_and(|(_, end)| now >= end + grace) && !self.is_restless(now)
            || tenure.slow_since.is_some_and(|since| now - since >= NOTICE + grace);
        let is_spared = tenure.spared_until.is_some_and(|end| now < end);
        tenure
            .spared_until
            .take_if(|_| !is_spared && tenure.misplaced.is_none() && tenure.slow_since.is_none());
        self.tenure = Some(tenure);
        is_over && !is_spared && self.reputation.do_places_count(now)
    }

    /// A crash epoch has no liars, and no transferees.
    fn is_restless(&self, now: Time) -> bool {
        self.model == FaultModel::Byzantine
            && (self.reputation.moves.held_within(now, UNREST) || self.reputation.unearned.holds(now))
    }

    fn is_too_slow(&self, now: Time, leader: ValidatorId, host: &dyn Host) -> bool {
        let fitness = host.conditions().fitness(leader);
        (fitness == Fitness::Trailing || fitness == Fitness::Slow && !self.reputation.relief.holds(now))
            && self.least_wait(now, host).is_some()
            && self.reputation.do_places_count(now)
    }

    /// For the leader itself: whether the others will soon [want a better one](Self::wants_better_than). One that has been
    /// misplaced from its start is left to them, since they will not wait for it.
    pub fn should_make_way(&self, now: Time, me: ValidatorId, host: &dyn Host) -> bool {
        let misplaced = self.tenure.as_ref().filter(|its| its.leader == me).and_then(|its| its.misplaced);
        // Such a gain is no passing one, and the waits are still upset by the stall.
        let is_urgent =
            |from| self.reputation.unearned.holds(now) && now - from > self.map_interval() * 3 / 2;
        let is_ending = misplaced.is_some_and(|(from, end)| {
            is_urgent(from) || now - from > PATIENCE + NOTICE && now + NOTICE >= end
        });
        let may_move = self.reputation.do_places_count(now)
            && !(self.reputation.relief.holds(now) && self.is_restless(now));
        is_ending && may_move || self.is_too_slow(now, me, host) || host.conditions().is_leaving(me)
    }

    /// The leader has named a `transferee`, who gets the time for a new survey, and can name its own once its `term` has ended.
    /// It gets no fresh grace, or liars could take turns.
    pub fn pass_tenure(&mut self, transferee: ValidatorId, term: Time) {
        let respite = self.map_interval() * 2;
        if let Some(tenure) = &mut self.tenure {
            let misplaced = tenure.misplaced.map(|(from, end)| (from, end + respite));
            let spared_until = tenure.spared_until.or(Some(term + respite));
            *tenure =
                Tenure { leader: transferee, since: tenure.since, misplaced, slow_since: None, spared_until };
        }
    }

    /// How long a misplaced leader stays, after it has `served` well for some time.
    ///
    /// A change of leader doubles the slowest waits, and so does the change back. Validators that trail or restart soon
    /// return. So while there are any, the patience is the longer, the less a change would gain. For example, it is four
    /// times as long if that is a quarter of the wait.
    fn patience(
        &self,
        now: Time,
        served: Duration,
        (delivered, least): (Duration, Duration),
        host: &dyn Host,
    ) -> Duration {
        let is_anybody_away = self.eligible(now, host).len() < self.committee.size();
        let weight = if is_anybody_away { delivered.div_duration_f64(delivered - least) } else { 1.0 };
        PATIENCE.max(self.map_interval() * 3 / 2) + (served / 2).min(PATIENCE_EARNED_MAX.mul_f64(weight))
    }

    /// What clients would wait under `leader`, if another is better placed. Under one that is leaving they would wait for ever.
    pub fn remoteness(&self, now: Time, leader: ValidatorId, host: &dyn Host) -> Option<Duration> {
        if host.conditions().is_leaving(leader) {
            return Some(Duration::MAX);
        }
        self.wait_under(leader).filter(|wait| Some(*wait) > self.wait_of_well_placed(now, host))
    }

    fn wait_under(&self, leader: ValidatorId) -> Option<Duration> {
        self.finished.as_ref()?.waits[leader.index()]
    }

    fn begin_survey(&self, host: &dyn Host) -> Option<Survey> {
        let fit: Vec<_> =
            self.succession.iter().copied().filter(|validator| is_fit(*validator, host)).collect();
        let landmarks = &fit[..fit.len().min(LANDMARKS_MAX)];
        // A large network's distances are told group by group, and a map of some groups' would mislead.
        let needed = if self.committee.groups() > 1 { landmarks.len() * 2 / 3 } else { 1 };
        let is_measured = |one: &ValidatorId| {
            let known = landmarks
                .iter()
                .filter(|other| *other != one && host.conditions().distance(*one, **other).is_some());
            known.take(needed).count() == needed
        };
        let validators: Vec<_> = fit.iter().copied().filter(is_measured).collect();
        let drift = Drift::measure(self.committee, &validators, host);
        let distance = |one, other| Some(drift.believe(host.conditions().distance(one, other)?));
        let mut map = Map::draw(self.committee, self.model, &validators, distance)?;
        map.seat_last(|member| host.conditions().fitness(member) >= Fitness::Slow);
        Some(Survey { map, drift, sites_done: 0, waits: vec![None; self.committee.numbers()] })
    }

    /// True if that was the last of them.
    fn survey_sites(&mut self, now: Time, host: &dyn Host) -> bool {
        if self.under_way.is_none() {
            return false;
        }
        let wide_for = self.reputation.wide.remaining(now).max(self.reputation.unearned.remaining(now));
        let may_narrow = self.has_panels && wide_for < WIDE_FOR_LONG;
        let eligible = if may_narrow { self.able(host) } else { ValidatorSet::default() };
        let Some(Survey { map, drift, sites_done, waits }) = &mut self.under_way else { return false };
        let sites = map.sites();
        for members in sites[*sites_done..].iter().take((STEP_EFFORT / sites.len().pow(2)).max(1)) {
            let positions = || members.iter().filter_map(|member| Some((member, map.position(*member)?)));
            let panel = positions().next().and_then(|(_, first)| map.plan(first, eligible).panel);
            // The members of a site mostly share one position.
            let mut last = None;
            for (member, position) in positions() {
                let known = last.filter(|(its, _)| *its == position);
                last = known.or_else(|| Some((position, map.wait(position, panel))));
                waits[member.index()] = last.map(|(_, wait)| wait + drift.excess(*member));
            }
            *sites_done += 1;
        }
        *sites_done == sites.len()
    }

    fn wait_with(&self, leader: ValidatorId, panel: Panel) -> Option<Duration> {
        let Survey { map, drift, .. } = self.finished.as_ref()?;
        Some(map.wait(map.position(leader)?, panel) + drift.excess(leader))
    }

    /// Under any leader that is fit and not benched.
    fn least_wait(&self, now: Time, host: &dyn Host) -> Option<Duration> {
        let is_free = |leader: &ValidatorId| {
            host.conditions().fitness(*leader) == Fitness::Fit && !self.reputation.is_benched(now, *leader)
        };
        self.committee.validators().filter(is_free).filter_map(|leader| self.wait_under(leader)).min()
    }

    /// It is a little more than the least, so that validators whose maps differ still prefer the same leader.
    fn wait_of_well_placed(&self, now: Time, host: &dyn Host) -> Option<Duration> {
        self.least_wait(now, host).map(|least| least + (least / 100).max(Duration::from_millis(2)))
    }

    /// Each validator's merit, by its index.
    pub fn merits(&self, now: Time, host: &dyn Host) -> Vec<Merit> {
        let near_enough =
            self.wait_of_well_placed(now, host).filter(|_| self.reputation.do_places_count(now));
        let merit = |validator| match host.conditions().fitness(validator) {
            Fitness::Unfit => Merit::Unfit,
            _ if self.reputation.is_benched(now, validator) => Merit::Benched,
            Fitness::Slow | Fitness::Trailing => Merit::Slow,
            Fitness::Doubtful => Merit::Doubtful,
            Fitness::Fit if self.wait_under(validator).is_some_and(|wait| Some(wait) <= near_enough) => {
                Merit::WellPlaced
            }
            Fitness::Fit => Merit::Fit,
        };
        (0..self.committee.numbers() as u16).map(ValidatorId).map(merit).collect()
    }

    /// Those that may sit on a panel.
    pub fn eligible(&self, now: Time, host: &dyn Host) -> ValidatorSet {
        self.able(host).iter().filter(|member| !self.reputation.late[member.index()].holds(now)).collect()
    }

    /// The same with those whose votes have been late. A lying leader can make any late, and must not choose its successor so.
    fn able(&self, host: &dyn Host) -> ValidatorSet {
        let is_able = |member: &ValidatorId| {
            self.newest().is_none_or(|survey| survey.drift.excess(*member) <= MEMBER_DRIFT_MAX)
                && host.conditions().fitness(*member) < Fitness::Trailing
        };
        self.committee.validators().filter(is_able).collect()
    }
}

fn is_fit(validator: ValidatorId, host: &dyn Host) -> bool {
    host.conditions().fitness(validator) != Fitness::Unfit
}
