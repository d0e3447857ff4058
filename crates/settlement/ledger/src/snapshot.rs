//! The committed state in pieces, made on another thread while execution goes on.
//!
//! The pieces are the outline, the pages of each table, the segments of ids, newest first, the pages of name counts,
//! and the open page of the book of names. Each is checked by the state root and those before it. The book's closed
//! pages never change, so no snapshot repeats them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use crate::Ledger;
use crate::accounts::Words;
use crate::column::{Column, Undos};
use crate::memo::ID_MEMO_BYTES;
use crate::names::NamePage;
use crate::register::{Extent, Segment};
use crate::state::Outline;
use crate::tables::{BlockUndo, PageTaker, PerTable, page_cells};

pub const PIECE_BYTES_MAX: usize = 128 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PagePiece {
    pub page: Vec<u8>,
    pub path: Vec<Siblings>,
}

/// What a piece after the outline holds: a page by its position, or a segment by its number.
pub(crate) enum Part {
    Page(Table, usize),
    Ids(u64),
    NameCounts(usize),
    OpenNamePage,
}

impl Outline {
    pub(crate) fn pages(&self, table: Table) -> usize {
        (self.tables[table as usize].fill.cells as usize).div_ceil(page_cells(table))
    }

    /// In the order of the pieces, from piece 1.
    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> + Send + use<> {
        let tables = Table::ALL.map(|table| (0..self.pages(table)).map(move |page| Part::Page(table, page)));
        let ids = self.ids.segments().rev().map(Part::Ids);
        let counts = (0..Words::pages_for(self.added.quota.cells)).map(Part::NameCounts);
        let open_page = (self.added.book.open_bytes > 0).then_some(Part::OpenNamePage);
        tables.into_iter().flatten().chain(ids).chain(counts).chain(open_page)
    }
}

/// Shares its pages with the ledger, which copies one only to change it before its piece is made.
pub struct Snapshot {
    header: Header,
    outline: Outline,
    tables: PerTable<PageTaker>,
    /// Those of the blocks that were executed but not committed, oldest first.
    undos: Vec<Arc<BlockUndo>>,
    ids: Vec<Arc<Segment<ID_MEMO_BYTES>>>,
    name_counts: Words,
    open_name_page: NamePage,
}

impl Ledger {
    /// The state at the certified height, unless that is 0, whose state is the genesis.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let (state, version) = (&self.state, self.certified_version());
        (version.header.height > Height(0)).then(|| Snapshot {
            header: version.header.clone(),
            outline: version.outline.clone(),
            tables: Table::ALL.map(|table| state.share_pages(table)),
            undos: self.versions_after(version.header.height).map(|later| later.undo.clone()).collect(),
            ids: state.ids.share_segments(&version.outline.ids),
            name_counts: state.quota.counts.share_pages(),
            open_name_page: state.book.open_page_at(&version.outline.added.book),
        })
    }
}

impl Snapshot {
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// How many closed pages of names it rests on.
    pub fn name_pages(&self) -> u64 {
        self.outline.added.book.closed_pages
    }

    pub fn piece_count(&self) -> u32 {
        1 + self.outline.parts().count() as u32
    }

    /// The same bytes on every validator, each piece at most [`PIECE_BYTES_MAX`].
    pub fn into_pieces(mut self) -> impl Iterator<Item = Vec<u8>> + Send {
        std::iter::once(encode(&self.outline)).chain(self.outline.parts().map(move |part| self.take(part)))
    }

    fn take(&mut self, part: Part) -> Vec<u8> {
        let undos = self.undos.iter();
        match part {
            Part::Page(table, page) => self.tables[table as usize](page, &self.undos),
            Part::Ids(number) => take_segment(&mut self.ids, &self.outline.ids, number),
            Part::NameCounts(page) => {
                take_page(&mut self.name_counts, page, undos.map(|undo| &undo.name_counts))
            }
            Part::OpenNamePage => encode(&self.open_name_page),
        }
    }
}

pub(crate) fn take_page<'a, const CELL: usize, const LEAF: usize>(
    column: &mut Column<CELL, LEAF>,
    position: usize,
    undos: impl Undos<'a, CELL>,
) -> Vec<u8> {
    let page = column.page_before(position, undos.clone()).into_owned();
    column.release_page(position);
    encode(&PagePiece { page, path: column.page_path_before(position, undos) })
}

fn take_segment<const MEMO: usize>(
    segments: &mut Vec<Arc<Segment<MEMO>>>,
    extent: &Extent,
    number: u64,
) -> Vec<u8> {
    let mut segment = Arc::unwrap_or_clone(segments.pop().expect("each number has its segment"));
    segment.truncate(extent.memos_in(number));
    encode(&segment)
}
