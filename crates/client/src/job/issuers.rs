//! Keeps a new issuer from issuing or redeeming again what a former one has.
//!
//! A name counts in one account, and each motion that names an issuer opens a new one. From version 4 on, the ledger
//! records such names by currency too. Earlier ones must be sought. Each former issuer is a founding one, or an account that was
//! opened after the genesis and before the present issuer's.

use switchyard_api::Cause;
use switchyard_types::*;

use super::{Job, LineResult, refused_label};
use crate::{Client, Error};

impl Job {
    /// The mark that it would have with `former` in the place of `issuer`.
    fn mark_under(&self, issuer: AccountId, former: AccountId, is_payee_too: bool) -> [u8; 8] {
        let moved = |line: LineRef| {
            let mut line = line.to_line();
            let Transfer { from, to, .. } = &mut line.transfer;
            let is_payee_too = is_payee_too || line.detail.operation == Operation::Redeem;
            let accounts = [Some(from), is_payee_too.then_some(to)].into_iter().flatten();
            accounts.filter(|account| **account == issuer).for_each(|account| *account = former);
            line
        };
        job_mark(&Self::new("", self.action().lines().map(moved)).digest)
    }

    /// The error for a job that the ledger calls overtaken although its own name has not got on.
    pub(super) async fn former_issue(&self, client: &Client) -> Option<Error> {
        self.action().lines().find(LineRef::changes_supply)?;
        // The search only adds the former issuer's account, and can be long.
        match tokio::time::timeout(client.hasty().timeout, self.require_no_former_issue(client)).await {
            Ok(Err(error)) if error.is_refusal(Cause::Used) => Some(error),
            _ => client.only.is_none().then(|| Error::Refused {
                cause: Cause::Used,
                detail: format!(
                    "the name {:?} has taken effect under a former issuer, so nothing was done now. Do not run it again under a \
                     new name",
                    self.label
                ),
            }),
        }
    }

    /// As [`Self::require_no_former_issue`], unless the ledger has recorded every issue.
    pub(super) async fn require_no_unrecorded_issue(&self, client: &Client) -> Result<(), Error> {
        match client.network().genesis.format_version() < FormatVersion::V4 {
            true => self.require_no_former_issue(client).await,
            false => Ok(()),
        }
    }

    /// Fails if a former issuer has issued or redeemed under the job's name.
    pub(super) async fn require_no_former_issue(&self, client: &Client) -> Result<(), Error> {
        let genesis = &client.network().genesis;
        let founding = Vec::from_iter(genesis.currencies.iter().filter_map(|currency| currency.issuer));
        let mut issuers =
            Vec::from_iter(self.action().lines().filter(LineRef::changes_supply).map(|line| line.actor()));
        issuers.retain(|issuer| !founding.contains(issuer));
        if issuers.is_empty() {
            return Ok(());
        }
        for (number, currency) in client.currencies().await?.into_iter().enumerate() {
            let Some(issuer) = currency.issuer.filter(|issuer| issuers.contains(issuer)) else { continue };
            let founder = genesis.currencies.get(number).and_then(|currency| currency.issuer);
            let accounts =
                Vec::from_iter(founder.into_iter().chain((genesis.account_count()..issuer.0).map(AccountId)));
            let scopes = Vec::from_iter(accounts.iter().copied().map(Scope::Account));
            for (former, state) in
                accounts.into_iter().zip(client.name_states(&self.label, None, &scopes).await?)
            {
                let NameState::Job(job) = state else { continue };
                let is_likely = Some(former) == founder
                    || [false, true].iter().any(|too| self.mark_under(issuer, former, *too) == job.job);
                if usize::from(client.account(former, None).await?.1.currency.0) == number
                    && let Some(height) = client.supply_change(former, &self.label, is_likely).await?
                {
                    let detail = format!(
                        "the name {:?} has taken effect in block {height}, when account {former} was the issuer, so nothing was \
                         sent. To see that result, run it again with that account as the issuer",
                        self.label
                    );
                    return Err(Error::Refused { cause: Cause::Used, detail });
                }
            }
        }
        Ok(())
    }
}

impl Client {
    /// The block in which `account` has issued or redeemed under `label`, in any try. Anybody can give a job any mark, so
    /// a success counts without its receipt only if that is pruned, and it `is_likely` to be a former issuer's.
    async fn supply_change(
        &self,
        account: AccountId,
        label: &str,
        is_likely: bool,
    ) -> Result<Option<Height>, Error> {
        let mut label = label.to_owned();
        while let [NameState::Job(job)] =
            &self.name_states(&label, None, &[Scope::Account(account)]).await?[..]
        {
            let mut successes =
                Vec::from_iter(LineResult::of_job(job).filter(|line| line.outcome.is_success()));
            successes.dedup_by_key(|line| line.id);
            for LineResult { scope, id, height, .. } in successes {
                let receipt = match self.recorded_receipt(scope, &Lookup::Id(id)).await {
                    Err(Error::Pruned { .. } | Error::MaybePruned { .. }) if is_likely => {
                        return Ok(Some(height));
                    }
                    Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => continue,
                    receipt => receipt?,
                };
                let mut lines = receipt.entry().submission.content.lines().zip(receipt.outcomes());
                if lines.any(|(line, outcome)| line.changes_supply() && outcome.is_success()) {
                    return Ok(Some(height));
                }
            }
            label = refused_label(&label);
        }
        Ok(None)
    }
}
