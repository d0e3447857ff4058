mod list;
mod motion;
pub mod newcomer;
mod now;
pub mod post;
mod resume;

pub use self::now::admit;
use switchyard_user_io::{Failure, Report};

use crate::user::signing::ApproveArgs;

/// Admit or retire a member by motion, list the members, post your addresses and certificates, or resume after a rollback
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    List(list::Args),
    Post(post::Args),
    Resume(resume::Args),
    Apply(newcomer::ApplyArgs),
    Propose(motion::ProposeArgs),
    Approve(ApproveArgs),
    Submit(motion::SubmitArgs),
    Join(newcomer::JoinArgs),
    Now(now::Args),
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::List(args) => list::run(args).await,
        Step::Post(args) => post::run(args).await,
        Step::Resume(args) => resume::run(args).await,
        Step::Apply(args) => newcomer::apply(args),
        Step::Propose(args) => motion::propose(args).await,
        Step::Approve(args) => args.approve::<switchyard_types::MembershipMotion>(),
        Step::Submit(args) => motion::submit(args).await,
        Step::Join(args) => newcomer::join(args).await,
        Step::Now(args) => now::run(args).await,
    }
}
