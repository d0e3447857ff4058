mod archived;
mod layout;
mod sink;

use std::path::PathBuf;

use switchyard_user_io::{Failure, Report};

use self::layout::Shown;
use self::sink::Sink;
use crate::options::{ArchiveOption, NetOptions};
use crate::user::holder::HolderOptions;
use crate::user::period::PeriodOptions;

/// Rows are laid out and written so many at a time.
const PIECE_ROWS: usize = 512;

/// List debits, credits, holds and refusals as CSV, between opening and closing balances
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    holder: HolderOptions,
    #[command(flatten)]
    period: PeriodOptions,
    /// Write the CSV here instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
    #[command(flatten)]
    source: ArchiveOption,
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    if let Some(url) = &args.source.archive {
        let offline = args.net.open_archive(url).await?;
        let holder = args.holder.among(offline.archive.epochs().current().committee())?;
        return archived::run(
            &offline,
            holder,
            (args.period.since, args.period.until.0),
            Sink::new(args.out.as_deref(), json)?,
        );
    }
    let (client, period) = (args.net.connect()?, args.period);
    let holder = args.holder.holder(&client).await?;
    let mut sink = Sink::new(args.out.as_deref(), json)?;
    let statement = client.statement(holder, period.since, period.until.0).await;
    let mut statement = statement.map_err(|error| period.explain(error))?;
    sink.push(&(layout::header() + &layout::position(&statement, "opening", &statement.opening)))?;
    while let Some(rows) = statement.next().await? {
        for piece in rows.chunks(PIECE_ROWS) {
            sink.push_rows(&Vec::from_iter(piece.iter().map(|row| Shown::of(&statement, row))))?;
        }
    }
    sink.push(&layout::position(&statement, "closing", &statement.closing))?;
    sink.finish(layout::totals(&statement))
}
