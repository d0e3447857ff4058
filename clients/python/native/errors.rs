//! Turns the Rust client's errors into the exceptions of `switchyard/errors.py`.

use pyo3::exceptions::PyFileNotFoundError;
use pyo3::prelude::*;
use switchyard_client::{Cause, Error, FileError};
use switchyard_types::{Height, Outcome};

use crate::Object;
use crate::arguments::invalid;
use crate::call::{Answer, answer};
use crate::values::{self, class};

pub fn file_error(error: FileError) -> PyErr {
    match error.path.try_exists() {
        Ok(false) => PyFileNotFoundError::new_err(error.to_string()),
        _ => invalid(error),
    }
}

/// Lets Python's other threads run while `work` waits for a device.
pub fn detached<T: Send>(py: Python, work: impl FnOnce() -> Result<T, Error> + Send) -> PyResult<T> {
    py.detach(work).or_else(|error| Err(PyErr::from_value(exception(py, error)?)))
}

pub fn failure(error: Error) -> Answer {
    answer(move |py| Err(PyErr::from_value(exception(py, error)?)))
}

pub fn already_final(height: Height, outcomes: Option<Vec<Outcome>>) -> Answer {
    answer(move |py| {
        let outcomes = outcomes.map(|outcomes| values::outcomes(py, &outcomes)).transpose()?;
        Err(PyErr::from_value(class!(py, AlreadyFinal).call1((height.0, outcomes))?))
    })
}

pub fn exception(py: Python, error: Error) -> PyResult<Object> {
    let message = error.to_string();
    let refused = |cause: &str, detail: &str| class!(py, Refused).call1((cause, detail));
    let unanswered = |cause: Option<Cause>| class!(py, Unanswered).call1((&message, cause.map(Cause::name)));
    match &error {
        Error::File(_)
        | Error::Invalid(_)
        | Error::NoSuchValidator { .. }
        | Error::Address { .. }
        | Error::NotTestNetwork
        | Error::Signing { .. } => Ok(invalid(&message).into_value(py).into_bound(py).into_any()),
        Error::Refused { cause, detail } => refused(&cause.name(), detail),
        Error::Device { detail, may_pass } => class!(py, DeviceError).call1((detail, may_pass)),
        Error::NotRefused { .. } => refused("not_refused", &message),
        Error::Rejected { outcome } => refused(outcome.name(), &message),
        Error::Pruned { detail } => refused("pruned", detail),
        Error::UsedBeforeUpgrade { first } => {
            class!(py, UsedBeforeUpgrade).call1((first.height().0, values::outcomes(py, first.outcomes())?))
        }
        Error::UnfinishedAtUpgrade { open } => class!(py, UnfinishedAtUpgrade).call1((&message, open)),
        Error::GivenUp { kept_height, kept_block, .. } => {
            class!(py, GivenUp).call1((kept_height.0, values::bookmark(py, kept_block)))
        }
        // Somebody must act before these end, so a program should not just call again.
        Error::Unknown {
            last: last @ Some(Cause::ReadOnly | Cause::HistoryUnknown | Cause::NewerFormat),
            ..
        } => unanswered(*last),
        Error::NewerFormat { .. } => unanswered(Some(Cause::NewerFormat)),
        Error::Unknown { .. } => unanswered(error.refusal_for_now()),
        Error::UnknownHold { .. } => class!(py, Unanswered).call1((&message, "unknown_hold")),
        Error::Wrong { .. }
        | Error::Behind { .. }
        | Error::Unavailable { .. }
        | Error::Undecided { .. }
        | Error::MaybePruned { .. } => unanswered(None),
    }
}
