//! Reading accounts.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::question::Call;
use switchyard_api::{AccountState, AccountsReply, AccountsRequest, READ_ACCOUNTS_MAX, READ_PROOFS_MAX};
use switchyard_types::{
    Account, AccountId, AccountsProof, CurrencyId, Genesis, Header, Height, InstitutionId, Scope,
    ValidatorId, ValidatorSet,
};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::latest::proved_latest;
use crate::link::Link;
use crate::observers::Route;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::witness::Words;
use crate::{Client, Error};

pub(crate) const REQUESTS_AT_ONCE: usize = 4;
/// One [carrier](crate::carriers) may have to hold the answers of all the witnesses at once.
const CARRIED_ACCOUNTS_MAX: usize = 500;
/// With their proofs, this many make a long message.
pub(crate) const BULK_ACCOUNTS_MIN: usize = 8;

/// What a read rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Proofs {
    /// A proof against a certified state root. A height too old for proofs is read as if `Witnessed`, and so
    /// is block 0 with a short genesis.
    #[default]
    Checked,
    /// The same answer from more validators than can lie. Cheaper than proofs for many accounts.
    Witnessed,
    /// The word of a listed observer, or of the validator that is chosen or holds the accounts. Any other source must
    /// give proofs, or have witnesses.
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
        if height.is_none() {
            return self.latest_account(account, Proofs::Checked).await;
        }
        let read = Box::pin(self.accounts(&[account], height, Proofs::Checked)).await?;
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
        let proofs = self.within_reach(proofs);
        if height.is_none() && proofs == Proofs::Checked && accounts.len() <= READ_PROOFS_MAX {
            return self.latest_accounts(accounts).await;
        }
        if proofs == Proofs::Skipped || height == Some(Height(0)) {
            return self.pages(accounts, height, proofs).await;
        }
        if height.is_some() {
            return self.on_canonical_chain(None, || self.pages(accounts, height, proofs)).await;
        }
        loop {
            let (asking, latest) = (self.asking(), self.latest_header().await?);
            let all = self.pages(accounts, Some(latest.height), proofs).await;
            if !self.has_news(asking) {
                return all;
            }
        }
    }

    /// An account's proof shows its neighbours, so an institution gets none.
    fn within_reach(&self, proofs: Proofs) -> Proofs {
        if proofs == Proofs::Checked && self.is_institution() { Proofs::Witnessed } else { proofs }
    }

    /// A clone for a read of so many accounts.
    pub(crate) fn for_accounts(&self, count: usize) -> Self {
        Self { is_bulk: self.is_bulk || count >= BULK_ACCOUNTS_MIN, ..self.clone() }
    }

    async fn pages(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        let mut pages = accounts.chunks(match (proofs, &self.link(ValidatorId(0)).route) {
            (Proofs::Checked, _) => READ_PROOFS_MAX,
            (Proofs::Skipped, _) if self.takes_any_word || !self.network().reads_from_validators => {
                READ_ACCOUNTS_MAX
            }
            (_, Route::Validator(carriers))
                if accounts.len() > CARRIED_ACCOUNTS_MAX
                    && self.only.is_none()
                    && carriers.are_needed().await =>
            {
                CARRIED_ACCOUNTS_MAX
            }
            _ => READ_ACCOUNTS_MAX,
        });
        let mut all = self.page(pages.next().unwrap_or_default(), height, proofs).await?;
        let (height, turn) = (Some(all.height), &Mutex::new((self.first, Instant::now())));
        let read = |page| async move { self.page_from(self.in_turn(turn), page, height, proofs).await };
        let rest: Vec<_> = pages.map(read).collect();
        let mut rest = stream::iter(rest).buffered(REQUESTS_AT_ONCE);
        while let Some(page) = rest.try_next().await? {
            all.accounts.extend(page.accounts);
            all.proved &= page.proved;
        }
        Ok(all)
    }

    /// The source for the next page. A liar may send each page as slowly as a request allows, so a source has only a turn,
    /// and the next is drawn by chance. `turn` says whose it is, and since when.
    fn in_turn(&self, turn: &Mutex<(Option<ValidatorId>, Instant)>) -> Option<ValidatorId> {
        let (source, since) = &mut *turn.lock();
        if since.elapsed() > self.timeout / 2 {
            (*source, *since) =
                (Some(self.draw_validator(&ValidatorSet::from_iter(*source))), Instant::now());
        }
        *source
    }

    /// Unless proofs are skipped, it needs a height.
    pub(crate) async fn page(
        &self,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        self.page_from(None, accounts, height, proofs).await
    }

    async fn page_from(
        &self,
        source: Option<ValidatorId>,
        accounts: &[AccountId],
        height: Option<Height>,
        proofs: Proofs,
    ) -> Result<Accounts, Error> {
        let prefer = accounts.first().and_then(|first| self.validator_for(Scope::Account(*first)));
        let (client, ids) = (self.for_accounts(accounts.len()), Arc::<[_]>::from(accounts));
        let plan = Plan { kind: Kind::Read, prefer: source.or(prefer), width: 1 };
        let is_holder =
            |source| accounts.iter().all(|id| self.validator_for(Scope::Account(*id)) == Some(source));
        let holder = prefer.filter(|source| proofs == Proofs::Skipped && is_holder(*source));
        loop {
            let (asking, latest) = (self.asking(), Arc::new(OnceCell::new()));
            let ask = |source| {
                let proofs = match proofs {
                    Proofs::Skipped if self.takes_word_of(source, holder) => Proofs::Skipped,
                    Proofs::Skipped if ids.len() <= READ_PROOFS_MAX => Proofs::Checked,
                    Proofs::Skipped => Proofs::Witnessed,
                    wanted => wanted,
                };
                let proofs = self.within_reach(proofs);
                let (client, link, ids, latest) =
                    (client.clone(), client.link(source).clone(), ids.clone(), latest.clone());
                async move {
                    let height = match height {
                        // All that stand in must speak of the same block.
                        None if proofs != Proofs::Skipped => {
                            Some(latest.get_or_try_init(|| proved_latest(&client, &link)).await?.height)
                        }
                        height => height,
                    };
                    Ok((ask(client, link, ids, height, proofs).await?, proofs == Proofs::Skipped))
                }
            };
            let mut words = Words::new(self.live_witnesses());
            let judge = move |(answer, is_trusted): (Accounts, bool)| match answer.proved || is_trusted {
                true => Verdict::Done((answer, is_trusted)),
                false => words.hear((answer, is_trusted)),
            };
            let (answer, is_trusted) = client.race(plan, ask, judge).await?;
            // A caller that wants proofs or witnesses sees to it that they are canonical.
            if is_trusted || proofs != Proofs::Skipped || self.words_stand(asking).await? {
                return Ok(answer);
            }
        }
    }
}

async fn ask(
    client: Client,
    link: Arc<Link>,
    ids: Arc<[AccountId]>,
    height: Option<Height>,
    proofs: Proofs,
) -> Result<Accounts, Setback> {
    let request = AccountsRequest {
        accounts: ids.iter().map(|id| id.0).collect(),
        height: height.map(|height| height.0),
        without_proofs: proofs != Proofs::Checked,
        joint_proof: true,
        ..AccountsRequest::default()
    };
    let (call, floor) = (Call::GetAccounts(request.clone()), client.height_seen());
    // Answers that may be counted must be signed.
    let reply: AccountsReply = match proofs {
        Proofs::Skipped if !matches!(link.route, Route::Through(_)) => {
            let reply = link.or_signed(link.api.clone().get_accounts(request), call).await?;
            link.require_network(client.network_id()).await?;
            reply
        }
        Proofs::Checked => {
            link.signed_if_possible(
                link.api.clone().get_accounts(switchyard_api::checked_by_client(request)),
                call,
            )
            .await?
        }
        Proofs::Skipped | Proofs::Witnessed => link.witness(call).await?,
    };
    if reply.accounts.len() != ids.len() || height.is_some_and(|asked| asked.0 != reply.height) {
        return Err(Setback::lie("it answers another question"));
    }
    if height.is_none() {
        require_seen(&link, Height(reply.height), floor).await?;
    }
    let (height, genesis) = (Height(reply.height), &client.network().genesis);
    let header = match height {
        _ if proofs != Proofs::Checked => None,
        Height(0) => Some(genesis.header()),
        _ if reply.finality.is_empty() => None,
        _ => Some(link.chain.prove_at(height, &reply.finality, &link.api).await?.header().clone()),
    };
    let proved = header.map(|header| check_proofs(genesis, &header, &ids, &reply)).transpose()?.flatten();
    if proved.is_none() && proofs != Proofs::Skipped {
        link.require_validator()?;
    }
    let accounts = reply.accounts.iter().map(stated).collect::<Result<_, _>>()?;
    Ok(Accounts { height, accounts, proved: proved.is_some() })
}

/// Refuses a latest state at `height` that has no proof, if this client had seen the block at `floor` before it asked.
pub(crate) async fn require_seen(link: &Link, height: Height, floor: Height) -> Result<(), Setback> {
    if height < floor {
        // The blocks that this client has seen may have been given up.
        link.chain.keep_up(&link.api).await.ok();
    }
    if height < floor.min(link.chain.highest()) {
        Err(Setback::older_than_seen(height, floor))
    } else {
        Ok(())
    }
}

/// What the proof in `reply` shows of `ids` at the block of `header`. None at block 0 with a short genesis.
pub(crate) fn check_proofs(
    genesis: &Genesis,
    header: &Header,
    ids: &[AccountId],
    reply: &AccountsReply,
) -> Result<Option<Vec<Option<Account>>>, Setback> {
    let claimed = claimed(ids, reply)?;
    let proved = match header.height {
        Height(0) if genesis.omitted.is_some() => return Ok(None),
        Height(0) => ids.iter().map(|id| genesis.account(*id)).collect(),
        _ if ids.is_empty() => Vec::new(),
        _ => decode::<AccountsProof>(&reply.proof)?.check(ids, header)?,
    };
    match proved == claimed {
        true => Ok(Some(proved)),
        false => Err(Setback::lie(format!("an account differs from its proof at block {}", header.height))),
    }
}

/// What `reply` says of each of `ids`.
pub(crate) fn claimed(ids: &[AccountId], reply: &AccountsReply) -> Result<Vec<Option<Account>>, Setback> {
    if reply.accounts.len() != ids.len() {
        return Err(Setback::lie("it answers another question"));
    }
    reply.accounts.iter().map(|state| (!state.missing).then(|| stated(state)).transpose()).collect()
}

fn stated(state: &AccountState) -> Result<Account, Setback> {
    if state.missing {
        return Err(Setback::lie("it answers another question"));
    }
    let member = ValidatorId(state.member.try_into().map_err(Setback::lie)?);
    let currency = CurrencyId(state.currency.try_into().map_err(Setback::lie)?);
    let &AccountState { balance, frozen, held, fence, .. } = state;
    let institution =
        Some(InstitutionId(state.institution.try_into().map_err(Setback::lie)?)).filter(|its| its.0 != 0);
    Ok(Account { member, key: decode(&state.key)?, balance, frozen, currency, held, fence, institution })
}
