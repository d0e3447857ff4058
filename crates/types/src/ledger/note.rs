//! What the ledger notes for good about its blocks, from version 4 on, since the blocks themselves are pruned.
//!
//! A note stands in the book of names as a job of one [cut](IncludedCut), in a scope for which no key signs. So it is stored,
//! fetched and read as any name is.

use borsh::BorshSerialize;
use switchyard_crypto::HashDomain;

use crate::{AccountId, GenerationMark, Height, NO_MEMBER, PublicKey, Scope};

const NOTE: HashDomain = HashDomain::new("switchyard 4 note");

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum Note<'a> {
    /// The named submission at this place had linked groups that were refused. The cut has each of their lines but the last.
    RefusedGroups { height: Height, index: u32 },
    /// The cut's scope has changed its currency's supply under a name with this [stem](stems_of_tries). The currencies fill
    /// the slots in turn.
    Issue { stem: &'a str, slot: u32 },
    /// A motion has named this issuer. The cut's scope is the one before it, or [`Note::SCOPE`] if there was none.
    Appointment { issuer: AccountId },
    /// From version 5 on: the account's key has been replaced in this generation. The cut's id is the start of the first.
    FirstKey { generation: GenerationMark, account: AccountId },
    /// From version 5 on: the account has been given this further key.
    LaterKey { generation: GenerationMark, account: AccountId, key: PublicKey },
    /// From version 5 on: a list says that the cut's scope was an issuer before the [`earliest`](IssuerLineage::earliest) known
    /// one. Lists fill the slots in turn. A first one that names nobody leaves [`Note::SCOPE`].
    FormerIssuer { earliest: AccountId, slot: u32 },
    /// On a network that began before version 5: this key's fence has been raised since the activation.
    RaisedFence { key: PublicKey },
}

impl Note<'_> {
    pub const SCOPE: Scope = Scope::Member(NO_MEMBER);
    /// So many stems bind a job's issues. They cover at least its first 13 tries.
    pub const STEMS: usize = 4;

    pub fn label(&self) -> String {
        hex::encode(NOTE.hash_value(self).0)
    }
}
