use std::collections::HashSet;

use serde::Serialize;
use serde_json::json;
use switchyard_client::Movement;
use switchyard_types::{AccountId, Digest, Height, Operation};
use switchyard_user_io::table::{Table, Untrusted};
use switchyard_user_io::{Failure, Report, values};

use crate::options::NetOptions;
use crate::user::period::{PeriodOptions, read_lines};
use crate::user::rows::Digits;

/// Anybody can give any tag to any number of lines.
const LINES_MAX: usize = 100_000;
const COLUMNS: [&str; 11] =
    ["time", "height", "index", "operation", "from", "to", "amount", "status", "reference", "hold", "return"];

/// List every line of a period that has a tag or UETR, as CSV: the payment, the end of its hold, and its returns
#[derive(clap::Args)]
pub struct Args {
    /// The payment's tag, such as its UETR
    #[arg(long, value_name = "UUID", value_parser = values::tag)]
    tag: [u8; 16],
    #[command(flatten)]
    period: PeriodOptions,
    #[command(flatten)]
    net: NetOptions,
}

#[derive(Serialize)]
struct Found {
    time: String,
    height: Height,
    index: u32,
    operation: &'static str,
    from: AccountId,
    to: AccountId,
    amount: u64,
    amount_text: Digits,
    status: &'static str,
    reference: String,
    hold: Option<Digest>,
    #[serde(rename = "return")]
    is_return: bool,
}

pub async fn run(Args { tag, period, net }: Args) -> Result<Report, Failure> {
    let (client, mut found, mut holds) = (net.connect()?, Vec::new(), HashSet::new());
    let note = |Movement { header, index, line, outcome, hold, .. }: Movement| {
        // The end of a hold from before version 5 may lack its tag.
        let is_its = line.detail.tag == Some(tag) || hold.is_some_and(|hold| holds.contains(&hold));
        if is_its && found.len() <= LINES_MAX {
            holds.extend(hold.filter(|_| matches!(line.detail.operation, Operation::Hold { .. })));
            found.push(Found {
                time: values::show_time(header.time),
                height: header.height,
                index,
                operation: line.detail.operation.name(),
                from: line.transfer.from,
                to: line.transfer.to,
                amount: line.transfer.amount,
                amount_text: Digits(line.transfer.amount),
                status: outcome.name(),
                reference: line.transfer.reference.clone(),
                hold,
                is_return: line.detail.is_return,
            });
        }
    };
    read_lines(&client, &period.find(&client).await?, note).await?;
    if found.is_empty() {
        return Err(Failure::refused("not_found", "no line of this period has this tag"));
    }
    if found.len() > LINES_MAX {
        return Err(Failure::input(
            "usage",
            format!("over {LINES_MAX} lines have this tag, so give a shorter period"),
        ));
    }
    let mut table = Table::new(&COLUMNS);
    for Found {
        time, height, index, operation, from, to, amount, status, reference, hold, is_return, ..
    } in &found
    {
        table.push((
            time,
            height,
            index,
            operation,
            from,
            to,
            amount,
            status,
            Untrusted(reference),
            hold,
            is_return.then_some(true),
        ));
    }
    Ok(Report::new(table.into_text(), json!({ "lines": found })))
}
