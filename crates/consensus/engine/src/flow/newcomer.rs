//! A machine that remembers nothing hears every validator that it can reach before it copies a chain.
//!
//! Thieves of replaced keys can pose as all its peers, and a liar can vouch for a chain that a recovery gave up. So no count
//! of peers will do, but the handoffs of one honest validator expose either:
//!
//! 1. It copies nothing until every running validator has had the time to dial it.
//! 2. It asks for the handoffs of each peer that is in an era which it does not know.
//! 3. If those retire the keys that it goes by, its links take the later keys.
//! 4. If they part from the chain that it knows, and retired keys could have made that, it waits. Only a checkpoint can choose.
//!
//! If it hears no such validator, fewer than a quorum must not be able to mislead it:
//!
//! 5. It copies only once a quorum has attested the newest era that it knows, or the members' decision names it. The one
//!    exception is that every other member has spoken, since nobody is then left to tell it more.

use super::*;
use crate::wire::{Heartbeat, Request};

/// How often a peer that stays in an unknown era is asked again.
const INQUIRY_REPEAT: std::time::Duration = ms(5000);

#[derive(Default)]
pub struct Newcomer {
    pub(super) checkpoint: Option<EpochChain>,
    /// For each peer, the epoch up to which its handoffs are known, and when to ask for more.
    inquiries: Map<ValidatorId, (EpochNumber, Time)>,
    /// Rule 4 holds even after one chain's validators have fallen silent, since those may be the honest ones.
    is_torn: bool,
    /// The era in which each peer has last attested its chain. Its link shows that it has the key.
    attesters: Map<ValidatorId, Era>,
    /// A quorum has attested it, and so it goes on copying while members leave or later eras begin.
    attested: Option<Era>,
}

impl Core {
    pub fn on_checkpoint(&mut self, checkpoint: EpochChain) {
        self.newcomer.checkpoint = Some(checkpoint.clone());
        self.learn_chain(checkpoint, None);
    }

    /// Its disk may be far behind, and the members have not told it which chain is canonical.
    fn is_adrift(&self) -> bool {
        self.is_following() && !self.recovery.is_summoned
    }

    fn is_new(&self) -> bool {
        self.is_adrift() && !self.lineages.remembers
    }

    /// Rule 1. One that remembers its epochs can tell when it has heard everybody. A checkpoint's keys may be long replaced.
    pub(super) fn is_hearing_peers(&self) -> bool {
        let has_heard_all = || {
            self.peers.others().all(|peer| self.lineages.has_heard(peer))
                && !self.lineages.lacks_any_proof(&self.chain.epochs)
        };
        self.recovery.is_hearing(self.now)
            && self.is_adrift()
            && self.config.earlier_start.is_none()
            && !(self.lineages.remembers && has_heard_all())
    }

    pub(super) fn note_attester(&mut self, peer: ValidatorId, heartbeat: &Heartbeat) {
        if !self.is_new() {
            return;
        }
        match heartbeat.lineage.attests {
            true => self.newcomer.attesters.insert(peer, heartbeat.position.era),
            false => self.newcomer.attesters.remove(&peer),
        };
        if !self.recovery.is_hearing(self.now) && self.is_newest_era_attested() {
            self.newcomer.attested = Some(self.furthest_epochs().current().era());
        }
    }

    fn is_newest_era_attested(&self) -> bool {
        let newest = self.furthest_epochs().current();
        let attests = |peer: &ValidatorId| self.newcomer.attesters.get(peer) == Some(&newest.era());
        newest.committee().validators().filter(attests).count() >= newest.quorum()
    }

    /// Rule 5, but for the decision.
    pub(super) fn is_informed(&self) -> bool {
        let epochs = self.furthest_epochs();
        let has_spoken = |member: ValidatorId| member == self.me() || self.lineages.has_heard(member);
        self.newcomer.attested.is_some_and(|era| epochs.has_era(era))
            || self.is_newest_era_attested()
            || epochs.current().committee().validators().all(has_spoken)
    }

    /// Rule 4.
    pub(super) fn is_between_chains(&self) -> bool {
        self.newcomer.is_torn && self.is_new()
    }

    /// Rule 2.
    pub(super) fn inquire_into(&mut self, peer: ValidatorId, era: Era) {
        if self.is_new() && !self.furthest_epochs().has_era(era) {
            let (known, due) = self.newcomer.inquiries.entry(peer).or_insert((EpochNumber(1), self.now));
            if self.now >= *due {
                *due = self.now + INQUIRY_REPEAT;
                self.outbox.send_to(peer, &Message::Request(Request::Eras { known: *known }));
            }
        }
    }

    pub(super) fn on_eras(&mut self, from: ValidatorId, handoffs: &[Handoff]) {
        let news = handoffs.iter().skip_while(|handoff| self.furthest_epochs().holds(handoff));
        let checks = news.map(|handoff| handoff.certificate.signatures.len()).sum();
        let Some((last, &(known, _))) = handoffs.last().zip(self.newcomer.inquiries.get(&from)) else {
            return;
        };
        if !self.is_new() || !self.peers.afford_checks(self.now, from, checks) {
            return;
        }
        let Ok(theirs) = self.furthest_epochs().branch(handoffs) else {
            self.newcomer.inquiries.insert(from, (EpochNumber(1), self.now + INQUIRY_REPEAT));
            return;
        };
        if self.weigh_chain(&theirs, None) && last.header.epoch >= known {
            self.newcomer.inquiries.insert(from, (last.header.epoch.next(), self.now));
        }
        self.learn_chain(theirs, None);
    }

    /// Rules 3 and 4. True if `theirs` agrees with the chain that this validator knows.
    pub(super) fn weigh_chain(&mut self, theirs: &EpochChain, decision: Option<&Approved<Decision>>) -> bool {
        let ours = self.furthest_epochs();
        let Some(turn) = theirs.handoffs().iter().find(|its| its.begins_era() && !ours.holds(its)) else {
            return true;
        };
        if !self.is_new() {
            return false;
        }
        let reached = ours.handoffs().last().map_or(Height(0), |last| last.header.height);
        if ours.last_kept_by(theirs, reached.max(self.chain.tip.height), None).is_none() {
            self.outbox.push(Output::Proved(theirs.clone().into()));
            return true;
        }
        let is_settled = ours.gives_way_to(theirs, decision)
            || theirs.gives_way_to(ours, None)
            || self.newcomer.checkpoint.as_ref().is_some_and(|its| !its.is_reached_by(theirs, decision));
        if !is_settled && theirs.signers(turn.header.epoch).is_ok_and(|shared| theirs.has_outlived(&shared)) {
            if !self.is_between_chains() {
                tracing::error!("{TWO_CHAINS_ADVICE}");
            }
            self.newcomer.is_torn = true;
        }
        false
    }
}

pub(super) const TWO_CHAINS_ADVICE: &str = "Its peers show two chains, and replaced keys may have made either. \
    Put a `checkpoint.json` that you trust beside its genesis file, and start it again";
