//! The heavy work on payloads: abridging, packing, coding and hashing, and their inverses.
//!
//! A [`CodeJob`] owns all that it needs, so any thread can run it. The router has one out at a time, since the tables of payers'
//! keys and recent holds travel with it.

use std::collections::BTreeMap;
use std::fmt;

use switchyard_types::{Batch, NetworkId, SecretKey, Time, ValidatorId, ValidatorSet};

use crate::wire::{Abridger, Frames, Label, Payload, RecentHolds, Shape, Shard, Source, ToldKeys, Unread};
use crate::{Dispersal, Input};

/// Less work than this takes no longer than handing it to another thread.
const LIGHT_BYTES_MAX: usize = 8 << 10;

pub struct CodeJob {
    pub(crate) now: Time,
    pub(crate) signer: (NetworkId, SecretKey),
    pub(crate) tables: Tables,
    pub(crate) news: News,
    /// This validator's payloads, as yet with no shards, and whether each is to have tiers.
    pub(crate) dispersals: Vec<(Dispersal, bool)>,
    /// Others' payloads of which enough shards have come.
    pub(crate) payloads: Vec<(Label, Frames)>,
}

pub struct Coded {
    pub(crate) tables: Tables,
    pub(crate) dispersals: Vec<Dispersal>,
    /// An error is the author's fault.
    pub(crate) payloads: Vec<(Label, std::io::Result<Result<Payload, Unread>>)>,
}

/// What the table of holds has yet to learn.
#[derive(Default)]
pub(crate) struct News {
    /// The leader and the busy origins.
    pub streams: ValidatorSet,
    pub fetched: Vec<Batch>,
    pub committed: Vec<Batch>,
    pub bytes: usize,
    /// This validator disperses, and so needs to know which holds it may cite.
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
        let own = self.dispersals.iter().map(|(dispersal, _)| dispersal.payload.bytes());
        own.chain(self.payloads.iter().map(|(_, frames)| frames.shape.payload_bytes)).sum::<usize>()
            + self.news.fetched.iter().map(|batch| batch.bytes().len()).sum::<usize>()
            <= LIGHT_BYTES_MAX
    }

    pub(crate) fn finish(self) -> Coded {
        let Self { now, signer: (network, key), mut tables, news, dispersals, payloads } = self;
        news.fetched
            .iter()
            .chain(&news.committed)
            .for_each(|batch| tables.holds.add(now, batch, Source::Other));
        news.committed
            .iter()
            .filter(|_| news.is_author)
            .for_each(|batch| tables.holds.note_commit(batch.id()));
        let keep_holds = |holds: &mut RecentHolds, author, payload: &Payload| {
            let source = if news.streams.contains(author) { Source::Stream } else { Source::Stray };
            payload.batches().iter().for_each(|batch| holds.add(now, batch, source));
        };
        let cut = |(dispersal, is_tiered): (Dispersal, bool)| {
            let holds = if is_tiered { &tables.holds } else { &RecentHolds::default() };
            let contents = dispersal.payload.contents_citing(now, &mut tables.abridger, holds);
            keep_holds(&mut tables.holds, dispersal.label.author, &dispersal.payload);
            let shape =
                Shape::new(contents.len(), is_tiered).expect("a proposal and its batches fit a payload");
            Dispersal { shards: Shard::cut_to(&network, &key, dispersal.label, shape, contents), ..dispersal }
        };
        let dispersals = dispersals.into_iter().map(cut).collect();
        let rebuild = |(label, frames): (Label, Frames)| {
            let keys = tables.told.entry((label.author, label.start)).or_default();
            let payload = Payload::rebuild(frames.shape, |index| frames.get(index), (keys, &tables.holds));
            if let Ok(Ok(payload)) = &payload {
                keep_holds(&mut tables.holds, label.author, payload);
            }
            (label, payload)
        };
        let payloads = payloads.into_iter().map(rebuild).collect();
        Coded { tables, dispersals, payloads }
    }
}

impl fmt::Debug for CodeJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a job to cut {} payloads and rebuild {}", self.dispersals.len(), self.payloads.len())
    }
}

impl fmt::Debug for Coded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} payloads that are cut and {} that are rebuilt",
            self.dispersals.len(),
            self.payloads.len()
        )
    }
}
