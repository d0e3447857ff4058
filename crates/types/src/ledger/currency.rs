//! Currencies, and the motion by which members add one or give it an issuer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{HashDomain, Purpose};

use crate::limits::{CURRENCIES_MAX, EXPONENT_MAX};
use crate::{AccountId, Approvable, CurrencyId, Digest, PublicKey, ValidatorId};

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
    /// The members have accepted a rollback, and the issuer has not resumed it since.
    pub paused: bool,
}

impl Currency {
    pub fn is_valid(code: &str, exponent: u8) -> bool {
        code.len() == 3 && code.bytes().all(|letter| letter.is_ascii_uppercase()) && exponent <= EXPONENT_MAX
    }

    /// The number that a motion about `code` must give, among `all` that exist. With `is_existing_money` the code is for the
    /// money of a network that was founded without currencies.
    pub fn number_for(
        all: &[Self],
        code: &str,
        exponent: u8,
        is_existing_money: bool,
    ) -> Result<CurrencyId, CurrencyError> {
        let code = code.to_owned();
        let place = match all.iter().position(|currency| currency.code == code) {
            _ if !Self::is_valid(&code, exponent) => Err(CurrencyError::Invalid),
            Some(place) if all[place].exponent != exponent => {
                Err(CurrencyError::OtherExponent { code, exponent: all[place].exponent })
            }
            Some(1..) if is_existing_money => Err(CurrencyError::Taken { code }),
            Some(place) => Ok(place),
            None if is_existing_money && all[0].code.is_empty() => Ok(0),
            None if is_existing_money => Err(CurrencyError::Named { code: all[0].code.clone() }),
            None if all.len() < CURRENCIES_MAX => Ok(all.len()),
            None => Err(CurrencyError::TooMany),
        };
        place.map(|place| CurrencyId(place as u8))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CurrencyError {
    #[error("a currency has a code of three capital letters, and at most {EXPONENT_MAX} decimal places")]
    Invalid,
    #[error("{code} has {exponent} decimal places for good")]
    OtherExponent { code: String, exponent: u8 },
    #[error("{code} is another currency already")]
    Taken { code: String },
    #[error("the existing money is {code} for good")]
    Named { code: String },
    #[error("a network has at most {CURRENCIES_MAX} currencies")]
    TooMany,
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
