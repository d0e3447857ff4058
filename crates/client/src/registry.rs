//! The overseer, its restrictions and the institutions, as the chain proves them.

use std::sync::Arc;

use switchyard_api::{Cause, RosterRequest};
use switchyard_types::{
    AccountId, AccountOrder, Action, Header, Height, LineRef, Operation, Outcome, ProofError, Registry,
    RegistryMark, RegistryOrder, Restriction, Target, Transfer, ValidatorId,
};

use crate::latest::Challenge;
use crate::link::Link;
use crate::setback::Setback;
use crate::witness::Backing;
use crate::{Accounts, Client, Confirmation, Error, Keys, Proofs};

impl Client {
    /// The latest registry.
    pub async fn registry(&self) -> Result<Arc<Registry>, Error> {
        Ok(self.latest_registry().await?.1)
    }

    /// The same, with the header of its block. Only the pages that have changed since this client's last call are fetched.
    pub async fn latest_registry(&self) -> Result<(Header, Arc<Registry>), Error> {
        self.latest_or_agreed(ask).await
    }

    /// The newest header that this client has seen proved, if it still has that. It asks nobody.
    pub fn header_seen(&self) -> Option<Header> {
        self.shared.chain.header(self.height_seen())
    }

    /// The latest state of these accounts, each with the fence that is in force for it. So an account has an `institution` only
    /// if that is open, and then has its fence. The height is that of a block which has all these fences.
    pub async fn fenced_accounts(&self, ids: &[AccountId]) -> Result<Accounts, Error> {
        let mut read = self.accounts(ids, None, Proofs::Checked).await?;
        if read.accounts.iter().any(|account| account.institution.is_some()) {
            let (header, registry) = self.latest_registry().await?;
            for account in &mut read.accounts {
                account.fence = registry.fence_of(account);
                account.institution.take_if(|its| registry.open_record(Some(*its)).is_none());
            }
            read.height = header.height;
        }
        Ok(read)
    }

    /// Tells other banks' adapters whether to send instant payments to the institution of this settlement `account`. None if
    /// its record says so already.
    pub async fn set_signed_off(
        &self,
        keys: &dyn Keys,
        account: AccountId,
        is_off: bool,
    ) -> Result<Option<Confirmation>, Error> {
        // For any other account, the order's bytes could raise its key's fence.
        if self.fenced_accounts(&[account]).await?.accounts[0].institution.is_none() {
            return Err(Error::Rejected { outcome: Outcome::NotHeld });
        }
        let order = if is_off { AccountOrder::SIGN_OFF } else { AccountOrder::SIGN_ON };
        let receipt = self
            .pay_unnamed(keys, self.terms(), &Action::Account { account, order }, &[], |_| Ok(()))
            .await?;
        match receipt.outcomes()[0] {
            Outcome::Settled => Ok(Some(receipt)),
            Outcome::Lapsed => Ok(None),
            outcome => Err(Error::Rejected { outcome }),
        }
    }

    /// What the overseer has stopped for this account, whether by its number or by its holder.
    pub async fn restriction_on(&self, id: AccountId) -> Result<Restriction, Error> {
        let registry = self.registry().await?;
        let ((_, account), roster) = tokio::try_join!(self.account(id, None), self.roster())?;
        Ok(registry.restriction_on(id, (account.member, account.institution), &roster))
    }

    /// Replaces the restriction of `target`, as the overseer. [`Restriction::NONE`] lifts it.
    pub async fn restrict(
        &self,
        operator: &dyn Keys,
        overseer: ValidatorId,
        target: Target,
        restriction: Restriction,
    ) -> Result<Confirmation, Error> {
        self.change_registry(operator, overseer, RegistryOrder::Restrict { target, restriction }).await
    }

    /// Gives an order as `member`, and fails unless it succeeds.
    pub async fn change_registry(
        &self,
        operator: &dyn Keys,
        member: ValidatorId,
        order: RegistryOrder,
    ) -> Result<Confirmation, Error> {
        let action = Action::Member { member, order: order.into() };
        let receipt = self.pay_unnamed(operator, self.terms(), &action, &[], |_| Ok(())).await?;
        match receipt.outcomes()[0] {
            outcome if outcome.is_success() => Ok(receipt),
            outcome => Err(Error::Rejected { outcome }),
        }
    }

    /// Says in words which restriction stops a `line` with the outcome `frozen`, if one does now.
    pub async fn explain_restriction(&self, line: LineRef<'_>) -> Option<String> {
        let &Transfer { from, to, .. } = line.transfer;
        let parties = match &line.detail.operation {
            Operation::Join(deal) => Vec::from_iter(deal.parties.iter().map(|its| (its.account, its.net))),
            Operation::Redeem => vec![(from, -1)],
            _ => vec![(from, -1), (to, 1)],
        };
        let registry = self.registry().await.ok().filter(|its| its.mark() != RegistryMark::default())?;
        let ids = Vec::from_iter(parties.iter().map(|(id, _)| *id));
        let (read, roster) = tokio::try_join!(self.latest_accounts(&ids), self.roster()).ok()?;
        parties.into_iter().zip(read.accounts).find_map(|((id, net), account)| {
            let restriction =
                Some(registry.restriction_on(id, (account.member, account.institution), &roster));
            let restriction = restriction.filter(|its| its.stops(net))?;
            Some(match registry.open_record(account.institution).map(|its| roster.keeper(its.sponsor)) {
                Some(None) => format!("the sponsor of account {id} has retired without a successor"),
                _ => format!("the overseer has stopped the {restriction} of account {id}"),
            })
        })
    }
}

async fn ask(
    client: Client,
    link: Arc<Link>,
    floor: Height,
) -> Result<Backing<(Header, Arc<Registry>)>, Setback> {
    let (challenge, known) = (Challenge::new(), link.chain.registry.read().clone());
    let known_pages = known.page_digests().iter().flat_map(|digest| digest.0).collect();
    let request = RosterRequest { nonce: challenge.nonce(), registry: true, known_pages };
    let reply = link.api.clone().get_roster(request).await?.into_inner();
    let header = challenge.check(&client, &link, &reply.block.unwrap_or_default(), floor).await?;
    // A rollback can keep an overseer in the block that ends version 1 or 2, whose header has no room for it.
    if header.generation.is_none() && !reply.pages.is_empty() {
        return Err(Setback::refused(Cause::Behind, "only its next block proves the registry"));
    }
    let registry = known.with_pages(&reply.pages).filter(|its| its.mark() == header.registry());
    let registry = Arc::new(registry.ok_or(ProofError::WrongState { height: header.height })?);
    *link.chain.registry.write() = registry.clone();
    Ok(Backing::Proof((header, registry)))
}
