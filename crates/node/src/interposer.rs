//! Where a program that embeds a validator can see its frames, or stand between it and its peers.

use std::borrow::Cow;

use bytes::Bytes;
use switchyard_engine::wire::Lane;
use switchyard_engine::{Dispersal, Engine, Recipient};
use switchyard_transport::Transport;
use switchyard_types::{Time, ValidatorId};

/// Runs on the consensus thread. By default it passes every frame on unchanged.
pub trait Interposer: Send {
    /// What the engine gets of a peer's frame.
    fn receive<'a>(&mut self, _from: ValidatorId, frame: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        Some(frame.into())
    }

    fn send(&mut self, transport: &mut Transport, to: Recipient, lane: Lane, frame: &Bytes) {
        transport.send(to, lane, frame);
    }

    fn disperse(&mut self, transport: &mut Transport, dispersal: &Dispersal) {
        dispersal
            .sends()
            .for_each(|(to, frame)| self.send(transport, Recipient::One(to), Lane::Shards, frame));
    }

    /// Follows each flush of the engine, and precedes the transport's.
    fn turn(&mut self, _now: Time, _engine: &Engine, _transport: &mut Transport) {}

    /// When it next wants a turn.
    fn deadline(&self) -> Time {
        Time(u64::MAX)
    }
}

/// Stands in no frame's way.
pub struct Direct;

impl Interposer for Direct {}
