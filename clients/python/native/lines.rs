//! Converts the lines and orders of `switchyard/lines.py`.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use switchyard_types::{
    Action, Approved, CurrencyId, CurrencyMotion, Deal, Digest, Generation, Line, LineDetail, LineRef,
    MemberOrder, Operation, Party, PublicKey, Signature, Transfer, ValidatorId, encode,
};

use crate::Object;
use crate::arguments::*;
use crate::errors::detached;
use crate::network::PyKey;
use crate::values::{self, class};

/// Takes a line, several lines, an order, or an order's encoding.
pub fn action(value: &Object) -> PyResult<Action> {
    let py = value.py();
    if value.is_instance(class!(py, Line))? {
        Ok(Action::of_lines(vec![line(value)?]))
    } else if value.is_instance(class!(py, Order))? {
        order(value)
    } else if let Ok(encoded) = value.cast::<PyBytes>() {
        borsh::from_slice(encoded.as_bytes()).map_err(|_| unfit(value, "the encoding of an order"))
    } else {
        each(value, line).map(Action::of_lines)
    }
}

pub fn line(value: &Object) -> PyResult<Line> {
    let detail = LineDetail {
        operation: operation(value)?,
        linked: flag(field!(value.linked))?,
        tag: optional(field!(value.tag), uuid)?,
        digest: optional(field!(value.digest), array)?.map(Digest),
        is_return: flag(field!(value.is_return))?,
    };
    let transfer = Transfer {
        from: account(field!(value.payer))?,
        to: account(field!(value.payee))?,
        amount: amount(field!(value.amount))?,
        reference: text(field!(value.reference))?,
    };
    Ok(Line { transfer, detail })
}

fn operation(line: &Object) -> PyResult<Operation> {
    let (py, hold) = (line.py(), || array(field!(line.hold)).map(Digest));
    Ok(if line.is_instance(class!(py, Transfer))? {
        Operation::Pay
    } else if line.is_instance(class!(py, Hold))? {
        Operation::Hold { until: time(field!(line.until_us))? }
    } else if line.is_instance(class!(py, Accept))? {
        Operation::Accept { hold: hold()?, held: amount(field!(line.held))? }
    } else if line.is_instance(class!(py, Reject))? {
        Operation::Reject { hold: hold()?, reason: reason(field!(line.reason))? }
    } else if line.is_instance(class!(py, Release))? {
        Operation::Release { hold: hold()? }
    } else if line.is_instance(class!(py, Join))? {
        Operation::Join(deal(field!(line.deal))?)
    } else if line.is_instance(class!(py, Cancel))? {
        Operation::Cancel(deal(field!(line.deal))?)
    } else if line.is_instance(class!(py, Issue))? {
        Operation::Issue
    } else if line.is_instance(class!(py, Redeem))? {
        Operation::Redeem
    } else {
        return Err(unfit(line, "a Transfer or another kind of line"));
    })
}

pub fn party(pair: &Object) -> PyResult<Party> {
    let net = whole(&pair.get_item(1)?, "a net amount in whole minor units")?;
    Ok(Party { account: account(&pair.get_item(0)?)?, net })
}

pub fn deal(value: &Object) -> PyResult<Box<Deal>> {
    let (nonce, until) = (uuid(field!(value.nonce))?, time(field!(value.until_us))?);
    Ok(Box::new(Deal { nonce, until, parties: each(field!(value.parties), party)? }))
}

#[pyfunction]
pub fn deal_id(deal: &Object) -> PyResult<[u8; 32]> {
    Ok(self::deal(deal)?.id().0)
}

fn currency_motion(value: &Object) -> PyResult<CurrencyMotion> {
    Ok(CurrencyMotion {
        number: whole(field!(value.number), "the number of a motion")?,
        currency: CurrencyId(whole(field!(value.currency), "the number of a currency")?),
        code: text(field!(value.code))?,
        exponent: whole(field!(value.exponent), "a number of decimal places")?,
        issuer: member(field!(value.issuer))?,
        key: PublicKey(array(field!(value.key))?),
    })
}

#[pyfunction]
pub fn approve_currency(motion: &Object, operator: &PyKey) -> PyResult<[u8; 64]> {
    let generation = Generation(Digest(array(field!(motion.generation))?));
    let (py, motion) = (motion.py(), currency_motion(motion)?);
    Ok(detached(py, || operator.key.approve(&motion, generation))?.0)
}

fn approvals(value: &Object) -> PyResult<Vec<(ValidatorId, Signature)>> {
    let pairs = value.call_method0("items").map_err(|_| unfit(value, "a mapping of members to approvals"))?;
    let mut approvals =
        each(&pairs, |pair| Ok((member(&pair.get_item(0)?)?, Signature(array(&pair.get_item(1)?)?))))?;
    approvals.sort_by_key(|(member, _)| *member);
    Ok(approvals)
}

fn order(value: &Object) -> PyResult<Action> {
    let (py, key) = (value.py(), || array(field!(value.key)).map(PublicKey));
    let account = || account(field!(value.account));
    let order = if value.is_instance(class!(py, OpenAccounts))? {
        let currency = CurrencyId(whole(field!(value.currency), "the number of a currency")?);
        MemberOrder::OpenAccounts { key: key()?, currency, count: whole(field!(value.count), "a count")? }
    } else if value.is_instance(class!(py, FreezeAccount))? {
        MemberOrder::FreezeAccount { account: account()?, frozen: flag(field!(value.frozen))? }
    } else if value.is_instance(class!(py, RekeyAccount))? {
        MemberOrder::RekeyAccount { account: account()?, key: key()? }
    } else if value.is_instance(class!(py, SetCurrency))? {
        let (motion, approvals) =
            (currency_motion(field!(value.motion))?, approvals(field!(value.approvals))?);
        MemberOrder::SetCurrency(Box::new(Approved { motion, approvals }))
    } else {
        return Err(unfit(value, "a kind of order"));
    };
    Ok(Action::Member { member: member(field!(value.member))?, order })
}

/// A tuple of lines, or the encoding of an order.
pub fn action_object<'py>(py: Python<'py>, action: &Action) -> PyResult<Object<'py>> {
    match action {
        Action::Transfers(_) | Action::Lines(_) => {
            values::tuple(py, action.lines().map(|line| line_object(py, line)))
        }
        order => Ok(PyBytes::new(py, &encode(order)).into_any()),
    }
}

pub fn line_object<'py>(py: Python<'py>, line: LineRef) -> PyResult<Object<'py>> {
    let Transfer { from, to, amount, reference } = line.transfer;
    let transfer = (from.0, to.0, amount, reference);
    if line.is_plain() {
        return class!(py, Transfer).call1(transfer);
    }
    let (LineDetail { operation, linked, tag, digest, is_return }, rest) = (line.detail, PyDict::new(py));
    rest.set_item("linked", linked)?;
    rest.set_item("tag", tag.map(|tag| values::uuid(py, tag)).transpose()?)?;
    rest.set_item("digest", digest.map(|digest| digest.0))?;
    rest.set_item("is_return", is_return)?;
    macro_rules! line {
        ($class:ident $(, $name:ident = $value:expr)*) => {{
            $(rest.set_item(stringify!($name), $value)?;)*
            class!(py, $class).call(transfer, Some(&rest))
        }};
    }
    match operation {
        Operation::Pay => line!(Transfer),
        Operation::Hold { until } => line!(Hold, until_us = until.0),
        Operation::Accept { hold, held } => line!(Accept, hold = hold.0, held = held),
        Operation::Reject { hold, reason } => {
            line!(Reject, hold = hold.0, reason = String::from_utf8_lossy(reason))
        }
        Operation::Release { hold } => line!(Release, hold = hold.0),
        Operation::Join(deal) => line!(Join, deal = deal_object(py, deal)?),
        Operation::Cancel(deal) => line!(Cancel, deal = deal_object(py, deal)?),
        Operation::Issue => line!(Issue),
        Operation::Redeem => line!(Redeem),
    }
}

pub fn deal_object<'py>(py: Python<'py>, deal: &Deal) -> PyResult<Object<'py>> {
    let parties: Vec<_> = deal.parties.iter().map(|party| (party.account.0, party.net)).collect();
    class!(py, Deal).call1((parties, deal.until.0, values::uuid(py, deal.nonce)?))
}
