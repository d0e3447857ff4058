mod archived;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use serde_json::json;
use switchyard_adapter::{Archive, Options, Service, StartError, accept_gaps};
use switchyard_types::ValidatorId;

use self::archived::Archived;
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::signals::StopSignals;

/// Beyond this many, threads only wake each other.
const THREADS_MAX: usize = 8;

/// Serve a member's accounts to its own systems over HTTP, in JSON and ISO 20022
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    net: Option<NetOptions>,
    /// The member whose accounts it serves
    #[arg(long, value_name = "M", required = true)]
    member: Option<ValidatorId>,
    /// The adapter's own folder, with its database and any adapter.toml. It is made if it is missing
    #[arg(long, value_name = "DIR", required = true)]
    dir: Option<PathBuf>,
    /// Where to listen. Off loopback it needs TLS and callers in adapter.toml
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Read blocks that the validators have pruned from this archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let an adapter pay without blocks that it cannot read. A key that was used in them can then pay again
    AcceptGap {
        /// The gap, as the adapter names it in its log and at /v1/status
        #[arg(value_name = "GAP", required = true)]
        gaps: Vec<String>,
        /// The adapter's folder. A running adapter goes on by itself
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, THREADS_MAX))
}

pub async fn run(
    Args { command, net, member, dir, listen, archive }: Args,
    json: bool,
) -> Result<Report, Failure> {
    if let Some(Command::AcceptGap { gaps, dir }) = command {
        accept_gaps(&dir, &gaps)?;
        return Ok(Report::new(format!("accepted {}", gaps.join(" and ")), json!({ "accepted": gaps })));
    }
    let ((net, member), folder) = net.zip(member).zip(dir).expect("the parser requires them");
    let (mut signals, client) = (StopSignals::catch()?, net.connect()?);
    let archive = archive.map(|url| Archived::new(&url, &client.network().genesis)).transpose()?;
    let archive = archive.map(|its| Arc::new(its) as Arc<dyn Archive>);
    let options =
        Options { member, folder, listen, timeout: net.timeout, archive, log: |line| note!("{line}") };
    let service = Service::open(client, options).await?;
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
