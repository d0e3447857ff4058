//! Gives the [coder](crate::coder) the payloads that are to be cut or rebuilt, and takes them back.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::{Batch, NetworkId, SecretKey, Time, ValidatorId};

use super::{Offence, Router};
use crate::coder::{CodeJob, Coded, News, Tables};
use crate::voting::outbox::Outbox;
use crate::wire::{Abridger, Label, Payload, RecentHolds, Shard, Unread};
use crate::{Dispersal, Output, Route};

/// A job takes no further payload to rebuild once those that it has may come to so much. The same goes for its news.
const JOB_BYTES_MAX: usize = 2 << 20;
/// A peer's joining has all keys told again, but only so often. Otherwise liars would keep leaving and rejoining.
const JOINING_PRICE: Duration = Duration::from_secs(10);
const JOINING_BURST: Duration = Duration::from_secs(30);

pub struct Coding {
    /// None while a job is out.
    tables: Option<(Abridger, RecentHolds)>,
    /// What the holds took when they were last here.
    pub holds_bytes: usize,
    news: News,
    /// The serial of the newest payload that has left.
    pub sent: u64,
    /// This validator's payloads that wait for the next job, and whether each is to have tiers.
    pub dispersals: Vec<(Dispersal, bool)>,
    /// What the job that is out may hold of others' payloads.
    pub bytes: usize,
    /// See [`Abridger::joined`].
    joined: Time,
    joinings: BTreeMap<ValidatorId, Debt>,
}

impl Default for Coding {
    fn default() -> Self {
        Self {
            tables: Some(Default::default()),
            holds_bytes: 0,
            news: News::default(),
            sent: 0,
            dispersals: Vec::new(),
            bytes: 0,
            joined: Time(0),
            joinings: BTreeMap::new(),
        }
    }
}

impl Coding {
    /// `member` has joined this validator's plan.
    pub fn note_joining(&mut self, now: Time, member: ValidatorId) {
        if self.joinings.entry(member).or_default().try_charge(now, JOINING_PRICE, JOINING_BURST) {
            self.joined = now;
        }
    }

    /// With the tables and the news for them.
    pub fn all_bytes(&self) -> usize {
        self.bytes + self.holds_bytes + self.news.bytes
    }
}

impl Router {
    /// The batch was missed, and payloads may wait for its holds.
    pub fn note_fetched(&mut self, batch: &Batch) {
        if self.affords_news(batch) {
            self.coding.news.fetched.push(batch.clone());
            self.make_room();
        }
    }

    /// Their holds may now be cited. So they are kept however they came, or a liar could disperse them to one author alone.
    pub fn note_committed(&mut self, batches: &[Batch]) {
        for batch in batches {
            if self.affords_news(batch) {
                self.coding.news.committed.push(batch.clone());
            }
        }
        self.make_room();
    }

    /// The first payloads that a laggard gets cite what it has fetched just before.
    fn needs_holds(&self) -> bool {
        self.peer_view.is_rejoining || self.hands.values().any(|hand| hand.has_payloads())
    }

    fn affords_news(&mut self, batch: &Batch) -> bool {
        let affords = self.coding.news.bytes < JOB_BYTES_MAX && self.needs_holds();
        self.coding.news.bytes += usize::from(affords) * (batch.bytes().len() + size_of::<Batch>());
        affords
    }

    pub(super) fn forget_old_holds(&mut self, now: Time) {
        if !self.needs_holds() {
            self.coding.news = News::default();
        }
        if let Some((_, holds)) = &mut self.coding.tables {
            holds.forget_old(now);
            self.coding.holds_bytes = holds.bytes();
        }
    }

    /// All that waits, unless a job is out. Authors take turns.
    pub fn next_job(
        &mut self,
        now: Time,
        signer: impl FnOnce() -> (NetworkId, SecretKey),
    ) -> Option<CodeJob> {
        let has_work = !self.coding.dispersals.is_empty()
            || !self.coding.news.fetched.is_empty()
            || self.hands.values().any(|hand| hand.has_whole());
        let (abridger, holds) = self.coding.tables.take_if(|_| has_work)?;
        let mut tables = Tables { abridger, holds, told: Default::default() };
        tables.abridger.joined = self.coding.joined;
        let news = News {
            is_author: self.hands.get(&self.me).is_some_and(|hand| hand.has_payloads()),
            streams: self.busy.iter().chain(self.leader).collect(),
            ..std::mem::take(&mut self.coding.news)
        };
        let mut payloads = Vec::new();
        while self.coding.bytes < JOB_BYTES_MAX
            && let Some(hand) =
                self.hands.values_mut().filter(|hand| hand.has_whole()).min_by_key(|hand| hand.last_coded)
        {
            let (label, frames) = hand.take_whole(now);
            let keys = tables
                .told
                .entry((label.author, label.start))
                .or_insert_with(|| std::mem::take(&mut hand.keys));
            self.coding.bytes += frames.room_bytes() + frames.shape.batch_bytes_max() + keys.bytes();
            payloads.push((label, frames));
        }
        self.coding.bytes += news.bytes;
        self.make_room();
        Some(CodeJob {
            now,
            signer: signer(),
            tables,
            news,
            dispersals: std::mem::take(&mut self.coding.dispersals),
            payloads,
        })
    }

    /// Sends the shards that have been cut, and returns the payloads that have been rebuilt. A proposal's batches are left out,
    /// and wait for [`Self::take_batches`].
    pub fn take_coded(
        &mut self,
        now: Time,
        coded: Coded,
        outbox: &mut Outbox,
    ) -> Vec<Result<(Label, Payload), Offence>> {
        let Coded { tables, dispersals, payloads } = coded;
        (self.coding.holds_bytes, self.coding.bytes) = (tables.holds.bytes(), 0);
        for ((author, start), keys) in tables.told {
            if let Some(hand) = self.hands.get_mut(&author).filter(|hand| hand.is_of(start)) {
                hand.keys = keys;
            }
        }
        for dispersal in dispersals {
            let shape = Shard::shape_in(&dispersal.shards[0]).expect("it has been cut");
            let hand = self.hands.get_mut(&self.me).expect("preparing made a plan");
            hand.keep_own(
                now,
                dispersal.label,
                (shape, !matches!(dispersal.route, Route::RelayGroups(_))),
                &dispersal.shards,
            );
            self.coding.sent = dispersal.label.serial;
            outbox.push(Output::Dispersal(dispersal.into()));
        }
        let mut taken = Vec::new();
        for (label, payload) in payloads {
            match (payload, self.hands.get_mut(&label.author)) {
                (Err(_), _) => {
                    taken.push(Err(Offence { by: label.author, what: "its shards make no payload" }))
                }
                (Ok(Ok(mut payload)), Some(hand)) => {
                    hand.keep_batches(&label, &mut payload);
                    taken.push(Ok((label, payload)));
                }
                (Ok(Err(Unread::Lacks(batches))), Some(hand)) => hand.await_holds(&label, batches),
                (Ok(_), _) => {}
            }
        }
        self.hands.values_mut().for_each(|hand| hand.retry_citing(&tables.holds));
        self.coding.tables = Some((tables.abridger, tables.holds));
        self.make_room();
        taken
    }
}
