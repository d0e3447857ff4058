//! The wires between machines. They are worse than TCP: any frame may be lost, repeated or overtaken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use switchyard_engine::wire::{Lane, Message};
use switchyard_types::{EpochNumber, Quorum, Round, SEAL, Time};

use crate::{Dice, MachineId, Map};

/// A duplicate or a straggler arrives up to this much later than it should.
const STRAGGLE_MAX: Duration = Duration::from_secs(2);
/// The share of frames that the transport's parity leaves unmended.
const UNMENDED_PER_MILLION: usize = 100;

/// What a frame is about, so that a rule can pick on one step of a protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    Seal,
    Vote,
    /// A note that carries a proposal.
    Proposal,
    Note,
    Batch,
    Heartbeat,
    /// Fetches, catch-up, recovery and reads.
    Other,
}

impl Topic {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Vote { statement, .. } if statement.slot.kind == SEAL => Self::Seal,
            Message::Quorum { quorum, .. } if quorum.statement.slot.kind == SEAL => Self::Seal,
            Message::Vote { .. } | Message::Quorum { .. } => Self::Vote,
            Message::Shard(_) => Self::Proposal,
            Message::Note { note, .. } if !note.proposals.is_empty() => Self::Proposal,
            Message::Note { .. } => Self::Note,
            Message::Batch(..) | Message::Fetched(..) | Message::Bundle(_) => Self::Batch,
            Message::Manifest(_) | Message::FetchedManifest { .. } => Self::Batch,
            Message::Shown(_) | Message::Entrusted(..) => Self::Batch,
            Message::Heartbeat(_) => Self::Heartbeat,
            _ => Self::Other,
        }
    }
}

/// All that the network looks at in a frame.
#[derive(Clone, Copy)]
pub struct Label {
    pub lane: Lane,
    pub topic: Topic,
    /// For a proposal, a vote or a seal: its epoch and round, and the kind of vote.
    pub step: Option<(EpochNumber, Round, Option<u8>)>,
    /// Those of a vote or a quorum, which the receiver pays for.
    pub signatures: u32,
}

impl Label {
    pub fn of(message: &Message) -> Self {
        let step = match message {
            Message::Vote { epoch, statement, .. } => {
                Some((*epoch, statement.slot.round, Some(statement.slot.kind)))
            }
            Message::Note { epoch, note, .. } => {
                note.proposals.first().map(|proposal| (*epoch, proposal.round, None))
            }
            Message::Quorum { epoch, quorum: Quorum { statement, .. } } => {
                Some((*epoch, statement.slot.round, Some(statement.slot.kind)))
            }
            _ => None,
        };
        let signatures = match message {
            Message::Vote { .. } => 1,
            Message::Quorum { quorum, .. } => quorum.signatures.len() as u32,
            Message::Note { note, .. } => note.votes.len() as u32,
            _ => 0,
        };
        Self { lane: message.lane(), topic: Topic::of(message), step, signatures }
    }
}

/// What befalls every frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// Frames lost on every lane, as when a queue is full or a link is replaced.
    pub loss_percent: u32,
    /// Packets lost under a working transport. An unreliable lane loses the frame, and a reliable one is
    /// held up for a round trip unless parity mends the loss.
    pub packet_loss_percent: u32,
    pub duplicate_percent: u32,
    /// Frames held back while later ones pass.
    pub straggler_percent: u32,
    pub jitter: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Frames are lost, and both ends see the link go down.
    Disconnect,
    /// Frames are lost, and neither end is told.
    Lose,
    Delay(Duration),
}

/// What befalls frames from some machines to others.
#[derive(Clone, Debug)]
pub struct Rule {
    pub from: Vec<MachineId>,
    pub to: Vec<MachineId>,
    pub effect: Effect,
    pub both_ways: bool,
    /// With none, it applies to every frame.
    pub topics: Topics,
}

type Topics = Option<&'static [Topic]>;

impl Rule {
    pub fn one_way(from: &[MachineId], to: &[MachineId], effect: Effect) -> Self {
        Self { from: from.to_vec(), to: to.to_vec(), effect, both_ways: false, topics: None }
    }

    pub fn between(one: &[MachineId], other: &[MachineId], effect: Effect) -> Self {
        Self { both_ways: true, ..Self::one_way(one, other, effect) }
    }

    pub fn only(self, topics: &'static [Topic]) -> Self {
        Self { topics: Some(topics), ..self }
    }

    fn enter_in(&self, effects: &mut [Vec<(Effect, Topics)>], machines: usize) {
        let ways = || self.from.iter().flat_map(|&from| self.to.iter().map(move |&to| (from, to)));
        let ways_back = ways().filter(|_| self.both_ways).map(|(from, to)| (to, from));
        for (from, to) in BTreeSet::from_iter(ways().chain(ways_back)) {
            effects[from * machines + to].push((self.effect, self.topics));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(u64);

pub struct Network {
    pub weather: Weather,
    /// The share of steps, such as one round's votes, that some machines never hear, however often they are
    /// repeated. Such lasting gaps are what leaves validators with different locks.
    pub muted_percent: u32,
    /// For each step so far, the machines that never hear it.
    deaf: BTreeMap<(EpochNumber, Round, Option<u8>), Vec<MachineId>>,
    /// When the last frame that a rule has delayed arrives.
    pub delays_end: Time,
    dice: Dice,
    /// From each machine to the middle of the network.
    distances: Vec<Duration>,
    map: Option<Map>,
    rules: BTreeMap<RuleId, Rule>,
    rules_added: u64,
    /// By sender and receiver: what the rules that cover them do.
    effects: Vec<Vec<(Effect, Topics)>>,
    /// By sender, receiver and lane: when the newest frame that keeps its turn arrives.
    last_arrivals: Vec<Time>,
}

impl Network {
    pub fn new(mut dice: Dice, machines: usize, delay_max: Duration, map: Option<Map>) -> Self {
        let distance = |_| Duration::from_micros(25) + dice.up_to(delay_max / 2);
        Self {
            weather: Weather::default(),
            muted_percent: 0,
            delays_end: Time(0),
            deaf: BTreeMap::new(),
            distances: (0..machines).map(distance).collect(),
            dice,
            map,
            rules: BTreeMap::new(),
            rules_added: 0,
            effects: vec![Vec::new(); machines * machines],
            last_arrivals: vec![Time(0); machines * machines * Lane::ALL.len()],
        }
    }

    pub fn add(&mut self, rule: Rule) -> RuleId {
        self.rules_added += 1;
        rule.enter_in(&mut self.effects, self.distances.len());
        self.rules.insert(RuleId(self.rules_added), rule);
        RuleId(self.rules_added)
    }

    pub fn remove(&mut self, rule: RuleId) -> Option<Rule> {
        let removed = self.rules.remove(&rule);
        self.effects.iter_mut().for_each(Vec::clear);
        self.rules.values().for_each(|rule| rule.enter_in(&mut self.effects, self.distances.len()));
        removed
    }

    pub fn heal(&mut self) {
        self.rules.clear();
        self.effects.iter_mut().for_each(Vec::clear);
        self.deaf.clear();
        self.muted_percent = 0;
        self.weather = Weather::default();
    }

    pub fn connects(&self, one: MachineId, other: MachineId) -> bool {
        self.effects(one, other)
            .chain(self.effects(other, one))
            .all(|(effect, _)| *effect != Effect::Disconnect)
    }

    /// A link outlasts the loss of all frames, but no new one comes up meanwhile.
    pub fn passes_handshakes(&self, one: MachineId, other: MachineId) -> bool {
        !self.effects(one, other).chain(self.effects(other, one)).any(|its| *its == (Effect::Lose, None))
    }

    fn effects(&self, from: MachineId, to: MachineId) -> impl Iterator<Item = &(Effect, Topics)> {
        self.effects[from * self.distances.len() + to].iter()
    }

    fn delay(&self, from: MachineId, to: MachineId) -> Duration {
        self.distances[from]
            + self.distances[to]
            + self.map.as_ref().map_or(Duration::ZERO, |map| map.one_way(from, to))
    }

    /// With the delays of the rules that apply to every frame.
    pub fn round_trip(&self, one: MachineId, other: MachineId) -> Duration {
        let way =
            |from, to| self.delay(from, to) + self.added_delay(from, to, Topic::Other).unwrap_or_default();
        way(one, other) + way(other, one)
    }

    /// When a frame sent now arrives: never, once or twice.
    pub fn arrivals(
        &mut self,
        now: Time,
        (from, to): (MachineId, MachineId),
        Label { lane, topic, step, .. }: Label,
    ) -> [Option<Time>; 2] {
        let Some(added) = self.added_delay(from, to, topic) else { return [None; 2] };
        if self.dice.percent(self.weather.loss_percent) || step.is_some_and(|step| self.is_deaf(to, step)) {
            return [None; 2];
        }
        let mut arrival = now + self.delay(from, to) + added + self.dice.up_to(self.weather.jitter);
        if self.loses_packet(lane) {
            if !lane.is_reliable() {
                return [None; 2];
            }
            arrival = arrival + 2 * self.delay(from, to);
        }
        if self.dice.percent(self.weather.straggler_percent) {
            arrival = arrival + self.dice.tail(STRAGGLE_MAX);
        } else if added.is_zero() && lane.is_reliable() {
            let link = from * self.distances.len() + to;
            let last = &mut self.last_arrivals[link * Lane::ALL.len() + lane as usize];
            arrival = arrival.max(*last);
            *last = arrival;
        }
        if !added.is_zero() {
            self.delays_end = self.delays_end.max(arrival);
        }
        let repeated = self.dice.percent(self.weather.duplicate_percent);
        [Some(arrival), repeated.then(|| arrival + self.dice.tail(STRAGGLE_MAX))]
    }

    fn loses_packet(&mut self, lane: Lane) -> bool {
        match (self.weather.packet_loss_percent, lane) {
            (0, _) => false,
            (_, Lane::Votes | Lane::Batches) => self.dice.below(1_000_000) < UNMENDED_PER_MILLION,
            (percent, _) => self.dice.percent(percent),
        }
    }

    fn is_deaf(&mut self, machine: MachineId, step: (EpochNumber, Round, Option<u8>)) -> bool {
        let Self { deaf, dice, distances, muted_percent, .. } = self;
        let draw = || {
            let share = if dice.percent(*muted_percent) { dice.pick(&[40, 60, 100]) } else { 0 };
            (0..distances.len()).filter(|_| dice.percent(share)).collect()
        };
        *muted_percent > 0 && deaf.entry(step).or_insert_with(draw).contains(&machine)
    }

    /// None if a rule loses the frame.
    fn added_delay(&self, from: MachineId, to: MachineId, topic: Topic) -> Option<Duration> {
        let mut effects =
            self.effects(from, to).filter(|(_, topics)| topics.is_none_or(|only| only.contains(&topic)));
        effects.try_fold(Duration::ZERO, |sum, &(effect, _)| match effect {
            Effect::Disconnect | Effect::Lose => None,
            Effect::Delay(delay) => Some(sum + delay),
        })
    }
}
