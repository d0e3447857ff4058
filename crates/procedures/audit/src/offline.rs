//! Answers from an archive, which need no validator.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use switchyard_archive::{Archive, ArchiveError, Range, SnapshotRef, Store};
use switchyard_client::{Client, Network, read_checkpoint, read_genesis};
use switchyard_node::commits::SignedCommit;
use switchyard_replica::AnyLedger;
use switchyard_types::{Block, EpochChain, Finality, Genesis, Header, Height, Pedigree, Step};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Failure, Report, note};

use crate::auditor::{Auditor, Counted};
use crate::scratch::Scratch;

/// An archive is often read where no validator is within reach, so they have only so long to tell of a recovery.
const VALIDATORS_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Offline {
    pub archive: Archive,
    /// In its short form, if it has one.
    pub genesis: Genesis,
    pub checkpoint: Option<EpochChain>,
    /// So many validators have said which recoveries they know of.
    witnesses: usize,
    scratch: Mutex<Arc<Scratch>>,
}

/// The epochs that the folder's validators prove, and how many have answered. None if it lists no validators.
async fn ask_validators(client: Option<Client>) -> Option<(EpochChain, usize)> {
    let client = client?.with_timeout(VALIDATORS_WAIT_MAX);
    let ask = |validator| tokio::time::timeout(VALIDATORS_WAIT_MAX, client.knows_last_recovery(validator));
    let answers = join_all(client.validators().map(ask)).await;
    Some((client.epochs(), answers.iter().filter(|answer| matches!(answer, Ok(Ok(true)))).count()))
}

impl Offline {
    /// It needs only the genesis from the folder. Nothing in an archive tells of a rollback that no archiver has noted there, so it
    /// heeds any checkpoint in the folder, and any recovery that a validator within reach can prove, if `connect` gives a client.
    pub async fn open(
        net: &Path,
        url: &str,
        connect: impl FnOnce() -> Option<Client>,
    ) -> Result<Self, Failure> {
        let genesis = read_genesis(&net.join(Network::GENESIS_FILE))?;
        let genesis = genesis.shortened().unwrap_or(genesis);
        crate::check_genesis(&genesis)?;
        let path = Some(net.join(Network::CHECKPOINT_FILE)).filter(|path| path.exists());
        let checkpoint = path.map(|path| read_checkpoint(&path, &genesis)).transpose()?;
        let known = checkpoint.clone().unwrap_or_else(|| EpochChain::new(&genesis));
        let (known, witnesses) = match ask_validators(connect()).await {
            Some((proved, witnesses)) if known.has_missed_a_recovery_of(&proved) => (proved, witnesses),
            asked => (known, asked.map_or(0, |(_, witnesses)| witnesses)),
        };
        let archive = Archive::open_under(&Store::at(url)?, &genesis, &known)?;
        let archive =
            archive.ok_or_else(|| Failure::not_now("behind", format!("{url} holds no canonical block")))?;
        archive.flaws().iter().for_each(|flaw| note!("warning: {flaw}, so this does without it"));
        if !archive.rivals().is_empty() {
            note!(
                "warning: a recovery may have undone the archive's later blocks, and it takes a recent checkpoint to tell"
            );
        }
        switchyard_node::release()
            .require(archive.epochs().current().version)
            .map_err(Failure::newer_format)?;
        Ok(Self { scratch: Scratch::new(genesis.id())?.into(), archive, genesis, checkpoint, witnesses })
    }

    /// A `finality` without signatures needs the handoff of the rollback that lists its block.
    pub fn pedigree(&self, finality: &Finality) -> Pedigree {
        let (epochs, newest) = (self.archive.epochs(), &finality.headers[finality.headers.len() - 1]);
        let rollback = epochs.rollback_listing(newest).filter(|_| finality.certificate.signatures.is_empty());
        Pedigree::new(epochs, self.checkpoint.as_ref(), rollback.map_or(newest.epoch, Header::epoch_after))
    }

    /// Says what an answer is as of.
    pub fn canonical(&self) -> Report {
        let (generation, Header { height, time, .. }) = (self.archive.generation(), self.archive.tip());
        let (time, fingerprint, witnesses) =
            (show_time(*time), self.archive.epochs().fingerprint(), self.witnesses);
        Report::new(
            format!(
                "The archive ends at block {height}, {time}, in generation {generation}. This holds as of the checkpoint \
                 with the fingerprint {fingerprint}, and {witnesses} validators were reached who know of no later recovery."
            ),
            json!({"generation": generation, "archive_height": height, "archive_time": time, "fingerprint": fingerprint, "validators_reached": witnesses}),
        )
    }

    /// Without a snapshot it starts from the genesis.
    pub(crate) fn auditor(&self, snapshot: Option<&SnapshotRef>) -> Result<Auditor, ArchiveError> {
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
        let (protocols, source) = (switchyard_modules::models(), &mut archive.snapshot(snapshot)?);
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
