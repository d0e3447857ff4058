//! Reads a table of amounts as a spreadsheet saves it, and refuses whatever could be read in two ways. Payment
//! files and opening balances both pass through here.

mod columns;
mod descriptive;
mod sheet;
mod split_amounts;

use std::cell::LazyCell;
use std::path::Path;

pub use self::columns::Columns;
pub use self::sheet::{Problem, Row};
use self::sheet::{Sheet, at};
use switchyard_user_io::Failure;

const PROBLEMS_SHOWN_MAX: usize = 20;
const CUT_SHORT: &str =
    "the file may have been cut short here: if this line is whole, end it with a line break";

/// What the user says about the file.
#[derive(Default)]
pub struct Checks {
    /// The columns that are to have no effect, by their names or their numbers from 1.
    pub ignored: Vec<String>,
    /// Do nothing unless the file has this many amounts.
    pub expect_count: Option<usize>,
    /// Do nothing unless the file's amounts add up to this, in minor units.
    pub expect_total: Option<u128>,
    /// Its job has been begun, so the reading that the file had then must stand, although it would now raise a doubt.
    pub is_begun: bool,
}

/// One kind of file.
pub trait Layout {
    type Record;

    /// The columns that every row fills. The last holds the amount.
    const REQUIRED: &[&str];
    /// Further columns that it reads only unless the user says to ignore them.
    const IGNORABLE: &[&str] = &[];
    /// Whether a record's place in the file gives it a number, which no column can then choose.
    const IS_NUMBERED: bool;

    /// What messages call its records.
    fn records(&self) -> &'static str;

    /// Whether `text`, which is no row of the table, may be meant as one.
    fn resembles_a_row(text: &str) -> bool;

    /// Returns the further columns that it reads.
    fn take_header(&mut self, header: &Row) -> Result<&'static [&'static str], String>;

    /// Whether a row whose amount is cut in two could pass for a whole one.
    fn can_hide_a_cut(&self, _header: &Row) -> bool {
        true
    }

    /// The record and its amount, or None for a row that is passed over.
    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(Self::Record, u64)>, String>;

    /// Why the rows, now that all have been taken, may be another kind of file.
    fn doubt(&self) -> Option<String> {
        None
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Records<T> {
    pub records: Vec<T>,
    /// The line of the file, from 1, on which each record stands.
    pub lines: Vec<usize>,
    pub total: u128,
}

pub fn read<L: Layout>(path: &Path, layout: &mut L, checks: &Checks) -> Result<Records<L::Record>, Failure> {
    let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
    parse(&bytes, layout, checks).map_err(|problems| {
        let shown = &problems[..problems.len().min(PROBLEMS_SHOWN_MAX)];
        let list: String =
            shown.iter().map(|problem| format!("\n  line {}: {}", problem.line, problem.cause)).collect();
        Failure::file(path, format!("{} problem(s), so nothing was done{list}", problems.len()))
            .with("line", problems[0].line)
            .with("problems", shown)
    })
}

/// Fails with every problem in the file.
pub fn parse<L: Layout>(
    bytes: &[u8],
    layout: &mut L,
    checks: &Checks,
) -> Result<Records<L::Record>, Vec<Problem>> {
    let sheet = Sheet::new(bytes, L::REQUIRED).map_err(|problem| vec![problem])?;
    let mut rows = sheet.rows();
    let check_title = |row: Row| row.check_title(L::resembles_a_row).map_err(at(row.line)).err();
    let problems = rows.by_ref().take(sheet.titles).filter_map(check_title).collect();
    let header = rows.next().expect("the header has been found");
    let (at_header, width) = (at(header.line), header.cells.len());
    let is_ragged = LazyCell::new(|| sheet.rows().skip(sheet.titles).any(|row| row.cells.len() != width));
    let columns = Columns::of(header, layout, &checks.ignored).map_err(|cause| vec![at_header(cause)])?;
    let read = Records { records: Vec::new(), lines: Vec::new(), total: 0 };
    let mut body = Body { layout, columns, read, problems, doubts: Vec::new(), widest: None };
    for row in rows {
        let spaces = if checks.is_begun { Ok(()) } else { row.check_spaces() };
        if let Err(cause) = spaces.and_then(|()| body.take(&row, sheet.ends_in(&row), || *is_ragged)) {
            body.problems.push(at(row.line)(cause));
        }
    }
    body.doubts
        .extend(sheet.unended_line().filter(|_| !checks.is_begun).map(|line| at(line)(CUT_SHORT.into())));
    body.finish(checks)
}

/// The rows below the header, as far as they have been read.
struct Body<'a, L: Layout> {
    layout: &'a mut L,
    columns: Columns<'a>,
    read: Records<L::Record>,
    problems: Vec<Problem>,
    /// Amounts that a comma or the end of the file may have cut.
    doubts: Vec<Problem>,
    /// The most cells in a row.
    widest: Option<usize>,
}

impl<L: Layout> Body<'_, L> {
    /// `is_unended` is for a last row without a line break.
    fn take(&mut self, row: &Row, is_unended: bool, is_ragged: impl Fn() -> bool) -> Result<(), String> {
        row.check_quotations(L::resembles_a_row)?;
        if is_unended {
            self.check_end(row)?;
        }
        self.widest = self.widest.max(Some(row.cells.len()));
        self.columns.check_width(row)?;
        let Some((record, amount)) = self.layout.take_row(&self.columns, row)? else { return Ok(()) };
        self.read.records.push(record);
        self.read.lines.push(row.line);
        self.read.total += u128::from(amount);
        if self.layout.can_hide_a_cut(&self.columns.header) {
            self.doubts.extend(split_amounts::doubt(&self.columns, row, is_ragged).map(at(row.line)));
        }
        self.problems.extend(self.columns.unknown_in(row).into_iter().map(at(self.columns.header.line)));
        Ok(())
    }

    /// A last row without a line break may have lost cells, or the last digits of an account. No total would show that.
    fn check_end(&self, row: &Row) -> Result<(), String> {
        let last = row.cells.len() - 1;
        let is_short = row.cells.len() < self.widest.unwrap_or(usize::MAX).min(self.columns.named_width());
        let is_account =
            last != self.columns.amount() && self.columns.required().any(|column| column == last);
        if is_short || is_account && row.ends_in_a_number() { Err(CUT_SHORT.into()) } else { Ok(()) }
    }

    fn finish(self, checks: &Checks) -> Result<Records<L::Record>, Vec<Problem>> {
        let Self { layout, columns, read, mut problems, doubts, .. } = self;
        let (count, total, kind) = (read.lines.len(), read.total, layout.records());
        // Were any amount cut, the total would fall short.
        if checks.expect_total != Some(total) {
            problems.extend(doubts);
        }
        if problems.is_empty() {
            let causes = [
                layout.doubt().filter(|_| count > 0 && !checks.is_begun),
                (count == 0).then(|| format!("there are no {kind} below the header")),
                checks
                    .expect_count
                    .filter(|expected| *expected != count)
                    .map(|expected| format!("there are {count} {kind}, and --expect-count is {expected}")),
                checks.expect_total.filter(|expected| *expected != total).map(|expected| {
                    format!("the amounts add up to {total}, and --expect-total is {expected}")
                }),
            ];
            problems.extend(causes.into_iter().flatten().map(at(columns.header.line)));
        }
        problems.sort_by_key(|problem| problem.line);
        if problems.is_empty() { Ok(read) } else { Err(problems) }
    }
}
