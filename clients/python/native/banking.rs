//! What the calls on holds, deals, currencies and institutions return.

use pyo3::prelude::*;
use pyo3::types::PyTuple;
use switchyard_client::{Answered, DealStatus, Hold};
use switchyard_types::{Currency, DealState, HoldState, Institution, InstitutionId, Registry};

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

pub fn institutions(registry: std::sync::Arc<Registry>) -> Answer {
    answer(move |py| {
        let record = |(id, its): (InstitutionId, &Institution)| {
            let (bics, ids) =
                (PyTuple::new(py, &its.names.bics)?, PyTuple::new(py, &its.names.clearing_ids)?);
            let accounts =
                PyTuple::new(py, Vec::from_iter(its.settlement_accounts().map(|its| its.account.0)))?;
            let Institution { member, sponsor, adapter, is_signed_off, .. } = its;
            class!(py, Institution).call1((
                id.0,
                bics,
                ids,
                member.0,
                sponsor.0,
                accounts,
                adapter,
                its.is_open(),
                is_signed_off,
            ))
        };
        values::tuple(py, registry.institutions().map(record))
    })
}
