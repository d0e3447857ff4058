//! The command `stop`. It needs nothing of the validator but its status page and a signal, so it stops release 0.8.0 too.

mod process;
mod turns;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde_json::json;
use switchyard_engine::{EngineStatus, Phase};
use switchyard_node::Config;
use switchyard_types::ValidatorId;
use switchyard_user_io::values::seconds;
use switchyard_user_io::{Failure, Report};
use tokio::time::{sleep, timeout};

use self::process::{Process, page_at};
use self::turns::Outlook;
use crate::commands::node::node_failure;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A status that may be older than this could miss the stops of the present turn.
const STATUS_AGE_MAX: Duration = Duration::from_millis(500);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// Stop the validator on this machine as soon as the network can spare it. Members who all use this never stop too many at once
#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only say whether the network could spare it now. That reserves no turn
    #[arg(long)]
    check: bool,
    /// How many more failures the network must bear afterwards [default: half of all that it bears, so 8 among 49]
    #[arg(long, value_name = "N")]
    spare: Option<usize>,
    /// How long to wait for a turn
    #[arg(long, value_name = "SECONDS", default_value = "3600", value_parser = seconds)]
    timeout: Duration,
}

enum Verdict {
    /// The network does without it already.
    Idle,
    Sparable(Box<(Outlook, EngineStatus)>),
    Wait(Failure),
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let config = Config::load(&args.config).map_err(node_failure)?;
    let me = config.validator;
    let report = |text: &str, stopped: bool| {
        Ok(Report::new(
            format!("validator {me} {text}"),
            json!({ "validator": me, "safe": true, "stopped": stopped }),
        ))
    };
    let Some(process) = Process::find(&config)? else {
        let page = timeout(ANSWER_PATIENCE, page_at(config.listen.http)).await;
        if matches!(page, Ok(None)) {
            return report("is not running", true);
        }
        let advice = "the validator seems to run, but its process is out of reach: run this as its user, and in its container";
        return Err(Failure::not_now("system", advice));
    };
    if args.check {
        return match judge(&process, me, args.spare).await {
            Verdict::Wait(failure) => Err(failure),
            _ => report("can be spared now", false),
        };
    }
    await_turn(&process, me, &args).await?;
    if process.is_running() {
        process.terminate()?;
    }
    while process.is_running() {
        sleep(POLL_INTERVAL / 10).await;
    }
    report("has stopped", true)
}

async fn await_turn(process: &Process, me: ValidatorId, args: &Args) -> Result<(), Failure> {
    let (deadline, mut said) = (Instant::now() + args.timeout, String::new());
    // The time in the last status, and when that was asked for. A status with a later time is younger than that request.
    let mut last = None;
    while process.is_running() {
        let asked = Instant::now();
        let obstacle = match judge(process, me, args.spare).await {
            Verdict::Idle => break,
            Verdict::Sparable(found) => {
                let (outlook, status) = *found;
                let before = last.replace((status.wall_time, asked));
                let is_fresh =
                    before.is_some_and(|(time, at)| time < status.wall_time && at.elapsed() < STATUS_AGE_MAX);
                if is_fresh && outlook.is_turn_of(me, status.wall_time) {
                    break;
                }
                Failure::not_now("too_soon", "its turn to stop has not come yet")
            }
            Verdict::Wait(failure) => failure,
        };
        if Instant::now() >= deadline {
            return Err(obstacle);
        }
        if said != obstacle.message() {
            said = obstacle.message().into();
            note!("waiting: {said}");
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn judge(process: &Process, me: ValidatorId, spare: Option<usize>) -> Verdict {
    let page = timeout(ANSWER_PATIENCE, process.page()).await.ok().flatten();
    let Some(page) = page.filter(|page| page.validator == Some(me)) else {
        return Verdict::Wait(Failure::not_now("unavailable", "the validator's status page does not answer"));
    };
    let Some(status) = page.engine.filter(|status| status.phase == Phase::Voting) else {
        return Verdict::Idle;
    };
    let outlook = Outlook::of(&status, spare);
    if outlook.can_spare(me) {
        return Verdict::Sparable(Box::new((outlook, status)));
    }
    let down = Vec::from_iter(outlook.down.iter().filter(|other| **other != me));
    let message = match outlook.allowed {
        0 => "the network cannot spare any validator, so a stop stalls it or leaves too few to spare".into(),
        allowed => {
            let listed = Vec::from_iter(down.iter().map(ToString::to_string)).join(", ");
            format!(
                "at most {allowed} may be down after a stop, and these validators are down or behind already: {listed}"
            )
        }
    };
    Verdict::Wait(Failure::not_now("not_enough_validators", message).with("down", down))
}
