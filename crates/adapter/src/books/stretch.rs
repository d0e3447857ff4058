//! Reads old blocks a stretch at a time: from the network, and from the archive where the network has pruned them.

use std::ops::RangeInclusive;

use switchyard_client::{Client, Error, FeedBlock, Holder};
use switchyard_types::{Block, EpochChain, Header, Height};
use tokio::task::spawn_blocking;

use crate::problem::Result;
use crate::service::Adapter;

/// A stretch is read and stored at once. It grows while it has fewer rows than this.
const STRETCH_ROWS_AMPLE: usize = 2_000;
const STRETCH_BLOCKS_MAX: u64 = 1_024;

/// A store of the blocks that validators prune.
pub trait Archive: Send + Sync {
    /// The blocks at `heights`, proved to be of the chain that has these `epochs`. It may block. It gives None if they are
    /// several and too large to hold at once.
    fn read(
        &self,
        epochs: &EpochChain,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Vec<Block>>, String>;
}

pub(super) fn unless_pruned<T>(read: Result<T, Error>) -> Result<Option<T>> {
    match read {
        Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => Ok(None),
        read => Ok(Some(read?)),
    }
}

/// The member's blocks after that of `before`.
pub(super) struct Stretch {
    pub before: Header,
    pub blocks: Vec<FeedBlock>,
}

/// How many blocks to try after a `stretch` of so many.
pub(super) fn next_count(count: u64, stretch: Option<&Stretch>) -> u64 {
    let rows = stretch.map(|its| its.blocks.iter().map(|block| block.rows.len()).sum::<usize>());
    if rows.is_some_and(|rows| rows < STRETCH_ROWS_AMPLE) { count * 2 } else { count / 2 }
        .clamp(1, STRETCH_BLOCKS_MAX)
}

impl Adapter {
    /// The blocks up to `last` and after `floor`, of which it tries so many. None if no source that answers has the last one.
    pub(super) async fn stretch_up_to(
        &self,
        last: Height,
        floor: Height,
        count: &mut u64,
    ) -> Result<Option<Stretch>> {
        let client = self.client.without_the_silent();
        let since = client.accounts_since().await?;
        if last < since {
            // The caller may ask again at once, until the follower, which shares its task, has come further.
            tokio::task::yield_now().await;
            return Ok(Some(Stretch { before: client.network().genesis.header(), blocks: Vec::new() }));
        }
        let floor = floor.max(Height(since.0.saturating_sub(1)));
        loop {
            let (tried, after) = (*count, Height(last.0.saturating_sub(*count)).max(floor));
            let stretch = match unless_pruned(self.stretch(&client, after, last).await)? {
                None => self.archived_stretch(after, last).await?,
                stretch => stretch,
            };
            *count = next_count(tried, stretch.as_ref());
            if stretch.is_some() || tried == 1 {
                return Ok(stretch);
            }
        }
    }

    async fn stretch(&self, client: &Client, after: Height, last: Height) -> Result<Stretch, Error> {
        let member = Holder::Member(self.options.member);
        // The genesis is never pruned, and a feed would wait its whole timeout for a silent validator that may have block 1.
        if after == Height(0) {
            client.require_block(after.next()).await?;
        }
        let ((before, _), bookmark) = (client.header(after).await?, client.bookmark(after).await?);
        let (mut feed, mut blocks) =
            (client.feed(member, after.next(), Some(last), Some(bookmark)).await?, Vec::new());
        while let Some(run) = feed.next().await? {
            blocks.extend(run);
        }
        Ok(Stretch { before, blocks })
    }

    /// None if there is no archive, or it cannot give all these blocks at once.
    pub(super) async fn archived_stretch(&self, after: Height, last: Height) -> Result<Option<Stretch>> {
        let Some(archive) = self.options.archive.clone() else { return Ok(None) };
        let epochs = self.client.epochs();
        let read = spawn_blocking(move || archive.read(&epochs, after.max(Height(1))..=last)).await;
        let mut blocks = match read.expect("the archive's reader has panicked") {
            Ok(Some(blocks)) => blocks,
            Ok(None) => return Ok(None),
            Err(reason) => {
                if after.next() == last
                    && self.archive_failure.lock().replace(reason.clone()).as_ref() != Some(&reason)
                {
                    tracing::warn!("the archive does not give block {last}: {reason}");
                }
                return Ok(None);
            }
        };
        let before =
            if after == Height(0) { self.client.network().genesis.header() } else { blocks.remove(0).header };
        Ok(Some(Stretch {
            before,
            blocks: self.client.rows_in(Holder::Member(self.options.member), blocks).await?,
        }))
    }
}
