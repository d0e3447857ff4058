use axum::extract::{Request, State};
use axum::http::StatusCode;
use serde::Serialize;
use switchyard_client::now;
use switchyard_iso20022::message::Origin;
use switchyard_iso20022::notice::NOTICE_BYTES_MAX;
use switchyard_iso20022::xml::Writer;
use switchyard_types::{AccountId, Digest, PublicKey, Timestamp};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::Delivery;
use super::delivery::CHECKED_NOTICES_MAX;
use super::signing::{Evidence, Signing};
use super::store::{self, Cursor, Kept, Row};
use crate::caller::Caller;
use crate::http::{BodyRule, Error, Json, Query, Shared};
use crate::iso::courier::DELIVERY_TYPE;
use crate::iso::routes::from_peer;
use crate::json::Following;
use crate::problem::{Kind, Result, require};
use crate::time;

static NOTICE: BodyRule = BodyRule::new(&[DELIVERY_TYPE], NOTICE_BYTES_MAX + (1 << 10));
static CHECK: BodyRule = BodyRule::new(&[DELIVERY_TYPE], size_of::<(AccountId, PublicKey)>());
static NOTICE_CHECK: BodyRule = BodyRule::new(
    &[DELIVERY_TYPE],
    size_of::<u32>() + CHECKED_NOTICES_MAX * size_of::<(Digest, Timestamp)>(),
);

/// A message from another bank about a settled payment between you.
#[derive(Serialize, ToSchema)]
struct Notice {
    /// A message that comes again has the same one, at any of your adapters.
    id: String,
    /// The payment's UETR.
    tag: String,
    /// When one of your adapters first took it.
    time: String,
    /// A camt.056 or a camt.029, as its sender has written it.
    message: String,
    signed_by: SignedBy,
}

/// It shows anybody who has sent the message.
#[derive(Serialize, ToSchema)]
struct SignedBy {
    /// The sending bank's.
    account: u32,
    key: String,
    /// The account had the key at this block. It is left out if you may not read that account.
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<u64>,
    /// In Ed25519.
    signature: String,
}

impl From<Evidence> for SignedBy {
    fn from(Evidence { signing: Signing { account, key, signature }, height }: Evidence) -> Self {
        let (height, signature) = (height.map(|height| height.0), hex::encode(signature.0));
        Self { account: account.0, key: key.to_string(), height, signature }
    }
}

#[derive(Serialize, ToSchema)]
pub struct NoticePage {
    notices: Vec<Notice>,
    /// Give it as `after` to get the next page. An adapter that does not know it begins again with its oldest message.
    cursor: String,
}

/// Fetch other banks' requests to cancel a payment, and their answers to yours.
#[utoipa::path(get, path = "/v1/iso20022/notices", tag = "iso20022", params(Following), responses(
    (status = 200, description = "The next messages, which are none only if no more have come", body = NoticePage),
    (status = "default", description = "No result", body = Error),
))]
pub async fn get_notices(
    State(adapter): Shared,
    caller: Caller,
    Query(query): Query<Following>,
) -> Result<Json<NoticePage>> {
    let (store, deadline) = (&adapter.iso.notices.store, Instant::now() + query.wait());
    let read = |text: &str| {
        text.split_once('-').and_then(|(number, stamp)| {
            Some(Cursor { number: number.parse().ok()?, stamp: stamp.parse().ok()? })
        })
    };
    let cursor = match query.after.as_deref() {
        Some("now") => Some(store.end()?),
        after => after.map_or(Some(Cursor::default()), read),
    };
    let mut cursor =
        cursor.ok_or_else(|| Kind::Malformed.because("`after` is not a cursor of these messages"))?;
    let (mut commits, mut notices) = (store.commits(), Vec::new());
    while notices.is_empty() {
        commits.mark_unchanged();
        let page = store.page(Some(store::State::Received), cursor)?;
        if page.is_empty() {
            adapter.require_active()?;
            if timeout_at(deadline, commits.changed()).await.is_err() {
                break;
            }
        }
        for Row { place, time, kept: Kept { digest, account, tag, message, evidence }, .. } in page {
            cursor = place;
            notices.extend(evidence.filter(|_| caller.lists(account)).map(|evidence| Notice {
                id: digest.to_string(),
                tag: tag.to_string(),
                time: time::show(time),
                message,
                signed_by: evidence.into(),
            }));
        }
        tokio::task::yield_now().await;
    }
    Ok(Json(NoticePage { notices, cursor: format!("{}-{}", cursor.number, cursor.stamp) }))
}

pub async fn take_notice(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let (signing, text) = borsh::from_slice(&NOTICE.read(request).await?)
        .map_err(|_| Kind::Forbidden.because("the message is not signed"))?;
    // The task keeps its claim until the notice is stored, even if the sender hangs up.
    let received = tokio::spawn(async move { adapter.in_time(adapter.receive_notice(signing, text)).await });
    received.await.expect("a task has panicked").map(|()| StatusCode::NO_CONTENT)
}

pub async fn check_notices(State(adapter): Shared, request: Request) -> Result<Vec<u8>> {
    adapter.lacking_notices(from_peer(&NOTICE_CHECK, request).await?)
}

/// For a receiver that may not read the account.
pub async fn check_key(State(adapter): Shared, request: Request) -> Result<StatusCode> {
    let (account, key): (AccountId, PublicKey) = from_peer(&CHECK, request).await?;
    let is_its = adapter.keys.find(&key).is_some()
        && adapter.in_time(adapter.present_key(account)).await?.public == key;
    require!(is_its, NotFound, "the account has another key");
    Ok(StatusCode::NO_CONTENT)
}

/// An admi.007, since a pacs.002 would pass for the status of the payment.
pub fn acknowledgement(origin: &Origin, delivery: Delivery) -> String {
    let (code, words) = match delivery {
        Delivery::Taken => ("COMP", "The other bank's adapter has the message."),
        Delivery::Refused => (
            "PDNG",
            "The message is stored. It was refused, as your adapter's log shows, and is tried again.",
        ),
        Delivery::Unanswered => {
            ("PDNG", "The message is stored, and is delivered once the other bank's adapter answers.")
        }
    };
    Writer::document("admi.007.001.01", "RctAck", |out| {
        out.nest("MsgId", |out| {
            out.leaf("MsgId", &hex::encode(rand::random::<[u8; 16]>()));
            out.leaf("CreDtTm", &time::show(now()));
        });
        out.nest("Rpt", |out| {
            out.nest("RltdRef", |out| {
                out.leaf("Ref", &origin.id);
                out.leaf("MsgNm", &origin.name);
            });
            out.nest("ReqHdlg", |out| {
                out.leaf("StsCd", code);
                out.leaf("Desc", words);
            });
        });
    })
}
