use std::time::Duration;

use switchyard_pbft::PROTOCOL;
use switchyard_protocol::*;
use switchyard_types::limits::PROPOSAL_BATCHES_MAX;
use switchyard_types::{Batch, BatchRef, ProposalContent, Timestamp};

use crate::network::Network;
use crate::world::Packet;

#[test]
fn a_dead_leader_is_replaced_by_a_central_one_without_waiting() {
    let mut network = Network::new(PROTOCOL, 7);
    network.world.round_trip_ms = Box::new(|one, other| Some(if one == 2 || other == 2 { 80 } else { 2 }));
    network.run(400);
    network.world.standings[..2].fill(Fitness::Unfit);
    network.cut_off(&[0, 1]);
    network.suspect(0, 2..7);
    assert_eq!(network.proposers(), [3]);
}

#[test]
fn leaders_that_took_no_part_in_a_view_change_cost_one_view_together() {
    let mut network = Network::new(PROTOCOL, 13);
    network.cut_off(&[0, 1, 2, 3]);
    network.suspect(0, 6..13);
    network.suspect(1, 6..13);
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
    network.world.standings[1] = Fitness::Doubtful;
    network.suspect(0, 2..7);
    assert_eq!(network.proposers(), [2]);
}

#[test]
fn a_view_ends_on_the_complaint_that_makes_a_majority_and_no_sooner() {
    for (size, majority) in [(1, 1), (2, 2), (3, 2), (4, 3), (5, 3), (6, 4), (7, 4), (10, 6), (13, 7)] {
        let mut network = Network::new(PROTOCOL, size);
        let left = |network: &Network| (0..size).filter(|&its| network.status(its).round > Round(0)).count();
        network.suspect(0, size - majority + 1..size);
        assert_eq!(left(&network), 0, "of {size}");
        network.suspect(0, [size - majority]);
        assert_eq!(left(&network), size);
    }
}

#[test]
fn a_dead_leader_is_replaced_while_as_many_are_dead_as_may_be() {
    for size in 4..=13 {
        let mut network = Network::new(PROTOCOL, size);
        let dead = Committee::new(size).liars_max();
        network.cut_off(&(0..dead).collect::<Vec<_>>());
        network.world.standings[..dead].fill(Fitness::Unfit);
        network.suspect(0, dead..size);
        assert_eq!(network.proposers(), [dead], "of {size}");
    }
}

#[test]
fn complaints_bind_nobody_and_lapse() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, [1, 3]);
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
        network.world.standings.fill(Fitness::Doubtful);
        network.world.standings[favourite] = Fitness::Fit;
        network.suspect(network.leader(favourite).unwrap(), [favourite]);
    }
    network.submit(1);
    assert!((1..7).all(|index| network.leader(index) == network.proposers().pop()));
}

fn network_that_validator_3_left_alone() -> Network {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.to != 3);
    network.suspect(0, 1..4);
    assert_eq!([0, 1, 2, 3].map(|index| network.leader(index).unwrap()), [0, 0, 0, 1]);
    network
}

#[test]
fn a_validator_that_left_alone_brings_the_others_even_after_a_restart() {
    let mut network = network_that_validator_3_left_alone();
    network.restart(3);
    network.heal();
    network.run(250);
    assert_eq!(network.proposers(), [1]);
}

/// Release 0.4.0 saved f + 1 complaints. The network fails the test if a validator blames another.
#[test]
fn a_short_saved_summons_convicts_nobody_and_its_holder_votes_once_it_is_needed() {
    let mut network = network_that_validator_3_left_alone();
    network.restart_with_votes(3, 2);
    network.heal();
    network.run(3000);
    assert_eq!([0, 1, 2, 3].map(|index| network.leader(index).unwrap()), [0, 0, 0, 1]);
    network.cut_off(&[2]);
    network.submit(1);
    network.run(3000);
    assert!([0, 1, 3].iter().all(|&index| network.certified()[index] > 0), "{:?}", network.certified());
}

#[test]
fn a_summons_must_hold_the_complaints_of_a_majority() {
    let mut network = network_that_validator_3_left_alone();
    network.run(250);
    let mut notes = network.sent.iter().filter_map(Packet::note);
    let genuine = notes.find(|note| note.votes.len() == 3).unwrap().clone();
    for signers in [&[0, 1][..], &[0, 1, 1]] {
        let votes = signers.iter().map(|&place| genuine.votes[place].clone()).collect();
        assert!(network.step(0, Event::Note(ValidatorId(3), Note { votes, ..genuine.clone() })).is_err());
    }
    assert_eq!(network.step(0, Event::Note(ValidatorId(3), genuine)), Ok(()));
    assert_eq!(network.leader(0), Some(1));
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
    network.submit(1);
    assert_eq!(network.proposers(), [2, 2, 3], "a better place is sought again later, by a transferee");
}

#[test]
fn a_leader_that_has_failed_is_passed_over_when_its_turn_comes_again() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, 0..4);
    network.world.standings[2..].fill(Fitness::Doubtful);
    network.suspect(1, 0..4);
    network.suspect(2, 0..4);
    assert_eq!(network.proposers(), [1, 2, 3]);
}

#[test]
fn every_validator_gets_a_turn_when_the_good_ones_fail() {
    let mut network = Network::new(PROTOCOL, 4);
    network.world.standings[3] = Fitness::Unfit;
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
    network.suspect(0, [0, 2, 3]);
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

/// Only the last validators hold proposal 1's prepare quorum. Of those that send a quorum at once, the `lost` go unheard.
fn large_view_change(lost: fn(&Packet) -> bool) -> Network {
    let mut network = Network::new(PROTOCOL, 257);
    network.lose(|packet| packet.is_seal() || packet.is_vote() && packet.to < 100);
    network.submit(1);
    network.lose(lost);
    network.suspect(0, 0..257);
    network
}

fn is_proved_claim(packet: &Packet) -> bool {
    packet.note().is_some_and(|note| note.votes.len() == 1 && note.quorums.len() == 1)
}

#[test]
fn in_a_large_network_few_claims_bring_their_quorum_and_the_lock_is_kept() {
    let network = large_view_change(|_| false);
    assert_eq!(network.proposers(), [0, 1]);
    assert_eq!(network.sent.iter().filter(|packet| is_proved_claim(packet)).count(), 10);
}

#[test]
fn no_view_starts_from_a_bare_claim_and_repeats_bring_the_quorum() {
    let mut network = large_view_change(is_proved_claim);
    assert_eq!(network.proposers(), []);
    network.heal();
    network.sent.clear();
    network.run(250);
    assert_eq!(network.proposers(), [0, 1]);
    assert!(network.sent.iter().filter(|packet| is_proved_claim(packet)).count() <= 10);
}

#[test]
fn a_large_network_goes_straight_to_the_view_that_most_want() {
    let mut network = Network::new(PROTOCOL, 257);
    network.suspect(0, 0..20);
    network.world.standings[1] = Fitness::Doubtful;
    network.suspect(0, 20..257);
    assert_eq!(network.proposers(), [2]);
}

/// Validator 255 alone holds the highest lock, and as many are silent as may be, so no view starts without its claim.
#[test]
fn a_turn_of_the_backstop_does_not_wait_for_the_quorum_of_a_bare_claim() {
    let mut network = Network::new(PROTOCOL, 257);
    network.lose(|packet| packet.is_seal() || packet.is_vote() && packet.to != 255);
    network.submit(1);
    network.cut_off(&(0..85).collect::<Vec<_>>());
    network.world.overdue = Some(Duration::from_secs(1));
    network.submit(1);
    assert_eq!(network.proposers(), [0, 98]);
}

#[test]
fn complaints_of_a_silent_leader_are_seconded_once_they_outnumber_the_liars() {
    for (fitness, complainers, leader) in
        [(Fitness::Unfit, 2, 0), (Fitness::Unfit, 3, 1), (Fitness::Fit, 3, 0)]
    {
        let mut network = Network::new(PROTOCOL, 7);
        network.world.standings[0] = fitness;
        network.suspect(0, 7 - complainers..7);
        assert_eq!(network.leader(2), Some(leader), "{complainers} complain, and it is {fitness:?}");
    }
}

#[test]
fn complaints_of_the_last_leader_do_not_top_up_those_of_its_successor() {
    let mut network = Network::new(PROTOCOL, 7);
    network.world.standings[1] = Fitness::Doubtful;
    network.suspect(0, [5, 6]);
    network.world.standings[1] = Fitness::Fit;
    network.suspect(0, [3, 4]);
    network.suspect(1, [3, 4]);
    assert_eq!((network.proposers(), network.leader(0)), (vec![1], Some(1)));
}

#[test]
fn validators_that_only_follow_still_lead_on_to_the_leader_of_their_choice() {
    let mut network = Network::new(PROTOCOL, 7);
    network.suspect(0, [5, 6]);
    network.world.standings[1] = Fitness::Doubtful;
    network.suspect(0, [3, 4]);
    assert_eq!((network.leader(0), network.proposers().pop()), (Some(2), Some(2)));
}

#[test]
fn after_a_view_that_failed_a_doubt_passes_nobody_over() {
    let mut network = Network::new(PROTOCOL, 7);
    network.lose(|packet| packet.is_proposal() && packet.from == 1);
    network.suspect(0, 0..7);
    network.world.standings[2] = Fitness::Doubtful;
    network.suspect(1, 0..7);
    assert_eq!(network.proposers(), [2]);
}

/// Validator 3 alone has left for the view of validator 1, which offers it a proposal for each that the others certify.
#[test]
fn offers_do_not_pile_up_in_a_validator_that_waits_for_a_view_while_the_last_goes_on() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.to != 3);
    network.suspect(0, 1..4);
    network.cut_off(&[3]);
    network.run(3000);
    assert_eq!([0, 1, 2, 3].map(|index| network.leader(index).unwrap()), [0, 0, 0, 1]);
    let (round, proposer) = (network.status(3).round, ValidatorId(1));
    let named = BatchRef { id: Batch::new(vec![0].into()).unwrap().id(), source: proposer };
    let (batches, mut kept_bytes) = (vec![named; PROPOSAL_BATCHES_MAX], 0);
    for certified in 1..=2 * CHAIN_DEPTH_MAX {
        network.submit(1);
        let weighed = allocation_counter::measure(|| {
            network.catch_up(3);
            let (parent, sequence, time) = (Digest::ZERO, Sequence(certified + 1), Timestamp(0));
            let (memo, batches) = (Vec::new(), batches.clone());
            let offer =
                Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
            let note = Note { proposals: vec![offer], ..Note::of(&0u8) };
            network.step(3, Event::Note(proposer, note)).unwrap();
        });
        kept_bytes += weighed.bytes_current;
    }
    assert_eq!(network.certified(), [2 * CHAIN_DEPTH_MAX; 4]);
    assert!(
        kept_bytes <= CHAIN_DEPTH_MAX as i64 * size_of_val(&batches[..]) as i64,
        "it keeps {kept_bytes} bytes"
    );
}
