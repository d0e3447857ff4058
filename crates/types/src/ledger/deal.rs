//! Deals: payments among several parties that settle together once every party has signed.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::limits::DEAL_PARTIES_MAX;
use crate::{ACCOUNTS_MAX, AccountId, Digest, Timestamp};

const DEAL: HashDomain = HashDomain::new("switchyard 1 deal");

pub type DealId = Digest;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deal {
    /// Tells two deals with the same parties and amounts apart.
    pub nonce: [u8; 16],
    /// No party can join in a block with a later time.
    pub until: Timestamp,
    /// By strictly ascending account.
    pub parties: Vec<Party>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Party {
    pub account: AccountId,
    /// What the account gains, or if negative what it pays. Its magnitude fits 64 bits.
    pub net: i128,
}

impl Party {
    pub fn debit(&self) -> u64 {
        self.net.min(0).unsigned_abs() as u64
    }

    pub fn credit(&self) -> u64 {
        self.net.max(0) as u64
    }
}

impl Deal {
    /// What [`Self::is_well_formed`] demands, in words.
    pub const FORM: &str = "a deal lists 2 to 1,024 different accounts in ascending order, with amounts that add up to \
                            zero, and no account's number reaches 536,870,912";

    pub fn id(&self) -> DealId {
        DEAL.hash_value(self)
    }

    pub fn party(&self, account: AccountId) -> Option<&Party> {
        self.parties.iter().find(|party| party.account == account)
    }

    /// The ledger also demands that the amounts add up to zero in each currency.
    ///
    /// A deal can be cancelled even if a party does not exist. So only the limit on their numbers keeps each party's
    /// [`share_id`] apart from the deal's own id.
    pub fn is_well_formed(&self) -> bool {
        (2..=DEAL_PARTIES_MAX).contains(&self.parties.len())
            && self.parties.is_sorted_by(|a, b| a.account < b.account)
            && self.parties.iter().all(|party| party.account.0 < ACCOUNTS_MAX)
            && self.parties.iter().all(|party| party.net.unsigned_abs() <= u64::MAX.into())
            && self.parties.iter().map(|party| party.net).sum::<i128>() == 0
    }
}
