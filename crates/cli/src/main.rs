//! The `switchyard` command.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a failed write: see `output`")]

#[macro_use]
mod output;

mod commands;
mod connect;
mod options;
mod protocols;
mod signals;
mod user;

use std::process::ExitCode;

use clap::Parser;
use switchyard_user_io::Failure;

use crate::output::{end_with_failure, end_with_report};

#[global_allocator]
static ALLOCATOR: switchyard_node::Counting<mimalloc::MiMalloc> =
    switchyard_node::Counting(mimalloc::MiMalloc);
/// The allocator gives free memory back after four times this. With its own second, it gave back what a busy validator needed again
/// a moment later, and each huge page that was taken anew stalled a thread (journal/measurements/the-nights-roofline.md).
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;

/// A consensus engine for settlement networks, whose protocol can be switched while it runs.
#[derive(Parser)]
#[command(name = "switchyard", version, after_help = EXIT_STATUSES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// Print one JSON object on standard output, for errors too
    #[arg(long, global = true)]
    json: bool,
}

const EXIT_STATUSES: &str = "Exit status: 0 done; 1 refused or wrong; 2 bad usage or input; \
    3 not now, and nothing was sent; 4 the outcome is unknown, or the output could not be written.";

fn main() -> ExitCode {
    switchyard_node::abort_unless_contained();
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    signals::obey_as_first_process();
    output::survive_file_size_limit();
    switchyard_user_io::notes::send_to(|line| note!("{line}"));
    switchyard_node::allow_many_files();
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            return end_with_failure(&Failure::input("usage", error.render().to_string().trim_end()), true);
        }
        Err(error) if error.use_stderr() => error.exit(),
        Err(help) => {
            return help
                .print()
                .map_or_else(|error| end_with_failure(&output::lost(error), false), |()| ExitCode::SUCCESS);
        }
    };
    match cli.command.run(cli.json) {
        Ok(report) => end_with_report(report, cli.json),
        Err(failure) => end_with_failure(&failure, cli.json),
    }
}
