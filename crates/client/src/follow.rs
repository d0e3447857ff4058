//! Following the chain, block by block, with no gaps.

use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{BlockReply, Span};
use switchyard_types::Height;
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
    source: Option<Source>,
}

type Source = (Arc<Link>, Streaming<BlockReply>);

impl Client {
    /// Follows from block `from`, or from block 1 if that is 0.
    pub fn follow(&self, from: Height) -> Follower {
        Follower { client: self.clone(), next_height: from.max(Height(1)), source: None }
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
    async fn open(&self) -> Result<Option<(Source, FinalBlock)>, Error> {
        let height = self.next_height;
        let open = |link: Arc<Link>| async move {
            let blocks =
                link.api.clone().follow_blocks(Span { from_height: height.0, until_height: None }).await?;
            Ok((link, blocks.into_inner()))
        };
        let mut source = self.client.read(Some(self.client.any_validator()), open).await?;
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
