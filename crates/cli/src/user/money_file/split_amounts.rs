//! Finds amounts that a comma may have cut in two, as in `0,1,250,000`. Other rows may raise a doubt,
//! and never clear one.
//!
//! A cut adds a cell. So it makes its row too wide, unless the writer has left a cell off. Where rows do not match the
//! header, any number may therefore be the rest of an amount. Where all do, only what people type after a comma may.

use super::{Columns, Row};

/// Whether `next` reads as the rest of an amount, after a decimal comma or one between thousands, and perhaps a unit.
fn may_end_an_amount(next: &str, is_ragged: impl Fn() -> bool) -> bool {
    let is_digit = |c: char| c.is_ascii_digit();
    let word = next.split_whitespace().next().unwrap_or_default();
    let rest = word.trim_start_matches(is_digit);
    let after_cents = rest.strip_prefix('.').map_or(rest, |cents| cents.trim_start_matches(is_digit));
    let digits = &word[..word.len() - rest.len()];
    let exponent = rest.strip_prefix(['E', 'e']).unwrap_or_default();
    match digits.len() {
        // A dash stands for no cents, as in `250,-`.
        0 => !word.is_empty() && word.chars().all(|c| "-–—=".contains(c)),
        // Programs show a large amount as `1,23E+06` or `1,23e6`. Longer numbers with a bare `e` may be hexadecimal ids.
        _ if exponent.starts_with('+') => true,
        length if exponent.len() <= 3 && exponent.parse::<i8>().is_ok() => length <= 2 || is_ragged(),
        1 | 2 => !rest.contains(is_digit) && !["st", "nd", "rd", "th"].contains(&rest),
        length => {
            // Three digits are thousands, or the decimals of a currency such as the dinar.
            !after_cents.contains(is_digit)
                && (length == 3 || digits.bytes().all(|digit| digit == b'0') || is_ragged())
        }
    }
}

/// Says how else the row can be read, if it can. `is_ragged` says whether any row is wider or narrower than the header.
pub fn doubt(columns: &Columns, row: &Row, is_ragged: impl Fn() -> bool) -> Option<String> {
    let place = columns.amount();
    let (amount, next) = (row.cell(place), row.cell(place + 1));
    // A cut moves every later account one place on.
    let has_moved = |later: usize| row.cell(later + 1).parse::<u32>().is_ok();
    let is_whole_if_cut = columns.required().all(|column| column <= place || has_moved(column));
    (may_end_an_amount(next, is_ragged) && is_whole_if_cut && row.runs_into_next(place)).then(|| {
        format!(
            "the amount may be {amount} or {amount},{next}: write it in minor units and digits only, or put \
             \"{next}\" in quotation marks if it is a cell of its own, or give the file's --expect-total"
        )
    })
}
