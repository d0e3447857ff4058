//! Random submissions and proposals of versions 1 and 2. The pinned digests rest on every draw, so this file is frozen too.

use std::time::Duration;

use switchyard_types::*;

const MEMBERS: u64 = 4;
/// Just short of a new page of holders.
const ACCOUNTS: u32 = 1_022;
/// Account `a` starts with key `a % KEYS`, so one key can sign for several payers.
const KEYS: u32 = 4;
const TEST: TestNetwork = TestNetwork::new(1, 0, 0);
const SECOND: u64 = 1_000_000;

pub struct Workload {
    pub genesis: Genesis,
    pub rules: Rules,
    /// As of the last commit.
    pub epoch: EpochConfig,
    pub tip: Header,
    pub may_upgrade: bool,
    network: NetworkId,
    keys: Vec<PublicKey>,
    now: Timestamp,
    sent: Vec<Submission>,
    random: u64,
}

impl Workload {
    pub fn new(version: FormatVersion, seed: u64) -> Self {
        let keys: Vec<_> =
            (0..KEYS).map(|id| TEST.key(TestKey::Account(AccountId(id))).public_key()).collect();
        let account =
            |id: u32| Account::new(ValidatorId(id as u16 % 3), keys[(id % KEYS) as usize], 1_000_000);
        let (now, accounts) = (Timestamp(1_800_000_000 * SECOND), (0..ACCOUNTS).map(account).collect());
        let genesis = TEST.genesis(Committee::new(MEMBERS as usize), "pbft", FaultModel::Byzantine, now);
        let genesis = Genesis { version: version.0.into(), accounts, test: None, ..genesis };
        Self {
            rules: Rules::Original,
            epoch: EpochChain::new(&genesis).current().config.clone(),
            tip: genesis.header(),
            may_upgrade: false,
            network: genesis.id(),
            genesis,
            keys,
            now,
            sent: Vec::new(),
            random: seed,
        }
    }

    /// SplitMix64, since a library's draws may change with its version.
    pub fn below(&mut self, end: u64) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ (self.random >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) % end
    }

    pub fn one_in(&mut self, chances: u64) -> bool {
        self.below(chances) == 0
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize]
    }

    pub fn proposal(&mut self, parent: &Anchor) -> (Proposal, Vec<Batch>) {
        // The clock mostly creeps, but also steps back and leaps to the edges of the lifetimes.
        self.now.0 = match self.below(60) {
            0 => self.now.0 + (7 * 24 * 3600 - self.below(70)) * SECOND,
            1..4 => self.now.0 + (50 + self.below(20)) * SECOND,
            4..10 => self.now.0 - 2 * SECOND,
            _ => self.now.0.max(self.tip.time.0) + self.below(3) * SECOND,
        };
        let mut content = ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(self.below(1 << 40)),
            proposer: self.member(),
            time: self.now,
            memo: Vec::new(),
            batches: Vec::new(),
        };
        let mut batches = Vec::new();
        if self.one_in(40) {
            self.decide(&mut content);
        } else {
            batches.extend((0..self.below(5)).map(|_| self.batch()));
        }
        content.batches =
            batches.iter().map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) }).collect();
        (Proposal::under(self.rules, content), batches)
    }

    /// Makes it a decision to recover. A memo that is longer than a digest accepts a rollback.
    fn decide(&mut self, content: &mut ProposalContent) {
        let is_ranked = self.rules == Rules::Revised;
        content.time = self.pick(&[self.now, Timestamp(self.now.0 - 100 * SECOND), Timestamp(0)]);
        content.round = Round((1 << 63) + if is_ranked { (1 << 62) + self.now.0 } else { 5 });
        content.memo = vec![7; 32];
        match (self.one_in(3), is_ranked) {
            (true, _) => {}
            (false, true) => content.memo.extend((ACCOUNTS + self.below(200) as u32).to_le_bytes()),
            (false, false) => content.memo.push(1),
        }
    }

    fn batch(&mut self) -> Batch {
        let count = if self.one_in(60) { 300 } else { 1 + self.below(12) };
        Batch::of(&Vec::from_iter((0..count).map(|_| self.submission(count < 300)))).unwrap()
    }

    fn submission(&mut self, may_be_long: bool) -> Submission {
        if !self.sent.is_empty() && self.one_in(5) {
            return self.retry();
        }
        let member = self.member();
        let validator_key = self.epoch.validators[member.index()];
        let (key, action) = match self.below(200) {
            0..30 => (
                self.genesis.members[member.index()].operator_key,
                Action::Member { member, order: self.order() },
            ),
            30 => (validator_key, Action::Rejoin(Rejoin { validator: member, nonce: self.below(9).into() })),
            31 if self.may_upgrade => {
                (validator_key, Action::Upgrade { validator: member, version: FormatVersion::V2 })
            }
            32..40 if may_be_long => self.payment(900),
            40..100 => self.payment(3),
            _ => self.payment(1),
        };
        let key = if self.one_in(25) { self.key() } else { key };
        let name = self.one_in(3).then(|| {
            let (label, part) = (self.below(12).to_string(), self.below(3) as u32);
            Name { label, cut: Cut::Part(part), job: [self.one_in(6).into(); 16] }
        });
        let content = Content { id: self.id(), terms: Terms::VERSION_2, name, action };
        // The ledger is given only checked batches, so it reads no signature.
        let submission = Submission { key, signature: Signature([0; 64]), content };
        if encode(&submission).len() < 1_000 {
            self.sent.push(submission.clone());
        }
        submission
    }

    /// An earlier submission: as it was, under a new id, or with its id on other contents.
    fn retry(&mut self) -> Submission {
        let reach = self.pick(&[30, 30, usize::MAX]).min(self.sent.len());
        let age = self.below(reach as u64) as usize;
        let mut again = self.sent[self.sent.len() - 1 - age].clone();
        match (self.below(4), &mut again.content.action) {
            (0, _) => again.content.id = self.id(),
            (1, Action::Transfers(transfers)) => transfers[0].amount ^= 1,
            _ => {}
        }
        again
    }

    /// Some are at the edges of their window, and some are tied to the era.
    fn id(&mut self) -> SubmissionId {
        let early = if self.one_in(10) { self.pick(&[0, 1, 2, 65, 66, 67]) } else { 61 };
        let time = Timestamp(self.now.0 - 61 * SECOND) + Duration::from_secs(early);
        let mut id = SubmissionId::new(time, &std::array::from_fn(|_| self.below(256) as u8));
        if self.one_in(10) {
            id.0[6..9].copy_from_slice(&[0x8e, 0x7a, 0xb1]);
            id.0[9..12].copy_from_slice(&self.epoch.era.unwrap_or_default().id.0[..3]);
        }
        id
    }

    fn payment(&mut self, lines: u64) -> (PublicKey, Action) {
        let payer = self.account();
        let transfer = |_| Transfer {
            from: if self.one_in(20 * lines) {
                self.account()
            } else {
                AccountId(payer.0 + self.pick(&[0, 0, KEYS]))
            },
            to: self.account(),
            amount: self.pick(&[0, 1, 7, 1_000, 500_000, u64::MAX]),
            reference: self.pick(&["", "", "invoice 17"]).into(),
        };
        let transfers = (0..lines).map(transfer).collect();
        (self.keys[(payer.0 % KEYS) as usize], Action::Transfers(transfers))
    }

    fn order(&mut self) -> MemberOrder {
        let (key, account, possession) = (self.key(), self.account(), Signature([0; 64]));
        let number = self.tip.motions + u64::from(self.one_in(8));
        match self.below(40) {
            0 => MemberOrder::RekeyValidator { key, possession },
            1 => MemberOrder::RekeyValidatorAlone { key, possession },
            2 => MemberOrder::ChangeOperator(self.approved(OperatorChange {
                number,
                member: ValidatorId(3),
                key,
            })),
            3..7 => {
                let (protocol, model) =
                    self.pick(&[crate::PROTOCOLS[0], crate::PROTOCOLS[1], ("", FaultModel::Crash)]);
                let (height, cancel) = (Height(self.tip.height.0 + self.below(12)), self.one_in(4));
                let fresh = Switch { protocol: protocol.into(), model, height };
                let switch = self.tip.pending_switch.clone().filter(|_| cancel).unwrap_or(fresh);
                MemberOrder::Switch(self.approved(Motion { number, switch, cancel }))
            }
            7..10 => MemberOrder::RekeyAccount { account, key },
            10..20 => MemberOrder::RekeyAccount { account, key: self.keys[(account.0 % KEYS) as usize] },
            20..32 => MemberOrder::FreezeAccount { account, frozen: self.one_in(3) },
            _ => MemberOrder::OpenAccount { key },
        }
    }

    fn approved<M: Approvable>(&mut self, motion: M) -> Box<Approved<M>> {
        let approvers = (0..self.pick(&[2, 3, 3, 3])).map(ValidatorId);
        let generation = Generation::first(&self.network);
        let approve = |member| (member, motion.approve(generation, &TEST.key(TestKey::Operator(member))));
        Box::new(Approved { approvals: approvers.map(approve).collect(), motion })
    }

    fn member(&mut self) -> ValidatorId {
        ValidatorId(self.below(MEMBERS) as u16)
    }

    /// It may be weak.
    fn key(&mut self) -> PublicKey {
        let number = self.below(u64::from(KEYS) + 1);
        self.keys.get(number as usize).copied().unwrap_or(PublicKey([0; 32]))
    }

    /// Favours the first few and the last few, and may not exist.
    fn account(&mut self) -> AccountId {
        let (first, count) = self.pick(&[(0, 8), (ACCOUNTS - 8, 60), (0, ACCOUNTS + 200)]);
        AccountId(first + self.below(count.into()) as u32)
    }
}
