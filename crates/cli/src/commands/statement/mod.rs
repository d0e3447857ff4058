mod archived;
mod layout;
mod sink;

use std::path::PathBuf;

use switchyard_client::{Error, now};
use switchyard_types::*;

use self::layout::Shown;
use self::sink::Sink;
use crate::failure::Failure;
use crate::offline::{ArchiveOption, Offline};
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::holder::HolderOptions;
use crate::user::values;

/// Rows are laid out and written so many at a time.
const PIECE_ROWS: usize = 512;

/// List debits, credits, holds and refusals as CSV, between opening and closing balances
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    holder: HolderOptions,
    /// The first moment covered: 2027-01-31 (UTC), 2027-01-31T17:00:00+01:00, or now
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    since: Timestamp,
    /// The first moment not covered, which must have passed
    #[arg(long, value_name = "TIME", value_parser = until)]
    until: Until,
    /// Write the CSV here instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
    #[command(flatten)]
    source: ArchiveOption,
}

/// None stands for now.
#[derive(Clone, Copy)]
struct Until(Option<Timestamp>);

fn until(text: &str) -> Result<Until, String> {
    (text != "now").then(|| values::time(text)).transpose().map(Until)
}

fn empty_period() -> Failure {
    Failure::input("usage", "--until is the first moment not covered, so it must be after --since")
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    if let Some(url) = &args.source.archive {
        let offline = Offline::open(&args.net, url).await?;
        let holder = args.holder.among(offline.archive.epochs().current().committee())?;
        return archived::run(
            &offline,
            holder,
            (args.since, args.until.0),
            Sink::new(args.out.as_deref(), json)?,
        );
    }
    let (client, Until(until)) = (args.net.connect()?, args.until);
    let holder = args.holder.holder(&client).await?;
    let mut sink = Sink::new(args.out.as_deref(), json)?;
    let mut statement = client.statement(holder, args.since, until).await.map_err(|error| match error {
        Error::Invalid(_) => empty_period(),
        Error::Behind { .. } if until > Some(now()) => {
            Failure::not_now("behind", "--until is still to come: for a statement so far, give --until now")
        }
        error => error.into(),
    })?;
    sink.push(&(layout::header() + &layout::position(&statement, "opening", &statement.opening)))?;
    while let Some(rows) = statement.next().await? {
        for piece in rows.chunks(PIECE_ROWS) {
            sink.push_rows(&Vec::from_iter(piece.iter().map(|row| Shown::of(&statement, row))))?;
        }
    }
    sink.push(&layout::position(&statement, "closing", &statement.closing))?;
    sink.finish(layout::totals(&statement))
}
