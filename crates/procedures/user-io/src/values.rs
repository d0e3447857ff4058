//! Amounts, names, references and times as people write them.

use std::time::Duration;

use serde_json::Value;
use switchyard_types::limits::{HOLD_LIFE_MAX, NAME_BYTES_MAX, REFERENCE_BYTES_MAX};
use switchyard_types::{
    AccountId, Currency, Digest, Genesis, PublicKey, TestNetwork, Timestamp, ValidatorId,
};

use crate::Failure;

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub fn amount(text: &str) -> Result<u64, String> {
    Some(balance(text)?).filter(|amount| *amount > 0).ok_or_else(|| "an amount is at least 1".into())
}

/// An amount that may be zero.
pub fn balance(text: &str) -> Result<u64, String> {
    if !is_digits(text) {
        return Err(format!(
            "{text:?} is not an amount: amounts are whole minor units in digits only, so 10.50 is written 1050"
        ));
    }
    text.parse().map_err(|_| format!("{text} is too large: an amount is at most {}", u64::MAX))
}

/// A sum of amounts for JSON, as text if it is too large for a whole number there.
pub fn wide(sum: u128) -> Value {
    u64::try_from(sum).map_or_else(|_| sum.to_string().into(), Into::into)
}

/// Puts a decimal string beside each of these amounts in `object`, as `balance_text` beside `balance`. JavaScript rounds
/// a number above 2^53.
pub fn with_texts(mut object: Value, amounts: &[&str]) -> Value {
    for amount in amounts {
        object[format!("{amount}_text")] = match &object[amount] {
            Value::Number(number) => number.to_string().into(),
            other => other.clone(),
        };
    }
    object
}

/// What a party to a deal gains, or if negative what it pays, in the form of [`wide`].
pub fn signed(net: i128) -> Value {
    serde_json::Number::from_i128(net).map_or_else(|| net.to_string().into(), Into::into)
}

pub fn net(text: &str) -> Result<i128, String> {
    match text.strip_prefix('-') {
        Some(debit) => balance(debit).map(|debit| -i128::from(debit)),
        None => balance(text.strip_prefix('+').unwrap_or(text)).map(i128::from),
    }
}

/// For how long a hold or a deal lasts.
pub fn life(text: &str) -> Result<Duration, String> {
    let life = seconds(text).ok().filter(|life| !life.is_zero() && *life <= HOLD_LIFE_MAX);
    life.ok_or_else(|| {
        format!("expected a number of seconds above 0, and up to {} (31 days)", HOLD_LIFE_MAX.as_secs())
    })
}

/// Also a hold's id.
pub fn digest(text: &str) -> Result<Digest, String> {
    text.parse().map_err(|_| "expected 64 hexadecimal digits".into())
}

pub fn tag(text: &str) -> Result<[u8; 16], String> {
    let tag = hex::FromHex::from_hex(text.replace('-', ""));
    tag.map_err(|_| "a tag is a UUID, such as a UETR, or its 32 hexadecimal digits".into())
}

/// As a UUID, which a UETR is.
pub fn show_tag(tag: &[u8; 16]) -> String {
    [&tag[..4], &tag[4..6], &tag[6..8], &tag[8..10], &tag[10..]].map(hex::encode).join("-")
}

/// A currency's code and its exponent, from `EUR` or `JPY:0`.
pub fn currency(text: &str) -> Result<(String, u8), String> {
    let (code, exponent) = text.split_once(':').unwrap_or((text, "2"));
    let exponent = exponent.parse().ok().filter(|exponent| Currency::is_valid(code, *exponent));
    let advice =
        "a currency is three capital letters, and may go on with its decimal places up to 18, as in JPY:0";
    Ok((code.into(), exponent.ok_or(advice)?))
}

pub fn account(text: &str) -> Result<AccountId, String> {
    let account = text.parse().ok().filter(|_| is_digits(text));
    account.ok_or_else(|| {
        format!("{text:?} is not an account number, which is 0 to {} in digits only", u32::MAX)
    })
}

pub fn reference(text: &str) -> Result<String, String> {
    if text.contains(char::is_control) {
        return Err("a reference cannot hold a line break or another control character".into());
    }
    if text.len() > REFERENCE_BYTES_MAX {
        return Err(format!(
            "a reference holds up to {REFERENCE_BYTES_MAX} bytes, and this one has {}",
            text.len()
        ));
    }
    Ok(text.into())
}

pub fn name(text: &str) -> Result<String, String> {
    let fits = (1..=NAME_BYTES_MAX).contains(&text.len());
    fits.then(|| text.into()).ok_or_else(|| format!("a name holds 1 to {NAME_BYTES_MAX} bytes"))
}

/// A name that has been used stays as it is, but no new one may differ from another by what nobody sees.
pub fn check_new_name(name: &str) -> Result<(), Failure> {
    if name.trim_matches(|c: char| c.is_control() || is_unseen(c)) == name {
        return Ok(());
    }
    let message = format!(
        "the name {name:?} begins or ends with a space or the like, so nothing was sent. The name \
         without it is another, and both would pay: take it out"
    );
    Err(Failure::input("usage", message))
}

/// A space, or a mark for a break or a direction, which comes along when text is copied from a page.
pub fn is_unseen(c: char) -> bool {
    c.is_whitespace()
        || matches!(c, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

pub fn public_key(text: &str) -> Result<PublicKey, String> {
    let key: PublicKey = text.parse().map_err(|_| "a public key is 64 hexadecimal digits")?;
    if key.is_weak() { Err("this is not a usable Ed25519 public key".into()) } else { Ok(key) }
}

/// `now`, a date (its first moment, UTC), or an RFC 3339 time with its offset.
pub fn time(text: &str) -> Result<Timestamp, String> {
    if text == "now" {
        return Ok(switchyard_client::now());
    }
    let time = text.parse().or_else(|_| format!("{text}T00:00:00Z").parse());
    let time: jiff::Timestamp =
        time.map_err(|_| "expected `now`, 2027-01-31 or 2027-01-31T17:00:00+01:00")?;
    Ok(Timestamp(time.as_microsecond().try_into().unwrap_or(0)))
}

pub fn show_time(time: Timestamp) -> String {
    let time = i64::try_from(time.0).ok().and_then(|time| jiff::Timestamp::from_microsecond(time).ok());
    format!("{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
}

/// The longest span that an option takes: far enough from overflow to add to any clock.
const SECONDS_MAX: f64 = 1e7;

/// Reads a span such as `30` or `0.5`.
pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 0.0..=SECONDS_MAX) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err(format!("expected a number of seconds from 0 to {SECONDS_MAX}")),
    }
}

pub fn show_reason(reason: &[u8; 4]) -> String {
    reason.escape_ascii().to_string()
}

pub fn list(validators: &[ValidatorId]) -> String {
    match validators {
        [] => "none".into(),
        _ => validators.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}

/// The test network's keys, or the error for an option that only a test network can do without.
pub fn test_keys(genesis: &Genesis, option: &str) -> Result<TestNetwork, Failure> {
    genesis
        .test
        .ok_or_else(|| Failure::input("usage", format!("{option} is needed, except on a test network")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_digits_only() {
        assert_eq!(amount("1050"), Ok(1050));
        for text in ["10.50", "1,000", "-5", "+5", "1e3", "", "€5"] {
            assert!(amount(text).unwrap_err().contains("whole minor units"), "{text}");
        }
        assert!(amount("0").is_err() && amount("18446744073709551616").is_err());
    }

    #[test]
    fn a_time_needs_its_offset_and_a_date_is_utc() {
        assert_eq!(time("1970-01-02"), Ok(Timestamp(86_400_000_000)));
        assert_eq!(time("1970-01-01T01:00:01+01:00"), Ok(Timestamp(1_000_000)));
        assert!(time("2027-01-31T17:00:00").is_err() && time("01/02/2027").is_err());
        assert_eq!(show_time(Timestamp(1_500_000)), "1970-01-01T00:00:01.500000Z");
    }
}
