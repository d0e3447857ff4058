//! This validator's probes, and the attestations that answer them. [`FreshnessProof`] says what those prove.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use switchyard_types::{
    Attestation, Attestations, Digest, EpochChain, Era, FreshnessProof, Height, Time, ValidatorId,
    ValidatorSet,
};

use crate::tuning::{PROBE_REPEAT, READ_PATIENCE};
use crate::{ReadQuestion, ReadVerdict};

struct Probe {
    root: Digest,
    /// The root as the answers sign it, which is bound to this validator's era.
    signed_root: Digest,
    /// It answers the questions up to this one.
    token: u64,
    /// The newest of those that wants the latest state, or 0.
    latest_wanted: u64,
    sent: Time,
    /// Each peer's lowest.
    answers: BTreeMap<ValidatorId, Attestation>,
    /// Those whose answer has a good signature.
    checked: ValidatorSet,
}

pub struct Reads {
    pub spacing: Duration,
    /// The newest question, unless a probe covers it.
    unprobed: Option<ReadQuestion>,
    probes: VecDeque<Probe>,
    last_sent: Option<Time>,
    /// The newest questions that want the latest state, that have had their verdict on it, and that know the chain to be canonical.
    latest_wanted: u64,
    latest_settled: u64,
    canonical_settled: u64,
    /// The answers are of this era's generation, and count under its keys.
    era: Era,
    /// Those that have spoilt a batch of signatures. Theirs are checked singly, so each can do that only once.
    forgers: ValidatorSet,
}

impl Reads {
    pub fn new(spacing: Duration) -> Self {
        Self {
            spacing,
            unprobed: None,
            probes: VecDeque::new(),
            last_sent: None,
            latest_wanted: 0,
            latest_settled: 0,
            canonical_settled: 0,
            era: Era::default(),
            forgers: ValidatorSet::default(),
        }
    }

    pub fn add(&mut self, question: ReadQuestion) {
        self.unprobed = Some(question);
        if question.wants_latest {
            self.latest_wanted = question.token;
        }
    }

    /// No question so far needs the latest state any more.
    pub fn forgo_latest(&mut self) {
        self.latest_settled = self.latest_wanted;
    }

    pub fn due(&self) -> Option<Time> {
        let after = |gap| self.last_sent.map_or(Time(0), |sent| sent + gap);
        let repeat = after(PROBE_REPEAT.max(self.spacing));
        self.unprobed.map(|_| after(self.spacing)).or(self.probes.back().map(|_| repeat))
    }

    /// The root of a probe to send now, if one is due.
    pub fn start_probe(&mut self, now: Time, epochs: &EpochChain) -> Option<Digest> {
        self.follow(epochs);
        self.due().filter(|&due| due <= now)?;
        if let Some(ReadQuestion { token, root, .. }) = self.unprobed.take() {
            let (latest_wanted, (answers, checked)) = (self.latest_wanted, Default::default());
            let signed_root = epochs.bind_to_era(root);
            self.probes.push_back(Probe {
                root,
                signed_root,
                token,
                latest_wanted,
                sent: now,
                answers,
                checked,
            });
        }
        self.last_sent = Some(now);
        self.probes.back().map(|probe| probe.root)
    }

    pub fn has_forged(&self, peer: ValidatorId) -> bool {
        self.forgers.contains(peer)
    }

    /// The answer names the generation of `epochs`.
    pub fn take_answer(&mut self, from: ValidatorId, root: Digest, answer: Attestation, epochs: &EpochChain) {
        self.follow(epochs);
        let Some(probe) = self.probes.iter_mut().rfind(|probe| probe.signed_root == root) else { return };
        let adds_nothing =
            |known: &Attestation| answer.sealed.is_none_or(|sealed| known.is_covered_by(sealed));
        if !probe.answers.get(&from).is_some_and(adds_nothing) {
            probe.answers.insert(from, answer);
            probe.checked.remove(from);
            if self.forgers.contains(from) && !probe.check(&[(from, answer)], epochs) {
                probe.answers.remove(&from);
            }
        }
    }

    /// The newest question that has a new verdict, with the chain certified up to `certified`.
    pub fn take_proved(&mut self, certified: Height, epochs: &EpochChain) -> Option<(u64, ReadVerdict)> {
        self.follow(epochs);
        let Self { probes, latest_settled, canonical_settled, forgers, .. } = self;
        probes.retain(|probe| probe.token > *canonical_settled || probe.latest_wanted > *latest_settled);
        let (quorum, attesters) = (epochs.current().quorum(), epochs.attesters_needed(epochs.current()));
        probes.iter_mut().rev().find_map(|probe| {
            let verdict = if probe.latest_wanted > *latest_settled
                && let Some(proof) = probe.prove(quorum, |one| one.is_covered_by(certified), epochs, forgers)
            {
                *latest_settled = probe.token;
                ReadVerdict::Fresh(certified, proof)
            } else if probe.token > *canonical_settled {
                ReadVerdict::Canonical(probe.prove(attesters, |_| true, epochs, forgers)?)
            } else {
                return None;
            };
            *canonical_settled = probe.token.max(*canonical_settled);
            Some((probe.token, verdict))
        })
    }

    /// Whether a quorum has answered a probe some time ago, with heights that are still not certified.
    pub fn awaits_block(&self, now: Time, quorum: usize) -> bool {
        self.probes.iter().any(|probe| {
            probe.latest_wanted > self.latest_settled
                && now - probe.sent > PROBE_REPEAT
                && probe.answers.values().filter(|one| one.sealed.is_some()).count() >= quorum
        })
    }

    /// The newest question that has waited too long.
    pub fn take_overdue(&mut self, now: Time) -> Option<u64> {
        let overdue =
            std::iter::from_fn(|| self.probes.pop_front_if(|probe| now - probe.sent > READ_PATIENCE));
        let token = overdue.last()?.token;
        self.latest_settled = token.max(self.latest_settled);
        Some(token)
    }

    /// A new era may have other keys or another generation, so the peers are asked again at once.
    fn follow(&mut self, epochs: &EpochChain) {
        if std::mem::replace(&mut self.era, epochs.current().era()) != epochs.current().era() {
            for probe in &mut self.probes {
                probe.answers.clear();
                probe.signed_root = epochs.bind_to_era(probe.root);
            }
            (self.last_sent, self.forgers) = Default::default();
        }
    }
}

impl Probe {
    /// So many answers that `count`, if there are that many with good signatures. None is checked before then.
    fn prove(
        &mut self,
        needed: usize,
        counts: impl Fn(&Attestation) -> bool,
        epochs: &EpochChain,
        forgers: &mut ValidatorSet,
    ) -> Option<Arc<FreshnessProof>> {
        while self.answers.values().filter(|one| counts(one)).count() >= needed {
            let counting = self.answers.iter().filter(|(_, one)| counts(one));
            let signed: Vec<_> = counting.map(|(signer, one)| (*signer, *one)).take(needed).collect();
            let unchecked: Vec<_> =
                signed.iter().copied().filter(|one| !self.checked.contains(one.0)).collect();
            if self.check(&unchecked, epochs) {
                let attestations =
                    Attestations { root: self.signed_root, generation: epochs.generation(), signed };
                let path = Vec::from_iter(epochs.era_sibling(epochs.current().epoch));
                return Some(Arc::new(FreshnessProof { path, attestations }));
            }
            for one @ (signer, _) in unchecked {
                if !self.check(&[one], epochs) {
                    self.answers.remove(&signer);
                    forgers.insert(signer);
                }
            }
        }
        None
    }

    /// Whether all the signatures are good.
    fn check(&mut self, signed: &[(ValidatorId, Attestation)], epochs: &EpochChain) -> bool {
        let all =
            Attestations { root: self.signed_root, generation: epochs.generation(), signed: signed.to_vec() };
        let are_good = all.check_signatures(epochs.network(), epochs.current()).is_ok();
        if are_good {
            signed.iter().for_each(|(signer, _)| _ = self.checked.insert(*signer));
        }
        are_good
    }
}
