//! Lets a lie that knows nothing of shards see what is in payloads, and change what is in the liar's own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::Dispersal;
use switchyard_engine::wire::{
    Abridger, Label, LadenNote, Message, Payload, RecentHolds, Shape, Shard, ShardFrame, Source, ToldKeys,
};
use switchyard_types::{BatchRef, NetworkId, SecretKey, Time, ValidatorId};

const PAYLOADS_WATCHED: usize = 32;

/// Messages for one peer, and how late they leave.
pub type Version = (ValidatorId, Duration, Vec<Message>);

/// What the liar sends in place of its `dispersal`, once a lie has made a version of the payload's messages for each peer.
/// Relays can only bring everybody the same, so versions that differ go directly.
pub fn redisperse(
    dispersal: &Dispersal,
    network: &NetworkId,
    key: &SecretKey,
    versions: Vec<Version>,
) -> Vec<Version> {
    let Some((_, delay, messages)) = versions.first() else { return versions };
    let is_shared = versions.iter().all(|(_, its_delay, its)| (its_delay, its) == (delay, messages));
    let contents = payload_like(&dispersal.payload, messages)
        .filter(|_| is_shared)
        .map(|payload| payload.contents(Time(0), &mut Abridger::default()));
    let Some(contents) = contents.filter(|contents| Shape::of(contents.len()).is_some()) else {
        return versions;
    };
    let dispersal =
        Dispersal { shards: Shard::cut(network, key, dispersal.label, contents), ..dispersal.clone() };
    let decode = |frame: &Bytes| Message::decode(frame).expect("it has just been encoded");
    dispersal.sends().map(|(disperser, frame)| (disperser, *delay, vec![decode(frame)])).collect()
}

/// The payload that holds `messages`, if they make one of the same kind as `truth`.
fn payload_like(truth: &Payload, messages: &[Message]) -> Option<Payload> {
    let (note, mark, rest) = match (truth, messages) {
        (Payload::Batch(..), [Message::Batch(batch, number)]) => {
            return Some(Payload::Batch(batch.clone(), *number));
        }
        (Payload::Note(_), [rest @ .., Message::Note { note, mark, .. }]) => (note.clone(), *mark, rest),
        _ => return None,
    };
    let batch =
        |message: &Message| if let Message::Batch(batch, _) = message { Some(batch.clone()) } else { None };
    let mut batches: Vec<_> = rest.iter().map(batch).collect::<Option<_>>()?;
    let take = |named: &BatchRef| Some(batches.remove(batches.iter().position(|its| its.id() == named.id)?));
    let batches = note.proposals.first()?.batches.iter().filter_map(take).collect();
    Some(Payload::Note(LadenNote { note, mark, batches }))
}

pub struct Watched {
    label: Label,
    shape: Shape,
    frames: Vec<Option<Bytes>>,
    /// The liar has seen the payload, and keeps it from its engine.
    pub is_unwanted: bool,
}

/// Rebuilds the payloads of others, and checks no signature.
#[derive(Default)]
pub struct Opener {
    watched: VecDeque<Watched>,
    keys: BTreeMap<ValidatorId, ToldKeys>,
    holds: RecentHolds,
}

impl Opener {
    /// The shard's payload, and its messages if the shard completes it.
    pub fn take(&mut self, shard: &Shard, frame: &[u8]) -> Option<(&mut Watched, Vec<Message>)> {
        let (label, shape) = (shard.label, ShardFrame::read(frame)?.shape()?);
        let is_its = |watched: &Watched| (watched.label, watched.shape) == (label, shape);
        if !self.watched.iter().any(is_its) {
            self.watched.truncate(PAYLOADS_WATCHED);
            self.watched.push_front(Watched {
                label,
                shape,
                frames: vec![None; shape.covers()[1].end],
                is_unwanted: false,
            });
        }
        let watched = self.watched.iter_mut().find(|watched| is_its(watched))?;
        let has_enough = |frames: &[Option<Bytes>]| {
            let (shards, covers) = frames.split_at(shape.shards);
            shards.iter().flatten().count() >= shape.needed
                && (covers.is_empty() || covers.iter().any(Option::is_some))
        };
        let had_enough = has_enough(&watched.frames);
        watched.frames[usize::from(shard.index)] = Some(Bytes::copy_from_slice(frame));
        let is_whole = !had_enough && has_enough(&watched.frames);
        let payload = is_whole
            .then(|| {
                Payload::rebuild(
                    shape,
                    |index| watched.frames[index].as_deref(),
                    (self.keys.entry(label.author).or_default(), &self.holds),
                )
                .ok()?
                .ok()
            })
            .flatten();
        payload
            .iter()
            .flat_map(Payload::batches)
            .for_each(|batch| self.holds.add(Time(0), batch, Source::Other));
        Some((watched, payload.iter().flat_map(|payload| payload.messages(label.epoch)).collect()))
    }
}
