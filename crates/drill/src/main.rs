//! The `switchyard-drill` command.

use clap::Parser;

/// Injects faults into a test network under load, and checks what its clients saw.
#[derive(Parser)]
#[command(name = "switchyard-drill", version)]
struct Cli {}

fn main() {
    Cli::parse();
}
