//! What the validators of a stalled network say and can prove, and what follows for a decision.

mod base;
mod holders;
mod report;
mod restarts;
mod risk;
mod salvage;
mod sealed;
mod soundness;
#[cfg(test)]
mod tests;
mod undone;
mod verdicts;

use std::collections::BTreeSet;

use switchyard_engine::{EngineStatus, Phase};
use switchyard_node::survey::View;
use switchyard_types::{
    ACCOUNTS_MAX, Approved, Decision, Epoch, EpochChain, EpochNumber, FaultModel, Finality, Frontier,
    Handoff, Header, Round, Sequence, Signers, Slot, StandingOrder, Undone, ValidatorId, ValidatorSet,
};
use switchyard_user_io::Failure;
use switchyard_user_io::values::list;

use self::risk::Risk;
use self::undone::ACCOUNTS_UNSEEN;
use super::chains;
use super::chains::{Answer, Asker, Place};

pub struct Findings {
    /// The highest block whose certificate some validator has shown.
    pub certified: Header,
    /// The slot of that certificate, unless the block ends its epoch.
    slot: Option<Slot>,
    /// The proposal that this certificate names, or the origin of the next epoch.
    anchor: Frontier,
    /// The proofs of later blocks that validators have only sealed.
    pub certificates: Vec<Finality>,
    /// The epochs of its chain as far as that block, and the validator that showed them.
    pub epochs: EpochChain,
    pub holder: ValidatorId,
    /// The newest in that validator's log, whose keys its links take.
    pub linked: Signers,
    /// Those of the epoch that follows that block.
    signers: Signers,
    /// Of the validators on that chain.
    views: Vec<View>,
    /// All that answer, also without a seat or from another chain.
    answering: Vec<ValidatorId>,
    /// Those that answer, and may hold more, but have not proved what they say.
    unproved: Vec<ValidatorId>,
    /// The validators on a chain that was given up.
    strays: Vec<ValidatorId>,
    /// Those whose chains have left this one, by a recovery that it knows nothing of or by none.
    disputed: Vec<ValidatorId>,
    /// Chains of epochs that are proved, and whose blocks no validator holds. The furthest is the last.
    lost: Vec<EpochChain>,
    /// The chains in each validator's file `epochs` and in its checkpoint.
    memories: Vec<(ValidatorId, EpochChain)>,
    /// The folder's.
    checkpoint: Option<EpochChain>,
    /// The decision that the holder shows for its newest recovery.
    carried_out: Option<Approved<Decision>>,
    /// The most accounts that each validator has known of, the highest first.
    accounts: Vec<u32>,
    /// The fault models under which so many remember their chains that an honest one of them was in every quorum, also on
    /// a chain that was given up.
    past_remembered_under: Vec<FaultModel>,
    /// The blocks of the user's receipts that are not known to lie at or before `certified`.
    receipted: Vec<Header>,
    /// The standing orders that validators remember, oldest first.
    orders: Vec<super::orders::Step>,
    /// The leavers whom the drafter wants back.
    kept_seats: Vec<ValidatorId>,
    /// The overseer whom the drafter names.
    stated_overseer: Option<(ValidatorId, StandingOrder)>,
    /// The validators that a decision names, if it has been drafted already.
    named: Option<ValidatorSet>,
}

impl Findings {
    /// The drafter of a decision has `shown` lost chains that no validator may know of.
    pub async fn gather(
        asker @ (client, _): Asker<'_>,
        without: &[ValidatorId],
        shown: &[EpochChain],
    ) -> Result<Self, Failure> {
        let (answers, mut unproved) = chains::answers(asker, without).await;
        let checkpoint = client.network().checkpoint.as_ref();
        let places = chains::places(&answers, checkpoint);
        let those = |place| {
            answers.iter().zip(&places).filter(move |(_, its)| **its == place).map(|(answer, _)| answer)
        };
        for Answer { view: View { validator: holder, engine, .. }, chain, decision, .. } in
            those(Place::Canonical)
        {
            let Some((certified, certificate)) = chains::header(asker, (*holder, chain), engine.height).await
            else {
                continue;
            };
            let seal = certificate.filter(|_| certified.next_epoch.is_none()).map(|its| its.statement);
            let origin = || Epoch::after(&certified).map(|next| (Sequence(0), next.id));
            let Some((sequence, proposal)) = seal.map(|its| (its.slot.sequence, its.subject)).or_else(origin)
            else {
                continue;
            };
            let anchor = Frontier {
                round: Round(0),
                sequence,
                proposal,
                height: certified.height,
                block: certified.hash(),
            };
            let epoch = certified.next_epoch.as_ref().map_or(certified.epoch, |next| next.number);
            let Ok(signers) = chain.signers(epoch) else { continue };
            // A validator in a standstill shows the handoffs of its whole log, also those beyond the hole.
            let epochs = if chain.current().epoch > epoch { chain.before(epoch) } else { chain.clone() };
            let mut views: Vec<_> = those(Place::Canonical).map(|answer| answer.view.clone()).collect();
            unproved.extend(
                views.extract_if(.., |view| view.engine.height > certified.height).map(|view| view.validator),
            );
            unproved.sort();
            // One without a seat counts towards no quorum.
            let unseated =
                Vec::from_iter(views.extract_if(.., |view| !signers.committee().has(view.validator)));
            if !unseated.is_empty() && views.iter().all(|view| view.engine.height < certified.height) {
                let message = format!(
                    "only validators without a seat hold block {}, such as {holder}: start a member on a copy of its data",
                    certified.height
                );
                return Err(Failure::not_now("not_enough_validators", message));
            }
            views.sort_by_key(|view| view.validator);
            let strays = those(Place::GivenUp).map(|answer| answer.view.validator).collect::<BTreeSet<_>>();
            let known = chains::known(&answers, checkpoint, shown);
            let mut accounts: Vec<_> = answers.iter().map(|answer| answer.accounts).collect();
            accounts.sort_unstable_by(|a, b| b.cmp(a));
            let mut past_remembered_under = vec![FaultModel::Crash, FaultModel::Byzantine];
            past_remembered_under.retain(|model| chains::is_past_remembered(&answers, &known, *model));
            return Ok(Self {
                certified,
                slot: seal.map(|its| its.slot),
                anchor,
                certificates: Vec::new(),
                holder: *holder,
                linked: Signers::clone(chain.current()),
                signers,
                views,
                answering: answers.iter().map(|answer| answer.view.validator).collect(),
                unproved,
                disputed: those(Place::Disputed).map(|answer| answer.view.validator).collect(),
                strays: strays.into_iter().collect(),
                lost: chains::lost((&epochs, epoch), known.into_iter()),
                memories: answers.iter().flat_map(Answer::memories).collect(),
                checkpoint: checkpoint.cloned(),
                carried_out: decision.clone(),
                epochs,
                accounts,
                past_remembered_under,
                receipted: Vec::new(),
                orders: Vec::new(),
                kept_seats: Vec::new(),
                stated_overseer: None,
                named: None,
            });
        }
        let hint =
            if those(Place::GivenUp).next().is_some() { ", under this folder's checkpoint.json" } else { "" };
        Err(Failure::not_now(
            "unavailable",
            format!("no validator answers with a block that it can prove{hint}"),
        ))
    }

    pub fn keeping_seats(self, leavers: &[ValidatorId]) -> Self {
        Self { kept_seats: BTreeSet::from_iter(leavers.iter().copied()).into_iter().collect(), ..self }
    }

    /// Takes over what was the drafter's choice.
    pub fn with_terms_of(self, decision: &Decision) -> Self {
        let named = Some(decision.named().into_iter().collect());
        let mut kept = decision.undone.salvage.orders.iter();
        let stated_overseer = kept.find(|(_, its)| matches!(its, StandingOrder::Oversee { .. })).cloned();
        Self { named, stated_overseer, ..self.keeping_seats(&decision.undone.kept_seats) }
    }

    /// Takes the proofs of receipts that have been checked. The last block of each stands for those before it.
    pub async fn with_receipts(mut self, asker: Asker<'_>, proofs: Vec<Finality>) -> Self {
        for Finality { mut headers, certificate, .. } in proofs {
            let block = headers.pop().expect("a proof that has been checked has a header");
            let is_certified = block.height <= self.certified.height
                && match chains::header(asker, (self.holder, &self.epochs), block.height).await {
                    Some((header, _)) => header == block,
                    // The block may be pruned. Handoffs never are, and they tell whether a recovery gave it up.
                    None => self.epochs.check_header(&block, &certificate).is_ok(),
                };
            self.receipted.extend((!is_certified).then_some(block));
        }
        self
    }

    fn those(&self, condition: impl Fn(&View) -> bool) -> Vec<ValidatorId> {
        self.views.iter().filter(|view| condition(view)).map(|view| view.validator).collect()
    }

    /// How many validators have come as far as the `lost` chain, by their files or their checkpoints.
    fn witnesses_of(&self, lost: &EpochChain) -> usize {
        let witnesses = self.memories.iter().filter(|(_, its)| its.has_every_era_of(lost));
        witnesses.map(|(validator, _)| *validator).collect::<ValidatorSet>().len()
    }

    /// How far the validator has come, unless the highest certificate has overtaken that.
    fn frontier_of(&self, view: &View) -> Option<Frontier> {
        let EngineStatus { height, epoch, frontier, .. } = view.engine;
        let is_sealed_ahead =
            epoch == self.signers.epoch && self.slot.is_some_and(|slot| extends(frontier, slot));
        (height == self.certified.height || is_sealed_ahead).then_some(frontier)
    }

    fn frontiers(&self) -> BTreeSet<Frontier> {
        self.views.iter().filter_map(|view| self.frontier_of(view)).collect()
    }

    /// `accepts_loss` is recorded whatever the answers say, since machines that were restored from images falsify them.
    /// `next_account` is the least that the user asks for.
    pub fn draft(&self, accepts_loss: bool, next_account: u32) -> Decision {
        let starts = self.views.iter().map(|view| (view.validator, view.engine.start)).collect();
        let base = self.base(accepts_loss);
        let trusts_answers = self.risk(base) != Risk::RuledOut;
        let mut undone = self.undone(base);
        undone.next_account = (undone.next_account + ACCOUNTS_UNSEEN).max(next_account).min(ACCOUNTS_MAX);
        let undone = if accepts_loss { undone } else { Undone::default() };
        let mut decision = Decision {
            follows: self.epochs.handoffs().generations_passed().collect(),
            validators: self.signers.keys.to_vec(),
            epoch: self.signers.epoch,
            base,
            starts,
            accepts_loss,
            trusts_answers,
            undone,
        };
        if accepts_loss {
            self.give_up_seals(&mut decision);
        }
        decision
    }

    /// The validators that cannot seal, since they run with other keys than those of the epoch.
    pub fn unlisted(&self) -> Vec<ValidatorId> {
        self.those(|view| view.engine.key.is_some_and(|key| key != self.signers.keys[view.validator.index()]))
    }

    /// The validators that would halt after `decision`, since their release lacks the version that it keeps active.
    fn outdated(&self, decision: &Decision) -> Vec<ValidatorId> {
        self.those(|view| Some(view.engine.versions.runs) < decision.undone.version)
    }

    fn silent(&self) -> Vec<ValidatorId> {
        let answered = [self.those(|_| true), self.strays.clone(), self.disputed.clone()].concat();
        self.signers.committee().validators().filter(|validator| !answered.contains(validator)).collect()
    }

    fn voters(&self) -> Vec<ValidatorId> {
        self.those(|view| view.engine.phase == Phase::Voting && view.engine.epoch == self.signers.epoch)
    }

    pub fn has_quorum(&self) -> bool {
        self.voters().len() >= self.signers.quorum()
    }

    /// The validators that have not restarted since `decision` was drafted, and could vote after it.
    fn readmitted_by(&self, decision: &Decision) -> Vec<ValidatorId> {
        let unfit = [self.unlisted(), self.outdated(decision)].concat();
        self.those(|view| {
            decision.starts.contains(&(view.validator, view.engine.start))
                && !unfit.contains(&view.validator)
                && !view.engine.stands_still
        })
    }

    /// The validators that `decision` may yet readmit. One that does not answer may only be slow.
    pub fn stragglers(&self, decision: &Decision) -> Vec<ValidatorId> {
        let (possible, voters) = ([self.readmitted_by(decision), self.silent()].concat(), self.voters());
        decision.named().into_iter().filter(|its| possible.contains(its) && !voters.contains(its)).collect()
    }

    pub fn epoch(&self) -> EpochNumber {
        self.signers.epoch
    }

    /// Whether an empty block has ended an epoch just after the decision's base. One that accepts a rollback makes its own.
    pub fn has_carried_out(&self, decision: &Decision) -> bool {
        let is_its = |handoff: &Handoff| {
            (handoff.header.parent, handoff.header.entries) == (decision.base.block, 0)
                && handoff.recovery().is_some()
                && (!decision.accepts_loss || handoff.certificate.statement.slot.round == decision.round())
        };
        self.certified.height > decision.base.height && self.epochs.handoffs().iter().any(is_its)
    }
}

/// The headers from the validator's highest seal back towards the certified chain, on its own word.
fn sealed_headers(view: &View) -> impl Iterator<Item = Header> {
    let shown = view.engine.sealed_headers.iter();
    shown.filter_map(|text| borsh::from_slice(&hex::decode(text).ok()?).ok())
}

/// Whether a laggard's seal lies beyond a certificate that it lacks. One of an earlier round is on a fork that lost.
fn extends(seal: Frontier, certified: Slot) -> bool {
    seal.round >= certified.round && seal.sequence > certified.sequence
}
