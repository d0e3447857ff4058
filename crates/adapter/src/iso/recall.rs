//! Asks the payee's adapter about the message of a line, which the payer's standby has never had.
//!
//! A request needs no credential, since the copy goes only to the address that the directory gives for the other bank. The asker knows
//! the copy by a random ticket, and checks it against the line's digest. A [whole](mark::is_whole) digest needs only the message's
//! summary. An earlier one needs the text, so nothing is to be had for such a pacs.008, whose names stay with its payee.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_iso20022::summary::Summary;
use switchyard_types::encode;
use tokio::time::timeout;

use super::courier::{Courier, RECALLED_PATH, SUMMARY_PATH, Silence};
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::http::Holder;
use crate::paying::mark;
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;

type Ticket = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recall {
    ticket: Ticket,
    booked: Booked,
}

pub enum Copy {
    Text(String),
    Summary(Box<Summary>),
}

/// The open requests, each with its copy once that has come.
#[derive(Default)]
pub struct Recalls(Mutex<HashMap<Ticket, Option<Copy>>>);

struct Open<'a>(&'a Recalls, Ticket);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Recalls {
    /// Its error has the sender dial again, since the address may lead to a standby by now.
    pub fn take(&self, ticket: Ticket, copy: Copy) -> Result<()> {
        let unasked = || Kind::Unavailable.because("this adapter has not asked for the copy");
        *self.0.lock().get_mut(&ticket).ok_or_else(unasked)? = Some(copy);
        Ok(())
    }
}

fn can_be_recalled(booked: &Booked) -> bool {
    booked.has_message()
        && booked.outcome.is_success()
        && (mark::is_whole(booked.id) || booked.hold.is_none())
}

impl Adapter {
    /// None if the adapter behind `courier` answers without sending the line's message.
    async fn copy_from(&self, courier: &Courier, booked: &Booked) -> Result<Option<Summary>, Silence> {
        let (recalls, ticket, detail) = (&self.iso.recalls, rand::random(), &booked.line.detail);
        let salt = self.iso.salt_of(booked).map_err(|_| Silence)?;
        recalls.0.lock().insert(ticket, None);
        let _open = Open(recalls, ticket);
        let request = encode(&Recall { ticket, booked: booked.clone() });
        courier.recall(request.into(), DELIVERY_WAIT).await?;
        let copy = recalls.0.lock().remove(&ticket).flatten();
        Ok(match copy {
            Some(Copy::Summary(its)) => Some(*its).filter(|its| Tag::has_digest(detail, its.digest(&salt))),
            Some(Copy::Text(text)) => {
                let message = self.iso.for_peers.instruction(text).await.ok();
                message.filter(|its| its.digest_in(detail, &salt).is_some()).map(|its| its.summary)
            }
            None => None,
        })
    }

    /// Of a line that the member has sent.
    pub(super) async fn payees_copy(&self, booked: &Booked) -> Result<Option<Summary>, Silence> {
        let directory = self.iso.directory();
        let (couriers, mut lack) = (directory.couriers(booked.line.transfer.to), Ok(None));
        if !can_be_recalled(booked) {
            return lack;
        }
        for courier in couriers {
            match self.copy_from(courier, booked).await {
                Ok(None) => {}
                Err(silence) => lack = Err(silence),
                copy => return copy,
            }
        }
        lack
    }

    fn has_sent(&self, booked: &Booked) -> Result<bool> {
        let Some(key) = Tag::key_of(&booked.line.detail) else { return Ok(false) };
        Ok(self.index.with_key(key)?.contains(booked)
            && self.iso.directory().knows(booked.line.transfer.from))
    }

    /// An inbox message goes back to its payer. The copy of a sent message goes to its payee, for which only release 0.8.0 asks.
    pub(super) async fn answer_recall(
        &self,
        sender: Holder,
        Recall { ticket, booked }: Recall,
    ) -> Result<()> {
        self.iso.turns.wait(sender, Tag(ticket)).await?;
        let (directory, has_come) = (&self.iso.directory(), self.iso.inbox.has(&booked)?);
        let Some(text) = self.text_of(&booked)?.filter(|_| can_be_recalled(&booked)) else { return Ok(()) };
        let copy = self.iso.for_peers.instruction(text.clone()).await?;
        let courier = match has_come {
            true => directory.courier(&copy.payer, booked.line.transfer.from)?,
            false if !self.iso.is_unpaid_try(&copy, &booked)? && self.has_sent(&booked)? => {
                directory.courier(&copy.payee, booked.line.transfer.to)?
            }
            false => return Ok(()),
        };
        let (path, body) = match mark::is_whole(booked.id) {
            true => (SUMMARY_PATH, encode(&(ticket, &copy.summary))),
            false => (RECALLED_PATH, encode(&(ticket, text))),
        };
        // A success without a copy says that there is none.
        timeout(DELIVERY_WAIT, courier.hand_back(path, body.into()))
            .await
            .map_err(|_| Kind::Unavailable.because("your adapter has not taken the copy"))
    }
}
