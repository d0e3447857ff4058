//! Catching up from peers' snapshots, some of the peers lying.

use std::sync::LazyLock;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::wire::{Message, Request};
use switchyard_replica::*;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

/// Enough accounts for several windows of pieces.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::with_accounts(5, 120, 150_000));
const SERVER: Settings = Settings { snapshot_period: Duration::from_secs(4), ..SETTINGS };
const UPLINK_BYTES_PER_SECOND: u64 = 250_000;
const ROUND_TRIP: Duration = Duration::from_millis(100);
/// The first byte of an offer.
const REPLY_OFFER: u8 = 1;

#[derive(Clone, Copy, Debug)]
enum Manner {
    Honest,
    Silent,
    /// Loses one reply in twenty.
    Lossy,
    /// Changes a byte of every reply.
    Garbling,
    /// Sends true pieces, and offers them under a certificate with a bad signature.
    Uncertified,
    /// Sends true pieces, and offers them with another proposal than the certified one.
    Misplacing,
    /// Offers truly, and changes a byte of every piece.
    Forging,
    /// Offers truly, and sends no piece.
    Withholding,
    /// Sends the whole snapshot, and no page of names.
    Nameless,
    /// Sends one piece a second.
    Trickling,
    /// Sends its first so many pieces promptly, and then five a second, which is enough to pass for a slow uplink.
    Dripping(usize),
    /// Honest, behind an uplink of [`UPLINK_BYTES_PER_SECOND`] that all such peers share.
    Throttled,
}

/// The readers of a peer with the newest snapshot and of one with an older snapshot.
static READERS: LazyLock<[Reader; 2]> = LazyLock::new(|| {
    [0, 40].map(|behind| Machine::new(&CHAIN, SERVER).run_to(CHAIN.turns.len() - behind).replica.reader)
});

struct Peers {
    peers: Vec<(Manner, Reader)>,
    random: ChaCha8Rng,
    sent_bytes: u64,
    sent_pieces: usize,
    in_flight: Vec<(Time, ValidatorId, Vec<u8>)>,
    have_pruned: bool,
}

impl Peers {
    /// Those in `newer` hold a snapshot that those in `older` lack.
    fn new(newer: &[Manner], older: &[Manner]) -> Self {
        let with = |reader: &'static Reader| move |manner: &Manner| (*manner, reader.clone());
        let peers = newer.iter().map(with(&READERS[0])).chain(older.iter().map(with(&READERS[1]))).collect();
        Self {
            peers,
            random: ChaCha8Rng::seed_from_u64(0),
            sent_bytes: 0,
            sent_pieces: 0,
            in_flight: Vec::new(),
            have_pruned: true,
        }
    }

    fn answer(&mut self, now: Time, peer: ValidatorId, frame: &[u8]) {
        let Ok(Message::Request(request)) = Message::decode(frame) else { panic!("not a request") };
        let (manner, reader) = &self.peers[peer.index()];
        let Ok(Message::Stored(mut bytes)) = Message::decode(&reader.serve(&request).frames[0]) else {
            panic!("no reply")
        };
        let is_piece = matches!(request, Request::SnapshotPiece { .. });
        let (mut due, spoilt) = (now + ROUND_TRIP, self.random.random_range(..bytes.len()));
        match (manner, is_piece) {
            (Manner::Silent, _) | (Manner::Withholding, true) => return,
            (Manner::Nameless, _) if matches!(request, Request::Names { .. }) => return,
            (Manner::Lossy, _) if self.random.random_ratio(1, 20) => return,
            (Manner::Garbling, _) | (Manner::Forging, true) => bytes[spoilt] ^= 1,
            (Manner::Uncertified, false) if bytes[0] == REPLY_OFFER => *bytes.last_mut().unwrap() ^= 1,
            (Manner::Misplacing, false) if bytes[0] == REPLY_OFFER => {
                let (kind, header, proposal, certificate): (
                    (u8, Option<Handoff>),
                    Header,
                    Proposal,
                    Certificate,
                ) = borsh::from_slice(&bytes).unwrap();
                let proposal =
                    proposal.with_content(ProposalContent { round: Round(9), ..(*proposal).clone() });
                bytes = encode(&(kind, header, proposal, certificate));
            }
            (Manner::Dripping(prompt), true) if self.sent_pieces < *prompt => {}
            (Manner::Trickling | Manner::Dripping(_), true) => {
                let queued = self.in_flight.iter().filter(|(_, sender, _)| *sender == peer);
                let pause =
                    Duration::from_millis(if matches!(manner, Manner::Trickling) { 1000 } else { 200 });
                due = queued.map(|(due, ..)| *due).fold(now, Time::max) + pause;
            }
            (Manner::Throttled, _) => {
                let free = self.in_flight.iter().map(|(due, ..)| *due).fold(due, Time::max);
                due = free + Duration::from_micros(bytes.len() as u64 * 1_000_000 / UPLINK_BYTES_PER_SECOND);
            }
            _ => {}
        }
        self.sent_bytes += bytes.len() as u64;
        self.sent_pieces += usize::from(is_piece);
        self.in_flight.push((due, peer, bytes));
    }

    /// Whether the process holds a snapshot within so many simulated seconds.
    fn serve(&mut self, process: &mut Process, seconds: u64) -> Result<bool, StoreError> {
        let (end, peers) = (process.now + Duration::from_secs(seconds), Committee::new(self.peers.len()));
        let began = process.now;
        while process.now < end && !process.replica.chores.must_reopen() {
            let (now, chores) = (process.now, &mut process.replica.chores);
            if (now.0 - began.0).is_multiple_of(2_000_000) {
                chores.download(now, DownloadInput::want(peers.validators().collect(), self.have_pruned))?;
            }
            for (_, peer, bytes) in self.in_flight.extract_if(.., |(due, ..)| *due <= now) {
                chores.download(now, DownloadInput::Reply { peer, bytes })?;
                assert!(chores.buffered_bytes() <= 4 << 20);
            }
            chores.take_frames().into_iter().for_each(|(peer, frame)| self.answer(now, peer, &frame));
            process.do_chores()?;
        }
        Ok(process.replica.chores.must_reopen())
    }
}

fn laggard() -> (Machine<'static>, Process<'static>) {
    let mut machine = Machine::new(&CHAIN, NO_SNAPSHOTS);
    let process = machine.run_to(30);
    (machine, process)
}

#[test]
fn a_laggard_jumps_ahead_and_keeps_its_checkpoint_and_its_old_history() {
    let (mut machine, mut process) = laggard();
    let (left_at, checkpoint) = (process.history().tip().height, machine.backup().recover().checkpoint);
    assert!(Peers::new(&[Manner::Honest; 3], &[]).serve(&mut process, 2).unwrap());
    machine.crash(None);
    let recovered = machine.recover();
    let landed_at = recovered.tip.header.height;
    assert!(recovered.epochs.current().epoch > EpochNumber(2) && landed_at.0 > left_at.0 + 100);
    assert_eq!((recovered.amnesia, recovered.checkpoint), (None, checkpoint));

    let process = machine.run_to(usize::MAX);
    assert_eq!(
        (process.history().oldest(), process.history().tip()),
        (landed_at.next(), CHAIN.tip.header.clone())
    );
    process.replica.reader.finality(landed_at).unwrap().check(&CHAIN.epochs).unwrap();
    for Block { header: Header { height, .. }, entries } in CHAIN.blocks() {
        let is_held = height <= left_at || height > landed_at;
        assert_eq!(process.history().commit(height).is_ok(), is_held, "block {height}");
        assert_eq!(process.check_accounts(height).is_ok(), is_held || height == landed_at, "block {height}");
        for content in entries.into_iter().map(|entry| entry.submission.content) {
            let expected = if is_held { Search::Found(height) } else { Search::Unsure };
            assert_eq!(process.history().find(content.scope(), content.id).unwrap(), expected);
        }
    }
}

#[test]
fn a_download_does_not_cure_amnesia() {
    let (machine, _) = laggard();
    machine.data.wipe();
    assert!(Peers::new(&[Manner::Honest], &[]).serve(&mut machine.start().unwrap(), 5).unwrap());
    let recovered = machine.recover();
    assert!(recovered.amnesia.is_some() && recovered.tip.header.height > Height(100));
}

#[test]
fn one_honest_source_is_enough_among_any_liars() {
    use Manner::*;
    for liar in [Silent, Garbling, Uncertified, Misplacing, Forging, Withholding, Trickling] {
        let beside = Peers::new(&[liar, liar, liar, Honest], &[]);
        let outbid = Peers::new(&[liar; 3], &[Honest]);
        for mut peers in [beside, outbid] {
            let (machine, mut process) = laggard();
            assert!(peers.serve(&mut process, 15).unwrap(), "{liar:?}");
            assert!(machine.recover().tip.header.height > Height(100));
        }
    }
}

/// The limit is the one that all the other liars are held to. A larger snapshot gives this liar more time still.
#[test]
#[should_panic(expected = "the dripping liar has held the download")]
fn known_bug_a_dripping_liar_holds_a_download_that_an_honest_peer_would_serve_at_once() {
    assert!(Peers::new(&[], &[Manner::Honest]).serve(&mut laggard().1, 5).unwrap());
    let (_machine, mut process) = laggard();
    let began = process.now;
    assert!(Peers::new(&[Manner::Dripping(0)], &[Manner::Honest]).serve(&mut process, 60).unwrap());
    let taken = process.now - began;
    assert!(taken <= Duration::from_secs(15), "the dripping liar has held the download for {taken:?}");
}

#[test]
fn a_liar_that_drips_the_newest_snapshot_is_left_within_a_minute_however_well_it_begins() {
    let chain = Chain::with_accounts(5, 30, 1_100_000);
    let [newer, older] = [chain.turns.len(), chain.turns.len() / 3].map(|turn| {
        let mut process = Machine::new(&chain, SERVER).run_to(turn);
        (0..20).for_each(|_| process.do_chores().unwrap());
        process.replica.reader
    });
    for prompt in [0, 150] {
        let peers = vec![(Manner::Dripping(prompt), newer.clone()), (Manner::Honest, older.clone())];
        let mut process = Machine::new(&chain, NO_SNAPSHOTS).start().unwrap();
        assert!(Peers { peers, ..Peers::new(&[], &[]) }.serve(&mut process, 300).unwrap());
        let taken = (process.now - Time(0)).as_secs();
        assert!((20..60).contains(&taken), "it took {taken} s, with {prompt} prompt pieces");
    }
}

#[test]
fn the_names_come_from_any_peer_so_the_snapshots_only_holder_cannot_hold_them_up() {
    let chain = &*crate::names::CHAIN;
    let peers = [(Manner::Nameless, SERVER), (Manner::Honest, NO_SNAPSHOTS)]
        .map(|(manner, settings)| (manner, Machine::at_tip(chain, settings).1.replica.reader));
    let machine = Machine::new(chain, NO_SNAPSHOTS);
    let mut peers = Peers { peers: peers.into(), ..Peers::new(&[], &[]) };
    assert!(peers.serve(&mut machine.start().unwrap(), 5).unwrap());
    assert!(machine.recover().tip.header.height > Height(0));
}

#[test]
fn a_silent_peer_is_not_waited_for_while_the_others_offers_grow_stale() {
    let (_machine, mut process) = laggard();
    Peers::new(&[Manner::Silent, Manner::Honest, Manner::Honest], &[]).serve(&mut process, 1).unwrap();
    assert!(process.replica.chores.take_progress());
}

#[test]
fn lost_replies_and_a_slow_link_cost_only_time() {
    for (manner, seconds) in [(Manner::Lossy, 60), (Manner::Trickling, 400)] {
        assert!(Peers::new(&[manner], &[]).serve(&mut laggard().1, seconds).unwrap(), "{manner:?}");
    }
}

#[test]
fn a_slow_uplink_carries_each_piece_once_and_is_kept_busy() {
    let mut quick = Peers::new(&[Manner::Honest; 3], &[]);
    assert!(quick.serve(&mut laggard().1, 5).unwrap());
    let mut slow = Peers::new(&[Manner::Throttled; 3], &[]);
    assert!(slow.serve(&mut laggard().1, quick.sent_bytes / UPLINK_BYTES_PER_SECOND + 3).unwrap());
    assert!(slow.sent_bytes < quick.sent_bytes / 100 * 101);
}

#[test]
fn liars_alone_install_nothing() {
    use Manner::*;
    let bad_pieces = Peers::new(&[Garbling, Forging], &[Garbling, Forging]);
    let bad_offers = Peers::new(&[Uncertified, Misplacing], &[Uncertified, Misplacing]);
    for mut peers in [bad_pieces, bad_offers] {
        let (machine, mut process) = laggard();
        assert!(!peers.serve(&mut process, 600).unwrap());
        assert_eq!(machine.files(".snapshot"), [""; 0]);
    }
}

#[test]
fn only_true_pieces_count_as_progress() {
    use Manner::*;
    for (manner, counts) in [(Honest, true), (Withholding, false), (Forging, false)] {
        let (_machine, mut process) = laggard();
        Peers::new(&[manner], &[]).serve(&mut process, 1).unwrap();
        assert_eq!(process.replica.chores.take_progress(), counts, "{manner:?}");
        assert!(!process.replica.chores.take_progress());
    }
}

#[test]
fn a_snapshot_that_is_not_ahead_is_left_alone() {
    let (_machine, mut process) = Machine::at_tip(&CHAIN, NO_SNAPSHOTS);
    assert!(!Peers::new(&[Manner::Honest], &[]).serve(&mut process, 10).unwrap());
}

#[test]
fn a_crash_during_a_download_or_its_installation_loses_nothing() {
    let (original, _) = laggard();
    let survives = |changes| {
        let machine = original.backup();
        let mut process = machine.start().unwrap();
        machine.data.fail_after(Some(changes));
        let is_installed = Peers::new(&[Manner::Honest; 3], &[]).serve(&mut process, 5).is_ok()
            && machine.start().is_ok_and(|process| process.history().tip().height > Height(100));
        machine.crash(Some(changes));
        let recovered = machine.recover();
        assert!(recovered.amnesia.is_none() && machine.is_whole(&recovered));
        is_installed
    };
    assert!((0..600).step_by(3).any(survives), "the crashes never came as late as the installation");
}

#[test]
fn a_log_that_overtakes_a_downloaded_snapshot_keeps_its_whole_history() {
    let (mut machine, mut process) = laggard();
    assert!(Peers::new(&[], &[Manner::Honest]).serve(&mut process, 5).unwrap());
    machine.follow(&mut process, usize::MAX).unwrap();
    let process = machine.start().unwrap();
    assert_eq!((process.history().oldest(), process.history().tip()), (Height(1), CHAIN.tip.header.clone()));
}

/// Follows the chain for a second of its time.
fn run_for_a_second(process: &mut Process) {
    process.is_block_time_leaping = true;
    for _ in 0..20 {
        let time = process.chain.genesis.time + (process.now - Time(0));
        while process.history().tip().time < time && process.next_turn < process.chain.turns.len() {
            process.take_turn().unwrap();
        }
        process.do_chores().unwrap();
    }
}

/// The download takes several times as long as the peers keep a snapshot or a block, and so does fetching the blocks after it.
#[test]
fn a_wiped_validator_on_a_slow_uplink_catches_up_by_one_download_while_its_peers_prune() {
    let settings = |me| Settings {
        me: ValidatorId(me),
        snapshot_every_transfers: 5,
        retain: Some(Duration::from_secs(1)),
        ..SERVER
    };
    let mut servers = [0, 2].map(|me| Machine::new(&CHAIN, settings(me)).start().unwrap());
    (0..20).for_each(|_| servers.iter_mut().for_each(run_for_a_second));
    assert!(servers.iter().all(|server| server.history().oldest() > Height(1)));
    let throttled = servers.iter().map(|server| (Manner::Throttled, server.replica.reader.clone()));
    let mut peers = Peers { peers: throttled.collect(), ..Peers::new(&[], &[]) };
    let machine = Machine::new(&CHAIN, SERVER);
    let mut wiped = machine.start().unwrap();
    while !peers.serve(&mut wiped, 1).unwrap() {
        assert!(wiped.now - Time(0) < Duration::from_secs(40), "no download ends");
        servers.iter_mut().for_each(run_for_a_second);
    }
    assert!(wiped.now - Time(0) > 4 * SERVER.snapshot_period);
    assert!(peers.sent_bytes < machine.data.used() as u64 / 10 * 11);

    let landed_at = machine.recover().tip.header.height;
    let missed = CHAIN.commits.iter().skip_while(|commit| commit.headers().all(|its| its.height < landed_at));
    for (count, fetched) in missed.map(|commit| end_of(commit)).enumerate() {
        for server in &mut servers {
            let request = Request::Stretch { epoch: fetched.epoch, after: fetched.sequence, gap: None };
            assert_ne!(
                server.replica.reader.serve(&request).frames,
                [Message::Pruned.encode()],
                "commit {count}"
            );
            if count % 2 == 0 {
                run_for_a_second(server);
            }
        }
    }
    assert!(servers.iter().all(|server| server.history().oldest() > landed_at));
}

#[test]
fn a_liar_that_asks_for_every_snapshot_for_ever_pins_only_a_few_and_a_bounded_log() {
    let chain = Chain::new(4, 400);
    let settings = Settings { retain: Some(Duration::from_secs(1)), ..SERVER };
    let (machine, mut heights) = (Machine::new(&chain, settings), std::collections::BTreeSet::new());
    let (mut process, mut most) = (machine.start().unwrap(), 0);
    while process.next_turn < chain.turns.len() {
        run_for_a_second(&mut process);
        let files = machine.files(".snapshot");
        heights.extend(files.iter().map(|name| Height(name.trim_end_matches(".snapshot").parse().unwrap())));
        heights.iter().for_each(|&height| {
            _ = process.replica.reader.serve(&Request::SnapshotPiece { height, number: 0 })
        });
        most = most.max(files.len());
        let held = process.history().tip().height.0.saturating_sub(process.history().oldest().0);
        assert!(held < chain.tip.header.height.0 / 3, "it holds {held} blocks");
    }
    assert_eq!(most, 2 + 3);
}

#[test]
fn a_piece_costs_its_server_no_read_of_the_files_table() {
    let chain = Chain::new(4, 30);
    let (machine, process) = Machine::at_tip(&chain, SETTINGS);
    let height = Height(machine.files(".snapshot")[0].trim_end_matches(".snapshot").parse().unwrap());
    let [_, second] =
        [0, 1].map(|number| process.replica.reader.serve(&Request::SnapshotPiece { height, number }));
    assert!(second.read_bytes < second.frames[0].len() + 64);
}

#[test]
fn a_laggard_whose_peers_hold_the_blocks_takes_a_snapshot_only_if_that_is_fewer_bytes() {
    let long = Chain::new(4, 400);
    for (chain, is_taken) in [(&*CHAIN, false), (&long, true)] {
        let peers = vec![(Manner::Honest, Machine::at_tip(chain, SETTINGS).1.replica.reader)];
        let mut peers = Peers { peers, have_pruned: false, ..Peers::new(&[], &[]) };
        let mut process = Machine::new(chain, NO_SNAPSHOTS).start().unwrap();
        assert_eq!(peers.serve(&mut process, 30).unwrap(), is_taken);
        assert!(peers.sent_bytes < 200_000);

        // A snapshot of this age is all that a download could have given it.
        let snapshot_period = (chain.tip.header.time - chain.genesis.time) / 2;
        let mut process = Machine::new(chain, Settings { snapshot_period, ..NO_SNAPSHOTS }).start().unwrap();
        assert!(!peers.serve(&mut process, 30).unwrap());
    }
}
