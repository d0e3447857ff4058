//! Follows the changes of members.
//!
//! Votes and certificates count among the members of their own epoch, so the module and the tally are made for those. All
//! else deals with the *latest committee*: the members of the newest epoch that is proved. The two differ only while this validator is
//! behind. It must then fetch from those who are members now, and bound the liars among those, whoever was a member at its height.
//!
//! The parts keep what they hold when the latest committee changes, so no link, batch or read is lost. Their tables never shrink.

use super::*;

impl Core {
    pub fn on_proved(&mut self, epochs: EpochChain) {
        self.proved = Some(epochs);
        self.take_proved_handoff();
        self.reseat();
    }

    /// The chain's epochs, or those of the links if they lead on from there.
    pub(super) fn proved_epochs(&self) -> &EpochChain {
        let own = self.chain.epochs.current();
        let leads_on = |proved: &&EpochChain| proved.current().epoch > own.epoch && proved.has_era(own.era());
        self.proved.as_ref().filter(leads_on).unwrap_or(&self.chain.epochs)
    }

    pub(super) fn has_seat(&self) -> bool {
        self.peers.committee().has(self.me())
    }

    pub fn has_retired(&self) -> bool {
        self.proved_epochs().current().committee().retired().contains(self.me())
    }

    pub(super) fn sealed_members(&self) -> Option<ValidatorSet> {
        let own = self.chain.epochs.current();
        let sealed = self.chain.sealed().iter().filter_map(|(id, _)| self.chain.newest_after(*id));
        let mut next =
            sealed.filter_map(|newest| Some(newest.next_epoch.as_ref()?.committee().validators().collect()));
        next.rfind(|members| *members != own.committee().validators().collect())
    }

    /// Takes the certificate that ends this epoch, if the links go by it. A liar may have shown the only copy, and the
    /// keys that still get links may be too few to make another.
    pub(super) fn take_proved_handoff(&mut self) {
        let own = self.chain.epochs.current();
        if let Some(handoff) = self.proved_epochs().handoffs().after(own.epoch).first()
            && handoff.header.epoch == own.epoch
            && (self.may_sign() || self.guides().is_none())
            && let Ok(certificate) = own.check_quorum(handoff.certificate.clone())
        {
            self.on_certificate(certificate);
        }
    }

    /// Sends a leaver the certificate of the `last` commit of its last epoch, so that its clients get their receipts.
    pub(super) fn see_off_leaver(&mut self, last: &Commit) {
        let retired = self.chain.epochs.current().committee().retired();
        for leaver in self.peers.others().filter(|&peer| retired.contains(peer)) {
            let certificate = Some(last.certificate.clone());
            self.outbox.send_to(
                leaver,
                &Message::Proposals { epoch: last.epoch, proposals: Vec::new(), certificate },
            );
        }
    }

    pub(super) fn reseat(&mut self) {
        let before = self.peers.committee();
        let latest_committee = self.proved_epochs().current().committee().padded_to(before.numbers());
        if latest_committee == before {
            return;
        }
        tracing::info!(members = latest_committee.size(), "the members have changed");
        let budget = self.config.budget.among(latest_committee);
        if budget.cap_bytes > self.config.budget.cap_bytes {
            tracing::warn!(needed_bytes = budget.cap_bytes, "so many members need more than the buffer cap");
        }
        self.peers.reseat(latest_committee);
        self.stagger.reseat(latest_committee);
        self.router.reseat(latest_committee);
        self.mempool.reseat(latest_committee, budget.pool_bytes_per_peer);
        self.server.reseat(latest_committee);
        self.probers.reseat(latest_committee);
        self.recovery.reseat(latest_committee);
        self.lineages.reseat(latest_committee);
        self.early.resize_with(latest_committee.numbers(), Default::default);
        self.outbox.push(Output::Reseated(Box::new((latest_committee, budget))));
        self.review_routes();
        if self.has_retired() {
            tracing::warn!("its member has retired, so it sends its clients elsewhere");
            self.give_up_own_batches();
        }
    }
}
