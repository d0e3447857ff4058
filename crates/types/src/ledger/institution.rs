//! An institution holds accounts, and has no seat. Its record tells adapters how to pay it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::limits::{
    ADDRESS_BYTES_MAX, BANK_NAMES_MAX, CLEARING_ID_BYTES_MAX, INSTITUTION_CERTIFICATES_MAX,
    SETTLEMENT_ACCOUNTS_MAX,
};
use crate::{
    Account, AccountId, AccountOrder, CurrencyId, Digest, Height, InstitutionId, Registry, Timestamp,
    ValidatorId,
};

/// Once a network has an institution, no key's fence is raised to one of these numbers. So no submission that has signed
/// a key's fence ever fits an institution's. They have room for the time in microseconds.
pub const INSTITUTION_FENCES: Range<u64> = 0x5a << 56..0x5b << 56;
/// An institution has this fence until its first raise.
pub const OPENING_FENCE: u64 = INSTITUTION_FENCES.start + 2;
const HEAD_OFFICE: &str = "XXX";

/// Both have the bytes of raises that no fence can take, which earlier releases can read.
impl AccountOrder {
    /// By a settlement account: the institution takes no instant payments.
    pub const SIGN_OFF: Self = Self::RaiseFence { number: INSTITUTION_FENCES.start };
    pub const SIGN_ON: Self = Self::RaiseFence { number: INSTITUTION_FENCES.start + 1 };
}

/// Once the record is open, both lists only grow.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BankNames {
    /// Each has 11 characters. The first is the bank's permanent id, and the last is today's.
    pub bics: Vec<String>,
    pub clearing_ids: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SettlementAccount {
    pub account: AccountId,
    pub currency: CurrencyId,
    /// When another took its place in that currency.
    pub replaced: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Institution {
    /// Its accounts have this member for life.
    pub member: ValidatorId,
    /// The same, unless a motion has named another. Its [keeper](Roster::keeper) gives the orders.
    pub sponsor: ValidatorId,
    pub names: BankNames,
    /// The block of its first post. Until then, its accounts behave as their member's.
    pub opened: Option<Height>,
    pub accounts: Vec<SettlementAccount>,
    /// The address of its adapter, as a URL.
    pub adapter: String,
    /// The SHA-256 fingerprints of the certificates that its adapter may show.
    pub adapter_certificates: Vec<Digest>,
    /// Those with which it reads its own accounts and lines, and pays.
    pub client_certificates: Vec<Digest>,
    /// No earlier block has a line of any of its accounts. It is 0 once it has adopted one.
    pub accounts_since: Option<Height>,
    /// It stands in place of the fences of its keys.
    pub fence: u64,
    pub is_signed_off: bool,
    /// When it will have earned back its whole ration of posts, and that of sign-offs.
    pub debts: [Timestamp; 2],
}

/// What a sponsor changes in a record. A part that is absent stays as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstitutionPost {
    /// Each in turn becomes the settlement account in its currency. The first post also adopts them.
    pub accounts: Vec<AccountId>,
    pub adapter: Option<String>,
    pub adapter_certificates: Option<Vec<Digest>>,
    pub client_certificates: Option<Vec<Digest>>,
}

/// The form of 11 characters.
pub fn full_bic(bic: &str) -> String {
    format!("{bic:X<11}")
}

fn head_office_of(bic: &str) -> String {
    format!("{bic:.8}{HEAD_OFFICE}")
}

impl BankNames {
    pub fn all(&self) -> impl Iterator<Item = &String> {
        self.bics.iter().chain(&self.clearing_ids)
    }

    /// Why no order may hold them.
    pub fn flaw(&self) -> Option<&'static str> {
        let is_bic = |bic: &String| {
            bic.len() == 11 && bic.bytes().all(|its| its.is_ascii_uppercase() || its.is_ascii_digit())
        };
        // A message would take a bare id of a BIC's length for a BIC.
        let is_clearing_id = |id: &String| {
            (1..=CLEARING_ID_BYTES_MAX).contains(&id.len())
                && id.bytes().all(|its| its.is_ascii_graphic())
                && (id.contains(':') || ![8, 11].contains(&id.len()))
        };
        Some(match () {
            _ if self.bics.len().max(self.clearing_ids.len()) > BANK_NAMES_MAX => {
                "an institution has up to 16 BICs and 16 clearing ids"
            }
            _ if !self.bics.iter().all(is_bic) => "a BIC has 8 or 11 capital letters and digits",
            _ if !self.clearing_ids.iter().all(is_clearing_id) => {
                "a clearing id has up to 41 letters, digits and signs. One of 8 or 11 needs its system, as in DEBLZ:10020030"
            }
            _ if self
                .all()
                .enumerate()
                .any(|(place, name)| self.all().take(place).any(|its| its == name)) =>
            {
                "a name is given twice"
            }
            _ => return None,
        })
    }

    /// Whether `bic` is a branch that would count as this bank if nobody listed it.
    fn covers(&self, bic: &str) -> bool {
        self.bics.iter().any(|own| own.ends_with(HEAD_OFFICE) && own[..8] == bic[..8])
    }
}

impl InstitutionPost {
    /// Why no order may hold it.
    pub fn flaw(&self) -> Option<&'static str> {
        let is_url = |url: &String| {
            let rest = url.strip_prefix("https://").or(url.strip_prefix("http://"));
            url.len() <= ADDRESS_BYTES_MAX
                && rest.is_some_and(|rest| !rest.is_empty() && rest.bytes().all(|its| its.is_ascii_graphic()))
        };
        let mut certificates = self.adapter_certificates.iter().chain(&self.client_certificates);
        Some(match () {
            _ if self.accounts.len() > SETTLEMENT_ACCOUNTS_MAX => {
                "a record lists up to 64 settlement accounts"
            }
            _ if !self.adapter.iter().all(is_url) => {
                "an adapter's address starts with https://, and has up to 255 bytes"
            }
            _ if certificates.any(|its| its.len() > INSTITUTION_CERTIFICATES_MAX) => {
                "a record lists up to 4 certificates of each kind"
            }
            _ => return None,
        })
    }
}

impl Institution {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.opened.is_some()
    }

    /// Today's BIC, unless the overseer has withdrawn its names.
    pub fn bic(&self) -> Option<&str> {
        self.names.bics.last().map(String::as_str)
    }

    /// Today's, of which there is one in each currency.
    pub fn settlement_accounts(&self) -> impl Iterator<Item = &SettlementAccount> {
        self.accounts.iter().filter(|its| its.replaced.is_none())
    }

    /// Makes `account` the settlement account in its `currency`.
    pub fn settle_through(&mut self, account: AccountId, currency: CurrencyId, now: Timestamp) {
        self.accounts.retain(|its| its.account != account);
        for other in self.accounts.iter_mut().filter(|its| its.currency == currency) {
            other.replaced.get_or_insert(now);
        }
        self.accounts.push(SettlementAccount { account, currency, replaced: None });
    }
}

impl Registry {
    /// The institution that lists this BIC, of 8 or 11 characters, or this clearing id.
    pub fn named(&self, name: &str) -> Option<(InstitutionId, &Institution)> {
        let bic = if name.len() == 8 { head_office_of(name) } else { name.into() };
        self.institutions().find(|(_, its)| its.names.all().any(|its| its == name || *its == bic))
    }

    /// The record of an account's `institution`, if that is open.
    #[inline]
    pub fn open_record(&self, institution: Option<InstitutionId>) -> Option<&Institution> {
        self.institution(institution?).filter(|record| record.is_open())
    }

    /// The fence that a submission for this account must sign, if it signs any.
    #[inline]
    pub fn fence_of(&self, account: &Account) -> u64 {
        self.open_record(account.institution).map_or(account.fence, |record| record.fence)
    }

    /// Why the institution `own`, or a new one, may not have these `names`, which have no [flaw](BankNames::flaw). No change may
    /// alter the bank for which a name of an open record stands, and a head office's BIC stands for its unlisted branches.
    pub fn bar_to_names(
        &self,
        own: Option<InstitutionId>,
        names: &BankNames,
        opens: bool,
    ) -> Option<&'static str> {
        let before = own.and_then(|id| self.institution(id));
        if let Some(Institution { names: old, .. }) = before.filter(|its| its.is_open())
            && !(names.bics.starts_with(&old.bics) && names.clearing_ids.starts_with(&old.clearing_ids))
        {
            return Some("an open record keeps all its names, in their order");
        }
        let is_open = opens || before.is_some_and(Institution::is_open);
        let is_new = |bic: &&String| before.is_none_or(|its| !its.names.bics.contains(bic));
        self.institutions().filter(|(id, _)| Some(*id) != own).find_map(|(_, other)| match () {
            _ if other.names.all().any(|name| names.all().any(|own| own == name)) => {
                Some("another institution has one of these names")
            }
            _ if other.is_open() && names.bics.iter().filter(is_new).any(|bic| other.names.covers(bic)) => {
                Some("this branch counts as its head office, whose record is open")
            }
            _ if is_open && !other.is_open() && other.names.bics.iter().any(|bic| names.covers(bic)) => {
                Some("a branch of this bank is enrolled, and must open its record first")
            }
            _ => None,
        })
    }
}
