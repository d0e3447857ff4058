//! Whole chains with true signatures, which change their keys and members, and go back by decisions.

use switchyard_types::*;

use crate::network::*;

#[derive(Clone)]
pub struct History {
    pub epochs: EpochChain,
    /// By height.
    pub blocks: Vec<Header>,
}

/// The key that replaces a member's first.
pub fn second_key(role: TestKey) -> SecretKey {
    TestNetwork::new(2, 4, 100).key(role)
}

fn secret_of(role: TestKey, listed: &PublicKey) -> SecretKey {
    Some(KEYS.key(role)).filter(|first| first.public_key() == *listed).unwrap_or_else(|| second_key(role))
}

pub fn members(numbers: impl IntoIterator<Item = u16>) -> Vec<ValidatorId> {
    numbers.into_iter().map(ValidatorId).collect()
}

impl History {
    pub fn new(founders: usize, model: FaultModel) -> Self {
        Self::in_version(FormatVersion::NEWEST, founders, model)
    }

    pub fn in_version(version: FormatVersion, founders: usize, model: FaultModel) -> Self {
        let network = Network::in_version(version, founders, model);
        Self { epochs: network.epochs(), blocks: vec![network.genesis.header()] }
    }

    pub fn tip(&self) -> &Header {
        self.blocks.last().unwrap()
    }

    /// One more block, which `tag` tells from its rivals.
    pub fn paid(&self, tag: u8) -> Self {
        let (parent, epoch, mut longer) = (self.tip(), &self.epochs.current().config, self.clone());
        longer.blocks.push(Header {
            height: parent.height.next(),
            parent: parent.hash(),
            epoch: epoch.number,
            generation: epoch.generation,
            state_root: Digest([tag; 32]),
            next_epoch: None,
            ..parent.clone()
        });
        longer
    }

    /// Every member seals the newest block.
    pub fn certificate(&self, round: Round) -> Certificate {
        let (header, signers) = (self.tip(), self.epochs.signers(self.tip().epoch).unwrap());
        let slot = Slot { kind: SEAL, round, sequence: Sequence(header.height.0) };
        let statement = Statement { slot, subject: header.hash(), claim: signers.claim_of(header) };
        let seal = |member: ValidatorId| {
            let key = secret_of(TestKey::Validator(member), &signers.keys[member.index()]);
            (member, signers.sign(member, &key, statement).signature)
        };
        Quorum { statement, signatures: signers.committee().validators().map(seal).collect() }
    }

    fn ended(&self, decision: Option<&Decision>, change: impl FnOnce(&mut EpochConfig)) -> Self {
        self.ended_after(self.tip().hash(), decision, change)
    }

    /// A forger can name any `parent`.
    pub fn ended_after(
        &self,
        parent: Digest,
        decision: Option<&Decision>,
        change: impl FnOnce(&mut EpochConfig),
    ) -> Self {
        let recovery = decision.and_then(|its| its.proposal().recovery());
        self.ended_as(parent, (decision.map_or(Round(0), Decision::round), recovery), change)
    }

    /// A forger can also put any `recovery` into the header, and seal that in any `round`.
    pub fn ended_as(
        &self,
        parent: Digest,
        (round, recovery): (Round, Option<Recovery>),
        change: impl FnOnce(&mut EpochConfig),
    ) -> Self {
        let (ended, mut longer) = (&self.epochs.current().config, self.paid(0));
        longer.blocks.last_mut().unwrap().parent = parent;
        let mut next = EpochConfig { number: ended.number.next(), ..ended.clone() };
        change(&mut next);
        next.follow_by(ended, &parent, recovery);
        longer.blocks.last_mut().unwrap().next_epoch = Some(next.into());
        let certificate = longer.certificate(round);
        let handoff = Handoff { header: longer.tip().clone(), certificate };
        longer.epochs.extend(&handoff).unwrap();
        longer
    }

    /// The same, with only these members' seals on the newest handoff.
    pub fn sealed_by(&self, sealers: impl IntoIterator<Item = u16>) -> Self {
        let (mut last, sealers) = (self.epochs.handoffs().last().unwrap().clone(), members(sealers));
        last.certificate.signatures.retain(|(sealer, _)| sealers.contains(sealer));
        let mut epochs = self.epochs.before(last.header.epoch);
        epochs.extend(&last).unwrap();
        Self { epochs, blocks: self.blocks.clone() }
    }

    /// The `decision` also keeps the new validator keys of these members.
    pub fn recovered_with_keys(&self, decision: &Decision, numbers: impl IntoIterator<Item = u16>) -> Self {
        self.ended(Some(decision), |next| {
            for member in members(numbers) {
                next.validators[member.index()] = second_key(TestKey::Validator(member)).public_key();
            }
        })
    }

    pub fn changed(&self, change: impl FnOnce(&mut EpochConfig)) -> Self {
        self.ended(None, change)
    }

    pub fn with_new_keys(&self, numbers: impl IntoIterator<Item = u16>) -> Self {
        self.changed(|next| {
            for member in members(numbers) {
                next.validators[member.index()] = second_key(TestKey::Validator(member)).public_key();
            }
        })
    }

    pub fn with_newcomer(&self) -> Self {
        self.changed(|next| {
            let member = ValidatorId(next.validators.len() as u16);
            let key = |role| KEYS.key(role).public_key();
            next.admit(key(TestKey::Validator(member)), key(TestKey::Operator(member)));
        })
    }

    /// It keeps the newest block, and accepts no rollback.
    pub fn decision(&self) -> Decision {
        let (height, block) = (self.tip().height, self.tip().hash());
        let base = Frontier { round: Round(0), sequence: Sequence(height.0), proposal: block, height, block };
        let follows = self.epochs.handoffs().generations_passed().collect();
        Decision { follows, ..Decision::on(self.epochs.current(), base) }
    }

    /// It goes back to this chain, and supersedes the recoveries of the `lost` one.
    pub fn rollback_of(&self, lost: &Self) -> Decision {
        let mut decision = Decision { accepts_loss: true, ..self.decision() };
        let passed = lost.epochs.handoffs().generations_passed();
        decision.undone.generations = passed.filter(|its| !decision.follows.contains(its)).collect();
        decision.undone.next_member = lost.epochs.current().committee().numbers() as u16;
        decision
    }

    pub fn recovered(&self, decision: &Decision) -> Self {
        self.ended(Some(decision), |next| {
            while next.validators.len() < decision.undone.next_member.into() {
                let nobody = next.admit(Account::RETIRED.key, Account::RETIRED.key);
                next.retire(nobody);
            }
        })
    }
}
