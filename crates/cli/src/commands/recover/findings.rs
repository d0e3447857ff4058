//! What the validators of a stalled network say and can prove, and what follows for a decision.

use std::collections::BTreeSet;

use serde_json::json;
use switchyard_client::Client;
use switchyard_engine::{EngineStatus, Phase, Turn};
use switchyard_node::survey::View;
use switchyard_types::*;

use super::chains::{self, Answer, Place};
use crate::failure::Failure;
use crate::report::Report;

/// So many account numbers are retired beyond the highest that a validator remembers. A record of an earlier
/// release, or one that came back with an image of its machine, may lack the last few.
const ACCOUNTS_UNSEEN: u32 = 1 << 16;
/// The word of fewer validators than can lie, or a drafter's guess, retires no more than this.
const ACCOUNTS_ON_HEARSAY_MAX: u32 = 1 << 20;

pub struct Findings {
    /// The highest block whose certificate some validator has shown.
    pub certified: Header,
    /// The slot of that certificate, unless the block ends its epoch.
    slot: Option<Slot>,
    /// The epochs of its chain as far as that block, and the validator that showed them.
    pub epochs: EpochChain,
    holder: ValidatorId,
    /// The newest in that validator's log, whose keys its links take.
    pub linked: Signers,
    /// Those of the epoch that follows that block.
    signers: Signers,
    /// Of the validators on that chain.
    views: Vec<View>,
    /// Those that answer, and may hold more, but have not proved what they say.
    unproved: Vec<ValidatorId>,
    /// The validators on a chain that was given up.
    strays: Vec<ValidatorId>,
    /// Those with a recovery that this chain knows nothing of.
    disputed: Vec<ValidatorId>,
    /// Chains of epochs that are proved, and whose blocks no validator holds. The furthest is the last.
    lost: Vec<EpochChain>,
    /// The most accounts that each validator has known of, the highest first.
    accounts: Vec<u32>,
    /// The fault models under which so many remember their chains that an honest one of them was in every quorum, also on
    /// a chain that was given up.
    past_remembered_under: Vec<FaultModel>,
    /// The blocks of the user's receipts that are not known to lie at or before `certified`.
    receipted: Vec<Header>,
}

/// What it would take for a decision to undo a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Risk {
    /// More faults than the protocol allows for.
    RuledOut,
    /// A lie by validators that answered from their own disks.
    Liars,
    /// Nothing: so few disks are left that none need have seen a later block, or a receipt shows one.
    Open,
}

impl Findings {
    pub async fn gather(client: &Client, without: &[ValidatorId]) -> Result<Self, Failure> {
        let (answers, mut unproved) = chains::answers(client, without).await;
        let checkpoint = client.network().checkpoint.as_ref();
        let places = chains::places(&answers, checkpoint);
        let those = |place| {
            answers.iter().zip(&places).filter(move |(_, its)| **its == place).map(|(answer, _)| answer)
        };
        for Answer { view: View { validator: holder, engine, .. }, chain, .. } in those(Place::Standing) {
            let Some((certified, certificate)) =
                chains::header(client, (*holder, chain), engine.height).await
            else {
                continue;
            };
            let slot = certificate.filter(|_| certified.next_epoch.is_none()).map(|its| its.statement.slot);
            let epoch = certified.next_epoch.as_ref().map_or(certified.epoch, |next| next.number);
            let Ok(signers) = chain.signers(epoch) else { continue };
            // A validator in a standstill shows the handoffs of its whole log, also those beyond the hole.
            let epochs = if chain.current().epoch > epoch { chain.before(epoch) } else { chain.clone() };
            let mut views: Vec<_> = those(Place::Standing).map(|answer| answer.view.clone()).collect();
            unproved.extend(
                views.extract_if(.., |view| view.engine.height > certified.height).map(|view| view.validator),
            );
            unproved.sort();
            views.sort_by_key(|view| view.validator);
            let strays = those(Place::GivenUp).map(|answer| answer.view.validator).collect::<BTreeSet<_>>();
            let known = answers.iter().flat_map(|answer| [&answer.chain, &answer.remembered]);
            let mut accounts: Vec<_> = answers.iter().map(|answer| answer.accounts).collect();
            accounts.sort_unstable_by(|a, b| b.cmp(a));
            let mut past_remembered_under = vec![FaultModel::Crash, FaultModel::Byzantine];
            past_remembered_under.retain(|model| chains::is_past_remembered(&answers, checkpoint, *model));
            return Ok(Self {
                certified,
                slot,
                holder: *holder,
                linked: Signers::clone(chain.current()),
                signers,
                views,
                unproved,
                disputed: those(Place::Disputed).map(|answer| answer.view.validator).collect(),
                strays: strays.into_iter().collect(),
                lost: chains::lost((&epochs, epoch), known.chain(checkpoint)),
                epochs,
                accounts,
                past_remembered_under,
                receipted: Vec::new(),
            });
        }
        let hint =
            if those(Place::GivenUp).next().is_some() { ", under this folder's checkpoint.json" } else { "" };
        Err(Failure::not_now(
            "unavailable",
            format!("no validator answers with a block that it can prove{hint}"),
        ))
    }

    /// Takes the proofs of receipts that have been checked. The last block of each stands for those before it.
    pub async fn with_receipts(mut self, client: &Client, proofs: Vec<Finality>) -> Self {
        for Finality { mut headers, certificate } in proofs {
            let block = headers.pop().expect("a proof that has been checked has a header");
            let is_certified = block.height <= self.certified.height
                && match chains::header(client, (self.holder, &self.epochs), block.height).await {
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

    /// `accepts_loss` is recorded unless the answers rule a loss out. `next_account` is the least that the user asks for.
    pub fn draft(&self, accepts_loss: bool, next_account: u32) -> Decision {
        let starts = self.views.iter().map(|view| (view.validator, view.engine.start)).collect();
        let base = self.frontiers().pop_last().expect("one of them proved that height");
        let trusts_answers = self.risk(base) != Risk::RuledOut;
        let accepts_loss = accepts_loss && trusts_answers;
        let mut undone = self.undone(base);
        undone.next_account = (undone.next_account + ACCOUNTS_UNSEEN).max(next_account).min(ACCOUNTS_MAX);
        let undone = if accepts_loss { undone } else { Undone::default() };
        Decision {
            follows: self.epochs.handoffs().generations_passed().collect(),
            validators: self.signers.keys.to_vec(),
            epoch: self.signers.epoch,
            base,
            starts,
            accepts_loss,
            trusts_answers,
            undone,
        }
    }

    /// The most accounts that a validator has known of, as far as it is believed.
    fn accounts_believed(&self) -> u32 {
        let liars_max = self.signers.committee().liars_max();
        let sure = self.accounts.get(liars_max).or(self.accounts.last()).copied().unwrap_or_default();
        self.accounts.first().map_or(0, |most| sure.saturating_add(ACCOUNTS_ON_HEARSAY_MAX).min(*most))
    }

    /// Why only the members can know which account numbers the lost blocks have given out, if that is so.
    fn doubt_of_numbers(&self, decision: &Decision) -> Option<String> {
        let most = self.accounts.first().copied().unwrap_or_default();
        let doubt = if !self.past_remembered_under.contains(&self.model_after(decision.base)) {
            "too few validators have their own disks or their files `epochs` to know which account numbers were given out"
                .into()
        } else if most > self.accounts_believed() {
            format!("a validator says that there were {most} accounts, and too few bear that out")
        } else {
            return None;
        };
        decision.accepts_loss.then_some(doubt)
    }

    /// For a decision for which the members have named no next account.
    pub fn require_numbers_known(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(doubt) = self.doubt_of_numbers(decision) else { return Ok(()) };
        let message = format!(
            "{doubt}, so a new account could get an undone one's number, and its payments. Bring back more validators. If \
             none can come back, ask every member for the highest account number that it has ever been given, on any chain, \
             and propose with --next-account above all of those"
        );
        Err(Failure::not_now("may_reuse_accounts", message).with("no_answer", self.silent()))
    }

    /// Refuses a decision that retires numbers far beyond those that the validators know of, or the user's `highest`.
    pub fn require_numbers_spared(&self, decision: &Decision, highest: Option<u32>) -> Result<(), Failure> {
        let (known, next) = (
            self.undone(decision.base).next_account.max(highest.unwrap_or_default()),
            decision.undone.next_account,
        );
        if let Some(highest) = highest.filter(|&highest| decision.accepts_loss && next <= highest) {
            let message = format!(
                "account {highest} would be given out again, since the next would be number {next}. Propose with a \
                 --next-account just above it"
            );
            return Err(Failure::input("reuses_accounts", message));
        }
        if next <= known.saturating_add(ACCOUNTS_ON_HEARSAY_MAX) {
            return Ok(());
        }
        let message = format!(
            "the next account would be number {next}, and none above {known} is known to have been given out. Those \
             between would be used up for good, and fill every validator's memory. Propose with a --next-account just \
             above the members' highest number. If that really is so high, name it with --highest-account"
        );
        Err(Failure::input("wastes_accounts", message))
    }

    fn gives_up_crash_epoch(&self, base: Frontier) -> bool {
        self.lost.iter().any(|lost| lost.is_in_a_crash_epoch_beyond(&self.epochs, &base))
    }

    fn undone(&self, base: Frontier) -> Undone {
        let (committee, furthest) = (self.signers.committee(), self.lost.last());
        // Every checkpoint holds these, so a later loss goes past their numbers even if no validator remembers them.
        let handoffs = || self.lost.iter().flat_map(|lost| self.epochs.missed_recoveries(lost));
        let passed = |chain: &EpochChain| chain.handoffs().generations_passed().collect::<BTreeSet<_>>();
        let known: BTreeSet<_> = self.lost.iter().flat_map(passed).collect();
        let protocol = (self.certified.next_epoch.as_ref())
            .map_or(self.epochs.protocol_of(&self.certified), |next| &next.protocol);
        let replaced = |keys: fn(&EpochChain) -> &[PublicKey]| {
            let differs = |member: &ValidatorId| {
                furthest.is_some_and(|lost| keys(lost)[member.index()] != keys(&self.epochs)[member.index()])
            };
            committee.validators().filter(differs).collect()
        };
        Undone {
            next_account: handoffs()
                .map(Handoff::next_account)
                .fold(self.accounts_believed(), u32::max)
                .min(ACCOUNTS_MAX),
            next_member: handoffs()
                .filter_map(Handoff::loss)
                .map(|loss| loss.next_member)
                .fold(committee.size() as u16, u16::max),
            generations: known.difference(&passed(&self.epochs)).copied().collect(),
            crash_epoch: self.gives_up_crash_epoch(base),
            protocol: furthest
                .filter(|lost| lost.current().config.protocol != protocol)
                .map(|_| protocol.into()),
            validator_keys: replaced(|epochs| &epochs.current().keys),
            operator_keys: replaced(EpochChain::operators),
            switch: self.certified.pending_switch.clone(),
        }
    }

    /// The last block of the lost epochs, unless it is the base itself and no recovery.
    fn lost_block(&self, base: Frontier) -> Option<Height> {
        let last = self.lost.last()?.handoffs().last()?;
        (last.header.hash() != base.block || last.recovery().is_some()).then_some(last.header.height)
    }

    /// The validators that lack the certified block, and hear nobody who has it, if the rest are no quorum.
    pub fn cut_off(&self) -> Vec<ValidatorId> {
        let holders = self.those(|view| view.engine.height == self.certified.height);
        let hears_one =
            |view: &View| view.engine.peers.iter().any(|peer| peer.live && holders.contains(&peer.validator));
        let cut_off = self.those(|view| !holders.contains(&view.validator) && !hears_one(view));
        let quorum = self.signers.quorum();
        let matters = (quorum..quorum + cut_off.len()).contains(&self.views.len());
        if matters { cut_off } else { Vec::new() }
    }

    /// The validators that cannot seal, since they run with other keys than those of the epoch.
    fn unlisted(&self) -> Vec<ValidatorId> {
        self.those(|view| view.engine.key.is_some_and(|key| key != self.signers.keys[view.validator.index()]))
    }

    /// How validators whose frontiers count say that the fault model changes there.
    fn turns(&self) -> impl Iterator<Item = (Frontier, Turn)> {
        self.views.iter().filter_map(|view| self.frontier_of(view).zip(view.engine.turn))
    }

    /// The smallest quorum that may have certified a later block. A sealed block may have ended the epoch, and whoever
    /// sealed a block of the next would show its handoff. So no epoch after that counts.
    fn least_quorum(&self) -> usize {
        match self.turns().any(|(_, turn)| turn == Turn::Sealed) {
            true => self.signers.committee().quorum(FaultModel::Crash),
            false => self.signers.quorum(),
        }
    }

    /// The stricter of the fault models before and after a decision on `base`.
    fn model_after(&self, base: Frontier) -> FaultModel {
        let is_turning = self.turns().any(|(frontier, _)| frontier == base);
        if is_turning { FaultModel::Byzantine } else { self.signers.model }
    }

    /// How many validators must seal a decision on `base`. Too few must be left to bear out a chain that it gives up.
    fn sealers_needed(&self, base: Frontier) -> usize {
        let next = self.model_after(base);
        let exit = self.gives_up_crash_epoch(base).then(|| self.signers.committee().exit_quorum());
        let others = self.lost.iter().map(EpochChain::least_quorum).chain(exit);
        others.fold(self.signers.sealers_needed(next), usize::max)
    }

    /// A disk that went back with its mark is a fault that a crash epoch has no room for. So there it counts
    /// only once its peers or its operator have borne it out.
    fn own_disks(&self) -> Vec<ValidatorId> {
        self.those(|view| match view.engine.phase {
            Phase::Voting => true,
            Phase::Recovering { .. } => self.signers.model == FaultModel::Byzantine,
            Phase::Following { .. } => false,
        })
    }

    /// A block with a receipt was sealed by a quorum. So it is kept if every quorum holds an honest validator that has
    /// its own disk, and has sealed nothing that `base` leaves out.
    fn risk(&self, base: Frontier) -> Risk {
        let (committee, own_disks) = (self.signers.committee(), self.own_disks());
        let outside_a_quorum = committee.size() - self.least_quorum();
        // Nothing here shows that a lower seal lies under the base. A liar may have named a rival of it.
        let is_kept = |its: Frontier| its == base || its.height <= self.certified.height;
        let witnesses = self
            .those(|view| own_disks.contains(&view.validator) && self.frontier_of(view).is_none_or(is_kept));
        // A sealed block may be the last of a crash epoch, and liars may have had the next.
        let has_no_liars = self.signers.model == FaultModel::Crash && base.height == self.certified.height;
        // An unseen recovery may have gone back into any epoch, and has a sealer only among those who would remember it.
        let attesters = self.those(|view| view.engine.attests || own_disks.contains(&view.validator)).len();
        let outside_a_recovery = committee.size() - self.epochs.least_quorum();
        let is_beyond_liars = |count: usize, outside: usize| count > outside + committee.liars_max();
        if own_disks.len() <= outside_a_quorum
            || attesters <= outside_a_recovery
            || self.receipt_left_out(base).or(self.lost_block(base)).is_some()
        {
            Risk::Open
        } else if has_no_liars
            || is_beyond_liars(witnesses.len(), outside_a_quorum)
                && is_beyond_liars(attesters, outside_a_recovery)
        {
            Risk::RuledOut
        } else {
            Risk::Liars
        }
    }

    fn receipt_left_out(&self, base: Frontier) -> Option<Height> {
        self.receipted.iter().filter(|block| block.hash() != base.block).map(|block| block.height).max()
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
        let unlisted = self.unlisted();
        self.those(|view| {
            decision.starts.contains(&(view.validator, view.engine.start))
                && !unlisted.contains(&view.validator)
                && !view.engine.stands_still
        })
    }

    /// The validators that `decision` may yet readmit. One that does not answer may only be slow.
    pub fn stragglers(&self, decision: &Decision) -> Vec<ValidatorId> {
        let (possible, voters) = ([self.readmitted_by(decision), self.silent()].concat(), self.voters());
        let named = decision.starts.iter().map(|(validator, _)| *validator);
        named.filter(|its| possible.contains(its) && !voters.contains(its)).collect()
    }

    pub fn epoch(&self) -> EpochNumber {
        self.signers.epoch
    }

    /// Whether an empty block has ended an epoch just after the decision's base. One that accepts loss makes its own.
    pub fn has_carried_out(&self, decision: &Decision) -> bool {
        let is_its = |handoff: &Handoff| {
            (handoff.header.parent, handoff.header.entries) == (decision.base.block, 0)
                && handoff.recovery().is_some()
                && (!decision.accepts_loss || handoff.certificate.statement.slot.round == decision.round())
        };
        self.certified.height > decision.base.height && self.epochs.handoffs().iter().any(is_its)
    }

    /// Refuses a decision that is needless, would drop a block, or could not end the stall.
    pub fn require_sound(&self, decision: &Decision) -> Result<(), Failure> {
        let (height, quorum, base) =
            (self.certified.height, self.sealers_needed(decision.base), decision.base);
        let unlisted = self.unlisted();
        let standing_still = self.those(|view| view.engine.stands_still);
        let readmitted = self.readmitted_by(decision).len();
        // Once the decision is under way, its own proposal is the furthest.
        let closing = decision.proposal().id();
        let is_left_out = |its: Frontier| its.proposal != closing && (its > base || its.height > base.height);
        let left_out = self.those(|view| self.frontier_of(view).is_some_and(is_left_out));
        if !self.disputed.is_empty() && !self.has_quorum() {
            let message = format!(
                "these validators hold a recovery that the chain of validator {} knows nothing of: {}. Only the \
                 members can tell which stands. Put the checkpoint of the last recovery that they made in this folder as \
                 checkpoint.json, or go --without the validators that are wrong",
                self.holder,
                list(&self.disputed)
            );
            Err(Failure::not_now("unproved", message).with("validators", self.disputed.clone()))
        } else if self.has_quorum() {
            Err(Failure::refused(
                "not_stalled",
                "a quorum of validators votes, so there is nothing to recover from",
            ))
        } else if !self.unproved.is_empty() {
            let message = format!(
                "these validators answer, and may hold later blocks, but have shown no proof of their chains: {}. Try again \
                 once they run this release and answer promptly, or go --without them",
                list(&self.unproved)
            );
            Err(Failure::not_now("unproved", message).with("validators", self.unproved.clone()))
        } else if decision.epoch != self.signers.epoch
            || base.height < height
            || base.height == height && base.block != self.certified.hash()
        {
            let message = format!(
                "a validator holds a higher certificate, for block {height}: propose another decision"
            );
            Err(Failure::refused("higher_certificate", message).with("height", height))
        } else if self
            .lost
            .iter()
            .chain([&self.epochs])
            .filter_map(EpochChain::newest_recovery)
            .any(|its| decision.accepts_loss && !decision.comes_after(its))
        {
            let message = "it was drafted before a recovery that is now known: propose another decision";
            Err(Failure::refused("higher_certificate", message).with("height", height))
        } else if !self.bears_out(decision) {
            let message = "it misstates the keys, or what a loss undoes: propose another decision";
            Err(Failure::refused("not_borne_out", message))
        } else if !left_out.is_empty() {
            let message = format!(
                "these validators have sealed more than the decision keeps, and it may have receipts: {}. Propose \
                 another. If they contradict the others, settle by the members' receipts whom to go --without\n{}",
                list(&left_out),
                self.seals()
            );
            Err(Failure::refused("higher_seal", message).with("validators", left_out))
        } else if readmitted < quorum {
            let mut message = format!(
                "{readmitted} validators would vote, and it takes {quorum}. Start more, on empty disks if need be, and \
                 then propose a decision. One that restarts after that is not readmitted by it"
            );
            if !unlisted.is_empty() {
                message += &format!(
                    "\nThese run with a key that epoch {} does not list, as when the backups are older than their keys: \
                     {}. Start each with the validator key that it had at block {height}, and replace that again afterwards",
                    self.signers.epoch,
                    list(&unlisted)
                );
            }
            if !standing_still.is_empty() {
                message += &format!(
                    "\nThese are in a standstill, and seal nothing: {}. Leave one running until the others have caught up, \
                     and start the rest with their data moved away",
                    list(&standing_still)
                );
            }
            if !self.strays.is_empty() {
                message += &format!(
                    "\nThese hold a chain that a recovery gave up: {}. Move the data of each away, and start it again",
                    list(&self.strays)
                );
            }
            Err(Failure::not_now("not_enough_validators", message).with("other_key", unlisted))
        } else if !self.cut_off().is_empty() {
            let message = format!(
                "these validators cannot fetch block {height}, since they have no link to any that holds it: {}. Mend \
                 their links to validator {}",
                list(&self.cut_off()),
                self.holder
            );
            Err(Failure::not_now("not_enough_validators", message)
                .with("cut_off", self.cut_off())
                .with("height", height))
        } else {
            Ok(())
        }
    }

    fn bears_out(&self, Decision { follows, validators, base, accepts_loss, undone, .. }: &Decision) -> bool {
        let known = self.undone(*base);
        let expected = Undone { next_account: known.next_account.max(undone.next_account), ..known };
        validators[..] == self.signers.keys[..]
            && self.epochs.handoffs().generations_passed().eq(follows.iter().copied())
            && *undone == if *accepts_loss { expected } else { Undone::default() }
    }

    /// A validator that says that it has sealed the decision no longer shows whether its disk is its own. Only a
    /// receipt counts against the decision then.
    pub fn require_fit_to_send(&self, decision: &Decision) -> Result<(), Failure> {
        let is_under_way = self.frontiers().iter().any(|its| its.proposal == decision.proposal().id());
        match is_under_way && self.receipt_left_out(decision.base).is_none() {
            true => Ok(()),
            false => self.require_risk_taken(decision),
        }
    }

    /// For a decision that has been carried out.
    pub fn require_receipts_kept(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(height) = self.receipt_left_out(decision.base).filter(|_| !decision.accepts_loss) else {
            return Ok(());
        };
        let message = format!(
            "the decision has been carried out, and the chain that validators show lacks block {height}, which your \
             receipt proves. Submit again without --receipt for the checkpoint, and see \"Accepting a loss\" in \
             docs/runbooks.md"
        );
        Err(Failure::refused("given_up", message).with("kept_height", decision.base.height))
    }

    /// Refuses a decision that might undo a receipt, unless its approvals sign that risk.
    pub fn require_risk_taken(&self, decision: &Decision) -> Result<(), Failure> {
        let way_out = match self.risk(decision.base) {
            Risk::Open if !decision.accepts_loss => {
                "If none can come back, propose a decision with --accept-loss"
            }
            Risk::Liars if !(decision.trusts_answers || decision.accepts_loss) => {
                "If none can come back, propose another decision, which will state that risk"
            }
            _ => return Ok(()),
        };
        let message = format!(
            "payments that have receipts might be undone. Bring back every validator that may have its own disk, and \
             try again. {way_out}\n{}",
            self.describe(decision.base)
        );
        let failure = Failure::not_now("may_lose_receipts", message);
        Err(failure.with("own_disks", self.own_disks()).with("no_answer", self.silent()))
    }

    /// A line for each block beyond the certified one that is some validator's highest seal.
    fn seals(&self) -> String {
        let frontiers = self.frontiers();
        let line = |frontier: &Frontier| {
            let sealers = list(&self.those(|view| view.engine.frontier == *frontier));
            format!(
                "sealed      block {} in round {}, by the word of: {sealers}\n",
                frontier.height, frontier.round
            )
        };
        frontiers.iter().rev().filter(|frontier| frontier.height > self.certified.height).map(line).collect()
    }

    pub fn report(&self, decision: &Decision) -> Report {
        let (base, doubt) = (decision.base, self.doubt_of_numbers(decision));
        let json = json!({
            "certified_height": self.certified.height, "own_disks": self.own_disks(), "no_answer": self.silent(), "given_up": self.strays,
            "may_lose_receipts": self.risk(base) != Risk::RuledOut, "loss_takes_a_liar": self.risk(base) == Risk::Liars,
            "may_reuse_accounts": doubt.is_some(),
        });
        let next = decision.undone.next_account;
        let check = |doubt| {
            format!("\nnumbers     {doubt}. Approve only if all that you were ever given are below {next}")
        };
        Report::new(self.describe(base) + &doubt.map(check).unwrap_or_default(), json)
    }

    /// What is known, and what cannot be.
    fn describe(&self, base: Frontier) -> String {
        let height = self.certified.height;
        let mut text =
            format!("proved      block {height} has the highest certificate that any validator shows\n");
        text += &self.seals();
        text += &format!("own disks   {}\nno answer   {}\n", list(&self.own_disks()), list(&self.silent()));
        if !self.strays.is_empty() {
            text += &format!("given up    {}\n", list(&self.strays));
        }
        if let Some(height) = self.lost_block(base) {
            text += &format!(
                "lost        an epoch ended with a block {height} that no validator holds any more\n"
            );
        }
        if let Some(height) = self.receipt_left_out(base) {
            return text
                + &format!(
                    "risk        your receipt proves block {height}, which the decision is not known to keep. If it \
                     does not, its payments are undone"
                );
        }
        text + match self.risk(base) {
            Risk::RuledOut => {
                "risk        none with as many liars as the protocol allows for: every receipt is kept"
            }
            Risk::Liars => {
                "risk        if a validator with its own disk is lying, a later block may have receipts, and its payments \
                 would be undone. The answers cannot rule that out, so check your newest receipt with --receipt"
            }
            Risk::Open => {
                "risk        validators that have lost their disks or did not answer may have certified a later block. Its \
                 payments would be undone, so check your newest receipt with --receipt"
            }
        }
    }
}

/// Whether a laggard's seal lies beyond a certificate that it lacks. One of an earlier round is on a fork that lost.
fn extends(seal: Frontier, certified: Slot) -> bool {
    seal.round >= certified.round && seal.sequence > certified.sequence
}

pub fn list(validators: &[ValidatorId]) -> String {
    match validators {
        [] => "none".into(),
        _ => validators.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::status::sample_status;

    /// A validator that votes, holds the block `certified`, and has sealed the block `sealed` in `round`.
    fn view(validator: u16, certified: u64, round: u64, sealed: u64) -> View {
        let mut engine = EngineStatus { height: Height(certified), phase: Phase::Voting, ..sample_status() };
        let (round, sequence, height) = (Round(round), Sequence(sealed), Height(sealed));
        engine.frontier = Frontier { round, sequence, height, ..engine.frontier };
        View { validator: ValidatorId(validator), node: Default::default(), engine }
    }

    /// Block 9 is proved in round 2.
    fn findings(validators: usize, model: FaultModel, views: Vec<View>) -> Findings {
        let keys = TestNetwork::new(1, 1, 0);
        let genesis = keys.genesis(Committee::new(validators), "any", model, Timestamp(0));
        Findings {
            certified: Header { height: Height(9), ..genesis.header() },
            slot: Some(Slot { kind: SEAL, round: Round(2), sequence: Sequence(9) }),
            signers: EpochChain::new(&genesis).signers(EpochNumber(1)).unwrap(),
            epochs: EpochChain::new(&genesis),
            holder: ValidatorId(0),
            linked: Signers::clone(EpochChain::new(&genesis).current()),
            views,
            unproved: Vec::new(),
            strays: Vec::new(),
            disputed: Vec::new(),
            lost: Vec::new(),
            accounts: vec![1],
            past_remembered_under: vec![FaultModel::Crash, FaultModel::Byzantine],
            receipted: Vec::new(),
        }
    }

    fn risk_of(findings: &Findings) -> Risk {
        findings.risk(findings.draft(false, 0).base)
    }

    #[test]
    fn a_decision_keeps_a_higher_seal_behind_an_older_certificate_unless_its_fork_has_lost() {
        let base_with_a_laggards_seal_in = |round| {
            let views = vec![view(0, 9, 0, 9), view(1, 8, round, 10)];
            findings(4, FaultModel::Byzantine, views).draft(false, 0).base.height
        };
        assert_eq!([1, 2, 3].map(base_with_a_laggards_seal_in), [9, 10, 10].map(Height));
    }

    /// Tries every quorum that may have sealed a later block.
    #[test]
    fn a_loss_is_ruled_out_exactly_when_no_liars_could_hide_a_block() {
        for (validators, model) in (1..=10).flat_map(|n| [(n, FaultModel::Byzantine), (n, FaultModel::Crash)])
        {
            let committee = Committee::new(validators);
            let liars = if model == FaultModel::Byzantine { committee.liars_max() } else { 0 };
            for answering in 1..=validators as u16 {
                let quorums = (0u32..1 << validators)
                    .filter(|set| set.count_ones() as usize == committee.quorum(model));
                let must_lie =
                    quorums.map(|set| (set % (1 << answering)).count_ones() as usize).min().unwrap();
                let expected = match must_lie {
                    0 => Risk::Open,
                    _ if must_lie <= liars => Risk::Liars,
                    _ => Risk::RuledOut,
                };
                let views = (0..answering).map(|validator| view(validator, 9, 0, 9)).collect();
                assert_eq!(
                    risk_of(&findings(validators, model, views)),
                    expected,
                    "{answering} of {validators}"
                );
            }
        }
    }

    #[test]
    fn a_seal_that_the_base_may_be_a_rival_of_is_no_witness() {
        let with_last_seal_in = |round| {
            risk_of(&findings(
                5,
                FaultModel::Byzantine,
                vec![view(0, 9, 0, 9), view(1, 9, 2, 10), view(2, 9, round, 10)],
            ))
        };
        assert_eq!([2, 3].map(with_last_seal_in), [Risk::RuledOut, Risk::Liars]);
        assert_eq!(
            risk_of(&findings(4, FaultModel::Crash, vec![view(0, 9, 0, 9), view(1, 9, 2, 10)])),
            Risk::Liars
        );
    }

    #[test]
    fn a_sealed_switch_to_a_crash_epoch_is_judged_by_that_epochs_quorum() {
        let with = |turn| {
            let mut views = vec![view(3, 9, 2, 10), view(4, 9, 0, 9)];
            views[0].engine.turn = turn;
            risk_of(&findings(5, FaultModel::Byzantine, views))
        };
        assert_eq!(
            [None, Some(Turn::Next), Some(Turn::Sealed)].map(with),
            [Risk::Liars, Risk::Liars, Risk::Open]
        );
    }

    #[test]
    fn a_decision_that_leaves_a_crash_epoch_waits_for_the_exit_quorum() {
        for turn in [Turn::Next, Turn::Sealed] {
            let is_sound = |running| {
                let mut views: Vec<_> = (0..running).map(|validator| view(validator, 9, 2, 10)).collect();
                for view in &mut views {
                    (view.engine.turn, view.engine.phase) =
                        (Some(turn), Phase::Following { reason: String::new() });
                }
                let findings = findings(7, FaultModel::Crash, views);
                findings.require_sound(&findings.draft(true, 0)).is_ok()
            };
            assert_eq!([5, 6].map(is_sound), [false, true]);
        }
    }

    #[test]
    fn own_disks_rule_no_loss_out_if_a_raft_majority_may_have_recovered_without_them() {
        let with_attesting_empty_disks = |count: u16| {
            let mut views: Vec<_> = (1..5).map(|validator| view(validator, 9, 0, 9)).collect();
            for (place, view) in (0..).zip(&mut views[..2]) {
                (view.engine.phase, view.engine.attests) =
                    (Phase::Following { reason: String::new() }, place < count);
            }
            let epochs = findings(5, FaultModel::Crash, Vec::new()).epochs;
            risk_of(&Findings { epochs, ..findings(5, FaultModel::Byzantine, views) })
        };
        assert_eq!([0, 1].map(with_attesting_empty_disks), [Risk::Open, Risk::Liars]);
    }

    #[test]
    fn a_validator_that_has_not_proved_its_height_is_not_passed_over() {
        let following = |validator| {
            let mut view = view(validator, 9, 0, 9);
            view.engine.phase = Phase::Following { reason: String::new() };
            view
        };
        let mut findings = findings(4, FaultModel::Byzantine, (0..3).map(following).collect());
        findings.views.iter_mut().for_each(|view| view.engine.frontier.block = findings.certified.hash());
        assert!(findings.require_sound(&findings.draft(true, 0)).is_ok());
        findings.unproved.push(ValidatorId(3));
        assert!(findings.require_sound(&findings.draft(true, 0)).is_err());
    }

    #[test]
    fn one_validators_word_retires_few_account_numbers_and_that_of_two_any() {
        let next_with = |accounts: [u32; 3]| {
            let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
            findings.accounts = accounts.into();
            findings.draft(true, 0).undone.next_account - ACCOUNTS_UNSEEN
        };
        let claims = [[500, 100, 100], [u32::MAX, 100, 100], [9_000_000, 9_000_000, 100]];
        assert_eq!(claims.map(next_with), [500, 100 + ACCOUNTS_ON_HEARSAY_MAX, 9_000_000]);
    }

    #[test]
    fn a_count_of_accounts_that_is_not_believed_is_left_to_the_members() {
        let is_known = |accounts: [u32; 3]| {
            let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
            findings.accounts = accounts.into();
            findings.require_numbers_known(&findings.draft(true, 0)).is_ok()
        };
        let claims = [[500, 100, 100], [9_000_000, 100, 100], [9_000_000, 9_000_000, 100]];
        assert_eq!(claims.map(is_known), [true, false, true]);
    }

    #[test]
    fn account_numbers_are_not_taken_on_trust_where_the_decision_leaves_raft() {
        let is_known = |turn| {
            let mut findings = findings(7, FaultModel::Crash, vec![view(0, 9, 2, 10)]);
            (findings.views[0].engine.turn, findings.past_remembered_under) = (turn, vec![FaultModel::Crash]);
            findings.require_numbers_known(&findings.draft(true, 0)).is_ok()
        };
        assert_eq!([None, Some(Turn::Next), Some(Turn::Sealed)].map(is_known), [true, false, false]);
    }

    /// Of six that it names, 0 votes, 1 has yet to, 2 is in an earlier epoch, 3 has restarted, 4 has another key, and 5 is silent.
    #[test]
    fn a_decision_is_given_to_all_that_it_may_yet_readmit() {
        let mut findings = findings(7, FaultModel::Byzantine, (0..6).map(|its| view(its, 9, 0, 9)).collect());
        let decision = findings.draft(true, 0);
        for view in &mut findings.views {
            let engine = &mut view.engine;
            (engine.epoch, engine.key) = (findings.signers.epoch, None);
            match view.validator.0 {
                0 => continue,
                2 => {
                    engine.epoch = EpochNumber(0);
                    continue;
                }
                3 => engine.start = start_id(77),
                4 => engine.key = Some(findings.signers.keys[0]),
                _ => {}
            }
            engine.phase = Phase::Following { reason: String::new() };
        }
        findings.views.pop();
        assert_eq!(findings.stragglers(&decision), [1, 2, 5].map(ValidatorId));
    }

    #[test]
    fn a_decision_must_state_the_risk_that_the_answers_leave() {
        let findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9), view(1, 9, 0, 9)]);
        let decision = findings.draft(false, 0);
        assert!(decision.trusts_answers && findings.require_risk_taken(&decision).is_ok());
        assert!(findings.require_risk_taken(&Decision { trusts_answers: false, ..decision }).is_err());
    }

    #[test]
    fn a_liar_that_says_it_has_sealed_the_decision_hides_no_risk() {
        let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
        let decision = findings.draft(false, 0);
        findings.views[0].engine.frontier.proposal = decision.proposal().id();
        assert!(findings.require_risk_taken(&decision).is_err());
        assert!(findings.require_fit_to_send(&decision).is_ok());
        findings.receipted.push(Header { height: Height(10), ..findings.certified.clone() });
        assert!(findings.require_fit_to_send(&decision).is_err());
    }
}
