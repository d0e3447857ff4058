use std::path::PathBuf;

use switchyard_client::Client;
use switchyard_types::*;

use super::order::{OrderOptions, Risks, Storing};
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::motion_file::{ApproveArgs, Business, MotionFile};
use crate::user::receipts::describe_operator_change;
use crate::user::signing::{operators_after, require_seat};
use crate::user::values;

/// Replace a member's operator key, by a motion that members approve. It does not take the old key
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a motion to replace an operator key, for members to approve
    Propose {
        /// The file to write
        file: PathBuf,
        /// The member whose key is replaced
        #[arg(long, value_name = "M")]
        member: ValidatorId,
        /// Its new operator key
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        net: NetOptions,
    },
    Approve(ApproveArgs),
    /// Have an approved motion ordered, as any member. It waits a few seconds for the new key to hold, and stores the checkpoint
    Submit {
        /// Copies of one motion, whose approvals are joined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        storing: Storing,
        #[command(flatten)]
        options: OrderOptions,
    },
}

impl Business for OperatorChange {
    const FORMAT: &str = "switchyard operator change";

    fn describe(&self) -> String {
        describe_operator_change(self)
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose { file, member, public_key, net } => {
            let client = net.connect()?;
            let member = require_seat(&client, member).await?;
            let newest = client.latest_header().await?;
            let change = OperatorChange { number: newest.motions, member, key: public_key };
            require_open(&client, &change, &newest).await?;
            MotionFile::propose(&client, &newest, change, &file).await
        }
        Step::Approve(args) => MotionFile::<OperatorChange>::approve(args),
        Step::Submit { files, storing, mut options } => {
            let order = MemberOrder::ChangeOperator(Box::new(options.take_motion(&files)?));
            options.storing(storing).give_made(|_, _| order, |_| Some(ValidatorId(0)), Risks::default()).await
        }
    }
}

/// Says why the ledger would refuse the motion, before members spend time on it or its name is used up.
pub async fn require_open(client: &Client, change: &OperatorChange, newest: &Header) -> Result<(), Failure> {
    let operators = operators_after(client, newest).await?;
    let is_taken = operators.contains(&change.key) || client.epochs().current().keys.contains(&change.key);
    let (outcome, reason) = match () {
        _ if change.number != newest.motions => {
            (Outcome::Lapsed, "a motion has been carried since this one was written")
        }
        _ if is_taken || change.key.is_weak() => {
            (Outcome::WeakKey, "the key is in use already, or anyone could sign for it")
        }
        _ => return Ok(()),
    };
    Err(Failure::refused(outcome.name(), reason))
}
