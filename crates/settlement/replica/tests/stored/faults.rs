//! Seeded runs in which the disk fails at any step, a start's own steps included.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_replica::{MemoryDisk, ReadError, Settings};
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

const RUNS_PER_CHAIN: u64 = 25;

/// `STORE_SEEDS` asks for more chains than the default.
fn for_each_seed(run: impl Fn(&mut Machine, &mut ChaCha8Rng)) {
    let chains = std::env::var("STORE_SEEDS").map_or(8, |count| count.parse().unwrap());
    for (chain_seed, chain) in (0..chains).map(|seed| (seed, Chain::new(seed, 50))) {
        for seed in chain_seed * RUNS_PER_CHAIN..(chain_seed + 1) * RUNS_PER_CHAIN {
            println!("seed {seed}");
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let segment_bytes = 1 << random.random_range(9..17);
            let settings = [SETTINGS, NO_SNAPSHOTS, PRUNING][random.random_range(..3usize)];
            for delta_every_transfers in [u64::MAX, 1 + seed % 8] {
                let settings = Settings { segment_bytes, delta_every_transfers, ..settings };
                run(&mut Machine::new(&chain, settings), &mut random.clone());
            }
        }
    }
}

/// Starts and runs until `fail` has made a disk fail, then kills the process or cuts the power.
fn lives_lose_nothing(fail: impl Fn(&Machine, &mut ChaCha8Rng)) {
    for_each_seed(|machine, random| {
        for _ in 0..12 {
            fail(machine, random);
            if let Ok(mut process) = machine.start() {
                assert_eq!(process.replica.recovered.amnesia, None);
                assert!(machine.is_whole(&process.replica.recovered));
                _ = machine.follow(&mut process, usize::MAX);
            }
            if random.random_ratio(3, 4) {
                machine.crash(random.random_ratio(4, 5).then(|| random.random()));
            }
        }
        machine.crash(None);
        let process = machine.run_to(usize::MAX);
        assert_eq!(process.replica.recovered.amnesia, None);
        let oldest = process.history().oldest();
        assert!(oldest == Height(1) || machine.settings.retain.is_some());
        let held: Vec<_> =
            process.history().commits_from(oldest).map(|commit| commit.unwrap().into()).collect();
        assert!(machine.chain.commits.ends_with(&held));
    });
}

#[test]
fn a_crash_at_any_step_loses_nothing_confirmed_and_is_not_amnesia() {
    lives_lose_nothing(|machine, random| {
        let disk = if random.random_ratio(1, 5) { &machine.mark } else { &machine.data };
        disk.fail_after(Some(random.random_range(0..128) >> random.random_range(0..4)));
    });
}

#[test]
fn a_full_disk_is_an_error_and_loses_nothing_confirmed() {
    lives_lose_nothing(|machine, random| {
        machine.data.set_capacity(Some(machine.data.used() + random.random_range(0..20_000)));
    });
}

#[test]
fn what_a_start_recovers_is_durable() {
    for_each_seed(|machine, random| {
        let mut process = machine.start().unwrap();
        machine.data.fail_after(Some(random.random_range(0..300)));
        _ = machine.follow(&mut process, usize::MAX);
        machine.data.fail_after(None);
        let first = machine.recover();
        machine.crash(None);
        let second = machine.recover();
        assert_eq!((first.tip, first.checkpoint), (second.tip, second.checkpoint));
        assert_eq!(first.uncertified, second.uncertified);
    });
}

#[test]
fn a_flipped_byte_is_harmless_or_reported_and_never_gives_a_wrong_answer() {
    for_each_seed(|machine, random| {
        machine.run_to(random.random_range(1..machine.chain.turns.len()));
        machine.data.flip(random.random());
        let process = machine.start_with_help().unwrap();
        let recovered = &process.replica.recovered;
        assert!(recovered.amnesia.is_some() || machine.is_whole(recovered));
        for height in (1..=recovered.tip.header.height.0).map(Height) {
            match process.history().commit(height) {
                Ok(commit) => assert!(
                    commit.finality(height).is_some() && machine.chain.commits.contains(&commit.into())
                ),
                Err(error) => assert!(!matches!(error, ReadError::Behind { .. })),
            }
        }
        assert_eq!(machine.run_to(usize::MAX).history().tip(), machine.chain.tip.header);
    });
}

#[test]
fn no_crash_during_a_repair_makes_a_damaged_disk_look_intact() {
    for_each_seed(|machine, random| {
        machine.run_to(random.random_range(20..machine.chain.turns.len()));
        match random.random_range(0..3) {
            0 => machine.mark.wipe(),
            1 => machine.data.wipe(),
            _ => machine.data.flip(random.random()),
        }
        let has_lost = machine.backup().recover_with_help().amnesia.is_some();
        for _ in 0..4 {
            let disk: &MemoryDisk = if random.random() { &machine.mark } else { &machine.data };
            disk.fail_after(Some(random.random_range(0..16)));
            _ = machine.start_with_help();
            machine.crash(Some(random.random()));
            assert_eq!(machine.backup().recover_with_help().amnesia.is_some(), has_lost);
        }
    });
}

#[test]
fn an_unreadable_sector_in_any_file_stops_no_start_and_never_passes_for_a_torn_end() {
    for_each_seed(|machine, random| {
        machine.run_to(random.random_range(1..machine.chain.turns.len()));
        let disk = if random.random_ratio(1, 10) { &machine.mark } else { &machine.data };
        let names = disk.list().unwrap();
        let name = &names[random.random_range(..names.len())];
        let size = disk.open(name).unwrap().unwrap().size().unwrap();
        disk.break_sector(name, random.random_range(..=size));
        let recovered = machine.recover_with_help();
        assert!(recovered.amnesia.is_some() || machine.is_whole(&recovered));
        assert_eq!(machine.run_to(usize::MAX).history().tip(), machine.chain.tip.header);
    });
}

#[test]
fn a_file_that_the_medium_cannot_open_counts_as_lost() {
    let chain = Chain::new(1, 50);
    for name in ["tenure", "names", "scrubbed-history", "scrubbed-names", "mark"] {
        let (machine, _) = Machine::at_tip(&chain, SETTINGS);
        let disk = if name == "mark" { &machine.mark } else { &machine.data };
        _ = disk.create(name);
        let twin = machine.backup();
        disk.break_inode(name);
        twin.data.remove(name).and(twin.mark.remove(name)).unwrap();
        for _ in 0..2 {
            let recovered = machine.recover_with_help();
            assert!(machine.is_whole(&recovered), "{name}");
            assert_eq!(recovered.amnesia, twin.recover_with_help().amnesia, "{name}");
        }
    }
}
