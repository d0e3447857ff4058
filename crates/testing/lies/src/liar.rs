//! Puts lies between a true engine and its links.

use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::wire::Message;
use switchyard_engine::{Dispersal, Engine, Recipient};
use switchyard_types::{EpochChain, Time, ValidatorId};

use crate::lies::{Deed, Habit, Improviser, Lie, Medley, TICK};
use crate::pen::{Ballot, Cast, Envelope, Pen};
use crate::repack::Opener;
use crate::{Dice, Kind, redisperse};

pub struct Liar {
    lie: Medley,
    pen: Pen,
    opener: Opener,
    /// While this is false, the liar only listens and remembers.
    pub is_lying: bool,
    next_tick: Time,
}

impl Liar {
    /// It tells all these kinds of lie at once. Whatever they are, it also wants to lead.
    pub fn new(cast: Cast, kinds: &[Kind], epochs: &EpochChain, dice: Dice) -> Self {
        Self {
            lie: Medley::of(&[&[Kind::Nearby], kinds].concat()),
            pen: Pen::new(cast, epochs, dice),
            opener: Opener::default(),
            is_lying: false,
            next_tick: Time(0),
        }
    }

    /// It has these habits, and tells no other lie.
    pub fn improvising(cast: Cast, habits: &[Habit], epochs: &EpochChain, dice: Dice) -> Self {
        let told = |habit: &Habit| if let Deed::Tell(kind) = habit.deed { Some(kind) } else { None };
        let kinds: Vec<_> = habits.iter().filter_map(told).collect();
        Self { lie: Medley::of(&kinds).and(Improviser::new(habits)), ..Self::new(cast, &[], epochs, dice) }
    }

    /// What the engine gets of a peer's frame.
    pub fn receive(&mut self, from: ValidatorId, frame: &[u8]) -> Option<Bytes> {
        let message = Message::decode(frame).ok()?;
        self.lie.watch(&self.pen, from, &message);
        if let Message::Shard(shard) = &message
            && let Some((watched, mut contents)) = self.opener.take(shard, frame)
        {
            let author = shard.label.author;
            contents.iter().for_each(|inner| self.lie.watch(&self.pen, author, inner));
            // Another's payload cannot be changed, so it is taken or left as its note would be.
            if let Some(note) = contents.pop().filter(|_| self.is_lying) {
                watched.is_unwanted = self.lie.hear(&mut self.pen, author, note).is_none();
            }
            if watched.is_unwanted {
                return None;
            }
        }
        if !self.is_lying {
            return Some(Bytes::copy_from_slice(frame));
        }
        self.lie.hear(&mut self.pen, from, message).map(|message| message.encode())
    }

    /// Takes a frame of the engine's. What is sent in its place comes from [`Self::take_due`].
    pub fn send(&mut self, to: Recipient, frame: &[u8]) {
        let pen = &mut self.pen;
        let message = Message::decode(frame).expect("the engine encoded it");
        if let Message::Vote { statement, mark, .. } = message {
            pen.ballot = Some(Ballot { statement, mark });
        }
        let to = match to {
            Recipient::One(peer) => vec![peer],
            Recipient::Others => pen.others(),
        };
        match message {
            // Those who ask for its shards would get the truth.
            Message::Shard(shard) if shard.label.author == pen.cast.me => {}
            _ => self.lie.say(pen, &to, message),
        }
    }

    /// As [`Self::send`], for a payload. Each peer's version leaves as late as the latest of its messages would.
    pub fn disperse(&mut self, dispersal: &Dispersal) {
        if self.lie.disperse(&mut self.pen, dispersal) {
            return;
        }
        let (first_new, pen) = (self.pen.drafts.len(), &mut self.pen);
        let mut versions = Vec::new();
        for peer in pen.others() {
            dispersal
                .payload
                .messages(dispersal.label.epoch)
                .for_each(|inner| self.lie.say(pen, &[peer], inner));
            let drafts: Vec<_> = pen.drafts.extract_if(first_new.., |draft| draft.to == [peer]).collect();
            let delay = drafts.iter().map(|draft| draft.delay).max().unwrap_or_default();
            versions.push((peer, delay, drafts.into_iter().map(|draft| draft.message).collect()));
        }
        for (peer, delay, messages) in redisperse(dispersal, &pen.network, &pen.key, versions) {
            messages.iter().for_each(|message| pen.send_after(delay, &[peer], message));
        }
    }

    /// Call it after each flush of the engine, with the engine's clock, and by [`Self::deadline`].
    pub fn turn(&mut self, now: Time, engine: &Engine) {
        self.pen.now = now;
        if self.pen.epoch.id != engine.epochs().current().id {
            self.pen.epoch = engine.epochs().current().clone();
        }
        self.pen.cast.committee = self.pen.epoch.committee();
        // A new engine, as after a snapshot, starts a new clock.
        if self.is_lying && (now >= self.next_tick || now + TICK < self.next_tick) {
            self.next_tick = now + TICK;
            self.tick(now, engine);
        }
    }

    pub fn take_due(&mut self) -> Option<Envelope> {
        self.pen.take_due()
    }

    pub fn deadline(&self) -> Time {
        let tick = if self.is_lying { self.next_tick } else { Time(u64::MAX) };
        self.pen.next_due().map_or(tick, |due| due.min(tick))
    }

    fn tick(&mut self, now: Time, engine: &Engine) {
        let (pen, status) = (&mut self.pen, engine.status(now));
        let mut round_trips: Vec<_> = status.peers.iter().map(|peer| peer.round_trip_us).collect();
        round_trips.sort_by_key(|round_trip| round_trip.unwrap_or(u64::MAX));
        pen.round_trip =
            Duration::from_micros(round_trips[status.quorum.min(round_trips.len()) - 1].unwrap_or_default());
        (pen.leader, pen.round, pen.network_time) = (status.leader, status.round, status.network_time);
        self.lie.tick(pen);
    }
}
