//! A start: the ledger is rebuilt from the genesis and the log.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::Ledger;
use switchyard_store::{Base, Disks, Point, ReadError, Scan, Store, StoreError};
use switchyard_types::*;

use crate::{Chores, Executor, Reader, Settings, Writer};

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
    #[error("replaying the log after block {after} gives other blocks than those certified")]
    Diverged { after: Height },
}

/// `accounts` are those of `genesis`, and are asked for only if no snapshot serves.
pub fn open<Accounts: Iterator<Item = Account>>(
    disks: &Disks,
    genesis: &Genesis,
    accounts: impl FnOnce() -> Accounts,
    protocols: &[(&str, FaultModel)],
    settings: Settings,
) -> Result<Replica, ReplicaError> {
    let base = Base::genesis(genesis);
    let point = Point::of(&base.tip);
    let Store { recovered, log, history, upkeep } = Scan::new(disks, base)?.open(settings.segment_bytes)?;
    let ledger = Arc::new(RwLock::new(Ledger::new(genesis, accounts(), protocols)));
    let mut executor = Executor { ledger: ledger.clone() };
    for commit in history.commits_after(point) {
        executor.replay(&commit?)?;
    }
    let reader = Reader { genesis: Arc::new(genesis.clone()), ledger, history };
    Ok(Replica { recovered, executor, writer: Writer::new(log), reader, chores: Chores::new(upkeep) })
}
