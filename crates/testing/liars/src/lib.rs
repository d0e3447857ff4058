//! Faulty validators for test networks. Each holds a member's key and speaks the real protocols.
//!
//! Most are a whole validator with the lies of `switchyard-lies` between its engine and its links. Those under `sockets`
//! misuse the connections themselves, and `front` stands between a validator and its clients.

mod front;
mod interposer;
mod sockets;

use std::path::PathBuf;

pub use switchyard_lies::Kind;
use switchyard_lies::{Cast, Dice, Liar};
use switchyard_node::{Config, NodeError};
use switchyard_types::{EpochChain, Genesis, Height, TestNetwork, ValidatorId, ValidatorSet};

use crate::interposer::Lying;
use crate::sockets::{Deaf, Hoard};

#[derive(clap::Args)]
pub struct Args {
    /// Several kinds, joined by `+`, are told at once
    #[arg(long = "kind", value_name = "KIND", value_delimiter = '+', required = true)]
    pub kinds: Vec<Kind>,
    /// The config.toml of the validator that it stands in for
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The other liars, which it spares and helps to lead
    #[arg(long, value_name = "I,J", value_delimiter = ',')]
    pub accomplices: Vec<ValidatorId>,
    /// Behave until this block, so that the lies begin under load. `deaf` and `hoard` never behave
    #[arg(long, value_name = "HEIGHT", default_value = "50")]
    pub from_height: Height,
}

#[derive(Debug, thiserror::Error)]
pub enum LiarError {
    #[error("liars run only on test networks, and {} is the genesis of another kind", genesis.display())]
    NotTestNetwork { genesis: PathBuf },
    #[error("there is no validator {validator} among {members}")]
    UnknownValidator { validator: ValidatorId, members: usize },
    #[error("at least one validator must be honest")]
    NobodyHonest,
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    File(#[from] switchyard_client::FileError),
    #[error(transparent)]
    Grpc(#[from] tonic::transport::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Lies until the process is stopped. Call it outside any runtime.
pub fn run(args: Args) -> Result<(), LiarError> {
    let mut config = Config::load(&args.config)?;
    let genesis = switchyard_client::read_genesis(&config.genesis)?;
    let Some(keys) = genesis.test else {
        return Err(LiarError::NotTestNetwork { genesis: config.genesis });
    };
    let cast = cast(&config, &genesis, keys, &args.accomplices)?;
    for kind in &args.kinds {
        match kind {
            Kind::Hoard => return sockets::run(Box::<Hoard>::default(), &config, &genesis, cast),
            Kind::Deaf => return sockets::run(Box::new(Deaf), &config, &genesis, cast),
            Kind::CheatClients => front::start(&mut config, genesis.id(), args.from_height)?,
            _ => {}
        }
    }
    let liar = Liar::new(cast, &args.kinds, &EpochChain::new(&genesis), Dice::new(rand::random()));
    Ok(switchyard_node::run_with(config, false, &mut Lying { liar, from_height: args.from_height })?)
}

fn cast(
    config: &Config,
    genesis: &Genesis,
    keys: TestNetwork,
    accomplices: &[ValidatorId],
) -> Result<Cast, LiarError> {
    let (me, committee) = (config.validator, genesis.committee());
    if let Some(&validator) = accomplices.iter().chain([&me]).find(|liar| liar.index() >= committee.size()) {
        return Err(LiarError::UnknownValidator { validator, members: committee.size() });
    }
    let honest: ValidatorSet =
        committee.validators().filter(|&v| v != me && !accomplices.contains(&v)).collect();
    if honest.is_empty() {
        return Err(LiarError::NobodyHonest);
    }
    let key_seed = switchyard_client::key_file::read_seed(&config.key)?;
    Ok(Cast { me, key_seed, committee, honest, keys, plot: genesis.time.0 })
}
