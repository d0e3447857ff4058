use std::time::Duration;

use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use switchyard_types::limits::{HOLD_LIFE_MAX, REFERENCE_BYTES_MAX};
use switchyard_types::{AccountId, CurrencyId, Line, Operation, Transfer};
use utoipa::{IntoParams, ToSchema};

use crate::books::payment as books;
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Query, Shared};
use crate::money::Unit;
use crate::paying::payments::Paid;
use crate::paying::unpaid::{Failure, Fate, Rejection};
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentOrder {
    /// One of your accounts.
    from: u32,
    to: u32,
    /// A decimal, with no more places than the currency has.
    #[schema(example = "10.50")]
    amount: String,
    /// It must be the currency of both accounts.
    #[schema(example = "EUR")]
    currency: String,
    /// Up to 35 bytes, which every member can read.
    reference: Option<String>,
    /// Only hold the amount, and give the payee so many seconds to accept it.
    hold_seconds: Option<u32>,
    /// The tag of a payment from `to` to `from`, of which this one returns all or a part.
    returns: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Held,
    Rejected,
}

/// What has become of a payment or a hold. Only `held` can still change.
#[derive(Serialize, ToSchema)]
pub struct Verdict {
    status: Status,
    /// What the payee got, which is less than `amount` if it has accepted only a part of a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    settled_amount: Option<String>,
    /// Why it was rejected, such as `insufficient_funds`, `rejected_by_payee` or `expired`.
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<&'static str>,
    /// ISO 20022's code for the cause, or the one that the payee gave.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

impl Verdict {
    pub fn of(fate: Fate, unit: Unit) -> Self {
        let held = Self { status: Status::Held, settled_amount: None, cause: None, reason: None };
        match fate {
            Fate::Held => held,
            Fate::Settled { amount } => {
                Self { status: Status::Settled, settled_amount: Some(unit.show(amount)), ..held }
            }
            Fate::Rejected(unpaid) => {
                let Rejection { cause, reason } = unpaid.into_reason();
                Self {
                    status: Status::Rejected,
                    cause: Some(cause),
                    reason: Some(reason.escape_ascii().to_string()),
                    ..held
                }
            }
        }
    }

    /// For a request that has asked for money to move.
    pub fn status_code(&self) -> StatusCode {
        if self.status == Status::Rejected { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::OK }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Payment {
    #[serde(flatten)]
    verdict: Verdict,
    /// An earlier request made the payment, and this one has moved nothing.
    repeat: bool,
    from: u32,
    to: u32,
    amount: String,
    currency: String,
    reference: String,
    /// The UUID by which both parties can look it up. A return has that of its original.
    tag: String,
    /// The id of its hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<String>,
    /// The deadline of its hold. Go by `status`, and never by your clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    /// The block of the line that has decided the status.
    height: u64,
    /// That line's place in its block.
    index: u32,
    /// That block's time.
    time: String,
}

impl Payment {
    fn of(payment: &books::Payment, fate: Fate, unit: Unit, repeat: bool) -> Self {
        let (Line { transfer, detail }, last, hold) =
            (&payment.first.line, payment.last(), payment.first.placed_hold());
        Self {
            verdict: Verdict::of(fate, unit),
            repeat,
            from: transfer.from.0,
            to: transfer.to.0,
            amount: unit.show(transfer.amount),
            currency: unit.code().into(),
            reference: transfer.reference.clone(),
            tag: Tag(detail.tag.unwrap_or_default()).to_string(),
            hold: hold.map(|(id, _)| id.to_string()),
            expires_at: hold.map(|(_, until)| time::show(until)),
            height: last.height.0,
            index: last.index,
            time: time::show(last.time),
        }
    }
}

/// Pay, hold or return an amount, exactly once.
///
/// After any error or a lost answer, send the same request again. A key is used only once, so give each payment its own.
#[utoipa::path(put, path = "/v1/payments/{key}", tag = "payments", request_body = PaymentOrder,
    params(("key" = String, Path, description = "Your own name for the payment, of up to 200 bytes. A UUID is also its tag")),
    responses(
        (status = 200, description = "It is settled or held", body = Payment),
        (status = 422, description = "It is rejected, for good", body = Payment),
        (status = "default", description = "The request is refused, or from 500 on its result is unknown", body = Error),
    ),
)]
pub async fn pay(
    State(adapter): Shared,
    caller: Caller,
    Path(key): Path<String>,
    request: Request,
) -> Result<(StatusCode, Json<Payment>), Failure> {
    let key = Tag::of_key(&key)?;
    let open = adapter.requests.open(key);
    let Json(order) = Json::<PaymentOrder>::from_request(request, &()).await?;
    let (from, to, reference) =
        (AccountId(order.from), AccountId(order.to), order.reference.unwrap_or_default());
    require!(!reference.contains(char::is_control), Malformed, "a reference has no control characters");
    let is_short = reference.len() <= REFERENCE_BYTES_MAX;
    require!(is_short, Malformed, "a reference has at most {REFERENCE_BYTES_MAX} bytes");
    let hold_life = order.hold_seconds.map(|seconds| Duration::from_secs(seconds.into()));
    let operation = match hold_life {
        Some(life) => {
            require!(order.returns.is_none(), Malformed, "a return cannot be a hold");
            require!(
                !life.is_zero() && life <= HOLD_LIFE_MAX,
                Malformed,
                "a hold lasts from a second to 31 days"
            );
            Operation::Hold { until: adapter.clock.now() + life }
        }
        None => Operation::Pay,
    };
    let detail = key.stamp(order.returns.as_deref().map(Tag::of_key).transpose()?, None, operation);
    let pay = async {
        let unit = match adapter.unit_named(&caller, from, &order.currency).await {
            // It may repeat a request from before the money got its name. `pay` refuses it otherwise.
            Err(problem)
                if problem.kind == Kind::WrongCurrency
                    && order.currency == Unit::NAMELESS.code()
                    && adapter.own(&caller, from).await?.currency == CurrencyId(0) =>
            {
                Unit::NAMELESS
            }
            unit => unit?,
        };
        let line =
            Line { transfer: Transfer { from, to, amount: unit.parse(&order.amount)?, reference }, detail };
        let Paid { payment, is_repeat, .. } = adapter.pay((&caller, open), &line, unit, hold_life).await?;
        Ok::<_, Failure>(Payment::of(&payment, adapter.fate(&payment).await?, unit, is_repeat))
    };
    let payment = adapter.in_time(pay).await?;
    Ok((payment.verdict.status_code(), Json(payment)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Payer {
    /// The account from which you paid. Without it, the adapter can find a payment, but cannot rule one out.
    from: Option<u32>,
}

/// Look a payment up by its key.
#[utoipa::path(get, path = "/v1/payments/{key}", tag = "payments",
    params(("key" = String, Path, description = "The key under which you paid"), Payer),
    responses(
        (status = 200, description = "The payment, whatever its status is", body = Payment),
        (status = 404, description = "There is none, and none is on its way from that account", body = Error),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_payment(
    State(adapter): Shared,
    caller: Caller,
    Path(key): Path<String>,
    Query(Payer { from }): Query<Payer>,
) -> Result<Json<Payment>, Failure> {
    let key = Tag::of_key(&key)?;
    let show = async {
        let payment = match from.map(AccountId) {
            Some(from) => {
                adapter.own(&caller, from).await?;
                adapter.payment(&caller, key, from).await?
            }
            None => payment_of_any_payer(&adapter, &caller, key).await?,
        };
        let unit = adapter.unit(adapter.own(&caller, payment.payer()).await?.currency).await?;
        Ok(Json(Payment::of(&payment, adapter.fate(&payment).await?, unit, true)))
    };
    adapter.in_time(show).await
}

async fn payment_of_any_payer(adapter: &Adapter, caller: &Caller, key: Tag) -> Result<books::Payment> {
    let advice = "no payment has this key yet. To learn whether one is on its way, add ?from=ACCOUNT";
    match adapter.find_sent(key, KeyLife::ForGood, |payer| caller.lists(payer), |_| true).await?.only()? {
        Some(payment) => Ok(payment),
        None => adapter.require_five_days().await.and(Err(Kind::Incomplete.because(advice))),
    }
}
