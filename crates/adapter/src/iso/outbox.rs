//! The payer's copies of its messages. Each is synced before its payment is signed, and is kept in case the payee
//! [asks for it](super::reminders) or the bank uses its ids again.

use std::path::Path;
use std::time::Duration;

use rusqlite::{Transaction, params};
use switchyard_client::FileError;
use switchyard_types::{Digest, Timestamp};

use crate::config::{DAY, HISTORY_DAYS};
use crate::database::{self, Ages, Readers, Writer};
use crate::problem::Result;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS sent (time INTEGER NOT NULL, digest BLOB NOT NULL UNIQUE, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_time ON sent (time)";
/// The payee counts its days from the payment's block, which is a little later.
const KEEPING: Duration = DAY.saturating_mul(HISTORY_DAYS + 1);
/// Each commit drops up to this many old messages more than it adds.
const PRUNING_LEAD_MESSAGES: usize = 100;

pub struct Sent {
    /// That of the try by the network's clock, or that of the block once this very copy is known to have paid.
    pub time: Timestamp,
    /// The one in the payment's line.
    pub digest: Digest,
    pub message: String,
    /// No earlier try with this digest has paid, so the copy of any gives way.
    pub is_new: bool,
}

pub struct Outbox {
    readers: Readers,
    writer: Writer<Sent>,
}

impl Outbox {
    pub fn open(data: &Path) -> Result<Self, FileError> {
        let database = database::open(&data.join("outbox.db"), SETTINGS, TABLES)?;
        let (readers, mut ages) = (database.readers(), Ages::new(KEEPING));
        let writer =
            Writer::start("outbox", database, move |transaction, all| store(transaction, all, &mut ages));
        Ok(Self { readers, writer })
    }

    pub async fn add(&self, sent: Sent) -> Result<()> {
        self.writer.write(sent).await
    }

    /// Whether it has a copy that may be of another try than the one which the block of this `time` has paid.
    pub fn may_be_stale(&self, digest: Digest, time: Timestamp) -> Result<bool> {
        let sql = "SELECT 1 FROM sent WHERE digest = ? AND time != ?";
        Ok(!self.readers.query(sql, params![digest.0, time.0 as i64], |_| Ok(()))?.is_empty())
    }

    /// Whether it has a copy from before this `time`.
    pub fn is_before(&self, digest: Digest, time: Timestamp) -> Result<bool> {
        let sql = "SELECT 1 FROM sent WHERE digest = ? AND time < ?";
        Ok(!self.readers.query(sql, params![digest.0, time.0 as i64], |_| Ok(()))?.is_empty())
    }

    pub fn message(&self, digest: Digest) -> Result<Option<String>> {
        Ok(self
            .readers
            .query("SELECT message FROM sent WHERE digest = ?", [digest.0], |row| row.get(0))?
            .pop())
    }
}

fn store(transaction: &Transaction, all: &[Sent], ages: &mut Ages) -> rusqlite::Result<()> {
    let insert = "INSERT INTO sent VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
    for Sent { time, digest, message, is_new } in all {
        if *is_new {
            transaction.prepare_cached("DELETE FROM sent WHERE digest = ?")?.execute([digest.0])?;
        }
        transaction.prepare_cached(insert)?.execute(params![time.0 as i64, digest.0, message])?;
    }
    let newest =
        transaction.prepare_cached("SELECT max(rowid) FROM sent")?.query_row([], |row| row.get(0))?;
    ages.note(transaction, newest)?;
    let prune =
        "DELETE FROM sent WHERE rowid IN (SELECT rowid FROM sent WHERE time < ? LIMIT ?) AND rowid + 0 <= ?";
    let (keep_from, most) = (time::ago(KEEPING, all[0].time), all.len() + PRUNING_LEAD_MESSAGES);
    let bounds = [keep_from.0 as i64, most as i64, Ages::held_for(transaction, KEEPING)?];
    transaction.prepare_cached(prune)?.execute(bounds).map(drop)
}
