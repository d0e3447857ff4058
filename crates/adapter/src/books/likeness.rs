//! Finds the member's payments by their amounts and references, where their keys are not known.

use switchyard_types::encode;
use tokio::task::block_in_place;

use super::booked::Booked;
use super::index::Index;
use super::index_writer::IndexWriter;
use crate::database::decode;
use crate::problem::Result;

/// The bytes of an encoded [`Booked`] from its amount to the end of the longest reference. SQLite keeps an index of an
/// expression up by itself, so it stays whole while an earlier release has the database.
const LIKENESS: &str = "substr(line, 45, 47)";

/// Of the member's lines, only a return has a tag beside its key.
const RETURNS: &str = "key IS NOT NULL AND tag IS NOT NULL";

impl IndexWriter {
    /// It costs only a return a write, but the first call reads all lines.
    pub fn keep_likenesses_of_returns(&mut self) -> rusqlite::Result<()> {
        let sql =
            format!("CREATE INDEX IF NOT EXISTS returns_by_likeness ON lines ({LIKENESS}) WHERE {RETURNS}");
        self.database.write(|transaction| transaction.execute_batch(&sql))
    }

    /// It costs each later payment a write, so only an adapter that needs it calls this.
    pub fn keep_likenesses(&mut self) -> rusqlite::Result<()> {
        let sql =
            format!("CREATE INDEX IF NOT EXISTS by_likeness ON lines ({LIKENESS}) WHERE key IS NOT NULL");
        self.database.write(|transaction| transaction.execute_batch(&sql))
    }
}

impl Index {
    /// The lines from the member's accounts that have this amount and this reference, and that `fit`. They are returns
    /// if it asks for `returns`.
    pub fn sent_like(
        &self,
        amount: u64,
        reference: &str,
        returns: bool,
        fits: impl Fn(&Booked) -> bool,
    ) -> Result<Vec<Booked>> {
        let among = if returns { RETURNS } else { "key IS NOT NULL" };
        let sql = format!("SELECT line FROM lines WHERE {among} AND {LIKENESS} BETWEEN ? AND ?");
        let least = encode(&(amount, reference));
        let most = [&least[..], &[u8::MAX; 47]].concat();
        let found = block_in_place(|| {
            self.0.query(&sql, [least, most], |row| Ok(Some(decode(row, 0)?).filter(&fits).map(Box::new)))
        })?;
        Ok(found.into_iter().flatten().map(|booked| *booked).collect())
    }
}
