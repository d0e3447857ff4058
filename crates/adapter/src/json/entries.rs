use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use switchyard_client::Row;
use switchyard_types::{EffectKind, Operation};
use utoipa::{IntoParams, ToSchema};

use crate::books::feed;
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Query, Shared};
use crate::problem::Result;
use crate::tag::Tag;
use crate::time;

const WAIT_SECONDS_MAX: u32 = 60;

/// Only a `debit` and a `credit` move money for good. `held` and `released` concern your own holds. A hold in your favour is
/// a `notice`.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Debit,
    Credit,
    Held,
    Released,
    Notice,
    Refused,
}

/// One effect of a line on one of your accounts. `height`, `index`, `account` and `kind` together identify it.
#[derive(Serialize, ToSchema)]
pub struct Entry {
    kind: EntryKind,
    account: u32,
    from: u32,
    to: u32,
    amount: String,
    currency: String,
    reference: String,
    /// Such as `pay`, `hold`, `accept`, `reject`, `release` or `issue`.
    operation: &'static str,
    /// The ledger's word on the line, such as `settled` or `insufficient_funds`.
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    tag: Option<String>,
    /// Its payer says that it returns the payment with its tag.
    is_return: bool,
    /// The id of its hold or its deal.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<String>,
    /// The deadline of the hold that it places.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    height: u64,
    index: u32,
    time: String,
}

impl From<feed::Entry> for Entry {
    fn from(feed::Entry { row, unit }: feed::Entry) -> Self {
        let Row { height, time, index, line, outcome, hold, effect, .. } = row;
        let ((from, to), detail) = (line.as_ref().ends(&effect), line.detail);
        Self {
            kind: match effect.kind {
                EffectKind::Debit => EntryKind::Debit,
                EffectKind::Credit => EntryKind::Credit,
                EffectKind::Held => EntryKind::Held,
                EffectKind::Released => EntryKind::Released,
                EffectKind::Notice => EntryKind::Notice,
                EffectKind::Refused => EntryKind::Refused,
            },
            account: effect.posting.account.0,
            from: from.0,
            to: to.0,
            amount: unit.show(effect.amount),
            currency: unit.code().into(),
            reference: line.transfer.reference,
            operation: detail.operation.name(),
            outcome: outcome.name(),
            tag: detail.tag.map(|tag| Tag(tag).to_string()),
            is_return: detail.is_return,
            hold: hold.map(|hold| hold.to_string()),
            expires_at: if let Operation::Hold { until } = detail.operation {
                Some(time::show(until))
            } else {
                None
            },
            height: height.0,
            index,
            time: time::show(time),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Following {
    /// The cursor of the last page that you have booked, or `now`. Without it, you get the oldest that the adapter keeps.
    pub after: Option<String>,
    /// How many seconds to wait if there is nothing new, up to 60.
    wait: Option<u32>,
}

impl Following {
    pub fn wait(&self) -> Duration {
        Duration::from_secs(self.wait.unwrap_or(0).min(WAIT_SECONDS_MAX).into())
    }
}

#[derive(Serialize, ToSchema)]
pub struct FeedPage {
    entries: Vec<Entry>,
    /// Store it together with what you book, and give it as `after`. It is good at any adapter of the member.
    cursor: String,
    /// The page ends before the newest block.
    more: bool,
}

/// Follow the entries of your accounts, with none left out and none repeated.
#[utoipa::path(get, path = "/v1/feed", tag = "books", params(Following), responses(
    (status = 200, description = "The next entries, which may be none", body = FeedPage),
    (status = 409, description = "A recovery has undone the entries above `kept_height`. Go on from `cursor`", body = Error),
    (status = "default", description = "No result", body = Error),
))]
pub async fn get_feed(
    State(adapter): Shared,
    caller: Caller,
    Query(query): Query<Following>,
) -> Result<Json<FeedPage>> {
    let feed::Page { entries, cursor, more } =
        adapter.feed(&caller, query.after.as_deref(), query.wait()).await?;
    Ok(Json(FeedPage {
        entries: entries.into_iter().map(Entry::from).collect(),
        cursor: cursor.to_string(),
        more,
    }))
}

#[derive(Serialize, ToSchema)]
pub struct Tagged {
    entries: Vec<Entry>,
}

/// Find your entries with a tag: those of the payment, of the end of its hold, and of its returns.
#[utoipa::path(get, path = "/v1/tags/{tag}", tag = "books",
    params(("tag" = String, Path, description = "A UUID such as a UETR, or the key that has given the tag")),
    responses(
        (status = 200, description = "The entries of at least the last five days, of up to 10,000 lines", body = Tagged),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_tagged(
    State(adapter): Shared,
    caller: Caller,
    Path(tag): Path<String>,
) -> Result<Json<Tagged>> {
    let entries = adapter.tagged(&caller, Tag::of_key(&tag)?).await?;
    Ok(Json(Tagged { entries: entries.into_iter().map(Entry::from).collect() }))
}
