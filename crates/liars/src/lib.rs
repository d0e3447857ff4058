//! Faulty validators for test networks. Each holds a member's key and speaks the real protocols.
//!
//! Most are a whole validator with one of the `lies` between its engine and its links. Those under `sockets`
//! misuse the connections themselves, and `front` stands between a validator and its clients.

mod front;
mod kind;
mod liar;
mod lies;
mod pen;
mod sockets;

use std::path::PathBuf;

pub use kind::Kind;
use switchyard_node::{Config, NodeError};
use switchyard_types::*;

use crate::kind::Conduct;
use crate::liar::Liar;
use crate::pen::Cast;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    pub kind: Kind,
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
    if genesis.test.is_none() {
        return Err(LiarError::NotTestNetwork { genesis: config.genesis });
    }
    let cast = Cast::new(&config, genesis.committee(), &args.accomplices)?;
    let lie = match args.kind.conduct() {
        Conduct::Sockets(misuse) => return sockets::run(misuse, &config, &genesis, cast),
        Conduct::Frames(lie) => lie,
        Conduct::Front => {
            front::start(&mut config, args.from_height)?;
            Box::new(lies::Truth)
        }
    };
    Ok(switchyard_node::run_with(config, false, &mut Liar::new(cast, lie, args.from_height))?)
}
