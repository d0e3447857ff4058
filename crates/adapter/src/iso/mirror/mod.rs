//! Keeps a standby's inbox, outbox and notices up with those of the adapter that pays. The chain has none of them.
//!
//! The standby asks at its own bank's address in the directory. Both ends encrypt under a key that follows from their salt, so
//! nobody else can read or supply anything, and it takes no setting. No payment waits for a standby, or rests on what it has copied.
//!
//! A standby's inbox is the start of the other's, with the same numbers, so a bank's cursor stays good after a promotion. One that
//! has paid before may end in inbox messages that its successor lacks. It hands those over, and only then drops them.

mod copying;
mod progress;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use switchyard_types::{Digest, Timestamp, encode};
use tokio::task::block_in_place;
use tokio::time::timeout;

pub use self::progress::Progress;
use super::courier::DELIVERY_TYPE;
use super::directory::Known;
use super::inbox::{Change, Stored};
use super::notices;
use super::outbox::Sent;
use crate::http::{BodyRule, Shared};
use crate::paying::claims::Subject;
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

/// A list of inbox messages or of sent messages ends with the row that takes it past so many bytes.
pub const LIST_BYTES_AMPLE: usize = 1 << 20;
/// With those two, and 3.2 MiB of notices.
const PAGE_BYTES_MAX: usize = 8 << 20;
static QUESTION: BodyRule = BodyRule::new(&[DELIVERY_TYPE], PAGE_BYTES_MAX);
/// So long an answer waits for news.
const NEWS_WAIT: Duration = Duration::from_secs(1);

/// The last row that the standby has of each of the other's databases.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Place {
    inbox_message: i64,
    sent: (Digest, Timestamp),
    notice: notices::Cursor,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Page {
    inbox_messages: Vec<Stored>,
    sent: Vec<Sent>,
    notices: Vec<notices::Row>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Question {
    After(Place),
    /// The rows that an adapter had when it became a standby.
    Take(Page),
    /// With the digest of what the standby has got last. Release 0.9.0 refuses it.
    Directory(Digest),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Answer {
    Next(Page),
    /// The inbox has no message with that number.
    Diverged,
    /// With the last of those messages' numbers that the inbox had, or 0.
    Taken(i64),
    /// What all the adapter's directories have said, unless it has that digest.
    Directory(Option<Known>),
}

struct Cipher(LessSafeKey);

impl Cipher {
    /// A question has an empty `context`. That of an answer is its question's nonce, so that no earlier one can stand in for it.
    fn seal(&self, context: &[u8], value: &impl BorshSerialize) -> Vec<u8> {
        let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), encode(value));
        self.0
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut bytes)
            .expect("a page is far below the cipher's limit");
        [&nonce, &bytes[..]].concat()
    }

    fn open<T: BorshDeserialize>(&self, context: &[u8], sealed: &mut [u8]) -> Option<T> {
        let (nonce, bytes) = sealed.split_first_chunk_mut()?;
        let opened = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(context), bytes);
        borsh::from_slice(opened.ok()?).ok()
    }
}

impl Page {
    fn is_empty(&self) -> bool {
        self.inbox_messages.is_empty() && self.sent.is_empty() && self.notices.is_empty()
    }
}

pub async fn answer_standby(State(adapter): Shared, request: Request) -> Result<Vec<u8>> {
    let (cipher, mut sealed) = (adapter.cipher(), QUESTION.read(request).await?);
    // Without a salt, the key would be no secret.
    let question = cipher.open(&[], &mut sealed).filter(|_| adapter.iso.has_banks());
    let question = question.ok_or_else(|| Kind::Forbidden.because("only this adapter's standby may ask"))?;
    adapter.require_active()?;
    let answer = match question {
        Question::Directory(digest) => {
            let known = &adapter.iso.remembered.own;
            Answer::Directory((known.digest() != digest).then(|| known.clone()))
        }
        Question::After(place) => adapter.page_after(place).await?,
        // The task keeps its claims until the inbox messages are stored, even if the standby hangs up.
        Question::Take(page) => {
            tokio::spawn(async move { adapter.take_over(page).await }).await.expect("a task has panicked")?
        }
    };
    Ok(cipher.seal(&sealed[..NONCE_LEN], &answer))
}

impl Adapter {
    fn cipher(&self) -> Cipher {
        let key = self.iso.key(&("mirror", self.client.network_id(), self.options.member));
        Cipher(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it has 32 bytes")))
    }

    async fn page_after(&self, place: Place) -> Result<Answer> {
        let (inbox, outbox, notices) = (&self.iso.inbox, &self.iso.outbox, &self.iso.notices.store);
        if inbox.resume(place.inbox_message)? != place.inbox_message {
            return Ok(Answer::Diverged);
        }
        let mut commits = [inbox.commits(), outbox.commits(), notices.commits()];
        commits.iter_mut().for_each(|its| its.mark_unchanged());
        let read = || -> Result<Page> {
            let (inbox_messages, sent) =
                (inbox.stored_after(place.inbox_message)?, outbox.after(place.sent)?);
            Ok(Page { inbox_messages, sent, notices: notices.page(None, place.notice)? })
        };
        let page = block_in_place(read)?;
        if !page.is_empty() {
            return Ok(Answer::Next(page));
        }
        let news = futures_util::future::select_all(commits.iter_mut().map(|its| Box::pin(its.changed())));
        timeout(NEWS_WAIT, news).await.ok();
        block_in_place(read).map(Answer::Next)
    }

    async fn take_over(&self, Page { inbox_messages, sent, mut notices }: Page) -> Result<Answer> {
        let (inbox, mut shared) = (&self.iso.inbox, 0);
        // This inbox may have dropped an older message, and its bank would take it for a new one.
        let kept_from = time::ago(self.config.keeping(), self.coverage.borrow().block_time);
        for stored in inbox_messages {
            let booked = &stored.inbox_message.proved.booked;
            let tag = Tag(booked.line.detail.tag.unwrap_or_default());
            let _claim = self.claims.take(Subject::Delivery(tag)).await?;
            if inbox.has_as(stored.number, booked)? {
                shared = stored.number.max(shared);
            } else if booked.time >= kept_from && !inbox.has(booked)? {
                inbox.change(Change::Add(stored.inbox_message.into(), stored.transaction_id)).await?;
            }
        }
        notices.retain(|row| !self.iso.notices.store.may_have_dropped(row.time));
        self.store_copies(sent, notices).await.map(|()| Answer::Taken(shared))
    }

    async fn store_copies(&self, sent: Vec<Sent>, notices: Vec<notices::Row>) -> Result<()> {
        let sent = try_join_all(sent.into_iter().map(|its| self.iso.outbox.add(its)));
        tokio::try_join!(sent, self.iso.notices.store.copy(notices)).map(drop)
    }

    /// A standby copies, and any other adapter delivers its notices.
    pub async fn keep_messages_safe(self: Arc<Self>) -> Infallible {
        let mut phase = self.phase.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = async { phase.wait_for(|phase| phase.awaits_promotion().is_none()).await.map(drop) } => {}
                // One that its operator has merely replaced must not push its messages into its successor's folder.
                never = self.keep_copying(), if self.options.is_standby => match never {},
                never = self.keep_comparing_directories(), if !self.options.is_standby => match never {},
            }
            self.iso.mirror.reset();
            tokio::select! {
                _ = async { phase.wait_for(|phase| phase.awaits_promotion().is_some()).await.map(drop) } => {}
                never = self.keep_delivering_notices() => match never {},
            }
        }
    }
}
