//! Currencies, and the motion by which members add one or give it an issuer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::*;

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
