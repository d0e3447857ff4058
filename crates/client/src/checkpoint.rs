//! A file that pins the true handoffs so far, so that keys from before them prove nothing.

use std::path::Path;

use serde::{Deserialize, Serialize};
use switchyard_types::{EpochChain, EpochNumber, Genesis, NetworkId, RollbackProof, encode};

use crate::file::{FileError, read_text};

const FORMAT: &str = "switchyard checkpoint";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct CheckpointFile {
    format: String,
    version: u32,
    network: NetworkId,
    /// Each an encoded [`Handoff`], in hexadecimal.
    handoffs: Vec<String>,
    /// The same for the [headers that only a recovery has made final](EpochChain::pin_sealed).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sealed: Vec<String>,
    /// The same for the [proofs of rollbacks](RollbackProof) that have undone seats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rollbacks: Vec<String>,
}

/// The file's contents for the current era of `epochs`. Only the seals and the proofs of rollbacks differ between copies.
pub fn checkpoint_text(epochs: &EpochChain) -> String {
    let handoffs = epochs.handoffs().between(EpochNumber(1), epochs.current().epoch);
    let handoffs = handoffs.iter().map(|handoff| hex::encode(encode(handoff))).collect();
    let sealed = epochs.sealed().iter().map(|header| hex::encode(encode(header))).collect();
    let file = CheckpointFile {
        format: FORMAT.into(),
        version: VERSION,
        network: *epochs.network(),
        handoffs,
        sealed,
        rollbacks: epochs.rollback_proofs().iter().map(|proof| hex::encode(proof.encode())).collect(),
    };
    serde_json::to_string_pretty(&file).expect("a checkpoint is plain data") + "\n"
}

pub fn read_checkpoint(path: &Path, genesis: &Genesis) -> Result<EpochChain, FileError> {
    parse(&read_text(path)?, genesis)
        .map_err(|error| FileError::new(path, format!("not a checkpoint of this network: {error}")))
}

fn parse(text: &str, genesis: &Genesis) -> Result<EpochChain, Box<dyn std::error::Error>> {
    let CheckpointFile { format, version, network, handoffs, sealed, rollbacks } =
        serde_json::from_str(text)?;
    if (&format[..], version) != (FORMAT, VERSION) {
        return Err(format!("it is a {format:?} file of version {version}").into());
    }
    if network != genesis.id() {
        return Err(format!("it belongs to network {network}").into());
    }
    let mut decoded = Vec::new();
    for handoff in handoffs {
        decoded.push(borsh::from_slice(&hex::decode(handoff)?)?);
    }
    let mut epochs = EpochChain::from_checkpoint(genesis, &decoded)?;
    for header in sealed {
        epochs.pin_sealed(borsh::from_slice(&hex::decode(header)?)?);
    }
    for proof in rollbacks {
        let proof = RollbackProof::decode(&hex::decode(proof)?, &epochs)
            .ok_or("the proof of a rollback does not hold")?;
        epochs.carry(proof.into());
    }
    Ok(epochs)
}
