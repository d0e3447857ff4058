//! Finds amounts that a comma may have cut in two, as in `0,1,250,000`.
//!
//! The cut pushes a number into the first optional column after the accounts and the amount: the *spill*. Such a
//! row is in doubt unless the rest of the file shows that numbers like its own belong in that column.

use std::collections::BTreeSet;

use super::columns::Columns;
use crate::user::sheet::{Problem, Row};

/// Among this many rows, cents or thousands are unlikely to rise all the way by chance.
const RISING_ROWS_MIN: usize = 5;
const CURRENCIES: [&str; 9] = ["", "€", "$", "£", "¥", "EUR", "USD", "GBP", "CHF"];

struct Doubt {
    /// Its place among the rows.
    row: usize,
    line: usize,
    amount: String,
    next: String,
}

#[derive(Default)]
pub struct SplitAmounts {
    doubts: Vec<Doubt>,
    /// For each row, the number in its spill.
    spills: Vec<Option<u64>>,
    /// How many digits the spills have in rows that can be read in one way only.
    sure_widths: BTreeSet<usize>,
    /// The cell after the amount is an account, so nearly every row of a file with numbered references could be cut.
    account_follows: bool,
}

/// Whether `amount,next` reads as one number: with a decimal comma, or with groups of thousands.
fn reads_as_one(amount: &str, next: &str) -> bool {
    let rest = next.trim_start_matches(|c: char| c.is_ascii_digit());
    let unit =
        rest.strip_prefix('.').map_or(rest, |cents| cents.trim_start_matches(|c: char| c.is_ascii_digit()));
    CURRENCIES.contains(&unit.trim())
        && match next.len() - rest.len() {
            1 | 2 => !rest.starts_with('.'),
            3 => amount.len() <= 3,
            _ => false,
        }
}

impl SplitAmounts {
    pub fn see(&mut self, columns: &Columns, row: &Row) {
        let (amount, next) = (row.cell(columns.amount), row.cell(columns.amount + 1));
        let spill_column = columns.from.max(columns.to).max(columns.amount) + 1;
        let spill = row.cell(spill_column);
        let number = spill.parse().ok();
        self.account_follows = spill_column > columns.amount + 1;
        if (number.is_some() || !self.account_follows)
            && reads_as_one(amount, next)
            && row.runs_into_next(columns.amount)
        {
            self.doubts.push(Doubt {
                row: self.spills.len(),
                line: row.line,
                amount: amount.into(),
                next: next.into(),
            });
        } else if number.is_some() {
            self.sure_widths.insert(spill.len());
        }
        self.spills.push(number);
    }

    pub fn problems(self) -> Vec<Problem> {
        let all_numbered = self.spills.iter().all(Option::is_some);
        let rising =
            all_numbered && self.spills.len() >= RISING_ROWS_MIN && self.spills.is_sorted_by(|a, b| a < b);
        let is_usual = |doubt: &Doubt| match self.account_follows {
            _ if doubt.next.len() > 1 && doubt.next.starts_with('0') => false,
            true => all_numbered || !self.sure_widths.is_empty(),
            false => self.spills[doubt.row].is_some() && self.has_width(doubt.next.len()),
        };
        let problem = |Doubt { line, amount, next, .. }: &Doubt| Problem {
            line: *line,
            cause: format!(
                "the amount may be {amount} or {amount},{next}: write it in minor units and digits only, or put \
                 \"{next}\" in quotation marks if it is a cell of its own, or give the file's --expect-total"
            ),
        };
        let doubts =
            self.doubts.iter().filter(|doubt| !(rising || self.counts_on(doubt.row) || is_usual(doubt)));
        doubts.map(problem).collect()
    }

    /// Whether the row's spill follows that of the row above, or leads to that of the row below.
    fn counts_on(&self, row: usize) -> bool {
        let around = &self.spills[row.saturating_sub(1)..self.spills.len().min(row + 2)];
        around.windows(2).any(|pair| matches!(pair, [Some(a), Some(b)] if b.checked_sub(*a) == Some(1)))
    }

    /// Sure numbers of this width stand in the column, or short ones of several widths.
    fn has_width(&self, digits: usize) -> bool {
        self.sure_widths.contains(&digits)
            || (self.sure_widths.len() > 1 && self.sure_widths.first() <= Some(&3))
    }
}
