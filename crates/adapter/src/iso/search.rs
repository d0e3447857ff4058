//! Finds the lines that a message may be about, and the messages of lines.

use std::ops::ControlFlow;

use switchyard_types::Line;

use super::mention::Mention;
use super::message::Instruction;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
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
}

impl Mention {
    /// The chain lacks the `TxId` of a payment that has a UETR, so to find nothing by a `TxId` does not show that it is `missing`.
    pub fn unknown(&self, missing: Problem) -> Problem {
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
    /// The text of a line's message, if this adapter has received it or has kept its copy.
    pub(super) fn text_of(&self, booked: &Booked) -> Result<Option<String>> {
        let Some(digest) = booked.line.detail.digest else { return Ok(None) };
        self.iso.inbox.message(booked)?.map_or_else(|| self.iso.outbox.message(digest), |text| Ok(Some(text)))
    }

    /// An earlier release may have kept a text that no adapter can read, which counts as none.
    pub(super) async fn message_of(&self, booked: &Booked) -> Result<Option<Instruction>> {
        let Some(text) = self.text_of(booked)? else { return Ok(None) };
        Ok(self.iso.for_callers.instruction(text).await.ok())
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

    /// The caller's one line among the `candidates` that agrees with all of `mention`. None only if it has no candidate.
    pub(super) async fn choose(
        &self,
        caller: &Caller,
        mention: &Mention,
        candidates: Vec<Booked>,
    ) -> Result<Option<(Booked, Unit)>> {
        require!(candidates.len() <= CANDIDATES_MAX, Conflict, "{SEVERAL}");
        let (directory, mut chosen, mut objection) = (&self.iso.directory, None::<(Booked, Unit)>, None);
        for booked in candidates {
            let (line, transfer) = (&booked.line, &booked.line.transfer);
            let Some(own) = self.any_own(caller, &[transfer.from, transfer.to]).await? else { continue };
            let (unit, message) = (self.unit(own.currency).await?, self.message_of(&booked).await?);
            if !mention.fits_tag(directory, line, message.as_ref())
                || !mention.fits_message(directory, line, message.as_ref())
            {
                objection = Some(another_payment());
            } else if !self.fits_money(mention, line, unit)? {
                let (amount, code) = (unit.show(transfer.amount), unit.code());
                let why = format!("the payment is for {amount} {code}, and you name another amount");
                objection = Some(Kind::Mismatch.because(why));
            } else {
                require!(chosen.is_none_or(|(other, _)| other == booked), Conflict, "{SEVERAL}");
                chosen = Some((booked, unit));
            }
        }
        objection.filter(|_| chosen.is_none()).map_or(Ok(chosen), Err)
    }
}
