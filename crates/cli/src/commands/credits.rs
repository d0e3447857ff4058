use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use serde_json::{Value, json};
use switchyard_client::{Bookmark, Cause, Client, Error, FinalBlock, Holder, Movement, Proofs, Stopwatch};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::output::{print_with, reader_gone};
use crate::report::Report;
use crate::user::holder::HolderOptions;
use crate::user::spool::Spool;
use crate::user::table::{Table, Untrusted};
use crate::user::values::show_time;

const COLUMNS: [&str; 9] = ["time", "height", "index", "id", "from", "to", "amount", "reference", "block"];
/// Credits that have waited longer for the reader of the output get a new proof that their blocks stand.
const PRINT_DELAY_MAX: Duration = Duration::from_millis(500);

/// The next block to print, and the one before it.
type Place = (Height, Option<Bookmark>);

/// Follow incoming payments from a height, as CSV. Whole blocks are checked, so none can be left out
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
    let holder = args.holder.holder(&client.network().genesis)?;
    match holder {
        Holder::Member(member) => client.confirm_founding_accounts(member).await?,
        Holder::Account(account) if account.0 < client.network().genesis.account_count() => {}
        Holder::Account(account) => client.account(account, None).await.map(drop)?,
    }
    let mut payees = Payees { client: &client, holder, members: HashMap::new() };
    let follow_from = |(next_height, last_block): &Place| match last_block.clone() {
        Some(last_block) => client.resume(*next_height, last_block),
        None => client.follow(*next_height),
    };
    let start = (args.from_height.max(Height(1)), args.last_block.clone());
    let (mut follower, mut printed) = (follow_from(&start), start.clone());
    let (mut run, mut proved_at) = (VecDeque::new(), Stopwatch::start());
    let (mut gathered, mut separators) = (Spool::new(), std::iter::once("").chain(std::iter::repeat(",")));
    if !json {
        print(&Table::new(&COLUMNS).into_text())?;
    }
    while args.until_height.is_none_or(|last| printed.0 <= last) {
        // Nothing that was gathered is printed beside an error.
        let (next_height, last_block) = if json && args.until_height.is_some() { &start } else { &printed };
        let resumable = |error: Error| match error {
            Error::GivenUp { .. } => Failure::from(error),
            _ => Failure::from(error).with("next_height", next_height).with("last_block", last_block),
        };
        let Some((FinalBlock { block: Block { header, entries }, .. }, bookmark)) = run.pop_front() else {
            (run, proved_at) = (follower.next_blocks().await.map_err(resumable)?.into(), Stopwatch::start());
            continue;
        };
        let movements = entries.iter().flat_map(|entry| Movement::all_in(entry, &header));
        let known = payees.members.len();
        let credits =
            payees.keep_credits(movements.filter(|movement| movement.outcome.is_success()).collect());
        let credits = credits.await;
        // Looking up payees may outlast a recovery, which may have undone their accounts too. So may a full pipe.
        let may_be_undone = match &credits {
            Ok(credits) => {
                payees.members.len() > known || !credits.is_empty() && proved_at.elapsed() > PRINT_DELAY_MAX
            }
            Err(error) => error.is_refusal(Cause::NotFound),
        };
        if may_be_undone {
            match follower.confirm(run.back().map_or(&header, |(last, _)| &last.block.header)).await {
                // A new follower fails in turn if a block that was printed is among those given up.
                Err(Error::GivenUp { .. }) => {
                    (follower, run) = (follow_from(&printed), VecDeque::new());
                    continue;
                }
                confirmed => proved_at = confirmed.map(|()| Stopwatch::start()).map_err(resumable)?,
            }
        }
        let (credits, block) = (credits.map_err(resumable)?, bookmark.to_string());
        printed = (header.height.next(), Some(bookmark));
        let objects = credits.iter().map(|credit| as_json(credit, &block));
        match (json, args.until_height) {
            (false, _) => print(&as_csv(&credits, &block))?,
            (true, None) => print(&objects.map(|credit| format!("{credit}\n")).collect::<String>())?,
            (true, Some(_)) => {
                let items = objects.zip(&mut separators).map(|(credit, comma)| format!("{comma}{credit}"));
                gathered.push(&items.collect::<String>())?;
            }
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

fn print(lines: &str) -> Result<(), Failure> {
    print_with(|out| out.write_all(lines.as_bytes()))
}

fn as_csv(credits: &[Movement], block: &str) -> String {
    let mut table = Table::headless();
    for Movement { header, index, id, transfer: Transfer { from, to, amount, reference }, .. } in credits {
        table.push((
            show_time(header.time),
            header.height,
            index,
            id.to_string(),
            from,
            to,
            amount,
            Untrusted(reference),
            block,
        ));
    }
    table.into_text()
}

fn as_json(Movement { header, index, id, transfer, .. }: &Movement, block: &str) -> Value {
    json!({
        "time": show_time(header.time), "height": header.height, "index": index, "id": id.to_string(),
        "from": transfer.from, "to": transfer.to, "amount": transfer.amount, "reference": transfer.reference,
        "block": block,
    })
}

struct Payees<'a> {
    client: &'a Client,
    holder: Holder,
    /// Of accounts opened after the genesis. An account never changes its member.
    members: HashMap<AccountId, ValidatorId>,
}

impl Payees<'_> {
    async fn keep_credits<'m>(&mut self, mut settled: Vec<Movement<'m>>) -> Result<Vec<Movement<'m>>, Error> {
        match self.holder {
            Holder::Account(account) => settled.retain(|movement| movement.transfer.to == account),
            Holder::Member(member) => {
                self.look_up(settled.iter().map(|movement| movement.transfer.to)).await?;
                settled.retain(|movement| self.member_of(movement.transfer.to) == Some(member));
            }
        }
        Ok(settled)
    }

    fn member_of(&self, account: AccountId) -> Option<ValidatorId> {
        self.client.network().member_of(account).or_else(|| self.members.get(&account).copied())
    }

    async fn look_up(&mut self, accounts: impl Iterator<Item = AccountId>) -> Result<(), Error> {
        let mut new: Vec<_> = accounts.filter(|account| self.member_of(*account).is_none()).collect();
        new.sort_unstable();
        new.dedup();
        if !new.is_empty() {
            let states = self.client.accounts(&new, None, Proofs::Checked).await?.accounts;
            self.members.extend(new.into_iter().zip(states.iter().map(|state| state.member)));
        }
        Ok(())
    }
}
