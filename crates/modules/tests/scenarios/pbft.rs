use switchyard_pbft::PROTOCOL;
use switchyard_protocol::*;

use crate::network::Network;
use crate::world::Packet;

#[test]
fn a_dead_leader_is_replaced_by_a_central_one_without_waiting() {
    let mut network = Network::new(PROTOCOL, 7);
    network.world.round_trip_ms = Box::new(|one, other| Some(if one == 2 || other == 2 { 80 } else { 2 }));
    network.run(400);
    network.world.standings[..2].fill(Standing::Unfit);
    network.cut_off(&[0, 1]);
    network.suspect(0, 2..7);
    assert_eq!(network.proposers(), [3]);
}

#[test]
fn leaders_that_took_no_part_in_a_view_change_cost_one_view_together() {
    let mut network = Network::new(PROTOCOL, 13);
    network.cut_off(&[0, 1, 2, 3]);
    network.suspect(0, 8..13);
    network.suspect(1, 8..13);
    assert_eq!(network.proposers(), [4]);
}

#[test]
fn a_new_leader_that_sent_no_complaint_is_not_waited_for() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0, 1]);
    network.suspect(0, 2..7);
    network.run(100);
    assert_eq!(network.proposers(), [2]);
}

#[test]
fn a_validator_that_went_quiet_along_with_the_leader_is_not_tried() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0, 1]);
    network.world.standings[1] = Standing::Doubtful;
    network.suspect(0, 2..7);
    assert_eq!(network.proposers(), [2]);
}

#[test]
fn complaints_bind_nobody_and_lapse() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, [1]);
    network.run(3000);
    network.suspect(0, [2]);
    network.cut_off(&[3]);
    network.submit(1);
    assert_eq!(network.proposers(), [0]);
}

#[test]
fn validators_that_want_different_leaders_agree_on_one() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0]);
    for favourite in 1..7 {
        network.world.standings.fill(Standing::Doubtful);
        network.world.standings[favourite] = Standing::Fit;
        network.suspect(network.leader(favourite).unwrap(), [favourite]);
    }
    network.submit(1);
    assert!((1..7).all(|index| network.leader(index) == network.proposers().pop()));
}

#[test]
fn a_validator_that_left_alone_brings_the_others_even_after_a_restart() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.to != 3);
    network.suspect(0, [2, 3]);
    assert_eq!((network.leader(2), network.leader(3)), (Some(0), Some(1)));
    network.restart(3);
    network.heal();
    network.run(250);
    assert_eq!(network.proposers(), [1]);
}

#[test]
fn a_validator_that_missed_a_view_change_joins_on_a_certificate() {
    let mut network = Network::new(PROTOCOL, 4);
    network.cut_off(&[0]);
    network.suspect(0, 1..4);
    network.catch_up(0);
    network.cut_off(&[3]);
    network.submit(1);
    assert_eq!(network.certified(), [2, 2, 2, 1]);
}

#[test]
fn places_count_for_nothing_while_well_placed_leaders_keep_failing() {
    let mut network = Network::new(PROTOCOL, 7);
    network.world.round_trip_ms = Box::new(|one, other| Some(if one == 2 || other == 2 { 80 } else { 2 }));
    network.run(400);
    network.lose(|packet| packet.is_proposal() && packet.from == 1);
    network.suspect(0, 0..7);
    network.suspect(1, 0..7);
    assert_eq!(network.proposers(), [2]);
    network.run(3000);
    assert_eq!(network.proposers(), [2, 3], "a better place is sought again later");
}

#[test]
fn a_leader_that_has_failed_is_passed_over_when_its_turn_comes_again() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, 0..4);
    network.world.standings[2..].fill(Standing::Doubtful);
    network.suspect(1, 0..4);
    network.suspect(2, 0..4);
    assert_eq!(network.proposers(), [1, 2, 3]);
}

#[test]
fn every_validator_gets_a_turn_when_the_good_ones_fail() {
    let mut network = Network::new(PROTOCOL, 4);
    network.world.standings[3] = Standing::Unfit;
    network.lose(|packet| packet.is_proposal() && packet.from != 3);
    network.suspect(0, 1..4);
    network.run(30_000);
    assert_eq!(network.proposers().pop(), Some(3));
}

/// Proposal 1 is prepared but not certified, and validator 1's notes for view 1 reach nobody.
fn network_in_a_view_change() -> Network {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(Packet::is_seal);
    network.submit(1);
    network.lose(|packet| packet.from == 1);
    network.suspect(0, [2, 3]);
    network
}

fn sent_note(network: &Network, from: usize, votes: usize) -> Note {
    let notes = network.sent.iter().filter(|packet| packet.from == from).filter_map(Packet::note);
    notes.into_iter().find(|note| note.votes.len() == votes && note.quorums.len() == 1).unwrap().clone()
}

#[test]
fn a_new_view_must_prove_its_start() {
    let mut network = network_in_a_view_change();
    let genuine = sent_note(&network, 1, 3);
    let without_lock = Note { quorums: vec![], ..genuine.clone() };
    let too_few = Note { votes: genuine.votes[..2].to_vec(), ..genuine.clone() };
    let one_signer = Note { votes: vec![genuine.votes[0].clone(); 3], ..genuine.clone() };
    for forged in [without_lock, too_few, one_signer] {
        assert!(network.step(2, Event::Note(ValidatorId(1), forged)).is_err());
    }
    assert!(network.step(2, Event::Note(ValidatorId(3), genuine.clone())).is_err());
    assert_eq!(network.step(2, Event::Note(ValidatorId(1), genuine)), Ok(()));
}

#[test]
fn a_claim_without_its_quorum_is_refused() {
    let mut network = network_in_a_view_change();
    let unproved = Note { quorums: vec![], ..sent_note(&network, 2, 1) };
    assert!(network.step(1, Event::Note(ValidatorId(2), unproved)).is_err());
}
