//! Accounts at heights that the ledger has forgotten: from the snapshot before, forwards through the blocks.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_ledger::{FollowedAccounts as Accounts, PieceError, Replay, fences_in_snapshot};
use switchyard_legacy::next_account;
use switchyard_store::{ReadError, StoreError};
use switchyard_types::{Account, AccountId, Height, PublicKey};

use crate::activity::ANY_ACCOUNT;
use crate::snapshot::{Listed, SnapshotFile};
use crate::{AnyLedger, Reader};

/// The outline, and a page of each table that an account has cells in.
const PIECES_CACHED: usize = 5;

impl Reader {
    pub(crate) fn old_accounts(
        &self,
        ids: &[AccountId],
        height: Height,
    ) -> Result<Vec<Option<Account>>, ReadError> {
        let mut accounts: Accounts = ids.iter().map(|id| (*id, None)).collect();
        let base = self.starting_point(&mut accounts, height)?;
        let (mut reached, mut replay) = (base, Replay::default());
        let (span, mut commits) = (reached.next()..=height, self.history.commits_from(reached.next()));
        let handoffs = self.history.handoffs();
        let recoveries = || handoffs.recoveries().map(|its| its.header.height).filter(|at| span.contains(at));
        while reached < height {
            let start = reached;
            if let [id] = ids {
                let [own, any] = [*id, ANY_ACCOUNT].map(|id| self.activity.quiet_until(id, start.next()));
                let next = recoveries().filter(|at| *at > start).fold(own.min(any), Height::min);
                reached = Height(next.0 - 1);
            }
            if reached > start {
                commits = self.history.commits_from(reached.next());
                continue;
            }
            let commit =
                commits.next().ok_or(ReadError::Behind { newest: reached })?.map_err(
                    |error| match error {
                        ReadError::Pruned { .. } => self.pruned(),
                        other => other,
                    },
                )?;
            for step in &commit.steps {
                for block in step
                    .blocks()
                    .into_iter()
                    .filter(|its| (start.next()..=height).contains(&its.header.height))
                {
                    reached = block.header.height;
                    replay.follow(&mut accounts, &block);
                    if let Some(rollback) = step.proposal.rollback() {
                        replay.keep(&mut accounts, &rollback.salvage);
                    }
                }
            }
        }
        replay.finish(&mut accounts, |keys| self.fences_at(base, &keys))?;
        for recovery in recoveries() {
            let next = AccountId(next_account(&self.history.step(recovery)?.0.proposal));
            accounts.range_mut(..next).for_each(|(_, account)| _ = account.get_or_insert(Account::RETIRED));
        }
        let frozen = self.with_ledger(move |ledger| {
            ledger.live().map_or(Vec::new(), |live| live.roster().frozen_at(height))
        });
        Ok(ids.iter().map(|id| accounts[id].map(|account| account.frozen_with(&frozen))).collect())
    }

    /// Fills `accounts` from the newest sound snapshot up to `height`, or the genesis, and returns its height.
    fn starting_point(&self, accounts: &mut Accounts, mut height: Height) -> Result<Height, StoreError> {
        while let Some(snapshot) = self.catalog.newest_up_to(height) {
            if self.catalog.read(snapshot.height, |file| read_snapshot(&snapshot, &file, accounts))?.is_some()
            {
                return Ok(snapshot.height);
            }
            height = Height(snapshot.height.0 - 1);
        }
        let ids: Vec<_> = accounts.keys().copied().collect();
        accounts.values_mut().zip(self.opening_accounts(&ids)?).for_each(|(account, state)| *account = state);
        Ok(Height(0))
    }

    /// `height` is that of a snapshot, or 0.
    fn fences_at(
        &self,
        height: Height,
        keys: &BTreeSet<PublicKey>,
    ) -> Result<BTreeMap<PublicKey, u64>, ReadError> {
        if height == Height(0)
            || self
                .catalog
                .newest_up_to(height)
                .is_some_and(|its| its.height == height && its.is_before_upgrade)
        {
            return Ok(BTreeMap::new());
        }
        let fences = self.catalog.read(height, |file| {
            let piece = |number| file.piece(number).map_err(Unreadable::Store);
            fences_in_snapshot(keys, piece).map_err(|error| error.in_file(&file))
        });
        fences?.ok_or_else(|| self.pruned())
    }

    pub(crate) fn opening_accounts(&self, ids: &[AccountId]) -> Result<Vec<Option<Account>>, StoreError> {
        match &self.founding {
            Some(file) => file.accounts(ids),
            None => Ok(ids.iter().map(|id| self.genesis.account(*id)).collect()),
        }
    }

    /// Accounts can be read from the first snapshot that the unbroken history follows.
    fn pruned(&self) -> ReadError {
        let oldest = self.history.oldest();
        let anchor = self.catalog.followed_by(oldest).first().map(|listed| listed.height);
        ReadError::Pruned { oldest: anchor.unwrap_or(oldest) }
    }
}

enum Unreadable {
    Store(StoreError),
    Piece(PieceError),
}

impl Unreadable {
    fn in_file(self, file: &SnapshotFile) -> StoreError {
        match self {
            Self::Store(error) => error,
            Self::Piece(PieceError::Wrong { piece } | PieceError::Missing { piece }) => file.bad_piece(piece),
        }
    }
}

impl From<PieceError> for Unreadable {
    fn from(error: PieceError) -> Self {
        Self::Piece(error)
    }
}

/// Accounts come in order, so neighbours share their pieces.
fn read_snapshot(listed: &Listed, file: &SnapshotFile, accounts: &mut Accounts) -> Result<(), StoreError> {
    let mut cache: Vec<(u32, Vec<u8>)> = Vec::new();
    let mut piece = |number| {
        let cached = cache.iter().position(|(held, _)| *held == number).map(|at| cache.remove(at).1);
        let bytes = cached.map_or_else(|| file.piece(number), Ok).map_err(Unreadable::Store)?;
        cache.truncate(PIECES_CACHED - 1);
        cache.insert(0, (number, bytes.clone()));
        Ok(bytes)
    };
    for (id, account) in accounts {
        *account = AnyLedger::account_in_snapshot(listed.is_before_upgrade, *id, &mut piece)
            .map_err(|error: Unreadable| error.in_file(file))?;
    }
    Ok(())
}
