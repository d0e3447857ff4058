//! A member's own service for paying by HTTP. It leaves signing, sending and checking to the client, and adds one rule: a
//! caller's idempotency key pays once, although the ledger does not know such keys.
//!
//! That rests on the chain, and on nothing that the adapter has stored:
//!
//! 1. Every payment carries its key on the chain ([`tag`]).
//! 2. The index lists the member's lines of the last five days, from the canonical chain ([`books::follower`]).
//!    A key is unused only if the index has read every block, or its operator has accepted the [gap](books::gaps).
//! 3. The adapter pays only during a [tenure](paying::tenure), which begins once it has raised the fences of all its keys and
//!    the index has reached that block. Whatever was signed before is then either in the index or dead.
//! 4. Within a tenure, a key is [claimed](paying::claims) from before it is looked up until its line is in the index or dead.
//!
//! Only a [verdict](paying::verdict) tells a caller that nothing was paid.
//!
//! Its layers are, from the bottom: the crate of [messages](switchyard_iso20022); `database` and the server in `http`, which know
//! no `Adapter`; `books`, which follows the chain; `paying`; and the two faces `json` and `iso`. The upper three share one `Adapter`.
//!
//! A payment waits for one sync of the adapter's disk, which it shares with those that arrive meanwhile. An instant payment
//! waits for one more at the payee. For high rates, use HTTP/2 and a fast local disk, since each payment rewrites one page of
//! an index.

mod accounts;
mod books;
mod caller;
mod clock;
mod config;
mod control;
mod database;
mod http;
mod iso;
mod json;
mod monitor;
mod paying;
mod problem;
mod service;
mod time;

pub use books::gaps::accept_gaps;
pub use books::stretch::Archive;
pub use control::{PromotionError, promote};
pub use iso::{check_posted_address, enrolment_orders, export_directory};
pub use service::{Options, Service, StartError};
use switchyard_iso20022::{money, tag};
