//! Gives the [coder](crate::coder) the parcels that are to be cut or rebuilt, and takes them back.

use switchyard_types::*;

use super::{Offence, Router};
use crate::coder::{CodeJob, Coded, Tables};
use crate::voting::outbox::Outbox;
use crate::wire::{Abridger, Label, Parcel, Piece};
use crate::{Deal, Output, Route};

/// A job takes no further parcel to rebuild once those that it has may come to so much.
const JOB_BYTES_MAX: usize = 2 << 20;

pub struct Coding {
    /// None while a job is out.
    abridger: Option<Abridger>,
    /// This validator's parcels that wait for the next job, and whether each is to have tiers.
    pub deals: Vec<(Deal, bool)>,
    /// What the job that is out may hold of others' parcels.
    pub bytes: usize,
    /// See [`Abridger::joined`].
    pub joined: Time,
}

impl Default for Coding {
    fn default() -> Self {
        Self { abridger: Some(Abridger::default()), deals: Vec::new(), bytes: 0, joined: Time(0) }
    }
}

impl Router {
    /// All that waits, unless a job is out. Authors take turns.
    pub fn next_job(
        &mut self,
        now: Time,
        signer: impl FnOnce() -> (NetworkId, SecretKey),
    ) -> Option<CodeJob> {
        let has_work = !self.coding.deals.is_empty() || self.hands.values().any(|hand| hand.has_whole());
        let mut tables =
            Tables { abridger: self.coding.abridger.take_if(|_| has_work)?, told: Default::default() };
        tables.abridger.joined = self.coding.joined;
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
        self.make_room();
        Some(CodeJob {
            now,
            signer: signer(),
            tables,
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
        (self.coding.abridger, self.coding.bytes) = (Some(tables.abridger), 0);
        for ((author, start), keys) in tables.told {
            if let Some(hand) = self.hands.get_mut(&author).filter(|hand| hand.is_of(start)) {
                hand.keys = keys;
            }
        }
        for deal in deals {
            let shape = Piece::shape_in(&deal.pieces[0]).expect("it has been cut");
            let hand = self.hands.get_mut(&self.me).expect("preparing made a plan");
            hand.keep_own(now, deal.label, (shape, !matches!(deal.route, Route::Circles(_))), &deal.pieces);
            outbox.push(Output::Deal(deal.into()));
        }
        let mut taken = Vec::new();
        for (label, parcel) in parcels {
            match (parcel, self.hands.get_mut(&label.author)) {
                (Err(_), _) => {
                    taken.push(Err(Offence { by: label.author, what: "its pieces make no parcel" }))
                }
                (Ok(Some(mut parcel)), Some(hand)) => {
                    hand.keep_batches(&label, &mut parcel);
                    taken.push(Ok((label, parcel)));
                }
                (Ok(_), _) => {}
            }
        }
        self.make_room();
        taken
    }
}
