//! The notices that the adapter has sent and received, in `notices.db`.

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
const PAGE_NOTICES_MAX: u32 = 50;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum State {
    Received = 0,
    Unsent = 1,
    /// The other adapter has taken it or has refused it.
    Sent = 2,
}

#[derive(BorshSerialize, BorshDeserialize)]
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

pub struct Store {
    readers: Readers,
    writer: Writer<(Kept, State, Timestamp)>,
    keeping: Duration,
}

impl Store {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let database = database::open(&data.join("notices.db"), "PRAGMA synchronous = FULL", TABLES)?;
        let (readers, mut ages) = (database.readers(), Ages::new(keeping));
        let writer = Writer::start("notices", database, move |transaction, all| {
            all.iter().try_for_each(|(kept, state, time)| put(transaction, kept, *state, *time))?;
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

    pub async fn keep(&self, kept: Kept, state: State) -> Result<()> {
        self.writer.write((kept, state, now())).await
    }

    /// A copy has the age of its original.
    pub async fn copy(&self, Row { kept, state, time, .. }: Row) -> Result<()> {
        self.writer.write((kept, state, time)).await
    }

    /// Whether this store may have had the `row` and dropped it. A bank would then take its copy for a new notice.
    pub fn may_have_dropped(&self, row: &Row) -> bool {
        row.time < time::ago(self.keeping, now())
    }

    /// How many of the account's notices with this tag are not the one with this `digest`.
    pub fn others(&self, Kept { digest, account, tag, .. }: &Kept, are_received: bool) -> Result<u32> {
        let sql =
            "SELECT count(*) FROM notices WHERE tag = ? AND account = ? AND digest != ? AND (state = ?) = ?";
        let values = params![tag.0, account.0, digest.0, State::Received as i64, are_received];
        Ok(self.readers.query(sql, values, |row| row.get(0))?.remove(0))
    }

    /// The next notices, in this `state` or in any. It begins again if it does not know the cursor.
    pub fn page(&self, state: Option<State>, after: Cursor) -> Result<Vec<Row>> {
        let sql = "SELECT number, stamp, time, state, digest, account, tag, message, evidence FROM notices
            WHERE state = coalesce(?, state)
            AND number > coalesce((SELECT number FROM notices WHERE number = ? AND stamp = ?), 0) ORDER BY number LIMIT ?";
        let values = params![state.map(|state| state as i64), after.number, after.stamp, PAGE_NOTICES_MAX];
        Ok(self.readers.query(sql, values, |row| {
            let (number, stamp, time, state, digest, account, tag, message): (_, _, i64, u8, _, _, _, _) =
                row.try_into()?;
            let (digest, account, tag) = (Digest(digest), AccountId(account), Tag(tag));
            Ok(Row {
                place: Cursor { number, stamp },
                time: Timestamp(time as u64),
                state: [State::Received, State::Unsent, State::Sent][usize::from(state)],
                kept: Kept { digest, account, tag, message, evidence: decode(row, 8)? },
            })
        })?)
    }
}

/// Two banks at one adapter have a notice twice, as sent and as received. A new state takes a new row, so that a standby hears of it.
fn put(transaction: &Transaction, kept: &Kept, state: State, time: Timestamp) -> rusqlite::Result<()> {
    let (Kept { digest, account, tag, message, evidence }, state) = (kept, state as i64);
    let outdated = "DELETE FROM notices WHERE digest = ?1 AND state != ?2 AND ?3 NOT IN (state, ?2)";
    transaction.execute(outdated, params![digest.0, state, State::Received as i64])?;
    let insert = "INSERT INTO notices SELECT NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8
        WHERE NOT EXISTS (SELECT * FROM notices WHERE digest = ?4 AND state = ?3)";
    let stamp = (rand::random::<u64>() >> 1) as i64;
    let values = params![stamp, time.0 as i64, state, digest.0, account.0, tag.0, message, encode(evidence)];
    transaction.execute(insert, values).map(drop)
}
