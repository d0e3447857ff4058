//! Retires the index's oldest blocks. A block goes only once it is old by the clock, by block time and by the adapter's running
//! time, and every hold that it has placed has been over for five days by all three.

use std::time::Duration;

use rusqlite::{OptionalExtension, Result, Transaction};
use switchyard_types::Timestamp;

use super::booked::Booked;
use super::index::place;
use super::index_writer::end_of;
use super::retired;
use crate::config::HISTORY;
use crate::database::{Ages, decode};
use crate::time;

pub struct Pruner {
    keeping: Duration,
    pub ages: Ages,
}

impl Pruner {
    pub fn new(keeping: Duration) -> Self {
        Self { keeping, ages: Ages::new(keeping) }
    }

    pub fn prune(&self, transaction: &Transaction, block_time: Timestamp, ample_lines: usize) -> Result<()> {
        let older_than = |span| {
            let (height, time) = (Ages::held_for(transaction, span)?, time::ago(span, block_time));
            Result::<_>::Ok(move |booked: &Booked| booked.height.0 as i64 <= height && booked.time < time)
        };
        let (is_old, is_forgotten) = (older_than(self.keeping)?, older_than(HISTORY)?);
        let (mut first, mut dropped) =
            (transaction.prepare_cached("SELECT line FROM lines ORDER BY place LIMIT 1")?, 0);
        while dropped < ample_lines
            && let Some(oldest) = first.query_row([], |row| decode(row, 0)).optional()?
            && is_old(&oldest)
            && have_holds_ended(transaction, &oldest, is_forgotten)?
        {
            dropped += retired::move_base(transaction, oldest.height)?;
        }
        Ok(())
    }
}

/// Whether each hold that was placed in the block of the `oldest` line has an end that `is_forgotten`.
fn have_holds_ended(
    transaction: &Transaction,
    oldest: &Booked,
    is_forgotten: impl Fn(&Booked) -> bool,
) -> Result<bool> {
    let sql = "SELECT line FROM lines NOT INDEXED WHERE place < ? AND hold IS NOT NULL";
    let mut of_block = transaction.prepare_cached(sql)?;
    for booked in of_block.query_map([place(oldest.height.next(), 0)], |row| decode::<Booked>(row, 0))? {
        let Some((hold, _)) = booked?.placed_hold() else { continue };
        if !end_of(transaction, hold)?.is_some_and(|end| is_forgotten(&end)) {
            return Ok(false);
        }
    }
    Ok(true)
}
