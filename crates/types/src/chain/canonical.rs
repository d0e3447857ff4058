//! Which of two chains is canonical. A recovery may give blocks up, and their certificates stay true, so every validator,
//! client and command settles that here, and from proof alone.

use crate::{
    Approved, CanonicalBlock, Certificate, Claim, Decision, Digest, EpochChain, EpochNumber, FaultModel,
    FormatVersion, Frontier, Handoff, Handoffs, Header, Height, ProofError, RecoveryId, Statement,
};

/// Which of two chains is canonical, as far as their handoffs show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    Own,
    Theirs,
    /// Each has a recovery that the other knows nothing of. Only a live quorum or a checkpoint can choose.
    Open,
}

impl Handoffs {
    /// Whether this chain holds `recovery`, or has superseded it. A recovery of version 3 supersedes those that it names,
    /// and all of earlier releases.
    pub fn has_passed(&self, recovery: RecoveryId) -> bool {
        self.newest_recovery().is_some_and(|own| own.is_no_earlier_than(recovery))
            || self.generations_passed().any(|passed| RecoveryId::Named(passed) == recovery)
    }
}

impl EpochChain {
    /// The chain that `handoffs` make of this one, whether they lead on from it or part from it. Each is checked, unless
    /// this chain has its header already.
    pub fn branch(&self, handoffs: &[Handoff]) -> Result<Self, ProofError> {
        let news = &handoffs[handoffs.iter().take_while(|handoff| self.holds(handoff)).count()..];
        let Some(first) = news.first() else { return Ok(self.clone()) };
        let mut branch = self.before(first.header.epoch);
        news.iter().try_for_each(|handoff| branch.extend(handoff))?;
        Ok(branch)
    }

    pub fn holds(&self, handoff: &Handoff) -> bool {
        self.handoffs().after(handoff.header.epoch).first().is_some_and(|kept| kept.header == handoff.header)
    }

    /// If this chain, having come to `height`, has left the `canonical` one, the highest block that the two can share. That
    /// is an upper bound: a recovery may build on blocks that were only sealed, and this chain may have their rivals. The
    /// hash of its `newest` block, where that is known, exposes [such a rival](Self::canonical_at).
    ///
    /// None if one of them may be an ancestor of the other. It does not say [which is canonical](Self::precedence).
    pub fn last_kept_by(&self, canonical: &Self, height: Height, newest: Option<Digest>) -> Option<Height> {
        let (own_end, their_end) = (self.first_turn_from(canonical), canonical.first_turn_from(self));
        // A chain that has gone past the epoch of a turn without taking it.
        let bypass = |chain: &Self, end: &Header| {
            chain.handoffs().after(end.epoch).first().map(|other| other.header.height.min(end.height))
        };
        let parting = match (own_end, their_end) {
            (None, None) => return None,
            (Some(own), Some(theirs)) => own.height.min(theirs.height),
            (Some(own), None) => bypass(canonical, own)?,
            (None, Some(theirs)) if newest == Some(theirs.hash()) => return None,
            (None, Some(theirs)) => bypass(self, theirs).unwrap_or(theirs.height),
        };
        let is_rival =
            |own| matches!(canonical.canonical_at(height), CanonicalBlock::Only(its) if its != own);
        let parting =
            if their_end.is_some() && newest.is_some_and(is_rival) { parting.min(height) } else { parting };
        (parting <= height).then(|| Height(parting.0.saturating_sub(1)))
    }

    /// The first header by which this chain begins an era, and which `other` lacks. Other handoffs are soon dropped, so
    /// their absence shows nothing.
    pub(crate) fn first_turn_from(&self, other: &Self) -> Option<&Header> {
        self.handoffs().iter().find(|its| its.begins_era() && !other.holds(its)).map(|its| &its.header)
    }

    /// Whether this chain has begun every era of `earlier`, and by the same header.
    pub fn has_every_era_of(&self, earlier: &Self) -> bool {
        earlier.first_turn_from(self).is_none()
    }

    /// The recoveries of `theirs` that this chain neither holds nor has superseded, oldest first. Two decisions of an
    /// earlier release may have made one block, so a higher round alone is no news.
    pub fn missed_recoveries<'a>(&self, theirs: &'a Self) -> impl DoubleEndedIterator<Item = &'a Handoff> {
        let is_news = |handoff: &&Handoff| {
            handoff.recovery().is_some_and(|its| !self.handoffs().has_passed(its)) && !self.holds(handoff)
        };
        theirs.handoffs().iter().filter(is_news)
    }

    pub fn has_missed_a_recovery_of(&self, theirs: &Self) -> bool {
        self.missed_recoveries(theirs).next().is_some()
    }

    /// Whether each has a recovery that the other knows nothing of.
    pub fn is_unrelated_to(&self, theirs: &Self) -> bool {
        self.has_missed_a_recovery_of(theirs) && theirs.has_missed_a_recovery_of(self)
    }

    /// Whether both chains have recovered since they parted, under earlier releases. Only their ranks then tell which did
    /// so later, and a wrong clock may have set those. So one peer's proof must not move a validator.
    pub fn is_ordered_by_clocks_against(&self, theirs: &Self) -> bool {
        matches!(theirs.newest_recovery(), Some(RecoveryId::Ranked(_)))
            && !self.handoffs().recoveries().all(|own| theirs.holds(own))
    }

    /// `decision` is the one that a holder of `theirs` shows for its newest recovery. From version 5 on it only says which
    /// members it leaves. An earlier rollback could go back to replaced keys for good, so a checker that is still in such a
    /// version takes consent for enough. Consent to a rollback that names version 5 never is, since the members may have dropped it.
    pub fn precedence(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> Precedence {
        let is_old = |named: Option<FormatVersion>| named < Some(FormatVersion::V5);
        self.precedence_if(theirs, |recovery| {
            self.is_confirmed_by(theirs, decision)
                || is_old(Some(self.current().version))
                    && self.has_consented_to(theirs, recovery, decision, is_old)
        })
    }

    /// The same for those who carry a recovery out, and so cannot wait for it to be confirmed: a validator whose own disk holds
    /// `theirs`, and the members' commands.
    pub fn precedence_by_consent(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> Precedence {
        self.precedence_if(theirs, |recovery| {
            self.is_confirmed_by(theirs, decision)
                || self.has_consented_to(theirs, recovery, decision, |_| true)
        })
    }

    fn precedence_if(&self, theirs: &Self, is_believed: impl FnOnce(&Handoff) -> bool) -> Precedence {
        let missed = self.missed_recoveries(theirs).next_back();
        match missed.filter(|_| !self.has_forged_twin_in(theirs)).is_some_and(is_believed) {
            true if theirs.has_missed_a_recovery_of(self) => Precedence::Open,
            true => Precedence::Theirs,
            false => Precedence::Own,
        }
    }

    /// A true recovery holds on a forged [twin](Self::has_twin_in) too, and so must not bear it out. Twins are both true only if
    /// one was just sealed, and a recovery that names it as its parent has made it final.
    fn has_forged_twin_in(&self, theirs: &Self) -> bool {
        let is_base = |chain: &Self, twin: &Header| {
            chain.handoffs().recoveries().any(|its| its.header.parent == twin.hash())
        };
        self.twins_with(theirs).any(|(own, its)| !is_base(self, own) && !is_base(theirs, its))
    }

    /// Whether `theirs` is proved to stand in place of this chain.
    pub fn gives_way_to(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> bool {
        self.precedence(theirs, decision) == Precedence::Theirs
    }

    /// Whether `theirs` has come to this chain's era, or has a recovery that may have given that era up. Otherwise it lies
    /// behind, or retired keys have made it.
    pub fn is_reached_by(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> bool {
        theirs.has_every_era_of(self) || self.precedence(theirs, decision) != Precedence::Own
    }

    /// Whether `theirs` knows all that this chain does, or has given the rest up [by consent](Self::precedence_by_consent).
    pub fn is_overtaken_by(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> bool {
        theirs.has_every_era_of(self) || self.precedence_by_consent(theirs, decision) == Precedence::Theirs
    }

    /// Whether a decision on `base`, which is of the chain `kept`, would [give up a crash epoch](Undone::crash_epoch)
    /// that this chain has come to, and which no recovery has given up yet.
    pub fn is_in_a_crash_epoch_beyond(&self, kept: &Self, base: &Frontier) -> bool {
        (self.current().model, kept.current().model) == (FaultModel::Crash, FaultModel::Byzantine)
            && self.is_in_an_era_beyond(kept, base)
    }

    /// This chain's version, if such a decision would give up the block that activated it.
    pub fn version_beyond(&self, kept: &Self, base: &Frontier) -> Option<FormatVersion> {
        let version = self.current().version;
        (version > kept.current().version.max(FormatVersion::V3) && self.is_in_an_era_beyond(kept, base))
            .then_some(version)
    }

    pub(crate) fn is_in_an_era_beyond(&self, kept: &Self, base: &Frontier) -> bool {
        let is_kept = kept.has_era(self.current().era())
            || self.handoffs().last().is_some_and(|last| last.header.hash() == base.block);
        let is_superseded = self.has_missed_a_recovery_of(kept) && !kept.has_missed_a_recovery_of(self);
        !is_kept && !is_superseded
    }

    /// Whether a `seal` of `epoch` reaches beyond the handoff that ended its era on this chain, or stands for another
    /// decision than that did. Unlike a header, it shows this of proposals that made no block too.
    pub fn rules_out_seal(&self, epoch: EpochNumber, seal: &Statement) -> bool {
        let Claim::Block { height, hash, .. } = seal.claim else { return true };
        let Some(Handoff { header: last, certificate }) = self.handoffs().after(epoch).first() else {
            return false;
        };
        if epoch == last.epoch && hash == last.hash() {
            return false;
        }
        let is_other_end =
            seal.slot.sequence >= certificate.statement.slot.sequence || seal.slot.round.is_decided();
        !last.may_follow(height, hash)
            || !self.canonical_at(height).admits(hash)
            || epoch == last.epoch && is_other_end
    }

    /// Checks that `certificate` makes proposals of `epoch` final on this chain. If they made no block, the `newest` may
    /// be the last of the epoch before.
    pub fn check_commit(
        &self,
        epoch: EpochNumber,
        newest: &Header,
        certificate: &Certificate,
    ) -> Result<(), ProofError> {
        if self.rules_out_seal(epoch, &certificate.statement) {
            Err(ProofError::OutsideEpoch { height: newest.height, epoch })
        } else if newest.epoch == epoch {
            self.check_header(newest, certificate)
        } else {
            self.signers(epoch)?.check_certificate(newest, certificate)
        }
    }
}
