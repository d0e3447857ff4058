//! Routers alone, on a map and behind uplinks of 40 MB/s, with the night's payloads and a third of bad relays.
//!
//! `cargo test --release -p switchyard-engine table -- --ignored --nocapture` prints every case at the full load. `MAP=global7` picks the other map.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use switchyard_types::{FaultModel, TestNetwork, Timestamp, link};

use super::held::Seat;
use super::tests::{code, sends};
use super::*;
use crate::ms;
use crate::wire::{BatchNumber, Shard};

const VALIDATORS: usize = 49;
const LEADER: ValidatorId = ValidatorId(7);
/// Each with its bytes a second at the full load, and the time between its payloads.
const AUTHORS: [(ValidatorId, usize, Duration); 3] =
    [(LEADER, 3_000_000, ms(16)), (ValidatorId(3), 6_000_000, ms(12)), (ValidatorId(4), 6_000_000, ms(12))];
const UPLINK_BYTES_PER_SECOND: f64 = 40e6;
const PACKET_OVERHEAD_BYTES: usize = 80;
/// An uplink serves each peer so many packets in turn.
const TURN_PACKETS: usize = 4;
const HARM_BEGINS: Time = Time(600_000);

const WAN5: &[&[u64]] = &[
    &[2, 76, 20, 90, 65],
    &[76, 2, 90, 20, 135],
    &[20, 90, 2, 102, 50],
    &[90, 20, 102, 2, 150],
    &[65, 135, 50, 150, 2],
];
const GLOBAL7: &[&[u64]] = &[
    &[2, 78, 64, 93, 150, 219, 115],
    &[78, 2, 148, 18, 213, 170, 187],
    &[64, 148, 2, 153, 108, 170, 175],
    &[93, 18, 153, 2, 227, 161, 205],
    &[150, 213, 108, 227, 2, 71, 259],
    &[219, 170, 170, 161, 71, 2, 328],
    &[115, 187, 175, 205, 259, 328, 2],
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    None,
    Silent,
    /// They are silent, and ask everybody for every payload.
    Begging,
    /// They starve the same sixteen, and blame all the honest.
    Selective,
    Late,
    /// They relay truly, work out the tiers that the author has not dispersed, and disperse those in its place.
    Overdispersal,
    /// The same, but they relay nothing.
    SilentOverdispersal,
    /// They are honest, and lose a third of their time in pauses of up to 32 ms.
    Robbed,
    /// The first five are honest, and lose half of their time in pauses of up to 64 ms. So does an origin, once a second for 150 ms.
    Rough,
    /// They garble every shard that they pass on, and pass on no cover.
    Garbling,
    /// Every link between sites loses a hundredth of the shards.
    Lossy,
}

#[derive(Clone, Copy, Debug)]
enum Place {
    Third,
    /// The whole second site.
    Site,
    /// All but two of the first busy origin's site.
    Home,
    /// Most of each of two sites.
    Majorities,
}

enum Event {
    Frame(ValidatorId, Bytes),
    /// The frame has passed the receiver's uplink too.
    Received(ValidatorId, Bytes),
    Wake,
    Tick,
    Dispersal(usize, Duration),
}

#[derive(Default)]
struct Machine {
    uplink_free: [Time; 2],
    paused: (Time, Time),
    wake: Option<Time>,
    /// Since the second after the harm began.
    bytes: [usize; 2],
}

struct Night {
    map: &'static [&'static [u64]],
    harm: Harm,
    victims: ValidatorSet,
    starved: ValidatorSet,
    /// Payloads are so many times rarer.
    rarity: usize,
    now: Time,
    epochs: EpochChain,
    routers: Vec<Router>,
    machines: Vec<Machine>,
    agenda: BinaryHeap<Reverse<(Time, usize, ValidatorId)>>,
    events: Vec<Option<Event>>,
    dice: u64,
    /// The frames and bytes that the unharmed have received in the second after the harm's first.
    kinds: BTreeMap<&'static str, (usize, usize)>,
    /// When each payload was dispersed, how many honest validators have it, and when a quorum had.
    payloads: BTreeMap<(ValidatorId, u64), (Time, usize, Option<Time>)>,
}

#[derive(Debug)]
struct Figures {
    /// Until a quorum of honest validators holds a payload, in ms: the median and the longest of those dispersed in the harm's
    /// first second, and in its next.
    first: [u64; 2],
    later: [u64; 2],
    /// In that next second, for each byte dispersed: what the mean honest validator received, and the busiest one sent.
    received: f64,
    busiest: f64,
    /// What the median one sent.
    median: f64,
    /// The frames and the bytes of each kind that the mean unharmed validator received, for each 1,000 bytes dispersed.
    #[allow(dead_code, reason = "it is printed")]
    kinds: Vec<(&'static str, f64, f64)>,
    /// The honest validators that the first busy origin has benched in the end, and the others.
    benched: [usize; 2],
}

fn victims(place: Place, sites: usize) -> ValidatorSet {
    let able = |member: &usize| AUTHORS.iter().all(|(author, ..)| author.index() != *member);
    let at = |site| (site..VALIDATORS).step_by(sites).filter(able);
    let (first, spared) = match place {
        Place::Third => (Vec::new(), VALIDATORS),
        Place::Site => (at(1).collect(), 1),
        Place::Home => (at(3).skip(1).collect(), 3),
        Place::Majorities => (at(0).skip(2).chain(at(1).skip(2)).collect(), 0),
    };
    let thirds = [2, 0].into_iter().flat_map(|from| (from..VALIDATORS).step_by(3)).filter(able);
    let others = thirds.filter(|member| member % sites != spared && !first.contains(member));
    first.iter().copied().chain(others).take(16).map(|member| ValidatorId(member as u16)).collect()
}

impl Night {
    fn roll(&mut self, below: u64) -> u64 {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.dice >> 33) % below
    }

    fn at(&mut self, time: Time, member: ValidatorId, event: Event) {
        self.agenda.push(Reverse((time, self.events.len(), member)));
        self.events.push(Some(event));
    }

    fn lies(&self, member: ValidatorId) -> bool {
        self.now >= HARM_BEGINS
            && self.victims.contains(member)
            && !matches!(self.harm, Harm::None | Harm::Robbed | Harm::Rough | Harm::Lossy)
    }

    /// When the bytes have passed one way of a member's uplink.
    fn pass(&mut self, member: ValidatorId, way: usize, bytes: usize) -> Time {
        let machine = &mut self.machines[member.index()];
        let time = (bytes + PACKET_OVERHEAD_BYTES) as f64 / UPLINK_BYTES_PER_SECOND;
        machine.uplink_free[way] = machine.uplink_free[way].max(self.now) + Duration::from_secs_f64(time);
        if (ms(1000)..ms(2000)).contains(&(self.now - HARM_BEGINS)) {
            machine.bytes[way] += bytes;
        }
        machine.uplink_free[way]
    }

    fn transmit(&mut self, from: ValidatorId, outbox: Outbox) {
        let (mut counts, sites) = ([0; VALIDATORS], self.map.len());
        let mut frames = sends(from, outbox);
        frames.sort_by_cached_key(|(to, _)| {
            counts[to.index()] += 1;
            (counts[to.index()] - 1) / TURN_PACKETS
        });
        for (to, mut frame) in frames {
            let (is_shard, is_far) =
                (Shard::shape_in(&frame).is_some(), from.index() % sites != to.index() % sites);
            let mut delay = ms(self.map[from.index() % sites][to.index() % sites]) / 2;
            let is_lost = self.harm == Harm::Lossy && is_far && self.roll(100) == 0;
            match self.harm {
                _ if !is_shard => {}
                _ if is_lost => continue,
                _ if !self.lies(from) => {}
                Harm::Overdispersal => {}
                Harm::Garbling if ShardFrame::read(&frame).is_some_and(|its| its.signature.is_none()) => {
                    frame = [&frame[..frame.len() - 1], &[!frame[frame.len() - 1]]].concat().into();
                    if ShardFrame::read(&frame).is_none() {
                        continue;
                    }
                }
                Harm::Late => delay += ms(35),
                Harm::Selective if !self.starved.contains(to) => {}
                _ => continue,
            }
            // Small frames pass the others, and shards that have waited too long are dropped.
            let waited = self.machines[from.index()].uplink_free[0] - self.now;
            match is_shard {
                true if waited > link::UNRELIABLE_WAIT_MAX => {}
                true => {
                    let left = self.pass(from, 0, frame.len());
                    self.at(left + delay, to, Event::Frame(from, frame));
                }
                false => self.at(self.now + delay, to, Event::Received(from, frame)),
            }
        }
    }

    fn receive(&mut self, me: ValidatorId, from: ValidatorId, frame: &[u8], outbox: &mut Outbox) {
        let (now, epoch, router) =
            (self.now, self.epochs.current().config.number, &mut self.routers[me.index()]);
        match Message::decode(frame).unwrap() {
            Message::Plan(plan) => {
                router.take_plan(from, *plan);
                for (from, frame) in router.follow(Some(LEADER), epoch) {
                    self.receive(me, from, &frame, outbox);
                }
            }
            Message::Shard(_) => {
                let shard = ShardFrame::read(frame).unwrap();
                if (ms(1000)..ms(2000)).contains(&(now - HARM_BEGINS)) && !self.victims.contains(me) {
                    let kind = match shard.shape() {
                        None => "stubs",
                        Some(shape) if usize::from(shard.index) >= shape.shards => "covers",
                        Some(_) if router.is_spare(&shard) => "spare shards",
                        Some(_) => "needed shards",
                    };
                    let (frames, bytes) = self.kinds.entry(kind).or_default();
                    (*frames, *bytes) = (*frames + 1, *bytes + frame.len());
                }
                // Other tests rebuild payloads, which would take most of the time here.
                let is_whole = router.take_shard(now, from, &shard, &self.epochs, outbox).unwrap();
                let Label { author, serial, .. } = shard.label;
                if is_whole && (matches!(self.harm, Harm::Robbed | Harm::Rough) || !self.victims.contains(me))
                {
                    let (_, holders, reached) = self.payloads.get_mut(&(author, serial)).unwrap();
                    *holders += 1;
                    *reached = reached.or((*holders == self.epochs.current().quorum()).then_some(now));
                }
                if is_whole
                    && matches!(self.harm, Harm::Overdispersal | Harm::SilentOverdispersal)
                    && self.lies(me)
                {
                    self.overdeal(me, shard.label);
                }
                if is_whole && self.harm == Harm::Begging && self.lies(me) {
                    outbox.send(
                        crate::Recipient::Others,
                        &Message::Lacking { label: shard.label, held: Vec::new() },
                    );
                }
            }
            Message::Lacking { .. }
                if self.machines[me.index()].uplink_free[0] - now > crate::tuning::QUEUEING_MAX => {}
            Message::Lacking { label, held } => router.serve(now, from, label, &held, outbox),
            Message::AskCovers(label) => router.serve_covers(now, from, label, outbox),
            Message::Heartbeat(heartbeat) => router.take_heartbeat(now, from, &heartbeat),
            other => panic!("a router sent {other:?}"),
        }
    }

    /// Whoever has a payload can cut it again, and the author's signature fits every shard. Each liar sends its share.
    fn overdeal(&mut self, me: ValidatorId, label: Label) {
        let hand = &self.routers[label.author.index()].hands[&label.author];
        let Some((held, Seat { plan, .. })) = hand.payload(label.serial).zip(hand.seat(&label)) else {
            return;
        };
        let undispersed = if held.is_flat { 0..held.shape.circling } else { plan.flat_shards(&held.shape) };
        let (rank, mut frames) = (self.victims.iter().position(|liar| liar == me).unwrap(), Vec::new());
        for (turn, index) in undispersed.enumerate() {
            let relay = plan.shard_relay(0, &label, index, &held.shape);
            let to = match relay == me {
                true if held.is_flat => Vec::from_iter(
                    (0..plan.groups.len()).map(|its| plan.shard_relay(its, &label, index, &held.shape)),
                ),
                true => plan.members().collect(),
                false => Vec::from_iter((turn % self.victims.len() == rank).then_some(relay)),
            };
            let frame = Bytes::copy_from_slice(held.frames.get(index).unwrap());
            frames.extend(
                to.into_iter().filter(|&to| !self.victims.contains(to)).map(|to| (to, frame.clone())),
            );
        }
        // Liars cannot sign covers, but a lying leader is sent the relay groups' ones with a flat payload.
        for index in held.shape.covers()[0].clone().filter(|_| held.is_flat && rank == 0) {
            let frame = Bytes::copy_from_slice(held.frames.get(index).unwrap());
            frames.splice(..0, plan.members().map(|to| (to, frame.clone())));
        }
        for (to, frame) in frames {
            let sites = self.map.len();
            let arrives = self.now + ms(self.map[me.index() % sites][to.index() % sites]) / 2;
            self.at(arrives, to, Event::Frame(me, frame));
        }
    }

    fn tick(&mut self, me: ValidatorId, outbox: &mut Outbox) {
        let (now, map, all) =
            (self.now, self.map, ValidatorSet::from_iter(Committee::new(VALIDATORS).validators()));
        let (slanders, router) =
            (self.harm == Harm::Selective && self.lies(me), &mut self.routers[me.index()]);
        let queueing = self.machines[me.index()].uplink_free[0] - now;
        let farthest = ms(*map[me.index() % map.len()].iter().max().unwrap());
        let peer_view = PeerView {
            live: all,
            voters: all,
            sound: all,
            helpers: all,
            queueing,
            farthest,
            ..PeerView::default()
        };
        router.review(now, peer_view, |one, other| {
            Some(ms(map[one.index() % map.len()][other.index() % map.len()]))
        });
        if me == LEADER {
            router.revise_plan(now, self.epochs.current().config.number, outbox);
        }
        let is_author = |member| AUTHORS.iter().any(|(author, ..)| *author == member);
        for peer in all.iter().filter(|&peer| {
            now.0 / 50_000 % 2 == 0
                && peer != me
                && (is_author(me) || is_author(peer) || self.harm == Harm::Begging)
        }) {
            let mut heartbeat = Heartbeat::default();
            router.report(peer, &mut heartbeat);
            if slanders {
                heartbeat.blamed = all.iter().filter(|&its| !self.victims.contains(its)).collect();
            }
            outbox.send_to(peer, &Message::Heartbeat(heartbeat.into()));
        }
        self.at(now + TICK, me, Event::Tick);
    }

    fn disperse(&mut self, me: ValidatorId, bytes: usize, outbox: &mut Outbox) {
        let (now, epoch, mut noise) = (self.now, self.epochs.current().config.number, vec![0; bytes]);
        switchyard_crypto::HashDomain::new("noise").expand(&now.0.to_le_bytes(), &mut noise);
        let (router, batch) = (&mut self.routers[me.index()], Batch::new(noise.into()).unwrap());
        if me == LEADER {
            router.proposed = Some((epoch, Round(0), Sequence(1)));
            router.open(now, epoch, Round(0), outbox);
        }
        assert!(router.prepare_batch(now, epoch, outbox), "{me} would send its batch to everybody");
        router.disperse(now, Payload::Batch(batch, BatchNumber(1)));
        router.hands.values_mut().for_each(|hand| {
            while hand.has_whole() {
                hand.take_whole(now);
            }
        });
        code(router, now, &self.epochs, outbox).unwrap();
        self.payloads.insert((me, router.dispersed), (now, 1, None));
        let hands = self.routers.iter_mut().filter_map(|router| router.hands.get_mut(&me));
        hands.for_each(|hand| hand.ration.note_commit(bytes + (16 << 10)));
    }

    /// When a robbed machine next runs.
    fn resumes(&mut self, member: ValidatorId) -> Time {
        let (is_rough, since) = (self.harm == Harm::Rough, self.now - HARM_BEGINS);
        if is_rough && member == AUTHORS[1].0 && (500..650).contains(&since.subsec_millis()) {
            return HARM_BEGINS + ms(since.as_secs() * 1000 + 650);
        }
        let is_robbed = (is_rough || self.harm == Harm::Robbed)
            && self.victims.contains(member)
            && self.now >= HARM_BEGINS;
        while is_robbed && self.machines[member.index()].paused.1 <= self.now {
            let begins = self.machines[member.index()].paused.1 + Duration::from_micros(self.roll(30_000));
            let pause = Duration::from_micros(self.roll(32_000) << u64::from(is_rough) >> self.roll(4));
            self.machines[member.index()].paused = (begins, begins + pause);
        }
        let (begins, ends) = self.machines[member.index()].paused;
        if self.now >= begins { ends.max(self.now) } else { self.now }
    }

    fn step(&mut self, me: ValidatorId, event: Event, outbox: &mut Outbox) {
        match event {
            Event::Frame(from, frame) => {
                let through = self.pass(me, 1, frame.len());
                self.at(through, me, Event::Received(from, frame));
            }
            Event::Received(from, frame) => self.receive(me, from, &frame, outbox),
            Event::Tick => self.tick(me, outbox),
            Event::Dispersal(bytes, gap) => {
                self.disperse(me, bytes, outbox);
                let next = self.now + gap * self.rarity as u32 * (75 + self.roll(51) as u32) / 100;
                self.at(next, me, Event::Dispersal(bytes, gap));
            }
            Event::Wake if self.machines[me.index()].wake.take_if(|wake| *wake <= self.now).is_some() => {
                let (map, sites) = (self.map, self.map.len());
                self.routers[me.index()].mend(
                    self.now,
                    |peer| ms(map[me.index() % sites][peer.index() % sites]),
                    outbox,
                );
            }
            Event::Wake => {}
        }
    }

    fn run_until(&mut self, end: Time) {
        while let Some(Reverse((time, number, me))) = self.agenda.pop().filter(|next| next.0.0 < end) {
            self.now = time;
            let (event, mut outbox) = (self.events[number].take().unwrap(), Outbox::default());
            let resumes = if matches!(event, Event::Frame(..)) { time } else { self.resumes(me) };
            if resumes > time {
                // What has come meanwhile is read before the timers run.
                self.at(resumes + Duration::from_micros(u64::from(matches!(event, Event::Wake))), me, event);
                continue;
            }
            let may_set_timer = !matches!(event, Event::Frame(..));
            self.step(me, event, &mut outbox);
            self.transmit(me, outbox);
            let due =
                may_set_timer.then(|| self.routers[me.index()].due()).flatten().map(|due| due.max(time));
            if let Some(due) = due.filter(|&due| self.machines[me.index()].wake.is_none_or(|wake| due < wake))
            {
                self.machines[me.index()].wake = Some(due);
                self.at(due, me, Event::Wake);
            }
        }
    }
}

fn night(map: &'static [&'static [u64]], harm: Harm, place: Place, rarity: usize) -> Figures {
    let committee = Committee::new(VALIDATORS);
    let genesis = TestNetwork::new(1, 1, 0).genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(0));
    let is_harmless = matches!(harm, Harm::None | Harm::Lossy);
    let victims = if is_harmless { ValidatorSet::default() } else { victims(place, map.len()) };
    let victims: ValidatorSet = victims.iter().take(if harm == Harm::Rough { 5 } else { 16 }).collect();
    let mut night = Night {
        map,
        harm,
        victims,
        starved: committee.validators().filter(|&its| !victims.contains(its)).step_by(2).take(16).collect(),
        rarity,
        now: Time(0),
        epochs: EpochChain::new(&genesis),
        routers: committee.validators().map(|me| Router::new(me, committee, 1)).collect(),
        machines: committee.validators().map(|_| Machine::default()).collect(),
        agenda: BinaryHeap::new(),
        events: Vec::new(),
        dice: 1,
        kinds: BTreeMap::new(),
        payloads: BTreeMap::new(),
    };
    for member in committee.validators() {
        night.routers[member.index()].busy = AUTHORS[1..].iter().map(|(author, ..)| *author).collect();
        night.at(Time(u64::from(member.0) * 1000), member, Event::Tick);
    }
    for (author, rate, gap) in AUTHORS {
        night.at(Time(60_000), author, Event::Dispersal(rate * gap.as_millis() as usize / 1000, gap));
    }
    night.run_until(HARM_BEGINS + ms(2500));

    let waits = |second: u64| {
        let is_then =
            |dispersed: Time| dispersed >= HARM_BEGINS && (dispersed - HARM_BEGINS).as_secs() == second;
        let payloads = night.payloads.values().filter(|(dispersed, ..)| is_then(*dispersed));
        let mut waits = Vec::from_iter(payloads.map(|(dispersed, _, reached)| {
            reached.map_or(9_999, |then| (then - *dispersed).as_millis() as u64)
        }));
        waits.sort_unstable();
        [waits[waits.len() / 2], waits[waits.len() - 1]]
    };
    let dispersed_bytes = (AUTHORS.iter().map(|(_, rate, _)| rate).sum::<usize>() / rarity) as f64;
    let honest =
        committee.validators().filter(|&its| !night.lies(its)).map(|its| night.machines[its.index()].bytes);
    let mut honest = Vec::from_iter(honest);
    honest.sort_unstable();
    let each = |count: usize| count as f64 * 1000.0 / dispersed_bytes / (VALIDATORS - victims.len()) as f64;
    let bench = &night.routers[AUTHORS[1].0.index()].bench;
    let benched = |lies| {
        committee
            .validators()
            .filter(|&its| night.lies(its) == lies && !bench.remaining(night.now, its).is_zero())
            .count()
    };
    Figures {
        benched: [false, true].map(benched),
        median: honest[honest.len() / 2][0] as f64 / dispersed_bytes,
        kinds: night
            .kinds
            .iter()
            .map(|(kind, (frames, bytes))| (*kind, each(*frames), each(*bytes)))
            .collect(),
        first: waits(0),
        later: waits(1),
        received: honest.iter().map(|[_, bytes]| bytes).sum::<usize>() as f64
            / honest.len() as f64
            / dispersed_bytes,
        busiest: honest.iter().map(|[bytes, _]| *bytes).max().unwrap() as f64 / dispersed_bytes,
    }
}

/// A quarter of the load keeps the test quick. An uplink has room for 2.5 bytes for each of the full load's.
fn expect(
    map: &'static [&'static [u64]],
    harm: Harm,
    place: Place,
    [first_ms, later_ms]: [u64; 2],
) -> Figures {
    let figures = night(map, harm, place, 4);
    assert!(
        figures.first[1] <= first_ms && figures.later[1] <= later_ms && figures.busiest < 2.5,
        "{figures:?}"
    );
    assert_eq!(figures.benched[0], 0, "{figures:?}");
    figures
}

#[test]
fn a_calm_night_is_sent_no_reserve() {
    let figures = expect(WAN5, Harm::None, Place::Third, [85, 85]);
    assert!(figures.received < 1.12 && figures.busiest < figures.median * 1.35, "{figures:?}");
}

#[test]
fn relays_that_garble_their_shards_cost_a_detour() {
    expect(WAN5, Harm::Garbling, Place::Third, [450, 200]);
}

#[test]
fn robbed_relays_delay_a_quorum_by_less_than_one_of_their_pauses() {
    expect(WAN5, Harm::Robbed, Place::Third, [110, 110]);
}

#[test]
fn relays_that_are_silent_and_beg_cost_a_detour() {
    expect(WAN5, Harm::Begging, Place::Third, [450, 200]);
}

#[test]
fn liars_that_fill_a_busy_origins_site_cost_a_detour_on_another_map_too() {
    expect(GLOBAL7, Harm::Silent, Place::Home, [800, 350]);
}

#[test]
fn liars_cannot_have_others_relay_a_tier_that_the_author_has_not_dispersed() {
    expect(WAN5, Harm::Overdispersal, Place::Third, [85, 85]);
}

#[test]
fn nor_can_they_load_the_relay_groups_while_the_author_disperses_flat() {
    expect(WAN5, Harm::SilentOverdispersal, Place::Third, [450, 200]);
}

/// A known issue.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "a payload took")]
fn liars_that_starve_too_few_to_be_believed_cost_only_a_detour() {
    let [_, longest] = night(WAN5, Harm::Selective, Place::Third, 1).later;
    assert!(longest < 450, "a payload took {longest} ms");
}

#[test]
#[ignore = "a measurement"]
#[allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "it is run by hand, and is no part of the engine"
)]
fn table() {
    let mut cases = vec![(Harm::None, Place::Third), (Harm::Lossy, Place::Third)];
    cases.extend(
        [Harm::Rough, Harm::Robbed, Harm::Garbling, Harm::Late, Harm::Begging, Harm::Selective]
            .map(|harm| (harm, Place::Third)),
    );
    cases.extend(
        [Place::Third, Place::Site, Place::Home, Place::Majorities].map(|place| (Harm::Silent, place)),
    );
    cases.push((Harm::Selective, Place::Majorities));
    cases.extend([Harm::Overdispersal, Harm::SilentOverdispersal].map(|harm| (harm, Place::Third)));
    let map = if std::env::var("MAP").is_ok_and(|name| name == "global7") { GLOBAL7 } else { WAN5 };
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(
            cases.iter().map(|&(harm, place)| scope.spawn(move || night(map, harm, place, 1))),
        );
        for ((harm, place), run) in cases.iter().zip(runs) {
            println!("{:<22} {:.2?}", format!("{harm:?} {place:?}"), run.join().ok());
        }
    });
}
