//! What the commands share that answer from an archive, without any validator.

use std::path::Path;
use std::sync::{Arc, Mutex};

use serde_json::json;
use switchyard_archive::{Archive, ArchiveError, Range, SnapshotRef, Store};
use switchyard_client::{Network, read_checkpoint, read_genesis};
use switchyard_node::commits::SignedCommit;
use switchyard_replica::AnyLedger;
use switchyard_types::*;

use crate::commands::audit::auditor::{Auditor, Counted};
use crate::commands::audit::scratch::Scratch;
use crate::failure::Failure;
use crate::report::Report;
use crate::user::values::show_time;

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
        let path = Some(net.join(Network::CHECKPOINT_FILE)).filter(|path| path.exists());
        let checkpoint = path.map(|path| read_checkpoint(&path, &genesis)).transpose()?;
        let known = checkpoint.clone().unwrap_or_else(|| EpochChain::new(&genesis));
        let archive = Archive::open_under(&Store::at(url)?, &genesis, &known)?;
        let archive =
            archive.ok_or_else(|| Failure::not_now("behind", format!("{url} holds no block that stands")))?;
        archive.flaws().iter().for_each(|flaw| note!("warning: {flaw}, so this does without it"));
        if !archive.rivals().is_empty() {
            note!(
                "warning: a recovery may have undone the archive's later blocks, and it takes a recent checkpoint to tell"
            );
        }
        switchyard_node::release()
            .require(archive.epochs().current().version)
            .map_err(Failure::newer_format)?;
        Ok(Self { scratch: Scratch::new(genesis.id())?.into(), archive, genesis, checkpoint })
    }

    /// A `finality` without signatures needs the handoff of the loss that lists its block.
    pub fn pedigree(&self, finality: &Finality) -> Pedigree {
        let (epochs, newest) = (self.archive.epochs(), &finality.headers[finality.headers.len() - 1]);
        let loss = epochs.loss_listing(newest).filter(|_| finality.certificate.signatures.is_empty());
        Pedigree::new(epochs, self.checkpoint.as_ref(), loss.map_or(newest.epoch, Header::epoch_after))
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
        let mut auditor = self.restore(snapshot)?;
        auditor.bases = self.archive.epochs().handoffs().recoveries().map(|its| its.header.parent).collect();
        Ok(auditor)
    }

    fn restore(&self, snapshot: Option<&SnapshotRef>) -> Result<Auditor, ArchiveError> {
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
    fn auditor_before(&self, height: Height) -> Result<(Auditor, Option<ArchiveError>), Failure> {
        let (mut flaws, mut scratch) = (Vec::new(), Ok(()));
        let restored = self.archive.restore(height, &mut flaws, |snapshot| {
            // A snapshot that fails may have left false names there.
            self.auditor(Some(snapshot)).inspect_err(|_| {
                _ = Scratch::new(self.genesis.id())
                    .map(|new| *self.scratch() = new)
                    .map_err(|error| scratch = Err(error));
            })
        });
        scratch?;
        flaws.iter().for_each(|flaw| note!("warning: {flaw}, so this does without it"));
        Ok((restored?.map_or_else(|| self.auditor(None), Ok)?, flaws.into_iter().next()))
    }

    /// The ledger at the end of the commit that holds the block at `height`, and the blocks that follow it there. Certificates
    /// stand in for the clients' signatures.
    pub fn ledger_at(&self, height: Height) -> Result<(AnyLedger, Vec<Block>), Failure> {
        let ((mut auditor, damage), mut beyond) = (self.auditor_before(height)?, Vec::new());
        let mut ranges = self.archive.ranges_after(auditor.newest().height, height);
        let mut replay = |range: Range| {
            for commit in range.commits.iter().cloned() {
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
        };
        ranges.try_for_each(|range| replay(range?)).map_err(|error| match error {
            ArchiveError::Gap { .. } => damage.unwrap_or(error),
            error => error,
        })?;
        Ok((auditor.into_ledger(), beyond))
    }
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
