//! Who may call the adapter, for which accounts, and within which limits.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use switchyard_client::FileError;
use switchyard_types::AccountId;

use crate::config::{CallerEntry, Config, Role};
use crate::http::Visit;
use crate::money::{Decimal, Unit};
use crate::problem::{Result, require};

/// As many as 128 random bits take in hexadecimal.
const TOKEN_CHARACTERS_MIN: usize = 32;

/// What the log and the metrics call a request that has shown no valid token, as those of other banks' adapters do.
pub const STRANGER: &str = "none";

#[derive(Clone)]
pub struct Caller {
    rights: Arc<Rights>,
    /// The adapter's own work has none.
    visit: Option<Arc<Visit>>,
}

struct Rights {
    name: &'static str,
    accounts: Vec<RangeInclusive<u32>>,
    role: Role,
    /// By currency.
    amounts_max: Option<BTreeMap<String, Decimal>>,
}

impl Caller {
    pub fn of_all_accounts() -> Self {
        Self::of(0..=u32::MAX)
    }

    pub fn of_account(account: AccountId) -> Self {
        Self::of(account.0..=account.0)
    }

    fn of(accounts: RangeInclusive<u32>) -> Self {
        let rights = Rights { name: "local", accounts: vec![accounts], role: Role::Local, amounts_max: None };
        Self { rights: rights.into(), visit: None }
    }

    pub fn during(&self, visit: Arc<Visit>) -> Self {
        Self { rights: self.rights.clone(), visit: Some(visit) }
    }

    pub fn name(&self) -> &'static str {
        self.rights.name
    }

    pub fn visit(&self) -> Option<&Visit> {
        self.visit.as_deref()
    }

    pub fn require_payer(&self) -> Result<()> {
        require!(
            !matches!(self.rights.role, Role::Reader | Role::Operator),
            Forbidden,
            "your token may only read"
        );
        Ok(())
    }

    pub fn require_operator(&self) -> Result<()> {
        require!(
            matches!(self.rights.role, Role::Operator | Role::Local),
            Forbidden,
            "this takes the role `operator`"
        );
        Ok(())
    }

    pub fn require_issuer(&self) -> Result<()> {
        require!(
            matches!(self.rights.role, Role::Issuer | Role::Local),
            Forbidden,
            "this takes the role `issuer`"
        );
        Ok(())
    }

    /// Ask only once it is known that the payment has not been made, since a refusal says so.
    pub fn require_may_pay(&self, amount: Decimal, unit: Unit) -> Result<()> {
        self.require_payer()?;
        let Some(limits) = &self.rights.amounts_max else { return Ok(()) };
        let (code, limit) = (unit.code(), limits.get(unit.code()));
        require!(limit.is_some(), OverLimit, "your token has no amount_max in {code}, so it pays none");
        require!(Some(&amount) <= limit, OverLimit, "the amount is above your token's amount_max in {code}");
        Ok(())
    }

    /// Whether it may pay from an account that the `other` lists.
    pub fn may_pay_for(&self, other: &Self) -> bool {
        let meets = |own: &RangeInclusive<u32>| {
            other.rights.accounts.iter().any(|its| own.start() <= its.end() && its.start() <= own.end())
        };
        self.require_payer().is_ok() && self.rights.accounts.iter().any(meets)
    }

    /// False once it has hung up or has cancelled the request.
    pub fn is_waiting(&self) -> bool {
        self.visit.as_ref().is_none_or(|visit| visit.is_awaited())
    }

    /// The request holds so many more bytes until it ends.
    pub fn charge(&self, bytes: usize) {
        self.visit.iter().for_each(|visit| visit.charge(bytes));
    }

    /// An account is the caller's own if it is listed, and is the member's too.
    pub fn lists(&self, account: AccountId) -> bool {
        self.rights.accounts.iter().any(|range| range.contains(&account.0))
    }
}

impl Rights {
    fn of(entry: &CallerEntry) -> Result<Self, String> {
        let accounts = parse_accounts(&entry.accounts).ok_or_else(|| {
            format!("{:?} is neither \"all\" nor a list like \"7, 1000-1999\"", entry.accounts)
        })?;
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        let name = match &entry.name {
            Some(name) if !name.is_empty() && name.chars().all(is_plain) => name.clone(),
            Some(name) => {
                return Err(format!("the name {name:?} must be a word of letters, digits, `-`, `_` and `.`"));
            }
            None => entry
                .token_file
                .file_stem()
                .unwrap_or_default()
                .to_string_lossy()
                .replace(|it| !is_plain(it), "_"),
        };
        let limit = |(code, amount): (&String, &String)| match Decimal::parse(amount) {
            Ok(amount) if code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase()) => {
                Ok((code.clone(), amount))
            }
            _ => Err(format!("write the amount_max of {name} like {{ EUR = \"1000.00\" }}")),
        };
        if entry.amount_max.is_some() && entry.role != Role::Payer {
            return Err(format!("{name} has an amount_max, which only the role `payer` can have"));
        }
        let amounts_max = entry.amount_max.as_ref().map(|all| all.iter().map(limit).collect()).transpose()?;
        Ok(Self { name: name.leak(), accounts, role: entry.role, amounts_max })
    }
}

/// Reads `all`, or a list such as `7, 1000-1999`.
fn parse_accounts(accounts: &str) -> Option<Vec<RangeInclusive<u32>>> {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.trim().parse().ok()?..=last.trim().parse().ok()?).filter(|range| !range.is_empty())
    };
    match accounts {
        "all" => Some(vec![0..=u32::MAX]),
        list => list.split(',').map(range).collect(),
    }
}

pub enum Callers {
    /// Any program on this machine.
    Local(Caller),
    /// By the hash of the token, so that the time of a look-up says nothing about the token.
    Listed(HashMap<blake3::Hash, Caller>),
}

impl Callers {
    pub fn load(config: &Config) -> Result<Self, FileError> {
        let mut listed = HashMap::new();
        for entry in &config.callers {
            let path = config.path(&entry.token_file);
            let token = std::fs::read_to_string(&path).map_err(|error| FileError::new(&path, error))?;
            let token = token.trim();
            if token.len() < TOKEN_CHARACTERS_MIN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
                let reason =
                    format!("a token is one word of at least {TOKEN_CHARACTERS_MIN} random characters");
                return Err(FileError::new(&path, reason));
            }
            let caller = Caller {
                rights: Rights::of(entry).map_err(|reason| config.error(reason))?.into(),
                visit: None,
            };
            if listed.insert(blake3::hash(token.as_bytes()), caller).is_some() {
                return Err(FileError::new(&path, "two callers have this token"));
            }
        }
        Ok(if listed.is_empty() { Self::Local(Caller::of_all_accounts()) } else { Self::Listed(listed) })
    }
}
