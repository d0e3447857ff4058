//! Sends a follower's reliable broadcasts to a few peers at a time, in a large network.
//!
//! When a leader fails, everybody complains to everybody at once. Such a burst overflows the queue of a machine's
//! interface, and the claims that the next leader waits for are lost with it. Each peer's frames keep their order.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use switchyard_types::{Committee, Time, ValidatorId, ValidatorSet};

use crate::budget::staggered_bytes_max;
use crate::voting::outbox::Outbox;
use crate::wire::Lane;
use crate::{Output, Recipient};

/// A broadcast takes 0.25 ms for each validator, which is within what each adds to the round trip of all timeouts.
pub const TURN_PEERS: usize = 32;
pub const TURN_INTERVAL: Duration = Duration::from_millis(8);

pub struct Stagger {
    me: ValidatorId,
    committee: Committee,
    /// Oldest first, with the peers that have yet to be sent each.
    waiting: VecDeque<(Bytes, ValidatorSet)>,
    /// Each validator starts with those after itself, so that all receive at the same rate.
    last_served: usize,
    next_turn: Time,
}

impl Stagger {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, committee, waiting: VecDeque::new(), last_served: me.index(), next_turn: Time(0) }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        for (_, owed) in &mut self.waiting {
            *owed = owed.iter().filter(|&peer| committee.has(peer)).collect();
        }
    }

    /// Empties `outbox` into `outputs`, but for what must wait. A leader's frames never do, since all wait for them.
    pub fn pass(&mut self, now: Time, leads: bool, outbox: &mut Outbox, outputs: &mut Vec<Output>) {
        let known = outputs.len();
        outbox.drain_into(outputs);
        if self.committee.groups() == 1 {
            return;
        }
        for output in outputs.split_off(known) {
            match output {
                Output::Send { to: Recipient::Others, lane: Lane::Votes, frame } => {
                    let peers = self.committee.validators().filter(|peer| *peer != self.me);
                    self.waiting.push_back((frame, peers.collect()));
                }
                Output::Send { to: Recipient::One(peer), lane: Lane::Votes, .. } => {
                    self.serve(peer, outputs);
                    outputs.push(output);
                }
                _ => outputs.push(output),
            }
        }
        if leads || self.bytes() > staggered_bytes_max(self.committee) {
            self.take_turn(self.committee.numbers(), outputs);
        } else if self.due().is_some_and(|due| due <= now) {
            self.next_turn = now + TURN_INTERVAL;
            self.take_turn(TURN_PEERS, outputs);
        }
    }

    fn take_turn(&mut self, peers: usize, outputs: &mut Vec<Output>) {
        for _ in 0..peers {
            if self.waiting.is_empty() {
                return;
            }
            self.last_served = (self.last_served + 1) % self.committee.numbers();
            self.serve(ValidatorId(self.last_served as u16), outputs);
        }
    }

    fn serve(&mut self, peer: ValidatorId, outputs: &mut Vec<Output>) {
        for (frame, owed) in self.waiting.iter_mut().filter(|(_, owed)| owed.contains(peer)) {
            owed.remove(peer);
            outputs.push(Output::Send { to: Recipient::One(peer), lane: Lane::Votes, frame: frame.clone() });
        }
        while self.waiting.pop_front_if(|(_, owed)| owed.is_empty()).is_some() {}
    }

    pub fn due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.next_turn)
    }

    pub fn bytes(&self) -> usize {
        self.waiting.iter().map(|entry| size_of_val(entry) + entry.0.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: ValidatorId = ValidatorId(7);

    /// What leaves when these frames are sent on the lane of votes, each as its one byte.
    fn pass(
        stagger: &mut Stagger,
        now: Time,
        leads: bool,
        frames: &[(Recipient, u8)],
    ) -> Vec<(Recipient, u8)> {
        let (mut outbox, mut outputs) = (Outbox::default(), Vec::new());
        for &(to, byte) in frames {
            outbox.push(Output::Send { to, lane: Lane::Votes, frame: vec![byte].into() });
        }
        stagger.pass(now, leads, &mut outbox, &mut outputs);
        let sent = |output| match output {
            Output::Send { to, lane: Lane::Votes, frame } => (to, frame[0]),
            _ => panic!("only frames went in"),
        };
        outputs.into_iter().map(sent).collect()
    }

    #[test]
    fn every_peer_gets_every_frame_once_and_in_order_a_few_peers_at_a_time() {
        let (committee, next_leader) = (Committee::new(1000), Recipient::One(ValidatorId(500)));
        let mut stagger = Stagger::new(ME, committee);
        let mut sent = pass(&mut stagger, Time(0), false, &[(Recipient::Others, 1)]);
        assert_eq!(sent.len(), TURN_PEERS);
        let urgent = pass(&mut stagger, Time(1), false, &[(Recipient::Others, 2), (next_leader, 3)]);
        assert_eq!(urgent, [1, 2, 3].map(|byte| (next_leader, byte)));
        sent.extend(urgent);
        while let Some(due) = stagger.due() {
            assert!(due - Time(0) <= crate::ms(260));
            let turn = pass(&mut stagger, due, false, &[]);
            assert!(turn.len() <= 2 * TURN_PEERS);
            sent.extend(turn);
        }
        for peer in committee.validators() {
            let its: Vec<_> =
                sent.iter().filter(|sent| sent.0 == Recipient::One(peer)).map(|sent| sent.1).collect();
            let count = if peer == ME { 0 } else { 2 + usize::from(Recipient::One(peer) == next_leader) };
            assert_eq!(its, [1, 2, 3][..count]);
        }
    }

    #[test]
    fn nothing_waits_in_a_small_network_or_at_a_leader_or_beyond_its_room() {
        for (size, leads, frames, sends) in
            [(256, false, 1, 1), (1000, true, 1, 999), (257, false, 500, 500 * 256)]
        {
            let mut stagger = Stagger::new(ME, Committee::new(size));
            let sent = pass(&mut stagger, Time(0), leads, &vec![(Recipient::Others, 0); frames]);
            assert_eq!((sent.len(), stagger.due()), (sends, None));
        }
    }
}
