//! The one file from which a network and all its proofs start.

use std::io;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::HashDomain;

use crate::optional::write_if;
use crate::{
    Account, AccountId, Committee, CurrencyId, Digest, EpochConfig, EpochNumber, Extensions, FaultModel,
    FormatVersion, FoundingCurrency, Generation, Header, Height, Omitted, PublicKey, SecretKey, Sequence,
    Timestamp, ValidatorId, encode,
};

pub(crate) const GENESIS: HashDomain = HashDomain::new("switchyard 1 genesis");
const TEST_KEY: HashDomain = HashDomain::new("switchyard 1 test key");

/// That of a new genesis.
pub const GENESIS_VERSION: u32 = FormatVersion::NEWEST.0 as u32;

/// What is wrong with a genesis that fails [`Genesis::is_covered_by_id`].
pub const UNCOVERED_GENESIS: &str = "a founding account has no `held` or `fence` and a currency below 128, and a genesis \
     before version 3 has no `currencies` or `account_keys`";

/// The hash of the genesis: the fingerprint that founders compare.
pub type NetworkId = Digest;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u32,
    pub name: String,
    pub time: Timestamp,
    pub protocol: String,
    pub model: FaultModel,
    pub members: Vec<Member>,
    /// Numbered from 0. Without any, the network has one that has no code. Versions 1 and 2 list none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub currencies: Vec<FoundingCurrency>,
    /// Numbered from 0. Empty on a test network, and in the short form.
    #[serde(default)]
    pub accounts: Vec<Account>,
    /// Present only on a test network, whose keys anyone can derive.
    pub test: Option<TestNetwork>,
    /// Present only in the [short form](Self::shortened).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub omitted: Option<Omitted>,
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.head(self.accounts.len() as u32))?;
        self.accounts.iter().try_for_each(|account| writer.write_all(&account.opening_bytes()))?;
        borsh::to_writer(
            &mut *writer,
            &self.test.map(|test| (test.seed, test.accounts, test.opening_balance)),
        )?;
        write_if(&self.test.filter(|_| self.is_version_3()).map(|test| test.account_keys), writer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// Signs votes and TLS handshakes, until it is replaced.
    pub validator_key: PublicKey,
    /// Signs approvals and the member's orders.
    pub operator_key: PublicKey,
}

/// Account `a` is held at member `a % members`, and has currency `a / members % currencies`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestNetwork {
    pub seed: u64,
    pub accounts: u32,
    pub opening_balance: u64,
    /// Account `a` has the key of account `a % account_keys`. Without it, each has a key of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_keys: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum TestKey {
    Validator(ValidatorId),
    Operator(ValidatorId),
    Account(AccountId),
}

impl TestNetwork {
    pub const fn new(seed: u64, accounts: u32, opening_balance: u64) -> Self {
        Self { seed, accounts, opening_balance, account_keys: None }
    }

    /// How many different keys its accounts have.
    pub fn key_count(&self) -> u32 {
        self.account_keys.map_or(self.accounts, |keys| self.accounts.min(keys.get()))
    }

    pub fn key_seed(&self, mut key: TestKey) -> [u8; 32] {
        if let (TestKey::Account(account), Some(keys)) = (&mut key, self.account_keys) {
            account.0 %= keys;
        }
        TEST_KEY.hash_value(&(self.seed, key)).0
    }

    pub fn key(&self, key: TestKey) -> SecretKey {
        SecretKey::from_seed(&self.key_seed(key))
    }

    pub fn genesis(
        self,
        committee: Committee,
        protocol: &str,
        model: FaultModel,
        time: Timestamp,
    ) -> Genesis {
        let member = |id| Member {
            name: format!("member-{id}"),
            validator_key: self.key(TestKey::Validator(id)).public_key(),
            operator_key: self.key(TestKey::Operator(id)).public_key(),
        };
        Genesis {
            version: GENESIS_VERSION,
            name: "test network: anyone can derive its keys".into(),
            time,
            protocol: protocol.into(),
            model,
            members: committee.validators().map(member).collect(),
            currencies: Vec::new(),
            accounts: Vec::new(),
            test: Some(self),
            omitted: None,
        }
    }
}

impl Genesis {
    pub fn id(&self) -> NetworkId {
        match &self.omitted {
            Some(omitted) => self.id_from(omitted).expect("a short genesis is checked when it is read"),
            None => GENESIS.hash_value(self),
        }
    }

    /// That of the first epoch. The ledger's `check_genesis` refuses a version that is unknown.
    pub fn format_version(&self) -> FormatVersion {
        FormatVersion::of(self.version).unwrap_or(FormatVersion::NEWEST)
    }

    pub fn committee(&self) -> Committee {
        Committee::new(self.members.len())
    }

    /// The founding operator keys, by member.
    pub fn operators(&self) -> Vec<PublicKey> {
        self.members.iter().map(|member| member.operator_key).collect()
    }

    /// How many accounts the network was founded with.
    pub fn account_count(&self) -> u32 {
        let omitted = self.omitted.as_ref().map(|omitted| omitted.accounts);
        omitted.or(self.test.map(|test| test.accounts)).unwrap_or(self.accounts.len() as u32)
    }

    /// The member that holds `account`, if the genesis says.
    pub fn member_of(&self, account: AccountId) -> Option<ValidatorId> {
        let number = Some(account.0).filter(|number| *number < self.account_count())?;
        let index = match (&self.omitted, self.test) {
            (Some(omitted), _) => {
                let mut end = 0;
                omitted.by_member.as_ref()?.iter().position(|count| {
                    end += count;
                    number < end
                })?
            }
            (None, Some(_)) => number as usize % self.members.len(),
            (None, None) => self.accounts[number as usize].member.index(),
        };
        Some(ValidatorId(index as u16))
    }

    /// The opening state of `account`. The short form has none.
    pub fn account(&self, account: AccountId) -> Option<Account> {
        let Some(test) = self.test else { return self.accounts.get(account.0 as usize).copied() };
        let key = || test.key(TestKey::Account(account)).public_key();
        (account.0 < test.accounts).then(|| self.test_account(test, account.0, key()))
    }

    fn test_account(&self, test: TestNetwork, number: u32, key: PublicKey) -> Account {
        let (members, currencies) = (self.members.len() as u32, self.currencies.len().max(1) as u32);
        let (member, currency) = (number % members, number / members % currencies);
        let account = Account::new(ValidatorId(member as u16), key, test.opening_balance);
        Account { currency: CurrencyId(currency as u8), ..account }
    }

    /// All the accounts of a test network, and none of a real one. `keys` are those of the first
    /// [`TestNetwork::key_count`] accounts, which are slow to derive.
    pub fn test_accounts(&self, keys: impl Iterator<Item = PublicKey>) -> impl Iterator<Item = Account> {
        let test = self.test.unwrap_or(TestNetwork::new(0, 0, 0));
        let (mut keys, mut repeated, count) = (keys, Vec::new(), test.key_count());
        (0..test.accounts).map(move |number| {
            let key = match number < count {
                true => keys.next().expect("every key has been derived"),
                false => repeated[(number % count) as usize],
            };
            if number < count.min(test.accounts - count) {
                repeated.push(key);
            }
            self.test_account(test, number, key)
        })
    }

    /// Gives a test network these currencies, each as its code and exponent. Member 0 issues them all.
    #[must_use]
    pub fn with_test_currencies(self, currencies: &[(String, u8)]) -> Self {
        let issuers = (0..).step_by(self.members.len()).map(|first| Some(AccountId(first)));
        let found = |((code, exponent), issuer)| FoundingCurrency { code, exponent, issuer };
        Self { currencies: currencies.iter().cloned().zip(issuers).map(found).collect(), ..self }
    }

    fn is_version_3(&self) -> bool {
        self.format_version() >= FormatVersion::V3
    }

    /// Whether the network's id covers all that it says.
    pub fn is_covered_by_id(&self) -> bool {
        let is_old = self.currencies.is_empty() && self.test.is_none_or(|test| test.account_keys.is_none());
        let is_opening =
            |account: &Account| Account::from_opening_bytes(&account.opening_bytes()) == *account;
        (is_old || self.is_version_3()) && self.accounts.iter().all(is_opening)
    }

    /// The binary form, up to the first account.
    pub(crate) fn head(&self, accounts: u32) -> Vec<u8> {
        let start = encode(&(self.version, &self.name, self.time, &self.protocol, self.model, &self.members));
        let currencies = if self.is_version_3() { encode(&self.currencies) } else { Vec::new() };
        [start, currencies, encode(&accounts)].concat()
    }

    /// Block 0. Its parent is the network's id, which fixes the opening state, so its roots are zero.
    pub fn header(&self) -> Header {
        let (version, parent) = (self.format_version(), self.id());
        let operators = self.members.iter().map(|member| member.operator_key);
        let mut first = EpochConfig {
            version,
            number: EpochNumber(1),
            protocol: self.protocol.clone(),
            model: self.model,
            validators: self.members.iter().map(|member| member.validator_key).collect(),
            first_leader: ValidatorId(0),
            rejoined: Vec::new(),
            operators: operators.filter(|_| version >= FormatVersion::V2).collect(),
            era: None,
            generation: (version >= FormatVersion::V3).then_some(Generation(parent)),
            extensions: Extensions::default(),
        };
        first.begin_era(&parent);
        Header {
            height: Height(0),
            parent,
            epoch: EpochNumber(0),
            time: self.time,
            sequence: Sequence(0),
            part: 0,
            entries: 0,
            transfers: 0,
            entries_root: Digest::ZERO,
            state_root: Digest::ZERO,
            motions: 0,
            pending_switch: None,
            epoch_ending: false,
            protocol: None,
            generation: None,
            extensions: Extensions::default(),
            next_epoch: Some(Box::new(first)),
        }
    }
}
