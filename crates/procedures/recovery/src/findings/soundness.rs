//! Whether a decision is needed, keeps all that is known, and can end the stall.

use std::collections::HashMap;

use switchyard_node::survey::View;
use switchyard_types::{
    Decision, EpochChain, EpochConfig, FaultModel, Frontier, Objection, Undone, ValidatorId,
};
use switchyard_user_io::Failure;

use super::verdicts::{code_of, refusal};
use super::{Findings, list, sealed_headers};

impl Findings {
    /// Refuses a decision that is needless, would drop a block, or could not end the stall.
    pub fn require_sound(&self, decision: &Decision) -> Result<(), Failure> {
        self.require_one_stalled_chain()?;
        self.require_no_objection(decision)?;
        self.require_unrivalled_base(decision)?;
        self.require_all_kept(decision)?;
        self.require_overseer_awaited(decision)?;
        self.require_enough_validators(decision)?;
        self.require_enough_sealers(decision)
    }

    /// Liars may object to anything, so only the want of a quorum counts against the decision.
    fn require_enough_sealers(&self, decision: &Decision) -> Result<(), Failure> {
        let (mut objections, named) = (self.objections(decision), self.readmitted_by(decision));
        objections.retain(|(validator, _)| named.contains(validator));
        let is_enough = named.len() - objections.len() >= self.sealers_needed(decision.base);
        let Some(&(_, first)) = objections.first().filter(|_| !is_enough) else { return Ok(()) };
        self.require_rollback_accepted_for(first, decision)?;
        let mut message = "too few validators would seal it. See \"If a command refuses\" in \
                           docs/operations/recovering.md"
            .to_owned();
        for (validator, objection) in &objections {
            message += &format!("\nvalidator {validator}: {objection}");
        }
        if decision.accepts_loss && matches!(first, Objection::HigherSeal { .. }) {
            message += "\nA validator of release 0.9.0 lets no rollback give up a block that it has sealed. Upgrade it, or \
                        propose with a --receipt from that block";
        }
        let validators = Vec::from_iter(objections.iter().map(|(validator, _)| *validator));
        Err(Failure::refused(code_of(first), message).with("validators", validators))
    }

    fn require_one_stalled_chain(&self) -> Result<(), Failure> {
        if !self.disputed.is_empty() && !self.has_quorum() {
            let message = format!(
                "these validators hold a recovery or a handoff that the chain of validator {} knows nothing of: {}. Only the \
                 members can tell which is canonical. Put their newest checkpoint in this folder as \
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
        } else {
            Ok(())
        }
    }

    /// Validators that have forgotten a block or a recovery would seal a decision that leaves it out, so one witness is enough.
    fn require_all_kept(&self, decision: &Decision) -> Result<(), Failure> {
        let (height, left_out, displaced) =
            (self.certified.height, self.left_out_by(decision), self.displaced_by(decision));
        let left_out =
            self.those(|view| left_out.contains(&view.validator) || displaced.contains(&view.validator));
        let mut recoveries = self.lost.iter().chain([&self.epochs]).filter_map(EpochChain::newest_recovery);
        if decision.accepts_loss && !recoveries.all(|its| decision.comes_after(its)) {
            Err(refusal(Objection::LaterRecovery).with("height", height))
        } else if !self.bears_out(decision) {
            let message = "it misstates the keys, or what a rollback undoes: propose another decision";
            Err(Failure::refused("not_borne_out", message))
        } else if !left_out.is_empty() {
            let message = format!(
                "these validators have sealed more than the decision keeps, and it may have receipts: {}. Propose \
                 another. A rollback keeps a block that they have only sealed \
                 if its drafter gives a --receipt from it. If they contradict the others, settle by the members' receipts whom to go --without\n{}",
                list(&left_out),
                self.seals()
            );
            Err(Failure::refused("higher_seal", message).with("validators", left_out))
        } else {
            Ok(())
        }
    }

    /// The validators whose seals a `decision` without a rollback is not proved to keep. Nothing proves the round of its base, so a
    /// liar may have named a rival of their block, unless more validators than can lie have sealed that base.
    fn displaced_by(&self, decision: &Decision) -> Vec<ValidatorId> {
        let (base, closing) = (decision.base, decision.proposal().id());
        let sealers = self.those(|view| [base.proposal, closing].contains(&view.engine.frontier.proposal));
        let is_honest = !base.round.is_decided() && sealers.len() > self.signers.committee().liars_max();
        if decision.accepts_loss || is_honest || self.signers.model == FaultModel::Crash {
            return Vec::new();
        }
        let headers = self.views.iter().flat_map(sealed_headers);
        let parents: HashMap<_, _> = headers.map(|header| (header.hash(), header.parent)).collect();
        let kept =
            Vec::from_iter(std::iter::successors(Some(base.block), |block| parents.get(block).copied()));
        let is_displaced = |its: Frontier| {
            its.height > self.certified.height && !its.round.is_decided() && !kept.contains(&its.block)
        };
        self.those(|view| self.frontier_of(view).is_some_and(is_displaced))
    }

    pub(super) fn require_enough_validators(&self, decision: &Decision) -> Result<(), Failure> {
        let (height, quorum) = (self.certified.height, self.sealers_needed(decision.base));
        let (unlisted, standing_still) = (self.unlisted(), self.those(|view| view.engine.stands_still));
        let readmitted = self.readmitted_by(decision).len();
        if readmitted < quorum {
            let mut message = format!(
                "{readmitted} validators would vote, and it takes {quorum}. Start more, on empty disks if need be, and \
                 then propose a decision. One that restarts after that is not readmitted by it"
            );
            let is_a_rollback =
                |next: &EpochConfig| next.recovery().is_some_and(|its| its.rollback.is_some());
            if !unlisted.is_empty() && self.certified.next_epoch.as_deref().is_some_and(is_a_rollback) {
                message += &format!(
                    "\nThese run with a key that epoch {} does not list: {}. Start each with the validator key that block \
                     {height} gives it, which is its new one if a rollback has kept that",
                    self.signers.epoch,
                    list(&unlisted)
                );
            } else if !unlisted.is_empty() {
                message += &format!(
                    "\nThese run with a key that epoch {} does not list, as when the backups are older than their keys: \
                     {}. Start each with the validator key that it had at block {height}. `submit` says when to go back to the new one",
                    self.signers.epoch,
                    list(&unlisted)
                );
            }
            if let outdated @ [_, ..] = &self.outdated(decision)[..] {
                message += &format!(
                    "\nThese run a release that lacks the version which the decision names: {}. Upgrade them",
                    list(outdated)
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
            self.require_leavers_spared(decision)
        }
    }

    /// For a `decision` that has got its base certified.
    pub fn require_no_new_keys(&self, decision: &Decision) -> Result<(), Failure> {
        let rekeyed = self.rekeyed_by_base(decision);
        if rekeyed.is_empty() {
            return Ok(());
        }
        let message = format!(
            "block {} is final now, and gives new keys to validators that the quorum needs: {}. Start each with its new \
             validator key, and then propose one more decision, with the same options",
            decision.base.height,
            list(&rekeyed)
        );
        Err(Failure::not_now("not_enough_validators", message).with("other_key", rekeyed))
    }

    pub(super) fn bears_out(
        &self,
        Decision { follows, validators, base, accepts_loss, undone, .. }: &Decision,
    ) -> bool {
        let known = self.undone(*base);
        // `require_sealed_listed` checks the list, since a sealed block may have got its certificate after the draft.
        let sealed = known.sealed.as_ref().and_then(|its| undone.sealed.clone().or(Some(its.clone())));
        // Once it is approved, more validators copy from the holders that it names.
        let sole_holders =
            if known.sole_holders.is_empty() { &undone.sole_holders } else { &known.sole_holders }.clone();
        let next_account = known.next_account.max(undone.next_account);
        let expected = Undone { next_account, sealed, sole_holders, ..known };
        validators[..] == self.signers.keys[..]
            && self.epochs.handoffs().generations_passed().eq(follows.iter().copied())
            && (!accepts_loss || *undone == expected)
    }

    /// How many validators must seal a decision on `base`. Too few must be left to bear out a chain that it gives up.
    fn sealers_needed(&self, base: Frontier) -> usize {
        let next = self.model_after(base);
        let exit = self.gives_up_crash_epoch(base).then(|| self.signers.committee().exit_quorum());
        // The newcomers of a lost chain have no seat here, so their approvals must stand for them.
        let committee = self.signers.committee();
        let newcomers = |lost: &EpochChain| {
            lost.current().committee().validators().filter(|its| !committee.has(*its)).count()
        };
        let others =
            self.lost.iter().map(|lost| lost.least_quorum().saturating_sub(newcomers(lost))).chain(exit);
        others.fold(self.signers.sealers_needed(next), usize::max)
    }

    /// The validators that lack the certified block, and hear nobody who has it, if the rest are no quorum.
    pub fn cut_off(&self) -> Vec<ValidatorId> {
        let holders = self.those(|view| view.engine.height == self.certified.height);
        let hears_one =
            |view: &View| view.engine.peers.iter().any(|peer| peer.live && holders.contains(&peer.validator));
        // Links may go by the keys and seats of a lost chain, until the decision takes them back.
        let shut_out = self.those(|view| {
            self.lost
                .iter()
                .any(|lost| lost.current().key_of(view.validator).ok() != view.engine.key.as_ref())
        });
        let will_link =
            |view: &View| shut_out.iter().any(|its| *its == view.validator || holders.contains(its));
        let cut_off =
            self.those(|view| !holders.contains(&view.validator) && !hears_one(view) && !will_link(view));
        let quorum = self.signers.quorum();
        let matters = (quorum..quorum + cut_off.len()).contains(&self.views.len());
        if matters { cut_off } else { Vec::new() }
    }
}
