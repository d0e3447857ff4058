//! Watches everything that validators send, save and commit, and holds it against the promises.

mod books;
mod chain;
mod memory;
mod money;
mod saved;
mod violation;

use std::collections::{BTreeMap, HashMap};

pub use books::Books;
pub use chain::Chain;
pub use memory::PEER_MESSAGES_BYTES_MAX;
pub(crate) use memory::check_buffers;
pub use money::Funds;
pub(crate) use saved::Saved;
use switchyard_engine::wire::Message;
use switchyard_types::{
    Account, Certificate, Claim, Commit, EpochNumber, FaultModel, FormatVersion, Genesis, ProofError,
    ProposalId, Quorum, Record, SEAL, Slot, Statement, ValidatorId, ValidatorSet, Vote,
};
pub use violation::Violation;

pub struct Witness {
    pub chain: Chain,
    pub books: Books,
    /// Validators of whom nothing is expected.
    pub faulty: ValidatorSet,
    /// False for a run that loses more disks than the protocol can spare, and so has no room for a liar as well.
    pub presumes_liars: bool,
    /// What each honest validator has let out.
    signed: BTreeMap<(EpochNumber, ValidatorId, Slot), Vote>,
    sealers: HashMap<(EpochNumber, Statement), ValidatorSet>,
    /// Who has had each proposal's execution on disk.
    holders: BTreeMap<ProposalId, ValidatorSet>,
}

impl Witness {
    pub fn new(genesis: &Genesis, accounts: &[Account]) -> Self {
        Self {
            chain: Chain::new(genesis),
            books: Books::new(genesis, accounts),
            faulty: ValidatorSet::default(),
            presumes_liars: true,
            signed: BTreeMap::new(),
            sealers: HashMap::new(),
            holders: BTreeMap::new(),
        }
    }

    pub(crate) fn saw_durable(&mut self, validator: ValidatorId, record: &Record) {
        match record {
            Record::Proposal { proposal, .. } => self.chain.note_proposal(proposal),
            Record::Execution(execution) => {
                self.holders.entry(execution.proposal).or_default().insert(validator);
            }
            _ => {}
        }
    }

    pub(crate) fn saw_sent(
        &mut self,
        sender: ValidatorId,
        saved: &Saved,
        message: &Message,
    ) -> Result<(), Violation> {
        match message {
            &Message::Vote { epoch, statement, signature, .. } => {
                self.saw_vote(epoch, Vote { statement, signer: sender, signature }, saved)
            }
            Message::Note { epoch, note, .. } => {
                let in_quorums = note.quorums.iter().flat_map(votes_of);
                let mut own =
                    note.votes.iter().copied().chain(in_quorums).filter(|vote| vote.signer == sender);
                own.try_for_each(|vote| self.saw_vote(*epoch, vote, saved))
            }
            Message::Quorum { epoch, quorum } => votes_of(quorum)
                .filter(|vote| vote.signer == sender)
                .try_for_each(|vote| self.saw_vote(*epoch, vote, saved)),
            _ => Ok(()),
        }
    }

    /// Any validator's commit counts as an acknowledgement to clients.
    pub(crate) fn saw_commit(
        &mut self,
        validator: ValidatorId,
        saved: &Saved,
        commit: &Commit,
    ) -> Result<(), Violation> {
        let Commit { epoch, steps, certificate } = commit;
        for own in votes_of(certificate).filter(|vote| vote.signer == validator) {
            self.saw_vote(*epoch, own, saved)?;
        }
        self.check_certificate(*epoch, certificate)?;
        self.check_durable(*epoch, &certificate.statement)?;
        steps.iter().for_each(|step| self.chain.note_proposal(&step.proposal));
        self.chain.finalise(*epoch, &certificate.statement)?;
        for step in steps {
            for (part, header) in step.execution.headers.iter().enumerate() {
                if self.chain.add(header)? {
                    self.books.apply(&step.blocks()[part])?;
                }
            }
        }
        match commit.handoff().filter(|_| *epoch == self.chain.epochs().current().config.number) {
            Some(handoff) => self.chain.hand_off(&handoff),
            None => Ok(()),
        }
    }

    fn saw_vote(&mut self, epoch: EpochNumber, vote: Vote, saved: &Saved) -> Result<(), Violation> {
        let Vote { statement, signer, .. } = vote;
        if self.faulty.contains(signer) {
            return Ok(());
        }
        if !self.members_of(epoch).contains(signer) {
            return Err(Violation::BadCertificate { epoch, error: ProofError::UnknownSigner { signer } });
        }
        match self.signed.insert((epoch, signer, statement.slot), vote) {
            Some(first) if first.statement == statement => return Ok(()),
            Some(first) => {
                return Err(Violation::SignedTwice {
                    epoch,
                    first: first.statement.into(),
                    second: statement.into(),
                });
            }
            None => saved.check_vote(epoch, &statement)?,
        }
        if statement.slot.kind == SEAL { self.saw_seal(epoch, signer, &statement) } else { Ok(()) }
    }

    /// Counts as many liars as a Byzantine epoch allows, whether or not this run has them: they could add
    /// their seals at any later time, even to a crash epoch's.
    fn saw_seal(
        &mut self,
        epoch: EpochNumber,
        signer: ValidatorId,
        seal: &Statement,
    ) -> Result<(), Violation> {
        if self.chain.epochs().signers(epoch).is_ok_and(|its| its.model == FaultModel::Byzantine) {
            self.chain.seal(epoch, seal)?;
        }
        let needed = self.signers_needed(epoch, seal);
        let sealers = self.sealers.entry((epoch, *seal)).or_default();
        sealers.insert(signer);
        let honest = sealers.iter().filter(|&sealer| !self.faulty.contains(sealer)).count();
        let liars = if self.presumes_liars { liars_max(self.members_of(epoch).len()) } else { 0 };
        if honest + liars >= needed { self.chain.finalise(epoch, seal) } else { Ok(()) }
    }

    fn check_certificate(&self, epoch: EpochNumber, certificate: &Certificate) -> Result<(), Violation> {
        let bad = |error| Violation::BadCertificate { epoch, error };
        let found = votes_of(certificate).map(|vote| vote.signer).collect::<ValidatorSet>().len();
        let needed = self.signers_needed(epoch, &certificate.statement);
        if found < needed {
            return Err(bad(ProofError::TooFewSigners { found, needed }));
        }
        let seen = |vote: &Vote| self.signed.get(&(epoch, vote.signer, vote.statement.slot)) == Some(vote);
        let unseen = votes_of(certificate).filter(|vote| !seen(vote)).collect();
        self.chain.epochs().signers(epoch).and_then(|epoch| epoch.check_votes(unseen)).map(drop).map_err(bad)
    }

    fn check_durable(&self, epoch: EpochNumber, seal: &Statement) -> Result<(), Violation> {
        let holders = self.holders.get(&seal.subject).copied().unwrap_or_default();
        let holders = self
            .members_of(epoch)
            .iter()
            .filter(|&its| holders.contains(its) || self.faulty.contains(its))
            .count();
        let needed = self.signers_needed(epoch, seal);
        if holders < needed {
            return Err(Violation::CommittedBeforeDurable { proposal: seal.subject, holders, needed });
        }
        Ok(())
    }

    /// The arithmetic is done afresh here, so that a mistake in the production code's shows.
    fn signers_needed(&self, epoch: EpochNumber, seal: &Statement) -> usize {
        let all = self.members_of(epoch).len();
        let epoch =
            self.chain.epochs().signers(epoch).expect("an epoch starts only after its handoff is committed");
        let ends_in_byzantine = matches!(seal.claim, Claim::Block { needs: FaultModel::Byzantine, .. });
        if ends_in_byzantine && epoch.model == FaultModel::Crash && epoch.version >= FormatVersion::V2 {
            let majority = all / 2 + 1;
            return (all + liars_max(all) - majority + 1).max((all + liars_max(all)) / 2 + 1);
        }
        let byzantine = ends_in_byzantine || epoch.model == FaultModel::Byzantine;
        (all + if byzantine { liars_max(all) } else { 0 }) / 2 + 1
    }

    fn members_of(&self, epoch: EpochNumber) -> ValidatorSet {
        self.chain.epochs().signers(epoch).iter().flat_map(|its| its.committee().validators()).collect()
    }
}

fn liars_max(members: usize) -> usize {
    (members - 1) / 3
}

fn votes_of(quorum: &Quorum) -> impl Iterator<Item = Vote> {
    quorum.signatures.iter().map(|&(signer, signature)| Vote {
        statement: quorum.statement,
        signer,
        signature,
    })
}
