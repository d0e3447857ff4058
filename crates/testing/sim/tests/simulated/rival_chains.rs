//! Two runs from one genesis stand for the two sides of a recovery, since one run's witness allows only one chain.

use switchyard_engine::wire::Message;
use switchyard_engine::{Halt, Input, Output};

use crate::decisions::{approve, as_rollback, decide, deliver, lose_disks, with_approvals};
use crate::fixture::*;
use crate::members::make;
use crate::old_keys::replace_key;

fn setup() -> Setup {
    Setup { newcomers: 1, ..Setup::new("pbft", 5) }
}

/// The chain of a run in which the founders recover after the `prelude`, and their decision.
fn recovered(
    accepts_loss: bool,
    prelude: impl FnOnce(&mut Cluster),
) -> (EpochChain, Option<Approved<Decision>>) {
    let mut proof = None;
    run(setup(), |cluster| {
        let founders = cluster.members();
        prelude(cluster);
        lose_disks(cluster, &[0, 1, 2]);
        let draft = decide(cluster, &founders).into_inner();
        let decision = if accepts_loss { as_rollback(cluster, draft, Undone::default()) } else { draft };
        deliver(cluster, &approve(cluster, decision.clone()), &founders);
        cluster.expect_voting(&founders, SOON);
        proof = Some((cluster.witness.chain.epochs().clone(), Some(with_approvals(cluster, decision))));
    });
    proof.unwrap()
}

fn halts_on(
    cluster: &mut Cluster,
    machine: MachineId,
    proof: (EpochChain, Option<Approved<Decision>>),
) -> bool {
    let notice = Input::Notice { from: id(0), proof: proof.into() };
    matches!(halt_on(cluster, machine, notice), Some(Halt::Stranded { .. }))
}

fn halt_on(cluster: &mut Cluster, machine: MachineId, input: Input) -> Option<Halt> {
    let (mut engine, mut outputs) = (cluster.take_engine(machine), Vec::new());
    engine.handle(cluster.now(), input);
    engine.flush(cluster.now(), &mut outputs);
    outputs.into_iter().find_map(|output| if let Output::Halt(halt) = output { Some(halt) } else { None })
}

#[test]
fn replaced_keys_that_carry_out_an_unused_decision_halt_nobody() {
    let by_thieves = recovered(false, |_| ());
    run(setup(), |cluster| {
        (0..3).for_each(|machine| replace_key(cluster, machine));
        assert!(!halts_on(cluster, 3, by_thieves));
    });
}

#[test]
fn an_undone_newcomer_halts_however_many_epochs_its_chain_is_ahead() {
    let canonical = recovered(true, |_| ());
    run(setup(), |cluster| {
        let order = cluster.switch_order("hotstuff", 2);
        cluster.submit(0, &order);
        cluster.expect("it switches", SOON, |cluster| cluster.epoch().epoch == EpochNumber(2));
        make(cluster, Change::Admit(4));
        cluster.expect_voting(&[4], SOON);
        assert!(halts_on(cluster, 4, canonical));
    });
}

#[test]
fn a_recovery_on_a_sealed_block_rules_out_its_certified_rival() {
    let (canonical, decision) = recovered(true, |cluster| {
        cluster.run_for(seconds(1));
        let founders = cluster.members();
        cluster.impose(Rule::one_way(&founders, &founders, Effect::Lose).only(&[Topic::Seal]));
        cluster.pay(0);
        cluster.expect("it is sealed", SOON, |cluster| {
            cluster.status(3).is_some_and(|its| its.frontier.height > its.height)
        });
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        cluster.heal_network();
    });
    run(setup(), |cluster| {
        cluster.settle(2, &cluster.members(), SOON);
        let base = decision.unwrap().motion.base;
        let commit = cluster.history(2).commits_from(base.height).next().unwrap().unwrap();
        let rival = commit.headers().last().unwrap();
        assert_eq!(rival.height, base.height);
        assert!(cluster.witness.chain.epochs().check_header(rival, &commit.certificate).is_ok());
        assert!(canonical.check_commit(commit.epoch, rival, &commit.certificate).is_err());
    });
}

/// A change of leader commits proposals that make no block.
#[test]
fn a_validator_that_holds_only_kept_blocks_asks_to_have_its_log_cut_back() {
    let [mut kept, mut idle] = [(); 2].map(|()| quiet(Setup::new("raft", 4)));
    let everyone = kept.everyone();
    lose_disks(&mut kept, &[0, 1, 2]);
    let decision = as_rollback(&kept, decide(&kept, &everyone).into_inner(), Undone::default());
    let approved = approve(&kept, decision.clone());
    deliver(&mut kept, &approved, &everyone);
    kept.expect_voting(&everyone, SOON);
    for _ in 0..3 {
        let leader = idle.leader().unwrap();
        idle.kill(leader);
        idle.run_for(seconds(10));
        idle.restart(leader);
        idle.run_for(seconds(10));
    }
    assert_eq!(idle.newest().hash(), decision.base.block);
    let certificate =
        kept.witness.chain.epochs().handoffs().recoveries().next().map(|its| its.certificate.clone());
    let frame =
        Message::Proposals { epoch: decision.epoch, proposals: vec![decision.proposal()], certificate }
            .encode();
    let halt = halt_on(&mut idle, 3, Input::Frame { from: id(0), frame });
    assert!(matches!(halt, Some(Halt::Overshot { height }) if height == decision.base.height), "{halt:?}");
}
