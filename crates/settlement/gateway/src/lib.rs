//! The gRPC server of a validator or an observer. It decides nothing: it hands checked batches to the engine, and turns
//! commits into receipts.
//!
//! | Thread | Work |
//! |---|---|
//! | `gateway` | connections, submissions and their answers; it never waits for a disk or for the ledger |
//! | `calls` | all other calls, and the questions that peers carry |
//! | `intake` | checks signatures and cuts batches |
//! | `retries`, `searches` | find first receipts on disk |
//! | `readers` | the connections that only read, and the calls of those who are beyond their ration, at a low priority |
//! | `reads` | read the history and check decisions, at a low priority |
//! | `ledger-reads` | reads the ledger |

mod access;
mod connection;
mod containment;
mod context;
mod decision;
mod dispatch;
mod events;
mod framed;
mod handle;
mod held;
mod limits;
mod meter;
mod outlet;
mod owner;
mod pass;
mod places;
mod private;
mod proxy;
mod read;
mod restricted;
mod room;
mod server;
mod service;
mod stored;
mod submit;
mod threads;
mod tls;
mod usage;
mod view;

pub use access::ApiFigures;
pub use handle::{Config, Gateway, Health, NodeStatus, Seat, Sources, Stage, StartError};
pub use tls::{InstitutionClients, Tls};
