//! All that changes the index.

use std::time::Duration;

use rusqlite::{Transaction, params};
use switchyard_client::{Bookmark, FeedBlock, Row};
use switchyard_types::*;

use super::booked::Booked;
use super::index::{mark, place};
use super::pruner::Pruner;
use crate::database::{Ages, Database};
use crate::problem::Result;
use crate::tag::Tag;

/// Each commit drops up to this many old lines more than it adds.
const PRUNING_LEAD_LINES: usize = 1_000;

pub struct IndexWriter {
    pub(super) database: Database,
    pruner: Pruner,
}

impl IndexWriter {
    pub(super) fn new(database: Database, keeping: Duration) -> Self {
        Self { database, pruner: Pruner::new(keeping) }
    }

    /// Adds the next blocks, and drops some old ones.
    pub fn extend(&mut self, blocks: &[FeedBlock]) -> Result<()> {
        let last = blocks.last().expect("a feed gives at least one block");
        Ok(self.database.write(|transaction| {
            let added = insert(transaction, blocks)?;
            self.pruner.ages.note(transaction, last.height.0 as i64)?;
            if let Some(newest) = blocks.iter().rev().find_map(|block| block.rows.first()) {
                self.pruner.prune(transaction, newest.time, added + PRUNING_LEAD_LINES)?;
            }
            set_tip(transaction, last.height, &last.bookmark)
        })?)
    }

    /// Drops the blocks after `kept`, which a recovery has given up.
    pub fn go_back(&mut self, kept: Height, bookmark: &Bookmark) -> Result<()> {
        Ok(self.database.write(|transaction| {
            transaction.execute("DELETE FROM lines WHERE place >= ?", [place(kept.next(), 0)])?;
            transaction.execute("DELETE FROM blocks WHERE height > ?", [kept.0 as i64])?;
            Ages::go_back(transaction, kept.0 as i64)?;
            set_tip(transaction, kept, bookmark)
        })?)
    }

    /// Drops everything, to go on after the block at `base`.
    pub fn begin_after(&mut self, base: Height, bookmark: &Bookmark) -> Result<()> {
        Ok(self.database.write(|transaction| {
            transaction.execute_batch("DELETE FROM lines; DELETE FROM blocks")?;
            transaction.execute("UPDATE span SET base = ?", [base.0 as i64])?;
            set_tip(transaction, base, bookmark)
        })?)
    }
}

/// Gives the number of lines.
fn insert(transaction: &Transaction, blocks: &[FeedBlock]) -> rusqlite::Result<usize> {
    let (mut insert, mut added) =
        (transaction.prepare_cached("INSERT INTO lines VALUES (?, ?, ?, ?, ?)")?, 0);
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
    for FeedBlock { height, bookmark, .. } in blocks.iter().filter(|block| !block.rows.is_empty()) {
        transaction
            .prepare_cached("INSERT INTO blocks VALUES (?, ?)")?
            .execute(params![height.0 as i64, bookmark.to_string()])?;
    }
    Ok(added)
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

fn set_tip(transaction: &Transaction, tip: Height, bookmark: &Bookmark) -> rusqlite::Result<()> {
    let sql = "UPDATE span SET base = min(base, ?1), tip = ?1, bookmark = ?2";
    transaction.prepare_cached(sql)?.execute(params![tip.0 as i64, bookmark.to_string()]).map(drop)
}
