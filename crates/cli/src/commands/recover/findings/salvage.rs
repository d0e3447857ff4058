//! What a loss keeps of the lost blocks: new keys, retirements, members' records and freezes.

use std::collections::BTreeMap;

use switchyard_types::limits::SALVAGE_BYTES_MAX;
use switchyard_types::*;

use super::super::chains::Asker;
use super::super::orders;
use super::Findings;

impl Findings {
    /// Asks for the orders that lost blocks may have held.
    pub async fn with_orders(mut self, asker: Asker<'_>) -> Self {
        let asked = [self.those(|_| true), self.strays.clone()].concat();
        let known = self.newest_lost().unwrap_or(&self.epochs);
        self.orders = orders::gather(asker, (self.signers.committee(), &asked), known).await;
        self
    }

    /// Only version 4 keeps anything, or retires a member's number in a block of the old ledger. So a decision that needs it
    /// activates it, unless that would stop a validator.
    pub(super) fn with_salvage(&self, undone: Undone, base: Frontier) -> Undone {
        let (salvage, needed) = (self.salvage(base), FormatVersion::V4);
        let active = self.signers.version.max(undone.version.unwrap_or(FormatVersion::V1));
        let retires_numbers = self.signers.version < FormatVersion::V3
            && usize::from(undone.next_member) > self.signers.committee().numbers();
        let mut releases = self.views.iter().map(|view| view.engine.versions.as_ref());
        let can_run = active >= needed || releases.all(|its| its.is_some_and(|its| its.runs >= needed));
        match can_run && (retires_numbers || !salvage.is_empty()) {
            true => Undone { version: Some(active.max(needed)), salvage, ..undone },
            false => undone,
        }
    }

    fn salvage(&self, base: Frontier) -> Salvage {
        let sealers = self.those(|view| {
            view.engine.frontier.round.is_decided() && view.engine.frontier.block == base.block
        });
        let adopts_base = sealers.len() > self.liars()
            && self.sealed_losses().iter().any(|loss| loss.version >= Some(FormatVersion::V4));
        let mut salvage = Salvage { adopts_base, ..Salvage::default() };
        if let Some(lost) = self.newest_lost() {
            self.keep_seats_of(lost, base, &mut salvage);
        }
        let mut bytes = encode(&salvage).len();
        let fits = |order: &_| {
            bytes += encode(order).len();
            bytes <= SALVAGE_BYTES_MAX
        };
        Salvage { orders: self.lost_orders().into_iter().take_while(fits).collect(), ..salvage }
    }

    /// The lost chain whose keys were in force last. Keys that a chain has replaced can forge a rival of it, but that does
    /// not reach it.
    fn newest_lost(&self) -> Option<&EpochChain> {
        let credible = || self.lost.iter().filter(|lost| self.epochs.is_reached_by(lost, None));
        credible().max_by_key(|lost| {
            let witnesses = self.eras_remembered.iter().filter(|era| lost.has_era(**era)).count();
            (credible().all(|other| other.is_reached_by(lost, None)), witnesses)
        })
    }

    /// A quorum must vote after the recovery. So a validator that the quorum needs keeps its seat, and the key that it runs with.
    fn keep_seats_of(&self, lost: &EpochChain, base: Frontier, salvage: &mut Salvage) {
        let (members, model) = (self.signers.committee(), self.model_after(base));
        let earlier =
            Vec::from_iter(self.epochs.handoffs().iter().map(|its| self.epochs.before(its.header.epoch)));
        let newer = |keys: fn(&EpochChain) -> &[PublicKey]| {
            let pairs = members.validators().filter_map(|its| Some((its, *keys(lost).get(its.index())?)));
            let is_old = |key| earlier.iter().chain([&self.epochs]).any(|its| keys(its).contains(&key));
            Vec::from_iter(pairs.filter(|(_, key)| *key != Account::RETIRED.key && !is_old(*key)))
        };
        salvage.operator_keys = newer(EpochChain::operators);
        salvage.validator_keys = newer(|epochs| &epochs.current().keys);

        let unlisted = self.unlisted();
        let sealers = self.those(|view| !unlisted.contains(&view.validator) && !view.engine.stands_still);
        let mut voters = sealers.clone();
        voters.retain(|its| salvage.validator_keys.iter().all(|(member, _)| member != its));
        if voters.len() < members.quorum(model) {
            salvage.validator_keys.retain(|(member, _)| !sealers.contains(member));
            voters = sealers;
        }
        // The members cannot change while an exit from `raft` is pending.
        if self.certified.pending_switch.as_ref().is_some_and(|switch| switch.model > self.signers.model) {
            return;
        }
        for member in members.validators().filter(|its| lost.current().committee().retired().contains(*its)) {
            let (size, others) =
                (members.size() - salvage.leavers.len() - 1, voters.iter().filter(|its| **its != member));
            if size > 0 && others.count() >= Committee::new(size).quorum(model) {
                voters.retain(|its| *its != member);
                salvage.leavers.push(Leaver { member, successor: self.successor_of(member) });
            }
        }
    }

    /// Whether the `voters` stay a quorum while the decision's new keys and retirements take effect.
    pub(super) fn outlast_salvage(&self, mut voters: Vec<ValidatorId>, decision: &Decision) -> bool {
        let Salvage { validator_keys, leavers, .. } = &decision.undone.salvage;
        let (size, model) = (self.signers.committee().size(), self.model_after(decision.base));
        let rekeyed = validator_keys.iter().map(|(member, _)| (*member, size));
        let retired = leavers.iter().map(|its| its.member).zip((1..size).rev());
        rekeyed.chain(retired).all(|(member, size)| {
            voters.retain(|its| *its != member);
            voters.len() >= Committee::new(size).quorum(model)
        })
    }

    fn successor_of(&self, leaver: ValidatorId) -> Option<ValidatorId> {
        self.later_orders().rev().find_map(|(_, order)| match order {
            MemberOrder::ChangeMembers(its) => match its.motion.change {
                MembershipChange::Retire { successor } if its.motion.member == leaver => Some(successor),
                _ => None,
            },
            _ => None,
        })?
    }

    /// The settled orders beyond the certified chain, oldest first. A base that is only sealed may lack any of them.
    /// An earlier loss has dealt with its own.
    fn later_orders(&self) -> impl DoubleEndedIterator<Item = (ValidatorId, &MemberOrder)> {
        self.orders.iter().filter(|proof| proof.subject().is_some()).filter_map(move |proof| {
            let header = proof.header()?;
            let generation = header.generation.unwrap_or(Generation::first(self.epochs.network()));
            let is_lost = match self.epochs.handoffs().place_of(self.epochs.network(), generation.mark()) {
                GenerationPlace::Current => header.height > self.certified.height,
                GenerationPlace::Unknown => true,
                GenerationPlace::Earlier { .. } | GenerationPlace::Superseded => false,
            };
            match &proof.inclusion.entry.submission.content.action {
                Action::Member { member, order } if is_lost => Some((*member, order)),
                _ => None,
            }
        })
    }

    /// The last word on each subject, the most urgent first.
    pub(super) fn lost_orders(&self) -> Vec<(ValidatorId, StandingOrder)> {
        let (mut records, mut orders) = (BTreeMap::<_, Contact>::new(), BTreeMap::new());
        for (member, order) in self.later_orders() {
            match *order {
                MemberOrder::PostContact(ref its) => {
                    records.entry(member).or_default().update(Contact::clone(its))
                }
                MemberOrder::FreezeAccount { account, frozen: true } => {
                    orders.insert(OrderSubject::Freeze(account), (member, StandingOrder::Freeze { account }));
                }
                // An unfreeze is never kept, since it may rest on a new key that is not.
                MemberOrder::FreezeAccount { account, frozen: false } => {
                    orders.remove(&OrderSubject::Freeze(account));
                }
                MemberOrder::RekeyAccount { account, key } => {
                    orders
                        .insert(OrderSubject::Key(account), (member, StandingOrder::Rekey { account, key }));
                }
                _ => {}
            }
        }
        let posts = records.into_iter().map(|(member, record)| (member, StandingOrder::Post(record)));
        posts.chain(orders.into_values()).collect()
    }
}
