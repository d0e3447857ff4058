//! Receipts as files, and as people and scripts read them.

use std::fmt::Write;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use switchyard_client::{Client, Confirmation};
use switchyard_types::*;

use crate::failure::{Exit, Failure};
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::document::Document;
use crate::user::values::show_time;

/// A summary lists no more transfers than this.
const LINES_SHOWN_MAX: usize = 20;

/// Holds nothing readable beside the proof, so nothing that could be edited and still pass.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptFile {
    /// A [`Receipt`], encoded, in hexadecimal.
    pub receipt: String,
}

impl Document for ReceiptFile {
    const FORMAT: &str = "switchyard receipt";
    const VERSION: u32 = 1;
}

/// What a checked receipt says.
pub struct Summary {
    pub text: String,
    pub json: Value,
    pub success: bool,
}

impl Summary {
    pub fn new(entry: &Entry, header: &Header, signatures: usize) -> Self {
        let warrant = format!("under {signatures} signatures");
        let place = (header.height, entry.index, header.time);
        let mut summary =
            Self::vouched(Some(entry), entry.submission.content.id, &entry.outcomes, place, &warrant);
        (summary.json["epoch"], summary.json["signatures"]) = (json!(header.epoch), json!(signatures));
        summary
    }

    /// The first use of the name `label`, whose block is pruned. Only a `rerun` can show what it held.
    pub fn recalled(label: &str, first: FirstUse, rerun: Option<&Submission>) -> Result<Self, Failure> {
        let FirstUse { height, time, result, .. } = first;
        let Some(result) = result else {
            let message = format!(
                "an earlier run under the name {label:?} is final in block {height}, whose result is pruned. It may \
                 well have settled, so do not pay it again"
            );
            return Err(Failure::refused("used", message).with("height", height));
        };
        let outcomes: Vec<_> = result.outcomes().collect();
        let entry = rerun.map(|rerun| Entry {
            submission: rerun.clone(),
            index: result.index,
            outcomes: outcomes.clone(),
        });
        let place = (height, result.index, time);
        let mut summary =
            Self::vouched(entry.as_ref(), result.id, &outcomes, place, "on the validators' word");
        summary.json["name"] = label.into();
        Ok(summary)
    }

    fn vouched(
        entry: Option<&Entry>,
        id: SubmissionId,
        outcomes: &[Outcome],
        (height, index, time): (Height, u32, Timestamp),
        warrant: &str,
    ) -> Self {
        let content = entry.map(|entry| &entry.submission.content);
        let refusal = outcomes.iter().find(|outcome| !outcome.is_success());
        let status = refusal.unwrap_or(&Outcome::Settled).name();
        let transfer = |(transfer, outcome): (&Transfer, &Outcome)| {
            let Transfer { from, to, amount, reference } = transfer;
            json!({"from": from, "to": to, "amount": amount, "reference": reference, "status": outcome.name()})
        };
        let mut json = json!({
            "id": id.to_string(),
            "name": content.and_then(|content| content.name.as_ref()).map(|name| &name.label),
            "status": status,
            "height": height,
            "index": index,
            "time": show_time(time),
            "transfers": content.map(|content| content.transfers().iter().zip(outcomes).map(transfer).collect::<Vec<_>>()),
        });
        let mut text =
            entry.map_or_else(|| format!("{status}: the receipt and its contents are pruned\n"), describe);
        if let [Outcome::Opened(account)] = outcomes {
            json["account"] = json!(account);
            let _ = writeln!(text, "account {account}");
        }
        let time = show_time(time);
        let _ = writeln!(text, "id {id}");
        let _ = writeln!(text, "final in block {height} at index {index}, {time}, {warrant}");
        Self { text, json, success: refusal.is_none() }
    }

    pub fn of(confirmation: &Confirmation) -> Self {
        Self::new(confirmation.entry(), confirmation.header(), confirmation.signatures())
    }

    /// Also writes the receipt, if there is a place for it.
    pub fn saved(
        mut self,
        client: &Client,
        confirmation: Option<&Confirmation>,
        to: Option<Destination>,
    ) -> Report {
        let Some(destination) = to else { return self.report() };
        let Some(confirmation) = confirmation else {
            note!("the receipt is pruned, so no file was written");
            self.json["receipt_saved"] = json!(false);
            return self.report();
        };
        let file = ReceiptFile { receipt: hex::encode(encode(&client.export(confirmation))) };
        let saved = destination.write(&file.to_text());
        self.json["receipt_saved"] = json!(saved.is_ok());
        self.report().unless(saved)
    }

    pub fn report(self) -> Report {
        Report::new(self.text, self.json).exit(if self.success { Exit::Done } else { Exit::Refused })
    }
}

fn describe(entry: &Entry) -> String {
    let lines: Vec<String> = match &entry.submission.content.action {
        Action::Transfers(transfers) => {
            transfers.iter().take(LINES_SHOWN_MAX).map(describe_transfer).collect()
        }
        Action::Member { member, order } => vec![format!("member {member} {}", describe_order(order))],
        Action::Rejoin(rejoin) => vec![format!("validator {} rejoins", rejoin.validator)],
        Action::Upgrade { version, .. } => {
            vec![format!("the network upgrades to version {}", *version as u8)]
        }
    };
    let mut text = String::new();
    for (line, outcome) in lines.iter().zip(&entry.outcomes) {
        let _ = writeln!(text, "{}: {line}", outcome.name());
    }
    if entry.outcomes.len() > lines.len() {
        let _ = writeln!(text, "and {} more, which --json lists", entry.outcomes.len() - lines.len());
    }
    text
}

fn describe_transfer(Transfer { from, to, amount, reference }: &Transfer) -> String {
    let reference = if reference.is_empty() { String::new() } else { format!(", reference {reference:?}") };
    format!("{amount} from account {from} to account {to}{reference}")
}

pub fn describe_order(order: &MemberOrder) -> String {
    match order {
        MemberOrder::OpenAccount { key } => format!("opens an account under the key {key}"),
        MemberOrder::FreezeAccount { account, frozen: true } => format!("freezes account {account}"),
        MemberOrder::FreezeAccount { account, frozen: false } => format!("unfreezes account {account}"),
        MemberOrder::RekeyAccount { account, key } => format!("gives account {account} the key {key}"),
        MemberOrder::RekeyValidator { key, .. } => format!("gives its validator the key {key}"),
        MemberOrder::Switch(approved) => {
            format!("submits the motion to {}", describe_motion(&approved.motion))
        }
        MemberOrder::ChangeOperator(approved) => {
            format!("submits the motion to {}", describe_operator_change(&approved.motion))
        }
    }
}

pub fn describe_motion(motion: &Motion) -> String {
    let Switch { protocol, model, height } = &motion.switch;
    let verb = if motion.cancel { "cancel the switch" } else { "switch" };
    format!("{verb} to {} ({}) at height {height}", protocol.escape_debug(), describe_model(*model))
}

pub fn describe_operator_change(OperatorChange { member, key, .. }: &OperatorChange) -> String {
    format!("give member {member} the operator key {key}")
}

pub fn describe_model(model: FaultModel) -> &'static str {
    match model {
        FaultModel::Crash => "crash faults only",
        FaultModel::Byzantine => "Byzantine faults",
    }
}
