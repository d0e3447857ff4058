//! The Reed-Solomon code of a payload's shards.

use reed_solomon_simd::Error;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::Shape;

/// Beyond so many pairs of a point and a lost one, the library's way is quicker.
const PAIRS_MAX: usize = 1 << 18;

/// The library evaluates the polynomial of the lost shards at all 65,536 points of its field, which takes longer than
/// all the rest of decoding a usual payload. This evaluates it only at the shards' own points.
struct Sparing(DefaultEngine);

impl Engine for Sparing {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew_delta: usize) {
        self.0.fft(data, pos, size, used, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew_delta: usize) {
        self.0.ifft(data, pos, size, used, skew_delta);
    }

    fn mul(&self, shard: &mut [[u8; 64]], log_factor: GfElement) {
        self.0.mul(shard, log_factor);
    }

    /// Each of the first `points` becomes the logarithm of the product of its differences from the other lost points.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], points: usize) {
        let (log, lost) =
            (&tables::get_exp_log().log, Vec::from_iter((0..points).filter(|&its| erasures[its] != 0)));
        if points * lost.len() > PAIRS_MAX {
            return DefaultEngine::eval_poly(erasures, points);
        }
        for (point, value) in erasures[..points].iter_mut().enumerate() {
            let factors =
                lost.iter().filter(|&&other| other != point).map(|other| u32::from(log[point ^ other]));
            *value = (factors.sum::<u32>() % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

/// The data of all shards, end to end: the payload's `contents`, and then the parity.
pub fn encode(shape: Shape, mut contents: Vec<u8>) -> Result<Vec<u8>, Error> {
    let Shape { needed, shards, data_bytes, .. } = shape;
    contents.resize(needed * data_bytes, 0);
    let mut encoder = HighRateEncoder::new(needed, shards - needed, data_bytes, DefaultEngine::new(), None)?;
    contents.chunks(data_bytes).try_for_each(|data| encoder.add_original_shard(data))?;
    encoder.encode()?.recovery_iter().for_each(|parity| contents.extend_from_slice(parity));
    Ok(contents)
}

/// The payload's contents, from the `data` of those shards that have come.
pub fn decode<'a>(shape: Shape, data: impl Fn(usize) -> Option<&'a [u8]>) -> Result<Vec<u8>, Error> {
    let Shape { needed, shards, data_bytes, .. } = shape;
    let mut decoder =
        HighRateDecoder::new(needed, shards - needed, data_bytes, Sparing(DefaultEngine::new()), None)?;
    for (index, data) in (0..shards).filter_map(|index| Some((index, data(index)?))) {
        match index.checked_sub(needed) {
            None => decoder.add_original_shard(index, data)?,
            Some(spare) => decoder.add_recovery_shard(spare, data)?,
        }
    }
    let (restored, mut contents) = (decoder.decode()?, Vec::with_capacity(needed * data_bytes));
    for index in 0..needed {
        let data = data(index).or_else(|| restored.restored_original(index));
        contents.extend_from_slice(data.expect("each shard has come or is restored"));
    }
    contents.truncate(shape.payload_bytes);
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;

    use super::*;

    #[test]
    fn any_shards_rebuild_a_payload_if_there_are_enough() {
        let noise = HashDomain::new("noise");
        let lengths = [1, 2, 1_200, 1_300, 3_000, 4_700, 20_001, 130_000, 600_000];
        for (bytes, is_tiered) in lengths.into_iter().flat_map(|bytes| [(bytes, false), (bytes, true)]) {
            let (shape, mut contents) = (Shape::new(bytes, is_tiered).unwrap(), vec![0; bytes]);
            noise.expand(&[], &mut contents);
            let coded = encode(shape, contents.clone()).unwrap();
            for draw in 0..20 {
                let mut order = Vec::from_iter(0..shape.shards);
                order.sort_by_cached_key(|index| noise.hash_value(&(draw, *index)));
                let from_first = |count: usize| {
                    let data = |index| coded.chunks(shape.data_bytes).nth(index);
                    decode(shape, |index| data(index).filter(|_| order[..count].contains(&index)))
                };
                assert!(
                    from_first(shape.needed).unwrap() == contents && from_first(shape.needed - 1).is_err()
                );
            }
        }
    }
}
