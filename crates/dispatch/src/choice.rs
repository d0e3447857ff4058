//! Which validator takes over all the submissions of another, and when they return.
//!
//! A busy member's submissions must stay together. One validator makes large batches of them, which it disperses itself. Many
//! would each make small ones, which the leader has to carry, and the client would check every block's proof once for each.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use switchyard_types::{Committee, ValidatorId, ValidatorSet};

use crate::patience::OVERTAKING_MARGIN;
use crate::route::RouteKey;
use crate::stream::Purpose;
use crate::{Dispatcher, Id};

/// Validators are equally good if their waits differ by less than this, or their round trips by less than half of it.
const EQUAL_WAITS: Duration = Duration::from_millis(30);
/// A failover validator begins with a backlog, so it is replaced for its waits only after this time.
const TERM_MIN: Duration = Duration::from_secs(2);
const REVIEWS_LOST_MAX: u32 = 2;
/// The first failover validators are the next by number among the best, so that all of a member's clients choose the same. Any later one
/// is drawn by chance, or liars could line up behind each other.
const FAILOVERS_BY_NUMBER: u32 = 3;
/// Fewer open submissions are no load on a validator, and its lag is not worth the calls that would show it.
const LOAD_SUBMISSIONS_MIN: usize = 16;
/// A lag shows sooner than this, so longer waits have had another cause, such as a stall.
const LAG_NOTICED_WITHIN: Duration = Duration::from_millis(1_500);

/// What speaks against a validator, the gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Doubts {
    /// It has not been heard since another fell silent, as that one's whole region may have.
    may_be_lost: bool,
    /// It owes an answer, and gives none. When many freeze, the others slow down, so theirs are the best waits.
    is_quiet: bool,
    evidence: Evidence,
}

/// What shows how long a validator takes, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    RecentAnswer,
    Distance,
    OldAnswer,
    Nothing,
}

impl<T, A> Dispatcher<T, A> {
    pub fn set_committee(&mut self, now: Duration, committee: Committee) {
        if std::mem::replace(&mut self.committee, committee) != committee {
            self.steer_all(now, None);
        }
    }

    /// A liar can make its `round_trip` longer, but not shorter.
    pub fn set_distance(&mut self, validator: ValidatorId, round_trip: Option<Duration>) {
        self.peer(validator).distance = round_trip;
    }

    /// The validator that now gets the submissions that prefer `home`.
    pub fn target_for(&self, home: ValidatorId) -> ValidatorId {
        self.routes.get(&RouteKey { home, is_bound: false }).map_or(home, |route| route.target)
    }

    /// For a fault that the driver has found, such as a refusal that the witnesses have not borne out.
    pub fn suspect(&mut self, now: Duration, validator: ValidatorId) {
        if self.peer(validator).suspect(now, true) {
            self.steer_all(now, None);
        }
    }

    pub(crate) fn pardon(&mut self, now: Duration, validator: ValidatorId) {
        let peer = self.peer(validator);
        if !peer.stream.is_draining && std::mem::take(&mut peer.is_suspected) {
            self.steer_all(now, None);
        }
    }

    /// Whether it has a seat, and is no suspect.
    pub fn is_sound(&self, validator: ValidatorId) -> bool {
        self.committee.has(validator) && self.peers.get(&validator).is_none_or(|peer| !peer.is_suspected)
    }

    /// The routes that need a failover validator take the `next_target`, if there is one.
    pub(crate) fn steer_all(&mut self, now: Duration, next_target: Option<ValidatorId>) {
        self.peers.values_mut().for_each(|peer| peer.forget_old_suspicion(now));
        Vec::from_iter(self.routes.keys().copied())
            .into_iter()
            .for_each(|key| self.steer(now, key, next_target));
        self.wake_targets(now);
    }

    pub(crate) fn wake_targets(&mut self, now: Duration) {
        let awaited = self.routes.values().filter(|route| route.oldest().is_some());
        ValidatorSet::from_iter(awaited.map(|route| route.target)).iter().for_each(|one| self.wake(now, one));
    }

    pub(crate) fn steer(&mut self, now: Duration, key: RouteKey, next_target: Option<ValidatorId>) {
        let (home, route) = (key.home, &self.routes[&key]);
        let (present, failovers) = (route.target, route.failovers);
        let mut known = [Some(home), Some(present), next_target].into_iter().flatten();
        let target = match known.find(|one| key.is_bound || self.is_sound(*one)) {
            Some(known) => known,
            None => {
                let after = (failovers < FAILOVERS_BY_NUMBER).then_some(home);
                let best = self.best(now, after, &ValidatorSet::default());
                best.unwrap_or_else(|| self.readiest_suspect(now, present, home))
            }
        };
        self.routes.get_mut(&key).expect("routes stay").turn_to(target, target == home, now);
    }

    /// With only suspects left, they take turns, each as soon as it has rested.
    fn readiest_suspect(&self, now: Duration, present: ValidatorId, home: ValidatorId) -> ValidatorId {
        let order = |validator: &ValidatorId| {
            let peer = self.peers.get(validator);
            let (is_draining, rests_until) =
                peer.map_or((false, Duration::ZERO), |its| (its.stream.is_draining, its.rests_until));
            (is_draining, rests_until.max(now), *validator != present, rests_until, *validator != home)
        };
        self.committee.validators().min_by_key(order).unwrap_or(home)
    }

    /// Where a submission goes first that `refuser` has put off.
    pub(crate) fn detour(&mut self, now: Duration, refuser: ValidatorId) -> Option<ValidatorId> {
        match self.peer(refuser).detour {
            Some((chosen_at, detour)) if chosen_at == now => detour,
            _ => {
                let detour = self.best(now, Some(refuser), &[refuser].into_iter().collect());
                self.peer(refuser).detour.insert((now, detour)).1
            }
        }
    }

    pub(crate) fn any_other(&mut self, validator: ValidatorId) -> Option<ValidatorId> {
        let sound = self.committee.validators().filter(|one| *one != validator && self.is_sound(*one));
        Vec::from_iter(sound).into_iter().choose(&mut self.chance)
    }

    /// The most promising of the sound validators that are not `passed`. Among equals it is the next `after` that one, or any.
    pub(crate) fn best(
        &mut self,
        now: Duration,
        after: Option<ValidatorId>,
        passed: &ValidatorSet,
    ) -> Option<ValidatorId> {
        let size = self.committee.size();
        let start =
            after.map_or_else(|| self.chance.random_range(0..size), |one| self.committee.place_of(one));
        let in_turn = self.committee.validators().cycle().skip(start).take(size);
        let candidates = in_turn.filter(|one| !passed.contains(*one) && self.is_sound(*one));
        let judged = Vec::from_iter(candidates.map(|one| (self.judge(now, one), one)));
        let &((fewest, shortest), _) = judged.iter().min()?;
        judged.iter().find(|(its, _)| *its <= (fewest, shortest + EQUAL_WAITS)).map(|(_, one)| *one)
    }

    fn judge(&self, now: Duration, validator: ValidatorId) -> (Doubts, Duration) {
        let (peer, patience) = (self.peers.get(&validator), self.patience.get());
        let is_recent = peer.is_some_and(|its| its.reached + 2 * patience > now);
        let (evidence, wait) = match (peer.and_then(|its| its.wait), peer.and_then(|its| its.distance)) {
            (Some(wait), _) if is_recent => (Evidence::RecentAnswer, wait),
            (_, Some(round_trip)) => (Evidence::Distance, 2 * round_trip),
            (Some(wait), None) => (Evidence::OldAnswer, wait),
            (None, None) => (Evidence::Nothing, Duration::ZERO),
        };
        let is_quiet = peer.is_some_and(|its| {
            let since = now.saturating_sub(patience / 2);
            its.stream.slots.values().next().is_some_and(|oldest| oldest.sent_at < since)
                && !its.has_receipt_since(since)
        });
        let may_be_lost = peer.and_then(|its| its.heard_at) < self.silence_at;
        (Doubts { may_be_lost, is_quiet, evidence }, wait)
    }

    /// A validator that is merely slow is left only for one of these, which are known to be about as near.
    pub(crate) fn near_failovers(&self, slow: ValidatorId) -> impl Iterator<Item = ValidatorId> {
        let distance = |validator| self.peers.get(&validator)?.distance;
        let reach = distance(slow).map(|round_trip| round_trip + EQUAL_WAITS / 2);
        let is_near = move |other| distance(other).is_some_and(|its| Some(its) <= reach);
        self.committee
            .validators()
            .filter(move |other| *other != slow && self.is_sound(*other) && is_near(*other))
    }

    pub(crate) fn is_loaded(&self, validator: ValidatorId) -> bool {
        self.held_by(validator).nth(LOAD_SUBMISSIONS_MIN - 1).is_some()
    }

    /// With whom to compare the height of `target` at this `turn`, if many free submissions go there.
    pub fn near_rival(&self, target: ValidatorId, turn: usize) -> Option<ValidatorId> {
        let is_watched = self.is_sound(target)
            && self.routes.iter().any(|(key, route)| !key.is_bound && route.target == target)
            && self.is_loaded(target);
        let rivals = is_watched.then(|| Vec::from_iter(self.near_failovers(target)))?;
        rivals.get(turn.checked_rem(rivals.len())?).copied()
    }

    /// The driver has proof that `late` is well behind `rival`. What it has been sent stays there. Returns whether it is left. It is
    /// not if the load may be why it lags: as a failover validator within its term, or while it works off an older backlog.
    pub fn on_lag(&mut self, now: Duration, late: ValidatorId, rival: ValidatorId) -> bool {
        let has_backlog = self.oldest_at(late).is_some_and(|oldest| now > oldest.since + LAG_NOTICED_WITHIN);
        let is_left = !has_backlog && !self.is_in_term(now, late) && self.peer(late).suspect(now, true);
        if is_left {
            self.steer_all(now, Some(rival));
        }
        is_left
    }

    /// Now and then, a new submission's absent `home` gets a spare copy, and so does a rival of its `failover`.
    pub(crate) fn probe(&mut self, now: Duration, id: Id, home: ValidatorId, failover: ValidatorId) {
        if self.peer(home).take_probe(now) && self.committee.has(home) {
            self.send_spare(now, home, id, Purpose::Probe);
            if let Some(rival) = self.any_other(failover) {
                self.send_spare(now, rival, id, Purpose::Review(home));
            }
        }
    }

    /// Whether it is a failover validator that has begun to serve, and whose [term](crate::term) holds.
    pub(crate) fn is_in_term(&self, now: Duration, validator: ValidatorId) -> bool {
        let has_served = |since| self.peers.get(&validator).is_some_and(|its| its.has_receipt_since(since));
        let mut routes =
            self.routes.values().filter(|route| route.target == validator && route.failovers > 0);
        routes.any(|route| has_served(route.since) && route.term.holds(now))
    }

    /// Replaces the failover validator for `home` if rivals keep taking clearly less time. Otherwise a liar could keep the office by
    /// answering everything just in time. One with a backlog is left to the [tests](crate::inquiry).
    pub(crate) fn review_failover(
        &mut self,
        now: Duration,
        home: ValidatorId,
        rival: ValidatorId,
        wait: Duration,
    ) {
        // A light load cannot be why it is late, so a term is no excuse then.
        let present = self.target_for(home);
        let is_fit = self.is_sound(rival) && !(self.is_loaded(present) && self.is_in_term(now, present));
        let Some(route) = self.routes.get_mut(&RouteKey { home, is_bound: false }) else { return };
        let Some(failover) = self.peers.get(&route.target).filter(|_| route.target != home) else { return };
        let has_lost = failover.has_room(now) && failover.wait > Some(wait + OVERTAKING_MARGIN);
        route.reviews_lost = if has_lost { route.reviews_lost + 1 } else { 0 };
        if is_fit && route.reviews_lost >= REVIEWS_LOST_MAX && now >= route.since + TERM_MIN {
            route.turn_to(rival, false, now);
            self.wake(now, rival);
        }
    }
}
