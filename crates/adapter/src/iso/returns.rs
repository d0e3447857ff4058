//! Finds the payment that a pacs.004 returns. Either bank may have got another account since.

use switchyard_iso20022::mention::Mention;
use switchyard_iso20022::message::Instruction;
use switchyard_iso20022::summary::Summary;
use switchyard_types::AccountId;

use super::agreement::{IdsAgreement, MentionAgreement};
use super::keys::{Identity, SummaryKeys};
use super::parties::{Evidence, Party};
use super::search::another_payment;
use crate::books::booked::Booked;
use crate::books::payment::{Payment, State};
use crate::caller::Caller;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

fn accounts_of(Booked { line, .. }: &Booked) -> [AccountId; 2] {
    [line.transfer.from, line.transfer.to]
}

impl Adapter {
    /// The member's pacs.004 under `tag` whose messages show that they return no payment between either pair of `accounts`, and
    /// then those of which nothing shows that.
    pub async fn returns_of_others(
        &self,
        tag: Tag,
        accounts: [[AccountId; 2]; 2],
    ) -> Result<[Vec<Booked>; 2]> {
        let is_elsewhere = |[from, to]: [AccountId; 2]| !accounts.contains(&[to, from]);
        let is_return = |it: &Booked| {
            it.line.detail.is_return
                && it.has_message()
                && it.outcome.is_success()
                && is_elsewhere([it.line.transfer.from, it.line.transfer.to])
        };
        let (mut others, mut unknown) = (Vec::new(), Vec::new());
        for booked in self.index.candidates(tag, is_return)? {
            if !self.is_members(booked.line.transfer.from).await? {
                continue;
            }
            let Evidence { booked, message } = self.evidence_of_sent(booked).await?;
            match message {
                None => unknown.push(booked),
                Some(its) if its.accounts(&self.iso.directory()).is_ok_and(|now| !is_elsewhere(now)) => {}
                Some(its) => match self.original_of(&its, None).await {
                    Ok((_, original)) => {
                        others.extend((!accounts.contains(&accounts_of(&original))).then_some(booked))
                    }
                    Err(_) => unknown.push(booked),
                },
            }
        }
        Ok([others, unknown])
    }

    /// The identity of a new return, which has the tag under which its original has come, and that original's two accounts.
    /// Like an answer, the return must agree with its original in all that it names, and must fit no other payment.
    pub(super) async fn original_of_new(
        &self,
        instruction: &Instruction,
    ) -> Result<(Identity, [AccountId; 2])> {
        let terms = instruction.terms.as_ref().map_err(Clone::clone)?;
        let mention = terms.original.as_deref().expect("it is a return");
        let (identity, original) = self.original_of(instruction, Some(mention)).await?;
        self.require_no_namesake(&Caller::of_all_accounts(), mention, &original, |_| true).await?;
        if instruction.ids.uetr.is_some() {
            self.require_unreturned_by_tx_id(instruction).await?;
        } else {
            require!(
                !self.awaits_message(&original)?,
                Unknown,
                "the original's message has yet to come, and a TxId alone may mean another payment. Send the return again"
            );
        }
        Ok((identity, accounts_of(&original)))
    }

    /// The same return without its UETR has another key, under which it may have been counted against a namesake.
    async fn require_unreturned_by_tx_id(&self, instruction: &Summary) -> Result<()> {
        let mut bare = instruction.clone();
        bare.ids.uetr = None;
        let directory = &self.iso.directory();
        let is_banks = |it: &Booked| directory.may_have_used(&instruction.payer, it.line.transfer.from);
        for identity in bare.identities(directory).into_iter().filter(|_| !bare.ids.transaction.is_empty()) {
            let earlier = self.read_fresh(|index| index.sent_by_each(identity.key, is_banks)).await?;
            require!(
                earlier.iter().all(Payment::is_rejected),
                Conflict,
                "a return with this RtrId and OrgnlTxId has been paid without a UETR, so this one was not made"
            );
        }
        Ok(())
    }

    /// A return that has been paid counts against its original whatever its `mention` said, so it gives none.
    async fn original_of(
        &self,
        instruction: &Summary,
        mention: Option<&Mention>,
    ) -> Result<(Identity, Booked)> {
        let (directory, Summary { ids, payer, payee, .. }) = (&self.iso.directory(), instruction);
        // The original's name for a branch may stand for another bank by now, which must not get the money.
        let gets_it = |from: Party| {
            from.present.is_none_or(|its| directory.bank(payee).is_ok_and(|bank| bank.has(its)))
        };
        let are_banks =
            |[from, to]: [Party; 2]| from.is(directory, payee) && gets_it(from) && to.is(directory, payer);
        let is_original =
            |it: &Booked| it.is_payment() && it.outcome.is_success() && !it.line.detail.is_return;
        let is_likely = |it: &Booked| is_original(it) && are_banks(Party::of(&it.line.transfer));
        let is_possible = |it: &Booked| is_original(it) && it.has_message() && !is_likely(it);
        let (mut is_doubtful, mut is_used, mut fitting) = (false, false, Vec::new());
        for identity in instruction.identities(directory) {
            let tag = identity.original.expect("it is a return");
            // Strangers' lines must not crowd out the likely ones.
            let found = self.read_fresh(|index| {
                Ok([index.candidates(tag, is_likely)?, index.candidates(tag, is_possible)?])
            });
            for booked in found.await?.concat() {
                if !matches!(self.index.complete(booked.clone())?.state(), State::Settled { .. }) {
                    continue;
                }
                let evidence = self.evidence(booked).await?;
                let ([from, to], message) = (evidence.parties(directory), evidence.message.as_ref());
                if !self.is_members(to.account).await?
                    || self.unit_of(&evidence.booked.line.transfer).await?.code() != instruction.currency
                {
                    continue;
                }
                if are_banks([from, to])
                    && (ids.uetr.is_some() || ids.fit(directory, payee, &evidence.booked.line, message))
                {
                    let agrees = |its: &Mention| {
                        its.fits_line(&evidence.booked.line) && its.fits_message(directory, &evidence)
                    };
                    // A payment in JSON has no kind of message and no other ids for a return to agree with.
                    let is_bare = ids.uetr.is_some() && !evidence.booked.has_message();
                    if !is_bare && !mention.is_none_or(agrees) {
                        is_used = true;
                        continue;
                    }
                    // A branch and its head office may have used one `TxId` before they became one bank.
                    let found = (identity, evidence.booked.clone());
                    if ids.uetr.is_some() || message.is_some_and(|its| its.payer == *payee) {
                        return Ok(found);
                    }
                    fitting.push(found);
                    continue;
                }
                let may_be =
                    |party: Party, bank| party.is(directory, bank) || !directory.lists(party.account);
                is_doubtful |= from.present.is_none() && may_be(from, payee) && may_be(to, payer);
            }
        }
        if let Some(first) = fitting.first() {
            let is_clear = fitting.iter().all(|(identity, _)| *identity == first.0);
            require!(is_clear, Unknown, "several payments have these ids. Name the bank as its payment did");
            return Ok(first.clone());
        }
        require!(
            !is_doubtful,
            Unknown,
            "a payment has come under these ids, but the adapter cannot tell from which bank"
        );
        if is_used {
            return Err(another_payment());
        }
        Err(Kind::NotFound.because(match ids.uetr {
            Some(uetr) => format!("the adapter knows no settled payment {uetr} from {payee} to {payer}"),
            None => "no payment without a UETR has come with these ids. If it has one, give OrgnlUETR".into(),
        }))
    }
}
