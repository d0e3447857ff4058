//! Reads the blocks that the index lacks, and finds out which it cannot get.

use std::convert::Infallible;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{Header, Height, Timestamp};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::coverage::{Coverage, Keys};
use super::index::Cursor;
use super::index_writer::IndexWriter;
use super::retired::Unread;
use super::stretch::{Stretch, next_count, unless_pruned};
use crate::config::HISTORY;
use crate::problem::Result;
use crate::service::Adapter;
use crate::time;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// A source that was away may come back with pruned blocks. They are asked for more often while payments wait for them.
const PRUNED_PAUSE: Duration = Duration::from_secs(60);
const PRUNED_PAUSE_WHILE_WAITING: Duration = Duration::from_secs(3);

/// The blocks that no source had, and when they were last asked for.
type DeadEnds = Mutex<HashMap<Height, Instant>>;

impl Adapter {
    /// Moves an index on that is new, or whose next block is pruned. False if it can read on where it is.
    pub(super) async fn move_on(&self, writer: &Mutex<IndexWriter>) -> Result<bool> {
        let tip = self.index.span()?.tip;
        // An index that goes on after a gap retires its lines, and its callers may not have read them yet.
        if tip.bookmark.is_some() {
            let Some(oldest) = self.header_after_gap(tip.height).await? else { return Ok(false) };
            if self.catch_up_by_archive(writer, oldest.height).await? {
                return Ok(true);
            }
            let gaps = [vec![self.pruned_gap(tip.height, oldest.height)], self.undone_gaps()?].concat();
            self.report(gaps)?.map_or(Ok(()), Err)?;
        }
        let skipped = self.skip_old_blocks(writer).await;
        if skipped != Ok(true)
            && let Some(oldest) = self.header_after_gap(tip.height).await?
        {
            return self.begin_after(writer, &oldest).await.map(|()| true);
        }
        skipped
    }

    /// None unless the block after the `tip` is pruned.
    async fn header_after_gap(&self, tip: Height) -> Result<Option<Header>> {
        let client = self.client.without_the_silent();
        if client.latest_header().await?.height <= tip
            || unless_pruned(client.require_block(tip.next()).await)?.is_some()
        {
            return Ok(None);
        }
        self.oldest_header_after(tip).await.map(Some)
    }

    /// The oldest block after which the chain can be read. A header alone does not show that, since validators keep those of
    /// their last blocks in memory.
    async fn oldest_header_after(&self, mut pruned: Height) -> Result<Header> {
        let client = self.client.without_the_silent();
        let mut oldest = client.latest_header().await?;
        while pruned.next() < oldest.height {
            let middle = Height(pruned.0.midpoint(oldest.height.0));
            let header = async {
                client.require_block(middle.next()).await?;
                client.header(middle).await
            };
            match unless_pruned(header.await)? {
                Some((header, _)) => oldest = header,
                None => pruned = middle,
            }
        }
        Ok(oldest)
    }

    /// Adds the archive's blocks after the tip, up to the `last`. False if it has none of them.
    async fn catch_up_by_archive(&self, writer: &Mutex<IndexWriter>, last: Height) -> Result<bool> {
        let (first, mut count) = (self.index.span()?.tip.height, 1);
        loop {
            let Cursor { height, bookmark } = self.index.span()?.tip;
            if height >= last {
                return Ok(true);
            }
            let stretch = self.archived_stretch(height, last.min(Height(height.0 + count))).await?;
            let stretch = stretch.filter(|its| bookmark.is_some_and(|own| own.block() == its.before.hash()));
            match &stretch {
                Some(Stretch { blocks, .. }) => block_in_place(|| writer.lock().extend(blocks))?,
                None if count == 1 => return Ok(height > first),
                None => {}
            }
            count = next_count(count, stretch.as_ref());
        }
    }

    /// Moves the index on to the block before the last five days. False if it has come that far already.
    async fn skip_old_blocks(&self, writer: &Mutex<IndexWriter>) -> Result<bool> {
        let client = &self.client.without_the_silent();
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
        self.begin_after(writer, &base).await.map(|()| true)
    }

    async fn begin_after(&self, writer: &Mutex<IndexWriter>, base: &Header) -> Result<()> {
        let (bookmark, tip) = (self.client.bookmark(base.height).await?, self.index.span()?.tip.height);
        let is_sure = self.can_judge(tip).await?;
        self.coverage.send_replace(Coverage::NONE);
        block_in_place(|| writer.lock().begin_after(base, &bookmark, is_sure))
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
        let keys = self.judge_keys(&DeadEnds::default())?;
        self.coverage.send_replace(Coverage { unread, block_time, is_stuck: false, keys });
        Ok(())
    }

    /// All gaps are named together, once nothing more can be read, so that one command accepts them. An accepted gap is
    /// waited for too while a source gives its blocks.
    fn judge_keys(&self, dead_ends: &DeadEnds) -> Result<Keys> {
        let mut gaps = Vec::from_iter(self.gap_after(self.index.span()?.tip.height));
        for Unread { after, last } in self.index.unread_keys()? {
            if !dead_ends.lock().contains_key(&last) {
                return Ok(Keys::Reading(Some(Unread { after, last })));
            }
            gaps.push(self.pruned_gap(after, last));
        }
        gaps.extend(self.undone_gaps()?);
        Ok(self.report(gaps)?.map_or(Keys::Whole, Keys::Missing))
    }

    fn announce_keys(&self, dead_ends: &DeadEnds) {
        let keys = self.judge_keys(dead_ends).unwrap_or_else(Keys::Missing);
        self.coverage.send_if_modified(|it| std::mem::replace(&mut it.keys, keys.clone()) != keys);
    }

    pub(super) async fn keep_reading_the_past(&self, writer: &Mutex<IndexWriter>) -> Infallible {
        let dead_ends = DeadEnds::default();
        let judge = async {
            loop {
                self.coverage.subscribe().wait_for(|known| known.keys != Keys::Whole).await.ok();
                sleep(LOOK_INTERVAL).await;
                self.announce_keys(&dead_ends);
            }
        };
        tokio::select! {
            never = judge => never,
            never = self.keep_reaching_back(writer) => never,
            never = self.keep_reading_keys(writer, &dead_ends) => never,
        }
    }

    fn pruned_pause(&self) -> Duration {
        if self.coverage.borrow().keys == Keys::Whole { PRUNED_PAUSE } else { PRUNED_PAUSE_WHILE_WAITING }
    }

    /// Adds earlier blocks, until the index has every hold that may not have been over for five days.
    async fn keep_reaching_back(&self, writer: &Mutex<IndexWriter>) -> Infallible {
        let mut blocks = 1;
        loop {
            if self.coverage.borrow().has_all(HOLD_LIFE_MAX) {
                sleep(RETRY_PAUSE).await;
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
                    sleep(self.pruned_pause()).await;
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Adds one stretch, and gives the time up to which blocks are then unread.
    async fn reach_back(&self, writer: &Mutex<IndexWriter>, blocks: &mut u64) -> Result<Option<Timestamp>> {
        let (base, generation) = (self.index.span()?.base, self.client.generation());
        if base == Height(0) {
            return Ok(Some(Timestamp(0)));
        }
        let Some(Stretch { before, blocks }) = self.stretch_up_to(base, Height(0), blocks).await? else {
            return Ok(None);
        };
        if self.client.generation() == generation && self.progress.borrow().has(generation, base) {
            block_in_place(|| writer.lock().prepend(&before, base, &blocks))?;
        }
        self.index.unread()
    }

    /// Reads the keys of all blocks that are too old for their lines to be kept, even those of an accepted gap.
    async fn keep_reading_keys(&self, writer: &Mutex<IndexWriter>, dead_ends: &DeadEnds) -> Infallible {
        let (mut blocks, mut coverage, mut reported) = (1, self.coverage.subscribe(), Instant::now());
        loop {
            coverage.wait_for(|known| known.is_stuck || known.has_all(HOLD_LIFE_MAX)).await.ok();
            let read = self.read_keys(writer, dead_ends, &mut blocks).await;
            if reported.elapsed() >= REPORT_INTERVAL
                && let Keys::Reading(Some(unread)) = self.coverage.borrow().keys
            {
                let failure = read.as_ref().err().map(|problem| format!(": {problem}")).unwrap_or_default();
                tracing::info!("still to read the keys of {unread}{failure}");
                reported = Instant::now();
            }
            sleep(read.unwrap_or(RETRY_PAUSE)).await;
        }
    }

    /// Reads the keys of one stretch, and gives the pause before the next.
    async fn read_keys(
        &self,
        writer: &Mutex<IndexWriter>,
        dead_ends: &DeadEnds,
        blocks: &mut u64,
    ) -> Result<Duration> {
        let (generation, pause) = (self.client.generation(), self.pruned_pause());
        let is_due =
            |its: &Unread| dead_ends.lock().get(&its.last).is_none_or(|asked| asked.elapsed() >= pause);
        let Some(Unread { after, last }) = self.index.unread_keys()?.into_iter().find(is_due) else {
            return Ok(RETRY_PAUSE);
        };
        let stretch = self.stretch_up_to(last, after, blocks).await?;
        if self.client.generation() != generation || !self.progress.borrow().has(generation, last) {
            return Ok(LOOK_INTERVAL);
        }
        match stretch {
            None => drop(dead_ends.lock().insert(last, Instant::now())),
            Some(Stretch { before, blocks }) => {
                // Generations and tags have both come with version 3.
                let after = before.generation.map_or(Height(0), |_| before.height);
                block_in_place(|| writer.lock().add_keys(after, last, &blocks))?;
                if self.coverage.borrow().keys == Keys::Whole {
                    self.announce_keys(dead_ends);
                }
            }
        }
        Ok(Duration::ZERO)
    }
}
