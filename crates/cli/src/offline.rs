//! What the commands share that answer from an archive, without any validator.

use std::path::Path;
use std::sync::{Arc, Mutex};

use serde_json::json;
use switchyard_archive::{Archive, ArchiveError, Range, SnapshotRef, Store, in_order};
use switchyard_client::{Network, read_checkpoint, read_genesis};
use switchyard_node::commits::SignedCommit;
use switchyard_replica::AnyLedger;
use switchyard_types::*;

use crate::commands::audit::auditor::{Auditor, Counted};
use crate::commands::audit::scratch::Scratch;
use crate::failure::Failure;
use crate::report::Report;
use crate::user::values::show_time;

/// A replay that checks no signatures reads so many ranges ahead.
const RANGES_AHEAD: usize = 3;

#[derive(clap::Args)]
pub struct ArchiveOption {
    /// Answer from this archive, and ask no validator: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL", conflicts_with_all = ["validator", "observer"])]
    pub archive: Option<String>,
}

pub struct Offline {
    pub archive: Archive,
    /// In its short form, if it has one.
    pub genesis: Genesis,
    pub checkpoint: Option<EpochChain>,
    scratch: Mutex<Arc<Scratch>>,
}

impl Offline {
    /// It needs only the genesis from the `net` folder, and heeds any checkpoint there.
    pub fn open(net: &Path, url: &str) -> Result<Self, Failure> {
        let genesis = read_genesis(&net.join(Network::GENESIS_FILE))?;
        let genesis = genesis.shortened().unwrap_or(genesis);
        crate::protocols::check_genesis(&genesis)?;
        let mut archive = Archive::open(&Store::at(url)?, &genesis)?;
        let path = Some(net.join(Network::CHECKPOINT_FILE)).filter(|path| path.exists());
        let checkpoint = path.map(|path| read_checkpoint(&path, &genesis)).transpose()?;
        if let Some(checkpoint) = &checkpoint {
            archive = archive.map_or(Ok(None), |archive| archive.under(checkpoint))?;
        }
        let archive = archive.map_or(Ok(None), Archive::after_noted_recoveries)?;
        let archive =
            archive.ok_or_else(|| Failure::not_now("behind", format!("{url} holds no block that stands")))?;
        switchyard_node::release()
            .require(archive.epochs().current().version)
            .map_err(Failure::newer_format)?;
        Ok(Self { scratch: Scratch::new(genesis.id())?.into(), archive, genesis, checkpoint })
    }

    pub fn pedigree(&self, epoch: EpochNumber) -> Pedigree {
        Pedigree::new(self.archive.epochs(), self.checkpoint.as_ref(), epoch)
    }

    /// Says what an answer is as of.
    pub fn standing(&self) -> Report {
        let (generation, Header { height, time, .. }) = (self.archive.generation(), self.archive.tip());
        let time = show_time(*time);
        Report::new(
            format!(
                "The archive ends at block {height}, {time}, in generation {generation}. It cannot know of later \
                 blocks, or of a later recovery."
            ),
            json!({"generation": generation, "archive_height": height, "archive_time": time}),
        )
    }

    /// Without a snapshot it starts from the genesis.
    pub fn auditor(&self, snapshot: Option<&SnapshotRef>) -> Result<Auditor, ArchiveError> {
        let (Self { archive, genesis, .. }, scratch) = (self, self.scratch().clone());
        let pins = archive.epochs().handoffs().iter().map(|handoff| &handoff.header);
        let Some(snapshot) = snapshot else {
            let whole =
                genesis.omitted.as_ref().map(|_| switchyard_node::observer::whole_genesis(archive, genesis));
            return Ok(Auditor::new(whole.transpose()?.as_ref().unwrap_or(genesis), scratch.clone(), pins));
        };
        let (protocols, source) = (crate::protocols::all(), &mut archive.snapshot(snapshot)?);
        let (base, ledger) = scratch.names.restore((genesis, archive.epochs()), &protocols, source)?;
        Ok(Auditor::resume(base, ledger, scratch.clone(), pins))
    }

    fn scratch(&self) -> std::sync::MutexGuard<'_, Arc<Scratch>> {
        self.scratch.lock().expect("nothing panics while it is held")
    }

    /// From the newest snapshot up to `height` that is whole. It comes with the damage that it has passed over.
    fn auditor_before(&self, mut height: Height) -> Result<(Auditor, Option<ArchiveError>), Failure> {
        let mut damage = None;
        loop {
            let [snapshot, _] = self.archive.snapshots_around(height)?;
            match (self.auditor(snapshot.as_ref()), snapshot.and_then(|its| its.height.0.checked_sub(1))) {
                (Ok(auditor), _) => return Ok((auditor, damage)),
                (Err(error @ ArchiveError::Object { .. }), Some(earlier)) => {
                    note!("warning: {error}, so this starts from further back");
                    // That snapshot may have left false names there.
                    *self.scratch() = Scratch::new(self.genesis.id())?;
                    (height, damage) = (Height(earlier), damage.or(Some(error)));
                }
                (Err(error), _) => return Err(error.into()),
            }
        }
    }

    /// The ledger at the end of the commit that holds the block at `height`, and the blocks that follow it there. Certificates
    /// stand in for the clients' signatures.
    pub fn ledger_at(&self, height: Height) -> Result<(AnyLedger, Vec<Block>), Failure> {
        let ((mut auditor, damage), mut beyond) = (self.auditor_before(height)?, Vec::new());
        let ranges = self.archive.ranges_after(auditor.newest().height, height);
        in_order(ranges, RANGES_AHEAD, read, |read| {
            let (range, commits) = read?;
            for commit in commits {
                if auditor.newest().height >= height {
                    break;
                }
                let last = commit.headers().any(|header| header.height > height).then(|| commit.clone());
                auditor.apply(Counted::nothing(SignedCommit(commit))).map_err(|flaw| range.flaw(flaw))?;
                let steps = last.iter().flat_map(|last| &last.steps);
                beyond.extend(
                    steps
                        .filter_map(Step::blocks_if_whole)
                        .flatten()
                        .filter(|block| block.header.height > height),
                );
            }
            Ok::<_, ArchiveError>(())
        })
        .map_err(|error| damage.unwrap_or(error))?;
        Ok((auditor.into_ledger(), beyond))
    }
}

fn read(range: Result<Range<'_>, ArchiveError>) -> Result<(Range<'_>, Vec<Commit>), ArchiveError> {
    let range = range?;
    range.commits().map(|commits| (range, commits))
}

/// What an archive lacks says nothing about the chain, so none of these reads as a refusal.
impl From<ArchiveError> for Failure {
    fn from(error: ArchiveError) -> Self {
        use ArchiveError::*;
        match &error {
            Address { .. } | OtherNetwork(_) => Self::input("bad_archive", error),
            Object { name, .. } => Self::not_now("damaged_archive", &error).with("object", name),
            Newer { .. } => Self::newer_format(error),
            Ends(_) | CutShort { .. } => Self::not_now("behind", error),
            Unreachable(_) | Gap { .. } | OtherChain(_) | Overwrites | Unproved | History(_) | Disk(_) => {
                Self::not_now("unavailable", error)
            }
        }
    }
}
