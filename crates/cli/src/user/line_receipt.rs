//! The receipt of one line of a submission, as a file and as people read it.

use serde::{Deserialize, Serialize};
use switchyard_client::{Client, Confirmation};
use switchyard_types::{Action, Entry, LineReceipt, Receipt, encode};
use switchyard_user_io::{Destination, Document, Failure, Report};

use crate::user::receipts::Summary;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LineReceiptFile {
    /// A [`LineReceipt`], encoded, in hexadecimal.
    pub receipt: String,
}

impl Document for LineReceiptFile {
    const FORMAT: &str = "switchyard line receipt";
    const VERSION: u32 = 1;
}

/// `receipt` has been checked.
pub fn summarise(receipt: &LineReceipt) -> Summary {
    let LineReceipt { finality, head, line, outcome, .. } = receipt;
    let header = finality.header(receipt.height).expect("the receipt has been checked");
    let (action, signatures) = (Action::of_lines(vec![line.clone()]), finality.certificate.signatures.len());
    Summary::proved(
        None,
        &action,
        (head.id, receipt.number),
        &[*outcome],
        (header, receipt.index()),
        signatures,
    )
}

/// Reports the line at `index` in the confirmed block, and saves a receipt that shows no other line.
pub fn report(
    client: &Client,
    confirmation: Confirmation,
    index: u32,
    to: Option<Destination>,
) -> Result<Report, Failure> {
    report_of(&client.export(&confirmation), index, to)
}

/// The same from the `whole` submission's receipt, which has been checked.
pub fn report_of(whole: &Receipt, index: u32, to: Option<Destination>) -> Result<Report, Failure> {
    let Entry { index: first, ref outcomes, .. } = whole.inclusion.entry;
    let last = first + outcomes.len() as u32 - 1;
    if !(first..=last).contains(&index) {
        let message = format!("this submission has the indexes {first} to {last}, and not {index}");
        return Err(Failure::refused("not_found", message));
    }
    if first == last {
        return Ok(Summary::of_receipt(whole).saved_as(Some(whole), to));
    }
    let Some(receipt) = whole.of_line(index - first) else {
        let message = "the lines of a submission from before release 0.7.0 can only be proved together: leave out --index";
        return Err(Failure::refused("not_found", message));
    };
    Ok(saved(&receipt, to))
}

/// Reports a `receipt` that has been checked, and writes it if there is a place for it.
pub fn saved(receipt: &LineReceipt, to: Option<Destination>) -> Report {
    let file = LineReceiptFile { receipt: hex::encode(encode(receipt)) };
    let (mut summary, saved) = (summarise(receipt), to.map(|destination| destination.write(&file.to_text())));
    if let Some(saved) = &saved {
        summary.json["receipt_saved"] = saved.is_ok().into();
    }
    summary.report().unless(saved.unwrap_or(Ok(())))
}
