//! Finds out which certified snapshots the peers offer.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_types::{EpochChain, EpochNumber, Handoff, ProofError, Time, ValidatorId, ValidatorSet};

use super::Requests;
use super::wire::Reply;
use crate::snapshot::TipProof;

/// A peer that has not renewed its offer by then is taken at its first one.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Survey {
    /// Those whose answer is due, with the newest epoch known when they were asked.
    asked: BTreeMap<ValidatorId, EpochNumber>,
    /// Each is proved to be a tip of the chain. That its sender holds a snapshot of it is only a claim.
    offers: BTreeMap<ValidatorId, TipProof>,
    /// Those that have said anything.
    heard: ValidatorSet,
    /// It has given up on the silent, and waits only for renewed offers.
    is_renewing: bool,
    patience: Duration,
    pub until: Time,
}

impl Survey {
    /// The peers are asked for what follows this validator's `own` epoch, since any later one that it has been told of
    /// may have been given up.
    pub fn begin(
        now: Time,
        patience: Duration,
        peers: ValidatorSet,
        own: EpochNumber,
        requests: &mut Requests,
    ) -> Self {
        let (asked, offers, heard) = Default::default();
        let mut survey = Self { asked, offers, heard, is_renewing: false, patience, until: now + patience };
        peers.iter().for_each(|peer| survey.ask(peer, own, requests));
        survey
    }

    fn ask(&mut self, peer: ValidatorId, epoch: EpochNumber, requests: &mut Requests) {
        self.asked.insert(peer, epoch);
        requests.push((peer, Request::NewestSnapshot { epoch }.frame()));
    }

    /// A peer is asked again only while it proves epochs that it was not told of, so the work is bounded.
    pub fn take(
        &mut self,
        now: Time,
        peer: ValidatorId,
        reply: Reply,
        epochs: &mut EpochChain,
        requests: &mut Requests,
    ) {
        if matches!(
            reply,
            Reply::Piece { .. }
                | Reply::Missing { .. }
                | Reply::Names { .. }
                | Reply::History(_)
                | Reply::Anchor(_)
                | Reply::Edge(..)
        ) {
            return;
        }
        let Some(told) = self.asked.remove(&peer) else { return };
        self.heard.insert(peer);
        let (known, recovery) = (epochs.current().config.number, epochs.newest_recovery());
        match reply {
            Reply::Handoffs(handoffs) => {
                let is_sound = learn(epochs, &handoffs).is_ok();
                let reached = epochs.current().config.number;
                if reached > known {
                    self.until = now + self.patience;
                }
                if is_sound && (reached > told || epochs.newest_recovery() != recovery) {
                    self.ask(peer, reached, requests);
                }
            }
            Reply::Offer(offer) => {
                let proof = TipProof::from(*offer);
                self.offers.extend(proof.check(epochs).is_ok().then_some((peer, proof)));
            }
            _ => {}
        }
        if epochs.newest_recovery() != recovery {
            self.offers.retain(|_, proof| proof.check(epochs).is_ok());
        }
    }

    /// After waiting out silent peers, it asks the others again. They may have removed the snapshots that they offered,
    /// and each such failure would make the next wait longer.
    pub fn renew_offers(&mut self, now: Time, known: EpochNumber, requests: &mut Requests) {
        if now >= self.until && !std::mem::replace(&mut self.is_renewing, true) {
            self.until = now + RENEWAL_WAIT;
            let offerers = ValidatorSet::from_iter(self.offers.keys().copied());
            offerers.iter().for_each(|peer| self.ask(peer, known, requests));
        }
    }

    /// Offers go stale, so once one `is_promising` it does not wait for as many peers as may be faulty. It
    /// does wait for an honest one, who would tell of a recovery.
    pub fn is_over(
        &self,
        now: Time,
        faulty: usize,
        is_promising: impl Fn(ValidatorId, &TipProof) -> bool,
    ) -> bool {
        let will_do =
            self.heard.len() > faulty && self.offers.iter().any(|(peer, proof)| is_promising(*peer, proof));
        let is_renewed = self.is_renewing && self.offers.keys().all(|peer| !self.asked.contains_key(peer));
        self.asked.len() <= if will_do { faulty } else { 0 } || is_renewed || now >= self.until
    }

    pub fn is_silent(&self, peer: ValidatorId) -> bool {
        self.asked.contains_key(&peer) && !self.offers.contains_key(&peer)
    }

    pub fn into_offers(self) -> Vec<(ValidatorId, TipProof)> {
        self.offers.into_iter().collect()
    }
}

/// Checks and keeps those of `handoffs` whose headers are new. A recovery among them displaces what it gave up.
pub(super) fn learn(epochs: &mut EpochChain, handoffs: &[Handoff]) -> Result<(), ProofError> {
    if handoffs.iter().any(|handoff| handoff.recovery().is_some() && !epochs.holds(handoff)) {
        let theirs = epochs.branch(handoffs)?;
        if epochs.gives_way_to(&theirs, None) {
            *epochs = theirs;
        }
    }
    handoffs
        .iter()
        .try_for_each(|handoff| if epochs.holds(handoff) { Ok(()) } else { epochs.extend(handoff) })
}
