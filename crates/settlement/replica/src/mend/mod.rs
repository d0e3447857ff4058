//! Keeps history whole: fetches what the log has skipped or cannot read, and writes it into patches.
//!
//! One peer at a time is asked for the page of history that follows the patch. Nothing of a commit is kept
//! until its certificate has proved all of it. The peer that [leads](leads) begins a patch, and the others help with it.

mod anchor;
mod leads;
mod lengths;
mod page;
mod patience;
mod poll;
mod proof;
mod scrub;
mod seek;
mod sources;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub(crate) use anchor::{Anchor, Anchorer};
use leads::{Hole, Leads};
use lengths::{Lengths, Overrun};
use page::{PAGE_BYTES_MAX, READS_PER_BYTE_MAX};
pub(crate) use page::{Page, PageAsk};
use patience::Patience;
use poll::Poll;
use proof::{Flaw, Proof};
pub(crate) use scrub::Scrub;
pub(crate) use seek::FOR_THE_EDGE;
use seek::Seek;
use sources::Sources;
use switchyard_engine::budget::serving_time;
use switchyard_engine::wire::Request;
use switchyard_store::{History, Passage, Patch, Point, Reach, StoreError, follows, tip_after};
use switchyard_types::{
    Certificate, Committee, EpochChain, Handoff, Header, Height, Sequence, Time, Timestamp, Tip, ValidatorId,
    ValidatorSet,
};

use crate::Settings;
use crate::chores::STEP_INTERVAL;
use crate::download::Requests;

/// A validator that has just started, or has just been behind, has catching up to do first.
const QUIET_START: Duration = Duration::from_secs(3);
const BYTES_PER_SECOND: u64 = 8 << 20;
/// Beyond the [`Patience`], a peer earns time at this rate with each byte that it sends.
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
    /// It fetches the blocks since then all the same, since an archive lacks them.
    wanted_since: Option<Timestamp>,
    /// A replica that prunes behind an archive keeps the blocks after this time, so it fetches them too.
    archived_until: Option<Timestamp>,
    me: ValidatorId,
    /// It fills gaps from here on all the same, since accounts are to be read from here.
    floor: Option<Reach>,
    leads: Leads,
    /// Whom to ask within a patch, whoever has begun it.
    helpers: Sources,
    lengths: Lengths,
    patience: Patience,
    /// When the pages so far are paid for. It may ask for one step's worth ahead.
    paid_until: Time,
    /// Until then it asks for no further commit.
    rests_until: Time,
    job: Option<Job>,
    seek: Option<Seek>,
    /// For the start of each gap, the peers that have said that they hold nothing of it.
    lacking: BTreeMap<Point, ValidatorSet>,
    /// For the start of each damaged stretch, the peers that have said that they lack its first commit.
    lacking_damaged: BTreeMap<Point, ValidatorSet>,
    /// If the start's replay has met a hole: how far the history can be read from there. Nothing else is fetched then.
    readable: Option<Tip>,
}

struct Job {
    patch: Patch,
    from: Reach,
    /// The first commit with a block must be no older, or it would be pruned again.
    since: Timestamp,
    /// The answered question that has led to `from`.
    seek: Option<Seek>,
    leader: ValidatorId,
    /// Those that have lost a turn since the lead's time ran out. They get no other.
    spent: ValidatorSet,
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
    /// The turn waits for it.
    poll: Option<Poll>,
    /// Where the other peers have said that this commit ends. It has no allowance to keep until there.
    vouched_end: Option<Sequence>,
}

impl Turn {
    fn new(now: Time, peer: ValidatorId, after: Reach) -> Self {
        let (bytes, page, is_asked, poll, vouched_end) = Default::default();
        Self { peer, proof: Proof::after(after), began: now, bytes, page, is_asked, poll, vouched_end }
    }

    fn ask(&self) -> PageAsk {
        PageAsk { after: self.proof.point(), offset: self.page.len() as u32 }
    }

    fn is_overdue(&self, now: Time, patience: Duration, committee: Committee) -> bool {
        let first_wait = patience + serving_time(committee, PAGE_BYTES_MAX);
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
        let leads = Leads::new(settings.me, epochs.current().committee());
        let helpers = Sources::new(settings.me, epochs.current().committee());
        let lengths = Lengths::new(settings.me, epochs.current().committee());
        let paid_until = if readable.is_some() { Time(0) } else { Time(0) + QUIET_START };
        Self {
            history,
            epochs,
            retain: settings.retain,
            wanted_since: None,
            archived_until: None,
            me: settings.me,
            floor: None,
            leads,
            helpers,
            lengths,
            patience: Patience::default(),
            paid_until,
            rests_until: Time(0),
            job: None,
            seek: None,
            lacking: BTreeMap::new(),
            lacking_damaged: BTreeMap::new(),
            readable,
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.leads.reseat(committee);
        self.helpers.reseat(committee);
        self.lengths.committee = committee;
        self.lacking
            .values_mut()
            .for_each(|peers| *peers = peers.iter().filter(|&peer| committee.has(peer)).collect());
    }

    /// Returns whether that is a new wish, of which no peer has been asked yet.
    pub fn want_since(&mut self, wanted: Option<Timestamp>) -> bool {
        let is_new = std::mem::replace(&mut self.wanted_since, wanted) != wanted && wanted.is_some();
        if is_new {
            self.lacking.clear();
        }
        is_new
    }

    /// Returns whether it now wants older blocks than it has asked its peers for.
    pub fn keep_unarchived(&mut self, archived_until: Timestamp) -> bool {
        let before = self.since();
        // A floor that was chosen while nothing was known of the archive may lie far below what it lacks.
        if self.archived_until.replace(archived_until) == Some(Timestamp(0)) && self.since() > before {
            self.floor = None;
        }
        let wants_more = self.since() < before;
        if wants_more {
            self.lacking.clear();
        }
        wants_more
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

    pub fn awaited(&self) -> ValidatorSet {
        match self.job.as_ref().map(|job| &job.turn) {
            Some(Turn { poll: Some(poll), .. }) => poll.awaited.iter().collect(),
            Some(turn) => turn.is_asked.then_some(turn.peer).into_iter().collect(),
            None => self.seek.iter().map(|seek| seek.peer).collect(),
        }
    }

    /// How many blocks of its gaps it has yet to fetch, less the gaps of which every peer has said that it holds nothing.
    pub fn blocks_owed(&self) -> u64 {
        let peers = self.committee().size() - usize::from(self.committee().has(self.me));
        let is_open =
            |gap: &Range<Reach>| self.lacking.get(&gap.start.point).map_or(0, ValidatorSet::len) < peers;
        self.gaps().into_iter().filter(is_open).map(|gap| gap.end.height.0 - gap.start.height.0).sum()
    }

    /// Where the damaged stretches begin whose first commit every peer lacks.
    pub fn past_mending(&self) -> Vec<Point> {
        let are_all = |peers: &ValidatorSet| {
            self.committee().validators().all(|its| its == self.me || peers.contains(its))
        };
        self.lacking_damaged.iter().filter(|(_, peers)| are_all(peers)).map(|(start, _)| *start).collect()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.job.as_ref().map_or(0, |job| job.turn.page.len())
    }

    pub fn step(&mut self, now: Time, requests: &mut Requests) -> Result<(), StoreError> {
        let (committee, patience) = (self.committee(), self.patience.span());
        if let Some(job) = self.job.take_if(|job| job.turn.is_overdue(now, patience, committee)) {
            self.patience.note_silence(job.turn.peer, committee);
            self.blame(now, job)?;
        }
        if let Some(seek) = self.seek.take_if(|seek| seek.asked.is_some_and(|asked| now - asked > patience)) {
            self.patience.note_silence(seek.peer, committee);
            self.leads.sources.shun(now, seek.peer);
        }
        if let Some(poll) = self.job.as_mut().and_then(|job| job.turn.poll.as_mut()) {
            poll.ask_once(now, requests);
            return if poll.is_over(now, patience) { self.end_poll(now) } else { Ok(()) };
        }
        // Within a commit the peer's time is running, so a rest there would count against it.
        let rests = now < self.rests_until && self.job.as_ref().is_none_or(|job| job.turn.bytes == 0);
        if rests || now + STEP_INTERVAL < self.paid_until {
            return Ok(());
        }
        if self.job.is_none() && self.seek.is_none() && !self.has_cleared_the_way() {
            self.begin(now)?;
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
        self.helpers.committee
    }

    /// The time of the oldest block that it would keep.
    fn since(&self) -> Timestamp {
        let kept = self.retain.map_or(u64::MAX, |retain| retain.as_micros().try_into().unwrap_or(u64::MAX));
        let since = Timestamp(self.history.tip().time.0.saturating_sub(kept));
        self.wanted_since.into_iter().chain(self.archived_until).fold(since, Timestamp::min)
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

    fn begin(&mut self, now: Time) -> Result<(), StoreError> {
        let Some(peer) = self.leads.leader(now) else { return Ok(()) };
        if let Some(tip) = &self.readable {
            return self.begin_patch(now, peer, Reach::of(tip), Timestamp(0), None);
        }
        match self.leads.next_hole(now, peer, &self.history, self.gaps()) {
            Some(Hole::Damage(from)) => self.begin_patch(now, peer, from, Timestamp(0), None),
            // Only the gap's first commit can show whether that is too old to keep. If it is, a seek follows.
            Some(Hole::Gap(gap)) => self.begin_patch(now, peer, gap.start, self.fetched_since(), None),
            Some(Hole::Sought(seek)) => {
                self.seek = Some(seek);
                Ok(())
            }
            None => Ok(()),
        }
    }

    fn begin_patch(
        &mut self,
        now: Time,
        peer: ValidatorId,
        from: Reach,
        since: Timestamp,
        seek: Option<Seek>,
    ) -> Result<(), StoreError> {
        let patch = Patch::begin(&self.history, self.epochs.network(), from)?;
        let (spent, turn) = (ValidatorSet::default(), Turn::new(now, peer, from));
        self.helpers.follow(peer);
        self.job = Some(Job { patch, from, since, seek, leader: peer, spent, turn });
        Ok(())
    }

    /// Takes the answer of a peer that is [awaited](Self::awaited) to a [`Seek`] or a [`Poll`].
    pub fn take_resumption(
        &mut self,
        now: Time,
        peer: ValidatorId,
        end: Option<&(Certificate, Header)>,
    ) -> Result<(), StoreError> {
        self.learn_epochs()?;
        if let Some(poll) = self.job.as_mut().and_then(|job| job.turn.poll.as_mut()) {
            poll.take(&self.epochs, peer, end);
        }
        let Some(seek) = self.seek.take() else { return Ok(()) };
        let place = end.and_then(|end| seek.check(&self.epochs, end));
        // The commit that it has named may still begin within the gap.
        if place.is_none() && end.is_some() && seek.is_gap && !seek.is_for_edge {
            self.seek = Some(Seek { is_for_edge: true, asked: None, ..seek });
            return Ok(());
        }
        if let Some(named) = seek.named {
            return self.take_place(now, Seek { is_for_edge: false, ..seek }, Some(named));
        }
        // So may it within damage, if the history after it is whole.
        if !seek.is_gap && place.is_some_and(|place| !self.history.lies_in_damage(place.point)) {
            self.seek = Some(Seek { is_for_edge: true, named: place, asked: None, ..seek });
            return Ok(());
        }
        self.take_place(now, seek, place)
    }

    pub fn take_edge(&mut self, now: Time, point: Point, height: Height) -> Result<(), StoreError> {
        let Some(seek) = self.seek.take_if(|seek| seek.is_for_edge) else { return Ok(()) };
        let edge = seek.check_edge(point, height);
        let Some(named) = seek.named else { return self.take_place(now, seek, edge) };
        match edge.filter(|edge| edge.point < named.point && self.history.lies_in_damage(edge.point)) {
            Some(edge) => self.take_place(now, seek, Some(edge)),
            None => self.take_place(now, Seek { is_for_edge: false, ..seek }, Some(named)),
        }
    }

    fn take_place(&mut self, now: Time, seek: Seek, place: Option<Reach>) -> Result<(), StoreError> {
        let Seek { peer, since, places_left, .. } = seek;
        if let Some(from) = place {
            let seek =
                Seek { after: from.point, places_left: places_left - 1, named: None, asked: None, ..seek };
            return self.begin_patch(now, peer, from, since, Some(seek));
        }
        self.lacking.entry(seek.hole.start).or_default().insert(peer);
        let gaps = self.gaps();
        self.lacking.retain(|start, _| gaps.iter().any(|gap| gap.start.point == *start));
        self.pass_hole(now, peer, seek.hole.start);
        Ok(())
    }

    /// The leader holds nothing of the hole that begins at `start`.
    fn pass_hole(&mut self, now: Time, peer: ValidatorId, start: Point) {
        self.lengths.excuse(start, peer);
        if self.stands_still() {
            self.leads.sources.shun(now, peer);
        } else {
            self.leads.go_on(peer);
        }
    }

    /// The peer has nothing of use from where the job stands.
    fn take_lack(&mut self, now: Time, mut job: Job) -> Result<(), StoreError> {
        let (after, peer) = (job.patch.reach().point, job.turn.peer);
        let gap = self.gaps().into_iter().find(|gap| (gap.start.point..gap.end.point).contains(&after));
        if gap.is_none() && job.seek.is_none() && after == job.from.point {
            self.lacking_damaged.entry(after).or_default().insert(peer);
        }
        if peer != job.leader || after != job.from.point {
            // One that may hold a later part of the hole is still a rival, or a long commit could cover that part.
            if self.stands_still() || gap.is_some_and(|gap| self.lengths.is_excused(gap.start.point, peer)) {
                self.lengths.excuse(after, peer);
            }
            return self.fail(now, job);
        }
        self.charge(now, &job);
        // The peer may hold a later part of the hole.
        let seek = job.seek.take().unwrap_or_else(|| match &gap {
            Some(gap) => Seek::in_gap(peer, after..gap.end.point, self.fetched_since()),
            None => Seek::in_damage(peer, after..self.history.end()),
        });
        let seek = Seek { is_for_edge: seek.is_for_edge && seek.is_gap, ..seek };
        let has_left_damage = || seek.places_left == 0 && !self.history.lies_in_damage(after);
        if seek.hole.end <= after || !seek.is_gap && (self.stands_still() || has_left_damage()) {
            self.pass_hole(now, peer, seek.hole.start);
        } else if seek.places_left == 0 {
            self.lengths.excuse(seek.hole.start, peer);
            self.leads.adjourn(seek);
        } else if self.leads.is_over(now) {
            self.leads.adjourn(seek);
        } else {
            self.seek = Some(seek);
        }
        self.finish(job)
    }

    fn learn_epochs(&mut self) -> Result<(), StoreError> {
        let (handoffs, known) = (self.history.handoffs(), self.epochs.current().config.number);
        Ok(handoffs.after(known).iter().try_for_each(|handoff| self.epochs.extend(handoff))?)
    }

    /// Takes a page from the peer that is [awaited](Self::awaited).
    pub fn take(&mut self, now: Time, page: Page) -> Result<(), StoreError> {
        let Some(mut job) = self.job.take_if(|job| job.turn.is_asked && job.turn.ask() == page.ask) else {
            return Ok(());
        };
        if job.turn.bytes == 0 {
            self.patience.note_answer(job.turn.peer, now - job.turn.began, self.committee());
        }
        job.turn.is_asked = false;
        job.turn.bytes += page.bytes.len();
        self.paid_until = self.paid_until.max(job.turn.began) + time_for(page.bytes.len(), BYTES_PER_SECOND);
        self.learn_epochs()?;
        let passages = page.join(&mut job.turn.page);
        self.take_passages(now, job, passages)
    }

    /// The sender goes on, unless that would overrun its allowance after all.
    fn end_poll(&mut self, now: Time) -> Result<(), StoreError> {
        let mut job = self.job.take().expect("a poll belongs to a job");
        let poll = job.turn.poll.take().expect("its turn waits for it");
        job.turn.began = job.turn.began + (now - poll.asked.unwrap_or(now));
        job.turn.vouched_end = poll.end(self.committee());
        let unread = job.turn.vouched_end.map(|_| poll.unread).ok_or(Flaw::Overrun { doublings: 0 });
        self.take_passages(now, job, unread)
    }

    fn take_passages(
        &mut self,
        now: Time,
        mut job: Job,
        passages: Result<Vec<Passage>, Flaw>,
    ) -> Result<(), StoreError> {
        let before = job.patch.reach().point;
        let added = passages.and_then(|passages| self.add(&mut job, passages));
        let (after, peer) = (job.patch.reach().point, job.turn.peer);
        match added {
            Ok(()) if after == before => self.job = Some(job),
            Ok(()) => self.advance(now, job)?,
            Err(Flaw::Store(error)) => return Err(error),
            Err(Flaw::Overrun { doublings }) => self.take_overrun(now, job, doublings)?,
            Err(Flaw::Missing) => self.take_lack(now, job)?,
            Err(flaw) => {
                tracing::warn!(%peer, %flaw, "a peer sent wrong history");
                self.lengths.excuse(after, peer);
                self.blame(now, job)?;
            }
        }
        Ok(())
    }

    fn take_overrun(&mut self, now: Time, job: Job, doublings: u32) -> Result<(), StoreError> {
        match self.lengths.overrun(
            (now, self.leads.rounds),
            job.patch.reach().point,
            job.turn.peer,
            doublings,
        ) {
            Overrun::New => {
                self.charge(now, &job);
                self.pass_turn(now, job)
            }
            Overrun::Repeated => self.fail(now, job),
            Overrun::LastCall { silent } => {
                for peer in silent.iter() {
                    self.helpers.recall(peer);
                    self.leads.sources.recall(peer);
                }
                self.fail(now, job)
            }
        }
    }

    fn add(&mut self, job: &mut Job, passages: Vec<Passage>) -> Result<(), Flaw> {
        let Job { patch, turn, from, since, seek, .. } = job;
        // Looking notes the damage that it finds. So it waits for a page, or each place that a liar names would be a hole.
        if let Some(seek) = seek.as_mut().filter(|_| turn.proof.point() == from.point)
            && !self.is_hole_after(from.point)
        {
            seek.hole.end = from.point;
            return Err(Flaw::Missing);
        }
        let mut passages = passages.into_iter();
        while let Some(Passage { step, end }) = passages.next() {
            turn.proof.take_step(self.epochs.network(), &step)?;
            patch.push(&step)?;
            let after = patch.reach().point;
            let reached = turn.proof.point().sequence;
            if end.is_none() && turn.vouched_end.is_none_or(|vouched| reached >= vouched) {
                let length = turn.proof.check_length(self.lengths.allowed(after, turn.peer));
                if matches!(length, Err(Flaw::Overrun { doublings: 0 }))
                    && turn.proof.has_few_steps()
                    && turn.vouched_end.is_none()
                {
                    let others = self.lengths.others(turn.peer).collect();
                    turn.poll = Some(Poll::new(after, reached, passages.collect(), others));
                    return Ok(());
                }
                length?;
            }
            let Some((certificate, header)) = end.or_else(|| self.own_end(&turn.proof)) else { continue };
            if self.stands_still() && self.is_given_up_by(&header, &certificate) {
                return Err(StoreError::GivenUp { height: self.history.tip().height }.into());
            }
            turn.proof.check_end(&self.epochs, &certificate, &header)?;
            let has_first_block = patch.reach().height == from.height && header.height > from.height;
            if has_first_block && header.time < *since {
                return Err(Flaw::Missing);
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
            (turn.proof, turn.vouched_end) = (Proof::after(patch.reach()), None);
            self.lengths.advance(after, patch.reach().point, turn.peer);
            if !self.is_hole_after(patch.reach().point) {
                self.lengths.forget(patch.reach().point);
                break;
            }
        }
        Ok(())
    }

    /// The certificate that this validator holds for a long commit's last step so far. The commit ends there, or it would
    /// hide sound history.
    fn own_end(&self, proof: &Proof) -> Option<(Certificate, Header)> {
        proof.check_length(Some(0)).err()?;
        let Point { epoch, sequence } = proof.point();
        let own = self.history.passages_after(Point { epoch, sequence: Sequence(sequence.0 - 1) }).next()?;
        own.ok()?
            .end
            .filter(|(certificate, header)| proof.check_end(&self.epochs, certificate, header).is_ok())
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
        if has_passed && handoff.recovery().is_some_and(|its| !own.has_passed(its)) {
            return Err(StoreError::GivenUp { height: self.history.tip().height }.into());
        }
        Ok(self.epochs.extend(handoff)?)
    }

    /// The peer has proved a commit.
    fn advance(&mut self, now: Time, mut job: Job) -> Result<(), StoreError> {
        let Turn { peer, began, bytes, .. } = job.turn;
        self.helpers.forgive(peer);
        self.leads.credit(peer);
        if job.patch.is_full() || self.leads.is_over(now) || !self.is_hole_after(job.patch.reach().point) {
            return self.finish(job);
        }
        if now - began > time_for(bytes, BYTES_PER_SECOND_AMPLE) {
            return self.pass_turn(now, job);
        }
        (job.turn.began, job.turn.bytes) = (now, 0);
        self.job = Some(job);
        Ok(())
    }

    /// Puts the peer off for the time that its turn has wasted.
    fn charge(&mut self, now: Time, Job { turn, leader, .. }: &Job) {
        let wasted = turn.wasted(now, self.committee());
        self.helpers.put_off(now, turn.peer, wasted);
        if turn.peer == *leader {
            self.leads.sources.put_off(now, turn.peer, wasted);
        }
    }

    /// The peer is silent or wrong. That is its own fault wherever it is asked, so its lead waits too.
    fn blame(&mut self, now: Time, job: Job) -> Result<(), StoreError> {
        self.leads.sources.shun(now, job.turn.peer);
        self.fail(now, job)
    }

    fn fail(&mut self, now: Time, job: Job) -> Result<(), StoreError> {
        self.charge(now, &job);
        self.helpers.shun(now, job.turn.peer);
        self.pass_turn(now, job)
    }

    fn pass_turn(&mut self, now: Time, mut job: Job) -> Result<(), StoreError> {
        // An edge may be false, and an honest helper would be blamed for that.
        if job.seek.as_ref().is_some_and(|seek| seek.is_for_edge) && job.patch.reach().point == job.from.point
        {
            return self.finish(job);
        }
        if self.leads.is_over(now) {
            job.spent.insert(job.turn.peer);
        }
        let mut helpers = std::iter::from_fn(|| self.helpers.next(now)).take(job.spent.len() + 1);
        let Some(peer) = helpers.find(|peer| !job.spent.contains(*peer)) else { return self.finish(job) };
        job.patch.rewind()?;
        job.turn = Turn::new(now, peer, job.patch.reach());
        self.job = Some(job);
        Ok(())
    }

    fn finish(&mut self, Job { patch, from, .. }: Job) -> Result<(), StoreError> {
        let Reach { point, height, .. } = patch.reach();
        patch.finish()?;
        let logged = self.history.handoffs();
        if let Some(tip) = &mut self.readable {
            for commit in self.history.commits_after(Point::of(tip)).map_while(Result::ok) {
                if !follows(tip, &commit)
                    && self.epochs.newest_recovery().is_some_and(|its| !logged.has_passed(its))
                {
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
