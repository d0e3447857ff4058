//! Takes undone blocks out of the index.

use parking_lot::Mutex;
use rusqlite::params;
use switchyard_client::{Bookmark, now};
use switchyard_types::{Digest, Height};
use tokio::task::block_in_place;

use super::coverage::Coverage;
use super::index::{Index, mark};
use super::index_writer::IndexWriter;
use super::stretch::unless_pruned;
use crate::problem::Result;
use crate::service::Adapter;

/// `crossings` has a row for each rollback for which the index has gone back. `sound` has one once the index is known to hold no
/// rival of a canonical block.
pub(super) const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS crossings (loss INTEGER NOT NULL, kept INTEGER NOT NULL, tip INTEGER NOT NULL, bookmark TEXT);
    CREATE TABLE IF NOT EXISTS sound (is_sound INTEGER NOT NULL)";

/// The index has kept the rejections of the chain that a rollback gave up as far as `tip`. Its blocks up to `kept` are known to be canonical.
pub(super) struct Crossing {
    pub kept: Height,
    pub tip: Height,
    /// It tells that chain from others that the same rollback has given up.
    pub bookmark: Option<String>,
}

impl Index {
    pub(super) fn crossing(&self, rollback: Digest) -> Result<Option<Crossing>> {
        let sql = "SELECT kept, tip, bookmark FROM crossings WHERE loss = ? ORDER BY tip";
        let mut all = self.0.query(sql, params![mark(&rollback.0)], |row| {
            let height = |column| row.get(column).map(|height: i64| Height(height as u64));
            Ok(Crossing { kept: height(0)?, tip: height(1)?, bookmark: row.get(2)? })
        })?;
        Ok(all.pop())
    }

    fn is_sound(&self) -> Result<bool> {
        Ok(!self.0.query("SELECT 1 FROM sound", [], |_| Ok(()))?.is_empty())
    }
}

impl Adapter {
    /// A rollback may build on blocks that were only sealed, and give up their certified rivals. An earlier release may have kept
    /// the rivals' lines, and nothing shows where. So such an index reads all blocks before the newest rollback again.
    pub(super) fn rebuild_unless_sound(&self, writer: &Mutex<IndexWriter>) -> Result<()> {
        if self.index.is_sound()? {
            return Ok(());
        }
        let tip = self.index.span()?.tip.height;
        let last = self.rollbacks().last().map_or(Height(0), |(rollback, _)| tip.min(Height(rollback.0 - 1)));
        if last > Height(0) {
            tracing::warn!("the index may hold undone blocks, so blocks 1 to {last} are read again");
            self.coverage.send_replace(Coverage::NONE);
        }
        let epochs = self.client.epochs();
        let time =
            epochs.handoffs().recoveries().next_back().map_or_else(now, |its| its.header.time.min(now()));
        block_in_place(|| writer.lock().disown(last, time))
    }

    /// Whether the client can tell a block that stands at `height` from a rival. After a rollback from before version 5, that takes
    /// the block's header.
    pub(super) async fn can_judge(&self, height: Height) -> Result<bool> {
        Ok(self.rollbacks_list_their_blocks(height)
            || unless_pruned(self.client.without_the_silent().header(height).await)?.is_some())
    }

    /// Whether each rollback after `height` says which of its blocks were only sealed.
    pub(super) fn rollbacks_list_their_blocks(&self, height: Height) -> bool {
        let epochs = self.client.epochs();
        let mut later = epochs.handoffs().recoveries().filter(|its| its.header.height > height);
        later.all(|its| its.rollback().is_none() || its.header.sealed_blocks().is_some())
    }

    /// Whether the index has seen that the first rollback after `height` has kept that block of the chain that it gave up.
    pub(super) fn has_seen_kept(&self, height: Height) -> Result<bool> {
        let Some((_, rollback)) = self.rollbacks().into_iter().find(|(its, _)| *its > height) else {
            return Ok(true);
        };
        Ok(self.index.crossing(rollback)?.is_some_and(|crossing| height <= crossing.kept))
    }

    /// Drops the blocks that a recovery has given up. Those up to `kept` are canonical, and the index may show that later ones do.
    pub(super) async fn go_back(
        &self,
        writer: &Mutex<IndexWriter>,
        mut kept: Height,
        mut bookmark: Bookmark,
    ) -> Result<()> {
        let (mut low, mut high) =
            (kept, self.index.span()?.tip.height.min(self.client.latest_header().await?.height));
        while low < high {
            let middle = Height(low.0.midpoint(high.0) + 1);
            if let Some((height, own)) =
                self.index.last_block_up_to(middle)?.filter(|(height, _)| *height > low)
            {
                match unless_pruned(self.client.bookmark(height).await)? {
                    Some(canonical) if canonical == own => (kept, bookmark) = (height, own),
                    Some(_) => high = Height(height.0 - 1),
                    None => {}
                }
            }
            low = if middle <= high { middle } else { low };
        }
        // A record that has been opened anew may have adopted other accounts, whose earlier lines the index lacks.
        let is_reopened =
            self.client.is_institution() && self.client.own_record().await?.1.opened > Some(kept);
        let is_sure = self.can_judge(kept).await? && !is_reopened;
        let rollback =
            self.rollbacks().into_iter().find(|(height, _)| *height > kept).map(|(_, rollback)| rollback);
        tracing::warn!("a recovery has undone the blocks after block {kept}");
        block_in_place(|| writer.lock().go_back(kept, &bookmark, rollback, is_sure))
    }
}
