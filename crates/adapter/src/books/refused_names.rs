//! The issues and redemptions that the ledger has refused, by their names. Only the chain has a line's name, and a rollback can free it.

use rusqlite::params;
use switchyard_types::{AccountId, encode};

use super::booked::Booked;
use super::index::Index;
use super::index_writer::IndexWriter;
use crate::database::decode;
use crate::problem::Result;
use crate::tag::Tag;

pub(super) const TABLES: &str =
    "CREATE TABLE IF NOT EXISTS refused_names (key BLOB NOT NULL UNIQUE, line BLOB NOT NULL)";

pub fn name_key(issuer: AccountId, name: &str) -> Tag {
    Tag::derive("switchyard adapter 1 name", &[&encode(&issuer), name.as_bytes()])
}

impl Index {
    /// All that it gives is on the disk.
    pub fn refused_name(&self, key: Tag) -> Result<Option<Booked>> {
        Ok(self.0.query("SELECT line FROM refused_names WHERE key = ?", [key.0], |row| decode(row, 0))?.pop())
    }
}

impl IndexWriter {
    pub fn refuse_name(&mut self, key: Tag, refused: &Booked) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO refused_names VALUES (?, ?)";
        Ok(self.database.write_synced(|transaction| {
            transaction.execute(sql, params![key.0, encode(refused)]).map(drop)
        })?)
    }
}
