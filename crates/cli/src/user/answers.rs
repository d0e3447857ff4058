//! What the commands for holds and for deals report alike.

use serde_json::json;
use switchyard_client::{Answered, Client, ProvedLine};

use crate::failure::{Exit, Failure};
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::line_receipt;

/// Its receipt shows no other line of the submission, which may be another party's.
pub fn of_line(client: &Client, line: ProvedLine, to: Option<Destination>) -> Result<Report, Failure> {
    let index = line.receipt.index() + line.position;
    line_receipt::report(client, line.receipt, index, to)
}

pub fn report(client: &Client, answered: Answered, to: Option<Destination>) -> Result<Report, Failure> {
    let Answered { outcome, repeat, line } = answered;
    let bare = Report::new(outcome.name(), json!({"status": outcome.name(), "receipt_saved": false}));
    let report = match (line, to) {
        (Some(line), to) => of_line(client, line, to)?,
        (None, _) if !outcome.is_success() => bare.exit(Exit::Refused),
        (None, Some(to)) => bare.unless(Err(Failure::output_lost(
            to.path().display(),
            "no validator that answers has the receipt",
        ))),
        (None, None) => bare,
    };
    let note = if repeat { "This had been done before. Nothing was done again." } else { "" };
    Ok(report.followed_by(Report::new(note, json!({"repeat": repeat}))))
}
