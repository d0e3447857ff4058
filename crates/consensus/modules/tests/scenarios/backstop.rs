//! Seven validators, whose turns go to 2, 4, 6, 1 and so on.

use std::time::Duration;

use switchyard_protocol::backstop::{DEMAND, ROUNDS_PER_TURN, holder_of, turn_of};
use switchyard_protocol::*;

use crate::network::Network;
use crate::world::Packet;

const WAIT: Option<Duration> = Some(Duration::from_secs(1));

fn on_byzantine_protocols(scenario: impl Fn(Network)) {
    for protocol in switchyard_modules::all().into_iter().filter(|its| its.model == FaultModel::Byzantine) {
        println!("{}", protocol.name);
        scenario(Network::new(protocol, 7));
    }
}

/// Has work become overdue, while no proposal arrives.
fn stall(network: &mut Network) {
    network.lose(Packet::is_proposal);
    network.world.overdue = WAIT;
    network.submit(1);
}

fn turns(network: &Network) -> Vec<u64> {
    (0..7).map(|index| turn_of(network.status(index).round)).collect()
}

fn has_demands(packet: &Packet) -> bool {
    packet.note().is_some_and(|note| note.votes.iter().any(|vote| vote.statement.slot.kind == DEMAND))
}

#[test]
fn any_run_of_turns_comes_to_each_validator_once() {
    for committee in (1..=256).map(Committee::new) {
        let rounds = (5..).take(committee.size()).map(|turn| Round(turn * ROUNDS_PER_TURN));
        let holders: ValidatorSet = rounds.filter_map(|round| holder_of(committee, round, 1)).collect();
        assert_eq!(holders.len(), committee.size());
    }
}

#[test]
fn each_holder_gets_one_whole_wait_whatever_else_speaks_against_it() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        for (turn, holder) in [(1, 2), (2, 4)] {
            network.suspect(holder, 0..7);
            network.run(950);
            assert_eq!(network.status(0).round, Round(turn * ROUNDS_PER_TURN));
            assert_eq!(network.leader(0), Some(holder));
            network.run(50);
        }
        network.heal();
        network.run(500);
        assert_eq!(network.proposers(), [6]);
        assert_eq!(network.status(0).change, Some((Round(3 * ROUNDS_PER_TURN), Reason::Overdue)));
    });
}

#[test]
fn only_one_turn_in_three_gets_longer_and_only_after_three_have_failed() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        let each_second = [(); 15].map(|()| {
            network.run(1000);
            turns(&network)[0]
        });
        assert_eq!(each_second, [2, 3, 4, 5, 6, 6, 7, 8, 9, 9, 9, 9, 10, 11, 12]);
    });
}

/// Of twelve validators three may lie, and every fourth turn falls to one of the same three.
#[test]
fn long_turns_come_to_more_holders_than_can_lie_although_f_plus_one_divides_n() {
    for protocol in switchyard_modules::all().into_iter().filter(|its| its.model == FaultModel::Byzantine) {
        let (mut network, mut holders) = (Network::new(protocol, 12), ValidatorSet::default());
        stall(&mut network);
        for _ in 0..50 {
            let turn = turns(&network)[0];
            network.run(1000);
            if turns(&network)[0] == turn {
                holders.insert(holder_of(Committee::new(12), Round(turn * ROUNDS_PER_TURN), 1).unwrap());
            }
        }
        assert!(holders.len() > 3, "only {holders:?} had more than one wait");
    }
}

#[test]
fn an_absent_holder_is_passed_over_at_once() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        for index in 0..7 {
            network.step(index, Event::Suspect(ValidatorId(2), Reason::Absent)).unwrap();
        }
        network.settle();
        assert_eq!(turns(&network), [2; 7]);
    });
}

#[test]
fn a_turn_and_its_wait_outlive_the_epoch() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        network.run(1500);
        let mut network = network.next_epoch();
        stall(&mut network);
        assert_eq!(turns(&network), [2; 7]);
        network.run(500);
        assert_eq!(turns(&network), [3; 7]);
    });
}

/// Five validators restart in an epoch that has had no turn, while two remember a far one.
#[test]
fn a_demand_counts_only_for_the_turn_that_it_names() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        network.run(6500);
        let mut network = network.next_epoch();
        (2..7).for_each(|index| network.restart(index));
        network.lose(|packet| packet.from > 2);
        network.world.overdue = WAIT;
        network.submit(0);
        assert_eq!(turns(&network), [0; 7]);
        network.run(1300);
        assert_eq!(
            turns(&network),
            [0; 7],
            "two demands for a far turn and one for the first are no summons"
        );
        network.heal();
        network.run(200);
        assert_eq!(network.proposers().last(), Some(&2));
    });
}

/// With two silent, no three validators remember the same turn.
#[test]
fn validators_that_remember_different_turns_agree_again() {
    on_byzantine_protocols(|mut network| {
        stall(&mut network);
        network.run(500);
        network.lose(|packet| packet.is_proposal() || packet.to < 2);
        network.run(2000);
        let mut network = network.next_epoch();
        network.restart(2);
        network.lose(|packet| packet.is_proposal() || packet.from > 4);
        network.world.overdue = WAIT;
        network.run(900);
        assert_eq!(turns(&network)[..5], [0; 5]);
        network.run(500);
        assert_eq!(turns(&network)[..5], [2; 5]);
    });
}

#[test]
fn one_validator_that_has_a_summons_brings_all_along_even_after_a_restart() {
    on_byzantine_protocols(|mut network| {
        network.lose(|packet| has_demands(packet) && (packet.to != 5 || packet.from > 1));
        network.world.overdue = WAIT;
        network.submit(0);
        network.world.overdue = None;
        network.restart(5);
        let mut expected = [0; 7];
        expected[5] = 1;
        let entered = (0..7).map(|index| turn_of(network.status(index).round.next()));
        assert_eq!(entered.collect::<Vec<_>>(), expected);
        network.heal();
        network.run(500);
        assert_eq!(network.proposers().last(), Some(&2));
        let sent = network.sent.len();
        network.run(2000);
        assert_eq!(network.sent.len(), sent, "all is quiet again");
    });
}

/// The voters of a proposal that nobody has locked may forget it.
#[test]
fn a_hidden_quorum_whose_proposal_is_lost_holds_no_leader_up() {
    on_byzantine_protocols(|mut network| {
        let lost = Place { round: Round(0), sequence: Sequence(1), id: Digest([9; 32]) };
        let is_hotstuff = network.world.epoch.config.protocol == "hotstuff";
        let lost = Place { round: Round(is_hotstuff.into()), ..lost };
        let quorums = vec![network.world.quorum_for(lost.vote(1))];
        stall(&mut network);
        let next = Round(2 * ROUNDS_PER_TURN);
        let slot = Slot { kind: 3, round: next, sequence: Sequence(0) };
        let claim = Claim::Lock { round: lost.round, sequence: lost.sequence };
        let votes = vec![network.world.vote_of(0, Statement { slot, subject: lost.id, claim })];
        // A nudge of HotStuff's, or a claim of PBFT's.
        let note = if is_hotstuff { Note::of(&(1_u8, next)) } else { Note { votes, ..Note::of(&3_u8) } };
        network.step(4, Event::Note(ValidatorId(0), Note { quorums, ..note })).unwrap();
        network.run(950);
        network.lose(|packet| packet.is_proposal() && packet.from != 4);
        network.run(100);
        assert_eq!(network.proposers(), [4]);
    });
}

/// A summons for everybody is more than so many validators send.
fn on_large_networks(scenario: impl Fn(Network)) {
    for protocol in switchyard_modules::all().into_iter().filter(|its| its.model == FaultModel::Byzantine) {
        println!("{}", protocol.name);
        scenario(Network::new(protocol, 97));
    }
}

fn is_summons(packet: &Packet) -> bool {
    has_demands(packet) && packet.note().is_some_and(|note| note.votes.len() > 1)
}

fn has_entered(network: &Network, index: usize) -> bool {
    turn_of(network.status(index).round.next()) == 1
}

/// Everybody then seems to be a laggard, and one is, since it has missed the demands.
#[test]
fn a_large_network_sends_no_summons_although_nobody_hears_who_has_entered() {
    on_large_networks(|mut network| {
        let is_answer =
            |packet: &Packet| packet.note().is_some_and(|note| note.body[0] == 255 && note.votes.is_empty());
        network.lose(move |packet| packet.is_proposal() || is_answer(packet) || packet.to == 5);
        network.world.overdue = WAIT;
        network.submit(0);
        network.world.overdue = None;
        assert!(!has_entered(&network, 5));
        network.lose(move |packet| {
            packet.is_proposal() || is_answer(packet) || packet.to == 5 && !has_demands(packet)
        });
        network.run(500);
        assert!((0..97).all(|index| has_entered(&network, index)));
        assert_eq!(network.sent.iter().filter(|packet| is_summons(packet)).count(), 0);
    });
}

/// The first 32 fall silent once they have shown their demands to one validator, and said that they are far ahead.
#[test]
fn in_a_large_network_one_validator_that_has_a_summons_brings_all_along_despite_boasts() {
    on_large_networks(|mut network| {
        network.lose(|packet| packet.to != 90 || packet.from > 32);
        network.world.overdue = WAIT;
        network.submit(0);
        network.world.overdue = None;
        assert_eq!(Vec::from_iter((0..97).filter(|index| has_entered(&network, *index))), [90]);
        for (liar, index) in (0..32).flat_map(|liar| (32..97).map(move |index| (liar, index))) {
            network.step(index, Event::Note(ValidatorId(liar), Note::of(&(255_u8, 1000_u64, 0_u8)))).unwrap();
        }
        network.lose(|packet| packet.from < 32 || packet.to < 32 || packet.is_proposal());
        network.run(150);
        assert!((32..97).all(|index| has_entered(&network, index)));
        assert_eq!(network.sent.iter().filter(|packet| is_summons(packet)).count(), 64);
    });
}
