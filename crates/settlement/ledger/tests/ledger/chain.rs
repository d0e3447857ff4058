//! A ledger with a chain of proposals to feed it. The ledger checks no submission's signature, so none is made.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::*;

pub const PROTOCOLS: &[(&str, FaultModel)] =
    &[("pbft", FaultModel::Byzantine), ("hotstuff", FaultModel::Byzantine), ("raft", FaultModel::Crash)];
pub const MEMBERS: u16 = 4;
pub const OPENING_BALANCE: u64 = 1_000_000;
pub const WEAK_KEY: PublicKey = PublicKey([0; 32]);

const TEST: TestNetwork = TestNetwork::new(1, 0, 0);
static KEYS: LazyLock<Vec<PublicKey>> =
    LazyLock::new(|| (0..16).map(|i| TEST.key(TestKey::Account(AccountId(i))).public_key()).collect());

/// Account `a` starts with `key(a)`. There are 16 keys.
pub fn key(number: u32) -> PublicKey {
    KEYS[number as usize % KEYS.len()]
}

/// The ledger is given only checked batches, so it reads no signature.
pub fn rekey_validator(key: PublicKey) -> MemberOrder {
    MemberOrder::RekeyValidator { key, possession: Signature([0; 64]) }
}

pub fn genesis(accounts: u32) -> Genesis {
    let account = |a: u32| Account::new(ValidatorId(a as u16 % MEMBERS), key(a), OPENING_BALANCE);
    let time = Timestamp(1_800_000_000_000_000);
    let genesis = TEST.genesis(Committee::new(MEMBERS.into()), "pbft", FaultModel::Byzantine, time);
    Genesis { accounts: (0..accounts).map(account).collect(), test: None, ..genesis }
}

/// Accounts 6 and 7 of every 16 have dollars, and the others euros. Accounts 0 and 6 are the issuers.
pub fn genesis_with_currencies(accounts: u32) -> Genesis {
    let currency = |(code, issuer): (&str, _)| FoundingCurrency {
        code: code.into(),
        exponent: 2,
        issuer: Some(AccountId(issuer)),
    };
    let mut genesis =
        Genesis { currencies: [("EUR", 0), ("USD", 6)].map(currency).into(), ..genesis(accounts) };
    (0..).zip(&mut genesis.accounts).for_each(|(a, account)| account.currency.0 = u8::from(a % 16 / 2 == 3));
    genesis
}

pub fn hold(from: u32, to: u32, amount: u64, until: Timestamp) -> Line {
    Line::new(Operation::Hold { until }, transfer(from, to, amount))
}

pub fn join(deal: &Deal, party: u32) -> Line {
    let debit = deal.party(AccountId(party)).unwrap().debit();
    Line::new(Operation::Join(Box::new(deal.clone())), transfer(party, party, debit))
}

pub fn cancel(deal: &Deal, party: u32) -> Line {
    Line::new(Operation::Cancel(Box::new(deal.clone())), transfer(party, party, 0))
}

pub fn linked(mut line: Line) -> Line {
    line.detail.linked = true;
    line
}

pub fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

/// As cut number `nth` of a long job, all of whose cuts are like this one.
pub fn named(submission: Submission, label: &str, nth: u32, job: u8) -> Submission {
    let actors = submission.content.action.actors();
    let offsets: Vec<_> = actors.iter().map(|(_, lines)| (nth * lines, 1 << 20)).collect();
    cut_at(submission, label, job, &offsets)
}

/// `offsets` has each actor's first line and total.
pub fn cut_at(mut submission: Submission, label: &str, job: u8, offsets: &[(u32, u32)]) -> Submission {
    let cut = Cut::Offsets(offsets.iter().map(|&(first, total)| Offset { first, total }).collect());
    submission.content.name = Some(Name { label: label.into(), cut, job: [job; 16] });
    submission
}

pub fn switch(protocol: &str, height: u64) -> Switch {
    let model = if protocol == "raft" { FaultModel::Crash } else { FaultModel::Byzantine };
    Switch { protocol: protocol.into(), model, height: Height(height) }
}

/// The closed pages of names, and the number of each key's page.
#[derive(Default)]
pub struct Pages(Mutex<Vec<Arc<NamePage>>>, Mutex<HashMap<NameKey, usize>>);

impl Pages {
    fn take_from(&self, ledger: &Ledger) {
        let (mut pages, mut numbers) = (self.0.lock().unwrap(), self.1.lock().unwrap());
        for page in ledger.closed_name_pages(pages.len() as u64) {
            numbers.extend(page.keys().map(|key| (*key, pages.len())));
            pages.push(page);
        }
    }
}

impl Shelf for Pages {
    fn pages(&self) -> u64 {
        self.0.lock().unwrap().len() as u64
    }

    fn find(&self, keys: &[NameKey], pages: u64) -> Result<Vec<(NameKey, BookRecord)>, Unreadable> {
        let find = |key: &NameKey| {
            let number =
                self.1.lock().unwrap().get(key).copied().filter(|number| (*number as u64) < pages)?;
            Some((*key, self.0.lock().unwrap()[number].find(key).next()?))
        };
        Ok(keys.iter().filter_map(find).collect())
    }
}

pub struct Chain {
    pub genesis: Genesis,
    pub ledger: Ledger,
    pub shelf: Arc<Pages>,
    pub now: Timestamp,
    pub committed: Anchor,
    /// Dropping the newest makes the next proposal a rival of theirs.
    pub uncommitted: Vec<Step>,
    serial: u64,
}

impl Chain {
    pub fn new(accounts: u32) -> Self {
        Self::of(genesis(accounts))
    }

    pub fn of(genesis: Genesis) -> Self {
        let shelf = Arc::<Pages>::default();
        Self {
            ledger: Ledger::new(&genesis, genesis.accounts.iter().copied()).with_shelf(shelf.clone()),
            shelf,
            now: genesis.time,
            committed: EpochChain::new(&genesis).current().origin(),
            uncommitted: Vec::new(),
            serial: 0,
            genesis,
        }
    }

    pub fn wait(&mut self, span: Duration) {
        self.now = self.now + span;
    }

    /// Those that sign the committed chain's generation.
    pub fn terms(&self) -> Terms {
        Terms::of(self.generation())
    }

    fn generation(&self) -> Generation {
        let newest = self.ledger.certified();
        newest.next_epoch.as_ref().map_or(newest.generation, |next| next.generation).unwrap()
    }

    /// Under a new id.
    pub fn submission(&mut self, key: PublicKey, action: Action) -> Submission {
        self.serial += 1;
        let random = std::array::from_fn(|i| u128::from(self.serial).to_be_bytes()[i + 6]);
        let content =
            Content { id: SubmissionId::new(self.now, &random), terms: self.terms(), name: None, action };
        Submission { key, signature: Signature([0; 64]), content }
    }

    pub fn pay(&mut self, from: u32, to: u32, amount: u64) -> Submission {
        self.pay_all(vec![transfer(from, to, amount)])
    }

    pub fn pay_all(&mut self, transfers: Vec<Transfer>) -> Submission {
        self.submission(key(transfers[0].from.0), Action::Transfers(transfers))
    }

    /// Under the founding key of the first line's actor.
    pub fn lines(&mut self, lines: &[Line]) -> Submission {
        self.submission(key(lines[0].as_ref().actor().0), Action::Lines(lines.to_vec()))
    }

    /// Settles one submission with this line.
    pub fn run(&mut self, line: Line) -> Outcome {
        let submission = self.lines(&[line]);
        self.outcome(&submission)
    }

    pub fn obey(&mut self, member: u16, order: MemberOrder) -> Outcome {
        let submission = self.order(member, order);
        self.outcome(&submission)
    }

    pub fn freeze(&mut self, account: u32, frozen: bool) {
        let order = MemberOrder::FreezeAccount { account: AccountId(account), frozen };
        assert_eq!(self.obey(account as u16 % MEMBERS, order), Outcome::Settled);
    }

    pub fn account_order(&mut self, account: u32, order: AccountOrder) -> Outcome {
        let submission = self
            .submission(self.account(account).key, Action::Account { account: AccountId(account), order });
        self.outcome(&submission)
    }

    pub fn in_seconds(&self, seconds: u64) -> Timestamp {
        self.now + Duration::from_secs(seconds)
    }

    /// Gives up all that is not committed, and executes the decision to accept that rollback.
    pub fn execute_rollback(&mut self, next_account: u32) -> Step {
        self.execute_undoing(Undone { next_account, ..Undone::default() })
    }

    pub fn execute_undoing(&mut self, undone: Undone) -> Step {
        self.uncommitted.clear();
        let (Anchor { id: proposal, sequence, .. }, newest) =
            (self.committed.clone(), self.ledger.certified());
        let base =
            Frontier { round: Round(0), sequence, proposal, height: newest.height, block: newest.hash() };
        let decision = Decision::on(&EpochChain::new(&self.genesis).signers(EpochNumber(1)).unwrap(), base);
        self.execute_proposal(Decision { accepts_loss: true, undone, ..decision }.proposal(), Vec::new())
    }

    /// Every member then resumes.
    pub fn accept_loss(&mut self, next_account: u32) {
        self.execute_rollback(next_account);
        self.commit(1);
        self.resume_members();
    }

    /// By their founding keys.
    pub fn resume_members(&mut self) {
        let suspended = self.ledger.roster().keepers(self.ledger.certified().suspended());
        let orders = Vec::from_iter(suspended.iter().map(|member| self.order(member.0, MemberOrder::RESUME)));
        if !orders.is_empty() {
            self.settle(&orders);
        }
    }

    pub fn order(&mut self, member: u16, order: MemberOrder) -> Submission {
        let operator = self.genesis.members[usize::from(member)].operator_key;
        self.submission(operator, Action::Member { member: ValidatorId(member), order })
    }

    pub fn rejoin(&mut self, validator: u16, nonce: u128) -> Submission {
        let key = self.genesis.members[usize::from(validator)].validator_key;
        self.submission(key, Action::Rejoin(Rejoin { validator: ValidatorId(validator), nonce }))
    }

    /// By the founding keys of the first so many members.
    pub fn approved<M: Approvable>(&self, motion: M, approvers: u16) -> Box<Approved<M>> {
        let approve =
            |member| (member, motion.approve(self.generation(), &TEST.key(TestKey::Operator(member))));
        let approvals = (0..approvers).map(ValidatorId).map(approve).collect();
        Box::new(Approved { motion, approvals })
    }

    pub fn motion(&mut self, motion: Motion, approvers: u16) -> Submission {
        self.order(0, MemberOrder::Switch(self.approved(motion, approvers)))
    }

    pub fn execute(&mut self, batches: &[&[Submission]]) -> Step {
        let batches: Vec<_> = batches.iter().map(|batch| Batch::of(batch).unwrap()).collect();
        let parent = self.uncommitted.last().map_or(self.committed.clone(), |step| step.proposal.anchor());
        self.serial += 1;
        let proposal = Proposal::new(ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(self.serial),
            proposer: ValidatorId(self.serial as u16 % MEMBERS),
            time: self.now,
            memo: Vec::new(),
            batches: batches
                .iter()
                .map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) })
                .collect(),
        });
        let step = self.execute_proposal(proposal, batches);
        // The ledger dates a block later than its parent, although no time has passed.
        if step.execution.headers.first().is_some_and(|first| first.time == self.now.next()) {
            self.now = self.now.next();
        }
        step
    }

    pub fn execute_proposal(&mut self, proposal: Proposal, batches: Vec<Batch>) -> Step {
        let execution = Arc::new(self.ledger.execute(&proposal, &batches));
        let step = Step { proposal, batches, execution };
        self.uncommitted.push(step.clone());
        step
    }

    pub fn commit(&mut self, steps: usize) -> Commit {
        let steps: Vec<_> = self.uncommitted.drain(..steps).collect();
        self.committed = steps.last().unwrap().proposal.anchor();
        let slot = Slot { kind: SEAL, round: self.committed.round, sequence: self.committed.sequence };
        let statement = Statement { slot, subject: self.committed.id, claim: Claim::None };
        let commit = Commit {
            epoch: EpochNumber(0),
            steps,
            certificate: Certificate { statement, signatures: Vec::new() },
        };
        self.ledger.commit(&commit);
        self.shelf.take_from(&self.ledger);
        if let Some(handoff) = commit.handoff() {
            self.committed = Epoch::after(&handoff.header).unwrap().origin();
            self.uncommitted.clear();
        }
        commit
    }

    /// Executes and commits one proposal, which is empty or has one batch.
    pub fn settle(&mut self, submissions: &[Submission]) -> Arc<Execution> {
        let batches: &[_] = if submissions.is_empty() { &[] } else { &[submissions] };
        let step = self.execute(batches);
        self.commit(self.uncommitted.len());
        step.execution
    }

    pub fn fate(&mut self, submission: &Submission) -> Fate {
        self.settle(std::slice::from_ref(submission)).fates[0]
    }

    pub fn outcome(&mut self, submission: &Submission) -> Outcome {
        self.settle(std::slice::from_ref(submission)).outcomes[0]
    }

    pub fn balance(&self, account: u32) -> u64 {
        self.account(account).balance
    }

    pub fn account(&self, account: u32) -> Account {
        self.ledger.account(AccountId(account)).unwrap()
    }

    /// What the account has gained to spend since the genesis, and what is held.
    pub fn position(&self, account: u32) -> (i64, u64) {
        (self.balance(account) as i64 - OPENING_BALANCE as i64, self.account(account).held)
    }

    /// By its proof.
    pub fn record(&self, id: &Digest) -> Option<HoldRecord> {
        let newest = self.ledger.certified();
        Some(self.ledger.hold(id, newest.height).unwrap()?.1.check(id, newest).unwrap())
    }

    pub fn currencies(&self) -> Vec<Currency> {
        self.ledger.currencies(self.ledger.certified().height).unwrap().currencies
    }

    pub fn tip(&self) -> Tip {
        Tip { header: self.ledger.certified().clone(), anchor: self.committed.clone() }
    }

    pub fn restore(&self, tip: &Tip, pieces: impl Iterator<Item = Vec<u8>>) -> Result<Ledger, PieceError> {
        let mut restorer = Restorer::new(&self.genesis, tip);
        for piece in pieces {
            restorer.push(&piece)?;
        }
        Ok(restorer.finish()?.with_shelf(self.shelf.clone()))
    }
}

pub fn pieces_of(ledger: &Ledger) -> impl Iterator<Item = Vec<u8>> {
    ledger.snapshot().unwrap().into_pieces(ledger)
}
