use std::path::PathBuf;

use switchyard_motions::MotionFile;
use switchyard_motions::members::{require_operator_change_open, require_seat};
use switchyard_types::{MemberOrder, OperatorChange, PublicKey, ValidatorId};
use switchyard_user_io::{Failure, Report, values};

use super::order::{OrderOptions, Risks, Storing};
use crate::options::NetOptions;
use crate::user::signing::ApproveArgs;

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

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose { file, member, public_key, net } => {
            let client = net.connect()?;
            let member = require_seat(&client, member).await?;
            let newest = client.latest_header().await?;
            let change = OperatorChange { number: newest.motions, member, key: public_key };
            require_operator_change_open(&client, &change, &newest).await?;
            MotionFile::propose(&client, &newest, change, &file).await
        }
        Step::Approve(args) => args.approve::<OperatorChange>(),
        Step::Submit { files, storing, mut options } => {
            let order = MemberOrder::ChangeOperator(Box::new(options.take_motion(&files)?));
            options.storing(storing).give_made(|_, _| order, |_| Some(ValidatorId(0)), Risks::default()).await
        }
    }
}
