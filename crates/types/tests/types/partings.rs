//! Compares what handoffs show of two chains with their true ancestry, for every pair of short chains.

use switchyard_types::FaultModel::Byzantine;
use switchyard_types::*;

use crate::history::History;

/// Every chain of up to three blocks, each of which pays, ends an epoch, changes a key or the members, or is a recovery's.
fn every_chain() -> Vec<History> {
    let mut chains = vec![History::new(2, Byzantine)];
    for place in 0.. {
        let Some(its) = chains.get(place).filter(|its| its.blocks.len() <= 3).cloned() else { break };
        chains.extend([its.paid(1), its.paid(2), its.changed(|_| ()), its.with_new_keys([0])]);
        chains.extend([its.with_newcomer(), its.recovered(&its.rollback_of(&its))]);
    }
    chains
}

#[test]
fn no_ancestor_is_taken_for_a_stray_and_no_stray_that_has_passed_a_recovery_for_an_ancestor() {
    let chains = every_chain();
    let hashes = Vec::from_iter(chains.iter().map(|its| Vec::from_iter(its.blocks.iter().map(Header::hash))));
    for (own, own_hashes) in chains.iter().zip(&hashes) {
        for (canonical, their_hashes) in chains.iter().zip(&hashes) {
            let shared = own_hashes.iter().zip(their_hashes).take_while(|(a, b)| a == b).count();
            let height = own.tip().height;
            let kept = own.epochs.last_kept_by(&canonical.epochs, height, own_hashes.last().copied());
            if shared == own_hashes.len().min(their_hashes.len()) {
                assert_eq!(kept, None);
                continue;
            }
            assert!(kept.is_none_or(|kept| (shared as u64 - 1..height.0).contains(&kept.0)));
            let is_unshared = |handoff: &&Handoff| handoff.header.height.0 >= shared as u64;
            let has_turned = own.epochs.handoffs().iter().filter(is_unshared).any(Handoff::begins_era);
            let their_turn =
                canonical.epochs.handoffs().iter().filter(is_unshared).find(|its| its.begins_era());
            if their_turn.is_some_and(|turn| has_turned || height.next() >= turn.header.height) {
                assert!(kept.is_some(), "{:?} beside {:?}", own.blocks, canonical.blocks);
            }
        }
    }
}
