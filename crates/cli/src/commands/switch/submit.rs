//! Setting a motion against the running network.

use std::path::PathBuf;

use serde_json::json;
use switchyard_client::now;
use switchyard_motions::members::live_generation;
use switchyard_motions::words::describe_motion;
use switchyard_motions::{MotionFile, OTHER_GENERATION, switch as prospects};
use switchyard_types::limits::EMPTY_BLOCKS_MAX;
use switchyard_types::{MemberOrder, Motion, Outcome, ValidatorId};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Failure, Report};

use crate::commands::order::{OrderOptions, Risks};
use crate::options::NetOptions;

/// List a motion's approvals, who can run its protocol, and when the switch would come
#[derive(clap::Args)]
pub struct ShowArgs {
    /// Copies of one motion, whose approvals are joined
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
}

/// Have an approved motion ordered, if enough validators are live and can run its protocol
#[derive(clap::Args)]
pub struct SubmitArgs {
    /// Copies of one motion, whose approvals are joined
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    options: OrderOptions,
    /// Go ahead although some validators lack the protocol, and will halt at the switch
    #[arg(long)]
    leave_behind: bool,
}

pub async fn show(args: ShowArgs) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let genesis = &client.network().genesis;
    let file = MotionFile::<Motion>::load_all(&args.files, genesis)?;
    let is_current = file.generation() == live_generation(&client).await?;
    let ((_, needed), MotionFile { motion, approvals, .. }) = (file.count(genesis), file);
    let switch = &motion.switch;
    let newest = client.latest_header().await?;
    let support = client.support(switch, &newest).await?;
    let (state, comment) =
        match prospects::obstacle(&motion, &newest, &prospects::running(&client, &newest).await?) {
            _ if !motion.cancel && newest.pending_switch.as_ref() == Some(switch) => {
                ("pending", "it has been ordered".into())
            }
            Some((outcome, reason)) => (outcome.name(), reason),
            None if !is_current => (Outcome::Lapsed.name(), OTHER_GENERATION.into()),
            None if approvals.len() < needed => ("open", "it needs more approvals".into()),
            None => ("approved", "any member can submit it".into()),
        };
    let missing = client.committee().validators().filter(|member| !approvals.contains_key(member));
    let mut text = format!(
        "motion      {}\nstate       {state}: {comment}\napprovals   {} of the {needed} needed{}\nvalidators  {}\n",
        describe_motion(&motion),
        approvals.len(),
        prospects::listed("missing", missing),
        prospects::describe_support(client.committee(), switch, &support),
    );
    let mut json = json!({
        "protocol": switch.protocol, "model": switch.model, "height": switch.height, "cancel": motion.cancel,
        "state": state, "chain_height": newest.height,
        "approvals": approvals.len(), "approvals_needed": needed, "approved_by": approvals.keys().collect::<Vec<_>>(),
        "able": support.able.iter().collect::<Vec<_>>(), "able_needed": support.needed,
        "lacking": support.lacking.iter().collect::<Vec<_>>(),
    });
    if ["pending", "open", "approved"].contains(&state) {
        let wait = prospects::time_to(&client, switch.height).await?;
        let time = wait.map(|wait| show_time(now() + wait));
        let proviso = if newest.pending_switch.is_some() { "" } else { ", if submitted now" };
        let when = wait.zip(time.as_ref()).map_or_else(
            || {
                format!(
                    "not at the present pace: only the last {EMPTY_BLOCKS_MAX} blocks come without traffic"
                )
            },
            |(wait, time)| format!("in about {} s, at {time}{proviso}", wait.as_secs()),
        );
        text += &format!("expected    {when}; the chain is at {}\n", newest.height);
        (json["expected_in_s"], json["expected_at"]) =
            (json!(wait.map(|wait| wait.as_secs_f64())), json!(time));
    }
    Ok(Report::new(text, json))
}

pub async fn submit(SubmitArgs { files, mut options, leave_behind }: SubmitArgs) -> Result<Report, Failure> {
    let approved = options.take_motion::<Motion>(&files)?;
    let switch = Report::new("", json!({"switch": approved.motion.switch}));
    let (order, risks) =
        (MemberOrder::Switch(Box::new(approved)), Risks { leave_behind, ..Risks::default() });
    Ok(options.give_made(|_, _| order, |_| Some(ValidatorId(0)), risks).await?.followed_by(switch))
}
