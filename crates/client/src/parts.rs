//! What this client knows of the jobs that come in parts: which it has been given, which the chain holds as given, and the
//! lines of those that it has had to read. [`crate::repeats`] judges a part by that.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_api::{Cause, READ_NAMES_MAX};
use switchyard_types::limits::{ID_LATE_MAX, SUBMISSION_TRANSFERS_MAX};
use switchyard_types::*;
use tokio::sync::watch;

use crate::{Client, Confirmation, Error};

/// A job is forgotten once other jobs have had this many parts, or twice as many. Its parts then count as another sender's.
const PARTS_REMEMBERED: usize = 500_000;

/// A payer, and the number of a part.
pub(crate) type Place = (AccountId, u32);
type Generation = HashMap<(String, [u8; 16]), Arc<Mutex<Job>>>;

#[derive(Default)]
pub(crate) struct Jobs {
    young: Generation,
    old: Generation,
    young_parts: usize,
    /// The newest recovery of the chain on which the jobs rest, and the blocks of all.
    recovery: Option<RecoveryId>,
    recoveries: HashSet<(Height, Digest)>,
}

impl Jobs {
    /// Two chains part at the first recovery that only one of them has.
    fn forget_undone(&mut self, recoveries: &[Header]) {
        let recoveries: HashSet<_> = recoveries.iter().map(|block| (block.height, block.hash())).collect();
        let parting = recoveries.symmetric_difference(&self.recoveries).map(|(height, _)| *height).min();
        for generation in [&mut self.young, &mut self.old] {
            generation.retain(|_, job| parting.is_some_and(|parting| job.lock().newest < parting));
        }
        self.recoveries = recoveries;
    }
}

#[derive(Default)]
pub(crate) struct Job {
    /// The parts that this client has been given, and has no receipt for.
    open: HashMap<Place, Vec<Attempt>>,
    /// The digests of the lines for which it has had receipts.
    held: HashMap<Place, [u8; 16]>,
    /// The parts that it has read from the chain, and by each of their lines, which have it.
    read: HashSet<Place>,
    lines: HashMap<Vec<u8>, BTreeSet<u32>>,
    /// By payer, a part below which all are known.
    known_below: HashMap<AccountId, u32>,
    /// The further payers of the parts that are held or read.
    pub further: HashSet<AccountId>,
    /// The last block on which all this rests.
    newest: Height,
}

struct Attempt {
    id: SubmissionId,
    lines: [u8; 16],
    is_conflict: bool,
    /// It closes when the call ends.
    call: watch::Receiver<()>,
}

impl Attempt {
    fn is_running(&self) -> bool {
        self.call.has_changed().is_ok()
    }
}

fn payers(content: &Content) -> BTreeSet<AccountId> {
    content.transfers().iter().map(|line| line.from).collect()
}

impl Job {
    pub fn rest_on(&mut self, height: Height) {
        self.newest = self.newest.max(height);
    }

    fn attempts(&self, place: Place) -> impl Iterator<Item = &Attempt> {
        self.open.get(&place).into_iter().flatten()
    }

    /// The chain holds there what this client was given, and nothing else that it was given could go there.
    fn is_own(&self, place: Place) -> bool {
        self.held.get(&place).is_some_and(|held| self.attempts(place).all(|attempt| attempt.lines == *held))
    }

    fn knows(&self, place: Place) -> bool {
        !self.is_conflict(place) && (self.is_own(place) || self.read.contains(&place))
    }

    pub fn is_conflict(&self, place: Place) -> bool {
        self.attempts(place).any(|attempt| attempt.is_conflict)
    }

    pub fn has_failed(&self, place: Place) -> bool {
        self.open.contains_key(&place) && self.running_call(place).is_none()
    }

    pub fn running_call(&self, place: Place) -> Option<watch::Receiver<()>> {
        self.attempts(place).find(|attempt| attempt.is_running()).map(|attempt| attempt.call.clone())
    }

    /// Whether the chain's `id` at this place shows that it holds what this client was given.
    pub fn recognises(&mut self, place: Place, id: SubmissionId) -> bool {
        let lines = self.attempts(place).find(|attempt| attempt.id == id).map(|attempt| attempt.lines);
        lines.into_iter().for_each(|lines| self.hold(place, lines));
        self.is_own(place)
    }

    fn hold(&mut self, place: Place, lines: [u8; 16]) {
        self.held.insert(place, lines);
        self.forget_attempts(place, |attempt| attempt.lines == lines);
    }

    fn forget_attempts(&mut self, place: Place, is_over: impl Fn(&Attempt) -> bool) {
        let Some(attempts) = self.open.get_mut(&place) else { return };
        attempts.retain(|attempt| !is_over(attempt));
        if attempts.is_empty() {
            self.open.remove(&place);
        }
    }

    fn note_further(&mut self, content: &Content) {
        self.further
            .extend(payers(content).into_iter().filter(|payer| Scope::Account(*payer) != content.scope()));
    }

    pub fn note_read(&mut self, content: &Content, part: u32) {
        self.note_further(content);
        self.read.extend(payers(content).into_iter().map(|payer| (payer, part)));
        for line in content.transfers() {
            self.lines.entry(encode(line)).or_default().insert(part);
        }
    }

    /// The earlier parts that may hold lines of `content`. A further payer need not have any, so it is asked for one at a time.
    pub fn unknown_before(&mut self, content: &Content, part: u32) -> Vec<Place> {
        let mut unknown = Vec::new();
        for payer in payers(content) {
            let mut first = self.known_below.get(&payer).copied().unwrap_or(0);
            while self.knows((payer, first)) {
                first += 1;
            }
            self.known_below.insert(payer, first);
            let places = (first..part).map(|part| (payer, part)).filter(|place| !self.knows(*place));
            unknown.extend(places.take(match Scope::Account(payer) == content.scope() {
                // The parts that it lacks must not hide those that it has.
                true if self.further.contains(&payer) => usize::MAX,
                true => READ_NAMES_MAX,
                false => 1,
            }));
        }
        unknown
    }

    /// Another sender's part that has one of these lines.
    pub fn repeated_by(&self, content: &Content) -> Option<u32> {
        content.transfers().iter().filter(|_| !self.lines.is_empty()).find_map(|line| {
            self.lines.get(&encode(line))?.iter().copied().find(|part| !self.is_own((line.from, *part)))
        })
    }

    /// Whether the parts after `content` need no check while it is on its way.
    pub fn has_only_own_before(&mut self, content: &Content, part: u32) -> bool {
        self.unknown_before(content, part).is_empty() && self.read.iter().all(|place| self.is_own(*place))
    }

    /// Something is no longer so at this place.
    fn doubt(&mut self, (payer, part): Place) {
        self.known_below.entry(payer).and_modify(|first| *first = part.min(*first));
    }
}

/// A part's call, while it runs.
pub(crate) struct Sending<'a> {
    client: &'a Client,
    content: &'a Content,
    name: &'a Name,
    lines: [u8; 16],
    _call: watch::Sender<()>,
}

impl<'a> Sending<'a> {
    /// None for a submission that is a whole job, as no part follows it.
    pub fn begin(client: &'a Client, content: &'a Content) -> Option<Self> {
        let name =
            content.name.as_ref().filter(|_| !client.has_known_cuts && !content.transfers().is_empty())?;
        let lines = Some(Name::of_job("", &content.action).job).filter(|lines| *lines != name.job)?;
        let ((_call, call), payers, now) = (watch::channel(()), payers(content), client.id_time());
        let job = client.job(name, payers.len());
        let job = &mut *job.lock();
        for place in payers.into_iter().map(|payer| (payer, name.part())) {
            // A cut whose minute has passed has been given up for this one.
            let is_over = |old: &Attempt| {
                old.id == content.id && old.lines == lines
                    || now > old.id.time() + ID_LATE_MAX && old.lines != lines
            };
            job.forget_attempts(place, |old| !old.is_running() && !old.is_conflict && is_over(old));
            let attempt = Attempt { id: content.id, lines, is_conflict: false, call: call.clone() };
            job.open.entry(place).or_default().push(attempt);
            job.doubt(place);
        }
        Some(Self { client, content, name, lines, _call })
    }

    pub fn end(self, answer: &Result<Confirmation, Error>) {
        let job = self.client.job(self.name, 0);
        let (job, id) = (&mut *job.lock(), self.content.id);
        // `used` is said of the same contents in a pruned block.
        let failure = answer.as_ref().err().filter(|error| !error.is_refusal(Cause::Used));
        if failure.is_none_or(|error| error.is_refusal(Cause::Conflict)) {
            job.rest_on(answer.as_ref().map_or(Height(u64::MAX), Confirmation::height));
        }
        if failure.is_none() {
            job.note_further(self.content);
        }
        for place in payers(self.content).into_iter().map(|payer| (payer, self.name.part())) {
            match failure {
                None => job.hold(place, self.lines),
                Some(error) if error.is_refusal(Cause::Conflict) => {
                    job.forget_attempts(place, |old| {
                        old.lines == self.lines && (old.is_conflict || old.id == id)
                    });
                    let call = self._call.subscribe();
                    job.open.entry(place).or_default().push(Attempt {
                        id,
                        lines: self.lines,
                        is_conflict: true,
                        call,
                    });
                    job.doubt(place);
                }
                Some(_) => {}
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
    /// The job of `name`, which is about to gain so many `parts`.
    pub(crate) fn job(&self, name: &Name, parts: usize) -> Arc<Mutex<Job>> {
        let recovery = self.shared.chain.newest_recovery();
        let jobs = &mut *self.shared.jobs.lock();
        if recovery != jobs.recovery {
            jobs.recovery = recovery;
            jobs.forget_undone(&self.shared.chain.recoveries());
        }
        jobs.young_parts += parts;
        if jobs.young_parts > PARTS_REMEMBERED {
            (jobs.old, jobs.young_parts) = (std::mem::take(&mut jobs.young), parts);
        }
        let key = (name.label.clone(), name.job);
        let old = jobs.old.remove(&key);
        jobs.young.entry(key).or_insert_with(|| old.unwrap_or_default()).clone()
    }
}
