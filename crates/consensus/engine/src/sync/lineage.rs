//! Tells apart the chains that a recovery leaves: the one that stands, and one whose blocks were given up.
//!
//! Both may have a block at one height, and an epoch with one number. But a recovery begins an era, so of two
//! validators on different chains, the one in the later epoch can rule the other's position out. The chain with
//! the later recovery stands. That is learnt from its handoffs, which one peer can show, or from what the validator
//! remembers beside its mark. Where they do not fit a frame, it takes the word of more peers than can lie.

use std::time::Duration;

use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use crate::Map;
use crate::wire::{Lineage, Position};

const PROOF_REPEAT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lineages {
    /// Each peer whose last position is on another chain, with that position.
    strays: Vec<(ValidatorId, Position)>,
    /// The peers whose chains hold a recovery that this validator's lacks, by their word, with its round.
    recovered: Map<ValidatorId, Option<Round>>,
    /// Those of them whose chains lack this validator's newest block.
    disowning: ValidatorSet,
    /// The chain with the latest recovery that is proved, if this validator's own lacks that.
    later: Option<EpochChain>,
    /// The round of the latest decision by which the members give up whatever they cannot find.
    loss_accepted: Option<Round>,
    /// Whether each peer that has been heard attests its chain.
    attesters: Map<ValidatorId, bool>,
    /// It has its record from beside the mark, whatever became of its data.
    pub remembers: bool,
    next_request: Map<ValidatorId, Time>,
}

pub fn is_on_another_chain(epochs: &EpochChain, position: Position) -> bool {
    epochs.rules_out(position.era, position.epoch, position.height)
}

/// What proves the newest recovery to a peer in `era`, as far as it fits a frame.
pub fn proof_of_recovery(epochs: &EpochChain, era: Era) -> Vec<Handoff> {
    let known = if epochs.has_era(era) { era.first } else { EpochNumber(1) };
    let newest = epochs.handoffs().recoveries().next_back().map(|newest| newest.header.epoch);
    let mut bytes = 0;
    let fits = |handoff: &&Handoff| {
        let is_first = bytes == 0;
        bytes += encode(handoff).len();
        Some(handoff.header.epoch) <= newest && (is_first || bytes <= BATCH_BYTES_MAX)
    };
    epochs.handoffs().after(known).iter().take_while(fits).cloned().collect()
}

impl Lineages {
    /// Takes a chain that has been checked, if it stands in place of `own` and of any that was taken before.
    pub fn learn(&mut self, own: &EpochChain, theirs: EpochChain, decision: Option<&Approved<Decision>>) {
        if own.gives_way_to(&theirs, decision) && theirs.newest_recovery() > self.newest_recovery(own) {
            self.later = Some(theirs);
        }
    }

    /// `peer` holds `theirs`, which lacks this validator's newest block.
    pub fn note_holder(&mut self, peer: ValidatorId, theirs: &EpochChain) {
        self.recovered.insert(peer, theirs.newest_recovery());
        self.disowning.insert(peer);
    }

    /// Whether the proof of `theirs` will do. Where both chains have recovered since they parted, only their ranks tell
    /// which did so later, and a clock may have set those. One peer must not then halt a network with an old recovery.
    pub fn is_enough_for(&self, own: &EpochChain, theirs: &EpochChain) -> bool {
        own.handoffs().recoveries().all(|recovery| theirs.holds(recovery))
            || self.recovered.len() > own.current().committee().liars_max()
    }

    pub fn start_epoch(&mut self, own: &EpochChain) {
        self.later.take_if(|later| own.later_recoveries(later).next().is_none());
        self.recovered.retain(|_, its| *its > own.newest_recovery());
        self.disowning = self.disowning.iter().filter(|peer| self.recovered.contains_key(peer)).collect();
    }

    /// The latest that is proved, on any chain.
    pub fn newest_recovery(&self, own: &EpochChain) -> Option<Round> {
        self.later.as_ref().unwrap_or(own).newest_recovery()
    }

    pub fn lacks_recovery(&self) -> bool {
        self.later.is_some()
    }

    pub fn take_decision(&mut self, decision: &Decision) {
        self.loss_accepted = self.loss_accepted.max(decision.accepts_loss.then(|| decision.round()));
    }

    /// Whether a validator that remembers nothing has heard all that could tell it of a recovery.
    pub fn is_informed(&self, own: &EpochChain) -> bool {
        let (size, attesters) =
            (own.current().committee().size(), self.attesters.values().filter(|is| **is).count());
        self.later.is_some() || attesters > size - own.least_quorum() || self.attesters.len() + 1 == size
    }

    /// The later chain, unless the members have decided to do without it, or an honest peer holds a later one still.
    fn standing(&self) -> Option<&EpochChain> {
        let (later, round) = self.later.as_ref().map(|later| (later, later.newest_recovery()))?;
        let beyond = self.recovered.values().filter(|its| **its > round).count();
        (round > self.loss_accepted && beyond <= later.current().committee().liars_max()).then_some(later)
    }

    pub fn is_given_up(&self, position: Position) -> bool {
        self.standing().is_some_and(|standing| is_on_another_chain(standing, position))
    }

    /// Whether a validator at `own` would leave the chain that stands by this certificate.
    pub fn rules_out(&self, own: Position, seal: &Statement) -> bool {
        !self.is_given_up(own)
            && self.standing().is_some_and(|standing| standing.rules_out_seal(own.epoch, seal))
    }

    /// Whether `peer` names a recovery that is later than any that is proved.
    pub fn lacks_proof_from(&self, peer: ValidatorId, own: &EpochChain) -> bool {
        self.recovered.get(&peer).is_some_and(|its| *its > self.newest_recovery(own))
    }

    pub fn lacks_any_proof(&self, own: &EpochChain) -> bool {
        self.recovered.keys().any(|&peer| self.lacks_proof_from(peer, own))
    }

    pub fn take_turn_to_ask(&mut self, now: Time, peer: ValidatorId, own: &EpochChain) -> bool {
        let is_due =
            self.lacks_proof_from(peer, own) && self.next_request.get(&peer).is_none_or(|next| now >= *next);
        if is_due {
            self.next_request.insert(peer, now + PROOF_REPEAT);
        }
        is_due
    }

    /// What to tell `peer`.
    pub fn lineage_for(&self, peer: ValidatorId, epochs: &EpochChain, attests: bool) -> Lineage {
        let disowns = self.strays.iter().find(|(stray, _)| *stray == peer).map(|(_, position)| *position);
        Lineage { recovery: epochs.newest_recovery(), disowns, attests }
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
        self.recovered.remove(&peer);
        self.disowning.remove(peer);
        self.attesters.insert(peer, lineage.attests);
        if !epochs.has_era(position.era) && lineage.recovery > epochs.newest_recovery() {
            self.recovered.insert(peer, lineage.recovery);
            if is_stray || is_disowned {
                self.disowning.insert(peer);
            }
        }
        // Validators that are all on a chain that was given up may still level with each other, for a decision.
        let is_given_up = lineage.recovery < self.newest_recovery(epochs)
            && self.is_given_up(position)
            && !self.is_given_up(own);
        !is_stray && !is_disowned && !is_given_up
    }

    /// Whether a recovery has given up this validator's newest block. If nobody holds that recovery any more, the
    /// members may yet go back to this chain.
    pub fn is_stranded(&self, committee: Committee, own: Position) -> bool {
        let is_held = |later: &EpochChain| self.recovered.values().any(|its| *its <= later.newest_recovery());
        self.is_given_up(own) && self.standing().is_some_and(is_held)
            || self.disowning.len() > committee.liars_max()
    }

    pub fn has_later_recovery(&self, peer: ValidatorId) -> bool {
        self.recovered.contains_key(&peer)
    }

    /// The only peers that a laggard may follow, if a recovery lies ahead: the others might lead it onto the chain
    /// that was given up. While it is `wary`, one peer's word for a recovery is enough.
    pub fn guides(&self, committee: Committee, wary: bool) -> Option<ValidatorSet> {
        let needed = if wary { 1 } else { committee.liars_max() + 1 };
        (self.recovered.len() >= needed).then(|| self.recovered.keys().copied().collect())
    }
}
