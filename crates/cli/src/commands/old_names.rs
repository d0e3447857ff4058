//! The command `old-names`.
//!
//! A name that an earlier release used does not pay again, unless it is lost. Running the same job again reports what it did,
//! and another job under that name is a conflict. If the job was unfinished, the rerun pays its open lines. Blocks show those
//! under the job's name with the ending `+rest`, as in `wages+rest`. Like any new name, that one waits for the import
//! described below.
//!
//! Earlier releases left two kinds of names out of the ledger:
//!
//! - Release 0.3.0 forgot every name after a week.
//! - Up to 0.5.0, a submission with several payers used up the name for its first payer only. The `switchyard` command never
//!   sent such submissions, but a program could.
//!
//! These names are **imported** into the ledger once. Until then, nobody can tell whether a name that the ledger lacks is
//! new. So a new name of an account from before the upgrade is refused with `history_unknown`. Clients try again until their
//! timeout, and then report `unknown` if they have sent anything, since the import may end within its minute. Payments
//! without names go on, and so do all payments of newer accounts. Members' named orders wait only on a network that began
//! under 0.3.0. `switchyard status` has a warning for as long as the import is pending.
//!
//! An imported name has the height of its block, but no results. Those come from the block. If that is pruned, a rerun pays
//! nothing and gets `used`, and only a statement of that time shows what the first run did.
//!
//! A network with its whole history needs no motion. Each validator reads the names from its old blocks, and signs the hash
//! of that list on the chain. Once more validators than can lie have signed the same hash, they submit the list.
//!
//! `data/old-names.list` has the hashes of the names in the blocks that a validator holds, and in the copies that releases
//! 0.4.0 to 0.6.0 kept in `data/old-names*` and `data/further-payers*`.
//!
//! Nothing is left that says which accounts had names in a gap. The only safe alternative to accepting it is to refuse every
//! new name of every old account.

use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{Client, Placement, write_file};
use switchyard_motions::members::live_generation;
use switchyard_motions::{MotionFile, OTHER_GENERATION};
use switchyard_replica::OldNameList;
use switchyard_types::{
    AccountId, Action, Height, HistoryGap, ImportMotion, ImportPiece, ImportStep, MemberOrder, NameState,
    Outcome, Scope, ValidatorId,
};
use switchyard_user_io::{Failure, Report};

use crate::options::NetOptions;
use crate::user::signing::{ApproveArgs, OperatorOptions};

/// Import the names from before the upgrade to release 0.7, by a motion that members approve
///
/// Only a network that has pruned its older blocks needs this. See docs/operations/older-data.md.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Unite the validators' lists into one, and write a motion to import it
    Propose {
        /// The motion to write
        file: PathBuf,
        /// Copies of data/old-names.list, from as many validators as possible
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        from: Vec<PathBuf>,
        /// The united list to write
        #[arg(long, value_name = "FILE")]
        list: PathBuf,
        #[command(flatten)]
        net: NetOptions,
    },
    /// Add a member's approval, if the united list has every name that its own validator knows. Works offline
    Approve {
        #[command(flatten)]
        args: ApproveArgs,
        /// The united list
        #[arg(long, value_name = "FILE")]
        list: PathBuf,
        /// Your own validator's data/old-names.list
        #[arg(long, value_name = "FILE")]
        own: PathBuf,
        /// Approve although no validator could read some old blocks. A name that is lost with them can pay again
        #[arg(long)]
        accept_gap: bool,
    },
    /// Have an approved motion ordered, and send its list, as any member. If it is interrupted, run it again
    Submit {
        /// Copies of one motion, whose approvals are joined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The united list
        #[arg(long, value_name = "FILE")]
        list: PathBuf,
        #[command(flatten)]
        operator: OperatorOptions,
        #[command(flatten)]
        net: NetOptions,
    },
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Propose { file, from, list, net } => propose(&net.connect()?, &from, &list, &file).await,
        Step::Approve { args, list, own, accept_gap } => {
            args.approve_if(|file, _| check(&file.motion, &list, &own, accept_gap))
        }
        Step::Submit { files, list, operator, net } => {
            submit(&net.connect()?, &files, &list, &operator).await
        }
    }
}

fn read_list(path: &Path) -> Result<OldNameList, Failure> {
    let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
    OldNameList::decode(&bytes)
        .ok_or_else(|| Failure::file(path, "it is damaged, or is no list of old names"))
}

/// The list that `motion` imports, with its pieces.
fn read_list_of(motion: &ImportMotion, path: &Path) -> Result<(OldNameList, Vec<ImportPiece>), Failure> {
    let list = read_list(path)?;
    let (pieces, root) = ImportPiece::cut(list.names());
    if (root, list.gap) != (motion.root, motion.gap) {
        return Err(Failure::file(path, "it is not the list that the motion names"));
    }
    Ok((list, pieces))
}

async fn propose(
    client: &Client,
    sources: &[PathBuf],
    list: &Path,
    motion: &Path,
) -> Result<Report, Failure> {
    let (newest, is_open) = (client.latest_header().await?, is_open(client).await?);
    let upgrade = client.epochs().handoffs().last_before_version_3().filter(|_| is_open).cloned();
    let needless =
        || Failure::refused(Outcome::Lapsed.name(), "the ledger holds all its names, so no import is needed");
    let upgrade = upgrade.ok_or_else(needless)?;
    let unread = HistoryGap { first: Height(1), last: upgrade.height };
    let mut united = OldNameList::new(upgrade.hash(), Some(unread), Vec::new());
    for path in sources {
        let foreign = || Failure::file(path, "it is from another network, or from a chain that was given up");
        united = united.unite(read_list(path)?).ok_or_else(foreign)?;
    }
    if let Some(taken) = [motion, list].into_iter().find(|path| path.exists()) {
        return Err(Failure::file(taken, "it exists: name a new file"));
    }
    write_file(list, united.encode(), Placement::Replace)?;
    let import =
        ImportMotion { number: newest.motions, root: ImportPiece::cut(united.names()).1, gap: united.gap };
    note!("wrote {} with {} names", list.display(), united.names().len());
    MotionFile::propose(client, &newest, import, motion).await
}

fn check(motion: &ImportMotion, list: &Path, own_path: &Path, accepts_gap: bool) -> Result<(), Failure> {
    let ((united, _), own) = (read_list_of(motion, list)?, read_list(own_path)?);
    if own.upgrade != united.upgrade {
        return Err(Failure::file(own_path, "it is from another chain than the united list"));
    }
    if let lacking @ 1.. = own.count_beyond(&united) {
        let message = format!(
            "the list lacks {lacking} of your validator's names, which could pay again: give your list to the proposer"
        );
        return Err(Failure::refused("names_missing", message));
    }
    // The proposer's word that somebody else has read those blocks proves nothing, so the member's own gap counts too.
    if let Some(HistoryGap { first, last }) = own.gap.or(motion.gap).filter(|_| !accepts_gap) {
        let message = format!(
            "nothing shows that the list has every name of blocks {first} to {last}, and one that it lacks can pay again. \
             Read docs/operations/older-data.md, and then approve with --accept-gap"
        );
        return Err(Failure::refused("history_gap", message));
    }
    note!(
        "the list has all {} of your validator's names, and {} more",
        own.names().len(),
        united.count_beyond(&own)
    );
    Ok(())
}

/// Nothing here has a name, since names may be refused until the end. The ledger lets each step take effect only once.
async fn submit(
    client: &Client,
    files: &[PathBuf],
    list: &Path,
    operator: &OperatorOptions,
) -> Result<Report, Failure> {
    let genesis = &client.network().genesis;
    let file = MotionFile::<ImportMotion>::load_all(files, genesis)?;
    let (generation, approved) = (file.generation(), file.into_approved(genesis)?);
    let (united, pieces) = read_list_of(&approved.motion, list)?;
    if !is_open(client).await? {
        return Ok(Report::new(
            "an import has ended already, so nothing was sent".to_owned(),
            json!({"status": "ended"}),
        ));
    }
    if generation != live_generation(client).await? {
        return Err(Failure::refused(Outcome::Lapsed.name(), OTHER_GENERATION));
    }
    let (member, key) = operator.current_operator(client, Some(ValidatorId(0))).await?;
    let order = Action::Member { member, order: MemberOrder::ImportNames(Box::new(approved)) };
    let pieces = pieces.into_iter().map(|piece| Action::Import { member, step: ImportStep::Piece(piece) });
    for action in std::iter::once(order).chain(pieces) {
        client.submit(&client.sign_with(client.terms(), &key, None, action).await?, None).await?;
    }
    if is_open(client).await? {
        let message = "another motion has been carried, or an operator key replaced, since this one was written: propose it again";
        return Err(Failure::refused(Outcome::Lapsed.name(), message));
    }
    let names = united.names().len();
    Ok(Report::new(
        format!("imported {names} names: new names work again"),
        json!({"status": "imported", "names": names}),
    ))
}

/// While the import is open, that is what the ledger says of any name that the first account has not used.
async fn is_open(client: &Client) -> Result<bool, Failure> {
    let unused = format!("{:032x}", rand::random::<u128>());
    Ok(client.name_states(&unused, None, &[Scope::Account(AccountId(0))]).await?
        == [NameState::HistoryUnknown])
}
