//! Proofs that clients check, knowing nothing of any protocol.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// Consecutive headers of one epoch, the last of which is sealed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    pub headers: Vec<Header>,
    pub certificate: Certificate,
}

impl Finality {
    pub fn check(self, epochs: &EpochChain) -> Result<Verified<Self>, ProofError> {
        let sealed = self.headers.last().ok_or(ProofError::BrokenChain)?;
        if !self.headers.is_sorted_by(|a, b| b.parent == a.hash() && b.epoch == a.epoch) {
            return Err(ProofError::BrokenChain);
        }
        epochs.get(sealed.epoch)?.check_certificate(sealed, &self.certificate)?;
        Ok(Verified::new(self))
    }

    pub fn header(&self, height: Height) -> Option<&Header> {
        self.headers.iter().find(|header| header.height == height)
    }
}

/// An entry and its path to a block's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    pub height: Height,
    /// Its place among the block's entries.
    pub position: u32,
    pub entry: Entry,
    pub path: Vec<Digest>,
}

impl Inclusion {
    pub fn check(&self, finality: &Verified<Finality>) -> Result<(), ProofError> {
        let root = |header: &Header| {
            MerkleTree::root_from(self.entry.hash(), self.position, header.entries, &self.path)
        };
        match finality.header(self.height) {
            Some(header) if root(header) == Some(header.entries_root) => Ok(()),
            _ => Err(ProofError::NotIncluded { height: self.height }),
        }
    }
}

/// All that it takes, beside the genesis, to prove a submission's outcomes final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub handoffs: Vec<Handoff>,
    pub finality: Finality,
    pub inclusion: Inclusion,
}

impl Receipt {
    /// Returns the epoch whose validators vouch for it.
    pub fn check(&self, genesis: &Genesis) -> Result<Epoch, ProofError> {
        let mut epochs = EpochChain::new(genesis);
        self.handoffs.iter().try_for_each(|handoff| epochs.extend(handoff))?;
        let finality = self.finality.clone().check(&epochs)?;
        self.inclusion.check(&finality)?;
        epochs.get(finality.headers[0].epoch).cloned()
    }
}
