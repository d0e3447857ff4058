//! Reads a payment file as a spreadsheet saves it, and refuses whatever could be read in two ways.

use csv::StringRecord;
use serde::Serialize;
use switchyard_types::Transfer;

use crate::user::values;

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// How far down the header may be, below titles.
const TITLE_ROWS_MAX: usize = 20;

#[derive(Debug, PartialEq, Eq)]
pub struct Payments {
    pub transfers: Vec<Transfer>,
    /// The line of the file, from 1, on which each transfer stands.
    pub lines: Vec<usize>,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub line: usize,
    pub cause: String,
}

/// Fails with every problem in the file.
pub fn parse(bytes: &[u8]) -> Result<Payments, Vec<Problem>> {
    let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
    if malformed {
        let line = 1 + line_breaks(text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default());
        return Err(vec![Problem {
            line,
            cause: "this is not UTF-8: save the file as \"CSV UTF-8\"".into(),
        }]);
    }
    let (delimiter, header_place) = find_header(&text).map_err(|problem| vec![problem])?;
    let mut rows = rows(&text, delimiter);
    let mut problems: Vec<_> =
        rows.by_ref().take(header_place).filter_map(|row| row.check_title().err()).collect();
    let header = rows.next().expect("the header has been found");
    let columns = Columns::of(&header.cells).map_err(|cause| vec![Problem { line: header.line, cause }])?;
    let mut payments = Payments { transfers: Vec::new(), lines: Vec::new() };
    for row in rows {
        match columns.transfer(&row) {
            Ok(transfer) => {
                payments.transfers.push(transfer);
                payments.lines.push(row.line);
            }
            Err(cause) => problems.push(Problem { line: row.line, cause }),
        }
    }
    if problems.is_empty() && payments.transfers.is_empty() {
        problems.push(Problem { line: header.line, cause: "there are no payments below the header".into() });
    }
    if problems.is_empty() { Ok(payments) } else { Err(problems) }
}

struct Row<'a> {
    line: usize,
    cells: StringRecord,
    /// As it stands in the file.
    text: &'a str,
}

impl Row<'_> {
    fn cell(&self, column: usize) -> &str {
        self.cells.get(column).unwrap_or_default().trim()
    }

    /// A row above the header is passed over, unless it looks like a payment.
    fn check_title(&self) -> Result<(), Problem> {
        let numbers = self.cells.iter().filter(|cell| cell.trim().parse::<f64>().is_ok()).count();
        let cause = "a payment stands above the header";
        if numbers < 3 { Ok(()) } else { Err(Problem { line: self.line, cause: cause.into() }) }
    }
}

/// Counts LF, CRLF and a lone CR alike.
fn line_breaks(text: &str) -> usize {
    let bytes = text.as_bytes();
    let ends_line = |place: &usize| {
        bytes[*place] == b'\n' || (bytes[*place] == b'\r' && bytes.get(place + 1) != Some(&b'\n'))
    };
    (0..bytes.len()).filter(ends_line).count()
}

/// The rows that are not blank.
fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row<'_>> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut line, mut counted_to, mut read_to) = (1, 0, 0);
    let next = move || {
        let mut cells = StringRecord::new();
        reader.read_record(&mut cells).expect("the text is in memory and is UTF-8").then_some(())?;
        let end = reader.position().byte() as usize;
        let row = text[read_to..end].trim_start_matches(['\r', '\n']);
        let start = end - row.len();
        line += line_breaks(&text[counted_to..start]);
        (counted_to, read_to) = (start, end);
        Some(Row { line, cells, text: row.trim_end_matches(['\r', '\n']) })
    };
    std::iter::from_fn(next).filter(|row| row.cells.iter().any(|cell| !cell.trim().is_empty()))
}

fn places<'a>(header: &'a StringRecord, name: &'a str) -> impl Iterator<Item = usize> {
    header
        .iter()
        .enumerate()
        .filter(move |(_, cell)| cell.trim().eq_ignore_ascii_case(name))
        .map(|(place, _)| place)
}

/// The delimiter under which a row names the three columns, and that row's place.
fn find_header(text: &str) -> Result<(u8, usize), Problem> {
    let is_header =
        |row: Row| ["from", "to", "amount"].iter().all(|name| places(&row.cells, name).next().is_some());
    let under =
        |delimiter| Some((delimiter, rows(text, delimiter).take(TITLE_ROWS_MAX).position(is_header)?));
    let cause = "no header names the columns from, to and amount";
    DELIMITERS.into_iter().find_map(under).ok_or(Problem { line: 1, cause: cause.into() })
}

struct Columns {
    from: usize,
    to: usize,
    amount: usize,
    reference: Option<usize>,
    /// The header, to tell a named column from an unnamed one.
    names: StringRecord,
}

impl Columns {
    fn of(header: &StringRecord) -> Result<Self, String> {
        let place = |name| match places(header, name).count() {
            0 | 1 => Ok(places(header, name).next()),
            _ => Err(format!("more than one column is named {name}")),
        };
        let required = |name| place(name).map(|place| place.expect("the header has been found by it"));
        let (from, to, amount) = (required("from")?, required("to")?, required("amount")?);
        Ok(Self { from, to, amount, reference: place("reference")?, names: header.clone() })
    }

    fn transfer(&self, row: &Row) -> Result<Transfer, String> {
        self.check_shape(row)?;
        let column = |name| move |cause| format!("{name}: {cause}");
        Ok(Transfer {
            from: values::account(row.cell(self.from)).map_err(column("from"))?,
            to: values::account(row.cell(self.to)).map_err(column("to"))?,
            amount: values::amount(row.cell(self.amount)).map_err(column("amount"))?,
            reference: values::reference(self.reference.map_or("", |place| row.cell(place)))
                .map_err(column("reference"))?,
        })
    }

    /// Catches the slips that would lose lines or digits without making any cell invalid.
    fn check_shape(&self, row: &Row) -> Result<(), String> {
        if line_breaks(row.text) > 0 && row.text.matches('"').count() % 2 == 1 {
            return Err("a quotation mark is not closed".into());
        }
        let (cells, columns) = (row.cells.len(), self.names.len());
        if (columns..cells).any(|column| !row.cell(column).is_empty()) {
            return Err(format!(
                "it has {cells} cells and the header has {columns}: write amounts in digits only, and put text \
                 that holds the delimiter in quotation marks"
            ));
        }
        let (amount, next) = (row.cell(self.amount), row.cell(self.amount + 1));
        let misplaced =
            cells > columns || self.names.get(self.amount + 1).is_none_or(|name| name.trim().is_empty());
        if misplaced && next.starts_with(|first: char| first.is_ascii_digit()) {
            return Err(format!(
                "the amount may be {amount} or {amount},{next}: write amounts in digits only"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::AccountId;

    use super::*;

    fn transfer(from: u32, to: u32, amount: u64, reference: &str) -> Transfer {
        Transfer { from: AccountId(from), to: AccountId(to), amount, reference: reference.into() }
    }

    #[test]
    fn files_as_spreadsheets_save_them_read_alike() {
        let utf16: Vec<u8> = "\u{feff}from\tto\tamount\treference\n1\t2\t30\tré, nt\n4\t5\t6\t\n"
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        for (file, lines) in [
            ("from,to,amount,reference\n1,2,30,\"ré, nt\"\n4,5,6".as_bytes(), [2, 3]),
            (
                "\u{feff}From , TO,Amount,Reference\r\n\r\n 1, 2 ,30,\"ré, nt\"\r\n,,,\r\n4,5,6,\r\n"
                    .as_bytes(),
                [3, 5],
            ),
            (
                "Payroll;;\n\nnote;amount;to;from;reference\n\"a\nb\";30;2;1;ré, nt\n;6;5;4;\n".as_bytes(),
                [4, 6],
            ),
            ("from,to,amount,reference\r1,2,30,\"ré, nt\",\r4,5,6,,\r".as_bytes(), [2, 3]),
            (&utf16, [2, 3]),
        ] {
            let transfers = vec![transfer(1, 2, 30, "ré, nt"), transfer(4, 5, 6, "")];
            assert_eq!(parse(file), Ok(Payments { transfers, lines: lines.into() }));
        }
    }

    #[test]
    fn an_ambiguous_file_is_refused_with_its_line_and_cause() {
        for (file, line, cause) in [
            (&b"from,to,amount\n1,2,3\n1,2,10.50\n"[..], 3, "whole minor units"),
            (b"from,to,amount\n1,2,1,000\n", 2, "4 cells"),
            (b"from,to,amount,reference\n1,2,1,000,\n", 2, "may be 1 or 1,000"),
            (b"from,to,amount,\n1,2,10,50\n", 2, "may be 10 or 10,50"),
            (b"from,to,amount,note\n1,2,3,\"open\n4,5,6,x\n", 2, "not closed"),
            (b"from,to,amount,Amount\n1,2,3,4\n", 1, "more than one column"),
            (b"7,8,9\nfrom,to,amount\n1,2,3\n", 1, "above the header"),
            (b"1,2,3\n", 1, "no header"),
            (b"from,to,amount\n", 1, "no payments"),
            (b"from,to,amount\n1,2\n", 2, "amount:"),
            (b"from,to,amount,reference\n\n1,2,3,r\xe9\n", 3, "not UTF-8"),
        ] {
            let problems = parse(file).unwrap_err();
            assert!(problems[0].line == line && problems[0].cause.contains(cause), "{problems:?}");
        }
    }
}
