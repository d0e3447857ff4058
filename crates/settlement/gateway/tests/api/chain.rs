//! A chain whose proposals the test orders and certifies itself.

use std::sync::Arc;
use std::time::Duration;

use switchyard_engine::LedgerJob;
use switchyard_replica::{Disks, MemoryDisk, Replica, Settings};
use switchyard_types::*;

pub const TEST: TestNetwork = TestNetwork::new(7, 100, 1_000_000);
pub const START: Timestamp = Timestamp(1_800_000_000_000_000);
const PROTOCOLS: [(&str, FaultModel); 3] =
    [("raft", FaultModel::Crash), ("pbft", FaultModel::Byzantine), ("hotstuff", FaultModel::Byzantine)];

pub struct Chain {
    pub genesis: Arc<Genesis>,
    pub epochs: EpochChain,
    pub replica: Replica,
    pub now: Timestamp,
    /// Those that its proposals ask for.
    pub rules: Rules,
    anchor: Anchor,
    ids: u64,
}

pub fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

pub fn name(label: &str) -> Option<Name> {
    name_from(label, 0)
}

/// That of one payer's lines of a long job, from the offset `first` on.
pub fn name_from(label: &str, first: u32) -> Option<Name> {
    Some(Name {
        label: label.into(),
        cut: Cut::Offsets(vec![Offset { first, total: 100_000 }]),
        job: [0; 16],
    })
}

pub fn account_key(account: u32) -> SecretKey {
    TEST.key(TestKey::Account(AccountId(account)))
}

pub fn batch(submissions: &[Submission]) -> Batch {
    Batch::of(submissions).unwrap()
}

impl Chain {
    /// Four validators, on `raft`.
    pub fn new() -> Self {
        Self::with(Settings::default())
    }

    pub fn with(settings: Settings) -> Self {
        Self::since(START, settings)
    }

    pub fn since(start: Timestamp, settings: Settings) -> Self {
        Self::founded(TEST.genesis(Committee::new(4), "raft", FaultModel::Crash, start), settings)
    }

    pub fn founded(genesis: Genesis, settings: Settings) -> Self {
        let rules =
            if genesis.format_version() < FormatVersion::V3 { Rules::Revised } else { Rules::Version3 };
        let (start, genesis) = (genesis.time, Arc::new(genesis));
        let disks = Disks::memory(&MemoryDisk::new(), &MemoryDisk::new());
        switchyard_replica::set_up(&disks, &genesis).unwrap();
        let accounts = || (0..TEST.accounts).map(|account| genesis.account(AccountId(account)).unwrap());
        let replica = switchyard_replica::open(&disks, &genesis, accounts, &PROTOCOLS, settings);
        let epochs = EpochChain::new(&genesis);
        Self {
            anchor: epochs.current().origin(),
            genesis,
            epochs,
            replica: replica.unwrap(),
            now: start,
            rules,
            ids: 0,
        }
    }

    pub fn tip(&self) -> Header {
        self.replica.reader.history().tip()
    }

    pub fn content(&mut self, name: Option<Name>, action: Action) -> Content {
        self.ids += 1;
        let random = u128::from(self.ids).to_be_bytes()[6..].try_into().unwrap();
        Content {
            id: SubmissionId::new(self.now, &random),
            terms: self.epochs.current().config.terms(),
            name,
            action,
        }
    }

    pub fn sign(&self, key: &SecretKey, content: Content) -> Submission {
        Submission::sign(&self.genesis.id(), key, content)
    }

    /// Signs a payment again under other terms, with the same id.
    pub fn under(&self, terms: Terms, payment: &Submission) -> Submission {
        let Scope::Account(payer) = payment.content.scope() else { panic!("it is a member's order") };
        self.sign(&account_key(payer.0), Content { terms, ..payment.content.clone() })
    }

    /// Signed by the key of its first actor.
    pub fn act(&mut self, name: Option<Name>, action: Action) -> Submission {
        let Scope::Account(actor) = action.scope() else { panic!("it is a member's order") };
        let content = self.content(name, action);
        self.sign(&account_key(actor.0), content)
    }

    pub fn pay_all(&mut self, name: Option<Name>, transfers: Vec<Transfer>) -> Submission {
        self.act(name, Action::Transfers(transfers))
    }

    pub fn pay(&mut self, from: u32, to: u32, amount: u64) -> Submission {
        self.pay_all(None, vec![transfer(from, to, amount)])
    }

    pub fn order(&mut self, order: MemberOrder) -> Submission {
        let content = self.content(None, Action::Member { member: ValidatorId(0), order });
        self.sign(&TEST.key(TestKey::Operator(ValidatorId(0))), content)
    }

    /// An approved switch. If it is ordered next, the block after its own ends the epoch.
    pub fn switch(&mut self, protocol: &str) -> Submission {
        let (tip, network) = (self.tip(), self.genesis.id());
        let model = PROTOCOLS.iter().find(|known| known.0 == protocol).unwrap().1;
        let switch = Switch { protocol: protocol.into(), model, height: Height(tip.height.0 + 3) };
        let motion = Motion { number: tip.motions, switch, cancel: false };
        let approve = |member| {
            (member, motion.approve(Generation::first(&network), &TEST.key(TestKey::Operator(member))))
        };
        let approvals = self.genesis.committee().validators().map(approve).collect();
        self.order(MemberOrder::Switch(Box::new(ApprovedMotion { motion, approvals })))
    }

    /// One proposal for each list of batches, under one certificate.
    pub fn commit(&mut self, proposals: Vec<Vec<Batch>>) -> Arc<Commit> {
        let steps = proposals.into_iter().map(|batches| self.execute(batches)).collect();
        self.seal(steps)
    }

    /// A recovery that keeps every block of this chain, and gives up the `superseded` generations of others.
    pub fn recover(&mut self, superseded: &[Generation]) -> Arc<Commit> {
        let mut decision = self.draft();
        decision.accepts_loss = !superseded.is_empty();
        decision.undone.generations = superseded.iter().map(Generation::mark).collect();
        self.carry_out(&decision)
    }

    /// A decision that builds on the newest block.
    pub fn draft(&self) -> Decision {
        let (tip, Anchor { id: proposal, sequence, .. }) = (self.tip(), self.anchor.clone());
        let base = Frontier { round: Round(0), sequence, proposal, height: tip.height, block: tip.hash() };
        Decision::on(self.epochs.current(), base)
    }

    pub fn carry_out(&mut self, decision: &Decision) -> Arc<Commit> {
        let step = self.run(decision.proposal(), Vec::new());
        self.seal(vec![step])
    }

    fn seal(&mut self, steps: Vec<Step>) -> Arc<Commit> {
        let epoch = self.epochs.current().clone();
        let newest = steps.iter().flat_map(|step| &step.execution.headers).next_back().cloned();
        let slot = Slot { kind: SEAL, round: self.anchor.round, sequence: self.anchor.sequence };
        let claim = epoch.claim_of(&newest.unwrap_or_else(|| self.tip()));
        let statement = Statement { slot, subject: self.anchor.id, claim };
        let certificate = certify(&epoch, statement, epoch.signers_needed(&statement));
        let commit = Arc::new(Commit { epoch: epoch.config.number, steps, certificate });
        self.replica.executor.run(LedgerJob::Commit(commit.clone()));
        self.write(Record::Commit(commit.clone()));
        if let Some(handoff) = commit.handoff() {
            self.epochs.extend(&handoff).unwrap();
            self.anchor = self.epochs.current().origin();
        }
        commit
    }

    /// The proposal stays uncommitted.
    pub fn execute(&mut self, batches: Vec<Batch>) -> Step {
        self.now = self.now + Duration::from_millis(10);
        let proposal = Proposal::under(
            self.rules,
            ProposalContent {
                parent: self.anchor.id,
                sequence: self.anchor.sequence.next(),
                round: Round(0),
                proposer: ValidatorId(0),
                time: self.now,
                memo: Vec::new(),
                batches: batches
                    .iter()
                    .map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) })
                    .collect(),
            },
        );
        self.run(proposal, batches)
    }

    fn run(&mut self, proposal: Proposal, batches: Vec<Batch>) -> Step {
        self.anchor = proposal.anchor();
        let epoch = self.epochs.current().config.number;
        self.write(Record::Proposal { epoch, proposal: proposal.clone(), batches: batches.clone() });
        let job = LedgerJob::Execute { proposal: proposal.clone(), batches: batches.clone() };
        let execution = self.replica.executor.run(job).unwrap();
        self.write(Record::Execution(execution.clone()));
        Step { proposal, batches, execution }
    }

    fn write(&mut self, record: Record) {
        self.replica.writer.append(&[record], Some(1)).unwrap();
        self.replica.writer.finish().unwrap();
    }
}

pub fn certify(epoch: &Signers, statement: Statement, signers: usize) -> Certificate {
    let seal =
        |signer| (signer, epoch.sign(signer, &TEST.key(TestKey::Validator(signer)), statement).signature);
    Certificate { statement, signatures: epoch.committee().validators().take(signers).map(seal).collect() }
}
