//! Puts a lie between a true engine and its links.
//!
//! Whatever its lie, a liar also wants to lead: it claims to be next to everybody, and keeps its own engine
//! from hearing that anybody else is closer.

use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::wire::{Lane, Message};
use switchyard_engine::{Engine, Recipient};
use switchyard_node::Relay;
use switchyard_transport::Transport;
use switchyard_types::*;

use crate::lies::{Lie, TICK};
use crate::pen::{Ballot, Cast, Letter, Pen};

pub struct Liar {
    lie: Box<dyn Lie>,
    from_height: Height,
    /// Until the lies begin, when it goes into the pen.
    cast: Option<Cast>,
    pen: Option<Pen>,
    next_tick: Time,
}

impl Liar {
    pub fn new(cast: Cast, lie: Box<dyn Lie>, from_height: Height) -> Self {
        Self { lie, from_height, cast: Some(cast), pen: None, next_tick: Time(0) }
    }

    fn tick(&mut self, now: Time, engine: &Engine) {
        let status = engine.status(now);
        if let Some(cast) = self.cast.take_if(|_| status.height >= self.from_height) {
            self.pen = Some(Pen::new(cast, engine.epochs()));
        }
        let Some(pen) = &mut self.pen else { return };
        let mut round_trips: Vec<_> = status.peers.iter().map(|peer| peer.round_trip_us).collect();
        round_trips.sort_by_key(|round_trip| round_trip.unwrap_or(u64::MAX));
        pen.round_trip = Duration::from_micros(round_trips[status.quorum - 1].unwrap_or_default());
        pen.leader = status.leader;
        self.lie.tick(pen);
    }
}

impl Relay for Liar {
    fn receive(&mut self, from: ValidatorId, frame: &[u8]) -> Option<Bytes> {
        let Some(pen) = &mut self.pen else { return Some(Bytes::copy_from_slice(frame)) };
        let mut message = Message::decode(frame).ok()?;
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.reach_us = u32::MAX;
        }
        self.lie.hear(pen, from, message).map(|message| message.encode())
    }

    fn send(&mut self, transport: &mut Transport, to: Recipient, lane: Lane, frame: &Bytes) {
        let Some(pen) = &mut self.pen else { return transport.send(to, lane, frame) };
        let mut message = Message::decode(frame).expect("the engine encoded it");
        match &mut message {
            Message::Heartbeat(heartbeat) => heartbeat.reach_us = 0,
            Message::Vote { statement, mark, .. } => {
                pen.ballot = Some(Ballot { statement: *statement, mark: *mark })
            }
            _ => {}
        }
        let to: Vec<_> = match to {
            Recipient::One(peer) => vec![peer],
            Recipient::Others => pen.cast.committee.validators().filter(|&v| v != pen.cast.me).collect(),
        };
        self.lie.say(pen, &to, message);
    }

    fn turn(&mut self, now: Time, engine: &Engine, transport: &mut Transport) {
        if let Some(pen) = &mut self.pen {
            pen.now = now;
            if pen.epoch.id != engine.epochs().current().id {
                pen.epoch = engine.epochs().current().clone();
            }
        }
        // A new engine, as after a snapshot, starts a new clock.
        if now >= self.next_tick || now + TICK < self.next_tick {
            self.next_tick = now + TICK;
            self.tick(now, engine);
        }
        while let Some(Letter { to, lane, frame }) = self.pen.as_mut().and_then(Pen::take_due) {
            to.into_iter().for_each(|peer| transport.send(Recipient::One(peer), lane, &frame));
        }
    }

    fn deadline(&self) -> Time {
        self.pen.as_ref().and_then(Pen::next_due).map_or(self.next_tick, |due| due.min(self.next_tick))
    }
}
