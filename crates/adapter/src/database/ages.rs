//! How long a database has held its rows, by the adapter's own running time.
//!
//! A wrong time server moves the wall clock and block time together, so they cannot show alone that a row is old. Running
//! time comes from the monotonic clock, and leaves out the time between a stop and the next start.

use std::time::{Duration, Instant};

use rusqlite::{Result, Transaction};

/// By so many seconds of running time, the database had the rows up to this mark.
pub(super) const TABLE: &str =
    "CREATE TABLE IF NOT EXISTS ages (running INTEGER PRIMARY KEY, mark INTEGER NOT NULL)";
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);

/// A mark is any number that is higher for later rows, such as a height.
pub struct Ages {
    longest: Duration,
    sampled: Option<Instant>,
}

impl Ages {
    /// It tells ages up to the `longest`.
    pub fn new(longest: Duration) -> Self {
        Self { longest, sampled: None }
    }

    /// Notes that the database has the rows up to the `newest` mark.
    pub fn note(&mut self, transaction: &Transaction, newest: i64) -> Result<()> {
        let now = Instant::now();
        if self.sampled.is_some_and(|last| now - last < SAMPLE_INTERVAL) {
            return Ok(());
        }
        let elapsed = self.sampled.replace(now).map_or(1, |last| (now - last).as_secs() as i64);
        let add = "INSERT INTO ages SELECT coalesce(max(running), 0) + ?, ? FROM ages";
        transaction.execute(add, [elapsed, newest])?;
        let trim = "DELETE FROM ages WHERE running <
            (SELECT max(running) FROM ages WHERE running <= (SELECT max(running) FROM ages) - ?)";
        transaction.execute(trim, [self.longest.as_secs() as i64]).map(drop)
    }

    /// The marks after `kept` will be used again.
    pub fn go_back(transaction: &Transaction, kept: i64) -> Result<()> {
        transaction.execute("UPDATE ages SET mark = ?1 WHERE mark > ?1", [kept]).map(drop)
    }

    /// The rows up to this mark have been in the database for at least `span`.
    pub fn held_for(transaction: &Transaction, span: Duration) -> Result<i64> {
        let sql = "SELECT (SELECT mark FROM ages WHERE running <= (SELECT max(running) FROM ages) - ?
            ORDER BY running DESC LIMIT 1)";
        let mark: Option<i64> =
            transaction.prepare_cached(sql)?.query_row([span.as_secs() as i64], |row| row.get(0))?;
        Ok(mark.unwrap_or(i64::MIN))
    }
}
