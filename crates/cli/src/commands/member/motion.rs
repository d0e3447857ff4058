//! The motion that admits or retires a member, and the checks before it is sent.

use std::path::PathBuf;

use switchyard_motions::MotionFile;
use switchyard_motions::members::{admission, await_epoch_end, require_open};
use switchyard_types::{Header, MemberOrder, MembershipChange, MembershipMotion, ValidatorId};
use switchyard_user_io::{Document, Failure, Report};

use super::newcomer::ApplicationFile;
use crate::commands::order::{OrderOptions, Risks, Storing};
use crate::options::NetOptions;

/// Write a motion to admit or retire one member, for members to approve
#[derive(clap::Args)]
pub struct ProposeArgs {
    /// The file to write
    file: PathBuf,
    /// Admit the newcomer that wrote this file with `member apply`
    #[arg(long, value_name = "APPLICATION", conflicts_with_all = ["retire", "successor"], required_unless_present = "retire")]
    admit: Option<PathBuf>,
    #[command(flatten)]
    leaving: Leaving,
    #[command(flatten)]
    net: NetOptions,
}

#[derive(clap::Args)]
pub struct Leaving {
    /// Retire this member. Its accounts are frozen, unless it has a successor
    #[arg(long, value_name = "M")]
    retire: Option<ValidatorId>,
    /// The member that takes over the care of the leaver's accounts. A later motion can still name one
    #[arg(long, value_name = "M", requires = "retire")]
    successor: Option<ValidatorId>,
}

/// Have an approved motion ordered, as any member. It takes effect with the next epoch, within seconds
#[derive(clap::Args)]
pub struct SubmitArgs {
    /// Copies of one motion, whose approvals are joined
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    storing: Storing,
    #[command(flatten)]
    options: OrderOptions,
}

impl Leaving {
    pub fn motion(&self, newest: &Header) -> MembershipMotion {
        let (member, successor) = (self.retire.expect("one option is required"), self.successor);
        MembershipMotion { number: newest.motions, member, change: MembershipChange::Retire { successor } }
    }
}

pub async fn propose(args: ProposeArgs) -> Result<Report, Failure> {
    let (application, client) =
        (args.admit.as_deref().map(ApplicationFile::read).transpose()?, args.net.connect()?);
    let newest = await_epoch_end(&client).await?;
    let motion = match application {
        Some(file) => admission(&client, &newest, file.application),
        None => args.leaving.motion(&newest),
    };
    require_open(&client, &motion, &newest).await?;
    MotionFile::propose(&client, &newest, motion, &args.file).await
}

pub async fn submit(SubmitArgs { files, storing, mut options }: SubmitArgs) -> Result<Report, Failure> {
    let approved = options.take_motion::<MembershipMotion>(&files)?;
    let sender = approved.approvals.first().map(|(member, _)| *member);
    options
        .storing(storing)
        .give_made(|_, _| MemberOrder::ChangeMembers(approved.into()), |_| sender, Risks::default())
        .await
}
