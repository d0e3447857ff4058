//! Reed-Solomon parity for a group of segments, and how much of it a rate of loss calls for.

use super::DATAGRAM_BYTES_MAX;
use super::packet::Group;

/// A shard is a `u16`, a segment's bytes, and zeros up to an even length. The `u16` holds the segment's length,
/// and in its top bit whether the segment ends a frame.
pub(super) const SHARD_OVERHEAD_BYTES: usize = 3;
const LAST: u16 = 1 << 15;
/// One segment that is not mended holds up all that follow within a round trip, which may be 40 batches.
const UNMENDED_SHARE: f64 = 1e-4;
/// More loss than this is likely to come of congestion, which more parity would feed.
const LOSS_MAX: f64 = 0.06;
pub(super) const GROUP_SEGMENTS_MAX: usize = 32;
/// What the largest group needs at the highest loss.
const SPARES_MAX: u8 = 9;

/// A segment's bytes, and whether it ends a frame.
pub(super) type Original<'a> = (&'a [u8], bool);

/// The fewest spares that leave [`UNMENDED_SHARE`] of a group of `count` lost.
pub(super) fn spares(count: usize, loss: f64) -> usize {
    let loss = loss.min(LOSS_MAX);
    // A segment stays lost if `spares` of the other shards are lost as well.
    let unmended = |spares: usize| {
        let others = count + spares - 1;
        let (mut exactly, mut fewer) = ((1.0 - loss).powi(others as i32), 0.0);
        for lost in 0..spares {
            fewer += exactly;
            exactly *= (others - lost) as f64 / (lost + 1) as f64 * loss / (1.0 - loss);
        }
        loss * (1.0 - fewer)
    };
    (0..).find(|&spares| unmended(spares) <= UNMENDED_SHARE).expect("each spare helps")
}

/// Whether an honest sender could have made this shard. Looking at its group and decoding it are then cheap.
pub(super) fn is_sound(group: Group, index: u8, shard: &[u8]) -> bool {
    usize::from(group.count) <= GROUP_SEGMENTS_MAX
        && group.spares <= SPARES_MAX
        && index < group.spares
        && shard.len() <= DATAGRAM_BYTES_MAX
}

pub(super) fn encode<'a>(
    originals: impl Iterator<Item = Original<'a>> + Clone,
    spares: usize,
) -> Vec<Vec<u8>> {
    let longest = originals.clone().map(|(bytes, _)| bytes.len()).max().unwrap_or(0);
    let shards = originals.clone().map(|original| shard(original, (longest + SHARD_OVERHEAD_BYTES) & !1));
    reed_solomon_simd::encode(originals.count(), spares, shards).expect("the shards have one even length")
}

/// The segments that `originals` lacks, by their places, unless the sender's shards make no sense.
pub(super) fn decode<'a>(
    group: Group,
    originals: impl Iterator<Item = (usize, Original<'a>)>,
    parity: &[(usize, Vec<u8>)],
) -> Option<Vec<(usize, Vec<u8>, bool)>> {
    let shard_bytes = parity.first()?.1.len();
    let originals = originals.map(|(place, original)| (place, shard(original, shard_bytes)));
    let parity = parity.iter().map(|(index, shard)| (*index, shard));
    let restored =
        reed_solomon_simd::decode(group.count.into(), group.spares.into(), originals, parity).ok()?;
    let segment = |(place, shard): (usize, Vec<u8>)| {
        let (head, rest) = shard.split_first_chunk()?;
        let head = u16::from_le_bytes(*head);
        Some((place, rest.get(..usize::from(head & !LAST))?.to_vec(), head & LAST != 0))
    };
    restored.into_iter().map(segment).collect()
}

fn shard((bytes, is_last): Original<'_>, shard_bytes: usize) -> Vec<u8> {
    let head = bytes.len() as u16 | if is_last { LAST } else { 0 };
    let mut shard = [&head.to_le_bytes(), bytes].concat();
    shard.resize(shard_bytes, 0);
    shard
}
