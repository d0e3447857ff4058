use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;

use switchyard_node::observer::{self, Options};
use switchyard_node::test_keys::ACCOUNT_KEYS_FILE;
use switchyard_user_io::{Failure, Report};

/// Run an observer, which checks the whole chain and serves reads, but has no key and never votes
#[derive(clap::Args)]
pub struct Args {
    /// The folder with the network's genesis.json and network.toml, and any TLS files by which to reach the sources
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    net: PathBuf,
    /// The observer's own folder, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Follow this observer, and connect to no validator. Repeat it to fail over
    #[arg(long, value_name = "HOST:PORT")]
    source: Vec<String>,
    /// Where to listen for clients. Off loopback it needs `keygen --observer-tls`
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7301")]
    listen_api: SocketAddr,
    /// Where to serve metrics and health probes
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7302")]
    listen_http: SocketAddr,
    /// Admit the institutions that these members sponsor, each to its own accounts and lines
    #[arg(long, value_name = "MEMBERS", value_delimiter = ',')]
    sponsors: Vec<switchyard_types::ValidatorId>,
    /// Delete history that is older than this [default: keep all]
    #[arg(long, value_name = "SECONDS")]
    prune_after_seconds: Option<NonZeroU64>,
    /// Write the chain to this archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Start from this archive and catch up from it, without writing to it
    #[arg(long, value_name = "URL", conflicts_with = "archive")]
    from_archive: Option<String>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    let options = Options {
        account_keys: Some(args.net.join(ACCOUNT_KEYS_FILE)).filter(|path| path.exists()),
        net: args.net,
        folder: args.dir,
        sources: args.source,
        sponsors: args.sponsors,
        api: args.listen_api,
        http: args.listen_http,
        prune_after_seconds: args.prune_after_seconds,
        writes_archive: args.archive.is_some(),
        archive: args.archive.or(args.from_archive),
    };
    super::node::serve(|| observer::run(&options))
}
