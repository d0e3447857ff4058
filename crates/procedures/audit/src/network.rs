//! Audits a running network.
//!
//! The report also counts each kind of operation, and names any validators that gave false answers.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use switchyard_client::{Client, Error};
use switchyard_node::survey::{View, survey};
use switchyard_types::{
    Digest, EpochChain, EpochNumber, Finality, Header, Height, RecoveryId, ValidatorId, ValidatorSet,
};
use switchyard_user_io::{Exit, Failure, Report};
use tokio::time::timeout;

use crate::Operations;
use crate::auditor::{Auditor, Flaw, Totals};
use crate::money::Money;
use crate::replay::{TURN_MAX, replay};
use crate::scratch::Scratch;
use crate::sources::{Ends, Stop, Turn, go_round};

/// A validator that takes longer is left out of the comparison.
const PATIENCE_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const STALE: &str = "it does not sign that it knows the last recovery";

#[derive(Serialize)]
pub struct Audit {
    /// None if no flaw was found, but the chain may go on beyond `height`.
    pub valid: Option<bool>,
    pub height: Height,
    hash: Digest,
    state_root: Digest,
    epochs: EpochNumber,
    #[serde(flatten)]
    pub totals: Totals,
    #[serde(flatten)]
    operations: Operations,
    currencies: Vec<Money>,
    /// Those that have signed for the block that was the newest when the audit began.
    pub agreeing: Vec<ValidatorId>,
    not_compared: Vec<ValidatorId>,
    pub problems: Vec<String>,
    /// False answers of so few validators that they show nothing about the chain.
    warnings: Vec<String>,
}

impl Audit {
    pub fn verdict(&self) -> &'static str {
        self.valid.map_or("incomplete", |valid| if valid { "valid" } else { "NOT VALID" })
    }

    /// It takes so many `witnesses` to show that a chain is whole.
    pub fn report(self, witnesses: usize) -> Report {
        let Audit { height, epochs, totals, .. } = self;
        let mut text = format!(
            "{}: {height} blocks, {totals}, {epochs} epochs\nstate root {}\n{} validators agree; {} could not be compared\n",
            self.verdict(),
            self.state_root,
            self.agreeing.len(),
            self.not_compared.len(),
        );
        text += &format!("operations: {}\n", self.operations);
        text.extend(self.currencies.iter().map(|money| money.text() + "\n"));
        text.extend(self.problems.iter().map(|problem| format!("problem: {problem}\n")));
        text.extend(self.warnings.iter().map(|warning| format!("warning: {warning}\n")));
        let exit = match self.valid {
            Some(true) => Exit::Done,
            Some(false) => Exit::Refused,
            None => {
                text += &format!(
                    "it takes {witnesses} validators that hear a quorum to show that this is the whole chain\n"
                );
                Exit::NotNow
            }
        };
        Report::new(text, self).exit(exit)
    }
}

/// With a `source`, the chain is fetched from that validator alone. The others must still agree with it, since one
/// validator's word does not show that its chain is the network's.
pub async fn audit(
    client: &Client,
    source: Option<ValidatorId>,
    patience: Duration,
) -> Result<Audit, Failure> {
    let genesis = client.whole_genesis().await?;
    crate::check_genesis(&genesis)?;
    source.map(|source| client.api(source)).transpose()?;
    let sources = &source.map_or_else(|| client.clone(), |source| client.only(source));
    let hasty = &client.with_timeout(patience.min(PATIENCE_MAX));
    let views = survey(client, patience.min(PATIENCE_MAX));
    // Without a quorum, nothing else would tell the client which chain is canonical.
    let recoveries = join_all(client.validators().map(|validator| hasty.knows_last_recovery(validator)));
    let views: Vec<_> = tokio::join!(views, recoveries).0.into_iter().flatten().collect();
    if views.is_empty() {
        return Err(Failure::not_now("unavailable", "no validator answers"));
    }
    // Without a quorum, nobody can say how far the chain reaches.
    let latest = once_caught_up(async || sources.latest_header().await).await.ok();
    let epochs = client.epochs();
    let release = switchyard_node::release();
    let require_rules =
        |epochs: &EpochChain| release.require(epochs.current().version).map_err(Failure::newer_format);
    require_rules(&epochs)?;
    let recovery = epochs.newest_recovery();
    let handoffs = epochs.handoffs().iter().map(|handoff| &handoff.header);
    let mut auditor = Auditor::new(&genesis, Scratch::new(*client.network_id())?, handoffs.chain(&latest));
    drop(genesis);
    let target = latest.map(|latest| latest.height);
    auditor.watch(views.iter().map(|view| Height(view.node.height)).chain(target));
    let ends = replay_from_all(sources, patience, &views, target, &mut auditor).await;
    require_rules(&auditor.epochs)?;
    let reached = auditor.newest().height;
    require_no_recovery_since(client, recovery)?;
    if !ends.is_flawed && target.is_some_and(|target| reached < target) {
        return Err(unserved(sources, reached.next(), ends).await);
    }
    let end = target.map_or(reached, |target| target.min(reached));
    let Comparison { agreeing, forks: mut problems, mut lies, stale } =
        compare(hasty, &views, end, &auditor).await;
    require_no_recovery_since(client, recovery)?;
    if lies.len() >= client.witnesses() {
        problems.append(&mut lies);
    }
    let currencies = auditor.money();
    problems.extend(currencies.iter().filter_map(Money::problem));
    let mut warnings = [lies, stale].concat();
    if ends.is_flawed { &mut problems } else { &mut warnings }.splice(..0, ends.flaws);
    let (is_whole, newest) = (target.is_some() && agreeing.len() >= client.witnesses(), auditor.newest());
    Ok(Audit {
        valid: Some(problems.is_empty()).filter(|is_flawless| is_whole || !is_flawless),
        height: newest.height,
        hash: newest.hash(),
        state_root: newest.state_root,
        epochs: auditor.epochs.current().config.number,
        totals: auditor.totals,
        operations: auditor.operations.clone(),
        currencies,
        not_compared: client.committee().validators().filter(|id| !agreeing.contains(id)).collect(),
        agreeing,
        problems,
        warnings,
    })
}

/// The audit would otherwise hold the canonical chain against the one that was given up.
fn require_no_recovery_since(client: &Client, newest: Option<RecoveryId>) -> Result<(), Failure> {
    let message = "there was a recovery during the audit: run it again";
    (client.epochs().newest_recovery() == newest)
        .then_some(())
        .ok_or_else(|| Failure::not_now("unavailable", message))
}

/// Whether what `validator` has shown may count against the chain. An honest one that has missed a recovery shows the
/// chain that was given up, and would make the liars' word enough.
async fn may_accuse(client: &Client, validator: ValidatorId) -> bool {
    client.knows_last_recovery(validator).await.unwrap_or(false)
}

/// An honest validator may be a moment behind.
async fn once_caught_up<T>(ask: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match ask().await {
            Err(Error::Behind { .. }) if began.elapsed() < PATIENCE_MAX => {
                tokio::time::sleep(RETRY_PAUSE).await
            }
            answer => return answer,
        }
    }
}

/// As far as `target`, or without one as far as any validator claims. It starts with the longest whole chain.
async fn replay_from_all(
    client: &Client,
    patience: Duration,
    views: &[View],
    target: Option<Height>,
    auditor: &mut Auditor,
) -> Ends {
    let node_of = |source| views.iter().find(|view| view.validator == source).map(|view| &view.node);
    let mut sources: Vec<_> = client.validators().collect();
    sources
        .sort_by_key(|source| Reverse(node_of(*source).map(|node| (node.oldest_height <= 1, node.height))));
    let (validators, mut pruners) = (sources.len(), ValidatorSet::default());
    let turn = async |source, is_patient| {
        let commit_wait_max = match is_patient {
            false => TURN_MAX,
            // Those that are left may all be liars.
            true if validators - pruners.len() < client.witnesses() => patience,
            true => Duration::MAX,
        };
        let client =
            client.for_bulk().with_timeout(if is_patient { patience } else { patience.min(PATIENCE_MAX) });
        let claimed = Height(node_of(source).map_or(0, |node| node.height));
        let before = auditor.newest().height;
        let stop = match replay(&client, source, target.unwrap_or(claimed), commit_wait_max, auditor).await {
            Ok(()) if target.is_some() => Stop::Done,
            Ok(()) => Stop::Unserved("it has no more".into()),
            Err(Stop::Flaw(_, flaw))
                if !matches!(flaw, Flaw::Diverged { .. }) && !may_accuse(&client, source).await =>
            {
                Stop::Unserved(format!("{STALE}, and {flaw}"))
            }
            Err(stop) => stop,
        };
        let has_gained = auditor.newest().height > before;
        if has_gained {
            pruners = ValidatorSet::default();
        }
        if matches!(stop, Stop::Pruned) {
            pruners.insert(source);
        }
        Turn { has_gained, stop }
    };
    go_round(sources, client.witnesses(), turn).await
}

/// Why block `needed` could not be had. It is pruned only if every validator says so, and signs that.
async fn unserved(client: &Client, needed: Height, Ends { flaws, stops, .. }: Ends) -> Failure {
    let doubts = stops.into_iter().filter_map(|(validator, stop)| match stop {
        Stop::Silent => Some(format!("validator {validator} has gone silent")),
        Stop::Unserved(reason) => Some(format!("validator {validator} does not serve it: {reason}")),
        _ => None,
    });
    let doubt = match flaws.into_iter().chain(doubts).next() {
        Some(doubt) => doubt,
        None => match client.block(needed).await {
            Err(Error::Pruned { .. }) => {
                let message = format!("an audit starts from the genesis, and block {needed} has been pruned");
                return Failure::refused("pruned", message);
            }
            Err(error) => error.to_string(),
            Ok(_) => "no validator serves the commits that lead to it".into(),
        },
    };
    Failure::not_now("unavailable", format!("the audit cannot go on to block {needed}: {doubt}"))
}

#[derive(Default)]
struct Comparison {
    agreeing: Vec<ValidatorId>,
    /// Each is proved by a certificate.
    forks: Vec<String>,
    lies: Vec<String>,
    /// The differing answers of validators that may have missed a recovery.
    stale: Vec<String>,
}

/// A block's hash covers every block before it and the state after it, so one block from each validator will do. One
/// that has not reached block `end` may be on another chain, but cannot agree.
async fn compare(client: &Client, views: &[View], end: Height, auditor: &Auditor) -> Comparison {
    let ask = async |View { validator, node, .. }: &View| match once_caught_up(async || {
        client.header_held_by(*validator, end).await
    })
    .await
    {
        Err(Error::Behind { .. }) if node.height < end.0 => {
            (Height(node.height), client.header_held_by(*validator, Height(node.height)).await)
        }
        answer => (end, answer),
    };
    let is_certified = |header: &Header, finality: &[u8]| {
        let proved =
            borsh::from_slice::<Finality>(finality).ok().and_then(|its| its.check(&auditor.epochs).ok());
        proved.is_some_and(|proved| proved.header(header.height) == Some(header))
    };
    let mut all = Comparison::default();
    let is_ours = |header: &Header, height: Height| auditor.header(height) == Some(header);
    let hear = async |view: &View| {
        let (height, answer) = ask(view).await;
        let differs = answer.as_ref().map_or_else(
            |error| matches!(error, Error::Wrong { .. }),
            |(header, _)| !is_ours(header, height),
        );
        (view.validator, height, answer, differs && !may_accuse(client, view.validator).await)
    };
    let mut asked: FuturesUnordered<_> = views.iter().map(hear).collect();
    // A liar can draw its answer out for minutes, so once enough agree, the rest get only a little longer.
    let mut left = Duration::MAX;
    while let (began, Ok(Some((validator, height, answer, is_stale)))) =
        (Instant::now(), timeout(left, asked.next()).await)
    {
        left = left.saturating_sub(began.elapsed());
        match answer {
            Ok((header, _)) if is_ours(&header, height) => {
                all.agreeing.extend((height == end).then_some(validator))
            }
            Ok((header, finality)) if header.height == height && is_certified(&header, &finality) => all
                .forks
                .push(format!("validator {validator} has another certified block at height {height}")),
            Ok(_) if is_stale => all
                .stale
                .push(format!("validator {validator} has another block at height {height}, and {STALE}")),
            Ok(_) => all.lies.push(format!("validator {validator} has another block at height {height}")),
            Err(error) if is_stale => all.stale.push(error.to_string()),
            Err(error @ Error::Wrong { .. }) => all.lies.push(error.to_string()),
            Err(_) => {}
        }
        if all.agreeing.len() >= client.witnesses() {
            left = left.min(2 * PATIENCE_MAX);
        }
    }
    all.agreeing.sort();
    all
}
