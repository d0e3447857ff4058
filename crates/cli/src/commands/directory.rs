use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_user_io::{Destination, Failure, Report};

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
    /// Print the commands that enrol the banks of an adapter's directory.toml as institutions, each with all its history
    Orders {
        /// The adapter's own folder
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

pub fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Export { dir, out } => export(&dir, &out),
        Step::Orders { dir } => {
            let commands = switchyard_adapter::enrolment_orders(&dir)?;
            Ok(Report::new(commands.join("\n"), json!({ "commands": commands })))
        }
    }
}

fn export(dir: &Path, out: &Path) -> Result<Report, Failure> {
    Destination::reserve(out)?.write(&switchyard_adapter::export_directory(dir)?)?;
    let path = out.display().to_string();
    let text = format!(
        "wrote {path}\nIt has only what this adapter has seen. Check it, and add anything older before you use it.\n"
    );
    Ok(Report::new(text, json!({ "directory": path })))
}
