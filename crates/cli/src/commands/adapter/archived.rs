//! The archive, as an adapter reads the blocks that validators have pruned.

use std::ops::RangeInclusive;
use std::sync::Mutex;

use switchyard_archive::{Archive, ArchiveError, Store};
use switchyard_types::{Block, EpochChain, EpochNumber, Generation, Genesis, Height};

/// So many lines take some tens of megabytes.
const LINES_AMPLE: usize = 300_000;

/// It changes with each handoff and each recovery.
type Chain = (EpochNumber, Option<Generation>);

pub struct Archived {
    store: Store,
    genesis: Genesis,
    /// With the chain under which it was opened.
    opened: Mutex<Option<(Chain, Archive)>>,
}

enum Stop {
    TooLarge,
    Failed(String),
}

impl From<ArchiveError> for Stop {
    fn from(error: ArchiveError) -> Self {
        Self::Failed(error.to_string())
    }
}

impl Archived {
    /// Asks nothing of the store, which may be down.
    pub fn new(url: &str, genesis: &Genesis) -> Result<Self, ArchiveError> {
        let genesis = genesis.shortened().unwrap_or_else(|| genesis.clone());
        Ok(Self { store: Store::at(url)?, genesis, opened: Mutex::default() })
    }

    fn blocks(&self, epochs: &EpochChain, heights: RangeInclusive<Height>) -> Result<Vec<Block>, Stop> {
        let chain = (epochs.current().config.number, epochs.current().config.generation);
        let opened = &mut *self.opened.lock().expect("nothing panics while it is held");
        let archive = match opened
            .take()
            .filter(|(its, archive)| *its == chain && archive.tip().height >= *heights.end())
        {
            Some((_, archive)) => archive,
            None => Archive::open_under(&self.store, &self.genesis, epochs)?
                .ok_or_else(|| Stop::Failed("it holds no canonical block".into()))?,
        };
        let (count, mut blocks, mut lines) = (heights.end().0 - heights.start().0 + 1, Vec::new(), 0);
        let take = |block: Block| {
            lines += block.entries.iter().map(|entry| entry.outcomes.len()).sum::<usize>();
            blocks.push(block);
            // The shortest stretch has one block and the one before it.
            if lines > LINES_AMPLE && count > 2 { Err(Stop::TooLarge) } else { Ok(()) }
        };
        let scanned = archive.scan(heights, |_, block| block, take);
        let end = archive.tip().height;
        *opened = (!matches!(scanned, Err(Stop::Failed(_)))).then_some((chain, archive));
        scanned?;
        if blocks.len() as u64 == count { Ok(blocks) } else { Err(ArchiveError::Ends(end).into()) }
    }
}

impl switchyard_adapter::Archive for Archived {
    fn read(
        &self,
        epochs: &EpochChain,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Vec<Block>>, String> {
        match self.blocks(epochs, heights) {
            Ok(blocks) => Ok(Some(blocks)),
            Err(Stop::TooLarge) => Ok(None),
            Err(Stop::Failed(reason)) => Err(reason),
        }
    }
}
