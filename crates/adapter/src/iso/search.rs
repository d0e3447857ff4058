//! Finds the lines that a message may be about.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use switchyard_iso20022::mention::Mention;
use switchyard_types::{Line, Transfer};

use super::agreement::MentionAgreement;
use super::parties::Evidence;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
use crate::books::payment::Payment;
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

/// Other members decide how many lines have a tag, and no request looks closely at more than these.
pub const CANDIDATES_MAX: usize = 64;
const SEVERAL: &str = "several payments fit. Name both banks, the amount and OrgnlMsgNmId";

impl Index {
    /// The first lines with `tag` that `fit`. It gives one more than [`CANDIDATES_MAX`] if there are too many.
    pub(super) fn candidates(&self, tag: Tag, fits: impl Fn(&Booked) -> bool) -> Result<Vec<Booked>> {
        let mut found = Vec::new();
        self.scan(Among::Tagged(tag), |booked| {
            found.extend(Some(booked).filter(&fits));
            Ok(if found.len() > CANDIDATES_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(found)
    }

    /// What each of the member's accounts has paid under `key`, among the lines that `fit`.
    pub(super) fn sent_by_each(&self, key: Tag, fits: impl Fn(&Booked) -> bool) -> Result<Vec<Payment>> {
        let undone =
            self.undone_rejections(key, KeyLife::WhileIndexed)?.into_iter().map(|payment| payment.first);
        let lines = self.with_key(key)?.into_iter().chain(undone).filter(&fits);
        let payers = BTreeSet::from_iter(lines.map(|booked| booked.line.transfer.from));
        require!(
            payers.len() <= CANDIDATES_MAX,
            Unknown,
            "too many accounts have paid under this UETR or TxId"
        );
        let of = |payer| self.resolve(Among::Sent(key), |it| it.line.transfer.from == payer && fits(it));
        payers.into_iter().filter_map(|payer| of(payer).map(|found| found.any()).transpose()).collect()
    }
}

#[easy_ext::ext(MentionSearch)]
pub impl Mention {
    /// The chain lacks the `TxId` of a payment that has a UETR, so to find nothing by a `TxId` does not show that it is `missing`.
    fn unknown(&self, missing: Problem) -> Problem {
        match self.ids.uetr {
            Some(_) => missing,
            None => Kind::Incomplete
                .because("no payment without a UETR has this TxId. If it has one, give OrgnlUETR"),
        }
    }
}

pub fn another_payment() -> Problem {
    Kind::Conflict
        .because("a payment has this UETR or TxId, but not the banks, the ids or the kind that you name")
}

impl Adapter {
    /// That of a transfer from or to the member.
    pub(super) async fn unit_of(&self, transfer: &Transfer) -> Result<Unit> {
        let own = self.any_own(&Caller::of_all_accounts(), &[transfer.from, transfer.to]).await?;
        self.unit(own.ok_or_else(|| Kind::Unavailable.because("its account is gone"))?.currency).await
    }

    /// An enquiry about a return may name the amount of its original.
    fn fits_money(&self, mention: &Mention, Line { transfer, detail }: &Line, unit: Unit) -> Result<bool> {
        let is_original = |Booked { line, .. }: &Booked| {
            !line.detail.is_return
                && (line.transfer.from, line.transfer.to) == (transfer.to, transfer.from)
                && mention.fits_money(line.transfer.amount, unit)
        };
        Ok(mention.fits_money(transfer.amount, unit)
            || detail.is_return
                && !self.index.candidates(Tag(detail.tag.unwrap_or_default()), is_original)?.is_empty())
    }

    /// The one line among the caller's `candidates` that agrees with all of `mention`. None only if there is no candidate.
    pub(super) async fn choose(
        &self,
        mention: &Mention,
        candidates: Vec<Evidence>,
    ) -> Result<Option<(Evidence, Unit)>> {
        require!(candidates.len() <= CANDIDATES_MAX, Conflict, "{SEVERAL}");
        let (directory, mut chosen, mut objection) = (&self.iso.directory(), None::<(Evidence, Unit)>, None);
        for evidence in candidates {
            let (line, transfer) = (&evidence.booked.line, &evidence.booked.line.transfer);
            let unit = self.unit_of(transfer).await?;
            if !mention.fits_tag(directory, line, evidence.message.as_ref())
                || !mention.fits_message(directory, &evidence)
            {
                objection = Some(another_payment());
            } else if !self.fits_money(mention, line, unit)? {
                let (amount, code) = (unit.show(transfer.amount), unit.code());
                let why = format!("the payment is for {amount} {code}, and you name another amount");
                objection = Some(Kind::Mismatch.because(why));
            } else {
                require!(
                    chosen.is_none_or(|(other, _)| other.booked == evidence.booked),
                    Conflict,
                    "{SEVERAL}"
                );
                chosen = Some((evidence, unit));
            }
        }
        objection.filter(|_| chosen.is_none()).map_or(Ok(chosen), Err)
    }
}
