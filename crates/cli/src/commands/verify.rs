use std::fmt::Write;
use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{read_checkpoint, read_genesis};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;
use crate::user::document::Document;
use crate::user::line_receipt::{self, LineReceiptFile};
use crate::user::receipts::{Expectation, ReceiptFile, Summary};

/// Check a receipt offline, and say what it proves. The exit status is 0 only if all in it settled
#[derive(clap::Args)]
pub struct Args {
    /// The network's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file saved by `checkpoint`. Keys from before it then prove nothing
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// A file saved by --receipt
    receipt: PathBuf,
    #[command(flatten)]
    expectation: Expectation,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let genesis = read_genesis(&args.genesis)?;
    let checkpoint = args.checkpoint.as_ref().map(|path| read_checkpoint(path, &genesis)).transpose()?;
    let fingerprint = checkpoint.as_ref().map(EpochChain::fingerprint);
    let known = checkpoint.unwrap_or_else(|| EpochChain::new(&genesis));
    let (mut summary, provenance) = check_either(&args.receipt, known)?;
    summary.text = format!("valid\n{}{}", summary.text, backing(&genesis, &provenance, fingerprint));
    let json = &mut summary.json;
    json["valid"] = json!(true);
    json["protocol"] = json!(provenance.protocol);
    json["model"] = json!(provenance.signers.model);
    json["crash_epochs"] = json!(provenance.crash_epochs);
    json["fingerprint"] = json!(fingerprint);
    json["not_checked"] =
        json!(if fingerprint.is_some() { "recoveries_after_checkpoint" } else { "recoveries" });
    json["network"] = json!(genesis.id());
    Ok(args.expectation.judge(summary.report()))
}

fn check_either(path: &Path, known: EpochChain) -> Result<(Summary, Provenance), Failure> {
    let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
    if let Ok(file) = LineReceiptFile::parse(path, &bytes) {
        let (receipt, provenance) = prove(&file.receipt, known, LineReceipt::check_from)?;
        return Ok((line_receipt::summarise(&receipt), provenance));
    }
    let (receipt, provenance) =
        prove(&ReceiptFile::parse(path, &bytes)?.receipt, known, Receipt::check_from)?;
    Ok((Summary::of_receipt(&receipt), provenance))
}

pub fn check(path: &Path, known: EpochChain) -> Result<(Receipt, Provenance), Failure> {
    prove(&ReceiptFile::read(path)?.receipt, known, Receipt::check_from)
}

fn prove<R: borsh::BorshDeserialize>(
    encoded: &str,
    known: EpochChain,
    check: fn(&R, EpochChain) -> Result<Provenance, ProofError>,
) -> Result<(R, Provenance), Failure> {
    let newer = || Failure::newer_format(format!("the receipt has not been checked, since {NewerFormat}"));
    let receipt = borsh::from_slice(&hex::decode(encoded).map_err(invalid)?)
        .map_err(|error| if NewerFormat::explains(&error) { newer() } else { invalid(error) })?;
    let provenance = check(&receipt, known).map_err(|error| match error {
        ProofError::NewerFormat { .. } => newer(),
        error => invalid(error),
    })?;
    Ok((receipt, provenance))
}

fn invalid(reason: impl std::fmt::Display) -> Failure {
    let message = format!("the receipt proves nothing on this network: {reason}");
    Failure::refused("invalid", message).with("valid", false).with("status", "invalid")
}

fn backing(genesis: &Genesis, provenance: &Provenance, fingerprint: Option<Digest>) -> String {
    let Provenance { signers, protocol, crash_epochs } = provenance;
    let (number, model, committee) = (signers.epoch, signers.model, signers.committee());
    let (size, liars) = (committee.size(), committee.liars_max());
    let mut text = match model {
        FaultModel::Byzantine => format!(
            "Epoch {number} ran {protocol}, a Byzantine protocol: this holds unless more than {liars} of the \
             {size} members lie.\n"
        ),
        FaultModel::Crash => {
            format!(
                "Epoch {number} ran {protocol}, a crash-only protocol: this holds only if no member lies.\n"
            )
        }
    };
    if *crash_epochs > 0 {
        let _ = writeln!(
            text,
            "Its chain passes through {crash_epochs} earlier crash-only epoch(s), which trusted every member."
        );
    }
    if let Some(fingerprint) = fingerprint {
        let _ = writeln!(text, "It rests on the checkpoint with the fingerprint {fingerprint}.");
    }
    text += match fingerprint {
        Some(_) => "No recovery in that checkpoint has undone it. Whether a later one has",
        None => "This shows that its block was certified. Whether a recovery has since undone it",
    };
    text += " cannot be seen offline: `switchyard receipt` asks the network.\n";
    if genesis.test.is_some() {
        text += "This is a test network: anyone can derive its keys.\n";
    }
    text
}
