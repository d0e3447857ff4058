//! The list of liars.

use crate::lies::*;
use crate::sockets::{Deaf, Hoard, Misuse};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Shows half the validators rival proposals and votes
    Equivocate,
    /// Keeps its links up and says nothing
    Silent,
    /// Sends heartbeats, but never proposes or votes
    Mute,
    /// Does everything but propose
    Shy,
    /// Leaves one honest member's batches out of its proposals
    Censor,
    /// Sends each proposal just before it would be given up on
    Slow,
    /// Asks to replace every honest leader
    Usurp,
    /// Sends its batches to the leader only
    WithholdFromFollowers,
    /// Sends its batches to all but the leader
    WithholdFromLeader,
    /// Forges and replays votes and certificates
    Forge,
    /// Floods future heights, rounds and epochs
    FloodFuture,
    /// Floods one round with votes for many hashes
    FloodHashes,
    /// Floods with frames of the largest size
    FloodBytes,
    /// Leaves frames unfinished and connections idle
    Hoard,
    /// Asks for history and never reads its sockets
    Deaf,
    /// Lies about its height, its distance, its clock and its peers
    Boast,
    /// Alters and trickles the history and snapshots that it serves
    Mislead,
    /// Gives clients false refusals, false receipts and stale reads
    CheatClients,
}

pub(crate) enum Conduct {
    Frames(Box<dyn Lie>),
    Sockets(Box<dyn Misuse>),
    Front,
}

impl Kind {
    pub(crate) fn conduct(self) -> Conduct {
        Conduct::Frames(match self {
            Self::Equivocate => Box::<Equivocate>::default(),
            Self::Silent => Box::new(Silent),
            Self::Mute => Box::new(Mute),
            Self::Shy => Box::new(Shy),
            Self::Censor => Box::new(Censor),
            Self::Slow => Box::new(Slow),
            Self::Usurp => Box::new(Usurp),
            Self::WithholdFromFollowers => Box::new(Withhold::FromFollowers),
            Self::WithholdFromLeader => Box::new(Withhold::FromLeader),
            Self::Forge => Box::<Forge>::default(),
            Self::FloodFuture => Box::new(FloodFuture),
            Self::FloodHashes => Box::new(FloodHashes),
            Self::FloodBytes => Box::<FloodBytes>::default(),
            Self::Boast => Box::new(Boast),
            Self::Mislead => Box::new(Mislead),
            Self::Hoard => return Conduct::Sockets(Box::<Hoard>::default()),
            Self::Deaf => return Conduct::Sockets(Box::new(Deaf)),
            Self::CheatClients => return Conduct::Front,
        })
    }
}
