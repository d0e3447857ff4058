//! Whether a decision may be carried out. Members, the command `recover` and validators all ask [`Decision::judge`], each with
//! what it knows, so none drafts or approves what another would refuse on the same facts.

use crate::{
    Approved, Decision, Digest, Epoch, EpochChain, EpochNumber, FormatVersion, Frontier, Height, RecoveryId,
    Role, Rollback, Undone, ValidatorId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("it does not take a known recovery into account")]
    LaterRecovery,
    #[error("it ends a later epoch than the validator has reached")]
    Behind,
    #[error("it does not say that it gives up a known crash epoch")]
    CrashEpoch,
    #[error("it would undo the activation of version {version}")]
    LowerVersion { version: FormatVersion },
    #[error("it does not say that it undoes a known change of members")]
    OtherMembers,
    #[error("it would bring back a replaced {role} key of member {member}")]
    ReplacedKey { role: Role, member: ValidatorId },
    #[error("it would give member {member} its seat back without saying so")]
    Leaver { member: ValidatorId },
    #[error("it lacks the list of the blocks that lead to its base, or misstates them")]
    UnlistedBase,
    #[error("a validator holds a higher certificate, for block {height}")]
    HigherCertificate { height: Height },
    #[error("its proposal does not lead to the block that it names")]
    OtherBlock,
    #[error("it leaves out block {height}, which the validator has sealed")]
    HigherSeal { height: Height },
    #[error(
        "it builds on an earlier decision which undoes more, so that one's drafter must propose the next"
    )]
    GreaterRollback,
}

/// What one member or validator knows.
pub struct Knowledge<'a> {
    /// The chain that the decision is to end an epoch of, as far as it has come.
    pub held: &'a EpochChain,
    /// The members' decision for the newest recovery of that chain, if that is stored.
    pub carried_out: Option<&'a Approved<Decision>>,
    /// Its checkpoint and the chains that it remembers. They may lie behind `held`, or beyond it.
    pub known: Vec<&'a EpochChain>,
    /// Absent for one that holds no blocks.
    pub progress: Option<Progress>,
}

/// How far a validator has come.
pub struct Progress {
    pub epoch: EpochNumber,
    pub certified: Frontier,
    /// Absent until the validator has fetched the decision's base.
    pub base: Option<Base>,
}

/// What a decision builds on, beyond the certified chain.
pub struct Base {
    /// The height and the hash of its newest block.
    pub newest: (Height, Digest),
    /// The same for other blocks under it, as far as they are known.
    pub blocks: Vec<(Height, Digest)>,
    /// Those of earlier decisions that too few have sealed.
    pub rollbacks: Vec<Rollback>,
    /// The height of the validator's highest seal, if the decision neither keeps that nor [gives it up](Decision::gives_up_seal).
    pub seal_left_out: Option<Height>,
}

impl<'a> Knowledge<'a> {
    /// The known chains that have gone where the held one has not, but for those that another has overtaken.
    pub fn lost(&self) -> Vec<&'a EpochChain> {
        let is_lost = |its: &&EpochChain| !its.is_overtaken_by(self.held, self.carried_out);
        let lost = Vec::from_iter(self.known.iter().copied().filter(is_lost));
        let is_older = |its: &EpochChain, other: &EpochChain| {
            its.is_overtaken_by(other, None) && !other.is_overtaken_by(its, None)
        };
        lost.iter().copied().filter(|its| !lost.iter().any(|other| is_older(its, other))).collect()
    }
}

impl Decision {
    /// The first objection, in the order of [`Objection`]'s variants. Whose approvals it needs is a separate question.
    pub fn judge(&self, knowledge: &Knowledge) -> Result<(), Objection> {
        let lost = knowledge.lost();
        if !lost
            .iter()
            .filter_map(|its| its.newest_recovery())
            .all(|its| self.accounts_for(its, knowledge.held))
        {
            return Err(Objection::LaterRecovery);
        }
        // A laggard would take the changes before the base for undone ones.
        if knowledge.progress.as_ref().is_some_and(|its| its.epoch < self.epoch) {
            return Err(Objection::Behind);
        }
        lost.iter().try_for_each(|lost| self.cover(lost, knowledge.held))?;
        let pending = knowledge.held.current().config.leavers();
        self.cover_leavers(pending.into_iter().map(|its| its.member), knowledge.held)?;
        let version = self.undone.version.max(Some(knowledge.held.current().version));
        if self.accepts_loss && version >= Some(FormatVersion::V5) && !self.lists_its_base() {
            return Err(Objection::UnlistedBase);
        }
        knowledge.progress.as_ref().map_or(Ok(()), |progress| self.keep(progress))
    }

    /// Whether `chain`, which goes no further than the decision's epoch, has the keys and the recoveries that it names.
    pub fn builds_on(&self, chain: &EpochChain) -> bool {
        chain.signers(self.epoch).is_ok_and(|signers| signers.keys[..] == self.validators[..])
            && chain.handoffs().generations_passed().eq(self.follows.iter().copied())
    }

    /// Whether its approvers have also approved all that an `earlier` rollback under its base does.
    pub fn may_build_on(&self, earlier: &Rollback) -> bool {
        self.rollback().is_some_and(|own| own.covers(earlier))
    }

    fn accounts_for(&self, recovery: RecoveryId, held: &EpochChain) -> bool {
        held.handoffs().has_passed(recovery)
            || matches!(recovery, RecoveryId::Named(mark) if self.follows.contains(&mark))
            || self.accepts_loss && self.comes_after(recovery)
    }

    /// It must keep or own up to each change that the `lost` chain has made beyond the `held` one.
    fn cover(&self, lost: &EpochChain, held: &EpochChain) -> Result<(), Objection> {
        let (base, nothing) = (&self.base, Undone::default());
        let undone = if self.accepts_loss { &self.undone } else { &nothing };
        if lost.is_in_a_crash_epoch_beyond(held, base) && !undone.crash_epoch {
            return Err(Objection::CrashEpoch);
        }
        if let Some(version) = lost.version_beyond(held, base).filter(|its| Some(*its) > undone.version) {
            return Err(Objection::LowerVersion { version });
        }
        if lost.member_sets_beyond(held, base).iter().any(|set| !undone.member_sets.contains(set)) {
            return Err(Objection::OtherMembers);
        }
        // The base may be a handoff whose certificate only the lost chain has.
        let by_base = lost.handoffs().iter().find(|its| its.header.hash() == base.block);
        let by_base = by_base.map(|its| lost.before(its.header.epoch.next()));
        let kept = by_base.as_ref().unwrap_or(held);
        undone.cover_keys(lost, kept)?;
        let Epoch { config: later, .. } = lost.current();
        let pending = later.leavers().into_iter().map(|its| its.member);
        self.cover_leavers(later.committee().retired().iter().chain(pending), kept)
    }

    /// From version 5 on, each of the `leavers` that has a seat on the `kept` chain retires again, or is named as staying.
    fn cover_leavers(
        &self,
        mut leavers: impl Iterator<Item = ValidatorId>,
        kept: &EpochChain,
    ) -> Result<(), Objection> {
        let (kept, undone) = (&kept.current().config, &self.undone);
        if undone.version.max(Some(kept.version)) < Some(FormatVersion::V5) {
            return Ok(());
        }
        let (retiring, staying) = match self.rollback() {
            Some(rollback) => (rollback.salvage.leavers, undone.signed_seats().map_or(&[][..], |its| its)),
            None => (kept.leavers(), &[][..]),
        };
        let is_back = |member: &ValidatorId| {
            kept.committee().has(*member)
                && !staying.contains(member)
                && retiring.iter().all(|its| its.member != *member)
        };
        leavers.find(is_back).map_or(Ok(()), |member| Err(Objection::Leaver { member }))
    }

    fn keep(&self, Progress { epoch, certified, base: found }: &Progress) -> Result<(), Objection> {
        let base = self.base;
        if *epoch > self.epoch
            || base.height < certified.height
            || base.height == certified.height && base.block != certified.block
            || base.sequence <= certified.sequence && base.proposal != certified.proposal
        {
            return Err(Objection::HigherCertificate { height: certified.height });
        }
        match found {
            Some(its) if its.newest != (base.height, base.block) => Err(Objection::OtherBlock),
            Some(its) if self.undone.signed_sealed().is_some_and(|sealed| sealed.misstates(&its.blocks)) => {
                Err(Objection::OtherBlock)
            }
            Some(Base { seal_left_out: Some(height), .. }) => Err(Objection::HigherSeal { height: *height }),
            Some(its) if !its.rollbacks.iter().all(|rollback| self.may_build_on(rollback)) => {
                Err(Objection::GreaterRollback)
            }
            _ => Ok(()),
        }
    }
}

impl Undone {
    /// A key that the `lost` chain has never listed may be later than all that it knows.
    fn cover_keys(&self, lost: &EpochChain, kept: &EpochChain) -> Result<(), Objection> {
        let version = self.version.max(Some(kept.current().version));
        for (role, listed, may_undo) in [
            (Role::Validator, &self.validator_keys, version < Some(FormatVersion::V5)),
            (Role::Operator, &self.operator_keys, version < Some(FormatVersion::V4)),
        ] {
            let salvaged = self.signed_salvage().map_or(&[][..], |its| its.keys(role));
            for (member, newest) in lost.keys_beyond(kept, role) {
                let is_covered = match salvaged.iter().rfind(|(its, _)| *its == member) {
                    Some((_, key)) => *key == newest || !lost.has_listed_as(role, member, key),
                    None => may_undo && listed.contains(&member),
                };
                if !is_covered {
                    return Err(Objection::ReplacedKey { role, member });
                }
            }
        }
        Ok(())
    }
}
