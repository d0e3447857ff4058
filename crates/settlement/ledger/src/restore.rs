//! Builds a ledger from a snapshot's pieces, trusting nothing but a certified header.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshDeserialize;
pub use switchyard_application::PieceError;
use switchyard_application::{Restore, StateSize};
use switchyard_parallel as parallel;
use switchyard_types::{Account, AccountId, Digest, Genesis, KeyCell, PublicKey, Table, Tip};

use crate::Ledger;
use crate::accounts::Words;
use crate::holds::TryBounds;
use crate::key_changes::KeyChangeBounds;
use crate::memo::ID_MEMO_BYTES;
use crate::names::{Book, NamePage, Quota};
use crate::pages::{Page, SLAB_PAGES, put_in_one_slab};
use crate::register::{Extent, Register, Segment};
use crate::snapshot::{PIECE_BYTES_MAX, PagePiece, Part};
use crate::state::{Charter, Outline, State};
use crate::tables::{self, page_cells};

fn decode<T: BorshDeserialize>(piece: &[u8]) -> Option<T> {
    Some(piece).filter(|piece| piece.len() <= PIECE_BYTES_MAX).and_then(|piece| borsh::from_slice(piece).ok())
}

/// All that has been accepted since the outline.
struct Assembly {
    outline: Outline,
    parts: Vec<Part>,
    /// Those of the loose pieces, by number.
    pages: BTreeMap<u32, Page>,
    ids: VecDeque<Arc<Segment<ID_MEMO_BYTES>>>,
    open_name_page: NamePage,
    /// Its pieces so far, and then the registry's.
    roster: Vec<Vec<u8>>,
}

impl Assembly {
    fn begin(piece: &[u8], state_root: Digest) -> Option<Self> {
        let outline = decode::<Outline>(piece).filter(|outline| outline.summary().root() == state_root)?;
        let (pages, ids, open_name_page, roster) = Default::default();
        Some(Self { parts: outline.parts().collect(), outline, pages, ids, open_name_page, roster })
    }

    /// None unless the piece with this `number` is a page, and `piece` is it.
    fn check_page(&self, number: u32, piece: &[u8]) -> Option<Page> {
        let (outline, PagePiece { page, path }) = (&self.outline, decode(piece)?);
        match *self.parts.get(number as usize)? {
            Part::Page(table, position) => {
                tables::check_page(table, outline.tables[table as usize].root, position, page, &path)
            }
            Part::NameCounts(position) => {
                let page = Words::check_page(outline.added.quota.root, position, page, &path)?;
                Some(if *page.bytes == [0; Words::PAGE_BYTES] { Page::default() } else { page })
            }
            _ => None,
        }
    }

    /// Takes a loose piece, or else the next one.
    fn add(&mut self, number: u32, piece: &[u8]) -> Option<()> {
        match *self.parts.get(number as usize)? {
            Part::Ids(segment) => add_segment(&mut self.ids, &self.outline.ids, segment, piece),
            Part::OpenNamePage => {
                let page: NamePage = decode(piece)?;
                (page.digest() == self.outline.added.book.digest).then(|| self.open_name_page = page)
            }
            Part::Roster(nth) => {
                self.outline.added.members.has_piece(nth, piece).then(|| self.roster.push(piece.into()))
            }
            _ => self.check_page(number, piece).map(|page| _ = self.pages.insert(number, page)),
        }
    }
}

/// The newest segment must end in the outline's chain, and each older one where its successor starts.
fn add_segment<const MEMO: usize>(
    newer: &mut VecDeque<Arc<Segment<MEMO>>>,
    extent: &Extent,
    number: u64,
    piece: &[u8],
) -> Option<()> {
    let segment: Segment<MEMO> = decode(piece)?;
    let expected = newer.front().map_or(extent.chain, |successor| successor.chain_before);
    (segment.chain_after(extent.memos_in(number))? == expected).then(|| newer.push_front(Arc::new(segment)))
}

/// Takes the pieces of the snapshot at a certified tip, from any mix of sources.
pub struct Restorer {
    charter: Charter,
    tip: Tip,
    next_piece: u32,
    assembly: Option<Assembly>,
    keeps_pieces: bool,
}

/// Checks pieces as a [`Restorer`] does, but keeps none, so a download does not hold a second ledger.
pub fn piece_checker(genesis: &Genesis, tip: &Tip) -> impl Restore + use<> {
    Restorer { keeps_pieces: false, ..Restorer::new(genesis, tip) }
}

impl Restorer {
    pub fn new(genesis: &Genesis, tip: &Tip) -> Self {
        Self {
            charter: Charter::new(genesis),
            tip: tip.clone(),
            next_piece: 0,
            assembly: None,
            keeps_pieces: true,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.assembly.as_ref().is_some_and(|assembly| assembly.parts.len() == self.next_piece as usize)
    }

    fn take(&mut self, number: u32, piece: &[u8]) -> Option<()> {
        let assembly = self.assembly.as_mut()?;
        assembly.add(number, piece)?;
        if !self.keeps_pieces {
            assembly.pages.entry(number).and_modify(|page| *page = Page::default());
            // The segment taken last checks the next one.
            assembly.ids.truncate(1);
        }
        self.next_piece += u32::from(number == self.next_piece);
        self.pass_loose_pieces();
        Some(())
    }

    /// Takes all the pages and segments of ids, oldest first, on the caller's word that they are those of the outline.
    pub(crate) fn take_checked(
        &mut self,
        pages: impl Iterator<Item = Page>,
        ids: VecDeque<Arc<Segment<ID_MEMO_BYTES>>>,
    ) {
        let assembly = self.assembly.as_mut().expect("the outline comes first");
        assembly.pages.extend((1..).zip(pages));
        self.next_piece = (1 + assembly.pages.len() + ids.len()) as u32;
        assembly.ids = ids;
    }

    fn pass_loose_pieces(&mut self) {
        while self.assembly.as_ref().is_some_and(|assembly| assembly.pages.contains_key(&self.next_piece)) {
            self.next_piece += 1;
        }
    }

    pub fn finish(self) -> Result<Ledger, PieceError> {
        let (is_complete, missing) = (self.is_complete(), PieceError::Missing { piece: self.next_piece });
        let Assembly { mut outline, pages, ids, open_name_page, roster, .. } =
            self.assembly.filter(|_| is_complete).ok_or(missing)?;
        outline.added.members = outline.added.members.restored(&roster).ok_or(missing)?.into();
        let mut pages = pages.into_values();
        let of_tables = Table::ALL.map(|table| pages.by_ref().take(outline.pages(table)).collect());
        let ((accounts, holds), ids) = parallel::join(
            true,
            || tables::from_pages(outline.tables, of_tables),
            || Register::new(outline.ids, ids),
        );
        let state = State {
            charter: self.charter,
            accounts,
            holds,
            currencies: outline.currencies,
            ids,
            book: Book::new(outline.added.book, open_name_page),
            quota: Quota::new(outline.added.quota.clone(), pages.collect()),
            governance: outline.governance,
            added: outline.added,
            key_change_bounds: KeyChangeBounds::new(self.tip.header.time),
            try_bounds: TryBounds::new(self.tip.header.time),
        };
        Ok(Ledger::at(state, self.tip.header, self.tip.anchor.id))
    }
}

impl Restore for Restorer {
    fn next_piece(&self) -> u32 {
        self.next_piece
    }

    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        let wrong = PieceError::Wrong { piece: self.next_piece };
        if self.assembly.is_some() {
            return self.take(self.next_piece, piece).ok_or(wrong);
        }
        self.assembly = Some(Assembly::begin(piece, self.tip.header.state_root).ok_or(wrong)?);
        self.next_piece = 1;
        Ok(())
    }

    fn closed_pages(&self) -> Option<(u64, Digest)> {
        let assembly = self.assembly.as_ref().filter(|_| self.is_complete())?;
        Some((assembly.outline.added.book.closed_pages, assembly.open_name_page.before))
    }

    fn size(&self) -> Option<StateSize> {
        self.assembly.as_ref().map(|assembly| assembly.outline.size())
    }

    fn push_loose(&mut self, number: u32, piece: &[u8]) -> Result<(), PieceError> {
        let is_loose = self.size().is_some_and(|size| size.is_loose(number));
        is_loose.then(|| self.take(number, piece)).flatten().ok_or(PieceError::Wrong { piece: number })
    }

    fn push_all_loose(&mut self, read: &(dyn Fn(u32) -> Option<Vec<u8>> + Sync)) {
        let Some(assembly) = self.assembly.as_mut().filter(|_| self.keeps_pieces) else { return };
        let numbers = Vec::from_iter(self.next_piece..=assembly.outline.size().loose_pieces);
        let pages = parallel::map(numbers.chunks(SLAB_PAGES), |numbers| {
            let check = |&number| Some((number, assembly.check_page(number, &read(number)?)?));
            let mut pages: Vec<_> = numbers.iter().filter_map(check).collect();
            put_in_one_slab(pages.iter_mut().map(|(_, page)| page));
            pages
        });
        assembly.pages.extend(pages.into_iter().flatten());
        self.pass_loose_pieces();
    }
}

/// One account from the validator's own stored snapshot. It reads up to five pieces, and checks no hash.
pub fn account_in_snapshot<E: From<PieceError>>(
    id: AccountId,
    mut read_piece: impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<Option<Account>, E> {
    let outline: Outline = decode(&read_piece(0)?).ok_or(PieceError::Wrong { piece: 0 })?;
    let read = |table: Table, number: u32, cell: &mut [u8]| {
        let before: usize = Table::ALL[..table as usize].iter().map(|earlier| outline.pages(*earlier)).sum();
        let piece = (1 + before + number as usize / page_cells(table)) as u32;
        let fill =
            |stored: PagePiece| table.cell_in(&stored.page, number).map(|its| cell.copy_from_slice(its));
        Ok(decode(&read_piece(piece)?).and_then(fill).ok_or(PieceError::Wrong { piece })?)
    };
    (id.0 < outline.accounts()).then(|| Account::from_tables(id, read)).transpose()
}

/// The fences of those `keys` that the validator's own stored snapshot has. It may read every page of keys.
pub fn fences_in_snapshot<E: From<PieceError>>(
    keys: &BTreeSet<PublicKey>,
    mut read_piece: impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<BTreeMap<PublicKey, u64>, E> {
    let outline: Outline = decode(&read_piece(0)?).ok_or(PieceError::Wrong { piece: 0 })?;
    let mut fences = BTreeMap::new();
    for (piece, _) in
        (0..).zip(outline.parts()).filter(|(_, part)| matches!(part, Part::Page(Table::Keys, _)))
    {
        let PagePiece { page, .. } = decode(&read_piece(piece)?).ok_or(PieceError::Wrong { piece })?;
        let raised = page.as_chunks().0.iter().map(KeyCell::read).filter(|cell| cell.fence > 0);
        fences.extend(raised.filter(|cell| keys.contains(&cell.key)).map(|cell| (cell.key, cell.fence)));
    }
    Ok(fences)
}
