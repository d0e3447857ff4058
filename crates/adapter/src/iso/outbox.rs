//! The payer's copies of its messages. Each is synced before its payment is signed, and is kept in case the payee
//! [asks for it](super::reminders) or the bank uses its ids again. No payee asks for a pacs.008, so only its summary is kept.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, params};
use switchyard_client::FileError;
use switchyard_iso20022::summary::Summary;
use switchyard_types::{Digest, Timestamp, encode};
use tokio::sync::watch;

use super::mirror::LIST_BYTES_AMPLE;
use crate::books::booked::Booked;
use crate::config::{DAY, HISTORY_DAYS};
use crate::database::{self, Ages, Readers, Writer, decode};
use crate::problem::Result;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS sent (time INTEGER NOT NULL, digest BLOB NOT NULL UNIQUE, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_time ON sent (time);
    CREATE TABLE IF NOT EXISTS details (number INTEGER PRIMARY KEY, digest BLOB NOT NULL, salt BLOB NOT NULL, summary BLOB)";
/// Release 0.8.0 keeps no details, and may give the number of a row to another.
const DETAILS: &str =
    "sent JOIN details ON number = sent.rowid AND details.digest = sent.digest WHERE sent.digest = ?";
/// For the rows of release 0.8.0, which have no details, and have the names in a pacs.008.
const EARLIER_KEEPING: Duration = DAY.saturating_mul(HISTORY_DAYS + 1);
/// Each commit drops up to this many old messages more than it adds.
const PRUNING_LEAD_MESSAGES: usize = 100;
/// Tries are stored nearly in the order of their times.
const DISORDER_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    /// That of the try by the network's clock, or that of the block once this very copy is known to have paid.
    pub time: Timestamp,
    /// The one in the payment's line.
    pub digest: Digest,
    /// With it, the message can be known and delivered after the adapter has got another `salt_file`.
    pub salt: [u8; 32],
    /// It is empty if there is a `summary`.
    pub message: String,
    pub summary: Option<Summary>,
    /// No earlier try with this digest has paid, so the copy of any gives way.
    pub is_new: bool,
}

pub struct Outbox {
    readers: Readers,
    writer: Writer<Sent>,
}

impl Outbox {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let database = database::open(&data.join("outbox.db"), SETTINGS, TABLES)?;
        // The payee counts its days from the payment's block, which is a little later.
        let keeping = keeping + DAY;
        let (readers, mut ages) = (database.readers(), Ages::new(keeping));
        let writer = Writer::start("outbox", database, move |transaction, all| {
            store(transaction, all, keeping, &mut ages)
        });
        Ok(Self { readers, writer })
    }

    pub async fn add(&self, sent: Sent) -> Result<()> {
        self.writer.write(sent).await
    }

    pub fn check_custody(&self) -> Result<()> {
        Ok(self.readers.check_custody()?)
    }

    pub fn commits(&self) -> watch::Receiver<()> {
        self.writer.commits.clone()
    }

    /// The next copies after the one with this `digest` and `time`, or else the oldest. Another try moves a copy to the end, and
    /// the time then shows where it has been.
    pub fn after(&self, (digest, time): (Digest, Timestamp)) -> Result<Vec<Sent>> {
        let rest = "sent.rowid > coalesce((SELECT iif(time = ?2, rowid,
                (SELECT min(rowid + 0) - 1 FROM sent INDEXED BY by_time WHERE time >= ?3))
            FROM sent WHERE digest = ?1), 0) ORDER BY sent.rowid";
        self.copies(rest, params![digest.0, time.0 as i64, time.0 as i64 - DISORDER_MAX.as_micros() as i64])
    }

    /// Some of the last copies, from the newest back.
    pub fn newest(&self) -> Result<Vec<Sent>> {
        self.copies("TRUE ORDER BY sent.rowid DESC", [])
    }

    /// None of them replaces a copy that another outbox has.
    fn copies(&self, rest: &str, values: impl rusqlite::Params) -> Result<Vec<Sent>> {
        let sql = format!(
            "SELECT time, sent.digest, salt, message, summary
             FROM sent JOIN details ON number = sent.rowid AND details.digest = sent.digest WHERE {rest}"
        );
        Ok(self.readers.query_up_to(LIST_BYTES_AMPLE, &sql, values, |row| {
            let (time, digest, salt, message): (i64, _, _, _) = row.try_into()?;
            let summary = row.get_ref(4)?.as_blob_or_null()?.map(|_| decode(row, 4)).transpose()?;
            Ok(Sent {
                time: Timestamp(time as u64),
                digest: Digest(digest),
                salt,
                message,
                summary,
                is_new: false,
            })
        })?)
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
        let sql = "SELECT message FROM sent WHERE digest = ? AND message != ''";
        Ok(self.readers.query(sql, [digest.0], |row| row.get(0))?.pop())
    }

    /// None if it has the whole message.
    pub fn summary(&self, booked: &Booked) -> Result<Option<Summary>> {
        let sql = format!("SELECT summary FROM {DETAILS} AND summary NOT NULL");
        Ok(self
            .readers
            .query(&sql, [booked.line.detail.digest.map(|its| its.0)], |row| decode(row, 0))?
            .pop())
    }

    pub fn salt(&self, booked: &Booked) -> Result<Option<[u8; 32]>> {
        let sql = format!("SELECT salt FROM {DETAILS}");
        Ok(self.readers.query(&sql, [booked.line.detail.digest.map(|its| its.0)], |row| row.get(0))?.pop())
    }
}

fn store(
    transaction: &Transaction,
    all: &[Sent],
    keeping: Duration,
    ages: &mut Ages,
) -> rusqlite::Result<()> {
    let insert = "INSERT INTO sent VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
    let detail = "INSERT INTO details VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET digest = ?2, salt = ?3, summary = ?4";
    for Sent { time, digest, salt, message, summary, is_new } in all {
        if *is_new {
            transaction.prepare_cached("DELETE FROM sent WHERE digest = ?")?.execute([digest.0])?;
        }
        if transaction.prepare_cached(insert)?.execute(params![time.0 as i64, digest.0, message])? > 0 {
            let values =
                params![transaction.last_insert_rowid(), digest.0, salt, summary.as_ref().map(encode)];
            transaction.prepare_cached(detail)?.execute(values)?;
        }
    }
    let newest =
        transaction.prepare_cached("SELECT max(rowid) FROM sent")?.query_row([], |row| row.get(0))?;
    ages.note(transaction, newest)?;
    let most = all.len() + PRUNING_LEAD_MESSAGES;
    let earlier = "rowid < (SELECT min(number) FROM details)";
    for (rows, keeping) in [("time < ?1", keeping), (earlier, EARLIER_KEEPING)] {
        let prune = format!(
            "DELETE FROM sent WHERE rowid IN (SELECT rowid FROM sent WHERE {rows} LIMIT ?2)
             AND time + 0 < ?1 AND rowid + 0 <= ?3"
        );
        let bounds =
            [time::ago(keeping, all[0].time).0 as i64, most as i64, Ages::held_for(transaction, keeping)?];
        transaction.prepare_cached(&prune)?.execute(bounds)?;
    }
    let orphans = "DELETE FROM details WHERE number IN
        (SELECT number FROM details WHERE number < (SELECT min(rowid) FROM sent) LIMIT ?)";
    transaction.prepare_cached(orphans)?.execute([2 * most as i64]).map(drop)
}

#[cfg(test)]
mod tests {
    use switchyard_client::now;

    use super::*;

    #[tokio::test]
    async fn another_try_of_a_standbys_last_copy_hides_none_of_those_in_between() {
        let (folder, began) = (tempfile::tempdir().unwrap(), now());
        let outbox = Outbox::open(folder.path(), DAY).unwrap();
        let place = |name: u8, minutes: u64| (Digest([name; 32]), began + Duration::from_secs(60 * minutes));
        for (digest, time) in [place(1, 0), place(2, 10), place(3, 20), place(2, 30), place(4, 40)] {
            let sent =
                Sent { time, digest, salt: [0; 32], message: "text".into(), summary: None, is_new: true };
            outbox.add(sent).await.unwrap();
        }
        let after = |place| Vec::from_iter(outbox.after(place).unwrap().iter().map(|its| its.digest.0[0]));
        assert_eq!(after(place(2, 30)), [4]);
        assert_eq!(after(place(9, 30)), [1, 3, 2, 4]);
        assert_eq!(after(place(2, 10)), [3, 2, 4]);
    }

    #[test]
    fn a_copy_lasts_as_long_as_the_index_and_one_of_release_0_8_0_for_six_days() {
        let (folder, keeping) = (tempfile::tempdir().unwrap(), DAY * 35);
        let mut database = database::open(&folder.path().join("outbox.db"), SETTINGS, TABLES).unwrap();
        let sent = |days: u8| {
            let (time, digest) = (time::ago(DAY * days.into(), now()), Digest([days; 32]));
            Sent { time, digest, salt: [0; 32], message: days.to_string(), summary: None, is_new: true }
        };
        let kept: (String, u32) = database
            .write(|transaction| {
                for Sent { time, digest, message, .. } in [7, 5].map(sent) {
                    transaction.execute(
                        "INSERT INTO sent VALUES (?, ?, ?)",
                        params![time.0 as i64, digest.0, message],
                    )?;
                }
                store(transaction, &[36, 34].map(sent), keeping, &mut Ages::new(keeping))?;
                // The adapter has since run for longer than any is kept.
                transaction.execute("INSERT INTO ages VALUES (?, 4)", [40 * DAY.as_secs() as i64])?;
                store(transaction, &[sent(0)], keeping, &mut Ages::new(keeping))?;
                let all = "SELECT group_concat(message ORDER BY rowid), count(*) FROM sent";
                transaction.query_row(all, [], |row| row.try_into())
            })
            .unwrap();
        assert_eq!(kept, ("5,34,0".into(), 3));
    }
}
