//! On which block a decision builds.
//!
//! A decision without a rollback takes the highest seal. Its answers hold a sealer of every certified block, so no rival of
//! that seal was final.
//!
//! A rollback has no such witness. The lost disks may have gone on without a sealed block, proved its payments `expired`, and
//! given its account numbers to others. So a rollback builds only on a block that can have no certified rival:
//!
//! 1. **It has a certificate,** or a block that has one descends from it. A validator shows that, or a receipt, or a
//!    remembered handoff.
//! 2. **A quorum says that it has sealed it in one round.** The honest ones among them and the liars could make its
//!    certificate, so the protocol lets no rival have one.
//! 3. **It was sealed under the crash model,** where only a committed entry is. A recovery may leave such an entry out, so this
//!    holds only if no lost chain has one that the kept chain has missed.
//! 4. **It is the block of a decision on such a block.** It may have a rival, but it holds no entries.
//! 5. **It is the block of a decision whose sealers leave no quorum.** They had sealed no rival, and vote no more. Liars among
//!    them could have helped to certify one, but no other base could get a quorum's seals.
//!
//! Those rules speak of the protocol alone. So no sealed block counts that a known recovery has given up, whatever proves it.
//!
//! It [gives up](Decision::give_up_seal) the other seals of the protocol by name. The sealers of any other decision refuse it,
//! and it supersedes the generation that theirs would have begun, in case that decision was certified unseen.

use switchyard_node::survey::View;
use switchyard_types::{
    Certificate, Decision, Digest, EpochChain, FaultModel, Finality, Frontier, GenerationMark, Handoff,
    Header, Height, ProposalId, Round, ValidatorId,
};
use switchyard_user_io::Failure;

use super::{Findings, sealed_headers};

impl Findings {
    /// Keeps those of the `proofs` that hold on the kept chain, and bear on a block that validators have only sealed.
    pub fn with_certificates(mut self, proofs: Vec<Finality>) -> Self {
        let sealed = Vec::from_iter(self.views.iter().flat_map(sealed_headers).map(|its| its.hash()));
        let bears =
            |proof: &Finality| proof.headers.iter().flat_map(own_and_parent).any(|its| sealed.contains(&its));
        let proofs = proofs.into_iter().filter(bears).map(|its| Finality::new(its.headers, its.certificate));
        self.certificates =
            proofs.filter_map(|its| Some(its.check(&self.epochs).ok()?.into_inner())).collect();
        self
    }

    pub(super) fn base(&self, accepts_loss: bool) -> Frontier {
        if !accepts_loss {
            return self.frontiers().pop_last().expect("one of them proved that height");
        }
        let anchors = self.views.iter().filter_map(|view| view.engine.certified);
        let anchors = anchors.filter(|its| its.block == self.certified.hash());
        let finals = self.views.iter().filter_map(|view| self.final_frontier_of(view));
        finals.chain(anchors).max_by_key(rank).unwrap_or(self.anchor)
    }

    /// The furthest point of this validator's on which a rollback may build.
    fn final_frontier_of(&self, view: &View) -> Option<Frontier> {
        let frontier = self.frontier_of(view)?;
        if self.is_unrivalled(frontier, None) {
            return Some(frontier);
        }
        sealed_headers(view).filter(|its| !self.is_given_up((its.height, its.hash()))).find_map(|header| {
            let is_its = |(last, certificate): &(&[Header], &Certificate)| {
                last.last() == Some(&header) && certificate.statement.slot.sequence == header.sequence
            };
            let seal = self.proofs().find(is_its)?.1.statement;
            let (round, sequence) = (seal.slot.round, seal.slot.sequence);
            Some(Frontier {
                round,
                sequence,
                proposal: seal.subject,
                height: header.height,
                block: header.hash(),
            })
        })
    }

    /// The five rules. Once a decision on it is under way, the sealers of its `closing` proposal no longer show the `frontier`.
    fn is_unrivalled(&self, frontier: Frontier, closing: Option<ProposalId>) -> bool {
        let is_sealer = |its: Frontier| its == frontier || Some(its.proposal) == closing;
        let sealers = self.those(|view| is_sealer(view.engine.frontier)).len();
        let (members, quorum) = (self.signers.committee().size(), self.signers.quorum());
        let last_with_entries = match self.decided_header(frontier) {
            Some(its) => (Height(frontier.height.0.saturating_sub(1)), its.parent),
            None => (frontier.height, frontier.block),
        };
        let was_final = self.is_certified(last_with_entries.1)
            || self.is_certified(frontier.block)
            || sealers >= quorum
            || self.signers.model == FaultModel::Crash && self.lost_recoveries().next().is_none()
            || frontier.round.is_decided() && sealers > members - quorum;
        frontier.height <= self.certified.height || was_final && !self.is_given_up(last_with_entries)
    }

    /// The lost chains with a recovery that the kept one has missed.
    fn lost_recoveries(&self) -> impl Iterator<Item = &EpochChain> {
        self.lost.iter().filter(|lost| self.epochs.has_missed_a_recovery_of(lost))
    }

    /// Whether such a recovery has left out this block, which is only sealed.
    fn is_given_up(&self, (height, block): (Height, Digest)) -> bool {
        height > self.certified.height
            && self
                .lost_recoveries()
                .any(|lost| self.epochs.last_kept_by(lost, height, Some(block)).is_some())
    }

    fn is_certified(&self, block: Digest) -> bool {
        let mut proved = self.proofs().flat_map(|(headers, _)| headers).flat_map(own_and_parent);
        block == self.certified.hash() || proved.any(|its| its == block)
    }

    fn proofs(&self) -> impl Iterator<Item = (&[Header], &Certificate)> {
        let handoffs = self.lost.iter().flat_map(|lost| lost.handoffs().iter());
        let handoffs =
            handoffs.map(|Handoff { header, certificate }| (std::slice::from_ref(header), certificate));
        self.certificates.iter().map(|its| (&its.headers[..], &its.certificate)).chain(handoffs)
    }

    /// Present if the block of that `frontier` is a decision's.
    fn decided_header(&self, frontier: Frontier) -> Option<Header> {
        let mut newest = self.views.iter().filter_map(|view| sealed_headers(view).next());
        let header = newest.find(|its| frontier.round.is_decided() && its.hash() == frontier.block)?;
        header.next_epoch.as_ref()?.recovery().map(|_| header.clone())
    }

    /// The generations of the half-sealed decisions that a rollback on `base` must leave out.
    pub(super) fn generations_left_out(&self, base: Frontier) -> impl Iterator<Item = GenerationMark> {
        let left_out = self.frontiers().into_iter().filter(|its| !self.is_unrivalled(*its, None));
        let headers = left_out.filter_map(|its| self.decided_header(its));
        let others = headers.filter(move |its| ![its.parent, its.hash()].contains(&base.block));
        others.filter_map(|its| Some(its.next_epoch?.generation?.mark()))
    }

    pub(super) fn give_up_seals(&self, rollback: &mut Decision) {
        for View { validator, engine, .. } in &self.views {
            let seal = &engine.frontier;
            if engine.certified.is_some_and(|anchor| ![anchor, rollback.base].contains(seal))
                && !seal.round.is_decided()
            {
                rollback.give_up_seal((*validator, engine.start), seal);
            }
        }
    }

    /// The validators that hold more than `decision` keeps, and that it could keep.
    pub(super) fn left_out_by(&self, decision: &Decision) -> Vec<ValidatorId> {
        // Once the decision is under way, its own proposal is the furthest.
        let (base, closing) = (decision.base, decision.proposal().id());
        self.those(|view| match self.frontier_of(view).filter(|its| its.proposal != closing) {
            Some(_) if decision.accepts_loss => self.final_frontier_of(view).is_some_and(|its| {
                its.height > base.height || its.block != base.block && rank(&its) > rank(&base)
            }),
            frontier => frontier.is_some_and(|its| its > base || its.height > base.height),
        })
    }

    pub(super) fn require_unrivalled_base(&self, decision: &Decision) -> Result<(), Failure> {
        if !decision.accepts_loss || self.is_unrivalled(decision.base, Some(decision.proposal().id())) {
            return Ok(());
        }
        let message = format!(
            "it builds on block {}, which may never have been final, or was given up: propose another decision with this release. A              --receipt from that block keeps it",
            decision.base.height
        );
        Err(Failure::refused("not_borne_out", message))
    }

    /// The highest sealed block that a rollback on `base` gives up.
    pub(super) fn seal_given_up(&self, base: Frontier) -> Option<Height> {
        let seals = self.frontiers().into_iter().filter(|its| !its.round.is_decided());
        seals.map(|its| its.height).filter(|its| *its > base.height).max()
    }
}

/// The seal of a decision binds, so the latest comes first. A certified proposal has no round, so blocks count before rounds.
fn rank(frontier: &Frontier) -> (Option<Round>, Height, Frontier) {
    (Some(frontier.round).filter(|its| its.is_decided()), frontier.height, *frontier)
}

fn own_and_parent(header: &Header) -> [Digest; 2] {
    [header.hash(), header.parent]
}
