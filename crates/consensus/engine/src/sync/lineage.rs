//! Tells apart the chains that a recovery leaves: the canonical one, and one whose blocks were given up.
//!
//! Both may have a block at one height, and an epoch with one number. But a recovery begins an era, so of two
//! validators on different chains, the one in the later epoch can rule the other's position out. The chain that has
//! passed all the other's recoveries is canonical. That is learnt from its handoffs, which one peer can show, or from what
//! the validator remembers beside its mark.
//!
//! Where no proof decides, because it does not fit a frame or the recoveries are unrelated, it takes
//! [enough peers' word](Lineages::words_needed).

use std::time::Duration;

use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{
    Approved, Committee, Decision, EpochChain, EpochNumber, Era, Handoff, Precedence, RecoveryId, Statement,
    Time, ValidatorId, ValidatorSet, encode,
};

use crate::Map;
use crate::wire::{Lineage, Position};

const PROOF_REPEAT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lineages {
    /// The peers whose words count, once the members have changed.
    latest_committee: Option<Committee>,
    /// Each peer whose last position is on another chain, with that position.
    strays: Vec<(ValidatorId, Position)>,
    /// The peers whose chains hold a recovery that this validator's lacks, by their word, with their newest.
    recovered: Map<ValidatorId, RecoveryId>,
    /// Those of them whose chains lack this validator's newest block.
    disowning: ValidatorSet,
    /// The chain with the latest recovery that is proved, if this validator's own lacks that.
    later: Option<EpochChain>,
    /// The latest decision by which the members give up whatever they cannot find.
    rollback_accepted: Option<Decision>,
    /// What each peer has last said of its chain.
    words: Map<ValidatorId, Lineage>,
    /// The chain that its record held at this start.
    pub remembered: Option<EpochChain>,
    /// It has its record from beside the mark, whatever became of its data.
    pub remembers: bool,
    next_request: Map<ValidatorId, Time>,
}

/// For this validator's own chain, whose handoffs show more than its position.
pub fn has_parted((epochs, own): (&EpochChain, Position), canonical: &EpochChain) -> bool {
    epochs.last_kept_by(canonical, own.height, None).is_some()
}

/// For a peer, of which only the position is known.
pub fn is_on_another_chain(epochs: &EpochChain, position: Position) -> bool {
    epochs.rules_out(position.era, position.epoch, position.height)
}

/// What proves the newest recovery to a peer in `era`, up to the handoff that confirms it, as far as it fits a frame.
pub fn proof_of_recovery(epochs: &EpochChain, era: Era) -> Vec<Handoff> {
    let known = if epochs.has_era(era) { era.first } else { EpochNumber(1) };
    let recovery = epochs.handoffs().recoveries().next_back().map(|newest| newest.header.epoch);
    let is_conclusive =
        |its: &&Handoff| its.header.next_epoch.as_ref().is_some_and(|next| !next.awaits_confirmation());
    let newest = recovery.map(|epoch| {
        epochs
            .handoffs()
            .after(epoch)
            .iter()
            .find(is_conclusive)
            .map_or(epochs.current().epoch, |its| its.header.epoch)
    });
    let mut bytes = 0;
    let fits = |handoff: &&Handoff| {
        let is_first = bytes == 0;
        bytes += encode(handoff).len();
        Some(handoff.header.epoch) <= newest && (is_first || bytes <= BATCH_BYTES_MAX)
    };
    epochs.handoffs().after(known).iter().take_while(fits).cloned().collect()
}

impl Lineages {
    /// Forgets what the leavers have said.
    pub fn reseat(&mut self, latest_committee: Committee) {
        self.latest_committee = Some(latest_committee);
        self.words.retain(|peer, _| latest_committee.has(*peer));
        self.recovered.retain(|peer, _| latest_committee.has(*peer));
        self.disowning = self.disowning.iter().filter(|peer| latest_committee.has(*peer)).collect();
    }

    /// How many peers must say that they have gone beyond `chain`. An honest one will do if every recovery that `chain` has not
    /// passed is a later one. Otherwise that peer may itself have been left behind, on an unrelated recovery, so it takes
    /// a live quorum.
    fn words_needed(&self, chain: &EpochChain) -> usize {
        let latest_committee = self.latest_committee.unwrap_or(chain.current().committee());
        match chain.newest_recovery() {
            Some(RecoveryId::Named(_)) => latest_committee.quorum(chain.current().model),
            _ => latest_committee.liars_max() + 1,
        }
    }

    /// Takes a chain that has been checked, if it stands in place of `own` and of any that was taken before.
    pub fn learn(&mut self, own: &EpochChain, theirs: EpochChain, decision: Option<&Approved<Decision>>) {
        let is_borne_out =
            !own.is_ordered_by_clocks_against(&theirs) || self.recovered.len() >= self.words_needed(own);
        let replaces = |later: &EpochChain| {
            later.has_missed_a_recovery_of(&theirs)
                && (!theirs.has_missed_a_recovery_of(later) || self.is_outvoted(later))
        };
        if is_borne_out && own.gives_way_to(&theirs, decision) && self.later.as_ref().is_none_or(replaces) {
            self.later = Some(theirs);
        }
    }

    /// Takes the chain of this validator's own record. Its data may be older than that, but never newer, so the record
    /// also counts against an unrelated recovery of `own`.
    pub fn remember(&mut self, own: &EpochChain, recorded: EpochChain) {
        self.remembers = true;
        if own.precedence(&recorded, None) != Precedence::Own {
            self.later = Some(recorded.clone());
        }
        self.remembered = Some(recorded);
    }

    /// `peer` holds `theirs`, which lacks this validator's newest block.
    pub fn note_holder(&mut self, peer: ValidatorId, theirs: &EpochChain) {
        self.recovered.extend(theirs.newest_recovery().map(|newest| (peer, newest)));
        self.disowning.insert(peer);
    }

    pub fn start_epoch(&mut self, own: &EpochChain) {
        self.review_later(own);
        self.recovered.retain(|_, its| !own.handoffs().has_passed(*its));
        self.disowning = self.disowning.iter().filter(|peer| self.recovered.contains_key(peer)).collect();
    }

    /// Forgets the later chain once `own` has passed its recoveries, or a live quorum has chosen against it.
    fn review_later(&mut self, own: &EpochChain) {
        let is_over = |later: &EpochChain| {
            !own.has_missed_a_recovery_of(later)
                || later.has_missed_a_recovery_of(own) && self.is_outvoted(later)
        };
        if self.later.as_ref().is_some_and(is_over) {
            self.later = None;
        }
    }

    /// Whether enough peers say that they hold a recovery which `chain` has not passed.
    fn is_outvoted(&self, chain: &EpochChain) -> bool {
        let named = self.words.values().filter_map(|word| word.recovery);
        named.filter(|its| !chain.handoffs().has_passed(*its)).count() >= self.words_needed(chain)
    }

    /// Whether it holds one recovery and remembers an unrelated one, and nothing has chosen between them yet.
    pub fn is_torn(&self, own: &EpochChain) -> bool {
        self.later.as_ref().is_some_and(|later| later.is_unrelated_to(own))
    }

    pub fn lacks_recovery(&self) -> bool {
        self.later.is_some()
    }

    /// The later chain.
    pub fn lacked(&self) -> Option<&EpochChain> {
        self.later.as_ref()
    }

    pub fn take_decision(&mut self, decision: &Decision) {
        if decision.accepts_loss {
            self.rollback_accepted = Some(decision.clone());
        }
    }

    pub fn has_heard(&self, peer: ValidatorId) -> bool {
        self.words.contains_key(&peer)
    }

    pub fn standstills(&self) -> impl Iterator<Item = ValidatorId> {
        self.words.iter().filter(|(_, word)| word.stands_still).map(|(peer, _)| *peer)
    }

    /// The later chain, unless the members have decided to do without it, or the peers have gone beyond it.
    fn canonical(&self) -> Option<&EpochChain> {
        let later = self.later.as_ref()?;
        let rollback = self.rollback_accepted.as_ref().zip(later.newest_recovery());
        let is_forsaken = rollback.is_some_and(|(decision, newest)| decision.comes_after(newest));
        (!is_forsaken && !self.is_outvoted(later)).then_some(later)
    }

    /// Whether the canonical chain lacks the newest block of this validator, which has these `epochs`.
    pub fn is_given_up(&self, epochs: &EpochChain, own: Position) -> bool {
        self.canonical().is_some_and(|canonical| has_parted((epochs, own), canonical))
    }

    /// The canonical chain, if this validator can still follow it.
    pub fn ahead(&self, epochs: &EpochChain, own: Position) -> Option<&EpochChain> {
        self.canonical().filter(|canonical| !has_parted((epochs, own), canonical))
    }

    /// Whether a validator at `own` would leave the canonical chain by this certificate.
    pub fn rules_out(&self, epochs: &EpochChain, own: Position, seal: &Statement) -> bool {
        self.ahead(epochs, own).is_some_and(|canonical| canonical.rules_out_seal(own.epoch, seal))
    }

    /// Whether `peer` names a recovery that no proved chain has passed.
    pub fn lacks_proof_from(&self, peer: ValidatorId, own: &EpochChain) -> bool {
        let proved = self.later.as_ref().unwrap_or(own).handoffs();
        self.recovered.get(&peer).is_some_and(|its| !proved.has_passed(*its))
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
    pub fn lineage_for(
        &self,
        peer: ValidatorId,
        epochs: &EpochChain,
        attests: bool,
        stands_still: bool,
    ) -> Lineage {
        let disowns = self.strays.iter().find(|(stray, _)| *stray == peer).map(|(_, position)| *position);
        Lineage { recovery: epochs.newest_recovery(), disowns, attests, stands_still }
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
        self.words.insert(peer, lineage);
        self.review_later(epochs);
        let news_to = |chain: &EpochChain| lineage.recovery.filter(|its| !chain.handoffs().has_passed(*its));
        if let Some(recovery) = news_to(epochs).filter(|_| !epochs.has_era(position.era)) {
            self.recovered.insert(peer, recovery);
            if is_stray || is_disowned {
                self.disowning.insert(peer);
            }
        }
        // Validators that are all on a chain that was given up may still level with each other, for a decision.
        let is_before =
            |later: &EpochChain| news_to(later).is_none() && lineage.recovery != later.newest_recovery();
        let has_left = |canonical: &EpochChain| {
            is_before(canonical)
                && (!canonical.has_era(position.era) || is_on_another_chain(canonical, position))
        };
        let is_given_up = self.ahead(epochs, own).is_some_and(has_left);
        !is_stray && !is_disowned && !is_given_up
    }

    /// Whether a recovery has given up this validator's newest block. If nobody holds that recovery any more, the
    /// members may yet go back to this chain.
    pub fn is_stranded(&self, epochs: &EpochChain, own: Position) -> bool {
        let is_held =
            |later: &EpochChain| self.recovered.values().any(|its| later.handoffs().has_passed(*its));
        self.is_given_up(epochs, own) && self.canonical().is_some_and(is_held)
            || self.disowning.len() >= self.words_needed(epochs)
    }

    pub fn has_later_recovery(&self, peer: ValidatorId) -> bool {
        self.recovered.contains_key(&peer)
    }

    /// The only peers that a laggard may follow, if a recovery lies ahead: the others might lead it onto the chain
    /// that was given up. While it is `wary`, one peer's word for a recovery is enough.
    pub fn guides(&self, own: &EpochChain, wary: bool) -> Option<ValidatorSet> {
        let needed = if wary { 1 } else { self.words_needed(own) };
        (self.recovered.len() >= needed).then(|| self.recovered.keys().copied().collect())
    }
}
