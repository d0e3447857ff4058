//! Frames and their contents, tried on the stored sample and on mutations of it.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::encode;

use crate::format::Item;
use crate::frame::{Frame, Place, Witness};
use crate::salvage::Contents;
use crate::segments::segment_name;
use crate::{Disk, MemoryDisk, Preamble};

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../settlement/replica/tests/samples/1/data");
const START: Place = Place { segment: 3, offset: 0 };

fn sample_payloads() -> Vec<Vec<u8>> {
    let mut payloads = Vec::new();
    for segment in 1..=10 {
        let bytes = std::fs::read(format!("{SAMPLE}/{segment:010}.log")).unwrap();
        let mut place = Place { segment, offset: Preamble::BYTES as u32 };
        while let Some(frame) = Frame::read(&bytes[place.offset as usize..], place) {
            payloads.push(frame.payload.to_vec());
            place = frame.span.end();
        }
    }
    payloads
}

fn frame(witness: Witness) -> Vec<u8> {
    let mut bytes = Vec::new();
    Frame::write(&mut bytes, START, witness, |payload| payload.extend(b"payload"));
    bytes
}

#[test]
fn every_kind_of_item_in_the_sample_encodes_as_it_was_stored() {
    let mut kinds = std::collections::BTreeSet::new();
    for payload in sample_payloads() {
        assert!(payload.starts_with(&encode(&Item::decode(&payload).unwrap())));
        kinds.insert(payload[0]);
    }
    assert_eq!(kinds.len(), 9);
}

#[test]
fn a_mutated_item_is_refused_or_has_that_one_encoding() {
    let (payloads, mut random) = (sample_payloads(), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..200_000 {
        let mut payload = payloads[random.random_range(..payloads.len())].clone();
        let at = random.random_range(..payload.len());
        match random.random_range(0..4) {
            0 => payload.truncate(at),
            1 => payload.insert(at, random.random()),
            2 => payload[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
            _ => payload[at] = random.random(),
        }
        assert!(Item::decode(&payload).is_none_or(|item| payload.starts_with(&encode(&item))));
    }
}

#[test]
fn a_frame_is_sound_only_whole_unchanged_and_in_its_place() {
    let bytes = frame(Witness { token: 7, synced: Place::default() });
    assert_eq!(Frame::read(&bytes, START).unwrap().payload, b"payload");
    assert!(Frame::read(&bytes, START.plus(1)).is_none());
    assert!(Frame::read(&bytes, Place { segment: 4, ..START }).is_none());
    for bit in 0..bytes.len() * 8 {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(Frame::read(&changed, START).is_none() && Frame::read(&bytes[..bit / 8], START).is_none());
    }
}

#[test]
fn a_frame_without_the_token_is_no_witness_of_damage() {
    let (disk, mut bytes) = (MemoryDisk::new(), vec![1; 100]);
    Frame::write(&mut bytes, START.plus(100), Witness { token: 7, synced: START.plus(100) }, |_| {});
    disk.create(&segment_name(START.segment)).unwrap().write(0, &bytes).unwrap();
    let contents = Contents::read(&disk, START.segment).unwrap();
    assert_eq!([7, 8].map(|token| contents.frames(&[token]).count()), [1, 0]);
}
