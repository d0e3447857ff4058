//! Which payers of a list must wait for their currency to be resumed.

use std::collections::BTreeSet;

use switchyard_api::Cause;
use switchyard_types::*;

use super::{Run, line_at};
use crate::{Error, Proofs};

fn paused(account: &AccountId) -> Error {
    let detail = format!(
        "the currency of account {account} has been paused since a loss, until the issuer resumes it"
    );
    Error::Refused { cause: Cause::Paused, detail }
}

impl Run {
    /// The sets of actors with a line left that a pause stops, and an error that names one of their accounts. If that cannot
    /// be read, the ledger still stops them.
    pub(super) async fn paused_sets(&self) -> (BTreeSet<Vec<usize>>, Option<Error>) {
        let accounts = Box::pin(self.paused_accounts()).await.unwrap_or_default();
        let is_paused = |actor: &usize| matches!(self.job.list.actors[*actor].scope, Scope::Account(its) if accounts.contains(&its));
        let sets = BTreeSet::from_iter(self.unfinished_sets().filter(|set| set.iter().any(is_paused)));
        let error = accounts.first().filter(|_| !sets.is_empty()).map(paused);
        (sets, error)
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
