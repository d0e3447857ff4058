//! The command `audit`.

use switchyard_audit::{archived, audit};
use switchyard_types::Height;
use switchyard_user_io::{Failure, Report};

use crate::options::{ArchiveOption, NetOptions};

/// Execute the whole chain again, check every signature, certificate and root, and compare the validators
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    net: NetOptions,
    #[command(flatten)]
    source: ArchiveOption,
    #[command(flatten)]
    archived: Options,
}

#[derive(clap::Args)]
struct Options {
    /// With --archive, the first block to audit
    #[arg(long, value_name = "HEIGHT", requires = "archive")]
    from_height: Option<Height>,
    /// With --archive, the last block to audit [default: the archive's newest]
    #[arg(long, value_name = "HEIGHT", requires = "archive")]
    until_height: Option<Height>,
    /// With --archive, about how much memory the ledgers may take that are executed side by side
    #[arg(long, value_name = "GIB", default_value_t = 8)]
    memory_gib: u32,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    if let Some(url) = &args.source.archive {
        let Options { from_height, until_height, memory_gib } = args.archived;
        return archived::run(
            &args.net.open_archive(url).await?,
            &archived::Options { from_height, until_height, memory_gib },
        );
    }
    let NetOptions { validator: source, timeout, .. } = args.net;
    let client = NetOptions { validator: None, ..args.net }.connect()?;
    Ok(audit(&client, source, timeout).await?.report(client.witnesses()))
}
