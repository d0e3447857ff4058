//! The routes that speak ISO 20022.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::future::join_all;
use switchyard_iso20022::acceptance::refuse_disputed;
use switchyard_iso20022::copy::{ESCAPE_BYTES_MAX, PART_BYTES_MAX};
use switchyard_iso20022::frame::FRAME_BYTES_MAX;
use switchyard_iso20022::mention::Mention;
use switchyard_iso20022::message::{Form, Instruction, MESSAGE_BYTES_MAX, Message, Origin};
use switchyard_iso20022::xml::Rules;
use switchyard_types::{AccountId, encode};
use tokio::spawn;
use utoipa_axum::routes;

use super::courier::{
    DELIVERY_PATH, DELIVERY_TYPE, KEY_CHECK_PATH, MIRROR_PATH, NOTICE_CHECK_PATH, NOTICE_PATH, RECALL_PATH,
    RECALLED_PATH, REDELIVERY_PATH, REMINDER_PATH, SUMMARY_PATH,
};
use super::keys::{IdsKeys, Twin, twins};
use super::notices::routes as notices;
use super::old_peers::{BICS_PATH, OWNERSHIP_PATH};
use super::recall::Copy;
use super::status::{self, Status, StatusOf, Transaction};
use super::{camt, inbox_routes, mirror};
use crate::caller::Caller;
use crate::http::{BodyRule, Error, Farewell, Holder, Path, Query, Routes, Shared, Visit};
use crate::json::{Following, Period};
use crate::paying::requests::OpenRequest;
use crate::paying::unpaid::Failure;
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;
use crate::tag::Tag;

const XML: [(&str, &str); 1] = [("content-type", "application/xml")];
static MESSAGE: BodyRule = BodyRule::new(&["application/xml", "text/xml"], MESSAGE_BYTES_MAX);
/// A frame, a payment, and a receipt with the certificate of the largest network.
static DELIVERY: BodyRule =
    BodyRule::new(&[DELIVERY_TYPE], FRAME_BYTES_MAX + ESCAPE_BYTES_MAX * PART_BYTES_MAX + (256 << 10));
static REMINDER: BodyRule = BodyRule::new(&[DELIVERY_TYPE], size_of::<Tag>());
static RECALL: BodyRule = BodyRule::new(&[DELIVERY_TYPE], 1 << 10);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(send_message))
        .routes(routes!(inbox_routes::get_inbox))
        .routes(routes!(inbox_routes::get_missing))
        .routes(routes!(notices::get_notices))
        .routes(routes!(get_camt_053))
        .routes(routes!(get_camt_054))
        .route(DELIVERY_PATH, post(take_delivery))
        .route(REDELIVERY_PATH, post(take_redelivery))
        .route(NOTICE_PATH, post(notices::take_notice))
        .route(NOTICE_CHECK_PATH, post(notices::check_notices))
        .route(KEY_CHECK_PATH, post(notices::check_key))
        .route(MIRROR_PATH, post(mirror::answer_standby))
        .route(REMINDER_PATH, post(take_reminder))
        .route(RECALL_PATH, post(take_recall))
        .route(RECALLED_PATH, post(take_recalled))
        .route(SUMMARY_PATH, post(take_summary))
        .route(BICS_PATH, post(tell_bics))
        .route(OWNERSHIP_PATH, post(confirm_ownership))
}

/// Send a pacs.008, a pacs.009, a pacs.004, a pacs.028, a camt.056, or your pacs.002 or camt.029 as a payee.
///
/// After `PDNG`, an error or a lost answer, send the same message again.
#[utoipa::path(post, path = "/v1/iso20022/messages", tag = "iso20022",
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002 with the status of each transaction, or for a camt an admi.007", body = String, content_type = "application/xml"),
        (status = 401, description = "The token is missing or wrong", body = Error),
        (status = "default", description = "A pacs.002 about the whole message", body = String, content_type = "application/xml"),
    ),
)]
async fn send_message(State(adapter): Shared, caller: Caller, request: Request) -> Response {
    let open = adapter.requests.open_unread(&caller);
    let body = match MESSAGE.read(request).await {
        Ok(body) => Bytes::from_owner(body),
        Err(problem) => return unread(&Origin::default(), problem),
    };
    let (origin, mut message) = match adapter.iso.for_callers.decode(body.clone(), Rules::Present).await {
        (origin, Ok(message)) => (origin, message),
        (origin, Err(problem)) => {
            drop(open);
            return refuse_message(&adapter, &caller, body, origin, problem).await;
        }
    };
    let parts = match &message {
        Message::Payments(all) => Vec::from_iter(all.iter().map(|one| open.part(one.ids.of_request()))),
        _ => Vec::new(),
    };
    drop((body, open));
    if let Message::Payments(all) = &mut message
        && let Err(problem) = adapter.in_time(adapter.spread_incompleteness(all)).await
    {
        return unread(&origin, problem);
    }
    if let Message::Answers(all) = &mut message {
        // Two answers that contradict each other may name one bank in two ways.
        if all.len() > 1
            && let Err(problem) = adapter.in_time(adapter.await_records()).await
        {
            return unread(&origin, problem);
        }
        let directory = adapter.iso.directory();
        refuse_disputed(all, |name| directory.bank(name).ok().map(|bank| &*bank.bic));
    }
    // Each has a task of its own, so that its message is delivered even if the caller hangs up.
    let (is_payment, are_answers) =
        (matches!(message, Message::Payments(_)), matches!(message, Message::Answers(_)));
    let tasks: Vec<_> = match message {
        Message::Payments(all) => {
            caller.charge(all.iter().map(Instruction::own_bytes).sum());
            let twins = twins(&all, &adapter.iso.directory());
            all.into_iter()
                .zip(parts.into_iter().zip(twins))
                .map(|(one, (open, twin))| spawn(pay(adapter.clone(), (caller.clone(), open), one, twin)))
                .collect()
        }
        Message::Notice(notice) => {
            let sent = spawn(async move { adapter.in_time(adapter.send_notice(&caller, &notice)).await });
            return match sent.await.expect("a task has panicked") {
                Ok(delivery) => (XML, notices::acknowledgement(&origin, delivery)).into_response(),
                Err(problem) => fail_whole(&origin, problem.kind, &Status::of_failed_notice(problem)),
            };
        }
        Message::Enquiries(all) | Message::Answers(all) => all
            .into_iter()
            .map(|one| spawn(follow_up(adapter.clone(), caller.clone(), one, are_answers)))
            .collect(),
    };
    let transactions =
        Vec::from_iter(join_all(tasks).await.into_iter().map(|done| done.expect("a task has panicked")));
    let group = if is_payment { Status::of_group(&transactions) } else { Status::default() };
    let farewell = adapter.require_active().err().map(|_| Extension(Farewell));
    (XML, farewell, status::report(&origin, &group, &transactions)).into_response()
}

fn unread(origin: &Origin, problem: Problem) -> Response {
    fail_whole(origin, problem.kind, &Status::of_unread(origin, problem))
}

fn fail_whole(origin: &Origin, kind: Kind, status: &Status) -> Response {
    let report = status::report(origin, status, &[]);
    (kind.status_code(), Extension(kind), kind.is_passive().then_some(Extension(Farewell)), XML, report)
        .into_response()
}

/// Rejects a message for its form, apart from any transactions that have been paid.
async fn refuse_message(
    adapter: &Adapter,
    caller: &Caller,
    body: Bytes,
    origin: Origin,
    fault: Problem,
) -> Response {
    let (origin, all) = match adapter.iso.for_refused.decode(body, Rules::Earlier).await {
        (origin, Ok(Message::Payments(all))) => (origin, all),
        _ => return unread(&origin, fault),
    };
    caller.charge(all.iter().map(Instruction::own_bytes).sum());
    let mut statuses =
        join_all(all.iter().map(|one| adapter.in_time(adapter.refuse(caller, one, fault.clone())))).await;
    if statuses.iter().all(|status| matches!(status, Err(Failure::Unpaid(_))))
        && let Some(Err(Failure::Unpaid(unpaid))) = statuses.pop()
    {
        let (kind, unpaid) = (fault.kind, Failure::Unpaid(unpaid.because(fault)));
        return fail_whole(&origin, kind, &Status::of_failed_payment(unpaid));
    }
    let transactions =
        Vec::from_iter(all.into_iter().zip(statuses).map(|(one, status)| reported(one, status)));
    (XML, status::report(&origin, &Status::of_group(&transactions), &transactions)).into_response()
}

async fn pay(
    adapter: Arc<Adapter>,
    (caller, open): (Caller, OpenRequest),
    instruction: Instruction,
    twin: Option<Twin>,
) -> Transaction {
    let taken = || Kind::Conflict.because("an earlier transaction of the message has the same UETR or TxId");
    let status = match twin {
        None => adapter.in_time(adapter.instruct((&caller, open), &instruction)).await,
        Some(twin) => {
            drop(open);
            match twin {
                Twin::Different => adapter.in_time(adapter.refuse(&caller, &instruction, taken())).await,
                Twin::Identical => Err(adapter.rule_out_duplicate(taken())),
            }
        }
    };
    let outcome = status.as_ref().map_or_else(|failure| failure.problem().kind.name(), Status::outcome);
    caller.visit().inspect(|visit| adapter.monitor.requests.count(visit, "transaction".into(), outcome));
    reported(instruction, status)
}

fn reported(instruction: Instruction, status: Result<Status, Failure>) -> Transaction {
    let status = status.unwrap_or_else(Status::of_failed_payment);
    let mut ids = instruction.summary.ids;
    if let Form::Return(id) = instruction.summary.form {
        ids.transaction = id;
    }
    Transaction { origin: Origin::default(), ids, status }
}

async fn follow_up(adapter: Arc<Adapter>, caller: Caller, mention: Mention, is_answer: bool) -> Transaction {
    let status = match is_answer {
        true => adapter
            .in_time(adapter.take_answer(&caller, &mention))
            .await
            .unwrap_or_else(Status::of_failed_answer),
        false => adapter
            .in_time(adapter.enquire(&caller, &mention))
            .await
            .unwrap_or_else(Status::of_failed_enquiry),
    };
    Transaction { origin: mention.origin, ids: mention.ids, status }
}

pub(super) async fn from_peer<T: BorshDeserialize>(rule: &'static BodyRule, request: Request) -> Result<T> {
    borsh::from_slice(&rule.read(request).await?).map_err(|error| Kind::Malformed.because(error))
}

fn sender_of(request: &Request) -> Result<Holder> {
    let sender = request.extensions().get::<Arc<Visit>>().and_then(|visit| visit.holder());
    sender.ok_or_else(|| Kind::Unavailable.because("the adapter is busy"))
}

async fn take_delivery(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let delivery = from_peer(&DELIVERY, request).await?;
    // The task keeps its claim until the inbox message is stored, even if the sender hangs up.
    let received = spawn(async move { adapter.receive(delivery).await });
    received.await.expect("a task has panicked").map(|()| StatusCode::NO_CONTENT)
}

async fn take_redelivery(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let redelivery = from_peer(&DELIVERY, request).await?;
    let received = spawn(async move { adapter.receive_again(redelivery).await });
    received.await.expect("a task has panicked").map(|()| StatusCode::NO_CONTENT)
}

async fn take_reminder(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let sender = sender_of(&request)?;
    let key = from_peer(&REMINDER, request).await?;
    adapter.in_time(adapter.deliver_again(sender, Tag(key))).await.map(|()| StatusCode::NO_CONTENT)
}

async fn take_recall(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let (sender, recall) = (sender_of(&request)?, from_peer(&RECALL, request).await?);
    adapter.in_time(adapter.answer_recall(sender, recall)).await.map(|()| StatusCode::NO_CONTENT)
}

async fn take_recalled(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let (ticket, text) = from_peer(&DELIVERY, request).await?;
    adapter.iso.recalls.take(ticket, Copy::Text(text)).map(|()| StatusCode::NO_CONTENT)
}

async fn take_summary(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let (ticket, summary) = from_peer(&DELIVERY, request).await?;
    adapter.iso.recalls.take(ticket, Copy::Summary(summary)).map(|()| StatusCode::NO_CONTENT)
}

async fn tell_bics(State(adapter): Shared, request: Request) -> Result<Vec<u8>> {
    Ok(encode(&adapter.iso.directory().tell_bics(from_peer(&RECALL, request).await?)))
}

async fn confirm_ownership(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    adapter.iso.directory().confirm(from_peer(&RECALL, request).await?).map(|()| StatusCode::NO_CONTENT)
}

/// Read an account's statement as a camt.053.
#[utoipa::path(get, path = "/v1/iso20022/accounts/{account}/statement", tag = "iso20022",
    params(("account" = u32, Path, description = "One of your accounts"), Period),
    responses(
        (status = 200, description = "The statement", body = String, content_type = "application/xml",
            headers(("switchyard-next" = String, description = "If `limit` has ended it early, the query for the next part"))),
        (status = "default", description = "No result", body = Error),
    ),
)]
async fn get_camt_053(
    State(adapter): Shared,
    caller: Caller,
    Path(account): Path<AccountId>,
    Query(period): Query<Period>,
) -> Result<impl IntoResponse> {
    let statement = period.statement(&adapter, &caller, account).await?;
    let ids = adapter.ids_of(&statement.rows, &statement.placings).await?;
    let next = period.rest(&statement).map(|query| [("switchyard-next", query)]);
    Ok((XML, next, camt::statement(&statement, &ids, period.sequence)))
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
    let mut rows = Vec::from_iter(page.entries.into_iter().map(|entry| entry.row));
    let placings = adapter.placings_in_feed(account, &mut rows).await?;
    let message = camt::notification(account, unit, &rows, &adapter.ids_of(&rows, &placings).await?);
    Ok((XML, [("switchyard-cursor", page.cursor.to_string())], message))
}
