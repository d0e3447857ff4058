use serde_json::json;
use switchyard_audit::Operations;
use switchyard_client::FinalBlock;
use switchyard_types::{Block, EpochChain, EpochNumber, Finality, Header, Height, Signers, Switch, Verified};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Failure, Report};

use crate::options::{ArchiveOption, NetOptions};

/// Read a block, and check it against its certificate
#[derive(clap::Args)]
pub struct Args {
    height: Height,
    #[command(flatten)]
    net: NetOptions,
    #[command(flatten)]
    source: ArchiveOption,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    if let Some(url) = &args.source.archive {
        let offline = args.net.open_archive(url).await?;
        let (block, finality) = match args.height {
            Height(0) => (Block { header: offline.genesis.header(), entries: Vec::new() }, None),
            height => offline.archive.block(height).map(|(block, finality)| (block, Some(finality)))?,
        };
        return Ok(
            report(block, finality.as_ref(), offline.archive.epochs()).followed_by(offline.canonical())
        );
    }
    let client = args.net.connect()?;
    let FinalBlock { block, finality, .. } = client.block(args.height).await?;
    Ok(report(block, finality.as_deref(), &client.epochs()))
}

fn report(
    Block { header, entries }: Block,
    finality: Option<&Verified<Finality>>,
    epochs: &EpochChain,
) -> Report {
    let Signers { model, keys: validators, .. } =
        epochs.signers(header.epoch.max(EpochNumber(1))).expect("these epochs have proved the block");
    let (hash, protocol) = (header.hash(), epochs.protocol_of(&header).to_owned());
    let signatures = finality.iter().flat_map(|finality| &finality.certificate.signatures);
    let signers: Vec<_> = signatures.map(|(signer, _)| *signer).collect();
    let transfers: usize = entries.iter().map(|entry| entry.submission.content.lines().count()).sum();
    let Header { height, parent, epoch, state_root, .. } = header;
    let time = show_time(header.time);
    let mut text = format!(
        "block {height}, {time}\nhash         {hash}\nparent       {parent}\nstate root   {state_root}\n\
         epoch        {epoch}, {protocol}\ntransfers    {transfers}, in {} submissions\nsignatures   {} of {}\n",
        entries.len(),
        signers.len(),
        validators.len(),
    );
    let mut operations = Operations::default();
    operations.count(&entries);
    text += &format!("operations   {operations}\n");
    if let Some(Switch { protocol, height, .. }) = &header.pending_switch {
        text += &format!("pending      a switch to {protocol} at height {height}\n");
    }
    if let Some(next) = &header.next_epoch {
        text += &format!("next epoch   {}, {}\n", next.number, next.protocol);
    }
    let json = json!({
        "height": height, "hash": hash, "parent": parent, "time": time, "state_root": state_root,
        "epoch": epoch, "protocol": protocol, "model": model,
        "transfers": transfers, "submissions": entries.len(), "signatures": signers.len(), "signers": signers,
        "pending_switch": header.pending_switch, "next_protocol": header.next_epoch.map(|next| next.protocol),
        "operations": operations.operations, "details": operations.details,
    });
    Report::new(text, json)
}
