//! The heavy work on parcels: abridging, packing, coding and hashing, and their inverses.
//!
//! A [`CodeJob`] owns all that it needs, so any thread can run it. The router has one out at a time, since the tables of payers'
//! keys and recent holds travel with it.

use std::collections::BTreeMap;
use std::fmt;

use switchyard_types::*;

use crate::wire::{Abridger, Frames, Label, Parcel, Piece, RecentHolds, Shape, Source, ToldKeys, Unread};
use crate::{Deal, Input};

/// Less work than this takes no longer than handing it to another thread.
const LIGHT_BYTES_MAX: usize = 8 << 10;

pub struct CodeJob {
    pub(crate) now: Time,
    pub(crate) signer: (NetworkId, SecretKey),
    pub(crate) tables: Tables,
    pub(crate) news: News,
    /// This validator's parcels, as yet with no pieces, and whether each is to have tiers.
    pub(crate) deals: Vec<(Deal, bool)>,
    /// Others' parcels of which enough pieces have come.
    pub(crate) parcels: Vec<(Label, Frames)>,
}

pub struct Coded {
    pub(crate) tables: Tables,
    pub(crate) deals: Vec<Deal>,
    /// An error is the author's fault.
    pub(crate) parcels: Vec<(Label, std::io::Result<Result<Parcel, Unread>>)>,
}

/// What the table of holds has yet to learn.
#[derive(Default)]
pub(crate) struct News {
    /// The leader and the busy origins.
    pub streams: ValidatorSet,
    pub fetched: Vec<Batch>,
    pub committed: Vec<Batch>,
    pub bytes: usize,
    /// This validator deals, and so needs to know which holds it may cite.
    pub is_author: bool,
}

pub(crate) struct Tables {
    pub abridger: Abridger,
    pub holds: RecentHolds,
    /// By author and its process.
    pub told: BTreeMap<(ValidatorId, u64), ToldKeys>,
}

impl CodeJob {
    pub fn run(self) -> Input {
        Input::Coded(self.finish().into())
    }

    pub(crate) fn is_light(&self) -> bool {
        let own = self.deals.iter().map(|(deal, _)| deal.parcel.bytes());
        own.chain(self.parcels.iter().map(|(_, frames)| frames.shape.parcel_bytes)).sum::<usize>()
            + self.news.fetched.iter().map(|batch| batch.bytes().len()).sum::<usize>()
            <= LIGHT_BYTES_MAX
    }

    pub(crate) fn finish(self) -> Coded {
        let Self { now, signer: (network, key), mut tables, news, deals, parcels } = self;
        news.fetched
            .iter()
            .chain(&news.committed)
            .for_each(|batch| tables.holds.add(now, batch, Source::Other));
        news.committed
            .iter()
            .filter(|_| news.is_author)
            .for_each(|batch| tables.holds.note_commit(batch.id()));
        let keep_holds = |holds: &mut RecentHolds, author, parcel: &Parcel| {
            let source = if news.streams.contains(author) { Source::Stream } else { Source::Stray };
            parcel.batches().iter().for_each(|batch| holds.add(now, batch, source));
        };
        let cut = |(deal, is_tiered): (Deal, bool)| {
            let holds = if is_tiered { &tables.holds } else { &RecentHolds::default() };
            let contents = deal.parcel.contents_citing(now, &mut tables.abridger, holds);
            keep_holds(&mut tables.holds, deal.label.author, &deal.parcel);
            let shape =
                Shape::new(contents.len(), is_tiered).expect("a proposal and its batches fit a parcel");
            Deal { pieces: Piece::cut_to(&network, &key, deal.label, shape, contents), ..deal }
        };
        let deals = deals.into_iter().map(cut).collect();
        let rebuild = |(label, frames): (Label, Frames)| {
            let keys = tables.told.entry((label.author, label.start)).or_default();
            let parcel = Parcel::rebuild(frames.shape, |index| frames.get(index), (keys, &tables.holds));
            if let Ok(Ok(parcel)) = &parcel {
                keep_holds(&mut tables.holds, label.author, parcel);
            }
            (label, parcel)
        };
        let parcels = parcels.into_iter().map(rebuild).collect();
        Coded { tables, deals, parcels }
    }
}

impl fmt::Debug for CodeJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a job to cut {} parcels and rebuild {}", self.deals.len(), self.parcels.len())
    }
}

impl fmt::Debug for Coded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} parcels that are cut and {} that are rebuilt", self.deals.len(), self.parcels.len())
    }
}
