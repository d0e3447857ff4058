//! The committed state in pieces, made on another thread while execution goes on.
//!
//! The pieces are the outline, the pages of balances, the pages of holders, the segments of ids, newest
//! first, the segments of version 1 names, newest first, the pages of name counts, and the open page of the book
//! of names. Each is checked by the state root and those before it. The book's closed pages never change, so
//! no snapshot repeats them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_application::Snapshot;

use crate::Ledger;
use crate::accounts::{AccountsUndo, Balances, Holders};
use crate::column::{Column, Undos};
use crate::formats::*;
use crate::memo::{ID_MEMO_BYTES, NAME_MEMO_BYTES};
use crate::names::NamePage;
use crate::register::{Extent, Segment};
use crate::state::Outline;

pub const PIECE_BYTES_MAX: usize = 128 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PagePiece {
    pub page: Vec<u8>,
    pub path: Vec<Siblings>,
}

/// What a piece after the outline holds: a page by its position, or a segment by its number.
pub(crate) enum Part {
    Balances(usize),
    Holders(usize),
    Ids(u64),
    Names(u64),
    NameCounts(usize),
    OpenNamePage,
}

impl Outline {
    /// In the order of the pieces, from piece 1.
    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> + Send + use<> {
        let balances = (0..Balances::pages_for(self.accounts)).map(Part::Balances);
        let holders = (0..Holders::pages_for(self.accounts)).map(Part::Holders);
        let ids = self.ids.segments().rev().map(Part::Ids);
        let names = self.names.segments().rev().map(Part::Names);
        let counts = (0..Balances::pages_for(self.added.quota.cells)).map(Part::NameCounts);
        let open_page = (self.added.book.open_bytes > 0).then_some(Part::OpenNamePage);
        balances.chain(holders).chain(ids).chain(names).chain(counts).chain(open_page)
    }
}

/// Shares its pages with the ledger, which copies one only to change it before its piece is made.
pub(crate) struct Shared {
    outline: Outline,
    balances: Balances,
    holders: Holders,
    /// Those of the blocks that were executed but not committed, oldest first.
    undos: Vec<Arc<AccountsUndo>>,
    ids: Vec<Arc<Segment<ID_MEMO_BYTES>>>,
    names: Vec<Arc<Segment<NAME_MEMO_BYTES>>>,
    name_counts: Balances,
    open_name_page: NamePage,
}

impl Ledger {
    /// The state at the certified height.
    pub(crate) fn share(&self) -> Shared {
        let (state, version) = (&self.state, &self.versions[0]);
        Shared {
            outline: version.outline.clone(),
            balances: state.accounts.balances.share_pages(),
            holders: state.accounts.holders.share_pages(),
            undos: self.versions.range(1..).map(|later| later.undo.clone()).collect(),
            ids: state.ids.share_segments(&version.outline.ids),
            names: state.names.share_segments(&version.outline.names),
            name_counts: state.quota.counts.share_pages(),
            open_name_page: state.book.open_page_at(&version.outline.added.book),
        }
    }
}

impl From<Shared> for Snapshot<Ledger> {
    fn from(mut shared: Shared) -> Self {
        let (outline, parts) = (encode(&shared.outline), shared.outline.parts());
        let (count, closed_pages) =
            (1 + shared.outline.parts().count() as u32, shared.outline.added.book.closed_pages);
        let mut pieces = std::iter::once(outline).chain(parts.map(move |part| shared.take(part)));
        Self::new(count, closed_pages, move |_| pieces.next())
    }
}

impl Shared {
    fn take(&mut self, part: Part) -> Vec<u8> {
        let undos = self.undos.iter();
        match part {
            Part::Balances(page) => take_page(&mut self.balances, page, undos.map(|undo| &undo.balances)),
            Part::Holders(page) => take_page(&mut self.holders, page, undos.map(|undo| &undo.holders)),
            Part::Ids(number) => take_segment(&mut self.ids, &self.outline.ids, number),
            Part::Names(number) => take_segment(&mut self.names, &self.outline.names, number),
            Part::NameCounts(page) => {
                take_page(&mut self.name_counts, page, undos.map(|undo| &undo.name_counts))
            }
            Part::OpenNamePage => encode(&self.open_name_page),
        }
    }
}

fn take_page<'a, const CELL: usize, const LEAF: usize, const PAGE_DEPTH: usize>(
    column: &mut Column<CELL, LEAF, PAGE_DEPTH>,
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
