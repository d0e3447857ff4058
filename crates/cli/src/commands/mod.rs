//! One file for each command: its `Args`, whose comment is its help, and `async fn run(Args)`.

use crate::failure::Failure;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    // Running a network.

    // Using a network.

    // Founding a network.
}

impl Command {
    pub async fn run(self) -> Result<Report, Failure> {
        match self {
            // Running a network.

            // Using a network.

            // Founding a network.
        }
    }
}
