//! Builds a ledger from an earlier state and the deltas since. Each page is brought up to date before it is hashed, and
//! nothing is believed until the whole has the certified root.

use std::collections::BTreeMap;
use std::sync::Mutex;

use switchyard_application::Restore;
use switchyard_parallel as parallel;
use switchyard_types::*;

use super::{COLUMNS, Cells, PerColumn, Piece, cells_in, shape_of};
use crate::accounts::Words;
use crate::names::NamePage;
use crate::pages::{Page, SLAB_PAGES, put_in_one_slab};
use crate::snapshot::{PagePiece, Part};
use crate::state::Outline;
use crate::tables::{page_cells, page_of};
use crate::{Ledger, Restorer};

/// A delta that has been read back, and is not checked yet.
#[derive(Default)]
pub struct Delta {
    outline: Vec<u8>,
    cells: PerColumn<Vec<Cells>>,
    ids: BTreeMap<u64, Vec<u8>>,
    open_name_page: Vec<u8>,
    roster: Vec<Vec<u8>>,
}

/// The state to which the first delta applies.
pub enum DeltaBase<'a> {
    Genesis(Box<Ledger>),
    /// Reads a piece.
    Snapshot(&'a (dyn Fn(u32) -> Option<Vec<u8>> + Sync)),
}

impl Delta {
    pub fn push(&mut self, piece: &[u8]) -> Option<()> {
        match borsh::from_slice(piece).ok()? {
            Piece::Outline(outline) => self.outline = outline,
            Piece::Ids(number, segment) => _ = self.ids.insert(number, segment),
            Piece::OpenNamePage(page) => self.open_name_page = page,
            Piece::Roster(piece) => self.roster.push(piece),
            Piece::Cells(cells) => {
                let (column, count) = (usize::from(cells.column), cells.numbers.len());
                let is_sound = count > 0 && cells.bytes.len() == count * shape_of(column).cell_bytes();
                self.cells.get_mut(column).filter(|_| is_sound)?.push(cells);
            }
        }
        Some(())
    }

    /// How many closed pages of names its last state rests on, and the digest of the last.
    pub fn closed_pages(&self) -> Option<(u64, Digest)> {
        let (outline, open) = (decode::<Outline>(&self.outline)?, decode::<NamePage>(&self.open_name_page)?);
        Some((outline.added.book.closed_pages, open.before))
    }

    /// `pages` are those of the column from position `first` on. An empty one stands for zeros.
    fn write_into(&self, column: usize, first: usize, pages: &mut [Vec<u8>]) {
        let (cell_bytes, cells) = (shape_of(column).cell_bytes(), page_cells(shape_of(column)));
        let (start, pieces) = (first * cells, &self.cells[column]);
        let is_earlier = |number: &u32| (*number as usize) < start;
        for piece in &pieces[pieces.partition_point(|its| its.numbers.last().is_some_and(is_earlier))..] {
            let all = piece.numbers.iter().zip(piece.bytes.chunks_exact(cell_bytes));
            for (number, cell) in all.skip(piece.numbers.partition_point(is_earlier)) {
                let place = (*number as usize).wrapping_sub(start);
                let Some(page) = pages.get_mut(place / cells) else { return };
                page.resize(cells * cell_bytes, 0);
                page[place % cells * cell_bytes..][..cell_bytes].copy_from_slice(cell);
            }
        }
    }
}

fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok()
}

fn pages_in(outline: &Outline, column: usize) -> usize {
    (cells_in(outline, column) as usize).div_ceil(page_cells(shape_of(column)))
}

enum Source<'a> {
    Genesis(PerColumn<Vec<Mutex<Page>>>),
    Snapshot(Box<Outline>, &'a (dyn Fn(u32) -> Option<Vec<u8>> + Sync)),
}

impl Source<'_> {
    /// Empty if the state had no such page. Each may be asked for once.
    fn page(&self, column: usize, position: usize) -> Option<Vec<u8>> {
        match self {
            Self::Genesis(pages) => match pages[column].get(position) {
                Some(page) => Some(std::mem::take(&mut *page.lock().ok()?).bytes.to_vec()),
                None => Some(Vec::new()),
            },
            Self::Snapshot(outline, _) if position >= pages_in(outline, column) => Some(Vec::new()),
            Self::Snapshot(outline, read) => {
                let before: usize = (0..column).map(|earlier| pages_in(outline, earlier)).sum();
                decode::<PagePiece>(&read((1 + before + position) as u32)?).map(|piece| piece.page)
            }
        }
    }

    fn ids(&self, segment: u64) -> Option<Vec<u8>> {
        let Self::Snapshot(outline, read) = self else { return None };
        let newer = outline.ids.segments().end.checked_sub(segment + 1)?;
        read(1 + outline.size().loose_pieces + u32::try_from(newer).ok()?)
    }
}

/// None unless they are the column that the `outline` names.
fn pages_of(column: usize, outline: &Outline, source: &Source, deltas: &[Delta]) -> Option<Vec<Page>> {
    let (count, is_sparse) = (pages_in(outline, column), column == Table::ALL.len());
    let slabs = parallel::map((0..count).step_by(SLAB_PAGES), |first| {
        let positions = first..count.min(first + SLAB_PAGES);
        let mut pages: Vec<_> =
            positions.map(|position| source.page(column, position)).collect::<Option<_>>()?;
        deltas.iter().for_each(|delta| delta.write_into(column, first, &mut pages));
        let hash = |bytes: Vec<u8>| match is_sparse && bytes.iter().all(|byte| *byte == 0) {
            true => Page::default(),
            false => page_of(shape_of(column), bytes),
        };
        let mut pages = Vec::from_iter(pages.into_iter().map(hash));
        put_in_one_slab(&mut pages);
        Some(pages)
    });
    // Above the pages, all columns are hashed alike.
    let tree = Words::new(slabs.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect());
    let root = outline.tables.get(column).map_or(outline.added.quota.root, |table| table.root);
    (tree.root() == root).then(|| tree.into_pages())
}

impl Ledger {
    /// The ledger at `tip`, where the last of the `deltas` ends. None unless they and the `base` give exactly its state.
    pub fn from_deltas(genesis: &Genesis, tip: &Tip, base: DeltaBase, deltas: &[Delta]) -> Option<Self> {
        let (last, mut restorer) = (deltas.last()?, Restorer::new(genesis, tip));
        restorer.push(&last.outline).ok()?;
        let outline: Outline = decode(&last.outline)?;
        let source = match base {
            DeltaBase::Snapshot(read) => Source::Snapshot(decode::<Outline>(&read(0)?)?.into(), read),
            DeltaBase::Genesis(ledger) => Source::Genesis(
                ledger.state.into_pages().map(|its| its.into_iter().map(Mutex::new).collect()),
            ),
        };
        let pages = parallel::map(0..COLUMNS, |column| pages_of(column, &outline, &source, deltas));
        restorer.take_checked_pages(pages.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten());
        for part in outline.parts().skip(restorer.next_piece() as usize) {
            let pushed = match part {
                Part::Ids(number) => match deltas.iter().rev().find_map(|delta| delta.ids.get(&number)) {
                    Some(segment) => restorer.push(segment),
                    None => restorer.push(&source.ids(number)?),
                },
                Part::OpenNamePage => restorer.push(&last.open_name_page),
                Part::Roster(number) => restorer.push(last.roster.get(number)?),
                Part::Outline | Part::Page(..) | Part::NameCounts(_) => return None,
            };
            pushed.ok()?;
        }
        restorer.finish().ok()
    }
}
