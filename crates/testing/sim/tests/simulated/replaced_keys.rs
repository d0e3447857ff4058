//! Validator keys that are replaced under `raft`, while their old machines may run on.

use crate::crash_epochs::PILOT;
use crate::fixture::*;

/// The member gets a new key and a new machine.
fn replace(cluster: &mut Cluster, member: MachineId) {
    let key = SecretKey::from_seed(&[member as u8; 32]);
    let order = cluster.order(member, MemberOrder::rekey_validator(&cluster.genesis.id(), id(member), &key));
    cluster.submit(0, &order);
    await_key(cluster, member, key);
}

fn await_key(cluster: &mut Cluster, member: MachineId, key: SecretKey) {
    cluster.kill(member);
    cluster.expect("the key is listed", SOON, |cluster| cluster.epoch().keys[member] == key.public_key());
    cluster.machines[member].key = key;
    cluster.restart(member);
    cluster.expect_voting(&[0, member], SOON);
}

fn has_ended(cluster: &Cluster) -> bool {
    cluster.epoch().config.protocol == "pbft"
}

/// Among five, members 3 and 4 are cut off, and `ending` tries to end the pilot with a new machine for member 4. If it does, member
/// 0 turns liar and goes back to an old disk. With members 3 and 4 as they were, that is a majority of the first epoch.
fn end_pilot_without_two_machines(ending: impl FnOnce(&mut Cluster)) {
    run(Setup::new("raft", 5), |cluster| {
        // Only a certificate that is really made counts as a fork.
        cluster.witness.presumes_liars = false;
        cluster.run_for(seconds(1));
        let (cut, payment) = (cluster.isolate(&[3]), cluster.payment(1));
        let old = [0, 3, 4].map(|its| (its, cluster.back_up(its), cluster.machines[its].key.clone()));
        ending(cluster);
        if !cluster.run_until(SOON, has_ended) {
            cluster.lift(cut);
            cluster.expect("the pilot ends", 2 * SOON, has_ended);
            assert!(cluster.status(3).unwrap().epoch > PILOT);
            return all_settle(cluster, &cluster.everyone());
        }
        // The old machines take the new ones' places in the simulation.
        cluster.impose(Rule::between(&[0, 3, 4], &[1, 2], Effect::Disconnect));
        cluster.corrupt(0, liars::truthful());
        // The witness has heard what member 4 signed since its copy was taken.
        cluster.witness.faulty.insert(id(4));
        cluster.lift(cut);
        for (machine, disk, key) in old {
            cluster.restore_all(machine, &disk);
            (cluster.machines[machine].key, cluster.machines[machine].vouched) = (key, true);
            cluster.restart(machine);
        }
        cluster.run_for(SOON);
        cluster.submit(3, &payment);
        cluster.run_for(SOON);
    });
}

#[test]
fn the_end_of_a_pilot_is_not_ordered_while_a_replaced_machine_could_go_on_with_a_later_liar() {
    end_pilot_without_two_machines(|cluster| {
        replace(cluster, 4);
        let order = cluster.switch_order("pbft", 4);
        cluster.submit(0, &order);
        cluster.insist(&order);
        cluster.run_for(seconds(1));
        assert!(has_ended(cluster) || !cluster.is_final(&order));
    });
}

fn order_the_end(cluster: &mut Cluster, blocks: u64) {
    let order = cluster.switch_order("pbft", blocks);
    cluster.submit(0, &order);
    cluster.expect("it is ordered", SOON, |cluster| cluster.is_final(&order));
}

/// The command that replaces a key refuses this one, since only three others vote. The validators do not.
#[test]
#[should_panic(expected = "two proposals are final")]
fn known_bug_a_key_that_is_replaced_while_the_end_of_a_pilot_is_pending_lets_its_old_machine_fork() {
    end_pilot_without_two_machines(|cluster| {
        order_the_end(cluster, 150);
        replace(cluster, 4);
        assert!(!has_ended(cluster));
        cluster.expect("its height is near", 4 * SOON, |cluster| cluster.newest().height.0 > 140);
    });
}

/// Member 2 takes the order while it knows of no new key, and passes it on when the key holds.
fn overtake_the_order(cluster: &mut Cluster) {
    let (order, key) = (cluster.switch_order("pbft", 100), SecretKey::from_seed(&[4; 32]));
    let slow = cluster.impose(Rule::one_way(&[2], &[0, 1, 4], Effect::Lose).only(&[Topic::Batch]));
    cluster.submit(2, &order);
    cluster.run_for(millis(100));
    let rekey = cluster.order(4, MemberOrder::rekey_validator(&cluster.genesis.id(), id(4), &key));
    cluster.submit(0, &rekey);
    await_key(cluster, 4, key);
    assert!(!cluster.is_final(&order));
    cluster.lift(slow);
    cluster.expect("it is ordered", SOON, |cluster| cluster.is_final(&order));
}

#[test]
#[should_panic(expected = "two proposals are final")]
fn known_bug_a_key_that_overtakes_the_order_to_end_a_pilot_lets_its_old_machine_fork() {
    end_pilot_without_two_machines(overtake_the_order);
}

/// Member 3 sees the new key late, so that no certificate of the handoff shows it.
fn replace_behind_member_3(cluster: &mut Cluster) {
    cluster.kill(3);
    replace(cluster, 4);
    cluster.restart(3);
    cluster.expect_voting(&[3], SOON);
    cluster.run_for(seconds(1));
}

#[test]
fn a_pilot_ends_without_a_member_that_saw_a_new_key_before_it_went_down() {
    for restarts in [false, true] {
        run(Setup::new("raft", 5), |cluster| {
            replace_behind_member_3(cluster);
            cluster.kill(3);
            order_the_end(cluster, 100);
            for machine in [0, 1, 2, 4].into_iter().filter(|_| restarts) {
                cluster.kill(machine);
                cluster.restart(machine);
            }
            cluster.expect("the pilot ends", 3 * SOON, has_ended);
        });
    }
}

#[test]
fn a_pending_end_of_a_pilot_outlasts_restarts_that_forget_who_saw_a_new_key() {
    run(Setup::new("raft", 5), |cluster| {
        order_the_end(cluster, 200);
        replace_behind_member_3(cluster);
        cluster.kill(3);
        let others = cluster.others(&[3]);
        for &machine in &others {
            cluster.kill(machine);
            cluster.restart(machine);
            cluster.expect_voting(&others, SOON);
        }
        assert!(!has_ended(cluster));
        cluster.expect("the pilot ends", 6 * SOON, has_ended);
        all_settle(cluster, &others);
    });
}

#[test]
fn a_pending_end_of_a_pilot_outlasts_two_new_keys_while_a_member_is_down() {
    run(Setup::new("raft", 6), |cluster| {
        cluster.kill(5);
        order_the_end(cluster, 200);
        replace(cluster, 4);
        replace(cluster, 3);
        assert!(!has_ended(cluster));
        cluster.expect("the pilot ends", 6 * SOON, has_ended);
        all_settle(cluster, &[0, 1, 2, 3, 4]);
    });
}

#[test]
fn a_pending_end_of_a_pilot_outlasts_a_member_that_was_last_heard_on_an_old_disk() {
    run(Setup::new("raft", 5), |cluster| {
        all_settle(cluster, &cluster.everyone());
        cluster.run_for(seconds(1));
        let backup = cluster.back_up(3);
        replace_behind_member_3(cluster);
        order_the_end(cluster, 200);
        cluster.kill(3);
        cluster.restore_data(3, &backup);
        cluster.impose(Rule::one_way(&[0, 1, 2, 4], &[3], Effect::Lose).only(&[Topic::Other]));
        cluster.restart(3);
        cluster.run_for(seconds(1));
        cluster.kill(3);
        assert!(!has_ended(cluster));
        cluster.expect("the pilot ends", 6 * SOON, has_ended);
    });
}

/// No design that lets a pilot replace two dead machines can prevent this, so replaced machines must stay off.
#[test]
#[should_panic(expected = "two proposals are final")]
fn limit_two_replaced_machines_that_run_on_continue_a_pilot_with_a_later_liar() {
    end_pilot_without_two_machines(|cluster| {
        replace(cluster, 4);
        cluster.kill(3);
        cluster.heal_network();
        replace(cluster, 3);
        switch(cluster, "pbft", &[0, 1, 2, 3, 4]);
    });
}
