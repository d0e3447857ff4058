//! A chain that makes a certified block of each submission at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Cause, now};
use switchyard_ledger::Ledger;
use switchyard_types::*;

pub const VALIDATORS: usize = 7;
pub const LIARS_MAX: usize = 2;
pub const TEST: TestNetwork = TestNetwork::new(1, 8, 1_000_000);

pub type SharedChain = Arc<Mutex<Chain>>;

pub struct Chain {
    pub genesis: Genesis,
    pub ledger: Ledger,
    /// From block 1.
    pub blocks: Vec<(Finality, Block)>,
    epoch: Epoch,
    anchor: Anchor,
    pub recovery: Option<Handoff>,
    /// The members' decision for that recovery, once the validators show it.
    pub decision: Option<Approved<Decision>>,
}

impl Chain {
    pub fn in_version(version: FormatVersion) -> Self {
        Self::under(version, "pbft", FaultModel::Byzantine)
    }

    pub fn under(version: FormatVersion, protocol: &'static str, model: FaultModel) -> Self {
        let genesis = TEST.genesis(Committee::new(VALIDATORS), protocol, model, now());
        Self::from_genesis(Genesis { version: version.0.into(), ..genesis })
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        let accounts = (0..).map_while(|id| genesis.account(AccountId(id)));
        let ledger = Ledger::new(&genesis, accounts);
        let epoch = EpochChain::new(&genesis).current().clone();
        Self {
            anchor: epoch.origin(),
            epoch,
            ledger,
            blocks: Vec::new(),
            genesis,
            recovery: None,
            decision: None,
        }
    }

    /// The block that holds the submission, or its first copy.
    pub fn order(&mut self, submission: Submission) -> Result<Height, Cause> {
        let batches = vec![Batch::of(&[submission]).unwrap()];
        let proposal = Proposal::new(ProposalContent {
            parent: self.anchor.id,
            sequence: self.anchor.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: now(),
            memo: Vec::new(),
            batches: vec![BatchRef { id: batches[0].id(), source: ValidatorId(0) }],
        });
        self.anchor = proposal.anchor();
        let step = Step { execution: Arc::new(self.ledger.execute(&proposal, &batches)), proposal, batches };
        let (block, fate) = (step.blocks().remove(0), step.execution.fates[0]);
        let (finality, height) = (self.seal(&block.header, Round(0), VALIDATORS), block.header.height);
        self.ledger.commit(&Commit {
            epoch: EpochNumber(1),
            steps: vec![step],
            certificate: finality.certificate.clone(),
        });
        self.blocks.push((finality, block));
        match fate {
            Fate::Included => Ok(height),
            Fate::Duplicate { first } => Ok(first),
            Fate::Conflict { .. } => Err(Cause::Conflict),
            Fate::Overtaken => Err(Cause::Overtaken),
            Fate::OutOfOrder => Err(Cause::OutOfOrder),
            other => panic!("no test expects {other:?}"),
        }
    }

    /// Gives the newest block the time of the one before, as if one proposal had made both.
    pub fn share_last_time(&mut self) {
        let [.., (_, before), (_, last)] = &mut self.blocks[..] else { panic!("it takes two blocks") };
        last.header.time = before.header.time;
        let header = last.header.clone();
        self.blocks.last_mut().unwrap().0 = self.seal(&header, Round(0), VALIDATORS);
    }

    pub fn receipt(&self, height: Height) -> (Finality, Inclusion) {
        let (finality, block) = self.blocks[height.0 as usize - 1].clone();
        (finality, Inclusion { height, position: 0, entry: block.entries[0].clone(), path: Vec::new() })
    }

    /// A receipt from block 1 with the submission put in, signed by the liars alone.
    pub fn invent(&self, submission: Submission) -> (Finality, Inclusion) {
        let (finality, mut inclusion) = self.receipt(Height(1));
        inclusion.entry.submission = submission;
        let header = Header { entries_root: inclusion.entry.hash(), ..finality.headers[0].clone() };
        (self.seal(&header, Round(0), LIARS_MAX), inclusion)
    }

    pub fn balance(&self, account: u32) -> u64 {
        self.ledger.account(AccountId(account)).unwrap().balance
    }

    pub fn give_up_all(&mut self) {
        self.give_up_from(Height(1));
    }

    /// By a recovery that knows of no other.
    pub fn give_up_from(&mut self, height: Height) {
        self.give_up_by(height, Recovery::default());
    }

    fn give_up_by(&mut self, height: Height, recovery: Recovery) {
        let (number, first) = (EpochNumber(2), self.blocks[height.0 as usize - 1].1.header.clone());
        let mut next = EpochConfig { number, ..self.epoch.config.clone() };
        next.follow_by(&self.epoch.config, &first.parent, Some(recovery));
        let next_epoch = Some(next.into());
        let header = Header { entries: 0, next_epoch, ..first };
        let certificate = self.seal(&header, Round(1 << 63), VALIDATORS).certificate;
        self.recovery = Some(Handoff { header, certificate });
    }

    /// The recovery's own block then follows `kept`, and is the newest.
    pub fn go_back_to(&mut self, kept: Height) {
        self.give_up_from(kept.next());
        let Handoff { header, certificate } = self.recovery.clone().unwrap();
        self.blocks.truncate(kept.0 as usize);
        self.blocks
            .push((Finality::new(vec![header.clone()], certificate), Block { header, entries: Vec::new() }));
    }

    /// A rollback of version 5 builds on the blocks up to `base`. Those after the `certified` one were only sealed, and those from
    /// `rivals` on are others than this chain had.
    pub fn lose(&mut self, certified: usize, rivals: usize, base: usize) {
        for place in rivals - 1..=base {
            let parent = self.blocks[place - 1].1.header.hash();
            let header = &mut self.blocks[place].1.header;
            (header.parent, header.state_root) = (parent, Digest::ZERO);
        }
        let hashes = Vec::from_iter(self.blocks[..base].iter().map(|(_, block)| block.header.hash()));
        let (certified_block, listed) = (hashes[certified - 1], hashes[certified..].to_vec());
        let sealed =
            Some(SealedBlocks { certified: Height(certified as u64), certified_block, unlisted: 0, listed });
        let (round, sequence, proposal, height, block) = Default::default();
        let blank = Decision::on(&self.epoch, Frontier { round, sequence, proposal, height, block });
        let rollback = Rollback { sealed, ..Decision { accepts_loss: true, ..blank }.rollback().unwrap() };
        self.give_up_by(Height(base as u64 + 1), Recovery { rollback: Some(rollback) });
        let Handoff { header, certificate } = self.recovery.clone().unwrap();
        self.blocks.truncate(base + 1);
        self.blocks[base].1 = Block { header, entries: Vec::new() };
        for place in certified..=base {
            let headers = self.blocks[place..].iter().map(|(_, block)| block.header.clone()).collect();
            self.blocks[place].0 = Finality::new(headers, certificate.clone());
        }
    }

    /// The recovery builds on a sealed rival of the last block but one, which only its own certificate makes final.
    pub fn recover_from_a_sealed_rival(&mut self) {
        let [.., (_, base), (_, last)] = &mut self.blocks[..] else { panic!("it takes two blocks") };
        base.header.entries_root = Digest::ZERO;
        last.header.parent = base.header.hash();
        let base = base.header.clone();
        self.give_up_from(base.height.next());
        let (Handoff { header, certificate }, place) =
            (self.recovery.clone().unwrap(), self.blocks.len() - 2);
        self.blocks[place].0 = Finality::new(vec![base, header], certificate);
    }

    /// A checkpoint in which `member` has retired. The validators know nothing of it.
    pub fn without(&self, member: ValidatorId) -> EpochChain {
        EpochChain::from_checkpoint(&self.genesis, &[self.handoff(|next| next.retire(member))]).unwrap()
    }

    /// It ends the first epoch with block 1, and makes this `change`.
    pub fn handoff(&self, change: impl FnOnce(&mut EpochConfig)) -> Handoff {
        let (first, mut next) = (
            self.blocks[0].1.header.clone(),
            EpochConfig { number: EpochNumber(2), ..self.epoch.config.clone() },
        );
        change(&mut next);
        next.follow_by(&self.epoch.config, &first.parent, None);
        let header = Header { next_epoch: Some(next.into()), ..first };
        let certificate = self.seal(&header, Round(0), VALIDATORS).certificate;
        Handoff { header, certificate }
    }

    /// It begins the same era as `handoff`, but leaves the old keys a day and a thousand blocks more.
    pub fn twin_of(&self, handoff: &Handoff) -> Handoff {
        let (height, time) = (Height(1000), handoff.header.time + Duration::from_secs(86_400));
        let header = Header { height, time, ..handoff.header.clone() };
        Handoff { certificate: self.seal(&header, Round(0), VALIDATORS).certificate, header }
    }

    /// A rollback of all blocks, which goes back to the founding keys of these `members`. Returns its decision.
    pub fn lose_the_keys_of(&mut self, members: Vec<ValidatorId>) -> Approved<Decision> {
        let (round, sequence, proposal, height) = Default::default();
        let base = Frontier { round, sequence, proposal, height, block: self.genesis.header().hash() };
        let mut motion = Decision { accepts_loss: true, ..Decision::on(&self.epoch, base) };
        motion.undone.validator_keys = members;
        self.give_up_by(Height(1), Recovery { rollback: motion.rollback() });
        let header = self.recovery.take().unwrap().header;
        let certificate = self.seal(&header, motion.round(), VALIDATORS).certificate;
        let block = Block { header: header.clone(), entries: Vec::new() };
        self.blocks = vec![(Finality::new(vec![header.clone()], certificate.clone()), block)];
        self.recovery = Some(Handoff { header, certificate });
        let generation = Generation::first(&self.genesis.id());
        let approve = |its| (its, motion.approve(generation, &TEST.key(TestKey::Operator(its))));
        Approved { approvals: self.epoch.committee().validators().map(approve).collect(), motion }
    }

    fn seal(&self, header: &Header, round: Round, signers: usize) -> Finality {
        let slot = Slot { kind: SEAL, round, sequence: self.anchor.sequence };
        let statement = Statement { slot, subject: self.anchor.id, claim: self.epoch.claim_of(header) };
        let sign = |signer| {
            (signer, self.epoch.sign(signer, &TEST.key(TestKey::Validator(signer)), statement).signature)
        };
        let signatures = self.epoch.committee().validators().take(signers).map(sign).collect();
        Finality::new(vec![header.clone()], Quorum { statement, signatures })
    }
}
