//! Which handoffs a receipt carries.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AnyReceipt, EpochChain, EpochNumber, Finality, Handoff, Height, Inclusion, ProofError, Receipt, Verified,
    encode,
};

/// With no more handoffs and finality than this, the file of one payment's receipt stays under 16 KB.
const GROUNDS_BYTES_AMPLE: usize = 6_500;

/// The handoffs from the genesis to the era of a block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pedigree {
    handoffs: Vec<Handoff>,
    /// So many of the first are in the writer's checkpoint.
    pinned: usize,
}

impl Pedigree {
    pub fn new(epochs: &EpochChain, checkpoint: Option<&EpochChain>, epoch: EpochNumber) -> Self {
        let handoffs = epochs.handoffs().between(EpochNumber(1), epoch).to_vec();
        let pins = checkpoint.iter().flat_map(|checkpoint| checkpoint.handoffs().iter());
        let pinned = pins.zip(&handoffs).take_while(|(pin, handoff)| pin.header == handoff.header).count();
        Self { handoffs, pinned }
    }

    /// The receipt for an `inclusion` in a block of that era.
    pub fn receipt(&self, finality: Finality, inclusion: Inclusion) -> Receipt {
        let (handoffs, finality) = self.grounds(inclusion.height, finality);
        Receipt { handoffs, finality, inclusion }
    }

    /// Gives an old `receipt` a new proof that its block is final. Fails unless that block holds what the receipt shows.
    pub fn renew<R: AnyReceipt>(&self, receipt: R, finality: &Verified<Finality>) -> Result<R, ProofError> {
        receipt.check_in(finality)?;
        let (handoffs, finality) = self.grounds(receipt.height(), Finality::clone(finality));
        Ok(receipt.with_grounds(handoffs, finality))
    }

    /// The more handoffs a receipt has, the older a checkpoint can check it. So it keeps as many of the newest as fit.
    fn grounds(&self, height: Height, mut finality: Finality) -> (Vec<Handoff>, Finality) {
        finality.headers.retain(|header| header.height >= height);
        let mut bytes = encode(&finality).len();
        let fitting = self.handoffs.iter().rev().take_while(|handoff| {
            bytes += encode(handoff).len();
            bytes <= GROUNDS_BYTES_AMPLE
        });
        let (left_out, kept) = self.handoffs.split_at(self.pinned.min(self.handoffs.len() - fitting.count()));
        finality.tie.starts_in = left_out.last().map(|handoff| handoff.header.epoch.next());
        (kept.to_vec(), finality)
    }
}
