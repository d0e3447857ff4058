//! Clients that pay at a set rate whatever becomes of their payments, and the figures by which a load is judged.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use switchyard_engine::{ByCause, Counters};
use switchyard_types::link::Lane;
use switchyard_types::{Fate, Submission, Time, encode};

use super::failover::Failover;
use super::gateway::Sent;
use super::programs::Program;
use super::{Cluster, Event, MachineId};

/// The longest gap between two turns of a crowd.
const TURN_MAX: Duration = Duration::from_millis(4);

/// Each payment takes one of the streams at one of the machines, at random.
#[derive(Clone, Debug)]
pub struct Crowd {
    pub machines: Vec<MachineId>,
    pub streams_per_machine: usize,
    pub transfers_per_payment: usize,
    /// Each transfer has a tag and a digest.
    pub is_tagged: bool,
    /// A payment that is refused at admission, or whose validator is lost, goes to a failover validator. Otherwise it is given up.
    pub fails_over: bool,
    /// The real client's core sends its payments, one for each of the machines. It heeds credit, and fails over by itself.
    pub runs_client: bool,
}

impl Crowd {
    /// One stream of singly signed transfers at each of the machines.
    pub fn at(machines: &[MachineId]) -> Self {
        Self {
            machines: machines.to_vec(),
            streams_per_machine: 1,
            transfers_per_payment: 1,
            is_tagged: false,
            fails_over: false,
            runs_client: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CrowdId(pub(super) usize);

pub(super) struct Paying {
    crowd: Crowd,
    payment_bytes: usize,
    transfers_per_second: u64,
    last_turn: Time,
    /// In millionths of a transfer.
    owed: u64,
    failover: Option<Failover>,
    /// By their members' machines.
    programs: BTreeMap<MachineId, Program>,
    /// They do not run before then. The payments that fall due meanwhile wait for them, each with its machine and time.
    frozen_until: Time,
    unbegun: Vec<(MachineId, Time)>,
    tally: Tally,
}

/// What a crowd has sent and been answered in some span, in transfers. The answers may be to earlier payments.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub offered: u64,
    /// In a block, whatever their outcome there.
    pub committed: u64,
    /// In the admission queue, or by the ledger.
    pub refused: u64,
    /// Sent again by the real client.
    pub copies: u64,
    waits: Vec<Duration>,
}

/// What all machines have used together. It is counted only on limited hardware.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub processor_time: Duration,
    /// Of the uplinks.
    pub uplink_time: Duration,
    /// Of frames that were sent, without the packets' headers.
    pub bytes_by_lane: [u64; Lane::ALL.len()],
    /// For want of room in the queue to their peer.
    pub frames_dropped: u64,
}

#[derive(Clone, Debug)]
pub struct Figures {
    pub span: Duration,
    pub usage: Usage,
    /// As the median validator has counted them.
    pub view_changes: u64,
    /// By all honest validators together.
    pub batches_fetched: u64,
    /// Their narrow quorums, for each hundred proposals.
    pub narrow_percent: u64,
    /// The most that one honest machine has sent.
    pub busiest_bytes: u64,
    /// How long each large batch took to reach a quorum of honest validators, in order.
    pub spreads: Vec<Duration>,
    /// What the mean honest validator has counted, by name.
    pub view_change_reasons: BTreeMap<String, f64>,
    pub limited_ms: BTreeMap<String, f64>,
    pub wasted_bytes: BTreeMap<String, f64>,
    validators: usize,
    tallies: Vec<Tally>,
}

impl Paying {
    /// For a payment that `began` then.
    pub fn count_refusal(&mut self, now: Time, machine: MachineId, began: Time) {
        match &mut self.failover {
            Some(failover) => failover.note_refusal(now, machine, began),
            None => self.tally.refused += self.crowd.transfers_per_payment as u64,
        }
    }

    pub fn count_answer(&mut self, now: Time, machine: MachineId, began: Time, fate: Fate) {
        if self.failover.as_mut().is_some_and(|failover| !failover.note_answer(machine, began)) {
            return;
        }
        self.count_end((fate == Fate::Included).then(|| now - began));
    }

    /// Only a payment that was committed has a `wait`.
    pub fn count_end(&mut self, wait: Option<Duration>) {
        let count = if wait.is_some() { &mut self.tally.committed } else { &mut self.tally.refused };
        *count += self.crowd.transfers_per_payment as u64;
        self.tally.waits.extend(wait);
    }

    pub fn count_sending(&mut self, is_copy: bool) {
        self.tally.copies += if is_copy { self.crowd.transfers_per_payment as u64 } else { 0 };
    }
}

impl Tally {
    /// A percentile of the time from a payment's arrival at its first validator to its commit at its last. None without any commit.
    pub fn wait(&self, percent: usize) -> Option<Duration> {
        Some(self.waits[self.waits.len().checked_sub(1)? * percent / 100])
    }
}

impl Figures {
    pub fn of(&self, crowd: CrowdId) -> &Tally {
        &self.tallies[crowd.0]
    }

    /// The transfers of all crowds.
    pub fn committed_per_second(&self) -> u64 {
        (self.committed() as f64 / self.span.as_secs_f64()) as u64
    }

    /// What the mean validator was sent on these lanes, for each committed transfer.
    pub fn bytes_per_transfer(&self, lanes: &[Lane]) -> u64 {
        let bytes: u64 = lanes.iter().map(|&lane| self.usage.bytes_by_lane[lane as usize]).sum();
        bytes / self.validators as u64 / self.committed().max(1)
    }

    /// The causes of at least one wasted byte for each committed transfer, the reasons for view changes, and all validators'
    /// time at each limit.
    pub fn causes(&self) -> String {
        let wasted =
            self.wasted_bytes.iter().map(|(cause, bytes)| (cause, bytes / self.committed().max(1) as f64));
        let wasted =
            wasted.filter(|(_, each)| *each >= 1.0).map(|(cause, each)| format!("{cause}={each:.0}"));
        let reasons = self.view_change_reasons.iter().map(|(reason, count)| format!("{reason}:{count:.1}"));
        let all = |mean: f64| mean * self.validators as f64;
        let limits = self.limited_ms.iter().map(|(limit, ms)| format!("{limit}:{:.0}ms", all(*ms)));
        Vec::from_iter(wasted.chain(reasons).chain(limits)).join(" ")
    }

    fn committed(&self) -> u64 {
        self.tallies.iter().map(|tally| tally.committed).sum()
    }
}

impl Cluster {
    pub fn add_crowd(&mut self, crowd: Crowd, transfers_per_second: u64) -> CrowdId {
        let (id, now) = (CrowdId(self.crowds.len()), self.now());
        let payment_bytes = encode(&self.payment_of(crowd.transfers_per_payment, crowd.is_tagged)).len();
        let tally = Tally::default();
        self.crowds.push(Paying {
            failover: crowd.fails_over.then(Failover::default),
            crowd,
            payment_bytes,
            transfers_per_second,
            last_turn: now,
            owed: 0,
            programs: BTreeMap::new(),
            frozen_until: now,
            unbegun: Vec::new(),
            tally,
        });
        self.agenda.at(now, Event::Crowd(id));
        id
    }

    pub fn set_rate(&mut self, crowd: CrowdId, transfers_per_second: u64) {
        self.crowds[crowd.0].transfers_per_second = transfers_per_second;
    }

    /// Ends the crowd's load, and gives up the payments that it has not sent.
    pub fn withdraw(&mut self, crowd: CrowdId) {
        self.set_rate(crowd, 0);
        self.crowds[crowd.0].programs.values_mut().for_each(Program::give_up_unsent);
    }

    /// Takes the processor from the crowd's programs for this `span`.
    pub fn freeze_crowd(&mut self, crowd: CrowdId, span: Duration) {
        self.crowds[crowd.0].frozen_until = self.now() + span;
    }

    /// Runs for `span`, and says what happened in it.
    pub fn measure(&mut self, span: Duration) -> Figures {
        let view_changes = |cluster: &Self| {
            let of = |machine| cluster.status(machine).map_or(0, |status| status.counters.view_changes);
            Vec::from_iter(cluster.everyone().into_iter().map(of))
        };
        let counters = |cluster: &Self| {
            let of = |machine| Some((machine, cluster.status(machine)?.counters));
            BTreeMap::from_iter(cluster.honest().into_iter().filter_map(of))
        };
        let (before, counted) = (view_changes(self), counters(self));
        self.usage = Usage::default();
        self.sent_bytes.clear();
        self.received_bytes.clear();
        self.spread.times.clear();
        self.crowds.iter_mut().for_each(|paying| paying.tally = Tally::default());
        self.run_for(span);
        let mut tallies = Vec::from_iter(self.crowds.iter_mut().map(|paying| mem::take(&mut paying.tally)));
        tallies.iter_mut().for_each(|tally| tally.waits.sort_unstable());
        let mut changes = view_changes(self);
        changes.iter_mut().zip(before).for_each(|(count, before)| *count = count.saturating_sub(before));
        changes.sort_unstable();
        let honest = self.sent_bytes.iter().filter(|(machine, _)| self.is_honest(**machine));
        let busiest_bytes = honest.map(|(_, bytes)| *bytes).max().unwrap_or(0);
        let mut spreads = mem::take(&mut self.spread.times);
        spreads.sort_unstable();
        let (validators, counters) = (self.setup.validators, counters(self));
        let mean = |family: fn(&Counters) -> &ByCause| {
            let mut means = BTreeMap::<String, f64>::new();
            for (machine, now) in &counters {
                for (cause, count) in family(now).iter() {
                    let before = counted.get(machine).map_or(0, |before| family(before).of(cause));
                    *means.entry(cause.into()).or_default() +=
                        count.saturating_sub(before) as f64 / counters.len() as f64;
                }
            }
            means.retain(|_, mean| *mean > 0.0);
            means
        };
        let sum = |count: fn(&Counters) -> u64| -> u64 {
            let growth = |(machine, now)| count(now).saturating_sub(counted.get(machine).map_or(0, count));
            counters.iter().map(growth).sum()
        };
        let proposals = sum(|its| its.proposals_made) * counters.len() as u64;
        Figures {
            batches_fetched: sum(|its| its.batches_fetched),
            narrow_percent: (100 * sum(|its| its.narrow_quorums) / proposals.max(1)).min(100),
            busiest_bytes,
            spreads,
            span,
            usage: self.usage,
            view_changes: changes[validators / 2],
            view_change_reasons: mean(|counters| &counters.view_change_reasons),
            limited_ms: mean(|counters| &counters.limited_ms),
            wasted_bytes: mean(|counters| &counters.wasted_bytes),
            validators,
            tallies,
        }
    }

    pub(super) fn crowd_payment(&mut self, crowd: CrowdId) -> Submission {
        let Crowd { transfers_per_payment, is_tagged, .. } = self.crowds[crowd.0].crowd;
        self.payment_of(transfers_per_payment, is_tagged)
    }

    fn payment_of(&mut self, transfers: usize, is_tagged: bool) -> Submission {
        if is_tagged { self.tagged_payment(transfers) } else { self.payment(transfers) }
    }

    fn run_programs(&mut self, id: CrowdId) {
        let (now, paying) = (self.now(), &mut self.crowds[id.0]);
        if now < paying.frozen_until {
            return;
        }
        let (mut programs, bytes) = (mem::take(&mut paying.programs), paying.payment_bytes);
        for (home, began) in mem::take(&mut paying.unbegun) {
            programs.entry(home).or_insert_with(|| Program::new(self, id, home)).pay(now, began, bytes);
        }
        programs.values_mut().for_each(|program| program.run(self));
        self.crowds[id.0].programs = programs;
    }

    pub(super) fn run_crowd(&mut self, id: CrowdId) {
        let now = self.now();
        self.agenda.at(now + self.dice.up_to(TURN_MAX), Event::Crowd(id));
        let Paying { crowd, payment_bytes, transfers_per_second, last_turn, owed, tally, .. } =
            &mut self.crowds[id.0];
        *owed += *transfers_per_second * (now.0 - mem::replace(last_turn, now).0);
        let (transfers, bytes, mut payments) =
            (crowd.transfers_per_payment as u64, *payment_bytes, Vec::new());
        while let Some(rest) = owed.checked_sub(transfers * 1_000_000) {
            (*owed, tally.offered) = (rest, tally.offered + transfers);
            payments.push((self.dice.pick(&crowd.machines), self.dice.below(crowd.streams_per_machine), now));
        }
        if crowd.runs_client {
            self.crowds[id.0].unbegun.extend(payments.into_iter().map(|(home, _, began)| (home, began)));
            return self.run_programs(id);
        }
        if let Some(mut failover) = self.crowds[id.0].failover.take() {
            let again = failover.take_due(self).into_iter().map(|(machine, since)| (machine, 0, since));
            payments.iter_mut().for_each(|(machine, ..)| *machine = failover.choose(self, *machine));
            payments.splice(..0, again);
            payments.iter().for_each(|&(machine, _, since)| failover.note_sent(machine, since));
            self.crowds[id.0].failover = Some(failover);
        }
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (machine, stream, since) in payments {
            messages.entry((machine, stream)).or_default().push(Sent::ByCrowd { crowd: id, since, bytes });
        }
        for ((machine, stream), message) in messages {
            if self.machines[machine].is_running() {
                self.admit(machine, Some((id, stream)), message);
                self.cut_batches(machine);
            } else {
                message.iter().for_each(|sent| self.refuse(machine, sent));
            }
        }
    }
}
