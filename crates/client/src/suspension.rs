//! The suspension of every member's accounts after an accepted rollback, and its end.

use switchyard_types::{
    Account, AccountId, Action, LineRef, MemberOrder, Outcome, ValidatorId, ValidatorSet,
};

use crate::{Client, Confirmation, Error, Keys, Proofs};

pub(crate) fn suspension_text(account: AccountId, keeper: ValidatorId) -> String {
    format!(
        "account {account} has been suspended since a rollback, until member {keeper} runs `switchyard member resume`"
    )
}

impl Client {
    /// The members that have yet to resume after an accepted rollback, as keepers of accounts or as the overseer.
    pub async fn suspended_members(&self) -> Result<ValidatorSet, Error> {
        let latest = self.latest_header().await?;
        let keepers = match latest.suspended() {
            none if none.is_empty() => none,
            suspended => self.roster().await?.keepers(suspended),
        };
        Ok(keepers.iter().chain(latest.registry().awaited).collect())
    }

    /// Those of `accounts` that are suspended, each with the member that must resume it.
    pub async fn suspended_among(
        &self,
        accounts: &[AccountId],
    ) -> Result<Vec<(AccountId, ValidatorId)>, Error> {
        let latest = self.latest_header().await?;
        if let Some(overseer) = latest.registry().awaited {
            return Ok(accounts.iter().map(|id| (*id, overseer)).collect());
        }
        let suspended = latest.suspended();
        if suspended.is_empty() || accounts.is_empty() {
            return Ok(Vec::new());
        }
        let (roster, read) = (self.roster().await?, self.accounts(accounts, None, Proofs::Checked).await?);
        let registry = if latest.has_institutions() { self.registry().await? } else { Default::default() };
        let member_of =
            |its: Account| registry.open_record(its.institution).map_or(its.member, |its| its.sponsor);
        let waiting = accounts.iter().zip(read.accounts.into_iter().map(member_of));
        let waiting = waiting.filter(|(_, member)| suspended.contains(*member));
        Ok(waiting.filter_map(|(id, member)| Some((*id, roster.keeper(member)?))).collect())
    }

    /// Says in words whom a `line` with the outcome `paused` waits for.
    pub async fn explain_pause(&self, line: LineRef<'_>) -> String {
        match self.suspended_among(&Vec::from_iter(line.needs_resumed())).await.as_deref() {
            Ok(&[(account, keeper), ..]) => suspension_text(account, keeper),
            Ok([]) if line.changes_supply() => {
                "issuers have been suspended since a rollback, until a quorum of the members has resumed"
                    .into()
            }
            Ok([]) => "the currency has been paused since a rollback, until its issuer resumes it".into(),
            Err(_) => {
                "since a rollback, it waits for an account's member or its currency's issuer to resume".into()
            }
        }
    }

    /// Lets the accounts of `member` act again after an accepted rollback. None if they are not suspended.
    ///
    /// The order is never signed anew, so it cannot end the suspension of a later rollback, which the member has not looked into.
    pub async fn resume_member(
        &self,
        operator: &dyn Keys,
        member: ValidatorId,
    ) -> Result<Option<Confirmation>, Error> {
        if !self.suspended_members().await?.contains(member) {
            return Ok(None);
        }
        let order = Action::Member { member, order: MemberOrder::RESUME };
        let receipt = self.submit(&self.sign_with(self.terms(), operator, None, order).await?, None).await?;
        match receipt.outcomes()[0] {
            Outcome::Settled => Ok(Some(receipt)),
            Outcome::Lapsed => Ok(None),
            outcome => Err(Error::Rejected { outcome }),
        }
    }
}
