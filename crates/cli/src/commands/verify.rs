use std::fmt::Write;
use std::path::PathBuf;

use serde_json::json;
use switchyard_client::{read_checkpoint, read_genesis};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;
use crate::user::document::Document;
use crate::user::receipts::{ReceiptFile, Summary};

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
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let genesis = read_genesis(&args.genesis)?;
    let checkpoint = args.checkpoint.as_ref().map(|path| read_checkpoint(path, &genesis)).transpose()?;
    let known = checkpoint.unwrap_or_else(|| EpochChain::new(&genesis));
    let file = ReceiptFile::read(&args.receipt)?;
    let (receipt, provenance) = check(&file, known).map_err(|reason| {
        let message = format!("the receipt proves nothing on this network: {reason}");
        Failure::refused("invalid", message).with("valid", false).with("status", "invalid")
    })?;
    let Receipt { handoffs, finality, inclusion } = &receipt;
    let header = finality.header(inclusion.height).expect("the inclusion has been checked");
    let mut summary = Summary::new(&inclusion.entry, header, finality.certificate.signatures.len());
    let crash_epochs =
        if args.checkpoint.is_some() { 0 } else { crash_epochs(&genesis, handoffs, header.epoch) };
    summary.text = format!("valid\n{}{}", summary.text, backing(&genesis, &provenance, crash_epochs));
    let json = &mut summary.json;
    json["valid"] = json!(true);
    json["protocol"] = json!(provenance.protocol);
    json["model"] = json!(provenance.signers.model);
    json["crash_epochs"] = json!(crash_epochs);
    json["network"] = json!(genesis.id());
    Ok(summary.report())
}

fn check(file: &ReceiptFile, known: EpochChain) -> Result<(Receipt, Provenance), Box<dyn std::error::Error>> {
    let receipt: Receipt = borsh::from_slice(&hex::decode(&file.receipt)?)?;
    let provenance = receipt.check_from(known)?;
    Ok((receipt, provenance))
}

/// How many of the epochs before `epoch` trusted every member. Each era lasts until the next handoff.
fn crash_epochs(genesis: &Genesis, handoffs: &[Handoff], epoch: EpochNumber) -> usize {
    let later = handoffs.iter().filter_map(|handoff| handoff.header.next_epoch.as_deref());
    let mut eras = vec![(EpochNumber(1), genesis.model)];
    eras.extend(later.map(|config| (config.number.min(epoch), config.model)));
    let ends = eras.iter().skip(1).map(|(first, _)| *first).chain([epoch]);
    let crash_eras = eras.iter().zip(ends).filter(|((_, model), _)| *model == FaultModel::Crash);
    crash_eras.map(|((first, _), end)| end.0.saturating_sub(first.0) as usize).sum()
}

fn backing(genesis: &Genesis, provenance: &Provenance, crash_epochs: usize) -> String {
    let Provenance { signers, protocol } = provenance;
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
    if crash_epochs > 0 {
        let _ = writeln!(
            text,
            "Its chain passes through {crash_epochs} earlier crash-only epoch(s), which trusted every member."
        );
    }
    if genesis.test.is_some() {
        text += "This is a test network: anyone can derive its keys.\n";
    }
    text
}
