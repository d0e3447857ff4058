//! Executes a chain again from its genesis or a snapshot, taking nothing on trust.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use switchyard_node::commits::{SignedCommit, Unsound};
use switchyard_node::test_keys::account_keys;
use switchyard_replica::{AnyLedger, Application, Base};
use switchyard_types::{
    Anchor, Commit, Digest, Entry, EpochChain, EpochNumber, Genesis, Header, Height, Posting, ProofError,
    PublicKey, Sequence, Step, encode,
};

use super::money::Money;
use super::scratch::Scratch;
use crate::Operations;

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

impl Totals {
    pub fn add(&mut self, more: Self) {
        self.transfers += more.transfers;
        self.submissions += more.submissions;
        self.certificates += more.certificates;
        self.largest_block = self.largest_block.max(more.largest_block);
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { transfers, largest_block, certificates, .. } = self;
        write!(out, "{transfers} transfers (at most {largest_block} in a block), {certificates} certificates")
    }
}

/// A commit with the operations in each of the blocks that it claims. Any thread can count those.
pub struct Counted {
    commit: Commit,
    operations: BTreeMap<Height, Operations>,
}

impl Counted {
    pub fn nothing(SignedCommit(commit): SignedCommit) -> Self {
        Self { commit, operations: BTreeMap::new() }
    }
}

impl From<SignedCommit> for Counted {
    fn from(SignedCommit(commit): SignedCommit) -> Self {
        let mut operations = BTreeMap::<_, Operations>::new();
        for block in commit.steps.iter().filter_map(Step::blocks_if_whole).flatten() {
            operations
                .entry(block.header.height)
                .insert_entry(Operations::default())
                .get_mut()
                .count(&block.entries);
        }
        Self { commit, operations }
    }
}

pub struct Auditor {
    ledger: AnyLedger,
    pub epochs: EpochChain,
    /// The proposal that made the newest block.
    anchor: Anchor,
    /// The steps after it, which are executed and not committed. With no block to pin, they may be of a chain that was
    /// given up, so another validator's can replace them.
    loose: Vec<Step>,
    scratch: Arc<Scratch>,
    /// The names stay in memory from the first failure to write them.
    has_scratch_failed: bool,
    /// The headers that will be asked for. No other is kept.
    watched: BTreeMap<Height, Option<Header>>,
    /// The blocks that the totals, the operations and the money cover.
    pub counted: RangeInclusive<Height>,
    /// What the blocks after those have done. The ledger moves by whole commits.
    beyond: Vec<Posting>,
    pub totals: Totals,
    pub operations: Operations,
    /// The hashes of blocks that are known to be canonical. A chain that was given up, or that retired keys have made, passes
    /// every other check.
    pins: BTreeMap<Height, Digest>,
    /// The hashes of blocks that recoveries have built on, and that therefore need no certificate.
    pub bases: Vec<Digest>,
}

impl Auditor {
    /// `genesis` must have passed its check.
    pub fn new<'a>(
        genesis: &Genesis,
        scratch: Arc<Scratch>,
        canonical: impl Iterator<Item = &'a Header>,
    ) -> Self {
        let protocols = switchyard_modules::models();
        let derived = genesis.test_accounts(genesis.test.into_iter().flat_map(account_keys).map(PublicKey));
        let ledger = AnyLedger::new(genesis, genesis.accounts.iter().copied().chain(derived), &protocols);
        Self::resume(Base::genesis(genesis), scratch.names.lend_to(ledger), scratch, canonical)
    }

    /// `ledger` is at `base`, and has its names in `scratch`.
    pub fn resume<'a>(
        base: Base,
        ledger: AnyLedger,
        scratch: Arc<Scratch>,
        canonical: impl Iterator<Item = &'a Header>,
    ) -> Self {
        Self {
            ledger,
            epochs: base.epochs,
            anchor: base.tip.anchor,
            loose: Vec::new(),
            scratch,
            has_scratch_failed: false,
            watched: [(base.tip.header.height, Some(base.tip.header))].into(),
            counted: Height(0)..=Height(u64::MAX),
            beyond: Vec::new(),
            totals: Totals::default(),
            operations: Operations::default(),
            pins: canonical.map(|header| (header.height, header.hash())).collect(),
            bases: Vec::new(),
        }
    }

    pub fn watch(&mut self, heights: impl IntoIterator<Item = Height>) {
        heights.into_iter().for_each(|height| _ = self.watched.entry(height).or_default());
    }

    /// None unless it is the newest, or has been watched for and reached.
    pub fn header(&self, height: Height) -> Option<&Header> {
        Some(self.newest())
            .filter(|newest| newest.height == height)
            .or_else(|| self.watched.get(&height)?.as_ref())
    }

    pub fn into_ledger(self) -> AnyLedger {
        self.ledger
    }

    pub fn newest(&self) -> &Header {
        self.ledger.certified()
    }

    pub fn money(&self) -> Vec<Money> {
        Money::count(&self.ledger, &self.beyond)
    }

    /// After a flaw it goes on from the same place, with another validator's commits. Those may end elsewhere, so the
    /// steps that have been applied are passed over.
    pub fn apply(&mut self, Counted { mut commit, operations }: Counted) -> Result<(), Flaw> {
        let place = (self.epochs.current().config.number, self.anchor.sequence);
        commit.steps.retain(|step| (commit.epoch, step.proposal.sequence) > place);
        let Some(first) = commit.steps.first() else { return Ok(()) };
        let kept = (first.proposal.sequence.0.saturating_sub(place.1.next().0)) as usize;
        if commit.epoch != place.0 || kept > self.loose.len() {
            return Err(Flaw::Gap);
        }
        let start = self.loose[..kept].last().map_or(self.anchor.clone(), |step| step.proposal.anchor());
        if !first.follows(&start) {
            return Err(Unsound::BrokenChain.into());
        }
        let is_other =
            |header: &&Header| self.pins.get(&header.height).is_some_and(|pin| *pin != header.hash());
        if let Some(other) = commit.headers().find(is_other) {
            return Err(Flaw::OtherChain(other.height));
        }
        let sealed = commit.headers().next_back().unwrap_or(self.ledger.certified()).clone();
        if commit.headers().next().is_none() || !self.bases.contains(&sealed.hash()) {
            self.epochs.current().check_certificate(&sealed, &commit.certificate)?;
        }
        let executed = self.execute(&commit, &sealed).and_then(|()| {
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
        self.has_scratch_failed =
            self.has_scratch_failed || self.scratch.names.relieve(&self.ledger).is_err();
        self.count(&commit, &operations);
        Ok(())
    }

    fn count(&mut self, commit: &Commit, operations: &BTreeMap<Height, Operations>) {
        let last = commit.headers().next_back().map_or(self.newest().height.next(), |last| last.height);
        self.totals.certificates += u64::from(self.counted.contains(&last));
        for header in commit.headers().filter(|header| self.counted.contains(&header.height)) {
            let (transfers, submissions) = (header.transfers.into(), header.entries.into());
            self.totals.add(Totals {
                transfers,
                submissions,
                certificates: 0,
                largest_block: header.transfers,
            });
            operations.get(&header.height).into_iter().for_each(|more| self.operations.add(more));
        }
        if last > *self.counted.end() {
            let blocks = commit.steps.iter().filter_map(Step::blocks_if_whole).flatten();
            let later = blocks.filter(|block| block.header.height > *self.counted.end());
            for Entry { submission, outcomes, .. } in later.flat_map(|block| block.entries) {
                let lines = submission.content.lines().zip(outcomes);
                self.beyond.extend(lines.flat_map(|(line, outcome)| line.postings(outcome)));
            }
        }
    }

    /// The commit's proposals and the `sealed` header are certified.
    fn execute(&mut self, commit: &Commit, sealed: &Header) -> Result<(), Flaw> {
        let (mut newest, mut differing) = (self.newest().clone(), None);
        for step @ Step { proposal, batches, execution } in &commit.steps {
            // What was left out of the blocks is not certified, and in mended history is a peer's word.
            let again =
                self.ledger.fetch_and_execute(proposal, batches).expect("the temporary folder can be read");
            let own = Step { execution: again.into(), ..step.clone() };
            let is_same = encode(&own.execution) == encode(execution)
                || own.execution.proposal == execution.proposal
                    && step.blocks_if_whole() == Some(own.blocks());
            if !is_same {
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
