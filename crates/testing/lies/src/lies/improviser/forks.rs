//! Proposals that the liar's engine never made, grown from one that it did.

use std::time::Duration;

use switchyard_types::limits::{MEMO_BYTES_MAX, PROPOSAL_BYTES_MAX};
use switchyard_types::{BatchId, BatchRef, Proposal, ProposalContent, Timestamp};

use super::habit::{Aim, Target, size};
use super::scene::Scene;
use crate::Dice;
use crate::pen::Pen;

/// The least time between two forks, for each proposal in one. It keeps a run cheap.
const GAP_PER_PROPOSAL: Duration = Duration::from_millis(2);
const BATCHES_MAX: usize = 32;
const TIMES_OFF_MS: &[i64] = &[0, 0, -3_800, -60_000, -60_000, 900, 2_500, 60_000];

#[derive(Clone, Debug)]
pub struct Fork {
    length: u32,
    /// It starts beyond the true proposal, and not beside it.
    extends: bool,
    /// The true proposal is sent too.
    pub keeps_truth: bool,
    time_off_ms: i64,
    pads_memos: bool,
    cargo: Cargo,
}

#[derive(Clone, Copy, Debug)]
enum Cargo {
    Nothing,
    Same,
    /// The newest batches of these origins.
    Seen(Aim),
    /// A batch that does not exist, in the name of each of these.
    Phantom(Aim),
}

impl Fork {
    pub fn draw(dice: &mut Dice) -> Self {
        let origins = dice.pick(&[Aim::Everybody, Aim::Only(Target::Victim)]);
        let cargoes =
            [Cargo::Nothing, Cargo::Nothing, Cargo::Same, Cargo::Seen(origins), Cargo::Phantom(origins)];
        Self {
            length: dice.pick(&[1, 1, 1, 4, 200, 200]),
            extends: dice.percent(50),
            keeps_truth: dice.percent(50),
            time_off_ms: dice.pick(TIMES_OFF_MS),
            pads_memos: dice.percent(40),
            cargo: dice.pick(&cargoes),
        }
    }

    pub fn gap(&self) -> Duration {
        GAP_PER_PROPOSAL * (self.length - 1)
    }

    pub fn grow(&self, pen: &mut Pen, scene: &Scene, truth: &Proposal) -> Vec<Proposal> {
        let mut next = ProposalContent {
            time: Timestamp(truth.time.0.saturating_add_signed(self.time_off_ms * 1_000)),
            batches: self.batches(pen, scene, truth),
            ..(**truth).clone()
        };
        if self.extends {
            (next.parent, next.sequence) = (truth.id(), truth.sequence.next());
        }
        let grow = |_| {
            if self.pads_memos {
                next.memo = truth.memo.clone();
                next.memo
                    .resize(truth.memo.len().max(size(&mut pen.dice, MEMO_BYTES_MAX as u64) as usize), 0);
            }
            let proposal = Proposal::new(next.clone());
            (next.parent, next.sequence) = (proposal.id(), proposal.sequence.next());
            proposal
        };
        (0..self.length).map(grow).collect()
    }

    fn batches(&self, pen: &mut Pen, scene: &Scene, truth: &Proposal) -> Vec<BatchRef> {
        let batches = match self.cargo {
            Cargo::Nothing => return Vec::new(),
            Cargo::Same => return truth.batches.clone(),
            Cargo::Seen(origins) => scene.batches(pen, origins),
            Cargo::Phantom(origins) => {
                let id = BatchId { digest: pen.random_digest(), bytes: pen.dice.pick(&[200, 20_000]) };
                let origins = pen.cast.honest.iter().filter(|&origin| scene.hits(pen, origins, origin));
                origins.map(|source| BatchRef { id, source }).collect()
            }
        };
        let mut bytes = 0;
        let fits = |batch: &BatchRef| {
            bytes += batch.id.bytes as usize;
            bytes <= PROPOSAL_BYTES_MAX
        };
        batches.into_iter().take(BATCHES_MAX).take_while(fits).collect()
    }
}
