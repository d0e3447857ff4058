//! The messages that other banks have sent. The chain does not have them, so each is synced before its sender is answered.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{ToSql, Transaction, params};
use switchyard_client::{Client, FileError, now};
use switchyard_types::{AccountId, GenerationMark, GenerationPlace, Height, encode};
use tokio::time::{Instant, timeout_at};

use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::database::{self, Readers, Writer, decode};
use crate::problem::Result;
use crate::tag::Tag;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS letters
        (number INTEGER PRIMARY KEY, tag BLOB NOT NULL, payee INTEGER NOT NULL, line BLOB NOT NULL, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_tag ON letters (tag);
    CREATE TABLE IF NOT EXISTS compared (place BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS missing (number INTEGER PRIMARY KEY, payer INTEGER NOT NULL, line BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS by_payer ON missing (payer)";
/// A page looks at so many of all callers' letters.
const PAGE_LETTERS_MAX: usize = 500;
/// Each commit drops up to this many old letters more than it adds.
const PRUNING_LEAD_LETTERS: usize = 100;

/// A payment's line, as its receipt has shown it.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Proved {
    pub generation: GenerationMark,
    pub booked: Booked,
}

impl Proved {
    /// Whether its block has outlasted the recoveries that `client` has heard of.
    pub fn stands(&self, client: &Client) -> bool {
        self.generation == client.generation().mark()
            || matches!(client.epochs().place_of(self.generation),
                GenerationPlace::Earlier { last } if self.booked.height <= last.height)
    }
}

pub struct Letter {
    pub proved: Proved,
    pub message: String,
}

/// Up to this block, each line that needs a letter has one or has been listed as missing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Compared {
    pub generation: GenerationMark,
    pub height: Height,
}

pub enum Change {
    Add(Box<Letter>),
    /// The comparison has come this far, and has found these further lines without letters.
    Compared(Compared, Vec<Proved>),
    NoLongerMissing(i64),
}

pub struct Inbox {
    readers: Readers,
    writer: Writer<Change>,
}

impl Inbox {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let path = data.join("inbox.db");
        let database = database::open(&path, SETTINGS, TABLES)?;
        let readers = database.readers();
        let writer =
            Writer::start("inbox", database, move |transaction, all| store(transaction, all, keeping));
        Ok(Self { readers, writer })
    }

    pub async fn change(&self, change: Change) -> Result<()> {
        self.writer.write(change).await
    }

    /// The last block that has been [compared](Compared) and still stands.
    pub fn compared(&self, client: &Client) -> Result<Height> {
        let noted = self.readers.query("SELECT place FROM compared", [], |row| decode(row, 0))?.pop();
        let Some(Compared { generation, height }) = noted else { return Ok(Height(0)) };
        Ok(match client.epochs().place_of(generation) {
            GenerationPlace::Current => height,
            GenerationPlace::Earlier { last } => height.min(last.height),
            GenerationPlace::Superseded | GenerationPlace::Unknown => Height(0),
        })
    }

    /// The newest of the lines from `payer` that are listed as missing under a number `below` that one, with their numbers.
    pub fn missing(&self, payer: AccountId, below: i64, most: u32) -> Result<Vec<(i64, Proved)>> {
        let sql =
            "SELECT number, line FROM missing WHERE payer = ? AND number < ? ORDER BY number DESC LIMIT ?";
        Ok(self
            .readers
            .query(sql, params![payer.0, below, most], |row| Ok((row.get(0)?, decode(row, 1)?)))?)
    }

    pub fn has(&self, booked: &Booked) -> Result<bool> {
        let filed = self.with_tag(Tag(booked.line.detail.tag.unwrap_or_default()))?;
        Ok(filed.iter().any(|its| its.booked == *booked))
    }

    pub fn with_tag(&self, tag: Tag) -> Result<Vec<Proved>> {
        Ok(self
            .readers
            .query("SELECT line FROM letters WHERE tag = ? ORDER BY number", [tag.0], |row| decode(row, 0))?)
    }

    /// The caller's next letters after the one with this number, and the number to go on from. It waits up to `wait` for one.
    /// It leaves out those whose payments have been undone.
    pub async fn page(
        &self,
        client: &Client,
        caller: &Caller,
        mut after: i64,
        wait: Duration,
    ) -> Result<(Vec<Letter>, i64)> {
        let (deadline, mut commits) = (Instant::now() + wait, self.writer.commits.clone());
        loop {
            commits.mark_unchanged();
            let sql =
                "SELECT number, payee, line, message FROM letters WHERE number > ? ORDER BY number LIMIT ?";
            let seen = self.readers.query(sql, [after, PAGE_LETTERS_MAX as i64], |row| {
                after = row.get(0)?;
                let letter = || Ok(Letter { proved: decode(row, 2)?, message: row.get(3)? });
                caller.lists(AccountId(row.get(1)?)).then(letter).transpose()
            })?;
            let is_end = seen.len() < PAGE_LETTERS_MAX;
            let letters = Vec::from_iter(seen.into_iter().flatten().filter(|its| its.proved.stands(client)));
            if !letters.is_empty()
                || is_end
                    && (Instant::now() >= deadline || timeout_at(deadline, commits.changed()).await.is_err())
            {
                return Ok((letters, after));
            }
            tokio::task::yield_now().await;
        }
    }
}

/// Numbers follow the clock. So they go on rising if the database is lost or restored, and a reader's cursor skips nothing new.
fn store(transaction: &Transaction, changes: &[Change], keeping: Duration) -> rusqlite::Result<()> {
    let insert =
        "INSERT INTO letters VALUES (max(?, (SELECT coalesce(max(number), 0) + 1 FROM letters)), ?, ?, ?, ?)";
    let run = |sql, values: &[&dyn ToSql]| transaction.prepare_cached(sql)?.execute(values).map(drop);
    let mut block_time = None;
    for change in changes {
        match change {
            Change::Add(letter) => {
                let Booked { line, time, .. } = &letter.proved.booked;
                let (tag, payee) = (line.detail.tag, line.transfer.to.0);
                run(insert, params![now().0 as i64, tag, payee, encode(&letter.proved), letter.message])?;
                block_time = Some(*time);
            }
            Change::Compared(compared, missing) => {
                run("DELETE FROM compared", &[])?;
                run("INSERT INTO compared VALUES (?)", params![encode(compared)])?;
                for proved in missing {
                    let payer = proved.booked.line.transfer.from.0;
                    run("INSERT INTO missing VALUES (NULL, ?, ?)", params![payer, encode(proved)])?;
                }
            }
            Change::NoLongerMissing(number) => run("DELETE FROM missing WHERE number = ?", params![number])?,
        }
    }
    let Some(block_time) = block_time else { return Ok(()) };
    let prune = "DELETE FROM letters WHERE number IN (SELECT number FROM letters WHERE number < ? LIMIT ?)";
    let (keep_from, most) = (time::ago(keeping, block_time), changes.len() + PRUNING_LEAD_LETTERS);
    run(prune, params![keep_from.0 as i64, most as i64])
}
