//! A pacs.028 of either party.

use futures_util::future::try_join_all;
use switchyard_types::AccountId;

use super::keys::Identity;
use super::mention::{About, Mention};
use super::search::{CANDIDATES_MAX, another_payment};
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
use crate::books::payment::Payment;
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

impl Adapter {
    pub(super) async fn enquire(&self, caller: &Caller, mention: &Mention) -> Result<Status> {
        let is_clear = mention.about != About::Unclear;
        require!(
            is_clear,
            Incomplete,
            "name a pacs.008, a pacs.009 or a pacs.004 in the transaction's OrgnlMsgNmId"
        );
        let identities = mention.identities(&self.iso.directory);
        require!(!identities.is_empty(), Incomplete, "without OrgnlUETR, give OrgnlTxRef/DbtrAgt");
        let payers = self.possible_payers(caller, mention).await?;
        let find = || self.mentioned_payment(caller, mention, &identities, payers.is_some());
        if let Some(payment) = find().await? {
            return self.status_of(caller, &payment).await;
        }
        let mut missing = Kind::NotFound.because("no payment with this UETR has come");
        if let Some(payers) = &payers {
            // It waits for a payment that is under way, and proves that no other adapter has one.
            for identity in &identities {
                match self.payment(caller, identity.key, payers, KeyLife::WhileIndexed).await {
                    Err(problem) if problem.kind == Kind::NotFound => missing = problem,
                    sent => drop(sent?),
                }
            }
        }
        let doubt = self.doubt(caller, mention, &identities, payers.is_some()).await?;
        let payment = find().await?.ok_or_else(|| doubt.unwrap_or(mention.unknown(missing)))?;
        self.status_of(caller, &payment).await
    }

    pub(super) async fn status_of(&self, caller: &Caller, payment: &Payment) -> Result<Status> {
        let transfer = &payment.first.line.transfer;
        let own = self.any_own(caller, &[transfer.from, transfer.to]).await?;
        let unit =
            self.unit(own.ok_or_else(|| Kind::Unavailable.because("its account is gone"))?.currency).await?;
        Ok(Status::of(payment.state(), transfer.amount, unit).decided_by(payment.last()))
    }

    async fn mentioned_payment(
        &self,
        caller: &Caller,
        mention: &Mention,
        identities: &[Identity],
        may_be_sent: bool,
    ) -> Result<Option<Payment>> {
        let directory = &self.iso.directory;
        let is_sent = |Booked { line, .. }: &Booked, identity| {
            may_be_sent && mention.fits(line, identity) && mention.may_be_payers(directory, &line.transfer)
        };
        let has_come = |Booked { line, .. }: &Booked, identity| {
            mention.fits(line, identity) && mention.is_payees(directory, &line.transfer)
        };
        let lines = self.lines_of(caller, identities, is_sent, has_come).await?.concat();
        let Some((first, _)) = self.choose(caller, mention, lines).await? else { return Ok(None) };
        // The end of a rejected hold that a loss has undone is no longer among the lines.
        let undone = Tag::key_of(&first.line.detail)
            .map(|key| self.index.undone_rejections(key, KeyLife::WhileIndexed))
            .transpose()?;
        let remembered = undone.into_iter().flatten().find(|its| its.first == first);
        remembered.map_or_else(|| self.index.complete(first), Ok).map(Some)
    }

    /// Why the adapter cannot say that there is no such payment, although it has found none.
    async fn doubt(
        &self,
        caller: &Caller,
        mention: &Mention,
        identities: &[Identity],
        may_be_sent: bool,
    ) -> Result<Option<Problem>> {
        let is_near = |booked: &Booked, _| booked.line.detail.is_return == (mention.about == About::Return);
        // The caller may have passed on a payment of the debtor's agent that it names.
        let is_sent = |booked: &Booked, identity| {
            (may_be_sent || mention.sender.is_none()) && is_near(booked, identity)
        };
        let [sent, came] = self.lines_of(caller, identities, is_sent, is_near).await?;
        let has_key = |booked: &Booked| identities.iter().any(|identity| identity.is_of(&booked.line));
        if sent.iter().any(has_key) {
            let advice = "no such payment has come, but you have sent one. To ask about that, name your bank in InstgAgt";
            return Ok(Some(if may_be_sent { another_payment() } else { Kind::Incomplete.because(advice) }));
        }
        if came.iter().any(has_key) {
            let advice = "you have sent no such payment, but one has come to you. To ask about that, name its payer in InstgAgt";
            return Ok(Some(if may_be_sent { Kind::Incomplete.because(advice) } else { another_payment() }));
        }
        // A return has its `RtrId` in its key, and an enquiry may give only the return's other ids.
        let (Mention { ids, origin, .. }, others) = (mention, [sent, came].concat());
        for (number, other) in others.iter().enumerate().filter(|_| mention.about == About::Return) {
            let may_be_meant = self.message_of(other).await?.is_none_or(|message| {
                message.message_id == origin.id || ["", &message.ids.transaction].contains(&&*ids.transaction)
            });
            if may_be_meant || number == CANDIDATES_MAX {
                let advice =
                    "the payment has a return under other ids. Give its RtrId, or send your pacs.004 again";
                return Ok(Some(Kind::Incomplete.because(advice)));
            }
        }
        Ok(None)
    }

    /// The caller's lines under the tags of these `identities`: those that it has sent, and those that have come to it.
    async fn lines_of(
        &self,
        caller: &Caller,
        identities: &[Identity],
        is_sent: impl Fn(&Booked, Identity) -> bool,
        has_come: impl Fn(&Booked, Identity) -> bool,
    ) -> Result<[Vec<Booked>; 2]> {
        let read = |index: &Index| {
            let mut lines = [Vec::new(), Vec::new()];
            for &identity in identities {
                let tag = identity.original.unwrap_or(identity.key);
                let is_own = |it: &Booked| {
                    caller.lists(it.line.transfer.from) && it.is_payment() && is_sent(it, identity)
                };
                lines[0].extend(index.resolve(Among::Sent(identity.key), is_own)?.only()?.map(|it| it.first));
                if identity.original.is_some() {
                    lines[0].extend(index.candidates(tag, |it| is_own(it) && !identity.is_of(&it.line))?);
                }
                lines[1].extend(index.candidates(tag, |it| {
                    caller.lists(it.line.transfer.to) && it.outcome.is_success() && has_come(it, identity)
                })?);
            }
            Ok(lines)
        };
        let mut own = [Vec::new(), Vec::new()];
        for (side, lines) in self.read_fresh(read).await?.into_iter().enumerate() {
            for booked in lines {
                let account = [booked.line.transfer.from, booked.line.transfer.to][side];
                own[side].extend(self.find_own(caller, account).await?.map(|_| booked));
            }
        }
        Ok(own)
    }

    /// The caller's listed accounts from which a message may have paid. None if the enquiry names another bank as the payer:
    /// a bank in the middle of a chain gets and sends the same UETR, and must not take the one for the other.
    async fn possible_payers(&self, caller: &Caller, mention: &Mention) -> Result<Option<Vec<AccountId>>> {
        let (directory, name) =
            (&self.iso.directory, mention.sender.as_ref().or(mention.debtor_agent.as_ref()));
        let named =
            name.filter(|_| mention.about != About::Return).and_then(|name| directory.bank(name).ok());
        let listed =
            named.map_or_else(|| directory.accounts(), |bank| bank.accounts.values().copied().collect());
        let found = try_join_all(listed.iter().map(|account| self.find_own(caller, *account))).await?;
        let own =
            Vec::from_iter(listed.into_iter().zip(found).filter_map(|(account, own)| own.map(|_| account)));
        Ok(Some(own).filter(|own| named.is_none() || !own.is_empty()))
    }
}
