//! Scripted scenarios for each module, on a substitute for the core. The simulator covers the rest.

mod ancestors;
mod backstop;
mod every_module;
mod hotstuff;
mod network;
mod panel;
mod pbft;
mod raft;
mod world;
