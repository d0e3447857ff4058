//! Paths in a block's tree, at every size up to a few levels.

use switchyard_types::*;

fn trees() -> impl Iterator<Item = (u32, MerkleTree)> {
    (1..=34).map(|leaves| (leaves, MerkleTree::new((0..leaves).map(leaf).collect())))
}

fn leaf(position: u32) -> Digest {
    Digest([position as u8 + 1; 32])
}

#[test]
fn a_path_leads_to_the_root_from_its_own_place_only() {
    for (leaves, tree) in trees() {
        for position in 0..leaves {
            let path = tree.path(position);
            let proves = |place: &u32| {
                MerkleTree::root_from(leaf(position), *place, leaves, &path) == Some(tree.root())
            };
            let places: Vec<_> = (0..2 * leaves).chain([u32::MAX]).filter(proves).collect();
            assert_eq!(places, [position], "{leaves} leaves");
        }
    }
}

#[test]
fn a_path_of_the_wrong_length_leads_nowhere() {
    for (leaves, tree) in trees().skip(1) {
        for position in 0..leaves {
            let path = tree.path(position);
            for wrong in [&path[1..], &[&path[..], &[Digest::ZERO]].concat()] {
                assert_eq!(MerkleTree::root_from(leaf(position), position, leaves, wrong), None);
            }
        }
    }
}

#[test]
fn repeating_the_last_leaf_changes_the_root() {
    for (leaves, tree) in trees() {
        let padded = MerkleTree::new((0..leaves).chain([leaves - 1]).map(leaf).collect());
        assert_ne!(padded.root(), tree.root());
    }
}

#[test]
fn an_empty_block_proves_no_entry() {
    assert_eq!(MerkleTree::new(Vec::new()).root(), Digest::ZERO);
    assert_eq!(MerkleTree::root_from(Digest::ZERO, 0, 0, &[]), None);
}
