//! The issues and redemptions that the ledger has refused, by their names. Only the chain has a line's name, and a rollback can free it.

use rusqlite::params;
use switchyard_client::{Error, FeedBlock, Row};
use switchyard_types::{AccountId, Outcome, encode};

use super::booked::Booked;
use super::index::Index;
use super::index_writer::IndexWriter;
use crate::database::decode;
use crate::problem::Result;
use crate::service::Adapter;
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

impl Adapter {
    /// Those in `blocks`, whoever has sent them, since this adapter may be the one that is asked after a rollback.
    pub(super) async fn refused_names_in(&self, blocks: &[FeedBlock]) -> Result<Vec<(Tag, Booked)>, Error> {
        let is_refused = |Row { line, outcome, effect, .. }: &Row| {
            line.as_ref().changes_supply()
                && !outcome.is_success()
                && *outcome != Outcome::Paused
                && effect.posting.account == line.transfer.from
        };
        let mut refused = Vec::new();
        for row in blocks.iter().flat_map(|block| &block.rows) {
            // The lines of one submission share its name.
            if !is_refused(row) || refused.last().is_some_and(|(_, last): &(Tag, Booked)| last.id == row.id) {
                continue;
            }
            let proved = match self.client.line_at(row.height, row.index).await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. } | Error::Refused { .. }) => None,
                proved => proved?,
            };
            let name = proved.as_ref().and_then(|its| its.receipt.entry().submission.content.name.as_ref());
            refused
                .extend(name.map(|name| (name_key(row.line.transfer.from, &name.label), row.clone().into())));
        }
        Ok(refused)
    }
}
