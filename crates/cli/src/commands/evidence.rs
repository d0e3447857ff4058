use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use switchyard_client::{Client, read_genesis};
use switchyard_types::{EpochChain, Equivocation, Genesis, Slot, encode};
use switchyard_user_io::{Document, Failure, Report};

use crate::options::NetOptions;

/// A validator that is slower than this is left out of an export.
const STATUS_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(3);

/// Export and check proof that a validator signed two conflicting votes
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Collect the validators' evidence in a file that anyone can check
    Export {
        file: PathBuf,
        #[command(flatten)]
        net: NetOptions,
    },
    /// Check a file of evidence offline, and say who lied
    Check {
        /// The network's genesis.json, from a source that you trust
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        file: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceFile {
    /// Each a [`Handoff`], encoded, in hexadecimal. They prove which key was whose in each epoch.
    handoffs: Vec<String>,
    evidence: Vec<Equivocation>,
}

impl Document for EvidenceFile {
    const FORMAT: &str = "switchyard evidence";
    const VERSION: u32 = 1;
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Export { file, net } => export(&net, &file).await,
        Step::Check { genesis, file } => check(&read_genesis(&genesis)?, &EvidenceFile::read(&file)?),
    }
}

async fn export(net: &NetOptions, path: &Path) -> Result<Report, Failure> {
    let client = net.connect()?.with_timeout(net.timeout.min(STATUS_WAIT_MAX));
    let (views, errors): (Vec<_>, Vec<_>) =
        join_all(client.validators().map(|validator| client.overview(validator)))
            .await
            .into_iter()
            .partition(Result::is_ok);
    if let (true, Some(Err(error))) = (views.is_empty(), errors.into_iter().next()) {
        return Err(error.into());
    }
    let mut evidence = Vec::new();
    for view in views.into_iter().flatten() {
        add_proved(&client, view.evidence, &mut evidence).await;
    }
    if evidence.is_empty() {
        return Err(Failure::refused("not_found", "no validator that answered holds evidence of a lie"));
    }
    let handoffs = client.epochs().handoffs().iter().map(|handoff| hex::encode(encode(handoff))).collect();
    let file = EvidenceFile { handoffs, evidence };
    file.write(path)?;
    check(&client.network().genesis, &file)
}

/// Keeps one piece for each liar and epoch, and stops at the first that proves nothing.
async fn add_proved(client: &Client, offered: Vec<Equivocation>, kept: &mut Vec<Equivocation>) {
    for piece in offered {
        if !client.epoch(piece.epoch).await.is_ok_and(|epoch| epoch.check_equivocation(&piece).is_ok()) {
            return;
        }
        if !kept.iter().any(|other| (other.epoch, other.first.signer) == (piece.epoch, piece.first.signer)) {
            kept.push(piece);
        }
    }
}

fn check(genesis: &Genesis, file: &EvidenceFile) -> Result<Report, Failure> {
    prove(genesis, file).map_err(|reason| {
        Failure::refused("invalid", format!("the evidence proves nothing on this network: {reason}"))
            .with("valid", false)
    })?;
    let mut text = String::from("valid\n");
    let mut lies = Vec::new();
    for Equivocation { epoch, first, .. } in &file.evidence {
        let (validator, Slot { kind, round, sequence }) = (first.signer, first.statement.slot);
        let member = genesis.members.get(validator.index()).map_or("admitted later", |founder| &founder.name);
        text += &format!(
            "the key of validator {validator} ({member}) signed two different statements of kind {kind} for \
             round {round}, sequence {sequence} of epoch {epoch}\n"
        );
        lies.push(
            json!({"validator": validator, "member": member, "epoch": epoch, "slot": first.statement.slot}),
        );
    }
    Ok(Report::new(text, json!({"valid": true, "lies": lies})))
}

fn prove(genesis: &Genesis, file: &EvidenceFile) -> Result<(), Box<dyn std::error::Error>> {
    let mut epochs = EpochChain::new(genesis);
    for handoff in &file.handoffs {
        epochs.extend(&borsh::from_slice(&hex::decode(handoff)?)?)?;
    }
    file.evidence.iter().try_for_each(|piece| epochs.signers(piece.epoch)?.check_equivocation(piece))?;
    if file.evidence.is_empty() { Err("it is empty".into()) } else { Ok(()) }
}
