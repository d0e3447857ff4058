//! How validators are started, and which of them lie.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use switchyard_liars::Kind;
use switchyard_types::{Committee, FaultModel, ValidatorId};

use crate::run::{Layout, model_of};

#[derive(Clone, clap::Args)]
pub struct Liars {
    /// Kinds of lie, dealt to the liars in turn. One liar tells all that are joined by `+`. `liar --help` lists them
    #[arg(long = "liars", value_delimiter = ',', value_name = "KIND,...", value_parser = known_kinds)]
    kinds: Vec<String>,
    /// [default: as many as may lie]
    #[arg(long, value_name = "COUNT", requires = "kinds")]
    liar_count: Option<usize>,
    /// Either way the first leader, validator 0, lies
    #[arg(long, default_value = "spread", value_name = "PLACEMENT")]
    liar_placement: Placement,
}

#[derive(Clone, Copy, ValueEnum)]
enum Placement {
    /// Validators 0, 1, 2 and so on
    First,
    /// Validators 0, 3, 6 and so on
    Spread,
}

fn known_kinds(kinds: &str) -> Result<String, String> {
    kinds.split('+').try_for_each(|kind| Kind::from_str(kind, false).map(drop))?;
    Ok(kinds.into())
}

impl Liars {
    pub fn cast(&self, layout: &Layout) -> Result<Vec<(ValidatorId, String)>> {
        let committee = Committee::new(layout.validators.into());
        let (most, count) = (committee.liars_max(), self.liar_count.unwrap_or(committee.liars_max()));
        ensure!(count <= most, "nothing is promised with more than {most} liars among {}", committee.size());
        let only_turncoats = self.kinds.iter().all(|kinds| kinds.split('+').any(|kind| kind == "turncoat"));
        let tolerated = only_turncoats || model_of(&layout.protocol)? == FaultModel::Byzantine;
        ensure!(tolerated, "{} promises nothing against liars, so each must be a turncoat", layout.protocol);
        let step = if matches!(self.liar_placement, Placement::First) { 1 } else { 3 };
        Ok(committee.validators().step_by(step).zip(self.kinds.iter().cloned().cycle()).take(count).collect())
    }
}

#[derive(Clone)]
pub struct Launch {
    pub switchyard: PathBuf,
    /// The program that runs the liars.
    pub drill: PathBuf,
    pub liars: Vec<(ValidatorId, String)>,
    /// The processors to which validators are confined, as `taskset` lists them.
    pub cpus: Option<String>,
}

impl Launch {
    /// With SIGXFSZ ignored, a write past the limit on file sizes fails as it would on a full disk.
    pub(crate) fn command(&self, validator: ValidatorId, folder: &Path) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", r#"trap "" XFSZ; exec "$@""#, "sh"]);
        if let Some(cpus) = &self.cpus {
            command.args(["taskset", "--cpu-list", cpus]);
        }
        match self.liars.iter().find(|(liar, _)| *liar == validator) {
            Some((_, kind)) => {
                let all: Vec<_> = self.liars.iter().map(|(liar, _)| liar.to_string()).collect();
                command.arg(&self.drill).args(["liar", "--kind", kind, "--accomplices", &all.join(",")])
            }
            None => command.arg(&self.switchyard).arg("node"),
        };
        command.arg("--config").arg(folder.join("config.toml"));
        command
    }
}
