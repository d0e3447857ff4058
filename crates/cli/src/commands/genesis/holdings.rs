//! What a genesis gives each member, in a form that its founder can compare with what it asked for.

use std::collections::HashMap;
use std::path::Path;

use serde::Serialize;
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::accounts_file::AccountsFile;
use crate::user::money_file::{self, Checks};

const HOLDING: HashDomain = HashDomain::new("switchyard 1 holding");
const KEYS_SHOWN_MAX: usize = 5;

#[derive(Serialize)]
pub struct Holding {
    accounts: usize,
    money: u64,
    money_text: String,
    frozen: usize,
    /// How many different keys the accounts have.
    keys: usize,
    /// Those that hold the most.
    largest_keys: Vec<KeyHolding>,
    /// Any change to one of the accounts changes it.
    digest: Digest,
}

#[derive(Serialize)]
struct KeyHolding {
    key: PublicKey,
    money: u64,
    money_text: String,
}

impl Holding {
    /// By member, for a genesis that has been checked.
    pub fn all(genesis: &Genesis) -> Vec<Self> {
        let mut held = vec![Vec::new(); genesis.members.len()];
        genesis.accounts.iter().for_each(|account| held[account.member.index()].push(account));
        held.iter().map(|accounts| Self::of(accounts)).collect()
    }

    fn of(accounts: &[&Account]) -> Self {
        let mut by_key = HashMap::<_, u64>::new();
        accounts.iter().for_each(|account| *by_key.entry(account.key).or_default() += account.balance);
        let mut keys: Vec<_> = by_key
            .into_iter()
            .map(|(key, money)| KeyHolding { key, money, money_text: money.to_string() })
            .collect();
        keys.sort_unstable_by_key(|held| (std::cmp::Reverse(held.money), held.key.0));
        let money = keys.iter().map(|held| held.money).sum();
        Self {
            accounts: accounts.len(),
            money,
            money_text: money.to_string(),
            frozen: accounts.iter().filter(|account| account.frozen).count(),
            keys: keys.len(),
            largest_keys: keys.into_iter().take(KEYS_SHOWN_MAX).collect(),
            digest: HOLDING.hash_value(&accounts),
        }
    }

    /// The end of the member's own line, and the lines about its keys.
    pub fn describe(&self) -> (String, String) {
        let Self { accounts, money, frozen, keys, digest, .. } = self;
        let frozen = if *frozen > 0 { format!(", {frozen} of them frozen") } else { String::new() };
        let largest = self
            .largest_keys
            .iter()
            .map(|KeyHolding { key, money, .. }| format!("  key        {key} holds {money}\n"));
        let lines =
            largest.collect::<String>() + &format!("  accounts   {digest}, under {keys} keys in all\n");
        (format!(": {accounts} accounts holding {money}{frozen}"), lines)
    }
}

/// Fails unless the `member`'s accounts are those of the file at `path`, in its order, or none if there is no file.
pub fn compare(
    genesis: &Genesis,
    member: ValidatorId,
    path: Option<&Path>,
    checks: &Checks,
) -> Result<(), Failure> {
    let mut layout = AccountsFile { member, currencies: &genesis.currencies };
    let file = path.map(|path| money_file::read(path, &mut layout, checks)).transpose()?;
    let (records, lines) = file.map(|file| (file.records, file.lines)).unwrap_or_default();
    let held: Vec<_> =
        genesis.accounts.iter().enumerate().filter(|(_, account)| account.member == member).collect();
    let differs = |cause| Failure::refused("other_accounts", format!("nothing was signed, since {cause}"));
    for (((number, account), own), line) in held.iter().zip(&records).zip(lines) {
        if *account != own {
            let Account { key, balance, frozen, currency, .. } = account;
            let code = genesis.currencies.get(usize::from(currency.0)).map(|currency| &currency.code);
            let balance = code.map_or(balance.to_string(), |code| format!("{balance} in {code}"));
            let frozen = if *frozen { ", frozen" } else { "" };
            return Err(differs(format!(
                "account {number} is not what line {line} of your file asks for: it has {balance} under the key {key}{frozen}"
            )));
        }
    }
    match (held.len(), records.len()) {
        (held, own) if held == own => Ok(()),
        (held, own) => Err(differs(format!("member {member} has {held} accounts, and asked for {own}"))),
    }
}
