//! The one file from which a network and all its proofs start.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use switchyard_crypto::HashDomain;

use crate::*;

pub(crate) const GENESIS: HashDomain = HashDomain::new("switchyard 1 genesis");
const TEST_KEY: HashDomain = HashDomain::new("switchyard 1 test key");

/// That of a new genesis.
pub const GENESIS_VERSION: u32 = FormatVersion::NEWEST as u32;

/// The hash of the genesis: the fingerprint that founders compare.
pub type NetworkId = Digest;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u32,
    pub name: String,
    pub time: Timestamp,
    pub protocol: String,
    pub model: FaultModel,
    pub members: Vec<Member>,
    /// Numbered from 0. Empty on a test network, and in the short form.
    #[serde(default)]
    pub accounts: Vec<Account>,
    /// Present only on a test network, whose keys anyone can derive.
    pub test: Option<TestNetwork>,
    /// Present only in the [short form](Self::shortened).
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub omitted: Option<Omitted>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// Signs votes and TLS handshakes, until it is replaced.
    pub validator_key: PublicKey,
    /// Signs approvals and the member's orders.
    pub operator_key: PublicKey,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, borsh::BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub member: ValidatorId,
    pub key: PublicKey,
    pub balance: u64,
    #[serde(default)]
    pub frozen: bool,
}

/// Account `a` is held at member `a % members`, under a key of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestNetwork {
    pub seed: u64,
    pub accounts: u32,
    pub opening_balance: u64,
}

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum TestKey {
    Validator(ValidatorId),
    Operator(ValidatorId),
    Account(AccountId),
}

impl TestNetwork {
    pub fn key_seed(&self, key: TestKey) -> [u8; 32] {
        TEST_KEY.hash_value(&(self.seed, key)).0
    }

    pub fn key(&self, key: TestKey) -> SecretKey {
        SecretKey::from_seed(&self.key_seed(key))
    }

    /// `key` is that of `TestKey::Account(account)`, which callers with millions of accounts cache.
    pub fn account(&self, committee: Committee, account: AccountId, key: PublicKey) -> Account {
        let member = ValidatorId((account.0 as usize % committee.size()) as u16);
        Account { member, key, balance: self.opening_balance, frozen: false }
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
            accounts: Vec::new(),
            test: Some(self),
            omitted: None,
        }
    }
}

impl Genesis {
    /// Version 1 kept a name for a week, so it has forgotten none if it ended by this time.
    pub fn names_kept_until(&self) -> Timestamp {
        self.time + limits::VERSION_1_NAME_LIFETIME
    }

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
        (account.0 < test.accounts).then(|| test.account(self.committee(), account, key()))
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
