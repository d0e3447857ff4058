//! Leaves out of a payload what an acceptance repeats of its hold.
//!
//! A line that accepts a hold repeats the hold's accounts, amount and labels, and names it by a hash of the rest. That is over half
//! of such a submission's random bytes, and every validator was sent them a moment ago. So each keeps the line that would accept each
//! recent hold, and an author *cites* it by the hold's batch and place.
//!
//! An author cites only batches that have committed, which everybody must get in any case. So no liar can have it cite what
//! others lack. A validator that has missed the cited batch reads the payload once it has fetched that.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::{
    Action, Batch, BatchId, Content, Glance, HoldId, Line, Operation, Submission, Time, Timestamp, hold_id,
};

use crate::Map;
use crate::budget::{HOLDS_BYTES_MAX, STRAY_HOLDS_BYTES_MAX};

/// The start of a batch's digest. A collision only has a payload's batches fetched.
pub type BatchKey = [u8; 6];
/// A batch's key, and the place of a hold among those of that batch.
pub(super) type Citation = [u8; 8];

/// An author cites only the newest holds, so that a peer which is a little ahead of it still has them.
const CITED_BYTES_MAX: usize = HOLDS_BYTES_MAX / 3 * 2;
const CITED_AGE_MAX: Duration = Duration::from_secs(3);
const KEPT_AGE_MAX: Duration = Duration::from_secs(5);
/// What a page and a line count for beside their bytes, with their places in the indexes.
const PAGE_BYTES: usize = 160;
const LINE_BYTES: usize = 24;

/// A line that holds ends with this number and a time. One that accepts ends with the next number, the hold's id and an amount.
const HOLD: u8 = 1;
const ACCEPT: u8 = 2;

/// How a batch has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// In a payload of the leader's or a busy origin's, of which everybody keeps the holds.
    Stream,
    /// It has been fetched, or has committed.
    Other,
    /// From another author, which may be about to count as one of those. Liars can push out only such holds.
    Stray,
}

/// The lines that would accept the holds of one batch.
struct Page {
    batch: BatchId,
    since: Time,
    /// What its shelf had been given before it.
    offset: usize,
    is_citable: bool,
    lines: Vec<u8>,
    ends: Vec<u32>,
}

#[derive(Default)]
struct Shelf {
    pages: Map<BatchKey, Page>,
    /// Oldest first.
    order: VecDeque<BatchKey>,
    given_bytes: usize,
}

#[derive(Default)]
pub struct RecentHolds {
    main: Shelf,
    strays: Shelf,
    /// Those that may be cited, by the start of their ids.
    committed: Map<u64, Citation>,
}

fn key_of(batch: BatchId) -> BatchKey {
    *batch.digest.0.first_chunk().expect("a digest is longer")
}

/// The start of the id of the hold that a line accepts, if it seems to end with that.
fn accepted_by(encoding: &[u8]) -> Option<u64> {
    let [ACCEPT, hold @ ..] = encoding.last_chunk::<{ 1 + size_of::<(HoldId, u64)>() }>()? else {
        return None;
    };
    hold.first_chunk().copied().map(u64::from_le_bytes)
}

/// The line that takes all of the hold, if the submission's only line places one. It need not have been checked.
fn acceptance_of(glance: Glance) -> Option<Line> {
    let [HOLD, ..] = glance.encoding.last_chunk::<{ 1 + size_of::<Timestamp>() }>()? else { return None };
    let Content { id, terms, action: Action::Lines(mut lines), .. } =
        (glance.weight == 1).then(|| borsh::from_slice::<Submission>(glance.encoding).ok())??.content
    else {
        return None;
    };
    let mut line = lines.pop().filter(|line| matches!(line.detail.operation, Operation::Hold { .. }))?;
    let hold = hold_id(terms.generation?, line.transfer.from, id, 0);
    line.detail.operation = Operation::Accept { hold, held: line.transfer.amount };
    Some(line)
}

impl Page {
    fn line(&self, place: usize) -> Option<&[u8]> {
        let end = *self.ends.get(place)? as usize;
        Some(&self.lines[place.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..end])
    }

    fn holds(&self) -> impl Iterator<Item = (u16, u64)> {
        (0..).map_while(|place| Some((place, accepted_by(self.line(place.into())?)?)))
    }
}

impl Shelf {
    fn oldest(&self) -> Option<&Page> {
        self.order.front().map(|key| &self.pages[key])
    }

    fn bytes(&self) -> usize {
        self.oldest().map_or(0, |oldest| self.given_bytes - oldest.offset)
    }

    fn add(&mut self, now: Time, batch: &Batch, is_citable: bool) {
        let (key, mut lines, mut ends) = (key_of(batch.id()), Vec::new(), Vec::new());
        if self.pages.contains_key(&key) {
            return;
        }
        for line in batch.glances().filter_map(acceptance_of) {
            borsh::to_writer(&mut lines, &line).expect("a vector takes any bytes");
            ends.push(lines.len() as u32);
        }
        if !ends.is_empty() {
            lines.shrink_to_fit();
            let offset = self.given_bytes;
            self.given_bytes += PAGE_BYTES + lines.len() + ends.len() * LINE_BYTES;
            self.pages.insert(key, Page { batch: batch.id(), since: now, offset, is_citable, lines, ends });
            self.order.push_back(key);
        }
    }

    /// Takes out the oldest page, if it is too old or there are too many.
    fn shed(&mut self, now: Time, bytes_max: usize) -> Option<Page> {
        let is_due = now - self.oldest()?.since > KEPT_AGE_MAX || self.bytes() > bytes_max;
        self.order.pop_front_if(|_| is_due).and_then(|key| self.pages.remove(&key))
    }
}

impl RecentHolds {
    pub fn add(&mut self, now: Time, batch: &Batch, source: Source) {
        let shelf = if source == Source::Stray { &mut self.strays } else { &mut self.main };
        shelf.add(now, batch, source == Source::Stream);
        self.forget_old(now);
    }

    pub fn forget_old(&mut self, now: Time) {
        while self.strays.shed(now, STRAY_HOLDS_BYTES_MAX).is_some() {}
        while let Some(page) = self.main.shed(now, HOLDS_BYTES_MAX) {
            if !self.committed.is_empty() {
                page.holds().for_each(|(_, hold)| _ = self.committed.remove(&hold));
            }
        }
    }

    pub fn note_commit(&mut self, batch: BatchId) {
        let key = key_of(batch);
        let page = self.main.pages.get(&key).filter(|page| page.batch == batch && page.is_citable);
        for (place, hold) in page.into_iter().flat_map(Page::holds) {
            let mut citation = Citation::default();
            borsh::to_writer(&mut citation[..], &(key, place)).expect("they fit");
            self.committed.insert(hold, citation);
        }
    }

    fn page(&self, key: &BatchKey) -> Option<&Page> {
        self.main.pages.get(key).or_else(|| self.strays.pages.get(key))
    }

    pub fn has(&self, key: &BatchKey) -> bool {
        self.page(key).is_some()
    }

    /// The start of `record`, and a citation that stands for the rest.
    pub(super) fn cite<'a>(&self, now: Time, record: &'a [u8]) -> Option<(&'a [u8], Citation)> {
        let citation = *self.committed.get(&accepted_by(record)?)?;
        let page = self.page(&cited_batch(citation))?;
        let is_new =
            now - page.since < CITED_AGE_MAX && self.main.given_bytes - page.offset < CITED_BYTES_MAX;
        Some((record.strip_suffix(self.line(citation).filter(|_| is_new)?)?, citation))
    }

    pub(super) fn line(&self, citation: Citation) -> Option<&[u8]> {
        let [.., low, high] = citation;
        self.page(&cited_batch(citation))?.line(u16::from_le_bytes([low, high]).into())
    }

    pub fn bytes(&self) -> usize {
        self.main.bytes() + self.strays.bytes()
    }
}

pub(super) fn cited_batch(citation: Citation) -> BatchKey {
    *citation.first_chunk().expect("it starts with that")
}
