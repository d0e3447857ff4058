//! Each founder's signature on the genesis, in a file of its own so that founders can sign at the same time.
//!
//! The addresses in `network.toml` are not signed, and may change. A wrong one can only make a validator unreachable, since
//! peers are known by their keys.

use std::fs;
use std::path::{Path, PathBuf};

use switchyard_client::{Placement, Signer, create_folder, write_file};
use switchyard_crypto::{Context, Purpose};
use switchyard_types::{Genesis, ValidatorId};
use switchyard_user_io::Failure;

const FOLDER: &str = "signatures";

fn path(net: &Path, member: ValidatorId) -> PathBuf {
    net.join(FOLDER).join(format!("member-{member}.sig"))
}

/// The context holds the network's id, which is all there is to sign.
fn context(genesis: &Genesis) -> Context {
    Context::new(Purpose::Genesis, &genesis.id())
}

pub fn write(
    net: &Path,
    genesis: &Genesis,
    member: ValidatorId,
    operator: &Signer,
) -> Result<PathBuf, Failure> {
    let (path, signature) = (path(net, member), operator.sign(context(genesis), &())?);
    create_folder(&net.join(FOLDER))?;
    write_file(&path, format!("{signature}\n"), Placement::Replace)?;
    Ok(path)
}

/// The members whose signature is missing, or is not on this genesis.
pub fn unsigned(net: &Path, genesis: &Genesis) -> Vec<ValidatorId> {
    let context = context(genesis);
    let has_signed = |member: &ValidatorId| {
        let signature = fs::read_to_string(path(net, *member)).ok().and_then(|text| text.trim().parse().ok());
        let operator = genesis.members[member.index()].operator_key;
        signature.is_some_and(|signature| operator.verifies(&context, &[], &signature))
    };
    genesis.committee().validators().filter(|member| !has_signed(member)).collect()
}
