//! The `switchyard-drill` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use switchyard_drill::check::{Limits, check};
use switchyard_drill::faults::{Fault, Launch, Liars, Tuning};
use switchyard_drill::record::{Record, Seconds};
use switchyard_drill::run::{self, Layout, Load};
use switchyard_types::ValidatorId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Injects faults into a test network under load, and checks what its clients saw.
#[derive(Parser)]
#[command(name = "switchyard-drill", version)]
#[command(after_help = "Exit status: 0 every promise was kept; 1 one was broken; 2 the drill could not run.")]
enum Command {
    Run(Run),
    Record(Attend),
    /// Check a record
    Check {
        record: PathBuf,
        #[command(flatten)]
        verdict: Verdict,
    },
    /// Print a record second by second
    Show {
        record: PathBuf,
    },
    /// Run one lying validator of a test network, in place of `switchyard node`
    Liar(switchyard_liars::Args),
}

/// Start a network, put load on it, inject faults, and check the record
#[derive(clap::Args)]
struct Run {
    /// Injected one after another
    #[arg(long, value_delimiter = ',', value_name = "FAULT,...")]
    faults: Vec<Fault>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    liars: Liars,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    load: Load,
    /// Keep the network and the record in this new folder [default: a temporary one, kept on a failure]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The validators' program [default: the one beside this]
    #[arg(long, value_name = "FILE")]
    switchyard: Option<PathBuf>,
    /// Confine the validators to these processors, such as 0-3
    #[arg(long, value_name = "LIST")]
    cpus: Option<String>,
    #[command(flatten)]
    verdict: Verdict,
}

/// Put load on a running test network while something else injects faults, and check the record
#[derive(clap::Args)]
struct Attend {
    /// The network's folder
    #[arg(long, value_name = "DIR")]
    net: PathBuf,
    /// Where to write the record
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// Validators that lie, or that stay down to the end
    #[arg(long, value_delimiter = ',', value_name = "N,...")]
    faulty: Vec<ValidatorId>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    verdict: Verdict,
}

#[derive(clap::Args)]
struct Verdict {
    #[command(flatten)]
    limits: Limits,
    /// Print the findings and the figures as one JSON object
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    switchyard_server::panics::abort_unless_contained();
    let kept = match Command::parse() {
        Command::Run(run) => run.run(),
        Command::Record(attend) => attend.run(),
        Command::Check { record, verdict } => verdict.on(&record),
        Command::Show { record } => {
            Record::load(&record).map(|record| print!("{}", Seconds::of(&record))).map(|()| true)
        }
        Command::Liar(args) => switchyard_liars::run(args).map(|()| true).map_err(Into::into),
    };
    kept.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        },
        |kept| ExitCode::from(u8::from(!kept)),
    )
}

impl Run {
    fn run(self) -> Result<bool> {
        let drill = std::env::current_exe()?;
        let switchyard = self.switchyard.unwrap_or(drill.with_file_name("switchyard"));
        ensure!(switchyard.is_file(), "there is no {}: build it, or give --switchyard", switchyard.display());
        let liars = self.liars.cast(&self.layout)?;
        let launch = Launch { switchyard, drill, liars, cpus: self.cpus };
        let folder = match &self.dir {
            Some(dir) => std::fs::create_dir(dir).map(|()| dir.clone()),
            None => {
                tempfile::Builder::new().prefix("switchyard-drill-").tempdir().map(tempfile::TempDir::keep)
            }
        };
        let folder = folder.context("cannot create the drill's folder")?;
        eprintln!("seed {}, in {}", self.load.seed, folder.display());
        let record = folder.join("record");
        run::drill(&folder, &self.layout, launch, &self.load, (&self.faults, self.tuning), &record)?;
        let kept = self.verdict.on(&record)?;
        if kept && self.dir.is_none() {
            std::fs::remove_dir_all(&folder)?;
        }
        Ok(kept)
    }
}

impl Attend {
    fn run(self) -> Result<bool> {
        ensure!(self.load.seconds > 0, "say for how long to record, with --seconds");
        run::attend(&self.net, self.faulty, &self.load, &self.record)?;
        self.verdict.on(&self.record)
    }
}

impl Verdict {
    /// Prints the report, and says whether every promise was kept.
    fn on(&self, record: &Path) -> Result<bool> {
        let report = check(&Record::load(record)?, self.limits)?;
        println!("{}", if self.json { serde_json::to_string(&report)? } else { report.to_string() });
        Ok(report.broken().is_empty())
    }
}
