use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use switchyard_client::{Bookmark, Error, FeedBlock, Stopwatch};
use switchyard_types::{EffectKind, Height};
use switchyard_user_io::table::{Table, Untrusted};
use switchyard_user_io::{Failure, Report};

use crate::options::NetOptions;
use crate::output::{print_with, reader_gone};
use crate::user::holder::HolderOptions;
use crate::user::rows::{Cells, DETAIL_COLUMNS};
use crate::user::spool::SpooledList;

const COLUMNS: [&str; 11] =
    ["time", "height", "index", "id", "from", "to", "amount", "reference", "block", "kind", "status"];
/// Credits that have waited longer for the reader of the output get a new proof that their blocks are canonical.
const PRINT_DELAY_MAX: Duration = Duration::from_millis(500);

/// Follow incoming payments from a height, as CSV, with none left out. A hold is no credit until it is accepted
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    holder: HolderOptions,
    /// The first block to read. To resume, give the last height printed and skip the indexes that you have
    #[arg(long, value_name = "H")]
    from_height: Height,
    /// To resume: the `block` that was printed last, or `last_block`. It shows whether a recovery has undone it
    #[arg(long, value_name = "HASH")]
    last_block: Option<Bookmark>,
    /// Stop after this block. Without it, --json prints one object for each credit, a line each
    #[arg(long, value_name = "H")]
    until_height: Option<Height>,
    /// Also print debits, refusals and holds, those that wait for your answer too. `kind` tells them apart
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    tokio::select! {
        biased;
        followed = follow(args, json) => followed.map(|()| Report::printed()),
        failure = reader_gone() => Err(failure),
    }
}

async fn follow(args: Args, json: bool) -> Result<(), Failure> {
    let client = args.net.connect()?;
    let holder = args.holder.holder(&client).await?;
    let start = (args.from_height.max(Height(1)), args.last_block.clone());
    let mut feed = client.feed(holder, start.0, args.until_height, args.last_block).await?;
    let (mut printed, mut gathered) = (start.clone(), SpooledList::new());
    let (mut run, mut proved_at) = (Vec::new().into_iter(), Stopwatch::start());
    if !json {
        print(&Table::new(&[&COLUMNS[..], &DETAIL_COLUMNS].concat()).into_text())?;
    }
    loop {
        // Nothing that was gathered is printed beside an error.
        let (next_height, last_block) = if json && args.until_height.is_some() { &start } else { &printed };
        let resumable = |error: Error| match error {
            Error::GivenUp { .. } => Failure::from(error),
            _ => Failure::from(error).with("next_height", next_height).with("last_block", last_block),
        };
        let Some(FeedBlock { height, bookmark, mut rows }) = run.next() else {
            let blocks = match feed.next().await {
                // The user goes on after `kept_height`, so that must not lie beyond what was printed.
                Err(Error::GivenUp { kept_height, is_certain, .. }) if kept_height >= *next_height => {
                    let kept_height = Height(next_height.0 - 1);
                    let kept_block = match last_block {
                        Some(given) => given.clone(),
                        None => client.bookmark(kept_height).await.map_err(resumable)?,
                    };
                    Err(Error::GivenUp { kept_height, kept_block, is_certain })
                }
                blocks => blocks,
            };
            let Some(blocks) = blocks.map_err(resumable)? else { break };
            (run, proved_at) = (blocks.into_iter(), Stopwatch::start());
            continue;
        };
        rows.retain(|row| args.all || row.effect.kind == EffectKind::Credit);
        // A full pipe may outlast a recovery.
        if !rows.is_empty() && proved_at.elapsed() > PRINT_DELAY_MAX {
            match feed.confirm().await {
                // The feed then fails in turn if a block that was printed is among those given up.
                Err(Error::GivenUp { .. }) => {
                    feed.go_back(printed.0, printed.1.clone());
                    run = Vec::new().into_iter();
                    continue;
                }
                confirmed => proved_at = confirmed.map(|()| Stopwatch::start()).map_err(resumable)?,
            }
        }
        let block = &bookmark.to_string();
        printed = (height.next(), Some(bookmark));
        let shown = rows.iter().map(|row| Shown { cells: Cells::of(row), block });
        match (json, args.until_height) {
            (false, _) => print(&as_csv(shown))?,
            (true, None) => print(&shown.map(|row| format!("{}\n", json!(row))).collect::<String>())?,
            (true, Some(_)) => gathered.extend(shown)?,
        }
    }
    if !json {
        return Ok(());
    }
    print_with(|out| {
        write!(out, r#"{{"credits":["#)?;
        gathered.copy_to(out)?;
        writeln!(out, r#"],"last_block":{},"next_height":{}}}"#, json!(printed.1), printed.0)
    })
}

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    cells: Cells<'a>,
    block: &'a str,
}

fn print(lines: &str) -> Result<(), Failure> {
    print_with(|out| out.write_all(lines.as_bytes()))
}

fn as_csv<'a>(rows: impl Iterator<Item = Shown<'a>>) -> String {
    let mut table = Table::headless();
    for Shown { cells, block } in rows {
        let Cells { kind, time, height, index, id, from, to, amount, status, reference, .. } = &cells;
        table.push((
            time,
            height,
            index,
            id,
            from,
            to,
            amount,
            Untrusted(reference),
            block,
            kind,
            status,
            cells.details(),
        ));
    }
    table.into_text()
}
