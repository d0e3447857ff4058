//! The notices that the adapter has sent and received, in `notices.db`.
//!
//! Rows are only appended, and dropped for their age, so every cursor stays good. A sent notice has the state of its last row.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, params};
use switchyard_client::{FileError, now};
use switchyard_types::{AccountId, Digest, Timestamp, encode};
use tokio::sync::watch;

use super::signing::Evidence;
use crate::database::{self, Ages, Readers, Writer, decode};
use crate::problem::Result;
use crate::tag::Tag;
use crate::time;

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS notices (number INTEGER PRIMARY KEY, stamp INTEGER NOT NULL, time INTEGER NOT NULL,
        state INTEGER NOT NULL, digest BLOB NOT NULL, account INTEGER NOT NULL, tag BLOB NOT NULL, message TEXT NOT NULL,
        evidence BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS by_digest ON notices (digest);
    CREATE INDEX IF NOT EXISTS by_tag ON notices (tag)";
pub const PAGE_NOTICES_MAX: usize = 50;
const ROWS: &str = "SELECT number, stamp, time, state, digest, account, tag, message, evidence FROM notices";

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum State {
    Received = 0,
    Unsent = 1,
    /// The other adapter has taken it. Release 0.9.0 also gives this to one that was refused.
    Sent = 2,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    pub digest: Digest,
    /// That of the member's bank which has sent or received it.
    pub account: AccountId,
    pub tag: Tag,
    pub message: String,
    /// A received one has it.
    pub evidence: Option<Evidence>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub place: Cursor,
    pub time: Timestamp,
    pub state: State,
    pub kept: Kept,
}

/// A place among the notices. A restored database gives its numbers out again, so each row has a random stamp too.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub number: i64,
    pub stamp: i64,
}

enum Change {
    /// It is left out if the store knows as much of the notice.
    Add(Kept, State, Timestamp),
    /// It is left out if that is the sent notice's state.
    Turn(Kept, State),
}

pub struct Store {
    readers: Readers,
    writer: Writer<Vec<Change>>,
    keeping: Duration,
}

impl Store {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let database = database::open(&data.join("notices.db"), "PRAGMA synchronous = FULL", TABLES)?;
        let (readers, mut ages) = (database.readers(), Ages::new(keeping));
        let writer = Writer::start("notices", database, move |transaction, all: &[Vec<Change>]| {
            all.iter().flatten().try_for_each(|change| apply(transaction, change))?;
            let newest = transaction.query_row("SELECT max(number) FROM notices", [], |row| row.get(0))?;
            ages.note(transaction, newest)?;
            let bounds = [Ages::held_for(transaction, keeping)?, time::ago(keeping, now()).0 as i64];
            transaction.execute("DELETE FROM notices WHERE number <= ? AND time < ?", bounds).map(drop)
        });
        Ok(Self { readers, writer, keeping })
    }

    pub fn commits(&self) -> watch::Receiver<()> {
        self.writer.commits.clone()
    }

    pub async fn add(&self, kept: Kept, state: State) -> Result<()> {
        self.writer.write(vec![Change::Add(kept, state, now())]).await
    }

    /// Notes whether the other adapter has a sent notice.
    pub async fn note(&self, kept: Kept, is_taken: bool) -> Result<()> {
        self.writer.write(vec![Change::Turn(kept, if is_taken { State::Sent } else { State::Unsent })]).await
    }

    /// A copy has the age of its original.
    pub async fn copy(&self, rows: Vec<Row>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.writer
            .write(rows.into_iter().map(|row| Change::Add(row.kept, row.state, row.time)).collect())
            .await
    }

    /// Whether this store may have had a notice of this `time` and dropped it. A bank would then take its copy for a new one.
    pub fn may_have_dropped(&self, time: Timestamp) -> bool {
        time < time::ago(self.keeping, now())
    }

    pub fn has_received(&self, digest: Digest) -> Result<bool> {
        let sql = "SELECT 1 FROM notices WHERE digest = ? AND state = ?";
        Ok(!self.readers.query(sql, params![digest.0, State::Received as i64], |_| Ok(()))?.is_empty())
    }

    pub fn sent(&self, digest: Digest) -> Result<Option<Kept>> {
        let sql = format!("{ROWS} WHERE digest = ? AND state != ? LIMIT 1");
        Ok(self
            .readers
            .query(&sql, params![digest.0, State::Received as i64], read)?
            .pop()
            .map(|row| row.kept))
    }

    /// The texts of the account's notices with this tag that are not the one with this `digest`.
    pub fn others(
        &self,
        Kept { digest, account, tag, .. }: &Kept,
        are_received: bool,
    ) -> Result<Vec<String>> {
        let sql =
            "SELECT message FROM notices WHERE tag = ? AND account = ? AND digest != ? AND (state = ?) = ?
            GROUP BY digest";
        let values = params![tag.0, account.0, digest.0, State::Received as i64, are_received];
        Ok(self.readers.query(sql, values, |row| row.get(0))?)
    }

    /// The next rows, in this `state` or in any. It begins again if it does not know the cursor.
    pub fn page(&self, state: Option<State>, after: Cursor) -> Result<Vec<Row>> {
        let sql = format!(
            "{ROWS} WHERE state = coalesce(?, state)
            AND number > coalesce((SELECT number FROM notices WHERE number = ? AND stamp = ?), 0) ORDER BY number LIMIT ?"
        );
        let values =
            params![state.map(|state| state as i64), after.number, after.stamp, PAGE_NOTICES_MAX as i64];
        Ok(self.readers.query(&sql, values, read)?)
    }

    /// The cursor after all rows.
    pub fn end(&self) -> Result<Cursor> {
        let last = self.readers.query(&format!("{ROWS} ORDER BY number DESC LIMIT 1"), [], read)?.pop();
        Ok(last.map(|row| row.place).unwrap_or_default())
    }

    pub fn check_custody(&self) -> Result<()> {
        Ok(self.readers.check_custody()?)
    }
}

fn read(row: &rusqlite::Row) -> rusqlite::Result<Row> {
    let (number, stamp, time, state, digest, account, tag, message): (_, _, i64, u8, _, _, _, _) =
        row.try_into()?;
    let (digest, account, tag) = (Digest(digest), AccountId(account), Tag(tag));
    Ok(Row {
        place: Cursor { number, stamp },
        time: Timestamp(time as u64),
        state: [State::Received, State::Unsent, State::Sent][usize::from(state)],
        kept: Kept { digest, account, tag, message, evidence: decode(row, 8)? },
    })
}

/// Two banks at one adapter have a notice twice, as sent and as received.
fn apply(transaction: &Transaction, change: &Change) -> rusqlite::Result<()> {
    let (Change::Add(kept, state, _) | Change::Turn(kept, state)) = change;
    let Kept { digest, account, tag, message, evidence } = kept;
    let states: Vec<i64> = transaction
        .prepare_cached("SELECT state FROM notices WHERE digest = ?1 AND (state = ?2) = ?3 ORDER BY number")?
        .query_map(params![digest.0, State::Received as i64, *state == State::Received], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    let state = *state as i64;
    let time = match change {
        Change::Add(.., time) if states.iter().all(|its| *its < state) => *time,
        Change::Turn(..) if states.last() != Some(&state) => now(),
        _ => return Ok(()),
    };
    let stamp = (rand::random::<u64>() >> 1) as i64;
    let values = params![stamp, time.0 as i64, state, digest.0, account.0, tag.0, message, encode(evidence)];
    transaction.execute("INSERT INTO notices VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?)", values).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::DAY;

    fn kept(name: u8) -> Kept {
        let (digest, tag) = (Digest([name; 32]), Tag([0; 16]));
        Kept { digest, account: AccountId(0), tag, message: name.to_string(), evidence: None }
    }

    fn after(store: &Store, cursor: Cursor) -> Vec<(u8, State)> {
        store.page(None, cursor).unwrap().iter().map(|row| (row.kept.digest.0[0], row.state)).collect()
    }

    #[tokio::test]
    async fn a_delivery_spoils_no_cursor_and_neither_a_repeat_nor_a_copy_adds_a_row() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), DAY).unwrap();
        store.add(kept(1), State::Received).await.unwrap();
        store.add(kept(2), State::Unsent).await.unwrap();
        let cursor = store.end().unwrap();
        for is_taken in [false, true, true, false, true] {
            store.note(kept(2), is_taken).await.unwrap();
            store.add(kept(2), State::Unsent).await.unwrap();
            store.copy(store.page(None, Cursor::default()).unwrap()).await.unwrap();
        }
        assert_eq!(after(&store, cursor), [(2, State::Sent), (2, State::Unsent), (2, State::Sent)]);
        assert_eq!(store.others(&kept(3), false).unwrap(), ["2"]);
    }
}
