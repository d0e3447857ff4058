//! The ledger takes a part after any part of its job, although another sender may have cut the list otherwise. So a part
//! stays here while this client has been given the one before, and does not know that the chain holds that very one.

use std::collections::{BTreeSet, HashMap};

use parking_lot::Mutex;
use switchyard_api::Cause;
use switchyard_types::limits::{ID_LATE_MAX, SUBMISSION_TRANSFERS_MAX};
use switchyard_types::*;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Client, Error};

/// A payer, and a part of a job.
type Place = (AccountId, String, [u8; 16], u32);

/// The parts that this client has been given, and has no receipt for.
#[derive(Default)]
pub(crate) struct OpenParts(Mutex<HashMap<Place, Vec<Attempt>>>);

#[derive(Clone)]
struct Attempt {
    id: SubmissionId,
    lines: [u8; 16],
    /// It closes when the call ends.
    call: watch::Receiver<()>,
}

impl OpenParts {
    fn attempts(&self, place: &Place) -> Vec<Attempt> {
        self.0.lock().get(place).cloned().unwrap_or_default()
    }
}

/// A part's call, while it runs.
pub(crate) struct Sending<'a> {
    client: &'a Client,
    content: &'a Content,
    places: Vec<Place>,
    lines: [u8; 16],
    _call: watch::Sender<()>,
}

impl<'a> Sending<'a> {
    /// None for a submission that is a whole job, as no part follows it.
    pub fn begin(client: &'a Client, content: &'a Content) -> Option<Self> {
        let Name { label, part, job } = content.name.as_ref()?;
        let lines = Some(Name::of_job("", &content.action).job).filter(|lines| lines != job)?;
        let payers: BTreeSet<_> = content.transfers().iter().map(|transfer| transfer.from).collect();
        let places: Vec<_> = payers.into_iter().map(|payer| (payer, label.clone(), *job, *part)).collect();
        let ((_call, call), open) = (watch::channel(()), &mut *client.shared.open_parts.0.lock());
        for place in &places {
            let attempts = open.entry(place.clone()).or_default();
            attempts
                .retain(|old| (old.id, old.lines) != (content.id, lines) || old.call.has_changed().is_ok());
            attempts.push(Attempt { id: content.id, lines, call: call.clone() });
        }
        Some(Self { client, content, places, lines, _call })
    }

    pub fn end<T>(self, answer: &Result<T, Error>) {
        // `used` is said of the same contents in a pruned block.
        if answer.as_ref().is_err_and(|error| !error.is_refusal(Cause::Used)) {
            return;
        }
        self.client.note_own_part(self.content);
        let open = &mut *self.client.shared.open_parts.0.lock();
        for place in &self.places {
            let Some(attempts) = open.get_mut(place) else { continue };
            attempts.retain(|attempt| attempt.lines != self.lines);
            if attempts.is_empty() {
                open.remove(place);
            }
        }
    }
}

/// Whether `next` may be sent while `part` has no receipt. No other cut of the payer's lines can have come further than
/// one of full parts, so `next` repeats no line even if it is ordered behind another sender's part.
pub(crate) fn may_overlap(part: &Content, next: &Content) -> bool {
    let mut lines = part.transfers().iter().chain(next.transfers());
    part.transfers().len() == SUBMISSION_TRANSFERS_MAX
        && lines.all(|line| Scope::Account(line.from) == part.scope())
}

impl Client {
    pub(crate) fn is_sending_part_before(&self, payer: AccountId, name: &Name) -> bool {
        let attempts = self.shared.open_parts.attempts(&(payer, name.label.clone(), name.job, name.part - 1));
        attempts.iter().any(|attempt| attempt.call.has_changed().is_ok())
    }

    pub(crate) async fn await_part_before(&self, payer: AccountId, name: &Name) -> Result<(), Error> {
        let (open, before) = (&self.shared.open_parts, name.part - 1);
        let (place, deadline) =
            ((payer, name.label.clone(), name.job, before), Instant::now() + self.timeout);
        let calls = async {
            for mut attempt in open.attempts(&place) {
                attempt.call.changed().await.ok();
            }
        };
        // Each of those ends by its own timeout, and a long job may get on for as long as its ids live.
        timeout(ID_LATE_MAX, calls).await.ok();
        let attempts = open.attempts(&place);
        let Some(Attempt { lines, .. }) = attempts.first() else { return Ok(()) };
        let unsent = || Error::Unavailable {
            detail: format!(
                "this call has sent nothing, since part {before} has no receipt. Send that one first"
            ),
        };
        let found =
            timeout_at(deadline, self.first_uses(&name.label, &[(Scope::Account(payer), before)])).await;
        let Ok(Ok(found)) = found else { return Err(unsent()) };
        let is_own = |result: &FirstResult| {
            attempts.iter().any(|attempt| attempt.id == result.id)
                && attempts.iter().all(|attempt| attempt.lines == *lines)
        };
        match &found.uses[..] {
            // The ledger calls this one a conflict too.
            [Some(first)] if first.job != job_mark(&name.job) => Ok(()),
            [Some(first)] if first.result.as_ref().is_some_and(is_own) => {
                self.note_own_place(payer, &Name { part: before, ..name.clone() });
                Ok(())
            }
            [Some(_)] => Err(Error::Unknown {
                last: Some(Cause::Conflict),
                detail: format!(
                    "this call has sent nothing. Another sender of this list has used part {before}, and may have paid \
                     these lines. Go on only with a receipt for that part"
                ),
            }),
            _ => Err(unsent()),
        }
    }
}
