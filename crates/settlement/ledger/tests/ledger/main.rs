//! The ledger through its public interface: short scenarios, and random runs against a model.

mod chain;
mod cuts;
mod epochs;
mod founding;
mod members;
mod model;
mod name_limits;
mod names;
mod payments;
mod random_runs;
mod receipts;
mod shares;
mod snapshots;
mod workload;
