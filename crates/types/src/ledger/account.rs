//! An account, as a genesis lists it and as a read gives it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CurrencyId, InstitutionId, PublicKey, ValidatorId};

/// No member has this number.
pub const NO_MEMBER: ValidatorId = ValidatorId(u16::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub member: ValidatorId,
    pub key: PublicKey,
    /// What it can spend.
    pub balance: u64,
    #[serde(default)]
    pub frozen: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub currency: CurrencyId,
    /// What its open holds and deals have reserved, beside the balance.
    #[serde(default, skip_serializing_if = "is_default")]
    pub held: u64,
    /// That of its key. An open institution's [takes its place](Registry::fence_of).
    #[serde(default, skip_serializing_if = "is_default")]
    pub fence: u64,
    /// No account of a genesis has one, and none ever leaves its institution.
    #[serde(skip)]
    pub institution: Option<InstitutionId>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Account {
    pub const OPENING_BYTES: usize = 43;

    /// Stands under a number that a recovery has retired. No member holds it, and its key is no point on the curve.
    pub const RETIRED: Self = {
        let mut key = [0; 32];
        key[0] = 2;
        Self { frozen: true, ..Self::new(NO_MEMBER, PublicKey(key), 0) }
    };

    /// An account in currency 0.
    pub const fn new(member: ValidatorId, key: PublicKey, balance: u64) -> Self {
        Self {
            member,
            key,
            balance,
            frozen: false,
            currency: CurrencyId(0),
            held: 0,
            fence: 0,
            institution: None,
        }
    }

    /// Its form in a genesis, which has no holds or fences.
    pub fn opening_bytes(&self) -> [u8; Self::OPENING_BYTES] {
        let (flags, mut bytes) = (u8::from(self.frozen) | self.currency.0 << 1, [0; Self::OPENING_BYTES]);
        borsh::to_writer(&mut bytes[..], &(self.member, self.key, self.balance, flags)).expect("they fit");
        bytes
    }

    pub fn from_opening_bytes(bytes: &[u8; Self::OPENING_BYTES]) -> Self {
        let (member, key, balance, flags): (_, _, _, u8) =
            borsh::from_slice(bytes).expect("any bytes will do");
        Self { frozen: flags & 1 != 0, currency: CurrencyId(flags >> 1), ..Self::new(member, key, balance) }
    }
}
