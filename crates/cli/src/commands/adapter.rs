use std::net::SocketAddr;
use std::path::PathBuf;

use serde_json::json;
use switchyard_adapter::{Options, Service, StartError};
use switchyard_types::ValidatorId;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::signals::StopSignals;

/// Beyond this many, threads only wake each other.
const THREADS_MAX: usize = 8;

/// Serve a member's accounts to its own systems over HTTP, in JSON and ISO 20022
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    net: NetOptions,
    /// The member whose accounts it serves
    #[arg(long, value_name = "M")]
    member: ValidatorId,
    /// The adapter's own folder, with its database and any adapter.toml. It is made if it is missing
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where to listen. Off loopback it needs TLS and callers in adapter.toml
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
}

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, THREADS_MAX))
}

pub async fn run(Args { net, member, dir, listen }: Args, json: bool) -> Result<Report, Failure> {
    let mut signals = StopSignals::catch()?;
    let options = Options { member, folder: dir, listen, timeout: net.timeout, log: |line| note!("{line}") };
    let service = Service::open(net.connect()?, options).await?;
    let url = service.url();
    Report::new(format!("listening at {url}"), json!({ "state": "listening", "url": url })).write(json)?;
    tokio::select! {
        () = signals.received() => Ok(Report::printed()),
        never = service.run() => match never {},
    }
}

impl From<StartError> for Failure {
    fn from(error: StartError) -> Self {
        match error {
            StartError::File(file) => file.into(),
            StartError::Key(error) => error.into(),
            StartError::TimeZone(_) => Self::input("usage", error),
            StartError::Listen { .. } => Self::not_now("system", error),
        }
    }
}
