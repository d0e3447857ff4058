//! Reads a payment file as a spreadsheet saves it, and refuses whatever could be read in two ways.

mod columns;
mod split_amounts;
#[cfg(test)]
mod tests;

use switchyard_types::Transfer;

use self::columns::{Columns, REQUIRED};
use self::split_amounts::SplitAmounts;
use crate::user::sheet::{Problem, Row, Sheet, at};

/// No run of its job can pay a line with one of these results, so it is safe to send under a new name.
const REFUSED_FOR_GOOD: [&str; 4] = ["insufficient_funds", "unknown_account", "frozen", "unknown_payer"];

/// What the payer says about the file.
#[derive(clap::Args, Default)]
pub struct Reading {
    /// A column that has no bearing on what is paid, by its name or its number from 1. Repeat it for several
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored: Vec<String>,
    /// The file holds the results of a finished job: pay its refused lines, as mended there, under a new name
    #[arg(long)]
    only_refused: bool,
    /// Send nothing unless there are this many payments
    #[arg(long, value_name = "N")]
    expect_count: Option<usize>,
    /// Send nothing unless the amounts add up to this, in minor units
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<u128>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Payments {
    pub transfers: Vec<Transfer>,
    /// The line of the file, from 1, on which each transfer stands.
    pub lines: Vec<usize>,
}

impl Payments {
    pub fn total(&self) -> u128 {
        self.transfers.iter().map(|transfer| u128::from(transfer.amount)).sum()
    }
}

/// Fails with every problem in the file.
pub fn parse(bytes: &[u8], reading: &Reading) -> Result<Payments, Vec<Problem>> {
    let sheet = Sheet::new(bytes, &REQUIRED).map_err(|problem| vec![problem])?;
    let mut rows = sheet.rows();
    let titles = rows.by_ref().take(sheet.titles);
    let problems = titles.filter_map(|row| row.check_title().map_err(at(row.line)).err()).collect();
    let header = rows.next().expect("the header has been found");
    let header_line = header.line;
    let columns = Columns::of(header, reading).map_err(|cause| vec![at(header_line)(cause)])?;
    let mut body = Body {
        columns,
        payments: Payments::default(),
        problems,
        splits: SplitAmounts::default(),
        widest: None,
    };
    for row in rows {
        if let Err(cause) = body.take(&row, sheet.unended_line == Some(row.line)) {
            body.problems.push(at(row.line)(cause));
        }
    }
    body.finish(reading)
}

/// The rows below the header, as far as they have been read.
struct Body<'a> {
    columns: Columns<'a>,
    payments: Payments,
    problems: Vec<Problem>,
    splits: SplitAmounts,
    /// The most cells in a row.
    widest: Option<usize>,
}

impl Body<'_> {
    /// `is_unended` is for a last row without a line break.
    fn take(&mut self, row: &Row, is_unended: bool) -> Result<(), String> {
        row.check_quotations()?;
        let usual_width = self.widest.unwrap_or(usize::MAX).min(self.columns.named_width());
        if is_unended && row.cells.len() < usual_width {
            return Err(
                "the file may have been cut short here: if this line is whole, end it with a line break"
                    .into(),
            );
        }
        self.widest = self.widest.max(Some(row.cells.len()));
        match self.columns.status.map(|status| row.cell(status)) {
            Some("settled") => return Ok(()),
            Some(status) if !REFUSED_FOR_GOOD.contains(&status) => {
                return Err(format!(
                    "the status {status:?} does not show that the line is unpaid for good: finish its job first, \
                     with its own file and name"
                ));
            }
            // A cut amount would have pushed something else into the status.
            Some(_) => {}
            None => self.splits.see(&self.columns, row),
        }
        self.payments.transfers.push(self.columns.transfer(row)?);
        self.payments.lines.push(row.line);
        self.problems.extend(self.columns.unknown_in(row).into_iter().map(at(self.columns.header.line)));
        Ok(())
    }

    fn finish(self, reading: &Reading) -> Result<Payments, Vec<Problem>> {
        let Self { columns, payments, mut problems, splits, .. } = self;
        let (count, total, at_header) = (payments.lines.len(), payments.total(), at(columns.header.line));
        // Were any amount cut, the total would fall short.
        if reading.expect_total != Some(total) {
            problems.extend(splits.problems());
        }
        if problems.is_empty() {
            let kind = if reading.only_refused { "refused lines" } else { "payments" };
            let causes = [
                (count == 0).then(|| format!("there are no {kind} below the header")),
                reading
                    .expect_count
                    .filter(|expected| *expected != count)
                    .map(|expected| format!("there are {count} {kind}, and --expect-count is {expected}")),
                reading.expect_total.filter(|expected| *expected != total).map(|expected| {
                    format!("the amounts add up to {total}, and --expect-total is {expected}")
                }),
            ];
            problems.extend(causes.into_iter().flatten().map(at_header));
        }
        problems.sort_by_key(|problem| problem.line);
        problems.dedup_by(|a, b| a.line == b.line && a.line != columns.header.line);
        if problems.is_empty() { Ok(payments) } else { Err(problems) }
    }
}
