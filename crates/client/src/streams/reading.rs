//! Reads a validator's answers off a stream of submissions, and checks their proofs, a message at a time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use switchyard_api::{
    AWAITS_CLOCKS, Answers, CREDIT_HEADER, Cause, JOINT_ANSWERS_HEADER, JointAnswer, Lengthener,
    PULSES_HEADER, SHORT_INCLUSIONS_HEADER, STREAM_FINALITIES_KEPT, Submissions, answer,
};
use switchyard_dispatch::{Signs, Verdict};
use switchyard_types::{PathMemo, Submission, ValidatorId};
use tokio::time::Instant;
use tonic::Request;

use super::{Answer, Streams, Use, joint};
use crate::Confirmation;
use crate::chain::Sealed;
use crate::setback::{Setback, decode};

/// An honest validator's pulses lie five times further apart.
const IDLE_MESSAGE_GAP_MIN: Duration = Duration::from_millis(5);
/// The pulses of a long pause may arrive together.
const IDLE_BURST_MAX: Duration = Duration::from_secs(10);

/// What a stream's answers are checked against.
struct Checker {
    validator: ValidatorId,
    /// The headers of each finality that the stream has carried.
    newest_first: VecDeque<Vec<Arc<Sealed>>>,
    paths: PathMemo,
}

impl Streams {
    /// Runs until the stream breaks, floods or brings a false proof.
    pub(super) async fn read(
        self: &Arc<Self>,
        validator: ValidatorId,
        requests: impl Stream<Item = Submissions> + Send + 'static,
    ) -> Result<Infallible, Setback> {
        let mut request = Request::new(requests);
        let for_payments = [CREDIT_HEADER, PULSES_HEADER, JOINT_ANSWERS_HEADER];
        let for_payments = for_payments.into_iter().filter(|_| self.used_for != Use::Files);
        for header in for_payments.chain([SHORT_INCLUSIONS_HEADER]) {
            request.metadata_mut().insert(header, 1.into());
        }
        let api = self.channels.api(validator);
        let mut replies = api.clone().submit_stream(request).await?.into_inner();
        let mut checker = Checker { validator, newest_first: VecDeque::new(), paths: PathMemo::default() };
        let (mut answered, mut granted, mut idle_until) = (0, 0, Instant::now());
        while let Some(reply) = replies.message().await? {
            let count =
                reply.answers.len() as u64 + reply.joint_answers.iter().map(joint::count).sum::<u64>();
            answered += count;
            let carried = self.state.lock().dispatcher.carried(validator);
            if answered > carried || reply.finalities.len() as u64 > count {
                return Err(Setback::lie("it answers what was not sent"));
            }
            // An honest validator grants credit at most once for each submission that it takes in.
            let is_grant = reply.credit > 0 && granted < carried;
            granted += u64::from(is_grant && count == 0);
            if count == 0 && !is_grant && self.used_for == Use::Payments {
                idle_until = idle_until.max(Instant::now()) + IDLE_MESSAGE_GAP_MIN;
                if idle_until > Instant::now() + IDLE_BURST_MAX {
                    return Err(Setback::lie("it floods its stream"));
                }
            }
            for finality in &reply.finalities {
                let proved = self.channels.chain.prove_for_receipts(decode(finality)?, &api).await?;
                checker.newest_first.push_front(proved);
                checker.newest_first.truncate(STREAM_FINALITIES_KEPT);
            }
            let Answers { answers, joint_answers, credit, pulse, slow, draining, .. } = reply;
            let is_receiving = count == 0 && !pulse && !draining;
            let signs = Signs { credit, is_pulse: pulse, is_receiving, is_slow: slow, is_draining: draining };
            let sent = self.awaited(validator, answers.iter().map(|answer| answer.number));
            let mut answers = checker.check_all(answers, sent)?;
            for answer in &joint_answers {
                checker.check_joint(
                    answer,
                    self.awaited(validator, joint::numbers(answer)?),
                    &mut answers,
                )?;
            }
            let is_left = self.step(|state, now| {
                state.dispatcher.on_message(now, validator, signs, answers);
                draining || slow && !state.dispatcher.is_sound(validator)
            });
            if is_left {
                self.healths.iter().for_each(|health| health.suspect(validator));
            }
        }
        Err(Setback::unreachable("it ended the stream"))
    }

    /// The submission with each of these `numbers`, if its answer is still of use.
    fn awaited(&self, validator: ValidatorId, numbers: impl Iterator<Item = u64>) -> Vec<Option<Bytes>> {
        let dispatcher = &self.state.lock().dispatcher;
        numbers.map(|number| dispatcher.awaited(validator, number).cloned()).collect()
    }
}

impl Checker {
    fn check_all(
        &mut self,
        answers: Vec<switchyard_api::Answer>,
        sent: Vec<Option<Bytes>>,
    ) -> Result<Vec<switchyard_dispatch::Answer<Answer>>, Setback> {
        let (mut short, mut whole) = (Lengthener::default(), Vec::new());
        let mut checked = Vec::with_capacity(answers.len());
        for (switchyard_api::Answer { number, result }, sent) in answers.into_iter().zip(sent) {
            if let Some(answer::Result::ShortInclusion(bytes)) = &result {
                short.take(bytes).ok_or_else(|| Setback::lie("its short inclusion is malformed"))?;
            }
            let Some(sent) = sent else { continue };
            let detail = match result {
                Some(answer::Result::Inclusion(inclusion)) => self.check_for(&sent, &inclusion),
                // It begins with the very bytes that were sent, and those are a whole submission.
                Some(answer::Result::ShortInclusion(_)) => {
                    short.write_inclusion(&sent, &mut whole);
                    self.check(&whole)
                }
                Some(answer::Result::Refusal(refusal)) => Err(refusal.into()),
                None => Err(Setback::lie("it is empty")),
            };
            checked.push(switchyard_dispatch::Answer { number, verdict: verdict_on(&detail)?, detail });
        }
        Ok(checked)
    }

    fn check_joint(
        &self,
        answer: &JointAnswer,
        sent: Vec<Option<Bytes>>,
        checked: &mut Vec<switchyard_dispatch::Answer<Answer>>,
    ) -> Result<(), Setback> {
        let details = joint::check(self.validator, answer, sent, self.newest_first.iter().flatten())?;
        checked.reserve(details.len());
        for (number, detail) in joint::numbers(answer)?.zip(details) {
            checked.push(switchyard_dispatch::Answer { number, verdict: verdict_on(&detail)?, detail });
        }
        Ok(())
    }

    fn check(&mut self, inclusion: &[u8]) -> Answer {
        let proved = self.newest_first.iter().flatten();
        Confirmation::check_with(&mut self.paths, self.validator, decode(inclusion)?, proved)
    }

    fn check_for(&mut self, sent: &[u8], inclusion: &[u8]) -> Answer {
        self.check(inclusion)?.if_for(&decode::<Submission>(sent)?.content)
    }
}

/// Fails for a lie, after which nothing on the stream is worth waiting for.
fn verdict_on(answer: &Answer) -> Result<Verdict, Setback> {
    Ok(match answer {
        Ok(receipt) if receipt.sealed.is_before_checkpoint => Verdict::Disputed,
        Ok(_) => Verdict::Receipt,
        Err(lie @ Setback::Lie { .. }) => return Err(lie.clone()),
        Err(Setback::Refused { cause: Cause::Busy, detail }) if detail == AWAITS_CLOCKS => Verdict::Later,
        Err(setback) => match setback.cause() {
            Some(Cause::Busy) => Verdict::Busy,
            Some(
                Cause::Full
                | Cause::Early
                | Cause::OutOfOrder
                | Cause::HistoryUnknown
                | Cause::OutcomeUnknown,
            ) => Verdict::Later,
            None | Some(Cause::ReadOnly | Cause::NewerFormat | Cause::Pruned) => Verdict::Disputed,
            Some(_) => Verdict::Behind,
        },
    })
}
