//! What a genesis gives each member, in a form that its founder can compare with what it asked for.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::path::Path;

use serde::{Serialize, Serializer};
use serde_json::Value;
use switchyard_crypto::HashDomain;
use switchyard_payment_files::accounts_file::AccountsFile;
use switchyard_payment_files::money_file;
use switchyard_types::{Account, Digest, Genesis, PublicKey, ValidatorId};
use switchyard_user_io::Failure;

use crate::options::Checks;

const HOLDING: HashDomain = HashDomain::new("switchyard 1 holding");
const KEYS_SHOWN_MAX: usize = 5;

/// What some accounts hold, by the code of each currency. The only currency of a genesis that lists none has no code.
pub struct Money<'a>(BTreeMap<&'a str, u64>);

impl<'a> Money<'a> {
    /// A checked genesis holds no more than fits.
    pub fn of(genesis: &'a Genesis, accounts: impl IntoIterator<Item = &'a Account>) -> Self {
        let mut sums = BTreeMap::from_iter(genesis.currencies.is_empty().then_some(("", 0)));
        for account in accounts {
            let currency = genesis.currencies.get(usize::from(account.currency.0));
            *sums.entry(currency.map_or("", |currency| &currency.code)).or_default() += account.balance;
        }
        Self(sums)
    }

    /// The fields `money` and `money_text`. Each is one amount, or an object by code if the currencies have codes.
    pub fn fields(&self) -> [(&'static str, Value); 2] {
        let field = |show: fn(u64) -> Value| match self.0.get("") {
            Some(sum) => show(*sum),
            None => self.0.iter().map(|(code, sum)| (*code, show(*sum))).collect(),
        };
        [("money", field(Value::from)), ("money_text", field(|sum| sum.to_string().into()))]
    }
}

impl Serialize for Money<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.fields())
    }
}

impl fmt::Display for Money<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let show = |(code, sum): (&&str, &u64)| match code.is_empty() {
            true => sum.to_string(),
            false => format!("{sum} in {code}"),
        };
        let sums = Vec::from_iter(self.0.iter().map(show)).join(" and ");
        formatter.write_str(if sums.is_empty() { "0" } else { &sums })
    }
}

#[derive(Serialize)]
pub struct Holding<'a> {
    accounts: usize,
    #[serde(flatten)]
    money: Money<'a>,
    frozen: usize,
    /// How many different keys the accounts have.
    keys: usize,
    /// Those that hold the most minor units.
    largest_keys: Vec<KeyHolding<'a>>,
    /// Any change to one of the accounts changes it.
    digest: Digest,
}

#[derive(Serialize)]
struct KeyHolding<'a> {
    key: PublicKey,
    #[serde(flatten)]
    money: Money<'a>,
}

impl<'a> Holding<'a> {
    /// By member, for a genesis that has been checked.
    pub fn all(genesis: &'a Genesis) -> Vec<Self> {
        let mut held = vec![Vec::new(); genesis.members.len()];
        genesis.accounts.iter().for_each(|account| held[account.member.index()].push(account));
        held.iter().map(|accounts| Self::of(genesis, accounts)).collect()
    }

    fn of(genesis: &'a Genesis, accounts: &[&'a Account]) -> Self {
        let mut by_key = HashMap::<_, u64>::new();
        accounts.iter().for_each(|account| *by_key.entry(account.key).or_default() += account.balance);
        let mut keys = Vec::from_iter(by_key);
        keys.sort_unstable_by_key(|(key, units)| (std::cmp::Reverse(*units), key.0));
        let all = || accounts.iter().copied();
        let under =
            |(key, _)| KeyHolding { key, money: Money::of(genesis, all().filter(|its| its.key == key)) };
        Self {
            accounts: accounts.len(),
            money: Money::of(genesis, all()),
            frozen: accounts.iter().filter(|account| account.frozen).count(),
            keys: keys.len(),
            largest_keys: keys.into_iter().take(KEYS_SHOWN_MAX).map(under).collect(),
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
    let file = path.map(|path| money_file::read(path, &mut layout, &checks.into())).transpose()?;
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
