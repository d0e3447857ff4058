//! The list of liars.

use crate::lies::*;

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
    /// Sends each proposal just before the protocol would time out
    Slow,
    /// Sends each proposal 110 ms late
    Tardy,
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
    /// Leaves every honest member's batches out of its proposals
    CensorAll,
    /// Leads with full proposals that name one batch of junk many times
    Pad,
    /// Ends one epoch after another by rejoining
    Rejoin,
    /// Ends epochs by changing its key and changing it back
    Rekey,
    /// Keeps well-signed transfers coming that move nothing
    Junk,
    /// Sends its heartbeats late, so that it seems far away
    Late,
    /// Claims to be next to everybody, as every other kind does too
    Nearby,
    /// Tells each peer something else about itself and its batches
    TwoFaced,
    /// Builds true quorums from all that it overhears, and sends them by every route
    Parrot,
    /// Passes on no shard and no quorum
    DeadRelay,
    /// Passes them on late or not at all, but never so often that it is dropped
    FickleRelay,
    /// Alters or replays the shards and quorums that it passes on
    ForgingRelay,
    /// Plays old shards back to everybody
    Echo,
    /// Asks everybody for every shard, and blames the honest relays
    Beg,
    /// Disperses no shards to its honest neighbours, so that they are blamed
    ShortDeal,
    /// Disperses shards that rebuild differently for each validator
    Misdeal,
    /// Gives each validator another plan of who relays what
    FalsePlan,
    /// Seals promptly, but never prepares as a member of a panel
    WithholdPrepares,
    /// Seats panels that hold all the liars, and shows rival chains with false panels
    Gerrymander,
    /// Behaves in a crash epoch, and then shows a rival end of it to those who missed the switch
    Turncoat,
    /// Combines a few lawful moves, and picks others every few seconds
    Scheme,
    /// Gives clients false refusals, false receipts and stale reads
    CheatClients,
    /// Names a validator that does not exist in its panels, or as the source of a batch
    Strangers,
    /// Fills its payloads with batches of one byte
    Crumbs,
    /// Offers snapshots whose handoff has no seals
    Unseal,
    /// Keeps the only certificate of a block, and says that it has pruned the block
    FeignPruning,
    /// Names rival transferees, or a transferee to only some, and goes on proposing
    Bequeath,
    /// Passes nothing on to a third of the validators, and blames the honest relays
    SelectiveRelay,
    /// Passes everything on as late as it can without being blamed
    LateRelay,
    /// Passes on one shard every few milliseconds, so that more always seem to be coming
    TricklingRelay,
    /// Works out the flat shards of others' payloads, and disperses them as if their authors had
    Flatten,
}

impl Kind {
    /// The moves for which no rule convicts a validator, and which cost the liar little.
    pub const LAWFUL: &[Self] = &[
        Self::Censor,
        Self::CensorAll,
        Self::Slow,
        Self::Tardy,
        Self::Shy,
        Self::Usurp,
        Self::WithholdFromFollowers,
        Self::WithholdFromLeader,
        Self::Rejoin,
        Self::Rekey,
        Self::Junk,
        Self::Late,
        Self::TwoFaced,
        Self::Parrot,
        Self::WithholdPrepares,
        Self::DeadRelay,
        Self::FickleRelay,
        Self::Echo,
        Self::Beg,
        Self::ShortDeal,
        Self::FalsePlan,
    ];

    /// None for the kinds that misuse sockets or clients, and tell no lie in frames.
    pub(crate) fn lie(self) -> Option<Box<dyn Lie>> {
        Some(match self {
            Self::Equivocate => Box::<Equivocate>::default(),
            Self::Silent => Box::new(Silent),
            Self::Mute => Box::new(Mute),
            Self::Shy => Box::new(Shy),
            Self::Censor => Box::new(Censor::FirstMember),
            Self::Slow => Box::new(Slow::BeforeTimeout),
            Self::Tardy => Box::new(Slow::Tardy),
            Self::Usurp => Box::new(Usurp),
            Self::WithholdFromFollowers => Box::new(Withhold::FromFollowers),
            Self::WithholdFromLeader => Box::new(Withhold::FromLeader),
            Self::Forge => Box::<Forge>::default(),
            Self::FloodFuture => Box::new(FloodFuture),
            Self::FloodHashes => Box::new(FloodHashes),
            Self::FloodBytes => Box::<FloodBytes>::default(),
            Self::Boast => Box::new(Boast),
            Self::Mislead => Box::new(Mislead),
            Self::CensorAll => Box::new(Censor::Everybody),
            Self::Pad => Box::<Pad>::default(),
            Self::Rejoin => Box::<Rejoining>::default(),
            Self::Rekey => Box::<Rekeying>::default(),
            Self::Junk => Box::<Junk>::default(),
            Self::Late => Box::new(Late),
            Self::Nearby => Box::new(Nearby),
            Self::TwoFaced => Box::<TwoFaced>::default(),
            Self::Parrot => Box::<Parrot>::default(),
            Self::DeadRelay => Box::new(DeadRelay),
            Self::FickleRelay => Box::new(FickleRelay),
            Self::ForgingRelay => Box::<ForgingRelay>::default(),
            Self::Echo => Box::<Echo>::default(),
            Self::Beg => Box::<Beg>::default(),
            Self::ShortDeal => Box::new(ShortDeal),
            Self::Misdeal => Box::new(Misdeal),
            Self::FalsePlan => Box::<FalsePlan>::default(),
            Self::WithholdPrepares => Box::new(WithholdPrepares),
            Self::Gerrymander => Box::<Gerrymander>::default(),
            Self::Turncoat => Box::<Turncoat>::default(),
            Self::Scheme => Box::<Scheme>::default(),
            Self::Strangers => Box::new(Strangers),
            Self::Crumbs => Box::new(Crumbs),
            Self::Unseal => Box::new(Unseal),
            Self::FeignPruning => Box::new(FeignPruning),
            Self::Bequeath => Box::<Bequeath>::default(),
            Self::SelectiveRelay => Box::new(SelectiveRelay),
            Self::LateRelay => Box::new(LateRelay),
            Self::TricklingRelay => Box::new(TricklingRelay),
            Self::Flatten => Box::<Flatten>::default(),
            Self::Hoard | Self::Deaf | Self::CheatClients => return None,
        })
    }
}
