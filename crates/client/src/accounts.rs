//! Reading accounts.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_api::question::Call;
use switchyard_api::{
    AccountState, AccountsReply, AccountsRequest, Cause, READ_ACCOUNTS_MAX, READ_PROOFS_MAX,
};
use switchyard_types::*;

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::witness::Words;
use crate::{Client, Error};

const REQUESTS_AT_ONCE: usize = 4;
/// With their proofs, this many make a long message.
const BULK_ACCOUNTS_MIN: usize = 8;

/// What a read of accounts rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proofs {
    /// A proof against a certified state root. A height too old for proofs is read as if `Witnessed`, and so
    /// is block 0 with a short genesis.
    Checked,
    /// The same answer from more validators than can lie. Cheaper than proofs for many accounts.
    Witnessed,
    /// One validator's word.
    Skipped,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accounts {
    pub height: Height,
    /// In the order asked.
    pub accounts: Vec<Account>,
    /// Whether every one came with a proof, which was checked.
    pub proved: bool,
}

impl Client {
    /// The account at `height`, or else as [`Self::latest_accounts`] gives it.
    pub async fn account(
        &self,
        account: AccountId,
        height: Option<Height>,
    ) -> Result<(Height, Account), Error> {
        let read = self.accounts(&[account], height, Proofs::Checked).await?;
        Ok((read.height, read.accounts[0]))
    }

    /// Any number of accounts, all at one height. If one does not exist, the read fails. Without a height, the state is
    /// as fresh as that of [`Self::latest_accounts`], unless proofs are skipped.
    pub async fn accounts(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        if height.is_none() && proofs == Proofs::Checked && accounts.len() < BULK_ACCOUNTS_MIN {
            return self.latest_accounts(accounts).await;
        }
        loop {
            let asking = self.asking();
            let height = match (height, proofs) {
                (None, Proofs::Checked | Proofs::Witnessed) => Some(self.latest_header().await?.height),
                _ => height,
            };
            let all = self.pages(accounts, height, proofs).await;
            let read_at = match (&all, height) {
                (Ok(all), _) => all.height,
                // The account may be missing only from a chain that was given up.
                (Err(error), Some(height)) if error.is_refusal(Cause::NotFound) => height,
                (Err(_), _) => return all,
            };
            if proofs == Proofs::Skipped || self.stands(read_at, asking).await? {
                return all;
            }
        }
    }

    async fn pages(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        let mut pages =
            accounts.chunks(if proofs == Proofs::Checked { READ_PROOFS_MAX } else { READ_ACCOUNTS_MAX });
        let mut all = self.page(pages.next().unwrap_or_default(), height, proofs).await?;
        let height = Some(all.height);
        let rest: Vec<_> = pages.map(|page| self.page(page, height, proofs)).collect();
        let mut rest = stream::iter(rest).buffered(REQUESTS_AT_ONCE);
        while let Some(page) = rest.try_next().await? {
            all.accounts.extend(page.accounts);
            all.proved &= page.proved;
        }
        Ok(all)
    }

    /// A header that is as fresh as [`Self::latest_accounts`].
    pub async fn latest_header(&self) -> Result<Header, Error> {
        let height = self.latest_accounts(&[]).await?.height;
        match self.shared.chain.header(height) {
            Some(header) => Ok(header),
            None => Ok(self.header(height).await?.0),
        }
    }

    /// Up to 1,000 accounts, in a state no older than any acknowledged to anyone before the call. A proof
    /// cannot show that a state is the latest, so this takes the newest from more validators than can lie.
    pub async fn latest_accounts(&self, accounts: &[AccountId]) -> Result<Accounts, Error> {
        let newest = loop {
            // One of the witnesses is honest, and its proof shows any recovery that has undone another's answer.
            let (asking, newest) = (self.asking(), self.newest_answer(accounts).await?);
            if !self.has_news(asking) {
                break newest;
            }
        };
        match newest {
            opening if !opening.proved => self.page(accounts, Some(opening.height), Proofs::Witnessed).await,
            proved => Ok(proved),
        }
    }

    async fn newest_answer(&self, accounts: &[AccountId]) -> Result<Accounts, Error> {
        let question = self.question(accounts, None, Proofs::Checked, true);
        let mut answers = Vec::new();
        let judge = |answer: Accounts| {
            answers.push(answer);
            match self.witnesses() - answers.len() {
                0 => Verdict::Done(
                    answers.drain(..).max_by_key(|answer| answer.height).expect("one was added"),
                ),
                more => Verdict::Needs(more),
            }
        };
        self.put(question, self.witnesses(), judge).await
    }

    /// Unless proofs are skipped, it needs a height.
    async fn page(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        if proofs == Proofs::Skipped {
            return self.put(self.question(accounts, height, proofs, false), 1, Verdict::Done).await;
        }
        let mut words = Words::new(self.witnesses());
        let judge = |answer: Accounts| if answer.proved { Verdict::Done(answer) } else { words.hear(answer) };
        self.put(self.question(accounts, height, proofs, true), 1, judge).await
    }

    fn question(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
        needs_witnesses: bool,
    ) -> Arc<Question> {
        let request = AccountsRequest {
            accounts: accounts.iter().map(|account| account.0).collect(),
            height: height.map(|height| height.0),
            without_proofs: proofs != Proofs::Checked,
        };
        Arc::new(Question { request, needs_witnesses, floor: self.height_seen(), client: self.clone() })
    }

    async fn put(
        &self,
        question: Arc<Question>,
        width: usize,
        judge: impl FnMut(Accounts) -> Verdict<Accounts>,
    ) -> Result<Accounts, Error> {
        let first = question.request.accounts.first();
        let prefer = first.and_then(|account| self.validator_for(Scope::Account(AccountId(*account))));
        let client =
            if question.request.accounts.len() >= BULK_ACCOUNTS_MIN { &self.for_bulk() } else { self };
        let ask = |validator| question.clone().ask(client.link(validator).clone());
        client.race(Plan { kind: Kind::Read, prefer, width, queues: false }, ask, judge).await
    }
}

struct Question {
    request: AccountsRequest,
    /// Answers are counted, so each must be signed.
    needs_witnesses: bool,
    /// The highest block that the client had seen when the read began.
    floor: Height,
    client: Client,
}

impl Question {
    async fn reply(&self, link: &Link) -> Result<AccountsReply, Setback> {
        let call = Call::GetAccounts(self.request.clone());
        if self.needs_witnesses && self.request.height.is_some_and(|height| height > 0) {
            link.require_newest_recovery().await?;
        }
        match self.needs_witnesses {
            true => link.witness(call).await,
            false => link.or_signed(link.api.clone().get_accounts(self.request.clone()).await, call).await,
        }
    }

    async fn ask(self: Arc<Self>, link: Arc<Link>) -> Result<Accounts, Setback> {
        let reply = self.reply(&link).await?;
        let (height, latest) = (Height(reply.height), self.request.height.is_none());
        if latest && height < self.floor {
            // The blocks that this client has seen may have been given up.
            link.chain.keep_up(&link.api).await.ok();
        }
        let floor = self.floor.min(link.chain.highest());
        if reply.accounts.len() != self.request.accounts.len()
            || self.request.height.is_some_and(|asked| asked != height.0)
        {
            return Err(Setback::lie("it answers another question"));
        }
        if latest && height < floor {
            let detail = format!("it answered from block {height}, and this client has seen block {floor}");
            return Err(Setback::refused(Cause::Behind, detail));
        }
        let ids = self.request.accounts.iter().copied().map(AccountId);
        let accounts: Vec<_> = reply.accounts.iter().map(stated).collect::<Result<_, _>>()?;
        let has_no_proof = match height {
            Height(0) => self.client.network().genesis.omitted.is_some(),
            _ => !latest && reply.finality.is_empty(),
        };
        if self.request.without_proofs || has_no_proof {
            return Ok(Accounts { height, accounts, proved: false });
        }
        let proved: Vec<_> = if height == Height(0) {
            ids.map(|id| self.client.network().genesis.account(id)).collect()
        } else {
            let sealed = link.chain.prove_at(height, &reply.finality, &link.api).await?;
            let check = |(id, state): (_, &AccountState)| -> Result<_, Setback> {
                Ok(decode::<AccountProof>(&state.proof)?.check(id, sealed.header())?)
            };
            ids.zip(&reply.accounts).map(check).collect::<Result<_, _>>()?
        };
        if !proved.into_iter().eq(accounts.iter().copied().map(Some)) {
            return Err(Setback::lie(format!("an account differs from its proof at block {height}")));
        }
        Ok(Accounts { height, accounts, proved: true })
    }
}

fn stated(state: &AccountState) -> Result<Account, Setback> {
    let member = ValidatorId(state.member.try_into().map_err(Setback::lie)?);
    let currency = CurrencyId(state.currency.try_into().map_err(Setback::lie)?);
    let &AccountState { balance, frozen, held, fence, .. } = state;
    Ok(Account { member, key: decode(&state.key)?, balance, frozen, currency, held, fence })
}
