//! Following the chain, block by block, with no gaps.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{BlockReply, Span};
use switchyard_types::{Height, ValidatorId};
use tokio::time::{Instant, sleep};
use tonic::Streaming;

use crate::line::TRICKLE_MAX;
use crate::link::Link;
use crate::setback::Setback;
use crate::{Client, Error, FinalBlock};

/// A quiet stream may be an idle network, or a validator that is frozen or holds blocks back.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const REOPEN_PAUSE: Duration = Duration::from_millis(100);

/// Yields every block in order. To resume after a restart, follow again from [`Self::next_height`].
pub struct Follower {
    client: Client,
    next_height: Height,
    until: Option<Height>,
    /// Asked first, and then never preferred again.
    prefer: Option<ValidatorId>,
    source: Option<Source>,
}

type Source = (Arc<Link>, Streaming<BlockReply>);

impl Client {
    /// Follows from block `from`, or from block 1 if that is 0.
    pub fn follow(&self, from: Height) -> Follower {
        let next_height = from.max(Height(1));
        Follower { client: self.for_bulk(), next_height, until: None, prefer: None, source: None }
    }

    /// Blocks that exist already, from `prefer` unless it fails. Calls may run side by side.
    pub async fn blocks(
        &self,
        heights: RangeInclusive<Height>,
        prefer: ValidatorId,
    ) -> Result<Vec<FinalBlock>, Error> {
        let (from, until) = heights.into_inner();
        let mut follower = Follower { until: Some(until), prefer: Some(prefer), ..self.follow(from) };
        let mut blocks = Vec::new();
        while follower.next_height <= until {
            blocks.push(follower.next().await?);
        }
        Ok(blocks)
    }
}

impl Follower {
    pub fn next_height(&self) -> Height {
        self.next_height
    }

    /// Waits as long as the network is idle. Fails if the block is pruned, or if no validator has served
    /// it for the client's timeout; calling again carries on. Cancelling a call loses nothing.
    pub async fn next(&mut self) -> Result<FinalBlock, Error> {
        let mut served_at = Instant::now();
        loop {
            if let Some(mut source) = self.source.take()
                && let Some(Ok(block)) = self.receive(&mut source).await
            {
                return Ok(self.advance(source, block));
            }
            match self.open().await {
                Ok(Some((source, block))) => return Ok(self.advance(source, block)),
                Ok(None) if self.until.is_none() => served_at = Instant::now(),
                Ok(None) if served_at.elapsed() <= self.client.timeout => {}
                Ok(None) => {
                    return Err(Error::Unavailable {
                        detail: format!("no validator serves block {}", self.next_height),
                    });
                }
                Err(error)
                    if matches!(error, Error::Pruned { .. }) || served_at.elapsed() > self.client.timeout =>
                {
                    return Err(error);
                }
                Err(_) => sleep(REOPEN_PAUSE).await,
            }
        }
    }

    fn advance(&mut self, source: Source, block: FinalBlock) -> FinalBlock {
        (self.source, self.next_height) = (Some(source), self.next_height.next());
        block
    }

    /// Tries the stream of a validator picked at random. None if it stays quiet.
    async fn open(&mut self) -> Result<Option<(Source, FinalBlock)>, Error> {
        let (height, until_height) = (self.next_height, self.until.map(|until| until.0));
        let first = self.prefer.take().unwrap_or_else(|| self.client.any_validator());
        let open = |link: Arc<Link>| async move {
            let blocks = link.api.clone().follow_blocks(Span { from_height: height.0, until_height }).await?;
            Ok((link, blocks.into_inner()))
        };
        let mut source = self.client.read(Some(first), open).await?;
        match self.receive(&mut source).await {
            Some(Ok(block)) => Ok(Some((source, block))),
            None => Ok(None),
            // A plain read asks the others, and tells a pruned block from one validator's failure.
            Some(Err(_)) => self.client.block(height).await.map(|block| Some((source, block))),
        }
    }

    /// None if the stream stays quiet.
    async fn receive(&self, (link, blocks): &mut Source) -> Option<Result<FinalBlock, Setback>> {
        let next = async {
            let reply = blocks.message().await?.ok_or_else(|| Setback::unreachable("it ended the stream"))?;
            FinalBlock::check(reply, self.next_height, link).await
        };
        let asked_at = Instant::now();
        let cut_off = || Err(Setback::unreachable("its block did not arrive"));
        let block = link.line.wait(SILENCE_MAX, TRICKLE_MAX, next).await;
        block.or_else(|| (asked_at.elapsed() >= TRICKLE_MAX).then(cut_off))
    }
}
