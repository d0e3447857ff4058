//! Keeps a standby's inbox, outbox and notices up with those of the adapter that pays. The chain has none of them.
//!
//! The standby asks at its own bank's address in the directory. Both ends encrypt under a key that follows from their salt, so
//! nobody else can read or supply anything, and it takes no setting. No payment waits for a standby, or rests on what it has copied.
//!
//! A standby's inbox is the start of the other's, with the same numbers, so a bank's cursor stays good after a promotion. One that
//! has paid before may end in inbox messages that its successor lacks. It hands those over, and only then drops them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use switchyard_types::{Digest, Timestamp, encode};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::courier::{Courier, DELIVERY_TYPE, MIRROR_PATH};
use super::inbox::{Change, Stored};
use super::notices;
use super::outbox::Sent;
use crate::caller::Caller;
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
const ANSWER_WAIT: Duration = Duration::from_secs(10);
/// The messages of this long share one answer.
const ROUND_PAUSE: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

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
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Answer {
    Next(Page),
    /// The inbox has no message with that number.
    Diverged,
    /// With the last of those messages' numbers that the inbox had, or 0.
    Taken(i64),
}

/// A standby's dealings with one address.
struct Source {
    courier: Arc<Courier>,
    place: Place,
    /// The newest that the standby had in its outbox. They are handed over last, so that they mark no place too early.
    own_sent: Vec<Sent>,
    /// None once it has handed over all its notices.
    own_notices: Option<notices::Cursor>,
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

    async fn take_over(self: &Arc<Self>, Page { inbox_messages, sent, mut notices }: Page) -> Result<Answer> {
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
        notices.retain(|row| !self.iso.notices.store.may_have_dropped(row));
        let has_notices = !notices.is_empty();
        self.store_copies(sent, notices).await?;
        if has_notices {
            self.resume_notices()?;
        }
        Ok(Answer::Taken(shared))
    }

    async fn store_copies(&self, sent: Vec<Sent>, notices: Vec<notices::Row>) -> Result<()> {
        try_join_all(sent.into_iter().map(|its| self.iso.outbox.add(its))).await?;
        for row in notices {
            self.iso.notices.store.copy(row).await?;
        }
        Ok(())
    }

    /// Only an adapter that has been started as one of a pair copies anything. Whenever the adapter stops being a standby,
    /// it goes on with the notices that are still to be delivered.
    pub async fn keep_mirroring(self: Arc<Self>) -> Infallible {
        let mut phase = self.phase.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = async { phase.wait_for(|phase| phase.awaits_promotion().is_none()).await.map(drop) } => {}
                never = self.mirror(), if self.options.is_standby => match never {},
            }
            self.iso.is_mirrored.send_replace(false);
            if let Err(problem) = self.resume_notices() {
                tracing::error!("cannot go on with undelivered messages: {problem}");
            }
            phase.wait_for(|phase| phase.awaits_promotion().is_some()).await.ok();
        }
    }

    async fn mirror(&self) -> Infallible {
        let mut sources: Vec<Source> = Vec::new();
        loop {
            sleep(RETRY_PAUSE).await;
            let couriers = self.own_couriers().await;
            sources.retain(|source| couriers.iter().any(|its| Arc::ptr_eq(its, &source.courier)));
            for courier in couriers {
                if !sources.iter().any(|source| Arc::ptr_eq(&source.courier, &courier)) {
                    sources.extend(self.source_at(courier));
                }
            }
            for source in &mut sources {
                while let Ok(is_level) = self.copy_from_source(source).await {
                    if is_level && !self.iso.is_mirrored.send_replace(true) {
                        tracing::info!("has copied the messages of the adapter that pays");
                    }
                    sleep(ROUND_PAUSE).await;
                }
                if self.iso.is_mirrored.send_replace(false) {
                    tracing::warn!("cannot copy the messages of the adapter that pays");
                }
            }
        }
    }

    /// The ways to the adapters of the banks whose keys this one has.
    async fn own_couriers(&self) -> Vec<Arc<Courier>> {
        let (directory, anyone, mut couriers) = (self.iso.directory(), Caller::of_all_accounts(), Vec::new());
        for account in directory.accounts() {
            if self.find_own(&anyone, account).await.is_ok_and(|own| own.is_some_and(|own| own.has_key())) {
                let banks = directory.holders(account).filter(|bank| bank.has(account));
                couriers.extend(banks.filter_map(|bank| bank.courier.clone()));
            }
        }
        couriers
    }

    fn source_at(&self, courier: Arc<Courier>) -> Result<Source> {
        let own_sent = self.iso.outbox.newest()?;
        let sent = own_sent.first().map_or((Digest::ZERO, Timestamp(0)), |its| (its.digest, its.time));
        let place = Place { inbox_message: 0, sent, notice: Default::default() };
        Ok(Source { courier, place, own_sent, own_notices: Some(Default::default()) })
    }

    /// True if it has got all that the other adapter had.
    async fn copy_from_source(&self, source: &mut Source) -> Result<bool> {
        let (inbox, Source { courier, place, own_sent, own_notices }) = (&self.iso.inbox, source);
        while let Some(after) = *own_notices {
            let notices = self.iso.notices.store.page(None, after)?;
            let last = notices.last().map(|row| row.place);
            self.ask_source(courier, Question::Take(Page { notices, ..Page::default() })).await?;
            *own_notices = last;
        }
        place.inbox_message = inbox.end()?;
        let Answer::Next(page) = self.ask_source(courier, Question::After(*place)).await? else {
            return self.hand_inbox_messages_over(courier).await.map(|()| false);
        };
        let is_level = page.notices.is_empty() && encode(&page).len() < LIST_BYTES_AMPLE / 2;
        let Page { inbox_messages, sent, notices } = page;
        let last = (sent.last().map(|its| (its.digest, its.time)), notices.last().map(|row| row.place));
        let copy_inbox_messages = async {
            if inbox_messages.is_empty() {
                Ok(())
            } else {
                inbox.change(Change::Append(place.inbox_message, inbox_messages)).await
            }
        };
        tokio::try_join!(copy_inbox_messages, self.store_copies(sent, notices))?;
        (place.sent, place.notice) = (last.0.unwrap_or(place.sent), last.1.unwrap_or(place.notice));
        if is_level && !own_sent.is_empty() {
            self.ask_source(courier, Question::Take(Page { sent: own_sent.clone(), ..Page::default() }))
                .await?;
            own_sent.clear();
        }
        Ok(is_level)
    }

    /// Some of the newest.
    async fn hand_inbox_messages_over(&self, courier: &Courier) -> Result<()> {
        let mut inbox_messages = self.iso.inbox.newest()?;
        inbox_messages.reverse();
        let Some((first, last)) =
            inbox_messages.first().zip(inbox_messages.last()).map(|(a, b)| (a.number, b.number))
        else {
            return Ok(());
        };
        match self.ask_source(courier, Question::Take(Page { inbox_messages, ..Page::default() })).await? {
            Answer::Taken(shared) => self.iso.inbox.change(Change::Drop(first.max(shared + 1)..=last)).await,
            _ => Err(Kind::Unavailable.because("the other adapter has not taken the inbox messages")),
        }
    }

    async fn ask_source(&self, courier: &Courier, question: Question) -> Result<Answer> {
        let cipher = self.cipher();
        let sealed = bytes::Bytes::from(cipher.seal(&[], &question));
        let answer = timeout(ANSWER_WAIT, courier.ask(MIRROR_PATH, sealed.clone(), PAGE_BYTES_MAX)).await;
        let answer =
            answer.ok().flatten().and_then(|its| cipher.open(&sealed[..NONCE_LEN], &mut Vec::from(its)));
        answer.ok_or_else(|| Kind::Unavailable.because("the other adapter has not answered"))
    }
}
