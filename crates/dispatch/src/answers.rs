//! What a stream brings, and its end.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use switchyard_types::ValidatorId;

use crate::inquiry::Inquiry;
use crate::peer::pause_after;
use crate::route::RouteKey;
use crate::sending::Cause;
use crate::stream::{Purpose, Slot};
use crate::{Answer, Binding, Dispatcher, End, Signs, Verdict};

impl<T, A> Dispatcher<T, A> {
    /// How many submissions the stream to `validator` has carried.
    pub fn carried(&self, validator: ValidatorId) -> u64 {
        self.peers.get(&validator).map_or(0, |peer| peer.stream.next_number)
    }

    /// The submission with this `number` on that stream, if its answer is still of use.
    pub fn awaited(&self, validator: ValidatorId, number: u64) -> Option<&Bytes> {
        self.peers.get(&validator)?.stream.slots.get(&number).map(|slot| &slot.bytes)
    }

    /// Bytes have come from `validator` at this `time`, though they may not make a whole message yet.
    pub fn on_bytes(&mut self, validator: ValidatorId, time: Duration) {
        let peer = self.peer(validator);
        peer.heard_at = peer.heard_at.max(Some(time));
    }

    pub fn on_message(
        &mut self,
        now: Duration,
        validator: ValidatorId,
        signs: Signs,
        answers: impl IntoIterator<Item = Answer<A>>,
    ) {
        let peer = self.peer(validator);
        peer.heard_at = Some(now);
        peer.receiving_at = signs.is_receiving.then_some(now).or(peer.receiving_at);
        peer.stream.hear(now, signs);
        let (mut newest_receipt, mut has_refused) = (None, false);
        for answer in answers {
            let Some(slot) = self.peer(validator).stream.remove(answer.number) else { continue };
            if answer.verdict == Verdict::Receipt {
                newest_receipt = newest_receipt.max(Some(slot.sent_at));
                self.take_receipt(now, validator, &slot, answer.detail);
            } else {
                has_refused = true;
                self.take_refusal(now, validator, &slot, answer);
            }
        }
        if let Some(wait) = newest_receipt.map(|sent_at| now.saturating_sub(sent_at)) {
            self.patience.record(now, wait);
            self.peer(validator).record_wait(wait);
        }
        if signs.is_draining || signs.is_slow && self.near_failovers(validator).next().is_some() {
            self.peer(validator).record_probe(false);
            if self.peer(validator).suspect(now, !signs.is_draining) {
                self.steer_all(now, None);
            }
        }
        if has_refused {
            self.wake_targets(now);
        }
        self.wake(now, validator);
    }

    fn take_receipt(&mut self, now: Duration, validator: ValidatorId, slot: &Slot, detail: A) {
        let wait = now.saturating_sub(slot.sent_at);
        let (is_prompt, peer) = (wait <= self.patience.get(), self.peer(validator));
        peer.record_receipt(now, slot.sent_at, slot.bytes.len());
        let is_cleared = match slot.purpose {
            Purpose::Probe => peer.record_probe(is_prompt),
            Purpose::Own => is_prompt && peer.was_suspected_at(slot.sent_at),
            Purpose::Test(_) => peer.was_suspected_at(slot.sent_at),
            Purpose::Review(_) => false,
        };
        if is_cleared {
            self.pardon(now, validator);
        }
        match slot.purpose {
            Purpose::Own => {}
            Purpose::Test(late) => self.take_evidence(now, late, validator, slot.id),
            // The failover validator must show its own wait for the submission.
            Purpose::Review(home) => return self.review_failover(now, home, validator, wait),
            Purpose::Probe => return,
        }
        self.end(slot.id, End::Answer(validator, detail));
    }

    fn take_refusal(&mut self, now: Duration, validator: ValidatorId, slot: &Slot, answer: Answer<A>) {
        let Answer { number, verdict, detail } = answer;
        let (lately, peer) = (now.saturating_sub(self.patience.get()), self.peer(validator));
        let holds_older = peer.stream.slots.first_key_value().is_some_and(|(first, _)| *first < number);
        let verdict = match verdict {
            Verdict::Busy if holds_older || peer.has_receipt_since(lately) => {
                peer.record_full(now);
                Verdict::Busy
            }
            // It serves others, so the trouble may be this submission's generation.
            Verdict::Behind if peer.receipt_at > Some(slot.sent_at) => Verdict::Later,
            Verdict::Busy | Verdict::Behind => {
                self.fail(now, validator, slot.sent_at);
                verdict
            }
            _ => verdict,
        };
        if slot.purpose == Purpose::Probe {
            self.peer(validator).record_probe(false);
        }
        let Some(open) = self.open.get_mut(&slot.id) else { return };
        let is_relied_on = open.sent_as == Some((validator, number));
        let is_disputed =
            verdict == Verdict::Disputed && (is_relied_on || matches!(slot.purpose, Purpose::Test(_)));
        if is_disputed || matches!(open.binding, Binding::Once | Binding::Offer) {
            self.end(slot.id, End::Answer(validator, detail));
        } else if is_relied_on {
            open.refusal = Some(Box::new((validator, detail)));
            match verdict {
                Verdict::Later => self.pause(now, validator, slot),
                _ => self.requeue(now, slot.id, Cause::Refused, false),
            }
        }
    }

    /// Its `refuser` may be lying, so afterwards it tries another validator. It holds up nothing meanwhile.
    fn pause(&mut self, now: Duration, refuser: ValidatorId, slot: &Slot) {
        let open = &self.open[&slot.id];
        let (pauses, mut route) = (open.pauses, open.route);
        if !route.is_bound {
            let home = if pauses == 0 { self.detour(now, refuser) } else { self.any_other(refuser) };
            route = RouteKey { home: home.unwrap_or(route.home), is_bound: false };
        }
        let open = self.open.get_mut(&slot.id).expect("it is open");
        (open.sent_as, open.route, open.pauses) = (None, route, pauses + 1);
        let pause = pause_after(pauses).mul_f64(self.chance.random_range(0.5..1.0));
        self.pausing.insert((now + pause, slot.id));
    }

    /// The stream to `validator` has ended, or could not be opened. It `is_closed_to_us` if the validator has said that it takes
    /// nothing from this client.
    pub fn on_closed(&mut self, now: Duration, validator: ValidatorId, is_closed_to_us: bool) {
        let peer = self.peer(validator);
        let stream = std::mem::take(&mut peer.stream);
        peer.inquiry = Inquiry::default();
        if stream.has_spoken() && stream.slots.is_empty() && !stream.is_sending {
            return self.wake(now, validator);
        }
        let is_sent_once = |binding| matches!(binding, Binding::Once | Binding::Offer);
        for (number, Slot { id, .. }) in stream.slots {
            match self.open.get(&id).filter(|open| open.sent_as == Some((validator, number))) {
                Some(open) if is_sent_once(open.binding) => _ = self.end(id, End::Closed(validator)),
                Some(_) => self.requeue(now, id, Cause::Closed, true),
                None => {}
            }
        }
        self.fail(now, validator, now + Duration::from_nanos(1));
        let is_shut_out = is_closed_to_us && !self.committee.validators().any(|one| self.is_sound(one));
        let bound = RouteKey { home: validator, is_bound: true };
        let has_bound = self.routes.get(&bound).is_some_and(|route| route.begun > route.ended);
        if has_bound || is_shut_out {
            self.end_all(
                |open| match open.route.is_bound {
                    true => open.route == bound && (is_closed_to_us || is_sent_once(open.binding)),
                    false => is_shut_out,
                },
                || End::Closed(validator),
            );
        }
        self.wake_targets(now);
    }

    /// It has not served what was sent at `sent_at`.
    fn fail(&mut self, now: Duration, validator: ValidatorId, sent_at: Duration) {
        let peer = self.peer(validator);
        if peer.record_failure(now, sent_at) | peer.suspect(now, true) {
            self.steer_all(now, None);
        }
    }
}
