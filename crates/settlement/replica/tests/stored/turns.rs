//! A peer that sends only true history, and picks it so as to keep the honest peers from being of use.

use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshDeserialize;
use switchyard_engine::wire::{Message, Request};
use switchyard_replica::*;
use switchyard_store::{Disk, Passage, Point};
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::in_one_epoch(7, 400));
/// It keeps all history, and every snapshot.
static ARCHIVE: LazyLock<Reader> = LazyLock::new(|| {
    Machine::at_tip(&CHAIN, Settings { snapshot_every_transfers: 1, ..SETTINGS }).1.replica.reader
});
/// It keeps the younger half.
static PRUNED: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, keeping_half()).1.replica.reader);

/// The first byte of a page of history.
const REPLY_HISTORY: u8 = 5;
const SLOW: Duration = Duration::from_millis(900);

fn keeping_half() -> Settings {
    Settings { retain: Some((CHAIN.tip.header.time - CHAIN.blocks()[0].header.time) / 2), ..SETTINGS }
}

fn new_disk(settings: Settings) -> Machine<'static> {
    let mut machine = new_disk_of(&CHAIN, &ARCHIVE, settings);
    assert!(machine.run_to(usize::MAX).history().oldest() > Height(PRUNED.history().oldest().0 + 100));
    machine
}

fn new_disk_of<'a>(chain: &'a Chain, peer: &Reader, settings: Settings) -> Machine<'a> {
    let machine = Machine::new(chain, settings);
    let (mut process, peers) = (machine.start().unwrap(), vec![ValidatorId(1)]);
    process.replica.chores.download(process.now, DownloadInput::Wanted { peers }).unwrap();
    process.ask(&[peer], 2).unwrap();
    machine
}

fn truth(reader: &Reader, request: &Request) -> Vec<u8> {
    let Ok(Message::Stored(bytes)) = Message::decode(&reader.serve(request).frames[0]) else {
        panic!("no reply")
    };
    bytes
}

/// The archive's answer, with a `change` if it is a page.
fn edited(request: &Request, change: impl FnOnce(&mut Vec<Passage>)) -> Vec<u8> {
    edited_from(&ARCHIVE, request, change)
}

fn edited_from(reader: &Reader, request: &Request, change: impl FnOnce(&mut Vec<Passage>)) -> Vec<u8> {
    let bytes = truth(reader, request);
    let Ok((REPLY_HISTORY, ask, page, true)) = borsh::from_slice::<(u8, (Point, u32), Vec<u8>, bool)>(&bytes)
    else {
        return bytes;
    };
    let mut rest = &page[..];
    let mut passages = std::iter::from_fn(|| Passage::deserialize(&mut rest).ok()).collect();
    change(&mut passages);
    encode(&(REPLY_HISTORY, ask, passages.iter().flat_map(encode).collect::<Vec<_>>(), true))
}

/// Validator 1 lies, and takes `delay` to answer if it does. The others are `honest`.
fn run(
    process: &mut Process,
    honest: &Reader,
    (delay, mut lie): (Duration, impl FnMut(Request) -> Option<Vec<u8>>),
    seconds: u64,
) {
    run_among(1, process, honest, (delay, |_, request| lie(request)), seconds);
}

/// Validators 1 to `liars` lie.
fn run_among(
    liars: u16,
    process: &mut Process,
    honest: &Reader,
    (delay, mut lie): (Duration, impl FnMut(ValidatorId, Request) -> Option<Vec<u8>>),
    seconds: u64,
) {
    let (end, mut answers) = (process.now + Duration::from_secs(seconds), Vec::new());
    while process.now < end {
        process.do_chores().unwrap();
        for (peer, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            answers.extend(match peer {
                ValidatorId(id) if id <= liars => {
                    lie(peer, request).map(|bytes| (process.now + delay, peer, bytes))
                }
                _ => Some((process.now, peer, truth(honest, &request))),
            });
        }
        for (_, peer, bytes) in answers.extract_if(.., |(due, ..)| *due <= process.now) {
            process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes }).unwrap();
        }
    }
}

fn drip(request: Request) -> Option<Vec<u8>> {
    let first = |page: &[Passage]| page.iter().position(|its| its.end.is_some()).map_or(0, |end| end + 1);
    matches!(request, Request::History { .. }).then(|| edited(&request, |page| page.truncate(first(page))))
}

/// The first commit that a peer holds only shows where to begin.
fn after_first_commit(peer: &Reader, from: Height) -> Height {
    peer.history().commit(from).unwrap().headers().next_back().unwrap().height.next()
}

#[track_caller]
fn assert_holds_what_the_honest_do(process: &Process) {
    let (held, offered) =
        (process.history().oldest(), after_first_commit(&PRUNED, PRUNED.history().oldest()));
    assert!(held <= offered, "it holds {held} on, and the honest peers offer {offered} on");
    assert!(process.history().commits_from(held).all(|commit| commit.is_ok()), "damage is left");
}

fn longest_commit_from(history: &History, height: Height) -> usize {
    history.commits_from(height).map(|commit| commit.unwrap().steps.len()).max().unwrap()
}

#[test]
fn a_liar_that_drips_old_history_keeps_out_neither_skipped_blocks_nor_damaged_ones() {
    let machine = new_disk(SETTINGS);
    let mut process = machine.start().unwrap();
    run(&mut process, &PRUNED, (SLOW, drip), 30);
    assert_holds_what_the_honest_do(&process);
    let (mut patches, history) = (machine.files(".patch"), process.history());
    while history.commits_from(history.oldest()).all(|commit| commit.is_ok()) {
        machine.data.remove(&patches.pop().unwrap()).unwrap();
    }
    run(&mut process, &PRUNED, (SLOW, drip), 80);
    assert_holds_what_the_honest_do(&process);
}

#[test]
fn a_liar_that_drips_old_history_does_not_keep_the_older_snapshot_out() {
    let mut process = new_disk(SETTINGS).start().unwrap();
    run(&mut process, &PRUNED, (SLOW, drip), 130);
    assert!(process.history().oldest() > Height(1), "the liar has nothing left to drip");
    process.check_accounts(Height(PRUNED.history().oldest().0 + 60)).expect("no state precedes the blocks");
}

#[test]
fn a_liar_that_names_a_place_and_serves_nothing_keeps_no_block_out() {
    let mut process = new_disk(SETTINGS).start().unwrap();
    let since = CHAIN.blocks()[10].header.time;
    let decoy = |request| match request {
        Request::Resumption { epoch, after, .. } => {
            Some(truth(&ARCHIVE, &Request::Resumption { epoch, after, since }))
        }
        _ => Some(edited(&request, Vec::clear)),
    };
    run(&mut process, &PRUNED, (Duration::from_millis(300), decoy), 30);
    assert_holds_what_the_honest_do(&process);
}

/// It holds nothing of a gap's start, names the last place before `time`, and leaves out every certificate but the last.
fn one_commit_from(time: Timestamp) -> (Duration, impl FnMut(Request) -> Option<Vec<u8>>) {
    let lie = move |request| match request {
        Request::Resumption { epoch, after, .. } => {
            Some(truth(&ARCHIVE, &Request::Resumption { epoch, after, since: time }))
        }
        Request::History { after: Sequence(0), .. } => Some(edited(&request, Vec::clear)),
        Request::History { .. } => Some(edited(&request, |page| {
            let last = &CHAIN.commits.last().unwrap().certificate;
            page.iter_mut().for_each(|passage| _ = passage.end.take_if(|(its, _)| its != last));
        })),
        _ => None,
    };
    (Duration::ZERO, lie)
}

#[test]
fn a_liar_gets_no_long_commit_stored_from_a_place_too_old_to_keep() {
    let settings = keeping_half();
    let since = CHAIN.tip.header.time.0 - settings.retain.unwrap().as_micros() as u64;
    let mut process = new_disk(settings).start().unwrap();
    run(&mut process, &ARCHIVE, one_commit_from(Timestamp(since - 5_000_000)), 200);
    let young = ARCHIVE.history().height_at(Timestamp(since)).unwrap();
    assert!(longest_commit_from(process.history(), young) <= 64);
}

#[test]
fn a_long_commit_that_only_a_liar_holds_hides_nothing_that_others_hold() {
    let oldest = PRUNED.history().oldest();
    for before in [10, 150] {
        let time = ARCHIVE.history().header(Height(oldest.0 - before)).unwrap().time;
        let mut process = new_disk(SETTINGS).start().unwrap();
        run(&mut process, &PRUNED, one_commit_from(time), 200);
        let held = process.history().commits_from(Height(oldest.0 + 64));
        assert_eq!(held.map(|commit| commit.unwrap().steps.len()).max(), Some(3));
        assert!(process.history().oldest() < oldest, "what the liar alone holds is wanted too");
    }
}

#[test]
fn a_liar_cannot_fill_damage_with_one_commit_if_the_others_lack_its_start() {
    let sound = Machine::at_tip(&CHAIN, SETTINGS).0;
    let (holder, machine, files) = (sound.backup(), sound.backup(), sound.files(".log"));
    holder.data.remove(&files[3]).unwrap();
    files[3..files.len() / 2].iter().for_each(|file| machine.data.remove(file).unwrap());
    let holder = holder.start().unwrap().replica.reader;
    let is_lost = |height: &Height| holder.history().commit(*height).is_err();
    let lost = (1..CHAIN.tip.header.height.0).map(Height).rfind(is_lost).unwrap();

    let mut process = machine.start().unwrap();
    run(&mut process, &holder, one_commit_from(Timestamp(0)), 200);
    let longest = longest_commit_from(process.history(), Height(lost.0 + 64));
    assert!(longest <= 64, "a long commit covers what honest peers hold in short ones: {longest} steps");
}

#[test]
fn a_liar_has_only_two_old_snapshots_stored_however_many_it_offers() {
    for serves_blocks in [false, true] {
        let machine = new_disk(SETTINGS);
        let mut process = machine.start().unwrap();
        run(&mut process, &PRUNED, (SLOW, |_| None), 30);
        let (before, mut pieces) = (machine.files(".snapshot").len(), Vec::new());
        let mut since = PRUNED.history().header(PRUNED.history().oldest()).unwrap().time;
        // Each is older than the last, and the blocks reach back no further than the newest offer.
        let mut lie = |request| match request {
            Request::Anchor { .. } => {
                since.0 -= 10_000_000;
                Some(truth(&ARCHIVE, &Request::Anchor { since }))
            }
            Request::SnapshotPiece { height, .. } => {
                pieces.push(height);
                Some(truth(&ARCHIVE, &request))
            }
            Request::Resumption { epoch, after, .. } if serves_blocks => {
                let since = Timestamp(since.0 - 10_000_000);
                Some(truth(&ARCHIVE, &Request::Resumption { epoch, after, since }))
            }
            Request::History { after, .. } if serves_blocks && after > Sequence(0) => {
                Some(truth(&ARCHIVE, &request))
            }
            _ => Some(edited(&request, Vec::clear)),
        };
        for _ in 0..2 {
            run(&mut process, &PRUNED, (Duration::ZERO, &mut lie), 250);
            process = machine.start().unwrap();
        }
        pieces.dedup();
        assert!(pieces.len() > 4, "it has fetched only {pieces:?}");
        assert!(machine.files(".snapshot").len() <= before + 1, "{:?}", machine.files(".snapshot"));
        process.check_accounts(Height(PRUNED.history().oldest().0 + 60)).unwrap();
    }
}

#[test]
fn a_new_disk_gets_the_blocks_that_follow_damage_at_their_only_holder() {
    let harms: [fn(&Machine, &[String]); 3] = [
        |holder, files| holder.data.remove(&files[0]).unwrap(),
        |holder, files| files.iter().for_each(|file| holder.data.remove(file).unwrap()),
        |holder, files| {
            files
                .iter()
                .for_each(|file| holder.data.open(file).unwrap().unwrap().write(0, &[0; 4096]).unwrap())
        },
    ];
    let (sound, new) = (Machine::at_tip(&CHAIN, SETTINGS).0, new_disk(SETTINGS));
    for harm in harms {
        let holder = sound.backup();
        harm(&holder, &holder.files(".log")[3..6]);
        let holder = holder.start().unwrap().replica.reader;
        let is_lost = |height: &Height| holder.history().commit(*height).is_err();
        let lost = (1..CHAIN.tip.header.height.0).map(Height).rfind(is_lost).unwrap();
        let mut process = new.backup().start().unwrap();
        process.ask(&[&holder], 30).unwrap();
        let (held, offered) = (process.history().oldest(), after_first_commit(&holder, lost.next()));
        assert!(held <= offered, "it holds {held} on, and its peer offers {offered} on");
    }
}

#[test]
fn sixteen_liars_do_not_outlast_the_wait_for_honest_peers_with_shorter_commits() {
    let chain = Chain::in_one_epoch_among(Committee::new(49), 120);
    let retain = Some((chain.tip.header.time - chain.blocks()[0].header.time) * 2 / 3);
    let [archive, pruned] = [SETTINGS, Settings { retain, ..SETTINGS }]
        .map(|settings| Machine::at_tip(&chain, settings).1.replica.reader);
    let mut process = new_disk_of(&chain, &archive, SETTINGS).run_to(usize::MAX);
    let last = &chain.commits.last().unwrap().certificate;
    let since = chain.blocks()[10].header.time;
    // The first starts the wait, the next ones use up their leads, and the last ones pass it the turn.
    let lie = |ValidatorId(liar), request| match request {
        Request::History { .. } if (2..=13).contains(&liar) => {
            Some(edited_from(&archive, &request, Vec::clear))
        }
        Request::History { .. } => Some(edited_from(&archive, &request, |page| {
            page.iter_mut().for_each(|passage| _ = passage.end.take_if(|(its, _)| its != last));
        })),
        Request::Resumption { epoch, after, .. } => {
            Some(truth(&archive, &Request::Resumption { epoch, after, since }))
        }
        _ => None,
    };
    run_among(16, &mut process, &pruned, (Duration::from_millis(650), lie), 400);
    let longest = longest_commit_from(process.history(), Height(pruned.history().oldest().0 + 64));
    assert!(longest <= 64, "a long commit covers what honest peers hold in short ones: {longest} steps");
}

/// One peer holds older blocks than the others, but none just before theirs. It later offers a still older snapshot.
#[test]
fn a_fetched_snapshot_that_balances_are_read_from_outlasts_the_next_although_a_hole_follows() {
    let oldest = PRUNED.history().oldest();
    // The peer's blocks must reach back to its snapshot, so both begin at the same time.
    let [early, late] = [120, 200].map(|back| {
        let snapshot = ARCHIVE.snapshot_heights().into_iter().rfind(|height| height.0 <= oldest.0 - back);
        ARCHIVE.history().header(snapshot.unwrap()).unwrap().time
    });
    let (read, hole) =
        (Height(oldest.0 - 100), end_of(&ARCHIVE.history().commit(Height(oldest.0 - 60)).unwrap()));
    let mut process = new_disk(SETTINGS).start().unwrap();
    let mut fetched = Vec::new();
    for since in [early, late] {
        let peer = |request| match request {
            Request::Anchor { .. } => Some(truth(&ARCHIVE, &Request::Anchor { since })),
            Request::SnapshotPiece { height, .. } => {
                fetched.push(height);
                Some(truth(&ARCHIVE, &request))
            }
            Request::Resumption { epoch, after, .. } if after < hole.sequence => {
                Some(truth(&ARCHIVE, &Request::Resumption { epoch, after, since: early }))
            }
            Request::History { after, .. } if Sequence(0) < after && after < hole.sequence => drip(request),
            _ => Some(edited(&request, Vec::clear)),
        };
        run(&mut process, &PRUNED, (Duration::ZERO, peer), 300);
        assert!(process.history().oldest() > read, "the hole has been filled");
        process.check_accounts(read).unwrap();
    }
    fetched.dedup();
    assert!(fetched.len() > 1, "it has fetched only {fetched:?}");
}

/// The holder names the end of one damaged commit after another.
#[test]
fn twelve_damaged_commits_in_a_row_hide_no_block_after_them() {
    assert_fetches_what_follows_damaged_commits(12);
}

#[test]
fn four_damaged_commits_in_a_row_hide_no_block_after_them() {
    assert_fetches_what_follows_damaged_commits(4);
}

fn assert_fetches_what_follows_damaged_commits(count: usize) {
    let sound = end_of(&CHAIN.commits[count - 1]).sequence;
    let holder = |request| match request {
        Request::History { after, .. } if after < sound => Some(edited(&request, Vec::clear)),
        Request::Anchor { .. } => None,
        _ => Some(truth(&ARCHIVE, &request)),
    };
    let mut process = new_disk(SETTINGS).start().unwrap();
    run(&mut process, &PRUNED, (Duration::ZERO, holder), 300);
    assert!(process.history().oldest() < Height(100), "the blocks after the damage are not fetched");
}

#[test]
fn four_commits_that_the_holder_has_lost_too_keep_no_later_damage_open() {
    assert_mends_what_follows_shared_damage(4);
}

#[test]
fn twelve_commits_that_the_holder_has_lost_too_keep_no_later_damage_open() {
    assert_mends_what_follows_shared_damage(12);
}

fn assert_mends_what_follows_shared_damage(count: usize) {
    let (machine, _) = Machine::at_tip(&CHAIN, SETTINGS);
    machine.files(".log")[1..9].iter().for_each(|segment| machine.data.remove(segment).unwrap());
    let mut process = machine.start().unwrap();
    let lacks = |process: &Process, commit: &Commit| {
        commit.headers().any(|header| process.history().commit(header.height).is_err())
    };
    let lost = Vec::from_iter(CHAIN.commits.iter().filter(|commit| lacks(&process, commit)));
    let sound = end_of(lost[count - 1]);
    let holder = |request| match request {
        Request::History { epoch, after, .. } if (epoch, after) < (sound.epoch, sound.sequence) => {
            Some(edited(&request, Vec::clear))
        }
        _ => Some(truth(&ARCHIVE, &request)),
    };
    run(&mut process, &PRUNED, (Duration::ZERO, holder), 300);
    assert!(!lacks(&process, lost[count + 1]), "the rest of the damage is not mended");
}

#[test]
fn the_first_commit_after_a_holders_hole_is_fetched() {
    let (sound, new) = (Machine::at_tip(&CHAIN, SETTINGS).0, new_disk(SETTINGS));
    for segment in &sound.files(".log")[1..20] {
        let holder = sound.backup();
        holder.data.remove(segment).unwrap();
        let holder = holder.start().unwrap().replica.reader;
        let is_lost = |height: &Height| holder.history().commit(*height).is_err();
        let first = (1..CHAIN.tip.header.height.0).map(Height).rfind(is_lost).unwrap().next();
        let mut process = new.backup().start().unwrap();
        process.ask(&[&holder], 120).unwrap();
        process.history().commit(after_first_commit(&holder, first)).unwrap();
        assert!(process.history().commit(first).is_ok(), "the holder's first commit is not fetched");
    }
}

#[test]
fn the_first_commit_after_a_hole_that_the_asker_shares_with_its_holder_is_mended() {
    let sound = Machine::at_tip(&CHAIN, SETTINGS).0;
    let segments = sound.files(".log");
    for hole in 1..14 {
        let (holder, asker) = (sound.backup(), sound.backup());
        holder.data.remove(&segments[hole]).unwrap();
        segments[hole..hole + 6].iter().for_each(|segment| asker.data.remove(segment).unwrap());
        let (holder, mut process) = (holder.start().unwrap().replica.reader, asker.start().unwrap());
        let is_lost = |height: &Height| holder.history().commit(*height).is_err();
        let first = (1..CHAIN.tip.header.height.0).map(Height).rfind(is_lost).unwrap().next();
        process.ask(&[&holder], 120).unwrap();
        process.history().commit(after_first_commit(&holder, first)).unwrap();
        assert!(process.history().commit(first).is_ok(), "the holder's first commit is not mended");
    }
}

#[test]
fn a_search_by_time_never_passes_over_the_hole_before_such_a_commit() {
    let (holder, new) = (Machine::at_tip(&CHAIN, SETTINGS).0, new_disk(SETTINGS));
    holder.files(".log")[1..20].iter().step_by(4).for_each(|segment| holder.data.remove(segment).unwrap());
    new.start().unwrap().ask(&[&holder.start().unwrap().replica.reader], 120).unwrap();
    let (process, blocks) = (new.start().unwrap(), CHAIN.blocks());
    for time in blocks.iter().flat_map(|block| [block.header.time, block.header.time.next()]) {
        let first = blocks.iter().find(|block| block.header.time >= time).map(|block| block.header.height);
        assert!(process.history().height_at(time).ok().is_none_or(|found| Some(found) == first));
    }
}

#[test]
fn the_first_commit_after_a_holders_hole_mends_damage_that_began_in_the_same_place() {
    let sound = Machine::at_tip(&CHAIN, SETTINGS).0;
    for segments in sound.files(".log")[1..20].windows(3) {
        let [holder, own] = [1, 3].map(|lost| {
            let machine = sound.backup();
            segments[..lost].iter().for_each(|segment| machine.data.remove(segment).unwrap());
            machine
        });
        let (holder, mut process) = (holder.start().unwrap().replica.reader, own.start().unwrap());
        let lost = |history: &History| {
            Vec::from_iter((1..CHAIN.tip.header.height.0).filter(|its| history.commit(Height(*its)).is_err()))
        };
        assert_ne!(lost(process.history()), lost(holder.history()));
        process.ask(&[&holder], 120).unwrap();
        assert_eq!(
            lost(process.history()),
            lost(holder.history()),
            "damage is left that the holder could mend"
        );
    }
}
