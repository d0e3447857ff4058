//! The boundary between epochs.

use switchyard_engine::wire::Message;

use crate::fixture::*;

#[test]
fn a_switch_takes_effect_at_exactly_its_height() {
    on_every_protocol(4, |cluster| {
        let first = cluster.setup.protocol;
        for to in switchyard_modules::all().iter().filter(|protocol| protocol.name != first) {
            for (name, load) in [(to.name, None), (first, Some(millis(10)))] {
                cluster.set_load(load);
                let (order, height) =
                    (cluster.switch_order(name, 30), Height(cluster.newest().height.0 + 30));
                cluster.submit(2, &order);
                cluster.expect("it switches", seconds(30), |cluster| cluster.epoch().config.protocol == name);
                assert_eq!(cluster.epoch().first_height, height);
                cluster.set_load(None);
                all_settle(cluster, &[0, 1, 2, 3]);
            }
        }
    });
}

#[test]
fn a_validator_held_back_over_three_switches_ignores_the_old_epochs_messages() {
    for crash_after in [20, 100, 400] {
        run(Setup::new("pbft", 4), |cluster| {
            let (start, delay) = (cluster.now(), seconds(12));
            cluster.impose(Rule::one_way(&[0, 1, 2], &[3], Effect::Delay(delay)));
            cluster.set_load(Some(millis(200)));
            for protocol in ["raft", "hotstuff", "pbft"] {
                switch(cluster, protocol, &[0, 1, 2]);
            }
            assert!(cluster.now() < start + delay);
            cluster.run_for(start + delay - cluster.now());
            cluster.heal_network();
            cluster.run_for(millis(crash_after));
            cluster.cut_power(3);
            cluster.restart(3);
            cluster.run_for(delay);
            all_settle(cluster, &[0, 1, 2, 3]);
        });
    }
}

/// Rounds and sequences start afresh in each epoch, so the old votes fall into the new one's slots.
#[test]
fn votes_of_an_old_epoch_count_for_nothing_under_the_new_ones_number() {
    on_byzantine_protocols(4, |cluster| {
        let old: Vec<_> = [Topic::Vote, Topic::Seal]
            .iter()
            .flat_map(|&topic| cluster.overheard.about(topic))
            .cloned()
            .collect();
        let order = cluster.rejoin_order(1);
        cluster.submit(1, &order);
        cluster.expect("a new epoch begins", SOON, |cluster| cluster.epoch().config.number.0 == 2);
        cluster.expect_voting(&[0, 1, 2, 3], SOON);
        for mut message in old {
            let Message::Vote { epoch, .. } = &mut message else { unreachable!() };
            *epoch = EpochNumber(2);
            (0..3).for_each(|peer| cluster.inject(3, id(peer), &message));
        }
        all_settle(cluster, &[0, 1, 2]);
        assert!(cluster.status(0).unwrap().evidence.is_empty());
    });
}

#[test]
fn a_switch_out_of_a_crash_epoch_waits_for_an_exit_quorum() {
    run(Setup::new("raft", 7), |cluster| {
        cluster.isolate(&[5, 6]);
        let (order, last) = (cluster.switch_order("pbft", 4), Height(cluster.newest().height.0 + 3));
        cluster.submit(0, &order);
        cluster.run_for(seconds(10));
        assert!(cluster.is_final(&order) && cluster.newest().height < last);
        cluster.heal_network();
        cluster.isolate(&[6]);
        cluster.expect("it switches", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
        cluster.isolate(&[5]);
        all_settle(cluster, &[0, 1, 2, 3, 4]);
    });
}

#[test]
fn a_validator_votes_with_its_new_key_in_the_next_epoch() {
    on_every_protocol(4, |cluster| {
        let key = SecretKey::from_seed(&[7; 32]);
        let order = cluster.order(2, MemberOrder::rekey_validator(&cluster.genesis.id(), id(2), &key));
        cluster.submit(0, &order);
        cluster.expect("a new epoch begins", SOON, |cluster| cluster.epoch().config.number.0 == 2);
        cluster.settle(0, &[0, 1, 3], SOON);
        assert!(!cluster.is_voting(2));
        cluster.kill(2);
        cluster.machines[2].key = key;
        cluster.restart(2);
        cluster.expect_voting(&[2], SOON);
        cluster.kill(3);
        all_settle(cluster, &[0, 1, 2]);
    });
}

#[test]
fn an_idle_network_reaches_its_switch_past_a_leader_that_stops_proposing() {
    on_every_protocol(4, |cluster| {
        let to = if cluster.setup.protocol == "pbft" { "hotstuff" } else { "pbft" };
        let order = cluster.switch_order(to, 20);
        cluster.submit(1, &order);
        assert!(cluster.run_until(SOON, |cluster| cluster.is_final(&order)));
        let mute = cluster.leader().unwrap();
        cluster.impose(Rule::one_way(&[mute], &cluster.everyone(), Effect::Lose).only(&[
            Topic::Proposal,
            Topic::Vote,
            Topic::Note,
        ]));
        cluster.expect("it switches", SOON, |cluster| cluster.epoch().config.protocol == to);
    });
}
