use switchyard_modules::all;
use switchyard_protocol::*;

use crate::network::Network;
use crate::world::Packet;

#[test]
fn work_is_certified_and_then_all_is_quiet() {
    for protocol in all() {
        for size in [1, 2, 3, 4, 7] {
            let mut network = Network::new(protocol, size);
            network.submit(5);
            assert_eq!(network.certified(), vec![5; size], "{}", protocol.name);
            assert!((0..size).all(|index| network.status(index).timer.is_none()), "{}", protocol.name);
        }
    }
}

#[test]
fn a_lost_proposal_is_sent_again() {
    for protocol in all() {
        let mut network = Network::new(protocol, 4);
        network.lose(Packet::is_proposal);
        network.submit(1);
        network.heal();
        network.run(250);
        assert_eq!(network.proposers(), [0], "{}", protocol.name);
    }
}

#[test]
fn a_proposal_that_arrives_too_late_for_a_vote_is_settled_by_another() {
    for protocol in all().into_iter().filter(|protocol| protocol.model == FaultModel::Byzantine) {
        let mut network = Network::new(protocol, 4);
        network.lose(Packet::is_proposal);
        network.submit(1);
        network.world.stale = network.world.proposals.keys().copied().collect();
        network.heal();
        network.run(2000);
        assert_eq!(network.proposers(), [1], "{}", protocol.name);
    }
}

#[test]
fn what_one_validator_saw_certified_survives_a_restart_of_all_the_others() {
    for protocol in all() {
        let mut network = Network::new(protocol, 4);
        network.lose(|packet| packet.is_seal() && packet.to != 0);
        network.submit(1);
        assert_eq!(network.certified(), [1, 0, 0, 0]);
        let first = network.chain().remove(0);

        network.lose(|packet| packet.is_seal() || packet.from == 0 || packet.to == 0);
        (1..4).for_each(|index| network.restart(index));
        network.cut_off(&[0]);
        network.run(5000);
        assert!(network.certified()[1..].iter().all(|count| *count > 1), "{}", protocol.name);
        assert_eq!(network.chain()[0], first);
    }
}

/// What complaints or timeouts for a later round add up to.
fn quorum_of_the_wrong_kind(network: &Network, protocol: Protocol) -> Verified<Quorum> {
    let kind = (1..KINDS_MAX).find(|kind| !protocol.votes.contains(kind)).unwrap();
    network.world.quorum_for(Place { round: Round(9), sequence: Sequence(9), id: Digest::ZERO }.vote(kind))
}

#[test]
fn a_quorum_of_the_wrong_kind_is_never_taken() {
    for protocol in all() {
        let mut network = Network::new(protocol, 4);
        network.submit(1);
        let (quorum, before) = (quorum_of_the_wrong_kind(&network, protocol), network.status(1));
        let genuine = network.sent.iter().find(|packet| packet.is_proposal()).and_then(Packet::note).unwrap();
        let note = Note { quorums: vec![quorum.clone()], ..genuine.clone() };
        assert!(network.step(1, Event::Note(ValidatorId(0), note)).is_err(), "{}", protocol.name);
        network.step(1, Event::Quorum(quorum)).unwrap();
        assert_eq!(network.status(1), before, "{}", protocol.name);
    }
}

#[test]
fn a_saved_lock_of_the_wrong_kind_is_dropped() {
    for protocol in all() {
        let mut network = Network::new(protocol, 4);
        network.submit(1);
        let quorum = quorum_of_the_wrong_kind(&network, protocol);
        (0..4).for_each(|index| network.restart_with(index, quorum.clone()));
        network.submit(2);
        network.run(5000);
        assert!(network.certified().iter().all(|count| *count >= 3), "{}", protocol.name);
        assert!(network.status(1).round < Round(9), "{}", protocol.name);
    }
}

#[test]
fn a_note_that_cannot_be_read_is_blamed() {
    for protocol in all() {
        let mut network = Network::new(protocol, 4);
        for body in [vec![], vec![0], vec![200; 9]] {
            let note = Note { body, ..Note::default() };
            assert_eq!(network.step(1, Event::Note(ValidatorId(0), note)), Err(Misbehaviour::Malformed));
        }
    }
}

#[test]
fn a_full_pipeline_is_voted_for_again_and_grows_no_longer() {
    for protocol in all().into_iter().filter(|protocol| protocol.model == FaultModel::Byzantine) {
        let mut network = Network::new(protocol, 4);
        network.lose(Packet::is_seal);
        network.submit(PIPELINE_DEPTH_MAX);
        network.run(10_000);
        (0..4).for_each(|index| network.restart(index));
        network.run(10_000);
        assert_eq!(network.world.proposals.len() as u64, PIPELINE_DEPTH_MAX, "{}", protocol.name);
        network.heal();
        network.run(10_000);
        assert_eq!(network.certified(), [PIPELINE_DEPTH_MAX + 1; 4], "{}", protocol.name);
        assert!((0..4).all(|index| network.status(index).timer.is_none()), "{}", protocol.name);
    }
}
