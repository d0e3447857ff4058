//! The committed state in pieces, made on another thread while execution goes on.
//!
//! The pieces are the outline, the pages of each table and of the name counts, the segments of ids, newest first, the
//! open page of the book of names, and the roster. A page is checked by the outline alone, and any other piece by those before it. The
//! book's closed pages never change, so no snapshot repeats them.
//!
//! A snapshot copies a few pages at a time from the running ledger, and takes them back to its own block by what the
//! blocks since have overwritten. So no block copies anything for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_application::{Lend, Snapshot, StateSize};
use switchyard_types::{Height, Siblings, Table, encode};

use crate::Ledger;
use crate::accounts::Words;
use crate::column::Capture;
use crate::memo::ID_MEMO_BYTES;
use crate::names::NamePage;
use crate::register::Segment;
use crate::state::Outline;
use crate::tables::{BlockUndo, PerTable, page_cells};

pub const PIECE_BYTES_MAX: usize = 128 << 10;
/// Execution waits while so many are copied, which takes about 0.2 ms.
const PAGES_PER_LOAN: usize = 16;
/// A busy ledger is locked for half of the time. Packing the pages of so many loans outlasts an execution, so little time goes on waiting.
const LOANS_IN_A_ROW: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PagePiece {
    pub page: Vec<u8>,
    pub path: Vec<Siblings>,
}

impl PagePiece {
    /// The page within an encoded piece.
    pub fn page_in(piece: &[u8]) -> Option<&[u8]> {
        let (length, rest) = piece.split_first_chunk()?;
        rest.get(..u32::from_le_bytes(*length) as usize)
    }
}

/// What a piece holds: a page by its position, or a segment by its number.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Outline,
    Page(Table, usize),
    NameCounts(usize),
    Ids(u64),
    OpenNamePage,
    Roster(usize),
}

impl Outline {
    pub(crate) fn pages(&self, table: Table) -> usize {
        (self.tables[table as usize].fill.cells as usize).div_ceil(page_cells(table))
    }

    /// In the order of the pieces.
    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> + Clone + Send + use<> {
        let tables = Table::ALL.map(|table| (0..self.pages(table)).map(move |page| Part::Page(table, page)));
        let counts = (0..Words::pages_for(self.added.quota.cells)).map(Part::NameCounts);
        let ids = self.ids.segments().rev().map(Part::Ids);
        let open_page = (self.added.book.open_bytes > 0).then_some(Part::OpenNamePage);
        std::iter::once(Part::Outline)
            .chain(tables.into_iter().flatten())
            .chain(counts)
            .chain(ids)
            .chain(open_page)
            .chain((0..self.added.members.piece_count()).map(Part::Roster))
    }

    pub(crate) fn size(&self) -> StateSize {
        let tables: usize = Table::ALL.iter().map(|table| self.pages(*table)).sum();
        let pages = tables + Words::pages_for(self.added.quota.cells);
        let others = 1 + self.ids.segments().count() + usize::from(self.added.book.open_bytes > 0);
        StateSize {
            pieces: (pages + others + self.added.members.piece_count()) as u32,
            loose_pieces: pages as u32,
            submissions: self.ids.end,
            recent_submissions: self.ids.len(),
        }
    }
}

struct PieceMaker<Parts> {
    outline: Outline,
    /// Those of the pieces that are still to be made.
    parts: Parts,
    /// The next few pages, as later blocks have left them.
    copies: VecDeque<Vec<u8>>,
    committed: Receiver<Arc<BlockUndo>>,
    tables: PerTable<Capture>,
    name_counts: Capture,
    ids: Vec<Arc<Segment<ID_MEMO_BYTES>>>,
    open_name_page: NamePage,
}

impl Ledger {
    /// That of the certified state.
    pub fn size(&self) -> StateSize {
        self.certified_version().outline.size()
    }

    /// The state at the certified height, unless that is 0, whose state is the genesis. No piece is longer than
    /// [`PIECE_BYTES_MAX`].
    pub fn snapshot(&self) -> Option<Snapshot<Self>> {
        let height = Some(self.certified().height).filter(|height| *height > Height(0))?;
        let (state, outline, undos) =
            (&self.state, &self.certified_version().outline, self.undos_after(height));
        let (watcher, committed) = channel();
        self.snapshots.lock().expect("nothing panics under this lock").push(watcher);
        let mut maker = PieceMaker {
            outline: outline.clone(),
            parts: outline.parts(),
            copies: VecDeque::new(),
            committed,
            tables: Table::ALL.map(|table| state.capture_before(table, undos.clone())),
            name_counts: state.quota.counts.capture_before(undos.map(|undo| &undo.name_counts)),
            ids: state.ids.share_segments(&outline.ids),
            open_name_page: state.book.open_page_at(&outline.added.book),
        };
        Some(Snapshot::new(outline.size().pieces, outline.added.book.closed_pages, move |lend| {
            maker.make(lend)
        }))
    }

    /// None unless the part is a page.
    fn certified_page(&self, part: Part) -> Option<Vec<u8>> {
        let (state, undos) = (&self.state, self.undos_after(self.certified().height));
        match part {
            Part::Page(table, position) => Some(state.page_before(table, position, undos)),
            Part::NameCounts(position) => {
                Some(state.quota.counts.page_before(position, undos.map(|undo| &undo.name_counts)))
            }
            _ => None,
        }
    }
}

impl<Parts: Iterator<Item = Part> + Clone> PieceMaker<Parts> {
    fn make(&mut self, lend: &Lend<Ledger>) -> Option<Vec<u8>> {
        if self.copies.is_empty() {
            let mut parts = self.parts.clone();
            for loans in 1..=LOANS_IN_A_ROW {
                lend(&mut |ledger| {
                    let next = parts.by_ref().take(PAGES_PER_LOAN);
                    self.copies.extend(next.map_while(|part| ledger.certified_page(part)));
                });
                if self.copies.len() < loans * PAGES_PER_LOAN {
                    break;
                }
            }
            // This comes second, so that it covers every block that the copies show.
            self.committed.try_iter().for_each(|undo| undo.note_in(&mut self.tables, &mut self.name_counts));
        }
        let mut page_of = |capture: &mut Capture| {
            let mut page = self.copies.pop_front().expect("the page has been copied");
            encode(&PagePiece { path: capture.take_back(&mut page), page })
        };
        Some(match self.parts.next()? {
            Part::Outline => encode(&self.outline),
            Part::Page(table, _) => page_of(&mut self.tables[table as usize]),
            Part::NameCounts(_) => page_of(&mut self.name_counts),
            Part::Ids(number) => {
                let mut segment = Arc::unwrap_or_clone(self.ids.pop().expect("each number has its segment"));
                segment.truncate(self.outline.ids.memos_in(number));
                encode(&segment)
            }
            Part::OpenNamePage => encode(&self.open_name_page),
            Part::Roster(number) => self.outline.added.members.piece(number),
        })
    }
}
