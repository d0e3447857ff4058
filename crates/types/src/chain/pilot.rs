//! When it is safe to end a *pilot*, which is a run of crash epochs, if its members have changed.
//!
//! The [exit quorum](Committee::exit_quorum) keeps later liars from making a majority of the pilot's last members. Each
//! earlier set of members ended with a plain majority, and a validator that missed that still believes a majority of them.

use crate::{EpochChain, FaultModel, Handoff, Height, ValidatorId, ValidatorSet};

impl EpochChain {
    /// The members that the end of the pilot must wait for. `reached` gives a height that a member is known to have committed.
    ///
    /// An earlier set is safe once every present member has left it, or so many of its own that the rest are no majority
    /// with the liars. Leavers never count as having left, since nothing bounds the liars among them.
    pub fn laggards_of_pilot(&self, reached: impl Fn(ValidatorId) -> Height) -> ValidatorSet {
        let present = self.current().committee();
        let (mut sealers, mut laggards) = (ValidatorSet::default(), ValidatorSet::default());
        for Handoff { header, certificate } in self.handoffs().iter().rev() {
            let ended = self.signers(header.epoch).expect("a kept handoff has been checked");
            if ended.model != FaultModel::Crash {
                break;
            }
            certificate.signatures.iter().for_each(|(sealer, _)| _ = sealers.insert(*sealer));
            let has_left =
                |member: &ValidatorId| sealers.contains(*member) || reached(*member) >= header.height;
            let earlier = ended.committee();
            let left = present.validators().filter(|member| earlier.has(*member)).filter(has_left).count();
            let rivals = earlier.size() - left.saturating_sub(present.liars_max());
            if earlier != present && rivals >= earlier.quorum(FaultModel::Crash) {
                present
                    .validators()
                    .filter(|member| !has_left(member))
                    .for_each(|member| _ = laggards.insert(member));
            }
        }
        laggards
    }
}
