//! What each column of a file is for.

use super::descriptive::Harmless;
use super::{Layout, Row};

pub struct Columns<'a> {
    pub(super) header: Row<'a>,
    /// Those that are read, the required ones first.
    read: Vec<(&'static str, Option<usize>)>,
    required: usize,
    /// The rest, but for those that the user has said to ignore.
    unread: Vec<(usize, Harmless)>,
    ignored: Vec<usize>,
}

impl<'a> Columns<'a> {
    pub(super) fn of<L: Layout>(header: Row<'a>, layout: &mut L, ignored: &[String]) -> Result<Self, String> {
        header.check_quotations(L::resembles_a_row)?;
        let is_ignored = |place: usize| {
            let names = [header.cell(place).to_lowercase(), (place + 1).to_string()];
            ignored.iter().any(|name| names.contains(&name.trim().to_lowercase()))
        };
        let place = |&name| {
            let mut places =
                header.places(name).filter(|place| !(L::IGNORABLE.contains(&name) && is_ignored(*place)));
            match (places.next(), places.next()) {
                (first, None) => Ok((name, first)),
                _ => Err(format!("more than one column is named {name}")),
            }
        };
        let names = L::REQUIRED.iter().chain(layout.take_header(&header)?).chain(L::IGNORABLE);
        let read: Vec<_> = names.map(place).collect::<Result<_, _>>()?;
        let unread = (0..header.cells.len())
            .filter(|place| !read.iter().any(|(_, its)| *its == Some(*place)) && !is_ignored(*place))
            .map(|place| (place, Harmless::under(header.cell(place), place == 0, L::IS_NUMBERED)))
            .collect();
        let ignored = (0..header.cells.len()).filter(|place| is_ignored(*place)).collect();
        Ok(Self { header, read, required: L::REQUIRED.len(), unread, ignored })
    }

    /// What `parse` makes of the row's cell in the column `name`. A column that is left out has empty cells.
    pub fn get<T>(
        &self,
        row: &Row,
        name: &str,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<T, String> {
        let (_, place) = self.read.iter().find(|(its, _)| *its == name).expect("the layout has named it");
        parse(place.map_or("", |place| row.cell(place))).map_err(|cause| format!("{name}: {cause}"))
    }

    /// The row's cell in a column that is not read, and whether the user has said to ignore that.
    pub fn unread<'r>(&self, row: &'r Row, name: &str) -> (&'r str, bool) {
        let place = self.header.places(name).next();
        place.map_or(("", false), |place| (row.cell(place), self.ignored.contains(&place)))
    }

    pub(super) fn required(&self) -> impl Iterator<Item = usize> {
        self.read[..self.required].iter().filter_map(|(_, place)| *place)
    }

    pub(super) fn amount(&self) -> usize {
        self.required().last().expect("the header has been found by it")
    }

    /// How many cells a row has if it leaves none off.
    pub(super) fn named_width(&self) -> usize {
        (0..self.header.cells.len())
            .rfind(|place| !self.header.cell(*place).is_empty())
            .map_or(0, |last| last + 1)
    }

    /// Describes each unread column in which `row` is the first to hold something that may matter.
    pub(super) fn unknown_in(&mut self, row: &Row) -> Vec<String> {
        let matters = |(column, harmless): &mut (usize, Harmless)| !harmless.allows(row.cell(*column));
        let filled: Vec<_> = self.unread.extract_if(.., matters).collect();
        filled.into_iter().map(|(column, _)| self.describe_unknown(column)).collect()
    }

    fn describe_unknown(&self, column: usize) -> String {
        let (name, number) = (self.header.cell(column), column + 1);
        let (subject, option) = match name {
            "" => (format!("column {number} has no name, and"), number.to_string()),
            _ => (format!("the column {name:?}"), format!("{name:?}")),
        };
        let read: Vec<_> = self.read.iter().map(|(name, _)| *name).collect();
        format!(
            "{subject} may be meant to have an effect, but only {} are read: rename it, or give \
             --ignore-column {option} to take every line whatever that column holds",
            read.join(", ")
        )
    }

    pub(super) fn check_width(&self, row: &Row) -> Result<(), String> {
        let (cells, columns) = (row.cells.len(), self.header.cells.len());
        // Text that was cut at a delimiter pushes the later numbers on, and perhaps only an empty cell off the end.
        let last = self.required().max().expect("the header has been found by them");
        let has_text_first = last >= self.required;
        let may_have_moved =
            (columns..cells).any(|cell| row.cell(last + 1 + cell - columns).parse::<u64>().is_ok());
        if (columns..cells).any(|column| !row.cell(column).is_empty()) || has_text_first && may_have_moved {
            return Err(format!(
                "it has {cells} cells and the header has {columns}: write amounts in digits only, and put text \
                 that holds the delimiter in quotation marks"
            ));
        }
        Ok(())
    }
}
