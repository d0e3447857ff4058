//! The first half of a start: reads the end of the log and judges whether it knows every vote. It changes nothing.
//!
//! A segment opens with all that is undecided, so only the newest is read. Damage anywhere else is a matter of
//! history, which is mended from peers.

use std::ops::Range;

use switchyard_types::{EpochChain, Genesis, Mark, NetworkId, Tip, ValidatorId};

use crate::format::*;
use crate::frame::{FRAME_HEADER_BYTES, Frame, Place, Span, Witness};
use crate::mark::{self, Found};
use crate::salvage::Contents;
use crate::segments::*;
use crate::state::State;
use crate::{Disks, Preamble, StoreError};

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
    pub(crate) mark: Option<Found>,
    pub(crate) state: State,
    /// The newest segment whose summary is sound.
    pub(crate) last: Segment,
    /// The last frame that counts. Whatever follows it is torn.
    pub(crate) end: Option<(Place, Witness)>,
    /// All before this has been synced, or cannot be read.
    pub(crate) synced: Place,
    /// The ends of the parts that cannot be read, one for each segment that has any.
    pub(crate) unreadable: Vec<Place>,
    /// Some frames before the end are lost.
    pub(crate) has_skipped: bool,
    pub(crate) losses: Losses,
    /// The log ends in a segment of an earlier format.
    pub(crate) is_inherited: bool,
}

impl Scan {
    /// Where the log's commits end.
    pub fn point(&self) -> Point {
        Point::of(&self.state.carried.tip)
    }

    /// It refuses the files of another network or of a later version.
    pub fn new(disks: &Disks, genesis: &Genesis) -> Result<Self, StoreError> {
        let Base { epochs, tip } = Base::genesis(genesis);
        let mut scan = Self {
            disks: disks.clone(),
            mark: mark::read(&*disks.mark, epochs.network())?,
            state: State::new(Carried::empty(tip)),
            last: Segment::default(),
            end: None,
            synced: Place::default(),
            unreadable: Vec::new(),
            has_skipped: false,
            losses: Losses::default(),
            is_inherited: false,
        };
        let frames = scan.read(epochs.network())?;
        let witnessed = frames.iter().map(|(_, _, witness)| witness.synced);
        scan.synced = witnessed.chain(scan.unreadable.iter().copied()).max().unwrap_or_default();
        for (item, span, witness) in frames {
            let end = scan.end();
            let opens_segment =
                matches!(item, Item::Summary(_)) && (witness.synced == end || scan.end.is_none());
            if span.start != end && !opens_segment {
                if end >= scan.synced {
                    break;
                }
                scan.has_skipped = true;
                scan.losses.skipped.push(end..span.start);
            }
            scan.follow(item, span);
            scan.end = Some((span.end(), witness));
        }
        Ok(scan)
    }

    /// The sound frames from the newest sound opening on.
    fn read(&mut self, network: &NetworkId) -> Result<Vec<(Item, Span, Witness)>, StoreError> {
        let mut segments = Vec::new();
        for number in list_segments(&*self.disks.data)?.into_iter().rev() {
            let contents = Contents::read(&*self.disks.data, number)?;
            self.is_inherited |= Preamble::check(&contents.bytes, network, &segment_name(number))?
                && !contents.bytes.starts_with(&Preamble::encode(network));
            let opening: Vec<_> = contents.frames(&[]).take(2).map(|its| Item::decode(its.payload)).collect();
            self.unreadable.extend(contents.unreadable);
            segments.push(contents);
            if matches!(opening[..], [Some(Item::Summary(_)), Some(Item::Carried(_))]) {
                break;
            }
        }
        let marked = self.mark.map(|found| found.marked.token);
        let mut tokens: Vec<_> = segments.iter().filter_map(Contents::token).chain(marked).collect();
        tokens.dedup();
        let decode = |frame: Frame| Some((Item::decode(frame.payload)?, frame.span, frame.witness));
        Ok(segments.iter().rev().flat_map(|contents| contents.frames(&tokens)).filter_map(decode).collect())
    }

    fn follow(&mut self, item: Item, span: Span) {
        self.losses.follow(&item, span, self.state.mark());
        match item {
            Item::Summary(summary) => {
                self.last = Segment { number: span.start.segment, summary };
                self.state.index.clear();
            }
            Item::Carried(carried) => self.state = State::new(*carried),
            item => self.state.apply(item, span),
        }
    }

    pub(crate) fn end(&self) -> Place {
        self.end.map(|(end, _)| end).unwrap_or_default()
    }

    /// What cannot be read may have been synced, so it never passes for a torn end.
    pub(crate) fn ends_unreadable(&self) -> bool {
        self.synced > self.end()
    }

    /// Why validator `me` may have signed something that this log does not know.
    pub(crate) fn amnesia(&self, me: ValidatorId) -> Option<String> {
        let Some((end, Witness { token, .. })) = self.end else {
            return Some("the data folder holds no log".into());
        };
        if let Some(place) = self.losses.of_votes().or(self.ends_unreadable().then_some(end)) {
            return Some(damaged(place).to_string());
        }
        let Some(Found { marked, owner, .. }) = self.mark else {
            return Some("the mark file is missing or damaged".into());
        };
        let (reached, due) = (self.state.mark(), marked.mark);
        if let Some(owner) = owner.filter(|owner| *owner != me) {
            Some(format!("the mark file is that of validator {owner}"))
        } else if token != marked.token {
            Some("the log was written under another mark: it is an old copy, or another validator's".into())
        } else if reached < due {
            Some(format!(
                "the log is older than the mark: it ends at checkpoint {} of epoch {}, short of {} of epoch {}",
                reached.serial, reached.epoch, due.serial, due.epoch
            ))
        } else if self.state.lapses() < marked.lapses {
            Some("an earlier start found that data had been lost".into())
        } else {
            None
        }
    }
}

/// The synced frames that are lost, as far as a vote may have been among them.
#[derive(Default)]
pub(crate) struct Losses {
    /// Less those that later frames have shown to hold only a part of a block.
    skipped: Vec<Range<Place>>,
    /// Where the newest checkpoint lies.
    checkpoint: Place,
    /// The newest checkpoint ends in bytes of one that was lost there.
    pub garbled: Option<Place>,
    /// Where the last proposal lies that a commit includes. One that was logged before it cannot extend it, and
    /// so is either committed or given up.
    settled: Place,
}

impl Losses {
    /// `mark` is that of the newest checkpoint before `item`.
    fn follow(&mut self, item: &Item, span: Span, mark: Mark) {
        match item {
            Item::Carried(_) => *self = Self { checkpoint: span.start, ..Self::default() },
            Item::Checkpoint(_) | Item::Amendment { kept: 0, .. } => {
                (self.checkpoint, self.garbled) = (span.start, None);
            }
            Item::Amendment { start, .. } => {
                let is_next = start.checkpoint.mark.serial == mark.serial + 1;
                let lost = self.skipped.last().filter(|lost| lost.start > self.checkpoint && !is_next);
                (self.checkpoint, self.garbled) = (span.start, self.garbled.or(lost.map(|lost| lost.start)));
            }
            Item::Proposal(stored) => self.skipped.retain(|lost| {
                let first_body = lost.start.plus(FRAME_HEADER_BYTES + size_of::<u8>());
                lost.end != span.start || stored.bodies.iter().all(|body| body.start != first_body)
            }),
            Item::Commit(commit) => {
                for StoredStep { proposal, execution, .. } in &commit.steps {
                    self.settled = self.settled.max(proposal.start);
                    self.skipped.retain(|lost| {
                        [proposal, execution].iter().all(|its| *lost != (its.start..its.end()))
                    });
                }
            }
            _ => {}
        }
    }

    /// Where the newest checkpoint may have been, or a proposal that is still undecided.
    fn of_votes(&self) -> Option<Place> {
        let open = self.skipped.iter().find(|lost| lost.end > self.settled.min(self.checkpoint));
        self.garbled.or(open.map(|lost| lost.start))
    }
}
