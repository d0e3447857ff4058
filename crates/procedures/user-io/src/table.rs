//! CSV that is safe to open in a spreadsheet.

use std::borrow::Cow;

use serde::{Serialize, Serializer};

/// Text that another party chose. In CSV, an apostrophe keeps it from being run as a formula.
pub struct Untrusted<'a>(pub &'a str);

/// A spreadsheet set to another locale also starts a cell after a semicolon, so each such piece is judged.
fn is_live(piece: &str) -> bool {
    piece.trim_start().starts_with(['=', '+', '-', '@', '\'', '"'])
}

/// The text that an [`Untrusted`] cell stands for.
pub fn undefused(cell: &str) -> String {
    let pieces =
        cell.split(';').map(|piece| piece.strip_prefix('\'').filter(|rest| is_live(rest)).unwrap_or(piece));
    pieces.collect::<Vec<_>>().join(";")
}

impl Untrusted<'_> {
    fn defused(&self) -> Cow<'_, str> {
        let is_one_plain_piece = self.0.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b';');
        if is_one_plain_piece && !is_live(self.0)
            || !self.0.contains(char::is_control) && !self.0.split(';').any(is_live)
        {
            return self.0.into();
        }
        let defuse = |cell: &str| if is_live(cell) { format!("'{cell}") } else { cell.into() };
        self.0.replace(char::is_control, " ").split(';').map(defuse).collect::<Vec<_>>().join(";").into()
    }
}

impl Serialize for Untrusted<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.defused())
    }
}

pub struct Table(csv::Writer<Vec<u8>>);

impl Table {
    pub fn headless() -> Self {
        Self(csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new()))
    }

    pub fn new(columns: &[&str]) -> Self {
        let mut table = Self::headless();
        table.push(columns);
        table
    }

    pub fn push(&mut self, row: impl Serialize) {
        self.0.serialize(row).expect("rows are flat and of one width");
    }

    pub fn into_text(self) -> String {
        String::from_utf8(self.0.into_inner().expect("writing to memory cannot fail"))
            .expect("cells are text")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reference_becomes_a_formula() {
        for (reference, cell) in [
            ("invoice 7-1", "invoice 7-1"),
            ("=1+1", "'=1+1"),
            ("\t@SUM(A1)", "' @SUM(A1)"),
            ("a;-2+3", "a;'-2+3"),
            ("a\r\n=1", "a  =1"),
        ] {
            assert_eq!(Untrusted(reference).defused(), cell);
            assert_eq!(undefused(cell), reference.replace(char::is_control, " "));
        }
    }
}
