//! Keeps a laggard from copying what retired keys have certified since, by [asking the present members](crate::sync::corroboration).

use super::*;
use crate::sync::corroboration::{Question, Shown};
use crate::sync::requester::patience;
use crate::wire::{Landmark, Offer, Request, handoffs_in};

/// The first wire version that has [`Request::Ancestry`] and [`Request::Headers`].
const ANCESTRY_WIRE: u16 = 9;

impl Core {
    /// The furthest that this validator knows the canonical chain. After a loss of disks, only its record may show the new keys.
    pub(super) fn furthest_epochs(&self) -> &EpochChain {
        let (proved, recovered) =
            (self.proved_epochs(), self.lineages.ahead(&self.chain.epochs, self.chain.position()));
        let leads_on = |recorded: &&EpochChain| {
            recorded.current().epoch > proved.current().epoch
                && recorded.has_era(proved.current().era())
                && !proved.has_missed_a_recovery_of(recorded)
        };
        let known = self.lineages.remembered.as_ref().filter(leads_on).unwrap_or(proved);
        recovered.filter(|its| known.has_missed_a_recovery_of(its)).unwrap_or(known)
    }

    /// Whether a certificate of this validator's epoch needs the word of present members.
    pub(super) fn have_keys_lapsed(&self) -> bool {
        self.furthest_epochs().has_outlived(self.chain.epochs.current())
    }

    /// Whether the present members have borne out this `seal` of `epoch`. If not, they are asked.
    pub(super) fn corroborate(
        &mut self,
        source: (ValidatorId, Shown),
        epoch: EpochNumber,
        seal: &Statement,
    ) -> bool {
        let Claim::Block { height, hash: block, .. } = seal.claim else { return false };
        let (place, landmark) =
            ((epoch, seal.slot.sequence), Landmark { proposal: seal.subject, height, block });
        if !self.has_true_form(epoch, seal) {
            return false;
        }
        self.corroboration.take_word(source.0, place, Some(landmark));
        let questions = &self.corroboration.questions;
        let is_same = |its: &Question| (its.place, its.landmark) == (place, landmark);
        if questions.values().any(|its| is_same(its) && self.is_borne_out(its)) {
            return true;
        }
        if questions.get(&source).is_none_or(|last| last.verdict.is_some()) {
            let others = questions.values().filter(|its| is_same(its)).flat_map(|its| its.confirmed.iter());
            let confirmed: ValidatorSet = others.chain([source.0]).collect();
            let request = Message::Request(Request::Landmark { epoch, sequence: seal.slot.sequence });
            for peer in self.peers.linked().iter().filter(|peer| !confirmed.contains(*peer)) {
                self.outbox.send_to(peer, &request);
            }
            let (until, denied) = (self.now + patience(&self.peers) * 4, ValidatorSet::default());
            let question =
                Question { place, landmark, until, confirmed, denied, descendant: None, verdict: None };
            if self.is_borne_out(&question) {
                return true;
            }
            self.ask_for_ancestry(source.0, &question);
            self.corroboration.questions.insert(source, question);
        }
        false
    }

    /// A landmark does not say whether a seal is a decision's, or leaves a crash epoch. Only a known handoff's may.
    fn has_true_form(&self, epoch: EpochNumber, seal: &Statement) -> bool {
        let epochs = self.furthest_epochs();
        let end = epochs.handoffs().after(epoch).first().map(|end| end.certificate.statement);
        let is_plain = |its: Signers| matches!(seal.claim, Claim::Block { needs, .. } if needs == its.model);
        match end.filter(|end| end.claim == seal.claim) {
            Some(end) => end.slot.round.is_decided() == seal.slot.round.is_decided(),
            None => !seal.slot.round.is_decided() && epochs.signers(epoch).is_ok_and(is_plain),
        }
    }

    /// The first handoff after the `question`'s block that is known.
    fn handoff_after(&self, question: &Question) -> Option<&Header> {
        self.furthest_epochs().handoffs().after(question.place.0).first().map(|end| &end.header)
    }

    /// It is of use only if the `holder` turns out to be one of few. The decision's base may lie beyond its certified blocks.
    fn ask_for_ancestry(&mut self, holder: ValidatorId, question: &Question) {
        let descendant = self.handoff_after(question).map_or(Height(u64::MAX), |end| end.height);
        let mut requests = vec![(holder, Request::Ancestry { height: question.landmark.height, descendant })];
        if let Some(Frontier { proposal, .. }) = self.corroboration.base {
            requests.extend(self.peers.linked().iter().map(|peer| (peer, Request::Headers { proposal })));
        }
        for (peer, request) in requests {
            if self.peers[peer].wire >= Some(ANCESTRY_WIRE) {
                self.outbox.send_to(peer, &Message::Request(request));
            }
        }
    }

    fn has_ancestry(&self, question: &Question) -> bool {
        let handoff = self.handoff_after(question).map(Header::hash);
        let mut blocks = [question.landmark.block].into_iter().chain(question.descendant);
        blocks.any(|block| handoff == Some(block) || self.corroboration.is_kept(&block))
    }

    fn is_borne_out(&self, question: &Question) -> bool {
        let has_passed = |peer: &ValidatorId| {
            let position = self.peers[*peer].position;
            (position.epoch, position.sequence) >= question.place && self.peers.is_live(self.now, *peer)
        };
        let agrees = |peer: &ValidatorId| question.confirmed.contains(*peer);
        let witnesses = || self.peers.others().filter(has_passed);
        let (agreeing, liars_max) = (witnesses().filter(agrees).count(), self.furthest_epochs().liars_max());
        if agreeing > liars_max {
            return true;
        }
        let is_alone = agreeing > 0 && agreeing == witnesses().count() && self.hears_all_holders();
        // A liar must not keep the last copy from a recovery.
        let is_last_copy =
            self.recovery.is_summoned && self.now >= question.until && question.denied.len() <= liars_max;
        // A checkpoint stops believing an epoch after any new key, also if too few are replaced to forge anything.
        let is_beyond_forgers = || {
            let epochs = self.furthest_epochs();
            epochs.signers(question.place.0).is_ok_and(|its| !epochs.can_retired_keys_certify(&its))
        };
        (is_alone || is_last_copy)
            && (self.has_ancestry(question) || is_beyond_forgers() || self.config.trusts_backups)
    }

    /// Whether no member that is out of reach can be waited for. The drafter of a recovery has given up on the silent ones,
    /// but a liar can send a draft too. So that counts only beside a quorum, which shows that the network is stalled.
    fn hears_all_holders(&self) -> bool {
        let has_spoken =
            |peer: &ValidatorId| self.lineages.has_heard(*peer) && self.peers.is_live(self.now, *peer);
        let silent = self.peers.others().filter(|peer| !has_spoken(peer)).count();
        let present = self.furthest_epochs().current();
        let spared = if self.recovery.is_drafted { present.committee().size() - present.quorum() } else { 0 };
        silent <= spared && !self.recovery.is_hearing(self.now)
    }

    /// Asks again for each stretch that has been borne out. One that has not is as good as pruned, so if too few hold that
    /// part of the chain, this validator takes a snapshot.
    pub(super) fn settle_questions(&mut self) {
        let open = self.corroboration.questions.iter().filter(|(_, its)| its.verdict.is_none());
        let judged = open.map(|(source, its)| (*source, self.is_borne_out(its), self.now >= its.until));
        for ((peer, shown), is_true, _) in
            Vec::from_iter(judged.filter(|(_, is_true, is_over)| *is_true || *is_over))
        {
            self.corroboration.questions.entry((peer, shown)).and_modify(|its| its.verdict = Some(is_true));
            match shown {
                Shown::Stretch if is_true => {
                    let (epoch, after) = (self.epoch_number(), self.chain.tree.final_reach());
                    self.outbox
                        .send_to(peer, &Message::Request(Request::Stretch { epoch, after, gap: None }));
                }
                Shown::Stretch => self.fetcher.take_pruned(peer, &self.chain),
                Shown::Snapshot => {}
            }
        }
    }

    /// The download knows only the epochs of this validator's disk. So it is shown no handoff and no `offer` that the later
    /// ones rule out.
    pub(super) fn may_download_by(
        &mut self,
        from: ValidatorId,
        offer: Option<&Offer>,
        stored: &[u8],
    ) -> bool {
        if !self.have_keys_lapsed() {
            return true;
        }
        let mut handoffs =
            offer.map_or_else(|| handoffs_in(stored), |its| Vec::from_iter(its.opening.clone()));
        handoffs.retain(|handoff| !self.furthest_epochs().holds(handoff));
        // Once the download has taken one that the present keys have sealed, it knows enough to check the rest.
        let present = self.furthest_epochs().current().epoch;
        let needed = handoffs.iter().take_while(|its| its.header.epoch < present).count() + 1;
        let rest = handoffs.split_off(needed.min(handoffs.len()));
        if handoffs.is_empty() && offer.is_none() {
            return true;
        }
        let certificates =
            handoffs.iter().map(|its| &its.certificate).chain(offer.map(|its| &its.certificate));
        if !self.peers.afford_checks(self.now, from, certificates.map(|its| its.signatures.len()).sum()) {
            return false;
        }
        let mut epochs = self.furthest_epochs().clone().unpinned();
        if !handoffs.iter().all(|handoff| epochs.extend(handoff).is_ok()) {
            return false;
        }
        let Some(Offer { header, certificate, .. }) = offer else {
            self.learn_eras(from, epochs, &rest);
            return true;
        };
        let is_in_force = |signers: Signers| !self.furthest_epochs().has_outlived(&signers);
        epochs.check_commit(header.epoch, header, certificate).is_ok()
            && (epochs.signers(header.epoch).is_ok_and(is_in_force)
                || self.corroborate((from, Shown::Snapshot), header.epoch, &certificate.statement))
    }

    /// An offer holds only the handoff of its own epoch, and the links ask only about eras that change who may connect. So
    /// this keeps the `epochs` that a peer has shown the download, and as many `later` ones as that peer's ration pays for.
    fn learn_eras(&mut self, from: ValidatorId, mut epochs: EpochChain, later: &[Handoff]) {
        for handoff in later {
            let checks = handoff.certificate.signatures.len();
            if !self.peers.afford_checks(self.now, from, checks) || epochs.extend(handoff).is_err() {
                break;
            }
        }
        if !self.furthest_epochs().has_era(epochs.current().era()) {
            self.outbox.push(Output::Proved(epochs.into()));
        }
    }
}
