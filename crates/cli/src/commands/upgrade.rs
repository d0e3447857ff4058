//! The command `upgrade`.
//!
//! Only validators that are running count. When enough are ready but any announcement may be over 10 s old, the chain forgets
//! them all, and the validators announce again by themselves. For example, if 41 have announced and one of them is down,
//! `status` goes back to 40, and the activation waits for one more. An announcement is still only its validator's word.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde_json::json;
use switchyard_client::{Client, Error};
use switchyard_motions::MotionFile;
use switchyard_motions::upgrade::{require_open, version_after};
use switchyard_types::{
    Action, Activation, FormatVersion, Header, MemberOrder, TestKey, Threshold, ValidatorId,
};
use switchyard_user_io::{Failure, Report};

use super::order::{OrderOptions, Risks};
use crate::options::NetOptions;
use crate::user::sending::send;
use crate::user::signing::ApproveArgs;

const POLL: Duration = Duration::from_millis(200);

/// Activate the next version once enough validators run its release, by a motion that members approve
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a motion to activate a version, for members to approve
    Propose {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    Approve(ApproveArgs),
    /// Have an approved motion ordered, as any member. The version becomes active as soon as enough validators are ready
    Submit {
        /// Copies of one motion, whose approvals are joined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Write a motion to cancel the pending activation. It is approved and submitted like any other
    Cancel {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        net: NetOptions,
    },
    /// Test networks only: wait until enough validators are ready, then propose, approve, submit and wait for the version
    Now(Target),
}

#[derive(clap::Args)]
struct Target {
    /// The version to activate, which is the one after that in `status`
    #[arg(long, value_name = "VERSION")]
    to: u8,
    /// Go ahead once a quorum is ready (33 of 49), instead of 41 of 49. The network may then have no validator to spare
    #[arg(long)]
    quorum: bool,
    #[command(flatten)]
    net: NetOptions,
}

impl Target {
    fn motion(&self, newest: &Header) -> Activation {
        Activation {
            number: newest.motions,
            version: FormatVersion(self.to),
            threshold: Some(self.threshold()),
        }
    }

    fn threshold(&self) -> Threshold {
        if self.quorum { Threshold::Quorum } else { Threshold::Most }
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose { file, target } => {
            let client = target.net.connect()?;
            let newest = client.latest_header().await?;
            let motion = target.motion(&newest);
            require_open(&client, &motion, &newest).await?;
            MotionFile::propose(&client, &newest, motion, &file).await
        }
        Step::Approve(args) => args.approve::<Activation>(),
        Step::Submit { files, mut options } => {
            let order = MemberOrder::Activate(Box::new(options.take_motion(&files)?));
            options.give_made(|_, _| order, |_| Some(ValidatorId(0)), Risks::default()).await
        }
        Step::Cancel { file, net } => {
            let client = net.connect()?;
            let newest = client.latest_header().await?;
            let version = version_after(&client, &newest).await?.next();
            let motion = Activation { number: newest.motions, version, threshold: None };
            require_open(&client, &motion, &newest).await?;
            MotionFile::propose(&client, &newest, motion, &file).await
        }
        Step::Now(target) => now(&target.net.connect()?, &target).await,
    }
}

async fn now(client: &Client, target: &Target) -> Result<Report, Failure> {
    let test = client.network().genesis.test.ok_or(Error::NotTestNetwork)?;
    let (deadline, version) = (Instant::now() + target.net.timeout, FormatVersion(target.to));
    let motion = once_ready(client, target, deadline).await?;
    let (member, order) = (ValidatorId(0), MemberOrder::Activate(client.approved_by_all(motion)?.into()));
    let summary =
        send(client, &test.key(TestKey::Operator(member)).into(), None, Action::Member { member, order })
            .await?;
    if !summary.success {
        return Ok(summary.report());
    }
    let deadline = Instant::now() + target.net.timeout;
    while Instant::now() < deadline {
        // The motion has been carried, so a failed read must not end the command with "nothing was sent".
        if let Ok(newest) = client.latest_header().await
            && version_after(client, &newest).await.is_ok_and(|active| active >= version)
        {
            let epoch = newest.epoch_after();
            let json = json!({"version": version, "epoch": epoch});
            return Ok(Report::new(format!("epoch {epoch} runs version {version}"), json));
        }
        tokio::time::sleep(POLL).await;
    }
    let message = format!(
        "the motion is carried, but version {version} is not active yet: `switchyard status` follows it"
    );
    Err(Failure::unknown("unknown", message))
}

/// A validator that has just been upgraded takes a moment to say so.
async fn once_ready(client: &Client, target: &Target, deadline: Instant) -> Result<Activation, Failure> {
    let needed = target.threshold().among(client.committee());
    loop {
        let newest = client.latest_header().await?;
        let (motion, ready) = (target.motion(&newest), newest.rollout().ready.len());
        require_open(client, &motion, &newest).await?;
        if ready >= needed {
            return Ok(motion);
        }
        if Instant::now() >= deadline {
            let message =
                format!("{ready} validators are ready for version {}, and it takes {needed}", motion.version);
            return Err(Failure::not_now("not_enough_validators", message));
        }
        tokio::time::sleep(POLL).await;
    }
}
