//! All that changes the index.

use std::time::Duration;

use rusqlite::{Transaction, params};
use switchyard_client::{Bookmark, FeedBlock, Row};
use switchyard_types::{Digest, Header, Height, HoldId, Operation, Timestamp, encode};

use super::booked::Booked;
use super::index::{OF_HOLD, end_mark, mark, place};
use super::payment::Payment;
use super::pruner::Pruner;
use super::rejections::{Synced, has_rejection, remember_ends};
use super::retired;
use crate::database::{Ages, Database, decode};
use crate::problem::Result;
use crate::tag::Tag;

/// Each commit drops up to this many old lines more than it adds.
const PRUNING_LEAD_LINES: usize = 1_000;

pub struct IndexWriter {
    pub(super) database: Database,
    pruner: Pruner,
    synced: Synced,
}

impl IndexWriter {
    pub(super) fn new(database: Database, keeping: Duration, synced: Synced) -> Self {
        Self { database, pruner: Pruner::new(keeping), synced }
    }

    /// Adds the next blocks, and drops some old ones.
    pub fn extend(&mut self, blocks: &[FeedBlock]) -> Result<()> {
        let last = blocks.last().expect("a feed gives at least one block");
        let change = |transaction: &Transaction| {
            let added = insert(transaction, blocks)?;
            self.pruner.ages.note(transaction, last.height.0 as i64)?;
            if let Some(newest) = blocks.iter().rev().find_map(|block| block.rows.first()) {
                self.pruner.prune(transaction, newest.time, added + PRUNING_LEAD_LINES)?;
            }
            set_tip(transaction, last.height, &last.bookmark)
        };
        if !has_rejection(blocks) {
            return Ok(self.database.write(change)?);
        }
        self.database.write_synced(change)?;
        self.synced.note(last.height);
        Ok(())
    }

    /// Drops the blocks after `kept`, which a `rollback` has given up. Unless it `is_sure`, earlier ones may be undone too.
    pub fn go_back(
        &mut self,
        kept: Height,
        bookmark: &Bookmark,
        rollback: Option<Digest>,
        is_sure: bool,
    ) -> Result<()> {
        self.database.write_synced(|transaction| {
            if let Some(rollback) = rollback {
                let values = [mark(&rollback.0), if is_sure { kept.0 as i64 } else { 0 }, kept.0 as i64];
                // Retired lines do not show which were rejections, so their blocks count as unread.
                let sql = "INSERT INTO crossings SELECT ?1, ?2, iif(base > ?3, ?3, tip), bookmark FROM span";
                transaction.execute(sql, values)?;
            }
            transaction.execute("DELETE FROM sound WHERE ?", [!is_sure])?;
            undo(transaction, kept, Height(span(transaction)?.1 as u64))?;
            retired::go_back(transaction, kept)?;
            Ages::go_back(transaction, kept.0 as i64)?;
            set_tip(transaction, kept, bookmark)
        })?;
        self.synced.note(kept);
        Ok(())
    }

    /// Retires all blocks up to the `last`, which is dated no later than `time`, and counts them as unread. Those that stand in
    /// their place may have the same payments, so their keys stay used until the chain shows otherwise.
    pub fn disown(&mut self, last: Height, time: Timestamp) -> Result<()> {
        Ok(self.database.write(|transaction| {
            if span(transaction)?.0 < last.0 as i64 {
                retired::move_base(transaction, last)?;
                set_unread(transaction, time)?;
            }
            retired::uncover(transaction, last)?;
            transaction.execute("INSERT INTO sound VALUES (TRUE)", []).map(drop)
        })?)
    }

    /// Adds the `blocks` after `before` up to `base`, unless the index has another base by now.
    pub fn prepend(&mut self, before: &Header, base: Height, blocks: &[FeedBlock]) -> Result<()> {
        let unread = if before.height == Height(0) { Timestamp(0) } else { before.time };
        let change = |transaction: &Transaction| {
            if span(transaction)?.0 == base.0 as i64 {
                insert(transaction, blocks)?;
                transaction.execute("UPDATE span SET base = ?", [before.height.0 as i64])?;
                let values = [before.height.0 as i64, unread.0 as i64];
                transaction.execute("UPDATE unread SET base = ?, time = min(time, ?)", values)?;
            }
            Ok(())
        };
        if !has_rejection(blocks) {
            return Ok(self.database.write(change)?);
        }
        let tip = self.database.write_synced(|transaction| change(transaction).and(span(transaction)))?.1;
        self.synced.note(Height(tip as u64));
        Ok(())
    }

    /// Adds the keys of the `blocks`, which are all that have any `after` one block and up to the `last`.
    pub fn add_keys(&mut self, after: Height, last: Height, blocks: &[FeedBlock]) -> Result<()> {
        Ok(self.database.write(|transaction| {
            for (booked, [key, ..]) in lines(blocks) {
                retired::retire(transaction, &booked, key)?;
            }
            retired::cover(transaction, after, last)
        })?)
    }

    pub fn note_unread(&mut self, unread: Timestamp) -> Result<()> {
        Ok(self.database.write(|transaction| set_unread(transaction, unread))?)
    }

    /// Retires all blocks, to go on after `base`. Unless it `is_sure`, a rollback may have undone some of them.
    pub fn begin_after(&mut self, base: &Header, bookmark: &Bookmark, is_sure: bool) -> Result<()> {
        Ok(self.database.write(|transaction| {
            transaction.execute("DELETE FROM sound WHERE ?", [!is_sure])?;
            transaction.execute("INSERT INTO skipped SELECT tip, ? FROM span", [base.height.0 as i64])?;
            retired::move_base(transaction, base.height)?;
            set_unread(transaction, base.time)?;
            set_tip(transaction, base.height, bookmark)
        })?)
    }
}

/// Gives the number of lines.
fn insert(transaction: &Transaction, blocks: &[FeedBlock]) -> rusqlite::Result<usize> {
    let (mut insert, mut added) =
        (transaction.prepare_cached("INSERT INTO lines VALUES (?, ?, ?, ?, ?)")?, 0);
    for (booked, [key, tag, hold]) in lines(blocks) {
        added +=
            insert.execute(params![place(booked.height, booked.index), key, tag, hold, encode(&booked)])?;
    }
    for FeedBlock { height, bookmark, .. } in blocks.iter().filter(|block| !block.rows.is_empty()) {
        transaction
            .prepare_cached("INSERT INTO blocks VALUES (?, ?)")?
            .execute(params![height.0 as i64, bookmark.to_string()])?;
    }
    Ok(added)
}

fn lines(blocks: &[FeedBlock]) -> impl Iterator<Item = (Booked, [Option<i64>; 3])> {
    let all = blocks.iter().flat_map(|block| block.rows.chunk_by(|a, b| a.index == b.index));
    all.filter(|rows| rows[0].order.is_none())
        .filter_map(|rows| marks(rows).map(|marks| (rows[0].clone().into(), marks)))
}

/// What a line is found by, given its `rows`. None for another member's refused line, which concerns nobody here.
fn marks(rows: &[Row]) -> Option<[Option<i64>; 3]> {
    let Row { line, outcome, hold, .. } = &rows[0];
    let is_own = rows.iter().any(|row| row.effect.posting.account == line.as_ref().actor());
    let (key, tag) = (Tag::key_of(&line.detail).filter(|_| is_own), line.detail.tag.map(Tag));
    let tag = match line.detail.operation {
        Operation::Accept { .. } | Operation::Reject { .. } | Operation::Release { .. } => {
            tag.filter(|_| outcome.is_success()).map(end_mark)
        }
        _ => tag.filter(|_| tag != key).map(|tag| mark(&tag.0)),
    };
    let marks =
        [key.map(|key| mark(&key.0)), tag, hold.filter(|_| outcome.is_success()).map(|hold| mark(&hold.0))];
    (is_own || outcome.is_success()).then_some(marks)
}

fn set_tip(transaction: &Transaction, tip: Height, bookmark: &Bookmark) -> rusqlite::Result<()> {
    let sql = "UPDATE span SET base = min(base, ?1), tip = ?1, bookmark = ?2";
    transaction.prepare_cached(sql)?.execute(params![tip.0 as i64, bookmark.to_string()])?;
    let follow = "UPDATE unread SET base = (SELECT base FROM span) WHERE base != (SELECT base FROM span)";
    transaction.prepare_cached(follow)?.execute([]).map(drop)
}

fn set_unread(transaction: &Transaction, unread: Timestamp) -> rusqlite::Result<()> {
    transaction.execute("DELETE FROM unread", [])?;
    transaction.execute("INSERT INTO unread SELECT base, ? FROM span", [unread.0 as i64]).map(drop)
}

/// The base and the tip.
fn span(transaction: &Transaction) -> rusqlite::Result<(i64, i64)> {
    transaction.query_row("SELECT base, tip FROM span", [], |row| row.try_into())
}

/// Drops the blocks after `kept` up to `last`, but remembers the member's rejected payments in them.
fn undo(transaction: &Transaction, kept: Height, last: Height) -> rusqlite::Result<()> {
    let places = [place(kept.next(), 0), place(last.next(), 0)];
    let mut keyed = transaction.prepare(
        "SELECT key, line FROM lines NOT INDEXED WHERE place >= ? AND place < ? AND key IS NOT NULL",
    )?;
    let mut remember = transaction.prepare(
        "INSERT INTO undone_rejections SELECT ?1, tip, ?2 FROM span
         WHERE NOT EXISTS (SELECT * FROM undone_rejections WHERE key = ?1 AND payment = ?2)",
    )?;
    for row in keyed.query_map(places, |row| Ok((row.get::<_, i64>(0)?, decode::<Booked>(row, 1)?)))? {
        let (key, first) = row?;
        let end = first.placed_hold().map(|(hold, _)| end_of(transaction, hold)).transpose()?.flatten();
        let payment = Payment { first, end };
        if payment.first.is_payment() && payment.is_rejected() {
            remember.execute(params![key, encode(&payment)])?;
        }
    }
    remember_ends(transaction, places)?;
    transaction.execute("DELETE FROM lines WHERE place >= ? AND place < ?", places)?;
    transaction
        .execute("DELETE FROM blocks WHERE height > ? AND height <= ?", [kept.0 as i64, last.0 as i64])
        .map(drop)
}

pub(super) fn end_of(transaction: &Transaction, hold: HoldId) -> rusqlite::Result<Option<Booked>> {
    let mut of_hold = transaction.prepare_cached(OF_HOLD)?;
    let lines: Vec<Booked> =
        of_hold.query_map([mark(&hold.0)], |row| decode(row, 0))?.collect::<Result<_, _>>()?;
    Ok(lines.into_iter().find(|its| its.hold == Some(hold) && its.hold_end().is_some()))
}
