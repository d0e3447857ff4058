//! The Rust client as the Python module `switchyard._native`. It converts values and waits for calls. The rules for
//! paying and reading are all in `switchyard-client`.

mod arguments;
mod banking;
mod call;
mod confirmation;
mod engine;
mod errors;
mod feed;
mod lines;
mod network;
mod paying;
mod runtime;
mod session;
mod submission;
mod values;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    use pyo3::exceptions::PyImportError;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        call::{Call, Mailbox, panicking_call},
        confirmation::{Confirmation, check_receipt, check_receipt_file},
        engine::Engine,
        feed::Feed,
        lines::{approve_currency, deal_id},
        network::{Epochs, PyGenesis, PyKey, check_network, load_network},
        submission::{PySubmission, name_of_job},
    };

    #[pymodule_init]
    fn require_unwinding(_module: &Bound<PyModule>) -> PyResult<()> {
        match cfg!(panic = "unwind") {
            true => Ok(()),
            false => {
                Err(PyImportError::new_err("a panic would abort Python: build with the profile `wheel`"))
            }
        }
    }
}

type Object<'py> = Bound<'py, PyAny>;
