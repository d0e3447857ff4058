//! The gateway over real sockets, on a real ledger and log. Each test plays the engine.

mod access;
mod chain;
mod crowds;
mod epochs;
mod feeds;
mod freshness;
mod generated;
mod guards;
mod hazards;
mod names;
mod order;
mod outcomes;
mod panics;
mod proxy;
mod pruning;
mod reads;
mod shares;
mod submit;
mod terms;
mod threads;
mod validator;
mod vectors;
