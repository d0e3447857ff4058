//! Damaged and skipped history, fetched again from peers that hold other certificates, lie or lack it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::BorshDeserialize;
use switchyard_engine::budget::serving_time;
use switchyard_engine::wire::{Message, Request};
use switchyard_replica::*;
use switchyard_store::{Disk, Passage, Point};
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(7, 120));
static PLAIN: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, SETTINGS).1.replica.reader);
static COARSE: LazyLock<Reader> = LazyLock::new(|| coarse(&CHAIN));

/// It kept only every third certificate, as after a catch-up.
fn coarse(chain: &Chain) -> Reader {
    let Replica { mut writer, reader, .. } = Machine::new(chain, NO_SNAPSHOTS).start().unwrap().replica;
    for commits in chain.commits.chunk_by(|one, next| one.epoch == next.epoch).flat_map(|all| all.chunks(3)) {
        let steps = commits.iter().flat_map(|commit| commit.steps.clone()).collect();
        let commit = Commit { steps, ..Commit::clone(commits.last().unwrap()) };
        writer.append(&[Record::Commit(Arc::new(commit))], None).unwrap();
    }
    writer.finish().unwrap();
    reader
}

/// The first byte of a page of history.
const REPLY_HISTORY: u8 = 5;

type Lie = fn(&mut Vec<Passage>);
type Peer = (&'static LazyLock<Reader>, Lie);
const TRUTH: Lie = |_| {};

fn reply(peer: Peer, frame: &[u8]) -> Vec<u8> {
    reply_of(12, peer, frame)
}

fn reply_of(steps_max: usize, (reader, lie): Peer, frame: &[u8]) -> Vec<u8> {
    let Ok(Message::Request(request)) = Message::decode(frame) else { panic!("not a request") };
    let Ok(Message::Stored(bytes)) = Message::decode(&reader.serve(&request).frames[0]) else {
        panic!("no reply")
    };
    let Ok((REPLY_HISTORY, ask, page, true)) = borsh::from_slice::<(u8, (Point, u32), Vec<u8>, bool)>(&bytes)
    else {
        return bytes;
    };
    let mut rest = &page[..];
    let mut passages = std::iter::from_fn(|| Passage::deserialize(&mut rest).ok()).take(steps_max).collect();
    lie(&mut passages);
    encode(&(REPLY_HISTORY, ask, passages.iter().flat_map(encode).collect::<Vec<_>>(), true))
}

/// Runs the chores for so many simulated seconds, or until a snapshot is installed.
fn run(process: &mut Process, peers: [Peer; 3], seconds: u64) -> Result<(), StoreError> {
    let end = process.now + Duration::from_secs(seconds);
    while process.now < end && !process.replica.chores.must_reopen() {
        process.do_chores()?;
        for (peer, frame) in process.replica.chores.take_frames() {
            let bytes = reply(peers[peer.index() - 1], &frame);
            process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes })?;
        }
    }
    Ok(())
}

fn honest() -> [Peer; 3] {
    [(&COARSE, TRUTH), (&PLAIN, TRUTH), (&COARSE, TRUTH)]
}

/// It has followed the chain for `turns`, jumped to a peer's snapshot, and followed the rest.
fn jumper(turns: usize, settings: Settings) -> Machine<'static> {
    jump(Machine::new(&CHAIN, settings), turns, honest())
}

fn jump<'a>(mut machine: Machine<'a>, turns: usize, peers: [Peer; 3]) -> Machine<'a> {
    let mut process = machine.run_to(turns);
    process
        .replica
        .chores
        .download(process.now, DownloadInput::Wanted { peers: vec![ValidatorId(2)] })
        .unwrap();
    run(&mut process, peers, 2).unwrap();
    assert!(machine.run_to(usize::MAX).history().oldest() > Height(100));
    machine
}

#[track_caller]
fn assert_whole(process: &Process) {
    let history = process.history();
    assert_eq!(history.oldest(), Height(1));
    let steps = history.commits_after(Point { epoch: EpochNumber(1), sequence: Sequence(0) });
    let steps = steps.flat_map(|commit| commit.unwrap().steps);
    assert!(steps.eq(CHAIN.commits.iter().flat_map(|commit| commit.steps.clone())));
    for Block { header, entries } in CHAIN.blocks() {
        assert_eq!(history.header(header.height).unwrap(), header);
        assert!(history.commit(header.height).unwrap().finality(header.height).is_some());
        for content in entries.into_iter().take(1).map(|entry| entry.submission.content) {
            assert_eq!(history.find(content.scope(), content.id).unwrap(), Search::Found(header.height));
        }
    }
}

fn is_readable(process: &Process) -> bool {
    process.history().commits_from(Height(1)).all(|commit| commit.is_ok())
}

#[test]
fn a_validator_that_is_behind_mends_nothing_until_it_has_caught_up() {
    let machine = jumper(0, SETTINGS);
    let mut process = machine.start().unwrap();
    for _ in 0..200 {
        process.replica.chores.download(process.now, DownloadInput::Behind).unwrap();
        process.do_chores().unwrap();
        assert!(process.replica.chores.take_frames().is_empty());
    }
    run(&mut process, honest(), 10).unwrap();
    assert_whole(&process);
}

#[test]
fn blocks_skipped_by_a_snapshot_are_fetched_and_outlast_a_crash() {
    for turns in [0, 60] {
        let machine = jumper(turns, SETTINGS);
        let mut process = machine.start().unwrap();
        run(&mut process, honest(), 10).unwrap();
        assert_whole(&process);
        machine.crash(None);
        let mut process = machine.start().unwrap();
        assert_whole(&process);
        for height in (1..=CHAIN.tip.header.height.0).map(Height) {
            process.check_accounts(height).unwrap();
            process.replica.reader.finality(height).unwrap().check(&CHAIN.epochs).unwrap();
        }
        let patches = machine.files(".patch");
        run(&mut process, honest(), 10).unwrap();
        assert_eq!(machine.files(".patch"), patches);
    }
}

#[test]
fn damage_anywhere_in_an_old_segment_or_a_patch_is_found_unasked_and_mended() {
    let (whole, patched) = (Machine::at_tip(&CHAIN, SETTINGS).0, jumper(0, SETTINGS));
    run(&mut patched.start().unwrap(), honest(), 10).unwrap();
    for (original, suffix) in [(whole, ".log"), (patched, ".patch")] {
        for file in &original.files(suffix)[..3] {
            let bytes = original.data.open(file).unwrap().unwrap().read(0, 1 << 20).unwrap();
            let written = bytes.iter().rposition(|byte| *byte != 0).unwrap() as u64;
            let offsets = (0..written).step_by(499).chain([60, written]);
            for (offset, harm) in offsets.flat_map(|offset| HARMS.map(|harm| (offset, harm))) {
                let machine = original.backup();
                harm(&machine, file, offset);
                let mut process = machine.start().unwrap();
                assert_eq!(process.replica.recovered.amnesia, None);
                run(&mut process, honest(), 8).unwrap();
                assert_whole(&process);
            }
        }
    }
}

#[test]
fn pages_are_asked_for_back_to_back_within_the_rate() {
    let machine = jumper(0, Settings { segment_bytes: 1 << 20, ..SETTINGS });
    let mut process = machine.start().unwrap();
    while process.replica.chores.awaited().is_empty() {
        process.do_chores().unwrap();
    }
    let (chores, mut now) = (&mut process.replica.chores, process.now);
    while let Some((peer, frame)) = chores.take_frames().pop() {
        now = now + Duration::from_micros(100);
        chores.download(now, DownloadInput::Reply { peer, bytes: reply((&PLAIN, TRUTH), &frame) }).unwrap();
    }
    assert_whole(&process);
}

/// Later releases must read this file, so a change of its checksum needs a new format version.
#[test]
fn a_patch_is_written_as_it_always_was() {
    type Peer = LazyLock<Reader>;
    static V1: LazyLock<Chain> = LazyLock::new(|| Chain::of_earlier_release(FormatVersion::V1, 7, 120));
    static V1_PLAIN: Peer = LazyLock::new(|| Machine::at_tip(&V1, SETTINGS).1.replica.reader);
    static V1_COARSE: Peer = LazyLock::new(|| coarse(&V1));
    static V2: LazyLock<Chain> = LazyLock::new(|| Chain::of_earlier_release(FormatVersion::V2, 7, 120));
    static V2_PLAIN: Peer = LazyLock::new(|| Machine::at_tip(&V2, SETTINGS).1.replica.reader);
    static V2_COARSE: Peer = LazyLock::new(|| coarse(&V2));
    static V3: LazyLock<Chain> = LazyLock::new(|| Chain::of_version_3(7, 120));
    static V3_PLAIN: Peer = LazyLock::new(|| Machine::at_tip(&V3, SETTINGS).1.replica.reader);
    static V3_COARSE: Peer = LazyLock::new(|| coarse(&V3));
    let patch = |chain, peers| {
        let machine = jump(Machine::new(chain, SETTINGS), 0, peers);
        run(&mut machine.start().unwrap(), peers, 10).unwrap();
        let bytes = machine.data.open("2147483648.patch").unwrap().unwrap().read(0, 1 << 20).unwrap();
        (bytes.len(), crc32fast::hash(&bytes))
    };
    let peers = |coarse, plain| [(coarse, TRUTH), (plain, TRUTH), (coarse, TRUTH)];
    let patches = [
        patch(&V1, peers(&V1_COARSE, &V1_PLAIN)),
        patch(&V2, peers(&V2_COARSE, &V2_PLAIN)),
        patch(&V3, peers(&V3_COARSE, &V3_PLAIN)),
    ];
    assert_eq!(patches, [(18_454, 1_615_924_236), (18_606, 2_359_844_009), (8_459, 2_410_675_411)]);
}

#[test]
fn a_lost_old_segment_is_fetched_again() {
    let (machine, _) = Machine::at_tip(&CHAIN, SETTINGS);
    machine.data.remove(&machine.files(".log")[4]).unwrap();
    let mut process = machine.start().unwrap();
    run(&mut process, honest(), 10).unwrap();
    assert_whole(&process);
}

/// Each answer comes when the peer's ration allows, which pays for what it has read.
#[test]
fn steps_of_several_parts_are_mended_at_the_pace_at_which_a_large_network_serves_them() {
    let committee = Committee::new(1000);
    let chain = Chain::among(committee, 8);
    let (machine, peer) = Machine::at_tip(&chain, SETTINGS);
    let machine = machine.backup();
    machine.files(".log")[6..12].iter().for_each(|segment| machine.data.remove(segment).unwrap());

    let mut process = machine.start().unwrap();
    let (end, mut answers) = (process.now + Duration::from_secs(120), Vec::new());
    let mut rationed_until = vec![process.now; committee.numbers()];
    assert!(!process.history().gaps().is_empty() || !is_readable(&process));
    while process.now < end {
        process.do_chores().unwrap();
        for (asked, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let Served { frames, read_bytes } = peer.replica.reader.serve(&request);
            let Ok(Message::Stored(bytes)) = Message::decode(&frames[0]) else { continue };
            let due = rationed_until[asked.index()].max(process.now);
            rationed_until[asked.index()] = due + serving_time(committee, read_bytes);
            answers.push((due, DownloadInput::Reply { peer: asked, bytes }));
        }
        for (_, answer) in answers.extract_if(.., |(due, _)| *due <= process.now) {
            process.replica.chores.download(process.now, answer).unwrap();
        }
    }
    assert!(process.history().gaps().is_empty() && is_readable(&process), "the hole is still there");
}

#[test]
fn a_commit_with_one_full_proposal_is_fetched_only_once() {
    assert_fetched_only_once(1);
}

/// It is longer than the first allowance.
#[test]
fn a_commit_with_two_full_proposals_is_fetched_only_once() {
    assert_fetched_only_once(2);
}

fn assert_fetched_only_once(full_proposals: usize) {
    let chain = Chain::among(Committee::new(49), 2).with_full_proposals(full_proposals).continued(4);
    let (machine, peer) = Machine::at_tip(&chain, SETTINGS);
    let machine = machine.backup();
    let logs = machine.files(".log");
    let size = |name: &&String| machine.data.open(name).unwrap().unwrap().size().unwrap();
    machine.data.remove(logs.iter().max_by_key(size).unwrap()).unwrap();

    let (mut process, mut sent) = (machine.start_alone().unwrap(), 0);
    let end = process.now + Duration::from_secs(120);
    while process.now < end {
        process.do_chores().unwrap();
        for (asked, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let frames = peer.replica.reader.serve(&request).frames;
            let Ok(Message::Stored(bytes)) = Message::decode(&frames[0]) else { continue };
            sent += bytes.len();
            assert!(sent / limits::PROPOSAL_BYTES_MAX <= full_proposals, "it is being sent again");
            process
                .replica
                .chores
                .download(process.now, DownloadInput::Reply { peer: asked, bytes })
                .unwrap();
        }
    }
    assert!(is_readable(&machine.start().unwrap()), "the hole is still there");
    assert_eq!(sent / limits::PROPOSAL_BYTES_MAX, full_proposals, "peers have sent {sent} bytes");
}

#[test]
fn damage_that_a_read_meets_is_mended_without_waiting_for_the_scrub() {
    let (machine, mut process) = Machine::at_tip(&CHAIN, SETTINGS);
    run(&mut process, honest(), 10).unwrap();
    machine.data.remove(&machine.files(".log")[2]).unwrap();
    run(&mut process, honest(), 10).unwrap();
    assert!(!is_readable(&process));
    run(&mut process, honest(), 1).unwrap();
    assert_whole(&process);
}

fn change_executions(passages: &mut [Passage], change: fn(&mut Execution)) {
    passages.iter_mut().for_each(|passage| change(Arc::make_mut(&mut passage.step.execution)));
}

const LIES: [Lie; 11] = [
    |page| page.clear(),
    |page| _ = page.drain(..1.min(page.len())),
    |page| page.iter_mut().for_each(|passage| passage.end = None),
    |page| page.iter_mut().for_each(|passage| passage.step.batches.reverse()),
    |page| page.iter_mut().flat_map(|passage| &mut passage.end).for_each(|end| _ = end.0.signatures.pop()),
    |page| {
        for Passage { step: Step { proposal, execution, .. }, .. } in page {
            *proposal =
                Proposal::new(ProposalContent { round: Round(9), ..ProposalContent::clone(proposal) });
            Arc::make_mut(execution).proposal = proposal.id();
        }
    },
    |page| change_executions(page, |its| its.outcomes.fill(Outcome::Frozen)),
    |page| change_executions(page, |its| its.outcomes.push(Outcome::Settled)),
    |page| change_executions(page, |its| its.fates.fill(Fate::Late)),
    |page| change_executions(page, |its| its.headers.iter_mut().for_each(|it| it.state_root = Digest::ZERO)),
    |page| change_executions(page, |its| (its.headers, its.fates, its.outcomes) = Default::default()),
];

#[test]
fn nothing_false_is_kept_and_one_honest_peer_is_enough() {
    let original = jumper(0, SETTINGS);
    for lie in LIES {
        let machine = original.backup();
        let mut process = machine.start().unwrap();
        run(&mut process, [(&COARSE, lie), (&PLAIN, lie), (&COARSE, lie)], 20).unwrap();
        assert!(!is_readable(&process));
        run(&mut process, [(&COARSE, lie), (&PLAIN, lie), (&COARSE, TRUTH)], 90).unwrap();
        assert_whole(&process);
    }
}

static EPOCH: LazyLock<Chain> = LazyLock::new(|| Chain::in_one_epoch(7, 120));
static HOLDER: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&EPOCH, SETTINGS).1.replica.reader);
const ONE_COMMIT: Lie = |page| {
    let last = &EPOCH.commits.last().unwrap().certificate;
    page.iter_mut().for_each(|passage| _ = passage.end.take_if(|(certificate, _)| certificate != last));
};

/// One has lost a segment, and the other has skipped nearly all.
fn with_holes() -> [Machine<'static>; 2] {
    let (damaged, _) = Machine::at_tip(&EPOCH, SETTINGS);
    damaged.data.remove(&damaged.files(".log")[2]).unwrap();
    [damaged, jump(Machine::new(&EPOCH, SETTINGS), 0, [(&HOLDER, TRUTH); 3])]
}

/// Only validator 1 answers.
fn run_with_one_peer(process: &mut Process, only: Peer, seconds: u64) {
    let end = process.now + Duration::from_secs(seconds);
    while process.now < end {
        process.do_chores().unwrap();
        let chores = &mut process.replica.chores;
        for (peer, frame) in chores.take_frames().into_iter().filter(|(peer, _)| peer.index() == 1) {
            chores.download(process.now, DownloadInput::Reply { peer, bytes: reply(only, &frame) }).unwrap();
        }
    }
}

/// It panics unless the history is whole.
fn longest_commit(process: &Process) -> usize {
    let commits: Vec<_> = process.history().commits_from(Height(1)).map(Result::unwrap).collect();
    assert_eq!(process.history().oldest(), Height(1));
    commits.iter().map(|commit| commit.steps.len()).max().unwrap()
}

#[test]
fn a_liar_that_leaves_out_certificates_gets_no_long_commit_stored() {
    for machine in with_holes() {
        let (mut process, liar) = (machine.start().unwrap(), (&HOLDER, ONE_COMMIT));
        // At first the honest peers are out of reach.
        run_with_one_peer(&mut process, liar, 25);
        run(&mut process, [liar, (&HOLDER, LIES[0]), (&HOLDER, TRUTH)], 60).unwrap();
        assert_eq!(longest_commit(&process), 3);
    }
}

/// Each short commit that it proves ends its shunning, so it can overrun again and again within seconds.
#[test]
fn a_liar_cannot_hurry_the_wait_for_silent_peers() {
    static PAGES: AtomicUsize = AtomicUsize::new(0);
    let now_and_then_true: Lie = |page| match PAGES.fetch_add(1, Relaxed) % 13 {
        12 => page.truncate(page.iter().position(|passage| passage.end.is_some()).map_or(0, |end| end + 1)),
        _ => ONE_COMMIT(page),
    };
    let [_, machine] = with_holes();
    let mut process = machine.start().unwrap();
    run_with_one_peer(&mut process, (&HOLDER, now_and_then_true), 45);
    run(&mut process, [(&HOLDER, ONE_COMMIT), (&HOLDER, TRUTH), (&HOLDER, TRUTH)], 120).unwrap();
    assert_eq!(longest_commit(&process), 3);
}

/// A short hole and a long one, and how long a commit fills each. It must end where sound history can take over.
fn holes_and_lengths() -> [(Machine<'static>, RangeInclusive<usize>); 2] {
    let ([short, _], (long, _)) = (with_holes(), Machine::at_tip(&EPOCH, SETTINGS));
    let segments = long.files(".log");
    // The start replays the last four.
    segments[1..segments.len() - 4].iter().for_each(|segment| long.data.remove(segment).unwrap());
    [(short, 64..=66), (long, 201..=usize::MAX)]
}

#[test]
fn a_long_commit_is_taken_if_no_peer_has_shorter_ones() {
    let (long, lacking) = ((&HOLDER, ONE_COMMIT), (&HOLDER, LIES[0]));
    for (damaged, lengths) in holes_and_lengths() {
        for peers in [[long; 3], [long, lacking, long], [lacking, long, lacking]] {
            let machine = damaged.backup();
            let mut process = machine.start().unwrap();
            run(&mut process, peers, 30).unwrap();
            assert!(lengths.contains(&longest_commit(&process)), "{}", longest_commit(&process));
        }
    }
}

#[test]
fn peers_that_stay_silent_do_not_keep_a_long_commit_out_for_ever() {
    for (damaged, lengths) in holes_and_lengths() {
        let mut process = damaged.start().unwrap();
        run_with_one_peer(&mut process, (&HOLDER, ONE_COMMIT), 1200);
        assert!(lengths.contains(&longest_commit(&process)), "{}", longest_commit(&process));
    }
}

/// The next page of a chain that never comes to a certificate: one empty proposal, with 500 empty blocks.
fn invented_page(frame: &[u8], last: &mut Option<(ProposalId, Header)>) -> Vec<u8> {
    let (_, ask): (u8, (Point, u32)) =
        BorshDeserialize::deserialize(&mut &reply((&PLAIN, TRUTH), frame)[..]).unwrap();
    let first = &CHAIN.commits[0].steps[0];
    let blank = Header { height: Height(0), entries: 0, transfers: 0, ..CHAIN.tip.header.clone() };
    let (parent, mut header) =
        last.take().filter(|_| ask.0.sequence > Sequence(0)).unwrap_or((Digest::ZERO, blank));
    let sequence = ask.0.sequence.next();
    let content =
        ProposalContent { parent, sequence, batches: Vec::new(), ..ProposalContent::clone(&first.proposal) };
    let (proposal, entries_root) = (Proposal::new(content), MerkleTree::new(Vec::new()).root());
    let next = |_| {
        header = Header {
            height: header.height.next(),
            parent: header.hash(),
            sequence,
            entries_root,
            ..header.clone()
        };
        header.clone()
    };
    let (headers, fates, outcomes) = ((0..500).map(next).collect(), Vec::new(), Vec::new());
    let execution =
        Execution { proposal: proposal.id(), headers, fates, outcomes, ..Execution::clone(&first.execution) };
    *last = Some((proposal.id(), header));
    let step = Step { proposal, batches: Vec::new(), execution: Arc::new(execution) };
    encode(&(REPLY_HISTORY, ask, encode(&Passage { step, end: None }), true))
}

#[test]
fn a_liar_that_invents_blocks_fills_only_so_much_disk_and_then_waits_as_long_for_each_peer() {
    let machine = jumper(0, SETTINGS);
    let (mut process, liar, mut last, mut bytes) = (machine.start().unwrap(), ValidatorId(1), None, 0);
    let mut times = Vec::new();
    // The others lack the history. The liar's second turn ends the test.
    while times.windows(2).all(|pair: &[Time]| pair[1] - pair[0] < Duration::from_secs(70)) {
        process.do_chores().unwrap();
        for (peer, frame) in process.replica.chores.take_frames() {
            if matches!(Message::decode(&frame), Ok(Message::Request(Request::Anchor { .. }))) {
                continue;
            }
            let page = if peer == liar {
                invented_page(&frame, &mut last)
            } else {
                reply((&PLAIN, LIES[0]), &frame)
            };
            if peer == liar {
                times.push(process.now);
                bytes += page.len();
            }
            process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes: page }).unwrap();
        }
        assert!(bytes < 81 << 20, "it has taken {bytes} bytes on a liar's word");
    }
    let [first, .., last, again] = times[..] else { unreachable!() };
    assert!(bytes > 64 << 20 && again - last >= (last - first) * 3);
}

#[test]
fn a_crash_while_mending_loses_nothing_and_the_mending_goes_on() {
    let original = jumper(60, SETTINGS);
    for changes in (0..120).step_by(3) {
        let machine = original.backup();
        let mut process = machine.start().unwrap();
        machine.data.fail_after(Some(changes));
        _ = run(&mut process, honest(), 10);
        machine.crash(Some(changes));
        let mut process = machine.start().unwrap();
        assert_eq!(process.replica.recovered.amnesia, None);
        run(&mut process, honest(), 10).unwrap();
        assert_whole(&process);
    }
}

#[test]
fn a_validator_that_prunes_prunes_its_patches() {
    let mut machine = Machine::new(&CHAIN, SETTINGS);
    machine.run_to(150);
    machine.data.remove(&machine.files(".log")[1]).unwrap();
    run(&mut machine.start().unwrap(), honest(), 10).unwrap();
    assert_ne!(machine.files(".patch"), [""; 0]);
    machine.settings = PRUNING;
    machine.run_to(usize::MAX);
    assert_eq!(machine.files(".patch"), [""; 0]);
}

#[test]
fn a_patch_never_takes_history_past_the_log() {
    for turns in 100..110 {
        let mut machine = Machine::new(&CHAIN, NO_SNAPSHOTS);
        let mut process = machine.run_to(turns);
        for file in machine.files(".log") {
            machine.data.open(&file).unwrap().unwrap().truncate(500).unwrap();
        }
        assert!(!is_readable(&process));
        run(&mut process, [(&COARSE, TRUTH); 3], 10).unwrap();
        assert_ne!(machine.files(".patch"), [""; 0]);
        for process in [process, machine.start().unwrap()] {
            let past_the_tip = process.history().commit(process.history().tip().height.next());
            assert!(matches!(past_the_tip, Err(ReadError::Behind { .. })));
        }
    }
}

#[test]
fn a_request_that_gets_no_history_is_still_charged_for_what_was_read() {
    let past_the_page = switchyard_engine::wire::Request::History {
        epoch: EpochNumber(1),
        after: Sequence(0),
        offset: u32::MAX,
    };
    let served = PLAIN.serve(&past_the_page);
    assert!(served.frames.concat().len() < 100 && served.read_bytes > 100 << 10, "{}", served.read_bytes);
}

#[test]
fn a_peer_that_catches_up_is_not_charged_for_one_index_with_every_request() {
    let settings = Settings { segment_bytes: 64 << 20, ..NO_SNAPSHOTS };
    let (machine, process) = Machine::at_tip(&CHAIN, settings);
    drop(process);
    let reader = machine.start().unwrap().replica.reader;
    let Commit { epoch, steps, .. } =
        &**CHAIN.commits.iter().find(|commit| !commit.steps[0].batches.is_empty()).unwrap();
    let (sequence, batches) = (steps[0].proposal.sequence, vec![steps[0].batches[0].id()]);
    let request = switchyard_engine::wire::Request::Batches { epoch: *epoch, sequence, batches };
    let [first, second] = [(); 2].map(|()| reader.serve(&request));
    assert!(first.frames.len() == 1 && first.frames == second.frames);
    assert!(
        second.read_bytes + (4 << 10) < first.read_bytes,
        "{} after {}",
        second.read_bytes,
        first.read_bytes
    );
}

#[test]
fn a_patch_from_a_chain_that_was_given_up_is_removed() {
    let given_up = jumper(0, SETTINGS);
    run(&mut given_up.start().unwrap(), honest(), 10).unwrap();
    let chain = Chain::parted_from(Chain::new(7, 30), 150);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    let patches = given_up.files(".patch");
    patches.iter().for_each(|name| machine.restore(&given_up, name));
    let (process, kept) = (machine.start().unwrap(), machine.files(".patch"));
    assert!(!kept.is_empty() && kept.len() < patches.len());
    // A recovery ends the era in the very block where the chains part, and this chain a few blocks later.
    let mut ends = chain.epochs.handoffs().iter().filter(|handoff| handoff.begins_era());
    let parted = ends.next().unwrap().header.height;
    for Block { header, .. } in chain.blocks().into_iter().filter(|block| block.header.height >= parted) {
        assert_eq!(process.history().header(header.height).unwrap(), header);
    }
}

/// Validator 1 answers by the `lie`, after `delay_ms`. The others answer truly from the `honest` history.
fn run_beside(
    process: &mut Process,
    honest: &Reader,
    (seconds, delay_ms): (u64, u64),
    mut lie: impl FnMut(Request) -> Option<Vec<u8>>,
) {
    let (end, mut answers) = (process.now + Duration::from_secs(seconds), Vec::new());
    while process.now < end {
        process.do_chores().unwrap();
        for (peer, frame) in process.replica.chores.take_frames() {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let (delay, bytes) = match peer.index() {
                1 => (Duration::from_millis(delay_ms), lie(request)),
                _ => (Duration::ZERO, answer(honest, &request)),
            };
            answers.extend(bytes.map(|bytes| (process.now + delay, DownloadInput::Reply { peer, bytes })));
        }
        for (_, answer) in answers.extract_if(.., |(due, _)| *due <= process.now) {
            process.replica.chores.download(process.now, answer).unwrap();
        }
    }
}

fn answer(reader: &Reader, request: &Request) -> Option<Vec<u8>> {
    let Ok(Message::Stored(bytes)) = Message::decode(reader.serve(request).frames.first()?) else {
        return None;
    };
    Some(bytes)
}

fn keeping(seconds: u64) -> Settings {
    Settings { retain: Some(Duration::from_secs(seconds)), ..SETTINGS }
}

static PRUNER: LazyLock<Reader> = LazyLock::new(|| Machine::at_tip(&CHAIN, keeping(40)).1.replica.reader);

/// The first commit that a peer holds only shows where to begin.
#[track_caller]
fn assert_holds_what_the_pruner_does(process: &Process) {
    let first = PRUNER.history().commit(PRUNER.history().oldest()).unwrap();
    let second = first.headers().next_back().unwrap().height.next();
    assert!(process.history().commits_from(second).all(|commit| commit.is_ok()), "blocks are missing");
}

#[test]
fn a_liar_that_drips_the_oldest_history_keeps_no_other_hole_open() {
    let one_commit: Lie =
        |page| page.truncate(page.iter().position(|passage| passage.end.is_some()).map_or(0, |end| end + 1));
    let drip = |request: Request| Some(reply((&PLAIN, one_commit), &request.frame()));
    let machine = jumper(0, SETTINGS);
    let mut process = machine.start().unwrap();
    run_beside(&mut process, &PRUNER, (15, 900), drip);
    assert_holds_what_the_pruner_does(&process);

    let patches = machine.files(".patch").into_iter().map(|name| machine.data.open(&name).unwrap().unwrap());
    patches.for_each(|patch| patch.truncate(500).unwrap());
    assert!(process.history().commits_from(process.history().oldest()).any(|commit| commit.is_err()));
    run_beside(&mut process, &PRUNER, (50, 900), drip);
    assert_holds_what_the_pruner_does(&process);
}

#[test]
fn a_liar_that_names_a_place_which_nobody_serves_keeps_no_gap_open() {
    let decoy = |request: Request| match request {
        Request::Resumption { epoch, after, .. } => {
            answer(&PLAIN, &Request::Resumption { epoch, after, since: CHAIN.blocks()[5].header.time })
        }
        Request::History { .. } => Some(reply((&PLAIN, LIES[0]), &request.frame())),
        _ => None,
    };
    let mut process = jumper(0, SETTINGS).start().unwrap();
    run_beside(&mut process, &PRUNER, (60, 300), decoy);
    assert_holds_what_the_pruner_does(&process);
}

#[test]
fn a_liar_gets_no_long_commit_stored_from_a_place_that_is_too_old() {
    let lie = |request: Request| match request {
        Request::Resumption { epoch, after, since } => {
            answer(&HOLDER, &Request::Resumption { epoch, after, since: Timestamp(since.0 - 5_000_000) })
        }
        Request::History { after: Sequence(0), .. } => Some(reply((&HOLDER, LIES[0]), &request.frame())),
        Request::History { .. } => Some(reply_of(usize::MAX, (&HOLDER, ONE_COMMIT), &request.frame())),
        _ => None,
    };
    let mut process = jump(Machine::new(&EPOCH, keeping(80)), 0, [(&HOLDER, TRUTH); 3]).start().unwrap();
    let honest = Machine::at_tip(&EPOCH, SETTINGS).1.replica.reader;
    run_beside(&mut process, &honest, (200, 0), lie);
    let (history, mut longest) = (process.history(), 0);
    assert!(
        EPOCH.tip.header.time - history.header(history.oldest()).unwrap().time >= Duration::from_secs(78)
    );
    history
        .commits_from(history.oldest())
        .for_each(|commit| longest = commit.unwrap().steps.len().max(longest));
    assert_eq!(longest, 3);
}

#[test]
fn a_liar_that_offers_one_old_snapshot_after_another_has_only_its_last_kept() {
    let settings = Settings { snapshot_every_transfers: 1, ..SETTINGS };
    let turns = (1..=6).map(|part| CHAIN.turns.len() * part / 12);
    let stages: Vec<_> =
        turns.map(|turns| Machine::new(&CHAIN, settings).run_to(turns).replica.reader).collect();
    let (mut surveys, mut offered) = (0, std::collections::BTreeSet::new());
    let lie = |request: Request| match request {
        Request::Anchor { .. } => {
            surveys += 1;
            answer(&stages[surveys % stages.len()], &Request::Anchor { since: Timestamp(u64::MAX) })
        }
        Request::SnapshotPiece { height, .. } => {
            offered.insert(height);
            answer(&stages[surveys % stages.len()], &request)
        }
        _ => None,
    };
    let machine = jumper(0, SETTINGS);
    let before = machine.files(".snapshot").len();
    run_beside(&mut machine.start().unwrap(), &PRUNER, (600, 0), lie);
    assert!(offered.len() > 3, "{offered:?}");
    // The other is the honest peers' oldest.
    assert_eq!(machine.files(".snapshot").len(), before + 2);
}

#[test]
fn history_that_follows_a_hole_of_its_only_holder_is_fetched() {
    let (holder, process) = Machine::at_tip(&CHAIN, SETTINGS);
    drop(process);
    holder.data.remove(&holder.files(".log")[2]).unwrap();
    let (holder, mut process) =
        (holder.start().unwrap().replica.reader, jumper(0, SETTINGS).start().unwrap());
    process.ask(&[&holder], 120).unwrap();
    assert!(process.history().commits_from(Height(50)).all(|commit| commit.is_ok()), "blocks are missing");
}
