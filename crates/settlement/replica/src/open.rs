//! A start: the ledger is rebuilt from a snapshot or the genesis, the deltas since, and the log.
//!
//! If that meets a hole, nothing is given up for it. The validator stands still, and serves its peers from all that
//! it holds, until its chores have fetched what is missing and ask for a new start.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use switchyard_ledger::Unreadable;
use switchyard_store::{
    Base, Disks, History, Point, ReadError, Scan, Store, StoreError, follows, has_room, oldest_before_start,
    prune_before_start, tip_after,
};
use switchyard_types::{Account, Commit, FaultModel, Genesis, Header, Height, Recovered, Time};

use crate::archive::{Keeper, Repair};
use crate::bookmark::Bookmark;
use crate::custody::Custody;
use crate::delta::{self, DeltaTrigger};
use crate::download::Download;
use crate::import::Importer;
use crate::mend::{Anchorer, Mender, Scrub};
use crate::origin::{Origin, Origins, Stop};
use crate::snapshot::{Catalog, Listed, SnapshotFile, Trigger, take_expired};
use crate::tenure::Tenure;
use crate::{Activity, Chores, Executor, FoundingFile, Reader, Settings, Writer};

/// Once a full disk has room again, a start prunes so many stretches between snapshots. That lasts until the running
/// replica prunes, and does not keep it down for as long as it takes to read back all that is due.
const ROOMY_STRETCHES: usize = 8;

/// A replay that meets damaged names drops them and is tried again, and each try may meet more.
const REPLAYS_MAX: usize = 16;
/// A replay reads about this much of the log at a time. It is enough to share among the cores, and fits their caches.
const ROUND_BYTES: usize = 2 << 20;
const ROUND_COMMITS_MAX: usize = 64;

pub struct Replica {
    pub recovered: Recovered,
    pub executor: Executor,
    pub writer: Writer,
    pub reader: Reader,
    pub chores: Chores,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot replay the log: {0}. The next start does without them")]
    Names(#[from] Unreadable),
    #[error("replaying the log after block {after} gives other blocks than those certified")]
    Diverged { after: Height },
}

/// `accounts` are those of `genesis`, and are asked for only if no snapshot serves. A short `genesis` needs its
/// [`FoundingFile`] on the disk.
pub fn open<Accounts: Iterator<Item = Account>>(
    disks: &Disks,
    genesis: &Genesis,
    accounts: impl Fn() -> Accounts,
    protocols: &[(&str, FaultModel)],
    settings: Settings,
) -> Result<Replica, ReplicaError> {
    let mut replays = 1;
    loop {
        match start(disks, genesis, &accounts, protocols, settings) {
            Ok(Some(replica)) => return Ok(replica),
            Ok(None) => {
                tracing::warn!("removing its deltas, since the log does not bear them out");
                delta::remove_beyond(&*disks.data, Height(0))?;
            }
            Err(ReplicaError::Names(_)) if replays < REPLAYS_MAX => replays += 1,
            Err(error) => return Err(error),
        }
    }
}

/// Refuses the files of another network or of a later version, and then prunes. It writes nothing, so that turning
/// pruning on is enough to start from a full disk. [`open`] does the same, and this is for whatever must write first.
pub fn make_room(disks: &Disks, genesis: &Genesis, settings: &Settings) -> Result<(), StoreError> {
    prepare(&Origins { disks, genesis, network: genesis.id(), protocols: &[] }, settings).map(drop)
}

/// Prunes a full disk as far as an archive allows. `is_archived` must read back the blocks from a height to the one after
/// a header, and find that header among them.
pub fn make_room_behind_archive(
    disks: &Disks,
    genesis: &Genesis,
    settings: &Settings,
    mut is_archived: impl FnMut(Height, &Header) -> bool,
) -> Result<(), StoreError> {
    let origins = Origins { disks, genesis, network: genesis.id(), protocols: &[] };
    let (_, mut listed) = prepare(&origins, settings)?;
    if has_room(disks, settings.segment_bytes) {
        return Ok(());
    }
    let (mut custody, mut first) = (Custody::default(), oldest_before_start(disks, &origins.network)?);
    prune(&origins, &mut listed, settings, &mut custody)?;
    let due = Vec::from_iter(custody.due.iter().copied().filter(|its| *its >= first));
    let mut roomy_stretches = 0;
    for height in due {
        if roomy_stretches == ROOMY_STRETCHES || !is_archived(first, &origins.open(height)?.1.proof.header) {
            break;
        }
        (first, custody.read_back) = (height.next(), height.next());
        prune(&origins, &mut listed, settings, &mut custody)?;
        roomy_stretches += usize::from(has_room(disks, settings.segment_bytes));
    }
    Ok(())
}

/// Takes back the empty proposals after the block at `height`, on disks that are not open. False if there are none.
pub fn rewind_to_block(disks: &Disks, height: Height) -> Result<bool, StoreError> {
    let Some(rewind) = switchyard_store::Rewind::find(disks, height)? else { return Ok(false) };
    // A snapshot of a block that goes with them would bring them back.
    for later in SnapshotFile::list(&*disks.data)?.into_iter().filter(|its| *its > rewind.height) {
        disks.data.remove(&SnapshotFile::name(later)).and_then(|()| disks.data.sync())?;
    }
    delta::remove_beyond(&*disks.data, rewind.height)?;
    rewind.apply(disks).map(|()| true)
}

/// A process that fails at once on a full disk adds no running time, so its blocks would never grow old enough to be pruned.
/// If that may be the case, this lets it `wait` for up to the time that they lack, and counts the time that it says has passed.
/// Returns whether it has waited.
pub fn age_on_full_disk(
    disks: &Disks,
    genesis: &Genesis,
    settings: &Settings,
    wait: impl FnOnce(Duration) -> Duration,
) -> Result<bool, StoreError> {
    let Some(retain) = settings.retain.filter(|_| !has_room(disks, settings.segment_bytes)) else {
        return Ok(false);
    };
    let origins = Origins { disks, genesis, network: genesis.id(), protocols: &[] };
    let (_, listed) = prepare(&origins, settings)?;
    let (mut tenure, Some(newest)) = (Tenure::open(&disks.data, &origins.network)?, listed.last()) else {
        return Ok(false);
    };
    let lacking = retain.saturating_sub(tenure.age_of(newest.height));
    if lacking.is_zero() || has_room(disks, settings.segment_bytes) {
        return Ok(false);
    }
    let tip = newest.height.max(tenure.newest());
    tenure.note(Time(0), tip)?;
    tenure.note(Time(0) + wait(lacking), tip).map(|()| true)
}

fn prepare(origins: &Origins, settings: &Settings) -> Result<(Scan, Vec<Listed>), StoreError> {
    crate::version::require(&*origins.disks.data, settings.release)?;
    let (scan, mut listed) = (Scan::new(origins.disks, origins.genesis)?, origins.list()?);
    remove_drafts(origins.disks)?;
    prune(origins, &mut listed, settings, &mut Custody::default())?;
    Ok((scan, listed))
}

/// If the replay meets damaged names, it leaves the disk so that the next start does without them. None if it has used
/// deltas that may be of another chain than the log, as after a recovery.
fn start<Accounts: Iterator<Item = Account>>(
    disks: &Disks,
    genesis: &Genesis,
    accounts: impl Fn() -> Accounts,
    protocols: &[(&str, FaultModel)],
    settings: Settings,
) -> Result<Option<Replica>, ReplicaError> {
    let origins = Origins { disks, genesis, network: genesis.id(), protocols };
    let (scan, mut listed) = prepare(&origins, &settings)?;
    let mut keeper = Keeper::open(disks, origins.network, settings.name_pages_per_run)?;
    let archive = keeper.archive.clone();
    let Origin { anchor, advanced, ledger, lacks_names } =
        origins.choose(&listed, accounts, scan.point(), &archive)?;
    let Store { mut recovered, log, history, upkeep } =
        scan.open(settings.me, anchor.base.clone(), settings.segment_bytes)?;
    listed.retain(|snapshot| snapshot.height <= anchor.listed.height);
    let (snapshot, has_deltas) = (anchor.listed, advanced.is_some());
    let Stop { mut base, listed: start, handoffs } = advanced.unwrap_or(anchor);
    if has_deltas && !is_in_log(&base, &history) {
        return Ok(None);
    }
    delta::remove_beyond(&*disks.data, start.height)?;

    tracing::info!(height = %start.height, snapshot = %snapshot.height, "loaded the ledger");
    keeper.doubt_beyond(&ledger);
    let trigger = Trigger::new(settings, handoffs, snapshot, start, ledger.size());
    let deltas = DeltaTrigger::new(settings.delta_every_transfers, start.transfers, &ledger);
    let ledger = Arc::new(RwLock::new(ledger.with_shelf(archive.clone())));
    let mut executor = Executor::new(ledger.clone(), archive.clone(), trigger, deltas);
    let standstill = match replay(&history, &mut base, &mut executor, &mut keeper) {
        Err(ReplicaError::Diverged { .. }) if has_deltas => return Ok(None),
        replayed => replayed?,
    };
    tracing::info!(from = %start.height, to = %base.tip.header.height, "replayed the log");
    let blocked = standstill.is_some().then(|| base.tip.clone());
    let Base { epochs, tip } = base;
    if standstill.is_some() {
        executor.stop();
        recovered =
            Recovered { epochs, tip, checkpoint: None, uncertified: Vec::new(), standstill, ..recovered };
    } else {
        keeper.drop_doubted()?;
    }

    let catalog = Arc::new(Catalog::new(disks.data.clone(), genesis, listed, &settings));
    let taker = executor.trigger.taker(catalog.clone());
    let founding = genesis.omitted.as_ref().map(|_| FoundingFile::require(&*disks.data)).transpose()?;
    let reader = Reader {
        genesis: Arc::new(genesis.clone()),
        founding: founding.map(Arc::new),
        ledger: ledger.clone(),
        archive: archive.clone(),
        activity: Activity::open(
            disks.data.clone(),
            origins.network,
            history.cached(),
            settings.activity_marks_per_run,
        )?
        .into(),
        history: history.cached(),
        last_before_hole: blocked.as_ref().map(|tip| tip.anchor.id),
        catalog: catalog.clone(),
        throttle: executor.trigger.throttle(),
    };
    let download = Download::new(&reader, recovered.epochs.clone(), settings);
    let bookmark = Bookmark::open(&disks.data, "scrubbed-names", &origins.network)?;
    let repair = Repair::new(
        archive,
        settings.me,
        recovered.epochs.current().committee(),
        bookmark,
        lacks_names.filter(|_| blocked.is_some()),
    );
    let writer = Writer::new(log, disks.data.clone(), blocked.is_some());
    let mender = Mender::new(history.clone(), recovered.epochs.clone(), &settings, blocked);
    let scrub =
        Scrub::new(history.clone(), Bookmark::open(&disks.data, "scrubbed-history", &origins.network)?);
    let anchorer = Anchorer::new(settings.me, reader.genesis.clone(), catalog.clone());
    let importer = Importer::new(disks.data.clone(), reader.genesis.clone(), history.clone(), settings.me);
    let chores = Chores {
        settings,
        history,
        catalog,
        upkeep,
        ledger,
        keeper,
        importer,
        repair,
        taker,
        deltas: executor.deltas.writer(disks.data.clone(), origins.network)?,
        download,
        mender,
        anchorer,
        scrub,
        tenure: Tenure::open(&disks.data, &origins.network)?,
        mark_due: Time(0),
    };
    Ok(Some(Replica { recovered, executor, writer, reader, chores }))
}

/// Whether the log holds that block, and proves its epoch as a replay would have.
fn is_in_log(Base { epochs, tip }: &Base, history: &History) -> bool {
    history.header(tip.header.height).is_ok_and(|header| header == tip.header)
        && history.handoffs().epoch() >= epochs.current().config.number
}

/// The next few commits, and the error that follows them.
fn read_round(
    commits: &mut impl Iterator<Item = Result<Commit, ReadError>>,
) -> (Vec<Commit>, Option<ReadError>) {
    let (mut round, mut bytes) = (Vec::new(), 0);
    while bytes < ROUND_BYTES && round.len() < ROUND_COMMITS_MAX {
        match commits.next() {
            Some(Ok(commit)) => {
                bytes += commit.steps.iter().map(|step| step.proposal.batch_bytes()).sum::<usize>();
                round.push(commit);
            }
            end => return (round, end.and_then(Result::err)),
        }
    }
    (round, None)
}

/// Executes the history from `base`, which follows it. Returns why that falls short of the log's end, if it does.
fn replay(
    history: &History,
    Base { epochs, tip }: &mut Base,
    executor: &mut Executor,
    keeper: &mut Keeper,
) -> Result<Option<String>, ReplicaError> {
    let (end, mut commits) = (history.tip().height, history.commits_after(Point::of(tip)));
    let (mut round, mut error) = read_round(&mut commits);
    while !round.is_empty() {
        for commit in &round {
            if !follows(tip, commit) {
                return Err(ReplicaError::Diverged { after: tip.header.height });
            }
            commit
                .handoff()
                .iter()
                .try_for_each(|handoff| epochs.extend(handoff))
                .map_err(StoreError::from)?;
            *tip = tip_after(tip.clone(), commit);
        }
        let read_next = || if error.is_none() { read_round(&mut commits) } else { (Vec::new(), error) };
        let (replayed, next) = switchyard_parallel::join(true, || executor.replay(&round, end), read_next);
        if let Err(error) = replayed {
            keeper.archive.let_go_of_damaged()?;
            return Err(error);
        }
        keeper.confirm(&executor.ledger)?;
        (round, error) = next;
    }
    match error {
        Some(ReadError::Store(error)) if !error.is_damage() => return Err(error.into()),
        Some(hole) => {
            return Ok(Some(format!("it must fetch what follows block {}: {hole}", tip.header.height)));
        }
        None => {}
    }
    let is_whole = Point::of(tip) == history.end();
    if is_whole { Ok(None) } else { Err(ReplicaError::Diverged { after: tip.header.height }) }
}

fn prune(
    &Origins { disks, genesis, ref network, .. }: &Origins,
    listed: &mut Vec<Listed>,
    settings: &Settings,
    custody: &mut Custody,
) -> Result<(), StoreError> {
    if settings.retain.is_some() && Importer::may_need_blocks(&*disks.data, genesis)? {
        tracing::info!(
            "nothing is pruned until the names from before the upgrade are saved, even if the disk is full"
        );
        return Ok(());
    }
    let tenure = Tenure::open(&disks.data, network)?;
    let (expired, oldest) = take_expired(listed, settings, &tenure, custody);
    expired.iter().try_for_each(|old| disks.data.remove(&SnapshotFile::name(old.height)))?;
    if let Some(oldest) = oldest {
        prune_before_start(disks, network, |reach| reach.point < oldest.point)?;
    }
    // Blocks that have had their time are usually kept back to a snapshot, from which old balances are read.
    if let (Some(retain), [.., newest]) = (settings.retain, &listed[..])
        && !settings.awaits_archive
        && !has_room(disks, settings.segment_bytes)
    {
        let base = listed[listed.len().saturating_sub(2)].point;
        prune_before_start(disks, network, |reach| {
            reach.point < base && (newest.time - reach.time).min(tenure.age_of(reach.height)) >= retain
        })?;
    }
    Ok(())
}

fn remove_drafts(disks: &Disks) -> Result<(), StoreError> {
    let mut drafts = disks.data.list()?.into_iter().filter(|name| name.ends_with(".draft"));
    drafts.try_for_each(|name| disks.data.remove(&name))
}
