//! Where a statement's rows go. None is kept in memory, so a statement may be of any length.

use std::path::Path;

use serde_json::Value;
use switchyard_user_io::{Destination, Failure, Report};

use super::layout;
use super::layout::Shown;
use crate::output::print_with;
use crate::user::spool::{Spool, SpooledList};

pub enum Sink {
    File(Destination),
    Output,
    /// The fields `csv` and `rows` of the JSON object, which is printed only when it is whole.
    Json(Spool, SpooledList),
}

impl Sink {
    pub fn new(file: Option<&Path>, json: bool) -> Result<Self, Failure> {
        match file {
            Some(path) => Destination::reserve(path).map(Self::File),
            None if json => Ok(Self::Json(Spool::new(), SpooledList::new())),
            None => Ok(Self::Output),
        }
    }

    pub fn push_rows(&mut self, rows: &[Shown]) -> Result<(), Failure> {
        if let Self::Json(_, objects) = self {
            objects.extend(rows.iter())?;
        }
        self.push(&layout::rows(rows))
    }

    pub fn push(&mut self, rows: &str) -> Result<(), Failure> {
        match self {
            Self::File(file) => file.push(rows),
            Self::Output => print_with(|out| out.write_all(rows.as_bytes())),
            Self::Json(spool, _) => {
                let quoted = Value::from(rows).to_string();
                spool.push(&quoted[1..quoted.len() - 1])
            }
        }
    }

    pub fn finish(self, totals: Value) -> Result<Report, Failure> {
        match self {
            Self::File(file) => file.finish().map(|()| Report::new("", totals)),
            Self::Output => Ok(Report::printed()),
            Self::Json(spool, objects) => {
                let printed = print_with(|out| {
                    write!(out, r#"{{"csv":""#)?;
                    spool.copy_to(out)?;
                    write!(out, r#"","rows":["#)?;
                    objects.copy_to(out)?;
                    writeln!(out, "],{}", &totals.to_string()[1..])
                });
                printed.map(|()| Report::printed())
            }
        }
    }
}
