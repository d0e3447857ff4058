//! A seeded certified chain, as the turns in which an engine would hand it to a replica. It has fillers,
//! abandoned forks, repeated batches, commits of several proposals, and many epochs.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_ledger::Replay;
use switchyard_replica::{AnyLedger, Application, Reader};
use switchyard_store::{Base, tip_after};
use switchyard_types::*;

pub const PROTOCOLS: &[(&str, FaultModel)] = &[("pbft", FaultModel::Byzantine)];
/// The accounts that pay and are paid.
pub const PAYERS: u32 = 8;

#[derive(Clone)]
pub enum Turn {
    /// Logged, executed and voted for.
    Vote {
        epoch: EpochNumber,
        step: Step,
        checkpoint: Checkpoint,
    },
    Commit(Arc<Commit>),
}

pub struct Chain {
    pub genesis: Genesis,
    pub accounts: Vec<Account>,
    pub turns: Vec<Turn>,
    pub commits: Vec<Arc<Commit>>,
    /// The payers, and the first two accounts to be opened, at each height.
    pub states: Vec<Vec<Option<Account>>>,
    pub epochs: EpochChain,
    pub tip: Tip,
    /// A peer that holds all of it, made when one is first needed.
    pub holder: OnceLock<Reader>,
    test: TestNetwork,
    ledger: AnyLedger,
    random: ChaCha8Rng,
    time: Timestamp,
    round: Round,
    /// How many named payments each batch has beside its others.
    names_per_batch: usize,
    names_used: u32,
    /// That of each named payment.
    amount: u64,
    has_rejoins: bool,
    has_further_payers: bool,
    rules: Rules,
    /// For the next batch.
    waiting: Vec<Submission>,
}

impl Chain {
    pub fn new(seed: u64, commits: usize) -> Self {
        Self::with_accounts(seed, commits, PAYERS)
    }

    pub fn with_accounts(seed: u64, commits: usize, count: u32) -> Self {
        Self::in_version(FormatVersion::NEWEST, seed, commits, count)
    }

    /// As release 0.7.0 made it.
    pub fn of_version_3(seed: u64, commits: usize) -> Self {
        Self::in_version(FormatVersion::V3, seed, commits, PAYERS)
    }

    /// As an earlier release made it. This release makes whatever follows.
    pub fn of_earlier_release(version: FormatVersion, seed: u64, commits: usize) -> Self {
        Self::of_release(Rules::Original, version, seed, commits)
    }

    pub fn of_release(rules: Rules, version: FormatVersion, seed: u64, commits: usize) -> Self {
        let chain = Self { rules, ..Self::in_version(version, seed, 0, PAYERS) };
        Self { rules: Rules::Version3, ..chain.continued(commits) }
    }

    /// As [`Self::of_earlier_release`], with named payments that have a further payer. They use the same names in two
    /// spells of so many `commits`, for other amounts, and over a week passes after each.
    pub fn with_forgotten_names(version: FormatVersion, commits: usize, names_per_batch: usize) -> Self {
        let mut chain = Self::in_version(version, 3, 0, 2 * PAYERS);
        (chain.rules, chain.names_per_batch, chain.has_further_payers) =
            (Rules::Original, names_per_batch, true);
        for _ in 0..2 {
            chain = chain.continued(commits);
            (chain.time, chain.names_used) = (chain.time + Duration::from_secs(8 * 24 * 3600), 0);
            chain.amount += 1;
        }
        chain.names_used = 1_000_000;
        Self { rules: Rules::Version3, names_per_batch: 0, ..chain.continued(commits / 3) }
    }

    /// Goes on until a block has included `action`.
    pub fn include(&mut self, key: TestKey, action: Action) -> Outcome {
        let (id, terms) = (SubmissionId::new(self.time, &[0; 10]), self.epochs.current().config.terms());
        let content = Content { id, terms, name: None, action };
        let submission = Submission::sign(self.epochs.network(), &self.test.key(key), content);
        let grow = |_| {
            self.waiting = vec![submission.clone()];
            self.grow();
            let blocks = self.commits.last().unwrap().steps.iter().flat_map(Step::blocks);
            blocks.flat_map(|block| block.entries).find(|entry| entry.submission == submission)
        };
        (0..100).find_map(grow).expect("no block includes it").outcomes[0]
    }

    fn in_version(version: FormatVersion, seed: u64, commits: usize, count: u32) -> Self {
        Self::founded(Committee::new(4), version, seed, count).continued(commits)
    }

    /// Its batches are nearly full.
    pub fn among(committee: Committee, commits: usize) -> Self {
        let chain = Self::founded(committee, FormatVersion::NEWEST, 7, PAYERS);
        Self { names_per_batch: 700, has_rejoins: false, ..chain }.continued(commits)
    }

    fn founded(committee: Committee, version: FormatVersion, seed: u64, count: u32) -> Self {
        let test = TestNetwork::new(seed, count, 1000);
        let genesis = test.genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
        let genesis = Genesis { version: version.0.into(), ..genesis };
        let payers: Vec<_> = (0..PAYERS).filter_map(|id| genesis.account(AccountId(id))).collect();
        let mut accounts: Vec<_> = payers.into_iter().cycle().take(count as usize).collect();
        // Further accounts only make snapshots large, so they must not be alike.
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for account in accounts.iter_mut().skip(2 * PAYERS as usize) {
            (account.key, account.balance) = (PublicKey(random.random()), random.random_range(..1 << 40));
        }
        let ledger = AnyLedger::new(&genesis, accounts.iter().copied(), PROTOCOLS);
        let (Base { epochs, tip }, random) = (Base::genesis(&genesis), ChaCha8Rng::seed_from_u64(seed));
        let (turns, states, time) = (Vec::new(), Vec::new(), genesis.time);
        let mut chain = Self {
            genesis,
            accounts,
            turns,
            commits: Vec::new(),
            states,
            epochs,
            tip,
            holder: OnceLock::new(),
            test,
            ledger,
            random,
            time,
            round: Round(0),
            names_per_batch: 0,
            names_used: 0,
            amount: 1,
            has_rejoins: true,
            has_further_payers: false,
            rules: Rules::Version3,
            waiting: Vec::new(),
        };
        chain
            .states
            .push(chain.watched().iter().map(|id| chain.accounts.get(id.0 as usize).copied()).collect());
        chain
    }

    pub fn in_one_epoch(seed: u64, commits: usize) -> Self {
        Self { has_rejoins: false, ..Self::new(seed, 0) }.continued(commits)
    }

    pub fn in_one_epoch_among(committee: Committee, commits: usize) -> Self {
        let chain = Self::founded(committee, FormatVersion::NEWEST, 7, PAYERS);
        Self { has_rejoins: false, ..chain }.continued(commits)
    }

    /// One in ten of the named payments is the rerun of an earlier one.
    pub fn with_names(seed: u64, commits: usize, names_per_batch: usize) -> Self {
        Self::new(seed, 0).named_under(Rules::Version3, commits, names_per_batch)
    }

    pub fn named_under(self, rules: Rules, commits: usize, names_per_batch: usize) -> Self {
        Self { rules, names_per_batch, ..self }.continued(commits)
    }

    /// Begins an era, as a recovery would, and goes on in another way than its seed would, with other names.
    pub fn parted_from(mut chain: Self, commits: usize) -> Self {
        chain.random = ChaCha8Rng::seed_from_u64(u64::MAX);
        chain.names_used += 1_000_000;
        let eras = chain.epochs.handoffs().iter().filter(|handoff| handoff.begins_era()).count();
        let (member, key) = (ValidatorId(3), SecretKey::from_seed(&[3 + eras as u8; 32]));
        let order = MemberOrder::rekey_validator(chain.epochs.network(), member, &key);
        chain.begin_era(TestKey::Operator(member), Action::Member { member, order });
        (0..commits).for_each(|_| chain.grow());
        chain
    }

    /// The members' decision ends the epoch here.
    pub fn recovered(mut self) -> Self {
        self.round = Round(1 << 63);
        self.grow();
        self
    }

    /// Goes on in ordinary rounds.
    pub fn continued(mut self, commits: usize) -> Self {
        self.round = Round(0);
        (0..commits).for_each(|_| self.grow());
        self
    }

    fn begin_era(&mut self, key: TestKey, action: Action) {
        let content = Content {
            id: SubmissionId::new(self.time, &[0; 10]),
            terms: self.epochs.current().config.terms(),
            name: None,
            action,
        };
        let submission = Submission::sign(self.epochs.network(), &self.test.key(key), content);
        let era = self.epochs.current().config.era;
        for _ in 0..100 {
            self.waiting = vec![submission.clone()];
            self.grow();
            if self.epochs.current().config.era != era {
                return;
            }
        }
        panic!("the era does not end");
    }

    pub fn watched(&self) -> Vec<AccountId> {
        (0..PAYERS).chain(self.test.accounts..self.test.accounts + 2).map(AccountId).collect()
    }

    pub fn blocks(&self) -> Vec<Block> {
        self.commits.iter().flat_map(|commit| &commit.steps).flat_map(Step::blocks).collect()
    }

    pub fn evidence(&self, signer: u16, round: u64) -> Equivocation {
        let slot = Slot { kind: 1, round: Round(round), sequence: Sequence(1) };
        let vote =
            |byte| self.sign(signer, Statement { slot, subject: Digest([byte; 32]), claim: Claim::None });
        Equivocation { epoch: self.epochs.current().config.number, first: vote(1), second: vote(2) }
    }

    fn sign(&self, signer: u16, statement: Statement) -> Vote {
        let key = self.test.key(TestKey::Validator(ValidatorId(signer)));
        self.epochs.current().sign(ValidatorId(signer), &key, statement).into_inner()
    }

    /// Adds a commit of so many full proposals and two empty ones.
    pub fn with_full_proposals(mut self, count: usize) -> Self {
        let names_per_batch = std::mem::replace(&mut self.names_per_batch, 100);
        let (mut parent, mut steps) = (self.tip.anchor.clone(), Vec::new());
        for number in 0..count + 2 {
            let batches = if number < count { self.full_batches() } else { Vec::new() };
            let step = self.vote(&parent, batches);
            parent = step.proposal.anchor();
            steps.push(step);
        }
        self.certify(steps);
        Self { names_per_batch, ..self }
    }

    fn full_batches(&mut self) -> Vec<Batch> {
        let mut room = limits::PROPOSAL_BYTES_MAX;
        let fits =
            |batch: &Batch| room.checked_sub(batch.bytes().len()).inspect(|left| room = *left).is_some();
        std::iter::repeat_with(|| self.batch()).take_while(fits).collect()
    }

    fn grow(&mut self) {
        let (mut parent, mut steps) = (self.tip.anchor.clone(), Vec::new());
        for _ in 0..self.random.random_range(1..=3) {
            let batches: Vec<_> = (0..self.random.random_range(0..3)).map(|_| self.batch()).collect();
            if self.random.random_ratio(1, 6) {
                self.vote(&parent, batches.iter().rev().cloned().collect());
            }
            let step = self.vote(&parent, batches);
            parent = step.proposal.anchor();
            steps.push(step);
        }
        self.certify(steps);
    }

    fn certify(&mut self, steps: Vec<Step>) {
        let parent = steps.last().unwrap().proposal.anchor();
        let newest = steps.iter().flat_map(|step| &step.execution.headers).next_back();
        let claim = self.epochs.current().claim_of(newest.unwrap_or(&self.tip.header));
        let slot = Slot { kind: SEAL, round: self.round, sequence: parent.sequence };
        let statement = Statement { slot, subject: parent.id, claim };
        let signers = 0..self.epochs.current().committee().quorum(FaultModel::Byzantine) as u16;
        let signatures = signers.map(|signer| (ValidatorId(signer), self.sign(signer, statement).signature));
        let certificate = Quorum { statement, signatures: signatures.collect() };
        let commit = Arc::new(Commit { epoch: self.epochs.current().config.number, steps, certificate });
        self.ledger.commit(&commit);
        self.note_states(commit.steps.iter().flat_map(Step::blocks));
        commit.handoff().iter().for_each(|handoff| self.epochs.extend(handoff).unwrap());
        self.tip = tip_after(self.tip.clone(), &commit);
        self.turns.push(Turn::Commit(commit.clone()));
        self.commits.push(commit);
    }

    /// The old ledger serves no reads, so the states of its `blocks` are worked out from their entries.
    fn note_states(&mut self, blocks: impl Iterator<Item = Block>) {
        for block in blocks {
            let read = |(id, before): (AccountId, &Option<Account>)| match block.header.is_before_upgrade() {
                true => {
                    let mut followed = [(id, *before)].into();
                    Replay::default().follow(&mut followed, &block);
                    followed[&id]
                }
                false => self.ledger.account_at(id, block.header.height).unwrap(),
            };
            self.states.push(self.watched().into_iter().zip(self.states.last().unwrap()).map(read).collect());
        }
    }

    fn vote(&mut self, parent: &Anchor, batches: Vec<Batch>) -> Step {
        self.time = self.time + Duration::from_millis(self.random.random_range(1..1000));
        let source = ValidatorId(0);
        let proposal = Proposal::under(
            self.rules,
            ProposalContent {
                parent: parent.id,
                sequence: parent.sequence.next(),
                round: self.round,
                proposer: source,
                time: self.time,
                memo: vec![7],
                batches: batches.iter().map(|batch| BatchRef { id: batch.id(), source }).collect(),
            },
        );
        // Only what is stored is kept, so that steps read back compare equal.
        let execution =
            borsh::from_slice(&encode(&self.ledger.fetch_and_execute(&proposal, &batches).unwrap())).unwrap();
        let (epoch, serial) = (self.epochs.current().config.number, self.turns.len() as u64);
        let checkpoint = Checkpoint {
            mark: Mark { epoch, serial },
            state: [proposal.id().0, [serial as u8 / 4; 32]].concat(),
        };
        let step = Step { proposal, batches, execution };
        self.turns.push(Turn::Vote { epoch, step: step.clone(), checkpoint });
        step
    }

    fn batch(&mut self) -> Batch {
        let mut submissions: Vec<_> =
            (0..self.random.random_range(1..4)).map(|_| self.submission()).collect();
        submissions.extend((0..self.names_per_batch).map(|_| self.named_payment()));
        submissions.append(&mut self.waiting);
        Batch::of(&submissions).unwrap()
    }

    fn name(&self, label: String, action: &Action) -> Name {
        match self.epochs.current().config.generation {
            Some(_) => Name::of_job(label, action),
            None => Name { label, cut: Cut::Part(0), job: [self.amount as u8 - 1; 16] },
        }
    }

    fn named_payment(&mut self) -> Submission {
        self.names_used += 1;
        let is_rerun = self.random.random_ratio(1, 10);
        let number = if is_rerun { self.random.random_range(..=self.names_used) } else { self.names_used };
        let [from, to] = [number, number / PAYERS].map(|account| AccountId(account % PAYERS));
        let payers = [from].into_iter().chain(self.has_further_payers.then_some(AccountId(from.0 + PAYERS)));
        let line = |from| Transfer { from, to, amount: self.amount, reference: String::new() };
        let action = Action::Transfers(payers.map(line).collect());
        let name = Some(self.name(number.to_string(), &action));
        let content = Content {
            id: SubmissionId::new(self.time, &self.random.random()),
            terms: self.epochs.current().config.terms(),
            name,
            action,
        };
        Submission::sign(self.epochs.network(), &self.test.key(TestKey::Account(from)), content)
    }

    fn submission(&mut self) -> Submission {
        let [from, to] = [(); 2].map(|()| AccountId(self.random.random_range(0..PAYERS)));
        let member = ValidatorId(from.0 as u16 % 4);
        let order = |order| (TestKey::Operator(member), Action::Member { member, order });
        let (key, action) = match self.random.random_range(0..60) {
            0 if self.has_rejoins => {
                (TestKey::Validator(member), Action::Rejoin(Rejoin { validator: member, nonce: 1 }))
            }
            1 => order(MemberOrder::OpenAccount { key: self.accounts[0].key }),
            2 => order(MemberOrder::FreezeAccount { account: from, frozen: self.random.random_ratio(1, 4) }),
            amount => {
                let transfer = Transfer { from, to, amount, reference: String::new() };
                (TestKey::Account(from), Action::Transfers(vec![transfer]))
            }
        };
        let age = self.random.random_range(0..60_000_000) >> self.random.random_range(0..12);
        let id = SubmissionId::new(Timestamp(self.time.0 + 3_000_000 - age), &self.random.random());
        let is_named = matches!(action, Action::Transfers(_)) && self.random.random_ratio(1, 10);
        let name = is_named.then(|| self.name(id.to_string(), &action));
        Submission::sign(
            self.epochs.network(),
            &self.test.key(key),
            Content { id, terms: self.epochs.current().config.terms(), name, action },
        )
    }
}
