//! Wherever damage lies, a start removes and hides no sound block, and forgets no vote that it can know.

use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::wire::{Message, Request};
use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(11, 30));
static PEER: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, SETTINGS).1.replica.reader);
/// A quiet network has all its blocks in the segment that holds its votes.
const QUIET: Settings = Settings { segment_bytes: 1 << 20, ..NO_SNAPSHOTS };

fn contents(machine: &Machine, name: &str) -> Vec<u8> {
    machine.data.open(name).unwrap().unwrap().read(0, 1 << 20).unwrap()
}

fn written(machine: &Machine, name: &str) -> u64 {
    contents(machine, name).iter().rposition(|byte| *byte != 0).unwrap_or_default() as u64
}

/// Spoils a payment of the first commit from `number` on that has one.
fn spoil_block(machine: &Machine, number: usize) {
    let steps = CHAIN.commits[number..].iter().flat_map(|commit| &commit.steps);
    spoil_bytes(machine, steps.flat_map(|step| &step.batches).next().unwrap().bytes());
}

fn spoil_bytes(machine: &Machine, wanted: &[u8]) {
    for name in machine.data.list().unwrap() {
        if let Some(at) = contents(machine, &name).windows(wanted.len()).position(|bytes| bytes == wanted) {
            machine.spoil(&name, at as u64 + 20);
        }
    }
}

/// The numbers of the chain's commits that cannot be read. The others must be true.
fn lost(process: &Process) -> Vec<usize> {
    let is_lost = |number: &usize| {
        let commit = &CHAIN.commits[*number];
        let before = switchyard_store::Point {
            epoch: commit.epoch,
            sequence: Sequence(commit.steps[0].proposal.sequence.0 - 1),
        };
        let read = process.history().commits_after(before).next().and_then(Result::ok);
        read.inspect(|read| assert_eq!(read, &**commit)).is_none()
    };
    (0..CHAIN.commits.len()).filter(is_lost).collect()
}

#[track_caller]
fn assert_sound(machine: &Machine) {
    let process = machine.start_alone().unwrap();
    let recovered = &process.replica.recovered;
    assert_eq!((&recovered.amnesia, &recovered.standstill, &recovered.tip), (&None, &None, &CHAIN.tip));
    assert!(machine.is_whole(recovered) && lost(&process).is_empty());
}

/// It has jumped to a peer's snapshot, followed the rest of the chain, and fetched what it had skipped.
fn patched() -> Machine<'static> {
    let mut machine = Machine::new(&CHAIN, SETTINGS);
    let mut process = machine.run_to(10);
    process
        .replica
        .chores
        .download(process.now, DownloadInput::Wanted { peers: vec![ValidatorId(1)] })
        .unwrap();
    let halfway = Machine::new(&CHAIN, SETTINGS).run_to(CHAIN.turns.len() * 2 / 3);
    process.ask(&[&halfway.replica.reader], 10).unwrap();
    machine.run_to(usize::MAX).ask(&[&PEER], 10).unwrap();
    assert_ne!(machine.files(".patch"), [""; 0]);
    machine
}

#[test]
fn damage_that_was_mended_costs_nothing_at_the_next_start() {
    for settings in [QUIET, NO_SNAPSHOTS] {
        let (machine, mut process) = Machine::at_tip(&CHAIN, settings);
        [3, 20].into_iter().for_each(|number| spoil_block(&machine, number));
        assert_eq!(lost(&process).len(), 2);
        process.ask(&[&PEER], 10).unwrap();
        assert_sound(&machine);
        assert_sound(&machine);
    }
}

#[test]
fn validators_that_all_start_with_another_block_damaged_mend_each_other_and_keep_their_votes() {
    for settings in [QUIET, NO_SNAPSHOTS] {
        let machines = [3, 10, 20].map(|number| {
            let (machine, _) = Machine::at_tip(&CHAIN, settings);
            spoil_block(&machine, number);
            machine
        });
        let mut processes = machines.each_ref().map(|machine| machine.start_alone().unwrap());
        let readers = processes.each_ref().map(|process| process.replica.reader.clone());
        for process in &mut processes {
            assert!(process.replica.recovered.standstill.is_some() && lost(process).len() == 1);
            process.ask(&readers.each_ref(), 10).unwrap();
            assert!(process.replica.chores.must_reopen());
        }
        machines.iter().for_each(assert_sound);
    }
}

#[test]
fn one_spoilt_byte_in_any_segment_or_patch_costs_at_most_one_commit() {
    let without_snapshots = patched();
    without_snapshots.files(".snapshot").iter().for_each(|name| without_snapshots.data.remove(name).unwrap());
    for original in [Machine::at_tip(&CHAIN, QUIET).0, Machine::at_tip(&CHAIN, SETTINGS).0, without_snapshots]
    {
        for name in [original.files(".log"), original.files(".patch")].concat() {
            let end = written(&original, &name);
            for offset in (0..end).step_by(331).chain([55, 90, 200, end - 1]).filter(|offset| *offset < end) {
                let machine = original.backup();
                machine.spoil(&name, offset);
                let lost = lost(&machine.start_alone().unwrap());
                assert!(lost.len() <= 1, "byte {offset} of {name} has cost the commits {lost:?}");
                let recovered = machine.recover_with_help();
                assert!(
                    recovered.amnesia.is_some() || machine.is_whole(&recovered),
                    "byte {offset} of {name}"
                );
            }
        }
    }
}

#[test]
fn a_lost_sector_is_amnesia_only_near_the_newest_votes() {
    let (original, _) = Machine::at_tip(&CHAIN, Settings { segment_bytes: 32 << 10, ..NO_SNAPSHOTS });
    let last = original.files(".log").pop().unwrap();
    for name in original.files(".log") {
        for offset in (0..written(&original, &name)).step_by(512) {
            let machine = original.backup();
            machine.data.break_sector(&name, offset);
            let recovered = machine.recover_with_help();
            let is_recent = name == last && (offset < 2048 || offset + 8192 > written(&original, &name));
            assert!(is_recent || recovered.amnesia.is_none(), "byte {offset} of {name}");
            let checkpoint = original.backup().recover().checkpoint;
            assert!(
                recovered.amnesia.is_some()
                    || machine.is_whole(&recovered) && recovered.checkpoint == checkpoint
            );
        }
    }
}

#[test]
fn a_checkpoint_that_rests_on_a_lost_one_is_amnesia() {
    let machine = Machine::new(&CHAIN, QUIET);
    let mut process = machine.start().unwrap();
    for (serial, lock) in (1..).zip([1, 2, 2]) {
        let state = [[serial as u8; 8].to_vec(), vec![lock; 100]].concat();
        let checkpoint = Checkpoint { mark: Mark { epoch: EpochNumber(1), serial }, state };
        process.replica.writer.append(&[Record::Checkpoint(checkpoint)], Some(serial)).unwrap();
        process.replica.writer.finish().unwrap();
    }
    // Blocks that are committed later say nothing of a checkpoint.
    let commits: Vec<_> = CHAIN.commits.iter().cloned().map(Record::Commit).collect();
    process.replica.writer.append(&commits, Some(9)).unwrap();
    process.replica.writer.finish().unwrap();
    let name = machine.files(".log").pop().unwrap();
    machine
        .spoil(&name, contents(&machine, &name).windows(100).position(|it| it == [2; 100]).unwrap() as u64);
    let recovered = machine.recover_with_help();
    assert!(recovered.amnesia.unwrap().contains("is damaged") && recovered.tip == CHAIN.tip);
}

#[test]
fn a_missing_segment_hides_no_block_before_it() {
    let (original, _) = Machine::at_tip(&CHAIN, SETTINGS);
    let names = original.files(".log");
    for name in &names[3..names.len() - 1] {
        let machine = original.backup();
        machine.data.remove(name).unwrap();
        let lost = lost(&machine.start_alone().unwrap());
        assert!(lost.len() <= 5 && !lost.contains(&0), "{name} has cost the commits {lost:?}");
    }
}

#[test]
fn a_start_without_snapshots_replays_through_its_patches() {
    let machine = patched();
    machine.files(".snapshot").iter().for_each(|name| machine.spoil(name, 100));
    assert_sound(&machine);
}

#[test]
fn patches_and_snapshots_outlast_the_whole_log() {
    let machine = patched();
    machine.files(".log").iter().for_each(|name| machine.data.remove(name).unwrap());
    let (kept, newest) =
        ([machine.files(".patch"), machine.files(".snapshot")], machine.files(".snapshot").pop());
    let process = machine.start_alone().unwrap();
    assert_eq!(Some(format!("{:020}.snapshot", process.history().tip().height.0)), newest);
    assert!(process.replica.recovered.amnesia.is_some() && !lost(&process).contains(&10));
    assert_eq!([machine.files(".patch"), machine.files(".snapshot")], kept);
}

#[test]
fn holes_in_several_epochs_are_filled_although_the_first_took_a_handoff() {
    let of_eras = Chain::parted_from(Chain::parted_from(Chain::new(7, 5), 5), 10);
    for (chain, only_eras) in [(Chain::new(7, 120), false), (of_eras, true)] {
        let is_end =
            |at: &usize| chain.commits[*at].handoff().is_some_and(|its| its.begins_era() || !only_eras);
        let ends: Vec<_> = (0..chain.commits.len()).filter(is_end).collect();
        let (machine, _) = Machine::at_tip(&chain, QUIET);
        for lost in [ends[0], ends[1] + 1] {
            spoil_bytes(&machine, &encode(&chain.commits[lost].certificate));
        }
        let peer = Machine::at_tip(&chain, QUIET).1.replica.reader;
        machine.start_alone().unwrap().ask(&[&peer], 10).unwrap();
        assert_eq!(machine.start_alone().unwrap().replica.recovered.tip, chain.tip);
    }
}

#[test]
fn a_peer_that_catches_up_from_a_standstill_gets_every_block_before_the_hole() {
    let (machine, _) = Machine::at_tip(&CHAIN, QUIET);
    spoil_block(&machine, 3);
    let Replica { recovered, reader, .. } = machine.start_alone().unwrap().replica;
    let frames =
        reader.serve(&Request::Stretch { epoch: EpochNumber(1), after: Sequence(0), gap: None }).frames;
    let Ok(Message::Proposals { certificate, .. }) = Message::decode(&frames[0]) else {
        panic!("no stretch")
    };
    assert_eq!(certificate.unwrap().statement.subject, recovered.tip.anchor.id);
}

#[test]
fn a_standstill_ends_with_an_error_if_a_recovery_has_given_up_the_hole() {
    let (machine, _) = Machine::at_tip(&CHAIN, QUIET);
    spoil_bytes(&machine, &encode(&CHAIN.commits[3].certificate));
    let recovered = Chain::new(11, 3).recovered();
    let peer = Machine::at_tip(&recovered, QUIET).1.replica.reader;
    let ended = machine.start_alone().unwrap().ask(&[&peer], 10);
    assert!(matches!(ended, Err(StoreError::GivenUp { .. })), "{ended:?}");
}

#[test]
fn a_hole_at_the_end_is_filled_by_a_peers_commit_that_reaches_further() {
    let mut machine = Machine::new(&CHAIN, QUIET);
    let last = (10..).find(|&at| {
        CHAIN.commits[at].epoch == CHAIN.commits[at + 1].epoch
            && !CHAIN.commits[at].steps[0].batches.is_empty()
    });
    let [ours, next] = [0, 1].map(|later| &CHAIN.commits[last.unwrap() + later]);
    let mut process = machine.start().unwrap();
    while process.history().end() < end_of(ours) {
        machine.confirmed = process.take_turn().unwrap().max(machine.confirmed);
    }
    spoil_block(&machine, last.unwrap());
    let Replica { mut writer, reader, .. } = Machine::new(&CHAIN, QUIET).start().unwrap().replica;
    let both = Commit { steps: [&ours.steps[..], &next.steps].concat(), ..Commit::clone(next) };
    let commits = CHAIN.commits[..last.unwrap()].iter().cloned().chain([both.into()]);
    writer.append(&commits.map(Record::Commit).collect::<Vec<_>>(), None).unwrap();
    writer.finish().unwrap();

    machine.start_alone().unwrap().ask(&[&reader], 10).unwrap();
    let process = machine.start_alone().unwrap();
    assert_eq!((&process.replica.recovered.amnesia, process.history().end()), (&None, end_of(next)));
    machine.run_to(usize::MAX);
    assert_eq!(machine.recover().tip, CHAIN.tip);
}

#[test]
fn no_mix_of_damage_and_crashes_in_the_repair_costs_a_block_that_the_first_start_could_read() {
    let originals = [patched(), Machine::at_tip(&CHAIN, QUIET).0, Machine::at_tip(&CHAIN, SETTINGS).0];
    for seed in 0..300 {
        println!("seed {seed}");
        let (mut machine, mut random) =
            (originals[seed % 3].backup(), ChaCha8Rng::seed_from_u64(seed as u64));
        for _ in 0..random.random_range(1..5) {
            let names = machine.data.list().unwrap();
            let Some(name) = names.choose(&mut random) else { break };
            let file = machine.data.open(name).unwrap().unwrap();
            let offset = random.random_range(..=file.size().unwrap());
            match random.random_range(0..4) {
                0 => machine.data.remove(name),
                1 => file.truncate(offset),
                _ => file.write(offset, &vec![0; random.random_range(1..2000)]),
            }
            .unwrap();
        }
        machine = machine.backup();
        let before = lost(&machine.backup().start_alone().unwrap());
        for _ in 0..3 {
            machine.data.fail_after(Some(random.random_range(0..24)));
            _ = machine.start_with_help();
            machine.crash(Some(random.random()));
        }
        let after = lost(&machine.start_alone().unwrap());
        assert!(after.iter().all(|number| before.contains(number)), "{before:?} became {after:?}");
        let recovered = machine.recover_with_help();
        assert!(recovered.amnesia.is_some() || machine.is_whole(&recovered));
        let mut process = machine.run_to(usize::MAX);
        process.ask(&[&PEER], 10).unwrap();
        assert_eq!(lost(&process), [0; 0]);
    }
}

#[test]
fn a_read_that_fails_for_another_cause_has_found_no_damage() {
    let (machine, process) = Machine::at_tip(&CHAIN, SETTINGS);
    let start = switchyard_store::Point { epoch: EpochNumber(1), sequence: Sequence(0) };
    for reads in 0..40 {
        machine.data.fail_reads_after(Some(reads));
        assert!(!process.history().is_damaged_after(start), "after {reads} reads");
    }
}

#[test]
fn the_spare_segment_may_be_removed_at_any_time() {
    let machine = Machine::new(&CHAIN, SETTINGS);
    let mut process = machine.start().unwrap();
    for _ in &CHAIN.turns {
        process.take_turn().and_then(|_| process.do_chores()).unwrap();
        machine.data.remove("spare").unwrap();
    }
    assert_sound(&machine);
}

#[test]
fn turning_pruning_on_frees_a_disk_that_is_full_of_patches() {
    let mut machine = patched();
    machine.data.remove("spare").unwrap();
    machine.data.set_capacity(Some(machine.data.used()));
    machine.settings.retain = Some(std::time::Duration::from_secs(1));
    assert_eq!(machine.recover().tip, CHAIN.tip);
    assert_eq!(machine.files(".patch"), [""; 0]);
}
