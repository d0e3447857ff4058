//! Which of two chains stands. A recovery may give blocks up, and their certificates stay true, so every validator,
//! client and command settles that here, and from proof alone.

use crate::*;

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

    /// The recoveries of `theirs` that are later than all of this chain's, oldest first. Two decisions may make one
    /// block, so a higher round alone is no news.
    pub fn later_recoveries<'a>(&self, theirs: &'a Self) -> impl DoubleEndedIterator<Item = &'a Handoff> {
        let is_news =
            |handoff: &&Handoff| handoff.recovery() > self.newest_recovery() && !self.holds(handoff);
        theirs.handoffs().recoveries().filter(is_news)
    }

    /// Whether `theirs` stands in place of this chain: it has a later recovery, and more members than can lie vouch for
    /// it with keys that are still theirs here. So retired keys take nobody back, unless the members' `decision` shows that
    /// they have gone back to those keys themselves.
    pub fn gives_way_to(&self, theirs: &Self, decision: Option<&Approved<Decision>>) -> bool {
        let Some(recovery) = self.later_recoveries(theirs).next_back() else { return false };
        let (present, liars_max) = (self.current(), self.current().committee().liars_max());
        let keys_of = |handoff: &Handoff| theirs.signers(handoff.header.epoch).expect("it was checked").keys;
        let is_sealed = |handoff: &Handoff| {
            let (keys, sealers) = (keys_of(handoff), handoff.certificate.signatures.iter());
            sealers.filter(|(sealer, _)| keys[sealer.index()] == present.keys[sealer.index()]).count()
                > liars_max
        };
        let is_approved = |approved: &Approved<Decision>| {
            Some(approved.motion.round()) == recovery.recovery()
                && approved.motion.validators[..] == keys_of(recovery)[..]
                && approved.approvers(self.network(), self.operators()) > liars_max
        };
        let parting = theirs.handoffs().iter().find(|handoff| !self.holds(handoff));
        is_sealed(recovery) || parting.is_some_and(is_sealed) || decision.is_some_and(is_approved)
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
        height >= last.height || epoch == last.epoch && is_other_end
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
