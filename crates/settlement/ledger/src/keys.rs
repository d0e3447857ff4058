//! The accounts' keys, each kept once with its fence. A key stays while an account has it, and for good once its
//! fence has been raised, so that the fence holds for every account that gets the key later.

use switchyard_types::{KeyCell, NO_MEMBER, PublicKey, Table, ValidatorId};

use crate::column::Undo;
use crate::index::{Index, PART_ENTRIES};
use crate::pages::Page;
use crate::shares::Tally;
use crate::slots::{Fill, Slots};

pub const KEY_CELL_BYTES: usize = Table::Keys.cell_bytes();

fn is_kept(cell: &KeyCell) -> bool {
    cell.accounts > 0 || cell.fence > 0
}

/// What follows from the cells.
#[derive(Default)]
struct Derived {
    index: Index,
    sponsored: Tally,
}

impl Derived {
    fn note(&mut self, number: u32, old: &[u8; KEY_CELL_BYTES], new: &[u8; KEY_CELL_BYTES]) {
        if let Some(old) = Some(KeyCell::read(old)).filter(is_kept) {
            self.index.remove(&old.key.0, number);
            self.sponsored.change(old.sponsor, -1);
        }
        if let Some(new) = Some(KeyCell::read(new)).filter(is_kept) {
            self.index.insert(&new.key.0, number);
            self.sponsored.change(new.sponsor, 1);
        }
    }
}

pub struct Keys {
    pub slots: Slots<KEY_CELL_BYTES, { Table::Keys.leaf_bytes() }>,
    derived: Derived,
}

impl Keys {
    pub fn new(fill: Fill, pages: Vec<Page>) -> Self {
        let slots = Slots::new(fill, pages);
        let (index, sponsors) = Index::of((0..fill.cells).step_by(PART_ENTRIES), |first, lot| {
            let numbers = first..fill.cells.min(first + PART_ENTRIES as u32);
            let cells = numbers.map(|number| (number, KeyCell::read(slots.column.get(number))));
            let kept = cells
                .filter(|(_, cell)| is_kept(cell))
                .inspect(|(number, cell)| lot.add(&cell.key.0, *number));
            Vec::from_iter(kept.map(|(_, cell)| cell.sponsor))
        });
        let mut sponsored = Tally::default();
        sponsors.into_iter().flatten().for_each(|sponsor| sponsored.change(sponsor, 1));
        Self { slots, derived: Derived { index, sponsored } }
    }

    pub fn get(&self, number: u32) -> KeyCell {
        KeyCell::read(self.slots.column.get(number))
    }

    pub fn find(&self, key: &PublicKey) -> Option<u32> {
        self.derived.index.candidates(&key.0).find(|number| self.get(*number).key == *key)
    }

    pub fn sponsored(&self) -> &Tally {
        &self.derived.sponsored
    }

    /// Gives `key` to further `accounts`. If it is new, it counts against `sponsor`.
    pub fn adopt(&mut self, key: PublicKey, accounts: u32, sponsor: ValidatorId) -> u32 {
        if let Some(number) = self.find(&key) {
            self.amend(number, |cell| cell.accounts += accounts);
            return number;
        }
        let cell = KeyCell { key, fence: 0, accounts, sponsor }.bytes();
        let number = self.slots.insert(cell);
        self.derived.note(number, &[0; KEY_CELL_BYTES], &cell);
        number
    }

    /// The key's sponsor, if its cell would be freed were one account to give it up.
    pub fn sponsor_if_last(&self, number: u32) -> Option<ValidatorId> {
        let cell = self.get(number);
        (!is_kept(&KeyCell { accounts: cell.accounts - 1, ..cell })).then_some(cell.sponsor)
    }

    pub fn amend(&mut self, number: u32, change: impl FnOnce(&mut KeyCell)) {
        let mut cell = self.get(number);
        change(&mut cell);
        self.derived.note(number, self.slots.column.get(number), &cell.bytes());
        if is_kept(&cell) {
            self.slots.column.set(number, cell.bytes())
        } else {
            _ = self.slots.remove(number)
        }
    }

    pub fn undo(&mut self, undo: &Undo<KEY_CELL_BYTES>, fill: Fill) {
        self.slots.undo(undo, fill, |number, old, new| self.derived.note(number, old, new));
    }
}

/// Gathers the keys of the founding accounts. That cannot be undone, and so takes no memory for an undo.
pub struct FoundingKeys {
    keys: Keys,
    /// How many accounts have each key.
    accounts: Vec<u32>,
    /// For each two bytes, the last key that began with them, and its number. An institution's key comes millions of
    /// times, and is found here several times as fast as in the index.
    recent: Vec<Option<(PublicKey, u32)>>,
}

impl Default for FoundingKeys {
    fn default() -> Self {
        let keys = Keys::new(Fill::default(), Vec::new());
        Self { keys, accounts: Vec::new(), recent: vec![None; 1 << u16::BITS] }
    }
}

impl FoundingKeys {
    /// Counts one more account under `key`, and returns the key's number.
    #[inline]
    pub fn add(&mut self, key: PublicKey) -> u32 {
        let start = usize::from(u16::from_le_bytes([key.0[0], key.0[1]]));
        let number = match self.recent[start] {
            Some((recent, number)) if recent == key => number,
            _ => {
                let number = self.keys.find(&key).unwrap_or_else(|| self.append(key));
                self.recent[start] = Some((key, number));
                number
            }
        };
        self.accounts[number as usize] += 1;
        number
    }

    fn append(&mut self, key: PublicKey) -> u32 {
        let Keys { slots, derived } = &mut self.keys;
        let number = slots.fill.cells;
        slots.fill.cells += 1;
        derived.index.insert(&key.0, number);
        slots.column.append(number, KeyCell { key, fence: 0, accounts: 0, sponsor: NO_MEMBER }.bytes());
        self.accounts.push(0);
        number
    }

    pub fn close(self) -> Keys {
        let mut keys = self.keys;
        for (number, accounts) in (0..).zip(self.accounts) {
            keys.slots.column.append(number, KeyCell { accounts, ..keys.get(number) }.bytes());
        }
        keys.slots.column.close_block();
        keys
    }
}
