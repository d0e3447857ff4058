//! Keeps the index on the canonical chain, and lets a request wait until the index is good enough for it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Error, Feed, FeedBlock, Holder};
use switchyard_types::{Generation, Height, HoldState};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::index::{Cursor, Index};
use super::index_writer::IndexWriter;
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;

/// Each run of blocks costs the validators a proof, and the adapter a commit.
const RUN_INTERVAL_MIN: Duration = Duration::from_millis(4);
const GENERATION_LOOK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq)]
pub enum Progress {
    /// The index may hold blocks that have been given up.
    Checking,
    /// The index holds the chain of this generation, up to this block.
    At(Generation, Height),
    Stuck(Problem),
}

impl Progress {
    pub fn has(&self, generation: Generation, height: Height) -> bool {
        matches!(self, Self::At(its, tip) if *its == generation && *tip >= height)
    }
}

/// Why the follower has to begin again.
enum Stop {
    Recovery,
    Network(Error),
    Own(Problem),
}

impl Adapter {
    pub async fn follow(self: Arc<Self>) -> Infallible {
        let (writer, mut reported) = (&self.writer, None);
        loop {
            let Err(stop) = self.follow_generation(writer).await;
            self.progress.send_if_modified(|progress| {
                matches!(progress, Progress::At(..)).then(|| *progress = Progress::Checking).is_some()
            });
            let mended = match stop {
                Stop::Recovery => Ok(()),
                Stop::Network(Error::GivenUp { kept_height, kept_block, .. }) => {
                    self.go_back(writer, kept_height, kept_block).await
                }
                Stop::Network(pruned @ (Error::Pruned { .. } | Error::MaybePruned { .. })) => {
                    match self.move_on(writer).await {
                        Ok(false) => Err(pruned.into()),
                        skipped => skipped.map(drop),
                    }
                }
                Stop::Network(error) => Err(error.into()),
                Stop::Own(problem) => Err(problem),
            };
            if let Err(problem) = mended {
                let failure = Some((problem.kind, self.index.span().ok().map(|span| span.tip.height)));
                if std::mem::replace(&mut reported, failure) != failure
                    && problem.kind != Kind::HistoryMissing
                {
                    tracing::warn!("cannot follow the chain: {problem}");
                }
                self.progress.send_replace(match problem.kind {
                    Kind::Database | Kind::HistoryMissing => Progress::Stuck(problem),
                    _ => Progress::Checking,
                });
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn follow_generation(&self, writer: &Mutex<IndexWriter>) -> Result<Infallible, Stop> {
        let tip = || self.index.span().map(|span| span.tip).map_err(Stop::Own);
        if tip()?.bookmark.is_none() {
            self.move_on(writer).await.map_err(Stop::Own)?;
        }
        let latest = self.client.latest_header().await.map_err(Stop::Network)?;
        let (generation, Cursor { height, bookmark }) = (self.client.generation(), tip()?);
        let feed = self.client.feed(Holder::Member(self.options.member), height.next(), None, bookmark);
        let feed = feed.await.map_err(Stop::Network)?;
        feed.confirm().await.map_err(Stop::Network)?;
        self.rebuild_unless_sound(writer).map_err(Stop::Own)?;
        self.announce_coverage(writer, latest.time).await.map_err(Stop::Own)?;
        if self.client.generation() != generation {
            return Err(Stop::Recovery);
        }
        self.accounts.enter(generation);
        self.accounts.note_opening(latest.height);
        tokio::select! {
            stop = self.keep_extending(writer, feed, generation) => stop,
            never = self.keep_reading_the_past(writer) => match never {},
        }
    }

    async fn keep_extending(
        &self,
        writer: &Mutex<IndexWriter>,
        mut feed: Feed,
        generation: Generation,
    ) -> Result<Infallible, Stop> {
        let mut due = Instant::now();
        loop {
            self.progress.send_replace(Progress::At(generation, Height(feed.next_height().0 - 1)));
            sleep_until(due).await;
            due = Instant::now() + RUN_INTERVAL_MIN;
            let blocks = self.next_blocks(&mut feed, generation).await?;
            self.awaited.announce(&blocks, |end| matches!(end, HoldState::Accepted { .. }));
            self.raises.note(&blocks);
            let mut rows =
                blocks.iter().flat_map(|block| &block.rows).filter(|_| self.client.is_institution());
            if let Some(opening) = rows.rfind(|row| row.order == Some("open_accounts")) {
                self.accounts.note_opening(opening.height);
            }
            let names = self.refused_names_in(&blocks).await.map_err(Stop::Network)?;
            block_in_place(|| {
                let writer = &mut *writer.lock();
                writer.refuse_names(&names).and_then(|()| writer.extend(&blocks))
            })
            .map_err(Stop::Own)?;
            self.awaited.announce(&blocks, |_| true);
            self.count_outcomes(&blocks);
            if let Some(newest) = blocks.iter().rev().find_map(|block| block.rows.first()) {
                self.coverage
                    .send_modify(|coverage| coverage.block_time = coverage.block_time.max(newest.time));
            }
        }
    }

    async fn next_blocks(&self, feed: &mut Feed, generation: Generation) -> Result<Vec<FeedBlock>, Stop> {
        let mut next = pin!(feed.next());
        loop {
            match timeout(GENERATION_LOOK_INTERVAL, &mut next).await {
                _ if self.client.generation() != generation => return Err(Stop::Recovery),
                Ok(blocks) => return Ok(blocks.map_err(Stop::Network)?.expect("the feed has no end")),
                Err(_) => {}
            }
        }
    }

    /// Waits until the index has the block at `height` of `generation`. False if that generation has ended.
    pub async fn reach(&self, generation: Generation, height: Height) -> Result<bool> {
        let mut progress = self.progress.subscribe();
        loop {
            match &*progress.borrow_and_update() {
                now if now.has(generation, height) => return Ok(true),
                Progress::Stuck(problem) => return Err(problem.clone()),
                _ if self.client.generation() != generation => return Ok(false),
                _ => {}
            }
            progress.changed().await.expect("the adapter holds the sender");
        }
    }

    /// Reads the index once it has everything that was final when this call began, and nothing that has been given up.
    pub async fn read_fresh<T>(&self, read: impl Fn(&Index) -> Result<T>) -> Result<T> {
        loop {
            let generation = self.client.generation();
            let latest = Box::pin(self.client.latest_header()).await?;
            self.follow_records(&latest).await?;
            if self.reach(generation, latest.height).await? {
                let answer = read(&self.index);
                // The index goes back only after the client has left the generation.
                if self.client.generation() == generation {
                    return answer;
                }
            }
        }
    }
}
