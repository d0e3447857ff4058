mod auditor;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::Serialize;
use switchyard_api::{Cause, Refusal, Span};
use switchyard_client::{Client, Error};
use switchyard_harness::survey::{View, survey};
use switchyard_types::*;
use tokio::task::{JoinSet, spawn_blocking};

use self::auditor::{Auditor, Flaw, SignedCommit, Totals};
use crate::failure::{Exit, Failure};
use crate::options::NetOptions;
use crate::report::Report;

/// A validator that takes longer is left out of the comparison.
const PATIENCE_MAX: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Execute the whole chain again, check every signature, certificate and root, and compare the validators
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    net: NetOptions,
}

#[derive(Serialize)]
pub struct Audit {
    pub valid: bool,
    pub height: Height,
    hash: Digest,
    state_root: Digest,
    epochs: EpochNumber,
    #[serde(flatten)]
    pub totals: Totals,
    /// Those whose newest block, up to `height`, is that of the audited chain.
    pub agreeing: Vec<ValidatorId>,
    not_compared: Vec<ValidatorId>,
    pub problems: Vec<String>,
}

/// Why a validator's chain was not audited to its end.
enum Stop {
    Flaw(Flaw),
    Pruned,
    Unserved(String),
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let audit = audit(&client, args.net.validator, args.net.timeout).await?;
    let Audit { height, epochs, totals: Totals { transfers, certificates, largest_block, .. }, .. } = audit;
    let mut text = format!(
        "{}: {height} blocks, {transfers} transfers (at most {largest_block} in a block), {certificates} \
         certificates, {epochs} epochs\nstate root {}\n{} validators agree; {} could not be compared\n",
        if audit.valid { "valid" } else { "NOT VALID" },
        audit.state_root,
        audit.agreeing.len(),
        audit.not_compared.len(),
    );
    text.extend(audit.problems.iter().map(|problem| format!("problem: {problem}\n")));
    let exit = if !audit.valid {
        Exit::Refused
    } else if audit.agreeing.len() < client.witnesses() {
        text += &format!("it takes {} validators to show that this is the whole chain\n", client.witnesses());
        Exit::NotNow
    } else {
        Exit::Done
    };
    Ok(Report::new(text, audit).exit(exit))
}

pub async fn audit(client: &Client, only: Option<ValidatorId>, patience: Duration) -> Result<Audit, Failure> {
    let genesis = client.whole_genesis().await?;
    crate::protocols::check_genesis(&genesis)?;
    let views: Vec<_> = match only {
        Some(validator) => vec![View::of(client, validator).await?],
        None => survey(client, patience.min(PATIENCE_MAX)).await.into_iter().flatten().collect(),
    };
    let mut auditor = Auditor::new(&genesis);
    drop(genesis);
    let flaw = replay_from_any(&client.with_timeout(patience).for_bulk(), &views, &mut auditor).await?;
    let client = client.with_timeout(patience.min(PATIENCE_MAX));
    let (agreeing, disagreements) = compare(&client, &views, &auditor.hashes).await;
    let problems: Vec<_> = flaw.into_iter().chain(disagreements).collect();
    let newest = auditor.newest();
    Ok(Audit {
        valid: problems.is_empty(),
        height: newest.height,
        hash: newest.hash(),
        state_root: newest.state_root,
        epochs: auditor.epochs.current().config.number,
        totals: auditor.totals,
        not_compared: client.network().committee().validators().filter(|id| !agreeing.contains(id)).collect(),
        agreeing,
        problems,
    })
}

/// Starts with the validator that claims the longest whole chain, and goes on with the next if that one fails to
/// serve it. Returns the flaw that ended the replay, if any.
async fn replay_from_any(
    client: &Client,
    views: &[View],
    auditor: &mut Auditor,
) -> Result<Option<String>, Failure> {
    let mut sources: Vec<_> = views.iter().collect();
    sources.sort_by_key(|view| (view.node.oldest_height > 1, std::cmp::Reverse(view.node.height)));
    let mut failure = Failure::not_now("unavailable", "no validator answers");
    for View { validator, node, .. } in sources {
        match replay(client, *validator, Height(node.height), auditor).await {
            Ok(()) => return Ok(None),
            Err(Stop::Flaw(flaw)) => {
                let height = auditor.newest().height;
                return Ok(Some(format!(
                    "in what validator {validator} serves after block {height}, {flaw}"
                )));
            }
            Err(Stop::Pruned) => {
                let needed = auditor.newest().height.next();
                let message = format!("an audit starts from the genesis, and block {needed} has been pruned");
                failure = Failure::refused("pruned", message);
            }
            Err(Stop::Unserved(reason)) => {
                failure = Failure::not_now(
                    "unavailable",
                    format!("validator {validator} does not serve the chain: {reason}"),
                );
            }
        }
    }
    Err(failure)
}

async fn replay(
    client: &Client,
    source: ValidatorId,
    until: Height,
    auditor: &mut Auditor,
) -> Result<(), Stop> {
    if auditor.newest().height >= until {
        return Ok(());
    }
    let span = Span {
        from_height: auditor.newest().height.next().0,
        until_height: Some(until.0),
        ..Span::default()
    };
    let mut api = client.api(source).expect("it has answered");
    let mut commits = served(client, source, api.follow_commits(span)).await?.into_inner();
    let (network, threads) = (*client.network_id(), switchyard_harness::cores());
    let (mut checks, mut ended, mut shown) = (VecDeque::new(), false, Instant::now());
    while auditor.newest().height < until {
        while !ended && checks.len() < threads {
            match served(client, source, commits.message()).await? {
                Some(reply) => {
                    checks.push_back(spawn_blocking(move || SignedCommit::check(&network, &reply.commit)))
                }
                None => ended = true,
            }
        }
        let check = checks.pop_front().ok_or_else(|| Stop::Unserved("its stream ended early".into()))?;
        let commit = check.await.expect("a check does not panic");
        commit.and_then(|commit| auditor.apply(commit)).map_err(Stop::Flaw)?;
        if shown.elapsed() > PROGRESS_INTERVAL {
            note!("block {} of {until}", auditor.newest().height);
            shown = Instant::now();
        }
    }
    Ok(())
}

async fn served<T>(
    client: &Client,
    source: ValidatorId,
    call: impl Future<Output = tonic::Result<T>>,
) -> Result<T, Stop> {
    let answer =
        client.await_answer(source, call).await.ok_or_else(|| Stop::Unserved("it has gone silent".into()))?;
    answer.map_err(|status| match Refusal::from_status(&status) {
        Some(refusal) if refusal.cause() == Cause::Pruned => Stop::Pruned,
        _ => Stop::Unserved(status.message().into()),
    })
}

/// Returns those that agree with `hashes`, and what is wrong with those that do not. A block's hash covers
/// every block before it and the state after it, so one block from each will do.
async fn compare(client: &Client, views: &[View], hashes: &[Digest]) -> (Vec<ValidatorId>, Vec<String>) {
    let ask = |view: &View| {
        let (validator, client) = (view.validator, client.clone());
        let height = Height(view.node.height.min(hashes.len() as u64 - 1));
        async move { (validator, height, client.block_held_by(validator, height).await) }
    };
    let (mut agreeing, mut problems) = (Vec::new(), Vec::new());
    for (validator, height, answer) in views.iter().map(ask).collect::<JoinSet<_>>().join_all().await {
        match answer {
            Ok(hash) if hash == hashes[height.0 as usize] => agreeing.push(validator),
            Ok(_) => {
                problems.push(format!("validator {validator} has another certified block at height {height}"))
            }
            Err(error @ Error::Wrong { .. }) => problems.push(error.to_string()),
            Err(_) => {}
        }
    }
    agreeing.sort();
    (agreeing, problems)
}
