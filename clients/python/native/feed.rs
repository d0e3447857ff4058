//! Feeds and statements. A call hands out rows only under a proof that it has asked for itself.

use std::collections::VecDeque;
use std::sync::Arc;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use switchyard_client::{self as client, *};
use switchyard_types::{EffectKind, Height, Operation, Timestamp, Transfer};
use tokio::sync::Mutex;

use crate::Object;
use crate::call::{Answer, Call, answer};
use crate::lines::line_object;
use crate::runtime::OfRuntime;
use crate::session::Session;
use crate::values::{self, class};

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
    /// What a reader that takes one row at a time has left of the last run.
    rows: VecDeque<(Row, Bookmark)>,
    /// It is reported once the reader has all the rows that the recovery has kept, since it goes on after those.
    given_up: Option<Error>,
}

impl Reader {
    /// It gives no rows only at the feed's end.
    async fn take(&mut self, client: &Client, rows_max: usize) -> Result<Vec<(Row, Bookmark)>, Error> {
        let Wanted { holder, from, until, last_block, only_credits } = self.wanted.clone();
        let feed = match &mut self.feed {
            Some(feed) => feed,
            none => none.insert(client.feed(holder, from, until, last_block).await?),
        };
        while !self.rows.is_empty()
            && let Err(error) = feed.confirm().await
        {
            let Error::GivenUp { kept_height, kept_block, .. } = &error else { return Err(error) };
            // A further recovery may have undone what this one kept, so those rows need a proof too.
            self.rows.retain(|(row, _)| row.height <= *kept_height);
            feed.go_back(kept_height.next(), Some(kept_block.clone()));
            self.given_up = Some(error);
        }
        while self.rows.is_empty() {
            self.given_up.clone().map_or(Ok(()), Err)?;
            let Some(blocks) = feed.next().await? else { break };
            for FeedBlock { rows, bookmark, .. } in blocks {
                let rows =
                    rows.into_iter().filter(|row| !only_credits || row.effect.kind == EffectKind::Credit);
                self.rows.extend(rows.map(|row| (row, bookmark.clone())));
            }
        }
        Ok(self.rows.drain(..rows_max.min(self.rows.len())).collect())
    }
}

#[pyclass(frozen, generic, module = "switchyard._native")]
pub struct Feed(OfRuntime<(Arc<Session>, Arc<Mutex<Reader>>)>);

impl Feed {
    pub fn new(session: Arc<Session>, wanted: Wanted) -> Self {
        let reader = Reader { wanted, feed: None, rows: VecDeque::new(), given_up: None };
        Self(OfRuntime::new((session, Arc::new(Mutex::new(reader)))))
    }
}

#[pymethods]
impl Feed {
    /// Waits for the next rows, and gives all that one proof covers, up to `rows_max`. The list is empty at the feed's end.
    #[pyo3(signature = (rows_max=None))]
    fn take(&self, rows_max: Option<usize>) -> Call {
        let (session, reader) = self.0.clone();
        session.call(move |session| async move {
            let mut reader = reader.lock().await;
            let rows = reader.take(&session.client, rows_max.unwrap_or(usize::MAX)).await?;
            Ok(run(rows, reader.wanted.only_credits))
        })
    }
}

fn run(rows: Vec<(Row, Bookmark)>, only_credits: bool) -> Answer {
    answer(move |py| {
        let item = |(row, block)| {
            let block = values::bookmark(py, &block).into_any();
            if only_credits { credit(row, block) } else { row_object(class!(py, FeedRow), row, (block,)) }
        };
        rows.into_iter().map(item).collect::<PyResult<Vec<_>>>()?.into_bound_py_any(py)
    })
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
    let (py, Row { height, time, index, id, line, outcome, hold, effect, order }) = (class.py(), row);
    let place = (height.0, index, time.0, values::uuid(py, id.0)?).into_pyobject(py)?;
    let effect = (effect.posting.account.0, effect.kind.name(), effect.amount);
    let Transfer { from, to, amount, reference } = &line.transfer;
    let line = match order {
        Some(operation) => class!(py, Notice).call1((from.0, to.0, amount, reference, operation))?,
        None => line_object(py, line.as_ref())?,
    };
    let cause = (line, outcome.name(), hold.map(|hold| hold.0));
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
