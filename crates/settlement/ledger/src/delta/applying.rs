//! Builds a ledger from an earlier state and the deltas since. Each page is brought up to date before it is hashed, and
//! nothing is believed until the whole has the certified root.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use bytes::BytesMut;
use switchyard_application::Restore;
use switchyard_parallel as parallel;
use switchyard_types::{Digest, Genesis, Table, Tip};

use super::{COLUMNS, Cells, PerColumn, Piece, cells_in, shape_of};
use crate::accounts::Words;
use crate::memo::ID_MEMO_BYTES;
use crate::names::NamePage;
use crate::pages::{Page, SLAB_PAGES, put_in_one_slab};
use crate::register::{Extent, Segment};
use crate::snapshot::{PagePiece, Part};
use crate::state::Outline;
use crate::tables::{page_cells, subtree_over};
use crate::{Ledger, Restorer};

type Ids = Segment<ID_MEMO_BYTES>;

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

    /// `cells` are those of the column from number `first` on.
    fn write_into(&self, column: usize, first: usize, cells: &mut [u8]) {
        let (cell_bytes, pieces) = (shape_of(column).cell_bytes(), &self.cells[column]);
        let is_earlier = |number: &u32| (*number as usize) < first;
        for piece in &pieces[pieces.partition_point(|its| its.numbers.last().is_some_and(is_earlier))..] {
            let all = piece.numbers.iter().zip(piece.bytes.chunks_exact(cell_bytes));
            for (number, new) in all.skip(piece.numbers.partition_point(is_earlier)) {
                let start = (*number as usize).saturating_sub(first) * cell_bytes;
                let Some(cell) = cells.get_mut(start..start + cell_bytes) else { return };
                cell.copy_from_slice(new);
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
    /// Appends a page, unless that is blank or the state had none there. Each may be asked for once.
    fn append_page(&self, column: usize, position: usize, slab: &mut BytesMut) -> Option<()> {
        match self {
            Self::Genesis(pages) => {
                if let Some(page) = pages[column].get(position) {
                    slab.extend_from_slice(&std::mem::take(&mut *page.lock().ok()?).bytes);
                }
            }
            Self::Snapshot(outline, _) if position >= pages_in(outline, column) => {}
            Self::Snapshot(outline, read) => {
                let before: usize = (0..column).map(|earlier| pages_in(outline, earlier)).sum();
                slab.extend_from_slice(PagePiece::page_in(&read((1 + before + position) as u32)?)?);
            }
        }
        Some(())
    }

    fn ids(&self, segment: u64) -> Option<Vec<u8>> {
        let Self::Snapshot(outline, read) = self else { return None };
        let newer = outline.ids.segments().end.checked_sub(segment + 1)?;
        read(1 + outline.size().loose_pieces + u32::try_from(newer).ok()?)
    }
}

/// None unless they are the column that the `outline` names.
fn pages_of(column: usize, outline: &Outline, source: &Source, deltas: &[Delta]) -> Option<Vec<Page>> {
    let (count, shape) = (pages_in(outline, column), shape_of(column));
    let page_bytes = page_cells(shape) * shape.cell_bytes();
    let slabs = parallel::map((0..count).step_by(SLAB_PAGES), |first| {
        let positions = first..count.min(first + SLAB_PAGES);
        let mut slab = BytesMut::with_capacity(positions.len() * page_bytes);
        for (position, filled) in positions.clone().zip(1..) {
            source.append_page(column, position, &mut slab)?;
            slab.resize(filled * page_bytes, 0);
        }
        deltas.iter().for_each(|delta| delta.write_into(column, first * page_cells(shape), &mut slab));
        // Most accounts have never used a name, and their pages of counts take no memory.
        let is_sparse = column == Table::ALL.len();
        let hash = |bytes: BytesMut| match is_sparse && bytes.iter().fold(0, |any, byte| any | byte) == 0 {
            true => Page::default(),
            false => Page { subtree: subtree_over(shape, &bytes), bytes },
        };
        let mut pages = Vec::from_iter(positions.map(|_| hash(slab.split_to(page_bytes))));
        if is_sparse {
            put_in_one_slab(&mut pages);
        }
        Some(pages)
    });
    // Above the pages, all columns are hashed alike.
    let tree = Words::new(slabs.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect());
    let root = outline.tables.get(column).map_or(outline.added.quota.root, |table| table.root);
    (tree.root() == root).then(|| tree.into_pages())
}

/// None unless each ends where the next begins, and the last in the chain of the `extent`.
fn checked_segments(extent: &Extent, read: impl Fn(u64) -> Option<Ids> + Sync) -> Option<VecDeque<Arc<Ids>>> {
    let hashed = parallel::map(extent.segments(), |number| {
        read(number)
            .and_then(|segment| Some((segment.chain_after(extent.memos_in(number))?, Arc::new(segment))))
    });
    let (ends, segments): (Vec<_>, VecDeque<_>) = hashed.into_iter().collect::<Option<_>>()?;
    let successors = segments.iter().skip(1).map(|segment| segment.chain_before).chain([extent.chain]);
    ends.into_iter().zip(successors).all(|(end, expected)| end == expected).then_some(segments)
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
        let ids = |number| match deltas.iter().rev().find_map(|delta| delta.ids.get(&number)) {
            Some(segment) => decode(segment),
            None => decode(&source.ids(number)?),
        };
        let (ids, pages) = parallel::join(
            true,
            || checked_segments(&outline.ids, ids),
            || parallel::map(0..COLUMNS, |column| pages_of(column, &outline, &source, deltas)),
        );
        restorer.take_checked(pages.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten(), ids?);
        for part in outline.parts().skip(restorer.next_piece() as usize) {
            let pushed = match part {
                Part::OpenNamePage => restorer.push(&last.open_name_page),
                Part::Roster(number) => restorer.push(last.roster.get(number)?),
                Part::Outline | Part::Page(..) | Part::NameCounts(_) | Part::Ids(_) => return None,
            };
            pushed.ok()?;
        }
        restorer.finish().ok()
    }
}
