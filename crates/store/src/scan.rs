//! The first half of a start: reads the log from a base onwards and judges it, changing nothing.

use switchyard_types::*;

use crate::format::*;
use crate::frame::{Frame, Place};
use crate::mark::{self, Marked};
use crate::reader::Reader;
use crate::segments::*;
use crate::state::State;
use crate::{Disks, Preamble, StoreError};

/// A segment that cannot be read at once is read in parts of this size, as far as that goes.
const SALVAGE_BYTES: usize = 512;

/// A point of the chain whose ledger state the caller has: the genesis or a snapshot.
#[derive(Clone)]
pub struct Base {
    pub epochs: EpochChain,
    pub tip: Tip,
}

impl Base {
    pub fn genesis(genesis: &Genesis) -> Self {
        let epochs = EpochChain::new(genesis);
        Self { tip: Tip { header: genesis.header(), anchor: epochs.current().origin() }, epochs }
    }
}

pub struct Scan {
    pub(crate) disks: Disks,
    pub(crate) base: Base,
    pub(crate) marked: Option<Marked>,
    pub(crate) prefix: Option<Prefix>,
    pub(crate) damage: Option<StoreError>,
}

/// The log as far as it is sound.
pub(crate) struct Prefix {
    pub state: State,
    /// The oldest segment whose commits can be read.
    pub first: Option<Segment>,
    pub last: Segment,
    /// What lies between these two may never have been synced.
    pub synced: Place,
    pub end: Place,
}

/// The two frames that open a segment.
struct Opening {
    summary: Summary,
    carried: Carried,
    /// Where the segment before it ended.
    follows: Place,
    end: Place,
}

impl Scan {
    pub fn new(disks: &Disks, base: Base) -> Result<Self, StoreError> {
        let marked = mark::read(&*disks.mark, base.epochs.network())?.map(|(marked, _)| marked);
        let mut scan = Self { disks: disks.clone(), base, marked, prefix: None, damage: None };
        let numbers = list_segments(&*disks.data)?;
        let start = scan.start(&numbers)?;
        for &number in numbers.iter().filter(|number| **number >= start) {
            let (bytes, is_readable) = scan.read(number)?;
            let whole = scan.follow(number, &bytes)?;
            let end = scan.prefix.as_ref().map_or(Place { segment: start, offset: 0 }, |prefix| prefix.end);
            let token = marked.map_or(disks.fresh_token, |marked| marked.token);
            if !whole || !is_readable || Frame::any_synced_past(&bytes, number, token, end) {
                scan.damage = Some(damaged(end));
                break;
            }
        }
        if let Some(prefix) = &mut scan.prefix {
            prefix.first = first_segment(&mut Reader::new(&disks.data), &numbers, prefix.last)?;
        }
        Ok(scan)
    }

    /// Whether the log's history runs through the base. If not, opening goes on from the base.
    pub fn holds_base(&self) -> bool {
        let Some(Prefix { first: Some(first), state, .. }) = &self.prefix else { return false };
        (first.summary.reach.point..=Point::of(&state.carried.tip)).contains(&Point::of(&self.base.tip))
    }

    /// Whether the log has passed the base, and no replay leads from the one to the other.
    pub(crate) fn is_stranded(&self) -> bool {
        let is_ahead = |prefix: &Prefix| Point::of(&prefix.state.carried.tip) > Point::of(&self.base.tip);
        !self.holds_base() && self.prefix.as_ref().is_some_and(is_ahead)
    }

    /// The oldest segment that a replay from the base reads.
    fn start(&self, numbers: &[u32]) -> Result<u32, StoreError> {
        let (mut reader, base) = (Reader::new(&self.disks.data), Point::of(&self.base.tip));
        let mut needed = None;
        for segment in reader.segments(numbers.iter().rev().copied()) {
            let Segment { number, summary } = segment?;
            if summary.reach.point <= base {
                needed.get_or_insert(summary.needs);
            }
            if needed.is_some_and(|needed| number <= needed)
                && self.opening(number, &self.read(number)?.0)?.is_some()
            {
                return Ok(number);
            }
        }
        Ok(numbers.first().copied().unwrap_or_default())
    }

    /// As much of the segment's start as can be read, and whether that is all of it. What cannot be read may
    /// have been synced, so it must never pass for a torn end.
    fn read(&self, number: u32) -> Result<(Vec<u8>, bool), StoreError> {
        let mut bytes = Vec::new();
        let mut read = || {
            let Some(file) = self.disks.data.open(&segment_name(number))? else { return Ok(()) };
            let size = file.size()?;
            match file.read(0, size as usize) {
                Err(StoreError::Damaged { .. }) => (0..size)
                    .step_by(SALVAGE_BYTES)
                    .try_for_each(|offset| file.read(offset, SALVAGE_BYTES).map(|part| bytes.extend(part))),
                all => all.map(|all| bytes = all),
            }
        };
        match read() {
            Err(StoreError::Damaged { .. }) => Ok((bytes, false)),
            result => result.map(|()| (bytes, true)),
        }
    }

    fn opening(&self, number: u32, bytes: &[u8]) -> Result<Option<Opening>, StoreError> {
        let known = Preamble::check(bytes, self.base.epochs.network(), &segment_name(number))?;
        let mut frames = frames(bytes, Place { segment: number, offset: Preamble::BYTES as u32 });
        let (true, Some(first), Some(second)) = (known, frames.next(), frames.next()) else {
            return Ok(None);
        };
        Ok(match (Item::decode(first.payload), Item::decode(second.payload)) {
            (Some(Item::Summary(summary)), Some(Item::Carried(carried))) => Some(Opening {
                summary,
                carried: *carried,
                follows: first.witness.synced,
                end: second.span.end(),
            }),
            _ => None,
        })
    }

    /// Extends the prefix by the segment's sound frames. False if they cannot be the log's next frames.
    fn follow(&mut self, number: u32, bytes: &[u8]) -> Result<bool, StoreError> {
        let Some(Opening { summary, carried, follows, mut end }) = self.opening(number, bytes)? else {
            return Ok(true);
        };
        let mut state = State::new(carried);
        if let Some(before) = &mut self.prefix {
            let unbridged = summary.follows_gap && summary.reach.point > Point::of(&self.base.tip);
            if unbridged || (before.last.number + 1, before.end) != (number, follows) {
                return Ok(false);
            }
            state.handoffs = std::mem::take(&mut before.state.handoffs);
        }
        let mut synced = follows;
        let whole = frames(bytes, end).all(|frame| {
            let Some(item) = Item::decode(frame.payload) else { return false };
            state.apply(item, frame.span);
            (synced, end) = (frame.witness.synced, frame.span.end());
            true
        });
        self.prefix = Some(Prefix { state, first: None, last: Segment { number, summary }, synced, end });
        Ok(whole)
    }
}

fn frames(segment: &[u8], mut place: Place) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        Frame::read(segment.get(place.offset as usize..)?, place).inspect(|frame| place = frame.span.end())
    })
}

/// The oldest segment from which no file is missing that a commit refers to.
fn first_segment(reader: &mut Reader, numbers: &[u32], last: Segment) -> Result<Option<Segment>, StoreError> {
    let mut runs = numbers.chunk_by(|number, next| number + 1 == *next);
    let lowest = runs.find(|run| run.contains(&last.number)).map_or(last.number, |run| run[0]);
    let is_whole =
        |segment: &Result<Segment, _>| segment.as_ref().map_or(true, |its| its.summary.needs >= lowest);
    reader.segments(lowest..=last.number).find(is_whole).transpose()
}
