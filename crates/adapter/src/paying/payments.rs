//! Paying once under a key.

use std::sync::Arc;

use switchyard_client::{Confirmation, Proofs};
use switchyard_types::limits::REFERENCE_BYTES_MAX;
use switchyard_types::*;

use super::claims::Subject;
use super::keys::KeyNumber;
use super::sender::Included;
use super::tenure::Tenure;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::caller::Caller;
use crate::config::HISTORY_DAYS;
use crate::money::Unit;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

pub struct Paid {
    pub payment: Payment,
    /// That of the payment's submission, if this request has made it. Otherwise the request is a repeat.
    pub receipt: Option<Arc<Confirmation>>,
}

impl Adapter {
    /// Has `line` included, unless the caller has used its key before. The line has been [stamped](Tag::stamp), and `unit` is
    /// that of its payer.
    pub async fn pay(self: &Arc<Self>, caller: &Caller, line: &Line, unit: Unit) -> Result<Paid> {
        let is_short = line.transfer.reference.len() <= REFERENCE_BYTES_MAX;
        require!(is_short, Malformed, "a reference has at most {REFERENCE_BYTES_MAX} bytes");
        let key = Tag::key_of(&line.detail).expect("the line has been stamped");
        loop {
            let mut claims = vec![self.claims.take(Subject::Key(key)).await?];
            // Only a look-up during the tenure shows that the key is unused.
            let licence = self.licence(caller, line.transfer.from, unit).await;
            if licence.is_err() || self.index.payment(caller, key)?.is_some() {
                drop(claims);
                // A caller that has been given more accounts may find another's payment under the key before its own.
                let payer = Caller::of_account(line.transfer.from);
                let earlier = |index: &Index| Ok(index.payment(&payer, key)?.or(index.payment(caller, key)?));
                if let Some(payment) = self.read_fresh(earlier).await? {
                    let is_repeat = is_same(&payment.first.line, line);
                    require!(
                        is_repeat,
                        Conflict,
                        "another payment has this key or UETR, so this one was not made"
                    );
                    return Ok(Paid { payment, receipt: None });
                }
                licence?;
                continue;
            }
            let (tenure, signing_key) = licence?;
            if let Some(original) = line.detail.tag.filter(|_| line.detail.is_return).map(Tag) {
                claims.push(self.claims.take(Subject::ReturnsOf(original)).await?);
                match self.require_returnable(original, &line.transfer, unit).await {
                    // A successor may have made this very return.
                    Err(_) if !self.lasts(&tenure, Some(signing_key)).await? => continue,
                    verdict => verdict?,
                }
            }
            if let Some(Included { booked, receipt }) =
                self.send(tenure, signing_key, line.clone(), claims).await?
            {
                let moves = booked.outcome != Outcome::Paused;
                require!(
                    moves,
                    Paused,
                    "{} is paused after a recovery. Send the same request later",
                    unit.code()
                );
                return Ok(Paid { payment: Payment { first: booked, end: None }, receipt: Some(receipt) });
            }
        }
    }

    /// What it takes to pay from an account. The index then has all that any other adapter has paid from it.
    async fn licence(
        &self,
        caller: &Caller,
        from: AccountId,
        unit: Unit,
    ) -> Result<(Arc<Tenure>, KeyNumber)> {
        loop {
            let tenure = self.tenure().await?;
            let is_unchanged = self.unit_named(caller, from, unit.code()).await? == unit;
            require!(is_unchanged, Unavailable, "a recovery has changed the currency of account {from}");
            // The fences say nothing of an adapter that had the account under another key after this tenure began.
            let (key, since) = self.key_for(caller, from).await?;
            match since {
                Some(height) if !self.reach(tenure.generation, height).await? => _ = tenure.ended().await,
                _ => return Ok((tenure, key)),
            }
        }
    }

    async fn require_returnable(&self, original: Tag, transfer: &Transfer, unit: Unit) -> Result<()> {
        let &Transfer { from, to, amount, .. } = transfer;
        let left = self.read_fresh(|index| index.returnable(original, to, from)).await?.ok_or_else(|| {
            Kind::NotFound
                .because(format!("the adapter knows no settled payment {original} from {to} to {from}"))
        })?;
        require!(
            amount <= left,
            ExceedsOriginal,
            "only {} {} is left to return",
            unit.show(left),
            unit.code()
        );
        Ok(())
    }

    /// The caller's payment under `key`. It is not found only if no adapter has one under way from any of `payers`.
    pub async fn payment(&self, caller: &Caller, key: Tag, payers: &[AccountId]) -> Result<Payment> {
        loop {
            drop(self.claims.take(Subject::Key(key)).await?);
            let is_alone = match self.index.payment(caller, key)? {
                Some(_) => Ok(false),
                None => self.pays_alone_from(payers).await,
            };
            if let Some(payment) = self.read_fresh(|index| index.payment(caller, key)).await? {
                return Ok(payment);
            }
            require!(
                !is_alone?,
                NotFound,
                "no payment of the last {HISTORY_DAYS} days has this key or UETR, and none is on its way"
            );
        }
    }

    /// Proves that each account has a key whose fence shuts out all other adapters. False if the tenure has ended.
    async fn pays_alone_from(&self, payers: &[AccountId]) -> Result<bool> {
        let tenure = self.tenure().await?;
        for id in payers {
            let (_, account) = Box::pin(self.client.latest_account(*id, Proofs::Checked)).await?;
            let key = self.keys.find(&account.key).filter(|key| tenure.terms(*key).is_some());
            require!(key.is_some(), WrongKey, "only an adapter with the key of account {id} can tell");
            if !self.lasts(&tenure, key).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A repeat of a hold has a later deadline, and the first one stands.
pub fn is_same(first: &Line, repeat: &Line) -> bool {
    let action = |line: &Line| Action::Lines(vec![line.clone()]).without_deadlines().into_owned();
    action(first) == action(repeat)
}
