//! The issuers from before version 4, as the ledger of version 5 knows them, and the list by which it learns of them.

use switchyard_api::Cause;
use switchyard_types::*;

use super::Job;
use crate::{Client, Error, Keys};

/// An issuer's predecessors.
struct Lineage {
    /// Those from before version 4, each with a height by which it had been replaced.
    unnoted: Vec<(AccountId, Height)>,
    /// The issuer whose predecessors have yet to be listed.
    unlisted: Option<AccountId>,
}

impl Client {
    async fn lineage(&self, mut issuer: AccountId) -> Result<Lineage, Error> {
        let (mut unnoted, mut replaced) = (Vec::new(), None);
        loop {
            let appointment = self.note(Note::Appointment { issuer }).await?;
            unnoted.extend(
                replaced
                    .filter(|_| appointment.as_ref().is_none_or(is_listed))
                    .map(|height| (issuer, height)),
            );
            match appointment {
                Some(IncludedCut { scope: Scope::Account(before), height, .. }) => {
                    (issuer, replaced) = (before, Some(height))
                }
                last => {
                    let is_unlisted = last.is_none() && issuer.0 >= self.network().genesis.account_count();
                    return Ok(Lineage { unnoted, unlisted: is_unlisted.then_some(issuer) });
                }
            }
        }
    }

    /// Fails if the ledger of version 5 would keep this present `issuer` of the currency `code` from the name `label`.
    pub(super) async fn require_no_use_in_lineage(
        &self,
        label: &str,
        issuer: AccountId,
        code: &str,
    ) -> Result<(), Error> {
        let Lineage { unnoted, unlisted } = self.lineage(issuer).await?;
        for (former, replaced) in unnoted {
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
        unlisted.map_or(Ok(()), |_| Err(Error::Refused { cause: Cause::HistoryUnknown, detail }))
    }

    /// Tells the ledger which accounts a motion made the issuer of the present `issuer`'s currency before version 4. That can
    /// be done only once, and listing too many is safe. It returns all the former issuers of that time.
    ///
    /// It finds them in the blocks. If those are pruned, it fails unless the caller has `stated` them.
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
        if let Some(earliest) = lineage.unlisted {
            let found = match earliest.0 == self.network().genesis.account_count() {
                true => Ok(Vec::new()),
                false => Box::pin(self.named_issuers()).await,
            };
            let mut formers = match (found, stated) {
                (Ok(found), stated) => [found, stated.unwrap_or_default()].concat(),
                (Err(Error::Pruned { .. } | Error::MaybePruned { .. }), Some(stated)) => stated,
                (Err(error), _) => return Err(error),
            };
            formers.retain(|former| *former < earliest);
            let entry = |to| {
                Line::new(
                    Operation::Issue,
                    Transfer { from: issuer, to, amount: 0, reference: String::new() },
                )
            };
            // The ledger heeds only the first list, so each attempt can have its own name.
            let label = format!("{FORMER_ISSUERS_LABEL}{:016x}", rand::random::<u64>());
            drop(self.pay(keys, &Job::new(label, formers.into_iter().chain([issuer]).map(entry))).await?);
            lineage = self.lineage(issuer).await?;
        }
        match lineage.unlisted {
            None => Ok(lineage.unnoted.into_iter().rev().map(|(former, _)| former).collect()),
            Some(_) => Err(Error::Unknown {
                last: None,
                detail: "the list has not taken effect, so send it again".into(),
            }),
        }
    }
}
