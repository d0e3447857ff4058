//! Signed submissions, and what they sign.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyRange, PyRangeMethods, PyTuple};
use switchyard_client::{Client, Error, Job, Keys};
use switchyard_types::{
    Action, After, Content, Cut, Digest, GenerationMark, Name, NetworkId, Offset, PublicKey, Scope,
    SecretKey, Signature, Submission, SubmissionId, Terms, encode,
};

use crate::Object;
use crate::arguments::*;
use crate::errors::detached;
use crate::lines::{action, action_object};
use crate::network::PyKey;
use crate::values::{self, class};

/// One signature over some lines or an order.
#[pyclass(frozen, eq, hash, name = "Submission", module = "switchyard")]
pub struct PySubmission {
    draft: Draft,
    signed: PyOnceLock<Submission>,
    content: PyOnceLock<Py<PyAny>>,
}

/// A submission that may yet lack its signature. Signing is a third of a payment's cost to the interpreter's one thread, so a key
/// in memory signs only when the bytes are needed, which is mostly on the runtime's threads. It always gives the same bytes.
#[derive(Clone)]
pub struct Draft {
    submission: Submission,
    signer: Option<(Arc<SecretKey>, NetworkId)>,
}

impl Draft {
    /// As [`Client::try_sign`].
    pub fn new(
        client: &Client,
        terms: Terms,
        key: &PyKey,
        name: Option<Name>,
        action: Action,
    ) -> Result<Self, Error> {
        let Some(secret) = &key.in_memory else {
            return Ok(Self { submission: client.try_sign(terms, &key.key, name, action)?, signer: None });
        };
        let submission = client.try_sign(terms, &SignsLater(secret.public_key()), name, action)?;
        Ok(Self { submission, signer: Some((secret.clone(), *client.network_id())) })
    }

    pub fn content(&self) -> &Content {
        &self.submission.content
    }

    pub fn into_signed(self) -> Submission {
        match self.signer {
            Some((key, network)) => Submission::sign(&network, &key, self.submission.content),
            None => self.submission,
        }
    }
}

/// Leaves the signature blank.
struct SignsLater(PublicKey);

impl Keys for SignsLater {
    fn key_of(&self, _: Scope) -> Option<PublicKey> {
        Some(self.0)
    }

    fn sign_content(&self, _: &NetworkId, content: Content) -> Result<Submission, Error> {
        Ok(Submission { key: self.0, signature: Signature([0; 64]), content })
    }
}

impl PySubmission {
    pub fn draft(&self) -> &Draft {
        &self.draft
    }

    pub fn signed(&self, py: Python) -> &Submission {
        match self.draft.signer {
            Some(_) => self.signed.get_or_init(py, || self.draft.clone().into_signed()),
            None => &self.draft.submission,
        }
    }
}

impl From<Draft> for PySubmission {
    fn from(draft: Draft) -> Self {
        Self { draft, signed: PyOnceLock::new(), content: PyOnceLock::new() }
    }
}

impl From<Submission> for PySubmission {
    fn from(submission: Submission) -> Self {
        Draft { submission, signer: None }.into()
    }
}

impl PartialEq for PySubmission {
    fn eq(&self, other: &Self) -> bool {
        Python::attach(|py| self.signed(py) == other.signed(py))
    }
}

impl Hash for PySubmission {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.draft.content().id.0.hash(state);
    }
}

#[pymethods]
impl PySubmission {
    /// Signs without a client, as an offline machine does. The content must give its generation.
    #[staticmethod]
    fn sign(network_id: &Object, key: &PyKey, content: &Object) -> PyResult<Self> {
        let generation = optional(field!(content.generation), array)?.map(GenerationMark).ok_or_else(|| {
            invalid("a submission must sign a generation: use `client.sign`, or give the Content `client.generation()`")
        })?;
        let content = Content {
            id: SubmissionId(uuid(field!(content.id))?),
            terms: Terms { generation: Some(generation), ..terms(Some(field!(content.terms)))? },
            name: optional(field!(content.name), name)?,
            action: action(field!(content.action))?,
        };
        content.check_limits().map_err(invalid)?;
        let network = Digest(array(network_id)?);
        detached(network_id.py(), || key.key.sign_content(&network, content)).map(Self::from)
    }

    /// The submission whose `encode()` was stored.
    #[staticmethod]
    fn decode(encoded: &Object) -> PyResult<Self> {
        let encoded = stored(encoded)?;
        let mut rest = encoded.as_bytes();
        let problem = match Submission::read(&mut rest) {
            Ok(signed) if rest.is_empty() => return Ok(signed.into()),
            Ok(_) => "bytes are left over".into(),
            Err(error) => error.to_string(),
        };
        Err(PyErr::from_value(class!(encoded.py(), ProofError).call1((problem,))?))
    }

    fn encode(&self, py: Python) -> Vec<u8> {
        encode(self.signed(py))
    }

    #[getter]
    fn key(&self) -> [u8; 32] {
        self.draft.submission.key.0
    }

    #[getter]
    fn signature(&self, py: Python) -> [u8; 64] {
        self.signed(py).signature.0
    }

    #[getter]
    fn content(&self, py: Python) -> PyResult<&Py<PyAny>> {
        self.content.get_or_try_init(py, || content_object(py, self.draft.content()).map(Bound::unbind))
    }

    fn __repr__(&self, py: Python) -> PyResult<String> {
        Ok(format!("<Submission of {:?}>", self.content(py)?.bind(py)))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Object<'py>, (Vec<u8>,))> {
        Ok((py.get_type::<Self>().getattr("decode")?, (self.encode(py),)))
    }
}

/// Their generation is that of the fence, if any.
pub fn terms(value: Option<&Object>) -> PyResult<Terms> {
    let none = Terms { generation: None, after: None, not_after: None, fence: None };
    let Some(value) = value else { return Ok(none) };
    let after = |after: &Object| {
        let scope = match optional(field!(after.account), account)? {
            Some(account) => Scope::Account(account),
            None => Scope::Member(member(field!(after.member))?),
        };
        Ok(After { scope, id: SubmissionId(uuid(field!(after.id))?) })
    };
    let terms = Terms {
        after: optional(field!(value.after), after)?,
        not_after: optional(field!(value.not_after_us), time)?,
        ..none
    };
    Ok(optional(field!(value.fence), fence)?.map_or(terms, |fence| fence.impose(terms)))
}

fn name(value: &Object) -> PyResult<Name> {
    let offset = |pair: &Object| {
        let [first, total] = [0, 1].map(|place| whole(&pair.get_item(place)?, "a number of lines"));
        Ok(Offset { first: first?, total: total? })
    };
    let (label, job) = (text(field!(value.label))?, array(field!(value.job))?);
    Ok(Name { label, job, cut: Cut::Offsets(each(field!(value.offsets), offset)?) })
}

/// The name and the action of the submission that holds the `cut` of a job, or else all of it.
pub fn named(label: &Object, action: Action, cut: Option<&Object>) -> PyResult<(Name, Action)> {
    let Some(cut) = cut else { return Ok((Name::of_job(text(label)?, &action), action)) };
    let lines = cut.cast::<PyRange>().ok().filter(|range| range.step().ok() == Some(1)).and_then(|range| {
        Some(usize::try_from(range.start().ok()?).ok()?..usize::try_from(range.stop().ok()?).ok()?)
    });
    let lines = lines.filter(|lines| !lines.is_empty() && lines.end <= action.weight()).ok_or_else(|| {
        unfit(cut, "a range of the job's lines. A name has no numbered parts, and `pay_list` pays a job of any length")
    })?;
    Job::of(text(label)?, action).cut(lines).map_err(invalid)
}

#[pyfunction]
pub fn name_of_job<'py>(label: &Object<'py>, lines: &Object, cut: Option<&Object>) -> PyResult<Object<'py>> {
    name_object(label.py(), &named(label, action(lines)?, cut)?.0)
}

fn name_object<'py>(py: Python<'py>, name: &Name) -> PyResult<Object<'py>> {
    let offsets = if let Cut::Offsets(offsets) = &name.cut { &offsets[..] } else { &[] };
    let offsets = PyTuple::new(py, offsets.iter().map(|offset| (offset.first, offset.total)))?;
    class!(py, Name).call1((&name.label, name.job, offsets))
}

fn content_object<'py>(py: Python<'py>, content: &Content) -> PyResult<Object<'py>> {
    let Content { id, terms: Terms { generation, after, not_after, fence }, name, action } = content;
    let after = after.map(|After { scope, id }| match scope {
        Scope::Account(account) => class!(py, After).call1((values::uuid(py, id.0)?, account.0)),
        Scope::Member(member) => class!(py, After).call1((values::uuid(py, id.0)?, py.None(), member.0)),
    });
    let terms = class!(py, Terms).call1((not_after.map(|time| time.0), after.transpose()?, fence))?;
    let name = name.as_ref().map(|name| name_object(py, name)).transpose()?;
    let (id, generation) = (values::uuid(py, id.0)?, generation.map(|mark| mark.0));
    class!(py, Content).call1((id, name, action_object(py, action)?, generation, terms))
}
