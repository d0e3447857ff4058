//! The issues and redemptions that the ledger has refused, by their names. Only the chain has a line's name, and a rollback can free it.

use rusqlite::params;
use switchyard_client::{Error, FeedBlock, Row};
use switchyard_types::{AccountId, Entry, Outcome, encode};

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
    pub fn refuse_names(&mut self, names: &[(Tag, Booked)]) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        Ok(self.database.write_synced(|transaction| {
            let mut insert = transaction.prepare("INSERT OR IGNORE INTO refused_names VALUES (?, ?)")?;
            names.iter().try_for_each(|(key, line)| insert.execute(params![key.0, encode(line)]).map(drop))
        })?)
    }
}

fn is_refused_supply(Row { line, outcome, effect, .. }: &Row) -> bool {
    line.as_ref().changes_supply()
        && !outcome.is_success()
        && *outcome != Outcome::Paused
        && effect.posting.account == line.transfer.from
}

impl Adapter {
    /// Those in `blocks`, whichever program has sent them, since this adapter may be the one that is asked after a rollback.
    ///
    /// Any account can have issues refused, and the follower waits for this. So only an issuer's cost a block's reading.
    pub(super) async fn refused_names_in(&self, blocks: &[FeedBlock]) -> Result<Vec<(Tag, Booked)>, Error> {
        let rows = blocks.iter().flat_map(|block| &block.rows);
        let mut refused = Vec::from_iter(rows.filter(|row| is_refused_supply(row)));
        if refused.is_empty() {
            return Ok(Vec::new());
        }
        let currencies = Box::pin(self.client.currencies()).await?;
        refused.retain(|row| currencies.iter().any(|its| its.issuer == Some(row.line.transfer.from)));
        let mut named = Vec::new();
        for rows in refused.chunk_by(|a, b| a.height == b.height) {
            let entries = match Box::pin(self.entries_of(rows)).await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. } | Error::Refused { .. }) => continue,
                entries => entries?,
            };
            for &row in rows {
                let entry = entries[..entries.partition_point(|its| its.index <= row.index)].last();
                let content = entry.map(|its| &its.submission.content).filter(|its| its.id == row.id);
                let name = content.and_then(|its| its.name.as_ref());
                named.extend(
                    name.map(|its| (name_key(row.line.transfer.from, &its.label), row.clone().into())),
                );
            }
        }
        Ok(named)
    }

    /// At least those of these `rows` of one block, in their order.
    async fn entries_of(&self, rows: &[&Row]) -> Result<Vec<Entry>, Error> {
        if !self.client.is_institution() {
            return Ok(self.client.block(rows[0].height).await?.block.entries);
        }
        let mut entries = Vec::new();
        for Row { height, index, .. } in rows.chunk_by(|a, b| a.id == b.id).map(|lines| lines[0]) {
            entries
                .extend(self.client.line_at(*height, *index).await?.map(|its| its.receipt.entry().clone()));
        }
        Ok(entries)
    }
}
