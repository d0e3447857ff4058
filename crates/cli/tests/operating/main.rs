//! The operators' commands, on real processes.

mod audit;
mod bench;
mod checkpoints;
mod damage;
mod dates;
mod exactly_once;
mod fixture;
mod founding;
mod given_up;
mod losses;
mod night;
mod observers;
mod old_jobs;
mod overload;
mod recovery;
mod relays;
mod rolling;
mod runbooks;
mod short_genesis;
mod slow_lines;
mod status;
mod switches;
mod testnet;
mod undone_holds;
mod undone_jobs;
mod upgrade;
