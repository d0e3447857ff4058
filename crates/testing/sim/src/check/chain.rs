//! The one chain on which everything final must lie.

use std::collections::BTreeMap;

use switchyard_types::{
    Claim, Digest, EpochChain, EpochNumber, Genesis, Handoff, Header, Height, Proposal, ProposalId, Round,
    Sequence, Slot, Statement,
};

use super::Violation;

pub struct Chain {
    epochs: EpochChain,
    /// By height, from the genesis: what some validator has committed.
    headers: Vec<Header>,
    /// Also what no validator has committed, but a certificate could be formed for.
    final_blocks: BTreeMap<Height, Digest>,
    final_proposals: BTreeMap<(EpochNumber, Sequence), ProposalId>,
    /// For each round, the chain on which honest validators have sealed, from its highest seal down to its lowest.
    sealed: BTreeMap<(EpochNumber, Round), BTreeMap<Sequence, ProposalId>>,
    /// Of every proposal that any validator has logged.
    parents: BTreeMap<ProposalId, ProposalId>,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Self {
        let header = genesis.header();
        Self {
            epochs: EpochChain::new(genesis),
            final_blocks: [(header.height, header.hash())].into(),
            headers: vec![header],
            final_proposals: BTreeMap::new(),
            sealed: BTreeMap::new(),
            parents: BTreeMap::new(),
        }
    }

    pub fn epochs(&self) -> &EpochChain {
        &self.epochs
    }

    pub fn newest(&self) -> &Header {
        self.headers.last().expect("the genesis is always there")
    }

    pub fn headers(&self) -> &[Header] {
        &self.headers
    }

    pub(super) fn note_proposal(&mut self, proposal: &Proposal) {
        self.parents.insert(proposal.id(), proposal.parent);
    }

    /// Takes in that a certificate for `seal` exists, or could.
    pub(super) fn finalise(&mut self, epoch: EpochNumber, seal: &Statement) -> Result<(), Violation> {
        if let Claim::Block { height, hash, .. } = seal.claim {
            self.finalise_block(height, hash)?;
        }
        let mut proposal = seal.subject;
        for sequence in (1..=seal.slot.sequence.0).rev().map(Sequence) {
            match self.final_proposals.insert((epoch, sequence), proposal) {
                Some(first) if first == proposal => break,
                Some(first) => {
                    return Err(Violation::TwoProposals { epoch, sequence, first, second: proposal });
                }
                None => {}
            }
            let Some(&parent) = self.parents.get(&proposal) else { break };
            proposal = parent;
        }
        Ok(())
    }

    /// Takes in an honest seal of a Byzantine epoch. Two chains in one round show that two quorums of votes share
    /// no honest validator, long before that could end in two certificates.
    pub(super) fn seal(&mut self, epoch: EpochNumber, seal: &Statement) -> Result<(), Violation> {
        let Slot { round, mut sequence, .. } = seal.slot;
        let (sealed, mut proposal) = (self.sealed.entry((epoch, round)).or_default(), seal.subject);
        // A seal below all others is met by carrying the chain down to it.
        while let Some((&lowest, id)) = sealed.first_key_value().filter(|(lowest, _)| **lowest > sequence) {
            let Some(&parent) = self.parents.get(id) else { break };
            sealed.insert(Sequence(lowest.0 - 1), parent);
        }
        loop {
            match sealed.insert(sequence, proposal) {
                Some(first) if first == proposal => return Ok(()),
                Some(first) => {
                    return Err(Violation::TwoChainsInRound { epoch, round, first, second: proposal });
                }
                None => {}
            }
            let has_lower = sealed.range(..sequence).next().is_some();
            let Some(&parent) = self.parents.get(&proposal).filter(|_| has_lower) else { return Ok(()) };
            (sequence, proposal) = (Sequence(sequence.0 - 1), parent);
        }
    }

    pub(super) fn finalise_block(&mut self, height: Height, hash: Digest) -> Result<(), Violation> {
        match *self.final_blocks.entry(height).or_insert(hash) {
            first if first == hash => Ok(()),
            first => Err(Violation::TwoBlocks { height, first, second: hash }),
        }
    }

    /// Takes in a committed block, and says whether it is the first sight of it.
    pub(super) fn add(&mut self, header: &Header) -> Result<bool, Violation> {
        self.finalise_block(header.height, header.hash())?;
        let newest = self.newest();
        if header.height <= newest.height {
            return Ok(false);
        }
        let follows = header.height == newest.height.next()
            && header.parent == newest.hash()
            && header.time >= newest.time
            && header.epoch == self.epochs.current().config.number
            && newest.pending_switch.as_ref().is_none_or(|switch| header.height < switch.height);
        if !follows {
            return Err(Violation::BrokenChain { height: header.height });
        }
        self.headers.push(header.clone());
        Ok(true)
    }

    pub(super) fn hand_off(&mut self, handoff: &Handoff) -> Result<(), Violation> {
        let epoch = handoff.header.epoch;
        self.epochs.extend(handoff).map_err(|error| Violation::BadCertificate { epoch, error })
    }
}
