//! The columns that give a payment its identity, or link it to others.

use std::collections::HashSet;

use switchyard_types::{Line, LineDetail, Transfer};
use switchyard_user_io::values;

use crate::money_file::{Columns, Row};

/// The header of [`cells`].
pub const WRITTEN: [&str; 4] = ["tag", "digest", "return", "linked_group"];
/// `uetr` is another name for `tag`.
pub const READ: &[&str] = &["tag", "uetr", "digest", "return", "linked_group"];

#[derive(Default)]
pub struct Details {
    /// One for each record up to the last that is not plain, so a long plain file takes no memory here.
    first: Vec<LineDetail>,
    records: usize,
    last_group: String,
    groups: HashSet<String>,
}

impl Details {
    pub fn is_empty(&self) -> bool {
        self.first.is_empty()
    }

    pub fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<(), String> {
        let tag = match (get(columns, row, "tag", values::tag)?, get(columns, row, "uetr", values::tag)?) {
            (Some(tag), Some(uetr)) if tag != uetr => {
                return Err("tag and uetr differ, and a payment can carry only one of them".into());
            }
            (tag, uetr) => tag.or(uetr),
        };
        let is_return = get(columns, row, "return", flag)?.unwrap_or(false);
        if is_return && tag.is_none() {
            return Err("return: a return needs the tag of the payment that it returns".into());
        }
        let digest = get(columns, row, "digest", values::digest)?;
        self.join(columns.get(row, "linked_group", |group| Ok(group.to_owned()))?)?;
        if tag.is_some() || digest.is_some() {
            *self.at(self.records) = LineDetail { tag, digest, is_return, ..LineDetail::default() };
        }
        self.records += 1;
        Ok(())
    }

    /// A group has a label, since a mark on all but its last line would change its meaning when rows are sorted or deleted.
    fn join(&mut self, group: String) -> Result<(), String> {
        let last = std::mem::replace(&mut self.last_group, group.clone());
        if group.is_empty() {
            return Ok(());
        }
        if group == last {
            self.at(self.records - 1).linked = true;
        } else if !self.groups.insert(group) {
            return Err(
                "linked_group: this group has begun further up. Put its lines next to each other".into()
            );
        }
        Ok(())
    }

    fn at(&mut self, record: usize) -> &mut LineDetail {
        self.first.resize(self.first.len().max(record + 1), LineDetail::default());
        &mut self.first[record]
    }

    /// `transfers` are the file's records.
    pub fn into_lines(self, transfers: Vec<Transfer>, is_one_group: bool) -> impl Iterator<Item = Line> {
        let (last, mut details) = (transfers.len() - 1, self.first.into_iter());
        transfers.into_iter().enumerate().map(move |(place, transfer)| {
            let mut detail = details.next().unwrap_or_default();
            detail.linked |= is_one_group && place < last;
            Line { transfer, detail }
        })
    }
}

/// None for an empty cell.
fn get<T>(
    columns: &Columns,
    row: &Row,
    name: &str,
    parse: fn(&str) -> Result<T, String>,
) -> Result<Option<T>, String> {
    let advise =
        |cause| format!("{cause}. If this column only describes the lines, give --ignore-column {name}");
    columns.get(row, name, |cell| (!cell.is_empty()).then(|| parse(cell).map_err(advise)).transpose())
}

/// A spreadsheet writes these words in capitals.
fn flag(cell: &str) -> Result<bool, String> {
    cell.to_lowercase().parse().map_err(|_| "expected true, false or nothing".into())
}

/// What results say of the lines with these `details` and `numbers`. A group is labelled after its first line.
pub fn cells<'a>(
    details: impl Iterator<Item = &'a LineDetail>,
    numbers: impl Iterator<Item = usize>,
) -> impl Iterator<Item = [Option<String>; WRITTEN.len()]> {
    details.zip(numbers).scan(None, |open_group, (detail, number)| {
        let group = open_group.or(detail.linked.then_some(number));
        *open_group = group.filter(|_| detail.linked);
        Some([
            detail.tag.as_ref().map(values::show_tag),
            detail.digest.map(|digest| digest.to_string()),
            detail.is_return.then(|| "true".into()),
            group.map(|first| format!("line {first}")),
        ])
    })
}
