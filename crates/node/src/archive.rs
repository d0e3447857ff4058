//! The thread that looks at the archive, adds to it if this is the archiver, and reads back what is due to be pruned.
//! Nothing waits for it, so a store that hangs delays only pruning.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use switchyard_archive::{Archive, ArchiveError, SnapshotChecker, Store};
use switchyard_replica::{Disks, Point, Reader, Settings, StoreError};
use switchyard_types::{Genesis, Height, Timestamp};
use tokio::sync::oneshot;

use crate::monitor::Monitor;

const INTERVAL: Duration = Duration::from_secs(10);
const INTERVAL_IN_MINIATURE: Duration = Duration::from_millis(200);
/// A start on a full disk waits for so long at most, since there may be room enough to serve for a while.
const AGEING_MAX: Duration = Duration::from_secs(5);

/// Adds to the archive for as long as its second argument says so.
pub(crate) type Write =
    Box<dyn FnMut(Option<&Archive>, &dyn Fn() -> bool) -> Result<(), ArchiveError> + Send>;

/// Lets a replica that prunes start from a full disk. With room, it neither waits nor looks at the archive.
pub(crate) fn make_room(
    store: Option<&Store>,
    disks: &Disks,
    genesis: &Genesis,
    settings: &Settings,
) -> Result<(), StoreError> {
    prune_behind(store, disks, genesis, settings)?;
    let wait = |lacking: Duration| {
        tracing::warn!(
            lacking_seconds = lacking.as_secs(),
            "the disk is full of blocks that are too new to prune"
        );
        let began = Instant::now();
        std::thread::sleep(lacking.min(AGEING_MAX));
        began.elapsed()
    };
    if switchyard_replica::age_on_full_disk(disks, genesis, settings, wait)? {
        prune_behind(store, disks, genesis, settings)?;
    }
    Ok(())
}

fn prune_behind(
    store: Option<&Store>,
    disks: &Disks,
    genesis: &Genesis,
    settings: &Settings,
) -> Result<(), StoreError> {
    let Some(store) = store.filter(|_| settings.retain.is_some()) else { return Ok(()) };
    let (mut seen, checker) = (None, SnapshotChecker::default());
    switchyard_replica::make_room_behind_archive(disks, genesis, settings, |first, own| {
        tracing::info!(%first, last = %own.height, "the disk is full, so it reads blocks back from the archive");
        let mut holds = || {
            seen = Archive::reopen(store, genesis, seen.as_ref())?;
            seen.as_ref().ok_or(ArchiveError::Ends(Height(0)))?.require_past(first, own, (&checker, genesis))
        };
        holds().inspect_err(|error| tracing::warn!(%error, "it may not prune those blocks")).is_ok()
    })
}

pub(crate) struct Archivist {
    pub store: Store,
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub monitor: Arc<Monitor>,
    pub write: Option<Write>,
}

pub(crate) struct Running(Arc<Sender<oneshot::Sender<()>>>);

impl Running {
    /// Has a round begin as soon as it can, and waits for its end.
    pub async fn await_round(&self) {
        let (done, is_done) = oneshot::channel();
        _ = self.0.send(done);
        _ = is_done.await;
    }
}

impl Archivist {
    /// Works until the returned value is dropped.
    pub fn start(mut self) -> io::Result<Running> {
        let (calls, called) = channel();
        let running = Running(Arc::new(calls));
        let caller = Arc::downgrade(&running.0);
        let interval = if crate::is_miniature(&self.genesis) { INTERVAL_IN_MINIATURE } else { INTERVAL };
        let (mut seen, mut owed) = (None, None);
        std::thread::Builder::new().name("archive".into()).spawn(move || {
            crate::workers::give_way();
            let (monitor, goes_on) = (self.monitor.clone(), || caller.strong_count() > 0);
            let (reader, checker) = (self.reader.clone(), SnapshotChecker::default());
            let mut round = || {
                seen = Archive::reopen(&self.store, &self.genesis, seen.as_ref())?;
                self.note_lag(seen.as_ref(), &mut owed);
                let written = self.write.as_mut().map_or(Ok(()), |write| write(seen.as_ref(), &goes_on));
                let read_back =
                    |archive: &Archive| archive.read_back(&reader, (&checker, &self.genesis), goes_on);
                written.and(seen.as_ref().map_or(Ok(()), read_back))
            };
            let mut call: Result<oneshot::Sender<()>, _> = Err(RecvTimeoutError::Timeout);
            while !matches!(call, Err(RecvTimeoutError::Disconnected)) {
                let trouble = round().inspect_err(|_| reader.custody().lock().read_back = Height(0)).err();
                monitor.note_archive_trouble(trouble.map(|error| error.to_string()));
                _ = call.map(|done| done.send(()));
                call = called.recv_timeout(interval);
            }
        })?;
        Ok(running)
    }

    /// `owed` is how far this machine's history reached at some moment, if the archive has yet to get there.
    fn note_lag(&self, archive: Option<&Archive>, owed: &mut Option<(Point, Instant)>) {
        let history = self.reader.history();
        let (now, recovery) = ((history.end(), Instant::now()), history.handoffs().newest_recovery());
        let is_canonical =
            |archive: &&Archive| recovery.is_none_or(|own| archive.epochs().handoffs().has_passed(own));
        let (reached, is_unborn) =
            (archive.filter(is_canonical).map(Archive::end), history.tip().height.0 == 0);
        self.reader.custody().lock().archived_until = match archive {
            Some(archive) => is_canonical(&archive).then(|| archive.tip().time),
            None => Some(Timestamp(0)),
        };
        let mut state = self.monitor.archive.lock();
        for debt @ (end, since) in owed.take().into_iter().chain([now]) {
            if Some(end) > reached && !is_unborn {
                *owed = Some(debt);
                break;
            }
            state.current_at = Some(since);
        }
        state.height = Some(archive.map(|archive| archive.tip().height).unwrap_or_default());
    }
}
