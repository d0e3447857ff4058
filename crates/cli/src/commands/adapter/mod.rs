mod archived;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use switchyard_adapter::{Archive, Options, PromotionError, Service, StartError, accept_gaps, promote};
use switchyard_server::log::{Level, Log};
use switchyard_types::ValidatorId;
use switchyard_user_io::{Failure, Report};

use self::archived::Archived;
use crate::options::NetOptions;
use crate::signals::StopSignals;

/// Beyond this many, threads only wake each other.
const THREADS_MAX: usize = 8;
const PROMOTION_WAIT: Duration = Duration::from_secs(30);

/// Serve a member's accounts to its own systems over HTTP, in JSON and ISO 20022
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    net: Option<NetOptions>,
    /// The member whose accounts it serves. With --as-institution, it serves only that one's
    #[arg(long, value_name = "M", required = true)]
    member: Option<ValidatorId>,
    /// The adapter's own folder, with its database and any adapter.toml. It is made if it is missing
    #[arg(long, value_name = "DIR", required = true)]
    dir: Option<PathBuf>,
    /// Where to listen. Off loopback it needs TLS and callers in adapter.toml
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Where to serve metrics and probes, without TLS or tokens. The metrics show the balances of accounts that have a floor
    #[arg(long, value_name = "IP:PORT")]
    listen_http: Option<SocketAddr>,
    /// Follow the chain, but leave the keys to another adapter until `adapter promote`
    #[arg(long)]
    standby: bool,
    /// Log only warnings and errors, and so neither the calls nor who has sent each payment
    #[arg(long)]
    quiet: bool,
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
    /// Have a running standby take over, and wait until it pays. Run it on the standby's machine, as its user
    Promote {
        /// The standby's folder
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, THREADS_MAX))
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    match args.command {
        Some(Command::AcceptGap { gaps, dir }) => {
            accept_gaps(&dir, &gaps)?;
            Ok(Report::new(format!("accepted {}", gaps.join(" and ")), json!({ "accepted": gaps })))
        }
        Some(Command::Promote { dir }) => {
            let repeat = !promote(&dir, PROMOTION_WAIT).await.map_err(promotion_failure)?;
            let text =
                if repeat { "the adapter pays, and was no standby" } else { "the adapter has taken over" };
            Ok(Report::new(text, json!({ "ready": true, "repeat": repeat })))
        }
        None => {
            let log = Log::start(if args.quiet { Level::WARN } else { Level::INFO });
            log.close(serve(args, json).await).map_err(|failure| failure.logged(true))?;
            Ok(Report::printed())
        }
    }
}

async fn serve(args: Args, json: bool) -> Result<(), Failure> {
    let Args { net, member, dir, listen, listen_http, standby, archive, .. } = args;
    let ((net, member), folder) = net.zip(member).zip(dir).expect("the parser requires them");
    let client = net.connect()?;
    let archive = archive.map(|url| Archived::new(&url, &client.network().genesis)).transpose()?;
    let archive = archive.map(|its| Arc::new(its) as Arc<dyn Archive>);
    let (network, version) = (client.network_id(), env!("CARGO_PKG_VERSION"));
    tracing::info!(%member, %network, version, standby, "starting");
    let options =
        Options { member, folder, listen, listen_http, is_standby: standby, timeout: net.timeout, archive };
    // A start reads the whole database, and is as safe to cut short as by a crash. So a signal ends it at once.
    let service = Service::open(client, options).await.map_err(start_failure)?;
    let (mut signals, url, http) = (StopSignals::catch()?, service.url(), service.http_url());
    let listening = Report::new(
        format!("listening at {url}"),
        json!({ "state": "listening", "url": url, "http_url": http }),
    );
    crate::output::print_report(&listening, json)?;
    service.run(signals.received()).await;
    Ok(())
}

fn promotion_failure(error: PromotionError) -> Failure {
    match error {
        PromotionError::NotNow(_) => Failure::not_now("unavailable", error),
        PromotionError::Unknown(_) => Failure::unknown("unknown", error),
    }
}

fn start_failure(error: StartError) -> Failure {
    match error {
        StartError::File(file) => file.into(),
        StartError::Key(error) => error.into(),
        StartError::TimeZone(_) => Failure::input("usage", error),
        StartError::Listen { .. } => Failure::not_now("system", error),
    }
}
