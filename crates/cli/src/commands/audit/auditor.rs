//! Executes a chain again from its genesis, taking nothing on trust.

use switchyard_harness::testnet::account_keys;
use switchyard_ledger::Ledger;
use switchyard_types::*;

#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("a commit cannot be decoded")]
    Malformed,
    #[error("a submission is malformed, or its signature is wrong")]
    BadSubmission,
    #[error("a proposal does not follow the one before it, or does not name its batches")]
    BrokenChain,
    #[error("executing proposal {sequence} of epoch {epoch} gives other blocks, outcomes or roots")]
    Diverged { epoch: EpochNumber, sequence: Sequence },
    #[error("a certificate is wrong: {0}")]
    Certificate(#[from] ProofError),
}

/// A commit in which every submission's signature is good.
pub struct SignedCommit(Commit);

impl SignedCommit {
    /// The costly part of an audit, which needs no state and so runs on many threads.
    pub fn check(network: &NetworkId, encoded: &[u8]) -> Result<Self, Flaw> {
        let commit: Commit = borsh::from_slice(encoded).map_err(|_| Flaw::Malformed)?;
        let batches: Vec<_> = commit.steps.iter().flat_map(|step| step.batches.clone()).collect();
        let signed = Batch::check_all(network, &batches).iter().all(Option::is_some);
        signed.then_some(Self(commit)).ok_or(Flaw::BadSubmission)
    }
}

#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Totals {
    pub transfers: u64,
    pub submissions: u64,
    pub certificates: u64,
    pub largest_block: u32,
}

pub struct Auditor {
    ledger: Ledger,
    pub epochs: EpochChain,
    /// The newest proposal.
    anchor: Anchor,
    /// Of every block so far, by height.
    pub hashes: Vec<Digest>,
    pub totals: Totals,
}

impl Auditor {
    /// `genesis` must have passed its check.
    pub fn new(genesis: &Genesis) -> Self {
        let (protocols, committee) = (crate::protocols::all(), genesis.committee());
        let derived = genesis.test.into_iter().flat_map(|test| {
            (0..)
                .zip(account_keys(test))
                .map(move |(id, key)| test.account(committee, AccountId(id), PublicKey(key)))
        });
        let ledger = Ledger::new(genesis, genesis.accounts.iter().copied().chain(derived), &protocols);
        let epochs = EpochChain::new(genesis);
        let (anchor, hashes) = (epochs.current().origin(), vec![genesis.header().hash()]);
        Self { ledger, epochs, anchor, hashes, totals: Totals::default() }
    }

    pub fn newest(&self) -> &Header {
        self.ledger.certified()
    }

    /// After a flaw, only [`Self::newest`] and the totals can be relied on.
    pub fn apply(&mut self, SignedCommit(commit): SignedCommit) -> Result<(), Flaw> {
        if commit.epoch != self.epochs.current().config.number || commit.steps.is_empty() {
            return Err(Flaw::BrokenChain);
        }
        commit.steps.iter().try_for_each(|step| self.execute(commit.epoch, step))?;
        if commit.certificate.statement.subject != self.anchor.id {
            return Err(Flaw::BrokenChain);
        }
        let sealed = commit.headers().next_back().unwrap_or(self.ledger.certified());
        self.epochs.current().check_certificate(sealed, &commit.certificate)?;
        if let Some(handoff) = commit.handoff() {
            self.epochs.extend(&handoff)?;
            self.anchor = self.epochs.current().origin();
        }
        self.ledger.commit(&commit);
        self.totals.certificates += 1;
        for header in commit.headers() {
            self.hashes.push(header.hash());
            self.totals.submissions += u64::from(header.entries);
            self.totals.transfers += u64::from(header.transfers);
            self.totals.largest_block = self.totals.largest_block.max(header.transfers);
        }
        Ok(())
    }

    fn execute(&mut self, epoch: EpochNumber, step: &Step) -> Result<(), Flaw> {
        let Step { proposal, batches, execution } = step;
        let named = proposal.batches.iter().map(|batch| batch.id);
        let follows = proposal.parent == self.anchor.id && proposal.sequence == self.anchor.sequence.next();
        if !follows || !named.eq(batches.iter().map(Batch::id)) {
            return Err(Flaw::BrokenChain);
        }
        // What was left out of the blocks is not certified, and in mended history is a peer's word.
        let own = Step { execution: self.ledger.execute(proposal, batches).into(), ..step.clone() };
        if own.execution.proposal != execution.proposal || step.blocks_if_whole() != Some(own.blocks()) {
            return Err(Flaw::Diverged { epoch, sequence: proposal.sequence });
        }
        self.anchor = proposal.anchor();
        Ok(())
    }
}
