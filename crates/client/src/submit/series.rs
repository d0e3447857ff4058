//! Submissions that must be included in their order.

use std::collections::VecDeque;
use std::sync::Arc;

use switchyard_types::{After, Content, Cut, Submission, ValidatorId};

use super::confirm::{Outgoing, Round};
use super::{encoded, require_fresh};
use crate::streams::Ticket;
use crate::{Client, Confirmation, Error};

/// How much of a series travels ahead of its first unconfirmed part.
const SERIES_BYTES_AHEAD: usize = 2 << 20;

/// Whether `next` has signed that no block may include it before `first`: by its id, or by a later offset in the same job.
fn follows(first: &Content, next: &Content) -> bool {
    let offset = |content: &Content| {
        let name = content.name.as_ref()?;
        let Cut::Offsets(offsets) = &name.cut else { return None };
        Some(((content.scope(), name.label.clone(), name.job), offsets.first()?.first))
    };
    next.terms.after == Some(After { scope: first.scope(), id: first.id })
        || offset(first).zip(offset(next)).is_some_and(|(first, next)| first.0 == next.0 && first.1 < next.1)
}

impl Client {
    /// Has `parts` included in this order, and passes on their receipts. It stops at the first part that fails.
    ///
    /// Parts that have signed their order go many at a time. Those are the ones from [`Self::sign_in_order`], and
    /// consecutive [cuts](crate::Job::cut) of one payer. Any other is sent only once the part before it has its receipt.
    /// [`Error::UsedBeforeUpgrade`] alone comes at the end, after every receipt.
    pub async fn submit_in_order(
        &self,
        parts: &[Submission],
        prefer: Option<ValidatorId>,
        confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        for part in parts {
            self.require_own_name(&part.content).await?;
        }
        self.send_in_order(parts, prefer, confirmed).await
    }

    /// As [`Self::submit_in_order`], under any name.
    pub(crate) async fn send_in_order(
        &self,
        parts: &[Submission],
        prefer: Option<ValidatorId>,
        mut confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        let outgoing = |part: &Submission| {
            encoded(part).map(|bytes| Outgoing::new(&part.content, bytes, self.start(&part.content)))
        };
        let parts: Vec<_> = parts.iter().map(outgoing).collect::<Result<_, _>>()?;
        let Some(first) = parts.first() else { return Ok(()) };
        let mut plan = self.plan_for(self.first_choice(&first.content, prefer)?);
        let (client, mut pipeline, mut verdict) = (&self.for_bulk(), Pipeline::default(), Ok(()));
        for (place, part) in parts.iter().enumerate() {
            let mut is_first_attempt = true;
            let send = |validator| {
                if std::mem::take(&mut is_first_attempt) {
                    return pipeline.advance(client, validator, &parts[place..]);
                }
                // Parts that went ahead of a failed one are refused as out of order.
                pipeline = Pipeline::default();
                client.send_once(validator, &part.bytes)
            };
            // A copy may have gone ahead.
            let confirmation =
                client.confirm(part, plan, Round { has_left: place > 0, answer: None }, send).await?;
            plan.prefer = Some(confirmation.validator);
            verdict = verdict.and_then(|()| require_fresh(&part.content, &confirmation));
            confirmed(confirmation);
        }
        verdict
    }
}

/// The parts that have gone ahead to one validator, starting with the next to be confirmed.
#[derive(Default)]
struct Pipeline {
    validator: Option<ValidatorId>,
    tickets: VecDeque<Ticket>,
}

impl Pipeline {
    /// Has the front of `parts` on its way to `validator`, and returns the ticket of the first.
    fn advance(&mut self, client: &Client, validator: ValidatorId, parts: &[Arc<Outgoing>]) -> Ticket {
        if self.validator.replace(validator) != Some(validator) {
            self.tickets.clear();
        }
        let (mut bytes, mut before) = (0, None);
        let window = parts.iter().take_while(|&part| {
            bytes += part.bytes.len();
            bytes <= SERIES_BYTES_AHEAD
                && before.replace(&part.content).is_none_or(|before| follows(before, &part.content))
        });
        let unsent = window.skip(self.tickets.len());
        self.tickets.extend(unsent.map(|part| client.send_once(validator, &part.bytes)));
        self.tickets.pop_front().expect("the window holds the largest submission")
    }
}
