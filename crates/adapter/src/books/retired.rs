//! What the index keeps for good of the blocks up to its base: the place of each line that has used one of the member's keys,
//! or has ended one of its holds. A place only says where to look, and [the chain has the line](super::recall).

use rusqlite::{Result, Transaction, params};
use switchyard_types::{AccountId, Height};

use super::booked::Booked;
use super::index::{Index, mark, place, split};
use crate::database::decode;

/// `retired` is complete for the blocks of each span, and no two spans touch. Release 0.7.0 moved the base without them.
/// `skipped` has the blocks that were passed over. Only release 0.8.0 reads it, and would not wait for their keys without it.
pub(super) const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS retired (place INTEGER PRIMARY KEY, mark INTEGER NOT NULL, payer INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS retired_by_mark ON retired (mark);
    CREATE TABLE IF NOT EXISTS retired_spans (after INTEGER NOT NULL, last INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS skipped (after INTEGER NOT NULL, last INTEGER NOT NULL)";

/// Blocks whose keys the index lacks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unread {
    pub after: Height,
    pub last: Height,
}

impl std::fmt::Display for Unread {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "blocks {} to {}", self.after.next(), self.last)
    }
}

impl Index {
    /// The places and payers of the lines that may have this key, or may have ended this hold.
    pub(super) fn retired(&self, key_or_hold: &[u8]) -> Result<Vec<((Height, u32), AccountId)>> {
        let sql = "SELECT place, payer, (SELECT base FROM span) FROM retired WHERE mark = ? ORDER BY place";
        let rows = self.0.query(sql, [mark(key_or_hold)], |row| {
            let (place, payer, base) = (split(row.get(0)?), AccountId(row.get(1)?), row.get::<_, i64>(2)?);
            Ok((place.0 <= Height(base as u64)).then_some((place, payer)))
        })?;
        Ok(rows.into_iter().flatten().collect())
    }

    /// The newest come first.
    pub(super) fn unread_keys(&self) -> Result<Vec<Unread>> {
        let sql = "SELECT after, last FROM retired_spans, span WHERE after < base UNION ALL SELECT base, base FROM span
            ORDER BY after";
        let (mut unread, mut read) = (Vec::new(), 0);
        for (after, last) in self.0.query::<(i64, i64)>(sql, [], |row| row.try_into())? {
            unread.extend(
                (read < after).then_some(Unread { after: Height(read as u64), last: Height(after as u64) }),
            );
            read = read.max(last);
        }
        unread.reverse();
        Ok(unread)
    }
}

/// Drops the blocks up to `base`, all but their keys. Gives the number of lines.
pub(super) fn move_base(transaction: &Transaction, base: Height) -> Result<usize> {
    let end = [place(base.next(), 0)];
    let sql = "SELECT line, key FROM lines NOT INDEXED WHERE place < ? AND coalesce(key, hold) IS NOT NULL";
    for row in transaction.prepare_cached(sql)?.query_map(end, |row| Ok((decode(row, 0)?, row.get(1)?)))? {
        let (booked, key) = row?;
        retire(transaction, &booked, key)?;
    }
    let (after, tip): (i64, i64) =
        transaction.prepare_cached("SELECT base, tip FROM span")?.query_row([], |row| row.try_into())?;
    cover(transaction, Height(after as u64), base.min(Height(tip as u64)))?;
    transaction.prepare_cached("DELETE FROM blocks WHERE height <= ?")?.execute([base.0 as i64])?;
    transaction.prepare_cached("UPDATE span SET base = ?")?.execute([base.0 as i64])?;
    transaction.prepare_cached("DELETE FROM lines WHERE place < ?")?.execute(end)
}

/// Keeps the place of `booked` if it has ended a hold, or has the member's key with this mark.
pub(super) fn retire(transaction: &Transaction, booked: &Booked, key: Option<i64>) -> Result<()> {
    let ended = booked.hold_end().and(booked.hold).map(|hold| mark(&hold.0));
    let Some(mark) = key.filter(|_| booked.is_payment()).or(ended) else { return Ok(()) };
    let sql = "INSERT INTO retired VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET mark = ?2, payer = ?3";
    let values = params![place(booked.height, booked.index), mark, booked.line.transfer.from.0];
    transaction.prepare_cached(sql)?.execute(values).map(drop)
}

/// Notes that all lines of the blocks `after` one, up to the `last`, have been retired.
pub(super) fn cover(transaction: &Transaction, after: Height, last: Height) -> Result<()> {
    let mut span = [after.0 as i64, last.0 as i64];
    let sql = "DELETE FROM retired_spans WHERE last >= ? AND after <= ? RETURNING after, last";
    for touching in transaction.prepare_cached(sql)?.query_map(span, |row| row.try_into())? {
        let (after, last): (i64, i64) = touching?;
        span = [span[0].min(after), span[1].max(last)];
    }
    transaction
        .prepare_cached("INSERT INTO retired_spans SELECT ?1, ?2 WHERE ?1 < ?2")?
        .execute(span)
        .map(drop)
}

/// Notes that the keys of the blocks up to the `last` are not all known.
pub(super) fn uncover(transaction: &Transaction, last: Height) -> Result<()> {
    transaction.execute("DELETE FROM retired_spans WHERE last <= ?", [last.0 as i64])?;
    transaction.execute("UPDATE retired_spans SET after = ?1 WHERE after < ?1", [last.0 as i64])?;
    transaction.execute("INSERT INTO skipped VALUES (0, ?)", [last.0 as i64]).map(drop)
}

/// A recovery has given up the blocks after `kept`.
pub(super) fn go_back(transaction: &Transaction, kept: Height) -> Result<()> {
    transaction.execute("DELETE FROM retired WHERE place >= ?", [place(kept.next(), 0)])?;
    transaction.execute("DELETE FROM retired_spans WHERE after >= ?", [kept.0 as i64])?;
    transaction.execute("UPDATE retired_spans SET last = ?1 WHERE last > ?1", [kept.0 as i64]).map(drop)
}
