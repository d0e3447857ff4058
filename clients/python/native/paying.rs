//! Gives the Rust client's jobs and results the form that they have in Python.

use std::sync::Arc;

use futures_util::future::join_all;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use switchyard_client::*;
use switchyard_types::{
    Action, Content, FirstUse, HoldId, LineRef, Lookup, Name, Operation, Outcome, Scope, Submission, Terms,
};
use tokio::task::JoinSet;

use crate::Object;
use crate::arguments::*;
use crate::call::{Answer, Call, answer, plain};
use crate::errors::{already_final, exception, failure};
use crate::lines::action;
use crate::network::PyKey;
use crate::session::Session;
use crate::submission::{self, Draft, PySubmission};
use crate::values::{self, class};

/// One task signs and submits so many of a list.
const DRAFTS_PER_TASK: usize = 24;

pub fn job(lines: &Object, name: &Object, terms: Option<&Object>) -> PyResult<Job> {
    let Terms { generation: since, after, not_after, fence } = submission::terms(terms)?;
    let job = Job::of(text(name)?, action(lines)?);
    let job = not_after.into_iter().fold(job, Job::not_after);
    let job = after.into_iter().fold(job, Job::after);
    Ok(fence.map(|number| switchyard_client::Fence { since, number }).into_iter().fold(job, Job::fence))
}

/// Takes one key, or several.
pub fn keys(value: &Object) -> PyResult<Vec<Signer>> {
    let key = |value: &Object| Ok(value.cast::<PyKey>()?.get().key.clone());
    key(value).map(|key| vec![key]).or_else(|_| each(value, key))
}

pub async fn signer(client: &Client, mut keys: Vec<Signer>, job: &Job) -> Result<Arc<dyn Keys>, Error> {
    job.check()?;
    Ok(match job.actors().next() {
        Some(Scope::Member(_)) if keys.len() == 1 => Arc::new(keys.remove(0)),
        _ => Arc::new(client.key_ring(keys, Vec::from_iter(job.actors())).await?),
    })
}

/// A line's result, with the id of the hold that it has placed.
type Placed = (LineResult, Option<HoldId>);

fn with_holds(
    client: &Client,
    job: &Job,
    results: impl Iterator<Item = Option<LineResult>>,
) -> Vec<Option<Placed>> {
    let mut lines = job.action().lines();
    let with_hold = |result: Option<LineResult>| {
        let (line, result) = (lines.next(), result?);
        let is_placed = |line: &LineRef| {
            result.outcome.is_success() && matches!(line.detail.operation, Operation::Hold { .. })
        };
        Some((result, line.filter(is_placed).map(|line| client.hold_placed_by(line.actor(), &result))))
    };
    results.map(with_hold).collect()
}

fn results_object(py: Python, results: Vec<Option<Placed>>) -> PyResult<Object> {
    let object = |placed: Option<Placed>| {
        placed.map(|(result, hold)| values::line_result(py, result, hold)).transpose()?.into_bound_py_any(py)
    };
    values::tuple(py, results.into_iter().map(object))
}

pub fn payment(session: &Session, job: &Job, payment: Payment) -> Answer {
    let (outcome, repeat) = (values::outcome_name(payment.outcome()), payment.is_repeat());
    let results = with_holds(&session.client, job, payment.results.into_iter().map(Some));
    let confirmation = payment.receipt.map(|receipt| session.confirmation(receipt, repeat));
    answer(move |py| class!(py, Payment).call1((outcome, repeat, results_object(py, results)?, confirmation)))
}

/// A `Payment` if every line is final. Anything else raises, so that no program overlooks it.
pub fn list_payment(session: &Session, job: &Job, list: Results) -> Answer {
    let Results { verdicts, stopped_by, had_lapsed } = list;
    if let Some(for_good @ Error::UnfinishedAtUpgrade { .. }) = stopped_by {
        return failure(for_good);
    }
    match verdicts.iter().map(|verdict| verdict.result()).collect::<Option<Vec<_>>>() {
        Some(results) if had_lapsed => answer(move |py| {
            let outcomes = values::outcomes(py, &Vec::from_iter(results.iter().map(|line| line.outcome)))?;
            Err(PyErr::from_value(class!(py, UsedBeforeUpgrade).call1((results[0].height.0, outcomes))?))
        }),
        Some(results) => payment(session, job, Payment { results, receipt: None }),
        None => {
            let results = with_holds(&session.client, job, verdicts.iter().map(|verdict| verdict.result()));
            answer(move |py| {
                let statuses = Vec::from_iter(verdicts.iter().map(|verdict| verdict.status()));
                let stop = stopped_by.map(|error| exception(py, error)).transpose()?;
                let fields = (statuses, results_object(py, results)?, stop);
                Err(PyErr::from_value(class!(py, Unfinished).call1(fields)?))
            })
        }
    }
}

pub async fn submit(session: Arc<Session>, submission: Submission) -> Result<Answer, Error> {
    let error = match session.client.submit(&submission, None).await {
        Ok(receipt) => {
            let repeat = receipt.id() != submission.content.id;
            return Ok(plain(session.confirmation(receipt, repeat)));
        }
        Err(error) => error,
    };
    // In Python, `Refused` means that the lines are unpaid. These two refusals mean nothing of the kind.
    let Content { name: Some(name), action, .. } = submission.content else { return Err(error) };
    let Error::Refused { cause: cause @ (Cause::Used | Cause::Overtaken), .. } = error else {
        return Err(error);
    };
    // If this issuer has not used the name, a former one has, so nothing is left to finish. `pay` raises the same.
    let issuer = action.lines().find(LineRef::changes_supply).map(|line| Scope::Account(line.actor()));
    if let (Cause::Used, Some(issuer)) = (cause, issuer)
        && Box::pin(first_use(&session.client, issuer, &name.label)).await?.is_none()
    {
        return Err(error);
    }
    if name == Name::of_job(&name.label, &action) {
        let scope = action.scope();
        match Box::pin(session.client.payment(&Job::of(&name.label, action))).await {
            Ok(Some(Payment { results, .. })) => {
                let last = results.iter().map(|line| line.height).max().expect("a job has a line");
                return Ok(already_final(last, Some(results.iter().map(|line| line.outcome).collect())));
            }
            Ok(None) => {}
            Err(error) if error.is_refusal(Cause::Used) => {
                let first = Box::pin(first_use(&session.client, scope, &name.label)).await?;
                return Ok(already_final(first.ok_or(error)?.height, None));
            }
            Err(error) => return Err(error),
        }
    }
    let detail =
        format!("{error}. Some of its lines are final: `pay_list` finishes the job and gives its results");
    Ok(answer(move |py| Err(PyErr::from_value(class!(py, Unanswered).call1((detail, cause.name()))?))))
}

/// The error of one entry of a list. `ValueError` would say that nothing of the list was sent.
fn as_entrys(error: Error) -> Error {
    match error {
        Error::Invalid(flaw) => Error::Refused { cause: Cause::Malformed, detail: flaw.to_string() },
        error => error,
    }
}

/// [`submit`] for each, on all of the runtime's threads. The answer comes once all have ended.
pub async fn submit_all(session: Arc<Session>, drafts: Arc<[Draft]>, return_exceptions: bool) -> Answer {
    let mut tasks = JoinSet::new();
    for first in (0..drafts.len()).step_by(DRAFTS_PER_TASK) {
        let (session, drafts) = (session.clone(), drafts.clone());
        tasks.spawn(async move {
            let one = |draft: &Draft| {
                let signed = draft.clone().into_signed();
                session.clone().persist(|session| async { submit(session, signed).await.map_err(as_entrys) })
            };
            let calls = Vec::from_iter(drafts[first..].iter().take(DRAFTS_PER_TASK).map(one));
            (first, join_all(calls).await)
        });
    }
    let mut parts = tasks.join_all().await;
    parts.sort_unstable_by_key(|(first, _)| *first);
    answer(move |py| {
        let object = |answer: Answer| match answer(py) {
            Err(error) if return_exceptions && error.is_instance(py, class!(py, Error)) => {
                error.into_bound_py_any(py)
            }
            object => object,
        };
        values::tuple(py, parts.into_iter().flat_map(|(_, answers)| answers).map(object))
    })
}

async fn first_use(client: &Client, scope: Scope, label: &str) -> Result<Option<FirstUse>, Error> {
    Ok(client.first_uses(label, &[(scope, 0)]).await?.uses.pop().flatten())
}

async fn recall_first(client: &Client, scope: Scope, label: &str) -> Result<Option<FirstUse>, Error> {
    let first = first_use(client, scope, label).await?;
    // Only a refusal needs the name's whole history, which is unknown until the old names are imported.
    let kept = first.as_ref().and_then(|first| first.result.as_ref());
    match kept.is_some_and(|kept| !kept.outcomes().any(Outcome::is_success)) {
        true => client.recall(scope, label, 0).await,
        false => Ok(first),
    }
}

pub async fn receipt(session: Arc<Session>, scope: Scope, lookup: Lookup) -> Result<Answer, Error> {
    match (session.client.receipt(scope, &lookup).await, lookup) {
        (Ok(receipt), _) => Ok(plain(session.confirmation(receipt, false))),
        (Err(lack @ (Error::Pruned { .. } | Error::MaybePruned { .. })), Lookup::Line { label, line }) => {
            let first = match line {
                0 => recall_first(&session.client, scope, &label).await?,
                _ => session.client.recall_line(scope, &label, line).await?,
            };
            let first = first.ok_or(lack)?;
            Ok(already_final(first.height, first.result.map(|result| result.outcomes().collect())))
        }
        (Err(error), _) => Err(error),
    }
}

/// A call of `pay_unnamed`. It stops at each new signing, so that `keep` runs on its caller's thread, and then begins again.
#[derive(Clone)]
pub struct Unnamed {
    pub key: Signer,
    pub terms: Terms,
    pub action: Action,
    pub signings: Vec<Submission>,
    pub keep: Arc<Py<PyAny>>,
}

impl Unnamed {
    pub fn call(self, session: Arc<Session>) -> Call {
        session.call(|session| async move {
            let mut new = None;
            let stop = |signing: &Submission| {
                new = Some(signing.clone());
                Err(Error::Signing { detail: "the signing is not stored yet".into() })
            };
            let paid =
                session.client.pay_unnamed(&self.key, self.terms, &self.action, &self.signings, stop).await;
            let Some(new) = new else {
                return Ok(plain(session.confirmation(paid?, false)));
            };
            Ok(answer(|py| self.store(py, new)?.call(session).into_bound_py_any(py)))
        })
    }

    fn store(mut self, py: Python, new: Submission) -> PyResult<Self> {
        if self.keep.bind(py).call1((PySubmission::from(new.clone()),))?.hasattr("__await__")? {
            return Err(PyTypeError::new_err(
                "`keep` must have stored the signing when it returns, so it cannot be async",
            ));
        }
        self.signings.push(new);
        Ok(self)
    }
}
