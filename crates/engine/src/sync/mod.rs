//! Getting what this validator lacks, and serving what its peers lack.

pub mod catch_up;
pub mod fetcher;
pub mod reads;
pub mod recovery;
pub mod server;
