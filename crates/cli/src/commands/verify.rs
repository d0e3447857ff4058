use std::fmt::Write;
use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{read_checkpoint, read_genesis};
use switchyard_types::{
    Digest, EpochChain, FaultModel, Finality, Genesis, LineReceipt, NewerFormat, ProofError, Provenance,
    Receipt,
};
use switchyard_user_io::{Document, Failure, Report};

use crate::user::line_receipt;
use crate::user::line_receipt::LineReceiptFile;
use crate::user::receipts::{Expectation, ReceiptFile, Summary};

/// Check a receipt offline, and say what it proves. The exit status is 0 only if all in it settled
#[derive(clap::Args)]
pub struct Args {
    /// The network's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file saved by `checkpoint`. Keys from before it then prove nothing, so older receipts need `receipt --renew`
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

/// What a receipt's file holds, unchecked.
pub enum Saved {
    Whole(Box<Receipt>),
    Line(Box<LineReceipt>),
}

pub fn read(path: &Path) -> Result<Saved, Failure> {
    let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
    match LineReceiptFile::parse(path, &bytes) {
        Ok(file) => decode(&file.receipt).map(Saved::Line),
        Err(_) => decode(&ReceiptFile::parse(path, &bytes)?.receipt).map(Saved::Whole),
    }
}

fn check_either(path: &Path, known: EpochChain) -> Result<(Summary, Provenance), Failure> {
    match read(path)? {
        Saved::Whole(receipt) => receipt.check_from(known).map(|its| (Summary::of_receipt(&receipt), its)),
        Saved::Line(receipt) => receipt.check_from(known).map(|its| (line_receipt::summarise(&receipt), its)),
    }
    .map_err(unproved)
}

/// Checks a receipt whatever keys have signed it. The `checkpoint` only supplies the handoffs that it leaves out.
pub fn check_from_genesis(
    path: &Path,
    genesis: &Genesis,
    checkpoint: Option<&EpochChain>,
) -> Result<Finality, Failure> {
    let finality = match read(path)? {
        Saved::Whole(receipt) => receipt.finality,
        Saved::Line(receipt) => receipt.finality,
    };
    let start = checkpoint.zip(finality.tie.starts_in).map(|(known, epoch)| known.before(epoch));
    check_either(path, start.unwrap_or_else(|| EpochChain::new(genesis)))?;
    Ok(finality)
}

fn decode<R: borsh::BorshDeserialize>(encoded: &str) -> Result<R, Failure> {
    borsh::from_slice(&hex::decode(encoded).map_err(invalid)?)
        .map_err(|error| if NewerFormat::explains(&error) { newer() } else { invalid(error) })
}

fn newer() -> Failure {
    Failure::newer_format(format!("the receipt has not been checked, since {NewerFormat}"))
}

fn unproved(error: ProofError) -> Failure {
    match error {
        ProofError::NewerFormat { .. } => newer(),
        ProofError::NeedsCheckpoint { epoch } => {
            let message = format!(
                "the receipt has not been checked, since {error}. `switchyard checkpoint` writes one"
            );
            Failure::input("needs_checkpoint", message).with("epoch", epoch)
        }
        ProofError::OnlySealed { .. } => {
            invalid(format!("{error}. If it is canonical, `switchyard receipt --renew` proves that"))
        }
        ProofError::BeforeCheckpoint { .. } => invalid(format!(
            "{error}. If it is true, `switchyard receipt --renew` proves it without those keys"
        )),
        error => invalid(error),
    }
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
