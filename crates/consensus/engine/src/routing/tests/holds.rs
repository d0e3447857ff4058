//! Payloads that cite holds, and what the night's submissions take in them.

use switchyard_crypto::HashDomain;
use switchyard_types::{
    AccountId, Action, BatchRef, Content, Digest, GenerationMark, Line, LineDetail, Operation,
    ProposalContent, PublicKey, Submission, SubmissionId, Terms, Timestamp, Transfer, hold_id,
};

use super::*;
use crate::budget::{HOLDS_BYTES_MAX, STRAY_HOLDS_BYTES_MAX};
use crate::wire::{RecentHolds, Source};

const PAYEES_ORIGIN: ValidatorId = ValidatorId(4);
/// A busy origin's batch has so many of each kind at the night's load.
const EACH: u64 = 128;

/// As in the night, all that is free is random: 1,000 keys, 300 million accounts, a tag and a digest.
fn submission(number: u64, change: impl FnOnce(&mut Line)) -> Submission {
    let mut noise = [0; 160];
    HashDomain::new("noise").expand(&number.to_le_bytes(), &mut noise);
    let (signature, tag, digest, id, [from, to, amount, key]): (_, _, _, _, [u32; 4]) =
        borsh::BorshDeserialize::deserialize(&mut &noise[..]).unwrap();
    let [from, to] = [from, to].map(|account| AccountId(account % 300_000_000));
    let transfer = Transfer { from, to, amount: u64::from(amount % 50_000), reference: String::new() };
    let mut line = Line {
        transfer,
        detail: LineDetail { tag: Some(tag), digest: Some(digest), ..LineDetail::default() },
    };
    change(&mut line);
    let terms = Terms { generation: Some(GenerationMark([1; 8])), ..Terms::VERSION_2 };
    let id = SubmissionId::new(Timestamp(number % (1 << 32) * 75), &id);
    let content = Content { id, terms, name: None, action: Action::Lines(vec![line]) };
    Submission { key: PublicKey(HashDomain::new("noise").hash_value(&(key % 1_000)).0), signature, content }
}

fn hold(number: u64) -> Submission {
    submission(number | 1 << 32, |line| {
        line.detail.operation = Operation::Hold { until: Timestamp(number * 75) }
    })
}

fn acceptance(number: u64) -> Submission {
    let Content { id, terms, action: Action::Lines(lines), .. } = hold(number).content else {
        unreachable!()
    };
    submission(number | 2 << 32, |line| {
        let hold = hold_id(terms.generation.unwrap(), lines[0].transfer.from, id, 0);
        *line = lines[0].clone();
        line.detail.operation = Operation::Accept { hold, held: line.transfer.amount };
    })
}

/// Payments, holds, and the acceptances of the batch before.
fn batch(turn: u64) -> Batch {
    let three = |number| [submission(number, |_| {}), hold(number), acceptance(number - EACH)];
    Batch::of(&Vec::from_iter((turn * EACH..(turn + 1) * EACH).flat_map(three))).unwrap()
}

impl Network {
    fn with_busy_origins() -> Self {
        let mut network = Self::new();
        network
            .routers
            .iter_mut()
            .for_each(|router| router.busy = [ORIGIN, PAYEES_ORIGIN].into_iter().collect());
        network
    }

    /// Returns who has read it, and its length in a payload.
    fn disperse_turn(&mut self, turn: u64) -> (usize, usize) {
        let origin = [PAYEES_ORIGIN, ORIGIN][turn as usize % 2];
        let (mut outbox, epoch, router) =
            (Outbox::default(), self.epoch(), &mut self.routers[origin.index()]);
        assert!(router.prepare_batch(self.now, epoch, &mut outbox));
        router.disperse(self.now, Payload::Batch(batch(turn), BatchNumber(turn)));
        let (readers, router) = (self.carry(origin, outbox).len(), &self.routers[origin.index()]);
        (readers, router.hands[&origin].payload(router.dispersed).unwrap().shape.payload_bytes)
    }

    fn commit_turn(&mut self, turn: u64, laggards: &[ValidatorId]) {
        let proposal = Proposal::new(ProposalContent {
            parent: Digest::ZERO,
            sequence: Sequence(turn),
            round: Round(0),
            proposer: LEADER,
            time: Timestamp(0),
            memo: Vec::new(),
            batches: vec![BatchRef {
                id: batch(turn).id(),
                source: [PAYEES_ORIGIN, ORIGIN][turn as usize % 2],
            }],
        });
        self.routers.iter_mut().for_each(|router| router.note_commit(&proposal));
        let batches = [batch(turn)];
        let present = self.routers.iter_mut().filter(|router| !laggards.contains(&router.me));
        present.for_each(|router| router.note_committed(&batches));
    }

    /// The origins have told their keys, and the holds of the last turn have committed.
    fn warm_up(&mut self) -> u64 {
        for turn in 1..=40 {
            self.now = self.now + ms(if turn == 30 { 500 } else { 10 });
            assert_eq!(self.disperse_turn(turn).0, VALIDATORS - 1);
            self.commit_turn(turn, &[]);
        }
        41
    }
}

#[test]
fn a_submission_of_the_night_takes_under_120_bytes_in_a_payload_and_under_136_in_shards() {
    let mut network = Network::with_busy_origins();
    let turn = network.warm_up();
    network.sent_bytes.fill(0);
    let (_, bytes) = network.disperse_turn(turn);
    let [each, received] = [bytes, network.sent_bytes.iter().sum::<usize>() / (VALIDATORS - 1)]
        .map(|bytes| bytes as f64 / (3 * EACH) as f64);
    assert!(each < 120.0 && received < 136.0, "{each} and {received}");
}

#[test]
fn holds_are_cited_only_once_they_have_committed_and_while_no_peer_speaks_wire_version_8() {
    let mut network = Network::with_busy_origins();
    let turn = network.warm_up();
    let (cited, uncommitted) = (network.disperse_turn(turn).1, network.disperse_turn(turn + 1).1);
    network.commit_turn(turn + 1, &[]);
    network.routers.iter_mut().for_each(|router| router.peer_view.is_dated = true);
    let dated = network.disperse_turn(turn + 2).1;
    assert!(uncommitted.min(dated) > cited + EACH as usize * 75, "{cited} {uncommitted} {dated}");
}

#[test]
fn a_validator_that_has_missed_a_batch_reads_all_that_followed_once_it_has_fetched_that_one() {
    let mut network = Network::with_busy_origins();
    let missed = network.warm_up();
    let absent = Router::new(ValidatorId(0), Committee::new(VALIDATORS), 1);
    let present = std::mem::replace(&mut network.routers[0], absent);
    network.disperse_turn(missed);
    network.routers[0] = present;
    for turn in missed..missed + 3 {
        network.commit_turn(turn, &[ValidatorId(0)]);
        network.disperse_turn(turn + 1);
    }
    let (router, mut read) = (&mut network.routers[0], Vec::new());
    assert!(router.hands[&ORIGIN].awaits_holds());
    router.note_fetched(&batch(missed));
    while let Some(job) = router.next_job(network.now, || (*network.epochs.network(), key_of(ValidatorId(0))))
    {
        read.extend(router.take_coded(network.now, job.finish(), &mut Outbox::default()));
    }
    let read = read.into_iter().map(|taken| taken.unwrap().1.batches()[0].id());
    assert!(read.eq((missed + 1..=missed + 3).map(|turn| batch(turn).id())));
}

#[test]
fn a_validator_that_rejoins_the_stream_reads_payloads_that_cite_what_it_fetched_before() {
    let (mut network, laggard) = (Network::with_busy_origins(), ValidatorId(0));
    network.routers.iter_mut().for_each(|router| router.peer_view.live.remove(laggard));
    network.routers[0].peer_view.is_rejoining = true;
    assert_eq!(network.disperse_turn(1).0, VALIDATORS - 2);
    network.routers[0].note_fetched(&batch(1));
    network.routers[0].forget_old_holds(network.now);
    code(&mut network.routers[0], network.now, &network.epochs, &mut Outbox::default()).unwrap();
    network.commit_turn(1, &[]);
    network.now = network.now + TICK;
    network.routers.iter_mut().for_each(|router| _ = router.peer_view.live.insert(laggard));
    // The payees' origin has dispersed nothing yet, and learns what it may cite only as an author.
    network.disperse_batch(PAYEES_ORIGIN, 20_000);
    network.routers[PAYEES_ORIGIN.index()].note_committed(&[batch(1)]);
    assert_eq!(network.disperse_turn(2).0, VALIDATORS - 1);
}

#[test]
fn liars_that_keep_leaving_and_rejoining_do_not_keep_the_keys_travelling() {
    let mut network = Network::with_busy_origins();
    let first = network.warm_up();
    let mut bytes_of = |turns: std::ops::Range<u64>, liars: &[u16]| {
        let dispersal = |turn: u64| {
            network.now = network.now + TICK / 2;
            for live in network.routers.iter_mut().map(|router| &mut router.peer_view.live) {
                liars.iter().for_each(|&liar| _ = live.insert(ValidatorId(liar)));
                liars
                    .iter()
                    .skip(turn as usize / 2 % 2)
                    .take(1)
                    .for_each(|&liar| live.remove(ValidatorId(liar)));
            }
            let (_, bytes) = network.disperse_turn(turn);
            network.commit_turn(turn, &[]);
            bytes
        };
        turns.map(dispersal).skip(40).sum::<usize>()
    };
    let [calm, troubled] = [bytes_of(first..first + 80, &[]), bytes_of(first + 80..first + 160, &[10, 11])];
    assert!(troubled < calm * 21 / 20, "{troubled} bytes against {calm}");
}

#[test]
fn news_of_holds_takes_its_room_from_the_payloads() {
    let mut network = Network::with_busy_origins();
    let epoch = network.epoch();
    let (leader, outbox) = (&mut network.routers[LEADER.index()], &mut Outbox::default());
    assert!(leader.open(network.now, epoch, Round(0), outbox));
    for turn in 1..300 {
        leader.disperse(network.now, Payload::Batch(batch(turn), BatchNumber(turn)));
        code(leader, network.now, &network.epochs, outbox).unwrap();
    }
    leader.note_committed(&Vec::from_iter((1..40).map(batch)));
    assert!(leader.bytes() <= ALL_SHARDS_BYTES_MAX, "it holds {} bytes", leader.bytes());
}

#[test]
fn a_batch_that_a_busy_liar_disperses_to_one_origin_alone_keeps_nobody_from_reading_that_origins() {
    let mut network = Network::with_busy_origins();
    let turn = network.warm_up();
    let others = (0..VALIDATORS as u16).map(ValidatorId).filter(|its| ![ORIGIN, PAYEES_ORIGIN].contains(its));
    let (mut outbox, liar) = (Outbox::default(), &mut network.routers[ORIGIN.index()]);
    liar.disperse(network.now, Payload::Batch(batch(turn), BatchNumber(turn)));
    code(liar, network.now, &network.epochs, &mut outbox).unwrap();
    let origin = &mut network.routers[PAYEES_ORIGIN.index()];
    for (_, frame) in sends(ORIGIN, outbox) {
        take(origin, network.now, (ORIGIN, &frame), &network.epochs, &mut Outbox::default()).unwrap();
    }
    network.commit_turn(turn, &[]);
    let (readers, bytes) = network.disperse_turn(turn + 1);
    assert!(readers == others.count() + 1 && bytes < 120 * 3 * EACH as usize, "{readers} {bytes}");
}

#[test]
fn a_leaders_own_payloads_and_the_holds_leave_room_for_an_origins() {
    let mut network = Network::with_busy_origins();
    let (turn, epoch) = (network.warm_up(), network.epoch());
    let (leader, outbox) = (&mut network.routers[LEADER.index()], &mut Outbox::default());
    assert!(leader.open(network.now, epoch, Round(0), outbox));
    for turn in 100..400 {
        leader.disperse(network.now, Payload::Batch(batch(turn), BatchNumber(turn)));
        code(leader, network.now, &network.epochs, outbox).unwrap();
    }
    assert!(leader.bytes() <= ALL_SHARDS_BYTES_MAX && leader.coding.holds_bytes > HOLDS_BYTES_MAX * 9 / 10);
    assert_eq!(network.disperse_batch(ORIGIN, 60_000).len(), VALIDATORS - 1);
    assert!(
        network.routers[LEADER.index()].hands[&ORIGIN].keys.bytes() > 0,
        "it has lost the keys of turn {turn}"
    );
}

#[test]
fn holds_stay_within_their_room_and_strays_push_out_no_others() {
    let mut holds = RecentHolds::default();
    let is_kept = |holds: &RecentHolds, turn| holds.has(batch(turn).id().digest.0.first_chunk().unwrap());
    holds.add(Time(0), &batch(1), Source::Stream);
    (2..60).for_each(|turn| holds.add(Time(0), &batch(turn), Source::Stray));
    assert!(is_kept(&holds, 1) && !is_kept(&holds, 2));
    (60..460).for_each(|turn| holds.add(Time(0), &batch(turn), Source::Stream));
    assert!(!is_kept(&holds, 1) && holds.bytes() <= HOLDS_BYTES_MAX + STRAY_HOLDS_BYTES_MAX);
    holds.forget_old(Time(0) + ms(6_000));
    assert_eq!(holds.bytes(), 0);
}

#[test]
fn a_damaged_payload_that_cites_gives_no_other_batch() {
    let (mut holds, shape) = (RecentHolds::default(), |contents: &[u8]| Shape::of(contents.len()).unwrap());
    holds.add(Time(0), &batch(1), Source::Stream);
    holds.note_commit(batch(1).id());
    let accepting = Batch::of(&Vec::from_iter((EACH..EACH + 70).map(acceptance))).unwrap();
    let (network, payload) = (Network::new(), Payload::Batch(accepting, BatchNumber(1)));
    let whole = payload.contents_citing(Time(0), &mut Default::default(), &holds);
    assert!(whole.len() < payload.bytes() / 2);
    for place in (0..whole.len()).step_by(7).chain([whole.len()]) {
        let mut damaged = whole.clone();
        damaged.get_mut(place).into_iter().for_each(|byte| *byte ^= 1 << (place % 8));
        let (shape, frames) = (shape(&damaged), network.cut(1, damaged));
        let read = Payload::rebuild(shape, |index| Some(&frames[index]), (&mut Default::default(), &holds));
        assert!(
            read.ok()
                .and_then(Result::ok)
                .map_or(place < whole.len(), |its| its.batches() == payload.batches())
        );
    }
}

/// The pinned frames do not show how a payload is cut and proved, or how its batches are abridged. Packing is left out, since
/// its bytes may change with the compressor's release.
#[test]
fn wire_version_9_keeps_its_shapes_covers_and_citations() {
    let (network, domain) = (Network::new(), HashDomain::new("pinned"));
    let label = Label { author: LEADER, start: 1, epoch: network.epoch(), plan: 2, serial: 3 };
    let (id, key) = (Digest([4; 32]), &network.key);
    let frames = [5_000, 32 << 10, (32 << 10) + 1, 400_000].map(|bytes| {
        let contents = (0..bytes).map(|place| (place % 251) as u8).collect();
        Shard::cut_to(&id, key, label, Shape::new(bytes, true).unwrap(), contents).concat()
    });
    let mut holds = RecentHolds::default();
    holds.add(Time(0), &batch(1), Source::Stream);
    holds.note_commit(batch(1).id());
    let abridged = crate::wire::Abridger::default().abridge_citing(Time(0), &[batch(2)], &holds);
    let digests = [domain.hash_value(&frames), domain.hash_value(&abridged)];
    assert_eq!(digests.map(|digest| hex::encode(&digest.0[..8])), ["423ae470ec3bcc21", "97e490fc79c2d30f"]);
}

/// A known issue. All streams' holds share one room, which a busy liar can fill at some validators alone.
#[test]
#[should_panic(expected = "must fetch an honest origin's batch")]
fn holds_that_a_busy_liar_disperses_to_one_validator_do_not_keep_it_from_reading_an_honest_origins_payload() {
    let mut network = Network::with_busy_origins();
    let (turn, epoch, liar) = (network.warm_up(), network.epoch(), ValidatorId(5));
    network.routers[0].busy.insert(liar);
    let mut outbox = Outbox::default();
    assert!(network.routers[liar.index()].prepare_batch(network.now, epoch, &mut outbox));
    network.carry(liar, outbox);
    // That is about a second of what a busy origin may disperse.
    for number in 1_000..1_350 {
        let (mut outbox, router) = (Outbox::default(), &mut network.routers[liar.index()]);
        router.disperse(network.now, Payload::Batch(batch(number), BatchNumber(number)));
        code(router, network.now, &network.epochs, &mut outbox).unwrap();
        let victim = &mut network.routers[0];
        victim.hands.get_mut(&liar).unwrap().ration.note_commit(batch(number).bytes().len());
        for (_, frame) in sends(liar, outbox) {
            take(victim, network.now, (liar, &frame), &network.epochs, &mut Outbox::default()).unwrap();
        }
    }
    assert_eq!(
        network.disperse_turn(turn).0,
        VALIDATORS - 1,
        "the victim must fetch an honest origin's batch"
    );
}
