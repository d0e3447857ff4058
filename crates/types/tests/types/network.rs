//! A test network's keys, with which a test signs whatever it likes.

use switchyard_types::*;

pub const KEYS: TestNetwork = TestNetwork::new(1, 4, 100);

pub struct Network {
    pub genesis: Genesis,
    pub epoch: Epoch,
}

impl Network {
    pub fn new(validators: usize, model: FaultModel) -> Self {
        Self::in_version(FormatVersion::NEWEST, validators, model)
    }

    pub fn in_version(version: FormatVersion, validators: usize, model: FaultModel) -> Self {
        let genesis = KEYS.genesis(Committee::new(validators), "first", model, Timestamp(1 << 50));
        let genesis = Genesis { version: version.0.into(), ..genesis };
        Self { epoch: EpochChain::new(&genesis).current().clone(), genesis }
    }

    pub fn epochs(&self) -> EpochChain {
        EpochChain::new(&self.genesis)
    }

    pub fn submission(&self, serial: u8, action: Action) -> Submission {
        let name = Some(Name::of_job("wages", &action));
        let content = Content {
            id: SubmissionId::new(self.genesis.time, &[serial; 10]),
            terms: self.epoch.config.terms(),
            name,
            action,
        };
        Submission::sign(&self.genesis.id(), &KEYS.key(TestKey::Account(AccountId(0))), content)
    }

    pub fn payment(&self, amount: u8) -> Submission {
        let (from, to) = (AccountId(0), AccountId(1));
        let transfer = Transfer { from, to, amount: amount.into(), reference: "May".into() };
        self.submission(amount, Action::Transfers(vec![transfer]))
    }

    pub fn motion(&self, approvers: usize) -> ApprovedMotion {
        let switch = Switch { protocol: "second".into(), model: FaultModel::Crash, height: Height(9) };
        let motion = Motion { number: 0, switch, cancel: false };
        let approve = |member| {
            (
                member,
                motion.approve(Generation::first(&self.genesis.id()), &KEYS.key(TestKey::Operator(member))),
            )
        };
        let approvals = self.epoch.committee().validators().take(approvers).map(approve).collect();
        ApprovedMotion { motion, approvals }
    }

    /// Block 1, which ends the first epoch if `next` gives the model of the second.
    pub fn first_header(&self, next: Option<FaultModel>) -> Header {
        let config = |model| {
            let mut config = EpochConfig { number: EpochNumber(2), model, ..self.epoch.config.clone() };
            config.begin_era(&self.genesis.header().hash());
            config
        };
        Header { next_epoch: next.map(config).map(Box::new), ..child_of(&self.genesis.header(), &self.epoch) }
    }

    /// For the second of three payments in block 2, proved through a handoff and the seal of block 3.
    pub fn receipt(&self) -> Receipt {
        let closing = self.first_header(Some(FaultModel::Byzantine));
        let epoch = Epoch::after(&closing).unwrap();
        let entry = |index: u8| Entry {
            submission: self.payment(index),
            index: index.into(),
            outcomes: vec![Outcome::Settled],
        };
        let mut block = Block { header: child_of(&closing, &epoch), entries: (0..3).map(entry).collect() };
        (block.header.entries, block.header.entries_root) = (3, block.tree().root());
        let (path, sealed) = (block.tree().path(1), child_of(&block.header, &epoch));
        Receipt {
            handoffs: vec![Handoff {
                certificate: seal(&self.epoch, &closing, epoch.committee().exit_quorum()),
                header: closing,
            }],
            finality: Finality {
                certificate: seal(&epoch, &sealed, epoch.quorum()),
                headers: vec![block.header, sealed],
                tie: CheckpointTie::default(),
            },
            inclusion: Inclusion { height: Height(2), position: 1, entry: entry(1), path },
        }
    }
}

fn child_of(parent: &Header, epoch: &Epoch) -> Header {
    let (height, epoch, generation) = (parent.height.next(), epoch.config.number, epoch.config.generation);
    let (entries, entries_root) = (0, Digest::ZERO);
    Header {
        height,
        parent: parent.hash(),
        epoch,
        generation,
        entries,
        entries_root,
        next_epoch: None,
        ..parent.clone()
    }
}

pub fn vote(epoch: &Epoch, signer: u16, statement: Statement) -> Vote {
    let signer = ValidatorId(signer);
    epoch.sign(signer, &KEYS.key(TestKey::Validator(signer)), statement).into_inner()
}

/// Signed by the first `signers` validators.
pub fn quorum(epoch: &Epoch, statement: Statement, signers: usize) -> Quorum {
    let votes = (0..signers as u16).map(|signer| vote(epoch, signer, statement));
    Quorum { statement, signatures: votes.map(|vote| (vote.signer, vote.signature)).collect() }
}

pub fn seal(epoch: &Epoch, header: &Header, signers: usize) -> Certificate {
    let slot = Slot { kind: SEAL, round: Round(3), sequence: Sequence(5) };
    quorum(epoch, Statement { slot, subject: Digest([1; 32]), claim: epoch.claim_of(header) }, signers)
}

/// Every copy of `value` with one byte of its encoding changed that still decodes, with that byte's place.
pub fn with_one_byte_changed<T>(value: &T) -> impl Iterator<Item = (usize, T)>
where
    T: borsh::BorshSerialize + borsh::BorshDeserialize,
{
    let bytes = encode(value);
    (0..bytes.len()).filter_map(move |place| {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        Some((place, borsh::from_slice(&changed).ok()?))
    })
}
