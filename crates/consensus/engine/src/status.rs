//! One validator's view of itself and its peers, for operators.

use serde::{Deserialize, Serialize};
use switchyard_types::{
    EpochNumber, Equivocation, FaultModel, FormatVersion, Frontier, Height, PublicKey, Round, StartId,
    Switch, Timestamp, ValidatorId, ValidatorSet,
};

use crate::ByCause;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "phase")]
pub enum Phase {
    /// Waits for its peers' reports, or for the blocks that they hold.
    Recovering {
        reports: usize,
        reports_needed: usize,
        /// Its operator's word that the disk is current would end the wait.
        may_vouch: bool,
    },
    /// May have forgotten a vote, so it only follows until a new epoch readmits it.
    Following {
        reason: String,
    },
    Voting,
}

/// What an operator is told while [`Phase::Recovering`] has `may_vouch`.
pub const VOUCH_ADVICE: &str = "If no other validator can start on its own disk, and this one's was never restored \
     or copied, its operator may start it once with --vouch";

pub const CLOCKS_ADVICE: &str = "too few validators' clocks agree on when a hold or deal ends, so payments wait: set \
                                 the wrong clocks, or start the missing validators";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub validator: ValidatorId,
    /// Connected, and heard from lately.
    pub live: bool,
    pub voting: bool,
    /// It has announced a planned stop, and has not come back yet.
    #[serde(default)]
    pub draining: bool,
    /// It is catching up, and has asked to be sent no new proposals meanwhile.
    #[serde(default)]
    pub off_stream: bool,
    /// By its own word.
    pub height: Height,
    pub round_trip_us: Option<u64>,
    /// How long its synced writes have lately taken.
    pub sync_us: u64,
    /// Its clock less the network's.
    pub clock_skew_us: i64,
    pub version: String,
    /// That of the link to it.
    pub wire_version: Option<u16>,
    pub protocols: Vec<String>,
    /// Messages of its that broke a rule.
    pub offences: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub proposals_made: u64,
    pub leader_changes: u64,
    /// Views, terms or rounds that were entered because an earlier one was given up.
    pub view_changes: u64,
    /// The same by this validator's reason.
    #[serde(default)]
    pub view_change_reasons: ByCause,
    /// Those of them that the backstop brought about.
    pub backstop_turns: u64,
    /// For how long each limit on payments under way has been reached.
    #[serde(default)]
    pub limited_ms: ByCause,
    pub batches_fetched: u64,
    /// Quorums that a relay brought before the votes did.
    pub quorums_relayed: u64,
    /// Proposals for which too few shards came, so that more had to be asked for.
    pub parcels_missed: u64,
    /// Quorums of a panel, rather than of all validators.
    pub narrow_quorums: u64,
    /// Frames dropped for want of room in their sender's share, or for being too far ahead.
    pub frames_dropped: u64,
    /// Bytes from peers that committed nothing.
    #[serde(default)]
    pub wasted_bytes: ByCause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EngineStatus {
    pub phase: Phase,
    pub height: Height,
    pub epoch: EpochNumber,
    pub protocol: String,
    pub model: FaultModel,
    pub leader: Option<ValidatorId>,
    pub round: Round,
    /// Who prepares the next proposal, unless everyone does.
    pub panel: Option<Vec<ValidatorId>>,
    pub pending_switch: Option<Switch>,
    /// The number that the next motion must carry.
    pub motions: u64,
    pub quorum: usize,
    /// Live voting validators, this one included.
    pub voters: usize,
    /// The height that enough peers claim for one of them to be honest.
    pub network_height: Height,
    /// How long work has waited with nothing certified; zero when idle.
    pub waiting_us: u64,
    /// The time that a block would have now.
    pub network_time: Timestamp,
    /// The median of the validators' clocks, which is the same unless they have been wrong.
    pub wall_time: Timestamp,
    /// A payer whose clock shows `wall_time` waits, since too few members' clocks agree on whether a deadline has passed.
    pub awaits_clocks: bool,
    /// Too few clocks bear out `network_time`, so only a payer whose clock shows `wall_time` can get a block.
    pub doubts_time: bool,
    /// New holds, accepts or joins wait, since too few members' clocks agree.
    #[serde(default)]
    pub holds_await_clocks: bool,
    /// The engine's terms of the buffer cap, by owner.
    pub buffered_bytes: Vec<(String, usize)>,
    /// Every validator, this one included.
    pub peers: Vec<PeerStatus>,
    pub evidence: Vec<Equivocation>,
    /// These are what a decision to recover is drafted from.
    pub frontier: Frontier,
    /// Its newest certified proposal. A validator that does not say runs release 0.9.0, and lets no rollback give its seal up.
    #[serde(default)]
    pub certified: Option<Frontier>,
    /// The encoded headers that only its seal covers, newest first and in hexadecimal. They prove which of the other
    /// validators' seals lie under its own.
    pub sealed_headers: Vec<String>,
    /// It follows only because it has sealed a decision without a rollback, and so still has its own disk.
    pub follows_intact: bool,
    /// The next members, if it has sealed a block that changes them and has seen no certificate for that.
    pub sealed_members: Option<ValidatorSet>,
    pub turn: Option<Turn>,
    pub start: StartId,
    /// How long ago that start was.
    pub uptime_us: u64,
    /// How long before it was sent this status was taken.
    pub age_us: u64,
    pub key: Option<PublicKey>,
    /// Its epoch lists another key. Its disk has all that it takes to vote once it is started with that one.
    #[serde(default)]
    pub awaits_key: bool,
    pub attests: bool,
    /// Its ledger falls short of its log, so it seals nothing, not even a decision.
    pub stands_still: bool,
    /// Its epoch is of version 1 or 2, so whatever is signed now will expire with the upgrade.
    pub is_before_upgrade: bool,
    pub versions: Versions,
    pub counters: Counters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    pub active: FormatVersion,
    /// The newest that this validator can run.
    pub runs: FormatVersion,
    /// Those that have announced on the chain that they can run the next.
    pub ready: Vec<ValidatorId>,
    /// How many of them it takes, once a motion to activate it has been carried.
    pub needed: Option<usize>,
}

impl Versions {
    /// Whether an activation is pending at which this validator would halt.
    pub fn will_halt(&self) -> bool {
        self.needed.is_some() && self.runs <= self.active
    }
}

/// A change of fault model at a validator's frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Turn {
    /// It has sealed the last block before the change, so others may have gone on under the new model.
    Sealed,
    /// The block that follows its frontier is the last before the change.
    Next,
}
