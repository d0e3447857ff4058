//! Currencies, what their issuers do, and opening accounts in them.

use std::ops::Range;
use std::sync::Arc;

use futures_util::TryFutureExt;
use switchyard_api::question::Call;
use switchyard_api::{CurrenciesReply, CurrenciesRequest};
use switchyard_types::{
    AccountId, AccountOrder, Action, CurrenciesProof, Currency, CurrencyId, Height, Line, MemberOrder,
    Operation, Outcome, PublicKey, Transfer, ValidatorId,
};

use crate::latest::Challenge;
use crate::link::Link;
use crate::setback::{Setback, decode};
use crate::witness::Backing;
use crate::{Client, Confirmation, Error, Job, Keys, Payment};

impl Client {
    /// The latest state of every currency, by its number.
    pub async fn currencies(&self) -> Result<Vec<Currency>, Error> {
        self.latest_or_agreed(ask).await
    }

    /// The codes of the currencies up to number `highest` at least. It asks the network only if the genesis lacks one.
    pub async fn currency_codes(&self, highest: CurrencyId) -> Result<Vec<String>, Error> {
        let founding = &self.network().genesis.currencies;
        if usize::from(highest.0) < founding.len() {
            return Ok(founding.iter().map(|currency| currency.code.clone()).collect());
        }
        // Only block 0 has no proof, and the genesis says all about its codes.
        let at_founding = &Vec::from_iter(founding.is_empty().then(String::new));
        let ask_codes = |client, link, floor| {
            let at_founding = at_founding.clone();
            let (codes, is_institution) =
                (|all: Vec<Currency>| all.into_iter().map(|its| its.code).collect(), self.is_institution());
            ask(client, link, floor).map_ok(move |answer| match answer {
                Backing::Proof(all) => Backing::Proof(codes(all)),
                Backing::Word(all) if is_institution => Backing::Word(codes(all)),
                Backing::Word(_) => Backing::Proof(at_founding),
            })
        };
        let codes = self.latest_or_agreed(ask_codes).await?;
        let undone =
            || Error::Unavailable { detail: format!("there is no currency {highest} now: ask again") };
        Some(codes).filter(|codes| usize::from(highest.0) < codes.len()).ok_or_else(undone)
    }

    /// Creates the transfer's amount for its payee, exactly once under the name `label`. Its payer is the currency's issuer.
    pub async fn issue(&self, keys: &dyn Keys, label: &str, transfer: Transfer) -> Result<Payment, Error> {
        self.pay(keys, &Job::new(label, [Line::new(Operation::Issue, transfer)])).await
    }

    /// Destroys `amount` out of the balance of a currency's `issuer`, exactly once under the name `label`.
    pub async fn redeem(
        &self,
        keys: &dyn Keys,
        label: &str,
        issuer: AccountId,
        amount: u64,
    ) -> Result<Payment, Error> {
        let transfer = Transfer { from: issuer, to: issuer, amount, reference: String::new() };
        self.pay(keys, &Job::new(label, [Line::new(Operation::Redeem, transfer)])).await
    }

    /// Lets the currency of `issuer` move again after an accepted rollback. None if it is not paused.
    ///
    /// The order is never signed anew, so it cannot lift the pause of a later rollback, which the issuer has not looked into.
    pub async fn resume_currency(
        &self,
        keys: &dyn Keys,
        issuer: AccountId,
    ) -> Result<Option<Confirmation>, Error> {
        let currency = self.currencies().await?.into_iter().find(|currency| currency.issuer == Some(issuer));
        if !currency.ok_or(Error::Rejected { outcome: Outcome::NotIssuer })?.paused {
            return Ok(None);
        }
        let order = Action::Account { account: issuer, order: AccountOrder::ResumeCurrency };
        let receipt = self.submit(&self.sign_with(self.terms(), keys, None, order).await?, None).await?;
        match receipt.outcomes()[0] {
            Outcome::Settled => Ok(Some(receipt)),
            outcome => Err(Error::Rejected { outcome }),
        }
    }

    /// Opens `count` empty accounts of `member` under one `key`, exactly once under the name `label`.
    pub async fn open_accounts(
        &self,
        operator: &dyn Keys,
        label: &str,
        member: ValidatorId,
        key: PublicKey,
        currency: CurrencyId,
        count: u32,
    ) -> Result<(Range<AccountId>, Payment), Error> {
        let order = MemberOrder::OpenAccounts { key, currency, count };
        let payment =
            self.pay(operator, &Job::of(label, Action::Member { member, order: order.clone() })).await?;
        let outcome = payment.outcome();
        Ok((order.opened(member, outcome).ok_or(Error::Rejected { outcome })?.0, payment))
    }
}

async fn ask(client: Client, link: Arc<Link>, floor: Height) -> Result<Backing<Vec<Currency>>, Setback> {
    let challenge = Challenge::new();
    let (mut api, request) = (link.api.clone(), CurrenciesRequest { nonce: challenge.nonce() });
    let reply: CurrenciesReply =
        link.signed_if_possible(api.get_currencies(request.clone()), Call::GetCurrencies(request)).await?;
    let header = challenge.check(&client, &link, &reply.block.unwrap_or_default(), floor).await?;
    let proof: CurrenciesProof = decode(&reply.proof)?;
    Ok(match header.height {
        Height(0) => Backing::Word(proof.currencies),
        _ if client.is_institution() => Backing::Word(proof.currencies),
        _ => Backing::Proof(proof.check(&header)?.to_vec()),
    })
}
