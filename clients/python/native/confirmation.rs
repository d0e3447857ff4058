//! Checked receipts, and their files.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pyo3::exceptions::{PyFileExistsError, PyOSError};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use serde_json::{Value, json};
use switchyard_client::{Error, Placement, write_file};
use switchyard_types::{
    EpochChain, Finality, Header, Inclusion, LineReceipt, NewerFormat, Pedigree, ProofError, Receipt, encode,
};

use crate::Object;
use crate::arguments::*;
use crate::call::{Answer, answer};
use crate::network::{Epochs, PyGenesis};
use crate::session::Session;
use crate::submission::PySubmission;
use crate::values::{self, class};

const WHOLE_FORMAT: &str = "switchyard receipt";
const LINE_FORMAT: &str = "switchyard line receipt";

/// What the receipts of one epoch share.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Backing {
    pedigree: Pedigree,
    protocol: String,
}

impl Backing {
    pub fn of(epochs: &EpochChain, checkpoint: Option<&EpochChain>, header: &Header) -> Arc<Self> {
        let pedigree = Pedigree::new(epochs, checkpoint, header.epoch);
        Arc::new(Self { pedigree, protocol: epochs.protocol_of(header).into() })
    }
}

/// What a checked receipt proves. It is true only if every line in it has succeeded.
#[pyclass(frozen, eq, hash, module = "switchyard")]
pub struct Confirmation {
    backing: Arc<Backing>,
    finality: Arc<dyn Deref<Target = Finality> + Send + Sync>,
    inclusion: Box<Inclusion>,
    /// Whether the name was final already, so that the call which returned this has moved no money.
    #[pyo3(get)]
    repeat: bool,
}

impl Confirmation {
    pub fn new(backing: Arc<Backing>, checked: switchyard_client::Confirmation, repeat: bool) -> Self {
        let (finality, inclusion) = checked.into_parts();
        Self { backing, finality, inclusion, repeat }
    }

    fn header(&self) -> &Header {
        self.finality.header(self.inclusion.height).expect("the receipt has been checked")
    }

    fn whole(&self) -> Receipt {
        self.backing.pedigree.receipt(Finality::clone(&self.finality), Inclusion::clone(&self.inclusion))
    }
}

impl PartialEq for Confirmation {
    fn eq(&self, other: &Self) -> bool {
        (self.header(), &self.inclusion) == (other.header(), &other.inclusion)
    }
}

impl Hash for Confirmation {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.height(), self.index()).hash(state);
    }
}

#[pymethods]
impl Confirmation {
    /// After a repeat, this is the first submission under the name.
    #[getter]
    fn submission(&self) -> PySubmission {
        self.inclusion.entry.submission.clone().into()
    }

    /// One for each line, such as `settled` or `insufficient_funds`.
    #[getter]
    fn outcomes<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        values::outcomes(py, &self.inclusion.entry.outcomes)
    }

    #[getter]
    fn height(&self) -> u64 {
        self.inclusion.height.0
    }

    /// The place of its first line in the block.
    #[getter]
    fn index(&self) -> u32 {
        self.inclusion.entry.index
    }

    #[getter]
    fn time_us(&self) -> u64 {
        self.header().time.0
    }

    #[getter]
    fn epoch<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        class!(py, Epoch).call1((self.header().epoch.0, &self.backing.protocol))
    }

    /// How many validators have signed its certificate.
    #[getter]
    fn signatures(&self) -> usize {
        self.finality.certificate.signatures.len()
    }

    /// The bytes that anyone can check. Once they would be long, they start from the client's checkpoint.
    #[getter]
    fn receipt(&self) -> Vec<u8> {
        encode(&self.whole())
    }

    /// The hash of its block.
    #[getter]
    fn block(&self) -> [u8; 32] {
        self.header().hash().0
    }

    /// Writes the file that `switchyard verify` checks. With `line`, counted from 0, the file shows no other line. It
    /// replaces no file but another receipt.
    #[pyo3(signature = (path, *, line=None))]
    fn save(&self, py: Python, path: PathBuf, line: Option<&Object>) -> PyResult<()> {
        let (format, bytes) = match line.map(|line| whole(line, "the number of a line")).transpose()? {
            Some(line) if line > 0 || self.inclusion.entry.outcomes.len() > 1 => {
                let lack = "the submission has no such line, or is from before release 0.7.0";
                (LINE_FORMAT, encode(&self.whole().of_line(line).ok_or_else(|| invalid(lack))?))
            }
            _ => (WHOLE_FORMAT, self.receipt()),
        };
        py.detach(|| save_file(&path, format, &bytes))
    }

    fn __bool__(&self) -> bool {
        self.inclusion.entry.outcomes.iter().all(|outcome| outcome.is_success())
    }

    fn __repr__(&self, py: Python) -> PyResult<String> {
        let (outcomes, repeat) = (self.outcomes(py)?, if self.repeat { ", a repeat" } else { "" });
        Ok(format!(
            "<Confirmation {outcomes:?} in block {} at index {}{repeat}>",
            self.height(),
            self.index()
        ))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Object<'py>, (Vec<u8>,))> {
        let state = encode(&(&*self.backing, &**self.finality, &self.inclusion, self.repeat));
        Ok((py.get_type::<Self>().getattr("_unpickle")?, (state,)))
    }

    /// Nothing is checked again, since whoever writes a pickle can run any code.
    #[staticmethod]
    fn _unpickle(state: &[u8]) -> PyResult<Self> {
        let (backing, finality, inclusion, repeat): (_, Box<Finality>, _, _) = borsh::from_slice(state)?;
        Ok(Self { backing: Arc::new(backing), finality: Arc::new(finality), inclusion, repeat })
    }
}

fn file_of(format: &str, receipt: &str) -> Value {
    json!({"format": format, "version": 1, "receipt": receipt})
}

fn save_file(path: &Path, format: &str, receipt: &[u8]) -> PyResult<()> {
    let is_receipt = || [WHOLE_FORMAT, LINE_FORMAT].iter().any(|its| read_file(path, its).is_ok());
    if path.metadata().is_ok_and(|file| file.len() > 0) && !is_receipt() {
        let message = format!("{} is not a receipt, so it is not replaced", path.display());
        return Err(PyFileExistsError::new_err(message));
    }
    write_file(path, format!("{:#}\n", file_of(format, &hex::encode(receipt))), Placement::Replace)
        .map_err(|error| PyOSError::new_err(error.to_string()))
}

/// What a receipt's file holds, unchecked.
#[derive(Clone)]
pub enum Saved {
    Whole(Box<Receipt>),
    Line(Box<LineReceipt>),
}

impl Saved {
    pub fn read(path: &Path) -> PyResult<Self> {
        let decoded = match read_file(path, LINE_FORMAT) {
            Ok(bytes) => borsh::from_slice(&bytes).map(Self::Line),
            Err(_) => borsh::from_slice(&read_file(path, WHOLE_FORMAT)?).map(Self::Whole),
        };
        decoded.map_err(|error| invalid(format!("{} cannot be decoded: {error}", path.display())))
    }

    pub async fn renew(self, session: Arc<Session>, to: PathBuf) -> Result<Answer, Error> {
        let (format, bytes) = match self {
            Self::Whole(old) => (WHOLE_FORMAT, encode(&session.client.renew(*old).await?)),
            Self::Line(old) => (LINE_FORMAT, encode(&session.client.renew(*old).await?)),
        };
        Ok(answer(move |py| py.detach(|| save_file(&to, format, &bytes)).map(|()| py.None().into_bound(py))))
    }
}

fn read_file(path: &Path, format: &str) -> PyResult<Vec<u8>> {
    let file: Value = serde_json::from_slice(&std::fs::read(path)?).unwrap_or_default();
    let receipt = file["receipt"].as_str().filter(|receipt| file == file_of(format, receipt));
    let bytes = receipt.and_then(|receipt| hex::decode(receipt).ok());
    bytes.ok_or_else(|| invalid(format!("{} is not a {format} of version 1", path.display())))
}

fn check(known: &Object, bytes: &[u8]) -> PyResult<Confirmation> {
    let start = match known.cast::<Epochs>() {
        Ok(epochs) => epochs.get().0.clone(),
        Err(_) => Epochs::new(known.cast::<PyGenesis>()?.get()).0,
    };
    let checked = known.py().detach(|| {
        let receipt: Receipt = borsh::from_slice(bytes)?;
        let mut epochs = start.clone();
        let finality = receipt.finality.check_after(&receipt.handoffs, &mut epochs)?;
        receipt.inclusion.check(&finality)?;
        let (backing, inclusion) =
            (Backing::of(&epochs, Some(&start), &finality.headers[0]), Box::new(receipt.inclusion));
        Ok(Confirmation { backing, finality: Arc::new(finality), inclusion, repeat: false })
    });
    checked.or_else(|error: Box<dyn std::error::Error + Send + Sync>| {
        let is_newer = error.downcast_ref().is_some_and(NewerFormat::explains)
            || matches!(error.downcast_ref(), Some(ProofError::NewerFormat { .. }));
        Err(PyErr::from_value(match is_newer {
            true => class!(known.py(), Unanswered).call1((NewerFormat.to_string(), "newer_format"))?,
            false if matches!(error.downcast_ref(), Some(ProofError::NeedsCheckpoint { .. })) => {
                class!(known.py(), Unanswered).call1((error.to_string(), "needs_checkpoint"))?
            }
            false => class!(known.py(), ProofError).call1((error.to_string(),))?,
        }))
    })
}

/// Raises `ProofError` unless the receipt follows from the genesis or from the `Epochs`. It needs no network.
/// One in a newer format, or one that starts from a later checkpoint, raises `Unanswered`.
#[pyfunction]
pub fn check_receipt(known: &Object, receipt: &Object) -> PyResult<Confirmation> {
    check(known, stored(receipt)?.as_bytes())
}

/// Checks a file from `Confirmation.save`, or from a command's `--receipt`.
#[pyfunction]
pub fn check_receipt_file(known: &Object, path: PathBuf) -> PyResult<Confirmation> {
    check(known, &read_file(&path, WHOLE_FORMAT)?)
}
