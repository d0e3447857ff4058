//! A part says neither where in its list it begins nor what the parts before it hold. If another sender has cut the list
//! otherwise, those may have paid its lines. So a part goes only if each earlier part on the chain is one for which this
//! client has had a receipt, or has no line in common with it. No line can then be paid more often than the list has it.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::Cause;
use switchyard_types::*;
use tokio::time::{Instant, sleep, timeout_at};

use crate::parts::{Job, Place};
use crate::{Client, Error};

const RECEIPTS_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a look at the chain has shown of the parts before one.
enum Before {
    Harmless,
    /// It takes another look.
    Unread,
    Missing(Place),
    Doubtful(String),
}

impl Client {
    /// A clone for a caller that has made sure, as by `first_uses`, that the parts before those which it gives to
    /// `submit_in_order` are of its own cut. The client neither reads nor remembers them.
    #[must_use]
    pub fn for_known_cuts(&self) -> Self {
        Self { has_known_cuts: true, ..self.clone() }
    }

    pub(crate) fn has_only_own_parts_before(&self, content: &Content) -> bool {
        let name = content.name.as_ref().filter(|_| !self.has_known_cuts);
        name.is_none_or(|name| self.job(name, 0).lock().has_only_own_before(content, name.part()))
    }

    /// Returns once a part above 0 can pay no line twice, with what is left of the timeout. A recovery may have undone
    /// the parts before, so it asks for those up to `unsure_at`, by when the part had been signed. A later one makes its id late.
    pub(crate) async fn require_no_repeat(
        &self,
        content: &Content,
        name: &Name,
        payer: AccountId,
        unsure_at: Option<Instant>,
    ) -> Result<Duration, Error> {
        let unsent =
            |cause| Error::Unavailable { detail: format!("this call has sent nothing, since {cause}") };
        let (deadline, before) = (Instant::now() + self.timeout, name.part() - 1);
        let call_before = || self.job(name, 0).lock().running_call((payer, before));
        let late = |_| unsent(format!("the parts up to {before} have not all been confirmed in time"));
        loop {
            while let Some(mut call) = call_before() {
                timeout_at(deadline, call.changed()).await.map_err(late)?.ok();
            }
            let look = async {
                let asking = unsure_at.map(|since| self.asking_since(since));
                match (self.look_before(content, name, payer).await?, asking) {
                    (Before::Harmless, Some(asking)) if !self.stands(asking).await? => Ok(Before::Unread),
                    (before, _) => Ok::<_, Error>(before),
                }
            };
            let look = timeout_at(deadline, look).await.map_err(late)?;
            let has_time = Instant::now() + RETRY_PAUSE < deadline;
            match look {
                Ok(Before::Harmless) => return Ok(deadline - Instant::now()),
                Ok(Before::Unread) => {}
                // Calls that run at once need not begin in order.
                _ if call_before().is_some() => {}
                Ok(Before::Missing(place)) if !has_time || self.job(name, 0).lock().has_failed(place) => {
                    return Err(unsent(format!("part {} is in no block. Send that one first", place.1)));
                }
                Ok(Before::Doubtful(cause)) => {
                    let detail = format!(
                        "this call has sent nothing. Another sender may have cut this list otherwise, and {cause}"
                    );
                    return Err(Error::Unknown { last: Some(Cause::Conflict), detail });
                }
                Err(error) if !has_time => {
                    return Err(unsent(format!("the parts before it cannot be read: {error}")));
                }
                Ok(Before::Missing(_)) | Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn look_before(
        &self,
        content: &Content,
        name: &Name,
        first_payer: AccountId,
    ) -> Result<Before, Error> {
        let job = self.job(name, 0);
        let unknown = job.lock().unknown_before(content, name.part());
        if unknown.is_empty() && job.lock().repeated_by(content).is_none() {
            return Ok(Before::Harmless);
        }
        let (last, may_have_gaps) =
            ((first_payer, name.part() - 1), job.lock().further.contains(&first_payer));
        let places = unknown.iter().copied().chain([(first_payer, name.part())]);
        let places: Vec<_> = places.map(|(payer, part)| (Scope::Account(payer), part)).collect();
        let mut found = self.witnessed_uses(&name.label, &name.job, &places).await?;
        let is_taken = found.uses.pop().flatten().is_some();
        let (mut readable, mut doubt, mut missing, mut has_news) = (Vec::new(), None, Vec::new(), false);
        for (&place @ (payer, part), first) in unknown.iter().zip(&found.uses) {
            let job = &mut *job.lock();
            let Some(first) = first else {
                missing.extend((place == last || payer == first_payer && !may_have_gaps).then_some(place));
                continue;
            };
            let is_of_job = first.job == job_mark(&name.job);
            if !is_of_job && part == if payer == first_payer { name.part() - 1 } else { 0 } {
                // The ledger calls this one a conflict.
                return Ok(Before::Harmless);
            } else if job.is_conflict(place) {
                if is_of_job {
                    return Ok(Before::Doubtful(format!("part {part} was a conflict")));
                }
                doubt = Some(format!("part {part} was a conflict"));
            } else if first.result.as_ref().is_some_and(|result| job.recognises(place, result.id)) {
                job.rest_on(first.height);
                has_news = true;
            } else if first.result.is_some() || found.is_old(first) {
                readable.push(place);
            } else if part > 0 || !job.further.contains(&payer) {
                // Otherwise the payer gave its part 0 with the part in which it first appeared.
                doubt = Some(from_the_start(format!(
                    "account {payer} has paid in another account's part {part}"
                )));
            }
        }
        // A gap is never filled if its payer has been a further one.
        Ok(match missing.first().copied().filter(|_| doubt.is_none() || missing.contains(&last)) {
            // The ledger only answers a part whose place is taken.
            _ if is_taken => Before::Harmless,
            Some(place) => Before::Missing(place),
            None if has_news || !readable.is_empty() => self.read_parts(name, readable, &job).await?,
            None => {
                let repeated = job.lock().repeated_by(content);
                let repeated =
                    repeated.map(|part| from_the_start(format!("part {part} has a line like one of these")));
                doubt.or(repeated).map_or(Before::Harmless, Before::Doubtful)
            }
        })
    }

    async fn read_parts(&self, name: &Name, places: Vec<Place>, job: &Mutex<Job>) -> Result<Before, Error> {
        self.job(name, places.len());
        let read = |(payer, part)| async move {
            let lookup = Lookup::Name { label: name.label.clone(), part };
            let receipt = self.receipt(Scope::Account(payer), &lookup).await?;
            let job = &mut *job.lock();
            job.rest_on(receipt.height());
            job.note_read(&receipt.entry().submission.content, part);
            Ok(())
        };
        let reads: Vec<_> = places.into_iter().map(read).collect();
        match stream::iter(reads).buffer_unordered(RECEIPTS_AT_ONCE).try_collect().await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                Ok(Before::Doubtful(from_the_start("the block of an earlier part has been pruned".into())))
            }
            read => read.map(|()| Before::Unread),
        }
    }
}

fn from_the_start(cause: String) -> String {
    cause + ". Give this client the job's parts from part 0, which pays none of them again"
}
