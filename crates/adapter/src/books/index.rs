//! The member's lines of an unbroken range of blocks, by place, key, tag and hold. It can be made again from the chain, so
//! a loss of power may take it back to an earlier block. Only the commits of [rejections](super::rejections) are synced.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use rusqlite::params;
use switchyard_client::{Bookmark, FileError};
use switchyard_types::{Height, HoldId, NetworkId, Timestamp, ValidatorId, limits};
use tokio::task::block_in_place;

use super::booked::Booked;
use super::index_writer::IndexWriter;
use super::payment::Payment;
use super::recall::KeyLife;
use super::rejections::{self, Synced};
use super::{refused_names, retired, rollbacks};
use crate::database::{self, Readers, decode};
use crate::problem::Result;
use crate::tag::Tag;

/// A line of a deal can have 20 kB, where a payment has about a hundred bytes.
const PAGE_BYTES_AMPLE: u32 = 2 << 20;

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
    CREATE INDEX IF NOT EXISTS by_hold ON lines (hold) WHERE hold IS NOT NULL;
    DROP INDEX IF EXISTS by_likeness;
    DROP INDEX IF EXISTS returns_by_likeness;
    CREATE TABLE IF NOT EXISTS unread (base INTEGER NOT NULL, time INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS undone_rejections (key INTEGER NOT NULL, tip INTEGER NOT NULL, payment BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS rejections_by_key ON undone_rejections (key);
    CREATE INDEX IF NOT EXISTS rejections_by_tip ON undone_rejections (tip)";
pub(super) const OF_HOLD: &str = "SELECT line FROM lines WHERE hold = ? ORDER BY place";
const INDEX_BITS: u32 = 16;
/// Other members decide how many lines have a tag. Only so many are read at once, or on a thread of the runtime.
const SCAN_PAGE_LINES: usize = 256;

const _: () = assert!(limits::BLOCK_TRANSFERS_MAX < 1 << INDEX_BITS);

pub(super) fn place(height: Height, index: u32) -> i64 {
    (height.0 << INDEX_BITS | u64::from(index)) as i64
}

pub(super) fn split(place: i64) -> (Height, u32) {
    (Height(place as u64 >> INDEX_BITS), place as u32 % (1 << INDEX_BITS))
}

pub(super) fn mark(bytes: &[u8]) -> i64 {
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

#[derive(Clone, Copy)]
pub enum Among {
    /// The payments and holds from the member's accounts under this key.
    Sent(Tag),
    /// The lines with this tag, other than those that end holds.
    Tagged(Tag),
    /// The lines with this tag that have ended holds.
    Ending(Tag),
}

/// What the ends of holds are filed under, apart from the payments with their tag.
pub(super) fn end_mark(tag: Tag) -> i64 {
    !mark(&tag.0)
}

pub struct Index(pub(super) Readers, pub(super) Synced);

impl Index {
    pub fn open(
        data: &Path,
        network: &NetworkId,
        (member, institution): (ValidatorId, Option<&str>),
        keeping: Duration,
    ) -> Result<(Self, IndexWriter), FileError> {
        let (path, of_member) = (data.join("index.db"), format!("member {member} of network {network}"));
        let owner = institution.map_or(of_member.clone(), |bic| format!("institution {bic} at {of_member}"));
        let mut database = database::open(
            &path,
            SETTINGS,
            &[TABLES, retired::TABLES, rollbacks::TABLES, rejections::TABLES, refused_names::TABLES]
                .join(";"),
        )?;
        let found: String = database
            .write(|transaction| {
                let begin = "INSERT INTO span SELECT ?, 0, 0, NULL WHERE NOT EXISTS (SELECT * FROM span)";
                if transaction.execute(begin, [&owner])? > 0 {
                    transaction.execute("INSERT INTO sound VALUES (TRUE)", [])?;
                }
                // A member's index has all its institutions' lines, but never the other way round.
                transaction.execute("UPDATE span SET owner = ? WHERE owner = ?", [&owner, &of_member])?;
                // Release 0.7.0 moved the base alone.
                transaction.execute("DELETE FROM unread WHERE base != (SELECT base FROM span)", [])?;
                transaction.query_row("SELECT owner FROM span", [], |row| row.get(0))
            })
            .map_err(database::damaged(&path))?;
        if found != owner {
            return Err(FileError::new(data, format!("it belongs to {found}, so give another --dir")));
        }
        let index = Self(database.readers(), Synced::default());
        // Opening a database syncs all that it holds.
        index.1.note(index.span().map_err(|problem| FileError::new(&path, problem))?.tip.height);
        let writer = IndexWriter::new(database, keeping, index.1.clone());
        Ok((index, writer))
    }

    /// Fails if anybody else may have written the files.
    pub fn check_custody(&self) -> Result<()> {
        Ok(self.0.check_custody()?)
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
        Ok(self.last_block_up_to(height)?.filter(|(its, _)| *its == height).map(|(_, bookmark)| bookmark))
    }

    /// The last block up to `height` that has lines here.
    pub fn last_block_up_to(&self, height: Height) -> Result<Option<(Height, Bookmark)>> {
        let sql = "SELECT height, bookmark FROM blocks WHERE height <= ? ORDER BY height DESC LIMIT 1";
        let mut rows: Vec<(i64, String)> = self.0.query(sql, [height.0 as i64], |row| row.try_into())?;
        Ok(rows.pop().and_then(|(height, text)| Some((Height(height as u64), text.parse().ok()?))))
    }

    /// See [`Coverage::unread`](super::coverage::Coverage::unread). None if the index does not say.
    pub fn unread(&self) -> Result<Option<Timestamp>> {
        Ok(self
            .0
            .query("SELECT time FROM unread", [], |row| row.get(0))?
            .pop()
            .map(|time: i64| Timestamp(time as u64)))
    }

    /// The payments under `key` that had been rejected when a recovery undid them.
    pub fn undone_rejections(&self, key: Tag, life: KeyLife) -> Result<Vec<Payment>> {
        let sql =
            "SELECT payment FROM undone_rejections WHERE key = ? AND (? OR tip >= (SELECT base FROM span))";
        let mut all: Vec<Payment> =
            self.0.query(sql, params![mark(&key.0), life == KeyLife::ForGood], |row| decode(row, 0))?;
        all.retain(|its| Tag::key_of(&its.first.line.detail) == Some(key));
        Ok(all)
    }

    /// Shows `visit` the lines in the order of the chain, until it has seen enough.
    pub fn scan(&self, among: Among, mut visit: impl FnMut(Booked) -> Result<ControlFlow<()>>) -> Result<()> {
        // SQLite would prepare the statement anew for each use if its limit were a bare parameter.
        let (sql, sought) = match among {
            Among::Sent(key) => {
                ("SELECT line FROM lines WHERE key = ?1 AND place > ?2 ORDER BY place LIMIT ?3 + 0", mark(&key.0))
            }
            Among::Tagged(tag) => (
                "SELECT line, place FROM lines WHERE key = ?1 AND place > ?2
                 UNION ALL SELECT line, place FROM lines WHERE tag = ?1 AND place > ?2 ORDER BY place LIMIT ?3 + 0",
                mark(&tag.0),
            ),
            Among::Ending(tag) => {
                ("SELECT line FROM lines WHERE tag = ?1 AND place > ?2 ORDER BY place LIMIT ?3 + 0", end_mark(tag))
            }
        };
        let mut after = 0;
        let mut has_more = || -> Result<bool> {
            let page: Vec<Booked> =
                self.0.query(sql, [sought, after, SCAN_PAGE_LINES as i64], |row| decode(row, 0))?;
            let is_full = page.len() == SCAN_PAGE_LINES;
            for booked in page {
                after = place(booked.height, booked.index);
                let is_among = match among {
                    Among::Sent(key) => Tag::key_of(&booked.line.detail) == Some(key),
                    Among::Tagged(tag) => booked.line.detail.tag == Some(tag.0),
                    Among::Ending(tag) => {
                        booked.line.detail.tag == Some(tag.0) && booked.hold_end().is_some()
                    }
                };
                if is_among && visit(booked)?.is_break() {
                    return Ok(false);
                }
            }
            Ok(is_full)
        };
        if !has_more()? {
            return Ok(());
        }
        block_in_place(|| {
            while has_more()? {}
            Ok(())
        })
    }

    pub fn with_key(&self, key: Tag) -> Result<Vec<Booked>> {
        self.all(Among::Sent(key))
    }

    fn all(&self, among: Among) -> Result<Vec<Booked>> {
        let mut lines = Vec::new();
        self.scan(among, |booked| {
            lines.push(booked);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(lines)
    }

    /// The lines that have placed and ended `hold`.
    pub fn of_hold(&self, hold: HoldId) -> Result<Vec<Booked>> {
        let mut lines: Vec<Booked> = self.0.query(OF_HOLD, [mark(&hold.0)], |row| decode(row, 0))?;
        lines.retain(|its| its.hold == Some(hold));
        Ok(lines)
    }

    pub fn line_at(&self, height: Height, index: u32) -> Result<Option<Booked>> {
        let lines =
            self.0.query("SELECT line FROM lines WHERE place = ?", [place(height, index)], |row| {
                decode(row, 0)
            })?;
        Ok(lines.into_iter().find(|its: &Booked| (its.height, its.index) == (height, index)))
    }

    pub fn end_of(&self, hold: HoldId) -> Result<Option<Booked>> {
        Ok(self.of_hold(hold)?.into_iter().find(|booked| booked.hold_end().is_some()))
    }

    /// The lines of whole blocks after `after`, and the last of those blocks. It stops at `until`, or once it has `ample`
    /// lines or [`PAGE_BYTES_AMPLE`].
    pub fn page(&self, after: Height, until: Height, ample: u32) -> Result<(Vec<Booked>, Height)> {
        let start = place(after.next(), 0);
        let sql = "SELECT length(line) FROM lines WHERE place >= ? ORDER BY place LIMIT ?";
        let (lengths, mut bytes) = (self.0.query(sql, params![start, ample], |row| row.get::<_, u32>(0))?, 0);
        let is_full = |length: &u32| {
            bytes += length;
            bytes > PAGE_BYTES_AMPLE
        };
        let ample = lengths.iter().position(is_full).map_or(ample, |count| count as u32);
        let sql = "SELECT line FROM lines WHERE place >= ? ORDER BY place LIMIT 1 OFFSET ?";
        let last = self.0.query(sql, params![start, ample], |row| decode::<Booked>(row, 0))?;
        let last = last.first().map_or(until, |last| last.height.min(until));
        let sql = "SELECT line FROM lines WHERE place >= ? AND place < ? ORDER BY place";
        Ok((self.0.query(sql, [start, place(last.next(), 0)], |row| decode(row, 0))?, last))
    }
}
