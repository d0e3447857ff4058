//! Receipts as files, and as people and scripts read them.
//!
//! A receipt carries the handoffs before it, at 11 KB for each change of keys among 49 members.

use std::fmt::Write;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use switchyard_client::{Client, Confirmation, Error};
use switchyard_motions::words::describe_order;
use switchyard_types::{
    AccountId, AccountOrder, Action, Content, Entry, FirstResult, Header, Height, HoldId, INSTITUTION_FENCES,
    LineRef, Operation, Outcome, Receipt, SubmissionId, Timestamp, encode, hold_id,
};
use switchyard_user_io::causes::{LAPSED, LAPSED_ADVICE};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Destination, Document, Exit, Failure, Report};

use crate::user::lines::ShownLine;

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

/// How a run of a command stands to the submission that it reports.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Run {
    First,
    Repeat,
    /// Release 0.3.0 would have freed the name by now, so the user may well mean a new payment.
    RepeatOrNew,
}

/// A script may hand over goods on a receipt's exit status, so that of a hold must not pass for a payment's.
#[derive(clap::Args)]
pub struct Expectation {
    /// The exit status is 0 only if the receipt shows this: that all in it has settled, or that money was held or released
    #[arg(long, value_name = "STATUS", default_value = "settled", value_parser = ["settled", "held", "released"])]
    expect: String,
}

impl Expectation {
    pub fn judge(&self, report: Report) -> Report {
        if *report.field("status") == self.expect { report } else { report.exit(Exit::Refused) }
    }
}

/// What a checked receipt says.
pub struct Summary {
    pub text: String,
    pub json: Value,
    pub success: bool,
    /// The hold that its first line has placed, and in which block.
    pub hold: Option<(HoldId, Height)>,
    id: SubmissionId,
    confirmation: Option<Confirmation>,
    /// Why the receipt could not be fetched.
    lack: Option<Error>,
}

impl Summary {
    pub fn new(entry: &Entry, header: &Header, signatures: usize) -> Self {
        let Content { id, name, action, .. } = &entry.submission.content;
        let label = name.as_ref().map(|name| &name.label[..]);
        Self::proved(label, action, (*id, 0), &entry.outcomes, (header, entry.index), signatures)
    }

    /// `action` holds the lines of the submission `id` from number `first` on.
    pub fn proved(
        label: Option<&str>,
        action: &Action,
        (id, first): (SubmissionId, u32),
        outcomes: &[Outcome],
        (header, index): (&Header, u32),
        signatures: usize,
    ) -> Self {
        let (place, warrant) =
            ((header.height, index, header.time), format!("under {signatures} signatures"));
        let placed = |payer, nth: u32| Some(hold_id(header.generation?.mark(), payer, id, first + nth));
        let mut summary = Self::vouched(label, Some(action), id, outcomes, place, placed, &warrant);
        (summary.json["epoch"], summary.json["signatures"]) = (json!(header.epoch), json!(signatures));
        summary
    }

    /// The first use of the name `label`, whose receipt the `lack` has kept away. Only a `rerun` can show what it held.
    pub fn recalled(
        label: &str,
        (height, time): (Height, Timestamp),
        result: Option<FirstResult>,
        rerun: Option<&Action>,
        lack: Error,
    ) -> Result<Self, Failure> {
        let Some(result) = result else {
            let message = format!(
                "an earlier run under the name {label:?} is final in block {height}, whose result is pruned. Only a \
                 statement of that time shows whether it settled: do not pay it again without one"
            );
            return Err(Failure::refused("used", message).with("height", height));
        };
        let outcomes: Vec<_> = result.outcomes().collect();
        let place = (height, result.index, time);
        let summary = Self::vouched(
            Some(label),
            rerun,
            result.id,
            &outcomes,
            place,
            |_, _| None,
            "on the validators' word",
        );
        Ok(Self { lack: Some(lack), ..summary })
    }

    fn vouched<'a>(
        label: Option<&str>,
        action: Option<&'a Action>,
        id: SubmissionId,
        outcomes: &[Outcome],
        (height, index, time): (Height, u32, Timestamp),
        placed: impl Fn(AccountId, u32) -> Option<HoldId>,
        warrant: &str,
    ) -> Self {
        let (outcome, shown) = (Outcome::overall(outcomes), action.into_iter().flat_map(Action::lines));
        let show = |((line, &outcome), nth): ((LineRef<'a>, _), _)| {
            let record = match &line.detail.operation {
                Operation::Hold { .. } => placed(line.transfer.from, nth),
                other => other.record_id(),
            };
            ShownLine { line, outcome, record }
        };
        let (status, lines) = (outcome.name(), Vec::from_iter(shown.zip(outcomes).zip(0..).map(show)));
        let has_placed = |first: &&ShownLine| {
            first.outcome == Outcome::Held && matches!(first.line.detail.operation, Operation::Hold { .. })
        };
        let hold = lines.first().filter(has_placed).and_then(|first| Some((first.record?, height)));
        let mut json = json!({
            "id": id.to_string(),
            "name": label,
            "status": status,
            "height": height,
            "index": index,
            "time": show_time(time),
            "transfers": action.map(|_| Vec::from_iter(lines.iter().map(ShownLine::json))),
        });
        let mut text = action.map_or_else(
            || format!("{status}: no validator that answers has the receipt and its contents\n"),
            |action| describe(action, &lines, outcomes),
        );
        if let [Outcome::Opened(account)] = outcomes {
            json["account"] = json!(account);
            let opened = match action {
                Some(Action::Member { member, order }) => order.opened(*member, outcomes[0]),
                _ => None,
            };
            let _ = match opened.map(|(numbers, _)| numbers.end.0 - numbers.start.0) {
                Some(count @ 2..) => {
                    (json["count"], json["last_account"]) = (json!(count), json!(account.0 + (count - 1)));
                    writeln!(text, "accounts {account} to {}", json["last_account"])
                }
                _ => writeln!(text, "account {account}"),
            };
        }
        let time = show_time(time);
        let _ = writeln!(text, "id {id}");
        let _ = writeln!(text, "final in block {height} at index {index}, {time}, {warrant}");
        Self { text, json, success: outcome.is_success(), hold, id, confirmation: None, lack: None }
    }

    pub fn of(confirmation: Confirmation) -> Self {
        let summary = Self::new(confirmation.entry(), confirmation.header(), confirmation.signatures());
        Self { confirmation: Some(confirmation), ..summary }
    }

    /// It has been checked.
    pub fn of_receipt(Receipt { finality, inclusion, .. }: &Receipt) -> Self {
        let header = finality.header(inclusion.height).expect("the inclusion has been checked");
        Self::new(&inclusion.entry, header, finality.certificate.signatures.len())
    }

    /// For a command that pays or orders: says whether it was an earlier run that did this.
    pub fn of_run(mut self, run: Run) -> Self {
        self.json["repeat"] = (run != Run::First).into();
        if run != Run::First {
            self.text += "This is the result of an earlier run under this name. Nothing was done again.\n";
        }
        if run == Run::RepeatOrNew {
            let message = format!("nothing was done now: {LAPSED_ADVICE}");
            self.text = format!("{LAPSED}: {message}\n{}", self.text);
            (self.json["error"], self.json["message"], self.success) = (LAPSED.into(), message.into(), false);
        }
        self
    }

    /// Also writes the receipt, if there is a place for it.
    pub fn saved(self, client: &Client, to: Option<Destination>) -> Report {
        let receipt = self.confirmation.as_ref().filter(|_| to.is_some()).map(|its| client.export(its));
        self.saved_as(receipt.as_ref(), to)
    }

    pub fn saved_as(mut self, receipt: Option<&Receipt>, to: Option<Destination>) -> Report {
        let Some(destination) = to else { return self.report() };
        let saved = match receipt {
            Some(receipt) => {
                let file = ReceiptFile { receipt: hex::encode(encode(receipt)) };
                destination.write(&file.to_text()).map(|()| true)
            }
            None => Self::is_saved_at(destination.path(), self.lack.as_ref(), |entry| {
                entry.submission.content.id == self.id
            }),
        };
        self.json["receipt_saved"] = json!(matches!(saved, Ok(true)));
        self.report().unless(saved.map(drop))
    }

    /// For a receipt that the `lack` has kept away. Fails unless it is pruned, or if another file at `path` could be taken for
    /// it. A copy is told by `is_this`.
    pub fn is_saved_at(
        path: &Path,
        lack: Option<&Error>,
        is_this: impl Fn(&Entry) -> bool,
    ) -> Result<bool, Failure> {
        let is_this = |receipt: Receipt| is_this(&receipt.inclusion.entry);
        let bytes = ReceiptFile::read(path).ok().and_then(|file| hex::decode(file.receipt).ok());
        if bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()).is_some_and(is_this) {
            return Ok(true);
        }
        let lost = |cause: String| Err(Failure::output_lost(path.display(), cause));
        let lack = match lack {
            Some(Error::MaybePruned { .. }) => "this receipt is pruned at every validator that answers",
            Some(Error::Pruned { .. }) | None => "this receipt is pruned",
            Some(error) => {
                return lost(format!("the receipt could not be fetched just now ({error}). Run this again"));
            }
        };
        if path.exists() {
            return lost(format!(
                "{lack}, and the file that is there is not a copy of it. Name another file"
            ));
        }
        note!("{lack}, so no file was written");
        Ok(false)
    }

    pub fn report(self) -> Report {
        Report::new(self.text, self.json).exit(if self.success { Exit::Done } else { Exit::Refused })
    }
}

fn describe(action: &Action, lines: &[ShownLine], outcomes: &[Outcome]) -> String {
    let lines: Vec<String> = match action {
        Action::Transfers(_) | Action::Lines(_) => {
            lines.iter().take(LINES_SHOWN_MAX).map(ShownLine::text).collect()
        }
        Action::Account { account, order: AccountOrder::SIGN_OFF } => {
            vec![format!("account {account} signs its institution off")]
        }
        Action::Account { account, order: AccountOrder::SIGN_ON } => {
            vec![format!("account {account} signs its institution on")]
        }
        Action::Account { account, order: AccountOrder::RaiseFence { number } }
            if INSTITUTION_FENCES.contains(number) =>
        {
            vec![format!("account {account} raises its institution's fence to {number}")]
        }
        Action::Account { account, order: AccountOrder::RaiseFence { number } } => {
            vec![format!("account {account} raises its key's fence to {number}")]
        }
        Action::Account { account, order: AccountOrder::ResumeCurrency } => {
            vec![format!("account {account} resumes its currency")]
        }
        Action::Member { member, order } => vec![format!("member {member} {}", describe_order(order))],
        Action::Rejoin(rejoin) => vec![format!("validator {} rejoins", rejoin.validator)],
        Action::Import { member, .. } => {
            vec![format!("member {member} takes part in the import of old names")]
        }
        Action::Upgrade { validator, version } => {
            vec![format!("validator {validator} can run version {version}")]
        }
    };
    let mut text = String::new();
    for (line, outcome) in lines.iter().zip(outcomes) {
        let _ = writeln!(text, "{}: {line}", outcome.name());
    }
    if outcomes.len() > lines.len() {
        let _ = writeln!(text, "and {} more, which --json lists", outcomes.len() - lines.len());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_that_could_not_be_fetched_is_not_taken_for_pruned() {
        let folder = tempfile::tempdir().unwrap();
        let is_passed_over =
            |lack| Summary::is_saved_at(&folder.path().join("receipt"), Some(&lack), |_| true).is_ok();
        let detail = String::new;
        let lacks = [Error::MaybePruned { detail: detail() }, Error::Unavailable { detail: detail() }];
        assert_eq!(lacks.map(is_passed_over), [true, false]);
    }
}
