//! What the gateway's threads do around the production [`AdmissionQueue`]: they admit, cut batches, and answer.
//!
//! On unlimited hardware the admission queue is told of unlimited room, so that a scenario decides what its engines are given.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Instant;

use switchyard_dispatch::{Answer, Signs, Verdict};
use switchyard_door::{
    AdmissionQueue, Credit, Cut, PULSE_INTERVAL, Queued, ROOM_POLL_INTERVAL, StreamId, Visitor,
};
use switchyard_engine::{DropReason, Input, Room};
use switchyard_limits::Charge;
use switchyard_types::{
    After, Batch, BatchId, Commit, Fate, Height, Step, Submission, SubmissionId, Time, Verified, encode,
};

use super::programs::{Reply, verdict};
use super::{Cluster, CrowdId, Job, MachineId};
use crate::Detail;
use crate::hardware::Thread;
use crate::trace::Brief;

pub(super) const UNLIMITED: Room =
    Room { bytes: usize::MAX, window_bytes: usize::MAX, uplink_bytes: usize::MAX };

pub(super) struct Gateway {
    pub admission_queue: AdmissionQueue<Ticket>,
    pub is_draining: bool,
    /// Stands for time zero. The admission queue only compares times, so its value changes nothing.
    origin: Instant,
    streams: BTreeMap<Option<(CrowdId, usize)>, Connection>,
    /// No batch leaves before this unless it is full.
    due: Time,
    /// The last cut found no room.
    rests_until: Time,
    /// Submitted, and neither committed nor dropped yet. Copies can make a batch again, and their tickets follow the first.
    pending: BTreeMap<BatchId, Vec<Ticket>>,
    /// Those that were ordered before what they come after.
    out_of_order: Vec<Submission>,
}

/// A client's connection, with its one stream.
struct Connection {
    visitor: Visitor,
    stream: StreamId,
    /// Only a program has any, and only a program is sent messages.
    credit: Option<Credit>,
    owed: usize,
    unsent: Vec<Answer<bool>>,
    sent_at: Option<Time>,
}

impl Connection {
    fn new(admission_queue: &AdmissionQueue<Ticket>, has_credit: bool) -> Self {
        let visitor = admission_queue.new_visitor();
        let stream = if has_credit { admission_queue.new_stream_with_credit() } else { visitor.calls };
        Self {
            visitor,
            stream,
            credit: has_credit.then(Credit::default),
            owed: 0,
            unsent: Vec::new(),
            sent_at: None,
        }
    }
}

pub(super) struct Ticket {
    sent: Sent,
    _held: Option<Charge>,
}

#[derive(Clone)]
pub(super) enum Sent {
    Signed {
        id: SubmissionId,
        encoding: Vec<u8>,
    },
    /// It is signed only if it gets into a batch, so a flood costs the simulator little.
    ByCrowd {
        crowd: CrowdId,
        since: Time,
        bytes: usize,
    },
    /// The same, and all its copies share one encoding.
    ByProgram {
        stream: (CrowdId, usize),
        number: u64,
        bytes: usize,
        encoding: Rc<OnceCell<Vec<u8>>>,
    },
}

impl Sent {
    fn of(submission: &Submission) -> Self {
        Self::Signed { id: submission.content.id, encoding: encode(submission) }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Signed { encoding, .. } => encoding.len(),
            Self::ByCrowd { bytes, .. } | Self::ByProgram { bytes, .. } => *bytes,
        }
    }
}

impl Queued for Ticket {
    fn bytes(&self) -> usize {
        self.sent.bytes()
    }

    fn cost(&self) -> usize {
        match &self.sent {
            Sent::Signed { encoding, .. } => switchyard_types::Glance::cost_of(encoding),
            payments => payments.bytes(),
        }
    }
}

impl Gateway {
    pub fn new(clients_bytes: usize) -> Self {
        let (streams, pending, out_of_order) = Default::default();
        Self {
            admission_queue: AdmissionQueue::new(clients_bytes),
            is_draining: false,
            origin: Instant::now(),
            streams,
            due: Time(0),
            rests_until: Time(0),
            pending,
            out_of_order,
        }
    }

    pub fn owes_answer(&self) -> bool {
        !self.pending.is_empty() || !self.admission_queue.is_empty()
    }

    fn answer(&mut self, sent: &Sent, verdict: Verdict) {
        let &Sent::ByProgram { stream, number, .. } = sent else { return };
        let connection = self.streams.get_mut(&Some(stream)).expect("connections stay");
        connection.owed -= 1;
        connection.unsent.push(Answer { number, verdict, detail: verdict == Verdict::Receipt });
    }

    fn instant(&self, now: Time) -> Instant {
        self.origin + (now - Time(0))
    }

    fn is_due(&self, now: Time) -> bool {
        now >= self.rests_until
            && !self.admission_queue.is_empty()
            && (now >= self.due || self.admission_queue.has_full_batch())
    }
}

impl Cluster {
    /// Hands a submission to the machine's gateway, if it is running. After a quiet spell it leaves at once,
    /// in a batch of its own.
    pub fn submit(&mut self, machine: MachineId, submission: &Submission) {
        if self.machines[machine].is_running() {
            self.admit(machine, None, vec![Sent::of(submission)]);
            self.cut_batches(machine);
        }
    }

    /// Takes one message of a crowd's stream, or of the one stream that all other clients share.
    pub(super) fn admit(&mut self, machine: MachineId, stream: Option<(CrowdId, usize)>, message: Vec<Sent>) {
        let (now, is_limited) = (self.now(), self.is_limited());
        let gateway = &mut self.process(machine).gateway;
        let (mut tickets, mut refused) = (Vec::new(), Vec::new());
        let is_behind = gateway.admission_queue.room().is_none();
        let now = gateway.instant(now);
        let has_credit = matches!(message.first(), Some(Sent::ByProgram { .. }));
        let Connection { visitor, stream, credit, owed, .. } = gateway
            .streams
            .entry(stream)
            .or_insert_with(|| Connection::new(&gateway.admission_queue, has_credit));
        *owed += message.len();
        let bytes = message.iter().map(Sent::bytes).sum();
        let mut admission = gateway.admission_queue.admit(now, visitor, *stream, credit.as_mut(), bytes);
        for sent in message {
            match admission.reserve(sent.bytes()).filter(|_| !is_behind) {
                None if is_limited => refused.push(sent),
                _held => tickets.push(Ticket { sent, _held }),
            }
        }
        let unplaced = gateway.admission_queue.push(now, *stream, tickets);
        refused
            .iter()
            .chain(unplaced.iter().map(|ticket| &ticket.sent))
            .for_each(|sent| self.refuse(machine, sent));
    }

    /// The next message to a program, if one is due.
    pub(super) fn reply(&mut self, machine: MachineId, stream: (CrowdId, usize)) -> Option<Reply> {
        let (now, process) = (self.now(), self.process(machine));
        let Gateway { admission_queue, streams, is_draining, .. } = &mut process.gateway;
        let connection = streams.get_mut(&Some(stream))?;
        let (credit, is_owed) = (connection.credit.as_mut()?, connection.owed > 0);
        admission_queue.grant(&connection.visitor, connection.stream, credit, is_owed);
        let is_due = connection.sent_at.is_none_or(|last| is_owed && now - last >= PULSE_INTERVAL);
        let is_pulse = connection.unsent.is_empty();
        (is_due || !is_pulse || credit.is_worth_telling()).then(|| {
            connection.sent_at = Some(now);
            let (is_slow, is_draining) = (process.engine.is_slow(), *is_draining);
            let signs = Signs { credit: credit.tell(), is_pulse, is_receiving: false, is_slow, is_draining };
            (signs, std::mem::take(&mut connection.unsent))
        })
    }

    pub(super) fn refuse(&mut self, machine: MachineId, sent: &Sent) {
        let now = self.now();
        match *sent {
            Sent::Signed { id, .. } => self.note_refusal(id),
            Sent::ByCrowd { crowd, since, .. } => self.crowds[crowd.0].count_refusal(now, machine, since),
            Sent::ByProgram { .. } => {
                let gateway = &mut self.process(machine).gateway;
                gateway
                    .answer(sent, gateway.admission_queue.room().map_or(Verdict::Behind, |_| Verdict::Busy));
            }
        }
    }

    pub(super) fn cut_batches(&mut self, machine: MachineId) {
        let (now, is_limited) = (self.now(), self.is_limited());
        while !self.is_busy(machine, Thread::Intake) && self.process(machine).gateway.is_due(now) {
            let gateway = &self.process(machine).gateway;
            if !is_limited {
                gateway.admission_queue.set_intake(Ok(UNLIMITED));
            }
            let Cut { runs, overdue, .. } = gateway.admission_queue.cut(gateway.instant(now));
            overdue.iter().for_each(|ticket| self.refuse(machine, &ticket.sent));
            if runs.is_empty() {
                self.process(machine).gateway.rests_until = now + ROOM_POLL_INTERVAL;
                return self.schedule(machine, now + ROOM_POLL_INTERVAL, Job::AdmissionQueue);
            }
            self.make_batch(machine, runs.into_iter().flatten().collect());
        }
    }

    fn make_batch(&mut self, machine: MachineId, tickets: Vec<Ticket>) {
        let mut bytes = Vec::with_capacity(tickets.iter().map(Ticket::bytes).sum());
        for ticket in &tickets {
            match &ticket.sent {
                Sent::Signed { encoding, .. } => bytes.extend(encoding),
                Sent::ByCrowd { crowd, .. } => bytes.extend(encode(&self.crowd_payment(*crowd))),
                Sent::ByProgram { stream: (crowd, _), encoding, .. } => {
                    bytes.extend(encoding.get_or_init(|| encode(&self.crowd_payment(*crowd))))
                }
            }
        }
        let batch = Batch::new(bytes.into()).expect("they fit a batch");
        let (now, process) = (self.now(), self.process(machine));
        let due = now + process.engine.batch_interval();
        process.gateway.due = due;
        process.gateway.pending.entry(batch.id()).or_default().extend(tickets);
        let checked = self.checks.verdict(&self.network_id, batch.clone()).expect("the signatures are good");
        match self.is_limited() {
            true => self.work_on(machine, Thread::Intake, &[batch], Job::Submit(checked)),
            false => self.hand_over(machine, checked),
        }
        self.schedule(machine, due, Job::AdmissionQueue);
    }

    pub(super) fn hand_over(&mut self, machine: MachineId, batch: Verified<Batch>) {
        self.log(Detail::Events, format_args!("{machine} is given batch {}", Brief(&batch.id().digest)));
        self.process(machine).gateway.admission_queue.use_room(batch.cost());
        if self.is_limited() {
            self.spread.begin(self.now(), batch.id());
        }
        self.give(machine, Input::Submit(batch));
    }

    pub(super) fn dropped(&mut self, machine: MachineId, batch: BatchId, reason: DropReason, sent: bool) {
        self.log(Detail::Events, format_args!("{machine} drops batch {}: {reason:?}", Brief(&batch.digest)));
        let tickets = self.process(machine).gateway.pending.remove(&batch).unwrap_or_default();
        for ticket in tickets {
            match sent {
                true => self.process(machine).gateway.answer(&ticket.sent, Verdict::Behind),
                false => self.refuse(machine, &ticket.sent),
            }
        }
    }

    /// Ends the machine's own batches in `commit`.
    pub(super) fn end_own_batches(&mut self, machine: MachineId, commit: &Commit) {
        let now = self.now();
        for Step { batches, execution, .. } in &commit.steps {
            for (batch, start) in batches[..execution.batches_used as usize].iter().zip(&execution.starts) {
                let gateway = &mut self.process(machine).gateway;
                let Some(tickets) = gateway.pending.remove(&batch.id()) else { continue };
                let fates = &execution.fates[start.fates as usize..][..batch.glances().count()];
                if fates.contains(&Fate::OutOfOrder) {
                    let early = batch.submissions().zip(fates).filter(|(_, fate)| **fate == Fate::OutOfOrder);
                    gateway.out_of_order.extend(early.map(|((submission, _), _)| submission));
                }
                for (ticket, &fate) in tickets.iter().zip(fates.iter().cycle()) {
                    self.process(machine).gateway.answer(&ticket.sent, verdict(fate));
                    if let Sent::ByCrowd { crowd, since, .. } = ticket.sent {
                        self.crowds[crowd.0].count_answer(now, machine, since, fate);
                    }
                }
            }
        }
        if let Some(newest) = commit.headers().next_back() {
            self.batch_again(machine, newest.height);
        }
    }

    /// What was out of order goes back to the admission queue once the submission that it comes after has been committed, or has
    /// gone back itself.
    fn batch_again(&mut self, machine: MachineId, height: Height) {
        let process = self.machines[machine].process.as_mut().expect("only a running machine commits");
        let (waiting, books) = (&mut process.gateway.out_of_order, &self.witness.books);
        let is_committed =
            |after: After| books.height_of_id(after.scope, after.id).is_some_and(|its| its <= height);
        let mut ready: VecDeque<_> =
            waiting.extract_if(.., |its| its.content.terms.after.is_some_and(is_committed)).collect();
        let mut message = Vec::new();
        while let Some(submission) = ready.pop_front() {
            let after = Some(After { scope: submission.content.scope(), id: submission.content.id });
            ready.extend(waiting.extract_if(.., |its| its.content.terms.after == after));
            message.push(Sent::of(&submission));
        }
        if !message.is_empty() {
            self.admit(machine, None, message);
            self.schedule(machine, self.now(), Job::AdmissionQueue);
        }
    }
}
