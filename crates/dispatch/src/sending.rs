//! Fills the streams' messages.

use std::time::Duration;

use bytes::Bytes;
use switchyard_types::ValidatorId;

use crate::stream::{Purpose, Slot};
use crate::{Dispatcher, Effect, Id};

/// What a message's encoding adds to a submission, at most.
const FIELD_BYTES_MAX: usize = 4;

/// Why a submission waits on its route.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    First,
    Refused,
    Closed,
    Silent,
    PassedOver,
}

struct Message {
    submissions: Vec<Bytes>,
    room_bytes: usize,
}

impl<T, A> Dispatcher<T, A> {
    /// The next message for `validator`, of up to `bytes_max`. It takes all that may go, so messages grow with the load and
    /// nothing waits for a timer. After an empty one, wait for [`Effect::Send`].
    pub fn take(&mut self, now: Duration, validator: ValidatorId, bytes_max: usize) -> Vec<Bytes> {
        let mut message = Message { submissions: Vec::new(), room_bytes: bytes_max };
        while let Some(&id) = self.peer(validator).stream.offers.front()
            && self.add(now, validator, id, Purpose::Own, &mut message)
        {
            self.peer(validator).stream.offers.pop_front();
        }
        while let Some(&(id, purpose)) = self.peer(validator).stream.spares.front()
            && self.peer(validator).has_room(now)
            && self.add(now, validator, id, purpose, &mut message)
        {
            self.peer(validator).stream.spares.pop_front();
        }
        // The routes take turns, so that a busy member's backlog at a failover validator does not hold up that validator's own member.
        let routes = self.routes.iter().filter(|(_, route)| route.target == validator);
        let mut keys = Vec::from_iter(routes.map(|(key, _)| *key));
        let first = self.peer(validator).stream.next_number as usize % keys.len().max(1);
        keys.rotate_left(first);
        while !keys.is_empty() {
            keys.retain(|key| {
                let Some(id) = self.routes[key].oldest() else { return false };
                let goes = self.peer(validator).has_room(now)
                    && self.add(now, validator, id, Purpose::Own, &mut message);
                if goes {
                    self.route(now, *key).pop();
                }
                goes
            });
        }
        self.peer(validator).stream.is_sending = !message.submissions.is_empty();
        message.submissions
    }

    /// False if it does not fit. One that has ended is passed over.
    fn add(
        &mut self,
        now: Duration,
        validator: ValidatorId,
        id: Id,
        purpose: Purpose,
        message: &mut Message,
    ) -> bool {
        let Some(open) = self.open.get_mut(&id) else { return true };
        let bytes = open.bytes.len() + FIELD_BYTES_MAX;
        if bytes > message.room_bytes && !message.submissions.is_empty() {
            return false;
        }
        message.room_bytes = message.room_bytes.saturating_sub(bytes);
        message.submissions.push(open.bytes.clone());
        let slot = Slot { id, bytes: open.bytes.clone(), sent_at: now, purpose };
        let number = self.peers.entry(validator).or_default().stream.add(slot);
        *match (purpose, open.cause) {
            (Purpose::Test(_), _) => &mut self.sent.tests,
            (Purpose::Probe | Purpose::Review(_), _) => &mut self.sent.probes,
            (Purpose::Own, Cause::First) => &mut self.sent.first,
            (Purpose::Own, Cause::Refused) => &mut self.sent.refused,
            (Purpose::Own, Cause::Closed) => &mut self.sent.closed,
            (Purpose::Own, Cause::Silent) => &mut self.sent.silent,
            (Purpose::Own, Cause::PassedOver) => &mut self.sent.passed_over,
        } += 1;
        open.has_left = true;
        if purpose == Purpose::Own {
            open.sent_as = Some((validator, number));
        }
        true
    }

    /// Tells the driver if `validator` can be sent something.
    pub(crate) fn wake(&mut self, now: Duration, validator: ValidatorId) {
        let peer = self.peers.entry(validator).or_default();
        let is_awaited = || self.routes.values().any(|its| its.target == validator && its.oldest().is_some());
        if !peer.stream.is_sending
            && (!peer.stream.offers.is_empty()
                || peer.has_room(now) && (!peer.stream.spares.is_empty() || is_awaited()))
        {
            self.connect(now, validator);
        }
    }

    /// Has the stream to `validator` opened, even if nothing waits for it yet.
    pub fn connect(&mut self, now: Duration, validator: ValidatorId) {
        let stream = &mut self.peer(validator).stream;
        stream.is_sending = true;
        stream.opened_at.get_or_insert(now);
        self.effects.push_back(Effect::Send(validator));
    }

    pub(crate) fn send_spare(&mut self, now: Duration, validator: ValidatorId, id: Id, purpose: Purpose) {
        let stream = &mut self.peer(validator).stream;
        stream.spares.push_back((id, purpose));
        self.wake(now, validator);
    }
}
