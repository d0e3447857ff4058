//! Which payers of a list must wait for their member to resume, or for their currency to be resumed.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_api::Cause;
use switchyard_types::{Account, AccountId, LineRef, Scope, ValidatorId};

use super::{Run, line_at};
use crate::suspension::suspension_text;
use crate::{Error, Proofs};

impl Run {
    /// The sets of actors with a line left that a pause stops, and an error that names one of their accounts. If that cannot
    /// be read, the ledger still stops them.
    pub(super) async fn paused_sets(&self) -> (BTreeSet<Vec<usize>>, Option<Error>) {
        let paused = Box::pin(self.paused_accounts()).await.unwrap_or_default().into_iter().map(|account| {
            let detail = format!(
                "the currency of account {account} has been paused since a rollback, until the issuer resumes it"
            );
            (account, detail)
        });
        let suspended = Box::pin(self.suspended_accounts()).await.unwrap_or_default();
        let suspended =
            suspended.into_iter().map(|(account, keeper)| (account, suspension_text(account, keeper)));
        let accounts = BTreeMap::from_iter(paused.chain(suspended));
        let is_paused = |actor: &usize| matches!(self.job.list.actors[*actor].scope, Scope::Account(its) if accounts.contains_key(&its));
        let sets = BTreeSet::from_iter(self.unfinished_sets().filter(|set| set.iter().any(is_paused)));
        let detail = accounts.into_values().next().filter(|_| !sets.is_empty());
        (sets, detail.map(|detail| Error::Refused { cause: Cause::Paused, detail }))
    }

    pub(super) async fn suspended_accounts(&self) -> Result<Vec<(AccountId, ValidatorId)>, Error> {
        let left = (0..self.actors.len()).flat_map(|actor| self.left(actor));
        let lines = left.filter_map(|at| line_at(self.job.action(), *at));
        if self.client.epochs().newest_recovery().is_none() {
            return Ok(Vec::new());
        }
        self.client.suspended_among(&Vec::from_iter(BTreeSet::from_iter(lines.map(LineRef::actor)))).await
    }

    async fn paused_accounts(&self) -> Result<BTreeSet<AccountId>, Error> {
        if self.client.epochs().newest_recovery().is_none() {
            return Ok(BTreeSet::new());
        }
        let left = (0..self.actors.len()).flat_map(|actor| self.left(actor));
        let stoppable =
            left.filter_map(|at| line_at(self.job.action(), *at)).filter(LineRef::waits_in_a_pause);
        let actors = Vec::from_iter(BTreeSet::from_iter(stoppable.map(LineRef::actor)));
        if actors.is_empty() {
            return Ok(BTreeSet::new());
        }
        let paused =
            Vec::from_iter(self.client.currencies().await?.into_iter().map(|currency| currency.paused));
        if !paused.contains(&true) {
            return Ok(BTreeSet::new());
        }
        let accounts = self.client.accounts(&actors, None, Proofs::Checked).await?.accounts;
        let is_paused = |account: &Account| paused.get(usize::from(account.currency.0)) == Some(&true);
        Ok(actors
            .into_iter()
            .zip(accounts)
            .filter(|(_, its)| is_paused(its))
            .map(|(actor, _)| actor)
            .collect())
    }
}
