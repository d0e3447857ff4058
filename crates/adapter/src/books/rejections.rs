//! Which rejections are on the disk. The chain gives any other line again, but not a rejection that a rollback has undone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rusqlite::{Transaction, params};
use switchyard_client::{FeedBlock, Hold, Row};
use switchyard_types::{Height, HoldId, HoldState, Operation, Outcome, encode};

use super::booked::Booked;
use super::index::{Index, mark};
use super::payment::Payment;
use super::recall::KeyLife;
use crate::database::decode;
use crate::problem::Result;
use crate::tag::Tag;

/// The lines that had rejected or released a hold when a rollback undid them.
pub(super) const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS undone_ends (hold INTEGER NOT NULL, line BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS ends_by_hold ON undone_ends (hold)";

/// The index's tip at its last synced commit.
#[derive(Clone, Default)]
pub struct Synced(Arc<AtomicU64>);

impl Synced {
    pub(super) fn note(&self, tip: Height) {
        self.0.store(tip.0, Ordering::SeqCst);
    }

    fn has(&self, height: Height) -> bool {
        height.0 <= self.0.load(Ordering::SeqCst)
    }
}

/// A line that has met a pause leaves its key free.
pub(super) fn has_rejection(blocks: &[FeedBlock]) -> bool {
    let rejects = |Row { line, outcome, .. }: &Row| match line.detail.operation {
        Operation::Reject { .. } | Operation::Release { .. } => outcome.is_success(),
        _ => !outcome.is_success() && *outcome != Outcome::Paused && Tag::key_of(&line.detail).is_some(),
    };
    blocks.iter().flat_map(|block| &block.rows).any(rejects)
}

fn is_unpaid_end(booked: &Booked) -> bool {
    matches!(booked.hold_end(), Some(HoldState::Rejected { .. } | HoldState::Expired))
}

/// For the lines between these `places`, which are about to be dropped.
pub(super) fn remember_ends(transaction: &Transaction, places: [i64; 2]) -> rusqlite::Result<()> {
    let sql = "SELECT hold, line FROM lines NOT INDEXED WHERE place >= ? AND place < ? AND hold IS NOT NULL";
    for row in
        transaction.prepare(sql)?.query_map(places, |row| Ok((row.get::<_, i64>(0)?, decode(row, 1)?)))?
    {
        let (hold, end) = row?;
        if is_unpaid_end(&end) {
            transaction
                .prepare_cached("INSERT INTO undone_ends VALUES (?, ?)")?
                .execute(params![hold, encode(&end)])?;
        }
    }
    Ok(())
}

impl Index {
    /// Whether the disk has the line that has rejected `payment`. One from before the base is among the retired keys.
    pub fn has_synced(&self, payment: &Payment) -> Result<bool> {
        let last = payment.last();
        if self.line_at(last.height, last.index)?.as_ref() == Some(last) {
            return Ok(self.1.has(last.height));
        }
        let key = Tag::key_of(&payment.first.line.detail);
        let undone = key.map(|key| self.undone_rejections(key, KeyLife::ForGood)).transpose()?;
        Ok(undone.iter().flatten().any(|its| its.last() == last) || last.height <= self.span()?.base)
    }

    /// The same for a `hold` that has been rejected or has expired.
    pub fn has_synced_end(&self, hold: &Hold) -> Result<bool> {
        Ok(match self.end_of(hold.id)? {
            Some(end) => is_unpaid_end(&end) && self.1.has(end.height),
            None => hold.ended.is_some() && hold.ended <= Some(self.span()?.base),
        })
    }

    /// The payments that had been rejected when a rollback undid them, unless the index has retired that rollback's blocks.
    pub fn recent_undone_rejections(&self) -> Result<Vec<Payment>> {
        let sql = "SELECT payment FROM undone_rejections WHERE tip >= (SELECT base FROM span) ORDER BY rowid";
        Ok(self.0.query(sql, [], |row| decode(row, 0))?)
    }

    /// How `hold` has ended without paying, even if a rollback has opened it again.
    pub fn unpaid_end(&self, hold: HoldId) -> Result<Option<HoldState>> {
        // The line comes first, since it may be undone between the two reads.
        let mut ends = Vec::from_iter(self.end_of(hold)?);
        ends.extend(
            self.0.query("SELECT line FROM undone_ends WHERE hold = ?", [mark(&hold.0)], |row| {
                decode(row, 0)
            })?,
        );
        Ok(ends.iter().find(|end| end.hold == Some(hold) && is_unpaid_end(end)).and_then(Booked::hold_end))
    }
}
