//! The tables under a header's state root.
//!
//! An account is spread over several, because balances change all the time, few accounts have holds, and many share
//! a key. Each table is a run of fixed-size cells under a four-way Merkle tree.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::{
    Account, AccountId, CurrencyId, Digest, InstitutionId, NO_MEMBER, PublicKey, ValidatorId, limits,
};

pub(crate) const STATE: HashDomain = HashDomain::new("switchyard 1 state");
pub const STATE_LEAF: HashDomain = HashDomain::new("switchyard 1 state leaf");
pub const STATE_NODE: HashDomain = HashDomain::new("switchyard 1 state node");

pub const ACCOUNTS_MAX: u32 = 1 << 29;

/// What a state root hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSummary {
    /// How many accounts there are.
    pub accounts: u32,
    /// Their roots, in the order of [`Table::ALL`].
    pub tables: [Digest; Table::ALL.len()],
    /// The [`currencies_digest`].
    pub currencies: Digest,
    /// Stands for the remembered ids and names, the validators' keys and whatever waits for a new epoch.
    pub rest: Digest,
}

impl StateSummary {
    pub fn root(&self) -> Digest {
        STATE.hash_value(self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// What each account can spend, little-endian.
    Balances,
    /// A [`HolderCell`] for each account.
    Holders,
    /// A [`ReserveCell`] for each account of which some money is held.
    Reserves,
    /// A [`KeyCell`] for each key.
    Keys,
    /// A [`HoldRecord`] for each hold, deal and share of a deal that is open or has lately ended, and the [`HoldLabels`] of open holds.
    Holds,
}

impl Table {
    pub const ALL: [Self; 5] = [Self::Balances, Self::Holders, Self::Reserves, Self::Keys, Self::Holds];
    /// The number of steps from a leaf to the root.
    pub const DEPTH: usize = 14;

    pub const fn cell_bytes(self) -> usize {
        match self {
            Self::Balances | Self::Holders => 8,
            Self::Reserves => 16,
            Self::Keys => 48,
            Self::Holds => 96,
        }
    }

    pub const fn leaf_bytes(self) -> usize {
        match self {
            Self::Balances | Self::Holders | Self::Reserves => 256,
            Self::Keys | Self::Holds => 384,
        }
    }

    pub const fn leaf_cells(self) -> usize {
        self.leaf_bytes() / self.cell_bytes()
    }

    /// The cell with this `number` in the leaf or the page that holds it.
    pub fn cell_in(self, cells: &[u8], number: u32) -> Option<&[u8]> {
        let mut cells = cells.chunks_exact(self.cell_bytes());
        cells.nth((number as usize).checked_rem(cells.len())?)
    }

    /// The node to which `path` leads from `node`, which is at `position` in its level.
    pub fn climb<'a>(
        mut node: Digest,
        mut position: usize,
        path: impl IntoIterator<Item = &'a Siblings>,
    ) -> Digest {
        for siblings in path {
            (node, position) =
                (STATE_NODE.hash(family(node, position, siblings).as_flattened()), position / 4);
        }
        node
    }
}

/// A node's three siblings, from left to right.
pub type Siblings = [Digest; 3];

/// The `node` at `position` in its level among its siblings, from left to right.
pub(crate) fn family(node: Digest, position: usize, siblings: &Siblings) -> [[u8; 32]; 4] {
    let mut children = [siblings[0].0, siblings[1].0, siblings[2].0, node.0];
    children[position % 4..].rotate_right(1);
    children
}

fn field<const BYTES: usize>(cell: &[u8], offset: usize) -> [u8; BYTES] {
    *cell[offset..].first_chunk().expect("the field lies within its cell")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderCell {
    /// The number of the account's [`ReserveCell`] if it has one, and otherwise of its [`KeyCell`].
    pub link: u32,
    pub member: ValidatorId,
    pub currency: CurrencyId,
    pub frozen: bool,
    pub has_reserve: bool,
    pub institution: Option<InstitutionId>,
}

/// An institution's number takes the six high bits of the flags, and then those of the member's number.
const MEMBER_BITS: u32 = limits::VALIDATORS_MAX.ilog2();
const _: () = assert!(limits::INSTITUTIONS_MAX < 63 << 6, "no institution's account looks retired");

impl HolderCell {
    #[inline]
    pub fn read(cell: &[u8; 8]) -> Self {
        let (member, high) = match u16::from_le_bytes(field(cell, 4)) {
            u16::MAX => (NO_MEMBER, 0),
            both => (ValidatorId(both % (1 << MEMBER_BITS)), both >> MEMBER_BITS),
        };
        Self {
            link: u32::from_le_bytes(field(cell, 0)),
            member,
            currency: CurrencyId(cell[6]),
            frozen: cell[7] & 1 != 0,
            has_reserve: cell[7] & 2 != 0,
            institution: Some(InstitutionId(high << 6 | u16::from(cell[7] >> 2))).filter(|its| its.0 != 0),
        }
    }

    #[inline]
    pub fn bytes(self) -> [u8; 8] {
        let number = self.institution.unwrap_or_default().0;
        let ([a, b, c, d], [e, f]) =
            (self.link.to_le_bytes(), (self.member.0 | number >> 6 << MEMBER_BITS).to_le_bytes());
        let flags = u8::from(self.frozen) | u8::from(self.has_reserve) << 1 | (number as u8) << 2;
        [a, b, c, d, e, f, self.currency.0, flags]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReserveCell {
    pub held: u64,
    /// The number of the account's [`KeyCell`].
    pub key: u32,
}

impl ReserveCell {
    #[inline]
    pub fn read(cell: &[u8; 16]) -> Self {
        Self { held: u64::from_le_bytes(field(cell, 0)), key: u32::from_le_bytes(field(cell, 8)) }
    }

    #[inline]
    pub fn bytes(self) -> [u8; 16] {
        (u128::from(self.held) | u128::from(self.key) << 64).to_le_bytes()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyCell {
    pub key: PublicKey,
    pub fence: u64,
    /// How many accounts have the key.
    pub accounts: u32,
    /// The member against whose share of keys it counts. A founding key has [`NO_MEMBER`].
    pub sponsor: ValidatorId,
}

impl KeyCell {
    #[inline]
    pub fn read(cell: &[u8; 48]) -> Self {
        Self {
            key: PublicKey(field(cell, 0)),
            fence: u64::from_le_bytes(field(cell, 32)),
            accounts: u32::from_le_bytes(field(cell, 40)),
            sponsor: ValidatorId(u16::from_le_bytes(field(cell, 44))),
        }
    }

    #[inline]
    pub fn bytes(self) -> [u8; 48] {
        let mut cell = [0; 48];
        cell[..32].copy_from_slice(&self.key.0);
        cell[32..40].copy_from_slice(&self.fence.to_le_bytes());
        cell[40..44].copy_from_slice(&self.accounts.to_le_bytes());
        cell[44..46].copy_from_slice(&self.sponsor.0.to_le_bytes());
        cell
    }
}

impl Account {
    /// Puts an account together. `read` fills in a table's cell with a given number, and is called in the order of
    /// [`Table::ALL`].
    #[inline]
    pub fn from_tables<E>(
        id: AccountId,
        mut read: impl FnMut(Table, u32, &mut [u8]) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (mut balance, mut holder, mut key) = ([0; 8], [0; 8], [0; 48]);
        read(Table::Balances, id.0, &mut balance)?;
        read(Table::Holders, id.0, &mut holder)?;
        let HolderCell { link, member, currency, frozen, has_reserve, institution } =
            HolderCell::read(&holder);
        let mut reserve = ReserveCell { held: 0, key: link }.bytes();
        if has_reserve {
            read(Table::Reserves, link, &mut reserve)?;
        }
        let reserve = ReserveCell::read(&reserve);
        read(Table::Keys, reserve.key, &mut key)?;
        let (KeyCell { key, fence, .. }, balance) = (KeyCell::read(&key), u64::from_le_bytes(balance));
        Ok(Self { member, key, balance, frozen, currency, held: reserve.held, fence, institution })
    }
}
