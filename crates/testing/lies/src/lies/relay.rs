//! Relays that fail the neighbours who rely on them.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_engine::wire::{Message, Shard};
use switchyard_types::{Claim, Quorum, ValidatorId};

use super::Lie;
use crate::Dice;
use crate::pen::Pen;

/// Well under the share of its shards for which a relay is benched.
const MISSED_PERCENT: u32 = 30;
const DELAY_MAX: Duration = Duration::from_millis(150);
/// Two such hops stay just within the time after which a missing shard counts against its relays.
const LATENESS: Duration = Duration::from_millis(35);
const TRICKLE: Duration = Duration::from_millis(80);
const SHARDS_KEPT: usize = 256;

/// Whether the liar only passes this on. Its own payloads have been opened by now.
fn is_relayed(message: &Message) -> bool {
    matches!(message, Message::Shard(_) | Message::Quorum { .. })
}

/// Passes nothing on.
pub struct DeadRelay;

impl Lie for DeadRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        if !is_relayed(&message) {
            pen.send(to, &message);
        }
    }
}

/// Passes things on late, and leaves each neighbour out as often as it can without being benched. It also blames
/// other relays before each peer.
pub struct FickleRelay;

impl Lie for FickleRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        let is_relayed = is_relayed(&message);
        for &peer in to {
            if let Message::Heartbeat(heartbeat) = &mut message {
                let size = pen.dice.below(pen.cast.committee.size());
                heartbeat.blamed = pen.dice.sample(pen.others(), size).into_iter().collect();
            }
            if !is_relayed {
                pen.send(&[peer], &message);
            } else if !pen.dice.percent(MISSED_PERCENT) {
                let delay = pen.dice.up_to(DELAY_MAX);
                pen.send_after(delay, &[peer], &message);
            }
        }
    }
}

/// All liars starve the same validators, who are too few to be believed, and say the same of the honest relays.
pub struct SelectiveRelay;

impl Lie for SelectiveRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.blamed = pen.cast.honest;
        }
        if !is_relayed(&message) {
            return pen.send(to, &message);
        }
        let starved = Dice::new(pen.cast.plot).sample(pen.honest(), pen.cast.committee.liars_max());
        pen.send(&Vec::from_iter(to.iter().copied().filter(|peer| !starved.contains(peer))), &message);
    }
}

/// Passes everything on, but late.
pub struct LateRelay;

impl Lie for LateRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        pen.send_after(if is_relayed(&message) { LATENESS } else { Duration::ZERO }, to, &message);
    }
}

/// Spaces out the shards of a payload, for as long as each peer may be waiting for more.
pub struct TricklingRelay;

impl Lie for TricklingRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let delay =
            if matches!(message, Message::Shard(_)) { pen.dice.up_to(TRICKLE) } else { Duration::ZERO };
        pen.send_after(delay, to, &message);
    }
}

/// Alters what it passes on, or plays back something old, and sends that ahead of the truth or in its place.
#[derive(Default)]
pub struct ForgingRelay {
    /// Oldest first.
    passed: VecDeque<Shard>,
}

impl ForgingRelay {
    fn forge_shard(&mut self, pen: &mut Pen, shard: &mut Shard) {
        if self.passed.back() != Some(shard) {
            self.passed.push_back(shard.clone());
        }
        let old = if self.passed.len() > SHARDS_KEPT {
            self.passed.pop_front()
        } else {
            self.passed.front().cloned()
        };
        let old = old.expect("one has just been added");
        match pen.dice.below(7) {
            0 => *shard = old,
            1 => shard.data = old.data,
            2 => shard.label.serial += pen.dice.pick(&[1, 1_000_000]),
            3 => shard.label.author = ValidatorId(pen.dice.pick(&[0, 1, pen.cast.me.0, u16::MAX])),
            4 => shard.index ^= 1,
            5 => shard.signature = old.signature,
            _ => shard.size = pen.dice.pick(&[0, shard.size - 1, u32::MAX]),
        }
    }
}

fn forge_quorum(pen: &mut Pen, Quorum { statement, signatures }: &mut Quorum) {
    let me = pen.cast.me;
    match pen.dice.below(5) {
        0 => drop(signatures.pop()),
        1 => statement.subject = pen.random_digest(),
        2 => statement.slot.sequence = statement.slot.sequence.next(),
        3 => signatures[1] = signatures[0],
        _ => {
            statement.claim = Claim::Panel([me].into_iter().collect());
            *signatures = vec![(me, pen.sign(*statement).signature)];
        }
    }
}

impl Lie for ForgingRelay {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], truth: Message) {
        let mut lie = truth.clone();
        match &mut lie {
            Message::Shard(shard) => self.forge_shard(pen, shard),
            Message::Quorum { quorum, .. } => forge_quorum(pen, quorum),
            _ => return pen.send(to, &truth),
        }
        pen.send(to, &lie);
        if pen.dice.percent(50) {
            pen.send(to, &truth);
        }
    }
}
