//! Payers that retry until their submission is in a block, readers, and the operators who switch protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use switchyard_engine::{Input, ReadQuestion, ReadVerdict};
use switchyard_types::limits::{
    BLOCK_TRANSFERS_MAX, ID_LATE_MAX, REFERENCE_BYTES_MAX, SUBMISSION_TRANSFERS_MAX,
};
use switchyard_types::{
    AccountId, Action, Activation, After, Approvable, Approved, Content, Digest, FreshnessProof, Generation,
    Height, Line, MemberOrder, Motion, Nonce, Rejoin, Scope, SecretKey, Submission, SubmissionId, Switch,
    TestKey, TestNetwork, Threshold, Time, Transfer, encode,
};

use super::{ACCOUNTS, Cluster, Event, MachineId, OPENING_BALANCE, protocol};
use crate::{Detail, Violation};

const RESUME_AGAIN_AFTER: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Of the background load: submissions so large that two in one proposal make two blocks.
const LARGE_PERCENT: u32 = 1;

/// A read of the latest state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read(u64);

impl Read {
    fn nonce(self) -> Nonce {
        Nonce(u128::from(self.0).to_le_bytes())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    At(Height),
    Behind,
}

pub(super) struct Clients {
    keys: TestNetwork,
    account_keys: Vec<SecretKey>,
    /// The mean gap between background payments, and when the next is due.
    load: Option<(Duration, Time)>,
    /// Each with the time of its next try.
    retries: Vec<(Time, Submission)>,
    bytes_signed: usize,
    refused: BTreeSet<SubmissionId>,
    reads: u64,
    answers: BTreeMap<Read, Answer>,
    /// The last read for which a chain was proved only to be canonical.
    stood: Option<Read>,
}

impl Clients {
    pub fn new(keys: TestNetwork) -> Self {
        let account_keys =
            (0..ACCOUNTS).map(|account| keys.key(TestKey::Account(AccountId(account)))).collect();
        Self {
            keys,
            account_keys,
            load: None,
            retries: Vec::new(),
            bytes_signed: 0,
            refused: BTreeSet::new(),
            reads: 0,
            answers: BTreeMap::new(),
            stood: None,
        }
    }
}

impl Cluster {
    /// Keeps payments and reads coming at random machines, about `gap` apart.
    pub fn set_load(&mut self, gap: Option<Duration>) {
        self.clients.load = gap.map(|gap| (gap, self.now()));
    }

    /// Submits a payment to this machine, once.
    pub fn pay(&mut self, machine: MachineId) -> Submission {
        let transfers = 1 + self.dice.below(3);
        let payment = self.payment(transfers);
        self.submit(machine, &payment);
        payment
    }

    /// Expects one payment to `machine` to be committed on all of `everywhere`. It is offered again only
    /// while it is refused at admission, so whatever is lost after that must be repaired by the validators.
    #[track_caller]
    pub fn settle(&mut self, machine: MachineId, everywhere: &[MachineId], limit: Duration) -> Submission {
        let end = self.now() + limit;
        self.resume_members(machine, limit);
        let transfers = 1 + self.dice.below(3);
        let payment = self.payment(transfers);
        let committed =
            |cluster: &Self| everywhere.iter().all(|&machine| cluster.has_committed(machine, &payment));
        loop {
            self.expect(&format!("{machine} takes submissions"), end - self.now(), |cluster| {
                cluster.takes_submissions(machine)
            });
            let submitted = self.now();
            self.submit(machine, &payment);
            let over =
                |cluster: &Self| committed(cluster) || cluster.clients.refused.contains(&payment.content.id);
            self.expect(
                &format!("{machine}'s payment is committed on {everywhere:?}"),
                end - self.now(),
                over,
            );
            if !self.take_refusal(&payment) {
                return payment;
            }
            // A full admission queue refuses at once, and would do so for ever at the same instant.
            if self.now() == submitted {
                assert!(submitted < end, "{machine} has refused a payment for {limit:?}");
                self.run_for(Duration::from_millis(1));
            }
        }
    }

    /// Ends the suspension after a rollback, if there is one, by orders to `machine`.
    #[track_caller]
    pub fn resume_members(&mut self, machine: MachineId, limit: Duration) {
        let (members, end) = (self.epoch().committee(), self.now() + limit);
        while let waiting @ [_, ..] =
            &Vec::from_iter(self.newest().suspended().iter().filter(|its| members.has(*its)))[..]
        {
            assert!(self.now() < end, "stalled: expected that {waiting:?} resume within {limit:?}\n{self}");
            for member in waiting {
                let order = self.order(member.index(), MemberOrder::RESUME);
                self.submit(machine, &order);
            }
            self.run_until(RESUME_AGAIN_AFTER, |cluster| cluster.newest().suspended().is_empty());
        }
    }

    pub(super) fn note_refusal(&mut self, id: SubmissionId) {
        self.clients.refused.insert(id);
    }

    /// Whether the submission has been refused at admission since this was last asked.
    pub fn take_refusal(&mut self, submission: &Submission) -> bool {
        self.clients.refused.remove(&submission.content.id)
    }

    /// Signs transfers of which some overdraw, name no account or move nothing.
    pub fn payment(&mut self, transfers: usize) -> Submission {
        self.payment_with_reference(transfers, "")
    }

    /// Signs a `payment` anew, to come after another.
    pub fn after(&self, before: &Submission, payment: Submission) -> Submission {
        let Scope::Account(payer) = payment.content.scope() else { panic!("it is no payment") };
        let mut content = payment.content;
        content.terms.after = Some(After { scope: before.content.scope(), id: before.content.id });
        Submission::sign(&self.network_id, self.account_key(payer), content)
    }

    pub fn account_key(&self, account: AccountId) -> &SecretKey {
        &self.clients.account_keys[account.0 as usize]
    }

    /// Nearly fills a batch.
    pub fn largest_payment(&mut self) -> Submission {
        self.payment_with_reference(SUBMISSION_TRANSFERS_MAX, &"r".repeat(REFERENCE_BYTES_MAX))
    }

    /// Each of its transfers has a random tag and digest, so it cannot be compressed much.
    pub fn tagged_payment(&mut self, transfers: usize) -> Submission {
        let (key, transfers) = self.transfers(transfers, "");
        let line = |transfer| {
            let mut line = Line::from(transfer);
            (line.detail.tag, line.detail.digest) =
                (Some(self.dice.bytes()), Some(Digest(self.dice.bytes())));
            line
        };
        let action = Action::Lines(transfers.into_iter().map(line).collect());
        self.sign(&key, action)
    }

    fn payment_with_reference(&mut self, transfers: usize, reference: &str) -> Submission {
        let (key, transfers) = self.transfers(transfers, reference);
        self.sign(&key, Action::Transfers(transfers))
    }

    /// They have one payer, whose key comes with them.
    fn transfers(&mut self, count: usize, reference: &str) -> (SecretKey, Vec<Transfer>) {
        let from = self.dice.below(ACCOUNTS as usize);
        let transfer = |_| Transfer {
            from: AccountId(from as u32),
            to: AccountId(self.dice.below(ACCOUNTS as usize + 1) as u32),
            amount: self.dice.below(OPENING_BALANCE as usize / 2) as u64,
            reference: reference.into(),
        };
        (self.clients.account_keys[from].clone(), (0..count).map(transfer).collect())
    }

    /// Signs the motion to switch protocol `blocks` after the newest block, with every member's approval.
    pub fn switch_order(&mut self, to: &str, blocks: u64) -> Submission {
        let switch = Switch {
            protocol: to.into(),
            model: protocol(to).model,
            height: Height(self.newest().height.0 + blocks),
        };
        let motion = Motion { number: self.newest().motions, switch, cancel: false };
        self.order(self.members()[0], MemberOrder::Switch(self.approved(motion)))
    }

    /// Signs a motion, approved by all, to activate the next version.
    pub fn activation_order(&mut self, threshold: Threshold) -> Submission {
        let (number, version) = (self.newest().motions, self.epoch().version.next());
        let motion = Activation { number, version, threshold: Some(threshold) };
        self.order(self.members()[0], MemberOrder::Activate(self.approved(motion)))
    }

    pub(super) fn approved<M: Approvable>(&self, motion: M) -> Box<Approved<M>> {
        let operator = |member| self.clients.keys.key(TestKey::Operator(member));
        let generation = self.epoch().config.generation.unwrap_or(Generation::first(&self.network_id));
        let approve = |member| (member, motion.approve(generation, &operator(member)));
        let approvals = self.epoch().committee().validators().map(approve).collect();
        Box::new(Approved { motion, approvals })
    }

    pub fn order(&mut self, member: MachineId, order: MemberOrder) -> Submission {
        let member = self.machines[member].validator;
        self.sign(&self.clients.keys.key(TestKey::Operator(member)), Action::Member { member, order })
    }

    /// Signs a rejoin for a validator that needs none: it starts a new epoch of the same protocol.
    pub fn rejoin_order(&mut self, machine: MachineId) -> Submission {
        let (validator, key) = (self.machines[machine].validator, self.machines[machine].key.clone());
        self.sign(&key, Action::Rejoin(Rejoin { validator, nonce: 0 }))
    }

    /// Submits to random machines until the submission is in a block or has expired.
    pub fn insist(&mut self, submission: &Submission) {
        self.clients.retries.push((self.now(), submission.clone()));
    }

    pub(crate) fn bytes_signed(&self) -> usize {
        self.clients.bytes_signed
    }

    pub fn is_final(&self, submission: &Submission) -> bool {
        self.witness.books.height_of(submission).is_some()
    }

    /// Whether the submission is in a block that this machine has committed.
    pub fn has_committed(&self, machine: MachineId, submission: &Submission) -> bool {
        self.witness.books.height_of(submission).is_some_and(|height| self.height(machine) >= Some(height))
    }

    pub fn read(&mut self, machine: MachineId) -> Read {
        self.clients.reads += 1;
        let (token, acknowledged) = (self.clients.reads, self.newest().height);
        if let Some(process) = &mut self.machines[machine].process {
            process.reads.insert(token, acknowledged);
        }
        self.give(
            machine,
            Input::Read(ReadQuestion { token, root: Read(token).nonce().leaf(), wants_latest: true }),
        );
        Read(token)
    }

    /// Whether `machine` can prove within a second that no recovery has given up its chain. Nothing else may be reading.
    pub fn proves_canonical(&mut self, machine: MachineId) -> bool {
        self.clients.reads += 1;
        let read = Read(self.clients.reads);
        self.give(
            machine,
            Input::Read(ReadQuestion { token: read.0, root: read.nonce().leaf(), wants_latest: false }),
        );
        self.run_for(Duration::from_secs(1));
        self.clients.stood == Some(read)
    }

    fn check_as_client(&mut self, machine: MachineId, read: Read, height: Height, proof: &FreshnessProof) {
        let chain = &self.witness.chain;
        if let Some(header) = chain.headers().get(height.0 as usize).filter(|_| self.is_honest(machine)) {
            let checked = proof.check_latest(&read.nonce(), header, chain.epochs());
            self.enforce(machine, checked.map_err(|error| Violation::BadFreshness { height, error }));
        }
    }

    pub fn answer(&self, read: Read) -> Option<Answer> {
        self.clients.answers.get(&read).copied()
    }

    pub(super) fn settle_reads(&mut self, machine: MachineId, token: u64, verdict: ReadVerdict) {
        let height = match verdict {
            ReadVerdict::Canonical(_) => {
                self.clients.stood = Some(Read(token));
                return;
            }
            ReadVerdict::Fresh(height, proof) => {
                self.check_as_client(machine, Read(token), height, &proof);
                Some(height)
            }
            ReadVerdict::Behind => None,
        };
        let answer = height.map_or(Answer::Behind, Answer::At);
        self.log(Detail::Messages, format_args!("{machine} answers reads up to {token}: {answer:?}"));
        let settled: Vec<_> = self.process(machine).reads.extract_if(..=token, |_, _| true).collect();
        for (token, acknowledged) in settled {
            if let Some(answered) = height.filter(|&height| height < acknowledged && self.is_honest(machine))
            {
                self.enforce(machine, Err(Violation::StaleRead { answered, acknowledged }));
            }
            self.clients.answers.insert(Read(token), answer);
        }
    }

    pub(super) fn run_clients(&mut self) {
        let now = self.now();
        self.agenda.at(now + TURN, Event::Clients);
        while let Some((gap, due)) = self.clients.load.filter(|&(_, due)| due <= now) {
            self.clients.load = Some((gap, due + self.dice.up_to(gap * 2)));
            self.add_load();
        }
        let due: Vec<_> = self.clients.retries.extract_if(.., |(due, _)| *due <= now).collect();
        for (_, submission) in due {
            let expired = self.true_wall_clock() - submission.content.id.time() > ID_LATE_MAX;
            // Now and then a client retries although the first try got through.
            if !expired && (!self.is_final(&submission) || self.dice.percent(10)) {
                let machine = self.dice.below(self.machines.len());
                self.submit(machine, &submission);
                self.clients.retries.push((now + RETRY_AFTER, self.in_this_generation(submission)));
            }
        }
    }

    /// No block after an upgrade or a recovery includes what was signed before it, so an unpaid payer signs anew. The id
    /// stays, by which the books would notice if both signings were included.
    fn in_this_generation(&self, mut submission: Submission) -> Submission {
        let terms = self.epoch().config.terms();
        match submission.content.scope() {
            Scope::Account(payer)
                if submission.content.terms.generation != terms.generation && !self.is_final(&submission) =>
            {
                submission.content.terms.generation = terms.generation;
                Submission::sign(&self.network_id, self.account_key(payer), submission.content)
            }
            _ => submission,
        }
    }

    fn add_load(&mut self) {
        let large = self.dice.percent(LARGE_PERCENT);
        for _ in 0..if large { 2 } else { 1 } {
            let transfers = if large { BLOCK_TRANSFERS_MAX / 2 + 1 } else { 1 + self.dice.below(3) };
            let payment = self.payment(transfers);
            self.insist(&payment);
        }
        let reader = self.dice.below(self.machines.len());
        self.read(reader);
    }

    pub fn sign(&mut self, key: &SecretKey, action: Action) -> Submission {
        let id = SubmissionId::new(self.true_wall_clock(), &self.dice.bytes());
        let content = Content { id, terms: self.epoch().config.terms(), name: None, action };
        self.clients.bytes_signed += encode(&content).len();
        Submission::sign(&self.network_id, key, content)
    }
}
