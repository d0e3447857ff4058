//! Tells apart the chains that a recovery leaves: the one that stands, and one whose blocks were given up.
//!
//! Both may have a block at one height, and an epoch with one number. But a recovery begins an era, so of two
//! validators on different chains, the one in the later epoch can rule the other's position out. The chain with
//! the later recovery stands. A peer's word alone decides nothing: it takes more peers than can lie.

use switchyard_types::*;

use crate::wire::{Lineage, Position};

#[derive(Default)]
pub struct Lineages {
    /// Each peer whose last position is on another chain, with that position.
    strays: Vec<(ValidatorId, Position)>,
    /// The peers whose chains hold a recovery that this validator's lacks.
    recovered: ValidatorSet,
    /// Those of them whose chains lack this validator's newest block.
    disowning: ValidatorSet,
}

pub fn is_on_another_chain(epochs: &EpochChain, position: Position) -> bool {
    epochs.rules_out(position.era, position.epoch, position.height)
}

impl Lineages {
    /// What to tell `peer`.
    pub fn lineage_for(&self, peer: ValidatorId, epochs: &EpochChain) -> Lineage {
        let disowns = self.strays.iter().find(|(stray, _)| *stray == peer).map(|(_, position)| *position);
        Lineage { recovery: epochs.newest_recovery(), disowns }
    }

    /// Takes what a heartbeat says. False if its sender is on another chain.
    pub fn take(
        &mut self,
        peer: ValidatorId,
        (position, lineage): (Position, Lineage),
        (epochs, own): (&EpochChain, Position),
    ) -> bool {
        let is_stray = is_on_another_chain(epochs, position);
        // The peer may be answering a process that has since been wiped.
        let is_disowned =
            lineage.disowns.is_some_and(|ruled_out| ruled_out.era == own.era && ruled_out <= own);
        self.strays.retain(|(stray, _)| *stray != peer);
        self.strays.extend(is_stray.then_some((peer, position)));
        self.recovered.remove(peer);
        self.disowning.remove(peer);
        if !epochs.has_era(position.era) && lineage.recovery > epochs.newest_recovery() {
            self.recovered.insert(peer);
            if is_stray || is_disowned {
                self.disowning.insert(peer);
            }
        }
        !is_stray && !is_disowned
    }

    /// Whether a recovery has given up this validator's newest block.
    pub fn is_stranded(&self, committee: Committee) -> bool {
        self.disowning.len() > committee.liars_max()
    }

    pub fn has_later_recovery(&self, peer: ValidatorId) -> bool {
        self.recovered.contains(peer)
    }

    /// The only peers that a laggard may follow, if a recovery lies ahead: the others might lead it onto the chain
    /// that was given up. While it is `wary`, one peer's word for a recovery is enough.
    pub fn guides(&self, committee: Committee, wary: bool) -> Option<ValidatorSet> {
        Some(self.recovered).filter(|peers| peers.len() > if wary { 0 } else { committee.liars_max() })
    }
}
