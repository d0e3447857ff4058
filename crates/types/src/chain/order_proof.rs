//! The proof of an order that a rollback should [keep](Salvage). Validators store these apart from their data.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Action, Block, Commit, Contact, CurrencyId, Entry, EpochChain, Finality, Generation,
    GenerationMark, GenerationPlace, Handoff, Handoffs, Header, Height, Inclusion, MemberOrder, MerkleTree,
    NetworkId, Outcome, Proposal, PublicKey, RegistryChange, Role, Scope, StandingOrder, Step, Timestamp,
    ValidatorId,
};

/// A later order on the same subject takes the place of an earlier one. The most urgent subjects come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrderSubject {
    Seat(ValidatorId),
    MemberKey(ValidatorId, Role),
    Issuer(CurrencyId),
    Overseer,
    /// With the parts of the record that the order gives.
    Record(ValidatorId, [bool; 4]),
    Freeze(AccountId),
    Key(AccountId),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderProof {
    pub finality: Finality,
    pub inclusion: Inclusion,
}

/// What a validator remembers of standing orders.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum OrderEvidence {
    Order(Box<OrderProof>),
    /// That of a rollback which has kept something. The rollback's handoff proves it.
    Rollback(Proposal),
}

impl OrderEvidence {
    pub fn all_in(commit: &Commit) -> impl Iterator<Item = Self> {
        let proposals = commit.steps.iter().map(|step| &step.proposal);
        let rollbacks =
            proposals.filter(|its| its.rollback().is_some_and(|rollback| !rollback.salvage.is_empty()));
        let orders = OrderProof::all_in(commit).into_iter().map(Box::new).map(Self::Order);
        orders.chain(rollbacks.cloned().map(Self::Rollback))
    }
}

impl OrderProof {
    /// Those of all the orders in `commit` that have a subject.
    fn all_in(commit: &Commit) -> Vec<Self> {
        let has_order = |step: &&Step| step.included().any(|its| matches!(its.scope, Scope::Member(_)));
        let mut proofs = Vec::new();
        for Block { header, entries } in
            commit.steps.iter().filter(has_order).filter_map(Step::blocks_if_whole).flatten()
        {
            let tree =
                std::cell::LazyCell::new(|| MerkleTree::new(entries.iter().map(Entry::hash).collect()));
            for (position, entry) in (0..).zip(&entries).filter(|(_, entry)| subject_of(entry).is_some()) {
                let (height, path) = (header.height, tree.path(position));
                proofs.push(Self {
                    finality: commit.finality(height).expect("the block is of this commit"),
                    inclusion: Inclusion { height, position, entry: entry.clone(), path },
                });
            }
        }
        proofs
    }

    /// None unless the order has settled, and is of a kind that a rollback keeps.
    pub fn subject(&self) -> Option<OrderSubject> {
        subject_of(&self.inclusion.entry)
    }

    /// The order with its member, if it has a subject.
    pub fn order(&self) -> Option<(ValidatorId, &MemberOrder)> {
        match &self.inclusion.entry.submission.content.action {
            Action::Member { member, order } => self.subject().map(|_| (*member, order)),
            _ => None,
        }
    }

    /// What a rollback keeps of it, if it is a motion that has named an issuer.
    pub fn dismissal(&self) -> Option<StandingOrder> {
        match (self.subject()?, &self.inclusion.entry.outcomes[..]) {
            (OrderSubject::Issuer(currency), &[Outcome::Opened(successor)]) => {
                Some(StandingOrder::Dismiss { currency, successor })
            }
            _ => None,
        }
    }

    /// What a rollback keeps of it, if it is a motion on the overseer.
    pub fn appointment(&self) -> Option<StandingOrder> {
        let MemberOrder::Registry(order) = self.order()?.1 else { return None };
        match order.motion()?.change {
            RegistryChange::Overseer { member } => Some(StandingOrder::Oversee { overseer: member }),
            RegistryChange::Sponsor { .. } => None,
        }
    }

    /// The key that the order gives to a member, from the next epoch on.
    pub fn member_key(&self) -> Option<(ValidatorId, Role, PublicKey)> {
        let OrderSubject::MemberKey(member, role) = self.subject()? else { return None };
        match self.order()?.1 {
            MemberOrder::RekeyValidator { key, .. } | MemberOrder::RekeyValidatorAlone { key, .. } => {
                Some((member, role, *key))
            }
            MemberOrder::ChangeOperator(its) => Some((member, role, its.motion.key)),
            _ => None,
        }
    }

    /// That of the order's block. Only a false proof lacks it.
    pub fn header(&self) -> Option<&Header> {
        self.finality.header(self.inclusion.height)
    }

    /// It is greater for a later order. Heights repeat after a rollback, so block time comes first.
    pub fn rank(&self) -> Option<(Timestamp, Height, u32)> {
        self.header().map(|header| (header.time, header.height, self.inclusion.position))
    }

    /// A rollback can take block time back too, so orders rank by their generations first.
    pub fn rank_on(&self, network: &NetworkId, handoffs: &Handoffs) -> impl Ord + use<> {
        (self.ended_at(network, handoffs), self.rank())
    }

    /// The height of the handoff that has ended its generation, and whether that has superseded it. Such a generation came
    /// after the one that the handoff belongs to. A generation that has not ended comes last.
    pub fn ended_at(&self, network: &NetworkId, handoffs: &Handoffs) -> (Height, bool) {
        let mark = self.mark(network);
        if let GenerationPlace::Earlier { last } = handoffs.place_of(network, mark) {
            return (last.height, false);
        }
        let supersedes =
            |its: &&Handoff| its.rollback().is_some_and(|rollback| rollback.supersedes.contains(&mark));
        (handoffs.recoveries().find(supersedes).map_or(Height(u64::MAX), |its| its.header.height), true)
    }

    fn mark(&self, network: &NetworkId) -> GenerationMark {
        self.header().and_then(|its| its.generation).unwrap_or(Generation::first(network)).mark()
    }

    /// That of its block's generation.
    pub fn place_on<'a>(&self, network: &NetworkId, handoffs: &'a Handoffs) -> GenerationPlace<'a> {
        handoffs.place_of(network, self.mark(network))
    }

    /// Whether a recovery of `chain` has given up its block.
    pub fn is_given_up_on(&self, chain: &EpochChain) -> bool {
        self.header().is_some_and(|header| match chain.place_of(chain.generation_of(header).mark()) {
            GenerationPlace::Earlier { last } => {
                header != last && !last.may_follow(header.height, header.hash())
            }
            GenerationPlace::Superseded => true,
            GenerationPlace::Current | GenerationPlace::Unknown => false,
        })
    }

    /// Whether a quorum of the keys that its epoch has on `chain` has sealed the order. Their thieves could do that too.
    pub fn is_sealed_on(&self, chain: &EpochChain) -> bool {
        self.finality.clone().check(chain).and_then(|finality| self.inclusion.check(&finality)).is_ok()
    }

    /// Whether the order is in a block of `chain`, by the seals of more members than can lie whose keys are still in force.
    pub fn holds_on(&self, chain: &EpochChain) -> bool {
        self.is_sealed_on(chain)
            && self
                .header()
                .is_some_and(|its| chain.has_honest_sealer(chain, its.epoch, &self.finality.certificate))
    }
}

fn subject_of(entry: &Entry) -> Option<OrderSubject> {
    let (Action::Member { member, order }, [Outcome::Settled | Outcome::Opened(_)]) =
        (&entry.submission.content.action, &entry.outcomes[..])
    else {
        return None;
    };
    match order {
        _ if *order == MemberOrder::RESUME => None,
        MemberOrder::SetCurrency(its) => Some(OrderSubject::Issuer(its.motion.currency)),
        MemberOrder::FreezeAccount { account, .. } => Some(OrderSubject::Freeze(*account)),
        MemberOrder::RekeyAccount { account, .. } => Some(OrderSubject::Key(*account)),
        MemberOrder::ChangeMembers(its) if its.motion.application().is_none() => {
            Some(OrderSubject::Seat(its.motion.member))
        }
        MemberOrder::RekeyValidator { .. } | MemberOrder::RekeyValidatorAlone { .. } => {
            Some(OrderSubject::MemberKey(*member, Role::Validator))
        }
        MemberOrder::ChangeOperator(its) => Some(OrderSubject::MemberKey(its.motion.member, Role::Operator)),
        MemberOrder::Registry(its) => {
            matches!(its.motion()?.change, RegistryChange::Overseer { .. }).then_some(OrderSubject::Overseer)
        }
        MemberOrder::PostContact(its) => {
            let Contact { peer, api, api_certificates: servers, client_certificates: clients } = &**its;
            let parts = [peer.is_some(), api.is_some(), servers.is_some(), clients.is_some()];
            Some(OrderSubject::Record(*member, parts))
        }
        _ => None,
    }
}
