//! A validator either takes the live stream of shards or fetches what has been committed, and does not do both for long.
//!
//! Both together are more than a busy uplink carries. It then loses shards, and so must go on fetching. Fetching alone takes about
//! half the bytes of the stream, and no signature checks. So a laggard asks the authors to leave it out of their plans, and asks
//! to be let in once it has nearly caught up (journal/decisions/laggards-leave-the-stream.md).

use std::time::Duration;

use switchyard_protocol::Probation;

use super::*;
use crate::tuning::SHARD_LIFETIME;
use crate::wire::dialect::LAGGARDS_WIRE_MIN;

/// About a tenth of a second on a busy network. A validator that stays further behind is in no quorum.
pub(super) const NEAR_BLOCKS: u64 = 8;
/// One that takes longer to get where the others are leaves. They would drop it after a second anyway.
const PURSUIT_MAX: Duration = ms(600);
/// It has half as long for this time after a rest, since its uplink or its processor is probably still too slow.
const TRIAL: Duration = ms(8000);
/// One that is far from all its peers gets no nearer by fetching, and joins after so long.
const APPROACH_MAX: Duration = ms(2000);
/// If nothing commits for so long, the network is idle, or waits for this validator's vote.
const STALL: Duration = ms(150);
/// How long it stays out if it had kept up before. Each relapse lengthens that.
const REST_FIRST: Duration = ms(1000);
const REST_MAX: Duration = ms(16_000);
/// It leaves after so many spans in a row with both kinds of traffic. That outlasts the overlap as it joins.
const SPAN: Duration = ms(500);
const DOUBLED_SPANS_MAX: u32 = 3;
/// Less than this in a span fills no uplink that could carry a busy network.
const DOUBLED_BYTES_MIN: usize = 256 << 10;
/// Any frame may be lost. So a laggard repeats that it is off the stream, and its peers believe that only for a while.
const REPEAT: Duration = ms(1000);
const BELIEVED: Duration = ms(3000);

#[derive(Default)]
pub struct Stream {
    rest: Probation,
    /// A start is no relapse.
    has_kept_up: bool,
    /// A height that it has yet to reach, and when it heard that the others were there.
    goal: Option<(Height, Time)>,
    /// When it was last too far behind to have any use for shards.
    far: Time,
    last_off: Option<Time>,
    span_began: Time,
    pub shard_bytes: usize,
    pub fetched_bytes: usize,
    doubled_spans: u32,
}

impl Stream {
    fn is_doubled(&mut self, now: Time, is_near: bool) -> bool {
        if now - self.span_began >= SPAN {
            let bytes = [&mut self.shard_bytes, &mut self.fetched_bytes].map(std::mem::take);
            let (less, more) = (bytes[0].min(bytes[1]), bytes[0].max(bytes[1]));
            let is_doubled = !is_near && less >= DOUBLED_BYTES_MIN && 3 * less >= more;
            (self.span_began, self.doubled_spans) =
                (now, if is_doubled { self.doubled_spans + 1 } else { 0 });
        }
        self.doubled_spans >= DOUBLED_SPANS_MAX
    }
}

impl Core {
    pub(super) fn is_off_stream(&self) -> bool {
        self.peers[self.me()].is_off_stream
    }

    pub(super) fn is_rejoining(&self) -> bool {
        !self.is_behind() && self.stream.last_off.is_some_and(|then| self.now - then < SHARD_LIFETIME)
    }

    /// Call it every tick.
    pub(super) fn review_stream(&mut self) {
        let (now, me, is_near) = (self.now, self.me(), self.blocks_behind() <= NEAR_BLOCKS);
        let (is_behind, was_off, may_sign) = (self.is_behind(), self.is_off_stream(), self.may_sign());
        let stream = &mut self.stream;
        stream.goal.take_if(|(height, _)| is_near || *height <= self.chain.tip.height);
        let (_, since) = *stream.goal.get_or_insert((self.peers.network_height(), now));
        let is_on_trial = !was_off && stream.rest.held_within(now, TRIAL);
        let is_far = is_behind || now - since > PURSUIT_MAX / (1 + u32::from(is_on_trial));
        stream.has_kept_up |= is_near && may_sign;
        let is_doubled = stream.is_doubled(now, is_near);
        let is_off = match was_off {
            false => (is_far || is_doubled) && self.leader != Some(me),
            // It votes on what it fetches, so commits may crawl and never stall while the quorum waits for it.
            true if is_near => {
                stream.rest.holds(now)
                    && now - self.chain.last_commit < STALL
                    && self.peers.have_quorum_on_stream(now)
            }
            true => stream.rest.holds(now) || now - stream.far < APPROACH_MAX,
        };
        if is_off && !was_off && stream.has_kept_up {
            stream.rest.strike_up_to(now, REST_FIRST, REST_MAX);
        } else if is_off && is_far && stream.rest.holds(now) {
            stream.rest.sight(now, REST_FIRST, REST_MAX);
        }
        if is_off && (is_far || !was_off) {
            (stream.far, stream.doubled_spans) = (now, 0);
        }
        stream.last_off = is_off.then_some(now).or(stream.last_off);
        if is_off != was_off {
            tracing::info!(
                is_off,
                blocks_behind = self.blocks_behind(),
                "leaving or joining the live stream"
            );
        }
        if is_off != was_off || is_off && now - self.peers[me].told_of_stream >= REPEAT {
            self.on_off_stream(me, is_off);
            self.peers.linked().iter().for_each(|peer| self.tell_of_stream(peer));
        }
        for peer in self.peers.others().collect::<ValidatorSet>().iter() {
            self.peers[peer].is_off_stream &= now - self.peers[peer].told_of_stream < BELIEVED;
        }
    }

    pub(super) fn on_off_stream(&mut self, validator: ValidatorId, is_off: bool) {
        (self.peers[validator].is_off_stream, self.peers[validator].told_of_stream) = (is_off, self.now);
    }

    pub(super) fn tell_of_stream(&mut self, peer: ValidatorId) {
        if self.peers[peer].wire >= Some(LAGGARDS_WIRE_MIN) {
            self.outbox.send_to(peer, &Message::OffStream(self.is_off_stream()));
        }
    }
}
