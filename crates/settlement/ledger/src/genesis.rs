//! What a genesis must be for a network to start from it.

use std::collections::BTreeSet;
use std::thread;

use switchyard_types::limits::{CURRENCIES_MAX, EXPONENT_MAX, VALIDATORS_MAX};
use switchyard_types::{
    ACCOUNTS_MAX, Account, AccountId, Currency, CurrencyId, FaultModel, FormatVersion, FoundingCurrency,
    GENESIS_VERSION, Genesis, Member, PublicKey, UNCOVERED_GENESIS, ValidatorId,
};

const ACCOUNTS_PER_THREAD_MIN: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the genesis has version {found}, and this release reads versions 1 to {GENESIS_VERSION}")]
    Version { found: u32 },
    #[error("a network has 1 to {VALIDATORS_MAX} members, not {count}")]
    MemberCount { count: usize },
    #[error("the protocol {protocol:?} is unknown; choose one of: {known}")]
    UnknownProtocol { protocol: String, known: String },
    #[error("the protocol {protocol:?} has the fault model {actual:?}, not {stated:?}")]
    WrongModel { protocol: String, stated: FaultModel, actual: FaultModel },
    #[error("member {member} needs a name of its own, not {name:?}")]
    MemberName { member: ValidatorId, name: String },
    #[error("member {member}'s key {key} is weak: anyone can sign for it, or nobody can")]
    WeakMemberKey { member: ValidatorId, key: PublicKey },
    #[error("member {member}'s key {key} is already a validator's or an operator's")]
    RepeatedMemberKey { member: ValidatorId, key: PublicKey },
    #[error("a test network derives its accounts, and cannot list any")]
    ListedTestAccounts,
    #[error("a network has up to {ACCOUNTS_MAX} accounts, not {count}")]
    AccountCount { count: usize },
    #[error("account {account} is held at member {member}, who does not exist")]
    UnknownMember { account: AccountId, member: ValidatorId },
    #[error("account {account}'s key is weak: anyone can sign for it, or nobody can")]
    WeakAccountKey { account: AccountId },
    #[error("the opening balances add up to {total}, and the most is {}", u64::MAX)]
    TotalTooLarge { total: u128 },
    #[error("{UNCOVERED_GENESIS}")]
    Uncovered,
    #[error("a network has up to {CURRENCIES_MAX} currencies, not {count}")]
    CurrencyCount { count: usize },
    #[error(
        "the currency {code:?} needs a code of its own, of three capital letters, and up to {EXPONENT_MAX} decimal places"
    )]
    BadCurrency { code: String },
    #[error("account {account} is to issue {code}, but there is no such account in that currency")]
    BadIssuer { code: String, account: AccountId },
    #[error("account {account} has currency {currency}, which does not exist")]
    UnknownCurrency { account: AccountId, currency: CurrencyId },
}

/// Checks that a network can start from `genesis` with these `protocols`. A short form has no accounts to check.
pub fn check_genesis(genesis: &Genesis, protocols: &[(&str, FaultModel)]) -> Result<(), GenesisError> {
    check_addition(genesis, protocols, 0)
}

/// As [`check_genesis`], for a draft whose accounts before `first_new` have passed.
pub fn check_addition(
    genesis: &Genesis,
    protocols: &[(&str, FaultModel)],
    first_new: usize,
) -> Result<(), GenesisError> {
    if FormatVersion::of(genesis.version).is_none() {
        return Err(GenesisError::Version { found: genesis.version });
    }
    check_protocol(genesis, protocols)?;
    check_members(&genesis.members)?;
    check_totals(genesis)?;
    check_currencies(genesis)?;
    if !genesis.is_covered_by_id() {
        return Err(GenesisError::Uncovered);
    }
    // A key takes microseconds to check, so millions are shared out among the cores.
    let (new, cores) =
        (&genesis.accounts[first_new..], thread::available_parallelism().map_or(1, usize::from));
    let share = new.len().div_ceil(cores).max(ACCOUNTS_PER_THREAD_MIN);
    thread::scope(|scope| {
        let start = |(first, accounts)| scope.spawn(move || check_accounts(genesis, first, accounts));
        let checks: Vec<_> = (first_new..).step_by(share).zip(new.chunks(share)).map(start).collect();
        checks.into_iter().try_for_each(|check| check.join().expect("a check does not panic"))
    })
}

fn check_accounts(genesis: &Genesis, first: usize, accounts: &[Account]) -> Result<(), GenesisError> {
    for (account, Account { member, key, currency, .. }) in (first as u32..).map(AccountId).zip(accounts) {
        if member.index() >= genesis.members.len() {
            return Err(GenesisError::UnknownMember { account, member: *member });
        }
        if usize::from(currency.0) >= genesis.currencies.len().max(1) {
            return Err(GenesisError::UnknownCurrency { account, currency: *currency });
        }
        if key.is_weak() {
            return Err(GenesisError::WeakAccountKey { account });
        }
    }
    Ok(())
}

fn check_protocol(genesis: &Genesis, protocols: &[(&str, FaultModel)]) -> Result<(), GenesisError> {
    let (protocol, stated) = (genesis.protocol.clone(), genesis.model);
    let protocols = protocols.iter().filter(|(name, _)| genesis.format_version().admits(name));
    match protocols.clone().find(|(name, _)| *name == protocol) {
        Some(&(_, actual)) if actual == stated => Ok(()),
        Some(&(_, actual)) => Err(GenesisError::WrongModel { protocol, stated, actual }),
        None => {
            let known = protocols.map(|(name, _)| *name).collect::<Vec<_>>().join(", ");
            Err(GenesisError::UnknownProtocol { protocol, known })
        }
    }
}

fn check_members(members: &[Member]) -> Result<(), GenesisError> {
    if !(1..=VALIDATORS_MAX).contains(&members.len()) {
        return Err(GenesisError::MemberCount { count: members.len() });
    }
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for (member, Member { name, validator_key, operator_key }) in (0..).map(ValidatorId).zip(members) {
        if name.is_empty() || !names.insert(name) {
            return Err(GenesisError::MemberName { member, name: name.clone() });
        }
        for key in [*validator_key, *operator_key] {
            if key.is_weak() {
                return Err(GenesisError::WeakMemberKey { member, key });
            }
            if !keys.insert(key) {
                return Err(GenesisError::RepeatedMemberKey { member, key });
            }
        }
    }
    Ok(())
}

fn check_currencies(genesis: &Genesis) -> Result<(), GenesisError> {
    if genesis.currencies.len() > CURRENCIES_MAX {
        return Err(GenesisError::CurrencyCount { count: genesis.currencies.len() });
    }
    let mut codes = BTreeSet::new();
    for (number, FoundingCurrency { code, exponent, issuer }) in (0..).zip(&genesis.currencies) {
        if !Currency::is_valid(code, *exponent) || !codes.insert(code) {
            return Err(GenesisError::BadCurrency { code: code.clone() });
        }
        if let Some(account) = issuer.filter(|_| genesis.omitted.is_none())
            && genesis.account(account).map(|issuer| issuer.currency) != Some(CurrencyId(number))
        {
            return Err(GenesisError::BadIssuer { code: code.clone(), account });
        }
    }
    Ok(())
}

fn check_totals(genesis: &Genesis) -> Result<(), GenesisError> {
    let (count, total) = match genesis.test {
        Some(_) if !genesis.accounts.is_empty() => return Err(GenesisError::ListedTestAccounts),
        Some(test) => (test.accounts as usize, u128::from(test.accounts) * u128::from(test.opening_balance)),
        None => (genesis.accounts.len(), genesis.accounts.iter().map(|a| u128::from(a.balance)).sum()),
    };
    if count > ACCOUNTS_MAX as usize {
        return Err(GenesisError::AccountCount { count });
    }
    if total > u64::MAX.into() { Err(GenesisError::TotalTooLarge { total }) } else { Ok(()) }
}
