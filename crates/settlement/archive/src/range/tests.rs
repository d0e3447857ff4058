//! Archives whose every hash is right, as a forger would write them.

use std::sync::Arc;

use switchyard_replica::{AnyLedger, Application};
use switchyard_types::{
    AccountId, Action, Batch, BatchRef, Certificate, Committee, Content, EpochChain, EpochConfig,
    EpochNumber, FaultModel, Generation, Genesis, Handoffs, Outcome, Proposal, ProposalContent, ProposalId,
    Quorum, Round, SEAL, SecretKey, Sequence, Slot, Statement, Submission, SubmissionId, Terms, TestKey,
    TestNetwork, Timestamp, Transfer, ValidatorId,
};
use tempfile::TempDir;

use super::*;
use crate::Store;
use crate::format::{End, IndexEntry, Lineage, Object, Start};
use crate::shelf::Label;

mod lies;
mod rollbacks;

const TEST: TestNetwork = TestNetwork::new(1, 4, 100);

fn genesis() -> Genesis {
    TEST.genesis(Committee::new(1), "pbft", FaultModel::Byzantine, Timestamp(1_000_000))
}

fn seal(header: &Header, subject: ProposalId) -> Certificate {
    let (epochs, sealer) = (EpochChain::new(&genesis()), ValidatorId(0));
    let slot = Slot { kind: SEAL, round: Round(0), sequence: header.sequence };
    let statement = Statement { slot, subject, claim: epochs.current().claim_of(header) };
    let seal = epochs.current().sign(sealer, &TEST.key(TestKey::Validator(sealer)), statement);
    Quorum { statement, signatures: vec![(sealer, seal.signature)] }
}

/// One commit of one payment for each amount.
fn chain(amounts: &[u64]) -> Vec<Commit> {
    timed_chain(amounts, 0)
}

/// Each block comes so many `micros` after the genesis for each unit of its amount.
fn timed_chain(amounts: &[u64], micros: u64) -> Vec<Commit> {
    let genesis = genesis();
    let mut ledger = AnyLedger::new(&genesis, (0..).map_while(|id| genesis.account(AccountId(id))), &[]);
    let mut anchor = EpochChain::new(&genesis).current().origin();
    let commit = |&amount: &u64| {
        let content = Content {
            id: SubmissionId::new(genesis.time, &[amount as u8; 10]),
            terms: Terms::of(Generation(genesis.id())),
            name: None,
            action: Action::Transfers(vec![Transfer {
                from: AccountId(0),
                to: AccountId(1),
                amount,
                reference: String::new(),
            }]),
        };
        let batch =
            Batch::of(&[Submission::sign(&genesis.id(), &TEST.key(TestKey::Account(AccountId(0))), content)])
                .unwrap();
        let proposal = Proposal::new(ProposalContent {
            parent: anchor.id,
            sequence: anchor.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: Timestamp(genesis.time.0 + micros * amount),
            memo: Vec::new(),
            batches: vec![BatchRef { id: batch.id(), source: ValidatorId(0) }],
        });
        anchor = proposal.anchor();
        let batches = vec![batch];
        let execution = Arc::new(ledger.fetch_and_execute(&proposal, &batches).unwrap());
        let certificate = seal(&execution.headers[0], proposal.id());
        Commit { epoch: EpochNumber(1), steps: vec![Step { proposal, batches, execution }], certificate }
    };
    amounts.iter().map(commit).collect()
}

/// Under the name that an archiver would give it.
fn put(store: &Store, commits: &[Commit]) -> Object {
    let heights = Vec::from_iter(commits.iter().flat_map(Commit::headers).map(|header| header.height));
    store.write(&Label::stem(heights[0], heights[heights.len() - 1]), &commits).unwrap()
}

fn archive_of(commits: &[Commit]) -> (Archive, TempDir) {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let entry = IndexEntry {
        network: genesis().id(),
        handoffs: store
            .write("handoffs/1", &Lineage { handoffs: Handoffs::default(), decision: None })
            .unwrap(),
        commits: Some(put(&store, commits)),
        end: End::after(None, commits.last().unwrap()).unwrap(),
        ..crate::index::tests::entry(0, 0)
    };
    assert!(store.append(&entry).unwrap());
    (Archive::open(&store, &genesis()).unwrap().unwrap(), folder)
}

impl Archive {
    fn under(&self, known: &EpochChain) -> Result<Option<Self>, ArchiveError> {
        Self::open_under(&self.store, &genesis(), known)
    }
}

fn scan(archive: &Archive) -> Result<(), ArchiveError> {
    archive.scan(Height(1)..=archive.tip().height, |_, _| (), Ok)
}

#[test]
fn a_forged_range_is_named() {
    scan(&archive_of(&chain(&[1, 2, 3])).0).unwrap();
    let forgeries: [fn(&mut Vec<Commit>); 7] = [
        |commits| _ = commits.remove(0),
        |commits| _ = commits.remove(1),
        |commits| commits[1] = chain(&[1, 9]).remove(1),
        |commits| commits[1].steps[0].batches = chain(&[1, 9]).remove(1).steps.remove(0).batches,
        |commits| commits[1].certificate.signatures.clear(),
        |commits| commits[1].steps.clear(),
        |commits| Arc::make_mut(&mut commits[1].steps[0].execution).outcomes[0] = Outcome::InsufficientFunds,
    ];
    for forge in forgeries {
        let mut commits = chain(&[1, 2, 3]);
        forge(&mut commits);
        let (archive, _folder) = archive_of(&commits);
        let error = scan(&archive).unwrap_err();
        assert!(error.to_string().contains(&archive.index().unwrap().head.commits.unwrap().name), "{error}");
    }
}

#[test]
fn blocks_of_retired_keys_count_only_if_hashes_lead_on_to_the_checkpoint() {
    let (root, truth) = (EpochChain::new(&genesis()), chain(&[1, 2, 3]));
    let (ended, mut header) = (&root.current().config, truth[2].headers().next().unwrap().clone());
    let mut next = EpochConfig { number: EpochNumber(2), ..ended.clone() };
    next.validators[0] = SecretKey::from_seed(&[7; 32]).public_key();
    next.follow_by(ended, &header.parent, None);
    header.next_epoch = Some(next.into());
    let handoff = Handoff { certificate: seal(&header, Digest::ZERO), header };
    let checkpoint = EpochChain::from_checkpoint(&genesis(), &[handoff]).unwrap();

    let (forged, _folder) = archive_of(&chain(&[99]));
    scan(&forged).unwrap();
    let forged = forged.under(&checkpoint).unwrap().unwrap();
    assert!(scan(&forged).is_err() && forged.require_trusted(forged.tip()).is_err());
    for longer in [&[99, 2][..], &[99, 2, 3]] {
        assert!(archive_of(&chain(longer)).0.under(&checkpoint).unwrap().is_none());
    }
}

#[test]
fn a_block_under_another_proposal_than_its_own_lets_nothing_be_pruned() {
    let may_prune = |sequence| {
        let mut commits = chain(&[1, 2]);
        let header = &mut Arc::make_mut(&mut commits[1].steps[0].execution).headers[0];
        header.sequence = Sequence(sequence);
        let header = header.clone();
        commits[1].certificate = seal(&header, commits[1].steps[0].proposal.id());
        let own = commits[0].headers().next().unwrap();
        archive_of(&commits).0.require_past(Height(1), own, (&Default::default(), &genesis())).is_ok()
    };
    assert_eq!([2, 3].map(may_prune), [true, false]);
}
