//! A row of a statement or of a feed, as people and scripts read it.

use serde::{Serialize, Serializer};
use switchyard_client::Row;
use switchyard_types::{AccountId, Digest, Height};
use switchyard_user_io::values::{show_tag, show_time};

/// The columns of [`Cells::details`], which end each row.
pub const DETAIL_COLUMNS: [&str; 7] = ["account", "operation", "hold", "tag", "digest", "return", "linked"];

/// A number as a JSON string. Only JSON has such fields, so a row of CSV does not pay for the text.
pub struct Digits(pub u64);

impl Serialize for Digits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

#[derive(Serialize)]
pub struct Cells<'a> {
    pub kind: &'static str,
    pub time: String,
    pub height: Height,
    pub index: u32,
    pub id: String,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    amount_text: Digits,
    pub status: &'static str,
    pub reference: &'a str,
    account: AccountId,
    operation: &'static str,
    hold: Option<Digest>,
    tag: Option<String>,
    digest: Option<Digest>,
    #[serde(rename = "return")]
    is_return: bool,
    linked: bool,
}

impl<'a> Cells<'a> {
    pub fn of(row @ Row { line, effect, .. }: &'a Row) -> Self {
        let (from, to) = line.as_ref().ends(effect);
        Self {
            kind: effect.kind.name(),
            time: show_time(row.time),
            height: row.height,
            index: row.index,
            id: row.id.to_string(),
            from,
            to,
            amount: effect.amount,
            amount_text: Digits(effect.amount),
            status: row.outcome.name(),
            reference: &line.transfer.reference,
            account: effect.posting.account,
            operation: row.order.unwrap_or(line.detail.operation.name()),
            hold: row.hold,
            tag: line.detail.tag.as_ref().map(show_tag),
            digest: line.detail.digest,
            is_return: line.detail.is_return,
            linked: line.detail.linked,
        }
    }

    pub fn details(&self) -> impl Serialize {
        (
            self.account,
            self.operation,
            self.hold,
            &self.tag,
            self.digest,
            [self.is_return, self.linked].map(|flag| flag.then_some(true)),
        )
    }
}
