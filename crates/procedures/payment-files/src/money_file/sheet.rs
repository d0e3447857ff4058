//! A table as a spreadsheet saves it: its header, its rows, and the lines that a stray quotation mark would hide.

use csv::StringRecord;
use serde::Serialize;

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// How far down the header may be, below titles.
const TITLE_ROWS_MAX: usize = 20;
const KEEP_MARK: &str =
    "to keep a quotation mark as text, write it twice inside a quoted cell, as in \"\"\"Acme\"";

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub line: usize,
    pub cause: String,
}

pub fn at(line: usize) -> impl Fn(String) -> Problem {
    move |cause| Problem { line, cause }
}

pub struct Sheet {
    /// It ends with a line break, so a quotation that is never closed holds one.
    text: String,
    delimiter: u8,
    /// How many rows stand above the header.
    pub titles: usize,
    /// The file itself had no last line break.
    is_unended: bool,
}

impl Sheet {
    /// Takes the delimiter under which a row names all the `required` columns.
    pub fn new(bytes: &[u8], required: &[&str]) -> Result<Self, Problem> {
        let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
        if let Some((before, _)) = text.split_once('\0') {
            let cause = "it holds zero bytes, which a crash or a broken copy leaves in place of lines: get the file \
                         again from where it was made, as \"CSV UTF-8\"";
            return Err(at(1 + line_breaks(before))(cause.into()));
        }
        if malformed {
            let line = 1 + line_breaks(text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default());
            return Err(at(line)("this is not UTF-8: save the file as \"CSV UTF-8\"".into()));
        }
        let is_unended = !text.ends_with(['\r', '\n']);
        let text = text.into_owned() + "\n";
        let is_header = |row: Row| required.iter().all(|name| row.places(name).next().is_some());
        let under =
            |delimiter| Some((delimiter, rows(&text, delimiter).take(TITLE_ROWS_MAX).position(is_header)?));
        let (last, others) = required.split_last().expect("some column is required");
        let no_header = || at(1)(format!("no header names the columns {} and {last}", others.join(", ")));
        let (delimiter, titles) = DELIMITERS.into_iter().find_map(under).ok_or_else(no_header)?;
        Ok(Self { text, delimiter, titles, is_unended })
    }

    /// The last line, if the file does not end with a line break.
    pub fn unended_line(&self) -> Option<usize> {
        self.is_unended.then(|| line_breaks(&self.text))
    }

    /// Whether the file ends within this row.
    pub fn ends_in(&self, row: &Row) -> bool {
        self.is_unended && row.end == self.text.len()
    }

    /// Those that are not blank: the titles, the header and the rest.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        rows(&self.text, self.delimiter)
    }
}

pub struct Row<'a> {
    /// Where it starts, from 1.
    pub line: usize,
    pub cells: StringRecord,
    /// As it stands in the file.
    text: &'a str,
    end: usize,
    delimiter: char,
}

fn quoted(cell: &str) -> String {
    format!("\"{}\"", cell.replace('"', "\"\""))
}

/// Counts LF, CRLF and a lone CR alike.
fn line_breaks(text: &str) -> usize {
    let bytes = text.as_bytes();
    let ends_line = |place: &usize| {
        bytes[*place] == b'\n' || (bytes[*place] == b'\r' && bytes.get(place + 1) != Some(&b'\n'))
    };
    (0..bytes.len()).filter(ends_line).count()
}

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
        Some(Row { line, cells, text: row, end, delimiter: delimiter.into() })
    };
    std::iter::from_fn(next).filter(|row| row.cells.iter().any(|cell| !cell.trim().is_empty()))
}

impl Row<'_> {
    /// The columns that a header gives this name.
    pub fn places(&self, name: &str) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(move |place| self.cell(*place).eq_ignore_ascii_case(name))
    }

    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).unwrap_or_default().trim()
    }

    /// Whether its last cell is digits, with no quotation mark or space behind them.
    pub(super) fn ends_in_a_number(&self) -> bool {
        let is_digit = |c: char| c.is_ascii_digit();
        self.text.trim_end_matches('\n').ends_with(is_digit)
            && self.cell(self.cells.len() - 1).chars().all(is_digit)
    }

    /// Whether a comma, and no quotation mark, parts this cell from the next.
    pub(super) fn runs_into_next(&self, column: usize) -> bool {
        // Quoted cells keep their text in order, so the cells before tell how many commas come first.
        let commas: usize = self.cells.iter().take(column).map(|cell| 1 + cell.matches(',').count()).sum();
        let mut pieces = self.text.split(',').skip(commas);
        self.delimiter == ','
            && pieces.next().is_some_and(|own| !own.contains('"'))
            && pieces.next().is_some_and(|next| !next.starts_with('"'))
    }

    /// A row above the header is passed over, unless it may belong below.
    pub(super) fn check_title(&self, resembles_a_row: fn(&str) -> bool) -> Result<(), String> {
        self.check_quotations(resembles_a_row)?;
        let cause = "this may be a row of the table, but it stands above the header: move it, or delete it";
        if resembles_a_row(self.text) { Err(cause.into()) } else { Ok(()) }
    }

    /// A quotation begins only at its cell's first byte.
    pub(super) fn check_spaces(&self) -> Result<(), String> {
        let opens_late =
            |cell: &str| cell.trim_start().starts_with('"') && !self.text.contains(&quoted(cell));
        match self.cells.iter().any(|cell| cell.starts_with(char::is_whitespace) && opens_late(cell)) {
            true => {
                Err(format!("a space stands before a quotation mark: take the space out, or, {KEEP_MARK}"))
            }
            false => Ok(()),
        }
    }

    /// A cell may run over several lines only if it is quoted properly and hides no row.
    pub(super) fn check_quotations(&self, resembles_a_row: fn(&str) -> bool) -> Result<(), String> {
        for cell in self.cells.iter().filter(|cell| cell.contains(['\r', '\n'])) {
            let after = self.text.split_once(&quoted(cell)).map(|(_, after)| after);
            let edges = [self.delimiter, '\r', '\n'];
            if !after.is_some_and(|after| after.starts_with(edges)) {
                return Err(format!("a quotation mark is not closed at the end of its cell: {KEEP_MARK}"));
            }
            let is_ditto =
                cell.trim_start_matches(' ').starts_with(edges) && cell.matches(self.delimiter).count() >= 2;
            if resembles_a_row(cell) || is_ditto {
                let last = self.line + line_breaks(self.text.trim_end_matches(['\r', '\n']));
                return Err(format!(
                    "quotation marks join this line and what looks like another row, as far as line \
                     {last}: put each row on one line, and {KEEP_MARK}"
                ));
            }
        }
        Ok(())
    }
}
