//! Whose money a statement or a feed is about.

use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_api::question::Call;
use switchyard_api::{MemberAccountsReply, MemberAccountsRequest, READ_MEMBERSHIP_MAX};
use switchyard_types::{ACCOUNTS_MAX, AccountId, Height, ValidatorId};

use crate::accounts::REQUESTS_AT_ONCE;
use crate::race::{Kind, Plan};
use crate::setback::Setback;
use crate::witness::Words;
use crate::{Cause, Client, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Member(ValidatorId),
    Account(AccountId),
}

impl Holder {
    /// For an account of the client's institution, all of which are at one member.
    pub(crate) fn may_have(self, account: AccountId) -> bool {
        !matches!(self, Self::Account(own) if own != account)
    }
}

impl Client {
    /// Fails unless there is such a member, and the genesis gives it the right founding accounts.
    pub(crate) async fn confirm_member(&self, member: ValidatorId) -> Result<(), Error> {
        self.require_member(member).await.map_err(|error| match error {
            Error::NoSuchValidator { .. } => {
                Error::Refused { cause: Cause::NotFound, detail: format!("there is no member {member}") }
            }
            error => error,
        })?;
        self.confirm_founding_accounts(member).await
    }

    /// The holder's accounts as of `height`, in order.
    pub async fn accounts_of(&self, holder: Holder, height: Height) -> Result<Vec<AccountId>, Error> {
        let member = match holder {
            Holder::Account(account) => return Ok(vec![account]),
            Holder::Member(member) => member,
        };
        self.refuse_institution("list a member's accounts")?;
        self.confirm_member(member).await?;
        let genesis = &self.network().genesis;
        let known = if genesis.member_of(AccountId(0)).is_some() { genesis.account_count() } else { 0 };
        let founding = (0..known).map(AccountId).filter(|id| genesis.member_of(*id) == Some(member));
        let count = self.account_count(height).await?;
        let page = |first: u32| self.accounts_among(member, first..count.min(first + READ_MEMBERSHIP_MAX));
        let opened = || {
            let pages = Vec::from_iter((known..count).step_by(READ_MEMBERSHIP_MAX as usize).map(page));
            stream::iter(pages).buffered(REQUESTS_AT_ONCE).try_concat()
        };
        let opened = if known < count { self.on_canonical_chain(None, opened).await? } else { Vec::new() };
        Ok(founding.chain(opened).collect())
    }

    /// Those of the `numbers` that more validators than can lie say are `member`'s.
    pub(crate) async fn accounts_among(
        &self,
        member: ValidatorId,
        numbers: Range<u32>,
    ) -> Result<Vec<AccountId>, Error> {
        let (client, Range { start: first, end }) = (self.for_bulk(), numbers);
        let ask = |validator| {
            let link = client.link(validator).clone();
            async move {
                let call =
                    Call::GetMemberAccounts(MemberAccountsRequest { member: member.0.into(), first, end });
                let reply: MemberAccountsReply = link.witness(call).await?;
                reply.runs(first..end).ok_or_else(|| Setback::lie("it answers another question"))
            }
        };
        let mut words = Words::new(self.live_witnesses());
        let plan = Plan { kind: Kind::Read, prefer: None, width: self.witnesses() };
        let runs: Vec<Range<u32>> = client.race(plan, ask, move |runs| words.hear(runs)).await?;
        Ok(runs.into_iter().flatten().map(AccountId).collect())
    }

    /// How many accounts there are after the block at `height`. They are numbered densely, so a search finds the first that does not exist. Few are opened after the
    /// genesis, so it starts there with small steps.
    pub async fn account_count(&self, height: Height) -> Result<u32, Error> {
        let (mut at_least, mut at_most, mut step) = (self.network().genesis.account_count(), ACCOUNTS_MAX, 0);
        while at_least < at_most {
            let probe = at_least + step.min((at_most - at_least) / 2);
            match self.account(AccountId(probe), Some(height)).await {
                Ok(_) => (at_least, step) = (probe + 1, ACCOUNTS_MAX.min(2 * step + 1)),
                Err(error) if error.is_refusal(Cause::NotFound) => at_most = probe,
                Err(error) => return Err(error),
            }
        }
        Ok(at_least)
    }
}
