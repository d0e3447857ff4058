//! Recorded traffic, to send in place of the reference workload.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_client::{Client, Error, FileError};
use switchyard_types::{AccountId, Committee, Height, Transfer, ValidatorSet};

use crate::load::{Answer, Verdict};
use crate::nearby::Nearby;
use crate::schedule::{Form, Planned, SLICE, Schedule};

const TRACE_DURATION_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
const QUIET: Duration = Duration::from_secs(1);
const QUIET_WAITS_MAX: usize = 10;

#[derive(Clone, Copy, Debug, Deserialize)]
struct Row {
    at_us: u64,
    id: u64,
    from: AccountId,
    to: AccountId,
    amount: u64,
}

pub struct Trace {
    /// In the file's order.
    rows: Vec<Row>,
    /// This machine's rows, soonest first.
    planned: Vec<Planned>,
    duration: Duration,
}

/// What became of one row. Times count from the start of the trace.
#[derive(Clone, Debug, Serialize)]
pub struct RowOutcome {
    #[serde(skip)]
    row: usize,
    id: u64,
    sent_us: u128,
    acked_us: Option<u128>,
    height: Option<Height>,
    index: Option<u32>,
    status: &'static str,
}

impl Trace {
    /// Plans the rows that debit an account of one of `members`.
    pub fn read(path: &Path, committee: Committee, members: ValidatorSet) -> Result<Self, FileError> {
        let parse = || -> csv::Result<Vec<Row>> {
            csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?.deserialize().collect()
        };
        let rows = parse().map_err(|error| FileError::new(path, error))?;
        if let Some(row) = rows.iter().find(|row| Duration::from_micros(row.at_us) > TRACE_DURATION_MAX) {
            let reason = format!("at_us counts from the start of the trace, and cannot be {}", row.at_us);
            return Err(FileError::new(path, reason));
        }
        let mut ours: Vec<_> = rows.iter().enumerate().collect();
        ours.retain(|(_, row)| members.contains(crate::holder(committee, row.from)));
        ours.sort_by_key(|(_, row)| row.at_us);
        let mut first_dues = HashMap::new();
        let plan = |(row, &Row { at_us, id, from, to, amount })| {
            let due = Duration::from_micros(at_us);
            let transfers = vec![Transfer { from, to, amount, reference: String::new() }];
            let is_retry = first_dues.contains_key(&id);
            let first_due = *first_dues.entry(id).or_insert(due);
            Planned {
                due,
                first_due,
                serial: id,
                is_retry,
                row,
                transfers,
                forged: false,
                form: Form::Plain,
                is_light: false,
            }
        };
        let planned = ours.into_iter().map(plan).collect();
        let duration = Duration::from_micros(rows.iter().map(|row| row.at_us).max().unwrap_or(0) + 1);
        Ok(Self { rows, planned, duration })
    }

    /// Of every account of the genesis in any row. If the trace is `shared`, other machines may still be waiting
    /// for receipts, so this waits a while for the chain to stop growing.
    pub async fn closing_balances(
        &self,
        client: &Client,
        shared: bool,
    ) -> Result<Vec<(AccountId, u64)>, Error> {
        let mut near = Nearby::find(client).await?;
        for _ in 0..if shared { QUIET_WAITS_MAX } else { 0 } {
            tokio::time::sleep(QUIET).await;
            if std::mem::replace(&mut near, Nearby::find(client).await?).height == near.height {
                break;
            }
        }
        let founded = client.network().genesis.test.ok_or(Error::NotTestNetwork)?.accounts;
        let named: BTreeSet<_> = self.rows.iter().flat_map(|row| [row.from, row.to]).collect();
        let accounts: Vec<_> = named.range(..AccountId(founded)).copied().collect();
        let read = near.accounts(&accounts).await?;
        Ok(accounts.into_iter().zip(read.iter().map(|account| account.balance)).collect())
    }

    /// This machine's rows a second.
    pub fn mean_rate(&self) -> f64 {
        self.planned.len() as f64 / self.duration().as_secs_f64()
    }

    pub fn outcome(&self, answer: &Answer) -> RowOutcome {
        let receipt = answer.result.as_ref().ok();
        let status = match (receipt, answer.verdict()) {
            (Some(receipt), _) => receipt.outcomes()[0].name(),
            (None, Verdict::Refused) => "refused",
            (None, _) => "unknown",
        };
        RowOutcome {
            row: answer.row,
            id: self.rows[answer.row].id,
            sent_us: answer.sent.as_micros(),
            acked_us: (status != "unknown").then_some(answer.ended.as_micros()),
            height: receipt.map(|receipt| receipt.height()),
            index: receipt.map(|receipt| receipt.index()),
            status,
        }
    }
}

impl Schedule for Trace {
    fn duration(&self) -> Duration {
        self.duration
    }

    fn slice(&self, index: u32) -> Vec<Planned> {
        let before = |index| self.planned.partition_point(|planned| planned.due < SLICE * index);
        self.planned[before(index)..before(index + 1)].to_vec()
    }
}

/// In the order of the trace's rows.
pub fn write_outcomes(path: &Path, mut outcomes: Vec<RowOutcome>) -> Result<(), FileError> {
    outcomes.sort_by_key(|outcome| outcome.row);
    write_csv(path, &["id", "sent_us", "acked_us", "height", "index", "status"], outcomes)
}

/// Writes the header even if there are no rows.
pub fn write_csv(
    path: &Path,
    header: &[&str],
    rows: impl IntoIterator<Item: Serialize>,
) -> Result<(), FileError> {
    let write = || -> csv::Result<()> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
        writer.write_record(header)?;
        rows.into_iter().try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    };
    write().map_err(|error| FileError::new(path, error))
}
