//! A delta is made on another thread while execution goes on. As a snapshot does, it copies from the running ledger, and goes
//! back to its own block by what later blocks have overwritten.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use switchyard_application::Lend;
use switchyard_types::{Height, Table, encode};

use super::{COLUMNS, Cells, PerColumn, Piece, cells_in, shape_of};
use crate::Ledger;
use crate::memo::ID_MEMO_BYTES;
use crate::register::Segment;
use crate::state::Outline;
use crate::tables::BlockUndo;

/// Execution waits while the cells of one piece are copied, which takes about 0.1 ms.
const PIECE_CELLS: usize = 4096;
/// A list of changed cells may have so many entries, or twice as many as differ, before the repeats are taken out.
const UNSORTED_MAX: usize = 4 << 20;

/// Which cells have been written since a certified block.
pub struct Changes {
    after: Height,
    before: Outline,
    committed: Receiver<Arc<BlockUndo>>,
    numbers: PerColumn<Vec<u32>>,
    /// How long each list was when it was last sorted.
    distinct: PerColumn<usize>,
}

fn sort_out(numbers: &mut Vec<u32>) {
    numbers.sort_unstable();
    numbers.dedup();
}

impl Changes {
    /// Call it after each commit. Until then it keeps all that the committed blocks have overwritten.
    pub fn follow(&mut self) {
        for undo in self.committed.try_iter() {
            for (column, (numbers, distinct)) in self.numbers.iter_mut().zip(&mut self.distinct).enumerate() {
                undo.visit(column, 0..=u32::MAX, |number, _| numbers.push(number));
                if numbers.len() > UNSORTED_MAX.max(2 * *distinct) {
                    sort_out(numbers);
                    *distinct = numbers.len();
                }
            }
        }
    }
}

pub struct DeltaMaker {
    /// It holds what the blocks after this one have changed.
    pub after: Height,
    /// Its channel now brings the blocks after the delta's last.
    changes: Changes,
    later: Vec<Arc<BlockUndo>>,
    outline: Outline,
    small_pieces: VecDeque<Piece>,
    ids: Vec<(u64, Arc<Segment<ID_MEMO_BYTES>>)>,
    /// The next cell to copy, by its column and its place among the changes.
    next: (usize, usize),
}

impl Ledger {
    /// Begins to note the changes after the certified block.
    pub fn changes(&self) -> Changes {
        let (watcher, committed) = channel();
        self.snapshots.lock().expect("nothing panics under this lock").push(watcher);
        let (after, before) = (self.certified().height, self.certified_version().outline.clone());
        Changes { after, before, committed, numbers: Default::default(), distinct: Default::default() }
    }

    /// The delta of the `changes` up to the certified block, from which they begin anew. It copies no cell yet.
    pub fn delta(&self, changes: &mut Changes) -> DeltaMaker {
        let mut changes = std::mem::replace(changes, self.changes());
        changes.follow();
        let outline = self.certified_version().outline.clone();
        let (book, members) = (&outline.added.book, &outline.added.members);
        let roster = (0..members.piece_count()).map(|number| Piece::Roster(members.piece(number)));
        let open_page = Piece::OpenNamePage(encode(&self.state.book.open_page_at(book)));
        let mut grown = outline.ids;
        grown.first = grown.first.max(changes.before.ids.end);
        DeltaMaker {
            after: changes.after,
            changes,
            later: Vec::new(),
            small_pieces: [Piece::Outline(encode(&outline)), open_page].into_iter().chain(roster).collect(),
            ids: grown.segments().zip(self.state.ids.share_segments(&grown)).collect(),
            outline,
            next: (0, 0),
        }
    }
}

impl DeltaMaker {
    /// About how many pieces it has, before the first is made.
    pub fn piece_count(&self) -> usize {
        self.ids.len() + self.changes.numbers.iter().map(Vec::len).sum::<usize>() / PIECE_CELLS
    }

    /// It may borrow the ledger that it is of, for a moment.
    pub fn next_piece(&mut self, lend: &Lend<Ledger>) -> Option<Vec<u8>> {
        let piece =
            self.small_pieces.pop_front().or_else(|| self.next_ids()).or_else(|| self.next_cells(lend));
        piece.as_ref().map(encode)
    }

    fn next_ids(&mut self) -> Option<Piece> {
        let (number, segment) = self.ids.pop()?;
        let mut segment = Arc::unwrap_or_clone(segment);
        segment.truncate(self.outline.ids.memos_in(number));
        Some(Piece::Ids(number, encode(&segment)))
    }

    fn next_numbers(&mut self) -> Option<(usize, Vec<u32>)> {
        while self.next.0 < COLUMNS {
            let ((column, place), changes) = (self.next, &mut self.changes);
            let numbers = &mut changes.numbers[column];
            if place == 0 {
                // New accounts are appended without an undo.
                if column < Table::ALL.len() {
                    numbers.extend(cells_in(&changes.before, column)..cells_in(&self.outline, column));
                }
                sort_out(numbers);
            }
            if let Some(some) = numbers[place..].chunks(PIECE_CELLS).next() {
                self.next.1 += some.len();
                return Some((column, some.to_vec()));
            }
            self.next = (column + 1, 0);
        }
        None
    }

    fn next_cells(&mut self, lend: &Lend<Ledger>) -> Option<Piece> {
        let (column, numbers) = self.next_numbers()?;
        let cell_bytes = shape_of(column).cell_bytes();
        let (mut bytes, mut undecided) = (Vec::with_capacity(numbers.len() * cell_bytes), Vec::new());
        lend(&mut |ledger| {
            ledger.state.copy_cells(column, &numbers, &mut bytes);
            undecided.extend(ledger.versions_after(ledger.certified().height).map(|its| its.undo.clone()));
        });
        // This comes second, so that it covers every committed block that the copies show.
        self.later.extend(self.changes.committed.try_iter());
        for undo in self.later.iter().chain(&undecided).rev() {
            undo.visit(column, numbers[0]..=numbers[numbers.len() - 1], |number, before| {
                if let Ok(place) = numbers.binary_search(&number) {
                    bytes[place * cell_bytes..][..cell_bytes].copy_from_slice(before);
                }
            });
        }
        Some(Piece::Cells(Cells { column: column as u8, numbers, bytes }))
    }
}
