//! Following the chain, block by block, with no gaps.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{BlockReply, Span};
use switchyard_types::{Height, ValidatorId};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;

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
        Follower { client: self.clone(), next_height, until: None, prefer: None, source: None }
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
            let height = follower.next_height;
            let unserved = |_| Error::Unavailable { detail: format!("no validator serves block {height}") };
            blocks.push(timeout(self.timeout, follower.next()).await.map_err(unserved)??);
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
                && let Ok(Ok(block)) = timeout(SILENCE_MAX, receive(&mut source, self.next_height)).await
            {
                return Ok(self.advance(source, block));
            }
            match self.open().await {
                Ok(Some((source, block))) => return Ok(self.advance(source, block)),
                Ok(None) => served_at = Instant::now(),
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
        match timeout(SILENCE_MAX, receive(&mut source, height)).await {
            Ok(Ok(block)) => Ok(Some((source, block))),
            Err(_) => Ok(None),
            // A plain read asks the others, and tells a pruned block from one validator's failure.
            Ok(Err(_)) => self.client.block(height).await.map(|block| Some((source, block))),
        }
    }
}

async fn receive((link, blocks): &mut Source, height: Height) -> Result<FinalBlock, Setback> {
    let reply = blocks.message().await?.ok_or_else(|| Setback::unreachable("it ended the stream"))?;
    FinalBlock::check(reply, height, link).await
}
