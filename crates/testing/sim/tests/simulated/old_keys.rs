//! A lying member holds a quorum of replaced keys. A second run from the same genesis stands for what it forges with them.

use switchyard_engine::Input;
use switchyard_engine::wire::{BatchNumber, Message};

use crate::fixture::*;

const LIAR: MachineId = 0;
const NEW: MachineId = 3;

pub fn replace_key(cluster: &mut Cluster, machine: MachineId) {
    let key = SecretKey::from_seed(&[machine as u8; 32]);
    let order =
        cluster.order(machine, MemberOrder::rekey_validator(&cluster.genesis.id(), id(machine), &key));
    cluster.submit(3, &order);
    cluster.expect("the key is listed", SOON, |cluster| cluster.epoch().keys[machine] == key.public_key());
    cluster.kill(machine);
    cluster.machines[machine].key = key;
    cluster.restart(machine);
    cluster.expect_voting(&[machine], SOON);
}

/// The first block of another chain, with its batches.
fn forgery(setup: Setup) -> Vec<Message> {
    let mut thieves = quiet(setup);
    thieves.settle(2, &thieves.everyone(), SOON);
    let Commit { epoch, steps, certificate } = thieves.history(2).commit(Height(1)).unwrap();
    let proposals = steps.iter().map(|step| step.proposal.clone()).collect();
    let batches = steps.into_iter().flat_map(|step| step.batches);
    let stretch = Message::Proposals { epoch, proposals, certificate: Some(certificate) };
    [stretch]
        .into_iter()
        .chain(batches.map(|batch| Message::Fetched(batch, BatchNumber::default())))
        .collect()
}

/// The liar is the nearest peer, sends its forgery again and again, and bears out nothing else.
fn expect_true_copy(setup: impl Fn() -> Setup) -> Cluster {
    let (forged, mut cluster) = (forgery(setup()), quiet(setup()));
    cluster.set_load(Some(millis(20)));
    cluster.run_for(seconds(2));
    (0..3).for_each(|machine| replace_key(&mut cluster, machine));
    cluster.wipe_data(NEW);
    cluster.wipe_mark(NEW);
    cluster.run_for(seconds(4));
    lie_with(&mut cluster, LIAR, |_, message| match message {
        Message::Landmark { epoch, sequence, .. } => {
            Some(vec![Message::Landmark { epoch, sequence, landmark: None }])
        }
        Message::Pruned | Message::Stored(_) => Some(Vec::new()),
        _ => None,
    });
    cluster.impose(Rule::between(&[NEW], &[1, 2], Effect::Delay(millis(30))));
    cluster.restart(NEW);
    cluster.give(NEW, Input::Proved(cluster.witness.chain.epochs().clone().into()));
    for _ in 0..100 {
        forged.iter().for_each(|message| cluster.inject_bytes(LIAR, id(NEW), message.encode()));
        cluster.run_for(millis(50));
    }
    cluster.expect_voting(&[NEW], seconds(20));
    cluster.settle(NEW, &[1, 2, NEW], SOON);
    cluster
}

#[test]
fn a_new_machine_replays_only_the_blocks_that_present_members_bear_out() {
    let mut cluster = expect_true_copy(|| Setup::new("pbft", 4));
    let [own, true_one] = [NEW, 1].map(|machine| cluster.history(machine).header(Height(1)).unwrap());
    assert_eq!(own, true_one);
}

#[test]
fn a_new_machine_takes_a_snapshot_if_only_a_liar_offers_the_blocks_of_replaced_keys() {
    expect_true_copy(|| Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..Setup::new("pbft", 4) });
}

/// Its checkpoint has retired the keys of its backup. An era that its links do not learn of follows, and then another epoch.
#[test]
fn a_restored_machine_takes_a_snapshot_from_eras_beyond_its_checkpoint() {
    let mut cluster =
        quiet(Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..Setup::new("pbft", 4) });
    cluster.set_load(Some(millis(20)));
    cluster.run_for(seconds(1));
    let backup = cluster.back_up(NEW);
    replace_key(&mut cluster, 0);
    let checkpoint = cluster.witness.chain.epochs().clone().pinned();
    (1..3).for_each(|machine| replace_key(&mut cluster, machine));
    let (epoch, rejoin) = (cluster.epoch().epoch, cluster.rejoin_order(0));
    cluster.insist(&rejoin);
    cluster.expect("another epoch begins", SOON, |cluster| cluster.epoch().epoch > epoch);
    cluster.kill(NEW);
    cluster.run_for(seconds(8));
    cluster.restore_data(NEW, &backup);
    cluster.restart(NEW);
    cluster.give(NEW, Input::Proved(checkpoint.into()));
    cluster.expect_voting(&[NEW], seconds(30));
    assert!(cluster.machines[NEW].downloads > 0);
}
