//! The archive as a source: of the genesis, of a first snapshot, and of commits.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use switchyard_archive::{Archive, ArchiveError, Range, Store, in_order};
use switchyard_replica::{Memory, Reader};
use switchyard_types::{EpochChain, Genesis, Height};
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
    (genesis, known): (&Genesis, EpochChain),
    read: impl FnOnce(Archive) -> Result<Option<T>, ArchiveError> + Send + 'static,
) -> Option<T> {
    let (store, genesis) = (store.clone(), genesis.clone());
    let opened =
        timeout(ARCHIVE_WAIT_MAX, spawn_blocking(move || Archive::open_under(&store, &genesis, &known)))
            .await;
    let opened = opened.ok()?.expect("a look does not panic");
    let found = spawn_blocking(move || opened?.map_or(Ok(None), read)).await.expect("a read does not panic");
    found.inspect_err(|error| tracing::warn!(%error, "going on without the archive")).ok()?
}

/// The genesis that lists the accounts which the `short` one omits.
pub fn whole_genesis(archive: &Archive, short: &Genesis) -> Result<Genesis, ArchiveError> {
    let is_it = |whole: &Genesis| whole.omitted.is_none() && whole.id() == short.id();
    archive.genesis_file(|text| switchyard_client::parse_genesis(text).ok().filter(is_it))
}

pub(super) async fn fetch_genesis(store: Option<&Store>, short: &Genesis) -> Option<Genesis> {
    let own = short.clone();
    look(store?, (short, EpochChain::new(short)), move |archive| whole_genesis(&archive, &own).map(Some))
        .await
}

/// Gives a new observer the archive's newest canonical snapshot. If it has, the replica must be opened again.
pub(super) async fn install_snapshot(observer: &Observer, store: &Store, reader: Reader) -> bool {
    observer.learn_of_recoveries().await;
    let (known, monitor) = (observer.client.epochs(), observer.monitor.clone());
    let install = move |archive: Archive| {
        monitor.archive.lock().found = archive.tip().height;
        let mut flaws = Vec::new();
        let installed = archive.restore(archive.tip().height, &mut flaws, |snapshot| {
            tracing::info!(height = %snapshot.height, "fetching a snapshot from the archive");
            reader.install(archive.epochs(), &mut archive.snapshot(snapshot)?)
        });
        archive.flaws().iter().chain(&flaws).for_each(|flaw| tracing::warn!(%flaw, "passing over an object"));
        installed
    };
    look(store, (&observer.genesis, known), install).await.is_some()
}

/// Finds out how far the archive reaches, since its index may say less. It never ends.
pub(super) async fn measure(observer: &Observer) -> Infallible {
    if let Some(store) = &observer.archive {
        let known = (&*observer.genesis, observer.client.epochs());
        let found = look(store, known, |archive| Ok(Some(archive.tip().height))).await;
        observer.monitor.archive.lock().found = found.unwrap_or_default();
    }
    std::future::pending().await
}

/// Tells the archive's readers of the recovery that has given up this archiver's chain.
pub(super) async fn note_recoveries(observer: &Observer, memory: &Memory) {
    let Some(store) = observer.archive.clone().filter(|_| observer.writes_archive) else { return };
    let canonical = observer.client.epochs();
    let decision = memory.decision_for(canonical.handoffs());
    let noted =
        timeout(ARCHIVE_WAIT_MAX, spawn_blocking(move || store.note_recoveries(&canonical, decision))).await;
    if !matches!(noted, Ok(Ok(Ok(())))) {
        tracing::error!(
            ?noted,
            "the archive shows the undone blocks until an archiver follows the canonical chain"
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

/// The canonical commits from the block at `height` on, with their clients' signatures checked.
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
            let archive =
                Archive::open_under(&store, &genesis, &known)?.ok_or(ArchiveError::Ends(Height(0)))?;
            let check = |range: Result<Range, ArchiveError>| {
                let (range, network) = (range?, archive.epochs().network());
                let certified =
                    range.commits.iter().filter(|commit| !commit.certificate.signatures.is_empty());
                let verdicts = SignedCommit::check_all(certified.cloned().collect(), network).into_iter();
                verdicts.map(|verdict| verdict.map_err(|flaw| range.flaw(flaw))).collect()
            };
            let last = archive.tip().height;
            _ = in_order(archive.ranges_after(height, last), RANGES_AT_ONCE, check, send);
            Ok::<_, ArchiveError>(())
        };
        _ = read().map_err(|error| send(Err(error)));
    });
    Ranges { checked, received }
}
