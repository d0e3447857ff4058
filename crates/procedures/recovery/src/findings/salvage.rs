//! What a rollback keeps of the lost blocks: new keys, retirements, members' records and freezes.

use std::collections::BTreeMap;

use switchyard_types::limits::SALVAGE_BYTES_MAX;
use switchyard_types::{
    Committee, Contact, Decision, EpochChain, EpochConfig, FaultModel, FormatVersion, Frontier,
    GenerationPlace, Leaver, MemberOrder, MembershipChange, OrderProof, OrderSubject, PublicKey, Role,
    SEALED_BYTES_MAX, Salvage, StandingOrder, Undone, ValidatorId, encode,
};
use switchyard_user_io::Failure;

use super::super::chains::Asker;
use super::super::orders::Step;
use super::super::{kept, orders};
use super::{Findings, list, sealed_headers};

impl Findings {
    /// Asks for the orders that lost blocks may have held.
    pub async fn with_orders(mut self, asker: Asker<'_>) -> Self {
        let known = self.newest_lost().unwrap_or(&self.epochs);
        self.orders = orders::gather(asker, (self.signers.committee(), &self.answering), known).await;
        self
    }

    pub(super) fn with_salvage(&self, undone: Undone, base: Frontier) -> Undone {
        let mut kept_seats = self.kept_seats.clone();
        kept_seats.retain(|member| self.leavers(base).iter().any(|its| its.member == *member));
        Undone { salvage: self.salvage(base), kept_seats, ..undone }
    }

    /// Whether the decision goes on in a version in which the newest operator keys alone approve it.
    pub(super) fn keeps_all(&self, undone: &Undone) -> bool {
        undone.version.max(Some(self.signers.version)) >= Some(FormatVersion::V5)
    }

    pub fn require_seats_of_leavers(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(member) = self.kept_seats.iter().find(|its| !decision.undone.kept_seats.contains(its))
        else {
            return Ok(());
        };
        let message =
            format!("--keep-seat is for a member that the rollback would retire again, and {member} is none");
        Err(Failure::input("usage", message))
    }

    /// The members' own word on the overseer counts, since the validators may have forgotten the motion.
    pub fn naming_overseer(self, overseer: Option<ValidatorId>) -> Self {
        let stated = overseer.map(|member| (member, StandingOrder::Oversee { overseer }));
        Self { stated_overseer: stated, ..self }
    }

    pub fn require_overseer_named(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(stated @ (member, _)) = &self.stated_overseer else { return Ok(()) };
        if self.signers.committee().has(*member) && decision.undone.salvage.orders.contains(stated) {
            return Ok(());
        }
        let message = "--overseer takes a member of the kept chain";
        Err(Failure::input("usage", message))
    }

    /// A rollback undoes the overseer's restrictions, which would have outlasted its removal. Somebody must repeat them before
    /// anything settles, and the ledger waits only for an overseer that it has.
    pub(super) fn require_overseer_awaited(&self, decision: &Decision) -> Result<(), Failure> {
        let is_removal = |(_, its): &(_, StandingOrder)| *its == StandingOrder::Oversee { overseer: None };
        if !decision.undone.salvage.orders.iter().any(is_removal) {
            return Ok(());
        }
        let message = "a lost motion has removed the overseer, and the rollback undoes the restrictions that it left behind. \
                       Propose with --overseer, and name the member that is to repeat them. Nothing settles until it has \
                       resumed, and the members can then remove it again";
        Err(Failure::input("usage", message))
    }

    /// Whether `base` is the block of a rollback that an honest validator has sealed.
    fn adopts(&self, base: Frontier) -> bool {
        let sealers = self.those(|view| {
            view.engine.frontier.round.is_decided() && view.engine.frontier.block == base.block
        });
        sealers.len() > self.liars()
            && self.sealed_rollbacks().iter().any(|rollback| rollback.version >= Some(FormatVersion::V4))
    }

    fn salvage(&self, base: Frontier) -> Salvage {
        let mut salvage = Salvage { adopts_base: self.adopts(base), ..Salvage::default() };
        let lost = self.newest_lost().unwrap_or(&self.epochs);
        [salvage.validator_keys, salvage.operator_keys] = Role::BOTH.map(|role| self.newest_keys(lost, role));
        salvage.leavers = self.leavers(base);
        salvage.leavers.retain(|its| !self.kept_seats.contains(&its.member));
        // Those that run go last, since the quorums before that may need them. An earlier rollback has fixed its own order.
        let named = self.named.unwrap_or_else(|| self.those(|_| true).into_iter().collect());
        let pending = self.leavers_pending(base);
        salvage.leavers.sort_by_key(|its| (!pending.contains(its)).then(|| named.contains(its.member)));
        // The list of sealed blocks shares the proposal's memo.
        let room =
            |salvage: &Salvage| (SALVAGE_BYTES_MAX - SEALED_BYTES_MAX).saturating_sub(encode(salvage).len());
        // Dismissals are few, and a false one gives nobody authority.
        let is_dismissal = |(_, its): &(_, StandingOrder)| matches!(its, StandingOrder::Dismiss { .. });
        salvage.orders = self.last_words(true).into_iter().filter(is_dismissal).collect();
        let (named, others): (Vec<_>, Vec<_>) =
            (self.lost_orders().into_iter().filter(|its| !is_dismissal(its)))
                .partition(|(_, its)| matches!(its, StandingOrder::Oversee { .. }));
        salvage.orders.extend(self.stated_overseer.clone().or(named.into_iter().next()));
        salvage.orders.extend(kept::fit(&others, room(&salvage)));
        // A false freeze gives nobody authority. These come last, so that they crowd nothing out.
        let doubted = self.doubted_orders();
        let freezes = doubted.iter().filter_map(kept::freeze_for).map(|(_, freeze)| freeze);
        let freezes = Vec::from_iter(freezes.filter(|its| !salvage.orders.contains(its)));
        salvage.orders.extend(kept::fit(&freezes, room(&salvage)));
        salvage
    }

    /// The lost chain whose keys were in force last. Keys that a chain has replaced can forge a rival of it, but that does
    /// not reach it.
    pub fn newest_lost(&self) -> Option<&EpochChain> {
        let credible = || self.lost.iter().filter(|lost| self.epochs.is_reached_by(lost, None));
        credible().max_by_key(|lost| {
            (credible().all(|other| other.is_reached_by(lost, None)), self.witnesses_of(lost))
        })
    }

    /// Refuses a rollback after whose retirements too few of the validators that it names would be left.
    pub(super) fn require_leavers_spared(&self, decision: &Decision) -> Result<(), Failure> {
        let Salvage { validator_keys, leavers, .. } = &decision.undone.salvage;
        let mut voters = self.readmitted_by(decision);
        voters.extend(self.those(|view| {
            decision.starts.contains(&(view.validator, view.engine.start))
                && view.engine.key.is_some_and(|key| validator_keys.contains(&(view.validator, key)))
                && !voters.contains(&view.validator)
        }));
        let spared = self.leavers_spared(leavers.clone(), voters, self.model_after(decision.base));
        let needed = Vec::from_iter(leavers.iter().filter(|its| !spared.contains(its)).map(|its| its.member));
        if needed.is_empty() {
            return Ok(());
        }
        let message = format!(
            "the network could not go on after these members have retired again: {}. Start more validators, and propose \
             another decision. If there are no more, or an exit from raft is pending, give those members their seats back \
             with --keep-seat",
            list(&needed)
        );
        Err(Failure::not_now("not_enough_validators", message).with("leavers", needed))
    }

    /// The keys that the `newest` of the lost chains has given, and those that it has missed and an honest member knows.
    fn newest_keys(&self, newest: &EpochChain, role: Role) -> Vec<(ValidatorId, PublicKey)> {
        let mut keys = BTreeMap::from_iter(newest.keys_beyond(&self.epochs, role));
        for rival in self.rivals_of(newest) {
            for (member, key) in rival.keys_beyond(&self.epochs, role) {
                keys.entry(member).or_insert(key);
            }
        }
        keys.extend(self.keys_waiting(role));
        keys.into_iter().collect()
    }

    /// Those whose orders have receipts, but came too late for the last handoff that anybody remembers.
    pub(super) fn keys_waiting(&self, role: Role) -> impl Iterator<Item = (ValidatorId, PublicKey)> {
        let keys = self.orders_waiting().filter_map(OrderProof::member_key);
        let keys = keys.filter(move |(member, its, _)| *its == role && self.signers.committee().has(*member));
        keys.map(|(member, _, key)| (member, key))
    }

    fn orders_waiting(&self) -> impl Iterator<Item = &OrderProof> {
        let lost = self.newest_lost().unwrap_or(&self.epochs);
        self.later_steps().filter_map(move |step| {
            let Step::Order(proof) = step else { return None };
            // If more validators than can lie hold a proof, it may be of a generation whose handoff is forgotten.
            let is_waiting = match proof.place_on(lost.network(), lost.handoffs()) {
                GenerationPlace::Current => proof.header()?.epoch >= lost.current().epoch,
                place => place == GenerationPlace::Unknown,
            };
            is_waiting.then_some(&**proof)
        })
    }

    /// The lost chains that the `newest` has not overtaken, and that the checkpoint or more validators than can lie show.
    pub(super) fn rivals_of<'a>(&'a self, newest: &'a EpochChain) -> impl Iterator<Item = &'a EpochChain> {
        self.lost.iter().filter(move |its| {
            let is_pinned = self.checkpoint.as_ref().is_some_and(|own| own.has_every_era_of(its));
            !its.is_overtaken_by(newest, None) && (is_pinned || self.witnesses_of(its) > self.liars())
        })
    }

    /// All the members of the certified chain who have left since, or were about to, in the order in which they retire again.
    pub(super) fn leavers(&self, base: Frontier) -> Vec<Leaver> {
        let lost = self.newest_lost().unwrap_or(&self.epochs);
        let leaver = |member| Leaver { member, successor: self.successor_of(member) };
        let mut leavers = self.leavers_pending(base);
        let known = [lost].into_iter().chain(self.rivals_of(lost)).map(|its| &its.current().config);
        let known = known.flat_map(|its| {
            Vec::from_iter(its.committee().retired().iter().map(leaver).chain(its.leavers()))
        });
        let waiting = self.orders_waiting().filter_map(|proof| match proof.subject()? {
            OrderSubject::Seat(member) => Some(leaver(member)),
            _ => None,
        });
        for leaver in known.chain(waiting) {
            if self.signers.committee().has(leaver.member)
                && leavers.iter().all(|its| its.member != leaver.member)
            {
                leavers.push(leaver);
            }
        }
        leavers
    }

    /// Those whom an earlier rollback of the kept chain has yet to retire.
    fn leavers_pending(&self, base: Frontier) -> Vec<Leaver> {
        let sealed = self.epoch_begun_by(base).filter(|_| self.adopts(base));
        sealed.as_ref().unwrap_or(&self.epochs.current().config).leavers()
    }

    /// The `leavers` without whom the `voters` stay a quorum. Two members stay, since one alone could admit no other.
    pub(super) fn leavers_spared(
        &self,
        mut leavers: Vec<Leaver>,
        mut voters: Vec<ValidatorId>,
        model: FaultModel,
    ) -> Vec<Leaver> {
        // The members cannot change while an exit from `raft` is pending.
        if self.certified.pending_switch.as_ref().is_some_and(|switch| switch.model > self.signers.model) {
            return Vec::new();
        }
        let mut size = self.signers.committee().size();
        leavers.retain(|Leaver { member, .. }| {
            let others = voters.iter().filter(|its| *its != member).count();
            let is_spared = size > 2 && others >= Committee::new(size - 1).quorum(model);
            if is_spared {
                voters.retain(|its| its != member);
                size -= 1;
            }
            is_spared
        });
        leavers
    }

    /// Present if `base` is only sealed, and ends the epoch.
    fn epoch_begun_by(&self, base: Frontier) -> Option<EpochConfig> {
        let header = self.views.iter().flat_map(sealed_headers).find(|its| its.hash() == base.block)?;
        header.next_epoch.map(|next| *next).filter(|next| next.number > self.signers.epoch)
    }

    /// The validators from which the base of `decision` takes their keys, if the rest are no quorum. Seals with those keys must
    /// finish the base, and seals with the new keys must follow. One process has one key, so that takes a further decision.
    pub fn rekeyed_by_base(&self, decision: &Decision) -> Vec<ValidatorId> {
        let is_certified =
            self.certified.hash() == decision.base.block && self.signers.epoch > decision.epoch;
        let certified = is_certified.then(|| self.epochs.current().config.clone());
        let Some(next) = certified.or_else(|| self.epoch_begun_by(decision.base)) else { return Vec::new() };
        let named = decision.named().into_iter();
        let named = named.filter(|its| next.committee().has(*its) && self.signers.committee().has(*its));
        let (rekeyed, rest): (Vec<_>, Vec<_>) = named.partition(|its| {
            let running =
                self.views.iter().find(|view| view.validator == *its).and_then(|view| view.engine.key);
            running.is_some_and(|key| key != next.validators[its.index()])
        });
        if rest.len() < next.committee().quorum(next.model) { rekeyed } else { Vec::new() }
    }

    fn successor_of(&self, leaver: ValidatorId) -> Option<ValidatorId> {
        self.later_steps().rev().find_map(|step| match step {
            Step::Order(proof) => match proof.order()?.1 {
                MemberOrder::ChangeMembers(its) => match its.motion.change {
                    MembershipChange::Retire { successor } if its.motion.member == leaver => Some(successor),
                    _ => None,
                },
                _ => None,
            },
            Step::Doubted(_) => None,
            Step::Rollback(_, kept) => {
                kept.leavers.iter().find(|its| its.member == leaver).map(|its| its.successor)
            }
        })?
    }

    /// What lies beyond the certified chain, oldest first. A base that is only sealed may lack any of it. A rollback of that chain
    /// has dealt with the orders before it.
    fn later_steps(&self) -> impl DoubleEndedIterator<Item = &Step> {
        self.orders.iter().filter(|step| match step {
            Step::Order(proof) | Step::Doubted(proof) => {
                match proof.place_on(self.epochs.network(), self.epochs.handoffs()) {
                    GenerationPlace::Current => {
                        proof.header().is_some_and(|its| its.height > self.certified.height)
                    }
                    GenerationPlace::Unknown => true,
                    GenerationPlace::Earlier { .. } | GenerationPlace::Superseded => false,
                }
            }
            Step::Rollback(handoff, _) => !self.epochs.holds(handoff),
        })
    }

    /// The last word on each subject that is believed.
    pub(super) fn lost_orders(&self) -> Vec<(ValidatorId, StandingOrder)> {
        self.last_words(false)
    }

    /// The last words that are not.
    pub(super) fn doubted_orders(&self) -> Vec<(ValidatorId, StandingOrder)> {
        let believed = self.lost_orders();
        self.last_words(true).into_iter().filter(|its| !believed.contains(its)).collect()
    }

    fn last_words(&self, with_doubted: bool) -> Vec<(ValidatorId, StandingOrder)> {
        let (mut records, mut orders) = (BTreeMap::<_, Contact>::new(), BTreeMap::new());
        for step in self.later_steps() {
            let given = match step {
                Step::Rollback(_, kept) => kept.orders.clone(),
                Step::Doubted(_) if !with_doubted => continue,
                Step::Order(proof) | Step::Doubted(proof) => {
                    let Some((member, order)) = proof.order() else { continue };
                    let order = match *order {
                        MemberOrder::PostContact(ref its) => StandingOrder::Post(Contact::clone(its)),
                        MemberOrder::RekeyAccount { account, key } => StandingOrder::Rekey { account, key },
                        MemberOrder::FreezeAccount { account, frozen: true } => {
                            StandingOrder::Freeze { account }
                        }
                        // An unfreeze is never kept, since it may rest on a new key that is not.
                        // One that replaced keys may have forged lifts nothing.
                        MemberOrder::FreezeAccount { account, frozen: false }
                            if matches!(step, Step::Order(_)) =>
                        {
                            orders.remove(&OrderSubject::Freeze(account));
                            continue;
                        }
                        _ => match proof.dismissal().or(proof.appointment()) {
                            Some(order) => order,
                            None => continue,
                        },
                    };
                    vec![(member, order)]
                }
            };
            for (member, order) in given {
                match order {
                    StandingOrder::Post(its) => records.entry(member).or_default().update(its),
                    StandingOrder::Freeze { account } => {
                        _ = orders.insert(OrderSubject::Freeze(account), (member, order))
                    }
                    StandingOrder::Dismiss { currency, successor } => {
                        let (_, kept) =
                            orders.entry(OrderSubject::Issuer(currency)).or_insert((member, order));
                        if let StandingOrder::Dismiss { successor: latest, .. } = kept {
                            *latest = successor.max(*latest);
                        }
                    }
                    StandingOrder::Oversee { .. } => {
                        _ = orders.insert(OrderSubject::Overseer, (member, order))
                    }
                    StandingOrder::Rekey { account, .. } => {
                        _ = orders.insert(OrderSubject::Key(account), (member, order))
                    }
                }
            }
        }
        let posts = records.into_iter().map(|(member, record)| (member, StandingOrder::Post(record)));
        posts.chain(orders.into_values()).collect()
    }
}
