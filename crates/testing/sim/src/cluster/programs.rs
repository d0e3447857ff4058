//! A member's program, which runs the production [`Dispatcher`] beside the member's validator.
//!
//! Its streams have the map's delays, and lose nothing. It runs at its crowd's turns, and checks no proof.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use switchyard_dispatch::{Answer, Binding, Dispatcher, Effect, End, Request, Signs, Verdict};
use switchyard_types::{Fate, Time, ValidatorId};

use super::gateway::Sent;
use super::{Cluster, CrowdId, MachineId};

const TIMEOUT: Duration = Duration::from_secs(30);
const MESSAGE_BYTES_MAX: usize = 256 << 10;

/// A message from a gateway. Each answer's detail says whether the payment is in a block.
pub(super) type Reply = (Signs, Vec<Answer<bool>>);

pub(super) struct Program {
    crowd: CrowdId,
    home: MachineId,
    /// A payment's tag is its serial number. The dispatcher holds only a blank of the right length, which begins with that.
    dispatcher: Dispatcher<u64, bool>,
    open: BTreeMap<u64, Payment>,
    serials: u64,
    streams: BTreeMap<MachineId, Stream>,
    /// The calls that a silence has caused: when they are answered, who was silent, and who answers.
    calls: Vec<(Time, ValidatorId, Vec<ValidatorId>)>,
}

struct Payment {
    began: Time,
    has_left: bool,
    /// It is signed when its first copy gets into a batch.
    encoding: Rc<OnceCell<Vec<u8>>>,
}

/// The messages that are on their way, each with the time of its arrival.
#[derive(Default)]
struct Stream {
    /// That of the validator's process.
    life: u64,
    carried: u64,
    up: VecDeque<(Time, Vec<Sent>)>,
    down: VecDeque<(Time, Reply)>,
}

fn validator(machine: MachineId) -> ValidatorId {
    ValidatorId(machine as u16)
}

impl Program {
    pub fn new(cluster: &mut Cluster, crowd: CrowdId, home: MachineId) -> Self {
        let seed = u64::from_le_bytes(cluster.dice.bytes());
        let mut dispatcher = Dispatcher::new(cluster.epoch().committee(), seed);
        for machine in cluster.everyone() {
            dispatcher.set_distance(validator(machine), Some(cluster.network.round_trip(home, machine)));
        }
        let (open, streams, calls) = Default::default();
        Self { crowd, home, dispatcher, open, serials: 0, streams, calls }
    }

    pub fn pay(&mut self, now: Time, began: Time, bytes: usize) {
        self.serials += 1;
        let mut blank = vec![0; bytes];
        blank[..8].copy_from_slice(&self.serials.to_le_bytes());
        let (bytes, validator) = (blank.into(), validator(self.home));
        let request = Request { bytes, validator, binding: Binding::Free, timeout: TIMEOUT };
        self.dispatcher.submit(now - Time(0), request, self.serials);
        self.open.insert(self.serials, Payment { began, has_left: false, encoding: Rc::default() });
    }

    pub fn give_up_unsent(&mut self) {
        self.dispatcher.recall(|serial| self.open.get(serial).is_some_and(|its| !its.has_left));
    }

    pub fn run(&mut self, cluster: &mut Cluster) {
        let (now, clock) = (cluster.now(), cluster.now() - Time(0));
        for (&machine, stream) in &mut self.streams {
            if cluster.is_alive(machine, stream.life) && cluster.is_awake(machine) {
                let key = (self.crowd, self.home);
                while let Some((_, message)) = stream.up.pop_front_if(|(arrival, _)| *arrival <= now) {
                    cluster.admit(machine, Some(key), message);
                    cluster.cut_batches(machine);
                }
                let arrival = now + cluster.network.round_trip(self.home, machine) / 2;
                stream.down.extend(cluster.reply(machine, key).map(|reply| (arrival, reply)));
            }
            while let Some((_, (signs, answers))) = stream.down.pop_front_if(|(arrival, _)| *arrival <= now) {
                self.dispatcher.on_message(clock, validator(machine), signs, answers);
            }
        }
        for (machine, _) in self.streams.extract_if(.., |&machine, its| !cluster.is_alive(machine, its.life))
        {
            self.dispatcher.on_closed(clock, validator(machine), false);
        }
        for (_, silent, living) in self.calls.extract_if(.., |(answered, ..)| *answered <= now) {
            self.dispatcher.on_living(clock, silent, &living);
        }
        if self.dispatcher.next_timer().is_some_and(|due| due <= clock) {
            self.dispatcher.on_timer(clock);
        }
        while let Some(effect) = self.dispatcher.next_effect() {
            match effect {
                Effect::Send(to) => self.send(cluster, to.index()),
                Effect::Call { silent, others, .. } => self.call(cluster, silent, others),
                Effect::Ended { tag, end, .. } => {
                    let Payment { began, .. } = self.open.remove(&tag).expect("a payment ends once");
                    let is_committed = matches!(end, End::Answer(_, true));
                    cluster.crowds[self.crowd.0].count_end(is_committed.then(|| now - began));
                }
            }
        }
    }

    fn send(&mut self, cluster: &mut Cluster, machine: MachineId) {
        let (now, life) = (cluster.now(), cluster.machines[machine].life);
        let stream = self.streams.entry(machine).or_insert_with(|| Stream { life, ..Stream::default() });
        let arrival = now + cluster.network.round_trip(self.home, machine) / 2;
        while let blanks @ [_, ..] =
            &self.dispatcher.take(now - Time(0), validator(machine), MESSAGE_BYTES_MAX)[..]
        {
            let message = blanks.iter().map(|blank| {
                let serial = u64::from_le_bytes(*blank.first_chunk().expect("a blank has a serial number"));
                let payment = self.open.get_mut(&serial).expect("only open payments are sent");
                cluster.crowds[self.crowd.0].count_sending(std::mem::replace(&mut payment.has_left, true));
                stream.carried += 1;
                let (stream, number) = ((self.crowd, self.home), stream.carried - 1);
                Sent::ByProgram { stream, number, bytes: blank.len(), encoding: payment.encoding.clone() }
            });
            let message = message.collect();
            stream.up.push_back((arrival, message));
        }
    }

    /// The nearest of the `others` that run reply first.
    fn call(&mut self, cluster: &Cluster, silent: ValidatorId, mut others: Vec<ValidatorId>) {
        let round_trip = |other: &ValidatorId| cluster.network.round_trip(self.home, other.index());
        others.retain(|other| cluster.is_awake(other.index()));
        if let Some(shortest) = others.iter().map(round_trip).min() {
            others.retain(|other| round_trip(other) == shortest);
            self.calls.push((cluster.now() + shortest, silent, others));
        }
    }
}

/// What the real driver makes of a submission's fate.
pub(super) fn verdict(fate: Fate) -> Verdict {
    match fate {
        Fate::Included | Fate::Duplicate { .. } => Verdict::Receipt,
        _ => Verdict::Disputed,
    }
}

impl Cluster {
    fn is_awake(&self, machine: MachineId) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|process| process.paused_since.is_none())
    }
}
