use std::path::PathBuf;
use std::thread::{sleep, spawn};
use std::time::Duration;

use signal_hook::consts::{SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;
use switchyard_node::NodeError;
use switchyard_node::observer::ObserverError;
use switchyard_user_io::{Exit, Failure, Report};

/// Longer than an orderly stop waits for a hung disk.
const STOP_WAIT_MAX: Duration = Duration::from_secs(6);
const LAST_WORDS_WAIT_MAX: Duration = Duration::from_secs(1);

/// Run one validator
#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Give your word that this disk is the validator's newest and was never restored from a backup. Under a
    /// crash-only protocol it stands in for the last missing peer's answer. A false word can fork the chain
    #[arg(long)]
    vouch: bool,
    /// Copy blocks that only replaced keys have certified on the word of their few holders, where no hashes prove them. This
    /// validator then vouches for them too, so a liar among those holders can get a forgery into a recovery
    #[arg(long)]
    trust_backups: bool,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    serve(|| switchyard_node::run(&args.config, args.vouch, args.trust_backups))
}

/// Runs a validator or an observer, which starts its own threads and runtime.
pub fn serve(run: impl FnOnce() -> Result<(), NodeError>) -> Result<Report, Failure> {
    let mut signals =
        Signals::new([SIGTERM, SIGINT, SIGQUIT]).map_err(NodeError::from).map_err(node_failure)?;
    crate::signals::leave_to_the_command();
    spawn(move || signals.forever().next().map(|_| exit_after(STOP_WAIT_MAX, Exit::Done)));
    let ending = run().map_err(|error| node_failure(error).logged(switchyard_server::log::has_logged_stop()));
    let status = ending.as_ref().map_or_else(Failure::exit, |()| Exit::Done);
    spawn(move || exit_after(LAST_WORDS_WAIT_MAX, status));
    ending?;
    Ok(Report::new("", serde_json::json!({ "stopped": true })))
}

/// Ends the process whatever its other threads wait for, such as a reader of standard error.
fn exit_after(patience: Duration, status: Exit) {
    sleep(patience);
    signal_hook::low_level::exit(status as i32)
}

pub fn node_failure(error: NodeError) -> Failure {
    // `deploy/switchyard.service` starts the validator again after status 1, and not after status 2.
    match error {
        _ if error.may_pass() => Failure::refused("failed", error),
        NodeError::Halted(_)
        | NodeError::Forked { .. }
        | NodeError::Observer(ObserverError::GivenUp(_) | ObserverError::Halted(_)) => {
            Failure::input("halted", error)
        }
        _ => Failure::input("bad_config", error),
    }
}
