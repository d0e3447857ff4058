//! Builds a ledger from a snapshot's pieces, trusting nothing but a certified header.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::BorshDeserialize;
use switchyard_application::{PieceError, Restore};

use crate::Ledger;
use crate::accounts::{Accounts, Balances, Holders};
use crate::formats::*;
use crate::memo::{ID_MEMO_BYTES, NAME_MEMO_BYTES};
use crate::names::{Book, NamePage, Quota};
use crate::pages::Page;
use crate::register::{Extent, Register, Segment};
use crate::snapshot::{PIECE_BYTES_MAX, PagePiece, Part};
use crate::state::{Charter, Outline, State};

fn decode<T: BorshDeserialize>(piece: &[u8]) -> Option<T> {
    Some(piece).filter(|piece| piece.len() <= PIECE_BYTES_MAX).and_then(|piece| borsh::from_slice(piece).ok())
}

/// All that has been accepted since the outline.
struct Assembly {
    outline: Outline,
    missing: VecDeque<Part>,
    balances: Vec<Page>,
    holders: Vec<Page>,
    ids: VecDeque<Arc<Segment<ID_MEMO_BYTES>>>,
    names: VecDeque<Arc<Segment<NAME_MEMO_BYTES>>>,
    name_counts: Vec<Page>,
    open_name_page: NamePage,
}

impl Assembly {
    fn begin(piece: &[u8], state_root: Digest) -> Option<Self> {
        let outline = decode::<Outline>(piece).filter(|outline| outline.summary().root() == state_root)?;
        let (balances, holders, ids, names, name_counts, open_name_page) = Default::default();
        Some(Self {
            missing: outline.parts().collect(),
            outline,
            balances,
            holders,
            ids,
            names,
            name_counts,
            open_name_page,
        })
    }

    fn add(&mut self, piece: &[u8]) -> Option<()> {
        let outline = &self.outline;
        match *self.missing.front()? {
            Part::Balances(position) => {
                let PagePiece { page, path } = decode(piece)?;
                Balances::is_page(Table::BALANCES, outline.balances, position, &page, &path)
                    .then(|| self.balances.push(page.into()))
            }
            Part::Holders(position) => {
                let PagePiece { page, path } = decode(piece)?;
                Holders::is_page(Table::HOLDERS, outline.holders, position, &page, &path)
                    .then(|| self.holders.push(page.into()))
            }
            Part::Ids(number) => add_segment(&mut self.ids, &outline.ids, number, piece),
            Part::Names(number) => add_segment(&mut self.names, &outline.names, number, piece),
            Part::NameCounts(position) => {
                let PagePiece { page, path } = decode(piece)?;
                Balances::is_page(Table::BALANCES, outline.added.quota.root, position, &page, &path)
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
    pub fn new(genesis: &Genesis, tip: &Tip, protocols: &[(&str, FaultModel)]) -> Self {
        Self { charter: Charter::new(genesis, protocols), tip: tip.clone(), next_piece: 0, assembly: None }
    }

    pub fn finish(self) -> Result<Ledger, PieceError> {
        let complete = self.assembly.filter(|assembly| assembly.missing.is_empty());
        let Assembly { outline, balances, holders, ids, names, name_counts, open_name_page, .. } =
            complete.ok_or(PieceError::Missing { piece: self.next_piece })?;
        let state = State {
            charter: self.charter,
            accounts: Accounts::from_pages(outline.accounts, balances, holders),
            ids: Register::new(outline.ids, ids),
            names: Register::new(outline.names, names),
            names_held: outline.names_held,
            book: Book::new(outline.added.book, open_name_page),
            quota: Quota::new(outline.added.quota.clone(), name_counts),
            governance: outline.governance,
            added: outline.added,
        };
        Ok(Ledger::at(state, self.tip.header, self.tip.anchor.id))
    }
}

impl Restore for Restorer {
    fn next_piece(&self) -> u32 {
        self.next_piece
    }

    fn closed_pages(&self) -> Option<(u64, Digest)> {
        let assembly = self.assembly.as_ref().filter(|assembly| assembly.missing.is_empty())?;
        Some((assembly.outline.added.book.closed_pages, assembly.open_name_page.before))
    }

    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        let wrong = PieceError::Wrong { piece: self.next_piece };
        match &mut self.assembly {
            Some(assembly) => assembly.add(piece).ok_or(wrong)?,
            None => self.assembly = Some(Assembly::begin(piece, self.tip.header.state_root).ok_or(wrong)?),
        }
        self.next_piece += 1;
        Ok(())
    }
}

/// Checks pieces as a [`Restorer`] does, but keeps none, so a download does not hold a second ledger.
pub struct PieceChecker(Restorer);

impl PieceChecker {
    pub fn new(genesis: &Genesis, tip: &Tip) -> Self {
        Self(Restorer::new(genesis, tip, &[]))
    }
}

impl Restore for PieceChecker {
    fn next_piece(&self) -> u32 {
        self.0.next_piece()
    }

    fn closed_pages(&self) -> Option<(u64, Digest)> {
        self.0.closed_pages()
    }

    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        self.0.push(piece)?;
        let Assembly { balances, holders, ids, names, name_counts, .. } =
            self.0.assembly.as_mut().expect("a piece was taken");
        balances.clear();
        holders.clear();
        name_counts.clear();
        // The segment taken last checks the next one.
        ids.truncate(1);
        names.truncate(1);
        Ok(())
    }
}

/// One account from the validator's own stored snapshot. It reads three pieces, and checks no hash.
pub fn account_in_snapshot<E: From<PieceError>>(
    id: AccountId,
    mut read_piece: impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<Option<switchyard_types::Account>, E> {
    let outline: Outline = decode(&read_piece(0)?).ok_or(PieceError::Wrong { piece: 0 })?;
    if id.0 >= outline.accounts {
        return Ok(None);
    }
    let first_holders = 1 + Balances::pages_for(outline.accounts);
    let balance = stored_cell(id, 1, Balances::PAGE_CELLS, &mut read_piece)?;
    let holder = stored_cell(id, first_holders, Holders::PAGE_CELLS, &mut read_piece)?;
    Ok(Some(Account::from_cells(&balance, &holder).into()))
}

fn stored_cell<const CELL: usize, E: From<PieceError>>(
    id: AccountId,
    first_piece: usize,
    page_cells: usize,
    read_piece: &mut impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<[u8; CELL], E> {
    let piece = (first_piece + id.0 as usize / page_cells) as u32;
    let cell = |stored: PagePiece| stored.page.as_chunks().0.get(id.0 as usize % page_cells).copied();
    Ok(decode(&read_piece(piece)?).and_then(cell).ok_or(PieceError::Wrong { piece })?)
}
