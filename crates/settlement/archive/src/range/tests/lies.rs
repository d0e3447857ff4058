//! Somebody without a key removes, cuts, swaps and adds objects.

use std::fs;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::{EpochChain, Handoffs, Outcome, Timestamp};

use super::*;
use crate::GivenUp;
use crate::format::{self, INDEX, fill_folder, name_in};

const BLOCKS: u64 = 12;

/// Its gap has a fill that reaches beyond the next entry, and that has a filled gap of its own.
pub(super) fn write_whole(store: &Store) -> Vec<(String, IndexEntry)> {
    let commits = timed_chain(&Vec::from_iter(1..=BLOCKS), 10);
    let lineage = Lineage { handoffs: Handoffs::default(), decision: None };
    let (mut folder, mut start, mut all) =
        (INDEX.to_owned(), Start::of_chain(&genesis().header()), Vec::new());
    for spans in
        [&[(1, 1), (2, 2), (8, 8), (9, 10), (11, 11), (12, 12)][..], &[(3, 3), (6, 9)], &[(4, 5), (6, 6)]]
    {
        let mut inner = (folder.clone(), start.clone());
        for (number, &(first, last)) in (0..).zip(spans) {
            let entry = IndexEntry {
                network: genesis().id(),
                handoffs: store.write("handoffs/1", &lineage).unwrap(),
                commits: store
                    .write(&format!("commits/000000/{first:012}-{last:012}"), &&commits[first - 1..last])
                    .ok(),
                resumes_at: Some(Height(first as u64)).filter(|first| *first != start.header.height.next()),
                end: End::after(None, &commits[last - 1]).unwrap(),
                ..crate::index::tests::entry(number, 0)
            };
            assert!(store.append_in(&folder, &entry).unwrap());
            let before = std::mem::replace(&mut start, entry.end.start());
            if let Some(resumed) = entry.resumes_at {
                inner = (fill_folder(&before, resumed, &entry.end), before);
            }
            all.push((folder.clone(), entry));
        }
        (folder, start) = inner;
    }
    all
}

pub(super) fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths.into_iter().flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn falsify(entry: &mut IndexEntry, other: &IndexEntry, random: &mut ChaCha8Rng) {
    let height = Height(random.random_range(0..BLOCKS + 2));
    match random.random_range(0..9) {
        0 => entry.end.header.height = height,
        1 => entry.end.header.time = other.end.header.time,
        2 => (entry.end.header.height, entry.end.header.time) = (Height(u64::MAX), Timestamp(0)),
        3 => entry.resumes_at = entry.resumes_at.xor(Some(height)),
        4 => entry.commits = other.commits.clone().filter(|_| random.random()),
        5 => entry.end.certificate = other.end.certificate.clone(),
        6 => entry.given_up.push(GivenUp { first_entry: other.number, last_entry: height.0 / 2, height }),
        _ => {}
    }
}

/// Fails on a wrong answer. Returns whether it has answered everything up to its tip.
fn answers_all(archive: &Archive, truth: &[Header]) -> bool {
    let (tip, mut is_whole) = (archive.tip().height, true);
    for (nth, header) in truth[..tip.0 as usize].iter().enumerate() {
        let before =
            archive.height_before(header.time).map(|before| assert_eq!(before.next(), header.height));
        let (mut seen, last) = (Vec::new(), tip.min(Height(header.height.0 + 2)));
        let take = |header| {
            seen.push(header);
            Ok::<_, ArchiveError>(())
        };
        let scanned = archive.scan(header.height..=last, |_, block| block.header, take);
        is_whole &= before.and(scanned.map(|()| assert_eq!(seen, truth[nth..last.0 as usize]))).is_ok();
    }
    is_whole
}

#[test]
fn every_answer_is_true_or_unknown_and_an_archive_that_passes_an_audit_has_them_all() {
    let (whole, mut random) = (TempDir::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let store_in = |folder: &TempDir| Store::at(folder.path().to_str().unwrap()).unwrap();
    let entries = write_whole(&store_in(&whole));
    let truth = Vec::from_iter(
        timed_chain(&Vec::from_iter(1..=BLOCKS), 10).iter().flat_map(Commit::headers).cloned(),
    );
    let passes = |archive: &Archive| {
        let given_up = archive.given_up().map(|marks| assert_eq!(marks, []));
        given_up.and(archive.check_index(Height(1)..=archive.tip().height)).and(scan(archive)).is_ok()
    };
    let archive = Archive::open(&store_in(&whole), &genesis()).unwrap().unwrap();
    assert!(answers_all(&archive, &truth) && passes(&archive));

    for case in 0..150 {
        let copy = TempDir::new().unwrap();
        let (store, put) = (store_in(&copy), |name: &Path, bytes: &[u8]| {
            let path = copy.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap()
        });
        for file in files_in(whole.path()) {
            put(file.strip_prefix(whole.path()).unwrap(), &fs::read(&file).unwrap());
        }
        let list = |folder: &str, number: Option<u64>, entry: IndexEntry| {
            let number = number.unwrap_or_else(|| store.entries_in(folder).unwrap());
            put(name_in(folder, number).as_ref(), &format::seal(&IndexEntry { number, ..entry }).0);
        };
        for _ in 0..random.random_range(1..10) {
            let files = files_in(copy.path());
            let [file, other] = [(); 2].map(|()| files.choose(&mut random).unwrap());
            let [bytes, others] = [file, other].map(|file| fs::read(file).unwrap());
            match random.random_range(0..16) {
                0 => fs::remove_file(file).unwrap(),
                1 => fs::write(file, &bytes[..bytes.len() / 2]).unwrap(),
                2 => fs::write(file, others).and(fs::write(other, bytes)).unwrap(),
                harm => {
                    let [(folder, other), (_, entry)] =
                        [(); 2].map(|()| entries.choose(&mut random).unwrap());
                    let mut entry = entry.clone();
                    falsify(&mut entry, other, &mut random);
                    list(folder, (harm < 7).then_some(other.number), entry);
                }
            }
        }
        if random.random_ratio(3, 4) {
            list(INDEX, None, entries[5].1.clone());
        }
        if let Ok(Some(archive)) = Archive::open(&store, &genesis()) {
            assert!(answers_all(&archive, &truth) >= passes(&archive), "case {case}");
        }
    }
}

#[test]
fn nothing_that_is_only_added_changes_an_answer() {
    let commits = timed_chain(&Vec::from_iter(1..=BLOCKS), 10);
    let truth = Vec::from_iter(commits.iter().flat_map(Commit::headers).cloned());
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for case in 0..40 {
        let folder = TempDir::new().unwrap();
        let store = Store::at(folder.path().to_str().unwrap()).unwrap();
        let entries = write_whole(&store);
        for _ in 0..random.random_range(1..10) {
            let [(index, other), (_, entry)] = [(); 2].map(|()| entries.choose(&mut random).unwrap());
            let number = store.entries_in(index).unwrap() + [0, 0, 0, 1 << 30].choose(&mut random).unwrap();
            let first = random.random_range(0..commits.len());
            let mut part = commits[first..=random.random_range(first..commits.len())].to_vec();
            let stem = Label::stem(truth[first].height, Height(first as u64 + random.random_range(1..20)));
            match random.random_range(0..10) {
                0 => _ = store.write(&stem, &part),
                1 => _ = put(&store, &part),
                2 => {
                    Arc::make_mut(&mut part[0].steps[0].execution).outcomes[0] = Outcome::InsufficientFunds;
                    put(&store, &part);
                }
                3 => {
                    part[0].certificate.signatures.clear();
                    put(&store, &part);
                }
                4 | 5 => {
                    let names = [
                        name_in(index, number),
                        format!("{stem}-0"),
                        "handoffs/9".into(),
                        "recoveries/0".into(),
                    ];
                    let later = format::tests::of_a_later_version();
                    let bytes = if random.random() { later } else { b"junk".to_vec() };
                    store.create(names.choose(&mut random).unwrap(), bytes.into()).unwrap();
                }
                _ => {
                    let mut entry = IndexEntry { number, ..entry.clone() };
                    falsify(&mut entry, other, &mut random);
                    store.append_in(index, &entry).unwrap();
                }
            }
        }
        let archive = Archive::open(&store, &genesis()).unwrap().unwrap();
        assert!(archive.tip().height.0 == BLOCKS && answers_all(&archive, &truth), "case {case}");
        let heights = archive.heights_around(truth[4].time..=truth[6].time).unwrap();
        assert!(heights.contains(&Height(5)) && heights.contains(&Height(7)), "case {case}");
    }
}

#[test]
fn a_fill_outlasts_the_given_up_entry_that_left_its_gap() {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let (_, later) = write_whole(&store).remove(3);
    let given_up = vec![GivenUp { first_entry: 2, last_entry: 5, height: Height(BLOCKS) }];
    assert!(store.append(&IndexEntry { number: 6, resumes_at: Some(Height(9)), given_up, ..later }).unwrap());
    let archive = Archive::reopen(&store, &genesis(), None).unwrap().unwrap();
    scan(&archive).unwrap();
}

#[test]
fn a_lost_snapshot_stops_only_a_machine_that_has_not_pruned_past_it() {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let entries = write_whole(&store);
    let object = format::Object { name: "snapshots/lost".into(), bytes: 1, hash: Digest::ZERO };
    let snapshot = Some(format::SnapshotRef { height: Height(8), object });
    assert!(
        store.append(&IndexEntry { number: 6, commits: None, snapshot, ..entries[5].1.clone() }).unwrap()
    );
    let (archive, own) = (Archive::open(&store, &genesis()).unwrap().unwrap(), &entries[4].1.end.header);
    let may_prune =
        |first| archive.require_past(Height(first), own, (&Default::default(), &genesis())).is_ok();
    assert_eq!([9, 10].map(may_prune), [false, true]);
}

/// Opens a whole archive to which somebody has added so many copies of an earlier entry.
fn open_with_copies(copies: usize) -> Result<Height, ArchiveError> {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let (_, earlier) = write_whole(&store).remove(1);
    for _ in 0..copies {
        let number = store.entries_in(INDEX).unwrap();
        assert!(store.append(&IndexEntry { number, ..earlier.clone() }).unwrap());
    }
    Ok(Archive::open(&store, &genesis())?.unwrap().tip().height)
}

#[test]
fn copies_of_an_earlier_entry_do_not_pass_for_the_end() {
    assert_eq!([1, 2].map(|copies| open_with_copies(copies).unwrap().0), [BLOCKS; 2]);
}

/// A whole archive, with the entries of its index.
fn whole() -> (Store, Vec<IndexEntry>, TempDir) {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let listed = write_whole(&store).into_iter().filter(|(folder, _)| folder == INDEX);
    (store, listed.map(|(_, entry)| entry).collect(), folder)
}

fn add(store: &Store, entry: &IndexEntry) {
    assert!(store.append(&IndexEntry { number: store.entries_in(INDEX).unwrap(), ..entry.clone() }).unwrap());
}

fn with_lost_snapshot(entry: &IndexEntry, height: u64) -> IndexEntry {
    let object = format::Object { name: format!("snapshots/lost-{height}"), bytes: 1, hash: Digest::ZERO };
    let snapshot = Some(format::SnapshotRef { height: Height(height), object });
    IndexEntry { commits: None, snapshot, ..entry.clone() }
}

#[test]
fn a_copy_of_the_start_of_the_index_does_not_pass_for_its_end() {
    let (store, entries, _folder) = whole();
    entries[..5].iter().for_each(|entry| add(&store, entry));
    let archive = Archive::open(&store, &genesis()).unwrap().unwrap();
    assert_eq!(archive.tip().height.0, BLOCKS);
    assert!(matches!(archive.check_index(Height(1)..=Height(BLOCKS)), Err(ArchiveError::Object { .. })));
}

#[test]
fn an_object_that_a_killed_archiver_never_listed_stops_no_reader() {
    let (store, _, folder) = whole();
    fs::remove_file(folder.path().join(name_in(INDEX, 5))).unwrap();
    let archive = Archive::open(&store, &genesis()).unwrap().unwrap();
    assert_eq!(archive.tip().height.0, BLOCKS);
    scan(&archive).and(archive.check_index(Height(1)..=Height(BLOCKS))).unwrap();
}

#[test]
fn an_audit_refuses_a_snapshot_that_lies_beyond_its_entry_or_goes_back() {
    let passes = |heights: [u64; 2]| {
        let (store, entries, _folder) = whole();
        heights.iter().for_each(|height| add(&store, &with_lost_snapshot(&entries[5], *height)));
        Archive::open(&store, &genesis()).unwrap().unwrap().check_index(Height(1)..=Height(BLOCKS)).is_ok()
    };
    assert_eq!([[8, 9], [8, 1 << 60], [9, 8]].map(passes), [true, false, false]);
}

#[test]
fn a_snapshot_that_lies_beyond_its_entry_hides_no_other() {
    let (store, entries, _folder) = whole();
    for height in [8].into_iter().chain([1 << 60; 9]).chain([10, 12]) {
        add(&store, &with_lost_snapshot(&entries[5], height));
        let archive = Archive::open(&store, &genesis()).unwrap().unwrap();
        let [newest, later] = archive.snapshots_around(Height(BLOCKS)).unwrap();
        assert_eq!((newest.unwrap().height.0, later), (if height > BLOCKS { 8 } else { height }, None));
    }
}

#[test]
fn the_loss_of_the_first_snapshot_after_a_gap_stops_pruning() {
    let (store, entries, folder) = whole();
    add(&store, &with_lost_snapshot(&entries[5], 8));
    remove_fills(&folder, &entries);
    let (archive, own) = (Archive::open(&store, &genesis()).unwrap().unwrap(), &entries[4].end.header);
    let refusal = archive.require_past(Height(10), own, (&Default::default(), &genesis())).unwrap_err();
    assert!(refusal.to_string().contains("snapshots/lost-8"), "{refusal}");
}

#[test]
fn a_file_with_an_odd_name_stops_no_reader() {
    let (store, _, folder) = whole();
    for place in ["index", "commits", "commits/000000", "handoffs"] {
        fs::write(folder.path().join(place).join("a\u{1}b"), "junk").unwrap();
    }
    scan(&Archive::open(&store, &genesis()).unwrap().unwrap()).unwrap();
}

/// A known issue. An archiver goes on from the newest entry.
#[test]
#[should_panic(expected = "no archiver can go on")]
fn known_bug_one_added_entry_stops_the_archivers() {
    let (store, _, _folder) = whole();
    store.create(&name_in(INDEX, 6), "junk".into()).unwrap();
    assert!(Archive::reopen(&store, &genesis(), None).is_ok(), "no archiver can go on");
}

/// A known issue. A machine that prunes goes by the newest entry too.
#[test]
#[should_panic(expected = "no validator can prune")]
fn known_bug_one_added_entry_stops_pruning() {
    let (store, entries, _folder) = whole();
    let read_back = || {
        let archive = Archive::reopen(&store, &genesis(), None)?.unwrap();
        archive.require_past(Height(1), &entries[4].end.header, (&Default::default(), &genesis()))
    };
    read_back().unwrap();
    store.create(&name_in(INDEX, 6), "junk".into()).unwrap();
    assert!(read_back().is_ok(), "no validator can prune");
}

/// The blocks 3 to 7 are then nowhere.
fn remove_fills(folder: &TempDir, entries: &[IndexEntry]) {
    fs::remove_dir_all(folder.path().join("fills")).unwrap();
    let is_listed =
        |file: &PathBuf| entries.iter().flat_map(|its| &its.commits).any(|its| file.ends_with(&its.name));
    for file in files_in(&folder.path().join("commits")).into_iter().filter(|file| !is_listed(file)) {
        fs::remove_file(file).unwrap();
    }
}

/// The index ends with two copies of the entry before a gap.
fn ending_before_its_gap() -> (Store, TempDir) {
    let (store, entries, folder) = whole();
    remove_fills(&folder, &entries);
    (0..2).for_each(|_| add(&store, &entries[1]));
    (store, folder)
}

#[test]
fn copies_of_the_entry_before_a_gap_do_not_pass_for_the_end() {
    let (store, _folder) = ending_before_its_gap();
    for open in [Archive::open_under, Archive::open_thoroughly] {
        assert_eq!(
            open(&store, &genesis(), &EpochChain::new(&genesis())).unwrap().unwrap().tip().height.0,
            BLOCKS
        );
    }
}

#[test]
fn an_archiver_writes_no_object_that_begins_further_back_than_readers_of_a_bucket_look() {
    let (folder, commit) = (TempDir::new().unwrap(), chain(&[1]).remove(0));
    let commits = (1..=1_000).map(|height| {
        let mut commit = commit.clone();
        Arc::make_mut(&mut commit.steps[0].execution).headers[0].height = Height(height);
        commit
    });
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    let check = |object: Object, _| {
        let Label { first, last, .. } = Label::of(object.name).unwrap();
        assert!(last.0 - first.0 < crate::shelf::Reach::Usual as u64);
        Ok::<_, ArchiveError>(())
    };
    store.upload(commits, genesis().header(), check).unwrap();
}
