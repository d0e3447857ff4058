//! What the commands for holds and for deals report alike.

use serde_json::json;
use switchyard_client::{Answered, Client, ProvedLine};
use switchyard_types::{Digest, Entry};
use switchyard_user_io::{Destination, Exit, Failure, Report};

use crate::user::line_receipt;
use crate::user::receipts::Summary;

/// Its receipt shows no other line of the submission, which may be another party's.
pub fn of_line(client: &Client, line: ProvedLine, to: Option<Destination>) -> Result<Report, Failure> {
    let index = line.receipt.index() + line.position;
    line_receipt::report(client, line.receipt, index, to)
}

/// `record` is the id of the hold or the deal.
pub fn report(
    client: &Client,
    record: Digest,
    answered: Answered,
    to: Option<Destination>,
) -> Result<Report, Failure> {
    let Answered { outcome, repeat, line, lack } = answered;
    let is_this = |entry: &Entry| {
        entry
            .submission
            .content
            .record_ids()
            .into_iter()
            .zip(&entry.outcomes)
            .any(|its| its == (Some(record), &outcome))
    };
    let bare =
        |is_saved| Report::new(outcome.name(), json!({"status": outcome.name(), "receipt_saved": is_saved}));
    let report = match (line, to) {
        (Some(line), to) => of_line(client, line, to)?,
        (None, _) if !outcome.is_success() => bare(false).exit(Exit::Refused),
        (None, Some(to)) => {
            let saved = Summary::is_saved_at(to.path(), lack.as_ref(), is_this);
            bare(matches!(saved, Ok(true))).unless(saved.map(drop))
        }
        (None, None) => bare(false),
    };
    let note = if repeat { "This had been done before. Nothing was done again." } else { "" };
    Ok(report.followed_by(Report::new(note, json!({"repeat": repeat}))))
}
