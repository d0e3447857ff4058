//! What a start makes of each kind of disk.

use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::{Chain, PROTOCOLS, Turn};
use crate::machine::*;

fn amnesia(machine: &Machine) -> String {
    machine.recover().amnesia.expect("the rollback is noticed")
}

#[test]
fn a_new_disk_is_intact_and_is_set_up_only_once() {
    let chain = Chain::new(1, 0);
    let machine = Machine::new(&chain, SETTINGS);
    machine.crash(None);
    let recovered = machine.recover();
    assert_eq!((recovered.amnesia, recovered.checkpoint, recovered.tip), (None, None, chain.tip.clone()));
    machine.data.wipe();
    assert!(matches!(set_up(&machine.disks(), &chain.genesis), Err(StoreError::AlreadySetUp { .. })));
    assert_eq!(amnesia(&machine), "the data folder holds no log");
}

#[test]
fn a_set_up_is_repeated_only_before_the_first_start() {
    let chain = Chain::new(1, 0);
    let machine = Machine::new(&chain, SETTINGS);
    let is_refused = |machine: &Machine| {
        matches!(set_up(&machine.disks(), &chain.genesis), Err(StoreError::AlreadySetUp { .. }))
    };
    set_up(&machine.disks(), &chain.genesis).unwrap();
    let unused = machine.backup();
    assert_eq!(machine.recover().amnesia, None);
    assert!(is_refused(&machine));
    assert!(is_refused(&Machine { data: unused.data.clone(), ..machine.backup() }));
    assert!(is_refused(&Machine { data: machine.data.clone(), ..unused }));
}

#[test]
fn a_long_replay_computes_only_the_last_state_roots_and_every_height_reads_as_it_was() {
    let chain = Chain::new(1, 200);
    let (machine, _) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    let process = machine.start().unwrap();
    (0..=chain.tip.header.height.0).for_each(|height| process.check_accounts(Height(height)).unwrap());
    let (blocks, ledger) = (chain.blocks(), process.replica.reader.ledger().read());
    let readable = ledger.live().unwrap().oldest_readable().0..=chain.tip.header.height.0;
    assert!((64..70).contains(&readable.clone().count()), "{readable:?}");
    for height in readable {
        let reading = ledger.read(chain.watched()[0], Some(Height(height))).unwrap();
        let block = blocks.iter().find(|block| block.header.height.0 == height).unwrap();
        assert_eq!(reading.proof.check(chain.watched()[0], &block.header), Ok(reading.account));
    }
}

#[test]
fn a_long_replay_from_other_accounts_is_refused() {
    let chain = Chain::new(1, 200);
    let (machine, _) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    let mut accounts = chain.accounts.clone();
    accounts.last_mut().unwrap().balance += 1;
    let started =
        open(&machine.disks(), &chain.genesis, || accounts.iter().copied(), PROTOCOLS, NO_SNAPSHOTS);
    assert!(matches!(started, Err(ReplicaError::Diverged { .. })));
}

#[test]
fn a_restored_backup_is_short_of_the_mark() {
    let chain = Chain::new(1, 30);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(40);
    let backup = machine.data.backup();
    machine.run_to(60);
    machine.data = backup;
    assert!(amnesia(&machine).contains("older than the mark"));

    machine.run_to(50);
    assert!(amnesia(&machine).contains("older than the mark"), "the mark is never lowered");
    machine.run_to(70);
    assert_eq!(machine.recover().amnesia, None);
}

#[test]
fn a_backup_that_is_one_sync_old_is_short_of_the_mark_before_any_chore_has_run() {
    let chain = Chain::new(1, 10);
    let mut machine = Machine::new(&chain, NO_SNAPSHOTS);
    let mut process = machine.run_to(20);
    let old_data = machine.data.backup();
    while process.take_turn().unwrap().is_none() {}
    assert!(amnesia(&Machine { data: old_data, ..machine.backup() }).contains("older than the mark"));
}

#[test]
fn a_lost_mark_is_reported_until_a_checkpoint_has_recorded_it() {
    let chain = Chain::new(1, 30);
    let mut machine = Machine::new(&chain, SETTINGS);
    machine.run_to(40);
    machine.mark.wipe();
    assert!(amnesia(&machine).contains("mark file is missing"));
    assert!(amnesia(&machine).contains("an earlier start"));
    assert!(machine.is_whole(&machine.recover()));
    machine.run_to(45);
    assert_eq!(machine.recover().amnesia, None);
}

#[test]
fn no_spoilt_byte_lowers_the_mark() {
    let chain = Chain::new(1, 10);
    let mut machine = Machine::new(&chain, NO_SNAPSHOTS);
    let mut process = machine.run_to(20);
    let old_data = machine.data.backup();
    while process.take_turn().unwrap().is_none() {}
    (0..8).for_each(|_| process.do_chores().unwrap());
    for position in (0..100).chain(4096..4196) {
        let copy = Machine { data: old_data.backup(), ..machine.backup() };
        copy.mark.flip(position);
        assert!(amnesia(&copy).contains("older than the mark"), "byte {position}");
    }
}

#[test]
fn damage_past_the_mark_is_told_from_a_torn_tail() {
    let chain = Chain::new(1, 10);
    let machine = Machine::new(&chain, Settings { segment_bytes: 1 << 20, ..SETTINGS });
    let mut process = machine.start().unwrap();
    for _ in &chain.turns {
        process.take_turn().unwrap();
    }
    let file = machine.files(".log").pop().unwrap();
    let size = machine.data.open(&file).unwrap().unwrap().size().unwrap();

    let torn = machine.backup();
    torn.spoil(&file, size - 1);
    assert_eq!(torn.recover().amnesia, None);
    assert_eq!(torn.start_alone().unwrap().replica.recovered.standstill, None);
    let bytes = machine.data.open(&file).unwrap().unwrap().read(0, size as usize).unwrap();
    let mut batches =
        chain.commits[5..].iter().flat_map(|commit| &commit.steps).flat_map(|step| &step.batches);
    let batch = batches.next().unwrap().bytes();
    machine.spoil(&file, bytes.windows(batch.len()).position(|bytes| bytes == batch).unwrap() as u64);
    let process = machine.start_alone().unwrap();
    assert!(process.replica.recovered.standstill.as_ref().unwrap().contains(&format!("{file} is damaged")));
    assert!(process.replica.recovered.tip.header.height > Height(0), "the sound part is replayed");
    assert_eq!(process.history().tip(), chain.tip.header, "and what follows the damage is kept");
}

#[test]
fn a_missing_segment_is_damage() {
    let chain = Chain::new(1, 40);
    let (machine, _) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    for file in machine.files(".log").iter().skip(1) {
        let copy = machine.backup();
        copy.data.remove(file).unwrap();
        let recovered = copy.recover_with_help();
        assert!(recovered.amnesia.is_some() || copy.is_whole(&recovered), "{file}");
    }
}

#[test]
fn another_networks_disk_is_refused_untouched() {
    let (chain, other) = (Chain::new(1, 20), Chain::new(2, 0));
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    let fresh = Machine::new(&other, SETTINGS);
    for (data, mark) in [(&machine.data, &fresh.mark), (&fresh.data, &machine.mark)] {
        let before = (data.list().unwrap(), data.used());
        let refusal = Process::start(&Disks::memory(data, mark), &other, SETTINGS).err();
        assert!(matches!(refusal, Some(ReplicaError::Store(StoreError::OtherNetwork { .. }))));
        assert_eq!((data.list().unwrap(), data.used()), before);
    }
}

#[test]
fn after_a_failed_write_the_log_takes_no_more() {
    let chain = Chain::new(1, 5);
    let machine = Machine::new(&chain, SETTINGS);
    let mut process = machine.start().unwrap();
    machine.data.fail_after(Some(1));
    assert!(matches!(process.take_turn(), Err(StoreError::Io { action: "sync", .. })));
    machine.data.fail_after(None);
    assert!(matches!(process.replica.writer.finish(), Err(StoreError::Stopped)));
}

#[test]
fn a_body_is_written_once_however_many_proposals_name_it() {
    let chain = Chain::new(1, 40);
    let (machine, _) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    let read = |name: &String| machine.data.open(name).unwrap().unwrap().read(0, 1 << 20).unwrap();
    let log: Vec<u8> = machine.files(".log").iter().flat_map(read).collect();
    let votes = chain
        .turns
        .iter()
        .filter_map(|turn| if let Turn::Vote { step, .. } = turn { Some(step) } else { None });
    let batches: Vec<_> = votes.flat_map(|step| &step.batches).collect();
    assert!(batches.iter().any(|batch| batches.iter().filter(|other| *other == batch).count() > 1));
    for batch in batches {
        assert_eq!(log.windows(batch.bytes().len()).filter(|bytes| bytes == batch.bytes()).count(), 1);
    }
}

#[test]
fn a_replay_that_gives_other_blocks_is_an_error() {
    let (chain, mut tampered) = (Chain::new(1, 5), Chain::new(1, 5));
    let (machine, _) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    tampered.accounts[0].balance += 1;
    let refusal = Process::start(&machine.disks(), &tampered, SETTINGS).err();
    assert!(matches!(refusal, Some(ReplicaError::Diverged { after: Height(0) })));
}

#[test]
fn a_real_folder_serves_one_process_at_a_time() {
    let (chain, folder) = (Chain::new(1, 40), tempfile::tempdir().unwrap());
    let disks = || Disks::real(&folder.path().join("data"), folder.path());
    set_up(&disks().unwrap(), &chain.genesis).unwrap();
    let mut process = Process::start(&disks().unwrap(), &chain, PRUNING).unwrap();
    Machine::new(&chain, PRUNING).follow(&mut process, usize::MAX).unwrap();
    assert!(matches!(disks(), Err(StoreError::InUse { .. })));
    drop(process);
    let recovered = Process::start(&disks().unwrap(), &chain, PRUNING).unwrap().replica.recovered;
    assert_eq!((recovered.amnesia, recovered.tip), (None, chain.tip.clone()));
}

#[test]
fn the_unchanged_end_of_a_checkpoint_is_written_once_and_read_back_whole() {
    let chain = Chain::new(1, 0);
    let machine = Machine::new(&chain, Settings { segment_bytes: 1 << 20, ..SETTINGS });
    let checkpoint = |serial: u64| {
        let state = [vec![serial as u8; serial as usize], vec![7; 10_000]].concat();
        Checkpoint { mark: Mark { epoch: EpochNumber(1), serial }, state }
    };
    for serials in [1..=20, 21..=21] {
        let mut process = machine.start().unwrap();
        let before = machine.data.used();
        let records: Vec<_> = serials.clone().map(checkpoint).map(Record::Checkpoint).collect();
        process.replica.writer.append(&records, Some(1)).unwrap();
        process.replica.writer.finish().unwrap();
        assert!(machine.data.used() - before < 15_000);
        drop(process);
        assert_eq!(machine.recover().checkpoint, Some(checkpoint(*serials.end())));
    }
}

#[test]
fn files_that_were_copied_into_place_outlast_a_power_cut_after_the_start() {
    let chain = Chain::new(1, 60);
    let backup = Machine::at_tip(&chain, SETTINGS).0.backup();
    let machine = backup.backup();
    machine.data.wipe();
    for name in backup.files("") {
        let file = backup.data.open(&name).unwrap().unwrap();
        let bytes = file.read(0, file.size().unwrap() as usize).unwrap();
        machine.data.create(&name).unwrap().write(0, &bytes).unwrap();
    }
    assert_eq!(machine.recover().tip, chain.tip);
    machine.crash(None);
    let recovered = machine.recover();
    assert_eq!((recovered.amnesia, recovered.tip), (None, chain.tip.clone()));
}
