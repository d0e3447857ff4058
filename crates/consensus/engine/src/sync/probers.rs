//! The peers' probes that wait for this validator's signature.
//!
//! A probe covers all the reads of those before it, so only a peer's newest is answered. However many a liar sends, it gets
//! no more than twice the signatures that an honest peer asks for.

use std::collections::BTreeSet;
use std::time::Duration;

use switchyard_types::{Committee, Digest, Time, ValidatorId};

pub struct Probers {
    spacing: Duration,
    /// For each peer: the root that waits, and when it may next be answered.
    peers: Vec<(Option<Digest>, Time)>,
    waiting: BTreeSet<(Time, ValidatorId)>,
}

impl Probers {
    /// An honest peer leaves `spacing` between two probes.
    pub fn new(committee: Committee, spacing: Duration) -> Self {
        Self {
            spacing: spacing / 2,
            peers: vec![(None, Time(0)); committee.numbers()],
            waiting: BTreeSet::new(),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.peers.resize_with(committee.numbers(), Default::default);
    }

    pub fn take(&mut self, from: ValidatorId, root: Digest) {
        let (newest, turn) = &mut self.peers[from.index()];
        *newest = Some(root);
        self.waiting.insert((*turn, from));
    }

    pub fn due(&self) -> Option<Time> {
        self.waiting.first().map(|(turn, _)| *turn)
    }

    /// A probe to answer now.
    pub fn next(&mut self, now: Time) -> Option<(ValidatorId, Digest)> {
        self.due().filter(|due| *due <= now)?;
        let (_, prober) = self.waiting.pop_first()?;
        let (root, _) = std::mem::replace(&mut self.peers[prober.index()], (None, now + self.spacing));
        Some((prober, root?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn a_flood_of_probes_gets_few_signatures_and_delays_no_other_peer() {
        let (liar, honest) = (ValidatorId(1), ValidatorId(2));
        let (mut probers, mut answered) = (Probers::new(Committee::new(4), ms(20)), Vec::new());
        for millisecond in 0..100 {
            (0..=255).for_each(|byte| probers.take(liar, Digest([byte; 32])));
            if millisecond % 20 == 5 {
                probers.take(honest, Digest::ZERO);
            }
            let turn = std::iter::from_fn(|| probers.next(Time(0) + ms(millisecond)));
            answered.extend(turn.map(|probe| (probe, millisecond)));
        }
        let times = |probe| answered.iter().filter(|its| its.0 == probe).map(|its| its.1).collect::<Vec<_>>();
        assert_eq!(times((honest, Digest::ZERO)), [5, 25, 45, 65, 85]);
        assert_eq!((times((liar, Digest([255; 32]))).len(), answered.len()), (10, 15));
    }
}
