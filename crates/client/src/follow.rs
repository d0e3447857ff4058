//! Following the chain, block by block, with no gaps.
//!
//! A liar may send true blocks as slowly as it likes. So a validator that sends old blocks has only a turn, and the
//! next is drawn by chance. Observers come before that draw, so one whose turn has ended is passed over until a validator has
//! had a turn, or the network is proved idle.
//!
//! Each call of `next` waits for a proof of freshness, and then returns all the blocks that have arrived, up to about 16 MiB.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use switchyard_api::{BlockReply, Span, checked_by_client};
use switchyard_types::{Header, Height, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;

use crate::connection::TRICKLE_MAX;
use crate::link::Link;
use crate::setback::Setback;
use crate::trail::{Last, Service, Trail};
use crate::turn::Turn;
use crate::{Bookmark, Client, Error, FinalBlock, now};

/// A quiet stream may be an idle network, or a validator that is frozen or holds blocks back.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const REOPEN_PAUSE: Duration = Duration::from_millis(100);
/// An uplink that is full brings bytes this often.
const BUSY_UPLINK_GAP_MAX: Duration = Duration::from_millis(100);
/// The wait for a block that is no older is the network's doing, and not its source's.
const NEW_BLOCK_AGE_MAX: Duration = Duration::from_secs(1);
/// A run takes no further block once it has this many bytes. That is several seconds of a busy chain.
const RUN_BYTES_AMPLE: usize = 16 << 20;
/// What a reply counts as at least, so that a liar's empty ones fill a run too.
const REPLY_BYTES_MIN: usize = 256;

/// Yields every block in order. To resume after a restart, give [`Self::next_height`] and [`Self::last_block`] to
/// [`Client::resume`].
pub struct Follower {
    client: Client,
    next_height: Height,
    until: Option<Height>,
    /// Asked first, and then never preferred again.
    prefer: Option<ValidatorId>,
    source: Option<Source>,
    /// The observers that have had their turn.
    passed: ValidatorSet,
    trail: Trail,
}

/// A block, and the stream that goes on after it.
type Served = (Option<Source>, FinalBlock);

struct Source {
    link: Arc<Link>,
    blocks: Streaming<BlockReply>,
    /// Taken off the stream, and not checked yet.
    arrived: VecDeque<BlockReply>,
    /// For the blocks since it last sent a new one.
    turn: Turn,
}

impl Source {
    /// Takes in blocks while it waits for `other`. As long as it has room for more, that counts as waiting for this source.
    async fn read_ahead<T>(&mut self, other: impl Future<Output = T>) -> T {
        let (began, mut other, mut bytes) = (Instant::now(), pin!(other), 0);
        let done = loop {
            let reply = tokio::select! {
                biased;
                reply = self.blocks.message() => reply,
                done = &mut other => break Some(done),
            };
            let Ok(Some(reply)) = reply else { break None };
            bytes += REPLY_BYTES_MIN.max(reply.block.len() + reply.finality.len());
            self.arrived.push_back(reply);
            if bytes >= RUN_BYTES_AMPLE {
                break None;
            }
        };
        self.turn.count_wait(began.elapsed(), bytes);
        match done {
            Some(done) => done,
            None => other.await,
        }
    }

    /// None if the stream stays quiet.
    async fn receive(&mut self, client: &Client, height: Height) -> Option<Result<FinalBlock, Setback>> {
        let (Self { link, blocks, arrived, .. }, asked_at) = (&mut *self, Instant::now());
        let next = async {
            if let Some(reply) = arrived.pop_front() {
                return Ok((FinalBlock::check(reply, height, link).await?, 0));
            }
            let mut message = pin!(blocks.message());
            let (reply, is_busy) = match timeout(BUSY_UPLINK_GAP_MAX, &mut message).await {
                Ok(reply) => (reply, true),
                Err(_) => {
                    let is_busy = link.connection.heard_since(asked_at).is_some();
                    (message.await, is_busy)
                }
            };
            let reply = reply?.ok_or_else(|| Setback::unreachable("it ended the stream"))?;
            let bytes = if is_busy { reply.block.len() + reply.finality.len() } else { 0 };
            Ok((FinalBlock::check(reply, height, link).await?, bytes))
        };
        let received = client.await_on(&link.connection, SILENCE_MAX, TRICKLE_MAX, next).await;
        let waited = asked_at.elapsed();
        let cut_off = || Err(Setback::unreachable("its block did not arrive"));
        let received = received
            .or_else(|| (waited >= client.timeout.clamp(2 * SILENCE_MAX, TRICKLE_MAX)).then(cut_off))?;
        Some(received.map(|(block, bytes)| {
            let made = block.block.header.time;
            match (now() - made).max(made - now()) <= NEW_BLOCK_AGE_MAX {
                true => self.turn = Turn::default(),
                false => self.turn.count_wait(waited, bytes),
            }
            block
        }))
    }
}

impl Client {
    /// Follows from block `from`, or from block 1 if that is 0. A later height from a recovery on could be one of a
    /// chain that was given up, so it fails with [`Error::GivenUp`]. [`Self::resume`] says which chain is meant.
    pub fn follow(&self, from: Height) -> Follower {
        self.follow_after(from, if from > Height(1) { Last::Unknown } else { Last::Nothing })
    }

    /// Follows from block `from`, unless a recovery has given up `last_block`: that block or the one before.
    pub fn resume(&self, from: Height, last_block: impl Into<Bookmark>) -> Follower {
        self.follow_after(from, Last::Given(last_block.into()))
    }

    pub(crate) fn follow_after(&self, from: Height, last: Last) -> Follower {
        let (next_height, trail) = (from.max(Height(1)), Trail::new(last));
        Follower {
            client: self.for_bulk(),
            next_height,
            until: None,
            prefer: None,
            source: None,
            passed: ValidatorSet::default(),
            trail,
        }
    }

    /// Blocks that exist already, from `prefer` unless it fails. Calls may run side by side.
    pub async fn blocks(
        &self,
        heights: RangeInclusive<Height>,
        prefer: ValidatorId,
    ) -> Result<Vec<FinalBlock>, Error> {
        let (from, until) = heights.into_inner();
        let mut follower =
            Follower { until: Some(until), prefer: Some(prefer), ..self.follow_after(from, Last::Nothing) };
        let mut blocks = Vec::new();
        while follower.next_height <= until {
            blocks.extend(follower.next().await?.into_iter().map(|(block, _)| block));
        }
        Ok(blocks)
    }
}

impl Follower {
    pub fn next_height(&self) -> Height {
        self.next_height
    }

    /// The block that was read last.
    pub fn last_block(&self) -> Option<Bookmark> {
        self.trail.last_block().cloned()
    }

    /// Fails if the block of `header`, which this follower has given is no longer canonical. It takes a new proof, for a caller
    /// that has waited for something else since, and is about to act on that block.
    pub async fn confirm(&self, header: &Header) -> Result<(), Error> {
        self.client.on_canonical_chain(None, || self.trail.require_kept(&self.client, header.height)).await
    }

    /// The next block, and all that arrive during the round trip for a proof that they are canonical. Each comes with the bookmark
    /// from which to resume after it.
    ///
    /// It waits as long as the network is proved idle, or is stalled by the word of too many validators for the rest to
    /// be a quorum. It fails if the block is pruned, or if no validator has served it for the
    /// client's timeout; calling again carries on. It also fails if a recovery has given up a block that was read.
    /// Cancelling a call loses nothing, since the follower moves on only once nothing is left to wait for.
    pub async fn next(&mut self) -> Result<Vec<(FinalBlock, Bookmark)>, Error> {
        self.client.refuse_institution("read whole blocks")?;
        loop {
            let asking = self.client.asking();
            let (mut source, first) = self.fetch().await?;
            // The call may have waited for hours, so its proof is asked for only now.
            let (asking, mut blocks) = (asking.again(), vec![first]);
            if let Some(source) = &mut source {
                source.read_ahead(self.client.is_canonical(asking)).await?;
            }
            while let Some(serving) = source.as_mut().filter(|source| !source.arrived.is_empty()) {
                let height = Height(self.next_height.0 + blocks.len() as u64);
                match serving.receive(&self.client, height).await {
                    Some(Ok(block)) if self.until.is_none_or(|until| height <= until) => blocks.push(block),
                    _ => source = None,
                }
            }
            // A block of the run may have begun an era, in which the proof so far does not count.
            if !self.client.is_canonical(asking).await? {
                continue;
            }
            let (mut trail, mut run) = (self.trail.clone(), Vec::with_capacity(blocks.len()));
            for block in blocks {
                let bookmark = trail.extend(&self.client, &block.block.header, block.hash).await?;
                run.push((block, bookmark));
            }
            self.next_height = Height(self.next_height.0 + run.len() as u64);
            (self.trail, self.source) = (trail, source.filter(|source| source.turn.goes_on(0)));
            return Ok(run);
        }
    }

    async fn fetch(&mut self) -> Result<Served, Error> {
        let (mut service, mut must_exist) = (Service::as_of_now(), self.until.is_some());
        loop {
            if let Some(mut source) = self.source.take()
                && let Some(Ok(block)) = source.receive(&self.client, self.next_height).await
            {
                return Ok((Some(source), block));
            }
            let asked_at = Instant::now();
            match self.open(must_exist).await {
                Ok(Some(served)) => return Ok(served),
                Ok(None) => {
                    self.trail.check_while_quiet(&self.client, self.next_height, &mut service).await?;
                }
                Err(error @ (Error::Pruned { .. } | Error::NewerFormat { .. })) => return Err(error),
                Err(error) => {
                    let awaited = (!must_exist).then_some(self.next_height);
                    if !service.bears_failure(&self.client, asked_at, awaited).await {
                        return Err(error);
                    }
                    // A quiet stream is then no sign of an idle network.
                    must_exist |= matches!(error, Error::MaybePruned { .. });
                    sleep(REOPEN_PAUSE).await
                }
            }
        }
    }

    /// Tries the stream of a validator picked at random. None if it stays quiet, and the block may not exist yet.
    async fn open(&mut self, must_exist: bool) -> Result<Option<Served>, Error> {
        // With an end, a stream is not held to the validator's own check of the last block.
        let (height, until_height) = (self.next_height, Some(self.until.map_or(u64::MAX, |until| until.0)));
        if !self.passed.is_empty() && self.client.proved_height().await.is_some_and(|latest| latest < height)
        {
            self.passed = ValidatorSet::default();
        }
        let first = self.prefer.take().unwrap_or_else(|| self.client.draw_validator(&self.passed));
        let open = |link: Arc<Link>| async move {
            let blocks = link
                .api
                .clone()
                .follow_blocks(checked_by_client(Span {
                    from_height: height.0,
                    until_height,
                    ..Span::default()
                }))
                .await?;
            let (arrived, turn) = Default::default();
            Ok(Source { link, blocks: blocks.into_inner(), arrived, turn })
        };
        let mut source = self.client.read(Some(first), open).await?;
        if self.client.is_observer(source.link.validator) {
            self.passed.insert(source.link.validator);
        } else {
            self.passed = ValidatorSet::default();
        }
        match source.receive(&self.client, height).await {
            Some(Ok(block)) => Ok(Some((Some(source), block))),
            None if !must_exist => Ok(None),
            // A plain read asks the others, and tells a pruned block from one validator's failure.
            _ => match self.client.block(height).await {
                Err(Error::Behind { .. }) if !must_exist => sleep(REOPEN_PAUSE).map(|()| Ok(None)).await,
                block => Ok(Some((None, block?))),
            },
        }
    }
}
