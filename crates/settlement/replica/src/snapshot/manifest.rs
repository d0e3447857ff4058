//! What a snapshot is of.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_engine::wire::Offer;
use switchyard_store::{Base, Point};
use switchyard_types::{
    Certificate, Commit, Epoch, EpochChain, EpochNumber, Genesis, Handoff, Handoffs, Header, ProofError,
    Proposal, Tip,
};

/// A certificate with the header and the proposal that it names.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TipProof {
    pub header: Header,
    pub proposal: Proposal,
    pub certificate: Certificate,
    /// In an offer, the handoff that began the tip's epoch. A manifest lists it with the others.
    #[borsh(skip)]
    pub opening: Option<Box<Handoff>>,
}

impl From<Offer> for TipProof {
    fn from(Offer { opening, header, proposal, certificate }: Offer) -> Self {
        Self { header, proposal, certificate, opening: opening.map(Box::new) }
    }
}

impl TipProof {
    /// None for a commit without blocks.
    pub fn of(commit: &Commit) -> Option<Self> {
        let (header, step) = (commit.headers().next_back()?, commit.steps.last()?);
        Some(Self {
            header: header.clone(),
            proposal: step.proposal.clone(),
            certificate: commit.certificate.clone(),
            opening: None,
        })
    }

    pub fn tip(&self) -> Tip {
        let anchor = Epoch::after(&self.header).map_or_else(|| self.proposal.anchor(), |next| next.origin());
        Tip { header: self.header.clone(), anchor }
    }

    pub fn point(&self) -> Point {
        Point::of(&self.tip())
    }

    /// `epochs` gains the tip's epoch, unless it knows a later one.
    pub fn check(&self, epochs: &mut EpochChain) -> Result<(), ProofError> {
        let Self { header, proposal, certificate, opening } = self;
        let epoch = self.point().epoch;
        if certificate.statement.subject != proposal.id() {
            return Err(ProofError::WrongBlock { height: header.height });
        }
        let is_opening = |handoff: &Handoff| header.next_epoch.is_none() || handoff.header == *header;
        match opening.as_deref() {
            Some(handoff) if handoff.header.epoch.next() == epoch && is_opening(handoff) => {
                epochs.extend(handoff)?
            }
            None if epoch == EpochNumber(1) => {}
            _ => return Err(ProofError::UnknownEpoch { epoch }),
        }
        epochs.check_commit(header.epoch, header, certificate)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub proof: TipProof,
    /// They prove the tip's epoch.
    pub handoffs: Handoffs,
    /// The transfers that this validator has executed so far, which spaces the snapshots that it keeps.
    pub transfers: u64,
    /// It came from peers, so the log is not expected to reach it.
    pub downloaded: bool,
}

impl Manifest {
    /// That of a download, by the `epochs` that the peers have proved. All of it is checked from the genesis, as a start
    /// will check it.
    pub fn of_offer(
        proof: TipProof,
        epochs: &EpochChain,
        genesis: &Genesis,
        transfers: u64,
    ) -> Result<Self, ProofError> {
        let (epoch, mut handoffs) = (proof.point().epoch, Handoffs::default());
        let earlier = epochs.handoffs().iter().filter(|handoff| handoff.header.epoch.next() < epoch);
        handoffs.extend(earlier.chain(proof.opening.as_deref()).cloned());
        let manifest = Self { proof, handoffs, transfers, downloaded: true };
        manifest.proof.check(&mut manifest.base(genesis)?.epochs)?;
        Ok(manifest)
    }

    pub fn offer(self) -> Offer {
        let TipProof { header, proposal, certificate, .. } = self.proof;
        Offer { opening: self.handoffs.last().cloned(), header, proposal, certificate }
    }

    pub fn base(&self, genesis: &Genesis) -> Result<Base, ProofError> {
        let mut epochs = EpochChain::new(genesis);
        self.handoffs.iter().try_for_each(|handoff| epochs.extend(handoff))?;
        Ok(Base { epochs, tip: self.proof.tip() })
    }
}
