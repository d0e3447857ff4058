//! The command `recover`.

mod approval;

use std::path::PathBuf;

use switchyard_client::Client;
use switchyard_motions::MotionFile;
use switchyard_recovery::{Inquiry, Proposal};
use switchyard_types::{ACCOUNTS_MAX, ValidatorId};
use switchyard_user_io::{Destination, Failure, Report};

use super::verify;
use crate::options::NetOptions;
use crate::user::signing::ApproveArgs;

/// Go on in a new epoch after more disks are lost than the network can spare, by a decision that members approve
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Ask every validator how far it has come, say what is and is not known, and write the decision
    Propose {
        /// The file to write
        file: PathBuf,
        /// Go ahead although payments with receipts might be undone even if nobody lies. The members then sign that
        /// they accept it
        #[arg(long)]
        accept_loss: bool,
        /// Go ahead although only replaced keys have certified the newest backup, and the few members that hold it could
        /// have forged it. The decision names them
        #[arg(long, requires = "accept_loss")]
        trust_backups: bool,
        /// A number just above every account number that any member has ever been given. It is needed if too few
        /// validators remember those. All below it are used up for good
        #[arg(long, value_name = "N", requires = "accept_loss", value_parser = clap::value_parser!(u32).range(..i64::from(ACCOUNTS_MAX)))]
        next_account: Option<u32>,
        /// Give these retired members their seats back, since too few validators would be left without them. The members
        /// sign that too
        #[arg(long, value_name = "M", value_delimiter = ',', requires = "accept_loss")]
        keep_seat: Vec<ValidatorId>,
        /// The overseer, if a lost motion has named it and the draft does not keep that, or if a lost motion has removed
        /// the overseer. Nothing settles until it has resumed
        #[arg(long, value_name = "M", requires = "accept_loss")]
        overseer: Option<ValidatorId>,
        #[command(flatten)]
        retiring: Retiring,
        #[command(flatten)]
        asking: Asking,
    },
    /// Check a decision against what the validators say now. Do this before you approve it
    Show {
        #[command(flatten)]
        retiring: Retiring,
        #[command(flatten)]
        copies: Copies,
    },
    /// Add a member's approval to a decision. Works offline
    Approve {
        #[command(flatten)]
        approval: ApproveArgs,
        /// Sign without being asked, although the decision may undo payments that have receipts. It is needed for
        /// such a decision where there is no terminal
        #[arg(long)]
        accept_risk: bool,
    },
    /// Give an approved decision to every validator, and wait until they vote in the new epoch. It takes no key
    Submit {
        /// Where to write the checkpoint under which nothing that was given up verifies
        /// [default: the first FILE's name, with .checkpoint.json]
        #[arg(long, value_name = "FILE")]
        checkpoint: Option<PathBuf>,
        #[command(flatten)]
        copies: Copies,
    },
}

#[derive(clap::Args)]
struct Retiring {
    /// Your word that a member has really been given this account number. It allows a next number that is far beyond
    /// all that the validators remember
    #[arg(long, value_name = "N")]
    highest_account: Option<u32>,
}

#[derive(clap::Args)]
struct Asking {
    /// Disregard what these validators say, such as one that names a proposal which nobody can fetch
    #[arg(long, value_name = "N", value_delimiter = ',')]
    without: Vec<ValidatorId>,
    /// Your newest receipt. A decision that would undo it is refused, unless it accepts a rollback
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    #[command(flatten)]
    outside: Outside,
    #[command(flatten)]
    net: NetOptions,
}

#[derive(clap::Args)]
struct Copies {
    /// Copies of one decision, whose approvals are joined
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    asking: Asking,
}

#[derive(clap::Args)]
struct Outside {
    /// An archive that may hold later blocks than the validators do. It may be repeated. The observers of network.toml, or
    /// of --observer, are asked too
    #[arg(long, value_name = "URL")]
    archive: Vec<String>,
    /// Go ahead although an observer or an archive does not answer, or has later blocks, which are then lost
    #[arg(long)]
    despite_copies: bool,
}

impl Asking {
    fn inquiry(self, client: &Client) -> Result<Inquiry, Failure> {
        let (genesis, checkpoint) = (&client.network().genesis, client.network().checkpoint.as_ref());
        let proof_in = |path: &PathBuf| verify::check_from_genesis(path, genesis, checkpoint);
        let Outside { archive, despite_copies } = self.outside;
        Ok(Inquiry {
            without: self.without,
            receipts: self.receipt.iter().map(proof_in).collect::<Result<_, _>>()?,
            outside: switchyard_recovery::Outside { archive, despite_copies },
            timeout: self.net.timeout,
        })
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose {
            file,
            accept_loss,
            trust_backups,
            next_account,
            keep_seat,
            overseer,
            retiring,
            asking,
        } => {
            let (client, Retiring { highest_account }) = (asking.net.connect()?, retiring);
            let proposal =
                Proposal { accept_loss, trust_backups, next_account, keep_seat, overseer, highest_account };
            asking.inquiry(&client)?.propose(&client, proposal, &file).await
        }
        Step::Show { retiring, copies: Copies { files, asking } } => {
            let client = asking.net.connect()?;
            let file = MotionFile::load_all(&files, &client.network().genesis)?;
            asking.inquiry(&client)?.show(&client, &file, retiring.highest_account).await
        }
        Step::Approve { approval, accept_risk } => approval::run(approval, accept_risk),
        Step::Submit { checkpoint, copies: Copies { files, asking } } => {
            let client = asking.net.connect()?;
            let genesis = &client.network().genesis;
            let file = MotionFile::load_all(&files, genesis)?;
            let (lost, approved) = (file.lost.clone(), file.into_approved(genesis)?);
            let path = checkpoint.unwrap_or_else(|| files[0].with_extension("checkpoint.json"));
            let destination = Destination::reserve_checkpoint(&path)?;
            asking.inquiry(&client)?.submit(&client, &approved, &lost, destination).await
        }
    }
}
