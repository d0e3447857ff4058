//! When it is safe to end a *pilot*, which is a run of crash epochs, if its members or their validator keys have changed.
//!
//! The [exit quorum](Committee::exit_quorum) keeps later liars from making a majority of the pilot's last keys. Each earlier
//! set of keys ended with a plain majority, and a validator that missed that still believes a majority of them.

use crate::{EpochChain, FaultModel, Handoff, Height, ValidatorId, ValidatorSet};

impl EpochChain {
    /// The members that the end of the pilot must wait for. `reached` gives a height that a member is known to have committed.
    ///
    /// A *stayer* has had its present key ever since an earlier set. That set is safe once so many stayers have left it that the
    /// rest are no majority with the liars, and waiting gains nothing once all stayers have. Leavers and replaced keys never
    /// count as having left, since their machines may run on, and nothing bounds the liars among them.
    pub fn laggards_of_pilot(&self, reached: impl Fn(ValidatorId) -> Height) -> ValidatorSet {
        let present = self.current();
        let mut stayers = Vec::from_iter(present.committee().validators());
        let (mut sealers, mut laggards) = (ValidatorSet::default(), ValidatorSet::default());
        for Handoff { header, certificate } in self.handoffs().iter().rev() {
            let ended = self.signers(header.epoch).expect("a kept handoff has been checked");
            if ended.model != FaultModel::Crash {
                break;
            }
            stayers.retain(|member| ended.key_of(*member) == present.key_of(*member));
            certificate.signatures.iter().for_each(|(sealer, _)| _ = sealers.insert(*sealer));
            let (left, behind): (Vec<ValidatorId>, Vec<_>) = stayers
                .iter()
                .partition(|member| sealers.contains(**member) || reached(**member) >= header.height);
            let earlier = ended.committee();
            let has_changed = earlier != present.committee() || stayers.len() < earlier.size();
            let rivals = earlier.size() - left.len().saturating_sub(present.committee().liars_max());
            if has_changed && rivals >= earlier.quorum(FaultModel::Crash) {
                behind.into_iter().for_each(|member| _ = laggards.insert(member));
            }
        }
        laggards
    }
}
