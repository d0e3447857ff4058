//! Gathers [proofs of freshness](FreshnessProof) for this validator's readers, and signs for those of its peers.

use switchyard_protocol::Recipient;

use super::*;

/// All peers may probe at once. So few signatures keep no vote waiting for more than a tenth of a millisecond.
const ATTESTATIONS_PER_FLUSH_MAX: usize = 4;

impl Core {
    /// None if this validator may have forgotten a recovery. Nor does it attest once it has sealed the members' decision,
    /// since it may never have seen the certificate, or may have lost that in a crash.
    pub(super) fn attest(&self, root: Digest) -> Option<(Generation, Attestation)> {
        let may_attest = self.attests() && (self.may_sign() || !self.frontier().round.is_decided());
        let (generation, sealed) =
            (self.chain.epochs.generation(), self.may_sign().then(|| self.chain.sealed_height()));
        may_attest.then(|| (generation, self.guard.attest(root, generation, sealed)))
    }

    pub(super) fn answer_probes(&mut self) {
        for _ in 0..ATTESTATIONS_PER_FLUSH_MAX {
            let Some((prober, root)) = self.probers.next(self.now) else { return };
            let root = self.chain.epochs.bind_to_era(root);
            if let Some((generation, attestation)) = self.attest(root) {
                self.outbox.send_to(prober, &Message::Attestation { root, generation, attestation });
            }
        }
    }

    /// A peer of another generation or era is behind, ahead or on another chain. If that changes, it answers a repeat.
    pub(super) fn on_attestation(
        &mut self,
        from: ValidatorId,
        root: Digest,
        generation: Generation,
        attestation: Attestation,
    ) {
        if generation == self.chain.epochs.generation()
            && (!self.reads.has_forged(from) || self.peers.afford_checks(self.now, from, 1))
        {
            self.reads.take_answer(from, root, attestation, &self.chain.epochs);
        }
    }

    pub fn on_read(&mut self, question: ReadQuestion) {
        self.reads.add(question);
        if question.wants_latest && (self.recovery.is_asking() || self.is_behind() || !self.has_seat()) {
            self.reads.forgo_latest();
            self.outbox.push(Output::ReadSettled { token: question.token, verdict: ReadVerdict::Behind });
        }
    }

    pub(super) fn settle_reads(&mut self) {
        if let Some(root) = self.reads.start_probe(self.now, &self.chain.epochs) {
            self.outbox.send(Recipient::Others, &Message::Probe { root });
            let root = self.chain.epochs.bind_to_era(root);
            if let Some((_, own)) = self.attest(root) {
                self.reads.take_answer(self.me(), root, own, &self.chain.epochs);
            }
        }
        while !self.lineages.lacks_recovery()
            && let Some((token, verdict)) = self.reads.take_proved(self.chain.tip.height, &self.chain.epochs)
        {
            self.outbox.push(Output::ReadSettled { token, verdict });
        }
        if let Some(token) = self.reads.take_overdue(self.now) {
            self.outbox.push(Output::ReadSettled { token, verdict: ReadVerdict::Behind });
        }
    }
}
