//! Sees the lines of one actor through, or those of several that share submissions.

use std::sync::Arc;

use futures_util::future::OptionFuture;
use switchyard_api::Cause;
use switchyard_types::{Generation, Height, NameState, Terms, job_mark, limits};
use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant, sleep};

use super::call::Signed;
use super::rest::name_of_rest;
use super::{Job, LineResult, Verdict, actor_at};
use crate::keys::{describe, no_key};
use crate::names::history_unknown;
use crate::{Client, Confirmation, Error, Keys};

const IMPORT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A slow signer's cuts are sent after this long, so that the first has most of its life ahead.
const SIGNING_MAX: Duration = Duration::from_secs(limits::ID_LATE_MAX.as_secs() / 12);

/// How far one actor has come.
#[derive(Clone, Default)]
pub(super) struct Progress {
    /// Those of its first lines, none of which is open.
    pub verdicts: Vec<Verdict>,
    pub bar: Option<Bar>,
    /// How many lines its closed name holds, if the [rest](super::rest) can be sent.
    pub old_lines: Option<usize>,
    /// As in [`super::Results`].
    pub had_lapsed: bool,
}

/// Why no further line of an actor can be included under the name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Bar {
    /// Another job has had the name since this block.
    OtherJob(Height),
    /// An earlier version began this job in this block. Unless `is_read`, it may have paid more lines than are known.
    Closed { since: Height, is_read: bool },
}

/// Actors whose lines go in one series of submissions.
pub(super) struct Lane {
    /// By the actors' numbers, in ascending order.
    pub actors: Vec<(usize, Progress)>,
    signed: Signed,
    /// Lanes that run together sign by turns, since an id would age in a device's queue.
    pub turns: Option<Arc<Semaphore>>,
    /// Something that it has sent may still be included.
    pub is_in_doubt: bool,
}

impl Job {
    /// The name `label` at each of `actors`. It waits for the import of old names, which mostly follows an upgrade at once.
    pub(super) async fn states(
        &self,
        client: &Client,
        label: &str,
        actors: &[usize],
    ) -> Result<Vec<NameState>, Error> {
        let scopes: Vec<_> = actors.iter().map(|actor| self.list.actors[*actor].scope).collect();
        let deadline = Instant::now() + client.timeout;
        loop {
            match client.name_states(label, Some(&self.digest), &scopes).await? {
                states if !states.contains(&NameState::HistoryUnknown) => return Ok(states),
                _ if Instant::now() + IMPORT_POLL_INTERVAL < deadline => sleep(IMPORT_POLL_INTERVAL).await,
                _ => return Err(history_unknown()),
            }
        }
    }

    pub(super) async fn read_own_name(
        &self,
        client: &Client,
        actors: &[usize],
    ) -> Result<Vec<Progress>, Error> {
        let states = self.states(client, &self.label, actors).await?;
        if let Some(whole) = self.read_as_one_old_submission(client, actors, &states).await? {
            return Ok(whole);
        }
        let (mark, mut all) = (job_mark(&self.digest), Vec::with_capacity(actors.len()));
        for (&actor, state) in actors.iter().zip(states) {
            all.push(match state {
                NameState::Closed(name) if name.job == mark => self.read_closed(client, actor, &name).await?,
                state => self.progress_in(&state, self.list.actors[actor].places.len()),
            });
        }
        // One validator can prove the parts that it shows, but not that there are no more.
        if all.iter().any(Progress::has_unread_parts)
            && client.only.is_none()
            && let Some(everyone) = Box::pin(self.read_shared_parts(client)).await?
        {
            return Ok(actors.iter().map(|actor| everyone[*actor].clone()).collect());
        }
        Ok(all)
    }

    /// For an actor that is to have so many `lines` under a name in this `state`.
    pub(super) fn progress_in(&self, state: &NameState, lines: usize) -> Progress {
        match state {
            NameState::Job(job) if job.job == job_mark(&self.digest) && job.total as usize == lines => {
                Progress {
                    verdicts: LineResult::of_job(job).map(Verdict::Final).collect(),
                    ..Progress::default()
                }
            }
            NameState::Job(job) => Progress::taken(job.cuts.first().map(|first| first.height)),
            NameState::Closed(name) => Progress::taken(name.parts.first().map(|part| part.first.height)),
            NameState::Unused | NameState::HistoryUnknown => Progress::default(),
        }
    }

    /// The places of the lines that `actor` has left.
    pub(super) fn left(&self, actor: usize, progress: &Progress) -> &[usize] {
        self.list.actors[actor].places.get(progress.verdicts.len()..).unwrap_or_default()
    }

    /// Fails unless one of `keys` signs for all these `actors`.
    pub(super) fn require_one_key(&self, keys: &dyn Keys, actors: &[usize]) -> Result<(), Error> {
        let scopes = || actors.iter().map(|actor| self.list.actors[*actor].scope);
        if let Some(actor) = scopes().find(|actor| !keys.has_key_of(*actor)) {
            return Err(no_key(actor));
        }
        let Some((one, other)) =
            scopes().zip(scopes().skip(1)).find(|(a, b)| keys.key_of(*a) != keys.key_of(*b))
        else {
            return Ok(());
        };
        let (one, other) = (describe(one), describe(other));
        let detail = format!(
            "lines that go in one submission need one key, but {one} and {other} have different ones"
        );
        Err(Error::Signing { detail })
    }
}

impl Progress {
    pub fn has_unread_parts(&self) -> bool {
        matches!(self.bar, Some(Bar::Closed { is_read: false, .. }))
    }

    fn taken(since: Option<Height>) -> Self {
        Self { bar: Some(Bar::OtherJob(since.unwrap_or_default())), ..Self::default() }
    }
}

impl Lane {
    pub fn new(mut actors: Vec<(usize, Progress)>, signed: &Signed) -> Self {
        actors.sort_by_key(|(actor, _)| *actor);
        Self { actors, signed: signed.clone(), turns: None, is_in_doubt: false }
    }

    /// The lines that it can still send, in the job's order. A bar on one actor stops all, since they may share groups.
    pub fn open(&self, job: &Job) -> Vec<usize> {
        if self.actors.iter().any(|(_, progress)| progress.bar.is_some()) && self.old_lines().is_none() {
            return Vec::new();
        }
        let mut places: Vec<_> =
            self.actors.iter().flat_map(|(actor, progress)| job.left(*actor, progress)).copied().collect();
        places.sort();
        places
    }

    /// A submission has one name, so the rest of an old job needs a lane for each payer.
    fn old_lines(&self) -> Option<usize> {
        if let [(_, only)] = &self.actors[..] { only.old_lines } else { None }
    }

    fn done(&self) -> usize {
        self.actors.iter().map(|(_, progress)| progress.verdicts.len()).sum()
    }

    /// Sends until no line is [open](Self::open), and signs only `generation`.
    pub async fn pay(
        &mut self,
        (client, job, generation): (&Client, &Job, Generation),
        keys: &dyn Keys,
        mut confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        loop {
            let (open, done, old_lines) = (self.open(job), self.done(), self.old_lines());
            if open.is_empty() {
                return Ok(());
            }
            let turn = OptionFuture::from(self.turns.as_deref().map(Semaphore::acquire)).await;
            client.require_generation(generation)?;
            let (mut cuts, began) = (Vec::new(), Instant::now());
            for (nth, places) in job.divide(&open)?.into_iter().enumerate() {
                let (name, action) = job.cut_at(places);
                let name = old_lines.into_iter().fold(name, name_of_rest);
                // The offsets order the later cuts, when the ledger may have forgotten the id that the first one names.
                let after = job.terms.after.filter(|_| done == old_lines.unwrap_or(0) && nth == 0);
                let terms = client.terms_in(generation, Terms { after, ..job.terms });
                cuts.push(client.sign_with(terms, keys, Some(name), action).await?);
                if began.elapsed() > SIGNING_MAX {
                    break;
                }
            }
            drop(turn);
            let can_sign_in_time = began.elapsed() < limits::ID_LATE_MAX;
            self.signed.add(cuts.iter().map(|cut| cut.content.id));
            let mut note = |receipt: Confirmation| {
                self.note(job, &receipt);
                confirmed(receipt);
            };
            let end = match &cuts[..] {
                [only] => client.first_receipt(only, None).await.map(note),
                _ => client.send_in_order(&cuts, None, &mut note).await,
            };
            let Err(error) = end else { continue };
            let cause = match error {
                Error::Refused { cause, .. } => Some(cause),
                Error::Unknown { last, .. } => last,
                // An earlier signing may still settle, even if this one has not left.
                _ => return Err(error.after_sending(self.is_in_doubt)),
            };
            self.is_in_doubt = true;
            if cause.is_none_or(|cause| !crate::race::is_final(cause)) {
                return Err(error);
            }
            self.read_again((client, job, generation), &error).await?;
            self.is_in_doubt = matches!(error, Error::Unknown { .. });
            // The name makes it safe to sign anew on anybody's word. It is of use while the job gets on, or time has passed.
            let is_stale =
                cause == Some(Cause::Expired) && can_sign_in_time && client.is_stale(&cuts[0].content);
            if !(self.done() > done || is_stale && client.has_time(&job.terms) || self.open(job).is_empty()) {
                return Err(match error {
                    // A conflict invites a new name, and no receipt has borne this one out.
                    Error::Refused { cause: Cause::Conflict, detail } if client.only.is_some() => {
                        self.is_in_doubt = true;
                        Error::Unknown { last: cause, detail }
                    }
                    error => error,
                });
            }
        }
    }

    fn note(&mut self, job: &Job, receipt: &Confirmation) {
        let action = &receipt.entry().submission.content.action;
        for (place, result) in LineResult::of_receipt(receipt, self.signed.lacks(receipt.id())).enumerate() {
            let number = job.list.numbers[&actor_at(action, place)];
            let at = self.actors.partition_point(|(actor, _)| *actor < number);
            self.actors[at].1.verdicts.push(Verdict::Final(result));
        }
        self.actors[0].1.had_lapsed |= receipt.had_lapsed();
    }

    /// After a `refusal` of one signing, only the name's state shows what other signings have done.
    async fn read_again(
        &mut self,
        (client, job, generation): (&Client, &Job, Generation),
        refusal: &Error,
    ) -> Result<(), Error> {
        let actors: Vec<_> = self.actors.iter().map(|(actor, _)| *actor).collect();
        let unread = |error| Error::Unknown {
            last: None,
            detail: format!("{refusal}, and the results under its name could not be read: {error}"),
        };
        let all = job.read(client, &actors).await.map_err(unread)?;
        client.require_generation(generation)?;
        self.actors = actors.into_iter().zip(all).collect();
        Ok(())
    }
}

impl Client {
    /// Fails once the client has learnt of a later one.
    pub(super) fn require_generation(&self, generation: Generation) -> Result<(), Error> {
        let detail = "the members have recovered the network meanwhile, which may have undone payments";
        (self.generation() == generation)
            .then_some(())
            .ok_or_else(|| Error::Unknown { last: None, detail: detail.into() })
    }
}
