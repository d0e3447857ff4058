//! The archive as a source: of the genesis, of a first snapshot, and of commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use switchyard_archive::{Archive, ArchiveError, Range, Store, in_order};
use switchyard_replica::{Memory, Reader};
use switchyard_types::*;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Observer;
use crate::commits::SignedCommit;

/// An archive that is silent for so long is passed over.
const ARCHIVE_WAIT_MAX: Duration = Duration::from_secs(30);
const RANGES_AT_ONCE: usize = 4;

async fn look<T: Send + 'static>(
    store: &Store,
    genesis: &Genesis,
    read: impl FnOnce(Archive) -> Result<Option<T>, ArchiveError> + Send + 'static,
) -> Option<T> {
    let (store, genesis) = (store.clone(), genesis.clone());
    let opened = timeout(ARCHIVE_WAIT_MAX, spawn_blocking(move || Archive::open(&store, &genesis))).await;
    let opened = opened.ok()?.expect("a look does not panic");
    let found = spawn_blocking(move || opened?.map_or(Ok(None), read)).await.expect("a read does not panic");
    found.inspect_err(|error| tracing::warn!(%error, "starting without the archive")).ok()?
}

/// The genesis that lists the accounts which the `short` one omits.
pub fn whole_genesis(archive: &Archive, short: &Genesis) -> Result<Genesis, ArchiveError> {
    let is_it = |whole: &Genesis| whole.omitted.is_none() && whole.id() == short.id();
    archive.genesis_file(|text| switchyard_client::parse_genesis(text).ok().filter(is_it))
}

pub(super) async fn fetch_genesis(store: Option<&Store>, short: &Genesis) -> Option<Genesis> {
    let own = short.clone();
    look(store?, short, move |archive| whole_genesis(&archive, &own).map(Some)).await
}

fn standing(archive: Archive, known: &EpochChain) -> Result<Option<Archive>, ArchiveError> {
    archive.under(known)?.map_or(Ok(None), Archive::after_noted_recoveries)
}

/// Gives a new observer the archive's newest snapshot that stands. If it has, the replica must be opened again.
pub(super) async fn install_snapshot(observer: &Observer, store: &Store, reader: Reader) -> bool {
    observer.learn_of_recoveries().await;
    let (known, monitor) = (observer.client.epochs(), observer.monitor.clone());
    let install = move |archive: Archive| {
        monitor.archive.lock().height = archive.tip().height;
        let Some(archive) = standing(archive, &known)? else { return Ok(None) };
        let [Some(newest), _] = archive.snapshots_around(archive.tip().height)? else { return Ok(None) };
        tracing::info!(height = %newest.height, "fetching a snapshot from the archive");
        reader.install(archive.epochs(), &mut archive.snapshot(&newest)?).map(Some)
    };
    look(store, &observer.genesis, install).await.is_some()
}

/// Tells the archive's readers of the recovery that has given up this archiver's chain.
pub(super) async fn note_recoveries(observer: &Observer, memory: &Memory) {
    let Some(store) = observer.archive.clone().filter(|_| observer.writes_archive) else { return };
    let standing = observer.client.epochs();
    let decision = memory.decision_for(standing.handoffs());
    let noted =
        timeout(ARCHIVE_WAIT_MAX, spawn_blocking(move || store.note_recoveries(&standing, decision))).await;
    if !matches!(noted, Ok(Ok(Ok(())))) {
        tracing::error!(
            ?noted,
            "the archive shows the undone blocks until an archiver follows the chain that stands"
        );
    }
}

pub(super) struct Ranges {
    checked: mpsc::Receiver<Result<Vec<SignedCommit>, ArchiveError>>,
    received: Arc<AtomicU64>,
}

impl Ranges {
    /// It waits for as long as bytes arrive.
    pub async fn next(&mut self) -> Option<Result<Vec<SignedCommit>, ArchiveError>> {
        loop {
            self.received.store(0, Ordering::Relaxed);
            match timeout(ARCHIVE_WAIT_MAX, self.checked.recv()).await {
                Ok(commits) => return commits,
                Err(_) if self.received.load(Ordering::Relaxed) > 0 => {}
                Err(_) => return Some(Err(ArchiveError::Unreachable("it does not answer".into()))),
            }
        }
    }
}

/// The commits that stand from the block at `height` on, with their clients' signatures checked. An error follows them if
/// the index reaches further, so that the follower does not wait for the rest.
pub(super) fn commits_after(
    store: Store,
    genesis: Arc<Genesis>,
    known: EpochChain,
    height: Height,
) -> Ranges {
    let ((sender, checked), received) = (mpsc::channel(1), Arc::<AtomicU64>::default());
    let store = store.counted_in(received.clone());
    spawn_blocking(move || {
        let send = |commits| sender.blocking_send(commits).map_err(drop);
        let read = || {
            let Some(archive) = Archive::open(&store, &genesis)? else { return Ok(()) };
            let listed = archive.tip().height;
            let archive = standing(archive, &known)?.ok_or(ArchiveError::Ends(Height(0)))?;
            let check = |range: Result<Range, ArchiveError>| {
                let (range, network) = (range?, archive.epochs().network());
                let verdicts = SignedCommit::check_all(range.commits()?, network).into_iter();
                verdicts.map(|verdict| verdict.map_err(|flaw| range.flaw(flaw))).collect()
            };
            let last = archive.tip().height;
            _ = in_order(archive.ranges_after(height, last), RANGES_AT_ONCE, check, send);
            if last < listed { Err(ArchiveError::Ends(last)) } else { Ok(()) }
        };
        _ = read().map_err(|error| send(Err(error)));
    });
    Ranges { checked, received }
}
