//! Gets back the messages that an inbox lacks, whether they were lost, went to another adapter, or never came.
//!
//! The chain shows which messages are due, so the payee compares its index with its inbox. The inbox itself notes how far
//! that has come, so the note is lost or restored together with the messages. For each missing one, the payee sends its key
//! to the payer. A reminder needs no credential, since the payer delivers only to the address in its directory.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use switchyard_types::{Height, Outcome, Timestamp};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, timeout};

use super::canonical::Proved;
use super::courier::Courier;
use super::inbox::{Change, Compared, Queue};
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::config::{DAY, HISTORY_DAYS};
use crate::http::Holder;
use crate::paying::claims::Subject;
use crate::paying::mark;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

/// A line is left alone for this long, since its message is usually on its way. Reminders are repeated as often.
const PAUSE: Duration = Duration::from_secs(1);
/// How often a comparison that finds nothing notes its progress.
const NOTE_INTERVAL: Duration = Duration::from_secs(60);
const PAGE_LINES_AMPLE: u32 = 2_000;
/// To one payer.
const REMINDERS_AT_ONCE: u32 = 16;

impl Adapter {
    pub async fn keep_inbox_whole(self: Arc<Self>) -> Infallible {
        let (mut directories, mut tasks) = (self.iso.records.directory.subscribe(), JoinSet::new());
        directories
            .wait_for(|directory| !directory.is_empty())
            .await
            .map(drop)
            .expect("the adapter holds the sender");
        let comparer = self.clone();
        tasks.spawn(async move {
            loop {
                comparer.compare().await.ok();
                sleep(PAUSE).await;
            }
        });
        // By the paying account and the courier's place in memory, which its tasks keep.
        let mut reminding = HashMap::new();
        loop {
            let (directory, mut former) =
                (directories.borrow_and_update().clone(), std::mem::take(&mut reminding));
            for from in directory.accounts() {
                for courier in directory.couriers(from) {
                    let spawn = |is_uncertain| {
                        tasks
                            .spawn(self.clone().keep_reminding(Queue { from, is_uncertain }, courier.clone()))
                    };
                    let route = (from, Arc::as_ptr(courier).addr());
                    reminding
                        .insert(route, former.remove(&route).unwrap_or_else(|| [false, true].map(spawn)));
                }
            }
            former.into_values().flatten().for_each(|task| task.abort());
            loop {
                tokio::select! {
                    _ = directories.changed() => break,
                    Some(Err(ended)) = tasks.join_next() => assert!(ended.is_cancelled(), "a task has panicked"),
                }
            }
        }
    }

    /// Goes on for one tenure, or while a standby has the inbox messages of the adapter that pays. That one then has little left to
    /// compare when it is promoted.
    async fn compare(&self) -> Result<()> {
        let tenure = if self.iso.mirror.is_copying() { None } else { Some(self.tenure().await?) };
        let whole = tenure.as_ref().map_or_else(|| self.client.generation(), |tenure| tenure.generation);
        let goes_on = || match &tenure {
            Some(tenure) => !tenure.has_ended(),
            None => self.iso.mirror.is_copying() && self.progress.borrow().has(whole, Height(0)),
        };
        let (generation, inbox) = (whole.mark(), &self.iso.inbox);
        let (mut height, mut noted) = (inbox.compared(&self.client)?, Instant::now());
        while goes_on() {
            let (base, tip) = self.index.span().map(|span| (span.base, span.tip.height))?;
            sleep(PAUSE).await;
            while height < tip {
                let lines;
                (lines, height) = block_in_place(|| self.index.page(height, tip, PAGE_LINES_AMPLE))?;
                let mut missing = Vec::new();
                for booked in lines {
                    if self.expects_inbox_message(&booked)
                        && self.is_members(booked.line.transfer.to).await?
                        && !inbox.has(&booked)?
                    {
                        missing.push(Proved { generation, booked });
                    }
                }
                // The index goes back only after the client has left the generation.
                if self.client.generation() != whole {
                    return Ok(());
                }
                if !missing.is_empty() || noted.elapsed() >= NOTE_INTERVAL {
                    inbox.change(Change::Compared(Compared { generation, height }, missing)).await?;
                    inbox.change(Change::ForgetMissing(base)).await?;
                    noted = Instant::now();
                }
            }
        }
        Ok(())
    }

    /// A customer can give a line a digest too. A mark shows a bank that a newer directory lists.
    pub(super) fn expects_inbox_message(&self, booked: &Booked) -> bool {
        let (directory, transfer) = (&self.iso.directory(), &booked.line.transfer);
        needs_inbox_message(booked)
            && (mark::is_marked(&booked.id.0)
                || directory.knows(transfer.from) && directory.knows(transfer.to))
    }

    /// Whether the inbox lacks a message that its payer should still send.
    pub(super) fn awaits_message(&self, booked: &Booked) -> Result<bool> {
        let is_due = self.expects_inbox_message(booked) && booked.time >= self.oldest_due();
        Ok(is_due && self.text_of(booked)?.is_none())
    }

    /// A payer has usually dropped its copies of earlier messages. Wrong clocks only change how often they are asked for.
    fn oldest_due(&self) -> Timestamp {
        time::ago(DAY * HISTORY_DAYS, self.client.id_time())
    }

    /// Each round takes the newest, and goes on through the older ones. So those that are not to be had hold up no other.
    /// It takes only one at a time of those that are no longer [due](Self::oldest_due).
    async fn keep_reminding(self: Arc<Self>, queue: Queue, courier: Arc<Courier>) -> Infallible {
        let page = |below, most| self.iso.inbox.missing(queue, below, most).unwrap_or_default();
        let (mut reached, mut slowly_reached) = (i64::MAX, i64::MAX);
        let mut listings = self.iso.inbox.listings.subscribe();
        loop {
            // A thousand banks have thousands of queues, which are nearly always empty.
            if self.iso.inbox.missing(queue, i64::MAX, 1).is_ok_and(|newest| newest.is_empty()) {
                sleep(PAUSE).await;
                listings.changed().await.expect("the adapter holds the sender");
                continue;
            }
            let mut missing = page(i64::MAX, REMINDERS_AT_ONCE / 2);
            let (below, oldest) = (missing.last().map_or(0, |(number, _)| *number), self.oldest_due());
            let mut due = page(reached.min(below), REMINDERS_AT_ONCE / 2);
            due.retain(|(_, proved)| proved.booked.time >= oldest);
            let any = page(slowly_reached.min(below), 1);
            [reached, slowly_reached] =
                [&due, &any].map(|page| page.last().map_or(i64::MAX, |(number, _)| *number));
            missing.extend(due.into_iter().chain(any));
            let pursuits = missing.iter().map(|(number, proved)| self.pursue(*number, proved, &courier));
            if !join_all(pursuits).await.contains(&Ok(true)) {
                sleep(PAUSE).await;
            }
        }
    }

    /// True once the message has come or its payment has been undone. A refusal settles nothing, since it may be that of a standby
    /// which lacks the payer's outbox.
    async fn pursue(&self, number: i64, proved: &Proved, courier: &Courier) -> Result<bool> {
        // An adapter that has been superseded would only have the message sent to its successor.
        self.tenure().await?;
        let (booked, inbox) = (&proved.booked, &self.iso.inbox);
        if proved.is_canonical(&self.client) && !inbox.has(booked)? {
            let key = Tag::key_of(&booked.line.detail).expect("a line with a message has a key");
            timeout(2 * DELIVERY_WAIT, courier.remind(key)).await.ok();
            if !inbox.has(booked)? {
                return Ok(false);
            }
        }
        inbox.change(Change::NoLongerMissing(number)).await.map(|()| true)
    }

    /// The payer's side of a reminder. Callers with different accounts may each have paid under `key`.
    pub(super) async fn deliver_again(&self, sender: Holder, key: Tag) -> Result<()> {
        // From then on, the index lacks no line that another adapter has paid, and a claim covers each of this one's.
        self.tenure().await?;
        drop(self.claims.take(Subject::Key(key)).await?);
        let mut is_delivered = false;
        for booked in self.index.with_key(key)?.into_iter().filter(needs_inbox_message) {
            if let Some(digest) = booked.line.detail.digest
                && self.iso.outbox.message(digest)?.is_some()
            {
                self.iso.turns.wait(sender, key).await?;
                let is_true = self.iso.directory().knows(booked.line.transfer.from);
                let Some(message) = self.iso.outbox.message(digest)?.filter(|_| is_true) else { continue };
                let Ok(named) = self.iso.for_peers.instruction(message.clone()).await else { continue };
                if self.iso.is_unpaid_try(&named, &booked)? {
                    continue;
                }
                let Ok(courier) = self.iso.directory().courier(&named.payee, booked.line.transfer.to) else {
                    continue;
                };
                is_delivered |= self.deliver(&courier, &booked, None, message).await?;
            }
        }
        require!(is_delivered, NotFound, "the adapter has no message under this key that its payee takes");
        Ok(())
    }
}

/// A hold is left out, since its money goes back unless the payee has read its message and has accepted it.
pub(super) fn needs_inbox_message(booked: &Booked) -> bool {
    booked.outcome == Outcome::Settled && booked.has_message()
}
