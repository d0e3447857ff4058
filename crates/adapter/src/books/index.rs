//! The member's lines of an unbroken range of blocks, by place, key, tag and hold. It can be made again from the chain, so
//! its commits are not synced: a loss of power only takes it back to an earlier block.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, Transaction, params};
use switchyard_client::{Bookmark, FeedBlock, FileError, Row};
use switchyard_types::*;

use super::booked::Booked;
use crate::database::{self, Readers, decode};
use crate::problem::Result;
use crate::tag::Tag;

const SETTINGS: &str =
    "PRAGMA synchronous = NORMAL; PRAGMA cache_size = -262144; PRAGMA wal_autocheckpoint = 32768";
/// Keys and tags are random, so each insertion rewrites a page of its index. Hence those hold only 8 bytes of a hash, and a
/// line is in as few of them as possible.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS span (owner TEXT NOT NULL, base INTEGER NOT NULL, tip INTEGER NOT NULL, bookmark TEXT);
    CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, bookmark TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS lines (place INTEGER PRIMARY KEY, key INTEGER, tag INTEGER, hold INTEGER, line BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS by_key ON lines (key) WHERE key IS NOT NULL;
    CREATE INDEX IF NOT EXISTS by_tag ON lines (tag) WHERE tag IS NOT NULL;
    CREATE INDEX IF NOT EXISTS by_hold ON lines (hold) WHERE hold IS NOT NULL";
const INDEX_BITS: u32 = 16;
/// Each commit drops up to this many old lines more than it adds.
const PRUNING_LEAD_LINES: usize = 1_000;

const _: () = assert!(limits::BLOCK_TRANSFERS_MAX < 1 << INDEX_BITS);

fn place(height: Height, index: u32) -> i64 {
    (height.0 << INDEX_BITS | u64::from(index)) as i64
}

fn mark(bytes: &[u8]) -> i64 {
    i64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A block from which a feed goes on. Block 0 needs no bookmark.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    pub height: Height,
    pub bookmark: Option<Bookmark>,
}

/// The index holds the blocks after `base`, up to `tip`.
pub struct Span {
    pub base: Height,
    pub tip: Cursor,
}

pub struct Index(Readers);

pub struct IndexWriter(Connection);

impl Index {
    pub fn open(
        data: &Path,
        network: &NetworkId,
        member: ValidatorId,
    ) -> Result<(Self, IndexWriter), FileError> {
        let (path, owner) = (data.join("index.db"), format!("member {member} of network {network}"));
        let writer = database::open(&path, SETTINGS, TABLES)?;
        let found: String = writer
            .execute("INSERT INTO span SELECT ?, 0, 0, NULL WHERE NOT EXISTS (SELECT * FROM span)", [&owner])
            .and_then(|_| writer.query_row("SELECT owner FROM span", [], |row| row.get(0)))
            .map_err(database::damaged(&path))?;
        if found != owner {
            return Err(FileError::new(data, format!("it belongs to {found}, so give another --dir")));
        }
        Ok((Self(Readers::of(path)), IndexWriter(writer)))
    }

    pub fn span(&self) -> Result<Span> {
        let mut spans = self.0.query("SELECT base, tip, bookmark FROM span", [], |row| {
            let height = |column| row.get(column).map(|height: i64| Height(height as u64));
            let bookmark = row.get::<_, Option<String>>(2)?.and_then(|text| text.parse().ok());
            Ok(Span { base: height(0)?, tip: Cursor { height: height(1)?, bookmark } })
        })?;
        Ok(spans.pop().ok_or(rusqlite::Error::QueryReturnedNoRows)?)
    }

    /// The bookmark of a block that has lines here.
    pub fn bookmark(&self, height: Height) -> Result<Option<Bookmark>> {
        let texts: Vec<String> =
            self.0
                .query("SELECT bookmark FROM blocks WHERE height = ?", [height.0 as i64], |row| row.get(0))?;
        Ok(texts.first().and_then(|text| text.parse().ok()))
    }

    /// The payments and holds from the member's accounts under `key`.
    pub fn with_key(&self, key: Tag) -> Result<Vec<Booked>> {
        let sql = "SELECT line FROM lines WHERE key = ?1 ORDER BY place";
        self.marked(sql, &key.0, |booked| Tag::key_of(&booked.line.detail) == Some(key))
    }

    /// The lines with `tag`, other than those that end holds.
    pub fn with_tag(&self, tag: Tag) -> Result<Vec<Booked>> {
        let sql = "SELECT line, place FROM lines WHERE key = ?1
                   UNION ALL SELECT line, place FROM lines WHERE tag = ?1 ORDER BY place";
        self.marked(sql, &tag.0, |booked| booked.line.detail.tag == Some(tag.0))
    }

    /// The lines that have placed and ended `hold`.
    pub fn of_hold(&self, hold: HoldId) -> Result<Vec<Booked>> {
        self.marked("SELECT line FROM lines WHERE hold = ?1 ORDER BY place", &hold.0, |its| {
            its.hold == Some(hold)
        })
    }

    pub fn end_of(&self, hold: HoldId) -> Result<Option<Booked>> {
        Ok(self.of_hold(hold)?.into_iter().find(|booked| booked.hold_end().is_some()))
    }

    fn marked(&self, sql: &str, bytes: &[u8], is_match: impl Fn(&Booked) -> bool) -> Result<Vec<Booked>> {
        let mut lines = self.0.query(sql, [mark(bytes)], |row| decode(row, 0))?;
        lines.retain(is_match);
        Ok(lines)
    }

    /// The lines of whole blocks after `after`, and the last of those blocks. It stops at `until`, or once it has `ample`.
    pub fn page(&self, after: Height, until: Height, ample: u32) -> Result<(Vec<Booked>, Height)> {
        let (start, sql) = (
            place(after.next(), 0),
            "SELECT line FROM lines WHERE place >= ? ORDER BY place LIMIT 1 OFFSET ?",
        );
        let last = self.0.query(sql, params![start, ample], |row| decode::<Booked>(row, 0))?;
        let last = last.first().map_or(until, |last| last.height.min(until));
        let sql = "SELECT line FROM lines WHERE place >= ? AND place < ? ORDER BY place";
        Ok((self.0.query(sql, [start, place(last.next(), 0)], |row| decode(row, 0))?, last))
    }
}

impl IndexWriter {
    /// Adds the next blocks, and drops some that are dated before `keep_from`.
    pub fn extend(&mut self, blocks: &[FeedBlock], keep_from: Option<Timestamp>) -> Result<()> {
        let (transaction, mut added) = (self.0.transaction()?, 0);
        let mut insert = transaction.prepare_cached("INSERT INTO lines VALUES (?, ?, ?, ?, ?)")?;
        for rows in blocks.iter().flat_map(|block| block.rows.chunk_by(|a, b| a.index == b.index)) {
            if let Some([key, tag, hold]) = marks(rows).filter(|_| rows[0].order.is_none()) {
                let booked = Booked::from(rows[0].clone());
                added += insert.execute(params![
                    place(booked.height, booked.index),
                    key,
                    tag,
                    hold,
                    encode(&booked)
                ])?;
            }
        }
        drop(insert);
        for FeedBlock { height, bookmark, .. } in blocks.iter().filter(|block| !block.rows.is_empty()) {
            transaction
                .prepare_cached("INSERT INTO blocks VALUES (?, ?)")?
                .execute(params![height.0 as i64, bookmark.to_string()])?;
        }
        if let Some(keep_from) = keep_from {
            prune(&transaction, keep_from, added + PRUNING_LEAD_LINES)?;
        }
        let last = blocks.last().expect("a feed gives at least one block");
        commit(transaction, last.height, &last.bookmark)
    }

    /// Drops the blocks after `kept`, which a recovery has given up.
    pub fn go_back(&mut self, kept: Height, bookmark: &Bookmark) -> Result<()> {
        let transaction = self.0.transaction()?;
        transaction.execute("DELETE FROM lines WHERE place >= ?", [place(kept.next(), 0)])?;
        transaction.execute("DELETE FROM blocks WHERE height > ?", [kept.0 as i64])?;
        commit(transaction, kept, bookmark)
    }

    /// Drops everything, to go on after the block at `base`.
    pub fn begin_after(&mut self, base: Height, bookmark: &Bookmark) -> Result<()> {
        let transaction = self.0.transaction()?;
        transaction.execute_batch("DELETE FROM lines; DELETE FROM blocks")?;
        transaction.execute("UPDATE span SET base = ?", [base.0 as i64])?;
        commit(transaction, base, bookmark)
    }
}

/// What a line is found by, given its `rows`. None for another member's refused line, which concerns nobody here.
fn marks(rows: &[Row]) -> Option<[Option<i64>; 3]> {
    let Row { line, outcome, hold, .. } = &rows[0];
    let is_own = rows.iter().any(|row| row.effect.posting.account == line.as_ref().actor());
    let (key, tag) = (Tag::key_of(&line.detail).filter(|_| is_own), line.detail.tag.map(Tag));
    let is_answer = matches!(line.detail.operation, Operation::Accept { .. } | Operation::Reject { .. });
    let (tag, hold) = (tag.filter(|_| tag != key && !is_answer), hold.filter(|_| outcome.is_success()));
    let marks = [key.map(|key| mark(&key.0)), tag.map(|tag| mark(&tag.0)), hold.map(|hold| mark(&hold.0))];
    (is_own || outcome.is_success()).then_some(marks)
}

fn prune(transaction: &Transaction, keep_from: Timestamp, ample_lines: usize) -> Result<()> {
    let (mut first, mut dropped) =
        (transaction.prepare_cached("SELECT line FROM lines ORDER BY place LIMIT 1")?, 0);
    while dropped < ample_lines
        && let Some(Booked { height, time, .. }) = first.query_row([], |row| decode(row, 0)).optional()?
        && time < keep_from
    {
        dropped += transaction
            .prepare_cached("DELETE FROM lines WHERE place < ?")?
            .execute([place(height.next(), 0)])?;
        transaction.prepare_cached("DELETE FROM blocks WHERE height <= ?")?.execute([height.0 as i64])?;
        transaction.prepare_cached("UPDATE span SET base = ?")?.execute([height.0 as i64])?;
    }
    Ok(())
}

fn commit(transaction: Transaction, tip: Height, bookmark: &Bookmark) -> Result<()> {
    let sql = "UPDATE span SET base = min(base, ?1), tip = ?1, bookmark = ?2";
    transaction.prepare_cached(sql)?.execute(params![tip.0 as i64, bookmark.to_string()])?;
    Ok(database::commit(transaction)?)
}
