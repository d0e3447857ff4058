//! What the proofs refuse, and what the decoders survive.

mod ancestry;
mod authority;
mod batches;
mod canonical;
mod certificates;
mod decoders;
mod effects;
mod freshness;
mod freshness_vectors;
mod generations;
mod history;
mod line_receipts;
mod merkle;
mod network;
mod orders;
mod partings;
mod rollbacks;
mod succession;
mod thresholds;
