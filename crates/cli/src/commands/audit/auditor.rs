//! Executes a chain again from its genesis, taking nothing on trust.

use std::collections::BTreeMap;

use switchyard_harness::testnet::account_keys;
use switchyard_node::commits::{SignedCommit, Unsound, follows};
use switchyard_replica::{AnyLedger, Application};
use switchyard_types::*;

use super::money::Money;
use crate::user::operations::Operations;

#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error(transparent)]
    Unsound(#[from] Unsound),
    #[error("a commit does not begin where the one before it ends")]
    Gap,
    #[error("block {0} is not the one that the newest blocks, or the checkpoint, rest on")]
    OtherChain(Height),
    #[error("a block is not as its certified header says")]
    Altered,
    /// Unlike the others, it is no fault of the validator that serves it.
    #[error("executing proposal {sequence} of epoch {epoch} gives other blocks, outcomes or roots")]
    Diverged { epoch: EpochNumber, sequence: Sequence },
    #[error("a certificate is wrong: {0}")]
    Certificate(#[from] ProofError),
}

#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Totals {
    pub transfers: u64,
    pub submissions: u64,
    pub certificates: u64,
    pub largest_block: u32,
}

pub struct Auditor {
    ledger: AnyLedger,
    pub epochs: EpochChain,
    /// The proposal that made the newest block.
    anchor: Anchor,
    /// The steps after it, which are executed and not committed. With no block to pin, they may be of a chain that was
    /// given up, so another validator's can replace them.
    loose: Vec<Step>,
    /// Of every block so far, by height.
    pub hashes: Vec<Digest>,
    pub totals: Totals,
    pub operations: Operations,
    /// The hashes of blocks that are known to stand. A chain that was given up, or that retired keys have made, passes
    /// every other check.
    pins: BTreeMap<Height, Digest>,
}

impl Auditor {
    /// `genesis` must have passed its check.
    pub fn new<'a>(genesis: &Genesis, standing: impl Iterator<Item = &'a Header>) -> Self {
        let protocols = crate::protocols::all();
        let derived = genesis.test_accounts(genesis.test.into_iter().flat_map(account_keys).map(PublicKey));
        let ledger = AnyLedger::new(genesis, genesis.accounts.iter().copied().chain(derived), &protocols);
        let epochs = EpochChain::new(genesis);
        let (anchor, hashes) = (epochs.current().origin(), vec![genesis.header().hash()]);
        let pins = standing.map(|header| (header.height, header.hash())).collect();
        Self {
            ledger,
            epochs,
            anchor,
            loose: Vec::new(),
            hashes,
            totals: Totals::default(),
            operations: Operations::default(),
            pins,
        }
    }

    pub fn newest(&self) -> &Header {
        self.ledger.certified()
    }

    pub fn money(&self) -> Vec<Money> {
        Money::count(&self.ledger)
    }

    /// After a flaw it goes on from the same place, with another validator's commits. Those may end elsewhere, so the
    /// steps that have been applied are passed over.
    pub fn apply(&mut self, SignedCommit(mut commit): SignedCommit) -> Result<(), Flaw> {
        let place = (self.epochs.current().config.number, self.anchor.sequence);
        commit.steps.retain(|step| (commit.epoch, step.proposal.sequence) > place);
        let Some(first) = commit.steps.first() else { return Ok(()) };
        let kept = (first.proposal.sequence.0.saturating_sub(place.1.next().0)) as usize;
        if commit.epoch != place.0 || kept > self.loose.len() {
            return Err(Flaw::Gap);
        }
        let start = self.loose[..kept].last().map_or(self.anchor.clone(), |step| step.proposal.anchor());
        if !follows(&start, first) {
            return Err(Unsound::BrokenChain.into());
        }
        let is_other =
            |header: &&Header| self.pins.get(&header.height).is_some_and(|pin| *pin != header.hash());
        if let Some(other) = commit.headers().find(is_other) {
            return Err(Flaw::OtherChain(other.height));
        }
        let sealed = commit.headers().next_back().unwrap_or(self.ledger.certified()).clone();
        self.epochs.current().check_certificate(&sealed, &commit.certificate)?;
        let mut operations = self.operations.clone();
        let executed = self.execute(&commit, &sealed, &mut operations).and_then(|()| {
            commit.handoff().map_or(Ok(()), |handoff| self.epochs.extend(&handoff).map_err(Flaw::from))
        });
        if let Err(flaw) = executed {
            self.loose[kept..]
                .iter()
                .for_each(|step| _ = self.ledger.fetch_and_execute(&step.proposal, &step.batches));
            return Err(flaw);
        }
        self.loose.truncate(kept);
        self.loose.extend_from_slice(&commit.steps);
        if let Some(last) = commit.steps.iter().rposition(|step| !step.execution.headers.is_empty()) {
            let steps = self.loose.drain(..=kept + last).collect();
            self.ledger.commit(&Commit {
                epoch: commit.epoch,
                steps,
                certificate: commit.certificate.clone(),
            });
            self.anchor = commit.steps[last].proposal.anchor();
        }
        if commit.handoff().is_some() {
            (self.anchor, self.loose) = (self.epochs.current().origin(), Vec::new());
        }
        self.operations = operations;
        self.totals.certificates += 1;
        for header in commit.headers() {
            self.hashes.push(header.hash());
            self.totals.submissions += u64::from(header.entries);
            self.totals.transfers += u64::from(header.transfers);
            self.totals.largest_block = self.totals.largest_block.max(header.transfers);
        }
        Ok(())
    }

    /// The commit's proposals and the `sealed` header are certified.
    fn execute(&mut self, commit: &Commit, sealed: &Header, operations: &mut Operations) -> Result<(), Flaw> {
        let (mut newest, mut differing) = (self.newest().clone(), None);
        for step @ Step { proposal, batches, execution } in &commit.steps {
            // What was left out of the blocks is not certified, and in mended history is a peer's word.
            let again =
                self.ledger.fetch_and_execute(proposal, batches).expect("its names are all in memory");
            let own = Step { execution: again.into(), ..step.clone() };
            let blocks = own.blocks();
            blocks.iter().for_each(|block| operations.count(&block.entries));
            if own.execution.proposal != execution.proposal || step.blocks_if_whole() != Some(blocks) {
                differing.get_or_insert(proposal.sequence);
            }
            newest = own.execution.headers.last().cloned().unwrap_or(newest);
        }
        match differing {
            None => Ok(()),
            Some(_) if newest == *sealed => Err(Flaw::Altered),
            Some(sequence) => Err(Flaw::Diverged { epoch: commit.epoch, sequence }),
        }
    }
}

#[cfg(test)]
mod tests;
