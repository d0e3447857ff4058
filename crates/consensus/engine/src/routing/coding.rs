//! Gives the [coder](crate::coder) the parcels that are to be cut or rebuilt, and takes them back.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::*;

use super::{Offence, Router};
use crate::coder::{CodeJob, Coded, News, Tables};
use crate::peers::debt::Debt;
use crate::voting::outbox::Outbox;
use crate::wire::{Abridger, Label, Parcel, Piece, RecentHolds, Unread};
use crate::{Deal, Output, Route};

/// A job takes no further parcel to rebuild once those that it has may come to so much. The same goes for its news.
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
    /// The serial of the newest parcel that has left.
    pub sent: u64,
    /// This validator's parcels that wait for the next job, and whether each is to have tiers.
    pub deals: Vec<(Deal, bool)>,
    /// What the job that is out may hold of others' parcels.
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
            deals: Vec::new(),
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
    /// The batch was missed, and parcels may wait for its holds.
    pub fn note_fetched(&mut self, batch: &Batch) {
        if self.affords_news(batch) {
            self.coding.news.fetched.push(batch.clone());
            self.make_room();
        }
    }

    /// Their holds may now be cited. So they are kept however they came, or a liar could deal them to one author alone.
    pub fn note_committed(&mut self, batches: &[Batch]) {
        for batch in batches {
            if self.affords_news(batch) {
                self.coding.news.committed.push(batch.clone());
            }
        }
        self.make_room();
    }

    /// The first parcels that a laggard gets cite what it has fetched just before.
    fn needs_holds(&self) -> bool {
        self.company.is_rejoining || self.hands.values().any(|hand| hand.has_parcels())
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
        let has_work = !self.coding.deals.is_empty()
            || !self.coding.news.fetched.is_empty()
            || self.hands.values().any(|hand| hand.has_whole());
        let (abridger, holds) = self.coding.tables.take_if(|_| has_work)?;
        let mut tables = Tables { abridger, holds, told: Default::default() };
        tables.abridger.joined = self.coding.joined;
        let news = News {
            is_author: self.hands.get(&self.me).is_some_and(|hand| hand.has_parcels()),
            streams: self.busy.iter().chain(self.leader).collect(),
            ..std::mem::take(&mut self.coding.news)
        };
        let mut parcels = Vec::new();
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
            parcels.push((label, frames));
        }
        self.coding.bytes += news.bytes;
        self.make_room();
        Some(CodeJob {
            now,
            signer: signer(),
            tables,
            news,
            deals: std::mem::take(&mut self.coding.deals),
            parcels,
        })
    }

    /// Sends the pieces that have been cut, and returns the parcels that have been rebuilt. A proposal's batches are left out,
    /// and wait for [`Self::take_batches`].
    pub fn take_coded(
        &mut self,
        now: Time,
        coded: Coded,
        outbox: &mut Outbox,
    ) -> Vec<Result<(Label, Parcel), Offence>> {
        let Coded { tables, deals, parcels } = coded;
        (self.coding.holds_bytes, self.coding.bytes) = (tables.holds.bytes(), 0);
        for ((author, start), keys) in tables.told {
            if let Some(hand) = self.hands.get_mut(&author).filter(|hand| hand.is_of(start)) {
                hand.keys = keys;
            }
        }
        for deal in deals {
            let shape = Piece::shape_in(&deal.pieces[0]).expect("it has been cut");
            let hand = self.hands.get_mut(&self.me).expect("preparing made a plan");
            hand.keep_own(now, deal.label, (shape, !matches!(deal.route, Route::Circles(_))), &deal.pieces);
            self.coding.sent = deal.label.serial;
            outbox.push(Output::Deal(deal.into()));
        }
        let mut taken = Vec::new();
        for (label, parcel) in parcels {
            match (parcel, self.hands.get_mut(&label.author)) {
                (Err(_), _) => {
                    taken.push(Err(Offence { by: label.author, what: "its pieces make no parcel" }))
                }
                (Ok(Ok(mut parcel)), Some(hand)) => {
                    hand.keep_batches(&label, &mut parcel);
                    taken.push(Ok((label, parcel)));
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
