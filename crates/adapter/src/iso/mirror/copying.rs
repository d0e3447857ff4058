//! The standby's side.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use ring::aead::NONCE_LEN;
use switchyard_types::{Digest, Timestamp, encode};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{Answer, LIST_BYTES_AMPLE, PAGE_BYTES_MAX, Page, Place, Question};
use crate::caller::Caller;
use crate::iso::courier::{Courier, MIRROR_PATH};
use crate::iso::inbox::Change;
use crate::iso::notices::{self, PAGE_NOTICES_MAX};
use crate::iso::outbox::Sent;
use crate::problem::{Kind, Result};
use crate::service::Adapter;

/// The messages of this long share one answer.
const ROUND_PAUSE: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How often a standby that cannot copy reads its banks' accounts again.
const SOURCES_INTERVAL: Duration = Duration::from_secs(5);
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(2);
const DIRECTORY_INTERVAL_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// A question's own bytes do not show that the other end lives, so they must be few enough for the narrowest uplink.
const HANDED_BYTES_AMPLE: usize = 32 << 10;

/// A standby's dealings with one address.
struct Source {
    courier: Arc<Courier>,
    place: Place,
    /// The newest that the standby had in its outbox. They are handed over last, so that they mark no place too early.
    own_sent: Vec<Sent>,
    /// None once it has handed over all its notices.
    own_notices: Option<notices::Cursor>,
    /// The digest of the last that it has got, and when it asks again.
    directory: (Digest, Instant),
}

/// How many of the first `rows` one question hands over.
fn count_handed(rows: &[impl BorshSerialize]) -> usize {
    let mut bytes = 0;
    let fits = |row: &&_| {
        let has_room = bytes < HANDED_BYTES_AMPLE;
        bytes += encode(row).len();
        has_room
    };
    rows.iter().take_while(fits).count()
}

impl Adapter {
    /// Whether a standby has all but the last moment's messages. It can be promoted without them.
    pub fn require_copies(&self) -> Result<()> {
        let lack = match self.options.is_standby {
            true => self.iso.mirror.lack(),
            false => Some("it was started without --standby".into()),
        };
        lack.filter(|_| self.iso.has_banks()).map_or(Ok(()), |lack| {
            Err(Kind::Unavailable.because(format!(
                "it does not copy the messages of the adapter that pays ({lack}). If that is down, promote this one all the same"
            )))
        })
    }

    pub(super) async fn keep_copying(&self) -> Infallible {
        let (progress, mut sources, mut due) = (&self.iso.mirror, Vec::new(), Instant::now());
        let mut directories = self.iso.records.directory.subscribe();
        loop {
            sleep(RETRY_PAUSE).await;
            if Instant::now() >= due || directories.has_changed().is_ok_and(|has| has) {
                directories.mark_unchanged();
                match self.renew_sources(&mut sources).await {
                    Ok(()) => due = Instant::now() + SOURCES_INTERVAL,
                    Err(problem) => progress.note_failure(problem.message),
                }
            }
            for source in &mut sources {
                let failure = loop {
                    match self.copy_from_source(source).await {
                        Ok(is_level) => progress.note_page(is_level),
                        Err(problem) => break problem,
                    }
                    sleep(ROUND_PAUSE).await;
                };
                progress.note_failure(failure.message);
            }
        }
    }

    /// For a superseded adapter that copies no messages. It can be promoted like any standby.
    pub(super) async fn keep_comparing_directories(&self) -> Infallible {
        let mut sources = Vec::new();
        loop {
            self.renew_sources(&mut sources).await.ok();
            for Source { courier, directory, .. } in &mut sources {
                if Instant::now() >= directory.1 {
                    *directory = self.copy_directory(courier, directory.0).await.unwrap_or(*directory);
                }
            }
            sleep(DIRECTORY_INTERVAL).await;
        }
    }

    /// They are the adapters of the banks whose keys this one has.
    async fn renew_sources(&self, sources: &mut Vec<Source>) -> Result<()> {
        self.await_records().await?;
        let (directory, anyone, mut couriers) = (self.iso.directory(), Caller::of_all_accounts(), Vec::new());
        for account in directory.accounts().into_iter().filter(|account| directory.lists(*account)) {
            if self.find_own(&anyone, account).await?.is_none() {
                continue;
            }
            // It reads the account again if its key is not remembered as one of this adapter's.
            match self.key_for(&anyone, account).await {
                Err(problem) if problem.kind.is_refusal() || problem.kind == Kind::WrongKey => continue,
                key => key?,
            };
            let banks = directory.holders(account).filter(|bank| bank.has(account));
            couriers.extend(banks.filter_map(|bank| bank.courier.clone()));
        }
        sources.retain(|source| couriers.iter().any(|its| Arc::ptr_eq(its, &source.courier)));
        for courier in couriers {
            if !sources.iter().any(|source| Arc::ptr_eq(&source.courier, &courier)) {
                sources.push(self.source_at(courier)?);
            }
        }
        self.iso.mirror.note_sources(sources.len());
        Ok(())
    }

    fn source_at(&self, courier: Arc<Courier>) -> Result<Source> {
        let own_sent = self.iso.outbox.newest()?;
        let sent = own_sent.first().map_or((Digest::ZERO, Timestamp(0)), |its| (its.digest, its.time));
        let place = Place { inbox_message: 0, sent, notice: Default::default() };
        let directory = (Digest::ZERO, Instant::now());
        Ok(Source { courier, place, own_sent, own_notices: Some(Default::default()), directory })
    }

    /// True if it has got all that the other adapter had.
    async fn copy_from_source(&self, source: &mut Source) -> Result<bool> {
        let (inbox, Source { courier, place, own_sent, own_notices, directory }) = (&self.iso.inbox, source);
        while let Some(after) = *own_notices {
            let mut notices = self.iso.notices.store.page(None, after)?;
            notices.truncate(count_handed(&notices));
            let last = notices.last().map(|row| row.place);
            self.ask_source(courier, Question::Take(Page { notices, ..Page::default() })).await?;
            *own_notices = last;
        }
        if Instant::now() >= directory.1 {
            *directory = self.copy_directory(courier, directory.0).await?;
        }
        place.inbox_message = inbox.end()?;
        let Answer::Next(page) = self.ask_source(courier, Question::After(*place)).await? else {
            return self.hand_inbox_messages_over(courier).await.map(|()| false);
        };
        let is_level = page.notices.len() < PAGE_NOTICES_MAX && encode(&page).len() < LIST_BYTES_AMPLE / 2;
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
        while is_level && !own_sent.is_empty() {
            let count = count_handed(own_sent);
            let sent = own_sent[..count].to_vec();
            self.ask_source(courier, Question::Take(Page { sent, ..Page::default() })).await?;
            own_sent.drain(..count);
        }
        Ok(is_level)
    }

    /// It gives the digest of what the standby has then got, and when to ask again.
    async fn copy_directory(&self, courier: &Courier, last: Digest) -> Result<(Digest, Instant)> {
        let (digest, pause) = match self.ask_source(courier, Question::Directory(last)).await {
            Ok(Answer::Directory(Some(known))) => {
                block_in_place(|| self.iso.remembered.compare(&known))?;
                (known.digest(), DIRECTORY_INTERVAL)
            }
            Ok(_) => (last, DIRECTORY_INTERVAL),
            Err(problem) if problem.kind == Kind::Forbidden => (last, DIRECTORY_INTERVAL_AFTER_REFUSAL),
            Err(problem) => return Err(problem),
        };
        Ok((digest, Instant::now() + pause))
    }

    /// Some of the newest.
    async fn hand_inbox_messages_over(&self, courier: &Courier) -> Result<()> {
        let mut inbox_messages = self.iso.inbox.newest()?;
        inbox_messages.truncate(count_handed(&inbox_messages));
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
        let answer = courier.ask(MIRROR_PATH, sealed.clone(), PAGE_BYTES_MAX).await?;
        let mut answer =
            answer.ok_or_else(|| Kind::Forbidden.because("it refuses, and may have another salt"))?;
        let answer = cipher.open(&sealed[..NONCE_LEN], &mut answer);
        answer.ok_or_else(|| Kind::Unavailable.because("its answer is not sealed with this salt"))
    }
}
