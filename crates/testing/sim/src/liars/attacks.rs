//! Lies that aim at the waits rather than at agreement. The drill's liars tell the same on real processes.

use switchyard_engine::wire::Message;
use switchyard_types::{Digest, ValidatorSet};

use super::Liar;

/// Looks healthy, and never proposes, votes or answers a request.
pub fn mute() -> Liar {
    Box::new(|_, _, mut message| {
        match &mut message {
            Message::Heartbeat(heartbeat) => (heartbeat.overdue, heartbeat.holdings) = Default::default(),
            Message::Batch(..) | Message::Request(_) => {}
            _ => return Vec::new(),
        }
        vec![message]
    })
}

/// Spoils the signature of every vote.
pub fn forger() -> Liar {
    Box::new(|_, _, mut message| {
        if let Message::Vote { signature, mark, .. } = &mut message {
            *signature = mark.signature;
        }
        vec![message]
    })
}

/// Follows every vote with another for the same slot.
pub fn double_voter() -> Liar {
    Box::new(|pen, _, truth| {
        let mut rival = truth.clone();
        if matches!(truth, Message::Vote { .. }) {
            pen.restate(&mut rival, |_, statement| statement.subject = Digest::ZERO);
        }
        vec![truth, rival]
    })
}

/// Whom a withholder keeps its batches from.
#[derive(Clone, Copy, PartialEq)]
pub enum Starved {
    Followers,
    Leader,
}

/// Gives its batches to its `accomplices` and to those who are not `starved`, and serves none.
pub fn withholder(starved: Starved, accomplices: ValidatorSet) -> Liar {
    Box::new(move |pen, to, message| {
        let is_starved = (pen.leader == Some(to)) == (starved == Starved::Leader);
        match message {
            Message::Batch(..) if is_starved && !accomplices.contains(to) => Vec::new(),
            Message::Fetched(..) | Message::Bundle(_) => Vec::new(),
            _ => vec![message],
        }
    })
}

/// Tells the truth, for a machine whose fault lies in the network's rules or in its ambition.
pub fn truthful() -> Liar {
    Box::new(|_, _, message| vec![message])
}
