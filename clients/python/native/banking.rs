//! What the calls on holds, deals and currencies return.

use pyo3::prelude::*;
use pyo3::types::PyTuple;
use switchyard_client::{Answered, DealStatus, Hold};
use switchyard_types::*;

use crate::call::{Answer, answer};
use crate::session::Session;
use crate::values::{self, class};

pub fn answered(session: &Session, Answered { outcome, repeat, line, .. }: Answered) -> Answer {
    let confirmation = line.map(|line| session.confirmation(line.receipt, repeat));
    answer(move |py| class!(py, Answered).call1((outcome.name(), outcome.is_success(), repeat, confirmation)))
}

pub fn hold(Hold { id, payer, payee, amount, until, state, placed, ended }: Hold) -> Answer {
    let (state, accepted, reason) = match state {
        HoldState::Open => ("open", 0, None),
        HoldState::Accepted { amount } => ("accepted", amount, None),
        HoldState::Rejected { reason } => {
            ("rejected", 0, Some(String::from_utf8_lossy(&reason).into_owned()))
        }
        HoldState::Expired => ("expired", 0, None),
    };
    let ended = ended.map(|height| height.0);
    let fields = (id.0, payer.0, payee.0, amount, until.0, state, accepted, reason, placed.0, ended);
    answer(move |py| class!(py, HoldStatus).call1(fields))
}

pub fn deal(DealStatus { state, joined, ended }: DealStatus) -> Answer {
    let state = match state {
        DealState::Open => "open",
        DealState::Settled => "settled",
        DealState::Cancelled => "cancelled",
        DealState::Expired => "expired",
    };
    answer(move |py| {
        let joined = PyTuple::new(py, joined.iter().map(|(account, _)| account.0))?;
        class!(py, DealStatus).call1((state, joined, ended.map(|height| height.0)))
    })
}

pub fn currencies(all: Vec<Currency>) -> Answer {
    answer(|py| {
        let currency = |Currency { code, exponent, issuer, supply, paused }| {
            class!(py, Currency).call1((code, exponent, issuer.map(|issuer| issuer.0), supply, paused))
        };
        values::tuple(py, all.into_iter().map(currency))
    })
}
