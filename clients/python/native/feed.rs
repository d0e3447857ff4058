//! Feeds and statements. The Rust client gives many rows under one proof, and Python takes them one at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use switchyard_client::{self as client, *};
use switchyard_types::*;
use tokio::sync::Mutex;

use crate::Object;
use crate::call::{Answer, Call, answer, plain};
use crate::lines::line_object;
use crate::runtime::{OfRuntime, runtime};
use crate::session::Session;
use crate::values::{self, class};

/// Rows that have waited longer for their reader get a new proof that their blocks stand.
const PROOF_AGE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Wanted {
    pub holder: Holder,
    pub from: Height,
    pub until: Option<Height>,
    pub last_block: Option<Bookmark>,
    pub only_credits: bool,
}

struct Reader {
    wanted: Wanted,
    feed: Option<client::Feed>,
    rows: VecDeque<(Row, Bookmark)>,
    proved_at: Stopwatch,
    /// It is reported once the reader has all the rows that the recovery has kept, since it goes on after those.
    given_up: Option<Error>,
}

impl Reader {
    async fn fill(&mut self, client: &Client) -> Result<bool, Error> {
        let Wanted { holder, from, until, last_block, only_credits } = self.wanted.clone();
        let feed = match &mut self.feed {
            Some(feed) => feed,
            none => none.insert(client.feed(holder, from, until, last_block).await?),
        };
        if !self.rows.is_empty() {
            match feed.confirm().await {
                Err(error @ Error::GivenUp { kept_height, .. }) => {
                    self.rows.retain(|(row, _)| row.height <= kept_height);
                    self.given_up = Some(error);
                }
                confirmed => confirmed?,
            }
        }
        while self.rows.is_empty() {
            self.given_up.clone().map_or(Ok(()), Err)?;
            let Some(blocks) = feed.next().await? else { return Ok(false) };
            for FeedBlock { rows, bookmark, .. } in blocks {
                let rows =
                    rows.into_iter().filter(|row| !only_credits || row.effect.kind == EffectKind::Credit);
                self.rows.extend(rows.map(|row| (row, bookmark.clone())));
            }
        }
        self.proved_at = Stopwatch::start();
        Ok(true)
    }
}

#[pyclass(frozen, generic, module = "switchyard._native")]
pub struct Feed(OfRuntime<(Arc<Session>, Arc<Mutex<Reader>>)>);

impl Feed {
    pub fn new(session: Arc<Session>, wanted: Wanted) -> Self {
        let reader = Reader {
            wanted,
            feed: None,
            rows: VecDeque::new(),
            proved_at: Stopwatch::start(),
            given_up: None,
        };
        Self(OfRuntime::new((session, Arc::new(Mutex::new(reader)))))
    }
}

#[pymethods]
impl Feed {
    /// Waits until there are rows to take. Its result is false at the feed's end.
    fn fill(&self) -> Call {
        let (session, reader) = self.0.clone();
        session.call(|session| async move { reader.lock().await.fill(&session.client).await.map(plain) })
    }

    /// The next row, or None if it is time for `fill`.
    fn take<'py>(&self, py: Python<'py>) -> PyResult<Option<Object<'py>>> {
        runtime()?;
        let reader = self.0.1.try_lock().ok().filter(|reader| reader.proved_at.elapsed() <= PROOF_AGE_MAX);
        let next = reader.and_then(|mut reader| Some((reader.rows.pop_front()?, reader.wanted.only_credits)));
        let Some(((row, block), only_credits)) = next else { return Ok(None) };
        let block = values::bookmark(py, &block).into_any();
        match only_credits {
            true => credit(row, block).map(Some),
            false => row_object(class!(py, FeedRow), row, (block,)).map(Some),
        }
    }
}

fn credit(row: Row, block: Object) -> PyResult<Object> {
    // Whatever the line was, a credit's transfer says who has gained what.
    let (py, mut gain) = (block.py(), row.line.clone());
    (gain.transfer.from, gain.transfer.to) = row.line.as_ref().ends(&row.effect);
    (gain.transfer.amount, gain.detail.operation) = (row.effect.amount, Operation::Pay);
    let line = line_object(py, row.line.as_ref())?;
    let transfer = if gain == row.line { line.clone() } else { line_object(py, gain.as_ref())? };
    class!(py, Credit).call1((
        row.height.0,
        row.index,
        row.time.0,
        values::uuid(py, row.id.0)?,
        transfer,
        block,
        line,
    ))
}

/// `rest` is a tuple of the fields that the `class` adds to those of `Row`.
fn row_object<'py>(class: &Object<'py>, row: Row, rest: impl IntoPyObject<'py>) -> PyResult<Object<'py>> {
    let (py, Row { height, time, index, id, line, outcome, hold, effect }) = (class.py(), row);
    let place = (height.0, index, time.0, values::uuid(py, id.0)?).into_pyobject(py)?;
    let effect = (effect.posting.account.0, effect.kind.name(), effect.amount);
    let cause = (line_object(py, line.as_ref())?, outcome.name(), hold.map(|hold| hold.0));
    class.call1(place.add(effect)?.add(cause)?.add(rest)?.cast_into::<pyo3::types::PyTuple>()?)
}

pub async fn statement(
    client: &Client,
    holder: Holder,
    since: Timestamp,
    until: Option<Timestamp>,
) -> Result<Answer, Error> {
    let (mut statement, mut rows) = (client.statement(holder, since, until).await?, Vec::new());
    while let Some(page) = statement.next().await? {
        rows.extend(page);
    }
    let HolderStatement { opening, closing, turnover, .. } = statement;
    Ok(answer(move |py| {
        let totals = PyDict::new(py);
        for (currency, Turnover { code, debited, credited, .. }) in turnover {
            let (first, last) = (opening.balances[&currency], closing.balances[&currency]);
            let fields = (code, first.balance, first.held, debited, credited, last.balance, last.held);
            totals.set_item(currency.0, class!(py, Totals).call1(fields)?)?;
        }
        let rows = rows.into_iter().map(|StatementRow { row, currency, after }| {
            row_object(class!(py, StatementRow), row, (currency.0, after.balance, after.held))
        });
        let rows = values::tuple(py, rows)?;
        class!(py, Statement).call1((
            opening.time.0,
            closing.time.0,
            opening.height.0,
            closing.height.0,
            totals,
            rows,
        ))
    }))
}
