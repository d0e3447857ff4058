//! Tells new parcels from repeats, holds those that wait for a first relay, and mends the gaps in a leader's.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use switchyard_types::*;

use crate::budget::{PARCELS_DEFERRED_MAX, PARCELS_KEPT_BYTES_MAX};
use crate::tuning::SECOND_RELAY_WAIT;
use crate::wire::{Label, Lane};

/// An author's older parcels are taken for repeats.
const SERIALS_REMEMBERED: usize = 128;
/// A longer gap is an outage, which catching up mends.
const GAPS_MAX: usize = 8;

#[derive(Clone, Default)]
struct Author {
    /// Its process's nonce, so that nobody can play back the parcels of an earlier one.
    start: Option<u128>,
    serials: BTreeSet<u64>,
}

/// A proposal's place among all those of the chain's leaders.
pub type Ordinal = (EpochNumber, Round, Sequence);

/// A parcel that this validator, as a second relay, passes on unless the first does.
struct Deferred {
    due: Time,
    label: Label,
    to: ValidatorSet,
    frame: Bytes,
}

pub struct Parcels {
    deferred: VecDeque<Deferred>,
    authors: Vec<Author>,
    last_serial: u64,
    /// This validator's newest proposals, as it sent them.
    kept: VecDeque<(Ordinal, Bytes)>,
    kept_bytes: usize,
    /// The leader's proposal that came last, and those before it that have yet to.
    heard: Ordinal,
    gaps: VecDeque<(Time, Sequence)>,
    /// How far the leader's parcels have come.
    relayed: (EpochNumber, Sequence),
}

impl Parcels {
    pub fn new(committee: Committee) -> Self {
        let (authors, (kept, heard, gaps)) = (vec![Author::default(); committee.size()], Default::default());
        Self {
            relayed: Default::default(),
            deferred: VecDeque::new(),
            authors,
            last_serial: 0,
            kept,
            kept_bytes: 0,
            heard,
            gaps,
        }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn note_start(&mut self, author: ValidatorId, start: u128) {
        if self.authors[author.index()].start != Some(start) {
            self.authors[author.index()] = Author { start: Some(start), serials: BTreeSet::new() };
        }
    }

    pub fn is_new(&self, label: &Label) -> bool {
        let Some(Author { start, serials }) = self.authors.get(label.author.index()) else { return false };
        let is_forgotten = serials.len() == SERIALS_REMEMBERED && serials.first() > Some(&label.serial);
        *start == Some(label.start) && !is_forgotten && !serials.contains(&label.serial)
    }

    /// For a new parcel whose signature holds.
    pub fn remember(&mut self, label: &Label) {
        let serials = &mut self.authors[label.author.index()].serials;
        serials.insert(label.serial);
        if serials.len() > SERIALS_REMEMBERED {
            serials.pop_first();
        }
    }

    /// Whether this validator has yet to send its proposal at `place`.
    pub fn is_unsent(&self, place: Ordinal) -> bool {
        self.kept.back().is_none_or(|(newest, _)| place > *newest)
    }

    pub fn keep(&mut self, place: Ordinal, frame: Bytes) {
        self.kept_bytes += frame.len();
        self.kept.push_back((place, frame));
        while let Some((_, oldest)) = self.kept.pop_front_if(|_| self.kept_bytes > PARCELS_KEPT_BYTES_MAX) {
            self.kept_bytes -= oldest.len();
        }
    }

    pub fn kept(&self, sequence: Sequence) -> Option<&Bytes> {
        self.kept.iter().rfind(|((_, _, its), _)| *its == sequence).map(|(_, frame)| frame)
    }

    /// Takes a proposal of the leader's, however it came. Those that it has overtaken are `due` by then.
    pub fn hear(&mut self, due: Time, place @ (epoch, round, sequence): Ordinal) {
        let (last_epoch, last_round, last) = self.heard;
        self.gaps.retain(|(_, missing)| *missing != sequence && (epoch, round) == (last_epoch, last_round));
        if (epoch, round) != (last_epoch, last_round) {
            self.heard = place;
        } else if sequence > last {
            let skipped = (last.0 + 1..sequence.0).take(GAPS_MAX - self.gaps.len());
            self.gaps.extend(skipped.map(|missing| (due, Sequence(missing))));
            self.heard = place;
        }
    }

    pub fn note_relayed(&mut self, epoch: EpochNumber, sequence: Sequence) {
        self.relayed = (epoch, sequence);
    }

    /// Whether the chain has gone on for a while without parcels, which no gap would show. It then starts afresh.
    pub fn take_drought(&mut self, epoch: EpochNumber, certified: Sequence) -> bool {
        let is_dry =
            self.relayed.0 == epoch && certified.0 > self.relayed.1.0.saturating_add(GAPS_MAX as u64);
        if is_dry || self.relayed.0 != epoch {
            self.relayed = (epoch, certified);
        }
        is_dry
    }

    pub fn due(&self) -> Option<Time> {
        self.gaps
            .front()
            .map(|(due, _)| *due)
            .into_iter()
            .chain(self.deferred.front().map(|its| its.due))
            .min()
    }

    pub fn defer(&mut self, now: Time, label: Label, to: ValidatorSet, frame: Bytes) {
        if self.deferred.len() < PARCELS_DEFERRED_MAX {
            self.deferred.push_back(Deferred { due: now + SECOND_RELAY_WAIT, label, to, frame });
        }
    }

    /// For a parcel that the first relay has passed on.
    pub fn cancel(&mut self, label: &Label) {
        self.deferred.retain(|deferred| deferred.label != *label);
    }

    pub fn take_deferred(&mut self, now: Time) -> Option<(ValidatorSet, Lane, Bytes)> {
        self.deferred.pop_front_if(|its| its.due <= now).map(|its| (its.to, its.label.lane(), its.frame))
    }

    /// A proposal that later ones have overtaken for too long.
    pub fn take_missed(&mut self, now: Time) -> Option<Sequence> {
        self.gaps.pop_front_if(|(due, _)| *due <= now).map(|(_, sequence)| sequence)
    }

    pub fn bytes(&self) -> usize {
        self.kept_bytes + self.deferred.iter().map(|deferred| deferred.frame.len()).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_is_new_once_and_only_from_its_authors_present_process() {
        let (mut parcels, author) = (Parcels::new(Committee::new(4)), ValidatorId(1));
        let (signer, height) = (PublicKey([0; 32]), Height(0));
        let label =
            |start, serial| Label { author, start, serial, signer, height, sequence: None, has_them: None };
        parcels.note_start(author, 7);
        for serial in (2..1000).chain([1001, 1000]) {
            assert!(parcels.is_new(&label(7, serial)));
            parcels.remember(&label(7, serial));
        }
        assert!((1..=1001).all(|serial| !parcels.is_new(&label(7, serial))));
        parcels.note_start(author, 8);
        assert!(parcels.is_new(&label(8, 1)) && !parcels.is_new(&label(7, 2000)));
    }

    #[test]
    fn an_overtaken_proposal_is_missed_only_if_it_stays_away() {
        let mut parcels = Parcels::new(Committee::new(4));
        for sequence in [1, 4, 2] {
            parcels.hear(Time(9), (EpochNumber(1), Round(0), Sequence(sequence)));
        }
        let due = Time(9);
        assert_eq!([Time(1), due, due].map(|now| parcels.take_missed(now)), [None, Some(Sequence(3)), None]);
    }
}
