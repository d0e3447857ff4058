//! The notices that the adapter has sent and received, in `notices.db`.

use std::path::Path;
use std::time::Duration;

use rusqlite::{Transaction, params};
use switchyard_client::{FileError, now};
use switchyard_types::{AccountId, Digest, Timestamp};

use crate::database::{self, Ages, Readers, Writer};
use crate::problem::Result;
use crate::tag::Tag;
use crate::time;

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS notices (number INTEGER PRIMARY KEY, stamp INTEGER NOT NULL, time INTEGER NOT NULL,
        state INTEGER NOT NULL, digest BLOB NOT NULL, account INTEGER NOT NULL, tag BLOB NOT NULL, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_digest ON notices (digest);
    CREATE INDEX IF NOT EXISTS by_tag ON notices (tag)";
const PAGE_NOTICES_MAX: u32 = 50;

#[derive(Clone, Copy)]
pub enum State {
    Received = 0,
    Unsent = 1,
    /// The other adapter has taken it or has refused it.
    Sent = 2,
}

pub struct Kept {
    pub digest: Digest,
    /// That of the member's bank which has sent or received it.
    pub account: AccountId,
    pub tag: Tag,
    pub message: String,
}

/// A place among the received notices. A restored database gives its numbers out again, so each row has a random stamp too.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    pub number: i64,
    pub stamp: i64,
}

pub struct Store {
    readers: Readers,
    pub writer: Writer<(Kept, State)>,
}

impl Store {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let database = database::open(&data.join("notices.db"), "PRAGMA synchronous = FULL", TABLES)?;
        let (readers, mut ages) = (database.readers(), Ages::new(keeping));
        let writer = Writer::start("notices", database, move |transaction, all| {
            all.iter().try_for_each(|(kept, state)| put(transaction, kept, *state))?;
            let newest = transaction.query_row("SELECT max(number) FROM notices", [], |row| row.get(0))?;
            ages.note(transaction, newest)?;
            let bounds = [Ages::held_for(transaction, keeping)?, time::ago(keeping, now()).0 as i64];
            transaction.execute("DELETE FROM notices WHERE number <= ? AND time < ?", bounds).map(drop)
        });
        Ok(Self { readers, writer })
    }

    pub fn has_sent(&self, digest: Digest) -> Result<bool> {
        let sql = "SELECT 1 FROM notices WHERE digest = ? AND state != ?";
        Ok(!self.readers.query(sql, params![digest.0, State::Received as i64], |_| Ok(()))?.is_empty())
    }

    /// How many of the account's notices with this tag are not the one with this `digest`.
    pub fn others(&self, Kept { digest, account, tag, .. }: &Kept, are_received: bool) -> Result<u32> {
        let sql =
            "SELECT count(*) FROM notices WHERE tag = ? AND account = ? AND digest != ? AND (state = ?) = ?";
        let values = params![tag.0, account.0, digest.0, State::Received as i64, are_received];
        Ok(self.readers.query(sql, values, |row| row.get(0))?.remove(0))
    }

    /// The next notices in this `state`, with their times. It begins again if it does not know the cursor.
    pub fn page(&self, state: State, after: Cursor) -> Result<Vec<(Cursor, Timestamp, Kept)>> {
        let sql = "SELECT number, stamp, time, digest, account, tag, message FROM notices WHERE state = ?
            AND number > coalesce((SELECT number FROM notices WHERE number = ? AND stamp = ?), 0) ORDER BY number LIMIT ?";
        Ok(self.readers.query(
            sql,
            params![state as i64, after.number, after.stamp, PAGE_NOTICES_MAX],
            |row| {
                let (number, stamp, time, digest, account, tag, message): (_, _, i64, _, _, _, _) =
                    row.try_into()?;
                let kept =
                    Kept { digest: Digest(digest), account: AccountId(account), tag: Tag(tag), message };
                Ok((Cursor { number, stamp }, Timestamp(time as u64), kept))
            },
        )?)
    }
}

/// Two banks at one adapter have a notice twice, as sent and as received.
fn put(
    transaction: &Transaction,
    Kept { digest, account, tag, message }: &Kept,
    state: State,
) -> rusqlite::Result<()> {
    let update = "UPDATE notices SET state = ?1 WHERE digest = ?2 AND (state = ?3) = (?1 = ?3)";
    if transaction.execute(update, params![state as i64, digest.0, State::Received as i64])? == 0 {
        let stamp = (rand::random::<u64>() >> 1) as i64;
        let values = params![stamp, now().0 as i64, state as i64, digest.0, account.0, tag.0, message];
        transaction.execute("INSERT INTO notices VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)", values)?;
    }
    Ok(())
}
