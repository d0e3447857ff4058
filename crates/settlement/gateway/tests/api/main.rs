//! The gateway over real sockets, on a real ledger and log. Each test plays the engine.

mod access;
mod chain;
mod crowds;
mod epochs;
mod freshness;
mod guards;
mod pruning;
mod reads;
mod submit;
mod validator;
mod vectors;
