//! The keys with which the adapter signs.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use switchyard_client::{Client, Error, Signer};
use switchyard_types::{AccountId, PublicKey, SettlementAccount, TestKey, ValidatorId};

use crate::config::Config;

/// A key's place in the [`KeySet`].
pub type KeyNumber = u32;

pub struct Key {
    pub public: PublicKey,
    pub signer: Arc<Signer>,
    /// The ledger finds a fence by an account. This one had the key when it was last read.
    pub account: Mutex<AccountId>,
}

#[derive(Default)]
pub struct KeySet {
    pub all: Vec<Key>,
    numbers: HashMap<PublicKey, KeyNumber>,
}

impl KeySet {
    /// The keys that `config` lists, or else those of the member's founding accounts on a test network. For an institution,
    /// those are its settlement accounts, which it must ask the network for.
    pub async fn load(config: &Config, client: &Client, member: ValidatorId) -> Result<Self, Error> {
        let (mut set, genesis) = (Self::default(), &client.network().genesis);
        for entry in &config.keys {
            let key = Signer::open_in(&config.path(""), &entry.file).await?;
            set.add(key, entry.account);
        }
        let test = genesis.test.filter(|_| set.all.is_empty());
        if let Some(test) = test.filter(|_| client.is_institution()) {
            for SettlementAccount { account, .. } in client.own_record().await?.1.accounts {
                set.add(test.key(TestKey::Account(account)).into(), account);
            }
        } else if let Some(test) = test {
            // Members and keys both go round, so later accounts bring no new pair.
            let round = test.accounts.min(test.key_count().saturating_mul(genesis.members.len() as u32));
            let mut seen = HashSet::default();
            for account in
                (0..round).map(AccountId).filter(|account| genesis.member_of(*account) == Some(member))
            {
                if seen.insert(account.0 % test.key_count()) {
                    set.add(test.key(TestKey::Account(account)).into(), account);
                }
            }
        }
        Some(set)
            .filter(|set| !set.all.is_empty())
            .ok_or_else(|| config.error("list the accounts' keys under [[keys]]").into())
    }

    fn add(&mut self, key: Signer, account: AccountId) {
        let public = key.public_key();
        self.numbers.entry(public).or_insert_with(|| {
            self.all.push(Key { public, signer: Arc::new(key), account: account.into() });
            self.all.len() as KeyNumber - 1
        });
    }

    pub fn find(&self, key: &PublicKey) -> Option<KeyNumber> {
        self.numbers.get(key).copied()
    }

    pub fn get(&self, number: KeyNumber) -> &Key {
        &self.all[number as usize]
    }
}
