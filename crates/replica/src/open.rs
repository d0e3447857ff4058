//! A start: the ledger is rebuilt from a snapshot or the genesis, and the log.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use switchyard_ledger::{Ledger, Unreadable};
use switchyard_store::{Disks, ReadError, Store, StoreError, has_room, prune_before_start};
use switchyard_types::*;

use crate::archive::{Keeper, OldNames, PAGES_FILE, Repair};
use crate::download::Download;
use crate::mend::{Mender, Scrub};
use crate::origin::{Origin, Origins};
use crate::snapshot::{Catalog, Listed, SnapshotFile, Trigger, take_expired};
use crate::{Activity, Chores, Executor, FoundingFile, Reader, Settings, Writer};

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
    #[error("cannot replay the log: {0}")]
    Replay(#[from] ReadError),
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
    accounts: impl FnOnce() -> Accounts,
    protocols: &[(&str, FaultModel)],
    settings: Settings,
) -> Result<Replica, ReplicaError> {
    let mut accounts = Some(accounts);
    match start(disks, genesis, &mut accounts, protocols, settings) {
        Err(ReplicaError::Names(_)) if accounts.is_some() => {
            start(disks, genesis, &mut accounts, protocols, settings)
        }
        result => result,
    }
}

/// If the replay meets damaged names, it leaves the disk so that the next start does without them.
fn start<Accounts: Iterator<Item = Account>>(
    disks: &Disks,
    genesis: &Genesis,
    accounts: &mut Option<impl FnOnce() -> Accounts>,
    protocols: &[(&str, FaultModel)],
    settings: Settings,
) -> Result<Replica, ReplicaError> {
    let origins = Origins { disks, genesis, network: genesis.id(), protocols };
    let mut listed = origins.list()?;
    prune(disks, &mut listed, &settings)?;
    remove_drafts(disks)?;
    let mut keeper = Keeper::open(disks, PAGES_FILE, origins.network, settings.name_pages_per_run)?;
    let archive = keeper.archive.clone();
    let Origin { scan, snapshot } = origins.choose(&listed, &archive)?;
    let Store { recovered, log, history, upkeep } = scan.open(settings.segment_bytes)?;
    let (start, handoffs, ledger) = match snapshot {
        Some((manifest, ledger)) => (Listed::of(&manifest), manifest.handoffs, ledger),
        None => {
            let accounts = accounts.take().expect("only one start asks for the accounts");
            (Listed::genesis(genesis), Handoffs::default(), Ledger::new(genesis, accounts(), protocols))
        }
    };
    listed.retain(|snapshot| snapshot.height <= start.height);
    remove_unlisted(disks, &listed)?;

    keeper.doubt_beyond(&ledger);
    let ledger = Arc::new(RwLock::new(ledger.with_shelf(archive.clone())));
    let trigger = Trigger::new(settings, handoffs, start.time, start.transfers);
    let mut executor = Executor::new(ledger.clone(), archive.clone(), trigger);
    for commit in history.commits_after(start.point) {
        if let Err(error) = executor.replay(commit?, recovered.tip.header.height) {
            archive.let_go_of_damaged()?;
            return Err(error);
        }
        keeper.confirm(&ledger)?;
    }
    keeper.drop_doubted()?;
    tracing::info!(from = %start.height, to = %recovered.tip.header.height, "replayed the log");

    let old_names = OldNames::open(disks, genesis, history.clone(), &ledger, &settings)?;
    let listed = Arc::new(Mutex::new(listed));
    let catalog = Arc::new(Catalog { disk: disks.data.clone(), network: origins.network, listed });
    let taker = executor.trigger.taker(catalog.clone());
    let founding = genesis.omitted.as_ref().map(|_| FoundingFile::require(&*disks.data)).transpose()?;
    let reader = Reader {
        genesis: Arc::new(genesis.clone()),
        founding: founding.map(Arc::new),
        ledger: ledger.clone(),
        archive: archive.clone(),
        old_names: old_names.library.clone(),
        activity: Activity::open(
            disks.data.clone(),
            origins.network,
            history.clone(),
            settings.activity_marks_per_run,
        )?
        .into(),
        history: history.clone(),
        catalog: catalog.clone(),
    };
    let download = Download::new(&reader, recovered.epochs.clone());
    let mender = Mender::new(history.clone(), recovered.epochs.clone(), &settings);
    let scrub = Scrub::new(history.clone());
    let repair = Repair::new(archive, settings.me, genesis.committee());
    let chores = Chores {
        settings,
        history,
        catalog,
        upkeep,
        ledger,
        keeper,
        old_names,
        repair,
        taker,
        download,
        mender,
        scrub,
        mark_due: Time(0),
    };
    Ok(Replica { recovered, executor, writer: Writer::new(log), reader, chores })
}

/// Comes before any write, so that turning pruning on is enough to start from a full disk.
fn prune(disks: &Disks, listed: &mut Vec<Listed>, settings: &Settings) -> Result<(), StoreError> {
    let (expired, oldest) = take_expired(listed, settings);
    expired.iter().try_for_each(|old| disks.data.remove(&SnapshotFile::name(old.height)))?;
    if let Some(oldest) = oldest {
        prune_before_start(disks, |reach| reach.point < oldest.point)?;
    }
    // Blocks that have had their time are usually kept back to a snapshot, from which old balances are read.
    if let (Some(retain), [.., newest]) = (settings.retain, &listed[..])
        && !has_room(disks, settings.segment_bytes)
    {
        let base = listed[listed.len().saturating_sub(2)].point;
        prune_before_start(disks, |reach| reach.point < base && newest.time - reach.time >= retain)?;
    }
    Ok(())
}

fn remove_drafts(disks: &Disks) -> Result<(), StoreError> {
    let mut drafts = disks.data.list()?.into_iter().filter(|name| name.ends_with(".draft"));
    drafts.try_for_each(|name| disks.data.remove(&name))
}

/// Removes the snapshots that are damaged or beyond the log.
fn remove_unlisted(disks: &Disks, listed: &[Listed]) -> Result<(), StoreError> {
    let is_listed = |height: &Height| listed.binary_search_by_key(height, |snapshot| snapshot.height).is_ok();
    let unlisted = SnapshotFile::list(&*disks.data)?.into_iter().filter(|height| !is_listed(height));
    unlisted.map(SnapshotFile::name).try_for_each(|name| disks.data.remove(&name))?;
    disks.data.sync()
}
