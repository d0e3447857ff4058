//! Snapshots, pruning, and reads of old heights.

use std::time::Duration;

use switchyard_engine::wire::{Message, Request};
use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::{Chain, PROTOCOLS, Turn};
use crate::machine::*;

/// The second piece of a snapshot.
const BALANCES: usize = 1;
/// With so many, the middle of that piece shares no sector with another chunk, or with the file's preamble.
const ACCOUNTS: u32 = 500;

#[test]
fn a_start_replays_from_the_newest_snapshot_and_not_from_the_genesis() {
    let chain = Chain::new(4, 60);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    let accounts = || -> std::iter::Empty<Account> { panic!("the genesis accounts were asked for") };
    let replica = open(&machine.disks(), &chain.genesis, accounts, PROTOCOLS, SETTINGS).unwrap();
    assert_eq!(replica.recovered.tip, chain.tip);
    let oldest = replica.reader.ledger().read().live().unwrap().oldest_readable();
    assert_eq!(machine.files(".snapshot").pop().unwrap(), format!("{:020}.snapshot", oldest.0));
}

#[test]
fn a_snapshot_that_a_crash_cut_short_is_taken_again_by_the_next_start() {
    let chain = Chain::new(4, 60);
    let machine = Machine::new(&chain, SETTINGS);
    let mut process = machine.start().unwrap();
    chain.turns.iter().for_each(|_| _ = process.take_turn().unwrap());
    assert_eq!(machine.files(".snapshot").len(), 0);
    let mut process = machine.start().unwrap();
    (0..50).for_each(|_| process.do_chores().unwrap());
    assert_eq!(machine.files(".snapshot").len(), 1);
    assert_eq!(machine.recover().tip, process.replica.recovered.tip);
}

#[test]
fn a_validator_that_is_restarted_more_often_than_a_snapshot_takes_still_gets_new_ones() {
    let chain = Chain::new(4, 60);
    let machine = Machine::new(&chain, SETTINGS);
    for _ in 0..4 {
        let mut process = machine.start().unwrap();
        (0..2).for_each(|_| process.do_chores().unwrap());
        let end = chain.turns.len().min(process.next_turn + chain.turns.len() / 3);
        (process.next_turn..end).for_each(|_| _ = process.take_turn().unwrap());
    }
    let newest = machine.files(".snapshot").pop().expect("it has a snapshot");
    assert!(newest > format!("{:020}", chain.tip.header.height.0 / 2));
}

#[test]
fn damaged_snapshots_cost_only_a_longer_replay() {
    let chain = Chain::with_accounts(4, 60, ACCOUNTS);
    let (sound, _) = Machine::at_tip(&chain, SETTINGS);
    let snapshots = sound.files(".snapshot");
    let chunks = snapshots.iter().map(|name| sound.middles_of_chunks(name).len()).max().unwrap();
    for (harm, chunk) in HARMS.into_iter().flat_map(|harm| (0..chunks).map(move |chunk| (harm, chunk))) {
        let machine = sound.backup();
        for newest in snapshots.iter().rev() {
            let middles = sound.middles_of_chunks(newest);
            harm(&machine, newest, middles[chunk % middles.len()]);
            let recovered = machine.start_alone().unwrap().replica.recovered;
            assert_eq!((recovered.amnesia, &recovered.tip), (None, &chain.tip));
            assert_eq!(machine.files(".snapshot"), snapshots);
        }
    }
}

#[test]
fn a_read_that_meets_a_damaged_snapshot_starts_from_the_one_before() {
    let chain = Chain::with_accounts(4, 200, ACCOUNTS);
    for harm in HARMS {
        let (machine, _) = Machine::at_tip(&chain, SETTINGS);
        let (process, damaged) = (machine.start().unwrap(), machine.files(".snapshot")[..2].to_vec());
        damaged.iter().for_each(|name| harm(&machine, name, machine.middles_of_chunks(name)[BALANCES]));
        (0..=chain.tip.header.height.0).for_each(|height| process.check_accounts(Height(height)).unwrap());
        assert!(machine.files(".snapshot").iter().all(|name| !damaged.contains(name)));
    }
}

#[test]
fn turning_pruning_on_starts_a_validator_whose_disk_is_full() {
    let chain = Chain::new(4, 200);
    // The second kind has only its two newest snapshots, and neither is old enough to prune to.
    let sparse = Settings { snapshot_every_transfers: 60, ..SETTINGS };
    for (settings, seconds) in [(SETTINGS, 10), (sparse, 40)] {
        let mut machine = Machine::new(&chain, settings);
        machine.run_to(chain.turns.len() - 20);
        machine.data.remove("spare").unwrap();
        machine.data.set_capacity(Some(machine.data.used() - settings.segment_bytes as usize));
        machine.settings.retain = Some(Duration::from_secs(seconds));
        let process = machine.run_to(usize::MAX);
        assert_eq!(process.replica.recovered.amnesia, None);
        let oldest = process.history().header(process.history().oldest()).unwrap();
        assert!(
            oldest.height > Height(1) && Some(chain.tip.header.time - oldest.time) >= machine.settings.retain
        );
    }
}

#[test]
fn starts_that_fail_on_a_full_disk_add_running_time_until_its_blocks_may_be_pruned() {
    let chain = Chain::new(4, 200);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(chain.turns.len() - 20);
    // Every block now counts as new, as after a quick catch-up.
    ["spare", "tenure"].iter().for_each(|file| machine.data.remove(file).unwrap());
    drop(machine.start().unwrap());
    machine.data.set_capacity(Some(machine.data.used() + 2 * SETTINGS.segment_bytes as usize));
    machine.settings.retain = Some(Duration::from_secs(10));
    let disks = switchyard_replica::Disks::memory(&machine.data, &machine.mark);
    let has_pruned = [(); 3].map(|()| {
        let (genesis, settings, wait) =
            (&chain.genesis, &machine.settings, |lacking: Duration| lacking.min(Duration::from_secs(4)));
        assert!(switchyard_replica::age_on_full_disk(&disks, genesis, settings, wait).unwrap());
        machine.start().unwrap().history().oldest() > Height(1)
    });
    assert_eq!(has_pruned, [false, false, true]);
}

#[test]
fn a_quick_catch_up_that_heeds_the_throttle_leaves_snapshots_behind_which_a_full_disk_is_pruned() {
    let chain = Chain::new(4, 200);
    let settings = Settings { awaits_archive: true, segment_bytes: 1 << 10, ..PRUNING };
    let machine = Machine::new(&chain, settings);
    let mut process = machine.start().unwrap();
    let mut throttle = process.replica.reader.snapshot_throttle();
    // The chores get no time of their own.
    for turn in &chain.turns {
        while matches!(turn, Turn::Commit(commit) if !throttle.admits(commit)) {
            process
                .replica
                .writer
                .append(&[], Some(0))
                .and_then(|()| process.replica.writer.finish())
                .unwrap();
            process.do_chores().unwrap();
        }
        process.take_turn().unwrap();
    }
    drop(process);
    machine.data.remove("spare").unwrap();
    let used = machine.data.used();
    machine.data.set_capacity(Some(used));
    let disks = machine.disks();
    age_on_full_disk(&disks, &chain.genesis, &settings, |lacking| lacking).unwrap();
    make_room_behind_archive(&disks, &chain.genesis, &settings, |_, _| true).unwrap();
    assert!(machine.start().unwrap().history().oldest() > Height(1));
}

/// A known issue. The archive has every block, but the log is pruned only as far as the older of two snapshots.
#[test]
#[should_panic(expected = "the disk stays full")]
fn known_bug_a_full_disk_with_only_two_snapshots_gets_no_room_behind_an_archive() {
    let chain = Chain::new(4, 200);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(chain.turns.len() / 2);
    machine.settings = NO_SNAPSHOTS;
    machine.run_to(chain.turns.len());
    let settings = Settings { awaits_archive: true, ..PRUNING };
    let makes_room = || {
        machine.data.remove("spare").unwrap();
        let used = machine.data.used();
        machine.data.set_capacity(Some(used));
        make_room_behind_archive(&machine.disks(), &chain.genesis, &settings, |_, _| true).unwrap();
        machine.data.used() < used
    };
    assert!(makes_room());
    while machine.files(".snapshot").len() > 2 && makes_room() {}
    assert!(makes_room(), "the disk stays full");
}

#[test]
fn a_full_disk_is_pruned_at_a_start_only_as_far_as_the_archive_has_been_read_back() {
    let chain = Chain::new(4, 200);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(chain.turns.len() - 20);
    machine.data.remove("spare").unwrap();
    machine.data.set_capacity(Some(machine.data.used() - SETTINGS.segment_bytes as usize));
    machine.settings =
        Settings { retain: Some(Duration::from_secs(10)), awaits_archive: true, ..machine.settings };
    let mut read_back = Height(0);
    let mut make_room = |archived: Height| {
        let is_archived = |first: Height, own: &Header| {
            assert!(first <= read_back.next(), "it has passed over the blocks before {first}");
            (own.height < archived).then(|| read_back = own.height).is_some()
        };
        let disks = switchyard_replica::Disks::memory(&machine.data, &machine.mark);
        switchyard_replica::make_room_behind_archive(&disks, &chain.genesis, &machine.settings, is_archived)
            .unwrap();
    };
    let used = machine.data.used();
    make_room(Height(0));
    assert_eq!(machine.data.used(), used);

    make_room(Height(chain.tip.header.height.0 * 2 / 3));
    let process = machine.start().unwrap();
    assert_eq!(process.replica.recovered.amnesia, None);
    assert!((Height(2)..=read_back.next()).contains(&process.history().oldest()));
}

#[test]
fn accounts_are_read_at_every_height_from_thinned_snapshots() {
    let chain = Chain::new(4, 200);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    assert!((4..=10).contains(&machine.files(".snapshot").len()), "{:?}", machine.files(".snapshot"));
    let (process, tip) = (machine.start().unwrap(), chain.tip.header.height);
    (0..=tip.0).for_each(|height| process.check_accounts(Height(height)).unwrap());
    assert!(matches!(process.check_accounts(tip.next()), Err(ReadError::Behind { newest }) if newest == tip));
}

#[test]
fn pruning_levels_the_disk_and_keeps_handoffs_evidence_and_the_checkpoint() {
    let chain = Chain::new(4, 400);
    let mut machine = Machine::new(&chain, PRUNING);
    let mut process = machine.start().unwrap();
    let evidence: Vec<_> =
        (0..9).map(|round| chain.evidence(3, round)).chain([chain.evidence(2, 0)]).collect();
    let records: Vec<_> = evidence.iter().map(|evidence| Record::Evidence(evidence.clone().into())).collect();
    process.replica.writer.append(&records, None).unwrap();
    machine.follow(&mut process, usize::MAX).unwrap();
    let unpruned = Machine::at_tip(&chain, NO_SNAPSHOTS).0.files(".log").len();
    assert!(machine.files(".log").len() < unpruned / 3 && machine.files(".snapshot").len() <= 4);

    machine.crash(None);
    let process = machine.start().unwrap();
    let Replica { recovered, reader, .. } = &process.replica;
    assert!(recovered.amnesia.is_none() && machine.is_whole(recovered));
    assert_eq!(recovered.evidence, [&evidence[..4], &evidence[9..]].concat());
    let request = Request::Stretch { epoch: EpochNumber(1), after: Sequence(0), gap: None };
    assert_eq!(reader.serve(&request).frames, [Message::Pruned.encode()]);

    let Err(ReadError::Pruned { oldest }) = process.check_accounts(Height(1)) else { panic!("not pruned") };
    (oldest.0..=recovered.tip.header.height.0)
        .for_each(|height| process.check_accounts(Height(height)).unwrap());
    let kept = recovered.tip.header.time - process.history().header(oldest).unwrap().time;
    assert!(Some(kept) >= PRUNING.retain);
}

#[test]
fn a_longer_retention_keeps_the_snapshot_that_the_history_rests_on() {
    let chain = Chain::new(4, 40);
    for retain in [None, Some(Duration::from_secs(86_400))] {
        let mut machine = Machine::new(&chain, Settings { retain: Some(Duration::from_secs(1)), ..SETTINGS });
        let height = machine.run_to(chain.turns.len() / 3).history().tip().height;
        machine.settings.retain = retain;
        let check = |process: Process| {
            assert!(process.history().oldest() > Height(1));
            process.check_accounts(height).unwrap();
        };
        check(machine.run_to(usize::MAX));
        check(machine.start().unwrap());
    }
}

#[test]
fn a_snapshot_that_was_passed_over_goes_once_there_is_a_newer_one() {
    let chain = Chain::new(4, 60);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(chain.turns.len() / 2);
    let damaged = format!("{:020}.snapshot", 1);
    machine.data.create(&damaged).unwrap();
    machine.run_to(usize::MAX);
    assert!(!machine.files(".snapshot").contains(&damaged));
}

#[test]
fn a_pruned_log_without_its_snapshots_is_kept_and_goes_on_from_a_peers() {
    let chain = Chain::new(4, 100);
    let [(machine, _), (_, peer)] = [(); 2].map(|()| Machine::at_tip(&chain, PRUNING));
    machine.files(".snapshot").iter().for_each(|name| machine.data.remove(name).unwrap());
    let mut process = machine.start_alone().unwrap();
    assert!(process.replica.recovered.standstill.is_some());
    assert_eq!(process.replica.recovered.tip.header.height, Height(0));
    process
        .replica
        .chores
        .download(process.now, DownloadInput::Wanted { peers: vec![ValidatorId(1)] })
        .unwrap();
    process.ask(&[&peer.replica.reader], 10).unwrap();
    let recovered = machine.start_alone().unwrap().replica.recovered;
    assert!(recovered.amnesia.is_none() && machine.is_whole(&recovered));
}

#[test]
fn validators_of_one_group_take_the_same_snapshots_and_others_do_not() {
    let chain = Chain::new(4, 100);
    let snapshots =
        |me| Machine::at_tip(&chain, Settings { me: ValidatorId(me), ..SETTINGS }).0.files(".snapshot");
    assert_eq!(snapshots(1), snapshots(5));
    assert_ne!(snapshots(1), snapshots(3));
}

#[test]
fn history_that_only_block_time_calls_old_is_kept_until_the_validator_has_run_that_long() {
    let chain = Chain::new(3, 120);
    let settings = Settings { retain: Some((chain.tip.header.time - chain.genesis.time) / 2), ..SETTINGS };
    let mut machine = Machine::new(&chain, settings);
    let mut process = machine.start().unwrap();
    process.is_block_time_leaping = true;
    machine.follow(&mut process, usize::MAX).unwrap();
    assert_eq!(process.history().oldest(), Height(1));

    let mut process = machine.start().unwrap();
    assert_eq!(process.history().oldest(), Height(1));
    process.do_chores().unwrap();
    process.now = process.now + settings.retain.unwrap();
    process.do_chores().unwrap();
    assert!(machine.start().unwrap().history().oldest() > Height(1));
}

#[test]
fn a_snapshot_makes_up_for_steps_that_came_late() {
    let chain = Chain::new(4, 60);
    let steps_needed = |lateness: Duration| {
        let machine = Machine::new(&chain, SETTINGS);
        let mut process = machine.start().unwrap();
        while machine.files("snapshot.draft").is_empty() {
            process.take_turn().unwrap();
            process.do_chores().unwrap();
        }
        // The snapshot also waits for its block to be durable, which later writes bring about.
        let began = process.now;
        (process.next_turn..chain.turns.len()).for_each(|_| _ = process.take_turn().unwrap());
        process.now = began;
        let is_written = |_: &u32| {
            process.now = process.now + lateness;
            process.do_chores().unwrap();
            !machine.files(".snapshot").is_empty()
        };
        (1..100).find(is_written).unwrap()
    };
    assert!(steps_needed(Duration::ZERO) > 1);
    assert_eq!(steps_needed(SETTINGS.snapshot_period), 1);
}
