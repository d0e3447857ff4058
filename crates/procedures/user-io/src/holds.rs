//! A hold, in words and as JSON.

use serde_json::{Value, json};
use switchyard_client::Hold;
use switchyard_types::HoldState;

use crate::values::{show_reason, show_time, with_texts};

pub fn state_name(state: HoldState) -> &'static str {
    match state {
        HoldState::Open => "open",
        HoldState::Accepted { .. } => "accepted",
        HoldState::Rejected { .. } => "rejected",
        HoldState::Expired => "expired",
    }
}

pub fn describe(&Hold { id, payer, payee, amount, until, state, placed, ended }: &Hold) -> (String, Value) {
    let (name, until) = (state_name(state), show_time(until));
    let (end, accepted, reason) = match state {
        HoldState::Open => (format!("can be accepted until {until}"), None, None),
        HoldState::Accepted { amount } => (format!("has paid {amount}"), Some(amount), None),
        HoldState::Rejected { reason } => (
            format!("has paid nothing, for reason {}", show_reason(&reason)),
            None,
            Some(show_reason(&reason)),
        ),
        HoldState::Expired => ("has paid nothing".into(), None, None),
    };
    let json = json!({
        "hold": id, "state": name, "from": payer, "to": payee, "amount": amount, "until": until,
        "accepted": accepted, "reason": reason, "placed_height": placed, "ended_height": ended,
    });
    let text = format!("{name}: hold {id} of {amount} from account {payer} to account {payee} {end}");
    (text, with_texts(json, &["amount", "accepted"]))
}
