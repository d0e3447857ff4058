//! Asks the present members whether a certificate is of their chain, where keys that they have retired could have made it.
//!
//! It counts once more members than can lie say so. After a loss of disks nobody else may hold the chain, so fewer will do if
//! they prove that the block is an ancestor of a known handoff, or of the base of the members' decision.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_types::{
    Decision, Digest, EpochNumber, Frontier, Header, Height, SEALED_LISTED_MAX, Sequence, Time, ValidatorId,
    ValidatorSet,
};

use crate::wire::Landmark;

/// How a peer has shown a certificate. It may have one of each kind in question.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shown {
    Stretch,
    Snapshot,
}

pub struct Question {
    pub place: (EpochNumber, Sequence),
    pub landmark: Landmark,
    /// Until then its sender can raise no other, so that a liar cannot have the peers asked again and again.
    pub until: Time,
    pub confirmed: ValidatorSet,
    pub denied: ValidatorSet,
    /// The hash of a block that its sender has proved to descend from this one.
    pub descendant: Option<Digest>,
    /// Whether it was borne out, once that has been acted on.
    pub verdict: Option<bool>,
}

#[derive(Default)]
pub struct Corroboration {
    pub questions: BTreeMap<(ValidatorId, Shown), Question>,
    /// The base of the latest approved decision that names this start.
    pub base: Option<Frontier>,
    /// The hashes of the blocks that this decision keeps, as far as they are known.
    kept: BTreeSet<Digest>,
}

impl Corroboration {
    pub fn take_decision(&mut self, decision: &Decision) {
        if self.base.replace(decision.base).is_none_or(|earlier| earlier.block != decision.base.block) {
            self.kept.clear();
        }
        self.kept.extend(decision.kept_blocks());
    }

    pub fn is_kept(&self, block: &Digest) -> bool {
        self.kept.contains(block)
    }

    /// Only a rollback of version 5 lists the blocks between its base and the last certified one.
    pub fn take_headers(&mut self, headers: &[Header]) {
        for header in headers {
            if self.kept.len() <= 2 * SEALED_LISTED_MAX && self.is_kept(&header.hash()) {
                self.kept.insert(header.parent);
            }
        }
    }

    pub fn take_ancestry(&mut self, peer: ValidatorId, height: Height, descendant: &Header, path: &[Digest]) {
        let asked = self
            .questions
            .iter_mut()
            .filter(|((source, _), its)| (*source, its.landmark.height) == (peer, height));
        for (_, question) in asked {
            if descendant.descends_from_block(height, question.landmark.block, path) {
                question.descendant = Some(descendant.hash());
            }
        }
    }

    /// Takes what `peer` says that it has committed at `place`.
    pub fn take_word(
        &mut self,
        peer: ValidatorId,
        place: (EpochNumber, Sequence),
        landmark: Option<Landmark>,
    ) {
        for question in self.questions.values_mut().filter(|its| its.place == place) {
            let is_same = landmark == Some(question.landmark);
            if is_same { &mut question.confirmed } else { &mut question.denied }.insert(peer);
        }
    }
}
