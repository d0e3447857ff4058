//! The routes that speak ISO 20022.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::future::join_all;
use switchyard_types::AccountId;
use tokio::spawn;
use utoipa_axum::routes;

use super::copy::{ESCAPE_BYTES_MAX, PART_BYTES_MAX};
use super::courier::{DELIVERY_PATH, DELIVERY_TYPE, REDELIVERY_PATH, REMINDER_PATH};
use super::frame::FRAME_BYTES_MAX;
use super::keys::{Twin, twins};
use super::mention::Mention;
use super::message::{Form, Instruction, MESSAGE_BYTES_MAX, Message, Origin};
use super::status::{self, Status, Transaction};
use super::{camt, letters};
use crate::caller::Caller;
use crate::http::{BodyRule, Error, Farewell, Path, Query, Routes, Shared, Visit};
use crate::json::{Following, Period};
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;

const XML: [(&str, &str); 1] = [("content-type", "application/xml")];
static MESSAGE: BodyRule = BodyRule::new(&["application/xml", "text/xml"], MESSAGE_BYTES_MAX);
/// A frame, a payment, and a receipt with the certificate of the largest network.
static DELIVERY: BodyRule =
    BodyRule::new(&[DELIVERY_TYPE], FRAME_BYTES_MAX + ESCAPE_BYTES_MAX * PART_BYTES_MAX + (256 << 10));
static REMINDER: BodyRule = BodyRule::new(&[DELIVERY_TYPE], size_of::<Tag>());

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(send_message))
        .routes(routes!(letters::get_inbox))
        .routes(routes!(letters::get_missing))
        .routes(routes!(get_camt_053))
        .routes(routes!(get_camt_054))
        .route(DELIVERY_PATH, post(take_delivery))
        .route(REDELIVERY_PATH, post(take_redelivery))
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
    let (origin, message) = match MESSAGE.read(request).await {
        Ok(body) => adapter.iso.for_callers.decode(body).await,
        Err(problem) => (Origin::default(), Err(problem)),
    };
    let message = match message {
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
            caller.charge(all.iter().map(Instruction::own_bytes).sum());
            let twins = twins(&all, &adapter.iso.directory);
            all.into_iter()
                .zip(twins)
                .map(|(one, twin)| spawn(pay(adapter.clone(), caller.clone(), one, twin)))
                .collect()
        }
        Message::Enquiries(all) | Message::Answers(all) => all
            .into_iter()
            .map(|one| spawn(follow_up(adapter.clone(), caller.clone(), one, are_answers)))
            .collect(),
    };
    let transactions =
        Vec::from_iter(join_all(tasks).await.into_iter().map(|done| done.expect("a task has panicked")));
    let group = if is_payment { Status::of_group(&transactions) } else { Status::default() };
    let farewell = adapter.require_not_superseded().err().map(|_| Extension(Farewell));
    (XML, farewell, status::report(&origin, &group, &transactions)).into_response()
}

async fn pay(
    adapter: Arc<Adapter>,
    caller: Caller,
    instruction: Instruction,
    twin: Option<Twin>,
) -> Transaction {
    let taken = || Kind::Conflict.because("an earlier transaction of the message has the same UETR or TxId");
    let status = match twin {
        None => adapter.in_time(adapter.instruct(&caller, &instruction)).await,
        Some(Twin::Different) => adapter.in_time(adapter.refuse(&caller, &instruction, taken())).await,
        Some(Twin::Identical) => Err(taken()),
    };
    let status = status.unwrap_or_else(Status::of_unpaid);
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

async fn take_redelivery(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let redelivery =
        borsh::from_slice(&DELIVERY.read(request).await?).map_err(|error| Kind::Malformed.because(error))?;
    let received = spawn(async move { adapter.receive_again(redelivery).await });
    received.await.expect("a task has panicked").map(|()| StatusCode::NO_CONTENT)
}

async fn take_reminder(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let sender = request.extensions().get::<Arc<Visit>>().and_then(|visit| visit.holder());
    let sender = sender.ok_or_else(|| Kind::Unavailable.because("the adapter is busy"))?;
    let key =
        borsh::from_slice(&REMINDER.read(request).await?).map_err(|error| Kind::Malformed.because(error))?;
    adapter.in_time(adapter.deliver_again(sender, Tag(key))).await.map(|()| StatusCode::NO_CONTENT)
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
    let statement = adapter.statement(&caller, account, &since, until.as_deref()).await?;
    Ok((XML, camt::statement(&statement, &adapter.ids_of(&statement.rows).await?)))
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
    let rows = Vec::from_iter(page.entries.into_iter().map(|entry| entry.row));
    let message = camt::notification(account, unit, &rows, &adapter.ids_of(&rows).await?);
    Ok((XML, [("switchyard-cursor", page.cursor.to_string())], message))
}
