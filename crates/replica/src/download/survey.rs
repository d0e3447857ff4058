//! Finds out which certified snapshots the peers offer.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_types::*;

use super::Requests;
use super::wire::Reply;
use crate::snapshot::TipProof;

pub(super) struct Survey {
    /// Those whose answer is due, with the newest epoch known when they were asked.
    asked: BTreeMap<ValidatorId, EpochNumber>,
    /// Each is proved to be a tip of the chain. That its sender holds a snapshot of it is only a claim.
    offers: BTreeMap<ValidatorId, TipProof>,
    patience: Duration,
    pub until: Time,
}

impl Survey {
    pub fn begin(
        now: Time,
        patience: Duration,
        peers: ValidatorSet,
        epochs: &EpochChain,
        requests: &mut Requests,
    ) -> Self {
        let mut survey =
            Self { asked: BTreeMap::new(), offers: BTreeMap::new(), patience, until: now + patience };
        peers.iter().for_each(|peer| survey.ask(peer, epochs, requests));
        survey
    }

    fn ask(&mut self, peer: ValidatorId, epochs: &EpochChain, requests: &mut Requests) {
        let epoch = epochs.current().config.number;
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
            Reply::Piece { .. } | Reply::Missing { .. } | Reply::Names { .. } | Reply::History(_)
        ) {
            return;
        }
        let Some(told) = self.asked.remove(&peer) else { return };
        match reply {
            Reply::Handoffs(handoffs) => {
                let known = epochs.current().config.number;
                let mut new = handoffs.iter().filter(|handoff| handoff.header.epoch >= known);
                let is_sound = new.try_for_each(|handoff| epochs.extend(handoff)).is_ok();
                if epochs.current().config.number > known {
                    self.until = now + self.patience;
                }
                if is_sound && epochs.current().config.number > told {
                    self.ask(peer, epochs, requests);
                }
            }
            Reply::Offer(opening, proof) => {
                let proof = TipProof { opening, ..*proof };
                self.offers.extend(proof.check(epochs).is_ok().then_some((peer, proof)));
            }
            _ => {}
        }
    }

    /// Offers go stale, so once one `is_promising` it does not wait for as many peers as may be faulty.
    pub fn is_over(
        &self,
        now: Time,
        faulty: usize,
        is_promising: impl Fn(ValidatorId, &TipProof) -> bool,
    ) -> bool {
        let will_do = self.offers.iter().any(|(peer, proof)| is_promising(*peer, proof));
        self.asked.len() <= if will_do { faulty } else { 0 } || now >= self.until
    }

    pub fn is_silent(&self, peer: ValidatorId) -> bool {
        self.asked.contains_key(&peer)
    }

    pub fn into_offers(self) -> Vec<(ValidatorId, TipProof)> {
        self.offers.into_iter().collect()
    }
}
