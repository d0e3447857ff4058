//! Well-signed messages with numbers, sets and sizes that no honest validator sends.

use switchyard_engine::wire::{Heartbeat, Label, Message, Plan, RelayGroup, Request, WireNote};

use crate::fixture::*;
use crate::relays::among_relays;

fn offences(cluster: &Cluster, judge: MachineId, accused: MachineId) -> u64 {
    cluster.status(judge).unwrap().peers[accused].offences
}

fn expect_conviction(cluster: &mut Cluster, liar: MachineId) {
    cluster.expect("most convict the liar", SOON, |cluster| {
        let judges = cluster.honest().into_iter().filter(|&judge| offences(cluster, judge, liar) > 0);
        judges.count() > cluster.honest().len() / 2
    });
}

#[test]
fn a_leader_that_names_a_stranger_is_convicted_and_stops_nobody() {
    on_byzantine_protocols(4, |cluster| {
        let liar = cluster.leader().unwrap();
        cluster.conspire(&[liar], &[Kind::Strangers]);
        cluster.set_load(Some(millis(10)));
        expect_conviction(cluster, liar);
        cluster.serve(&cluster.honest(), seconds(2), SOON);
    });
}

#[test]
fn a_leader_that_disperses_crumbs_is_convicted() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let liar = cluster.leader().unwrap();
        cluster.conspire(&[liar], &[Kind::Crumbs]);
        cluster.serve(&cluster.honest(), seconds(1), SOON);
        expect_conviction(cluster, liar);
    });
}

#[test]
fn a_stranger_in_any_message_or_a_message_beyond_its_lane_convicts_its_sender() {
    run(Setup::new("panel", 4), |cluster| {
        let (epoch, stranger, seal) = (cluster.epoch().config.number, id(4), last_seal(cluster));
        let with_stranger: ValidatorSet = (0..=4).map(id).collect();
        let slot = Slot { kind: 1, sequence: seal.slot.sequence.next(), ..seal.slot };
        let prepare = Statement { slot, claim: Claim::Panel(with_stranger), ..seal };
        let heartbeat = |heartbeat| Message::Heartbeat(Box::new(heartbeat));
        let label = Label { author: id(0), start: 0, epoch, plan: 0, serial: 0 };
        let next_epoch = WireNote { body: vec![0; 2 << 10], ..WireNote::default() };
        let padding = Statement { claim: Claim::Panel((0..4).map(id).collect()), ..prepare };
        let padded = WireNote { votes: vec![cluster.pen(3).sign(epoch, padding)], ..WireNote::default() };
        let groups = vec![RelayGroup { relays: vec![id(0)], rest: (1..4).map(id).collect() }];
        let one_relay_for_all =
            Plan { start: 0, epoch, number: 0, dispersed: 0, round: Round(0), after: Sequence(0), groups };
        for message in [
            vote(cluster, 3, epoch, prepare),
            heartbeat(Heartbeat { blamed: with_stranger, ..Heartbeat::default() }),
            heartbeat(Heartbeat { withholders: with_stranger, ..Heartbeat::default() }),
            Message::FetchedManifest { origin: stranger, batches: Vec::new() },
            Message::Request(Request::Manifest { origin: stranger, digest: Digest::ZERO }),
            Message::Note { epoch: epoch.next(), note: next_epoch, mark: None },
            Message::Note { epoch: epoch.next(), note: padded, mark: None },
            Message::Plan(Box::new(one_relay_for_all)),
            Message::Lacking { label, held: vec![false; 100 << 10] },
        ] {
            let before = offences(cluster, 0, 3);
            cluster.inject_bytes(3, id(0), message.encode());
            cluster.run_for(millis(100));
            assert_eq!(offences(cluster, 0, 3), before + 1, "{:.200}", format!("{message:?}"));
        }
    });
}

/// Validator 3 sends validator 0 a prepare of the next epoch, whose panel has a validator that does not exist.
fn name_a_stranger_ahead(cluster: &mut Cluster) {
    let (epoch, seal) = (cluster.epoch().config.number.next(), last_seal(cluster));
    let claim = Claim::Panel((0..=4).map(id).collect());
    let message = vote(cluster, 3, epoch, Statement { slot: Slot { kind: 1, ..seal.slot }, claim, ..seal });
    cluster.inject_bytes(3, id(0), message.encode());
    cluster.run_for(millis(100));
}

#[test]
fn a_stranger_in_a_vote_of_the_next_epoch_convicts_its_sender_once_that_epoch_begins() {
    run(Setup::new("panel", 4), |cluster| {
        name_a_stranger_ahead(cluster);
        switch(cluster, "pbft", &[0, 1, 2]);
        cluster.expect("the liar is convicted", SOON, |cluster| offences(cluster, 0, 3) == 1);
    });
}

/// A known issue. An honest peer that has seen an admission first sends the same.
#[test]
#[should_panic(expected = "the liar is not convicted")]
fn a_stranger_in_a_vote_of_a_later_epoch_convicts_its_sender_at_once() {
    run(Setup::new("panel", 4), |cluster| {
        name_a_stranger_ahead(cluster);
        assert_eq!(offences(cluster, 0, 3), 1, "the liar is not convicted");
    });
}

/// The lead is taken from each liar at once, so every lie has a network of its own.
#[test]
fn no_field_that_a_leader_changes_and_signs_again_stops_a_validator_or_the_chain() {
    let seeds = std::env::var("SEEDS").map_or(90, |seeds| seeds.parse().unwrap());
    for (seed, protocol) in (0..seeds).zip(["panel", "hotstuff", "panel", "pbft"].into_iter().cycle()) {
        println!("seed {seed}");
        let mut cluster = quiet(Setup { seed, ..lean(protocol, 4) });
        cluster.settle(1, &cluster.everyone(), SOON);
        let liar = cluster.leader().unwrap();
        cluster.corrupt(liar, liars::scrambler(seed, [100, 30, 10][seed as usize % 3]));
        cluster.set_load(Some(millis(20)));
        cluster.run_for(millis(400));
        // A restart brings the messages of catching up.
        let restarted = cluster.honest()[0];
        cluster.kill(restarted);
        cluster.restart(restarted);
        cluster.expect_voting(&cluster.honest(), SOON);
        cluster.serve(&cluster.honest(), millis(300), SOON);
        cluster.audit();
    }
}

/// Here the lies are also about plans, shards, snapshots and the history that is mended.
#[test]
fn no_field_that_a_relay_or_a_source_of_history_changes_stops_a_validator() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let map = Some(Map::new(vec![vec![1, 30], vec![30, 1]]));
        let pruning = Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..Setup::new("panel", 13) };
        let mut cluster = quiet(Setup { seed, map, delay_max: millis(1), ..pruning });
        cluster.set_load(Some(millis(60)));
        let followers = cluster.others(&[cluster.leader().unwrap()]);
        cluster.wipe_data(followers[0]);
        cluster.run_for(seconds(3));
        for &liar in followers[1..3].iter().chain(&cluster.leader()) {
            cluster.corrupt(liar, liars::scrambler(seed, [60, 5][seed as usize % 2]));
        }
        cluster.setup.retain = None;
        cluster.restart(followers[0]);
        cluster.expect_voting(&[followers[0]], seconds(30));
        cluster.serve(&cluster.honest(), seconds(4), SOON);
        cluster.audit();
    }
}
