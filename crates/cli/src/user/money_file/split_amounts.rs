//! Finds amounts that a comma may have cut in two, as in `0,1,250,000`. Each row is judged alone: it is in doubt if the
//! cell after its amount begins with a number, in whatever notation.

use super::{Columns, Row};

/// These stand for no cents, as in `250,-`.
const NO_CENTS: [char; 5] = ['-', '–', '—', '−', '='];
/// Cents or an exponent have no more digits than this, and nor has a group of thousands before them.
const GROUP_DIGITS_MAX: usize = 3;

/// A space, or a mark for a break or a direction, which comes along when a number is copied from a page.
fn is_unseen(c: char) -> bool {
    c.is_whitespace()
        || matches!(c, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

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

/// Whether `next` reads as the rest of an amount, after a decimal comma or one between thousands, and perhaps a unit.
fn may_end_an_amount(next: &str) -> bool {
    let word = next.split(is_unseen).find(|word| !word.is_empty()).unwrap_or_default();
    if !word.starts_with(char::is_numeric) {
        return word.starts_with(NO_CENTS) || word.trim_end_matches(|c: char| !c.is_alphabetic()) == "oo";
    }
    let (_, rest) = split_number(word);
    let Some(resumed) = rest.find(char::is_numeric) else { return !is_ordinal_or_date(word) };
    // The digits of an amount go on past a letter, a dash or a slash only for its cents or its exponent, as in
    // `1,234-50` and `1,2345E7`. Those of a date or an id go further.
    let (last, unit) = split_number(&rest[resumed..]);
    let leading = word.chars().take_while(|c| c.is_numeric()).count();
    (leading <= GROUP_DIGITS_MAX || rest.starts_with(['e', 'E', 'x']))
        && last.matches(char::is_numeric).count() <= GROUP_DIGITS_MAX
        && !unit.contains(char::is_numeric)
}

/// Says how else the row can be read, if it can.
pub fn doubt(columns: &Columns, row: &Row) -> Option<String> {
    let place = columns.amount();
    let (amount, next) = (row.cell(place), row.cell(place + 1));
    // Each cut moves every later account one place on.
    let is_whole_with = |cuts: usize| {
        columns.required().all(|column| column <= place || row.cell(column + cuts).parse::<u32>().is_ok())
    };
    let mut cuts = (1..).take_while(|cut| may_end_an_amount(row.cell(place + cut)));
    (cuts.any(is_whole_with) && row.runs_into_next(place)).then(|| {
        format!(
            "the amount may be {amount} or {amount},{next}: write it in minor units and digits only, or put \
             \"{next}\" in quotation marks if it is a cell of its own, or give the file's --expect-total"
        )
    })
}
