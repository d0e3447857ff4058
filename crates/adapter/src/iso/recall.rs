//! Asks the adapter at the other end of a line for the line's message, which this one has never had.
//!
//! A request for a copy needs no credential, since the copy goes only to the address that the directory gives for the other bank. The
//! asker knows the copy by a random ticket, and checks it against the line's digest. That does not cover the group header.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_types::encode;
use tokio::time::timeout;

use super::courier::{Courier, Silence};
use super::message::Instruction;
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::http::Holder;
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;

type Ticket = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recall {
    ticket: Ticket,
    booked: Booked,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recalled {
    ticket: Ticket,
    message: String,
}

/// The open requests, each with its copy once that has come.
#[derive(Default)]
pub struct Recalls(Mutex<HashMap<Ticket, Option<String>>>);

struct Open<'a>(&'a Recalls, Ticket);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Recalls {
    /// Its error has the sender dial again, since the address may lead to a standby by now.
    pub fn take(&self, Recalled { ticket, message }: Recalled) -> Result<()> {
        let unasked = || Kind::Unavailable.because("this adapter has not asked for the copy");
        *self.0.lock().get_mut(&ticket).ok_or_else(unasked)? = Some(message);
        Ok(())
    }
}

impl Adapter {
    /// None if the adapter behind `courier` answers without sending the line's message.
    pub(super) async fn copy_from(
        &self,
        courier: &Courier,
        booked: &Booked,
        salt: &[u8; 32],
    ) -> Result<Option<Instruction>, Silence> {
        let (recalls, ticket) = (&self.iso.recalls, rand::random());
        recalls.0.lock().insert(ticket, None);
        let _open = Open(recalls, ticket);
        let request = encode(&Recall { ticket, booked: booked.clone() });
        courier.recall(request.into(), DELIVERY_WAIT).await?;
        let Some(text) = recalls.0.lock().remove(&ticket).flatten() else { return Ok(None) };
        let message = self.iso.for_peers.instruction(text).await.ok();
        Ok(message.filter(|its| Tag::has_digest(&booked.line.detail, its.digest(salt))))
    }

    /// Whether the adapter of the bank `payer` soon sends the message of a line that has come.
    pub(super) async fn is_vouched_for(&self, payer: &str, booked: &Booked, salt: &[u8; 32]) -> Result<bool> {
        let copy = self.copy_from(&self.iso.directory.bank(payer)?.courier, booked, salt);
        Ok(matches!(timeout(DELIVERY_WAIT, copy).await, Ok(Ok(Some(_)))))
    }

    /// Of a line that the member has sent. It asks the bank `payee` too, since the line's account may no longer be that bank's.
    pub(super) async fn payees_copy(
        &self,
        booked: &Booked,
        payee: Option<&str>,
    ) -> Result<Option<Instruction>, Silence> {
        let key =
            Tag::key_of(&booked.line.detail).filter(|_| booked.has_message() && booked.outcome.is_success());
        let Some(key) = key else { return Ok(None) };
        let (directory, salt, mut lack) = (&self.iso.directory, self.iso.salt(key), Ok(None));
        let named = payee.and_then(|name| directory.bank(name).ok()).map(|bank| &bank.courier);
        let mut couriers =
            Vec::from_iter(directory.couriers.get(&booked.line.transfer.to).into_iter().chain(named));
        couriers.dedup_by(|first, second| Arc::ptr_eq(first, second));
        for courier in couriers {
            match self.copy_from(courier, booked, &salt).await {
                Ok(None) => {}
                Err(silence) => lack = Err(silence),
                copy => return copy,
            }
        }
        lack
    }

    async fn has_sent(&self, booked: &Booked) -> Result<bool> {
        let Some(key) = Tag::key_of(&booked.line.detail) else { return Ok(false) };
        Ok(self.index.with_key(key)?.contains(booked)
            && self.sends_messages(booked.line.transfer.from).await?)
    }

    /// A letter goes back to its payer, and the copy of a sent message goes to its payee.
    pub(super) async fn answer_recall(
        &self,
        sender: Holder,
        Recall { ticket, booked }: Recall,
    ) -> Result<()> {
        self.iso.turns.wait(sender, Tag(ticket)).await?;
        let has_come = self.iso.inbox.has(&booked)?;
        let Some(message) = self.text_of(&booked)? else { return Ok(()) };
        let copy = self.iso.for_peers.instruction(message.clone()).await?;
        let is_unpaid_try = self.iso.is_unpaid_try(&copy, &booked)?;
        let courier = match has_come {
            true => self.courier(&copy.payer, booked.line.transfer.from).await?,
            false if !is_unpaid_try && self.has_sent(&booked).await? => {
                self.courier(&copy.payee, booked.line.transfer.to).await?
            }
            false => return Ok(()),
        };
        // A success without a copy says that there is none.
        timeout(DELIVERY_WAIT, courier.hand_back(encode(&Recalled { ticket, message }).into()))
            .await
            .map_err(|_| Kind::Unavailable.because("your adapter has not taken the copy"))
    }
}
