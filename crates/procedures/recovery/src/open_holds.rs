//! The holds and deals that a rollback leaves open. The blocks that are given up may have ended any of them.

use std::time::Duration;

use serde_json::{Value, json};
use switchyard_client::{Client, Hold};
use switchyard_types::{Height, HoldKind, HoldRecord, ValidatorId};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Report, holds};

const SHOWN_MAX: usize = 20;
const ADVICE: &str = "A payee may have accepted any of these in a block that is given up, and a deal may have settled \
                      there: see \"After a rollback\" in docs/guides/settling.md";

/// No decision rests on the list, so a validator that withholds it must not hold up a recovery.
pub async fn report(client: &Client, (source, height): (ValidatorId, Height), patience: Duration) -> Report {
    let listed = tokio::time::timeout(patience, client.open_holds(source, height)).await;
    let Ok(Ok(records)) = listed else {
        let text =
            format!("holds       validator {source} does not list those that are open after block {height}");
        return Report::new(text, json!({"open_holds": null, "open_deals": null}));
    };
    let (mut lines, holds): (Vec<_>, Vec<_>) =
        records.iter().filter_map(|record| Some(holds::describe(&Hold::of(*record)?))).unzip();
    let (deal_lines, deals): (Vec<_>, Vec<_>) = records.iter().filter_map(describe_deal).unzip();
    lines.extend(deal_lines);
    let mut text = format!(
        "holds       {} hold(s) and {} deal(s) are open after block {height}, by the word of validator {source}\n",
        holds.len(),
        deals.len()
    );
    text.extend(lines.iter().take(SHOWN_MAX).map(|line| format!("  {line}\n")));
    text.extend((lines.len() > SHOWN_MAX).then_some("  and more, which --json lists\n"));
    text.extend((!lines.is_empty()).then_some(ADVICE));
    Report::new(text, json!({"open_holds": holds, "open_deals": deals, "open_at_height": height}))
}

fn describe_deal(&HoldRecord { id, until, kind, .. }: &HoldRecord) -> Option<(String, Value)> {
    let (HoldKind::Deal { parties, joined, .. }, until) = (kind, show_time(until)) else { return None };
    let text = format!(
        "open: deal {id}, which {joined} of {parties} parties have joined, with the deadline {until}"
    );
    Some((text, json!({"deal": id, "parties": parties, "joined": joined, "until": until})))
}
