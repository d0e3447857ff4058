//! Finds out how high a read of the latest state must be.
//!
//! A block that was acknowledged before a probe was sent has a quorum of seals, one of them from an honest
//! member of any quorum that answers. So once the certified height covers some quorum's answers, it covers
//! that block. If the block is in a later epoch, the same holds for this epoch's last block.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::*;

use crate::tuning::{PROBE_REPEAT, READ_PATIENCE};

struct Probe {
    nonce: u128,
    /// Reads up to this one arrived before it was sent.
    token: u64,
    sent: Time,
    answered: ValidatorSet,
    heights: Vec<Height>,
}

pub struct Reads {
    spacing: Duration,
    next_nonce: u128,
    /// The newest read that no probe covers.
    unprobed: Option<u64>,
    probes: VecDeque<Probe>,
    last_sent: Option<Time>,
}

impl Reads {
    pub fn new(nonce: u128, spacing: Duration) -> Self {
        // Peers see the start's nonce, but an honest one answers only a probe that has been sent.
        Self { spacing, next_nonce: nonce, unprobed: None, probes: VecDeque::new(), last_sent: None }
    }

    pub fn add(&mut self, token: u64) {
        self.unprobed = Some(token);
    }

    pub fn due(&self) -> Option<Time> {
        let after = |gap| self.last_sent.map_or(Time(0), |sent| sent + gap);
        let repeat = after(PROBE_REPEAT.max(self.spacing));
        self.unprobed.map(|_| after(self.spacing)).or(self.probes.back().map(|_| repeat))
    }

    /// The nonce of a probe to send now, if one is due.
    pub fn start_probe(&mut self, now: Time) -> Option<u128> {
        self.due().filter(|&due| due <= now)?;
        let token = self.unprobed.take().or(self.probes.back().map(|probe| probe.token))?;
        self.next_nonce = self.next_nonce.wrapping_add(1);
        let (nonce, answered) = (self.next_nonce, ValidatorSet::default());
        self.probes.push_back(Probe { nonce, token, sent: now, answered, heights: Vec::new() });
        self.last_sent = Some(now);
        Some(nonce)
    }

    pub fn take_answer(&mut self, from: ValidatorId, nonce: u128, height: Height) {
        if let Some(probe) = self.probes.iter_mut().rfind(|probe| probe.nonce == nonce)
            && probe.answered.insert(from)
        {
            probe.heights.push(height);
        }
    }

    /// The newest read for which `certified` is fresh.
    pub fn take_fresh(&mut self, certified: Height, quorum: usize) -> Option<u64> {
        let is_covered =
            |probe: &&Probe| probe.heights.iter().filter(|&&height| height <= certified).count() >= quorum;
        let token = self.probes.iter().rfind(is_covered)?.token;
        Some(self.settle(token))
    }

    /// Whether a quorum has answered a probe some time ago, with heights that are still not certified.
    pub fn awaits_block(&self, now: Time, quorum: usize) -> bool {
        self.probes.iter().any(|probe| probe.heights.len() >= quorum && now - probe.sent > PROBE_REPEAT)
    }

    /// The newest read that has waited too long.
    pub fn take_overdue(&mut self, now: Time) -> Option<u64> {
        let token = self.probes.front().filter(|probe| now - probe.sent > READ_PATIENCE)?.token;
        Some(self.settle(token))
    }

    /// Gives up on every read so far.
    pub fn clear(&mut self) {
        self.unprobed = None;
        self.probes.clear();
    }

    fn settle(&mut self, token: u64) -> u64 {
        self.probes.retain(|probe| probe.token > token);
        token
    }
}
