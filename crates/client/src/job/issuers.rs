//! Keeps a new issuer from issuing or redeeming again what a former one has.
//!
//! A name counts in one account, and each motion that names an issuer opens a new one. From version 4 on, the ledger notes
//! such names by currency too, and each issuer's predecessor. Earlier names must be sought. An issuer of that time is the
//! founding one, or an account that was opened after the genesis and no later than the last issuer of that time.
//! While the blocks are held, the members' motions show just which. From version 5 on, the ledger [knows them](super::lineage).

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_api::Cause;
use switchyard_types::{
    AccountId, Action, Content, CurrencyId, Entry, FormatVersion, Height, Lookup, MemberOrder, NameState,
    Note, Outcome, Scope, stems_of_tries,
};

use super::{LineResult, refused_label};
use crate::{Client, Error};

/// The names of so many accounts are read about as quickly as the motions are found.
const FEW_ACCOUNTS: u32 = 1 << 16;
const READS_AT_ONCE: usize = 16;

fn used(label: &str, former: AccountId, height: Height) -> Error {
    let detail = format!(
        "the name {label:?} has taken effect in block {height}, when account {former} was the issuer, so nothing was done \
         now. To see that result, run it again with that account as the issuer"
    );
    Error::Refused { cause: Cause::Used, detail }
}

impl Client {
    /// Fails if another issuer has issued or redeemed under the name `label`, in a currency in which `action` does so.
    pub(super) async fn require_no_former_issue(&self, label: &str, action: &Action) -> Result<(), Error> {
        self.require_no_noted_issue(label, action).await?;
        self.require_no_unnoted_issue(label, action).await
    }

    /// The ledger calls a submission overtaken if another issuer has used its name. That would invite its sender to go on.
    pub(crate) async fn explain_overtaken(&self, content: &Content, error: Error) -> Error {
        let Some(name) = &content.name else { return error };
        match self.require_no_former_issue(&name.label, &content.action).await {
            Ok(()) => error,
            Err(used) if used.is_refusal(Cause::Used) => used,
            Err(unread) => Error::Unknown {
                last: None,
                detail: format!("its name has been used, and it could not be read by which issuer: {unread}"),
            },
        }
    }

    async fn require_no_noted_issue(&self, label: &str, action: &Action) -> Result<(), Error> {
        let issuers = &action.issuers();
        if issuers.is_empty() {
            return Ok(());
        }
        let check = |stem: String| async move {
            let mut slot = 0;
            while let Some(cut) = self.note(Note::Issue { stem: &stem, slot }).await? {
                if let Scope::Account(former) = cut.scope {
                    for issuer in issuers.iter().filter(|issuer| **issuer != former) {
                        if self.currency_of(*issuer).await? == self.currency_of(former).await? {
                            return Err(used(label, former, cut.height));
                        }
                    }
                }
                slot += 1;
            }
            Ok(())
        };
        let checks = Vec::from_iter(stems_of_tries(label).take(Note::STEMS).map(check));
        try_join_all(checks).await.map(drop)
    }

    pub(super) async fn currency_of(&self, account: AccountId) -> Result<CurrencyId, Error> {
        Ok(self.account(account, None).await?.1.currency)
    }

    /// As [`Self::require_no_former_issue`], for the issues from before version 4.
    pub(super) async fn require_no_unnoted_issue(&self, label: &str, action: &Action) -> Result<(), Error> {
        let (genesis, mut issuers) = (&self.network().genesis, action.issuers());
        issuers.retain(|issuer| genesis.currencies.iter().all(|currency| currency.issuer != Some(*issuer)));
        if issuers.is_empty() || genesis.format_version() >= FormatVersion::V4 {
            return Ok(());
        }
        for (number, currency) in self.currencies().await?.into_iter().enumerate() {
            let Some(issuer) = currency.issuer.filter(|issuer| issuers.contains(issuer)) else { continue };
            if self.shared.chain.has_reached(FormatVersion::V5, self.generation()) {
                Box::pin(self.require_no_use_in_lineage(label, issuer, &currency.code)).await?;
                continue;
            }
            let Some(last) = self.last_unnoted_issuer(issuer).await? else { continue };
            let founder = genesis.currencies.get(number).and_then(|currency| currency.issuer);
            let later = self.possible_issuers(last).await.into_iter().filter(|its| *its != issuer);
            let accounts = Vec::from_iter(founder.into_iter().chain(later));
            let scopes = Vec::from_iter(accounts.iter().copied().map(Scope::Account));
            for (former, state) in accounts.into_iter().zip(self.name_states(label, None, &scopes).await?) {
                if matches!(state, NameState::Job(_))
                    && usize::from(self.currency_of(former).await?.0) == number
                {
                    self.require_no_unnoted_issue_by(former, label).await?;
                }
            }
        }
        Ok(())
    }

    /// Among these accounts are all that a motion has made an issuer, up to the `last`.
    async fn possible_issuers(&self, last: AccountId) -> Vec<AccountId> {
        let first = self.network().genesis.account_count();
        if last.0.saturating_sub(first) > FEW_ACCOUNTS
            // One that is frozen, and may hold what the others have pruned, must not use up the timeout.
            && !matches!(self.hasty().header(Height(1)).await, Err(Error::Pruned { .. } | Error::MaybePruned { .. }))
            && let Ok(named) = Box::pin(self.named_issuers()).await
            && named.contains(&last)
        {
            return named;
        }
        (first..=last.0).map(AccountId).collect()
    }

    /// Headers count the motions so far, so halving the chain leads to each block that has carried one.
    pub(super) async fn named_issuers(&self) -> Result<Vec<AccountId>, Error> {
        let newest = self.latest_header().await?;
        let mut counts = BTreeMap::from([(0, 0), (newest.height.0, newest.motions)]);
        let carriers = loop {
            let steps =
                counts.iter().zip(counts.iter().skip(1)).filter(|((_, before), (_, after))| before != after);
            let spans = Vec::from_iter(steps.map(|((before, _), (after, _))| (*before, *after)));
            let wide = spans.iter().filter(|(before, after)| before + 1 < *after);
            let middles =
                Vec::from_iter(wide.map(|(before, after)| self.header(Height(before.midpoint(*after)))));
            if middles.is_empty() {
                break Vec::from_iter(spans.into_iter().map(|(_, height)| self.block(Height(height))));
            }
            let found: Vec<_> = stream::iter(middles).buffered(READS_AT_ONCE).try_collect().await?;
            counts.extend(found.into_iter().map(|(header, _)| (header.height.0, header.motions)));
        };
        let blocks: Vec<_> = stream::iter(carriers).buffered(READS_AT_ONCE).try_collect().await?;
        let issuer = |entry: &Entry| match (&entry.submission.content.action, &entry.outcomes[..]) {
            (Action::Member { order: MemberOrder::SetCurrency(_), .. }, &[Outcome::Opened(issuer)]) => {
                Some(issuer)
            }
            _ => None,
        };
        Ok(blocks.iter().flat_map(|its| &its.block.entries).filter_map(issuer).collect())
    }

    /// Among `issuer` and those before it, the last that was named before version 4.
    async fn last_unnoted_issuer(&self, mut issuer: AccountId) -> Result<Option<AccountId>, Error> {
        while let Some(appointment) = self.note(Note::Appointment { issuer }).await? {
            let Scope::Account(before) = appointment.scope else { return Ok(None) };
            issuer = before;
        }
        Ok(Some(issuer))
    }

    /// Only a receipt tells an issue from a transfer. So what has settled in a pruned block may have been one.
    async fn require_no_unnoted_issue_by(&self, account: AccountId, label: &str) -> Result<(), Error> {
        let is_unnoted =
            |height| self.shared.chain.version_at(&self.network().genesis, height) < FormatVersion::V4;
        let mut tried = label.to_owned();
        while let [NameState::Job(job)] =
            &self.name_states(&tried, None, &[Scope::Account(account)]).await?[..]
        {
            let mut settled = Vec::from_iter(LineResult::of_job(job));
            settled.retain(|line| line.outcome == Outcome::Settled && is_unnoted(line.height));
            settled.dedup_by_key(|line| line.id);
            for LineResult { scope, id, height, .. } in settled {
                let receipt = match self.recorded_receipt(scope, &Lookup::Id(id)).await {
                    Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                        let detail = format!(
                            "account {account} may have been the issuer, and has used the name {label:?} in block {height}, \
                             which is pruned. Nothing was sent. Check a statement of that time before you take a new name"
                        );
                        return Err(Error::Refused { cause: Cause::Used, detail });
                    }
                    receipt => receipt?,
                };
                let mut lines = receipt.entry().submission.content.lines().zip(receipt.outcomes());
                if lines
                    .any(|(line, its)| line.changes_supply() && line.actor() == account && its.is_success())
                {
                    return Err(used(label, account, height));
                }
            }
            tried = refused_label(&tried);
        }
        Ok(())
    }
}
