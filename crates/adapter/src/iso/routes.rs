//! The routes that speak ISO 20022.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::future::join_all;
use serde::Serialize;
use switchyard_types::AccountId;
use tokio::spawn;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::courier::{DELIVERY_PATH, DELIVERY_TYPE, REMINDER_PATH};
use super::message::{self, Form, Instruction, MESSAGE_BYTES_MAX, Mention, Message, Origin, PART_BYTES_MAX};
use super::status::{self, Status, Transaction};
use super::{camt, inbox};
use crate::caller::Caller;
use crate::http::{BodyRule, Error, Json, Path, Query, Routes, Shared};
use crate::json::{Following, Period};
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

const XML: [(&str, &str); 1] = [("content-type", "application/xml")];
static MESSAGE: BodyRule = BodyRule::new(&["application/xml", "text/xml"], MESSAGE_BYTES_MAX);
/// A header, a payment, and a receipt with the certificate of the largest network.
static DELIVERY: BodyRule = BodyRule::new(&[DELIVERY_TYPE], 2 * PART_BYTES_MAX + (256 << 10));
static REMINDER: BodyRule = BodyRule::new(&[DELIVERY_TYPE], size_of::<Tag>());

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(send_message))
        .routes(routes!(get_inbox))
        .routes(routes!(get_camt_053))
        .routes(routes!(get_camt_054))
        .route(DELIVERY_PATH, post(take_delivery))
        .route(REMINDER_PATH, post(take_reminder))
}

/// Send a pacs.008, a pacs.009, a pacs.004, a pacs.028, or your pacs.002 as a payee.
///
/// After `PDNG`, an error or a lost answer, send the same message again.
#[utoipa::path(post, path = "/v1/iso20022/messages", tag = "iso20022",
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002 with the status of each transaction", body = String, content_type = "application/xml"),
        (status = 401, description = "The token is missing or wrong", body = Error),
        (status = "default", description = "A pacs.002 about the whole message", body = String, content_type = "application/xml"),
    ),
)]
async fn send_message(State(adapter): Shared, caller: Caller, request: Request) -> Response {
    let mut origin = Origin::default();
    let message = match MESSAGE.read(request).await.and_then(|body| message::decode(&body, &mut origin)) {
        Ok(message) => message,
        Err(problem) => {
            return (
                problem.kind.status_code(),
                XML,
                status::report(&origin, &Status::of_unpaid(problem), &[]),
            )
                .into_response();
        }
    };
    // Each has a task of its own, so that its message is delivered even if the caller hangs up.
    let (is_payment, are_answers) =
        (matches!(message, Message::Payments(_)), matches!(message, Message::Answers(_)));
    let tasks: Vec<_> = match message {
        Message::Payments(all) => {
            all.into_iter().map(|one| spawn(pay(adapter.clone(), caller.clone(), one))).collect()
        }
        Message::Enquiries(all) | Message::Answers(all) => all
            .into_iter()
            .map(|one| spawn(follow_up(adapter.clone(), caller.clone(), one, are_answers)))
            .collect(),
    };
    let transactions =
        Vec::from_iter(join_all(tasks).await.into_iter().map(|done| done.expect("a task has panicked")));
    let group = if is_payment { Status::of_group(&transactions) } else { Status::default() };
    (XML, status::report(&origin, &group, &transactions)).into_response()
}

async fn pay(adapter: Arc<Adapter>, caller: Caller, instruction: Instruction) -> Transaction {
    let status =
        adapter.in_time(adapter.instruct(&caller, &instruction)).await.unwrap_or_else(Status::of_unpaid);
    let mut ids = instruction.ids;
    if let Form::Return(id) = instruction.form {
        ids.transaction = id;
    }
    Transaction { origin: Origin::default(), ids, status }
}

async fn follow_up(adapter: Arc<Adapter>, caller: Caller, mention: Mention, is_answer: bool) -> Transaction {
    let status = match is_answer {
        true => adapter.in_time(adapter.take_answer(&caller, &mention)).await,
        false => adapter.in_time(adapter.enquire(&caller, &mention)).await,
    };
    Transaction {
        origin: mention.origin,
        ids: mention.ids,
        status: status.unwrap_or_else(Status::of_failed_request),
    }
}

async fn take_delivery(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let delivery =
        borsh::from_slice(&DELIVERY.read(request).await?).map_err(|error| Kind::Malformed.because(error))?;
    // The task keeps its claim until the letter is stored, even if the sender hangs up.
    let received = spawn(async move { adapter.receive(delivery).await });
    received.await.expect("a task has panicked").map(|()| StatusCode::NO_CONTENT)
}

async fn take_reminder(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let key =
        borsh::from_slice(&REMINDER.read(request).await?).map_err(|error| Kind::Malformed.because(error))?;
    adapter.in_time(adapter.deliver_again(Tag(key))).await.map(|()| StatusCode::NO_CONTENT)
}

/// A message from another bank. Its amount, its UETR and its banks are those of a line on the chain.
#[derive(Serialize, ToSchema)]
struct Letter {
    /// A pacs.008, a pacs.009 or a pacs.004 with one transaction.
    message: String,
    tag: String,
    /// The hold of a pacs.008, which waits for your answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    /// With `index`, it names the line. A message comes again with the same two if the adapter has lost it.
    height: u64,
    index: u32,
}

#[derive(Serialize, ToSchema)]
struct InboxPage {
    letters: Vec<Letter>,
    /// Give it as `after` to get the next page.
    cursor: String,
}

/// Fetch the messages that other banks have sent to you.
#[utoipa::path(get, path = "/v1/iso20022/inbox", tag = "iso20022", params(Following), responses(
    (status = 200, description = "The next messages, which are none only if no more have come", body = InboxPage),
    (status = "default", description = "No result", body = Error),
))]
async fn get_inbox(
    State(adapter): Shared,
    caller: Caller,
    Query(query): Query<Following>,
) -> Result<Json<InboxPage>> {
    let after = match query.after.as_deref().unwrap_or("0") {
        "now" => switchyard_client::now().0 as i64,
        cursor => {
            cursor.parse().map_err(|_| Kind::Malformed.because("`after` is not a cursor of the inbox"))?
        }
    };
    adapter.hear_of_recoveries().await?;
    let (letters, cursor) = adapter.iso.inbox.page(&adapter.client, &caller, after, query.wait()).await?;
    let letter = |inbox::Letter { proved: inbox::Proved { booked, .. }, message }| Letter {
        message,
        tag: Tag(booked.line.detail.tag.unwrap_or_default()).to_string(),
        hold: booked.placed_hold().map(|(id, _)| id.to_string()),
        expires_at: booked.placed_hold().map(|(_, until)| time::show(until)),
        height: booked.height.0,
        index: booked.index,
    };
    Ok(Json(InboxPage { letters: letters.into_iter().map(letter).collect(), cursor: cursor.to_string() }))
}

/// Read an account's statement as a camt.053.
#[utoipa::path(get, path = "/v1/iso20022/accounts/{account}/statement", tag = "iso20022",
    params(("account" = u32, Path, description = "One of your accounts"), Period),
    responses(
        (status = 200, description = "The statement", body = String, content_type = "application/xml"),
        (status = "default", description = "No result", body = Error),
    ),
)]
async fn get_camt_053(
    State(adapter): Shared,
    caller: Caller,
    Path(account): Path<AccountId>,
    Query(Period { since, until }): Query<Period>,
) -> Result<impl IntoResponse> {
    Ok((XML, camt::statement(&adapter.statement(&caller, account, &since, until.as_deref()).await?)))
}

/// Follow an account's debits and credits, with a camt.054 for each page of its feed.
#[utoipa::path(get, path = "/v1/iso20022/accounts/{account}/notifications", tag = "iso20022",
    params(("account" = u32, Path, description = "One of your accounts"), Following),
    responses(
        (status = 200, description = "The next entries, which may be none", body = String, content_type = "application/xml",
            headers(("switchyard-cursor" = String, description = "Give it as `after` to get the next page"))),
        (status = "default", description = "No result", body = Error),
    ),
)]
async fn get_camt_054(
    State(adapter): Shared,
    caller: Caller,
    Path(account): Path<AccountId>,
    Query(query): Query<Following>,
) -> Result<impl IntoResponse> {
    let unit = adapter.unit(adapter.own(&caller, account).await?.currency).await?;
    let page = adapter.feed(&Caller::of_account(account), query.after.as_deref(), query.wait()).await?;
    let message = camt::notification(account, unit, page.entries.iter().map(|entry| &entry.row));
    Ok((XML, [("switchyard-cursor", page.cursor.to_string())], message))
}
