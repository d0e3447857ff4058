//! Finds amounts that a comma may have cut in two, as in `0,1,250,000`. Other rows may raise a doubt, and never clear one.
//!
//! What people type after a comma is always a doubt: cents or thousands, in whatever notation. A longer number is an
//! ordinary reference. But a cut adds a cell, so where rows do not match the header, that is a doubt too.
//!
//! A reference such as `INV-4711` raises no doubt, and neither does a file with semicolons or tabs.

use switchyard_user_io::values::is_unseen;

use super::{Columns, Row};

/// These stand for no cents, as in `250,-`.
const NO_CENTS: [char; 5] = ['-', '–', '—', '−', '='];
/// Cents or an exponent have no more digits than this, and nor has a group of thousands before them.
const GROUP_DIGITS_MAX: usize = 3;
const CENTS_DIGITS: usize = 2;

/// Splits off the digits at the start of `text`, with any marks that may group them.
fn split_number(text: &str) -> (&str, &str) {
    text.split_at(text.find(|c: char| c.is_ascii_alphabetic() || "-/".contains(c)).unwrap_or(text.len()))
}

/// Such as `13th` and `05.01.2027`.
fn is_ordinal_or_date(word: &str) -> bool {
    let is_short = |text: &str| text.len() <= 2 && text.parse::<u8>().is_ok();
    ["st", "nd", "rd", "th"].iter().any(|ending| word.strip_suffix(ending).is_some_and(is_short))
        || matches!(word.split('.').collect::<Vec<_>>()[..], [_, month, last] if is_short(month) && last.parse::<u16>().is_ok())
}

/// Such as `3fa94c`. An exponent is none.
fn is_hexadecimal_id(word: &str) -> bool {
    let has_letter = word.contains(|c: char| c.is_ascii_alphabetic() && !"eE".contains(c));
    word.len() >= 6 && has_letter && word.chars().all(|c| c.is_ascii_hexdigit())
}

/// Reads the letter O as the zero that it stands for in `OOO` and `5oo`.
fn with_zeros(word: &str) -> String {
    let rest = word.trim_start_matches(|c: char| c.is_numeric() || "oO".contains(c));
    let number = &word[..word.len() - rest.len()];
    let is_number =
        number.len() == GROUP_DIGITS_MAX || number.len() > 1 && number.chars().all(|c| "0oO".contains(c));
    match is_number && !rest.starts_with(char::is_alphabetic) {
        true => number.replace(['o', 'O'], "0") + rest,
        false => word.into(),
    }
}

/// Whether `next` reads as the rest of an amount, after a decimal comma or one between thousands, and perhaps a unit.
fn may_end_an_amount(next: &str, is_ragged: impl Fn() -> bool) -> bool {
    let word = &with_zeros(next.split(is_unseen).find(|word| !word.is_empty()).unwrap_or_default());
    if !word.starts_with(char::is_numeric) {
        let is_unit = matches!(word.matches(char::is_alphabetic).count(), 0 | 2 | 3)
            && !word.contains(char::is_numeric);
        return word.starts_with(NO_CENTS) && is_unit;
    }
    let (number, rest) = split_number(word);
    let leading = word.chars().take_while(|c| c.is_numeric()).count();
    let (is_short, is_thousands) = (leading <= GROUP_DIGITS_MAX, leading == GROUP_DIGITS_MAX);
    let Some(resumed) = rest.find(char::is_numeric) else {
        let is_cents = is_short && number.matches(char::is_numeric).count() == leading;
        let is_typed =
            is_cents || is_thousands || number.contains(['\'', '’']) || number.chars().all(|c| c == '0');
        return !is_ordinal_or_date(word) && (is_typed || !is_short && is_ragged());
    };
    // The digits of an amount go on past a letter, a dash or a slash only for its cents or its exponent, as in
    // `1,234-50` and `1,2345E+07`. Those of a date or an id go further.
    let (last, unit) = split_number(&rest[resumed..]);
    let is_exponent =
        rest.starts_with(['e', 'E', 'x']) && (is_short || rest[1..].starts_with('+') || is_ragged());
    let last_digits = last.matches(char::is_numeric).count();
    (is_exponent || is_thousands && (rest.starts_with(char::is_alphabetic) || last_digits == CENTS_DIGITS))
        && last_digits <= GROUP_DIGITS_MAX
        && !unit.contains(char::is_numeric)
        && !is_hexadecimal_id(word)
}

/// Says how else the row can be read, if it can. `is_ragged` says whether any row is wider or narrower than the header.
pub fn doubt(columns: &Columns, row: &Row, is_ragged: impl Fn() -> bool) -> Option<String> {
    let place = columns.amount();
    let (amount, next) = (row.cell(place), row.cell(place + 1));
    // Each cut moves every later account one place on.
    let is_whole_with = |cuts: usize| {
        columns.required().all(|column| column <= place || row.cell(column + cuts).parse::<u32>().is_ok())
    };
    let mut cuts = (1..).take_while(|cut| may_end_an_amount(row.cell(place + cut), &is_ragged));
    (cuts.any(is_whole_with) && row.runs_into_next(place)).then(|| {
        format!(
            "the amount may be {amount} or {amount},{next}: write it in minor units and digits only, or put \
             \"{next}\" in quotation marks if it is a cell of its own, or give the file's --expect-total"
        )
    })
}
