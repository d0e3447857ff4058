//! Keeps history whole: fetches what the log has skipped or cannot read, and writes it into patches.
//!
//! One peer at a time is asked for the page of history that follows the patch. Nothing of a commit is kept
//! until its certificate has proved all of it.
//!
//! A liar chooses where its own patch stands. So a peer that lacks that place is not blamed: the patch ends, and that
//! peer begins one at the next hole of its own turns.

mod anchor;
mod lengths;
mod page;
mod proof;
mod scrub;
mod seek;
mod sources;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub(crate) use anchor::{Anchor, Anchorer};
use lengths::{Lengths, Overrun};
use page::{PAGE_BYTES_MAX, READS_PER_BYTE_MAX};
pub(crate) use page::{Page, PageAsk};
use proof::{Flaw, Proof};
pub(crate) use scrub::Scrub;
use seek::Seek;
use sources::Sources;
use switchyard_engine::budget::serving_time;
use switchyard_engine::wire::Request;
use switchyard_store::{History, Passage, Patch, Point, Reach, StoreError, follows, tip_after};
use switchyard_types::*;

use crate::Settings;
use crate::chores::STEP_INTERVAL;
use crate::download::Requests;

/// A validator that has just started, or has just been behind, has catching up to do first.
const QUIET_START: Duration = Duration::from_secs(3);
const BYTES_PER_SECOND: u64 = 8 << 20;
/// A peer has this long to prove a commit, and more for each byte that it sends.
const PATIENCE: Duration = Duration::from_secs(1);
const BYTES_PER_SECOND_MIN: u64 = 128 << 10;
/// A peer keeps its turn while it proves history this fast, so that a near one is found and used.
const BYTES_PER_SECOND_AMPLE: u64 = 2 << 20;

fn time_for(bytes: usize, bytes_per_second: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / bytes_per_second)
}

pub(crate) struct Mender {
    history: History,
    epochs: EpochChain,
    /// A validator that prunes fills no gap that it would have pruned.
    retain: Option<Duration>,
    /// It fills gaps from here on all the same, since accounts are to be read from here.
    floor: Option<Reach>,
    sources: Sources,
    lengths: Lengths,
    /// When the pages so far are paid for. It may ask for one step's worth ahead.
    paid_until: Time,
    /// Until then it asks for no further commit.
    rests_until: Time,
    job: Option<Job>,
    seek: Option<Seek>,
    /// For the start of each gap, the peers that have said that they hold nothing of it.
    lacking: BTreeMap<Point, ValidatorSet>,
    /// If the start's replay has met a hole: how far the history can be read from there. Nothing else is fetched then.
    readable: Option<Tip>,
}

struct Job {
    patch: Patch,
    from: Reach,
    /// The peer for which it was begun.
    owner: ValidatorId,
    /// The first commit with a block must be no older, or it would be pruned again.
    since: Timestamp,
    turn: Turn,
}

/// One peer's attempt at the commit that follows the patch.
struct Turn {
    peer: ValidatorId,
    proof: Proof,
    began: Time,
    bytes: usize,
    /// The parts of a page that have come.
    page: Vec<u8>,
    is_asked: bool,
}

impl Turn {
    fn new(now: Time, peer: ValidatorId, after: Reach) -> Self {
        Self { peer, proof: Proof::after(after), began: now, bytes: 0, page: Vec::new(), is_asked: false }
    }

    fn ask(&self) -> PageAsk {
        PageAsk { after: self.proof.point(), offset: self.page.len() as u32 }
    }

    fn is_overdue(&self, now: Time, committee: Committee) -> bool {
        let first_wait = PATIENCE + serving_time(committee, PAGE_BYTES_MAX);
        self.is_asked && now - self.began > first_wait + self.earned(committee)
    }

    /// The time on the wire, and in an honest peer's ration.
    fn earned(&self, committee: Committee) -> Duration {
        time_for(self.bytes, BYTES_PER_SECOND_MIN) + serving_time(committee, self.bytes * READS_PER_BYTE_MAX)
    }

    fn wasted(&self, now: Time, committee: Committee) -> Duration {
        self.earned(committee).min(now - self.began)
    }
}

impl Mender {
    pub fn new(history: History, epochs: EpochChain, settings: &Settings, readable: Option<Tip>) -> Self {
        let sources = Sources::new(settings.me, epochs.current().committee());
        let lengths = Lengths::new(settings.me, epochs.current().committee());
        let paid_until = if readable.is_some() { Time(0) } else { Time(0) + QUIET_START };
        Self {
            history,
            epochs,
            retain: settings.retain,
            floor: None,
            sources,
            lengths,
            paid_until,
            rests_until: Time(0),
            job: None,
            seek: None,
            lacking: BTreeMap::new(),
            readable,
        }
    }

    pub fn stands_still(&self) -> bool {
        self.readable.is_some()
    }

    /// Whether the next start's replay will reach the end of the log.
    pub fn has_cleared_the_way(&self) -> bool {
        self.readable.as_ref().is_some_and(|tip| Point::of(tip) >= self.history.end())
    }

    /// Leaves the processor and the peers' turns to catching up.
    pub fn rest(&mut self, now: Time) {
        if !self.stands_still() {
            self.rests_until = now + QUIET_START;
        }
    }

    pub fn awaited(&self) -> Option<ValidatorId> {
        self.job
            .as_ref()
            .filter(|job| job.turn.is_asked)
            .map(|job| job.turn.peer)
            .or(self.seek.as_ref().map(|seek| seek.peer))
    }

    /// How many blocks of its gaps it has yet to fetch, less the gaps of which every peer has said that it holds nothing.
    pub fn blocks_owed(&self) -> u64 {
        let peers = self.epochs.current().committee().size() - 1;
        let is_open =
            |gap: &Range<Reach>| self.lacking.get(&gap.start.point).map_or(0, ValidatorSet::len) < peers;
        self.gaps().into_iter().filter(is_open).map(|gap| gap.end.height.0 - gap.start.height.0).sum()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.job.as_ref().map_or(0, |job| job.turn.page.len())
    }

    pub fn step(&mut self, now: Time, requests: &mut Requests) -> Result<(), StoreError> {
        let committee = self.committee();
        if let Some(job) = self.job.take_if(|job| job.turn.is_overdue(now, committee)) {
            self.fail(now, job)?;
        }
        if self.seek.as_ref().and_then(|seek| seek.asked).is_some_and(|asked| now - asked > PATIENCE) {
            self.end_seek(now);
        }
        // Within a commit the peer's time is running, so a rest there would count against it.
        let rests = now < self.rests_until && self.job.as_ref().is_none_or(|job| job.turn.bytes == 0);
        if rests || now + STEP_INTERVAL < self.paid_until {
            return Ok(());
        }
        if self.job.is_none()
            && self.seek.is_none()
            && !self.has_cleared_the_way()
            && let Some(peer) = self.sources.next(now)
        {
            self.begin(now, peer)?;
        }
        if let Some(seek) = self.seek.as_mut().filter(|seek| seek.asked.is_none()) {
            seek.asked = Some(now);
            requests.push((seek.peer, seek.request().frame()));
        }
        if let Some(Job { turn, .. }) = self.job.as_mut().filter(|job| !job.turn.is_asked) {
            turn.is_asked = true;
            if turn.bytes == 0 {
                turn.began = now;
            }
            let PageAsk { after: Point { epoch, sequence: after }, offset } = turn.ask();
            requests.push((turn.peer, Request::History { epoch, after, offset }.frame()));
        }
        Ok(())
    }

    fn committee(&self) -> Committee {
        self.epochs.current().committee()
    }

    /// The time of the oldest block that it would keep.
    fn since(&self) -> Timestamp {
        let kept = self.retain.map_or(u64::MAX, |retain| retain.as_micros().try_into().unwrap_or(u64::MAX));
        Timestamp(self.history.tip().time.0.saturating_sub(kept))
    }

    fn fetched_since(&self) -> Timestamp {
        self.floor.map_or(self.since(), |floor| floor.time.min(self.since()))
    }

    fn gaps(&self) -> Vec<Range<Reach>> {
        let since = self.since();
        let wanted = |Range { start, end }: Range<Reach>| match self.floor {
            Some(floor) if floor.time <= since && floor.point < end.point => {
                Some(if start.point < floor.point { floor } else { start }..end)
            }
            _ => (self.retain.is_none() || end.time > since).then_some(start..end),
        };
        self.history.gaps().into_iter().filter_map(wanted).collect()
    }

    fn is_hole_after(&self, point: Point) -> bool {
        if self.stands_still() {
            return self.history.commits_after(point).next().is_some_and(|commit| commit.is_err());
        }
        self.gaps().iter().any(|gap| (gap.start.point..gap.end.point).contains(&point))
            || self.history.is_damaged_after(point)
    }

    fn begin(&mut self, now: Time, peer: ValidatorId) -> Result<(), StoreError> {
        if let Some(tip) = &self.readable {
            return self.begin_patch(now, peer, Reach::of(tip), Timestamp(0));
        }
        let (gaps, damage) = (self.gaps(), self.history.next_damage());
        let Some(turn) = self.sources.choose(peer, damage.iter().len() + gaps.len()) else { return Ok(()) };
        match damage {
            Some(from) if turn == 0 => self.begin_patch(now, peer, from, Timestamp(0)),
            _ => self.begin_gap(now, peer, &gaps[turn - damage.iter().len()]),
        }
    }

    /// Only the gap's first commit can show whether that is too old to keep. If it is, a [`Seek`] follows.
    fn begin_gap(&mut self, now: Time, peer: ValidatorId, gap: &Range<Reach>) -> Result<(), StoreError> {
        self.begin_patch(now, peer, gap.start, self.fetched_since())
    }

    fn begin_patch(
        &mut self,
        now: Time,
        peer: ValidatorId,
        from: Reach,
        since: Timestamp,
    ) -> Result<(), StoreError> {
        let patch = Patch::begin(&self.history, self.epochs.network(), from)?;
        self.job = Some(Job { patch, from, owner: peer, since, turn: Turn::new(now, peer, from) });
        Ok(())
    }

    /// Takes the answer of the peer that is [awaited](Self::awaited) to a [`Seek`].
    pub fn take_resumption(
        &mut self,
        now: Time,
        end: Option<&(Certificate, Header)>,
    ) -> Result<(), StoreError> {
        self.learn_epochs()?;
        let Some(seek @ &Seek { peer, since, .. }) = self.seek.as_ref() else { return Ok(()) };
        if let Some(from) = end.and_then(|end| seek.check(&self.epochs, end)) {
            self.seek = None;
            return self.begin_patch(now, peer, from, since);
        }
        self.lacking.entry(seek.gap.start.point).or_default().insert(peer);
        let gaps = self.gaps();
        self.lacking.retain(|start, _| gaps.iter().any(|gap| gap.start.point == *start));
        self.end_seek(now);
        Ok(())
    }

    fn end_seek(&mut self, now: Time) {
        self.seek.take().into_iter().for_each(|seek| self.sources.shun(now, seek.peer, Duration::ZERO));
    }

    fn learn_epochs(&mut self) -> Result<(), StoreError> {
        let (handoffs, known) = (self.history.handoffs(), self.epochs.current().config.number);
        Ok(handoffs.after(known).iter().try_for_each(|handoff| self.epochs.extend(handoff))?)
    }

    /// Takes a page from the peer that is [awaited](Self::awaited).
    pub fn take(&mut self, now: Time, page: Page) -> Result<(), StoreError> {
        let Some(mut job) = self.job.take_if(|job| job.turn.ask() == page.ask) else { return Ok(()) };
        job.turn.is_asked = false;
        job.turn.bytes += page.bytes.len();
        self.paid_until = self.paid_until.max(job.turn.began) + time_for(page.bytes.len(), BYTES_PER_SECOND);
        self.learn_epochs()?;
        let before = job.patch.reach().point;
        let added = self.add(&mut job, page);
        let (after, peer) = (job.patch.reach().point, job.turn.peer);
        if added.as_ref().is_err_and(|flaw| !matches!(flaw, Flaw::Overrun { .. } | Flaw::TooOld)) {
            self.lengths.excuse(after, peer);
        }
        match added {
            Ok(()) if after == before => self.job = Some(job),
            Ok(()) => self.advance(now, job)?,
            Err(Flaw::Store(error)) => return Err(error),
            Err(Flaw::Overrun { doublings }) => match self.lengths.overrun(now, after, peer, doublings) {
                Overrun::New => {
                    self.sources.put_off(now, peer, job.turn.wasted(now, self.committee()));
                    self.pass_turn(now, job)?;
                }
                Overrun::Repeated => self.fail(now, job)?,
                Overrun::LastCall { silent } => {
                    silent.iter().for_each(|peer| self.sources.recall(peer));
                    self.fail(now, job)?;
                }
            },
            Err(Flaw::Missing | Flaw::TooOld) if peer != job.owner && !self.stands_still() => {
                let wasted = job.turn.wasted(now, self.committee());
                self.sources.put_off(now, peer, wasted);
                self.finish(job)?;
                if wasted.is_zero() {
                    self.begin(now, peer)?;
                }
            }
            Err(Flaw::Missing | Flaw::TooOld) => {
                match self.gaps().into_iter().find(|gap| gap.start.point == after) {
                    // The peer may hold a later part of the gap.
                    Some(gap) if job.from.point == gap.start.point => {
                        self.seek = Some(Seek { gap, since: self.fetched_since(), peer, asked: None });
                        self.finish(job)?;
                    }
                    _ => self.fail(now, job)?,
                }
            }
            Err(flaw) => {
                tracing::warn!(%peer, %flaw, "a peer sent wrong history");
                self.fail(now, job)?;
            }
        }
        Ok(())
    }

    fn add(&mut self, Job { patch, turn, from, since, .. }: &mut Job, page: Page) -> Result<(), Flaw> {
        for Passage { step, end } in page.join(&mut turn.page)? {
            turn.proof.take_step(self.epochs.network(), &step)?;
            patch.push(&step)?;
            let after = patch.reach().point;
            let Some((certificate, header)) = end else {
                turn.proof.check_length(self.lengths.allowed(after, turn.peer))?;
                continue;
            };
            if self.stands_still() && self.is_given_up_by(&header, &certificate) {
                return Err(StoreError::GivenUp { height: self.history.tip().height }.into());
            }
            turn.proof.check_end(&self.epochs, &certificate, &header)?;
            let has_first_block = patch.reach().height == from.height && header.height > from.height;
            if has_first_block && header.time < *since {
                return Err(Flaw::TooOld);
            }
            // History must not run ahead of the ledger. A new start takes in all that a patch adds.
            if self.history.end() < turn.proof.point() && !self.stands_still() {
                return Err(Flaw::Missing);
            }
            if header.next_epoch.is_some() && header.epoch == turn.proof.point().epoch && self.stands_still()
            {
                self.take_handoff(&Handoff { header: header.clone(), certificate: certificate.clone() })?;
            }
            patch.commit(certificate, header);
            turn.proof = Proof::after(patch.reach());
            self.lengths.advance(after, patch.reach().point, turn.peer);
            if !self.is_hole_after(patch.reach().point) {
                self.lengths.forget(patch.reach().point);
                break;
            }
        }
        Ok(())
    }

    /// Whether this ends the epoch by a recovery that stands in place of a handoff of the log's.
    fn is_given_up_by(&self, header: &Header, certificate: &Certificate) -> bool {
        let branch =
            || self.epochs.branch(&[Handoff { header: header.clone(), certificate: certificate.clone() }]);
        certificate.statement.slot.round.is_decided()
            && self.epochs.check_commit(header.epoch, header, certificate).is_err()
            && branch().is_ok_and(|theirs| self.epochs.gives_way_to(&theirs, None))
    }

    /// The engine cannot tell whether a recovery within the hole is of the log's own chain. It is not if the log is
    /// known to have gone past that place without it.
    fn take_handoff(&mut self, handoff: &Handoff) -> Result<(), Flaw> {
        let (own, end, epoch) = (self.history.handoffs(), self.history.end(), handoff.header.epoch);
        let has_passed = own.epoch() > epoch || end.epoch == epoch && end.sequence >= handoff.header.sequence;
        if has_passed && handoff.recovery() > self.own_recovery() {
            return Err(StoreError::GivenUp { height: self.history.tip().height }.into());
        }
        Ok(self.epochs.extend(handoff)?)
    }

    fn own_recovery(&self) -> Option<Round> {
        self.history.handoffs().recoveries().filter_map(Handoff::recovery).max()
    }

    /// The peer has proved a commit.
    fn advance(&mut self, now: Time, mut job: Job) -> Result<(), StoreError> {
        let Turn { peer, began, bytes, .. } = job.turn;
        self.sources.forgive(peer);
        if job.patch.is_full() || !self.is_hole_after(job.patch.reach().point) {
            return self.finish(job);
        }
        if now - began > time_for(bytes, BYTES_PER_SECOND_AMPLE) {
            return self.pass_turn(now, job);
        }
        (job.turn.began, job.turn.bytes) = (now, 0);
        self.job = Some(job);
        Ok(())
    }

    fn fail(&mut self, now: Time, job: Job) -> Result<(), StoreError> {
        self.sources.shun(now, job.turn.peer, job.turn.wasted(now, self.committee()));
        self.pass_turn(now, job)
    }

    fn pass_turn(&mut self, now: Time, mut job: Job) -> Result<(), StoreError> {
        let Some(peer) = self.sources.next(now) else { return self.finish(job) };
        job.patch.rewind()?;
        job.turn = Turn::new(now, peer, job.patch.reach());
        self.job = Some(job);
        Ok(())
    }

    fn finish(&mut self, Job { patch, from, .. }: Job) -> Result<(), StoreError> {
        let Reach { point, height, .. } = patch.reach();
        patch.finish()?;
        let own_recovery = self.own_recovery();
        if let Some(tip) = &mut self.readable {
            for commit in self.history.commits_after(Point::of(tip)).map_while(Result::ok) {
                if !follows(tip, &commit) && self.epochs.newest_recovery() > own_recovery {
                    return Err(StoreError::GivenUp { height: self.history.tip().height });
                }
                commit.handoff().iter().try_for_each(|handoff| self.epochs.extend(handoff))?;
                *tip = tip_after(tip.clone(), &commit);
            }
        }
        // If the damage goes on, this notes where the next patch must begin.
        let more_damage = self.history.is_damaged_after(point);
        if height > from.height {
            tracing::info!(from = %from.height.next(), to = %height, more_damage, "fetched blocks that it lacked");
        }
        Ok(())
    }
}
