//! The short form of a genesis. It leaves out the accounts, and the network's id still follows from what is left.

use serde::{Deserialize, Serialize};
use switchyard_crypto::provable_prefix_bytes;

use crate::chain::genesis::GENESIS;
use crate::{ACCOUNTS_MAX, Digest, Genesis, NetworkId, encode};

/// A genesis with no more accounts than this is short already.
const ACCOUNTS_KEPT_MAX: usize = 1000;

/// Stands for the accounts of a genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Omitted {
    /// How many there are.
    pub accounts: u32,
    /// How many each member holds, if they are numbered member by member. The id does not cover this field.
    pub by_member: Option<Vec<u32>>,
    /// The bytes of the binary form from the first account to the end of a provable prefix.
    #[serde(with = "hex::serde")]
    pub next_bytes: Vec<u8>,
    /// The hashes that lead from that prefix to the id.
    pub subtrees: Vec<Digest>,
}

impl Genesis {
    /// The same network without its list of accounts. None if there are few, or none are listed.
    pub fn shortened(&self) -> Option<Self> {
        let accounts = u32::try_from(self.accounts.len()).ok()?;
        let (head_bytes, whole) = (self.head(accounts).len(), encode(self));
        let prefix_bytes = provable_prefix_bytes(head_bytes);
        if self.accounts.len() <= ACCOUNTS_KEPT_MAX || whole.len() <= prefix_bytes || self.test.is_some() {
            return None;
        }
        let up_to = |member| self.accounts.partition_point(|account| account.member.index() < member) as u32;
        let by_member = (self.accounts.is_sorted_by_key(|account| account.member)
            && up_to(self.members.len()) == accounts)
            .then(|| (0..self.members.len()).map(|member| up_to(member + 1) - up_to(member)).collect());
        let (next_bytes, subtrees) =
            (whole[head_bytes..prefix_bytes].into(), GENESIS.subtrees_after(&whole, prefix_bytes));
        Some(Self {
            omitted: Some(Omitted { accounts, by_member, next_bytes, subtrees }),
            ..self.without_accounts()
        })
    }

    /// A copy with an empty list of accounts, which is another network unless the list was empty.
    pub fn without_accounts(&self) -> Self {
        Self {
            name: self.name.clone(),
            protocol: self.protocol.clone(),
            members: self.members.clone(),
            currencies: self.currencies.clone(),
            accounts: Vec::new(),
            omitted: self.omitted.clone(),
            ..*self
        }
    }

    /// Whether a short form is the short form of some genesis. Whatever reads one must check this first.
    pub fn is_well_formed(&self) -> bool {
        self.omitted.as_ref().is_none_or(|omitted| {
            let adds_up = |counts: &Vec<u32>| {
                counts.len() == self.members.len()
                    && counts.iter().copied().map(u64::from).sum::<u64>() == u64::from(omitted.accounts)
            };
            self.accounts.is_empty()
                && self.test.is_none()
                && (1..=ACCOUNTS_MAX).contains(&omitted.accounts)
                && omitted.by_member.as_ref().is_none_or(adds_up)
                && self.id_from(omitted).is_some()
        })
    }

    pub(crate) fn id_from(&self, omitted: &Omitted) -> Option<NetworkId> {
        let prefix = [&self.head(omitted.accounts)[..], &omitted.next_bytes].concat();
        GENESIS.hash_from_prefix(&prefix, &omitted.subtrees)
    }
}
