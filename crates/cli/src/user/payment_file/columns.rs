//! What each column of a payment file is for.

use switchyard_types::Transfer;

use super::Reading;
use crate::user::sheet::Row;
use crate::user::table::undefused;
use crate::user::values;

pub const REQUIRED: [&str; 3] = ["from", "to", "amount"];
/// A column whose name has only these words describes a payment, and cannot be meant to alter it.
const DESCRIPTIVE: &str = "account address beneficiary branch by category center centre city client code comment \
    company contact cost counterparty country created creditor customer debtor department dept desc description \
    detail division e email employee employer extra first from full group holder id index info information \
    internal invoice item label last line location mail member memo name no note nr number office order owner \
    payee payer payment person phone project purpose reason recipient remark row sender staff supplier surname \
    tag team text title to vendor";

fn is_descriptive(name: &str) -> bool {
    let name = name.to_lowercase();
    let words: Vec<_> = name.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
    let is_listed = |word: &&str| {
        DESCRIPTIVE.split(' ').any(|listed| listed == *word || word.strip_suffix('s') == Some(listed))
    };
    // "To account" or "payment" may be a second account or a second amount.
    let names_a_field =
        |word: &&str| ["from", "to", "account", "payment", "number", "no", "nr"].contains(word);
    name == "#" || name == "no" || words.iter().all(is_listed) && !words.iter().all(names_a_field)
}

pub struct Columns<'a> {
    pub header: Row<'a>,
    pub from: usize,
    pub to: usize,
    pub amount: usize,
    reference: Option<usize>,
    /// Present if the file is read as the results of an earlier job.
    pub status: Option<usize>,
    /// Those that may hold nothing, since nobody has said that they can be ignored.
    unknown: Vec<usize>,
}

impl<'a> Columns<'a> {
    pub fn of(header: Row<'a>, reading: &Reading) -> Result<Self, String> {
        header.check_quotations()?;
        let place = |name| match header.places(name).count() {
            0 | 1 => Ok(header.places(name).next()),
            _ => Err(format!("more than one column is named {name}")),
        };
        let required = |name| place(name).map(|place| place.expect("the header has been found by it"));
        let (from, to, amount) = (required("from")?, required("to")?, required("amount")?);
        let (reference, height) = (place("reference")?, header.places("height").next());
        let status = match (reading.only_refused, header.places("status").next()) {
            (true, None) => return Err("--only-refused needs the results of a job, with their status".into()),
            (true, _) => place("status")?,
            (false, Some(_)) if height.is_some() => {
                return Err(
                    "these are the results of a job or a statement, whose settled lines would be paid \
                            again: to send only a job's refused lines, give --only-refused and a new name"
                        .into(),
                );
            }
            (false, _) => None,
        };
        let used = [Some(from), Some(to), Some(amount), reference, status, status.and(height)];
        let is_ignored = |place: usize| {
            let names = [header.cell(place).to_lowercase(), (place + 1).to_string()];
            is_descriptive(&names[0])
                || reading.ignored.iter().any(|name| names.contains(&name.trim().to_lowercase()))
        };
        let unknown = (0..header.cells.len())
            .filter(|place| !used.contains(&Some(*place)) && !is_ignored(*place))
            .collect();
        Ok(Self { header, from, to, amount, reference, status, unknown })
    }

    /// How many cells a row has if it leaves none off.
    pub fn named_width(&self) -> usize {
        (0..self.header.cells.len())
            .rfind(|place| !self.header.cell(*place).is_empty())
            .map_or(0, |last| last + 1)
    }

    /// Describes each unknown column in which `row` is the first to hold something.
    pub fn unknown_in(&mut self, row: &Row) -> Vec<String> {
        // Programs that export tables number their rows in a first column without a name.
        let has_index = self.header.cell(0).is_empty() && row.cell(0).parse::<u64>().is_ok();
        let is_filled = |column: &mut usize| !(row.cell(*column).is_empty() || (*column == 0 && has_index));
        let filled: Vec<_> = self.unknown.extract_if(.., is_filled).collect();
        filled.into_iter().map(|column| self.describe_unknown(column)).collect()
    }

    fn describe_unknown(&self, column: usize) -> String {
        let (name, number) = (self.header.cell(column), column + 1);
        let (subject, option) = match name {
            "" => (format!("column {number} has no name, and"), number.to_string()),
            _ => (format!("the column {name:?}"), format!("{name:?}")),
        };
        format!(
            "{subject} may be meant to change what is paid, but only from, to, amount and reference are read: \
             rename it, or give --ignore-column {option} to pay every line now whatever it holds"
        )
    }

    pub fn transfer(&self, row: &Row) -> Result<Transfer, String> {
        self.check_width(row)?;
        let column = |name| move |cause| format!("{name}: {cause}");
        let reference = self.reference.map_or("", |place| row.cell(place));
        let reference = if self.status.is_some() { &undefused(reference) } else { reference };
        Ok(Transfer {
            from: values::account(row.cell(self.from)).map_err(column("from"))?,
            to: values::account(row.cell(self.to)).map_err(column("to"))?,
            amount: values::amount(row.cell(self.amount)).map_err(column("amount"))?,
            reference: values::reference(reference).map_err(column("reference"))?,
        })
    }

    fn check_width(&self, row: &Row) -> Result<(), String> {
        let (cells, columns) = (row.cells.len(), self.header.cells.len());
        if (columns..cells).any(|column| !row.cell(column).is_empty()) {
            return Err(format!(
                "it has {cells} cells and the header has {columns}: write amounts in digits only, and put text \
                 that holds the delimiter in quotation marks"
            ));
        }
        let (amount, next) = (row.cell(self.amount), row.cell(self.amount + 1));
        let misplaced = cells > columns || self.header.cell(self.amount + 1).is_empty();
        if misplaced && next.starts_with(|first: char| first.is_ascii_digit()) {
            return Err(format!(
                "the amount may be {amount} or {amount},{next}: write amounts in digits only"
            ));
        }
        Ok(())
    }
}
