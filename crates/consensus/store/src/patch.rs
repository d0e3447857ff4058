//! Writes a patch: a file of commits from peers, which readers prefer to the log. It has a segment's frames.

use std::sync::Arc;

use switchyard_types::{Anchor, Certificate, Epoch, Header, NetworkId, Step, Tip};

use crate::format::*;
use crate::frame::{Place, Span, Witness};
use crate::log::Tail;
use crate::search::Keys;
use crate::segments::segment_name;
use crate::{History, Preamble, StoreError};

const DRAFT: &str = "patch.draft";
/// The file is synced this often, so that the log's syncs never queue behind much of it.
const UNSYNCED_BYTES_MAX: u32 = 512 << 10;

/// It checks nothing of what it is given. Only one may be open at a time.
pub struct Patch {
    history: History,
    tail: Tail,
    extent: Extent,
    index: Vec<IndexEntry>,
    /// The end of the last commit's frames.
    kept: Place,
    /// The steps since then.
    steps: Vec<StoredStep>,
    keys: Keys,
    anchor: Option<Anchor>,
}

impl Patch {
    /// The time of `from` may be too late, if it is not known. It then becomes that of the first block, so a search by time
    /// never passes over the hole before it.
    pub fn begin(history: &History, network: &NetworkId, from: Reach) -> Result<Self, StoreError> {
        let (disk, number) = (&history.0.disk, history.0.patches.lock().next_number());
        let file = disk.draft(DRAFT, network)?;
        let start = Place { segment: number, offset: Preamble::BYTES as u32 };
        let mut tail = Tail::new(file, start, Witness { token: 0, synced: start });
        let extent = Extent { from, to: from, index: Span { start, bytes: 0 } };
        let kept = tail.put(&Item::Extent(extent)).end();
        let (history, index, steps, keys) = (history.clone(), Vec::new(), Vec::new(), Keys::default());
        Ok(Self { history, tail, extent, index, kept, steps, keys, anchor: None })
    }

    /// The end of its last commit.
    pub fn reach(&self) -> Reach {
        self.extent.to
    }

    pub fn is_full(&self) -> bool {
        self.kept.offset >= self.history.0.segment_bytes
    }

    pub fn push(&mut self, step: &Step) -> Result<(), StoreError> {
        let Step { proposal, batches, execution } = step;
        let (epoch, bodies) = (self.reach().point.epoch, self.tail.put_bodies(&Vec::from_iter(batches)));
        let stored = Item::Proposal(StoredProposal { epoch, proposal: proposal.clone(), bodies });
        self.steps.push(StoredStep {
            sequence: proposal.sequence,
            proposal: self.tail.put(&stored),
            execution: self.tail.put(&Item::Execution(Arc::clone(execution))),
        });
        self.keys.add(step);
        self.extent.from.time =
            execution.headers.iter().map(|its| its.time).fold(self.extent.from.time, Ord::min);
        self.anchor = Some(proposal.anchor());
        if self.tail.unsynced_bytes() >= UNSYNCED_BYTES_MAX { self.tail.sync() } else { Ok(()) }
    }

    /// Makes a commit of the steps since the last, of which there must be one. `header` is the newest block.
    pub fn commit(&mut self, certificate: Certificate, header: Header) {
        let (epoch, last) = (self.reach().point.epoch, self.anchor.take().expect("a commit is never empty"));
        let next = Epoch::after(&header).filter(|_| header.epoch == epoch);
        let tip = Tip { header, anchor: next.map_or(last, |next| next.origin()) };
        let Keys { range: keys, fingerprints } = std::mem::take(&mut self.keys);
        let (reach, steps) = (Reach::of(&tip), std::mem::take(&mut self.steps));
        let commit = StoredCommit { epoch, steps, certificate, tip, keys, fingerprints };
        let span = self.tail.put(&Item::Commit(Box::new(commit)));
        self.index.push(IndexEntry { reach, keys, span });
        self.extent.from.time = self.extent.from.time.min(reach.time);
        (self.extent.to, self.kept) = (reach, span.end());
    }

    /// Drops the steps since the last commit.
    pub fn rewind(&mut self) -> Result<(), StoreError> {
        (self.steps, self.keys, self.anchor) = Default::default();
        self.tail.cut(self.kept)
    }

    /// Shows the commits to readers, once they are durable. Without any, it leaves no file.
    pub fn finish(mut self) -> Result<(), StoreError> {
        let disk = self.history.0.disk.clone();
        if self.index.is_empty() {
            return disk.remove(DRAFT);
        }
        self.rewind()?;
        let start = self.extent.index.start;
        self.extent.index = self.tail.put(&Item::Index(self.index));
        self.tail.overwrite(start, &Item::Extent(self.extent))?;
        disk.publish(self.tail.written()?, DRAFT, &segment_name(self.extent.number()))?;
        self.history.0.patches.lock().add(self.extent);
        Ok(())
    }
}
