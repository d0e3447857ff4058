//! A model of validators around a real dispatcher, a millisecond at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use switchyard_dispatch::*;
use switchyard_types::{Committee, ValidatorId};

pub const SUBMISSION_BYTES: usize = 200;
/// From a batch to its receipts, in milliseconds like all times here.
pub const COMMIT: u64 = 150;
const CREDIT_BYTES: u64 = 256 << 10;
/// A validator reads nothing of an HTTP/2 frame or a TLS record until it has all of it.
const FRAME_SUBMISSIONS: usize = (16 << 10) / SUBMISSION_BYTES;
/// After so long with only part of a frame, it says that it is receiving.
const RECEIVING_INTERVAL: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Takes so many submissions in a second, and gives credit to match.
    Narrow(u64),
    /// The same with no credit, and it says `busy` to what has waited for 400 ms.
    Old(u64),
    /// The same with credit for everything.
    Hoards(u64),
    Frozen,
    Down,
    /// Sends pulses, and orders nothing.
    PassedOver,
    /// The same, but it always says that it is still receiving.
    FeignsSlowLine,
    /// Orders nothing, but has a receipt for whatever another validator has ordered.
    Echoes,
    /// Leaves one in so many out.
    Censors(u64),
    Says(Verdict),
    Draining,
}

#[derive(Default)]
struct Validator {
    is_open: bool,
    numbers: u64,
    /// The numbers and tags that are on the client's uplink.
    unarrived: VecDeque<(u64, u64)>,
    /// How many of them the frame under way holds, how many bytes it still lacks, and when it began.
    frame: Option<(usize, usize, u64)>,
    /// Each with its number, its tag, and when it came.
    door: VecDeque<(u64, u64, u64)>,
    /// The same, with when it can commit.
    ordered: VecDeque<(u64, u64, u64)>,
    freed_bytes: u64,
    allowance: u64,
}

pub struct Model {
    pub dispatcher: Dispatcher<u64, ()>,
    pub conducts: Vec<Conduct>,
    pub is_stalled: bool,
    pub commit: u64,
    /// The bytes that the client can send in a millisecond. Its streams share them equally.
    pub line: Option<usize>,
    pub timeout: Duration,
    pub now: u64,
    /// How many submissions each validator has been sent.
    pub received: Vec<u64>,
    /// By tag: its preferred validator, when it began, and when it got its receipt.
    payments: Vec<(u16, u64, Option<u64>)>,
    /// The ends that were no receipts, with whether the submission had left.
    pub failures: Vec<bool>,
    validators: Vec<Validator>,
    committed: BTreeMap<u64, u64>,
}

impl Model {
    pub fn new(size: usize, seed: u64) -> Self {
        Self {
            dispatcher: Dispatcher::new(Committee::new(size), seed),
            conducts: vec![Conduct::Honest; size],
            is_stalled: false,
            commit: COMMIT,
            line: None,
            timeout: Duration::from_secs(30),
            now: 1,
            received: vec![0; size],
            payments: Vec::new(),
            failures: Vec::new(),
            validators: (0..size).map(|_| Validator::default()).collect(),
            committed: BTreeMap::new(),
        }
    }

    pub fn pay(&mut self, validator: u16, binding: Binding) {
        let (tag, mut bytes) = (self.payments.len() as u64, vec![0; SUBMISSION_BYTES]);
        bytes[..8].copy_from_slice(&tag.to_le_bytes());
        self.payments.push((validator, self.now, None));
        let request = Request {
            bytes: bytes.into(),
            validator: ValidatorId(validator),
            binding,
            timeout: self.timeout,
        };
        self.dispatcher.submit(self.time(), request, tag);
    }

    /// Each of the `loads` is a preferred validator, and its payments a second.
    pub fn run(&mut self, millis: u64, loads: &[(u16, u64)]) {
        for _ in 0..millis {
            for &(validator, rate) in loads {
                (self.now * rate / 1000..(self.now + 1) * rate / 1000)
                    .for_each(|_| self.pay(validator, Binding::Free));
            }
            self.carry_out();
            self.carry_frames();
            self.now += 1;
            (0..self.conducts.len()).for_each(|validator| self.serve(validator));
            if self.dispatcher.next_timer().is_some_and(|due| due <= self.time()) {
                self.dispatcher.on_timer(self.time());
            }
            self.carry_out();
        }
    }

    /// The longest wait of the payments that prefer `validator` and have begun `since` then. All must have their receipts.
    pub fn longest_wait(&self, validator: u16, since: u64) -> u64 {
        let its =
            self.payments.iter().filter(|(preferred, began, _)| *preferred == validator && *began >= since);
        its.map(|(_, began, ended)| ended.expect("a payment has no receipt") - began).max().unwrap()
    }

    /// Lets all payments end, and closes the streams, as when the validators come back with another release.
    pub fn on_new_streams(&mut self) {
        let honest = vec![Conduct::Honest; self.conducts.len()];
        let conducts = std::mem::replace(&mut self.conducts, honest);
        self.run(2 * self.commit, &[]);
        self.close(0);
        self.conducts = conducts;
    }

    pub fn copies(&self) -> u64 {
        self.dispatcher.sent().copies().iter().map(|(_, count)| count).sum()
    }

    fn time(&self) -> Duration {
        Duration::from_millis(self.now)
    }

    fn carry_out(&mut self) {
        while let Some(effect) = self.dispatcher.next_effect() {
            match effect {
                Effect::Ended { tag, end: End::Answer(..), .. } => {
                    assert!(self.payments[tag as usize].2.replace(self.now).is_none(), "it has ended twice");
                }
                Effect::Ended { has_left, .. } => self.failures.push(has_left),
                Effect::Send(validator) if self.conducts[validator.index()] == Conduct::Down => {
                    self.close(validator.index());
                }
                Effect::Send(validator) => while self.take(validator) {},
                Effect::Call { silent, mut others, .. } => {
                    others
                        .retain(|one| !matches!(self.conducts[one.index()], Conduct::Frozen | Conduct::Down));
                    self.dispatcher.on_living(self.time(), silent, &others);
                }
            }
        }
    }

    fn take(&mut self, validator: ValidatorId) -> bool {
        let message = self.dispatcher.take(self.time(), validator, 256 << 10);
        let state = &mut self.validators[validator.index()];
        state.is_open = true;
        for bytes in &message {
            let (number, tag) = (state.numbers, u64::from_le_bytes(bytes[..8].try_into().unwrap()));
            match self.line {
                Some(_) => state.unarrived.push_back((number, tag)),
                None => state.door.push_back((number, tag, self.now)),
            }
            state.numbers += 1;
        }
        self.received[validator.index()] += message.len() as u64;
        !message.is_empty()
    }

    fn carry_frames(&mut self) {
        let Some(bytes) = self.line else { return };
        let receivers = Vec::from_iter(self.validators.iter_mut().filter(|its| !its.unarrived.is_empty()));
        let share = bytes / receivers.len().max(1);
        for state in receivers {
            let count = state.unarrived.len().min(FRAME_SUBMISSIONS);
            let (count, lacking, _) = state.frame.get_or_insert((count, count * SUBMISSION_BYTES, self.now));
            *lacking = lacking.saturating_sub(share);
            if *lacking == 0 {
                state
                    .door
                    .extend(state.unarrived.drain(..*count).map(|(number, tag)| (number, tag, self.now)));
                state.frame = None;
            }
        }
    }

    fn close(&mut self, validator: usize) {
        self.validators[validator] = Validator::default();
        self.dispatcher.on_closed(self.time(), ValidatorId(validator as u16), false);
    }

    fn serve(&mut self, validator: usize) {
        let (conduct, state, now) = (self.conducts[validator], &mut self.validators[validator], self.now);
        match conduct {
            _ if !state.is_open => return,
            Conduct::Frozen => return,
            Conduct::Down => return self.close(validator),
            _ => {}
        }
        let rate = match conduct {
            Conduct::Narrow(rate) | Conduct::Old(rate) | Conduct::Hoards(rate) => rate,
            _ => 50_000,
        };
        state.allowance = (state.allowance + rate).min(rate + 1000);
        let mut answers = Vec::new();
        let mut answer = |number, verdict| answers.push(Answer { number, verdict, detail: () });
        while let Some(&(number, tag, came)) = state.door.front() {
            match conduct {
                Conduct::Says(verdict) => answer(number, verdict),
                Conduct::Old(_) if now > came + 400 => answer(number, Verdict::Busy),
                Conduct::PassedOver | Conduct::FeignsSlowLine => {}
                Conduct::Echoes => state.ordered.push_back((number, tag, now)),
                Conduct::Censors(one_in) if number % one_in == 0 => {}
                _ if self.is_stalled || state.allowance < 1000 => break,
                _ => {
                    state.allowance -= 1000;
                    state.ordered.push_back((number, tag, now + self.commit));
                }
            }
            state.door.pop_front();
            state.freed_bytes += SUBMISSION_BYTES as u64;
        }
        let has_committed = |(_, tag, due): &mut (u64, u64, u64)| match conduct {
            Conduct::Echoes => self.committed.contains_key(tag),
            _ => *due <= now && !self.is_stalled,
        };
        let committed = Vec::from_iter(std::iter::from_fn(|| state.ordered.pop_front_if(has_committed)));
        for (number, tag, _) in committed {
            self.committed.insert(tag, now);
            answer(number, Verdict::Receipt);
        }
        let credit = match conduct {
            Conduct::Old(_) => 0,
            Conduct::Hoards(_) => u64::MAX,
            _ => state.freed_bytes + CREDIT_BYTES,
        };
        let is_receiving = conduct == Conduct::FeignsSlowLine && now % RECEIVING_INTERVAL == 0
            || state.frame.is_some_and(|(_, _, began)| (now - began) % RECEIVING_INTERVAL == 0);
        if now % 5 == 0 || !answers.is_empty() || is_receiving {
            let (is_pulse, is_draining) = (answers.is_empty() && !is_receiving, conduct == Conduct::Draining);
            let signs = Signs { credit, is_pulse, is_receiving, is_slow: false, is_draining };
            self.dispatcher.on_message(
                Duration::from_millis(now),
                ValidatorId(validator as u16),
                signs,
                answers,
            );
        }
    }
}
