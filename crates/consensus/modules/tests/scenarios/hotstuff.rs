use switchyard_hotstuff::PROTOCOL;
use switchyard_protocol::*;
use switchyard_types::ProposalContent;

use crate::network::Network;
use crate::world::Packet;

fn rounds(network: &Network) -> Vec<u64> {
    network.chain().iter().map(|proposal| proposal.round.0).collect()
}

/// Has the validators `by` suspect validator 0 while they find `unfit` so.
fn suspect_first(network: &mut Network, unfit: &[usize], by: &[usize]) {
    unfit.iter().for_each(|index| network.world.standings[*index] = Fitness::Unfit);
    network.suspect(0, by.iter().copied());
    network.world.standings.fill(Fitness::Fit);
}

#[test]
fn every_round_has_a_new_leader() {
    let mut network = Network::new(PROTOCOL, 7);
    network.submit(8);
    assert_eq!(network.proposers(), [0, 1, 2, 3, 4, 5, 6, 0]);
}

#[test]
fn a_silent_leader_costs_one_round_and_then_sits_out() {
    let mut network = Network::new(PROTOCOL, 4);
    network.cut_off(&[2]);
    network.submit(8);
    network.run(500);
    assert_eq!(network.proposers(), [0, 1, 1, 3, 0, 1, 3, 0]);
    assert_eq!(rounds(&network), [1, 2, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn a_proven_leader_comes_between_two_silent_ones() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[2, 3]);
    network.submit(5);
    network.run(1000);
    assert_eq!(network.proposers(), [0, 1, 1, 1, 4]);
    assert_eq!(rounds(&network), [1, 2, 4, 6, 7]);
}

#[test]
fn a_leader_that_trips_each_successor_does_not_lead_for_ever() {
    let mut network = Network::new(PROTOCOL, 7);
    network.submit(1);
    while network.proposers().iter().all(|proposer| *proposer == 0) {
        assert!(network.proposers().len() <= 7);
        let successor = network.leader(0).unwrap();
        network.lose(move |packet| packet.from == successor && packet.is_proposal());
        network.submit(1);
        network.run(1000);
    }
}

#[test]
fn one_failed_round_benches_all_who_are_found_unfit() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0, 3]);
    suspect_first(&mut network, &[0, 3], &[1, 2, 4, 5, 6]);
    network.submit(5);
    assert_eq!(network.proposers(), [1, 2, 4, 5, 6, 1]);
    assert_eq!(rounds(&network), [2, 3, 4, 5, 6, 7]);
}

#[test]
fn one_timeout_passes_over_unfit_leaders_in_a_row() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0, 1]);
    suspect_first(&mut network, &[0, 1], &[2, 3, 4, 5, 6]);
    assert_eq!(network.proposers(), [2]);
    assert_eq!(rounds(&network), [3]);
}

#[test]
fn as_many_as_can_lie_neither_bench_nor_pass_over_a_leader() {
    let mut network = Network::new(PROTOCOL, 7);
    network.lose(|packet| packet.from == 0 && packet.is_proposal());
    suspect_first(&mut network, &[0, 1, 3], &[4, 5]);
    suspect_first(&mut network, &[], &[1, 2, 3, 6]);
    network.submit(2);
    assert_eq!(network.proposers(), [1, 2, 3]);
}

#[test]
fn a_needed_validator_that_passed_over_fit_leaders_is_waited_for() {
    let mut network = Network::new(PROTOCOL, 7);
    network.cut_off(&[0, 6]);
    suspect_first(&mut network, &[0, 1, 2], &[5]);
    suspect_first(&mut network, &[0, 6], &[1, 2, 3, 4]);
    network.run(2000);
    assert_eq!(network.proposers(), [3]);
    assert_eq!(rounds(&network), [4]);
}

#[test]
fn leaders_that_are_absent_from_a_failed_round_cost_one_short_round_together() {
    let mut network = Network::new(PROTOCOL, 13);
    network.cut_off(&[0, 1, 5, 6]);
    network.submit(13);
    network.run(400);
    assert_eq!(network.proposers().len(), 13);
}

#[test]
fn an_unfit_leader_that_is_prompt_keeps_its_turn() {
    let mut network = Network::new(PROTOCOL, 4);
    network.world.standings[2] = Fitness::Unfit;
    network.submit(4);
    network.run(500);
    assert_eq!(rounds(&network), [1, 2, 3, 4]);
}

#[test]
fn a_leader_that_was_late_is_not_waited_for_again() {
    let mut network = Network::new(PROTOCOL, 4);
    // With a vote to spare, it would not be waited for the first time either.
    network.world.standings[3] = Fitness::Unfit;
    network.lose(|packet| packet.from == 1 && packet.is_proposal());
    network.submit(6);
    network.run(200);
    network.deliver_lost(Packet::is_proposal);
    assert_eq!(rounds(&network), [1, 2, 3, 4, 5]);
    network.run(100);
    assert_eq!(rounds(&network), [1, 2, 3, 4, 5, 7]);
}

#[test]
fn a_row_of_leaders_that_do_all_but_propose_is_broken_by_a_proven_one() {
    let mut network = Network::new(PROTOCOL, 13);
    network.submit(4);
    network.lose(|packet| [4, 5, 6, 7].contains(&packet.from) && packet.is_proposal());
    network.submit(1);
    network.run(700);
    assert_eq!(network.proposers(), [0, 1, 2, 3, 3]);
}

#[test]
fn leaders_that_do_all_but_propose_cost_a_short_round_each_after_the_first() {
    let mut network = Network::new(PROTOCOL, 13);
    network.submit(4);
    network.lose(|packet| [4, 3, 5].contains(&packet.from) && packet.is_proposal());
    network.submit(1);
    network.run(500);
    assert_eq!(rounds(&network), [1, 2, 3, 4, 8]);
}

#[test]
fn a_leader_that_looked_healthy_until_its_turn_costs_only_a_short_round() {
    let mut network = Network::new(PROTOCOL, 7);
    network.lose(|packet| packet.from == 2 && packet.is_proposal());
    network.submit(3);
    network.run(100);
    assert_eq!(rounds(&network), [1, 2, 4]);
}

#[test]
fn a_late_leader_gets_its_whole_time_if_every_fit_validator_is_needed() {
    let mut network = Network::new(PROTOCOL, 7);
    network.world.standings[5..].fill(Fitness::Unfit);
    network.lose(|packet| packet.from == 2 && packet.is_proposal());
    network.submit(3);
    network.run(150);
    network.deliver_lost(Packet::is_proposal);
    assert_eq!(rounds(&network), [1, 2, 3]);
}

#[test]
fn after_a_failed_round_a_late_leader_gets_its_whole_time_if_every_vote_is_needed() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.from == 0 || packet.is_proposal());
    network.submit(1);
    network.suspect(0, 1..4);
    network.run(200);
    assert_eq!(network.status(1).round, Round(2));
}

#[test]
fn an_idle_network_passes_over_one_suspect_and_then_rests_until_there_is_work() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, 0..4);
    network.suspect(2, 0..4);
    assert_eq!(rounds(&network), [2]);
    network.cut_off(&[2]);
    network.submit(1);
    network.suspect(2, 0..4);
    assert_eq!(rounds(&network), [2, 4]);
}

#[test]
fn a_remote_leader_steps_aside_and_is_tried_again_later() {
    let mut network = Network::new(PROTOCOL, 4);
    network.world.round_trip_ms = Box::new(|one, other| Some(if one == 1 || other == 1 { 80 } else { 2 }));
    network.run(400);
    network.submit(300);
    assert_eq!(network.proposers().iter().filter(|proposer| **proposer == 1).count(), 2);
}

#[test]
fn a_lone_timeout_on_an_idle_network_is_answered_with_one_empty_round() {
    let mut network = Network::new(PROTOCOL, 4);
    network.suspect(0, [3]);
    network.run(1000);
    assert_eq!(network.certified(), [1; 4]);
    assert!((0..4).all(|index| network.status(index).timer.is_none()));
}

#[test]
fn a_validator_that_timed_out_does_not_seal_that_round_even_after_a_restart() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.from == 3);
    network.suspect(0, [3]);
    network.restart(3);
    network.submit(1);
    assert_eq!(network.certified(), [1; 4]);
    assert!(network.sent.iter().all(|packet| packet.from != 3 || packet.note().is_some()));
}

#[test]
fn a_two_chain_is_sealed_by_validators_that_timed_out_in_both_rounds() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| !packet.is_proposal());
    network.submit(2);
    for certified in [0, 1] {
        network.run(5000);
        network.deliver_lost(Packet::is_vote);
        network.deliver_lost(Packet::is_seal);
        assert_eq!(network.certified(), [certified; 4]);
    }
}

#[test]
fn a_leader_cannot_bench_another_or_take_its_turn() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(Packet::is_proposal);
    network.submit(1);
    let genuine = network.sent.iter().find_map(Packet::note).unwrap().clone();
    let content = ProposalContent::clone(&genuine.proposals[0]);
    // The memo ends with an empty bench, and no offer to sit on it.
    let bench = encode(&(vec![(ValidatorId(2), 1u8)], None::<u16>));
    let benching = ProposalContent { memo: [&content.memo[..2], &bench].concat(), ..content.clone() };
    let usurping = ProposalContent { proposer: ValidatorId(2), ..content };
    for forged in [benching, usurping].map(Proposal::new) {
        let event = Event::Note(forged.proposer, Note { proposals: vec![forged], ..genuine.clone() });
        network.step(3, event).unwrap();
        network.settle();
    }
    assert!(network.sent.iter().all(|packet| packet.from != 3));
}

#[test]
fn a_proposal_after_a_failed_round_must_prove_its_parent() {
    let mut network = Network::new(PROTOCOL, 4);
    network.lose(|packet| packet.is_seal() || (packet.is_proposal() && packet.from != 0));
    network.submit(1);
    network.run(400);
    let genuine =
        network.sent.iter().filter_map(Packet::note).find(|note| note.votes.len() == 3).unwrap().clone();
    let leader = genuine.proposals[0].proposer;
    let without_timeouts = Note { votes: vec![], ..genuine.clone() };
    let one_signer = Note { votes: vec![genuine.votes[0].clone(); 3], ..genuine.clone() };
    for forged in [without_timeouts, one_signer] {
        assert!(network.step(3, Event::Note(leader, forged)).is_err());
    }

    let content = ProposalContent::clone(&genuine.proposals[0]);
    let rival =
        Proposal::new(ProposalContent { parent: network.world.epoch.id, sequence: Sequence(1), ..content });
    let below_the_claims = Note { proposals: vec![rival.clone()], quorums: vec![], ..genuine };
    network.step(3, Event::Note(leader, below_the_claims)).unwrap();
    assert!(!network.world.cores[3].ready.contains(&rival.id()));
}

#[test]
fn a_repeat_gets_no_vote_while_the_pipeline_has_room() {
    for (depth, votes) in [(PIPELINE_DEPTH_MAX - 1, false), (PIPELINE_DEPTH_MAX, true)] {
        let mut network = Network::new(PROTOCOL, 4);
        network.lose(Packet::is_seal);
        network.submit(depth);
        let Status { lock, round, leader, .. } = network.status(1);
        let quorum = network.world.quorum_for(Place::of(&network.world.proposals[&lock]).vote(1));
        let repeat = Note { quorums: vec![quorum], ..Note::of(&(3u8, round)) };
        for sender in (0..4).map(ValidatorId) {
            network.step(1, Event::Note(sender, repeat.clone())).unwrap();
            let has_voted = network.world.in_flight.drain(..).any(|packet| packet.is_vote());
            assert_eq!(has_voted, votes && Some(sender) == leader, "{depth} {sender}");
        }
    }
}
