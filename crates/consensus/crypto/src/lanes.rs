//! Hashes many short inputs at once, one to each SIMD lane.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter};

use crate::{Digest, HashDomain, prefetch};

// The flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// As many as the widest processors have lanes.
const GROUP_INPUTS: usize = 16;

/// Calls `emit(i, domain.hash(input(i)))` for each `i` below `count`, in order.
pub fn hash_each<'a, const BYTES: usize>(
    domain: &HashDomain,
    count: usize,
    input: impl Fn(usize) -> &'a [u8; BYTES],
    emit: impl FnMut(usize, [u8; 32]),
) {
    compress_each(domain, count, input, CHUNK_END | ROOT, emit);
}

/// The hash of each input. Those of 64 to 319 bytes, in any mix, share the lanes for their whole blocks.
pub fn hash_all(domain: &HashDomain, inputs: &[&[u8]]) -> Vec<Digest> {
    let mut digests = vec![Digest::ZERO; inputs.len()];
    // By the number of whole blocks, and by whether any bytes follow those.
    let mut alike: [[Vec<usize>; 2]; 4] = Default::default();
    for (i, input) in inputs.iter().enumerate() {
        match alike.get_mut((input.len() / BLOCK_LEN).wrapping_sub(1)) {
            Some(by_tail) => {
                let those = &mut by_tail[usize::from(input.len() % BLOCK_LEN > 0)];
                those.reserve(inputs.len() - i);
                those.push(i);
            }
            None => digests[i] = domain.hash(input),
        }
    }
    let hashers = [hash_alike::<64>, hash_alike::<128>, hash_alike::<192>, hash_alike::<256>];
    for (hash, by_tail) in hashers.into_iter().zip(alike) {
        by_tail
            .iter()
            .filter(|those| !those.is_empty())
            .for_each(|those| hash(domain, inputs, those, &mut digests));
    }
    digests
}

/// The whole blocks of `those` inputs have `BYTES`. Either all of them have further bytes, or none has.
fn hash_alike<const BYTES: usize>(
    domain: &HashDomain,
    inputs: &[&[u8]],
    those: &[usize],
    digests: &mut [Digest],
) {
    let head = |i: usize| inputs[those[i]].first_chunk::<BYTES>().expect("it is long enough");
    if inputs[those[0]].len() == BYTES {
        return hash_each(domain, those.len(), head, |i, digest| digests[those[i]] = Digest(digest));
    }
    let platform = Platform::detect();
    compress_each(domain, those.len(), head, 0, |i, state| {
        let (tail, mut block, mut state) =
            (&inputs[those[i]][BYTES..], [0; BLOCK_LEN], words_from_le_bytes_32(&state));
        block[..tail.len()].copy_from_slice(tail);
        platform.compress_in_place(&mut state, &block, tail.len() as u8, 0, KEYED_HASH | CHUNK_END | ROOT);
        digests[those[i]] = Digest(le_bytes_from_words_32(&state));
    });
}

/// Emits the chaining value after each input, whose last block has `last_flags`.
fn compress_each<'a, const BYTES: usize>(
    domain: &HashDomain,
    count: usize,
    input: impl Fn(usize) -> &'a [u8; BYTES],
    last_flags: u8,
    mut emit: impl FnMut(usize, [u8; 32]),
) {
    const { assert!(BYTES.is_multiple_of(BLOCK_LEN) && BYTES <= blake3::CHUNK_LEN) };
    let (platform, key) = (Platform::detect(), words_from_le_bytes_32(domain.key()));
    let mut digests = [[0; 32]; GROUP_INPUTS];
    // Inputs may lie far apart, so each group is fetched while the one before it is hashed.
    let fetch = |start: usize| {
        let mut group = [&[0; BYTES]; GROUP_INPUTS];
        for (slot, i) in group.iter_mut().zip(start..count) {
            *slot = input(i);
            prefetch(*slot);
        }
        group
    };
    let mut next = fetch(0);
    for start in (0..count).step_by(GROUP_INPUTS) {
        let length = GROUP_INPUTS.min(count - start);
        let inputs = std::mem::replace(&mut next, fetch(start + GROUP_INPUTS));
        platform.hash_many(
            &inputs[..length],
            &key,
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            last_flags,
            digests.as_flattened_mut(),
        );
        (start..).zip(&digests[..length]).for_each(|(i, digest)| emit(i, *digest));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn agrees_with_single_hashes<const BYTES: usize>() {
        let domain = HashDomain::new("a test");
        let mut inputs = [[0; BYTES]; 2 * GROUP_INPUTS + 3];
        rand_chacha::ChaCha8Rng::seed_from_u64(BYTES as u64).fill_bytes(inputs.as_flattened_mut());
        for count in 0..=inputs.len() {
            let mut together = Vec::new();
            hash_each(&domain, count, |i| &inputs[i], |i, digest| together.push((i, digest)));
            let alone: Vec<_> =
                inputs[..count].iter().map(|input| domain.hash(input).0).enumerate().collect();
            assert_eq!(together, alone, "{count} inputs of {BYTES} bytes");
        }
    }

    #[test]
    fn inputs_of_every_length_hash_as_they_do_alone() {
        let (domain, mut bytes) = (HashDomain::new("a test"), [0; 1100]);
        rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
        let lengths = (0..400).chain([147; 70]).chain((0..200).map(|i| i * 37 % 300));
        let inputs: Vec<_> = lengths.zip(0..).map(|(length, start)| &bytes[start..start + length]).collect();
        let together = hash_all(&domain, &inputs);
        assert_eq!(together, inputs.iter().map(|input| domain.hash(input)).collect::<Vec<_>>());
    }

    #[test]
    fn many_at_once_equal_one_at_a_time() {
        agrees_with_single_hashes::<64>();
        agrees_with_single_hashes::<128>();
        agrees_with_single_hashes::<256>();
        agrees_with_single_hashes::<576>();
    }
}
