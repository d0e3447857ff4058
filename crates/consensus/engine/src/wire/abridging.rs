//! Leaves out of an author's dispersed batches the payers' keys that its peers already know.
//!
//! The author gives each key a *slot*, tells the key along with the first payloads that use it, and afterwards sends only
//! the slot's number. Nothing is acknowledged. Each key is told again from time to time, so a peer that has missed one
//! soon reads on, and fetches what was in the payloads in between as it would lost ones.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::{Batch, Digest, Glance, Time};

use super::DISPERSED_BYTES_MIN;
use super::holds::{BatchKey, Citation, RecentHolds, cited_batch};
use super::stencils::Stencilled;
use crate::Map;
use crate::tuning::SHARD_LIFETIME;

/// A submission begins with its key.
type Key = [u8; 32];

const IDS: HashDomain = HashDomain::new("switchyard 3 abridged");
const SLOTS: usize = 2048;
/// The submission has kept its key.
const NO_SLOT: u16 = u16::MAX;
/// Flipped in a record's slot if it ends with a [citation](super::holds). Since wire version 9.
const CITES: u16 = 1 << 14;
/// No payload that names a slot is still under way when the slot goes to another key.
const SLOT_LIFETIME: Duration = SHARD_LIFETIME.saturating_mul(4);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abridged {
    /// The hash of the batches' ids. It shows whether the receiver has the keys that the author meant.
    ids: Digest,
    pub(super) batch_lengths: Vec<u32>,
    /// One for each of the records.
    slots: Vec<u16>,
    told: Vec<(u16, Key)>,
    /// Each submission, without its key if that has a slot. What follows a batch's last submission is one more.
    records: Stencilled,
}

/// Why batches cannot be restored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unread {
    /// They cite holds of these batches.
    Lacks(Vec<BatchKey>),
    /// A key has been missed, or the author lies.
    Otherwise,
}

fn hash_of_ids(batches: &[Batch]) -> Digest {
    IDS.hash_value(&Vec::from_iter(batches.iter().map(Batch::id)))
}

fn cites(slot: u16) -> bool {
    slot == NO_SLOT ^ CITES || slot != NO_SLOT && slot & CITES != 0
}

struct Tenancy {
    key: Key,
    since: Time,
    told: Time,
}

impl Tenancy {
    /// A new key's first payloads may be overtaken, or wait to be mended, so it is told with each.
    fn tells(&mut self, now: Time, joined: Time) -> bool {
        let is_due =
            self.told < joined || now - self.since < SHARD_LIFETIME / 2 || now - self.told > SHARD_LIFETIME;
        if is_due {
            self.told = now;
        }
        is_due
    }
}

/// The author's side.
#[derive(Default)]
pub struct Abridger {
    slots: Vec<Tenancy>,
    slot_of: Map<Key, u16>,
    /// The slot that was last considered for a new key.
    tried: usize,
    /// When a peer last joined the author's plan. It may know no key, so each is told again.
    pub joined: Time,
}

impl Abridger {
    /// Few bytes keep all their keys. They would save little, and a quiet network's rare proposal should need no earlier one.
    pub fn abridge(&mut self, now: Time, batches: &[Batch]) -> Abridged {
        self.abridge_citing(now, batches, &RecentHolds::default())
    }

    pub fn abridge_citing(&mut self, now: Time, batches: &[Batch], holds: &RecentHolds) -> Abridged {
        let batch_lengths = Vec::from_iter(batches.iter().map(|batch| batch.id().bytes));
        let has_slots = batch_lengths.iter().sum::<u32>() as usize >= DISPERSED_BYTES_MIN;
        let (mut told, mut slots, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let mut is_told = [false; SLOTS];
        // The records that cite, end to end, and for each its place among all and its range.
        let (mut citing, mut places) = (Vec::new(), Vec::new());
        for batch in batches {
            let mut rest = &batch.bytes()[..];
            for Glance { encoding, .. } in batch.glances() {
                let (&key, keyless) = encoding.split_first_chunk().expect("a submission has a key");
                let slot = has_slots.then(|| self.slot_for(now, key)).flatten();
                if let Some(slot) = slot
                    && self.slots[usize::from(slot)].tells(now, self.joined)
                    && !std::mem::replace(&mut is_told[usize::from(slot)], true)
                {
                    told.push((slot, key));
                }
                let record = if slot.is_some() { keyless } else { encoding };
                let cited = holds.cite(now, record).filter(|_| has_slots);
                if let Some((start, citation)) = cited {
                    places.push((records.len(), citing.len()..citing.len() + start.len() + citation.len()));
                    citing.extend_from_slice(start);
                    citing.extend_from_slice(&citation);
                }
                slots.push(slot.unwrap_or(NO_SLOT) ^ cited.map_or(0, |_| CITES));
                records.push(record);
                rest = &rest[encoding.len()..];
            }
            if !rest.is_empty() {
                slots.push(NO_SLOT);
                records.push(rest);
            }
        }
        places.into_iter().for_each(|(place, range)| records[place] = &citing[range]);
        Abridged { ids: hash_of_ids(batches), batch_lengths, slots, told, records: Stencilled::of(&records) }
    }

    fn slot_for(&mut self, now: Time, key: Key) -> Option<u16> {
        if let Some(&slot) = self.slot_of.get(&key) {
            return Some(slot);
        }
        let tenancy = Tenancy { key, since: now, told: now };
        if self.slots.len() < SLOTS {
            self.tried = self.slots.len();
            self.slots.push(tenancy);
        } else {
            self.tried = (self.tried + 1) % SLOTS;
            let old = Some(&mut self.slots[self.tried]).filter(|old| now - old.told > SLOT_LIFETIME)?;
            self.slot_of.remove(&std::mem::replace(old, tenancy).key);
        }
        self.slot_of.insert(key, self.tried as u16);
        Some(self.tried as u16)
    }
}

/// A receiver's side: the keys that one author has told, by slot.
#[derive(Default)]
pub struct ToldKeys(Vec<Key>);

impl ToldKeys {
    /// None if a key has been missed, or the author lies. The caller must have bounded the batches' lengths.
    pub(super) fn restore(&mut self, abridged: &Abridged) -> Option<Vec<Batch>> {
        self.restore_citing(abridged, &RecentHolds::default()).ok()
    }

    pub(super) fn restore_citing(
        &mut self,
        abridged: &Abridged,
        holds: &RecentHolds,
    ) -> Result<Vec<Batch>, Unread> {
        self.try_restoring(abridged, holds).ok_or_else(|| {
            let (mut append_record, mut record) = (abridged.records.reader(), Vec::new());
            // Restoring would have stopped once it had so many bytes.
            let mut room = abridged.batch_lengths.iter().map(|&length| length as usize).sum::<usize>();
            let citations = abridged.slots.iter().map_while(|&slot| {
                record.clear();
                append_record(&mut record)?;
                room = room.checked_sub(record.len())?;
                Some(record.last_chunk().copied().filter(|_| cites(slot)))
            });
            let lacking =
                BTreeSet::from_iter(citations.flatten().map(cited_batch).filter(|key| !holds.has(key)));
            if lacking.is_empty() { Unread::Otherwise } else { Unread::Lacks(Vec::from_iter(lacking)) }
        })
    }

    fn try_restoring(&mut self, abridged: &Abridged, holds: &RecentHolds) -> Option<Vec<Batch>> {
        for &(slot, key) in &abridged.told {
            self.0.resize(SLOTS, Key::default());
            *self.0.get_mut(usize::from(slot))? = key;
        }
        let (mut slots, mut append_record) = (abridged.slots.iter(), abridged.records.reader());
        let restore = |&length: &u32| {
            // A pool counts a batch by its length, so it must hold no more.
            let mut bytes = Vec::with_capacity(length as usize);
            while bytes.len() < length as usize {
                let (slot, is_citing) =
                    slots.next().map(|&its| if cites(its) { (its ^ CITES, true) } else { (its, false) })?;
                if slot != NO_SLOT {
                    bytes.extend_from_slice(self.0.get(usize::from(slot))?);
                }
                append_record(&mut bytes)?;
                if is_citing {
                    let uplink = holds.line(*bytes.last_chunk()?)?;
                    bytes.truncate(bytes.len() - size_of::<Citation>());
                    bytes.extend_from_slice(uplink);
                }
            }
            Batch::new(bytes.into()).ok().filter(|batch| batch.id().bytes == length)
        };
        let batches: Vec<_> = abridged.batch_lengths.iter().map(restore).collect::<Option<_>>()?;
        (hash_of_ids(&batches) == abridged.ids).then_some(batches)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;
    use switchyard_types::{
        AccountId, Action, Content, PublicKey, Signature, Submission, SubmissionId, Terms, Timestamp,
        Transfer, encode,
    };

    use super::*;
    use crate::ms;

    /// The second batch holds no submission.
    fn batches_of(payers: impl Iterator<Item = u64>) -> Vec<Batch> {
        let submission = |payer: u64| {
            let transfer = Transfer {
                from: AccountId(1),
                to: AccountId(2),
                amount: payer,
                reference: "r".repeat(payer as usize % 3),
            };
            let (id, action) =
                (SubmissionId::new(Timestamp(payer), &Default::default()), Action::Transfers(vec![transfer]));
            let key = PublicKey(HashDomain::new("noise").hash_value(&payer).0);
            Submission {
                key,
                signature: Signature([7; 64]),
                content: Content { id, terms: Terms::VERSION_2, name: None, action },
            }
        };
        vec![
            Batch::of(&Vec::from_iter(payers.map(submission))).unwrap(),
            Batch::new(vec![9; 5].into()).unwrap(),
        ]
    }

    fn carry(abridged: &Abridged, keys: &mut ToldKeys) -> Option<Vec<Batch>> {
        keys.restore(&borsh::from_slice(&encode(abridged)).unwrap())
    }

    #[test]
    fn known_keys_seldom_travel_and_a_peer_that_missed_them_reads_on_after_a_second() {
        let (mut abridger, [mut steady, mut late]) = (Abridger::default(), <[ToldKeys; 2]>::default());
        let (mut told, mut unread) = (0, Vec::new());
        for turn in 0..400 {
            let batch = batches_of((0..250).map(|place| (turn * 250 + place) % 1_000));
            let abridged = abridger.abridge(Time(0) + ms(10 * turn), &batch);
            assert_eq!(carry(&abridged, &mut steady), Some(batch));
            if turn >= 200 {
                told += abridged.told.len();
                unread.extend(carry(&abridged, &mut late).is_none().then_some(turn));
            }
        }
        assert_eq!(told, 2_000, "of 50,000");
        assert!(unread[0] == 200 && unread.last() < Some(&305), "{unread:?}");
    }

    #[test]
    fn endless_new_keys_come_through_even_out_of_order_and_leave_a_busy_key_its_slot() {
        let (mut abridger, mut keys) = (Abridger::default(), ToldKeys::default());
        for pair in 0..60 {
            let batches = [2 * pair, 2 * pair + 1].map(|turn| {
                let batch = batches_of([0].into_iter().chain(turn * 100..turn * 100 + 200));
                (abridger.abridge(Time(0) + ms(100 * turn), &batch), batch)
            });
            for (abridged, batch) in batches.into_iter().rev() {
                assert_eq!((abridged.slots[0], carry(&abridged, &mut keys)), (0, Some(batch)));
            }
        }
        assert_eq!(abridger.slot_of.len(), SLOTS);
    }

    #[test]
    fn damage_never_gives_another_batch() {
        let batch = batches_of((0..5).map(|payer| 3 * payer).chain([1]));
        let whole = encode(&Abridger::default().abridge(Time(0), &batch));
        for (place, bit) in (0..whole.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
            let mut damaged = whole.clone();
            damaged[place] ^= 1 << bit;
            let is_bounded = |its: &Abridged| its.batch_lengths.iter().all(|length| *length < 1 << 20);
            let abridged = borsh::from_slice(&damaged).ok().filter(is_bounded);
            let restored = abridged.and_then(|its| ToldKeys::default().restore(&its));
            assert!(restored.is_none_or(|its| its == batch));
        }
    }
}
