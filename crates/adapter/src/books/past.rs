//! Reads blocks that lie before the index's tip: those that it lacks, and those that a recovery may have replaced.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Bookmark, Client, Error, FeedBlock, Holder, now};
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{Header, Height, Timestamp};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::coverage::Coverage;
use super::index::Span;
use super::index_writer::IndexWriter;
use super::retired::Gap;
use crate::config::HISTORY;
use crate::problem::Result;
use crate::service::Adapter;
use crate::time;

/// A stretch is read and stored at once. It grows while it has fewer rows than this.
const STRETCH_ROWS_AMPLE: usize = 2_000;
const STRETCH_BLOCKS_MAX: u64 = 1_024;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// A validator that may hold old keys counts as faulty once it has given no answer for this long.
const ABSENCE_GRACE: Duration = Duration::from_secs(60);
const PRUNED_PAUSE: Duration = Duration::from_secs(60);

pub(super) fn unless_pruned<T>(read: Result<T, Error>) -> Result<Option<T>> {
    match read {
        Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => Ok(None),
        read => Ok(Some(read?)),
    }
}

/// The member's blocks after that of `before`.
struct Stretch {
    before: Header,
    /// The protocol has certified that block, so no chain has had a rival of it.
    is_certified: bool,
    blocks: Vec<FeedBlock>,
}

impl Adapter {
    /// Moves the index on to the oldest block that it needs before it can pay. False if it has come that far already.
    pub(super) async fn skip_old_blocks(&self, writer: &Mutex<IndexWriter>) -> Result<bool> {
        let client = &self.client;
        // The last block of an idle chain may be days old.
        let newest = client.close_period(client.latest_header().await?.time.next()).await?;
        let (since, tip) = (time::ago(HISTORY, newest.time), self.index.span()?.tip.height);
        let base = client.height_before(since, &newest).await?;
        if base <= tip {
            return Ok(false);
        }
        let (mut base, first) = (client.header(base).await?.0, client.header(base.next()).await?.0);
        // The time between these two may be a leap of the clocks, so it does not count if there are earlier blocks to read.
        let earlier = async {
            let client = client.without_the_silent();
            let height = client.height_before(time::ago(first.time - base.time, since), &newest).await?;
            client.header(height.next()).await?;
            client.header(height).await
        };
        if let Some((earlier, _)) = unless_pruned(earlier.await)? {
            if earlier.height <= tip {
                return Ok(false);
            }
            base = earlier;
        }
        let bookmark = client.bookmark(base.height).await?;
        self.coverage.send_replace(Coverage::NONE);
        block_in_place(|| writer.lock().begin_after(&base, &bookmark)).map(|()| true)
    }

    /// Makes known how far the index reaches back.
    pub(super) async fn announce_coverage(
        &self,
        writer: &Mutex<IndexWriter>,
        block_time: Timestamp,
    ) -> Result<()> {
        let unread = match self.index.unread()? {
            Some(unread) => unread,
            None => {
                let unread = self.date_base(block_time).await?;
                block_in_place(|| writer.lock().note_unread(unread)).map(|()| unread)?
            }
        };
        self.coverage.send_replace(Coverage {
            unread,
            block_time,
            is_stuck: false,
            has_keys: self.index.has_keys()?,
        });
        Ok(())
    }

    /// Adds earlier blocks, until the index has every hold that may not have been over for five days.
    pub(super) async fn keep_reaching_back(&self, writer: &Mutex<IndexWriter>) -> Infallible {
        let mut blocks = 1;
        loop {
            if self.coverage.borrow().has_all(HOLD_LIFE_MAX) {
                sleep(LOOK_INTERVAL).await;
                continue;
            }
            match self.reach_back(writer, &mut blocks).await {
                Ok(Some(unread)) => {
                    self.coverage.send_modify(|it| (it.unread, it.is_stuck) = (unread, false))
                }
                Ok(None) => {
                    let latest = self.client.latest_header().await.map_or(Timestamp(0), |header| header.time);
                    self.coverage
                        .send_modify(|it| (it.block_time, it.is_stuck) = (it.block_time.max(latest), true));
                    sleep(PRUNED_PAUSE).await;
                }
                Err(_) => sleep(LOOK_INTERVAL).await,
            }
        }
    }

    /// Adds one stretch, and gives the time up to which blocks are then unread.
    async fn reach_back(&self, writer: &Mutex<IndexWriter>, blocks: &mut u64) -> Result<Option<Timestamp>> {
        let (base, generation) = (self.index.span()?.base, self.client.generation());
        let client = self.client.without_the_silent();
        let Some(Stretch { before, blocks, .. }) =
            self.stretch_up_to(&client, base, Height(0), blocks).await?
        else {
            return Ok(None);
        };
        if self.client.generation() == generation && self.progress.borrow().has(generation, base) {
            block_in_place(|| writer.lock().prepend(&before, base, &blocks))?;
        }
        self.index.unread()
    }

    /// Reads the keys of all blocks that are too old for their lines to be kept.
    pub(super) async fn keep_reading_keys(&self, writer: &Mutex<IndexWriter>) -> Infallible {
        let (mut blocks, mut coverage, mut reported) = (1, self.coverage.subscribe(), Instant::now());
        loop {
            coverage
                .wait_for(|known| known.has_all(if known.is_stuck { Duration::ZERO } else { HOLD_LIFE_MAX }))
                .await
                .ok();
            let read = self.read_keys(writer, &mut blocks).await;
            if let Ok(has_keys) = self.index.has_keys() {
                self.coverage
                    .send_if_modified(|it| std::mem::replace(&mut it.has_keys, has_keys) != has_keys);
            }
            if reported.elapsed() >= REPORT_INTERVAL
                && let Ok(Some(Gap { after, last, is_given_up: false })) = self.index.gap()
            {
                let failure = read.as_ref().err().map(|problem| format!(": {problem}")).unwrap_or_default();
                (self.options.log)(&format!(
                    "still to read the keys of blocks {} to {last}{failure}",
                    after.next()
                ));
                reported = Instant::now();
            }
            sleep(read.unwrap_or(LOOK_INTERVAL)).await;
        }
    }

    /// Narrows the index's gap by one stretch, and gives the pause before the next.
    async fn read_keys(&self, writer: &Mutex<IndexWriter>, blocks: &mut u64) -> Result<Duration> {
        let generation = self.client.generation();
        let Some(Gap { after, last, is_given_up }) = self.index.gap()? else { return Ok(PRUNED_PAUSE) };
        let mut stretch = self.stretch_up_to(&self.client.without_the_silent(), last, after, blocks).await?;
        if stretch.is_none() && !is_given_up {
            // A key from a block that is given up can pay again, so it is not enough that those who answer lack it.
            let read = |client| async move { self.stretch(&client, Height(last.0 - 1), last).await };
            stretch = self.client.unless_pruned(ABSENCE_GRACE, read).await?;
        }
        if self.client.generation() != generation || !self.progress.borrow().has(generation, last) {
            return Ok(LOOK_INTERVAL);
        }
        block_in_place(|| match stretch {
            None => writer.lock().give_up(last).map(|()| PRUNED_PAUSE),
            Some(Stretch { before, blocks, .. }) => {
                // Generations and tags have both come with version 3.
                let after = before.generation.map_or(Height(0), |_| before.height);
                writer.lock().add_keys(after, last, &blocks).map(|()| Duration::ZERO)
            }
        })
    }

    /// The blocks up to `last` and after `floor`, of which it tries so many. None if even the last one has been pruned.
    async fn stretch_up_to(
        &self,
        client: &Client,
        last: Height,
        floor: Height,
        count: &mut u64,
    ) -> Result<Option<Stretch>> {
        loop {
            let after = Height(last.0.saturating_sub(*count)).max(floor);
            match unless_pruned(self.stretch(client, after, last).await)? {
                None if *count > 1 => *count /= 2,
                stretch => {
                    let rows: usize =
                        stretch.iter().flat_map(|its| &its.blocks).map(|its| its.rows.len()).sum();
                    let next =
                        if stretch.is_some() && rows < STRETCH_ROWS_AMPLE { *count * 2 } else { *count / 2 };
                    *count = next.clamp(1, STRETCH_BLOCKS_MAX);
                    return Ok(stretch);
                }
            }
        }
    }

    async fn stretch(&self, client: &Client, after: Height, last: Height) -> Result<Stretch, Error> {
        let member = Holder::Member(self.options.member);
        let ((before, finality), bookmark) = (client.header(after).await?, client.bookmark(after).await?);
        let (mut feed, mut blocks) =
            (client.feed(member, after.next(), Some(last), Some(bookmark)).await?, Vec::new());
        while let Some(run) = feed.next().await? {
            blocks.extend(run);
        }
        let is_certified = finality.is_none_or(|its| !its.certificate.statement.slot.round.is_decided());
        Ok(Stretch { before, is_certified, blocks })
    }

    /// A recovery may build on blocks that were sealed but never certified, and release 0.7.0 then kept the lines of their
    /// certified rivals. So those blocks are read again.
    pub(super) async fn replace_rivals(&self, writer: &Mutex<IndexWriter>) -> Result<()> {
        let recoveries =
            Vec::from_iter(self.client.epochs().handoffs().recoveries().map(|its| its.header.clone()));
        let generation = self.client.generation();
        for recovery in recoveries {
            let (Span { base, tip }, mut last, mut count) =
                (self.index.span()?, Height(recovery.height.0 - 1), 1);
            while (base.next()..=tip.height).contains(&last) {
                let stretch = self.stretch_up_to(&self.client, last, base, &mut count).await?;
                if self.client.generation() != generation {
                    return Ok(());
                }
                let Some(stretch) = stretch else { break };
                block_in_place(|| writer.lock().replace(stretch.before.height, &stretch.blocks))?;
                last = if stretch.is_certified { base } else { stretch.before.height };
            }
            if self.client.generation() == generation && self.has_rival_before(&recovery)? {
                self.coverage.send_replace(Coverage::NONE);
                block_in_place(|| {
                    writer.lock().disown(Height(recovery.height.0 - 1), recovery.time.min(now()))
                })?;
            }
        }
        Ok(())
    }

    /// The `recovery` names the block that it has built on, even if that is pruned.
    fn has_rival_before(&self, recovery: &Header) -> Result<bool> {
        let height = Height(recovery.height.0 - 1);
        Ok(height > Height(0)
            && self.index.bookmark(height)?.is_none_or(|its| its.block() != recovery.parent)
            && !self.index.page(Height(height.0 - 1), height, 0)?.0.is_empty())
    }

    /// Drops the blocks that a recovery has given up. Those up to `kept` stand, and the index may show that later ones do.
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
                    Some(standing) if standing == own => (kept, bookmark) = (height, own),
                    Some(_) => high = Height(height.0 - 1),
                    None => {}
                }
            }
            low = if middle <= high { middle } else { low };
        }
        (self.options.log)(&format!("a recovery has undone the blocks after block {kept}"));
        block_in_place(|| writer.lock().go_back(kept, &bookmark))
    }
}
