//! Names that a submission with several payers used under an earlier release. The book has only the first payer's.

use std::time::Duration;

use switchyard_engine::LedgerJob;
use switchyard_engine::wire::{Message, Request};
use switchyard_ledger::{NamePage, name_key};
use switchyard_replica::{DownloadInput, Reader};
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::{Chain, PAYERS};
use crate::machine::*;

const FILE: &str = "further-payers";

fn wages(version: FormatVersion) -> Chain {
    Chain::with_further_payers(version, &["wages"], 10).continued(60)
}

/// The door and the verifiers must agree.
#[track_caller]
fn is_bound(process: &Process, label: &str) -> bool {
    let (reader, from) = (&process.replica.reader, AccountId(PAYERS));
    let action =
        Action::Transfers(vec![Transfer { from, to: AccountId(1), amount: 1, reference: String::new() }]);
    let id = SubmissionId::new(process.chain.tip.header.time, &[2; 10]);
    let is_used = reader.first_use(Scope::Account(from), label, 0).unwrap().is_some();
    assert_eq!(
        reader.may_pay_again(&Content {
            id,
            terms: Terms::VERSION_2,
            name: Some(Name::of_job(label, &action)),
            action
        }),
        is_used
    );
    is_used
}

fn remove_copy(machine: &Machine) {
    machine
        .files("")
        .iter()
        .filter(|name| name.contains(FILE))
        .for_each(|name| machine.data.remove(name).unwrap());
}

fn pruned(chain: &Chain) -> Machine<'_> {
    let (mut machine, process) = Machine::at_tip(chain, SETTINGS);
    let first = process.replica.reader.first_use(Scope::Account(AccountId(0)), "wages", 0).unwrap().unwrap();
    machine.settings = PRUNING;
    assert!(machine.start().unwrap().history().oldest() > first.height);
    machine
}

#[test]
fn a_name_that_several_payers_used_under_an_earlier_release_binds_each_of_them() {
    for chain in [FormatVersion::V1, FormatVersion::V2].map(wages) {
        let (machine, follower) = Machine::at_tip(&chain, SETTINGS);
        remove_copy(&machine);
        for process in [follower, machine.start().unwrap(), pruned(&chain).start().unwrap()] {
            assert!(is_bound(&process, "wages") && !is_bound(&process, "new"));
        }
    }
}

/// The log's thread may be slower than the ledger's.
#[test]
fn the_copy_is_made_although_the_ledger_has_run_ahead_of_the_log() {
    let chain = wages(FormatVersion::V2);
    let mut process = Machine::new(&chain, NO_SNAPSHOTS).start().unwrap();
    for commit in &chain.commits {
        for Step { proposal, batches, .. } in commit.steps.iter().cloned() {
            process.replica.executor.run(LedgerJob::Execute { proposal, batches });
        }
        process.replica.executor.run(LedgerJob::Commit(commit.clone()));
    }
    process.do_chores().unwrap();
    for commit in &chain.commits {
        process.replica.writer.append(&[Record::Commit(commit.clone())], None).unwrap();
    }
    process.replica.writer.finish().unwrap();
    (0..100).for_each(|_| process.do_chores().unwrap());
    assert!(is_bound(&process, "wages"));
}

/// It has pruned the block before it could copy the name.
fn lacking(chain: &Chain) -> Machine<'_> {
    let machine = pruned(chain);
    remove_copy(&machine);
    machine
}

fn reader_of(machine: &Machine) -> Reader {
    machine.backup().start().unwrap().replica.reader
}

#[test]
fn a_validator_without_the_block_learns_the_name_from_enough_copies_or_from_one_block() {
    for chain in [FormatVersion::V1, FormatVersion::V2].map(wages) {
        let (archive, _) = Machine::at_tip(&chain, SETTINGS);
        let [archive, copy, nothing] = [archive, pruned(&chain), lacking(&chain)].map(|its| reader_of(&its));
        for peers in [[&nothing, &copy, &copy], [&nothing, &nothing, &archive]] {
            let machine = lacking(&chain);
            let mut process = machine.start().unwrap();
            process.ask(&peers, 1).unwrap();
            assert!(is_bound(&process, "wages") && !is_bound(&process, "new"));
            machine.crash(None);
            assert!(is_bound(&machine.start().unwrap(), "wages"));
        }
    }
}

/// A snapshot leaves it with the copy of its own short history, and with no block from before the upgrade.
#[test]
fn a_validator_that_has_skipped_the_last_earlier_blocks_asks_its_peers() {
    let early = Chain::with_further_payers(FormatVersion::V2, &["early"], 5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["early", "wages"], 5).continued(60);
    let (laggard, _) = Machine::at_tip(&early, SETTINGS);
    laggard.start().unwrap();
    let machine = lacking(&chain);
    put_back(&machine, &laggard, true);
    let mut process = machine.start().unwrap();
    assert!(is_bound(&process, "early") && !is_bound(&process, "wages"));
    process.ask(&[&reader_of(&pruned(&chain))], 1).unwrap();
    assert!(is_bound(&process, "wages"));
}

#[test]
fn a_name_that_the_ledger_has_hides_no_older_one_from_proof() {
    for in_one_block in [false, true] {
        let chain = Chain::with_a_reused_name(in_one_block).continued(60);
        let [archive, nothing] =
            [Machine::at_tip(&chain, SETTINGS).0, lacking(&chain)].map(|its| reader_of(&its));
        // A copy that is made at one start has all these names on one page.
        let (machine, _) = Machine::at_tip(&chain, SETTINGS);
        remove_copy(&machine);
        for archive in [reader_of(&machine), archive] {
            let mut process = lacking(&chain).start().unwrap();
            process.ask(&[&nothing, &nothing, &archive], 1).unwrap();
            assert!(is_bound(&process, "wages"), "in one block: {in_one_block}");
        }
    }
}

#[test]
fn earlier_blocks_that_come_after_the_start_are_copied_with_no_revised_one() {
    for (count, seconds) in [(2, 0), (60, 1)] {
        let labels: Vec<_> = (0..count).map(|label| label.to_string()).collect();
        let labels: Vec<_> = labels.iter().map(String::as_str).collect();
        let chain = Chain::with_further_payers(FormatVersion::V2, &labels, 0);
        let mut machine = Machine::new(&chain, NO_SNAPSHOTS);
        let mut process = machine.start().unwrap();
        machine.follow(&mut process, chain.turns.len()).unwrap();
        talk(&mut process, seconds, |_, _| None);
        assert!(labels.iter().all(|label| is_bound(&process, label)), "of {count}");
        let end = stored(&process.replica.reader, &Request::FurtherPayers(vec![0]));
        let (_, pages, _): ([u8; 2], u64, Digest) = borsh::from_slice(&end).unwrap();
        assert!(pages < 20, "{pages} pages");
    }
}

/// A known issue. The copy follows the log, and nothing holds names back meanwhile.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_an_earlier_block_that_has_just_come_binds_no_further_payer_until_it_is_copied() {
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 0);
    let mut process = Machine::new(&chain, NO_SNAPSHOTS).start().unwrap();
    for _ in &chain.turns {
        process.take_turn().unwrap();
    }
    let first = process.replica.reader.first_use(Scope::Account(AccountId(PAYERS)), "wages", 0);
    assert!(first != Ok(None), "the name would pay again");
}

#[test]
fn a_peer_whose_copy_was_empty_or_short_is_asked_again() {
    let early = Chain::with_further_payers(FormatVersion::V2, &["early"], 5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["early", "wages"], 5).continued(60);
    let (behind, whole) = (Machine::at_tip(&early, SETTINGS).0, reader_of(&pruned(&chain)));
    for at_first in [Machine::new(&chain, SETTINGS), lacking(&chain), behind] {
        let mut process = lacking(&chain).start().unwrap();
        process.ask(&[&reader_of(&at_first)], 5).unwrap();
        assert!(!is_bound(&process, "wages"));
        process.ask(&[&whole], 10).unwrap();
        assert!(is_bound(&process, "wages"));
    }
}

#[test]
fn the_first_start_copies_the_names_before_it_prunes() {
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 70);
    let (mut machine, _) = Machine::at_tip(&chain, SETTINGS);
    remove_copy(&machine);
    machine.settings = PRUNING;
    assert!(is_bound(&machine.start().unwrap(), "wages"));
}

#[test]
fn a_name_whose_block_is_damaged_at_the_first_start_is_learnt_from_a_peer() {
    let chain = wages(FormatVersion::V2);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    let peer = reader_of(&machine);
    remove_copy(&machine);
    for segment in machine.files(".log") {
        let file = machine.data.open(&segment).unwrap().unwrap();
        let bytes = file.read(0, file.size().unwrap() as usize).unwrap();
        let places = (0..).zip(bytes.windows(5)).filter(|(_, its)| *its == b"wages");
        places.for_each(|(offset, _)| machine.spoil(&segment, offset));
    }
    let mut process = machine.start().unwrap();
    assert!(!is_bound(&process, "wages"), "the damage has missed the name");
    process.ask(&[&peer], 1).unwrap();
    assert!(is_bound(&process, "wages"));
}

#[test]
fn peers_are_asked_while_a_long_pass_is_under_way() {
    let labels: Vec<_> = (0..600).map(|label| label.to_string()).collect();
    let labels: Vec<_> = labels.iter().map(String::as_str).chain(["wages"]).collect();
    let chain = Chain::with_further_payers(FormatVersion::V2, &labels, 0).continued(3);
    let peer = reader_of(&Machine::at_tip(&chain, NO_SNAPSHOTS).0);
    let machine = Machine::new(&chain, NO_SNAPSHOTS);
    let mut process = machine.start().unwrap();
    for _ in &chain.turns {
        process.take_turn().unwrap();
    }
    // The pass takes 19 steps.
    for _ in 0..10 {
        process.do_chores().unwrap();
        for (asked, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let reply = DownloadInput::Reply { peer: asked, bytes: stored(&peer, &request) };
            process.replica.chores.download(process.now, reply).unwrap();
        }
    }
    assert!(is_bound(&process, "wages"));
    process.ask(&[&peer], 2).unwrap();
    let process = machine.start().unwrap();
    assert!(labels.iter().all(|label| is_bound(&process, label)));
}

/// A known issue. It does not hold names back until its peers have answered.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_a_validator_without_the_block_takes_the_name_for_unused_until_it_has_asked() {
    let chain = wages(FormatVersion::V2);
    let reader = reader_of(&lacking(&chain));
    assert!(
        reader.first_use(Scope::Account(AccountId(PAYERS)), "wages", 0) != Ok(None),
        "the name would pay again"
    );
}

#[test]
fn a_long_copy_is_learnt_beside_a_silent_peer() {
    let labels: Vec<_> = (0..1_400).map(|label| label.to_string()).collect();
    let labels: Vec<_> = labels.iter().map(String::as_str).chain(["wages"]).collect();
    let chain = Chain::with_further_payers(FormatVersion::V2, &labels, 0).continued(60);
    let (archive, _) = Machine::at_tip(&chain, SETTINGS);
    let [archive, copy, nothing] = [archive, pruned(&chain), lacking(&chain)].map(|its| reader_of(&its));
    for peers in [[None, Some(&copy), Some(&copy)], [None, Some(&nothing), Some(&archive)]] {
        let mut process = lacking(&chain).start().unwrap();
        talk(&mut process, 200, |peer, request| Some(stored(peers[peer.index() - 1]?, request)));
        assert!(labels.iter().all(|label| is_bound(&process, label)));
    }
}

fn stored(reader: &Reader, request: &Request) -> Vec<u8> {
    match reader.serve(request).frames.first().map(|frame| Message::decode(frame)) {
        Some(Ok(Message::Stored(bytes))) => bytes,
        _ => Vec::new(),
    }
}

/// Returns how many questions were asked.
fn talk(
    process: &mut Process,
    seconds: u64,
    answer: impl Fn(ValidatorId, &Request) -> Option<Vec<u8>>,
) -> usize {
    let (end, mut asked) = (process.now + Duration::from_secs(seconds), 0);
    while process.now < end {
        process.do_chores().unwrap();
        for (peer, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request @ Request::FurtherPayers(_))) = Message::decode(&frame) else {
                continue;
            };
            asked += 1;
            if let Some(bytes) =
                answer(peer, &request).filter(|_| process.replica.chores.awaited().contains(peer))
            {
                process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes }).unwrap();
            }
        }
    }
    asked
}

#[test]
fn a_liars_endless_list_binds_no_name_takes_no_room_and_hides_no_true_one() {
    let chain = wages(FormatVersion::V2);
    let (archive, nothing) = (reader_of(&Machine::at_tip(&chain, SETTINGS).0), reader_of(&lacking(&chain)));
    let payer = Scope::Account(AccountId(PAYERS));
    let true_record = archive.name_record(payer, "wages", 0, |_| true).unwrap().unwrap();
    let mut page = NamePage::after(Digest([1; 32]));
    page.add(&name_key(payer, "new", 0), &true_record);
    let lie = |request: &Request| {
        let Request::FurtherPayers(question) = request else { unreachable!() };
        match question[0] {
            0 => encode(&([REPLY_FURTHER_PAYERS, 0], u64::MAX, page.digest())),
            1 => encode(&([REPLY_FURTHER_PAYERS, 1], &page)),
            2 => stored(&archive, request),
            // The proof of another name.
            _ => stored(
                &archive,
                &Request::FurtherPayers(encode(&(3u8, name_key(payer, "wages", 0), &true_record))),
            ),
        }
    };
    for (honest, is_held) in [(&nothing, false), (&archive, true)] {
        let (machine, proofs_asked) = (lacking(&chain), std::cell::Cell::new(0));
        let mut process = machine.start().unwrap();
        let asked = talk(&mut process, 120, |peer, request| {
            let is_proof = matches!(request, Request::FurtherPayers(question) if question[0] == 3);
            proofs_asked.update(|count| count + usize::from(is_proof && peer == ValidatorId(1)));
            Some(match peer.0 {
                1 => lie(request),
                2 => stored(&nothing, request),
                _ => stored(honest, request),
            })
        });
        assert!(proofs_asked.get() > 0 && asked < 100, "{proofs_asked:?} proofs among {asked} questions");
        assert_eq!((is_bound(&process, "new"), is_bound(&process, "wages")), (false, is_held));
        assert_eq!(machine.files(FILE).is_empty(), !is_held);
    }
}

fn put_back(machine: &Machine, backup: &Machine, with_note: bool) {
    let is_kept = |name: &&String| *name == FILE || with_note && name.contains(FILE);
    backup.files("").iter().filter(is_kept).for_each(|name| machine.restore(backup, name));
}

#[test]
fn a_copy_that_is_kept_for_a_new_disk_outlasts_its_way_through_the_eras() {
    let chain = wages(FormatVersion::V1);
    for with_note in [true, false] {
        let (old, machine) = (pruned(&chain), Machine::new(&chain, SETTINGS));
        put_back(&machine, &old, with_note);
        let mut process = machine.start().unwrap();
        // It answers for no name until it has left version 1, so only what it offers its peers shows the copy.
        let offer = |reader: &Reader| stored(reader, &Request::FurtherPayers(vec![0]));
        let kept = offer(&reader_of(&old));
        for _ in &chain.turns {
            process.take_turn().unwrap();
            process.do_chores().unwrap();
            assert_eq!(offer(&process.replica.reader), kept, "with a note: {with_note}");
        }
        assert!(is_bound(&process, "wages"));
    }
}

#[test]
fn a_kept_copy_loses_only_the_names_that_a_recovery_has_undone() {
    let given_up = Chain::with_further_payers(FormatVersion::V2, &["wages", "undone"], 10).continued(5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 5).recovered().continued(60);
    let (backup, _) = Machine::at_tip(&given_up, SETTINGS);
    let (whole, _) = Machine::at_tip(&chain, SETTINGS);
    remove_copy(&whole);
    for (machine, with_note) in [(whole, false), (lacking(&chain), true)] {
        put_back(&machine, &backup, with_note);
        for _ in 0..2 {
            let process = machine.start().unwrap();
            assert!(is_bound(&process, "wages") && !is_bound(&process, "undone"), "with a note: {with_note}");
        }
    }
}

/// A known issue. The state has only a hash of such a submission.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_a_further_payers_name_is_lost_with_a_block_that_was_pruned_before_the_upgrade() {
    let chain = wages(FormatVersion::V2);
    let machine = pruned(&chain);
    remove_copy(&machine);
    let mut process = machine.start().unwrap();
    process.ask(&[&reader_of(&machine)], 5).unwrap();
    assert!(is_bound(&process, "wages"), "the name would pay again");
}

/// A known issue. The copy needs room, and only pruning makes any.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_a_disk_too_full_to_start_on_is_pruned_before_the_names_are_copied() {
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 300);
    let (mut machine, _) = Machine::at_tip(&chain, SETTINGS);
    remove_copy(&machine);
    machine.settings = PRUNING;
    assert!(is_bound(&machine.backup().start().unwrap(), "wages"), "room makes no difference");
    machine.data.remove("spare").unwrap();
    machine.data.set_capacity(Some(machine.data.used()));
    assert!(is_bound(&machine.start().unwrap(), "wages"), "the name would pay again");
}

/// A known issue. One holder among four may be a liar that has made the record up.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_a_name_with_no_block_left_is_not_learnt_from_as_few_copies_as_can_lie() {
    let chain = wages(FormatVersion::V2);
    let [copy, nothing] = [pruned(&chain), lacking(&chain)].map(|its| reader_of(&its));
    let mut process = lacking(&chain).start().unwrap();
    process.ask(&[&nothing, &nothing, &copy], 120).unwrap();
    assert!(is_bound(&process, "wages"), "the name would pay again");
}

/// A known issue. Only the note or the block says which chain a record is of.
#[test]
#[should_panic(expected = "the undone name is still refused")]
fn known_bug_a_kept_copy_keeps_an_undone_name_if_its_note_and_the_block_are_gone() {
    let given_up = Chain::with_further_payers(FormatVersion::V2, &["wages", "undone"], 10).continued(5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 5).recovered().continued(60);
    let machine = lacking(&chain);
    put_back(&machine, &Machine::at_tip(&given_up, SETTINGS).0, false);
    let mut process = machine.start().unwrap();
    process.ask(&[&reader_of(&pruned(&chain))], 120).unwrap();
    assert!(is_bound(&process, "wages"), "the copy was not taken");
    assert!(!is_bound(&process, "undone"), "the undone name is still refused");
}

#[test]
fn a_chain_of_this_release_needs_no_copy() {
    let chain = Chain::with_names(1, 20, 3);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    machine.start().unwrap();
    assert!(!machine.files("").iter().any(|name| name.contains(FILE)));
}

#[test]
fn a_crash_at_any_step_of_the_copy_loses_no_name() {
    let chain = wages(FormatVersion::V2);
    let (original, _) = Machine::at_tip(&chain, SETTINGS);
    remove_copy(&original);
    for changes in 0.. {
        let machine = original.backup();
        machine.data.fail_after(Some(changes));
        let was_finished = machine.start().is_ok();
        machine.crash(Some(changes));
        assert!(is_bound(&machine.start().unwrap(), "wages"), "after {changes} changes");
        if was_finished {
            return;
        }
    }
}

#[test]
fn a_damaged_copy_is_made_again() {
    let chain = wages(FormatVersion::V2);
    for harm in HARMS {
        let (machine, _) = Machine::at_tip(&chain, SETTINGS);
        harm(&machine, FILE, (64 << 10) + 60);
        assert!(is_bound(&machine.start().unwrap(), "wages"));
    }
}

#[test]
fn a_copy_from_a_chain_that_was_given_up_is_dropped() {
    let given_up = Chain::with_further_payers(FormatVersion::V2, &["wages", "undone"], 10).continued(5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 5).recovered().continued(30);
    let ((backup, process), (machine, _)) =
        (Machine::at_tip(&given_up, SETTINGS), Machine::at_tip(&chain, SETTINGS));
    assert!(is_bound(&process, "undone"));
    backup
        .files("")
        .iter()
        .filter(|name| name.contains(FILE))
        .for_each(|name| machine.restore(&backup, name));
    let process = machine.start().unwrap();
    assert!(is_bound(&process, "wages") && !is_bound(&process, "undone"));
}
