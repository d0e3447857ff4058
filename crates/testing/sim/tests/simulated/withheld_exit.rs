//! A liar that alone holds the last certificate of a pilot, which the others must make again without it.

use switchyard_engine::wire::{BatchNumber, Message};

use crate::crash_epochs::{PILOT, acknowledgement, entry};
use crate::fixture::*;

fn is_exit(seal: &Statement) -> bool {
    matches!(seal.claim, Claim::Block { needs: FaultModel::Byzantine, .. })
}

fn seals(cluster: &Cluster) -> impl Iterator<Item = Statement> {
    cluster.overheard.about(Topic::Seal).filter_map(|message| match message {
        Message::Vote { statement, .. } => Some(*statement),
        _ => None,
    })
}

/// The liar offers everybody a `log`, and gives its acknowledgement of that to the `favoured`.
fn lead(cluster: &mut Cluster, liar: MachineId, (log, batch): (&[Proposal], &Batch), favoured: &[MachineId]) {
    let ack = vote(cluster, liar, PILOT, acknowledgement(log.last().unwrap()));
    for to in cluster.others(&[liar]) {
        cluster.inject(liar, id(to), &Message::Batch(batch.clone(), BatchNumber::default()));
        log.iter().for_each(|entry| cluster.inject(liar, id(to), &offer(PILOT, entry)));
    }
    favoured.iter().for_each(|&to| cluster.inject(liar, id(to), &ack));
    cluster.run_for(millis(300));
}

/// A bare exit quorum seals the last block, and the rest miss it. The liar keeps its own seal back, and leads everybody onto a
/// rival log in a far term. If it `extends` the true log first, only one validator hears that this is committed.
fn liar_withholds_the_exit(setup: Setup, extends: bool, restarts: bool) {
    println!("{setup:?}, extends: {extends}, restarts: {restarts}");
    let mut cluster = quiet(setup);
    let (everyone, needed) = (cluster.everyone(), cluster.genesis.committee().exit_quorum());
    let (liar, absent) = (needed - 1, &everyone[needed..]);
    let honest = cluster.others(&[liar]);
    cluster.settle(1, &everyone, SOON);
    let order = cluster.switch_order("pbft", 20);
    cluster.submit(0, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    let cut = cluster.impose(Rule::between(absent, &everyone[..liar], Effect::Lose));
    let deaf = cluster.impose(Rule::between(absent, &[liar], Effect::Lose));
    cluster.impose(Rule::one_way(&[liar], &honest, Effect::Lose).only(&[Topic::Seal, Topic::Other]));
    let mut base = last_seal(&cluster);
    assert!(cluster.run_until(SOON, |cluster| {
        let ordinary = seals(cluster).filter(|seal| !is_exit(seal));
        base = ordinary.chain([base]).max_by_key(|seal| seal.slot.sequence).unwrap();
        cluster.status(liar).unwrap().epoch > PILOT
    }));
    let exit = seals(&cluster).filter(is_exit).max_by_key(|seal| seal.slot.sequence).unwrap();
    cluster.pause(liar);
    cluster.run_for(millis(100));
    assert!(honest.iter().all(|&machine| cluster.status(machine).unwrap().epoch == PILOT));

    let (batch, now) = (batch_of(&cluster.payment(1)), cluster.true_wall_clock());
    if extends {
        let child = entry(exit, liar, now, &batch);
        let child = Proposal::new(ProposalContent { round: Round(50), ..(*child).clone() });
        lead(&mut cluster, liar, (&[child], &batch), &[0]);
    }
    let first = entry(base, liar, now, &batch);
    let after = |last: &Proposal| Some(entry(acknowledgement(last), liar, now, &batch));
    let rival: Vec<_> = std::iter::successors(Some(first), after).take(40).collect();
    lead(&mut cluster, liar, (&rival, &batch), &honest);
    if restarts {
        honest.iter().for_each(|&machine| cluster.kill(machine));
        honest.iter().for_each(|&machine| cluster.restart(machine));
    }
    // The absent hear of the rival log before they hear of any seal of the true one.
    let late = cluster.impose(Rule::one_way(&honest, absent, Effect::Lose).only(&[Topic::Seal]));
    [cut, deaf].into_iter().for_each(|rule| cluster.lift(rule));
    (0..5).for_each(|_| lead(&mut cluster, liar, (&rival, &batch), &honest));
    cluster.lift(late);
    let has_switched =
        |cluster: &Cluster| honest.iter().all(|&its| cluster.status(its).unwrap().epoch > PILOT);
    cluster.expect("the switch is made without the liar", seconds(30), has_switched);
    cluster.settle(0, &honest, seconds(15));
}

fn among_several_sizes(version: FormatVersion, extends: bool, restarts: bool) {
    for (validators, seed) in [4, 5, 7, 13].into_iter().flat_map(|size| (0..3).map(move |seed| (size, seed)))
    {
        liar_withholds_the_exit(Setup { seed, version, ..lean("raft", validators) }, extends, restarts);
    }
}

#[test]
fn a_liar_that_alone_holds_a_pilots_last_certificate_does_not_stall_the_switch() {
    among_several_sizes(FormatVersion::V5, false, false);
    among_several_sizes(FormatVersion::V5, true, false);
    among_several_sizes(FormatVersion::NEWEST, false, false);
}

#[test]
fn a_withheld_last_certificate_is_made_again_after_everybody_has_restarted() {
    among_several_sizes(FormatVersion::NEWEST, false, true);
    among_several_sizes(FormatVersion::NEWEST, true, true);
}

/// Validators of release 0.9 seal the entries beyond the last block too, and after a restart none signs a lower one again.
#[test]
#[should_panic(expected = "the switch is made without the liar")]
fn known_bug_before_version_6_a_withheld_last_certificate_is_not_made_again_after_restarts() {
    among_several_sizes(FormatVersion::V5, true, true);
}
