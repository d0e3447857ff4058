//! The two calls that submit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use switchyard_api::*;
use switchyard_door::{Admission, Credit, StreamId, Visitor};
use switchyard_server::panics::uncontained;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{EpochNumber, Height};
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::time::{Instant, sleep_until};
use tonic::{Request, Status, Streaming};

use super::joint::Joiner;
use super::lender::Lender;
use super::ticket::{Reply, Ticket};
use super::{BEHIND, BUSY};
use crate::access::{Outcome, Visit};
use crate::context::Context;
use crate::limits::*;
use crate::outlet::{Outlet, Replies};
use crate::private::Screen;
use crate::restricted::{RESTRICTED, is_restricted, may_submit};
use crate::room::Caller;
use crate::stored::NO_ROOM_FOR_RECEIPT;

pub async fn one(
    context: &Context,
    caller: &Caller,
    request: SubmitRequest,
) -> Result<ReceiptReply, Refusal> {
    let (replies, mut received) = mpsc::unbounded_channel();
    // `Witness` comes here too, and is otherwise a read.
    uncontained(|| Entrance::new(context, caller, None, replies).admit(vec![request.submission], None));
    let stopping = || context.refusal(Cause::OutcomeUnknown, "this validator is stopping");
    let reply = received.recv().await.ok_or_else(stopping)?;
    let receipt = reply.result?.receipt(&context.view, caller, EpochNumber(request.known_epoch)).await;
    receipt.ok_or_else(|| context.refusal(Cause::OutcomeUnknown, NO_ROOM_FOR_RECEIPT))
}

pub fn stream(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    request: Request<Streaming<Submissions>>,
) -> Result<Replies<Answers>, Refusal> {
    let place = context.submit_streams.take(&caller);
    let place = place.ok_or_else(|| context.refusal(Cause::Busy, "too many streams are open"))?;
    Ok(Outlet::spawn(caller, place, |outlet| serve(context.clone(), request, outlet)))
}

/// Reads nothing while answers wait to be sent, so a client that does not read cannot add to them.
async fn serve(
    context: Arc<Context>,
    request: Request<Streaming<Submissions>>,
    outlet: Outlet<Answers>,
) -> Result<(), Status> {
    let shortener = request.metadata().contains_key(SHORT_INCLUSIONS_HEADER).then(Shortener::default);
    let joiner = request.metadata().contains_key(JOINT_ANSWERS_HEADER).then(Joiner::default);
    let visit = request.extensions().get::<Visit>().expect("only a client opens a stream").clone();
    let is_restricted = is_restricted(&request);
    let mut screen = Screen::of(&context, &request).await?;
    let has_credit = request.metadata().contains_key(CREDIT_HEADER);
    // Pulses carry the grants while no answer does.
    let has_pulses = has_credit || request.metadata().contains_key(PULSES_HEADER);
    let mut requests = request.into_inner();
    let stream = if has_credit {
        context.admission_queue.new_stream_with_credit()
    } else {
        context.admission_queue.new_stream()
    };
    let (replies, mut received) = mpsc::unbounded_channel();
    let entrance = Entrance::new(&context, &outlet.caller, Some(stream), replies);
    let lender = has_credit.then(|| Lender::new(&context, entrance.visitor, stream));
    let mut entrance = Some(Entrance { is_restricted, ..entrance });
    let mut writer = Writer::new(&context, &outlet, visit, shortener, lender);
    writer.joiner = joiner;
    if has_pulses {
        writer.pulse().await?;
    }
    let mark = || (Instant::now(), outlet.caller.read_bytes.load(Relaxed));
    let (mut idle_since, mut read_before) = mark();
    let mut draining = context.is_draining.subscribe();
    loop {
        tokio::select! {
            biased;
            reply = received.recv() => {
                let Some(reply) = reply else { return Ok(()) };
                writer.joiner.iter_mut().for_each(|joiner| joiner.forget_old(Instant::now()));
                writer.write(reply).await?;
                while let Ok(reply) = received.try_recv() {
                    writer.write(reply).await?;
                }
                writer.flush().await?;
            }
            () = sleep_until(writer.sent_at + PULSE_INTERVAL), if has_pulses && writer.owed > 0 => {
                writer.pulse().await?;
                continue;
            }
            Ok(()) = draining.changed() => writer.send(Answers::default()).await?,
            request = requests.message(), if entrance.is_some() => match (request?, &mut entrance) {
                (Some(request), _) if request.submissions.len() > MESSAGE_SUBMISSIONS_MAX => {
                    let detail = format!("a message holds up to {MESSAGE_SUBMISSIONS_MAX} submissions");
                    return Err(context.refusal(Cause::TooLarge, detail).into());
                }
                (Some(request), Some(entrance)) => {
                    writer.expect(request.submissions.len());
                    if let Some(screen) = &mut screen {
                        entrance.barred = screen.judge(&request.submissions).await.into();
                    }
                    entrance.admit(request.submissions, writer.lender.as_mut().map(|its| &mut its.credit));
                    if writer.lender.as_mut().is_some_and(Lender::has_news) {
                        writer.pulse().await?;
                    }
                }
                _ => entrance = None,
            },
            () = sleep_until(idle_since + ARRIVING_INTERVAL) => {
                if outlet.caller.read_bytes.load(Relaxed) - read_before >= ARRIVING_BYTES_MIN {
                    writer.send(Answers::default()).await?;
                }
            }
        }
        (idle_since, read_before) = mark();
    }
}

/// Numbers one stream's submissions, and refuses those that need no checking to be refused.
struct Entrance<'a> {
    context: &'a Context,
    caller: &'a Caller,
    visitor: &'a Visitor,
    stream: StreamId,
    next_number: u64,
    is_restricted: bool,
    /// What an institution's [`Screen`] says of the next submissions.
    barred: VecDeque<Option<Refusal>>,
    replies: UnboundedSender<Reply>,
}

impl<'a> Entrance<'a> {
    fn new(
        context: &'a Context,
        caller: &'a Caller,
        stream: Option<StreamId>,
        replies: UnboundedSender<Reply>,
    ) -> Self {
        let visitor = caller.visitor.get_or_init(|| context.admission_queue.new_visitor());
        Self {
            context,
            caller,
            visitor,
            stream: stream.unwrap_or(visitor.calls),
            next_number: 0,
            is_restricted: false,
            barred: VecDeque::new(),
            replies,
        }
    }

    fn admit(&mut self, submissions: Vec<Bytes>, credit: Option<&mut Credit>) {
        let (admission_queue, now) = (&self.context.admission_queue, std::time::Instant::now());
        let bytes = submissions.iter().map(Bytes::len).sum();
        let mut admission = Some(admission_queue.admit(now, self.visitor, self.stream, credit, bytes))
            .filter(|_| admission_queue.room().is_some());
        let mut tickets = Vec::with_capacity(submissions.len());
        for submission in submissions {
            let number = self.next_number;
            self.next_number += 1;
            match self
                .barred
                .pop_front()
                .flatten()
                .map_or_else(|| self.ticket(number, submission, admission.as_mut()), Err)
            {
                Ok(ticket) => tickets.push(ticket),
                Err(refusal) => {
                    let _held = self.caller.charge(REFUSAL_BYTES);
                    self.replies.send(Reply { number, result: Err(refusal), echoed_bytes: None, _held }).ok();
                }
            }
        }
        for ticket in admission_queue.push(now, self.stream, tickets) {
            ticket.refuse(self.context.refusal(Cause::Busy, BUSY));
        }
    }

    /// There is no `admission` while the validator is behind.
    fn ticket(
        &self,
        number: u64,
        submission: Bytes,
        admission: Option<&mut Admission>,
    ) -> Result<Ticket, Refusal> {
        let (context, bytes) = (self.context, submission.len());
        if bytes > BATCH_BYTES_MAX {
            let detail = format!("a submission holds up to {BATCH_BYTES_MAX} bytes, not {bytes}");
            return Err(context.refusal(Cause::TooLarge, detail));
        }
        if bytes < SUBMISSION_BYTES_MIN {
            return Err(
                context.refusal(Cause::Malformed, format!("{bytes} bytes are too few for a submission"))
            );
        }
        if self.is_restricted && !may_submit(&submission) {
            return Err(context.refusal(Cause::Paused, RESTRICTED));
        }
        let admission = admission.ok_or_else(|| context.refusal(Cause::Behind, BEHIND))?;
        let held = admission.reserve(bytes).ok_or_else(|| context.refusal(Cause::Busy, BUSY))?;
        // A slice of the request would keep all of it alive, whatever else it holds.
        let submission = Bytes::copy_from_slice(&submission);
        Ok(Ticket {
            stream: self.stream,
            number,
            cost: switchyard_types::Glance::cost_of(&submission),
            submission,
            held,
            finalities: self.caller.finalities.clone(),
            replies: self.replies.clone(),
            was_ordered: false,
            waiting_since: None,
            has_needs_met: false,
        })
    }
}

/// Packs answers into messages.
struct Writer<'a> {
    context: &'a Context,
    outlet: &'a Outlet<Answers>,
    visit: Visit,
    /// The last height of each finality that the client still keeps, oldest first.
    carried: VecDeque<Height>,
    message: Answers,
    /// For that message, if the client has asked for short inclusions.
    shortener: Option<Shortener>,
    /// The same, for joint answers.
    joiner: Option<Joiner>,
    /// If the client has asked for credit.
    lender: Option<Lender<'a>>,
    bytes: usize,
    /// How many submissions have no answer yet.
    owed: usize,
    sent_at: Instant,
}

impl<'a> Writer<'a> {
    fn new(
        context: &'a Context,
        outlet: &'a Outlet<Answers>,
        visit: Visit,
        shortener: Option<Shortener>,
        lender: Option<Lender<'a>>,
    ) -> Self {
        let (carried, message) = Default::default();
        Self {
            context,
            outlet,
            visit,
            carried,
            message,
            shortener,
            joiner: None,
            lender,
            bytes: 0,
            owed: 0,
            sent_at: Instant::now(),
        }
    }

    fn expect(&mut self, submissions: usize) {
        self.owed += submissions;
        self.joiner.iter_mut().for_each(|joiner| joiner.note_arrivals(Instant::now(), submissions));
    }

    async fn write(&mut self, reply: Reply) -> Result<(), Status> {
        let result = match reply.result {
            Ok(proof) => {
                if !self.carried.iter().rev().any(|&last| last == proof.finality.last) {
                    // A new finality may push out one that an earlier answer needs.
                    self.flush().await?;
                    if self.carried.len() == STREAM_FINALITIES_KEPT {
                        self.carried.pop_front();
                    }
                    self.carried.push_back(proof.finality.last);
                    self.message.finalities.push(proof.finality.bytes.clone());
                }
                if let Some((joiner, sent_bytes)) = self.joiner.as_mut().zip(reply.echoed_bytes)
                    && let Some(bytes) = joiner.push(reply.number, &proof.inclusion, sent_bytes)
                {
                    self.bytes += bytes;
                    return self.note_answer().await;
                }
                self.bytes += proof.inclusion.len();
                match self.shortener.as_mut().zip(reply.echoed_bytes) {
                    Some((shortener, bytes)) => {
                        answer::Result::ShortInclusion(shortener.shorten(&proof.inclusion, bytes))
                    }
                    None => answer::Result::Inclusion(proof.inclusion),
                }
            }
            Err(refusal) => {
                self.bytes += size_of::<Answer>() + refusal.detail.len();
                answer::Result::Refusal(refusal)
            }
        };
        self.message.answers.push(Answer { number: reply.number, result: Some(result) });
        self.note_answer().await
    }

    async fn note_answer(&mut self) -> Result<(), Status> {
        self.owed -= 1;
        if self.bytes >= ANSWERS_BYTES_TARGET { self.flush().await } else { Ok(()) }
    }

    fn joined(&self) -> usize {
        self.joiner.as_ref().map_or(0, Joiner::count)
    }

    async fn flush(&mut self) -> Result<(), Status> {
        if self.joined() > 0 {
            self.visit.note("submission", Outcome::Answered, self.joined() as u64);
            self.message.joint_answers = self.joiner.as_mut().map(Joiner::take).unwrap_or_default();
        } else if self.message.answers.is_empty() {
            return Ok(());
        }
        self.bytes = 0;
        self.shortener = self.shortener.as_ref().map(|_| Shortener::default());
        let message = std::mem::take(&mut self.message);
        let outcome = |answer: &Answer| match &answer.result {
            Some(answer::Result::Refusal(refusal)) => Outcome::Refused(refusal.cause()),
            _ => Outcome::Answered,
        };
        for run in message.answers.chunk_by(|one, next| outcome(one) == outcome(next)) {
            self.visit.note("submission", outcome(&run[0]), run.len() as u64);
        }
        self.send(message).await
    }

    async fn pulse(&mut self) -> Result<(), Status> {
        self.send(Answers { pulse: true, ..Answers::default() }).await
    }

    async fn send(&mut self, message: Answers) -> Result<(), Status> {
        let mut message = Answers { draining: *self.context.is_draining.borrow(), ..message };
        if let Some(lender) = &mut self.lender {
            lender.stamp(&mut message, self.owed > 0);
        }
        self.outlet.send(vec![Answers { slow: self.context.is_slow.load(Relaxed), ..message }]).await?;
        self.sent_at = Instant::now();
        Ok(())
    }
}

impl Drop for Writer<'_> {
    /// A block may yet include what the stream has not answered, so the access log must count that too.
    fn drop(&mut self) {
        let unanswered = self.owed + self.message.answers.len() + self.joined();
        if unanswered > 0 {
            self.visit.note("submission", Outcome::Cancelled, unanswered as u64);
        }
    }
}
