//! The command `switch`.
//!
//! `show` lists the approvals, the validators that can run the protocol, the expected time and the motion's state:
//!
//! | `state` | Meaning |
//! |---|---|
//! | `open` | It needs more approvals. |
//! | `approved` | Any member can submit it. |
//! | `pending` | It is on the chain, which has not yet reached its height. |
//! | `lapsed` | Since it was written, a motion has been carried or a switch has been made, perhaps this one. |
//! | `height_passed`, `switch_pending`, `unsuitable_protocol` | The height is too near, another switch is pending, or the protocol is already running. |

mod draft;
mod now;
mod submit;

use switchyard_types::{FaultModel, Height, Motion, Switch};
use switchyard_user_io::{Failure, Report};

use crate::user::signing::ApproveArgs;

/// Change the consensus protocol, by a motion that members approve
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Propose(draft::ProposeArgs),
    Approve(ApproveArgs),
    Show(submit::ShowArgs),
    Submit(submit::SubmitArgs),
    Cancel(draft::CancelArgs),
    Now(now::Args),
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose(args) => draft::propose(args).await,
        Step::Approve(args) => args.approve::<Motion>(),
        Step::Show(args) => submit::show(args).await,
        Step::Submit(args) => submit::submit(args).await,
        Step::Cancel(args) => draft::cancel(args).await,
        Step::Now(args) => now::run(args).await,
    }
}

/// Which protocol, and from when.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("when").required(true)))]
struct Target {
    /// The protocol to switch to
    #[arg(long, value_name = "PROTOCOL", value_parser = protocol)]
    to: (&'static str, FaultModel),
    /// The first block under the new protocol
    #[arg(long, value_name = "H", group = "when")]
    at_height: Option<Height>,
    /// The same, counted from the newest block
    #[arg(long, value_name = "K", group = "when", value_parser = clap::value_parser!(u64).range(1..))]
    in_blocks: Option<u64>,
}

impl Target {
    /// The motion itself takes a block, so the switch is at least two blocks away.
    fn switch(&self, newest: Height) -> Switch {
        let counted = self.in_blocks.map(|blocks| Height(newest.0.saturating_add(blocks.max(2))));
        let height = self.at_height.or(counted).expect("the group is required");
        Switch { protocol: self.to.0.into(), model: self.to.1, height }
    }
}

fn protocol(name: &str) -> Result<(&'static str, FaultModel), String> {
    let all = switchyard_modules::all();
    let found =
        all.iter().find(|protocol| protocol.name == name).map(|protocol| (protocol.name, protocol.model));
    found.ok_or_else(|| {
        format!("expected one of {}", all.iter().map(|protocol| protocol.name).collect::<Vec<_>>().join(", "))
    })
}
