//! The messages of payments that settle without the payee's answer. Each is synced before its payment is signed, and is
//! kept in case the payee [asks for it](super::reminders).

use std::path::Path;

use rusqlite::{Transaction, params};
use switchyard_client::FileError;
use switchyard_types::{Digest, Timestamp};

use crate::config::{DAY, HISTORY_DAYS};
use crate::database::{self, Readers, Writer};
use crate::problem::Result;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS sent (time INTEGER NOT NULL, digest BLOB NOT NULL UNIQUE, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_time ON sent (time)";
/// Each commit drops up to this many old messages more than it adds.
const PRUNING_LEAD_MESSAGES: usize = 100;

pub struct Sent {
    /// By the network's clock.
    pub time: Timestamp,
    /// The one in the payment's line.
    pub digest: Digest,
    pub message: String,
}

pub struct Outbox {
    readers: Readers,
    writer: Writer<Sent>,
}

impl Outbox {
    pub fn open(data: &Path) -> Result<Self, FileError> {
        let path = data.join("outbox.db");
        let database = database::open(&path, SETTINGS, TABLES)?;
        Ok(Self { readers: database.readers(), writer: Writer::start("outbox", database, store) })
    }

    pub async fn add(&self, sent: Sent) -> Result<()> {
        self.writer.write(sent).await
    }

    pub fn message(&self, digest: Digest) -> Result<Option<String>> {
        Ok(self
            .readers
            .query("SELECT message FROM sent WHERE digest = ?", [digest.0], |row| row.get(0))?
            .pop())
    }
}

/// A repeat renews the time, since it may be the try that pays.
fn store(transaction: &Transaction, all: &[Sent]) -> rusqlite::Result<()> {
    let insert = "INSERT INTO sent VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET time = max(time, ?1)";
    for Sent { time, digest, message } in all {
        transaction.prepare_cached(insert)?.execute(params![time.0 as i64, digest.0, message])?;
    }
    let prune = "DELETE FROM sent WHERE rowid IN (SELECT rowid FROM sent WHERE time < ? LIMIT ?)";
    // The payee counts its days from the payment's block, which is a little later.
    let keep_from = time::ago(DAY * (HISTORY_DAYS + 1), all[0].time);
    let most = all.len() + PRUNING_LEAD_MESSAGES;
    transaction.prepare_cached(prune)?.execute([keep_from.0 as i64, most as i64]).map(drop)
}
