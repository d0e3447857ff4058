//! The gRPC server of a validator or an observer. It decides nothing: it hands checked batches to the engine, and turns
//! commits into receipts.
//!
//! | Thread | Work |
//! |---|---|
//! | `gateway` | connections, and answers from commits; it never waits for a disk or for the ledger |
//! | `intake` | checks signatures and cuts batches |
//! | `retries`, `searches` | find first receipts on disk |
//! | `readers` | the connections that only read, at a low priority |
//! | `reads` | read the history, at a low priority |
//! | `ledger-reads` | reads the ledger |

mod access;
mod connection;
mod containment;
mod context;
mod decision;
mod events;
mod framed;
mod handle;
mod held;
mod limits;
mod meter;
mod outlet;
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
mod view;

pub use access::ApiFigures;
pub use handle::{Config, Gateway, Health, NodeStatus, Seat, Sources, Stage, StartError};
pub use tls::{InstitutionClients, Tls};
