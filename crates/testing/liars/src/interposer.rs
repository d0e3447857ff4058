//! Connects a [`Liar`] to a running validator.

use std::borrow::Cow;

use bytes::Bytes;
use switchyard_engine::wire::Lane;
use switchyard_engine::{Dispersal, Engine, Recipient};
use switchyard_lies::{Envelope, Liar};
use switchyard_node::{Direct, Interposer};
use switchyard_transport::Transport;
use switchyard_types::{FaultModel, Height, Time, ValidatorId};

pub struct Lying {
    pub liar: Liar,
    pub from_height: Height,
}

impl Interposer for Lying {
    fn receive<'a>(&mut self, from: ValidatorId, frame: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        self.liar.receive(from, frame).map(|heeded| Vec::from(heeded).into())
    }

    fn send(&mut self, transport: &mut Transport, to: Recipient, lane: Lane, frame: &Bytes) {
        if self.liar.is_lying { self.liar.send(to, frame) } else { transport.send(to, lane, frame) }
    }

    fn disperse(&mut self, transport: &mut Transport, dispersal: &Dispersal) {
        if self.liar.is_lying { self.liar.disperse(dispersal) } else { Direct.disperse(transport, dispersal) }
    }

    /// Nobody lies in a crash epoch, which promises nothing against it.
    fn turn(&mut self, now: Time, engine: &Engine, transport: &mut Transport) {
        self.liar.is_lying = engine.epochs().current().config.model == FaultModel::Byzantine
            && (self.liar.is_lying || engine.status(now).height >= self.from_height);
        self.liar.turn(now, engine);
        while let Some(Envelope { to, lane, frame }) = self.liar.take_due() {
            // A forgery may have outgrown its lane.
            let lane = if frame.len() <= lane.frame_bytes_max() { lane } else { Lane::Bulk };
            to.into_iter().for_each(|peer| transport.send(Recipient::One(peer), lane, &frame));
        }
    }

    fn deadline(&self) -> Time {
        self.liar.deadline()
    }
}
