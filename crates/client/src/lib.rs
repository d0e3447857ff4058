//! The client of a Switchyard network. It trusts the genesis and no validator: an answer counts only
//! with a proof, or when more validators give it than can lie.

mod accounts;
mod backlog;
mod bookmark;
mod carriers;
mod chain;
mod channel;
mod checkpoint;
mod client;
mod confirmation;
mod currencies;
mod deals;
mod device;
mod directory;
mod distances;
mod error;
mod feed;
mod file;
mod first_look;
mod follow;
mod founding;
mod genesis_file;
mod health;
mod history;
mod holder;
mod holds;
mod job;
pub mod key_file;
mod keys;
mod latest;
mod line;
mod link;
mod links;
mod members;
mod movements;
mod name_proof;
mod names;
mod network;
mod observers;
mod offer;
mod overtime;
mod payment_status;
mod race;
mod records;
mod row;
mod setback;
mod sharing;
mod signer;
mod signing;
mod silence;
mod standing;
mod statement;
mod status;
mod stopwatch;
mod stream;
mod submit;
mod switch;
mod tls;
mod trail;
mod unsent;
mod witness;

pub use accounts::{Accounts, Proofs};
pub use bookmark::Bookmark;
pub use chain::decision_in;
pub use checkpoint::{checkpoint_text, read_checkpoint};
pub use client::{Client, Options, now};
pub use confirmation::Confirmation;
pub use deals::DealStatus;
pub use device::DeviceUri;
pub use error::Error;
pub use feed::{Feed, FeedBlock};
pub use file::{Draft, FileError, Placement, create_folder, write_file};
pub use follow::Follower;
pub use genesis_file::{parse_genesis, read_genesis, write_genesis};
pub use history::FinalBlock;
pub use holder::Holder;
pub use holds::{Hold, HoldAnswer, Placed};
pub use job::{
    Job, LineResult, Payment, RefusedLine, Results, Run, Verdict, claim_label, is_claim, refused_label,
};
pub use keys::{KeyRing, Keys, Signing};
pub use names::FirstUses;
pub use network::{Addresses, Credentials, Network};
pub use payment_status::PaymentStatus;
pub use records::{Answered, ProvedLine};
pub use row::{Movement, Row};
pub use signer::Signer;
pub use statement::{Balance, HolderStatement, Holdings, Position, StatementRow, Turnover};
pub use status::{Overview, PeerOverview};
pub use stopwatch::Stopwatch;
pub use submit::IN_FLIGHT_MAX;
pub use switch::Support;
pub use switchyard_api::{Cause, StatusReply};
pub use tls::certificate_fingerprint;

/// Compiles the programs in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/start/first-payment.md")]
#[doc = include_str!("../../../docs/guides/rust-client.md")]
struct Manual;
