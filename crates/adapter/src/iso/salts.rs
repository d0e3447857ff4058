//! A line shows its message only under the salt with which it was paid. This adapter may have another by now, or be a standby that
//! was given another. So a line with another digest is another message's only if something else shows that.

use switchyard_iso20022::message::{Form, Instruction};

use super::Iso;
use crate::books::booked::Booked;
use crate::paying::mark;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

impl Iso {
    /// That of a new payment.
    pub(super) fn salt(&self, key: Tag) -> [u8; 32] {
        blake3::keyed_hash(&self.secret, &key.0).into()
    }

    /// That of a line which the member has sent, as far as the adapter knows.
    pub(super) fn salt_of(&self, booked: &Booked) -> Result<[u8; 32]> {
        let derived = || self.salt(Tag::key_of(&booked.line.detail).unwrap_or(Tag([0; 16])));
        Ok(self.outbox.salt(booked)?.unwrap_or_else(derived))
    }
}

impl Adapter {
    /// Makes sure that a line which lacks the digest of `instruction`, and has moved money under its key, has not paid it.
    pub(super) async fn require_other_message(
        &self,
        instruction: &Instruction,
        booked: &Booked,
    ) -> Result<()> {
        let is_whole = mark::is_whole(booked.id);
        let has_own_salt = self.iso.has_paid_terms(instruction, booked) == Some(true);
        if has_own_salt || !self.looks_like(instruction, booked).await? {
            return Ok(());
        }
        let copy = self.evidence_of_sent(booked.clone()).await?.message;
        require!(
            copy.is_some_and(|its| !its.has_transaction_of(instruction)
                || is_whole && its.digest(&[0; 32]) != instruction.digest(&[0; 32])),
            Unknown,
            "a payment of this amount has this UETR or TxId. It may be this one, made under another salt_file. Give the \
             adapter that salt, or see your statement"
        );
        Ok(())
    }

    /// Compares all that a line shows without its salt.
    async fn looks_like(&self, instruction: &Instruction, booked: &Booked) -> Result<bool> {
        let (directory, transfer) = (&self.iso.directory(), &booked.line.transfer);
        // A marked line may be from a newer directory.
        let may_be = |bank, account| {
            mark::is_marked(&booked.id.0)
                || directory.bank(bank).is_err()
                || directory.may_have_used(bank, account)
        };
        if booked.placed_hold().is_some() != (instruction.form == Form::Instant)
            || transfer.reference != instruction.ids.reference()
            || !may_be(&instruction.payer, transfer.from)
            || !may_be(&instruction.payee, transfer.to)
        {
            return Ok(false);
        }
        let unit = self.unit_of(transfer).await?;
        Ok(unit.code() == instruction.currency && unit.minor_units(instruction.amount) == Ok(transfer.amount))
    }
}
