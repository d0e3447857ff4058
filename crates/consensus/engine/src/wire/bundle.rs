//! Batches that a laggard has asked for, in the form that a payload gives them.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Batch, Time, encode};

use super::abridging::Abridged;
use super::packing::{EXPANSION_MAX, pack, unpack};
use super::{Abridger, FETCH_BYTES_MAX, ToldKeys};

/// Smaller batches would let a liar's short frame cost many hashes and allocations.
const BATCH_BYTES_COUNTED_MIN: usize = 64;

/// It tells each payer's key once, and so needs no earlier message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle(pub Vec<u8>);

fn weight(lengths: impl Iterator<Item = u32>) -> usize {
    lengths.map(|bytes| (bytes as usize).max(BATCH_BYTES_COUNTED_MIN)).sum()
}

impl Bundle {
    /// None if it would save nothing, or the batches are more than one request may ask for.
    pub fn of(batches: &[Batch]) -> Option<Self> {
        let plain_bytes = weight(batches.iter().map(|batch| batch.id().bytes));
        let (abridged, mut packed) = (encode(&Abridger::default().abridge(Time(0), batches)), Vec::new());
        pack(&abridged, &mut packed).expect("a vector takes any bytes");
        packed.resize(packed.len().max(plain_bytes.div_ceil(EXPANSION_MAX)), 0);
        let is_readable = plain_bytes <= FETCH_BYTES_MAX && abridged.len() <= 2 * FETCH_BYTES_MAX;
        (is_readable && packed.len() < plain_bytes).then_some(Self(packed))
    }

    /// None only if the sender lies.
    pub fn batches(&self) -> Option<Vec<Batch>> {
        let abridged: Abridged =
            borsh::from_slice(&unpack(&mut &self.0[..], 2 * FETCH_BYTES_MAX).ok()?).ok()?;
        let bytes_max = FETCH_BYTES_MAX.min(self.0.len() * EXPANSION_MAX);
        let is_paid_for = weight(abridged.batch_lengths.iter().copied()) <= bytes_max;
        is_paid_for.then(|| ToldKeys::default().restore(&abridged))?
    }
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;
    use switchyard_types::*;

    use super::*;

    /// Singly signed transfers of twenty payers.
    fn batch(numbers: std::ops::Range<u64>) -> Batch {
        let noise = |number: u64| HashDomain::new("noise").hash_value(&number).0;
        let submission = |number: u64| {
            let transfer =
                Transfer { from: AccountId(1), to: AccountId(2), amount: number, reference: String::new() };
            let signature = [noise(2 * number), noise(2 * number + 1)].concat();
            let (id, action) = (
                SubmissionId::new(Timestamp(number), &Default::default()),
                Action::Transfers(vec![transfer]),
            );
            Submission {
                key: PublicKey(noise(u64::MAX - number % 20)),
                signature: Signature(signature.try_into().unwrap()),
                content: Content { id, terms: Terms::VERSION_2, name: None, action },
            }
        };
        Batch::of(&Vec::from_iter(numbers.map(submission))).unwrap()
    }

    #[test]
    fn a_bundle_takes_little_more_than_its_signatures() {
        let batches = vec![batch(0..500), batch(500..501), batch(501..600)];
        let bundle = Bundle::of(&batches).unwrap();
        assert!(bundle.0.len() < 600 * (64 + 12), "it has {} bytes", bundle.0.len());
        assert_eq!(bundle.batches(), Some(batches));
        assert!(crate::wire::Message::Bundle(bundle).encode().starts_with(crate::wire::dialect::BUNDLE));
        assert_eq!(Bundle::of(&[batch(0..1)]), None);
    }

    #[test]
    fn damage_gives_no_other_batches_and_a_short_bundle_no_long_ones() {
        let batches = vec![batch(0..12), batch(12..13)];
        let whole = Bundle::of(&batches).unwrap();
        for (place, bit) in (0..whole.0.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
            let mut damaged = whole.clone();
            damaged.0[place] ^= 1 << bit;
            assert!(damaged.batches().is_none_or(|its| its == batches));
        }
        let copies = vec![batch(0..1); 500];
        let mut padded = Bundle::of(&copies).unwrap();
        assert_eq!(padded.batches(), Some(copies));
        padded.0.pop();
        assert_eq!(padded.batches(), None);
    }
}
