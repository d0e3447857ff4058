//! A part says neither where in its list it begins nor what the parts before it hold. If another sender has cut the list
//! otherwise, those may have paid its lines. So a part goes only if each earlier part on the chain is one for which this
//! client has had a receipt, or has no line in common with it. No line can then be paid more often than the list has it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::Cause;
use switchyard_types::*;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, Error};

const RECEIPTS_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A job is forgotten once other jobs have had this many parts or twice as many. Its parts then count as another sender's.
const PARTS_REMEMBERED: usize = 500_000;

/// What this client knows of the jobs that come in parts.
#[derive(Default)]
pub(crate) struct Jobs(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: HashMap<(String, [u8; 16]), Arc<Mutex<Job>>>,
    old: HashMap<(String, [u8; 16]), Arc<Mutex<Job>>>,
    parts: usize,
    /// What was known before a recovery may have been undone.
    recovery: Option<Round>,
}

#[derive(Default)]
struct Job {
    /// The payers' parts for which this client's calls have had receipts.
    own: HashSet<(AccountId, u32)>,
    /// Those that it has read from the chain, and their lines.
    read: HashSet<(AccountId, u32)>,
    lines: HashMap<Vec<u8>, BTreeSet<u32>>,
    /// By payer, a part below which all are own or read.
    known_below: HashMap<AccountId, u32>,
    /// Those that are further payers in such a part.
    further: HashSet<AccountId>,
}

fn payers(content: &Content) -> BTreeSet<AccountId> {
    content.transfers().iter().map(|line| line.from).collect()
}

impl Job {
    fn knows(&self, place: (AccountId, u32)) -> bool {
        self.own.contains(&place) || self.read.contains(&place)
    }

    fn note(&mut self, content: &Content, part: u32, is_own: bool) {
        for payer in payers(content) {
            if is_own { &mut self.own } else { &mut self.read }.insert((payer, part));
            self.further.extend(Some(payer).filter(|payer| Scope::Account(*payer) != content.scope()));
        }
        for line in content.transfers().iter().filter(|_| !is_own) {
            self.lines.entry(encode(line)).or_default().insert(part);
        }
    }

    /// The earlier parts that may hold lines of `content`. A further payer need not have any, so it is asked for one at a time.
    fn unknown_before(&mut self, content: &Content, part: u32) -> Vec<(AccountId, u32)> {
        let mut unknown = Vec::new();
        for payer in payers(content) {
            let mut first = self.known_below.get(&payer).copied().unwrap_or(0);
            while self.knows((payer, first)) {
                first += 1;
            }
            self.known_below.insert(payer, first);
            let places = (first..part).map(|part| (payer, part)).filter(|place| !self.knows(*place));
            let is_first = Scope::Account(payer) == content.scope();
            unknown.extend(places.take(if is_first { switchyard_api::READ_NAMES_MAX } else { 1 }));
        }
        unknown
    }

    /// Another sender's part that has one of these lines.
    fn repeated_by(&self, content: &Content) -> Option<u32> {
        content.transfers().iter().filter(|_| !self.lines.is_empty()).find_map(|line| {
            let mut parts = self.lines.get(&encode(line))?.iter().copied();
            parts.find(|part| !self.own.contains(&(line.from, *part)))
        })
    }
}

/// What a look at the chain has shown of the parts before one.
enum Before {
    Harmless,
    /// There is more to read.
    Unread,
    Missing(u32),
    Doubtful(String),
}

impl Client {
    /// A clone for a caller that has made sure, as by `first_uses`, that the parts before those which it submits are of
    /// its own cut. The client neither reads nor remembers them.
    #[must_use]
    pub fn for_known_cuts(&self) -> Self {
        Self { has_known_cuts: true, ..self.clone() }
    }

    /// The job of `name`, which is about to gain so many `parts`.
    fn job(&self, name: &Name, parts: usize) -> Arc<Mutex<Job>> {
        let (jobs, recovery) = (&mut *self.shared.jobs.0.lock(), self.shared.chain.newest_recovery());
        if recovery > jobs.recovery {
            *jobs = Generations { recovery, ..Generations::default() };
        }
        jobs.parts += parts;
        if jobs.parts > PARTS_REMEMBERED {
            (jobs.old, jobs.parts) = (std::mem::take(&mut jobs.young), parts);
        }
        let key = (name.label.clone(), name.job);
        let old = jobs.old.remove(&key);
        jobs.young.entry(key).or_insert_with(|| old.unwrap_or_default()).clone()
    }

    /// The chain holds these very contents.
    pub(crate) fn note_own_part(&self, content: &Content) {
        if let Some(name) = content.name.as_ref().filter(|_| !self.has_known_cuts) {
            self.job(name, payers(content).len()).lock().note(content, name.part, true);
        }
    }

    /// The same, where only the first payer is at hand.
    pub(crate) fn note_own_place(&self, payer: AccountId, name: &Name) {
        self.job(name, 1).lock().own.insert((payer, name.part));
    }

    /// Whether all parts before `content` are this client's, so that the parts after it need no check.
    pub(crate) fn has_own_parts_before(&self, content: &Content) -> bool {
        content.name.as_ref().filter(|_| !self.has_known_cuts).is_none_or(|name| {
            let job = self.job(name, 0);
            let mut job = job.lock();
            job.unknown_before(content, name.part).is_empty() && job.read.is_subset(&job.own)
        })
    }

    /// Returns once `content` can pay no line of its list twice.
    pub(crate) async fn require_no_repeat(&self, content: &Content) -> Result<(), Error> {
        let (Some(name @ Name { part: 1.., .. }), Scope::Account(payer)) = (&content.name, content.scope())
        else {
            return Ok(());
        };
        let unsent =
            |cause| Error::Unavailable { detail: format!("this call has sent nothing, since {cause}") };
        let mut deadline = None;
        loop {
            self.await_part_before(payer, name).await?;
            if self.has_known_cuts {
                return Ok(());
            }
            let until = *deadline.get_or_insert_with(|| Instant::now() + self.timeout);
            let before = timeout_at(until, self.look_before(content, name)).await;
            match before.map_err(|_| unsent("the parts before it have not been read in time".into()))? {
                Ok(Before::Harmless) => return Ok(()),
                Ok(Before::Unread) => {}
                // Calls that run at once need not begin in order.
                _ if self.is_sending_part_before(payer, name) && Instant::now() < until => {}
                Ok(Before::Missing(_)) | Err(_) if Instant::now() + RETRY_PAUSE < until => {
                    sleep(RETRY_PAUSE).await
                }
                Ok(Before::Missing(part)) => {
                    return Err(unsent(format!("part {part} is in no block. Send that one first")));
                }
                Ok(Before::Doubtful(cause)) => {
                    let detail = format!(
                        "this call has sent nothing. Another sender may have cut this list otherwise, and {cause}. Give this \
                         client the job's parts from part 0, which pays none of them again"
                    );
                    return Err(Error::Unknown { last: Some(Cause::Conflict), detail });
                }
                Err(error) => return Err(unsent(format!("the parts before it cannot be read: {error}"))),
            }
        }
    }

    async fn look_before(&self, content: &Content, name: &Name) -> Result<Before, Error> {
        let job = self.job(name, 0);
        let unknown = job.lock().unknown_before(content, name.part);
        if unknown.is_empty() && job.lock().repeated_by(content).is_none() {
            return Ok(Before::Harmless);
        }
        let places = unknown.iter().map(|&(payer, part)| (Scope::Account(payer), part));
        let places: Vec<_> = places.chain([(content.scope(), name.part)]).collect();
        let mut found = self.witnessed_uses(&name.label, &name.job, &places).await?;
        // The ledger only answers a part whose place is taken.
        if found.uses.pop().flatten().is_some() {
            return Ok(Before::Harmless);
        }
        let (mut readable, mut doubt, mut missing) = (Vec::new(), None, None);
        for (&(payer, part), first) in unknown.iter().zip(&found.uses) {
            let is_first = Scope::Account(payer) == content.scope();
            match first {
                None => missing = missing.or(Some(part).filter(|_| is_first)),
                // The ledger calls this one a conflict.
                Some(first)
                    if first.job != job_mark(&name.job)
                        && part == if is_first { name.part - 1 } else { 0 } =>
                {
                    return Ok(Before::Harmless);
                }
                Some(first) if first.result.is_some() || found.is_old(first) => readable.push((payer, part)),
                // A further payer gives its part 0 with whichever part it first appears in.
                Some(_) if part == 0 && job.lock().further.contains(&payer) => {}
                Some(_) => doubt = Some(format!("account {payer} has paid in another account's part {part}")),
            }
        }
        if let Some(part) = missing {
            return Ok(Before::Missing(part));
        }
        if readable.is_empty() {
            let repeated = job
                .lock()
                .repeated_by(content)
                .map(|part| format!("part {part} has a line like one of these"));
            return Ok(doubt.or(repeated).map_or(Before::Harmless, Before::Doubtful));
        }
        match self.read_parts(name, readable, &job).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                Ok(Before::Doubtful("the block of an earlier part has been pruned".into()))
            }
            read => read.map(|()| Before::Unread),
        }
    }

    async fn read_parts(
        &self,
        name: &Name,
        places: Vec<(AccountId, u32)>,
        job: &Mutex<Job>,
    ) -> Result<(), Error> {
        self.job(name, places.len());
        let read = |(payer, part)| async move {
            let lookup = Lookup::Name { label: name.label.clone(), part };
            let receipt = self.receipt(Scope::Account(payer), &lookup).await?;
            job.lock().note(&receipt.entry().submission.content, part, false);
            Ok(())
        };
        let reads: Vec<_> = places.into_iter().map(read).collect();
        stream::iter(reads).buffer_unordered(RECEIPTS_AT_ONCE).try_collect().await
    }
}
