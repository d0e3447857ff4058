//! A list of payments as a file, or the results of one whose refused lines are to be paid.
//!
//! | Accepted | Refused |
//! |---|---|
//! | UTF-8, with or without a byte-order mark; UTF-16 with one | Other encodings; zero bytes |
//! | Commas, semicolons or tabs; any line ending | More cells than the header has |
//! | Columns in any order and case; spaces around cells | Two columns with one name |
//! | Empty columns, and those that only describe, such as `note`, `payee name` or `department` | Any other, such as `currency`, `value_date` or `status`, unless you give `--ignore-column NAME` |
//! | Blank rows; titles above the header | Payments above the header; a row of totals |
//! | Quoted cells, over several lines too | A quotation mark that follows a space, is not closed, or encloses what looks like a payment |
//! | Rows that leave off their last, optional cells | A last row with no line break, as when a file is cut short, unless an `--expect-total` agrees |
//! | Amounts in digits | `10.50`, `1,000`, `1e3`, `€5`, `0` |
//! | References of up to 35 bytes | Longer ones; control characters |

pub mod details;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use switchyard_types::{AccountId, SubmissionId, Transfer};
use switchyard_user_io::table::undefused;
use switchyard_user_io::values;

use self::details::Details;
use crate::money_file::{Columns, Layout, Row};

/// No run of its job can pay a line with one of these results, so it is safe to send under another name.
const REFUSED_FOR_GOOD: [&str; 6] =
    ["insufficient_funds", "unknown_account", "frozen", "wrong_currency", "paused", "linked_failed"];
/// The header of a job's results. [`details::WRITTEN`] follow if its file had any details.
pub const RESULT_COLUMNS: [&str; 10] =
    ["line", "from", "to", "amount", "reference", "status", "height", "index", "id", "name"];
/// Those that a payment file does not need.
const RESULTS_OWN_COLUMNS: [&str; 6] = ["line", "status", "height", "index", "id", "name"];
/// A payer's own file may well have so many of the columns of results.
const OWN_COLUMNS_MAX: usize = 3;
const RESULTS: &str = "these are the results of a job or a statement, whose settled lines would be paid again: to send \
                       only a job's refused lines, give --only-refused";

/// By payer, and then by submission and index in the block, the place among the records of each line that the file
/// calls refused.
pub type Refused = BTreeMap<AccountId, BTreeMap<(SubmissionId, u32), usize>>;

#[derive(Default)]
pub struct PaymentFile {
    only_refused: bool,
    /// The name of the job whose results the file holds.
    pub first_job: Option<String>,
    pub refused: Refused,
    pub details: Details,
    records: usize,
    /// Its columns among those that only results need.
    result_columns: Vec<&'static str>,
    /// So far, deleting columns and rows from a job's results could have made this file.
    may_be_trimmed_results: bool,
    /// What the first row has under `name`.
    first_name: Option<String>,
    has_places: bool,
}

impl PaymentFile {
    pub fn new(only_refused: bool) -> Self {
        Self { only_refused, ..Self::default() }
    }

    /// Whether a row of results is to be paid.
    fn is_refused(&mut self, columns: &Columns, row: &Row) -> Result<bool, String> {
        let name = columns.get(row, "name", |name| values::name(&undefused(name)))?;
        if *self.first_job.get_or_insert_with(|| name.clone()) != name {
            return Err("name: the lines must all be those of one job".into());
        }
        columns.get(row, "status", |status| match status {
            "settled" => Ok(false),
            _ if REFUSED_FOR_GOOD.contains(&status) => Ok(true),
            _ => Err(format!(
                "{status:?} does not show that the line is unpaid for good: finish its job first, with its own \
                 file and name, or delete the line"
            )),
        })
    }

    fn note_refused(&mut self, payer: AccountId, columns: &Columns, row: &Row) -> Result<(), String> {
        let changed = |cell: &str| format!("{cell:?} is not what the job wrote: put it back");
        let id = columns.get(row, "id", |id| id.parse().map_err(|_| changed(id)))?;
        let index = columns.get(row, "index", |index| index.parse().map_err(|_| changed(index)))?;
        if self.refused.entry(payer).or_default().insert((id, index), self.records).is_some() {
            return Err(
                "a line above has this id and index, so one refused line would be paid twice: delete one"
                    .into(),
            );
        }
        self.records += 1;
        Ok(())
    }

    /// Results may have lost some of their columns. Where few are left, the user may know a column to be its own,
    /// but no line that says `settled` is paid.
    fn is_a_result(&self, columns: &Columns, row: &Row) -> bool {
        let [status, id] = ["status", "id"].map(|name| match columns.unread(row, name) {
            (cell, true) if self.result_columns.len() <= OWN_COLUMNS_MAX && cell != "settled" => "",
            (cell, _) => cell,
        });
        let is_a_submission = id.parse::<SubmissionId>().is_ok();
        REFUSED_FOR_GOOD.contains(&status)
            || ["settled", "not_sent"].contains(&status)
            || self.has_places && (is_a_submission || ["unknown", "used"].contains(&status))
    }

    /// Whether a job could have written this row. It writes one name in every row, and no payment is on line 1.
    fn fits_results(&mut self, columns: &Columns, row: &Row) -> bool {
        let [line, name] = ["line", "name"].map(|column| columns.unread(row, column).0);
        !["0", "1"].contains(&line) && self.first_name.get_or_insert_with(|| name.into()) == name
    }
}

impl Layout for PaymentFile {
    type Record = Transfer;

    const REQUIRED: &[&str] = &["from", "to", "amount"];
    const IGNORABLE: &[&str] = details::READ;
    const IS_NUMBERED: bool = false;

    fn records(&self) -> &'static str {
        if self.only_refused { "refused lines" } else { "payments" }
    }

    /// Two accounts and an amount, however that is written and whatever parts them.
    fn resembles_a_row(text: &str) -> bool {
        let has_words = text.contains(char::is_alphabetic);
        let pieces = text.split(|c| ",;|\t\r\n".contains(c) || (c == ' ' && !has_words));
        let numbers: Vec<_> = pieces.filter(|piece| piece.contains(|c: char| c.is_ascii_digit())).collect();
        let is_plain = |piece: &&&str| !piece.contains(|c: char| c.is_alphabetic() || "-/:".contains(c));
        numbers.len() >= 3 && numbers.iter().filter(is_plain).count() >= 2
    }

    fn take_header(&mut self, header: &Row) -> Result<&'static [&'static str], String> {
        let has = |name| header.places(name).next().is_some();
        self.details = Details::default();
        self.result_columns = RESULTS_OWN_COLUMNS.into_iter().filter(|name| has(name)).collect();
        let named = (0..header.cells.len()).filter(|place| !header.cell(*place).is_empty());
        self.may_be_trimmed_results = !self.only_refused
            && !self.result_columns.is_empty()
            && RESULT_COLUMNS.iter().chain(&details::WRITTEN).flat_map(|name| header.places(name)).eq(named);
        self.has_places = has("line") || has("height") || has("index");
        match self.only_refused {
            false if has("height") && (has("status") || has("index")) => Err(RESULTS.into()),
            false => Ok(&["reference"]),
            true if ["status", "index", "id", "name"].into_iter().all(has) => {
                Ok(&["reference", "status", "id", "name", "height", "index"])
            }
            true => Err(
                "--only-refused needs the results of a job, with the columns status, index, id and name. Run \
                 that job again to have them written anew: it pays no line twice"
                    .into(),
            ),
        }
    }

    /// In results, a cut would push something else into a status that stands after the amount.
    fn can_hide_a_cut(&self, header: &Row) -> bool {
        !self.only_refused || header.places("status").next() < header.places("amount").next()
    }

    fn doubt(&self) -> Option<String> {
        self.may_be_trimmed_results.then(|| {
            format!(
                "these may be a job's results with some columns deleted, whose settled lines would be paid again. To send \
                 a job's refused lines, give its whole results and --only-refused. If this is a new file, rename or \
                 delete its column(s) {}, as to `payee name` or `line no`",
                self.result_columns.join(", ")
            )
        })
    }

    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(Transfer, u64)>, String> {
        if !self.only_refused && self.is_a_result(columns, row) {
            return Err(RESULTS.into());
        }
        self.may_be_trimmed_results = self.may_be_trimmed_results && self.fits_results(columns, row);
        if self.only_refused && !self.is_refused(columns, row)? {
            return Ok(None);
        }
        let from = columns.get(row, "from", values::account)?;
        if self.only_refused {
            self.note_refused(from, columns, row)?;
        }
        let reference = |cell: &str| match self.only_refused {
            true => values::reference(&undefused(cell)),
            false => values::reference(cell),
        };
        let to = columns.get(row, "to", values::account)?;
        let amount = columns.get(row, "amount", values::amount)?;
        let reference = columns.get(row, "reference", reference)?;
        self.details.take_row(columns, row)?;
        Ok(Some((Transfer { from, to, amount, reference }, amount)))
    }
}
