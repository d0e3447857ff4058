//! Lets validators report the whole of a long queue, in two bits for each batch.
//!
//! A list of [reports](super::reports) has room for only a few batches of each origin, and a leader could serve just
//! those. So an origin that is served in that way shows everybody all its old batches, and a *manifest* of their ids.
//!
//! 1. A validator's *holdings* say which batches of an origin's newest manifest it holds, and which are available.
//! 2. They count as a report of each such batch, but only beside holdings of the same manifest. So the rules for reports
//!    hold in each manifest by itself, whatever others a lying origin gives out.
//! 3. The leader fetches a manifest that more than f name, since an honest one holds it, and then its batches. Only
//!    such manifests are kept beside the newest. Each validator names one for each origin, so they are three at most.

use std::collections::BTreeMap;

use switchyard_crypto::HashDomain;
use switchyard_types::limits::PROPOSAL_BATCHES_MAX;
use switchyard_types::{BatchId, BatchRef, Committee, Digest, Height, Time, ValidatorId, ValidatorSet};

use super::reports::Count;
use crate::tuning::LOOSE_LIFETIME;
use crate::wire::Holdings;
use crate::{Map, Set};

const DOMAIN: HashDomain = HashDomain::new("switchyard manifest");
/// In one manifest of each origin. Among 49 validators, an origin makes fewer in a payment's lifetime.
const ALL_BATCHES_MAX: usize = 20 << 10;
/// Among more, a heartbeat has no room for the holdings, and liars' turns alone can outlast a payment.
const VALIDATORS_MAX: usize = 128;
const KEPT_PER_ORIGIN_MAX: usize = 4;

/// The most batches in a manifest.
pub fn len_max(committee: Committee) -> usize {
    match committee.size() {
        size @ ..=VALIDATORS_MAX => PROPOSAL_BATCHES_MAX.min(ALL_BATCHES_MAX / size),
        _ => 0,
    }
}

/// For each origin: its manifests, and everybody's holdings as they were sent and as they are counted.
pub fn bytes_per_origin_max(committee: Committee) -> usize {
    let (len, entry) = (len_max(committee), size_of::<(ValidatorId, Holdings)>());
    let holdings = if len > 0 { entry + 2 * len.div_ceil(8) } else { 0 };
    KEPT_PER_ORIGIN_MAX * len * size_of::<BatchId>() + 2 * committee.size() * holdings
}

type Key = (ValidatorId, Digest);

/// Everybody's holdings in one manifest. They are counted anew many times a second, so they share one allocation.
struct Counted {
    reporters: Vec<ValidatorId>,
    /// For each reporter, the held bits and then the available ones, each padded to `width` bytes.
    bits: Vec<u8>,
    width: usize,
}

pub struct Manifests {
    committee: Committee,
    /// Each is sorted, and has no repeats.
    kept: BTreeMap<Key, Vec<BatchId>>,
    /// Each origin's newest, and when it last sent that.
    newest: BTreeMap<ValidatorId, (Digest, Time)>,
    /// Each validator's newest holdings, and its height at the time.
    told: Vec<(Vec<Holdings>, Height)>,
    /// The holdings of the live, in each manifest that more than f of them name.
    counted: BTreeMap<Key, Counted>,
    /// What this validator has lately asked for, as leader: a manifest, or else its batches.
    asked: Set<(Key, bool)>,
}

impl Manifests {
    pub fn new(committee: Committee) -> Self {
        let (kept, newest, counted, asked) = Default::default();
        Self { committee, kept, newest, told: vec![Default::default(); committee.numbers()], counted, asked }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.told.resize_with(committee.numbers(), Default::default);
    }

    pub fn get(&self, origin: ValidatorId, digest: Digest) -> Option<&Vec<BatchId>> {
        self.kept.get(&(origin, digest))
    }

    /// Takes a manifest that its origin has `sent` at that time, or else one that the leader has fetched.
    pub fn take(&mut self, origin: ValidatorId, mut batches: Vec<BatchId>, sent: Option<Time>) {
        if !(1..=len_max(self.committee)).contains(&batches.len()) {
            return;
        }
        batches.sort_unstable();
        batches.dedup();
        batches.shrink_to_fit();
        let digest = DOMAIN.hash_value(&batches);
        self.newest.extend(sent.map(|now| (origin, (digest, now))));
        self.kept.insert((origin, digest), batches);
        self.drop_spares();
    }

    fn drop_spares(&mut self) {
        self.kept.retain(|key @ (origin, digest), _| {
            self.counted.contains_key(key) || self.newest.get(origin).is_some_and(|(its, _)| its == digest)
        });
    }

    /// Rule 1. `held_of` an origin gives the batches that this validator holds, and whether each is available.
    pub fn holdings(&self, held_of: impl Fn(ValidatorId) -> Map<BatchId, bool>) -> Vec<Holdings> {
        let holdings = |(&origin, &(manifest, _)): (&ValidatorId, &(Digest, Time))| {
            let batches = &self.kept[&(origin, manifest)];
            let states = held_of(origin);
            let [mut held, mut available] = [(); 2].map(|()| vec![0; batches.len().div_ceil(8)]);
            for (place, id) in batches.iter().enumerate() {
                let state = states.get(id).copied();
                held[place / 8] |= u8::from(state.is_some()) << (place % 8);
                available[place / 8] |= u8::from(state == Some(true)) << (place % 8);
            }
            held.iter().any(|byte| *byte != 0).then_some(Holdings { origin, manifest, held, available })
        };
        self.newest.iter().filter_map(holdings).collect()
    }

    pub fn take_holdings(&mut self, from: ValidatorId, holdings: &[Holdings], height: Height) {
        let (bytes, mut origins) = (len_max(self.committee).div_ceil(8), ValidatorSet::default());
        let is_possible = |its: &&Holdings| {
            let is_possible = !origins.contains(its.origin)
                && (1..=bytes).contains(&its.held.len())
                && its.available.len() == its.held.len();
            if is_possible {
                origins.insert(its.origin);
            }
            is_possible
        };
        self.told[from.index()] = (holdings.iter().filter(is_possible).cloned().collect(), height);
    }

    /// Counts the holdings of the `live`, but for batches `committed_after` the reporter's height or a later one.
    pub fn count(&mut self, live: ValidatorSet, committed_after: impl Fn(BatchId) -> Option<Height>) {
        let mut named = Map::<Key, Vec<_>>::default();
        for reporter in live.iter() {
            for holdings in &self.told[reporter.index()].0 {
                named.entry((holdings.origin, holdings.manifest)).or_default().push((reporter, holdings));
            }
        }
        named.retain(|_, all| all.len() > self.committee.liars_max());
        self.counted = named.into_iter().map(|(key, all)| (key, Counted::of(&all))).collect();
        self.drop_spares();
        for (key, all) in &mut self.counted {
            for (place, &id) in self.kept.get(key).into_iter().flatten().enumerate() {
                let Some(after) = committed_after(id) else { continue };
                all.withdraw(place, |reporter| self.told[reporter.index()].1 <= after);
            }
        }
    }

    /// For a committed batch, so that a late answer is not taken for new work.
    pub fn forget(&mut self, id: BatchId) {
        for (key, all) in &mut self.counted {
            if let Some(place) = self.kept.get(key).and_then(|batches| batches.binary_search(&id).ok()) {
                all.withdraw(place, |_| true);
            }
        }
    }

    /// Rule 2: the batch's count in each manifest that lists it, beside that manifest.
    pub fn counts_of(&self, batch: BatchRef) -> impl Iterator<Item = (Count, Digest, &[BatchId])> {
        let of_origin = (batch.source, Digest::ZERO)..=(batch.source, Digest([u8::MAX; 32]));
        self.counted.range(of_origin).filter_map(move |(key, all)| {
            let batches = self.kept.get(key)?;
            Some((all.at(batches.binary_search(&batch.id).ok()?), key.1, &batches[..]))
        })
    }

    /// Rule 3: the manifests that a leader lacks, each with who names it and who calls any of its batches available.
    pub fn lacking(&mut self) -> Vec<(Key, Count)> {
        let lacking = self.counted.iter().filter(|(key, _)| !self.kept.contains_key(key));
        let count = |(&key, all): (&Key, &Counted)| (key, all.of_any());
        lacking.filter(|(key, _)| self.asked.insert((**key, true))).map(count).collect()
    }

    /// Rule 3: the batches of the manifests that a leader holds, and has not lately asked about.
    pub fn unasked(&mut self) -> impl Iterator<Item = (BatchRef, Count)> {
        let held = self.counted.iter().filter_map(|(key, all)| Some((*key, all, self.kept.get(key)?)));
        held.filter(|(key, ..)| self.asked.insert((*key, false))).flat_map(|((source, _), all, batches)| {
            batches.iter().enumerate().map(move |(place, &id)| (BatchRef { id, source }, all.at(place)))
        })
    }

    /// Lets a leader ask again, and forgets the manifests that their origins have stopped sending.
    pub fn sweep(&mut self, now: Time) {
        self.asked.clear();
        self.newest.retain(|_, (_, sent)| now - *sent <= LOOSE_LIFETIME);
    }

    pub fn bytes(&self) -> usize {
        let told = self.told.iter().flat_map(|(all, _)| all).map(Holdings::bytes);
        let holdings =
            told.chain(self.counted.values().map(|all| size_of_val(&all.reporters[..]) + all.bits.len()));
        holdings.chain(self.kept.values().map(|batches| size_of_val(&batches[..]))).sum()
    }
}

impl Counted {
    fn of(all: &[(ValidatorId, &Holdings)]) -> Self {
        let width = all.iter().map(|(_, holdings)| holdings.held.len()).max().expect("somebody names it");
        let mut bits = vec![0; all.len() * 2 * width];
        for (row, (_, Holdings { held, available, .. })) in bits.chunks_mut(2 * width).zip(all) {
            row[..held.len()].copy_from_slice(held);
            row[width..][..available.len()].copy_from_slice(available);
        }
        Self { reporters: all.iter().map(|(reporter, _)| *reporter).collect(), bits, width }
    }

    fn rows(&self) -> impl Iterator<Item = (ValidatorId, (&[u8], &[u8]))> {
        self.reporters
            .iter()
            .copied()
            .zip(self.bits.chunks(2 * self.width).map(|row| row.split_at(self.width)))
    }

    fn at(&self, place: usize) -> Count {
        let has = |bits: &[u8]| bits.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1);
        let mut count = Count::default();
        for (reporter, (_, available)) in self.rows().filter(|(_, (held, _))| has(held)) {
            count.holders.insert(reporter);
            if has(available) {
                count.available_at.insert(reporter);
            }
        }
        count
    }

    /// Who names the manifest, and who calls any of its batches available.
    fn of_any(&self) -> Count {
        let calling = self.rows().filter(|(_, (_, available))| available.iter().any(|byte| *byte != 0));
        Count {
            holders: self.reporters.iter().copied().collect(),
            available_at: calling.map(|(reporter, _)| reporter).collect(),
        }
    }

    fn withdraw(&mut self, place: usize, is_stale: impl Fn(ValidatorId) -> bool) {
        let rows = self.reporters.iter().zip(self.bits.chunks_mut(2 * self.width));
        for (_, row) in rows.filter(|(reporter, _)| place / 8 < self.width && is_stale(**reporter)) {
            row[place / 8] &= !(1 << (place % 8));
        }
    }
}
