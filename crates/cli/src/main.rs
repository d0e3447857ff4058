//! The `switchyard` command.

mod commands;
mod connect;
mod failure;
mod options;
mod protocols;
mod report;
mod signals;
mod user;

use std::process::ExitCode;

use clap::Parser;

use crate::failure::Failure;

#[global_allocator]
static ALLOCATOR: switchyard_node::Counting<mimalloc::MiMalloc> =
    switchyard_node::Counting(mimalloc::MiMalloc);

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
    3 not now, and nothing was sent; 4 sent, but the outcome is unknown.";

fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            return Failure::input("usage", error.render().to_string().trim_end()).print(true);
        }
        Err(error) => error.exit(),
    };
    match cli.command.run(cli.json) {
        Ok(report) => report.print(cli.json),
        Err(failure) => failure.print(cli.json),
    }
}
