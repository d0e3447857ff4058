use std::path::PathBuf;

use serde_json::json;

use crate::failure::Failure;
use crate::report::Report;
use crate::user::destination::Destination;

/// Work with the directory of banks that adapters use for ISO 20022
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write an adapter's directory.toml with every former bank, BIC and account that the adapter remembers
    Export {
        /// The adapter's own folder. The adapter may be running
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
        /// Check this file, and then give it to every adapter as its directory.toml
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub fn run(Args { step: Step::Export { dir, out } }: Args) -> Result<Report, Failure> {
    Destination::reserve(&out)?.write(&switchyard_adapter::export_directory(&dir)?)?;
    let path = out.display().to_string();
    let text = format!(
        "wrote {path}\nIt has only what this adapter has seen. Check it, and add anything older before you use it.\n"
    );
    Ok(Report::new(text, json!({ "directory": path })))
}
