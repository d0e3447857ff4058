//! What the proofs refuse, and what the decoders survive.

mod ancestry;
mod batches;
mod certificates;
mod decoders;
mod freshness;
mod freshness_vectors;
mod generations;
mod line_receipts;
mod merkle;
mod network;
mod standing;
mod succession;
