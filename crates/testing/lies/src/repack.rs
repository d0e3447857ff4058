//! Lets a lie that knows nothing of pieces see what is in parcels, and change what is in the liar's own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::Deal;
use switchyard_engine::wire::{
    Abridger, Label, LadenNote, Message, Parcel, Piece, PieceFrame, RecentHolds, Shape, Source, ToldKeys,
};
use switchyard_types::*;

const PARCELS_WATCHED: usize = 32;

/// Messages for one peer, and how late they leave.
pub type Version = (ValidatorId, Duration, Vec<Message>);

/// What the liar sends in place of its `deal`, once a lie has made a version of the parcel's messages for each peer.
/// Relays can only bring everybody the same, so versions that differ go directly.
pub fn redeal(deal: &Deal, network: &NetworkId, key: &SecretKey, versions: Vec<Version>) -> Vec<Version> {
    let Some((_, delay, messages)) = versions.first() else { return versions };
    let is_shared = versions.iter().all(|(_, its_delay, its)| (its_delay, its) == (delay, messages));
    let contents = parcel_like(&deal.parcel, messages)
        .filter(|_| is_shared)
        .map(|parcel| parcel.contents(Time(0), &mut Abridger::default()));
    let Some(contents) = contents.filter(|contents| Shape::of(contents.len()).is_some()) else {
        return versions;
    };
    let deal = Deal { pieces: Piece::cut(network, key, deal.label, contents), ..deal.clone() };
    let decode = |frame: &Bytes| Message::decode(frame).expect("it has just been encoded");
    deal.sends().map(|(dealer, frame)| (dealer, *delay, vec![decode(frame)])).collect()
}

/// The parcel that holds `messages`, if they make one of the same kind as `truth`.
fn parcel_like(truth: &Parcel, messages: &[Message]) -> Option<Parcel> {
    let (note, mark, rest) = match (truth, messages) {
        (Parcel::Batch(..), [Message::Batch(batch, number)]) => {
            return Some(Parcel::Batch(batch.clone(), *number));
        }
        (Parcel::Note(_), [rest @ .., Message::Note { note, mark, .. }]) => (note.clone(), *mark, rest),
        _ => return None,
    };
    let batch =
        |message: &Message| if let Message::Batch(batch, _) = message { Some(batch.clone()) } else { None };
    let mut batches: Vec<_> = rest.iter().map(batch).collect::<Option<_>>()?;
    let take = |named: &BatchRef| Some(batches.remove(batches.iter().position(|its| its.id() == named.id)?));
    let batches = note.proposals.first()?.batches.iter().filter_map(take).collect();
    Some(Parcel::Note(LadenNote { note, mark, batches }))
}

pub struct Watched {
    label: Label,
    shape: Shape,
    frames: Vec<Option<Bytes>>,
    /// The liar has seen the parcel, and keeps it from its engine.
    pub is_unwanted: bool,
}

/// Rebuilds the parcels of others, and checks no signature.
#[derive(Default)]
pub struct Opener {
    watched: VecDeque<Watched>,
    keys: BTreeMap<ValidatorId, ToldKeys>,
    holds: RecentHolds,
}

impl Opener {
    /// The piece's parcel, and its messages if the piece completes it.
    pub fn take(&mut self, piece: &Piece, frame: &[u8]) -> Option<(&mut Watched, Vec<Message>)> {
        let (label, shape) = (piece.label, PieceFrame::read(frame)?.shape()?);
        let is_its = |watched: &Watched| (watched.label, watched.shape) == (label, shape);
        if !self.watched.iter().any(is_its) {
            self.watched.truncate(PARCELS_WATCHED);
            self.watched.push_front(Watched {
                label,
                shape,
                frames: vec![None; shape.covers()[1].end],
                is_unwanted: false,
            });
        }
        let watched = self.watched.iter_mut().find(|watched| is_its(watched))?;
        let has_enough = |frames: &[Option<Bytes>]| {
            let (pieces, covers) = frames.split_at(shape.pieces);
            pieces.iter().flatten().count() >= shape.needed
                && (covers.is_empty() || covers.iter().any(Option::is_some))
        };
        let had_enough = has_enough(&watched.frames);
        watched.frames[usize::from(piece.index)] = Some(Bytes::copy_from_slice(frame));
        let is_whole = !had_enough && has_enough(&watched.frames);
        let parcel = is_whole
            .then(|| {
                Parcel::rebuild(
                    shape,
                    |index| watched.frames[index].as_deref(),
                    (self.keys.entry(label.author).or_default(), &self.holds),
                )
                .ok()?
                .ok()
            })
            .flatten();
        parcel
            .iter()
            .flat_map(Parcel::batches)
            .for_each(|batch| self.holds.add(Time(0), batch, Source::Other));
        Some((watched, parcel.iter().flat_map(|parcel| parcel.messages(label.epoch)).collect()))
    }
}
