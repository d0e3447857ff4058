//! Asks the present members whether a certificate is of their chain, where keys that they have retired could have made it.
//!
//! It counts once more members than can lie say so. Fewer will do if all the others say that they are behind, since after
//! a loss of disks nobody else may hold the chain. So one honest validator that is ahead, or silent, keeps a forgery out.

use std::collections::BTreeMap;

use switchyard_types::*;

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
    /// Whether it was borne out, once that has been acted on.
    pub verdict: Option<bool>,
}

#[derive(Default)]
pub struct Corroboration {
    pub questions: BTreeMap<(ValidatorId, Shown), Question>,
}

impl Corroboration {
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
