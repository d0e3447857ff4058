//! What a snapshot is of.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Base, Point};
use switchyard_types::*;

/// A certificate with the header and the proposal that it names.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TipProof {
    pub header: Header,
    pub proposal: Proposal,
    pub certificate: Certificate,
}

impl TipProof {
    /// None for a commit without blocks.
    pub fn of(commit: &Commit) -> Option<Self> {
        let (header, step) = (commit.headers().next_back()?, commit.steps.last()?);
        Some(Self {
            header: header.clone(),
            proposal: step.proposal.clone(),
            certificate: commit.certificate.clone(),
        })
    }

    pub fn tip(&self) -> Tip {
        let anchor = Epoch::after(&self.header).map_or_else(|| self.proposal.anchor(), |next| next.origin());
        Tip { header: self.header.clone(), anchor }
    }

    pub fn point(&self) -> Point {
        Point::of(&self.tip())
    }

    /// If the header ends its epoch, `epochs` gains the next.
    pub fn check(&self, epochs: &mut EpochChain) -> Result<(), ProofError> {
        let Self { header, proposal, certificate } = self;
        if certificate.statement.subject != proposal.id() {
            Err(ProofError::WrongBlock { height: header.height })
        } else if header.next_epoch.is_some() {
            epochs.extend(&Handoff { header: header.clone(), certificate: certificate.clone() })
        } else {
            epochs.get(header.epoch)?.check_certificate(header, certificate)
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub proof: TipProof,
    /// All from the genesis to the tip's epoch.
    pub handoffs: Vec<Handoff>,
    /// The transfers that this validator has executed so far, which spaces the snapshots that it keeps.
    pub transfers: u64,
    /// It came from peers, so the log is not expected to reach it.
    pub downloaded: bool,
}

impl Manifest {
    pub fn base(&self, genesis: &Genesis) -> Result<Base, ProofError> {
        let mut epochs = EpochChain::new(genesis);
        self.handoffs.iter().try_for_each(|handoff| epochs.extend(handoff))?;
        Ok(Base { epochs, tip: self.proof.tip() })
    }
}
