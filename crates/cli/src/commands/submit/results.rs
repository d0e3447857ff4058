//! What became of each line of a job, and of the job as a whole.

use serde::Serialize;
use serde_json::json;
use switchyard_client::Cause;
use switchyard_types::*;

use crate::failure::Exit;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::job::{Results, Verdict};
use crate::user::table::{Table, Untrusted};
use crate::user::values;

#[derive(Serialize)]
struct Line {
    line: usize,
    status: &'static str,
    height: Option<Height>,
    index: Option<u32>,
    id: Option<String>,
}

impl Line {
    fn new(line: usize, verdict: Verdict) -> Self {
        let status = verdict.status();
        match verdict {
            Verdict::Final { height, index, id, .. } => {
                Self { line, status, height: Some(height), index: Some(index), id: Some(id.to_string()) }
            }
            _ => Self { line, status, height: None, index: None, id: None },
        }
    }
}

pub fn report(
    label: &str,
    transfers: &[Transfer],
    lines: &[usize],
    results: Results,
    destination: Option<Destination>,
) -> Report {
    let Results { verdicts, stopped_by } = results;
    let count = |wanted: fn(&Verdict) -> bool| verdicts.iter().filter(|verdict| wanted(verdict)).count();
    let is_settled = |verdict: &Verdict| matches!(verdict, Verdict::Final { outcome: Outcome::Settled, .. });
    let settled = count(is_settled);
    let repeats = count(|verdict| matches!(verdict, Verdict::Final { repeat: true, .. }));
    let (unknown, not_sent) = (
        count(|verdict| matches!(verdict, Verdict::Unknown)),
        count(|verdict| matches!(verdict, Verdict::NotSent)),
    );
    let used = count(|verdict| matches!(verdict, Verdict::Used));
    let refused = verdicts.len() - settled - unknown - not_sent - used;
    let amounts = transfers.iter().map(|transfer| u128::from(transfer.amount));
    let paid = amounts.clone().zip(&verdicts).filter(|(_, verdict)| is_settled(verdict));
    let (total, paid): (u128, u128) = (amounts.sum(), paid.map(|(amount, _)| amount).sum());
    let mut message = format!("{settled} settled, {refused} refused; {paid} of {total} is paid");
    if repeats > 0 {
        message += &format!("; {repeats} lines were final from an earlier run");
    }
    if used > 0 {
        message += &format!("; {used} more are final, but their results are pruned: do not pay them again");
    }
    let mut json = json!({
        "name": label, "count": verdicts.len(), "total": values::wide(total), "settled_total": values::wide(paid),
        "settled": settled, "refused": refused, "unknown": unknown, "not_sent": not_sent, "repeats": repeats,
        "used": used,
    });
    let exit = match stopped_by {
        None if refused + used == 0 => Exit::Done,
        None => Exit::Refused,
        Some(error) => {
            message += &format!("; {unknown} unknown, {not_sent} not sent. The job stopped: {error}. ");
            let (code, exit, advice) = match error.is_refusal(Cause::Conflict) {
                true => ("conflict", Exit::Refused, "This name has been used for other contents".into()),
                false if error.is_refusal(Cause::OutOfNames) => {
                    ("out_of_names", Exit::Refused, format!("Run it again then with --name {label}"))
                }
                false if not_sent == verdicts.len() => {
                    ("unavailable", Exit::NotNow, "Nothing was sent".into())
                }
                false => (
                    "unknown",
                    Exit::Unknown,
                    format!("Run it again with --name {label}: no line is paid twice"),
                ),
            };
            message += &advice;
            (json["error"], json["message"]) = (json!(code), json!(message));
            exit
        }
    };
    note!("{message}");
    let lines: Vec<_> = lines.iter().zip(verdicts).map(|(line, verdict)| Line::new(*line, verdict)).collect();
    let table = table(transfers, &lines);
    let saved = destination.map(|destination| destination.write(&table));
    if matches!(saved, Some(Ok(()))) {
        return Report::new("", json).exit(exit);
    }
    json["lines"] = json!(lines);
    Report::new(table, json).exit(exit).unless(saved.unwrap_or(Ok(())))
}

fn table(transfers: &[Transfer], lines: &[Line]) -> String {
    let mut table =
        Table::new(&["line", "from", "to", "amount", "reference", "status", "height", "index", "id"]);
    for (Transfer { from, to, amount, reference }, Line { line, status, height, index, id }) in
        transfers.iter().zip(lines)
    {
        table.push((line, from, to, amount, Untrusted(reference), status, height, index, id));
    }
    table.into_text()
}
