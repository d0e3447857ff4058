//! Starts a ledger from the state that an earlier version's ledger leaves.

use switchyard_types::{Account, Epoch, Genesis, Header, Height, Salvage, Timestamp};

use crate::Ledger;
use crate::accounts::Accounts;
use crate::import::Import;
use crate::memo::ID_MEMO_BYTES;
use crate::names::{Book, NamePage};
use crate::register::Stamp;
use crate::state::{Charter, State};

pub struct Inheritance<'a> {
    /// The block that ends the earlier version. Its state root is ignored.
    pub header: Header,
    pub accounts: &'a mut dyn Iterator<Item = Account>,
    /// The memos of the remembered ids, oldest first, each with the height and the time of its block.
    pub ids: &'a mut dyn Iterator<Item = ([u8; ID_MEMO_BYTES], Height, Timestamp)>,
    /// The last pages of the book of names, with the number of the first. A shelf must hold those before them.
    pub name_pages: (u64, Vec<NamePage>),
    /// The book may lack names of accounts, which must then be [imported](Import).
    pub may_lack_names: bool,
    /// It may lack those of members' orders too.
    pub may_lack_names_of_orders: bool,
    /// Empty unless the block is that of a rollback.
    pub salvage: Salvage,
}

impl Ledger {
    /// The ledger at the block that ends the earlier version. Its [certified](Self::certified) header is that block's, with
    /// the root of the new state. So the block already proves balances and snapshots of this version.
    pub fn inherit(genesis: &Genesis, inheritance: Inheritance) -> Self {
        let Inheritance { mut header, accounts, ids, name_pages: (first_page, pages), .. } = inheritance;
        let mut state = State::opening(&header, Charter::new(genesis), Accounts::new(accounts));
        let mut ids = ids.peekable();
        while let Some((memo, height, time)) = ids.next() {
            state.ids.push(memo, Stamp { height, time });
            if ids.peek().is_some_and(|(_, next, _)| *next != height) {
                state.ids.close_run();
            }
        }
        state.book = Book::inherit(first_page, pages);
        let import = Import::new(state.accounts.count, inheritance.may_lack_names_of_orders);
        state.added.import = inheritance.may_lack_names.then(|| import.into());
        state.keep_orders(&inheritance.salvage);
        let (undo, changes) = state.end_block(true);
        let mut outline = state.outline_without_roots();
        changes.hash(&undo, &mut outline);
        // A header of the earlier version has no room for the roster, so only the next block proves a kept post.
        header.epoch_ending = state.governance.is_ending();
        header.state_root = outline.summary().root();
        let origin = Epoch::after(&header).expect("the block ends its epoch").id;
        Self::at(state, header, origin)
    }
}
