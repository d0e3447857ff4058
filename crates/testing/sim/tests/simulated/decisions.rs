//! Networks that have lost more disks than they can spare, and go on by their members' decision.

use switchyard_engine::Input;
use switchyard_engine::wire::{Message, WireNote};

use crate::fixture::*;

/// Drafts a decision from what these machines say, and has every member approve it.
pub fn decide(cluster: &Cluster, asked: &[MachineId]) -> Verified<Decision> {
    let statuses: Vec<_> =
        asked.iter().map(|&machine| (id(machine), cluster.status(machine).unwrap())).collect();
    let motion = Decision {
        epoch: statuses[0].1.epoch,
        base: statuses.iter().map(|(_, status)| status.frontier).max().unwrap(),
        follows: Vec::new(),
        validators: cluster.epoch().keys.to_vec(),
        starts: statuses.iter().map(|(validator, status)| (*validator, status.start)).collect(),
        accepts_loss: false,
        trusts_answers: true,
        undone: Undone::default(),
    };
    approve(cluster, motion)
}

/// Makes a rollback of that decision, in the version of the cluster's epoch.
pub fn as_rollback(cluster: &Cluster, decision: Decision, undone: Undone) -> Decision {
    let statuses = decision.named().into_iter().filter_map(|its| cluster.status(its.index()));
    let anchor = statuses.filter_map(|its| its.certified).max().unwrap();
    let beyond = (decision.base.height.0 - anchor.height.0) as u32;
    let sealed = Some(SealedBlocks {
        certified: anchor.height,
        certified_block: anchor.block,
        unlisted: beyond.saturating_sub(1),
        listed: Vec::from_iter((beyond > 0).then_some(decision.base.block)),
    });
    let undone = Undone { version: Some(cluster.epoch().version), sealed, ..undone };
    Decision { accepts_loss: true, undone, ..decision }
}

pub fn with_approvals(cluster: &Cluster, motion: Decision) -> Approved<Decision> {
    let (network, keys) = (cluster.genesis.id(), cluster.genesis.test.unwrap());
    let members = cluster.epoch().committee().validators();
    let approvals = members
        .map(|member| {
            (member, motion.approve(Generation::first(&network), &keys.key(TestKey::Operator(member))))
        })
        .collect();
    Approved { motion, approvals }
}

pub fn approve(cluster: &Cluster, motion: Decision) -> Verified<Decision> {
    with_approvals(cluster, motion)
        .into_verified(Generation::first(&cluster.genesis.id()), &cluster.witness.chain.epochs().electorate())
        .unwrap()
}

pub fn deliver(cluster: &mut Cluster, decision: &Verified<Decision>, machines: &[MachineId]) {
    machines.iter().for_each(|&machine| cluster.give(machine, Input::Decision(decision.clone().into())));
}

/// Wipes the machines, and waits until they have caught up with a network that settles nothing.
pub fn lose_disks(cluster: &mut Cluster, machines: &[MachineId]) {
    machines.iter().for_each(|&machine| cluster.wipe_data(machine));
    machines.iter().for_each(|&machine| cluster.restart(machine));
    cluster.run_for(seconds(10));
    assert!(machines.iter().all(|&machine| !cluster.is_voting(machine)));
}

#[test]
fn a_network_with_one_disk_left_goes_on_by_decision() {
    on_every_protocol(7, |cluster| {
        let (everyone, backup) = (cluster.everyone(), cluster.back_up(1));
        cluster.set_load(Some(millis(10)));
        cluster.run_for(millis(730));
        cluster.restore_data(1, &backup);
        cluster.cut_power(6);
        cluster.restart(6);
        cluster.restart(1);
        lose_disks(cluster, &[0, 2, 3, 4, 5]);
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        cluster.set_load(None);
        all_settle(cluster, &everyone);
    });
}

/// The certificates name the others as holders, and the only true one is the busy origin that a laggard would spare.
#[test]
fn empty_disks_copy_the_former_leaders_blocks_without_asking_each_other() {
    run(Setup::new("pbft", 7), |cluster| {
        let (everyone, leader) = (cluster.everyone(), cluster.leader().unwrap());
        for _ in 0..100 {
            let payment = cluster.payment(2000);
            cluster.submit(leader, &payment);
            cluster.expect("it settles", SOON, |cluster| cluster.has_committed(leader, &payment));
        }
        cluster.run_for(seconds(1));
        let (emptied, height) = (cluster.others(&[leader]), cluster.status(leader).unwrap().height);
        emptied.iter().for_each(|&machine| cluster.wipe_data(machine));
        emptied.iter().for_each(|&machine| cluster.restart(machine));
        cluster.expect("all copy it", seconds(10), |cluster| {
            everyone.iter().all(|&machine| cluster.status(machine).is_some_and(|its| its.height == height))
        });
    });
}

/// Machine 0 alone hears the quorum of seals, and then loses its disk. Its client has a receipt.
#[test]
fn a_decision_keeps_a_block_whose_only_certificate_is_lost() {
    on_every_protocol(4, |cluster| {
        cluster.run_for(seconds(1));
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &[1, 2, 3], Effect::Lose).only(&[Topic::Seal]));
        let payment = cluster.settle(0, &[0], SOON);
        cluster.run_for(millis(20));
        assert!(!cluster.has_committed(3, &payment));
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        cluster.heal_network();
        lose_disks(cluster, &[0, 1, 2]);
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        all_settle(cluster, &everyone);
        assert!(everyone.iter().all(|&machine| cluster.has_committed(machine, &payment)));
    });
}

/// As above, but one member claims to have sealed the last certified proposal in a far round.
#[test]
fn one_members_word_cannot_make_a_decision_drop_a_block_that_all_others_have_sealed() {
    on_byzantine_protocols(7, |cluster| {
        cluster.run_for(seconds(1));
        let (everyone, before) = (cluster.everyone(), cluster.status(6).unwrap().frontier);
        cluster.impose(Rule::one_way(&everyone, &everyone[1..], Effect::Lose).only(&[Topic::Seal]));
        let payment = cluster.settle(0, &[0], SOON);
        cluster.run_for(millis(20));
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        cluster.heal_network();
        lose_disks(cluster, &[0, 1, 2]);
        let base = Frontier { round: Round(1 << 40), ..before };
        let lie = approve(cluster, Decision { base, ..decide(cluster, &everyone).into_inner() });
        cluster.witness.presumes_liars = false;
        deliver(cluster, &lie, &everyone);
        cluster.run_for(seconds(2));
        // Those that knew no better have sealed the lie, and must forget it.
        lose_disks(cluster, &[0, 1, 2]);
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        assert!(everyone.iter().all(|&machine| cluster.has_committed(machine, &payment)));
    });
}

#[test]
fn a_third_decision_gathers_validators_that_two_have_split() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let first = decide(cluster, &everyone);
        cluster.run_for(seconds(1));
        let second = decide(cluster, &everyone);
        cluster.witness.presumes_liars = false;
        deliver(cluster, &first, &[0, 1]);
        deliver(cluster, &second, &[2, 3]);
        cluster.run_for(seconds(1));
        let third = decide(cluster, &everyone);
        for _ in 0..2 {
            deliver(cluster, &third, &everyone);
            cluster.run_for(seconds(1));
        }
        cluster.expect_voting(&everyone, SOON);
        all_settle(cluster, &everyone);
    });
}

/// Of seven, a Byzantine quorum is five and an exit quorum is six.
#[test]
fn a_decision_that_gives_up_a_crash_epoch_waits_for_an_exit_quorum() {
    run(Setup::new("pbft", 7), |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let undone = Undone { crash_epoch: true, ..Undone::default() };
        let decision =
            approve(cluster, as_rollback(cluster, decide(cluster, &everyone).into_inner(), undone));
        deliver(cluster, &decision, &everyone[..5]);
        cluster.run_for(seconds(3));
        assert!(everyone.iter().all(|&machine| cluster.status(machine).unwrap().epoch == EpochNumber(1)));
        deliver(cluster, &decision, &[5]);
        cluster.expect_voting(&everyone, SOON);
        all_settle(cluster, &everyone);
    });
}

/// The members could not ask the one validator that holds the newest block.
#[test]
fn a_validator_with_a_higher_certificate_refuses_and_a_second_decision_keeps_its_block() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        let cut = cluster.isolate(&[3]);
        let payment = cluster.settle(0, &[0, 1, 2], SOON);
        cluster.lift(cut);
        let cut = cluster.isolate(&[0]);
        lose_disks(cluster, &[1, 2]);
        let stale = decide(cluster, &[1, 2, 3]);
        deliver(cluster, &stale, &[0, 1]);
        cluster.lift(cut);
        cluster.run_for(seconds(2));
        deliver(cluster, &stale, &everyone);
        cluster.run_for(seconds(2));
        assert!(cluster.is_voting(0) && cluster.epoch().config.number == EpochNumber(1));
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        all_settle(cluster, &everyone);
        assert!(everyone.iter().all(|&machine| cluster.has_committed(machine, &payment)));
    });
}

#[test]
fn a_validator_refuses_a_decision_that_leaves_out_what_it_has_sealed() {
    on_every_protocol(4, |cluster| {
        cluster.run_for(seconds(1));
        let everyone = cluster.everyone();
        let stale = decide(cluster, &everyone);
        let unheard = cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Lose).only(&[Topic::Seal]));
        let payment = cluster.pay(0);
        let has_sealed =
            |cluster: &Cluster, machine| cluster.status(machine).unwrap().frontier.height > stale.base.height;
        cluster.expect("all seal it", SOON, |cluster| {
            everyone.iter().all(|&machine| has_sealed(cluster, machine))
        });
        deliver(cluster, &stale, &everyone);
        cluster.run_for(millis(100));
        cluster.lift(unheard);
        all_settle(cluster, &everyone);
        assert!(cluster.is_final(&payment) && cluster.epoch().config.number == EpochNumber(1));
    });
}

/// Drafts a rollback to the certified block, which gives up the seals that the machines have now.
fn roll_back_seals(cluster: &Cluster, asked: &[MachineId]) -> Verified<Decision> {
    let base = asked.iter().filter_map(|&machine| cluster.status(machine).unwrap().certified).max().unwrap();
    let mut rollback =
        as_rollback(cluster, Decision { base, ..decide(cluster, asked).into_inner() }, Undone::default());
    for &machine in asked {
        let status = cluster.status(machine).unwrap();
        rollback.give_up_seal((id(machine), status.start), &status.frontier);
    }
    approve(cluster, rollback)
}

/// Makes a payment, and waits until these machines have sealed it.
fn await_seals(cluster: &mut Cluster, sealers: &[MachineId]) -> Submission {
    let (before, payment) = (cluster.status(0).unwrap().frontier.height, cluster.pay(0));
    cluster.expect("they seal it", SOON, |cluster| {
        sealers.iter().all(|&machine| cluster.status(machine).unwrap().frontier.height > before)
    });
    payment
}

/// Only machine 3 hears the votes for a block, and seals it. The quorum of the rollback needs that machine.
#[test]
fn a_validator_seals_a_rollback_that_gives_its_seal_up() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.run_for(seconds(1));
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &[0, 1, 2], Effect::Lose).only(&[Topic::Vote, Topic::Seal]));
        let payment = await_seals(cluster, &[3]);
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        cluster.heal_network();
        lose_disks(cluster, &[0, 1, 2]);
        cluster.witness.presumes_liars = false;
        deliver(cluster, &roll_back_seals(cluster, &[1, 2, 3]), &[1, 2, 3]);
        cluster.expect_voting(&[1, 2, 3], SOON);
        cluster.settle(1, &[1, 2, 3], SOON);
        assert!(!cluster.is_final(&payment));
    });
}

/// The rollback was never needed. Somebody sends it just when the next block is sealed everywhere, and certified nowhere.
#[test]
fn no_rollback_gives_up_a_seal_from_after_its_draft() {
    on_byzantine_protocols(4, |cluster| {
        cluster.run_for(seconds(1));
        let everyone = cluster.everyone();
        let unused = roll_back_seals(cluster, &everyone);
        cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Lose).only(&[Topic::Seal]));
        let payment = await_seals(cluster, &everyone);
        deliver(cluster, &unused, &everyone);
        cluster.run_for(millis(100));
        cluster.heal_network();
        all_settle(cluster, &everyone);
        assert!(cluster.is_final(&payment) && cluster.epoch().config.number == EpochNumber(1));
    });
}

/// Machine 0 alone certifies the last block before a switch, and votes in the new epoch before it loses its disk.
#[test]
fn a_decision_readmits_nobody_to_an_epoch_that_had_begun() {
    run(Setup::new("hotstuff", 4), |cluster| {
        cluster.run_for(seconds(1));
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &[1, 2, 3], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
        let order = cluster.switch_order("pbft", 2);
        cluster.submit(0, &order);
        cluster.expect("it switches", SOON, |cluster| cluster.status(0).unwrap().protocol == "pbft");
        cluster.pay(0);
        cluster.run_for(seconds(2));
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        cluster.run_for(millis(100));
        cluster.heal_network();
        lose_disks(cluster, &[0, 1, 2]);
        let decision = decide(cluster, &everyone);
        deliver(cluster, &decision, &everyone);
        cluster.run_for(seconds(1));
        assert!(everyone.iter().all(|&machine| cluster.status(machine).unwrap().epoch == EpochNumber(2)
            && !cluster.is_voting(machine)));
        deliver(cluster, &decision, &everyone);
        cluster.expect_voting(&everyone, SOON);
        assert_eq!(cluster.epoch().config.number, EpochNumber(3));
        all_settle(cluster, &everyone);
    });
}

#[test]
fn a_decision_readmits_no_later_start_of_a_validator() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let decision = decide(cluster, &everyone);
        lose_disks(cluster, &[0]);
        cluster.impose(Rule::one_way(&[0], &everyone, Effect::Lose).only(&[Topic::Batch]));
        deliver(cluster, &decision, &everyone);
        cluster.expect("the epoch ends", SOON, |cluster| cluster.status(0).unwrap().epoch == EpochNumber(2));
        cluster.settle(1, &everyone, SOON);
        assert!(!cluster.is_voting(0));
        cluster.heal_network();
        cluster.expect_voting(&everyone, seconds(15));
    });
}

/// The stall ends by itself. Later three disks go back to the decision's base, and somebody sends it to them.
#[test]
fn a_decision_that_was_never_needed_undoes_nothing_later() {
    on_byzantine_protocols(4, |cluster| {
        let (everyone, restored) = (cluster.everyone(), [1, 2, 3]);
        all_settle(cluster, &everyone);
        cluster.run_for(seconds(1));
        cluster.kill(3);
        lose_disks(cluster, &[2]);
        let (unused, backups) = (decide(cluster, &[0, 1, 2]), restored.map(|its| cluster.back_up(its)));
        cluster.restart(3);
        cluster.expect_voting(&everyone, seconds(15));
        let payment = cluster.settle(0, &everyone, SOON);

        let cut = cluster.isolate(&[0]);
        restored.iter().zip(&backups).for_each(|(&machine, backup)| cluster.restore_data(machine, backup));
        restored.iter().for_each(|&machine| cluster.restart(machine));
        cluster.run_for(seconds(10));
        deliver(cluster, &unused, &restored);
        cluster.run_for(seconds(2));
        cluster.lift(cut);
        cluster.run_for(seconds(5));
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        assert!(everyone.iter().all(|&machine| cluster.has_committed(machine, &payment)));
    });
}

#[test]
fn a_decision_readmits_a_validator_that_has_seen_it_certified_first() {
    run(Setup::new("pbft", 4), |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let decision = decide(cluster, &everyone);
        cluster.impose(Rule::one_way(&[0], &everyone, Effect::Lose).only(&[Topic::Batch]));
        deliver(cluster, &decision, &[1, 2, 3]);
        cluster.expect("the epoch ends", SOON, |cluster| cluster.status(0).unwrap().epoch == EpochNumber(2));
        assert!(!cluster.is_voting(0));
        deliver(cluster, &decision, &[0]);
        cluster.expect_voting(&everyone, SOON);
        assert_eq!(cluster.epoch().config.number, EpochNumber(2));
    });
}

/// Two rollbacks on one base make two blocks. Machine 0 seals one, and is given the other before or after that is certified.
#[test]
fn a_process_that_has_sealed_a_decision_is_readmitted_by_no_rival() {
    for is_given_early in [true, false] {
        run(Setup::new("pbft", 4), |cluster| {
            let everyone = cluster.everyone();
            cluster.witness.presumes_liars = false;
            lose_disks(cluster, &[0, 1, 2]);
            let draft = decide(cluster, &everyone).into_inner();
            let [rival, sealed] = [0, 4].map(|next_member| {
                let undone = Undone { next_member, ..Undone::default() };
                approve(cluster, as_rollback(cluster, draft.clone(), undone))
            });
            cluster.impose(Rule::one_way(&[0], &everyone, Effect::Lose).only(&[Topic::Batch]));
            deliver(cluster, &sealed, &[0]);
            cluster.run_for(seconds(1));
            assert_eq!(cluster.status(0).unwrap().frontier.round, sealed.round());
            deliver(cluster, &rival, if is_given_early { &everyone } else { &everyone[1..] });
            cluster
                .expect("the epoch ends", SOON, |cluster| cluster.status(0).unwrap().epoch == EpochNumber(2));
            deliver(cluster, &rival, &[0]);
            cluster.run_for(seconds(1));
            assert!(!cluster.is_voting(0), "it votes on the rival's chain");
            // A quorum that votes without it shows that its seal will never count.
            cluster.heal_network();
            cluster.expect_voting(&everyone, seconds(15));
        });
    }
}

#[test]
fn a_validator_whose_decision_comes_late_does_not_rejoin_beside_it() {
    run(Setup::new("pbft", 4), |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let decision = decide(cluster, &everyone);
        deliver(cluster, &decision, &[1, 2, 3]);
        cluster.expect("the epoch ends", SOON, |cluster| cluster.status(0).unwrap().epoch == EpochNumber(2));
        cluster.run_for(millis(500));
        assert!(!cluster.is_voting(0));
        deliver(cluster, &decision, &[0]);
        cluster.expect_voting(&everyone, SOON);
        cluster.run_for(seconds(4));
        assert_eq!(cluster.epoch().config.number, EpochNumber(2));
    });
}

/// Machine 0 has the decision, and hears a quorum vote in the new epoch before it has seen the old one end.
#[test]
fn a_validator_whose_certificate_comes_late_does_not_rejoin_beside_the_decision() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        let late =
            cluster.impose(Rule::one_way(&everyone, &[0], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&[1, 2, 3], SOON);
        cluster.run_for(millis(500));
        assert_eq!(cluster.status(0).unwrap().epoch, EpochNumber(1));
        cluster.lift(late);
        cluster.expect_voting(&everyone, SOON);
        cluster.run_for(seconds(4));
        assert_eq!(cluster.epoch().config.number, EpochNumber(2));
    });
}

#[test]
fn a_validator_that_says_it_votes_needs_no_rejoin_after_a_restart() {
    run(Setup::new("pbft", 4), |cluster| {
        let everyone = cluster.everyone();
        lose_disks(cluster, &[0, 1, 2]);
        cluster.hang_disk(0, millis(300));
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&[0], SOON);
        cluster.cut_power(0);
        cluster.restart(0);
        cluster.expect_voting(&everyone, SOON);
        assert_eq!(cluster.epoch().config.number, EpochNumber(2));
    });
}

/// Seven validators, of which a majority is four. But two can have missed a recovery, and two more can lie.
#[test]
fn a_chain_is_proved_to_be_canonical_only_by_a_quorum_of_its_present_epoch() {
    for first in ["raft", "hotstuff"] {
        run(Setup::new(first, 7), |cluster| {
            cluster.run_for(seconds(1));
            let order = cluster.switch_order("pbft", 2);
            cluster.submit(0, &order);
            let has_switched =
                |cluster: &Cluster, machine| cluster.status(machine).unwrap().protocol == "pbft";
            cluster
                .expect("all switch", SOON, |cluster| (0..7).all(|machine| has_switched(cluster, machine)));
            cluster.set_load(None);
            for (machine, is_proved) in [(6, true), (5, true), (4, false), (3, false)] {
                cluster.kill(machine);
                assert_eq!(cluster.proves_canonical(0), is_proved);
            }
            (3..7).for_each(|machine| cluster.restart(machine));
            cluster.expect_voting(&cluster.everyone(), SOON);
        });
    }
}

/// Raft's followers take any ancestors of an entry, so only the core stands in the way.
#[test]
fn a_leader_cannot_end_the_epoch_with_a_decision_that_nobody_approved() {
    run(Setup::new("raft", 4), |cluster| {
        cluster.run_for(seconds(1));
        let (liar, epoch) = (cluster.leader().unwrap(), EpochNumber(1));
        let honest = cluster.others(&[liar]);
        let closing = decide(cluster, &honest).proposal();
        let (parent, sequence, time) = (closing.id(), closing.sequence.next(), cluster.true_wall_clock());
        let child = ProposalContent {
            parent,
            sequence,
            round: Round(0),
            proposer: id(liar),
            time,
            memo: Vec::new(),
            batches: Vec::new(),
        };
        cluster.pause(liar);
        let note = WireNote { body: vec![0], proposals: vec![Proposal::new(child)], ..WireNote::default() };
        let ancestor = Message::Proposals { epoch, proposals: vec![closing], certificate: None };
        for message in [Message::Note { epoch, note, mark: None }, ancestor] {
            honest.iter().for_each(|&to| cluster.inject(liar, id(to), &message));
            cluster.run_for(millis(20));
        }
        all_settle(cluster, &honest);
        assert_eq!(cluster.epoch().config.number, epoch);
    });
}

/// Machine 3 stands for a liar, which seals a rollback that nobody else has been shown.
#[test]
fn a_rollback_under_the_base_of_a_decision_counts_only_as_far_as_that_decision_approves_it() {
    run(Setup::new("pbft", 4), |cluster| {
        let everyone = cluster.everyone();
        cluster.witness.presumes_liars = false;
        lose_disks(cluster, &[0, 1]);
        let rollback = |cluster: &Cluster, next_member| {
            let undone = Undone { next_member, ..Undone::default() };
            approve(cluster, as_rollback(cluster, decide(cluster, &everyone).into_inner(), undone))
        };
        deliver(cluster, &rollback(cluster, 4), &[3]);
        cluster.run_for(seconds(1));
        for (next_member, epoch) in [(0, 1), (4, 3)] {
            let decision = rollback(cluster, next_member);
            for _ in 0..2 {
                deliver(cluster, &decision, &everyone[..3]);
                cluster.run_for(seconds(3));
            }
            assert_eq!(cluster.epoch().config.number, EpochNumber(epoch));
        }
    });
}

#[test]
fn a_validator_that_was_readmitted_under_slow_clocks_votes_after_a_restart() {
    run(Setup::new("pbft", 4), |cluster| {
        let everyone = cluster.everyone();
        for skew_us in [0, -600_000_000] {
            everyone.iter().for_each(|&machine| cluster.kill(machine));
            everyone.iter().for_each(|&machine| cluster.skew_clock(machine, skew_us));
            cluster.restart(3);
            lose_disks(cluster, &[0, 1, 2]);
            deliver(cluster, &decide(cluster, &everyone), &everyone);
            cluster.expect_voting(&everyone, SOON);
            cluster.run_for(seconds(3));
        }
        everyone.iter().for_each(|&machine| cluster.kill(machine));
        everyone.iter().for_each(|&machine| cluster.skew_clock(machine, 0));
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        cluster.expect_voting(&everyone, SOON);
    });
}

/// Power fails everywhere under load, with a switch perhaps pending, and half the disks are lost. Those that
/// are left are enough for one of them to have sealed every block, so the witness would see any rollback as a fork.
fn recovers_from_a_disaster(protocol: &'static str, validators: usize, seed: u64) {
    run(Setup { seed, ..Setup::new(protocol, validators) }, |cluster| {
        let (everyone, backup) = (cluster.everyone(), cluster.back_up(0));
        cluster.witness.presumes_liars = false;
        cluster.set_load(Some(millis(10)));
        if cluster.dice.percent(50) {
            let order = cluster.switch_order(if protocol == "pbft" { "hotstuff" } else { "pbft" }, 30);
            cluster.submit(0, &order);
        }
        let span = cluster.dice.up_to(seconds(1));
        cluster.run_for(span);
        everyone.iter().for_each(|&machine| cluster.cut_power(machine));
        let lost = cluster.dice.sample(everyone.clone(), validators / 2);
        lost.iter().for_each(|&machine| cluster.wipe_data(machine));
        if lost.contains(&0) {
            cluster.restore_data(0, &backup);
        }
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        cluster.run_for(seconds(5));
        if !lost.iter().all(|&machine| cluster.is_voting(machine)) {
            let decision = decide(cluster, &everyone);
            for _ in 0..2 {
                deliver(cluster, &decision, &everyone);
                cluster.run_for(seconds(1));
            }
        }
        cluster.expect_voting(&everyone, seconds(15));
        cluster.set_load(None);
        all_settle(cluster, &everyone);
    });
}

#[test]
fn networks_recover_from_power_cuts_that_take_half_their_disks() {
    for protocol in switchyard_modules::all() {
        for (seed, validators) in (0..).zip([4, 4, 7]) {
            recovers_from_a_disaster(protocol.name, validators, seed);
        }
    }
}
