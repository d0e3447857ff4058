//! Hashes many short inputs at once, one to each SIMD lane.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter};

use crate::{Digest, HashDomain};

// The flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

const GROUP_INPUTS: usize = 64;
/// The whole blocks of an entry with one transfer.
const HEAD_BYTES: usize = 2 * BLOCK_LEN;

/// Calls `emit(i, domain.hash(input(i)))` for each `i` below `count`, in order.
pub fn hash_each<'a, const BYTES: usize>(
    domain: &HashDomain,
    count: usize,
    input: impl Fn(usize) -> &'a [u8; BYTES],
    emit: impl FnMut(usize, [u8; 32]),
) {
    compress_each(domain, count, input, CHUNK_END | ROOT, emit);
}

/// Calls `emit(domain.hash(input))` for each input, in order. It is quickest for those of 129 to 192 bytes,
/// whose first two blocks share the lanes.
pub fn hash_all(domain: &HashDomain, inputs: &[&[u8]], mut emit: impl FnMut(Digest)) {
    let fits = |input: &[u8]| (HEAD_BYTES + 1..=HEAD_BYTES + BLOCK_LEN).contains(&input.len());
    let platform = Platform::detect();
    for run in inputs.chunk_by(|a, b| fits(a) == fits(b)) {
        if !fits(run[0]) {
            run.iter().for_each(|input| emit(domain.hash(input)));
            continue;
        }
        let head = |i: usize| run[i].first_chunk::<HEAD_BYTES>().expect("it fits");
        compress_each(domain, run.len(), head, 0, |i, state| {
            let (tail, mut block, mut state) =
                (&run[i][HEAD_BYTES..], [0; BLOCK_LEN], words_from_le_bytes_32(&state));
            block[..tail.len()].copy_from_slice(tail);
            platform.compress_in_place(
                &mut state,
                &block,
                tail.len() as u8,
                0,
                KEYED_HASH | CHUNK_END | ROOT,
            );
            emit(Digest(le_bytes_from_words_32(&state)));
        });
    }
}

/// The hash of each input. It is quickest for those of exactly one, two or three blocks, in any mix.
pub fn hash_padded(domain: &HashDomain, inputs: &[&[u8]]) -> Vec<Digest> {
    fn hash_those_of<const BYTES: usize>(domain: &HashDomain, inputs: &[&[u8]], digests: &mut [Digest]) {
        let mut those: Vec<(usize, &[u8; BYTES])> = Vec::with_capacity(inputs.len());
        those.extend(inputs.iter().enumerate().filter_map(|(i, input)| Some((i, (*input).try_into().ok()?))));
        hash_each(domain, those.len(), |i| those[i].1, |i, digest| digests[those[i].0] = Digest(digest));
    }
    let alone =
        |input: &&[u8]| if matches!(input.len(), 64 | 128 | 192) { Digest::ZERO } else { domain.hash(input) };
    let mut digests: Vec<_> = inputs.iter().map(alone).collect();
    hash_those_of::<64>(domain, inputs, &mut digests);
    hash_those_of::<128>(domain, inputs, &mut digests);
    hash_those_of::<192>(domain, inputs, &mut digests);
    digests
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
    for start in (0..count).step_by(GROUP_INPUTS) {
        let length = GROUP_INPUTS.min(count - start);
        let inputs: [_; GROUP_INPUTS] = std::array::from_fn(|i| input(start + i.min(length - 1)));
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
        let (domain, mut bytes) = (HashDomain::new("a test"), [0; 1000]);
        rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
        let lengths = (0..300).chain([147; 70]).chain((0..200).map(|i| i * 37 % 300));
        let inputs: Vec<_> = lengths.zip(0..).map(|(length, start)| &bytes[start..start + length]).collect();
        let mut together = Vec::new();
        hash_all(&domain, &inputs, |digest| together.push(digest));
        assert_eq!(together, inputs.iter().map(|input| domain.hash(input)).collect::<Vec<_>>());
        assert_eq!(hash_padded(&domain, &inputs), together);
    }

    #[test]
    fn many_at_once_equal_one_at_a_time() {
        agrees_with_single_hashes::<64>();
        agrees_with_single_hashes::<128>();
        agrees_with_single_hashes::<256>();
        agrees_with_single_hashes::<576>();
    }
}
