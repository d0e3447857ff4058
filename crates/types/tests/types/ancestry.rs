use switchyard_types::*;

use crate::network::*;

/// Headers from the upgrade's, at `first`, on.
fn chain(first: u64, length: usize) -> Vec<Header> {
    let upgrade = Header { height: Height(first), ..Network::new(1, FaultModel::Crash).first_header(None) };
    let mut peaks = Peaks::default();
    let child = |last: &Header| {
        let (height, parent) = (last.height.next(), last.hash());
        Some(Header { height, parent, extensions: peaks.add_parent(height, parent), ..last.clone() })
    };
    std::iter::successors(Some(upgrade), child).take(length).collect()
}

/// Reads only the headers between the two, as a validator must that has pruned all before.
fn prove(chain: &[Header], block: usize, anchor: usize) -> Option<Vec<Digest>> {
    let read =
        |height| chain[block + 1..anchor].iter().find(|its| its.height == height).cloned().ok_or(height);
    chain[anchor].ancestry_of(chain[block].height, read).unwrap()
}

#[test]
fn every_header_proves_every_earlier_one_since_the_upgrade_and_no_other() {
    for first in [0, 1, 13, 64, (1 << 35) - 20] {
        let chain = chain(first, 70);
        for (anchor, later) in chain.iter().enumerate() {
            for (block, header) in chain[..anchor].iter().enumerate() {
                let ancestry = prove(&chain, block, anchor).unwrap();
                assert!(later.descends_from(header, &ancestry), "{first}: {block} under {anchor}");
                assert!(!later.descends_from(&Header { entries: 1, ..header.clone() }, &ancestry));
                assert!(!header.descends_from(later, &ancestry) && !later.descends_from(header, &[]));
            }
            assert_eq!(prove(&chain, anchor, anchor), None);
        }
    }
}

#[test]
fn no_byte_of_an_ancestry_can_change() {
    let chain = chain(0, 60);
    let ancestry = prove(&chain, 37, 59).unwrap();
    let longer = [&ancestry[..], &[Digest::ZERO]].concat();
    for changed in with_one_byte_changed(&ancestry).map(|(_, changed)| changed).chain([longer]) {
        assert!(!chain[59].descends_from(&chain[37], &changed));
    }
}

#[test]
fn a_header_grows_by_74_bytes_on_average() {
    let sizes = Vec::from_iter(chain(0, 1025).iter().map(|header| encode(header).len()));
    assert_eq!(sizes[1..].iter().sum::<usize>().div_ceil(1024) - sizes[0], 74);
}

#[test]
fn a_finality_has_one_encoding_with_a_tie_or_without() {
    let plain = Network::new(4, FaultModel::Byzantine).receipt().finality;
    assert_eq!(encode(&plain), encode(&(&plain.headers, &plain.certificate)));
    assert!(borsh::from_slice::<Finality>(&encode(&(0_u32, &plain.tie, &plain))).is_err());
    let tie = CheckpointTie { starts_in: Some(EpochNumber(2)), ancestry: vec![Digest::ZERO] };
    let tied = Finality { tie, ..plain };
    assert_eq!(borsh::from_slice::<Finality>(&encode(&tied)).unwrap(), tied);
    assert!(with_one_byte_changed(&tied).all(|(_, changed)| changed != tied));
}
