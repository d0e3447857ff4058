//! Never reads, and asks each honest validator for history and its state 30 times a second.

use std::io;

use switchyard_engine::wire::{Message, Request};
use switchyard_transport::Link;
use switchyard_types::{Digest, EpochNumber, Sequence};

use super::{Misuse, keep_alive, send};

pub struct Deaf;

impl Misuse for Deaf {
    fn turn(&mut self, link: &mut Link, age: u64, _: &str) -> io::Result<()> {
        let stretch =
            Message::Request(Request::Stretch { epoch: EpochNumber(1), after: Sequence(age), gap: None });
        for request in [stretch, Message::Hello { nonce: age.into() }, Message::Probe { root: Digest::ZERO }]
        {
            send(&mut link.votes, &request)?;
        }
        keep_alive(&mut link.bulk)
    }
}
