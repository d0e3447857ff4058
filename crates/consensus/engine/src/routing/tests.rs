//! Routers alone, joined by wires that take no time.

mod covers;
mod holds;

use std::collections::VecDeque;

use switchyard_types::{
    BatchRef, Digest, FaultModel, ProposalContent, SecretKey, TestKey, TestNetwork, Timestamp, limits,
};

use super::*;
use crate::tuning::{RELAY_PATIENCE, SHARD_PATIENCE};
use crate::wire::{BatchNumber, LadenNote, Lane, Shape, Shard, WireNote};
use crate::{Output, Recipient, ms};

const VALIDATORS: usize = 49;
const SITES: u16 = 5;
const LEADER: ValidatorId = ValidatorId(7);
const ORIGIN: ValidatorId = ValidatorId(3);

struct Network {
    now: Time,
    epochs: EpochChain,
    key: SecretKey,
    routers: Vec<Router>,
    sent_bytes: Vec<usize>,
    /// These pass nothing on.
    withholders: ValidatorSet,
    proposals: u64,
}

fn site(validator: ValidatorId) -> u16 {
    validator.0 % SITES
}

pub(super) fn key_of(validator: ValidatorId) -> SecretKey {
    TestNetwork::new(1, 1, 0).key(TestKey::Validator(validator))
}

fn label_of(plan: &Plan, serial: u64) -> Label {
    Label { author: LEADER, start: plan.start, epoch: plan.epoch, plan: plan.number, serial }
}

impl Network {
    fn new() -> Self {
        let (committee, keys) = (Committee::new(VALIDATORS), TestNetwork::new(1, 1, 0));
        let mut network = Self {
            now: Time(0),
            epochs: EpochChain::new(&keys.genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(0))),
            key: key_of(LEADER),
            routers: committee.validators().map(|me| Router::new(me, committee, 1)).collect(),
            sent_bytes: vec![0; VALIDATORS],
            withholders: ValidatorSet::default(),
            proposals: 0,
        };
        network.review();
        network
    }

    fn epoch(&self) -> EpochNumber {
        self.epochs.current().config.number
    }

    /// Time passes, heartbeats go to the leader, and it revises its plan.
    fn review(&mut self) {
        let all: ValidatorSet = Committee::new(VALIDATORS).validators().collect();
        let distance = |one, other| Some(ms(if site(one) == site(other) { 2 } else { 70 }));
        for member in all.iter() {
            let mut heartbeat = Heartbeat::default();
            self.routers[member.index()].report(LEADER, &mut heartbeat);
            self.routers[member.index()].review(
                self.now,
                PeerView { live: all, voters: all, sound: all, helpers: all, ..PeerView::default() },
                distance,
            );
            if member != LEADER {
                self.routers[LEADER.index()].take_heartbeat(self.now, member, &heartbeat);
            }
        }
        let (mut outbox, epoch) = (Outbox::default(), self.epoch());
        self.routers[LEADER.index()].revise_plan(self.now, epoch, &mut outbox);
        self.carry(LEADER, outbox);
    }

    /// Disperses a payload of so many bytes, and returns who has rebuilt it without asking.
    fn disperse(&mut self, bytes: usize) -> ValidatorSet {
        self.proposals += 1;
        let batch =
            Batch::new((0..bytes).map(|place| (place as u64 * self.proposals) as u8).collect()).unwrap();
        let proposal = Proposal::new(ProposalContent {
            parent: Digest::ZERO,
            sequence: Sequence(self.proposals),
            round: Round(0),
            proposer: LEADER,
            time: Timestamp(0),
            memo: Vec::new(),
            batches: vec![BatchRef { id: batch.id(), source: LEADER }],
        });
        let (mut outbox, epoch, router) =
            (Outbox::default(), self.epoch(), &mut self.routers[LEADER.index()]);
        assert!(router.prepare(self.now, epoch, &proposal, &mut outbox));
        let note = WireNote { proposals: vec![proposal.clone()], ..WireNote::default() };
        router
            .disperse(self.now, Payload::Note(LadenNote { note, mark: None, batches: vec![batch.clone()] }));
        let rebuilt = self.carry(LEADER, outbox);
        for member in rebuilt.iter() {
            let carried = self.routers[member.index()].take_batches(&proposal);
            assert_eq!(carried, Some((LEADER, vec![batch.clone()])));
        }
        rebuilt
    }

    /// As [`Self::disperse`], for an origin's batch that cannot be compressed.
    fn disperse_batch(&mut self, origin: ValidatorId, bytes: usize) -> ValidatorSet {
        let (mut outbox, epoch, mut noise) = (Outbox::default(), self.epoch(), vec![0; bytes]);
        switchyard_crypto::HashDomain::new("noise").expand(&[], &mut noise);
        let (router, batch) = (&mut self.routers[origin.index()], Batch::new(noise.into()).unwrap());
        assert!(router.prepare_batch(self.now, epoch, &mut outbox));
        router.disperse(self.now, Payload::Batch(batch, BatchNumber(1)));
        self.carry(origin, outbox)
    }

    /// Lets everybody ask a neighbour and then the leader. Returns who has rebuilt a payload by that.
    fn mend(&mut self) -> ValidatorSet {
        let mut rebuilt = Vec::new();
        for _ in 0..2 {
            self.now = self.now + SHARD_PATIENCE;
            for member in Committee::new(VALIDATORS).validators() {
                let mut outbox = Outbox::default();
                self.routers[member.index()].mend(self.now, |_| ms(70), &mut outbox);
                rebuilt.extend(self.carry(member, outbox).iter());
            }
        }
        rebuilt.into_iter().collect()
    }

    fn carry(&mut self, from: ValidatorId, mut outbox: Outbox) -> ValidatorSet {
        code(&mut self.routers[from.index()], self.now, &self.epochs, &mut outbox).unwrap();
        let (mut under_way, mut rebuilt) = (VecDeque::from([(from, outbox)]), ValidatorSet::default());
        while let Some((from, outbox)) = under_way.pop_front() {
            for (to, frame) in sends(from, outbox) {
                self.sent_bytes[from.index()] += frame.len();
                let (mut outbox, epoch, router) =
                    (Outbox::default(), self.epoch(), &mut self.routers[to.index()]);
                match Message::decode(&frame).unwrap() {
                    Message::Plan(plan) => {
                        router.take_plan(from, *plan);
                        router.follow(Some(from), epoch);
                    }
                    Message::Shard(_) if self.withholders.contains(from) => {}
                    Message::Shard(_) => {
                        let taken = take(router, self.now, (from, &frame), &self.epochs, &mut outbox);
                        assert!(taken.unwrap().is_none() || rebuilt.insert(to));
                    }
                    Message::Lacking { label, held } => {
                        router.serve(self.now, from, label, &held, &mut outbox)
                    }
                    Message::AskCovers(label) => router.serve_covers(self.now, from, label, &mut outbox),
                    other => panic!("a router sent {other:?}"),
                }
                under_way.push_back((to, outbox));
            }
        }
        rebuilt
    }

    /// Gives validator 0 a frame from validator 5.
    fn offer(&mut self, frame: &[u8]) -> Result<Option<Payload>, Offence> {
        take(&mut self.routers[0], self.now, (ValidatorId(5), frame), &self.epochs, &mut Outbox::default())
    }

    fn cut(&self, serial: u64, contents: Vec<u8>) -> Vec<Bytes> {
        let label = Label { author: LEADER, start: 1, epoch: self.epoch(), plan: 1, serial };
        Shard::cut(self.epochs.network(), &self.key, label, contents)
    }
}

/// Runs the router's next job, and returns the last payload that it rebuilds.
pub(super) fn code(
    router: &mut Router,
    now: Time,
    epochs: &EpochChain,
    outbox: &mut Outbox,
) -> Result<Option<Payload>, Offence> {
    let me = router.me;
    let Some(job) = router.next_job(now, || (*epochs.network(), key_of(me))) else { return Ok(None) };
    router
        .take_coded(now, job.finish(), outbox)
        .pop()
        .transpose()
        .map(|last| last.map(|(_, payload)| payload))
}

pub(super) fn take(
    router: &mut Router,
    now: Time,
    (from, frame): (ValidatorId, &[u8]),
    epochs: &EpochChain,
    outbox: &mut Outbox,
) -> Result<Option<Payload>, Offence> {
    let Some(shard) = ShardFrame::read(frame) else { return Ok(None) };
    if router.take_shard(now, from, &shard, epochs, outbox)? {
        code(router, now, epochs, outbox)
    } else {
        Ok(None)
    }
}

pub(super) fn sends(from: ValidatorId, mut outbox: Outbox) -> Vec<(ValidatorId, Bytes)> {
    let mut outputs = Vec::new();
    outbox.drain_into(&mut outputs);
    let of = |output| match output {
        Output::Send { to: Recipient::One(to), frame, .. } => vec![(to, frame)],
        Output::Send { frame, .. } => Committee::new(VALIDATORS)
            .validators()
            .filter(|&to| to != from)
            .map(|to| (to, frame.clone()))
            .collect(),
        Output::Dispersal(dispersal) => dispersal.sends().map(|(to, frame)| (to, frame.clone())).collect(),
        other => panic!("a router put out {other:?}"),
    };
    outputs.into_iter().flat_map(of).collect()
}

#[test]
fn a_large_note_that_opens_a_round_reaches_everybody_for_little_more_than_one_copy() {
    let (mut network, mut outbox) = (Network::new(), Outbox::default());
    let (epoch, router) = (network.epoch(), &mut network.routers[LEADER.index()]);
    assert!(router.open(network.now, epoch, Round(3), &mut outbox));
    let note = WireNote { body: vec![1; 90_000], ..WireNote::default() };
    router.disperse(network.now, Payload::Note(LadenNote { note, ..LadenNote::default() }));
    assert_eq!(network.carry(LEADER, outbox).len(), VALIDATORS - 1);
    assert!(network.sent_bytes[LEADER.index()] < 2 * 90_000);
}

#[test]
fn every_shard_fits_a_packet() {
    let network = Network::new();
    for bytes in [1, 2, 1_259, 1_260, 5_000, 28_001, 140_000, limits::PROPOSAL_BYTES_MAX + (64 << 10)] {
        let frames = network.cut(1, vec![1; bytes]);
        assert_eq!(frames.len(), Shape::of(bytes).unwrap().shards);
        let (shape, label) = (Shape::new(bytes, true).unwrap(), ShardFrame::read(&frames[0]).unwrap().label);
        let tiered = Shard::cut_to(network.epochs.network(), &network.key, label, shape, vec![1; bytes]);
        assert!(tiered[..shape.shards].iter().all(|frame| frame.len() == shape.frame_bytes()));
        let frames = [frames, tiered].concat();
        assert!(frames.iter().all(|frame| frame.len() <= Lane::Shards.frame_bytes_max()), "{bytes} bytes");
    }
}

#[test]
fn a_payload_reaches_everybody_and_nobody_sends_much_more_than_twice_its_bytes() {
    let mut network = Network::new();
    assert_eq!(network.disperse(1).len(), VALIDATORS - 1);
    network.sent_bytes.fill(0);
    (0..20).for_each(|_| assert_eq!(network.disperse(28_000).len(), VALIDATORS - 1));
    let busiest = network.sent_bytes.iter().max().unwrap() / 20;
    assert!(busiest < 28_000 * 23 / 10, "{busiest} bytes");
}

#[test]
fn an_origins_batch_reaches_everybody_for_under_twice_its_bytes_and_the_leader_sends_none_of_it() {
    let mut network = Network::new();
    network.disperse(1);
    let leaders_plan = network.routers[0].plan().cloned();
    network.sent_bytes.fill(0);
    (0..20).for_each(|_| assert_eq!(network.disperse_batch(ORIGIN, 60_000).len(), VALIDATORS - 1));
    assert!(network.sent_bytes[ORIGIN.index()] < 20 * 60_000 * 3 / 2, "{:?}", network.sent_bytes);
    assert_eq!(network.sent_bytes[LEADER.index()], 0);
    assert_eq!(network.routers[0].plan().cloned(), leaders_plan);
}

#[test]
fn an_origins_lost_shards_are_mended_but_count_against_relays_only_if_it_is_busy() {
    for is_busy in [false, true] {
        let mut network = Network::new();
        network.withholders = (10..26).map(ValidatorId).collect();
        network.routers[0].busy = is_busy.then_some(ORIGIN).into_iter().collect();
        for _ in 0..12 {
            let unaided = network.disperse_batch(ORIGIN, 28_000).len();
            // Shards that are mended for the origin's own relay group go abroad too, and put off the asking there.
            assert_eq!(unaided + network.mend().len() + network.mend().len(), VALIDATORS - 1);
        }
        assert_eq!(network.routers[0].misses.blamed().is_empty(), !is_busy);
    }
}

#[test]
fn under_the_usual_cap_a_second_of_a_heavy_load_pushes_out_no_unfinished_payload() {
    use crate::budget::{Budget, CAP_BYTES_DEFAULT};
    let is_first_kept = |more_bytes| {
        let mut network = Network::new();
        network.routers[0].more_bytes = more_bytes;
        network.disperse(1);
        network.disperse_batch(ORIGIN, 60_000);
        let plan = Plan::clone(network.routers[ORIGIN.index()].own_plan().unwrap());
        let origins = [10, 11, 12].map(ValidatorId);
        origins.iter().for_each(|&origin| network.routers[0].take_plan(origin, plan.clone()));
        network.routers[0].follow(Some(LEADER), plan.epoch);
        for (serial, author) in (2..8).flat_map(|serial| origins.map(|author| (serial, author))) {
            let label = Label { author, start: plan.start, epoch: plan.epoch, plan: plan.number, serial };
            let shards = Shard::cut(network.epochs.network(), &key_of(author), label, vec![0; 1 << 20]);
            assert_eq!(network.offer(&shards[0]), Ok(None));
        }
        origins.iter().all(|origin| network.routers[0].hands[origin].payload(2).is_some())
    };
    let usual = Budget::new(CAP_BYTES_DEFAULT, Committee::new(VALIDATORS)).unwrap();
    assert_eq!([0, usual.more_shards_bytes].map(is_first_kept), [false, true]);
}

#[test]
fn origins_that_finish_no_payload_stay_within_the_room_and_push_out_nothing_of_the_leaders_or_a_modest_origins()
 {
    use crate::budget::{Budget, CAP_BYTES_DEFAULT};
    let usual = Budget::new(CAP_BYTES_DEFAULT, Committee::new(VALIDATORS)).unwrap();
    for (more_bytes, payloads) in [(0, 4), (usual.more_shards_bytes, 12)] {
        let mut network = Network::new();
        network.routers[0].more_bytes = more_bytes;
        network.disperse(1);
        network.disperse_batch(ORIGIN, 60_000);
        let plan = Plan::clone(network.routers[ORIGIN.index()].own_plan().unwrap());
        let begin = |network: &mut Network, author, serial, bytes| {
            let label = Label { author, start: plan.start, epoch: plan.epoch, plan: plan.number, serial };
            let shards = Shard::cut(network.epochs.network(), &key_of(author), label, vec![0; bytes]);
            assert_eq!(network.offer(&shards[0]), Ok(None));
        };
        (2..6).for_each(|serial| begin(&mut network, LEADER, serial, 1 << 20));
        begin(&mut network, ORIGIN, 2, 100_000);
        let honest =
            |network: &Network| [LEADER, ORIGIN].map(|author| network.routers[0].hands[&author].bytes());
        let before = honest(&network);
        for liar in (10..26).map(ValidatorId) {
            network.routers[0].take_plan(liar, plan.clone());
            network.routers[0].follow(Some(LEADER), plan.epoch);
            (1..=payloads).for_each(|serial| begin(&mut network, liar, serial, 300_000));
        }
        let room = ALL_SHARDS_BYTES_MAX + more_bytes;
        assert!((room * 9 / 10..=room).contains(&network.routers[0].bytes()));
        assert_eq!(honest(&network), before);
    }
}

#[test]
fn an_origin_that_speaks_of_payloads_that_it_never_dispersed_soon_causes_no_more_asking() {
    let mut network = Network::new();
    network.disperse_batch(ORIGIN, 20_000);
    let router = &mut network.routers[0];
    for beat in 1..=100 {
        let now = Time(0) + ms(100 * beat);
        router.mend(now, |_| ms(70), &mut Outbox::default());
        router.take_heartbeat(now, ORIGIN, &Heartbeat { dispersed: 64 * beat, ..Heartbeat::default() });
    }
    assert!((64..1_000).contains(&router.parcels_missed), "{}", router.parcels_missed);
}

#[test]
fn parity_makes_up_for_one_dead_relay_at_every_site() {
    let mut network = Network::new();
    network.withholders = (10..15).map(ValidatorId).collect();
    for bytes in [100, 3_000, 9_000, 28_000, 28_500] {
        assert_eq!(network.disperse(bytes).len(), VALIDATORS - 1, "{bytes} bytes");
    }
}

#[test]
fn sixteen_withholders_are_made_up_for_by_asking_until_they_are_benched() {
    let mut network = Network::new();
    network.withholders = (10..26).map(ValidatorId).collect();
    for _ in 0..20 {
        assert_eq!(network.disperse(28_000).len() + network.mend().len(), VALIDATORS - 1);
        network.review();
    }
    let plan = network.routers[0].plan().unwrap();
    let benched: ValidatorSet = plan.groups.iter().flat_map(|group| group.rest.iter().copied()).collect();
    assert!(
        benched.iter().all(|member| member == LEADER || network.withholders.contains(member)),
        "{plan:?}"
    );
    assert_eq!(network.disperse(28_000).len(), VALIDATORS - 1);
}

#[test]
fn relays_are_blamed_only_for_shards_that_are_still_missing_a_while_after_the_asking() {
    let shape = Shape::of(100_000).unwrap();
    for (lateness, is_blamed) in [(RELAY_PATIENCE / 2, false), (RELAY_PATIENCE, true)] {
        let mut network = Network::new();
        network.disperse(1);
        let (frames, plan) = (network.cut(2, vec![0; 100_000]), network.routers[0].plan().unwrap().clone());
        let (own, label) = (plan.group_of(ValidatorId(0)).unwrap(), label_of(&plan, 2));
        let relay = |index| plan.shard_relay(own, &label, index, &shape);
        let (router, asked, outbox) =
            (&mut network.routers[0], network.now + SHARD_PATIENCE, &mut Outbox::default());
        for (now, are_late) in [(network.now, false), (asked + lateness, true)] {
            router.mend(now.min(asked), |_| ms(70), outbox);
            router.mend(now, |_| ms(70), outbox);
            let is_due = |index: &usize| plan.groups[own].relays[1..5].contains(&relay(*index)) == are_late;
            for index in (0..frames.len()).filter(is_due) {
                let from =
                    plan.shard_relay(if relay(index) == router.me { 0 } else { own }, &label, index, &shape);
                take(router, now, (from, &frames[index]), &network.epochs, outbox).ok();
            }
        }
        router.mend(asked + RELAY_PATIENCE, |_| ms(70), outbox);
        assert_eq!((router.parcels_missed, !router.misses.blamed().is_empty()), (1, is_blamed));
    }
}

#[test]
fn a_slow_machine_that_looks_far_from_everybody_is_served_by_the_nearest_site() {
    let (committee, stray) = (Committee::new(VALIDATORS), ValidatorId(21));
    let (mut sites, all) = (Sites::new(committee), committee.validators().collect());
    sites.review(Time(0), [stray].into_iter().collect(), |one, other| {
        let queue = if [one, other].contains(&stray) { 40 } else { 0 };
        Some(ms(queue + if site(one) == site(other) { 2 } else { 70 }))
    });
    let groups = sites.groups(LEADER, all, all, |member| member == stray);
    assert_eq!(groups.len(), usize::from(SITES));
    assert!(groups.iter().any(|group| group.rest == [stray] && site(group.relays[0]) == site(stray)));
}

#[test]
fn a_short_payload_is_asked_for_sooner_once_the_next_has_begun() {
    let mut network = Network::new();
    network.disperse(1);
    for (serial, patience) in [(2, SHARD_PATIENCE), (3, RELAY_PATIENCE)] {
        assert_eq!(network.offer(&network.cut(serial, vec![0; 5_000])[0]), Ok(None));
        assert_eq!(network.routers[0].due(), Some(network.now + patience));
    }
}

#[test]
fn only_a_shard_of_the_newest_payload_puts_off_the_asking() {
    let mut network = Network::new();
    network.disperse(1);
    let [overtaken, newest] = [2, 3].map(|serial| network.cut(serial, vec![0; 28_000]));
    let since = network.now;
    for shard in [&overtaken[0], &newest[0]] {
        assert_eq!(network.offer(shard), Ok(None));
    }
    network.now = since + RELAY_PATIENCE / 2;
    assert_eq!(network.offer(&overtaken[1]), Ok(None));
    assert_eq!(network.routers[0].due(), Some(since + RELAY_PATIENCE));

    network.now = since + RELAY_PATIENCE;
    network.routers[0].mend(network.now, |_| ms(1000), &mut Outbox::default());
    let due = network.routers[0].due();
    assert_eq!(network.offer(&newest[1]), Ok(None));
    assert_eq!(due, Some(since + SHARD_PATIENCE));
    assert_eq!(network.routers[0].due(), Some(network.now + SHARD_PATIENCE));
}

/// Whom a member of the second group blames, if each relay passes on `percent` of its shards.
fn blamed_among(plan: &Plan, percent: impl Fn(ValidatorId) -> u64) -> ValidatorSet {
    let shape = Shape::of(120_000).unwrap();
    let (mut misses, mut dice) = (Misses::default(), 1_u64);
    let mut passes = |relay| {
        dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (dice >> 33) % 100 < percent(relay)
    };
    for serial in 1..=40 {
        let route = |index| [0, 1].map(|hop| plan.shard_relay(hop, &label_of(plan, serial), index, &shape));
        let routes = (0..shape.first).map(route).map(|route| (route, route.into_iter().all(&mut passes)));
        misses.note(Time(serial * 100_000), &Vec::from_iter(routes));
    }
    misses.blamed()
}

#[test]
fn relays_that_lose_half_of_their_shards_are_blamed_unless_all_do_badly() {
    let mut network = Network::new();
    network.disperse(1);
    let plan = network.routers[0].plan().unwrap().clone();
    let fickle: ValidatorSet = plan.groups[..2].iter().flat_map(|its| its.relays[..3].to_vec()).collect();
    assert_eq!(blamed_among(&plan, |relay| if fickle.contains(relay) { 45 } else { 100 }), fickle);
    assert!(blamed_among(&plan, |_| 0).is_empty());
}

#[test]
fn a_group_that_is_short_of_sound_relays_takes_sluggish_ones_before_the_blamed_and_those_that_do_not_vote() {
    let mut network = Network::new();
    network.disperse(1);
    let plan = network.routers[0].plan().unwrap().clone();
    let members: Vec<_> = plan.groups[1].members().collect();
    let (idle, blamed, slow) = (&members[..2], &members[2..5], &members[5..]);
    let router = &mut network.routers[LEADER.index()];
    let live = router.peer_view.live;
    live.iter().for_each(|accuser| router.bench.take_blame(accuser, blamed.iter().copied().collect()));
    router.bench.review(network.now, &plan, ValidatorSet::default());
    let without = |out: &[ValidatorId]| live.iter().filter(|its| !out.contains(its)).collect();
    router.peer_view = PeerView {
        live,
        voters: without(idle),
        sound: without(&[idle, slow].concat()),
        ..PeerView::default()
    };
    assert_eq!(router.draw(network.now)[1].relays, slow);
}

#[test]
fn a_leader_on_a_narrow_uplink_uses_no_relays() {
    let mut network = Network::new();
    let router = &mut network.routers[LEADER.index()];
    assert!(!router.draw(network.now).is_empty());
    router.is_uplink_narrow = true;
    assert!(router.draw(network.now).is_empty());
}

#[test]
fn relays_are_still_blamed_under_the_next_leader() {
    let mut network = Network::new();
    network.withholders = (10..26).map(ValidatorId).collect();
    for _ in 0..12 {
        network.disperse(28_000);
        network.mend();
    }
    let (epoch, successor, router) = (network.epoch(), ValidatorId(2), &mut network.routers[0]);
    let blamed = router.misses.blamed();
    router.take_plan(successor, Plan { start: 2, ..(**router.plan().unwrap()).clone() });
    router.follow(Some(successor), epoch);
    assert!(!blamed.is_empty() && router.misses.blamed() == blamed);
}

#[test]
fn the_author_mends_a_payload_once_for_each_relay_group() {
    let mut network = Network::new();
    network.withholders = (10..26).map(ValidatorId).collect();
    let unaided = network.disperse(28_000).len();
    assert!(unaided < VALIDATORS / 4);
    network.withholders = ValidatorSet::default();
    network.sent_bytes.fill(0);
    assert_eq!(unaided + network.mend().len(), VALIDATORS - 1);
    assert!(network.sent_bytes[LEADER.index()] < usize::from(SITES) * 28_000, "{:?}", network.sent_bytes);
}

#[test]
fn a_beggar_gets_one_copy_from_each_of_its_two_menders() {
    for is_dated in [false, true] {
        let (mut network, beggar) = (Network::new(), ValidatorId(10));
        network.routers.iter_mut().for_each(|router| router.peer_view.is_dated = is_dated);
        network.disperse(28_000);
        let label = Label { author: LEADER, start: 1, epoch: network.epoch(), plan: 1, serial: 1 };
        network.sent_bytes.fill(0);
        for _ in 0..5 {
            network.now = network.now + ms(100);
            let mut outbox = Outbox::default();
            outbox.send(Recipient::Others, &Message::Lacking { label, held: Vec::new() });
            network.carry(beggar, outbox);
        }
        network.sent_bytes[beggar.index()] = 0;
        let copies: Vec<_> = network.sent_bytes.iter().filter(|bytes| **bytes > 0).collect();
        assert!(copies.len() == 2 && copies.iter().all(|bytes| **bytes < 35_000), "{:?}", network.sent_bytes);
    }
}

#[test]
fn all_beggars_together_get_from_a_disperser_half_of_what_is_dispersed() {
    const PAYLOADS: usize = 200;
    let (mut network, disperser) = (Network::new(), ValidatorId(8));
    let mut beg = || {
        network.disperse_batch(ORIGIN, 28_000);
        let origin = &network.routers[ORIGIN.index()];
        let label = Label { author: ORIGIN, ..label_of(origin.own_plan().unwrap(), origin.dispersed) };
        network.now = network.now + ms(100);
        network.review();
        let mut outbox = Outbox::default();
        for beggar in (10..26).cycle().take(80).map(ValidatorId) {
            network.routers[disperser.index()].serve(network.now, beggar, label, &[], &mut outbox);
        }
        sends(disperser, outbox).iter().map(|(_, frame)| frame.len()).sum::<usize>()
    };
    // They first use up what they have saved, which takes a while since a disperser mends only for a few of them at a time.
    // Each may overdraw by one answer.
    let at_first: usize = (0..100).map(|_| beg()).sum();
    assert!(at_first < 100 * 28_000 * 6 / 10 + 16 * ((128 << 10) + 35_000), "{at_first}");
    let given: usize = (0..PAYLOADS).map(|_| beg()).sum();
    assert!((PAYLOADS * 28_000 * 4 / 10..PAYLOADS * 28_000 * 6 / 10).contains(&given), "{given}");
}

#[test]
fn no_third_of_the_relays_holds_too_many_flat_shards() {
    let mut network = Network::new();
    network.disperse(1);
    let plan = network.routers[0].plan().unwrap();
    for serial in 20..300 {
        let (shape, mut counts) = (Shape::new(serial * 1_100, true).unwrap(), [0; VALIDATORS]);
        let relay = |index| plan.shard_relay(0, &label_of(plan, serial as u64), index, &shape);
        plan.flat_shards(&shape).for_each(|index| counts[relay(index).index()] += 1);
        counts.sort_unstable();
        assert!(counts[..33].iter().sum::<usize>() >= shape.needed, "{shape:?}");
    }
}

/// Gives everybody the covers of the origin's newest payload that liars would need, and could have if the origin helped them.
fn leak_covers(network: &mut Network, tier: usize) {
    let (router, mut outbox) = (&network.routers[ORIGIN.index()], Outbox::default());
    let held = router.hands[&ORIGIN].payload(router.dispersed).unwrap();
    for index in held.shape.covers()[tier].clone() {
        let others = router.peer_view.live.iter().filter(|&its| its != ORIGIN).collect();
        outbox.send_frame(others, Lane::Shards, &Bytes::copy_from_slice(held.frames.get(index).unwrap()));
    }
    network.carry(ORIGIN, outbox);
}

/// The flat shards of the origin's newest payload, each with its relay. Whoever has rebuilt the payload can work them out.
fn flat_tier(network: &mut Network) -> Vec<(ValidatorId, Bytes)> {
    leak_covers(network, 1);
    let router = &network.routers[ORIGIN.index()];
    let (plan, held) = (router.own_plan().unwrap(), router.hands[&ORIGIN].payload(router.dispersed).unwrap());
    let shard = |index| {
        let frame = Bytes::copy_from_slice(held.frames.get(index).unwrap());
        (plan.shard_relay(0, &held.label, index, &held.shape), frame)
    };
    plan.flat_shards(&held.shape).map(shard).collect()
}

#[test]
fn flat_shards_that_liars_disperse_are_not_passed_on_and_change_nobodys_mind() {
    let (mut network, liars) = (Network::new(), ValidatorSet::from_iter((10..26).map(ValidatorId)));
    let honest = Vec::from_iter(Committee::new(VALIDATORS).validators().filter(|&its| !liars.contains(its)));
    network.routers.iter_mut().for_each(|router| _ = router.busy.insert(ORIGIN));
    for _ in 0..12 {
        network.disperse_batch(ORIGIN, 60_000);
        let shards = flat_tier(&mut network);
        network.sent_bytes.fill(0);
        for (relay, frame) in shards {
            let (from, to) =
                if liars.contains(relay) { (relay, honest.clone()) } else { (ValidatorId(10), vec![relay]) };
            let mut outbox = Outbox::default();
            outbox.send_frame(to.into_iter().collect(), Lane::Shards, &frame);
            network.carry(from, outbox);
        }
        network.mend();
        assert!(honest.iter().all(|its| network.sent_bytes[its.index()] == 0), "{:?}", network.sent_bytes);
    }
    for router in honest.iter().map(|its| &network.routers[its.index()]) {
        assert!(router.misses.blamed().is_empty() && !router.hands[&ORIGIN].wants_flat());
    }
}

#[test]
fn a_liar_cannot_send_a_flat_payload_through_the_relay_groups_too() {
    let (mut network, liar) = (Network::new(), ValidatorId(10));
    network.routers[ORIGIN.index()].flat.strike(network.now, ms(1000));
    assert_eq!(network.disperse_batch(ORIGIN, 60_000).len(), VALIDATORS - 1);
    leak_covers(&mut network, 0);
    let (router, mut outbox) = (&network.routers[ORIGIN.index()], Outbox::default());
    let (plan, held) = (router.own_plan().unwrap(), router.hands[&ORIGIN].payload(1).unwrap());
    for index in 0..held.shape.circling {
        let disperser = [plan.shard_relay(0, &held.label, index, &held.shape)].into_iter().collect();
        outbox.send_frame(disperser, Lane::Shards, &Bytes::copy_from_slice(held.frames.get(index).unwrap()));
    }
    network.sent_bytes.fill(0);
    network.carry(liar, outbox);
    assert_eq!(network.sent_bytes.iter().sum::<usize>(), network.sent_bytes[liar.index()]);
}

#[test]
fn a_relay_passes_on_its_authors_flat_shard_once_although_a_liar_was_quicker_and_never_a_false_one() {
    let mut network = Network::new();
    network.disperse_batch(ORIGIN, 60_000);
    let (relay, frame) = flat_tier(&mut network).into_iter().find(|(relay, _)| *relay != LEADER).unwrap();
    let false_one = [&frame[..frame.len() - 1], &[!frame[frame.len() - 1]]].concat();
    let passed =
        [(LEADER, &frame[..]), (ORIGIN, &false_one), (ORIGIN, &frame), (ORIGIN, &frame)].map(|sent| {
            let mut outbox = Outbox::default();
            take(&mut network.routers[relay.index()], network.now, sent, &network.epochs, &mut outbox).ok();
            sends(relay, outbox).len()
        });
    assert_eq!(passed, [0, 0, VALIDATORS - 2, 0]);
}

#[test]
fn relays_that_pass_on_their_reserves_for_nothing_do_not_put_off_a_later_asking() {
    let (mut network, me) = (Network::new(), ValidatorId(0));
    let liars = [5, 10, 15, 20, 25].map(ValidatorId);
    for serial in 1..=60 {
        network.disperse_batch(ORIGIN, 60_000);
        let (router, mut lies) = (&network.routers[ORIGIN.index()], Vec::new());
        let (plan, held) = (router.own_plan().unwrap(), router.hands[&ORIGIN].payload(serial).unwrap());
        for index in held.shape.first..held.shape.circling {
            let relay = plan.shard_relay(plan.group_of(me).unwrap(), &held.label, index, &held.shape);
            lies.extend(liars.contains(&relay).then(|| (relay, held.frames.get(index).unwrap().to_vec())));
        }
        for (liar, frame) in lies {
            take(
                &mut network.routers[0],
                network.now,
                (liar, &frame),
                &network.epochs,
                &mut Outbox::default(),
            )
            .unwrap();
        }
    }
    let wait = network.routers[0].hands[&ORIGIN].reserve_time() * 2;
    assert!(wait < SHARD_PATIENCE, "it would wait {wait:?} for reserves");
}

#[test]
fn a_site_with_too_few_relays_has_the_nearest_one_disperse() {
    let mut network = Network::new();
    let router = &mut network.routers[ORIGIN.index()];
    let all = router.peer_view.live;
    router.peer_view.live = all.iter().filter(|&its| site(its) != site(ORIGIN) || its.0 < 10).collect();
    assert!(router.prepare_batch(
        network.now,
        network.epochs.current().config.number,
        &mut Outbox::default()
    ));
    assert_ne!(site(router.own_plan().unwrap().groups[0].relays[0]), site(ORIGIN));
}

#[test]
fn nothing_has_tiers_while_a_peer_speaks_wire_version_8_and_all_is_still_mended() {
    let mut network = Network::new();
    network.routers.iter_mut().for_each(|router| router.peer_view.is_dated = true);
    network.withholders = (10..26).map(ValidatorId).collect();
    for serial in 1..=5 {
        let unaided = network.disperse_batch(ORIGIN, 28_000).len();
        assert!(!network.routers[0].hands[&ORIGIN].payload(serial).unwrap().shape.is_tiered());
        assert_eq!(unaided + network.mend().len() + network.mend().len(), VALIDATORS - 1);
    }
}

#[test]
fn a_shard_is_read_in_place_exactly_if_it_decodes() {
    let signed = Network::new().cut(1, vec![7; 3]).remove(0);
    let Ok(Message::Shard(shard)) = Message::decode(&signed) else { panic!("not a shard") };
    let bare = Message::Shard(Box::new(Shard { signature: None, ..*shard })).encode();
    [signed, bare].iter().for_each(|frame| expect_damage_to_read_as_it_decodes(frame));
}

fn expect_damage_to_read_as_it_decodes(frame: &[u8]) {
    let changes = (0..frame.len()).flat_map(|place| [0, 1, 2, 15, 255].map(|byte| (place, byte)));
    let changed = changes.map(|(place, byte)| [&frame[..place], &[byte], &frame[place + 1..]].concat());
    for frame in changed.chain((0..frame.len()).map(|end| frame[..end].to_vec())) {
        let read = ShardFrame::read(&frame).map(
            |ShardFrame { label, size, signature, index, path, data, .. }| {
                Message::Shard(Box::new(Shard {
                    label,
                    size,
                    signature,
                    index,
                    path: path.into(),
                    data: data.to_vec().into(),
                }))
            },
        );
        assert_eq!(read, Message::decode(&frame).ok().filter(|its| matches!(its, Message::Shard(_))));
    }
}

#[test]
fn a_damaged_shard_is_never_kept_and_never_blamed_on_its_author() {
    let mut network = Network::new();
    network.disperse(1);
    let frames = network.cut(2, vec![3; 1_400]);
    for has_true_shard in [false, true] {
        let bytes = network.routers[0].hands[&LEADER].bytes();
        for place in 0..frames[1].len() {
            let mut damaged = frames[1].to_vec();
            damaged[place] ^= 1 << (place % 8);
            // Were it kept, it would complete the payload, which is no payload, and so convict the author.
            assert!(network.offer(&damaged).map_or_else(|offence| offence.by != LEADER, |its| its.is_none()));
            assert_eq!(network.routers[0].hands[&LEADER].bytes(), bytes);
        }
        assert_eq!(network.offer(&frames[usize::from(has_true_shard)]).is_err(), has_true_shard);
    }
}

#[test]
fn two_payloads_for_one_serial_convict_their_author() {
    let mut network = Network::new();
    network.disperse(1);
    let [one, other] = [1, 2].map(|byte| network.cut(2, vec![byte; 5_000]));
    assert_eq!(network.offer(&one[0]), Ok(None));
    assert_eq!(network.offer(&other[1]).unwrap_err().by, LEADER);
}

#[test]
fn half_built_payloads_stay_within_their_room() {
    let mut network = Network::new();
    network.disperse(1);
    for serial in 2..40 {
        assert_eq!(network.offer(&network.cut(serial, vec![0; 500_000])[0]), Ok(None));
        assert!(network.routers[0].bytes() <= crate::budget::SHARDS_BYTES_MAX);
    }
}

#[test]
fn a_leader_that_says_it_has_restarted_gets_no_new_ration_for_payloads_that_commit_nothing() {
    let mut network = Network::new();
    network.disperse(1);
    let (plan, mut taken) = (Plan::clone(network.routers[0].plan().unwrap()), 0);
    for start in 2..30 {
        network.routers[0].take_plan(LEADER, Plan { start, ..plan.clone() });
        network.routers[0].follow(Some(LEADER), plan.epoch);
        let label = Label { author: LEADER, start, epoch: plan.epoch, plan: plan.number, serial: 9 };
        let shards = Shard::cut(network.epochs.network(), &network.key, label, vec![0; 2 << 20]);
        assert_eq!(network.offer(&shards[0]), Ok(None));
        taken += usize::from(network.routers[0].bytes() > 0);
    }
    assert_eq!(taken, 12, "two full pipelines");
}

#[test]
fn a_flood_of_shards_with_no_plan_pushes_out_only_its_senders() {
    let mut network = Network::new();
    network.disperse(1);
    let plan = Plan { number: 99, ..Plan::clone(network.routers[0].plan().unwrap()) };
    let label = Label { author: LEADER, start: plan.start, epoch: plan.epoch, plan: plan.number, serial: 9 };
    let frame = Shard::cut(network.epochs.network(), &network.key, label, vec![0; 1_000]).remove(0);
    let (router, flooder) = (&mut network.routers[0], ValidatorId(3));
    for from in std::iter::once(LEADER).chain([flooder; 2_000]) {
        take(router, Time(0), (from, &frame), &network.epochs, &mut Outbox::default()).unwrap();
    }
    router.take_plan(LEADER, Plan { number: 98, ..plan.clone() });
    assert!(router.follow(Some(LEADER), label.epoch).is_empty(), "any short plan has them all read again");
    router.take_plan(LEADER, plan);
    let kept = router.follow(Some(LEADER), label.epoch);
    assert!(kept[0].0 == LEADER && kept.len() * frame.len() <= crate::budget::SHARDS_EARLY_BYTES_MAX);
}

/// Otherwise liars could use up a quiet author's allowance at a validator that has restarted.
#[test]
fn shards_that_were_dispersed_before_a_validator_listened_cost_their_author_nothing() {
    let mut network = Network::new();
    (0..3).for_each(|_| _ = network.disperse(1));
    network.routers[0] = Router::new(ValidatorId(0), Committee::new(VALIDATORS), 2);
    let mut outbox = Outbox::default();
    network.routers[LEADER.index()].on_link(ValidatorId(0), true, &mut outbox);
    network.carry(LEADER, outbox);
    for serial in 1..=4 {
        assert_eq!(network.routers[0].bytes(), 0);
        assert_eq!(network.offer(&network.cut(serial, vec![0; 5_000])[0]), Ok(None));
    }
    assert!(network.routers[0].bytes() > 0);
}

#[test]
fn a_plan_that_loads_one_validator_with_a_whole_relay_group_is_refused() {
    let groups = vec![RelayGroup { relays: vec![ValidatorId(0)], rest: (1..10).map(ValidatorId).collect() }];
    let plan = Plan {
        groups,
        start: 1,
        epoch: EpochNumber(1),
        number: 1,
        dispersed: 0,
        round: Round(0),
        after: Sequence(0),
    };
    assert_eq!(
        Message::Plan(Box::new(plan)).check(Committee::new(VALIDATORS), 0),
        Err(crate::wire::Unsound::Plan)
    );
}

#[test]
fn machines_that_are_starved_from_their_start_get_relays_until_they_are_not() {
    let (committee, mut now) = (Committee::new(VALIDATORS), Time(0));
    let (mut router, all) = (Router::new(LEADER, committee, 1), committee.validators().collect());
    let distance = |one, other| Some(ms(if site(one) == site(other) { 60 } else { 130 }));
    let groups_at = |strain_ms| {
        now = now + ms(1000);
        router.review(now, PeerView { live: all, voters: all, sound: all, ..PeerView::default() }, distance);
        router.review_roughly(now, ms(strain_ms), distance);
        router.draw(now).len()
    };
    assert_eq!([1, 12, 1].map(groups_at), [0, SITES.into(), 0]);
}

#[test]
fn a_few_sluggish_relays_are_spared_but_not_many() {
    let mut network = Network::new();
    let router = &mut network.routers[LEADER.index()];
    let members = router.draw(network.now).remove(1).relays;
    for (sluggish, spared) in [(2, 2), (5, 0)] {
        router.peer_view.sound =
            router.peer_view.live.iter().filter(|its| !members[..sluggish].contains(its)).collect();
        assert_eq!(router.draw(network.now)[1].relays, members[spared..]);
    }
}

#[test]
fn a_busy_origin_hears_no_blame_for_the_leaders_shards() {
    let mut network = Network::new();
    network.routers[0].busy.insert(ORIGIN);
    network.disperse_batch(ORIGIN, 28_000);
    network.withholders = (10..26).map(ValidatorId).collect();
    let is_told =
        |network: &Network| [LEADER, ORIGIN].map(|peer| !network.routers[0].blamed_before(peer).is_empty());
    for _ in 0..12 {
        network.disperse(28_000);
        network.mend();
    }
    assert_eq!(is_told(&network), [true, false]);
    for _ in 0..12 {
        network.disperse_batch(ORIGIN, 28_000);
        network.mend();
    }
    assert_eq!(is_told(&network), [true, true]);
}
