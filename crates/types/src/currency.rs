//! Currencies, and the motion by which members add one or give it an issuer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{HashDomain, Purpose};

use crate::limits::EXPONENT_MAX;
use crate::*;

const CURRENCIES: HashDomain = HashDomain::new("switchyard 1 currencies");

/// A currency as the ledger holds it. A network that was founded without any has one, with no code and no issuer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Currency {
    /// Three capital letters, or nothing.
    pub code: String,
    /// How many decimal places a minor unit has.
    pub exponent: u8,
    /// The account that issues, redeems and resumes it.
    pub issuer: Option<AccountId>,
    /// The sum of its accounts' balances and held amounts.
    pub supply: u64,
    /// The members have accepted a loss, and the issuer has not resumed it since.
    pub paused: bool,
}

impl Currency {
    pub fn is_valid(code: &str, exponent: u8) -> bool {
        code.len() == 3 && code.bytes().all(|letter| letter.is_ascii_uppercase()) && exponent <= EXPONENT_MAX
    }
}

pub fn currencies_digest(currencies: &[Currency]) -> Digest {
    CURRENCIES.hash_value(&currencies)
}

/// A currency as a genesis lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundingCurrency {
    pub code: String,
    pub exponent: u8,
    /// A founding account in this currency.
    pub issuer: Option<AccountId>,
}

/// Opens an account of `issuer` under `key`, and makes it the one that issues the currency.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CurrencyMotion {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    /// A currency that exists, or the next free number.
    pub currency: CurrencyId,
    /// Three capital letters. Once a currency has a code, neither that nor its exponent changes.
    pub code: String,
    /// How many decimal places a minor unit has.
    pub exponent: u8,
    pub issuer: ValidatorId,
    pub key: PublicKey,
}

impl Approvable for CurrencyMotion {
    const PURPOSE: Purpose = Purpose::Currency;
}
