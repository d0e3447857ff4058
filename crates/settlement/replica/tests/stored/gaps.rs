//! Gaps where validators prune, and a scrub that is cut short by restarts.

use std::sync::LazyLock;
use std::time::Duration;

use switchyard_replica::*;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(7, 120));
static ARCHIVE: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, SETTINGS).1.replica.reader);

fn keeping(seconds: u64) -> Settings {
    Settings { retain: Some(Duration::from_secs(seconds)), ..SETTINGS }
}

/// It has followed the chain for `turns`, jumped to the newest snapshot, and followed the rest.
fn jumper(turns: usize, settings: Settings) -> Machine<'static> {
    let mut machine = Machine::new(&CHAIN, settings);
    let mut process = machine.run_to(turns);
    process
        .replica
        .chores
        .download(process.now, DownloadInput::Wanted { peers: vec![ValidatorId(1)] })
        .unwrap();
    process.ask(&[&ARCHIVE], 2).unwrap();
    assert!(machine.run_to(usize::MAX).history().oldest() > Height(100));
    machine
}

/// The archive's, or else the genesis.
fn last_snapshot_before(height: Height) -> Height {
    static FILES: LazyLock<Vec<String>> =
        LazyLock::new(|| Machine::at_tip(&CHAIN, SETTINGS).0.files(".snapshot"));
    FILES.iter().map(|name| height_of(name)).filter(|its| *its < height).max().unwrap_or_default()
}

fn height_of(snapshot: &str) -> Height {
    Height(snapshot.trim_end_matches(".snapshot").parse().unwrap())
}

fn first_within(seconds: f64) -> Height {
    let is_young = |block: &&Block| (CHAIN.tip.header.time - block.header.time).as_secs_f64() < seconds;
    CHAIN.blocks().iter().find(is_young).unwrap().header.height
}

/// From the opening balances of a statement of the last `seconds`.
fn assert_reads_the_last(seconds: u64, process: &Process) {
    for height in first_within(seconds as f64).0 - 1..=CHAIN.tip.header.height.0 {
        process.check_accounts(Height(height)).expect("no state precedes the fetched blocks");
    }
}

fn holds_all_from(process: &Process, height: Height) -> bool {
    let held = process.history().commits_from(height).map(|commit| commit.map(Into::into));
    held.collect::<Result<Vec<_>, _>>().is_ok_and(|held| CHAIN.commits.ends_with(&held))
}

#[test]
fn a_validator_that_prunes_fills_a_gap_as_far_back_as_it_keeps_history_and_no_further() {
    for (turns, seconds) in [(0, 1), (0, 40), (60, 40), (60, 70), (0, 86_400), (60, 86_400)] {
        let machine = jumper(turns, keeping(seconds));
        let (skipped_to, mut process) =
            (machine.start().unwrap().history().oldest(), machine.start().unwrap());
        process.ask(&[&ARCHIVE], 20).unwrap();
        for process in [process, machine.start().unwrap()] {
            assert!(holds_all_from(&process, first_within(seconds as f64)), "{turns} turns, {seconds} s");
            assert_reads_the_last(seconds, &process);
            let anchor = last_snapshot_before(first_within(seconds as f64));
            assert!(
                process.history().oldest() >= anchor.next().min(skipped_to),
                "{turns} turns, {seconds} s"
            );
        }
    }
}

#[test]
fn a_young_block_is_fetched_although_the_one_before_it_is_too_old_to_keep() {
    let age = CHAIN.tip.header.time - CHAIN.blocks()[0].header.time;
    let settings = Settings { retain: Some(age + Duration::from_micros(1)), ..SETTINGS };
    let mut process = jumper(0, settings).start().unwrap();
    process.ask(&[&ARCHIVE], 20).unwrap();
    assert!(holds_all_from(&process, Height(1)));
}

#[test]
fn a_new_disk_that_prunes_reads_balances_from_before_its_snapshot() {
    let mut process = jumper(0, keeping(40)).start().unwrap();
    let skipped = Height(process.history().oldest().0 - 2);
    process.ask(&[&ARCHIVE], 20).unwrap();
    assert!(holds_all_from(&process, skipped));
    process.check_accounts(skipped).expect("no state precedes the fetched blocks");
}

#[test]
fn every_balance_of_the_retention_outlasts_disks_that_are_replaced_one_from_another() {
    let mut source = Machine::at_tip(&CHAIN, keeping(40)).1.replica.reader;
    for _ in 0..3 {
        let machine = jumper(0, keeping(40));
        let mut process = machine.start().unwrap();
        process.ask(&[&source], 1).unwrap();
        while process.replica.chores.blocks_owed() > 0 {
            process.ask(&[&source], 1).unwrap();
            assert!(process.now < Time(0) + Duration::from_secs(60));
        }
        assert_reads_the_last(40, &process);
        machine.crash(None);
        process = machine.start().unwrap();
        assert_reads_the_last(40, &process);
        source = process.replica.reader;
    }
}

#[test]
fn one_peer_neither_withholds_the_older_snapshot_nor_has_the_whole_chain_fetched() {
    let whole = Machine::at_tip(&CHAIN, NO_SNAPSHOTS).1.replica.reader;
    let anchor = last_snapshot_before(first_within(40.0));
    assert!(anchor > Height(0));
    let (spoilt, process) = Machine::at_tip(&CHAIN, SETTINGS);
    spoilt.spoil(spoilt.files(".snapshot").iter().find(|name| height_of(name) == anchor).unwrap(), 60);
    for first in [&whole, &process.replica.reader] {
        let mut process = jumper(0, keeping(40)).start().unwrap();
        process.ask(&[first, &ARCHIVE, &ARCHIVE], 120).unwrap();
        assert_reads_the_last(40, &process);
        assert_eq!(process.history().oldest(), anchor.next());
    }
}

#[test]
fn a_new_disk_gets_all_that_peers_hold_although_they_have_pruned_the_start() {
    let peers = [20, 60].map(|seconds| Machine::at_tip(&CHAIN, keeping(seconds)).1.replica.reader);
    let oldest = peers[1].history().oldest();
    assert!(oldest > Height(1));
    for settings in [SETTINGS, keeping(86_400)] {
        let mut process = jumper(0, settings).start().unwrap();
        assert!(process.replica.chores.blocks_owed() > 100);
        process.ask(&peers.each_ref(), 120).unwrap();
        assert_eq!(process.replica.chores.blocks_owed(), 0);
        // The first commit that a peer holds only shows where to begin.
        let second = peers[1].history().commit(oldest).unwrap().headers().next_back().unwrap().height.next();
        let held = process.history().oldest();
        assert!(
            held <= second && holds_all_from(&process, held),
            "it holds {held} on, and its peer {oldest}"
        );
    }
}

#[test]
fn turning_pruning_on_removes_a_new_disks_old_patches_before_the_disk_is_full() {
    let mut machine = Machine::new(&CHAIN, NO_SNAPSHOTS);
    let mut process = machine.start().unwrap();
    process
        .replica
        .chores
        .download(process.now, DownloadInput::Wanted { peers: vec![ValidatorId(1)] })
        .unwrap();
    process.ask(&[&ARCHIVE], 2).unwrap();
    let first_half = Machine::new(&CHAIN, SETTINGS).run_to(CHAIN.turns.len() / 2).replica.reader;
    machine.start().unwrap().ask(&[&first_half], 10).unwrap();
    assert_ne!(machine.files(".patch"), [""; 0]);
    machine.settings = keeping(1);
    // With room to spare they stay, since younger balances may be read by way of them.
    machine.recover();
    assert_ne!(machine.files(".patch"), [""; 0]);
    machine.data.set_capacity(Some(machine.data.used() + 2 * SETTINGS.segment_bytes as usize));
    machine.recover();
    assert_eq!(machine.files(".patch"), [""; 0]);
}

#[test]
fn the_scrub_comes_to_new_damage_although_every_process_ends_before_a_pass_would() {
    // The scrub begins after three seconds, and a pass over these takes two more.
    let chain = Chain::new(9, 2_000);
    let (machine, _) = Machine::at_tip(
        &chain,
        Settings { segment_bytes: 64 << 10, snapshot_every_transfers: 1, ..SETTINGS },
    );
    let segments = machine.files(".log");
    machine.data.break_sector(&segments[segments.len() * 3 / 4], 20_000);
    let is_found = |_| {
        let mut process = machine.start_alone().unwrap();
        assert_eq!(process.replica.recovered.standstill, None);
        while process.now < Time(0) + Duration::from_millis(4_200) {
            process.do_chores().unwrap();
        }
        !process.replica.chores.take_frames().is_empty()
    };
    assert!((0..6).position(is_found).unwrap() > 0);
}

#[test]
fn the_size_by_which_the_scrub_sets_its_pace_follows_the_log_as_it_grows_and_is_pruned() {
    let chain = Chain::new(4, 120);
    let [whole, pruned] = [SETTINGS, PRUNING].map(|settings| {
        let (machine, process) = Machine::at_tip(&chain, settings);
        let segments = process.history().log_bytes() / u64::from(settings.segment_bytes);
        // The oldest segment may rest on batches in the one before, which is then kept too.
        assert!((segments..=segments + 1).contains(&(machine.files(".log").len() as u64)));
        segments
    });
    assert!(whole > 2 * pruned);
}

#[test]
fn an_observer_owes_its_oldest_blocks_until_the_last_validator_has_answered() {
    let (mut machine, process) = Machine::at_tip(&CHAIN, keeping(20));
    drop(process);
    let pruned = Machine::at_tip(&CHAIN, keeping(20)).1.replica.reader;
    machine.settings = Settings { me: ValidatorId::OBSERVER, ..SETTINGS };
    let mut process = machine.start().unwrap();
    process.ask_but(Some(ValidatorId(2)), &[&pruned], 60).unwrap();
    assert!(process.replica.chores.blocks_owed() > 0);
    process.ask(&[&pruned], 600).unwrap();
    assert_eq!(process.replica.chores.blocks_owed(), 0);
}
