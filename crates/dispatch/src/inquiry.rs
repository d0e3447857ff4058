//! Tells a validator that is at fault from a network that is slow, by single copies and checked receipts alone.
//!
//! While a validator's oldest submission is overdue, one copy of it at a time goes to a rival. Only the rival's receipt is
//! evidence, so a stalled network gets no further copies.
//!
//! 1. If that receipt comes clearly first, and the validator is not just working through submissions of that age, then it is
//!    passed over, or lies. All its submissions move to the rival. To be still receiving them counts as working, since on a
//!    slow uplink a single copy overtakes a frame of many.
//! 2. If its backlog has not got younger for a while, although others commit, it is relieved of what it has yet to be sent.
//!    Once it has been seen working through a heavy backlog, this rule replaces the first, and the rival gets only what it has
//!    left out. On full uplinks large batches commit in lumps, between which a single copy wins at any rival.
//! 3. A validator that is rid of new submissions must soon clear those that it has. Otherwise they move too.
//! 4. None of that moves the load of a failover validator within its [term](crate::term). The rival gets only what it has left out.
//!
//! So a liar that answers just enough can hold a submission for the patience, `DOUBT_MAX` and `CLEARING_MAX`, and a few tests.
//! A failover validator that carries half of the load can keep a backlog for its term too.

use std::time::Duration;

use rand::seq::IteratorRandom;
use switchyard_types::{ValidatorId, ValidatorSet};

use crate::patience::OVERTAKING_MARGIN;
use crate::sending::Cause;
use crate::stream::{Purpose, Slot};
use crate::{Binding, Dispatcher, Id};

/// Rule 2.
const DOUBT_MAX: Duration = Duration::from_secs(2);
/// Rule 3. It must keep up a rate that clears all within this time.
const CLEARING_MAX: Duration = Duration::from_secs(4);
/// After so many tests in vain, each further one waits twice as long, up to a limit.
const QUICK_TESTS: u32 = 3;
const TEST_INTERVAL_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Inquiry {
    /// The rivals that have been asked since the last evidence, and when the first was.
    rivals: Option<(ValidatorSet, Duration)>,
    rounds: u32,
    next_test_at: Duration,
    evidence: Option<Evidence>,
    /// When others were first seen to commit, and the backlog's age then.
    doubt: Option<(Duration, Duration)>,
    /// When it was first found with only old submissions left, and how many they were.
    clearing: Option<(Duration, usize)>,
}

/// A rival's receipt.
#[derive(Clone, Copy)]
struct Evidence {
    rival: ValidatorId,
    at: Duration,
    /// The submission was still open.
    is_first: bool,
    /// Its number at the late validator, if it had been sent there.
    number: Option<u64>,
}

/// A validator's oldest free submission.
#[derive(Clone, Copy)]
pub(crate) struct Oldest {
    id: Id,
    pub since: Duration,
}

impl Inquiry {
    pub fn awaits_verdict(&self) -> bool {
        self.evidence.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.rivals.is_none() && self.evidence.is_none() && self.doubt.is_none() && self.clearing.is_none()
    }
}

impl<T, A> Dispatcher<T, A> {
    pub(crate) fn watch(&mut self, now: Duration, validator: ValidatorId) {
        let (margin, patience) = (self.patience.margin(), self.patience.get());
        let due = self.peer(validator).inquiry.evidence.take_if(|its| now >= its.at + margin);
        if let Some(evidence) = due {
            self.weigh(now, validator, evidence);
        }
        let oldest = self.oldest_at(validator);
        if oldest.is_some() {
            self.listen(now, validator);
        }
        let inquiry = &mut self.peer(validator).inquiry;
        match oldest.filter(|oldest| now >= oldest.since + patience) {
            _ if inquiry.awaits_verdict() => {}
            Some(oldest) if now >= inquiry.next_test_at => self.test(now, validator, oldest.id),
            Some(_) => {}
            None => *inquiry = Inquiry::default(),
        }
    }

    pub(crate) fn is_relied_on(&self, validator: ValidatorId, number: u64, slot: &Slot) -> bool {
        let open = self.open.get(&slot.id);
        open.is_some_and(|open| open.binding == Binding::Free && open.sent_as == Some((validator, number)))
    }

    /// The free submissions that rely on `validator`, in the order in which they were sent.
    pub(crate) fn held_by(&self, validator: ValidatorId) -> impl Iterator<Item = (u64, &Slot)> {
        let stream = self.peers.get(&validator).map(|peer| &peer.stream);
        let slots = stream.into_iter().flat_map(|its| its.slots.range(its.relied_on_from..));
        slots
            .map(|(number, slot)| (*number, slot))
            .filter(move |(number, slot)| self.is_relied_on(validator, *number, slot))
    }

    pub(crate) fn oldest_at(&mut self, validator: ValidatorId) -> Option<Oldest> {
        let waiting_since = |id| {
            let open = self.open.get(&id)?;
            Some(open.since.max(self.routes[&open.route].since))
        };
        let first = self.held_by(validator).next();
        let sent = first
            .and_then(|(_, its)| Some(Oldest { id: its.id, since: its.sent_at.min(waiting_since(its.id)?) }));
        let routes = self.routes.iter().filter(|(key, route)| !key.is_bound && route.target == validator);
        let queued = routes.filter_map(|(_, route)| route.oldest());
        let queued = queued.filter_map(|id| Some(Oldest { id, since: waiting_since(id)? }));
        let (oldest, number) =
            (sent.into_iter().chain(queued).min_by_key(|its| its.since), first.map(|its| its.0));
        let stream = &mut self.peer(validator).stream;
        stream.relied_on_from = number.unwrap_or(stream.next_number);
        oldest
    }

    /// The first rival is the one that would stand in, and later ones are drawn by chance. Each that has not even sent a pulse
    /// gets a companion, so a client soon finds the one validator within its reach.
    fn test(&mut self, now: Duration, late: ValidatorId, id: Id) {
        let Inquiry { rivals, rounds, .. } = self.peer(late).inquiry;
        let (mut asked, began) = rivals.unwrap_or((ValidatorSet::default(), now));
        let is_unheard =
            |rival: &ValidatorId| self.peers.get(rival).and_then(|its| its.heard_at) < Some(began);
        let count = asked.iter().filter(is_unheard).count().max(1);
        if self.committee.validators().all(|one| one == late || asked.contains(one)) {
            asked = ValidatorSet::default();
        }
        for _ in 0..count {
            let passed = ValidatorSet::from_iter(asked.iter().chain([late]));
            let Some(rival) = self.rival(now, (rounds == 0).then_some(late), &passed) else { break };
            asked.insert(rival);
            self.send_spare(now, rival, id, Purpose::Test(late));
        }
        let patience = self.patience.get();
        let interval = patience * (1 << rounds.saturating_sub(QUICK_TESTS).min(8));
        let inquiry = &mut self.peer(late).inquiry;
        (inquiry.rivals, inquiry.rounds) = (Some((asked, began)), rounds + 1);
        inquiry.next_test_at = now + interval.min(TEST_INTERVAL_MAX.max(patience));
    }

    fn rival(
        &mut self,
        now: Duration,
        after: Option<ValidatorId>,
        passed: &ValidatorSet,
    ) -> Option<ValidatorId> {
        if let Some(best) = after.and_then(|_| self.best(now, after, passed)) {
            return Some(best);
        }
        let left = self.committee.validators().filter(|one| !passed.contains(*one));
        let (sound, suspects): (Vec<_>, _) = left.partition(|one| self.is_sound(*one));
        if sound.is_empty() { suspects } else { sound }.into_iter().choose(&mut self.chance)
    }

    /// The `rival` has a receipt for a submission that was overdue at `late`.
    pub(crate) fn take_evidence(&mut self, now: Duration, late: ValidatorId, rival: ValidatorId, id: Id) {
        let open = self.open.get(&id);
        let sent_as = open.and_then(|open| open.sent_as).filter(|(validator, _)| *validator == late);
        let evidence =
            Evidence { rival, at: now, is_first: open.is_some(), number: sent_as.map(|its| its.1) };
        let inquiry = &mut self.peer(late).inquiry;
        if inquiry.rivals.take().is_some() {
            (inquiry.rounds, inquiry.evidence) = (0, Some(evidence));
        }
    }

    fn weigh(&mut self, now: Duration, late: ValidatorId, evidence: Evidence) {
        let Evidence { rival, at, is_first, number } = evidence;
        let (lately, peer) = (at.saturating_sub(self.patience.margin()), self.peer(late));
        let is_passed = match number.map(|number| peer.stream.slots.get(&number)) {
            Some(None) => false,
            Some(Some(slot)) if peer.reached > slot.sent_at + OVERTAKING_MARGIN => true,
            _ => !peer.has_receipt_since(lately) && !peer.was_receiving_since(lately),
        };
        if self.is_in_term(now, late) {
            return self.rescue_overtaken(now, late, rival);
        }
        if self.peer(late).inquiry.doubt.is_some() && self.is_loaded(late) {
            self.rescue_overtaken(now, late, rival);
        } else if is_first && is_passed {
            return self.abandon(now, late, Some(rival), Cause::PassedOver);
        }
        let Some(age) = self.oldest_at(late).map(|oldest| now.saturating_sub(oldest.since)) else { return };
        if self.routes.iter().any(|(key, route)| !key.is_bound && route.target == late) {
            let (since, earlier_age) = *self.peer(late).inquiry.doubt.get_or_insert((now, age));
            if now >= since + DOUBT_MAX {
                self.peer(late).inquiry.doubt = Some((now, age));
                if age + OVERTAKING_MARGIN >= earlier_age {
                    self.peer(late).suspect(now, true);
                    self.steer_all(now, Some(rival));
                }
            }
        } else {
            let held = self.held_by(late).count();
            let (since, held_then) = *self.peer(late).inquiry.clearing.get_or_insert((now, held));
            let due_share = (now - since).div_duration_f64(CLEARING_MAX);
            if held as f64 > held_then as f64 * (1.0 - due_share) {
                self.abandon(now, late, Some(rival), Cause::PassedOver);
            }
        }
    }

    /// Rules 2 and 4.
    fn rescue_overtaken(&mut self, now: Duration, late: ValidatorId, rival: ValidatorId) {
        let before = self.peer(late).reached.saturating_sub(self.patience.get());
        let overtaken = self.held_by(late).take_while(|(_, slot)| slot.sent_at < before);
        for id in Vec::from_iter(overtaken.map(|(_, slot)| slot.id)) {
            self.send_spare(now, rival, id, Purpose::Test(late));
        }
    }

    /// All the free submissions that wait for `validator` go to a failover validator. Its answers still count if they come first.
    pub(crate) fn abandon(
        &mut self,
        now: Duration,
        validator: ValidatorId,
        next_target: Option<ValidatorId>,
        cause: Cause,
    ) {
        let peer = self.peer(validator);
        peer.suspect(now, true);
        peer.inquiry = Inquiry::default();
        let held = Vec::from_iter(self.held_by(validator).map(|(_, slot)| slot.id));
        held.into_iter().for_each(|id| self.requeue(now, id, cause, true));
        self.steer_all(now, next_target);
    }
}
