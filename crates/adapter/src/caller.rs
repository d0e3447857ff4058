//! Who may call the adapter, and for which accounts.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use switchyard_client::FileError;
use switchyard_types::AccountId;

use crate::config::Config;
use crate::http::Visit;

/// As many as 128 random bits take in hexadecimal.
const TOKEN_CHARACTERS_MIN: usize = 32;

#[derive(Clone)]
pub struct Caller {
    accounts: Arc<[RangeInclusive<u32>]>,
    /// The adapter's own work has none.
    visit: Option<Arc<Visit>>,
}

impl Caller {
    pub fn of_all_accounts() -> Self {
        Self::of(Arc::new([0..=u32::MAX]))
    }

    pub fn of_account(account: AccountId) -> Self {
        Self::of(Arc::new([account.0..=account.0]))
    }

    fn of(accounts: Arc<[RangeInclusive<u32>]>) -> Self {
        Self { accounts, visit: None }
    }

    pub fn during(&self, visit: Arc<Visit>) -> Self {
        Self { accounts: self.accounts.clone(), visit: Some(visit) }
    }

    /// False once it has hung up or has cancelled the request.
    pub fn is_waiting(&self) -> bool {
        self.visit.as_ref().is_none_or(|visit| visit.is_awaited())
    }

    /// The request holds so many more bytes until it ends.
    pub fn charge(&self, bytes: usize) {
        self.visit.iter().for_each(|visit| visit.charge(bytes));
    }

    /// Reads `all`, or a list such as `7, 1000-1999`.
    fn parse(accounts: &str) -> Option<Self> {
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(first.trim().parse().ok()?..=last.trim().parse().ok()?).filter(|range| !range.is_empty())
        };
        match accounts {
            "all" => Some(Self::of_all_accounts()),
            list => list.split(',').map(range).collect::<Option<_>>().map(Self::of),
        }
    }

    /// An account is the caller's own if it is listed, and is the member's too.
    pub fn lists(&self, account: AccountId) -> bool {
        self.accounts.iter().any(|range| range.contains(&account.0))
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
            let caller = Caller::parse(&entry.accounts).ok_or_else(|| {
                config.error(format!(
                    "{:?} is neither \"all\" nor a list like \"7, 1000-1999\"",
                    entry.accounts
                ))
            })?;
            if listed.insert(blake3::hash(token.as_bytes()), caller).is_some() {
                return Err(FileError::new(&path, "two callers have this token"));
            }
        }
        Ok(if listed.is_empty() { Self::Local(Caller::of_all_accounts()) } else { Self::Listed(listed) })
    }
}
