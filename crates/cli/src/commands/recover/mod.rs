//! The command `recover`.
//!
//! Under `raft`, 25 of 49 validators can certify a block. If a loss goes back from `raft` to a Byzantine protocol, then 16
//! liars and 9 validators that missed the recovery could keep the old chain going. Such a recovery therefore needs 41 seals
//! instead of 33, which leaves at most 8 honest validators out. This applies when a validator's file `epochs`, or the
//! drafter's checkpoint, shows the switch to `raft`.
//!
//! The validators check the approvals, and seal one empty block that ends the epoch. A validator refuses a decision that
//! leaves out a block which it has sealed or knows to be certified.

mod approval;
mod chains;
mod findings;
mod kept;
mod open_holds;
mod orders;
mod outside;
mod standstill;
mod submit;
mod summonses;

use std::path::PathBuf;
use std::time::Duration;

use serde_json::{Value, json};
use switchyard_client::Client;
use switchyard_types::*;
use tokio::time::{Instant, sleep};

use self::findings::{Findings, list};
use super::{checkpoint, verify};
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::lost_chains::LostChains;
use crate::user::motion_file::{ApproveArgs, Business, MotionFile};

/// Validators may first have to catch up, so the decision is given to them again this often.
const DELIVERY_INTERVAL: Duration = Duration::from_millis(500);
/// What an account was measured to take of a validator's memory, retired or not, beside its key.
const ACCOUNT_BYTES: u64 = 22;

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
        /// The overseer, if a lost motion has named it and the draft does not keep that. Nothing settles until it has resumed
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
    /// Your newest receipt. A decision that would undo it is refused, unless it accepts loss
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    #[command(flatten)]
    outside: outside::Outside,
    #[command(flatten)]
    net: NetOptions,
}

impl Asking {
    /// Adds the open holds to the `report` of a decision that accepts a loss. Until it is carried out, its base may lie a
    /// few blocks beyond the last that can be read.
    async fn with_holds(
        &self,
        client: &Client,
        report: Report,
        findings: &Findings,
        decision: &Decision,
    ) -> Report {
        if !decision.accepts_loss {
            return report;
        }
        let place = (findings.holder, findings.certified.height.min(decision.base.height));
        report.followed_by(open_holds::report(client, place, self.net.timeout).await)
    }

    async fn findings(&self, client: &Client, lost: &LostChains) -> Result<Findings, Failure> {
        let (genesis, checkpoint) = (&client.network().genesis, client.network().checkpoint.as_ref());
        let proof_in = |path: &PathBuf| verify::check_from_genesis(path, genesis, checkpoint);
        let proofs = self.receipt.iter().map(proof_in).collect::<Result<_, Failure>>()?;
        let (asker, shown, began) = ((client, self.net.timeout), lost.check(genesis)?, Instant::now());
        loop {
            let findings = Findings::gather(asker, &self.without, &shown).await;
            // Validators that have just started may yet begin to listen, and their links may yet come up.
            let may_improve = match &findings {
                Ok(findings) => !findings.cut_off().is_empty(),
                Err(failure) => failure.is_unavailable(),
            };
            if !may_improve || began.elapsed() > self.net.timeout {
                return Ok(findings?.with_receipts(asker, proofs).await.with_orders(asker).await);
            }
            sleep(DELIVERY_INTERVAL).await;
        }
    }
}

#[derive(clap::Args)]
struct Copies {
    /// Copies of one decision, whose approvals are joined
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    asking: Asking,
}

impl Business for Decision {
    const FORMAT: &str = "switchyard recovery";

    fn describe(&self) -> String {
        let Self { epoch, base: Frontier { height, block, .. }, starts, .. } = self;
        let loss = if self.accepts_loss {
            "It ACCEPTS LOSS: any later block is given up, and its payments are undone although they have receipts"
        } else if self.trusts_answers {
            "It RESTS ON THE VALIDATORS' WORD: if liars among them have hidden a later block, its payments are undone \
             although they have receipts"
        } else {
            "It keeps every block that has a receipt"
        };
        format!(
            "end epoch {epoch} after block {height} ({block}), and go on with {} validators. {loss}{}",
            starts.len(),
            undone_text(self)
        )
    }

    fn to_json(&self) -> Value {
        let Self { epoch, base, accepts_loss, trusts_answers, undone, .. } = self;
        json!({
            "epoch": epoch, "height": base.height, "block": base.block, "accepts_loss": accepts_loss,
            "trusts_answers": trusts_answers, "undone": accepts_loss.then_some(undone),
        })
    }
}

/// A line for each thing beside payments that the decision takes back, with no line break after the last.
fn undone_text(Decision { accepts_loss, undone, .. }: &Decision) -> String {
    let Undone { next_account, generations, validator_keys, operator_keys, protocol, switch, .. } = undone;
    if !accepts_loss {
        return String::new();
    }
    let (left, mib) =
        (ACCOUNTS_MAX.saturating_sub(*next_account), (u64::from(*next_account) * ACCOUNT_BYTES) >> 20);
    let mut text = format!(
        "\naccounts    any that were opened later are gone, and their numbers pay nobody. The next is number {next_account}\n\
         room        {left} numbers are left for good, and those below take about {mib} MiB of each validator's memory\n\
         orders      later orders and motions, such as freezes, new keys and posts, are undone unless listed as kept\n\
         currencies  each that has an issuer is paused until the issuer resumes it\n\
         members     from version 5 on, each one's accounts are suspended until it runs `member resume`\n\
         overseer    if there is one, nothing settles until it has resumed. One that a lost motion has named must be listed as kept"
    );
    if !generations.is_empty() {
        let marks: Vec<_> = generations.iter().map(ToString::to_string).collect();
        text += &format!(
            "\nsupersedes  the chains of these generations are given up whole: {}",
            marks.join(", ")
        );
    }
    let salvage = &undone.signed_salvage().cloned().unwrap_or_default();
    text += &kept::text(salvage);
    text += &findings::forgery_text(&undone.sole_holders);
    for (kind, members, kept) in [
        ("validator", validator_keys, &salvage.validator_keys),
        ("operator", operator_keys, &salvage.operator_keys),
    ] {
        let members = &Vec::from_iter(
            members.iter().copied().filter(|its| kept.iter().all(|(member, _)| member != its)),
        );
        if !members.is_empty() {
            text += &format!(
                "\nkeys        the replaced {kind} keys of these members are back in force: {}",
                list(members)
            );
        }
    }
    for member in undone.signed_seats().into_iter().flatten() {
        text += &format!(
            "\nSEAT        member {member} has retired, and GETS ITS SEAT BACK, with its keys and its accounts"
        );
    }
    for set in &undone.member_sets {
        let members = list(&Vec::from_iter(set.iter()));
        text += &format!(
            "\nmembers     a change is undone, so a quorum of these must approve too, and stop any validator that runs on: {members}"
        );
    }
    if !undone.member_sets.is_empty() {
        text += &format!(
            "\nmembers     newcomers lose their seats, and leavers have theirs again unless listed as retiring. The next member is number {}",
            undone.next_member
        );
    }
    if let Some(version) = undone.version {
        text += &format!(
            "\nversion     the network goes on in version {version}, and validators whose release lacks it stop"
        );
    }
    if let Some(protocol) = protocol {
        text += &format!("\nprotocol    a switch is undone, and the network runs {protocol} again");
    }
    if let Some(Switch { protocol, height, .. }) = switch {
        text += &format!(
            "\nswitch      the one to {protocol} at block {height} is pending, even if it was cancelled later"
        );
    }
    text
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
            let client = asking.net.connect()?;
            let mut findings = asking.findings(&client, &LostChains::default()).await?;
            if accept_loss && !trust_backups && !findings.has_quorum() {
                findings.require_witnesses()?;
            }
            if accept_loss
                && !findings.has_quorum()
                && standstill::copy_from(&client, &asking, &findings).await?
            {
                findings = asking.findings(&client, &LostChains::default()).await?;
            }
            let findings = findings.keeping_seats(&keep_seat).naming_overseer(overseer);
            let decision = findings.draft(accept_loss, next_account.unwrap_or_default());
            findings.require_seats_of_leavers(&decision)?;
            findings.require_overseer_named(&decision)?;
            findings.require_sound(&decision)?;
            asking.outside.require_kept((&client, asking.net.timeout), &findings.epochs, &decision).await?;
            findings.require_risk_taken(&decision)?;
            findings.require_numbers_spared(&decision, retiring.highest_account)?;
            if next_account.is_none() {
                findings.require_numbers_known(&decision)?;
            }
            let found = asking.with_holds(&client, findings.report(&decision), &findings, &decision).await;
            let (lost, members) = (LostChains::new(findings.chains_to_show()), findings.approvers(&decision));
            let report = MotionFile::draft(
                &client,
                decision,
                (Generation::first(client.network_id()), members),
                lost,
                &file,
            )?;
            Ok(report.followed_by(found))
        }
        Step::Show { retiring, copies: Copies { files, asking } } => {
            let client = asking.net.connect()?;
            let genesis = &client.network().genesis;
            let file = MotionFile::<Decision>::load_all(&files, genesis)?;
            let findings = asking.findings(&client, &file.lost).await?.with_terms_of(&file.motion);
            findings.require_sound(&file.motion)?;
            findings.require_sealed_listed((&client, asking.net.timeout), &file.motion).await?;
            asking
                .outside
                .require_kept((&client, asking.net.timeout), &findings.epochs, &file.motion)
                .await?;
            findings.require_risk_taken(&file.motion)?;
            findings.require_numbers_spared(&file.motion, retiring.highest_account)?;
            let opening = "the validators bear out the motion to".into();
            let found =
                asking.with_holds(&client, findings.report(&file.motion), &findings, &file.motion).await;
            Ok(file.report(opening, genesis).followed_by(found))
        }
        Step::Approve { approval, accept_risk } => approval::run(approval, accept_risk),
        Step::Submit { checkpoint, copies: Copies { files, asking } } => {
            let client = asking.net.connect()?;
            let genesis = &client.network().genesis;
            let file = MotionFile::<Decision>::load_all(&files, genesis)?;
            let (lost, approved) = (file.lost.clone(), file.into_approved(genesis)?);
            let path = checkpoint.unwrap_or_else(|| files[0].with_extension("checkpoint.json"));
            let destination = Destination::reserve_checkpoint(&path)?;
            let findings = submit::run(&client, &approved, &lost, &asking).await?;
            let recovered = submit::report(&approved.motion, &findings);
            let mut epochs = checkpoint::pinned(&client, findings.epochs.clone());
            let asker = (&client, asking.net.timeout);
            chains::pin_sealed(asker, (findings.holder, &mut epochs), approved.motion.base.height).await;
            let report = checkpoint::save(epochs, destination, &path)?.followed_by(recovered);
            Ok(asking.with_holds(&client, report, &findings, &approved.motion).await)
        }
    }
}
