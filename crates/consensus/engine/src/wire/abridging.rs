//! Leaves out of an origin's dealt batches the payers' keys that its peers already know.
//!
//! The origin gives each key a *slot*, tells the key along with the first batches that use it, and afterwards sends only
//! the slot's number. Nothing is acknowledged. Each key is told again from time to time, so a peer that has missed one
//! soon reads on, and fetches the batches in between as it would lost ones.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use super::packing::{pack, unpack};
use crate::Map;
use crate::tuning::PIECE_LIFETIME;

/// A submission begins with its key.
type Key = [u8; 32];

const SLOTS: usize = 2048;
/// The submission has kept its key, since no slot was free.
const NO_SLOT: u16 = u16::MAX;
/// No parcel that names a slot is still under way when the slot goes to another key.
const SLOT_LIFETIME: Duration = PIECE_LIFETIME.saturating_mul(4);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abridged {
    /// It shows whether the receiver has the keys that the origin meant.
    id: BatchId,
    told: Vec<(u16, Key)>,
    /// For each submission: its slot, and how much of `rest` is its own.
    slots: Vec<u16>,
    #[borsh(serialize_with = "pack_value", deserialize_with = "unpack_value")]
    lengths: Vec<u32>,
    #[borsh(serialize_with = "pack_value", deserialize_with = "unpack_value")]
    rest: Vec<u8>,
}

fn pack_value(value: &impl BorshSerialize, writer: &mut impl io::Write) -> io::Result<()> {
    pack(&encode(value), writer)
}

fn unpack_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    borsh::from_slice(&unpack(reader, size_of::<u32>() + BATCH_BYTES_MAX)?)
}

struct Tenancy {
    key: Key,
    since: Time,
    told: Time,
}

/// The origin's side.
#[derive(Default)]
pub struct Abridger {
    slots: Vec<Tenancy>,
    slot_of: Map<Key, u16>,
    /// The slot that was last considered for a new key.
    tried: usize,
}

impl Abridger {
    pub fn abridge(&mut self, now: Time, batch: &Batch) -> Abridged {
        let (mut told, mut slots, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
        let (mut rest, mut is_told, mut read) = (Vec::with_capacity(batch.bytes().len()), [false; SLOTS], 0);
        for Glance { encoding, .. } in batch.glances() {
            let (&key, keyless) = encoding.split_first_chunk().expect("a submission has a key");
            let slot = self.slot_for(now, key);
            if let Some(slot) = slot {
                let tenancy = &mut self.slots[usize::from(slot)];
                // A new key's first parcels may be overtaken, or wait to be mended.
                let is_due = now - tenancy.since < PIECE_LIFETIME / 2 || now - tenancy.told > PIECE_LIFETIME;
                if is_due && !std::mem::replace(&mut is_told[usize::from(slot)], true) {
                    tenancy.told = now;
                    told.push((slot, key));
                }
            }
            let own = if slot.is_some() { keyless } else { encoding };
            slots.push(slot.unwrap_or(NO_SLOT));
            lengths.push(own.len() as u32);
            rest.extend_from_slice(own);
            read += encoding.len();
        }
        rest.extend_from_slice(&batch.bytes()[read..]);
        Abridged { id: batch.id(), told, slots, lengths, rest }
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

/// A receiver's side: the keys that one origin has told, by slot.
#[derive(Default)]
pub struct ToldKeys(Vec<Key>);

impl ToldKeys {
    /// None if a key has been missed, or the origin lies.
    pub fn restore(&mut self, abridged: &Abridged) -> Option<Batch> {
        self.0.resize(SLOTS, Key::default());
        for &(slot, key) in &abridged.told {
            *self.0.get_mut(usize::from(slot))? = key;
        }
        let keys = abridged.slots.iter().filter(|&&slot| slot != NO_SLOT).count();
        let length = Some(keys * size_of::<Key>() + abridged.rest.len())
            .filter(|&its| its == abridged.id.bytes as usize)?;
        let (mut bytes, mut rest) = (Vec::with_capacity(length), &abridged.rest[..]);
        for (&slot, &length) in abridged.slots.iter().zip(&abridged.lengths) {
            if slot != NO_SLOT {
                bytes.extend_from_slice(self.0.get(usize::from(slot))?);
            }
            bytes.extend_from_slice(rest.split_off(..length as usize)?);
        }
        bytes.extend_from_slice(rest);
        Batch::new(bytes.into()).ok().filter(|batch| batch.id() == abridged.id)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;

    use super::*;
    use crate::ms;

    fn batch_of(payers: impl Iterator<Item = u64>) -> Batch {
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
        Batch::of(&Vec::from_iter(payers.map(submission))).unwrap()
    }

    fn carry(abridged: &Abridged, keys: &mut ToldKeys) -> Option<Batch> {
        keys.restore(&borsh::from_slice(&encode(abridged)).unwrap())
    }

    #[test]
    fn known_keys_seldom_travel_and_a_peer_that_missed_them_reads_on_after_a_second() {
        let (mut abridger, [mut steady, mut late]) = (Abridger::default(), <[ToldKeys; 2]>::default());
        let (mut told, mut unread) = (0, Vec::new());
        for turn in 0..400 {
            let batch = batch_of((0..250).map(|place| (turn * 250 + place) % 1_000));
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
                let batch = batch_of([0].into_iter().chain(turn * 100..turn * 100 + 200));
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
        let batch = batch_of(0..3);
        let whole = encode(&Abridger::default().abridge(Time(0), &batch));
        for (place, bit) in (0..whole.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
            let mut damaged = whole.clone();
            damaged[place] ^= 1 << bit;
            let restored = borsh::from_slice(&damaged).ok().and_then(|its| ToldKeys::default().restore(&its));
            assert!(restored.is_none_or(|its| its == batch));
        }
    }
}
