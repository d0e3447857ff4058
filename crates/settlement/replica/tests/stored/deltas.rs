//! Starts from deltas. Every start here also checks its tip and its accounts against the chain. `faults.rs` cuts the power.

use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

const ONLY_DELTAS: Settings = Settings { delta_every_transfers: 30, ..NO_SNAPSHOTS };
const BOTH: Settings = Settings { snapshot_every_transfers: 150, ..ONLY_DELTAS };

/// The height from which a start has replayed, if that was fewer than 64 blocks.
fn replayed_from(process: &Process) -> Height {
    process.replica.reader.ledger().read().live().unwrap().oldest_readable()
}

fn end_of_file(name: &str) -> Height {
    Height(name.split(['-', '.']).rev().nth(1).unwrap().parse().unwrap())
}

fn newest_delta(machine: &Machine) -> Height {
    end_of_file(machine.files(".delta").last().expect("it has a delta"))
}

#[test]
fn a_start_replays_only_what_follows_the_newest_delta() {
    for chain in [Chain::new(1, 150), Chain::with_names(2, 40, 150), Chain::with_accounts(3, 100, 20_000)] {
        for settings in [ONLY_DELTAS, BOTH, Settings { retain: PRUNING.retain, ..BOTH }] {
            let mut machine = Machine::new(&chain, settings);
            let mut starts_from_deltas = 0;
            for turn in (0..chain.turns.len()).step_by(17) {
                drop(machine.run_to(turn));
                let snapshot = machine.files(".snapshot").last().map(|name| end_of_file(name));
                if let Some(newest) = machine.files(".delta").last().map(|name| end_of_file(name)) {
                    assert!(replayed_from(&machine.start().unwrap()) >= newest);
                    starts_from_deltas += usize::from(Some(newest) > snapshot);
                }
            }
            assert!(starts_from_deltas > 2);
            assert_eq!(machine.run_to(usize::MAX).history().tip(), chain.tip.header);
        }
    }
}

#[test]
fn a_planned_stop_leaves_nothing_to_replay() {
    let chain = Chain::new(1, 40);
    let (machine, mut process) =
        Machine::at_tip(&chain, Settings { delta_every_transfers: 1000, ..NO_SNAPSHOTS });
    assert!(machine.files(".delta").is_empty());
    process.replica.executor.finish();
    process.replica.chores.finish().unwrap();
    drop(process);
    assert_eq!(replayed_from(&machine.start().unwrap()), chain.tip.header.height);
}

#[test]
fn a_snapshot_removes_the_deltas_before_it() {
    let chain = Chain::new(1, 150);
    let (machine, _) = Machine::at_tip(&chain, BOTH);
    let snapshot = end_of_file(machine.files(".snapshot").last().unwrap());
    assert!(machine.files(".delta").iter().all(|name| end_of_file(name) > snapshot));
}

#[test]
fn a_damaged_or_missing_delta_leaves_those_before_it_and_the_next_delta_closes_the_break() {
    let chain = Chain::new(1, 60);
    let mut machine = Machine::new(&chain, ONLY_DELTAS);
    drop(machine.run_to(110));
    let names = machine.files(".delta");
    let [.., sound, victim, _] = &names[..] else { panic!("too few deltas") };
    let falls_back = |mut copy: Machine| {
        assert_eq!(replayed_from(&copy.start().unwrap()), end_of_file(sound));
        drop(copy.run_to(usize::MAX));
        assert_eq!(replayed_from(&copy.start().unwrap()), newest_delta(&copy));
    };
    for (harm, offset) in
        HARMS.iter().flat_map(|harm| machine.middles_of_chunks(victim).into_iter().map(move |at| (harm, at)))
    {
        let copy = machine.backup();
        harm(&copy, victim, offset);
        falls_back(copy);
    }
    let copy = machine.backup();
    copy.data.remove(victim).unwrap();
    falls_back(copy);
}

/// Its checksums hold, so only the state root can tell.
#[test]
fn a_delta_under_another_name_gives_no_wrong_state() {
    let chain = Chain::new(1, 30);
    let (machine, _) = Machine::at_tip(&chain, ONLY_DELTAS);
    let names = machine.files(".delta");
    let last = names.last().unwrap();
    names[..names.len() - 1].iter().for_each(|name| machine.data.remove(name).unwrap());
    machine.data.rename(last, &format!("{:020}-{:020}.delta", 0, end_of_file(last).0)).unwrap();
    assert_eq!(replayed_from(&machine.start().unwrap()), Height(0));
    assert!(machine.files(".delta").is_empty());
}

#[test]
fn deltas_beyond_the_log_are_removed() {
    let chain = Chain::new(1, 60);
    let mut machine = Machine::new(&chain, ONLY_DELTAS);
    drop(machine.run_to(80));
    let old = machine.backup();
    let (tip, newest) = (old.backup().recover().tip, newest_delta(&old));
    drop(machine.run_to(usize::MAX));
    machine.files(".delta").iter().for_each(|name| old.restore(&machine, name));
    assert_eq!(old.recover().tip, tip);
    assert_eq!(newest_delta(&old), newest);
}

#[test]
fn deltas_of_a_chain_that_a_recovery_has_given_up_are_removed() {
    let canonical = Chain::new(7, 30).recovered().continued(60);
    for commits in [45, 60, 91] {
        let given_up = Chain::new(7, commits);
        let (other, _) = Machine::at_tip(&given_up, ONLY_DELTAS);
        let (machine, _) = Machine::at_tip(&canonical, NO_SNAPSHOTS);
        other.files(".delta").iter().for_each(|name| machine.restore(&other, name));
        assert!(newest_delta(&machine) > Chain::new(7, 31).tip.header.height);
        let recovered = machine.recover();
        assert_eq!((recovered.tip, recovered.amnesia), (canonical.tip.clone(), None));
        assert!(machine.files(".delta").is_empty());
    }
}

#[test]
fn a_delta_whose_names_are_lost_is_passed_over() {
    let chain = Chain::with_names(2, 30, 150);
    let (machine, _) = Machine::at_tip(&chain, ONLY_DELTAS);
    let newest = newest_delta(&machine);
    machine.data.remove("names").unwrap();
    let process = machine.start().unwrap();
    assert_eq!(process.history().tip(), chain.tip.header);
    assert!(replayed_from(&process) < newest);
}

#[test]
fn deltas_lead_across_a_new_era_and_begin_after_the_upgrade() {
    let rekeyed = Chain::parted_from(Chain::new(4, 20), 30);
    let (machine, _) = Machine::at_tip(&rekeyed, ONLY_DELTAS);
    assert_eq!(replayed_from(&machine.start().unwrap()), newest_delta(&machine));

    let upgraded = Chain::of_earlier_release(FormatVersion::V2, 5, 20).continued(120);
    for settings in [ONLY_DELTAS, BOTH] {
        let mut machine = Machine::new(&upgraded, settings);
        (0..upgraded.turns.len()).step_by(23).for_each(|turn| drop(machine.run_to(turn)));
        assert_eq!(machine.run_to(usize::MAX).history().tip(), upgraded.tip.header);
    }
}

#[test]
fn a_rewind_takes_back_the_deltas_of_its_blocks() {
    let (chain, mut removed) = (Chain::new(7, 80), 0);
    let mut machine = Machine::new(&chain, Settings { delta_every_transfers: 1, ..NO_SNAPSHOTS });
    for turn in 0..chain.turns.len() {
        let height = machine.run_to(turn).history().tip().height;
        let mut rewound = machine.backup();
        if rewind_to_block(&rewound.disks(), height).unwrap() {
            removed += machine.files(".delta").len() - rewound.files(".delta").len();
            assert_eq!(rewound.run_to(usize::MAX).history().tip(), chain.tip.header);
        }
    }
    assert!(removed > 0);
}

/// Each life is far shorter than a snapshot usually takes.
#[test]
fn restarts_that_cut_every_snapshot_short_do_not_let_the_deltas_pile_up() {
    let chain = Chain::with_accounts(3, 150, 20_000);
    let settings = Settings { delta_every_transfers: 1, ..SETTINGS };
    let mut machine = Machine::new(&chain, settings);
    for turn in (0..chain.turns.len()).step_by(8) {
        let mut process = machine.start().unwrap();
        machine.follow(&mut process, turn).unwrap();
    }
    let snapshot = end_of_file(machine.files(".snapshot").last().expect("one has been finished"));
    assert!(snapshot.0 + 60 > chain.tip.header.height.0, "{snapshot}");
}
