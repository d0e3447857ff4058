//! A list of payments as a file, or the results of one whose refused lines are to be paid.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use switchyard_types::{AccountId, Transfer};

use crate::user::money_file::{Columns, Layout, Row};
use crate::user::table::undefused;
use crate::user::values;

/// No run of its job can pay a line with one of these results, so it is safe to send under another name.
const REFUSED_FOR_GOOD: [&str; 3] = ["insufficient_funds", "unknown_account", "frozen"];

pub struct PaymentFile {
    only_refused: bool,
    /// The name of the job whose results the file holds.
    pub first_job: Option<String>,
    /// By payer, the `id` cells of the refused lines.
    pub refused: BTreeMap<AccountId, BTreeSet<String>>,
}

impl PaymentFile {
    pub fn new(only_refused: bool) -> Self {
        Self { only_refused, first_job: None, refused: BTreeMap::new() }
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
}

impl Layout for PaymentFile {
    type Record = Transfer;

    const REQUIRED: &[&str] = &["from", "to", "amount"];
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
        match self.only_refused {
            false if has("status") && has("height") => Err(
                "these are the results of a job or a statement, whose settled lines would be paid again: to \
                 send only a job's refused lines, give --only-refused"
                    .into(),
            ),
            false => Ok(&["reference"]),
            true if has("status") && has("id") && has("name") => {
                Ok(&["reference", "status", "id", "name", "height"])
            }
            true => Err(
                "--only-refused needs the results of a job, with the columns status, id and name. Run that \
                 job again to have them written anew: it pays no line twice"
                    .into(),
            ),
        }
    }

    /// In results, a cut would push something else into a status that stands after the amount.
    fn can_hide_a_cut(&self, header: &Row) -> bool {
        !self.only_refused || header.places("status").next() < header.places("amount").next()
    }

    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(Transfer, u64)>, String> {
        if self.only_refused && !self.is_refused(columns, row)? {
            return Ok(None);
        }
        let reference = |cell: &str| match self.only_refused {
            true => values::reference(&undefused(cell)),
            false => values::reference(cell),
        };
        let from = columns.get(row, "from", values::account)?;
        if self.only_refused {
            self.refused.entry(from).or_default().insert(columns.get(row, "id", |id| Ok(id.into()))?);
        }
        let to = columns.get(row, "to", values::account)?;
        let amount = columns.get(row, "amount", values::amount)?;
        Ok(Some((
            Transfer { from, to, amount, reference: columns.get(row, "reference", reference)? },
            amount,
        )))
    }
}
