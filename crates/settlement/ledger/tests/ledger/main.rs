//! The ledger through its public interface: short scenarios, and random runs against a model.

mod chain;
mod checkpoints;
mod crews;
mod currencies;
mod cuts;
mod deals;
mod epochs;
mod extremes;
mod founding;
mod hold_room;
mod holds;
mod key_changes;
mod keys;
mod members;
mod membership;
mod model;
mod name_limits;
mod names;
mod payments;
mod random_runs;
mod receipts;
mod shares;
mod snapshots;
mod version_4;
mod versions;
mod workload;
