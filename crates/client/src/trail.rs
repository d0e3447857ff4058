//! Whether the blocks that a follower has read still stand. A recovery may give blocks up, and their heights
//! are then used again, so a height alone does not say which block was read.

use std::time::Duration;

use switchyard_types::*;

use crate::{Client, Error, FinalBlock};

/// A check that takes longer is left for the next quiet spell.
const QUIET_CHECK_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) enum Last {
    /// The follower has read nothing, and does not go on from an earlier one.
    Nothing,
    /// It may go on from an earlier follower, whose last block is not known.
    Unknown,
    /// An earlier follower read this block last. It is the next to be read, or the one before.
    Given(Digest),
    Read(Digest),
}

pub(crate) struct Trail {
    last: Last,
    /// The newest recovery that is known to have kept all that was read.
    passed: Option<Round>,
}

impl Trail {
    pub fn new(last: Last) -> Self {
        Self { last, passed: None }
    }

    pub fn last_block(&self) -> Option<Digest> {
        match self.last {
            Last::Given(hash) | Last::Read(hash) => Some(hash),
            Last::Nothing | Last::Unknown => None,
        }
    }

    /// Takes the next block, unless it shows that an earlier one was given up.
    pub async fn extend(&mut self, client: &Client, block: &FinalBlock) -> Result<(), Error> {
        let Header { height, parent, epoch, .. } = block.block.header;
        if block.block.header.next_epoch.is_some() && !matches!(self.last, Last::Read(_)) {
            // It may itself be the block of a recovery.
            client.epoch(epoch.next()).await?;
        }
        let doubts = self.doubts(client, height);
        let follows = match self.last {
            Last::Nothing => true,
            Last::Unknown => doubts.is_empty(),
            Last::Given(hash) => hash == parent || hash == block.hash,
            Last::Read(hash) => hash == parent,
        };
        if !follows {
            let detail = format!("block {height} does not follow the block that was read last");
            return Err(doubts.first().map_or(Error::Wrong { detail }, |first| self.given_up(first)));
        }
        self.last = Last::Read(block.hash);
        self.pass(&doubts);
        Ok(())
    }

    /// For when block `next` does not come. The chain may have gone back, and be too short to show that in a block.
    pub async fn check_while_quiet(&mut self, client: &Client, next: Height) -> Result<(), Error> {
        let client = client.with_timeout(QUIET_CHECK_MAX);
        let ask = client
            .read(Some(client.any_validator()), |link| async move { link.chain.keep_up(&link.api).await });
        ask.await.ok();
        let doubts = self.doubts(&client, next);
        match (self.last, doubts.first()) {
            (_, None) | (Last::Nothing, _) => Ok(()),
            (Last::Unknown, Some(first)) => Err(self.given_up(first)),
            (Last::Given(hash) | Last::Read(hash), Some(first)) => match client.latest_header().await {
                Ok(newest) if newest.height.next() == next && newest.hash() == hash => {
                    self.pass(&doubts[..doubts.partition_point(|doubt| doubt.header.height < next)]);
                    Ok(())
                }
                Ok(newest) if newest.height < next => Err(self.given_up(first)),
                _ => Ok(()),
            },
        }
    }

    /// The recoveries that may have given up a block up to `height` which was read, oldest first.
    fn doubts(&self, client: &Client, height: Height) -> Vec<Handoff> {
        client
            .shared
            .chain
            .recoveries(|handoff| handoff.header.height <= height && handoff.recovery() > self.passed)
    }

    fn pass(&mut self, recoveries: &[Handoff]) {
        self.passed = recoveries.last().and_then(Handoff::recovery).or(self.passed);
    }

    fn given_up(&self, Handoff { header, .. }: &Handoff) -> Error {
        let (kept_height, is_certain) = (Height(header.height.0 - 1), self.last_block().is_some());
        Error::GivenUp { kept_height, kept_block: header.parent, is_certain }
    }
}
