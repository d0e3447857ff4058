//! Makes the dataclasses of `switchyard/values.py`.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyTuple};
use switchyard_client::{Bookmark, LineResult, PaymentStatus};
use switchyard_types::{Account, HoldId, Outcome};

use crate::Object;

/// A class of the Python package, which is looked up once.
macro_rules! class {
    ($py:expr, $name:ident) => {{
        static CLASS: pyo3::sync::PyOnceLock<Py<PyAny>> = pyo3::sync::PyOnceLock::new();
        CLASS.import($py, "switchyard", stringify!($name))?
    }};
}
pub(crate) use class;

pub fn uuid_class(py: Python<'_>) -> PyResult<&Object<'_>> {
    static CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    CLASS.import(py, "uuid", "UUID")
}

pub fn uuid(py: Python, bytes: [u8; 16]) -> PyResult<Object> {
    uuid_class(py)?.call1((py.None(), bytes))
}

pub fn bookmark<'py>(py: Python<'py>, bookmark: &Bookmark) -> Bound<'py, PyBytes> {
    PyBytes::new(py, &hex::decode(bookmark.to_string()).expect("a bookmark is written in hexadecimal"))
}

pub fn tuple<'py>(
    py: Python<'py>,
    items: impl IntoIterator<Item = PyResult<Object<'py>>>,
) -> PyResult<Object<'py>> {
    PyTuple::new(py, items.into_iter().collect::<PyResult<Vec<_>>>()?).map(Bound::into_any)
}

/// Commands call an opening `settled`, and Python calls it `opened`.
pub fn outcome_name(outcome: Outcome) -> &'static str {
    if matches!(outcome, Outcome::Opened(_)) { "opened" } else { outcome.name() }
}

pub fn outcomes<'py>(py: Python<'py>, outcomes: &[Outcome]) -> PyResult<Bound<'py, PyTuple>> {
    PyTuple::new(py, outcomes.iter().copied().map(outcome_name))
}

pub fn account(py: Python, account: Account) -> PyResult<Object> {
    let Account { member, key, balance, frozen, currency, held, fence, institution } = account;
    class!(py, Account).call1((
        member.0,
        key.0,
        balance,
        frozen,
        currency.0,
        held,
        fence,
        institution.map(|its| its.0),
    ))
}

pub fn payment_status<'py>(py: Python<'py>, status: &PaymentStatus) -> PyResult<Object<'py>> {
    let (place, lines) = match status {
        PaymentStatus::Final { height, index, outcomes } => (Some((height.0, *index)), &outcomes[..]),
        PaymentStatus::Pending | PaymentStatus::Expired => (None, &[][..]),
    };
    let ((height, index), is_success) =
        (place.unzip(), place.is_some() && Outcome::overall(lines).is_success());
    class!(py, PaymentStatus).call1((status.name(), is_success, outcomes(py, lines)?, height, index))
}

/// `hold` is the id of the hold that the line has placed.
pub fn line_result(py: Python, result: LineResult, hold: Option<HoldId>) -> PyResult<Object> {
    let LineResult { outcome, height, time, index, id, repeat, .. } = result;
    let opened = if let Outcome::Opened(account) = outcome { Some(account.0) } else { None };
    let (id, hold) = (uuid(py, id.0)?, hold.map(|hold| hold.0));
    let fields =
        (outcome_name(outcome), outcome.is_success(), repeat, height.0, index, time.0, id, hold, opened);
    class!(py, LineResult).call1(fields)
}
