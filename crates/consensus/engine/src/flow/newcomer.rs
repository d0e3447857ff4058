//! A machine that remembers nothing hears every validator that it can reach before it copies a chain.
//!
//! Thieves of replaced keys can pose as all its peers, and a liar can vouch for a chain that a recovery gave up. So no count
//! of peers will do, but the handoffs of one honest validator expose either:
//!
//! 1. It copies nothing until every running validator has had the time to dial it.
//! 2. It asks for the handoffs of each peer that is in an era which it does not know.
//! 3. If those retire the keys that it goes by, its links take the later keys.
//! 4. If they part from the chain that it knows, and retired keys could have made that, it waits. Only a checkpoint can choose.

use super::*;
use crate::wire::Request;

/// How often a peer that stays in an unknown era is asked again.
const INQUIRY_REPEAT: std::time::Duration = ms(5000);

#[derive(Default)]
pub struct Newcomer {
    pub(super) checkpoint: Option<EpochChain>,
    /// For each peer, the epoch up to which its handoffs are known, and when to ask for more.
    inquiries: Map<ValidatorId, (EpochNumber, Time)>,
    /// Rule 4 holds even after one chain's validators have fallen silent, since those may be the honest ones.
    is_torn: bool,
}

impl Core {
    pub fn on_checkpoint(&mut self, checkpoint: EpochChain) {
        self.newcomer.checkpoint = Some(checkpoint.clone());
        self.learn_chain(checkpoint, None);
    }

    /// Its disk may be far behind, and the members have not told it which chain stands.
    fn is_adrift(&self) -> bool {
        self.is_following() && !self.recovery.is_summoned
    }

    fn is_new(&self) -> bool {
        self.is_adrift() && !self.lineages.remembers
    }

    /// Rule 1. One that knows later keys than the founders' can tell when it has heard everybody.
    pub(super) fn is_hearing_peers(&self) -> bool {
        let knows_keys = self.lineages.remembers || self.newcomer.checkpoint.is_some();
        let has_heard_all = || {
            self.peers.others().all(|peer| self.lineages.has_heard(peer))
                && !self.lineages.lacks_any_proof(&self.chain.epochs)
        };
        self.recovery.is_hearing(self.now)
            && self.is_adrift()
            && self.config.earlier_start.is_none()
            && !(knows_keys && has_heard_all())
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
