//! The file `epochs` is never behind a vote.

use switchyard_replica::{AnyLedger, Application, Disks, MemoryDisk, Replica, Settings, StoreError};
use switchyard_store::{Disk, File};
use switchyard_types::limits::OPENED_AT_ONCE_MAX;
use switchyard_types::{
    AccountId, Action, BatchRef, Certificate, Claim, Commit, Content, CurrencyId, Fate, FaultModel,
    MemberOrder, Proposal, ProposalContent, Round, SEAL, Sequence, Slot, Statement, Step, Submission,
    SubmissionId, TestKey, TestNetwork, Timestamp, Transfer,
};

use super::*;
use crate::{Config, Listen};

const KEYS: TestNetwork = TestNetwork::new(1, 1, 0);

/// Takes its time to replace a file.
struct Slow(MemoryDisk);

impl Disk for Slow {
    fn list(&self) -> Result<Vec<String>, StoreError> {
        self.0.list()
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>, StoreError> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>, StoreError> {
        self.0.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), StoreError> {
        std::thread::sleep(Duration::from_millis(200));
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.0.remove(name)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.0.sync()
    }
}

fn genesis() -> Arc<Genesis> {
    KEYS.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0)).into()
}

/// Starts workers that are to remember an epoch on `disk`. The function waits for their next answer.
fn start_in_a_new_epoch(disk: &MemoryDisk) -> (Workers, impl FnMut() -> NodeEvent + use<>) {
    let (workers, _, answer) = start_with_reader(disk);
    (workers, answer)
}

fn start_with_reader(disk: &MemoryDisk) -> (Workers, Reader, impl FnMut() -> NodeEvent + use<>) {
    let (genesis, disks) = (genesis(), Disks::memory(&MemoryDisk::new(), &MemoryDisk::new()));
    let accounts = || genesis.account(AccountId(0)).into_iter();
    let Replica { executor, writer, reader, chores, recovered } = switchyard_replica::open(
        &disks,
        &genesis,
        accounts,
        &switchyard_modules::models(),
        Settings::default(),
    )
    .unwrap();
    let memory =
        Memory::open(&Disks { mark: Arc::new(Slow(disk.clone())), ..disks }, &genesis).unwrap().into();
    let (mut poll, address) = (mio::Poll::new().unwrap(), "127.0.0.1:0".parse().unwrap());
    let mailbox = Mailbox::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap().into());
    let listen = Listen { peer: address, api: address, http: address };
    let monitor =
        Monitor::new(&Config::new(ValidatorId(0), "genesis.json".into(), Vec::new(), listen), &genesis);
    let storage = Storage { executor, writer, reader: reader.clone(), chores, memory };
    let workers = Workers::start(&genesis, 1, storage, mailbox.clone(), monitor.into()).unwrap();
    workers.remember(recovered.epochs);
    let mut events = Vec::new();
    let answer = move || {
        while events.is_empty() {
            poll.poll(&mut mio::Events::with_capacity(1), None).unwrap();
            mailbox.collect(&mut events);
        }
        events.remove(0)
    };
    (workers, reader, answer)
}

/// Has the workers write what a vote would wait for, and returns their first answer.
fn vote_in_a_new_epoch(disk: &MemoryDisk) -> NodeEvent {
    let (workers, mut answer) = start_in_a_new_epoch(disk);
    workers.write(Vec::new(), Some(1));
    answer()
}

fn opening_in_bulk() -> LedgerJob {
    let (genesis, member) = (genesis(), ValidatorId(0));
    let (epoch, key) = (EpochChain::new(&genesis).current().clone(), KEYS.key(TestKey::Operator(member)));
    let order = MemberOrder::OpenAccounts {
        key: key.public_key(),
        currency: CurrencyId(0),
        count: OPENED_AT_ONCE_MAX,
    };
    let (id, action) = (SubmissionId::new(genesis.time, &[0; 10]), Action::Member { member, order });
    let order = Submission::sign(
        &genesis.id(),
        &key,
        Content { id, terms: epoch.config.terms(), name: None, action },
    );
    let batch = Batch::of(&[order]).unwrap();
    let proposal = Proposal::new(ProposalContent {
        parent: epoch.id,
        sequence: Sequence(1),
        round: Round(0),
        proposer: member,
        time: genesis.time,
        memo: Vec::new(),
        batches: vec![BatchRef { id: batch.id(), source: member }],
    });
    LedgerJob::Execute { proposal, batches: vec![batch] }
}

#[test]
fn no_seal_leaves_before_the_accounts_of_its_block_are_noted_beside_the_mark() {
    let disk = MemoryDisk::new();
    let (workers, mut answer) = start_in_a_new_epoch(&disk);
    workers.write(Vec::new(), Some(1));
    assert!(matches!(answer(), NodeEvent::Input(Input::Durable { ticket: 1 })));
    workers.run(opening_in_bulk());
    assert!(matches!(answer(), NodeEvent::Input(Input::Executed(_))));
    workers.write(Vec::new(), Some(2));
    assert!(matches!(answer(), NodeEvent::Input(Input::Durable { ticket: 2 })));
    disk.crash(None);
    assert!(
        Memory::open(&Disks::memory(&MemoryDisk::new(), &disk), &genesis()).unwrap().accounts()
            > OPENED_AT_ONCE_MAX
    );
}

#[test]
fn small_and_large_proposals_and_their_commits_pass_the_stages_in_order() {
    let (genesis, (workers, mut answer)) = (genesis(), start_in_a_new_epoch(&MemoryDisk::new()));
    let epoch = EpochChain::new(&genesis).current().clone();
    let (key, mut parent) = (KEYS.key(TestKey::Account(AccountId(0))), epoch.origin());
    let mut ledger = AnyLedger::new(&genesis, genesis.account(AccountId(0)).into_iter(), &[]);
    let mut expected = Vec::new();
    for number in 0..60 {
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(0), amount: 1, reference: "a reference".into() };
        let action = Action::Transfers(vec![transfer; if number % 5 < 2 { 2000 } else { 1 }]);
        let content = Content {
            id: SubmissionId::new(genesis.time, &[number; 10]),
            terms: epoch.config.terms(),
            name: None,
            action,
        };
        let batches = vec![Batch::of(&[Submission::sign(&genesis.id(), &key, content)]).unwrap()];
        let proposal = Proposal::new(ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: genesis.time,
            memo: Vec::new(),
            batches: vec![BatchRef { id: batches[0].id(), source: ValidatorId(0) }],
        });
        parent = proposal.anchor();
        let execution = Arc::new(ledger.fetch_and_execute(&proposal, &batches).unwrap());
        expected.push(Step { proposal, batches, execution });
    }
    for step in &expected {
        workers.run(LedgerJob::Execute { proposal: step.proposal.clone(), batches: step.batches.clone() });
        let slot = Slot { kind: SEAL, round: Round(0), sequence: step.proposal.sequence };
        let statement = Statement { slot, subject: step.proposal.id(), claim: Claim::None };
        let certificate = Certificate { statement, signatures: Vec::new() };
        workers.run(LedgerJob::Commit(
            Commit { epoch: epoch.config.number, steps: vec![step.clone()], certificate }.into(),
        ));
    }
    for step in expected {
        assert_eq!(step.execution.fates, [Fate::Included]);
        assert!(matches!(answer(), NodeEvent::Input(Input::Executed(its)) if its == step.execution));
    }
}

#[test]
fn a_backlog_of_large_proposals_is_decoded_only_as_far_as_there_is_room() {
    let (genesis, (workers, reader, mut answer)) = (genesis(), start_with_reader(&MemoryDisk::new()));
    let epoch = EpochChain::new(&genesis).current().clone();
    let (key, mut parent) = (KEYS.key(TestKey::Account(AccountId(0))), epoch.origin());
    let batch = |id: [u8; 2]| {
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(0), amount: 1, reference: "a reference".into() };
        let (id, terms) =
            (SubmissionId::new(genesis.time, &id.repeat(5).try_into().unwrap()), epoch.config.terms());
        let content = Content { id, terms, name: None, action: Action::Transfers(vec![transfer; 2000]) };
        Batch::of(&[Submission::sign(&genesis.id(), &key, content)]).unwrap()
    };
    let count = (room::ROOM_BYTES * 2 / 5 / batch([0; 2]).bytes().len()) as u8;
    let (stalled, mut bytes) = (reader.ledger().write(), 0);
    for number in 0..6 {
        let batches = Vec::from_iter((0..count).map(|place| batch([number, place])));
        let proposal = Proposal::new(ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: genesis.time,
            memo: Vec::new(),
            batches: batches.iter().map(|its| BatchRef { id: its.id(), source: ValidatorId(0) }).collect(),
        });
        (parent, bytes) = (proposal.anchor(), proposal.batch_bytes());
        workers.run(LedgerJob::Execute { proposal, batches });
    }
    while !workers.ledger.room.occupancy().is_awaited {
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(workers.ledger.room.occupancy().bytes, 2 * bytes);
    drop(stalled);
    (0..6).for_each(|_| assert!(matches!(answer(), NodeEvent::Input(Input::Executed(_)))));
}

#[test]
fn no_vote_leaves_before_its_epoch_is_noted_beside_the_mark() {
    let disk = MemoryDisk::new();
    assert!(matches!(vote_in_a_new_epoch(&disk), NodeEvent::Input(Input::Durable { ticket: 1 })));
    disk.crash(None);
    assert!(Memory::open(&Disks::memory(&MemoryDisk::new(), &disk), &genesis()).unwrap().epochs().is_some());
}

#[test]
fn a_file_that_cannot_be_replaced_is_kept_and_no_vote_leaves() {
    let disk = MemoryDisk::new();
    disk.create("epochs").and_then(|_| disk.sync()).unwrap();
    disk.set_capacity(Some(0));
    assert!(matches!(vote_in_a_new_epoch(&disk), NodeEvent::Failed(_)));
    disk.crash(None);
    assert!(disk.open("epochs").unwrap().is_some());
}

#[test]
fn a_validator_stops_if_it_can_neither_replace_nor_remove_the_file() {
    let disk = MemoryDisk::new();
    disk.fail_after(Some(0));
    assert!(matches!(vote_in_a_new_epoch(&disk), NodeEvent::Failed(_)));
}
