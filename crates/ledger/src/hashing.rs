//! Hashes many short inputs of one length at once, one to each SIMD lane.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use switchyard_crypto::HashDomain;

// The flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

const GROUP_INPUTS: usize = 64;

/// Calls `emit(i, domain.hash(input(i)))` for each `i` below `count`, in order.
pub fn hash_each<'a, const BYTES: usize>(
    domain: &HashDomain,
    count: usize,
    input: impl Fn(usize) -> &'a [u8; BYTES],
    mut emit: impl FnMut(usize, [u8; 32]),
) {
    const { assert!(BYTES.is_multiple_of(blake3::BLOCK_LEN) && BYTES <= blake3::CHUNK_LEN) };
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
            CHUNK_END | ROOT,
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
    fn many_at_once_equal_one_at_a_time() {
        agrees_with_single_hashes::<64>();
        agrees_with_single_hashes::<128>();
        agrees_with_single_hashes::<256>();
        agrees_with_single_hashes::<576>();
    }
}
