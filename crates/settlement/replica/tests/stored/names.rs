//! The archive of names: through pruning, crashes, damage and downloads. Every chain here reruns old names, so a
//! replica that has lost one makes other blocks than the chain's.

use std::sync::LazyLock;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::LedgerJob;
use switchyard_engine::wire::Message;
use switchyard_ledger::{NameReader, Wanted};
use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::{Chain, PROTOCOLS, Turn};
use crate::machine::*;

const PAGE_BYTES: u64 = 64 << 10;
/// The first byte of a page of names in a reply.
const REPLY_NAMES: u8 = 6;
const KEEPING: Settings = Settings { segment_bytes: 256 << 10, ..SETTINGS };
const FORGETTING: Settings = Settings { segment_bytes: 256 << 10, ..PRUNING };

/// About eighteen pages.
pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::with_names(9, 80, 100));
static USES: LazyLock<Vec<(Scope, String, Height)>> = LazyLock::new(|| {
    let named = |Block { header, entries }| {
        let contents = entries.into_iter().map(|entry: Entry| entry.submission.content);
        contents.filter_map(move |content| Some((content.scope(), content.name?.label, header.height)))
    };
    CHAIN.blocks().into_iter().flat_map(named).collect()
});
static PEER: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, FORGETTING).1.replica.reader);

/// The block that holds the line with this offset under a name.
pub fn height_of(
    reader: &Reader,
    scope: Scope,
    label: &str,
    line: u32,
) -> Result<Option<Height>, Unreadable> {
    let name = NameReader { names: &reader.names().unwrap(), scope, label };
    Ok(match name.state(Wanted { job: None, start: line, submissions_max: 1 })? {
        NameState::Job(job) => job.cuts.first().map(|cut| cut.height),
        NameState::Unused => None,
        other => panic!("the name is {other:?}"),
    })
}

/// Checks the process's state, and one name in `step`.
#[track_caller]
fn assert_whole(process: &Process, step: usize) {
    let reader = &process.replica.reader;
    assert_eq!(*reader.ledger().read().certified(), CHAIN.tip.header);
    for (scope, label, height) in USES.iter().step_by(step) {
        let heights = [0, 1].map(|line| height_of(reader, *scope, label, line).unwrap());
        assert_eq!(heights, [Some(*height), None], "{label}");
    }
}

/// Runs the chores for a while, or until they want a new start. Each reply passes through `spoil`. Returns how
/// many pages of names came.
fn talk(process: &mut Process, seconds: u64, mut spoil: impl FnMut(ValidatorId, &mut Vec<u8>)) -> usize {
    let (end, mut pages) = (process.now + Duration::from_secs(seconds), 0);
    while process.now < end && !process.replica.chores.must_reopen() {
        process.do_chores().unwrap();
        for (peer, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let Ok(Message::Stored(mut bytes)) = Message::decode(&PEER.serve(&request).frames[0]) else {
                continue;
            };
            spoil(peer, &mut bytes);
            pages += usize::from(bytes.first() == Some(&REPLY_NAMES));
            process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes }).unwrap();
        }
    }
    pages
}

fn download(process: &mut Process, spoil: impl FnMut(ValidatorId, &mut Vec<u8>)) -> usize {
    let peers = (1..4).map(ValidatorId).collect();
    process.replica.chores.download(process.now, DownloadInput::Wanted { peers }).unwrap();
    talk(process, 10, spoil)
}

fn first_peer_forges(peer: ValidatorId, reply: &mut [u8]) {
    if peer == ValidatorId(1) && reply[0] == REPLY_NAMES {
        reply[1000] ^= 1;
    }
}

/// Whether the executor answers a proposal that reruns the chain's first names.
fn executes_old_names(process: &mut Process) -> bool {
    let Some(Turn::Vote { step, .. }) =
        CHAIN.turns.iter().find(|turn| matches!(turn, Turn::Vote { step, .. } if !step.batches.is_empty()))
    else {
        unreachable!()
    };
    let proposal = proposal_after_the_tip(step.proposal.batches.clone());
    process.replica.executor.run(LedgerJob::Execute { proposal, batches: step.batches.clone() }).is_some()
}

fn proposal_after_the_tip(batches: Vec<BatchRef>) -> Proposal {
    let (parent, time) = (&CHAIN.tip.anchor, CHAIN.tip.header.time + Duration::from_secs(3600));
    let any = ProposalContent::clone(&CHAIN.commits[0].steps[0].proposal);
    Proposal::new(ProposalContent {
        parent: parent.id,
        sequence: parent.sequence.next(),
        time,
        batches,
        ..any
    })
}

#[test]
fn names_outlast_pruning_and_a_restart_and_only_the_newest_are_in_memory() {
    let (mut machine, process) = Machine::at_tip(&CHAIN, FORGETTING);
    assert!(process.history().oldest() > Height(50) && USES.len() > 10_000, "{} names", USES.len());
    assert_eq!(process.replica.reader.ledger().read().closed_name_pages(0).count(), 0);
    let runs = machine.files(".names-index");
    assert!(runs.len() <= 3 && runs[0].starts_with("0000000000-0000000016"), "{runs:?}");
    assert_whole(&process, 1);
    machine.crash(None);
    assert_whole(&machine.run_to(usize::MAX), 1);
}

/// Later releases must read this file, so a change of its checksum needs a new format version.
#[test]
fn names_are_written_as_they_always_were() {
    let checksum = |chain| {
        let file = Machine::at_tip(chain, FORGETTING).0.data.open("names").unwrap().unwrap();
        crc32fast::hash(&file.read(PAGE_BYTES, 4 * PAGE_BYTES as usize).unwrap())
    };
    let of_0_6_0 =
        Chain::of_release(Rules::Revised, FormatVersion::V2, 9, 0).named_under(Rules::Revised, 30, 100);
    assert_eq!([&of_0_6_0, &CHAIN].map(checksum), [3_126_099_383, 743_733_097]);
}

#[test]
fn a_crash_at_any_step_loses_no_name() {
    for seed in 0..6 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut machine = Machine::new(&CHAIN, [KEEPING, FORGETTING][seed as usize % 2]);
        for _ in 0..16 {
            machine.data.fail_after(Some(random.random_range(0..400)));
            if let Ok(mut process) = machine.start() {
                assert_eq!(process.replica.recovered.amnesia, None, "seed {seed}");
                _ = machine.follow(&mut process, usize::MAX);
            }
            machine.crash(random.random_ratio(4, 5).then(|| random.random()));
        }
        assert_whole(&machine.run_to(usize::MAX), 7);
    }
}

#[test]
fn a_download_brings_only_the_pages_that_are_lacking_and_takes_no_false_one() {
    let pages_after = |turns| {
        let mut machine = Machine::new(&CHAIN, FORGETTING);
        let mut process = machine.run_to(turns);
        let pages = download(&mut process, |peer, reply| first_peer_forges(peer, reply));
        assert!(process.replica.chores.must_reopen());
        machine.crash(None);
        let process = machine.run_to(usize::MAX);
        assert_whole(&process, 1);
        pages
    };
    assert!(pages_after(CHAIN.turns.len() / 2) < pages_after(0));
}

#[test]
fn a_download_that_was_cut_short_does_not_fetch_its_pages_again() {
    let mut machine = Machine::new(&CHAIN, FORGETTING);
    let all = download(&mut machine.backup().start().unwrap(), |_, _| {});
    let mut process = machine.start().unwrap();
    let withhold_the_oldest = |_, reply: &mut Vec<u8>| {
        if reply[0] == REPLY_NAMES && reply[1] < 3 {
            reply.clear();
        }
    };
    download(&mut process, withhold_the_oldest);
    assert!(!process.replica.chores.must_reopen() && all > 10);
    assert_eq!(download(&mut machine.start().unwrap(), |_, _| {}), 3);
    assert_whole(&machine.run_to(usize::MAX), 7);
}

#[test]
fn damaged_pages_are_found_unasked_and_fetched_while_the_validator_runs() {
    for harm in HARMS {
        let (machine, _) = Machine::at_tip(&CHAIN, FORGETTING);
        let mut process = machine.start().unwrap();
        [1, 2, 5].iter().for_each(|slot| harm(&machine, "names", slot * PAGE_BYTES + 900));
        talk(&mut process, 5, |peer, reply| first_peer_forges(peer, reply));
        assert!(!process.replica.chores.must_reopen());
        assert_whole(&process, 1);
    }
}

#[test]
fn an_executor_that_meets_damage_stands_still_until_it_is_mended() {
    let (whole, _) = Machine::at_tip(&CHAIN, FORGETTING);
    let index = whole.files(".names-index").remove(0);
    let buckets =
        (2..whole.data.open(&index).unwrap().unwrap().size().unwrap() / 2048).map(|slot| slot * 2048 + 20);
    for (file, offsets) in [("names", vec![PAGE_BYTES + 900]), (&index, buckets.collect())] {
        let machine = whole.backup();
        let mut process = machine.start().unwrap();
        offsets.into_iter().for_each(|offset| machine.spoil(file, offset));
        assert!(!executes_old_names(&mut process));
        let (proposal, batches) = (proposal_after_the_tip(Vec::new()), Vec::new());
        assert!(process.replica.executor.run(LedgerJob::Execute { proposal, batches }).is_none());
        talk(&mut process, 5, |_, _| {});
        assert!(process.replica.chores.must_reopen());
        let mut process = machine.start().unwrap();
        assert_eq!(process.replica.recovered.amnesia, None);
        assert_whole(&process, 7);
        assert!(executes_old_names(&mut process));
    }
}

#[test]
fn a_page_that_no_peer_has_either_is_made_again_from_a_whole_log() {
    let (machine, _) = Machine::at_tip(&CHAIN, KEEPING);
    let copy = machine.backup();
    let (mut process, peer) = (machine.start().unwrap(), copy.start().unwrap().replica.reader);
    [&machine, &copy].iter().for_each(|its| its.spoil("names", PAGE_BYTES + 900));
    assert!(!executes_old_names(&mut process));
    process.ask(&[&peer], 5).unwrap();
    assert!(process.replica.chores.must_reopen());
    let mut process = machine.start().unwrap();
    assert_eq!(process.replica.recovered.amnesia, None);
    assert_whole(&process, 7);
    assert!(executes_old_names(&mut process));
}

#[test]
fn a_pruned_log_keeps_its_ledger_while_no_peer_has_the_page() {
    let (machine, _) = Machine::at_tip(&CHAIN, FORGETTING);
    let copy = machine.backup();
    let (mut process, peer) = (machine.start().unwrap(), copy.start().unwrap().replica.reader);
    [&machine, &copy].iter().for_each(|its| its.spoil("names", PAGE_BYTES + 900));
    assert!(!executes_old_names(&mut process));
    process.ask(&[&peer], 60).unwrap();
    assert!(!process.replica.chores.must_reopen());
}

#[test]
fn distant_peers_mend_a_page() {
    for round_trip in [600, 5000].map(Duration::from_millis) {
        let (machine, _) = Machine::at_tip(&CHAIN, FORGETTING);
        let mut process = machine.start().unwrap();
        machine.spoil("names", PAGE_BYTES + 900);
        assert!(!executes_old_names(&mut process));
        process.ask_afar(&PEER, round_trip, 10);
        assert!(process.replica.chores.must_reopen());
        assert!(executes_old_names(&mut machine.start().unwrap()));
    }
}

#[test]
fn lost_names_are_made_again_from_a_whole_log_and_fetched_after_a_pruned_one() {
    let harms: [fn(&Machine); 2] = [
        |machine| machine.data.remove("names").unwrap(),
        // The start's own replay then meets the damage.
        |machine| (1..8).for_each(|slot| machine.spoil("names", slot * PAGE_BYTES + 900)),
    ];
    for (harm, settings) in harms.into_iter().flat_map(|harm| [(harm, KEEPING), (harm, FORGETTING)]) {
        let (mut machine, _) = Machine::at_tip(&CHAIN, settings);
        harm(&machine);
        let mut process = machine.start_alone().unwrap();
        assert_eq!(process.replica.recovered.amnesia, None);
        assert_eq!(process.replica.recovered.standstill.is_some(), settings.retain.is_some());
        talk(&mut process, 20, |peer, reply| first_peer_forges(peer, reply));
        assert_whole(&machine.start_alone().unwrap(), 7);
        assert_whole(&machine.run_to(usize::MAX), 7);
    }
}

#[test]
fn validators_that_prune_and_have_each_lost_another_page_mend_each_other() {
    let (whole, _) = Machine::at_tip(&CHAIN, FORGETTING);
    whole.files(".names-index").iter().for_each(|name| whole.data.remove(name).unwrap());
    let machines = [1, 2].map(|slot| (whole.backup(), slot));
    machines.iter().for_each(|(machine, slot)| machine.spoil("names", slot * PAGE_BYTES + 900));
    let mut processes = machines.each_ref().map(|(machine, _)| machine.start_alone().unwrap());
    let readers = processes.each_ref().map(|process| process.replica.reader.clone());
    for (me, (machine, _)) in machines.iter().enumerate() {
        processes[me].ask(&[&readers[1 - me]], 10).unwrap();
        assert!(processes[me].replica.chores.must_reopen());
        assert_whole(&machine.start_alone().unwrap(), 7);
    }
}

#[test]
fn a_start_makes_every_damaged_index_again() {
    let (machine, _) = Machine::at_tip(&CHAIN, Settings { snapshot_every_transfers: u64::MAX, ..KEEPING });
    for index in machine.files(".names-index") {
        let slots = machine.data.open(&index).unwrap().unwrap().size().unwrap() / 4096;
        (2..slots * 3 / 4).for_each(|slot| machine.spoil(&index, slot * 4096 + 20));
    }
    assert_whole(&machine.start_alone().unwrap(), 7);
}

/// The files of names are from a chain that has gone another way after the same first half.
#[test]
fn no_page_and_no_index_outlives_the_chain_that_it_came_from() {
    let given_up = Chain::parted_from(Chain::with_names(9, 40, 100), 60);
    let (backup, _) = Machine::at_tip(&given_up, KEEPING);
    let (half, all) = (Chain::with_names(9, 40, 100).turns.len(), CHAIN.turns.len());
    let no_snapshots = Settings { snapshot_every_transfers: u64::MAX, ..KEEPING };
    for (turns, settings) in [(half, KEEPING), (half, no_snapshots), (all, KEEPING), (all, no_snapshots)] {
        for suffixes in [&["names", ".names-index"][..], &["names"], &[".names-index"]] {
            let mut machine = Machine::new(&CHAIN, settings);
            machine.run_to(turns);
            let files = suffixes.iter().flat_map(|suffix| backup.files(suffix));
            files.for_each(|name| machine.restore(&backup, &name));
            let process = machine.run_to(all);
            assert_whole(&process, 5);
            for label in (1_010_000..1_010_100).map(|number: u32| (number % 8, number.to_string())) {
                let scope = Scope::Account(AccountId(label.0));
                assert_eq!(height_of(&process.replica.reader, scope, &label.1, 0), Ok(None));
            }
            machine.crash(None);
            assert_whole(&machine.run_to(all), 5);
        }
    }
}

#[test]
fn pages_whose_sync_has_failed_are_written_again() {
    let mut original = Machine::new(&CHAIN, FORGETTING);
    original.run_to(CHAIN.turns.len() / 2);
    for changes in 0..60 {
        let mut machine = original.backup();
        let mut process = machine.start().unwrap();
        machine.data.fail_after(Some(changes));
        assert!(machine.follow(&mut process, usize::MAX).is_err());
        machine.data.fail_after(None);
        machine.run_to(usize::MAX);
        machine.crash(None);
        let process = machine.run_to(usize::MAX);
        assert_eq!(process.replica.recovered.amnesia, None, "after {changes} changes");
        assert_whole(&process, 101);
    }
}

#[test]
fn no_file_is_removed_for_an_error_that_is_not_damage() {
    let (original, _) = Machine::at_tip(&CHAIN, FORGETTING);
    let kept = |machine: &Machine| ["names", ".names-index", ".snapshot"].map(|suffix| machine.files(suffix));
    for reads in 0.. {
        let machine = original.backup();
        machine.data.fail_reads_after(Some(reads));
        let opened =
            open(&machine.disks(), &CHAIN.genesis, || CHAIN.accounts.iter().copied(), PROTOCOLS, FORGETTING);
        let (scope, label, _) = &USES[0];
        let found = opened.map(|replica| height_of(&replica.reader, *scope, label, 0));
        assert_eq!(kept(&machine), kept(&original), "after {reads} reads");
        if let Ok(Ok(found)) = found {
            return assert!(found.is_some());
        }
    }
}
