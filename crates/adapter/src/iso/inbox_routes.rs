//! The routes by which a bank reads its inbox.

use std::collections::BTreeMap;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::canonical::{Proved, kept_heights};
use super::inbox;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::http::{Error, Json, Query, Shared};
use crate::json::Following;
use crate::problem::{Kind, Result};
use crate::tag::Tag;
use crate::time;

/// A message from another bank. Its amount, its UETR and its banks are those of a line on the chain.
#[derive(Serialize, ToSchema)]
#[schema(as = Letter)]
struct InboxMessage {
    /// A pacs.008, a pacs.009 or a pacs.004 with one transaction.
    message: String,
    /// The `AppHdr` from the message's envelope, as its payer has written it.
    #[serde(skip_serializing_if = "Option::is_none")]
    header: Option<String>,
    tag: String,
    /// The hold of a pacs.008, which waits for your answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    /// With `height` and `index`, it names the line. A message that comes again has the same three, at any of your adapters.
    generation: String,
    height: u64,
    index: u32,
}

#[derive(Serialize, ToSchema)]
pub struct InboxPage {
    letters: Vec<InboxMessage>,
    /// Give it as `after` to get the next page. An adapter that does not know it begins again with its oldest inbox message.
    cursor: String,
    /// The chain's present generation. Each recovery begins a new one.
    generation: String,
    /// An inbox message of any other generation has been undone, unless this gives that generation at least the message's height.
    kept_heights: BTreeMap<String, u64>,
}

impl From<inbox::InboxMessage> for InboxMessage {
    fn from(
        inbox::InboxMessage { proved: Proved { generation, booked }, message, header }: inbox::InboxMessage,
    ) -> Self {
        Self {
            message,
            header,
            tag: Tag(booked.line.detail.tag.unwrap_or_default()).to_string(),
            hold: booked.placed_hold().map(|(id, _)| id.to_string()),
            expires_at: booked.placed_hold().map(|(_, until)| time::show(until)),
            generation: generation.to_string(),
            height: booked.height.0,
            index: booked.index,
        }
    }
}

/// Fetch the messages that other banks have sent to you.
#[utoipa::path(get, path = "/v1/iso20022/inbox", tag = "iso20022", params(Following), responses(
    (status = 200, description = "The next messages, which are none only if no more have come", body = InboxPage),
    (status = "default", description = "No result", body = Error),
))]
pub async fn get_inbox(
    State(adapter): Shared,
    caller: Caller,
    Query(query): Query<Following>,
) -> Result<Json<InboxPage>> {
    let (client, inbox, deadline) = (&adapter.client, &adapter.iso.inbox, Instant::now() + query.wait());
    let mut cursor = match query.after.as_deref().unwrap_or("0") {
        "now" => inbox.end()?,
        cursor => inbox.resume(
            cursor.parse().map_err(|_| Kind::Malformed.because("`after` is not a cursor of the inbox"))?,
        )?,
    };
    let inbox_messages = loop {
        let earlier = inbox.page(&caller, cursor, deadline).await?;
        // Only the network can say that no recovery has undone them.
        adapter.in_time(async { Result::<_>::Ok(Box::pin(client.latest_header()).await?) }).await?;
        // Messages that have come meanwhile need no further proof, unless they may be of a generation that began after this one.
        let (later, present) =
            (inbox.page(&caller, cursor, Instant::now()).await?, client.generation().mark());
        let mut inbox_messages;
        (inbox_messages, cursor) =
            if later.0.iter().all(|its| its.proved.generation == present) { later } else { earlier };
        if inbox_messages.is_empty() {
            break adapter.require_active().map(|()| inbox_messages)?;
        }
        inbox_messages.retain(|inbox_message| inbox_message.proved.is_canonical(client));
        let interrupted = adapter.interrupted_among(&inbox_messages).await;
        inbox_messages.retain(|inbox_message| {
            inbox_message.proved.booked.hold.is_none_or(|hold| !interrupted.contains(&hold))
        });
        if !inbox_messages.is_empty() {
            break inbox_messages;
        }
    };
    Ok(Json(InboxPage {
        letters: inbox_messages.into_iter().map(InboxMessage::from).collect(),
        cursor: cursor.to_string(),
        generation: client.generation().mark().to_string(),
        kept_heights: kept_heights(client)
            .into_iter()
            .map(|(mark, kept)| (mark.to_string(), kept.0))
            .collect(),
    }))
}

/// A payment to you whose message has not come.
#[derive(Serialize, ToSchema)]
struct Missing {
    tag: String,
    from: u32,
    to: u32,
    height: u64,
    index: u32,
    time: String,
}

#[derive(Serialize, ToSchema)]
pub struct MissingPage {
    payments: Vec<Missing>,
    /// Those that are so old that their messages may have come, and have been dropped since. Look for them in your own records.
    uncertain: Vec<Missing>,
    /// Give it as `after` to get the next page. The last page has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<i64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the last page.
    after: Option<i64>,
}

/// List the payments whose messages the adapter is still asking their payers for.
#[utoipa::path(get, path = "/v1/iso20022/missing", tag = "iso20022", params(Paging), responses(
    (status = 200, description = "Some of those payments, oldest first", body = MissingPage),
    (status = "default", description = "No result", body = Error),
))]
pub async fn get_missing(
    State(adapter): Shared,
    caller: Caller,
    Query(query): Query<Paging>,
) -> Result<Json<MissingPage>> {
    let (inbox, mut page) =
        (&adapter.iso.inbox, MissingPage { payments: Vec::new(), uncertain: Vec::new(), next: None });
    // Only the adapter that pays compares its inbox with the chain.
    adapter.in_time(adapter.tenure()).await?;
    for (number, proved, is_uncertain) in inbox.missing_after(query.after.unwrap_or(0))? {
        let Booked { height, index, time, line, .. } = &proved.booked;
        page.next = Some(number);
        if adapter.expects_inbox_message(&proved.booked)
            && caller.lists(line.transfer.to)
            && proved.is_canonical(&adapter.client)
            && !inbox.has(&proved.booked)?
        {
            let list = if is_uncertain { &mut page.uncertain } else { &mut page.payments };
            list.push(Missing {
                tag: Tag(line.detail.tag.unwrap_or_default()).to_string(),
                from: line.transfer.from.0,
                to: line.transfer.to.0,
                height: height.0,
                index: *index,
                time: time::show(*time),
            });
        }
    }
    Ok(Json(page))
}
