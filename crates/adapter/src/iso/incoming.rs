//! The payee's side of a delivery. Its sender needs no credential: the receipt proves the line, and only the line's payer knows
//! a message and a salt that give its digest.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_iso20022::message::Instruction;
use switchyard_types::{Digest, Finality, Height, Transfer, Verified};

use super::canonical::{Proved, generation_at};
use super::inbox::{Change, InboxMessage};
use super::keys::SummaryKeys;
use super::namesakes::indexed_id;
use super::outgoing::InstructionLine;
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::proof::Proof;
use crate::caller::Caller;
use crate::paying::claims::Subject;
use crate::paying::holds::{KnownHold, rejection};
use crate::paying::payments::is_same;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

const CERTIFIED_BLOCKS_MAX: usize = 1_024;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    pub proof: Proof,
    pub salt: [u8; 32],
    /// It has only this payment.
    pub message: String,
}

/// A delivery whose line the payee looks up in its own index.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Redelivery {
    pub height: Height,
    pub index: u32,
    pub salt: [u8; 32],
    pub message: String,
}

/// The newest blocks whose certificates have been checked, since many receipts share each.
#[derive(Default)]
pub struct Certified(Mutex<BTreeMap<Height, Arc<Verified<Finality>>>>);

impl Adapter {
    pub(super) async fn receive(&self, Delivery { proof, salt, message }: Delivery) -> Result<()> {
        self.take_in(Some(&self.check_receipt(&proof)?), salt, message).await
    }

    pub(super) async fn receive_again(
        &self,
        Redelivery { height, index, salt, message }: Redelivery,
    ) -> Result<()> {
        let read = |books: &Index| {
            let generation = generation_at(&self.client, height);
            Ok(books.line_at(height, index)?.map(|booked| Proved { generation, booked }))
        };
        let proved = self.in_time(self.read_fresh(read)).await?;
        self.take_in(proved.as_ref(), salt, message).await
    }

    /// Puts the message into the inbox, once. If it is its payer's own but does not fit its hold, that is rejected at once.
    async fn take_in(&self, proved: Option<&Proved>, salt: [u8; 32], message: String) -> Result<()> {
        self.require_active()?;
        // Anybody may name a line, so no answer depends on it until the digest has passed.
        let instruction = self.iso.for_peers.instruction(message.clone()).await?;
        let fitting =
            proved.and_then(|its| Some((its, instruction.digest_in(&its.booked.line.detail, &salt)?)));
        let (proved, digest) = fitting
            .ok_or_else(|| Kind::Forbidden.because("the line is that of another message, or of none"))?;
        let (booked, anyone) = (&proved.booked, &Caller::of_all_accounts());
        require!(proved.is_canonical(&self.client), Forbidden, "a recovery has undone this payment");
        require!(booked.outcome.is_success(), Forbidden, "the ledger has refused this payment");
        self.own(anyone, booked.line.transfer.to).await?;
        if instruction.envelope() != message {
            self.iso.for_peers.require_faithful(&instruction).await?;
        }
        let directory = self.iso.directory();
        let mut filed = self.file(proved, &instruction, digest, &salt).await;
        if filed.as_ref().is_err_and(|its| its.kind.is_refusal())
            && self.has_newer_directory(&directory).await?
        {
            filed = Box::pin(self.file(proved, &instruction, digest, &salt)).await;
        }
        if let Some((problem, hold)) = filed.as_ref().err().zip(KnownHold::placed_by(booked))
            && problem.kind.is_refusal()
        {
            Box::pin(self.answer(anyone, &hold, rejection(problem.kind.reason())?)).await?;
        }
        filed
    }

    async fn file(
        &self,
        proved: &Proved,
        instruction: &Instruction,
        digest: Digest,
        salt: &[u8; 32],
    ) -> Result<()> {
        let booked = &proved.booked;
        let (payee, tag) = (booked.line.transfer.to, Tag(booked.line.detail.tag.unwrap_or_default()));
        let _claim = self.claims.take(Subject::Delivery(tag)).await?;
        let filed = Vec::from_iter(self.iso.inbox.with_tag(tag)?.into_iter().map(|its| its.booked));
        if filed.contains(booked) {
            return Ok(());
        }
        let unit = self.unit_named(&Caller::of_all_accounts(), payee, &instruction.currency).await?;
        let (_, until) = booked.placed_hold().unwrap_or_default();
        let directory = &self.iso.directory();
        let (identities, Transfer { from, to, .. }) =
            (instruction.identities(directory), &booked.line.transfer);
        let gave = |bank: &str, account| directory.gave(bank, account, booked.time);
        let were_theirs = gave(&instruction.payer, *from) && gave(&instruction.payee, *to);
        let accounts = if were_theirs { [*from, *to] } else { instruction.accounts(directory)? };
        let fits = match identities.into_iter().find(|identity| identity.is_of(&booked.line)) {
            Some(identity) => instruction.line(accounts, identity, unit, digest, until)? == booked.line,
            None => false,
        };
        require!(fits, Mismatch, "the line has other accounts or another amount than its message");
        // A bank answers by UETR, so only one hold may have that. One that a recovery has undone may come
        // again, but unchanged, since the bank may still answer its first message.
        let is_rival = |other: &Booked| {
            other != booked && other.placed_hold().is_some() && other.line.transfer.to == payee
        };
        if booked.placed_hold().is_some()
            && filed.iter().chain(&self.index.candidates(tag, is_rival)?).any(is_rival)
        {
            let canonical = self.read_fresh(|index| index.candidates(tag, is_rival)).await?;
            let is_first = |other: &Booked| {
                filed.contains(other) || (other.height, other.index) < (booked.height, booked.index)
            };
            // The first hold has the message's other digest if version 5 has come in between.
            let is_unchanged = |Booked { line, .. }: &Booked| {
                let mut again = booked.line.clone();
                again.detail.digest = instruction.digest_in(&line.detail, salt);
                again.detail.digest.is_some() && is_same(line, &again)
            };
            let is_changed = filed.iter().any(|other| is_rival(other) && !is_unchanged(other));
            require!(
                !is_changed && !canonical.iter().any(|other| is_rival(other) && is_first(other)),
                Conflict,
                "another payment has this UETR"
            );
        }
        let header = instruction.frame.application_header.clone();
        let inbox_message = InboxMessage { proved: proved.clone(), message: instruction.alone(), header };
        self.iso.inbox.change(Change::Add(inbox_message.into(), indexed_id(instruction))).await
    }

    /// An adapter that has just started knows of none, and so cannot tell which of its inbox messages are canonical.
    pub(super) async fn hear_of_recoveries(&self) -> Result<()> {
        if self.client.height_seen() == Height(0) {
            Box::pin(self.client.latest_header()).await?;
        }
        Ok(())
    }

    fn check_receipt(&self, proof: &Proof) -> Result<Proved> {
        let ((height, finality), certified) = (proof.block(), &self.iso.certified.0);
        let invalid = |error| Kind::Forbidden.because(format!("the receipt is not valid: {error}"));
        let check = |verified: &Verified<Finality>| {
            let booked = proof.check(verified).map_err(invalid)?;
            let generation = verified.header(height).and_then(|header| header.generation);
            let generation =
                generation.ok_or_else(|| Kind::Forbidden.because("the receipt is of an earlier version"))?;
            Ok(Proved { generation: generation.mark(), booked })
        };
        let known = certified
            .lock()
            .get(&height)
            .filter(|known| known.header(height) == finality.header(height))
            .cloned();
        if let Some(known) = known {
            return check(&known);
        }
        let epochs = self.client.epochs();
        let is_known = finality.headers.iter().all(|header| header.epoch <= epochs.current().config.number);
        require!(is_known, Unavailable, "the adapter has not reached the receipt's epoch yet");
        let verified = Arc::new(finality.clone().check(&epochs).map_err(invalid)?);
        let (proved, certified) = (check(&verified)?, &mut *certified.lock());
        certified.insert(height, verified);
        if certified.len() > CERTIFIED_BLOCKS_MAX {
            certified.pop_first();
        }
        Ok(proved)
    }
}
