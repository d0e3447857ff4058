//! Builds a ledger from a snapshot's pieces, trusting nothing but a certified header.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshDeserialize;
pub use switchyard_application::PieceError;
use switchyard_types::*;

use crate::Ledger;
use crate::accounts::Words;
use crate::memo::ID_MEMO_BYTES;
use crate::names::{Book, NamePage, Quota};
use crate::pages::Page;
use crate::register::{Extent, Register, Segment};
use crate::snapshot::{PIECE_BYTES_MAX, PagePiece, Part};
use crate::state::{Charter, Outline, State};
use crate::tables::{self, PerTable, page_cells};

fn decode<T: BorshDeserialize>(piece: &[u8]) -> Option<T> {
    Some(piece).filter(|piece| piece.len() <= PIECE_BYTES_MAX).and_then(|piece| borsh::from_slice(piece).ok())
}

/// All that has been accepted since the outline.
struct Assembly {
    outline: Outline,
    missing: VecDeque<Part>,
    pages: PerTable<Vec<Page>>,
    ids: VecDeque<Arc<Segment<ID_MEMO_BYTES>>>,
    name_counts: Vec<Page>,
    open_name_page: NamePage,
}

impl Assembly {
    fn begin(piece: &[u8], state_root: Digest) -> Option<Self> {
        let outline = decode::<Outline>(piece).filter(|outline| outline.summary().root() == state_root)?;
        let (pages, ids, name_counts, open_name_page) = Default::default();
        Some(Self { missing: outline.parts().collect(), outline, pages, ids, name_counts, open_name_page })
    }

    fn add(&mut self, piece: &[u8]) -> Option<()> {
        let outline = &self.outline;
        match *self.missing.front()? {
            Part::Page(table, position) => {
                let PagePiece { page, path } = decode(piece)?;
                tables::is_page(table, outline.tables[table as usize].root, position, &page, &path)
                    .then(|| self.pages[table as usize].push(page.into()))
            }
            Part::Ids(number) => add_segment(&mut self.ids, &outline.ids, number, piece),
            Part::NameCounts(position) => {
                let PagePiece { page, path } = decode(piece)?;
                Words::is_page(outline.added.quota.root, position, &page, &path)
                    .then(|| self.name_counts.push(page.into()))
            }
            Part::OpenNamePage => {
                let page: NamePage = decode(piece)?;
                (page.digest() == outline.added.book.digest).then(|| self.open_name_page = page)
            }
        }?;
        self.missing.pop_front().map(drop)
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

/// Takes the pieces of the snapshot at a certified tip, in order, from any mix of sources.
pub struct Restorer {
    charter: Charter,
    tip: Tip,
    next_piece: u32,
    assembly: Option<Assembly>,
}

impl Restorer {
    pub fn new(genesis: &Genesis, tip: &Tip) -> Self {
        Self { charter: Charter::new(genesis), tip: tip.clone(), next_piece: 0, assembly: None }
    }

    pub fn next_piece(&self) -> u32 {
        self.next_piece
    }

    pub fn is_complete(&self) -> bool {
        self.assembly.as_ref().is_some_and(|assembly| assembly.missing.is_empty())
    }

    /// Once it is complete: how many closed pages of names the state rests on, and the digest of the last.
    pub fn name_pages(&self) -> Option<(u64, Digest)> {
        let assembly = self.assembly.as_ref().filter(|_| self.is_complete())?;
        Some((assembly.outline.added.book.closed_pages, assembly.open_name_page.before))
    }

    /// A refused piece changes nothing.
    pub fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        let wrong = PieceError::Wrong { piece: self.next_piece };
        match &mut self.assembly {
            Some(assembly) => assembly.add(piece).ok_or(wrong)?,
            None => self.assembly = Some(Assembly::begin(piece, self.tip.header.state_root).ok_or(wrong)?),
        }
        self.next_piece += 1;
        Ok(())
    }

    pub fn finish(self) -> Result<Ledger, PieceError> {
        let complete = self.assembly.filter(|assembly| assembly.missing.is_empty());
        let Assembly { outline, pages, ids, name_counts, open_name_page, .. } =
            complete.ok_or(PieceError::Missing { piece: self.next_piece })?;
        let (accounts, holds) = tables::from_pages(outline.tables, pages);
        let state = State {
            charter: self.charter,
            accounts,
            holds,
            currencies: outline.currencies,
            ids: Register::new(outline.ids, ids),
            book: Book::new(outline.added.book, open_name_page),
            quota: Quota::new(outline.added.quota.clone(), name_counts),
            governance: outline.governance,
            added: outline.added,
        };
        Ok(Ledger::at(state, self.tip.header, self.tip.anchor.id))
    }
}

/// Checks pieces as a [`Restorer`] does, but keeps none, so a download does not hold a second ledger.
pub struct PieceChecker(Restorer);

impl PieceChecker {
    pub fn new(genesis: &Genesis, tip: &Tip) -> Self {
        Self(Restorer::new(genesis, tip))
    }

    pub fn next_piece(&self) -> u32 {
        self.0.next_piece()
    }

    /// As [`Restorer::name_pages`].
    pub fn name_pages(&self) -> Option<(u64, Digest)> {
        self.0.name_pages()
    }

    pub fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        self.0.push(piece)?;
        let Assembly { pages, ids, name_counts, .. } = self.0.assembly.as_mut().expect("a piece was taken");
        pages.iter_mut().for_each(Vec::clear);
        name_counts.clear();
        // The segment taken last checks the next one.
        ids.truncate(1);
        Ok(())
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
        (1..).zip(outline.parts()).filter(|(_, part)| matches!(part, Part::Page(Table::Keys, _)))
    {
        let PagePiece { page, .. } = decode(&read_piece(piece)?).ok_or(PieceError::Wrong { piece })?;
        let raised = page.as_chunks().0.iter().map(KeyCell::read).filter(|cell| cell.fence > 0);
        fences.extend(raised.filter(|cell| keys.contains(&cell.key)).map(|cell| (cell.key, cell.fence)));
    }
    Ok(fences)
}
