//! The issuers from before version 4, as the ledger of version 5 knows them, and the list by which it learns of them.

use std::collections::BTreeSet;

use switchyard_api::Cause;
use switchyard_types::{
    AccountId, FORMER_ISSUERS_LABEL, FORMER_ISSUERS_MAX, FormatVersion, IssuerLineage, Line, NameState,
    Operation, Outcome, Scope, SubmissionError, Transfer, labels_of_tries,
};

use super::Job;
use crate::{Client, Error, Keys};

impl Client {
    async fn lineage(&self, issuer: AccountId) -> Result<IssuerLineage, Error> {
        let mut lineage = IssuerLineage::new(issuer, self.network().genesis.account_count());
        while let Some(note) = lineage.wanted() {
            lineage.take(self.note(note).await?);
        }
        Ok(lineage)
    }

    /// Fails if the ledger of version 5 would keep this present `issuer` of the currency `code` from the name `label`.
    pub(super) async fn require_no_use_in_lineage(
        &self,
        label: &str,
        issuer: AccountId,
        code: &str,
    ) -> Result<(), Error> {
        let lineage = self.lineage(issuer).await?;
        for &(former, replaced) in &lineage.unnoted {
            for tried in labels_of_tries(label) {
                if let [NameState::Job(job)] =
                    &self.name_states(&tried, None, &[Scope::Account(former)]).await?[..]
                    && let Some(first) =
                        job.cuts.first().filter(|first| first.may_have_issued(job.total, replaced))
                {
                    let detail = format!(
                        "account {former} was the issuer, and has used the name {label:?} in block {}, so nothing was done now. \
                         Check a statement of that time before you take a new name",
                        first.height
                    );
                    return Err(Error::Refused { cause: Cause::Used, detail });
                }
            }
        }
        let detail = format!(
            "an issuer of {code} from before version 4 may have used this name, so nothing was done. Run `switchyard currency \
             list-former {code}` once, with the issuer's key, and then run this again"
        );
        if lineage.lacks_list() {
            Err(Error::Refused { cause: Cause::HistoryUnknown, detail })
        } else {
            Ok(())
        }
    }

    /// Tells the ledger which accounts a motion made the issuer of the present `issuer`'s currency before version 4. A later
    /// call can add to them. Listing too many is safe, up to [`FORMER_ISSUERS_MAX`] in all. It returns all the former issuers of that time.
    ///
    /// It finds them in the blocks. If those are pruned, the first call fails unless the caller has `stated` them.
    pub async fn list_former_issuers(
        &self,
        keys: &dyn Keys,
        issuer: AccountId,
        stated: Option<Vec<AccountId>>,
    ) -> Result<Vec<AccountId>, Error> {
        let currencies = self.currencies().await?;
        if currencies.iter().all(|currency| currency.issuer != Some(issuer)) {
            return Err(Error::Rejected { outcome: Outcome::NotIssuer });
        }
        if !self.shared.chain.has_reached(FormatVersion::V5, self.generation()) {
            let reason =
                "the ledger takes the list of former issuers only once the members have activated version 5";
            return Err(SubmissionError::Inconsistent { reason }.into());
        }
        if self.network().genesis.format_version() >= FormatVersion::V4 {
            return Ok(Vec::new());
        }
        let mut lineage = self.lineage(issuer).await?;
        let formers = self.unlisted_issuers(issuer, &lineage, stated).await?;
        if lineage.lacks_list() || !formers.is_empty() {
            let entry = |to| {
                Line::new(
                    Operation::Issue,
                    Transfer { from: issuer, to, amount: 0, reference: String::new() },
                )
            };
            // A list that comes twice adds nothing, so each attempt can have its own name.
            let label = format!("{FORMER_ISSUERS_LABEL}{:016x}", rand::random::<u64>());
            drop(self.pay(keys, &Job::new(label, formers.iter().copied().chain([issuer]).map(entry))).await?);
            lineage = self.lineage(issuer).await?;
        }
        if lineage.lacks_list() || formers.iter().any(|former| lineage.may_list(*former)) {
            let detail = "the list has not taken effect, so send it again".into();
            return Err(Error::Unknown { last: None, detail });
        }
        let all = BTreeSet::from_iter(lineage.unnoted.into_iter().map(|(former, _)| former));
        Ok(all.into_iter().collect())
    }

    /// Those that the blocks show or the caller has `stated`, and that the `lineage` of the `issuer` lacks.
    async fn unlisted_issuers(
        &self,
        issuer: AccountId,
        lineage: &IssuerLineage,
        stated: Option<Vec<AccountId>>,
    ) -> Result<Vec<AccountId>, Error> {
        let genesis = &self.network().genesis;
        if lineage.earliest.is_none_or(|earliest| earliest.0 == genesis.account_count()) {
            return Ok(Vec::new());
        }
        let found = match Box::pin(self.named_issuers()).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. })
                if stated.is_some() || !lineage.lacks_list() =>
            {
                Vec::new()
            }
            found => found?,
        };
        let currency = self.currency_of(issuer).await?;
        let has_founder =
            genesis.currencies.get(usize::from(currency.0)).is_some_and(|its| its.issuer.is_some());
        let (taken, mut formers) = ((lineage.slots as usize).max(has_founder.into()), Vec::new());
        for former in BTreeSet::from_iter(found.into_iter().chain(stated.into_iter().flatten())) {
            if lineage.may_list(former) && self.currency_of(former).await? == currency {
                formers.push(former);
            }
            if taken + formers.len() > FORMER_ISSUERS_MAX {
                let reason = "the ledger lists at most 32 former issuers of a currency, so nothing was sent";
                return Err(SubmissionError::Inconsistent { reason }.into());
            }
        }
        Ok(formers)
    }
}
