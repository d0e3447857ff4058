//! The operators' commands, on real processes.

mod audit;
mod bench;
mod checkpoints;
mod fixture;
mod founding;
mod recovery;
mod runbooks;
mod short_genesis;
mod status;
mod switches;
mod testnet;
mod upgrade;
