//! Asks the other peers where a commit of few but large steps ends, while its sender waits. They could show that they
//! hold no shorter one by sending it too, but a certificate is a thousand times smaller.

use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_store::{Passage, Point};
use switchyard_types::{
    Certificate, Committee, EpochChain, Header, Sequence, Time, Timestamp, ValidatorId, ValidatorSet,
};

use super::proof::ALLOWED_STEPS;
use crate::download::Requests;

pub(super) struct Poll {
    /// The commit's start, and the last of its steps so far.
    after: Point,
    reached: Sequence,
    /// The rest of the page that was being read.
    pub unread: Vec<Passage>,
    pub awaited: ValidatorSet,
    pub asked: Option<Time>,
    ends: Vec<Sequence>,
}

impl Poll {
    pub fn new(after: Point, reached: Sequence, unread: Vec<Passage>, awaited: ValidatorSet) -> Self {
        Self { after, reached, unread, awaited, asked: None, ends: Vec::new() }
    }

    pub fn ask_once(&mut self, now: Time, requests: &mut Requests) {
        if self.asked.is_none() {
            self.asked = Some(now);
            let Point { epoch, sequence: after } = self.after;
            let frame = Request::Resumption { epoch, after, since: Timestamp(0) }.frame();
            requests.extend(self.awaited.iter().map(|peer| (peer, frame.clone())));
        }
    }

    pub fn take(&mut self, epochs: &EpochChain, peer: ValidatorId, end: Option<&(Certificate, Header)>) {
        self.awaited.remove(peer);
        let proved = end.filter(|(certificate, header)| {
            epochs.check_commit(self.after.epoch, header, certificate).is_ok()
        });
        let end = proved.map(|(certificate, _)| certificate.statement.slot.sequence);
        // A peer that names a distant end may only lack what comes before it.
        let near = self.after.sequence.0 + 1..=self.after.sequence.0 + ALLOWED_STEPS;
        self.ends.extend(end.filter(|end| near.contains(&end.0)));
    }

    pub fn is_over(&self, now: Time, patience: Duration) -> bool {
        self.awaited.is_empty() || self.asked.is_some_and(|asked| now - asked > patience)
    }

    /// The nearest end, if the sender has not passed it, and an honest peer is among the sender and those that agree.
    pub fn end(&self, committee: Committee) -> Option<Sequence> {
        let nearest = self.ends.iter().copied().min()?;
        (nearest > self.reached && self.ends.len() >= committee.liars_max()).then_some(nearest)
    }
}
