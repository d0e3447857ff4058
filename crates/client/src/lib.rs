//! The client of a Switchyard network. It trusts the genesis and no validator: an answer counts only
//! with a proof, or when more validators give it than can lie.
//!
//! | Call | What it does |
//! |---|---|
//! | `pay` | Pays up to 2,000 lines under one key, or gives one order from `Job::of`. |
//! | `pay_list` | Pays a job of any length, with any number of payers and keys. `switchyard submit` can finish a job that it has begun, and the reverse. |
//! | `begin` | Gives the steps of `pay_list` one by one, for a dry run or a progress bar. |
//! | `payment` | Finds a job's results, and sends nothing. |
//! | `retry`, `retry_list` | Try a final job's refused lines once more, and return each line's newest result. They are safe to repeat. |
//! | `Job::of_refused` | Makes the job for some refused lines that you have corrected. Pay it like any other. |
//!
//! A job's lines are `Transfer`s, or `Line`s with any operation. One key must own all the payers of a linked group. The calls
//! sign through the trait `Keys`, which `SecretKey`, `KeyRing`, `Signer` and a test network implement.
//!
//! | To | Call |
//! |---|---|
//! | Reserve money, and see what became of it | `place_hold`, `hold`, `hold_receipt` |
//! | Accept or reject, as the payee | `answer_hold` |
//! | Settle among several parties | `make_deal`, `join_deal`, `cancel_deal`, `deal`, `deal_receipt` |
//! | Act as an issuer | `currencies`, `issue`, `redeem`, `resume_currency` |
//! | Open many accounts | `open_accounts` |
//!
//! For a hold that has a fence, or is linked to a fee, put a `Line` with `Operation::Hold` into a `Job`, and get its id from
//! `hold_placed_by`.

mod absent;
mod accounts;
mod ancestry;
mod balances;
mod bookmark;
mod canonical;
mod carriers;
mod chain;
mod channel;
mod checkpoint;
mod client;
mod clocks;
mod confirmation;
mod connection;
mod currencies;
mod deals;
mod device;
mod directory;
mod distances;
mod error;
mod feed;
mod fence;
mod file;
mod follow;
mod founding;
mod genesis_file;
mod grouping;
mod health;
mod history;
mod holder;
mod holds;
mod institution;
mod job;
pub mod key_file;
mod keys;
mod latest;
mod link;
mod links;
mod look;
mod members;
mod movements;
mod name_proof;
mod names;
mod network;
mod observers;
mod overtime;
mod parting;
mod payment_status;
mod race;
mod records;
mod registry;
mod rivals;
mod row;
mod setback;
mod sharing;
mod signer;
mod signing;
mod statement;
mod status;
mod stopwatch;
mod streams;
mod submit;
mod suspension;
mod switch;
mod tls;
mod trail;
mod turn;
mod vouching;
mod witness;
mod word;

pub use accounts::{Accounts, Proofs};
pub use bookmark::Bookmark;
pub use chain::decision_in;
pub use channel::{Api, check_address};
pub use checkpoint::{checkpoint_text, read_checkpoint};
pub use client::{Client, Options, now};
pub use clocks::{ClockObstacle, Clocks};
pub use confirmation::Confirmation;
pub use deals::DealStatus;
pub use device::{DeviceUri, is_pin_file};
pub use error::Error;
pub use feed::{Feed, FeedBlock};
pub use fence::Fence;
pub use file::{Draft, FileError, Placement, create_folder, write_file};
pub use follow::Follower;
pub use genesis_file::{parse_genesis, read_genesis, write_genesis};
pub use history::FinalBlock;
pub use holder::Holder;
pub use holds::{Hold, HoldAnswer, Placed};
pub use institution::LineProof;
pub use job::{
    Job, LineResult, NameFamily, NamePart, Payment, RefusedLine, Results, Run, Verdict, claim_label,
    is_claim, refused_label,
};
pub use keys::{KeyRing, Keys, Signing};
pub use look::RECOVERY_NOTICE;
pub use names::FirstUses;
pub use network::{Addresses, Credentials, Network};
pub use payment_status::PaymentStatus;
pub use records::{Answered, ProvedLine};
pub use row::{Movement, Row};
pub use signer::Signer;
pub use statement::{Balance, HolderStatement, Holdings, Period, Position, StatementRow, Turnover};
pub use status::{Overview, PeerOverview};
pub use stopwatch::Stopwatch;
pub use submit::{Finished, Pipeline};
pub use switch::Support;
pub use switchyard_api::{Cause, StatusReply};
pub use switchyard_dispatch::{IN_FLIGHT_MAX, Sent};
pub use tls::certificate_fingerprint;

/// Compiles the programs in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/start/first-payment.md")]
#[doc = include_str!("../../../docs/guides/rust-client.md")]
struct Manual;
