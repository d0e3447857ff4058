//! The ends of crash epochs.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::Input;
use switchyard_engine::wire::{BatchNumber, Heartbeat, Message, Report};

use crate::fixture::*;

pub const PILOT: EpochNumber = EpochNumber(1);

pub fn acknowledgement(proposal: &Proposal) -> Statement {
    let slot = Slot { kind: 1, round: proposal.round, sequence: proposal.sequence };
    Statement { slot, subject: proposal.id(), claim: Claim::None }
}

pub fn entry(after: Statement, proposer: MachineId, time: Timestamp, batch: &Batch) -> Proposal {
    Proposal::new(ProposalContent {
        parent: after.subject,
        sequence: after.slot.sequence.next(),
        round: Round(100),
        proposer: id(proposer),
        time,
        memo: Vec::new(),
        batches: vec![BatchRef { id: batch.id(), source: id(proposer) }],
    })
}

/// Has the liars tell a restarted validator all that it needs in order to vote where it is.
fn report_as_if_behind(cluster: &mut Cluster, liars: &[MachineId], restarted: MachineId) {
    let start = cluster.status(restarted).unwrap().start;
    let hello = cluster.overheard.about(Topic::Other).find_map(|message| match *message {
        Message::Hello { nonce } if start_id(nonce) == start => Some(nonce),
        _ => None,
    });
    let (nonce, (position, your_mark, version, protocols)) = (hello.unwrap(), Default::default());
    let report = Message::Report(Box::new(Report {
        nonce,
        intact: true,
        position,
        your_mark,
        saved: None,
        version,
        protocols,
    }));
    let heartbeat = Heartbeat { wall_clock: cluster.true_wall_clock(), ..Heartbeat::default() };
    for message in [report, Message::Heartbeat(Box::new(heartbeat))] {
        liars.iter().for_each(|&liar| cluster.inject(liar, id(restarted), &message));
    }
}

/// Nobody lies until the switch to PBFT is final and PBFT has committed. As many honest validators as can have
/// missed all of it, and one more has sealed the last block and heard no certificate. With the liars, these
/// would be a majority.
fn liars_offer_laggards_a_rival(validators: usize, sealer_restarts: bool) {
    let mut cluster = quiet(lean("raft", validators));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let (committee, everyone, before) =
        (cluster.genesis.committee(), cluster.everyone(), last_seal(&cluster));
    let (rest, laggards) = everyone.split_at(committee.exit_quorum() - 1);
    let ((liars, bystanders), (sealer, absent)) =
        (rest.split_at(committee.liars_max()), laggards.split_at(1));
    assert_eq!(liars.len() + laggards.len(), committee.quorum(FaultModel::Crash));
    let cut = cluster.isolate(absent);
    let deaf = cluster.impose(Rule::one_way(rest, sealer, Effect::Lose).only(&[Topic::Seal, Topic::Other]));
    cluster.settle(1, rest, SOON);
    switch(&mut cluster, "pbft", rest);
    cluster.settle(1, rest, SOON);

    liars.iter().for_each(|&liar| cluster.pause(liar));
    cluster.impose(Rule::between(laggards, bystanders, Effect::Lose));
    cluster.lift(cut);
    cluster.lift(deaf);
    if sealer_restarts {
        cluster.cut_power(sealer[0]);
        cluster.machines[sealer[0]].vouched = true;
        cluster.restart(sealer[0]);
        cluster.run_for(millis(300));
        report_as_if_behind(&mut cluster, liars, sealer[0]);
        cluster.expect("it votes again", SOON, |cluster| cluster.is_voting(sealer[0]));
    }
    let batch = batch_of(&cluster.payment(1));
    // It outgrows the true chain, or the guard would refuse a second seal for one sequence.
    let after = |last: &Proposal| Some(entry(acknowledgement(last), 0, last.time, &batch));
    let fork: Vec<_> =
        std::iter::successors(Some(entry(before, 0, cluster.true_wall_clock(), &batch)), after)
            .take(20)
            .collect();
    let rival = fork.last().unwrap();
    // A sealer of release 0.9 acknowledges the rival, so safety must not rest on its refusal to.
    let (statement, backers) = (acknowledgement(rival), liars.iter().chain(laggards));
    let signatures =
        backers.map(|&its| (id(its), cluster.pen(its).sign(PILOT, statement).signature)).collect();
    let Message::Note { epoch, mut note, mark } = offer(PILOT, rival) else { unreachable!() };
    note.quorums.push(Quorum { statement, signatures });
    let committed = Message::Note { epoch, note, mark };
    for &laggard in laggards {
        cluster.inject(0, id(laggard), &Message::Batch(batch.clone(), BatchNumber::default()));
        fork.iter().for_each(|entry| cluster.inject(0, id(laggard), &offer(PILOT, entry)));
        cluster.inject(0, id(laggard), &committed);
    }
    let mut seals = BTreeMap::new();
    cluster.run_until(seconds(1), |cluster| {
        for message in cluster.overheard.about(Topic::Seal) {
            if let Message::Vote { statement, signature, .. } = message
                && statement.subject == rival.id()
            {
                seals.insert(*signature, *statement);
            }
        }
        false
    });
    let seal = *seals.values().next().expect("those that missed the switch are misled");
    assert!(seals.len() <= absent.len());
    for &laggard in laggards {
        for &liar in liars {
            let seal = vote(&mut cluster, liar, PILOT, seal);
            cluster.inject(liar, id(laggard), &seal);
        }
    }
    // The witness panics if the seals could make a certificate, or a laggard commits the rival.
    cluster.run_for(seconds(1));
    cluster.heal_network();
    let honest = cluster.others(liars);
    cluster.settle(laggards[0], &honest, seconds(15));
}

#[test]
fn liars_of_a_byzantine_epoch_cannot_fork_the_raft_epoch_before_it() {
    liars_offer_laggards_a_rival(7, false);
    liars_offer_laggards_a_rival(7, true);
}

#[test]
fn liars_of_a_byzantine_epoch_cannot_fork_the_raft_epoch_before_it_at_49() {
    liars_offer_laggards_a_rival(49, false);
}

/// The laggard misses the switch. A member then turns liar, sends it the `forks` on its last seal, and falls silent.
/// Returns the most jobs that waited for the laggard's ledger.
fn laggard_outlasts(
    restarts: bool,
    buffered_bytes_min: usize,
    forks: impl Fn(ProposalContent) -> Vec<Proposal>,
) -> usize {
    let mut cluster = quiet(Setup { segment_bytes: 16 << 20, ..lean("raft", 4) });
    let (laggard, liar, honest) = (2, 3, [0, 1, 2]);
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let (before, cut) = (last_seal(&cluster), cluster.isolate(&[laggard]));
    switch(&mut cluster, "pbft", &[0, 1, liar]);
    cluster.pause(liar);
    cluster.impose(Rule::between(&[laggard], &[0, 1], Effect::Lose));
    cluster.lift(cut);
    cluster.run_for(millis(300));
    let first = ProposalContent {
        parent: before.subject,
        sequence: before.slot.sequence.next(),
        round: Round(100),
        proposer: id(liar),
        time: Timestamp(0),
        memo: Vec::new(),
        batches: Vec::new(),
    };
    for (number, fork) in forks(first).iter().enumerate() {
        cluster.give(laggard, Input::Frame { from: id(liar), frame: offer(PILOT, fork).encode() });
        if number % 200 == 0 {
            cluster.run_for(millis(10));
        }
    }
    cluster.run_for(seconds(1));
    assert!(buffered_bytes(&cluster, laggard) > buffered_bytes_min);
    cluster.witness.faulty.insert(id(liar));
    if restarts {
        cluster.kill(laggard);
        cluster.restart(laggard);
    }
    cluster.heal_network();
    cluster.settle(0, &honest, seconds(15));
    cluster.machines[laggard].ledger_backlog_max
}

/// They are more than it has room for. The last ones are smaller than any true entry, and fill what the others leave.
#[test]
fn a_liars_forks_do_not_keep_a_laggard_in_the_raft_epoch() {
    let memos = [(8000, limits::MEMO_BYTES_MAX), (50, 0)].map(|(count, bytes)| vec![bytes; count]).concat();
    for restarts in [false, true] {
        laggard_outlasts(restarts, 5 << 20, |first| {
            let fork = |(number, &bytes)| ProposalContent {
                time: Timestamp(number),
                memo: vec![0; bytes],
                ..first.clone()
            };
            (0..).zip(&memos).map(fork).map(Proposal::new).collect()
        });
    }
}

/// Each entry would have the ledger undo one fork, and execute all of the other again.
#[test]
fn two_forks_that_grow_by_turns_are_not_executed_again_for_each_entry() {
    for restarts in [false, true] {
        let backlog = laggard_outlasts(restarts, 100 << 10, |first| {
            let mut forks = [0, 1]
                .map(|time| Proposal::new(ProposalContent { time: Timestamp(time), ..first.clone() }))
                .to_vec();
            for place in 0..998 {
                let (parent, sequence) = (forks[place].id(), forks[place].sequence.next());
                forks.push(Proposal::new(ProposalContent { parent, sequence, ..first.clone() }));
            }
            forks
        });
        assert!(backlog <= 1000, "{backlog} jobs waited for the ledger");
    }
}

#[test]
fn a_validator_without_its_disk_seals_the_last_block_of_a_raft_epoch() {
    run(Setup::new("raft", 7), |cluster| {
        (5..7).for_each(|machine| cluster.wipe_data(machine));
        let order = cluster.switch_order("pbft", 4);
        cluster.submit(0, &order);
        cluster.run_for(SOON);
        assert!(cluster.is_final(&order) && cluster.epoch().config.protocol == "raft");
        cluster.restart(5);
        cluster.expect("it switches", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
        cluster.expect_voting(&[0, 1, 2, 3, 4, 5], seconds(15));
        all_settle(cluster, &[0, 1, 2, 3, 4, 5]);
    });
}

/// Outside the fault model, but one message in a pilot must not cost the ledger for ever.
#[test]
fn one_entry_from_the_future_does_not_end_the_ledger() {
    let mut cluster = quiet(lean("raft", 4));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let batch = batch_of(&cluster.payment(1));
    let entry = entry(last_seal(&cluster), 3, Timestamp(u64::MAX), &batch);
    cluster.kill(3);
    for to in 0..3 {
        cluster.inject(3, id(to), &Message::Batch(batch.clone(), BatchNumber::default()));
        cluster.inject(3, id(to), &offer(PILOT, &entry));
    }
    cluster.run_for(seconds(10));
    let (payment, order) = (cluster.pay(1), cluster.switch_order("pbft", 4));
    cluster.submit(1, &order);
    cluster.run_for(seconds(10));
    let (paid, switched) = (cluster.is_final(&payment), cluster.is_final(&order));
    assert!(
        paid && switched,
        "paid: {paid}, switch ordered: {switched}, block time {}",
        cluster.newest().time
    );
}

/// Only crashes. The switch waits at its height for the fifth of seven, and Raft holds an election after another.
fn wait_at_the_switch(wait: Duration, restarts: usize) {
    let mut cluster = quiet(Setup { seed: seed(), ..lean("raft", 7) });
    cluster.settle(1, &cluster.everyone(), SOON);
    let order = cluster.switch_order("pbft", 20);
    cluster.submit(0, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    (4..7).for_each(|machine| cluster.kill(machine));
    for _ in 0..6 {
        cluster.run_for(wait / 6);
        let term = cluster.status(0).unwrap().round;
        println!(
            "at {:?}: term {term}, newest seal at {}",
            cluster.now() - Time(0),
            last_seal(&cluster).slot.sequence
        );
    }
    (0..restarts).for_each(|machine| cluster.kill(machine));
    cluster.everyone().into_iter().for_each(|machine| cluster.restart(machine));
    cluster.expect("the switch is made", seconds(300), |cluster| cluster.epoch().config.protocol == "pbft");
}

/// The payment is owed all the while, and no leader could have certified it.
#[test]
fn a_switch_that_has_waited_does_not_count_against_the_next_leader() {
    let mut cluster = quiet(Setup { seed: seed(), ..lean("raft", 7) });
    cluster.settle(1, &cluster.everyone(), SOON);
    let order = cluster.switch_order("pbft", 20);
    cluster.submit(0, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    (5..7).for_each(|machine| cluster.kill(machine));
    cluster.run_for(seconds(5));
    let payment = cluster.pay(1);
    cluster.run_for(seconds(10));
    assert!(!cluster.is_final(&payment));
    cluster.restart(5);
    cluster.expect("the payment settles", SOON, |cluster| cluster.is_final(&payment));
    cluster.run_for(seconds(1));
    assert!((0..5).all(|machine| cluster.status(machine).unwrap().counters.backstop_turns == 0));
}

fn hours() -> Duration {
    seconds(std::env::var("WAIT_S").map_or(4 * 3600, |wait| wait.parse().unwrap()))
}

#[test]
fn a_switch_that_has_waited_a_minute_is_made_when_all_are_back() {
    wait_at_the_switch(seconds(60), 4);
}

#[test]
#[ignore = "slow"]
fn a_switch_that_has_waited_for_hours_is_made_if_nobody_restarts() {
    wait_at_the_switch(hours(), 0);
}

#[test]
#[ignore = "slow"]
fn a_switch_that_has_waited_for_hours_is_made_although_one_validator_restarts() {
    wait_at_the_switch(hours(), 1);
}

/// Has machine 6 miss a loaded pilot of several stretches, and perhaps its end. Returns how many batches it checks
/// until it votes again, and how many it fetches.
fn checks_to_catch_up(pilot_ends: bool) -> (usize, usize) {
    let mut cluster = quiet(Setup { seed: seed(), ..lean("raft", 7) });
    let rest = cluster.others(&[6]);
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.kill(6);
    for turn in 0..400 {
        let payment = cluster.largest_payment();
        cluster.submit(turn % 6, &payment);
        cluster.run_for(millis(30));
    }
    if pilot_ends {
        switch(&mut cluster, "pbft", &rest);
    }
    cluster.run_for(seconds(1));
    let before = cluster.machines[6].batches_checked;
    cluster.restart(6);
    cluster.expect_voting(&[6], seconds(15));
    let counts = (
        cluster.machines[6].batches_checked - before,
        cluster.status(6).unwrap().counters.batches_fetched as usize,
    );
    cluster.settle(6, &cluster.everyone(), SOON);
    cluster.audit();
    counts
}

#[test]
fn a_laggard_checks_the_signatures_of_a_pilot_only_until_an_exit_quorum_has_ended_it() {
    let (checked, fetched) = checks_to_catch_up(false);
    assert!(checked >= fetched && fetched >= 300, "{checked} of {fetched}");
    let (checked, fetched) = checks_to_catch_up(true);
    assert!(checked < fetched / 20 && fetched >= 300, "{checked} of {fetched}");
}

/// The pilot has ended. Some of its `keys` then offer a laggard a certified fork with a forged payment. If it
/// `is_spliced`, the rest of the true chain and its last certificate are made to follow that fork.
fn laggard_refuses_forged_payment(keys: usize, is_spliced: bool) {
    let mut cluster = quiet(Setup { seed: seed(), ..lean("raft", 7) });
    let rest = cluster.others(&[6]);
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let (before, height) = (last_seal(&cluster), cluster.height(6));
    cluster.isolate(&[6]);
    switch(&mut cluster, "pbft", &rest);
    let exit = cluster.pen(0).epochs.handoffs()[0].certificate.clone();
    let offered = cluster.overheard.about(Topic::Proposal).flat_map(|message| match message {
        Message::Note { epoch: PILOT, note, .. } => note.proposals.clone(),
        _ => Vec::new(),
    });
    let true_chain: BTreeMap<_, _> = offered.map(|proposal| (proposal.sequence, proposal)).collect();

    let payment = Submission { signature: cluster.payment(1).signature, ..cluster.payment(1) };
    let batch = batch_of(&payment);
    let forged = entry(before, 0, cluster.true_wall_clock(), &batch);
    let slot = Slot { kind: SEAL, round: forged.round, sequence: forged.sequence };
    let statement = Statement { slot, subject: forged.id(), ..before };
    let sign = |signer| (id(signer), cluster.pen(signer).sign(PILOT, statement).signature);
    let certificate = Certificate { statement, signatures: (0..keys).map(sign).collect() };
    let mut offers = vec![(vec![forged.clone()], certificate)];
    if is_spliced {
        let tail = true_chain.range(forged.sequence.next()..=exit.statement.slot.sequence);
        let spliced: Vec<_> = [&forged].into_iter().chain(tail.map(|(_, its)| its)).cloned().collect();
        assert_eq!(spliced.last().unwrap().id(), exit.statement.subject);
        offers.splice(0..0, [(vec![forged.clone()], exit.clone()), (spliced.clone(), exit.clone())]);
        offers.extend([(spliced, exit), offers[2].clone()]);
    }
    let stretch = |(proposals, certificate)| Message::Proposals {
        epoch: PILOT,
        proposals,
        certificate: Some(certificate),
    };
    cluster.witness.faulty.insert(id(0));
    for message in offers.into_iter().map(stretch) {
        cluster.give(6, Input::Frame { from: id(0), frame: message.encode() });
        cluster.run_for(millis(20));
    }
    assert_eq!(cluster.status(6).unwrap().peers[0].offences, 0);
    cluster.give(
        6,
        Input::Frame { from: id(0), frame: Message::Fetched(batch, BatchNumber::default()).encode() },
    );
    cluster.run_for(millis(200));
    assert_eq!((cluster.status(6).unwrap().peers[0].offences, cluster.height(6)), (1, height));
}

#[test]
fn fewer_of_a_pilots_keys_than_an_exit_quorum_forge_no_payment_for_a_laggard() {
    let committee = Committee::new(7);
    for keys in committee.quorum(FaultModel::Crash)..committee.exit_quorum() {
        laggard_refuses_forged_payment(keys, false);
        laggard_refuses_forged_payment(keys, true);
    }
}

/// The power fails everywhere, `after` the pilot's last certificate has formed. Two of seven then withhold their seals,
/// as members may once the switch is final.
fn power_fails_after_the_pilot(setup: Setup, after: Duration) {
    let mut cluster = quiet(setup);
    let everyone = cluster.everyone();
    cluster.settle(1, &everyone, SOON);
    let order = cluster.switch_order("pbft", 4);
    cluster.submit(0, &order);
    cluster.expect("the switch is final", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
    cluster.run_for(after);
    for &machine in &everyone {
        cluster.kill(machine);
        cluster.machines[machine].data_disk.crash(None);
    }
    cluster.impose(Rule::between(&[5, 6], &everyone, Effect::Lose).only(&[Topic::Seal]));
    everyone.iter().for_each(|&machine| cluster.restart(machine));
    let has_switched = |cluster: &Cluster| cluster.status(0).unwrap().epoch > PILOT;
    cluster.expect("the switch is made again", seconds(30), has_switched);
}

#[test]
fn the_last_certificate_of_a_pilot_outlasts_a_power_cut() {
    (0..20).for_each(|seed| power_fails_after_the_pilot(Setup { seed, ..lean("raft", 7) }, millis(100)));
}

#[test]
fn liars_cannot_stall_a_switch_by_a_power_cut_just_as_it_is_final() {
    let slow_disks = |seed| Setup { seed, job_max: millis(100), ..lean("raft", 7) };
    (0..20).for_each(|seed| power_fails_after_the_pilot(slow_disks(seed), Duration::ZERO));
}

/// One member's log forks before the pilot's last block, and reaches beyond it in a far term.
#[test]
fn a_false_log_cannot_stall_a_switch_after_a_power_cut_just_as_it_is_final() {
    for seed in 0..20 {
        let mut cluster = quiet(Setup { seed, job_max: millis(100), ..lean("raft", 7) });
        let (everyone, honest) = (cluster.everyone(), cluster.others(&[6]));
        cluster.settle(1, &everyone, SOON);
        let (before, order) = (last_seal(&cluster), cluster.switch_order("pbft", 4));
        cluster.submit(0, &order);
        cluster.expect("the switch is final", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
        let seals = cluster.overheard.about(Topic::Seal).filter_map(|message| match message {
            Message::Vote { statement, .. } => Some(*statement),
            _ => None,
        });
        let is_ordinary =
            |seal: &Statement| matches!(seal.claim, Claim::Block { needs: FaultModel::Crash, .. });
        let base = seals.filter(is_ordinary).max_by_key(|seal| seal.slot.sequence).unwrap_or(before);
        for &machine in &everyone {
            cluster.kill(machine);
            cluster.machines[machine].data_disk.crash(None);
        }
        let slow_votes = cluster
            .impose(Rule::between(&everyone, &everyone, Effect::Lose).only(&[Topic::Vote, Topic::Seal]));
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        cluster.expect_voting(&honest, SOON);
        let batch = batch_of(&cluster.payment(1));
        let after = |last: &Proposal| Some(entry(acknowledgement(last), 6, last.time, &batch));
        let first = entry(base, 6, cluster.true_wall_clock(), &batch);
        cluster.pause(6);
        for &to in &honest {
            cluster.inject(6, id(to), &Message::Batch(batch.clone(), BatchNumber::default()));
            for entry in std::iter::successors(Some(first.clone()), after).take(20) {
                cluster.inject(6, id(to), &offer(PILOT, &entry));
            }
        }
        cluster.run_for(seconds(1));
        // They would go on repeating their acknowledgements of the true log until they restart.
        honest.iter().for_each(|&machine| cluster.kill(machine));
        cluster.lift(slow_votes);
        honest.iter().for_each(|&machine| cluster.restart(machine));
        let has_switched =
            |cluster: &Cluster| honest.iter().all(|&its| cluster.status(its).unwrap().epoch > PILOT);
        cluster.expect("the switch is made again", seconds(30), has_switched);
    }
}

/// Takes the chain to the last block of its pilot without the `absent`, who lose their disks meanwhile.
fn lose_disks_at_the_switch(mut cluster: Cluster, absent: &[MachineId]) -> Cluster {
    cluster.settle(1, &cluster.everyone(), SOON);
    let order = cluster.switch_order("pbft", 20);
    cluster.submit(0, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    absent.iter().for_each(|&machine| cluster.kill(machine));
    cluster.run_for(SOON);
    absent.iter().for_each(|&machine| cluster.wipe_data(machine));
    cluster
}

#[test]
fn a_switch_out_of_raft_is_made_with_a_bare_majority_of_disks() {
    for (validators, gap) in [(5, 0), (7, 0), (7, 2000), (13, 0)] {
        let absent: Vec<_> = (validators / 2 + 1..validators).collect();
        let pilot = quiet(Setup { seed: seed(), ..Setup::new("raft", validators) });
        let mut cluster = lose_disks_at_the_switch(pilot, &absent);
        for &machine in &absent {
            cluster.restart(machine);
            cluster.run_for(millis(gap));
        }
        let everyone = cluster.everyone();
        cluster.expect_voting(&everyone, seconds(15));
        assert_eq!(cluster.epoch().config.protocol, "pbft");
        all_settle(&mut cluster, &everyone);
        cluster.audit();
    }
}

/// Two of five start empty and far away, so they have all their answers long before they have the pilot's blocks.
/// `on_the_way` befalls them a second later.
fn catch_up_with_a_switch(setup: Setup, rejoins: bool, on_the_way: impl Fn(&mut Cluster, MachineId)) {
    let (mut pilot, absent) = (quiet(Setup { seed: seed(), ..setup }), [3, 4]);
    let everyone = pilot.everyone();
    for _ in 0..2 {
        pilot.set_load(Some(millis(5)));
        pilot.run_for(seconds(3));
        pilot.set_load(None);
        if rejoins {
            pilot.wipe_data(4);
            pilot.restart(4);
            pilot.expect_voting(&everyone, seconds(30));
        }
    }
    let mut cluster = lose_disks_at_the_switch(pilot, &absent);
    cluster.impose(Rule::between(&absent, &everyone, Effect::Delay(millis(100))));
    absent.iter().for_each(|&machine| cluster.restart(machine));
    cluster.run_for(seconds(1));
    for machine in absent {
        assert!(cluster.height(machine) < cluster.height(0));
        on_the_way(&mut cluster, machine);
    }
    cluster.expect_voting(&everyone, seconds(30));
    assert_eq!(cluster.epoch().config.protocol, "pbft");
    all_settle(&mut cluster, &everyone);
    cluster.audit();
}

#[test]
fn new_disks_vote_after_a_switch_out_of_raft_although_they_pass_earlier_epochs() {
    catch_up_with_a_switch(lean("raft", 5), true, |_, _| ());
}

#[test]
fn new_disks_vote_after_a_switch_out_of_raft_although_they_start_from_a_snapshot() {
    catch_up_with_a_switch(Setup { retain: Some(seconds(1)), ..Setup::new("raft", 5) }, false, |_, _| ());
}

#[test]
fn new_disks_vote_after_a_switch_out_of_raft_although_they_restart_on_the_way() {
    catch_up_with_a_switch(lean("raft", 5), false, |cluster, machine| {
        cluster.kill(machine);
        cluster.restart(machine);
    });
}

/// The voters can no longer say that they have yet to seal.
#[test]
fn new_disks_vote_after_a_switch_out_of_raft_although_they_restart_as_the_seals_leave() {
    let absent = [3, 4];
    let mut cluster = lose_disks_at_the_switch(quiet(lean("raft", 5)), &absent);
    let (everyone, before) = (cluster.everyone(), last_seal(&cluster));
    absent.iter().for_each(|&machine| cluster.restart(machine));
    cluster.expect("the seals leave", SOON, |cluster| last_seal(cluster) != before);
    for machine in absent {
        assert_eq!(cluster.status(machine).unwrap().epoch, PILOT);
        cluster.kill(machine);
        cluster.restart(machine);
    }
    cluster.expect("it switches", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
    cluster.run_for(seconds(15));
    assert!(
        everyone.iter().filter(|&&one| cluster.is_voting(one)).count() >= 4,
        "the new epoch has too few voters"
    );
    all_settle(&mut cluster, &everyone);
}

/// The new disks cut their power at one moment after another, from when the seals leave until they vote.
#[test]
fn new_disks_vote_after_a_switch_out_of_raft_whenever_they_lose_power() {
    for (validators, is_new_machine) in [(5, false), (7, true)] {
        for delay in 0..12 {
            let absent: Vec<_> = (validators / 2 + 1..validators).collect();
            let mut cluster = lose_disks_at_the_switch(quiet(lean("raft", validators)), &absent);
            let (everyone, before) = (cluster.everyone(), last_seal(&cluster));
            absent.iter().filter(|_| is_new_machine).for_each(|&machine| cluster.wipe_mark(machine));
            absent.iter().for_each(|&machine| cluster.restart(machine));
            cluster.expect("the seals leave", SOON, |cluster| last_seal(cluster) != before);
            cluster.run_for(millis(delay));
            for _ in 0..2 {
                absent.iter().for_each(|&machine| cluster.cut_power(machine));
                absent.iter().for_each(|&machine| cluster.restart(machine));
                cluster.run_for(millis(delay));
            }
            cluster.expect_voting(&everyone, seconds(15));
            assert_eq!(cluster.epoch().config.protocol, "pbft");
            all_settle(&mut cluster, &everyone);
            cluster.audit();
        }
    }
}

/// Each backup holds an alibi, and none of the votes after the switch. The others are too few to readmit them.
#[test]
fn a_backup_that_holds_an_alibi_does_not_vote_again_after_the_switch() {
    for is_image in [false, true] {
        let absent = [3, 4];
        let mut cluster = lose_disks_at_the_switch(quiet(lean("raft", 5)), &absent);
        let (everyone, before) = (cluster.everyone(), last_seal(&cluster));
        absent.iter().for_each(|&machine| cluster.restart(machine));
        cluster.expect("the seals leave", SOON, |cluster| last_seal(cluster) != before);
        let backups = absent.map(|machine| (machine, cluster.back_up(machine)));
        cluster.expect_voting(&everyone, seconds(15));
        all_settle(&mut cluster, &everyone);
        absent.iter().for_each(|&machine| cluster.kill(machine));
        for (machine, backup) in &backups {
            if is_image {
                cluster.restore_all(*machine, backup)
            } else {
                cluster.restore_data(*machine, backup)
            }
            cluster.restart(*machine);
        }
        cluster.run_for(seconds(15));
        for machine in absent {
            assert!(
                cluster.status(machine).unwrap().epoch > PILOT && !cluster.is_voting(machine),
                "{cluster}"
            );
        }
    }
}

/// Three of seven and two liars go on under PBFT. One other has sealed the pilot's last block, and one has not. The three
/// lose their disks, and the liars deny the switch to them, which leaves them one answer short of an alibi.
#[test]
fn validators_that_may_have_voted_after_the_switch_are_not_readmitted_on_the_word_of_liars() {
    let mut cluster = quiet(lean("raft", 7));
    let (forgetful, liars, sealer, absent) = ([0, 1, 2], [3, 4], 5, 6);
    let (rest, era) = (cluster.others(&[sealer, absent]), cluster.epoch().era());
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.isolate(&[absent]);
    cluster.impose(Rule::one_way(&rest, &[sealer], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
    switch(&mut cluster, "pbft", &rest);
    cluster.settle(1, &rest, SOON);
    for machine in forgetful {
        cluster.kill(machine);
        cluster.wipe_data(machine);
    }
    cluster.heal_network();
    cluster.impose(Rule::between(&[absent], &[sealer, liars[0], liars[1]], Effect::Lose));
    cluster.impose(Rule::between(&[sealer], &liars, Effect::Lose));
    let denials = liars.map(|liar| {
        lie_with(&mut cluster, liar, move |_, message| match message {
            Message::Sealed { nonce, .. } => Some(vec![Message::Sealed { nonce, height: Height(0), era }]),
            Message::Heartbeat(_) => None,
            _ => Some(Vec::new()),
        })
    });
    forgetful.into_iter().for_each(|machine| cluster.restart(machine));
    cluster.run_for(seconds(1));
    assert!(denials.iter().all(|count| count.get() >= forgetful.len()));
    liars.into_iter().for_each(|liar| drop(lie_with(&mut cluster, liar, |_, _| None)));
    cluster.heal_network();
    cluster.run_for(seconds(15));
    for machine in forgetful {
        assert!(cluster.status(machine).unwrap().epoch > PILOT && !cluster.is_voting(machine), "{cluster}");
    }
}
