use switchyard_protocol::*;
use switchyard_raft::PROTOCOL;

use crate::network::Network;
use crate::world::Packet;

#[test]
fn a_bare_majority_elects_the_preferred_leader_without_waiting() {
    let mut network = Network::new(PROTOCOL, 5);
    network.world.standings[..3].copy_from_slice(&[Fitness::Unfit, Fitness::Unfit, Fitness::Doubtful]);
    network.cut_off(&[0, 1]);
    network.suspect(0, 2..5);
    assert_eq!(network.proposers(), [3]);
}

#[test]
fn a_far_leader_gives_way_to_a_central_one() {
    let mut network = Network::new(PROTOCOL, 5);
    network.world.round_trip_ms = Box::new(|one, other| Some(if one.min(other) < 2 { 80 } else { 2 }));
    network.run(10_000);
    assert_eq!(network.proposers(), [2]);
}

#[test]
fn a_wait_for_seals_adds_no_more_than_a_pipeline_of_entries() {
    let mut network = Network::new(PROTOCOL, 3);
    network.lose(Packet::is_seal);
    network.submit(1);
    network.run(1_000_000);
    assert!(network.status(0).round.0 > 2 * PIPELINE_DEPTH_MAX);
    assert_eq!(network.world.proposals.len() as u64, PIPELINE_DEPTH_MAX);
    network.heal();
    network.run(10_000);
    assert!(network.certified().iter().all(|count| *count >= PIPELINE_DEPTH_MAX));
}

#[test]
fn nobody_waits_for_a_candidate_that_failed_along_with_the_leader() {
    let mut network = Network::new(PROTOCOL, 5);
    network.cut_off(&[0, 1]);
    network.suspect(0, 2..5);
    network.world.standings[1] = Fitness::Unfit;
    network.suspect(0, 2..5);
    assert_eq!(network.proposers(), [2]);
}

#[test]
fn one_suspicious_follower_cannot_disturb_a_leader() {
    let mut network = Network::new(PROTOCOL, 5);
    for _ in 0..100 {
        network.suspect(0, [1]);
        network.run(50);
    }
    network.submit(1);
    assert_eq!((network.status(1).round, network.proposers()), (Round(0), vec![0]));
}

#[test]
fn nothing_is_sealed_before_it_is_committed() {
    let mut network = Network::new(PROTOCOL, 5);
    network.cut_off(&[0, 1]);
    network.submit(1);
    assert!(network.sent.iter().any(Packet::is_vote));
    assert!(!network.sent.iter().any(Packet::is_seal));
}

#[test]
fn a_leader_left_with_a_minority_steps_down_and_its_entries_are_replaced() {
    let mut network = Network::new(PROTOCOL, 5);
    network.cut_off(&[0, 1]);
    network.submit(3);
    network.suspect(0, 2..5);
    network.run(1000);
    assert_eq!((network.leader(0), network.leader(1)), (None, None));

    network.heal();
    network.run(3000);
    network.submit(1);
    assert_eq!(network.certified(), [4; 5]);
    assert!(!network.proposers().contains(&0));
}

#[test]
fn a_candidate_with_a_short_log_fetches_the_committed_entry_before_it_wins() {
    let mut network = Network::new(PROTOCOL, 3);
    network.cut_off(&[1]);
    network.submit(1);
    network.cut_off(&[0]);
    network.suspect(0, [1, 2]);
    network.run(50);
    assert_eq!(network.proposers(), [0, 1]);
}

#[test]
fn a_restarted_leader_must_be_elected_again() {
    let mut network = Network::new(PROTOCOL, 3);
    network.submit(1);
    network.restart(0);
    network.run(50);
    network.submit(1);
    let terms: Vec<_> = network.chain().iter().map(|entry| entry.round.0).collect();
    assert_eq!(terms, [0, 1, 1]);
}

#[test]
fn a_restart_gives_no_second_vote_in_a_term() {
    let mut network = Network::new(PROTOCOL, 3);
    network.world.standings[0] = Fitness::Unfit;
    network.lose(|packet| packet.is_proposal() || packet.from == 0 || packet.to == 0);
    network.suspect(0, [2, 1]);
    assert_eq!((network.leader(1), network.status(2).round), (Some(1), Round(1)));

    network.lose(|_| true);
    network.restart(2);
    let told =
        network.sent.iter().filter(|packet| packet.from == 1 && packet.to == 2 && !packet.is_proposal());
    // The last note says that it leads, and the one before asks for the vote.
    let request = told.filter_map(Packet::note).nth_back(1).unwrap().clone();
    let mut answers = |candidate| {
        network.step(2, Event::Note(ValidatorId(candidate), request.clone())).unwrap();
        network.world.in_flight.drain(..).count()
    };
    assert_eq!((answers(0), answers(1)), (0, 1));
}

/// A member that has seen the end of the epoch certified may lie to one that has not.
#[test]
fn a_false_log_of_a_high_term_is_dropped_once_the_certified_chain_has_passed_it() {
    let mut network = Network::new(PROTOCOL, 3);
    network.cut_off(&[2]);
    network.submit(1);
    network.submit(1);
    let [first, second] = &network.chain()[..] else { panic!("{:?}", network.certified()) };
    let rival = Proposal::new(switchyard_types::ProposalContent { round: Round(100), ..(**first).clone() });
    let append = network.sent.iter().find(|packet| packet.is_proposal()).and_then(Packet::note).unwrap();
    let append = Note { proposals: vec![rival.clone()], ..append.clone() };
    network.step(2, Event::Note(rival.proposer, append)).unwrap();
    network.settle();
    assert_eq!(network.status(2).lock, rival.id());
    network.catch_up(2);
    assert_eq!(network.status(2).lock, second.id());
}
