//! Authority lapses. Old keys and old sets of members prove nothing against newer ones, and a decision binds only what its
//! approvers saw. journal/decisions/why-changes-and-recoveries-are-safe-together.md has the argument.

use std::fmt;

use crate::{
    Account, Approved, Certificate, Committee, Decision, Epoch, EpochChain, EpochConfig, EpochNumber,
    FaultModel, FormatVersion, Generation, GenerationMark, Handoff, Height, Precedence, PublicKey,
    RecoveryId, Signature, Signers, ValidatorId, ValidatorSet,
};

/// Each member has one key for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Validator,
    Operator,
}

impl Role {
    pub const BOTH: [Self; 2] = [Self::Validator, Self::Operator];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Validator { "validator" } else { "operator" })
    }
}

impl EpochChain {
    /// Whether the present keys have gone over to `theirs`, which holds a recovery that this chain has missed. A handoff must
    /// show that: the seals of a decision may be those of one process that was cut off, of liars and of thieves.
    pub(crate) fn is_confirmed_by(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> bool {
        // The present keys have then sealed the first handoff that this chain lacks, and it would follow that anyway.
        if theirs.has_every_era_of(self) {
            return true;
        }
        // Present keys have also sealed the handoffs that this chain has given up, and those hand nothing on.
        let supersedes_own = |recovery: &&Handoff| {
            let so_far = theirs.before(recovery.header.epoch.next());
            self.newest_recovery().is_none_or(|own| so_far.handoffs().has_passed(own))
        };
        let first = self.missed_recoveries(theirs).find(supersedes_own);
        let Some(first) = first.or_else(|| self.missed_recoveries(theirs).next_back()) else { return false };
        let approved = decision.and_then(|its| Some((&its.motion, self.recovery_approved_by(its, theirs)?)));
        // Those leavers are members of that chain, and count among those of whom few may lie.
        let reinstated = approved.and_then(|(its, _)| its.undone.signed_seats()).map_or(&[][..], |its| its);
        let is_known = |member: ValidatorId, key: &PublicKey| {
            self.current().keys.get(member.index()) == Some(key)
                && (self.current().committee().has(member) || reinstated.contains(&member))
        };
        let is_retired = |member: ValidatorId, key: &PublicKey| {
            !is_known(member, key) && self.has_listed_as(Role::Validator, member, key)
        };
        // A rollback that undoes many admissions may leave too few of the present members to outnumber this chain's liars.
        let are_left_by_decision = |signers: &Signers| {
            approved.is_some_and(|(decision, recovery)| {
                let sealing = theirs.signers(recovery.header.epoch).expect("it was checked");
                let leavers = decision.rollback().map_or_else(Vec::new, |rollback| rollback.salvage.leavers);
                let stays = |member: &ValidatorId| leavers.iter().all(|its| its.member != *member);
                // No approval signs those members, and thieves can forge retirements before the recovery.
                self.knows_the_sealers_of(decision, theirs, &sealing)
                    && signers.epoch >= sealing.epoch
                    && signers.model == sealing.model
                    && signers.committee().validators().eq(sealing.committee().validators().filter(stays))
            })
        };
        // The approvals sign the key of a member whom the decision's base admits. This chain may never have seen it.
        let is_admitted = |member: ValidatorId, key: &PublicKey| {
            approved.is_some_and(|(decision, _)| {
                member.index() == decision.validators.len()
                    && self.is_new_in_base(decision, theirs, member, key)
            })
        };
        let confirms = |Handoff { header, certificate }: &Handoff| {
            let signers = theirs.signers(header.epoch).expect("it was checked");
            let seals = || certificate.signatures.iter().map(|(its, _)| (*its, &signers.keys[its.index()]));
            let unretired = seals().filter(|(sealer, key)| !is_retired(*sealer, key)).count();
            let known =
                seals().filter(|(sealer, key)| is_known(*sealer, key) || is_admitted(*sealer, key)).count();
            unretired >= signers.quorum() && self.has_honest_sealer(theirs, header.epoch, certificate)
                || known >= signers.quorum() && are_left_by_decision(&signers)
        };
        theirs.handoffs().after(first.header.epoch).iter().any(confirms)
    }

    /// Whether `sealing` has the members and the fault model of the epoch that `decision` ends. That is the next one if the
    /// decision's base has ended its own, and the base's header names those. Otherwise only a chain that has come to that
    /// epoch, by the same recoveries, knows who they were.
    fn knows_the_sealers_of(&self, decision: &Decision, theirs: &Self, sealing: &Signers) -> bool {
        let until_then = self.before(decision.epoch);
        if self.current().epoch < decision.epoch
            || !until_then.handoffs().generations_passed().eq(decision.follows.iter().copied())
        {
            return false;
        }
        let own = self.epoch_of_era(decision.epoch).ok().map(|its| &its.config);
        own.into_iter().chain(theirs.epoch_begun_by_base(decision)).any(|its| {
            its.model == sealing.model && its.committee().validators().eq(sealing.committee().validators())
        })
    }

    /// Present if the base of `decision` ends the decision's own epoch, and this chain holds it. Nobody can forge that header,
    /// since the approvals sign its hash.
    fn epoch_begun_by_base(&self, decision: &Decision) -> Option<&EpochConfig> {
        let last = &self.handoffs().after(decision.epoch).first()?.header;
        last.next_epoch
            .as_deref()
            .filter(|_| last.epoch == decision.epoch && last.hash() == decision.base.block)
    }

    /// Whether the base of `decision`, which `theirs` holds, gives `member` this `key`, and this chain has never listed it.
    fn is_new_in_base(
        &self,
        decision: &Decision,
        theirs: &Self,
        member: ValidatorId,
        key: &PublicKey,
    ) -> bool {
        theirs
            .epoch_begun_by_base(decision)
            .is_some_and(|next| next.validators.get(member.index()) == Some(key))
            && decision.validators.get(member.index()) != Some(key)
            && !self.has_listed_as(Role::Validator, member, key)
    }

    /// The recovery of `theirs` that this decision has made, if more of the present members than can lie have approved it.
    fn recovery_approved_by<'a>(
        &self,
        approved: &Approved<Decision>,
        theirs: &'a Self,
    ) -> Option<&'a Handoff> {
        let Approved { motion, approvals } = approved;
        let recovery = self.missed_recoveries(theirs).find(|its| self.is_given_up_by(motion, theirs, its))?;
        self.has_honest_approver(motion, approvals).then_some(recovery)
    }

    /// Whether more members than can lie have consented to a `recovery` of `theirs`, with keys that are still theirs here: by
    /// their seals, or by their approvals of the `decision`. That does not show that they have gone on with it. Consent
    /// `counts` by the version that its rollback names in what was signed, since thieves can write any into a header.
    pub(crate) fn has_consented_to(
        &self,
        theirs: &Self,
        recovery: &Handoff,
        decision: Option<&Approved<Decision>>,
        counts: impl Fn(Option<FormatVersion>) -> bool,
    ) -> bool {
        let is_sealed = |its: &Handoff| {
            counts(its.rollback().and_then(|rollback| rollback.version))
                && self.has_honest_sealer(theirs, its.header.epoch, &its.certificate)
        };
        // Present keys have also sealed the handoffs that this chain has given up, and those hand nothing on.
        let hands_on = |parting: &&Handoff| match parting.recovery() {
            Some(its) => !self.handoffs().has_passed(its),
            None => theirs.has_every_era_of(self),
        };
        let is_approved = |Approved { motion, approvals }: &Approved<Decision>| {
            counts(motion.undone.version)
                && self.is_given_up_by(motion, theirs, recovery)
                && self.has_honest_approver(motion, approvals)
        };
        let parting = theirs.handoffs().iter().find(|handoff| !self.holds(handoff));
        is_sealed(recovery)
            || parting.filter(hands_on).is_some_and(is_sealed)
            || decision.is_some_and(is_approved)
    }

    /// Whether more members than can lie have sealed `certificate` with keys that are still theirs here. It must have been
    /// checked for that `epoch` of `theirs`.
    pub(crate) fn has_honest_sealer(
        &self,
        theirs: &Self,
        epoch: EpochNumber,
        certificate: &Certificate,
    ) -> bool {
        let (present, keys) = (self.current(), theirs.signers(epoch).expect("it was checked").keys);
        let sealers = certificate.signatures.iter();
        sealers.filter(|(sealer, _)| present.key_of(*sealer) == Ok(&keys[sealer.index()])).count()
            > present.committee().liars_max()
    }

    /// Whether `decision` has made that `recovery` of `theirs`, and its approvers knew that they were leaving the keys and
    /// the members of this chain.
    fn is_given_up_by(&self, decision: &Decision, theirs: &Self, recovery: &Handoff) -> bool {
        let (Decision { base, undone, .. }, Handoff { header, certificate }) = (decision, recovery);
        let (present, sealing) = (self.current(), theirs.signers(header.epoch).expect("it was checked"));
        // A decision that finishes a half-sealed one has that one's block as its base.
        let has_made_it = decision.round() == certificate.statement.slot.round
            && [header.parent, header.hash()].contains(&base.block)
            && (decision.validators[..] == sealing.keys[..]
                || theirs
                    .epoch_begun_by_base(decision)
                    .is_some_and(|next| next.validators[..] == sealing.keys[..]));
        let goes_back = |member: &ValidatorId| {
            let sealing_key = &sealing.keys[member.index()];
            present.key_of(*member).is_ok_and(|key| key != sealing_key)
                && !self.is_new_in_base(decision, theirs, *member, sealing_key)
        };
        let members = present.committee().validators();
        let undoes_them = decision.accepts_loss
            && sealing
                .committee()
                .validators()
                .filter(goes_back)
                .all(|its| undone.validator_keys.contains(&its))
            && (members.clone().eq(sealing.committee().validators())
                || undone.member_sets.contains(&members.collect()));
        let mut missed = self.missed_recoveries(theirs).filter_map(Handoff::generation_begun);
        let follows_their_rollback = missed.any(|begun| decision.follows.contains(&begun.mark()));
        // A rollback that this chain has missed has left these keys already, and the decision need not list them again.
        let is_missed = |its: &GenerationMark| !self.handoffs().has_passed(RecoveryId::Named(*its));
        let supersedes_a_rollback = decision.accepts_loss && undone.generations.iter().any(is_missed);
        has_made_it
            && self.newest_recovery().is_none_or(|own| decision.comes_after(own))
            && (undoes_them || follows_their_rollback || supersedes_a_rollback)
    }

    /// Whether more of the present members than can lie have approved `decision`, with their present operator keys.
    pub fn has_honest_approver(&self, decision: &Decision, approvals: &[(ValidatorId, Signature)]) -> bool {
        let approvers = self.electorate().approvers(decision, Generation::first(self.network()), approvals);
        approvers.len() > self.current().committee().liars_max()
    }

    /// Whether this checkpoint shows `theirs`, which has come to `height`, to be the work of retired keys. Only a recovery
    /// may part a chain from a checkpoint.
    pub fn discredits(&self, theirs: &Self, height: Height, decision: Option<&Approved<Decision>>) -> bool {
        if self.has_missed_a_recovery_of(theirs) {
            return self.precedence_by_consent(theirs, decision) == Precedence::Own;
        }
        let before_recovery = theirs.missed_recoveries(self).next().map(|its| self.before(its.header.epoch));
        theirs.last_kept_by(before_recovery.as_ref().unwrap_or(self), height, None).is_some()
    }

    /// Whether `own`, the chain that a checker has followed, may be the work of keys that this one has retired: they have
    /// parted, and neither gives way. `decision` is the one for the newest recovery of `own`.
    pub fn disputes(&self, own: &Self, decision: Option<&Approved<Decision>>) -> bool {
        let Some(turn) = self.first_turn_from(own) else { return false };
        (own.current().epoch > turn.epoch || !self.has_every_era_of(own))
            && self.signers(turn.epoch).is_ok_and(|shared| self.can_retired_keys_certify(&shared))
            && self.precedence(own, decision) == Precedence::Own
    }

    /// Whether a certificate of these `signers` proves nothing by itself any more: the keys that this chain has retired
    /// make a quorum with those of the members who can lie, or its checkpoint has stopped believing them.
    pub fn has_outlived(&self, signers: &Signers) -> bool {
        signers.epoch < self.trusted_from() || self.can_retired_keys_certify(signers)
    }

    /// The first of those two cases.
    pub fn can_retired_keys_certify(&self, signers: &Signers) -> bool {
        let present = self.current();
        let is_retired = |signer: &ValidatorId| present.key_of(*signer) != signers.key_of(*signer);
        let retired = || signers.committee().validators().filter(is_retired).count();
        signers.epoch < present.epoch && retired() + self.liars_max() >= signers.quorum()
    }

    /// Whether a recovery could go back to where `leaver` had a seat, and need no present member besides `me`.
    pub fn can_leavers_recover(&self, leaver: ValidatorId, me: ValidatorId) -> bool {
        let is_apart = |member: &ValidatorId| *member == me || !self.current().committee().has(*member);
        let mut seated =
            self.known_epochs().iter().map(|epoch| epoch.committee()).filter(|its| its.has(leaver));
        seated.any(|its| its.validators().filter(is_apart).count() >= its.quorum(FaultModel::Crash))
    }

    /// Whether this has ever been `member`'s validator key.
    pub fn has_listed(&self, member: ValidatorId, key: &PublicKey) -> bool {
        self.known_epochs().iter().any(|epoch| epoch.key_of(member) == Ok(key))
    }

    /// Whether this has ever been `member`'s key for that `role`, even without a seat.
    pub(crate) fn has_listed_as(&self, role: Role, member: ValidatorId, key: &PublicKey) -> bool {
        self.known_epochs().iter().any(|epoch| self.keys_in(epoch, role).get(member.index()) == Some(key))
    }

    /// The members' present keys for that `role`, by number.
    pub fn keys(&self, role: Role) -> &[PublicKey] {
        self.keys_in(self.current(), role)
    }

    fn keys_in<'a>(&'a self, epoch: &'a Epoch, role: Role) -> &'a [PublicKey] {
        match role {
            Role::Validator => &epoch.config.validators,
            Role::Operator => self.operators_in(&epoch.config),
        }
    }

    /// The keys that this chain has given to the members of `kept`, and that are newer than theirs there. Only a chain that has
    /// seen every change of `kept` can have gone back to an earlier key on purpose.
    pub fn keys_beyond(&self, kept: &Self, role: Role) -> Vec<(ValidatorId, PublicKey)> {
        let has_seen_all = self.has_every_era_of(kept);
        let is_newer = |(member, key): &(ValidatorId, PublicKey)| {
            *key != Account::RETIRED.key
                && *key != kept.keys(role)[member.index()]
                && (has_seen_all || !kept.has_listed_as(role, *member, key))
        };
        let members = kept.current().committee().validators();
        members.filter_map(|its| Some((its, *self.keys(role).get(its.index())?))).filter(is_newer).collect()
    }

    /// How many of the present members can lie.
    pub fn liars_max(&self) -> usize {
        if self.current().model == FaultModel::Crash { 0 } else { self.current().committee().liars_max() }
    }

    /// Whether every recovery that can have given up blocks of this chain has a sealer among `these`, and an honest one if
    /// the `model` has liars. A recovery is sealed by the members of the epoch that it goes back into, so each set of
    /// members that the chain has had counts by itself.
    pub fn has_every_recovery_met(&self, these: ValidatorSet, model: FaultModel) -> bool {
        let is_met = |committee: Committee, quorum: usize| {
            let liars = if model == FaultModel::Crash { 0 } else { committee.liars_max() };
            these.iter().filter(|its| committee.has(*its)).count() > committee.size() - quorum + liars
        };
        is_met(self.current().committee(), self.least_quorum())
            && self.known_epochs().iter().all(|epoch| is_met(epoch.committee(), epoch.quorum()))
    }
}
