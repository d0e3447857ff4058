//! The motion that admits or retires a member, and the checks before it is sent.

use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;
use switchyard_client::Client;
use switchyard_types::*;
use tokio::time::{sleep, timeout};

use super::newcomer::ApplicationFile;
use crate::commands::order::{OrderOptions, Risks, Storing};
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::document::Document;
use crate::user::motion_file::{Business, MotionFile};
use crate::user::receipts::describe_membership_motion;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An epoch that something waits for ends within about three seconds.
const EPOCH_END_WAIT_MAX: Duration = Duration::from_secs(30);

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

impl Business for MembershipMotion {
    const FORMAT: &str = "switchyard membership";

    fn describe(&self) -> String {
        describe_membership_motion(self)
    }

    fn consequences(&self, members: ValidatorSet) -> Option<Report> {
        let [old, new] = [members.len().max(1), self.size_after(members)].map(Committee::new);
        let (size, liars, quorum) = (new.size(), new.liars_max(), new.quorum(FaultModel::Byzantine));
        let than = if liars < old.liars_max() { "FEWER than" } else { "against" };
        let text = format!(
            "{size} members would survive {liars} liar(s), {than} {} now. Their quorum is {quorum}, or {} under raft",
            old.liars_max(),
            new.quorum(FaultModel::Crash)
        );
        Some(Report::new(
            text,
            json!({ "size": size, "liars": liars, "liars_before": old.liars_max(), "quorum": quorum }),
        ))
    }
}

impl Leaving {
    pub fn motion(&self, newest: &Header) -> MembershipMotion {
        let (member, successor) = (self.retire.expect("one option is required"), self.successor);
        MembershipMotion { number: newest.motions, member, change: MembershipChange::Retire { successor } }
    }
}

pub fn next_member(client: &Client) -> ValidatorId {
    client.epochs().next_member()
}

pub fn admission(client: &Client, newest: &Header, application: MemberApplication) -> MembershipMotion {
    MembershipMotion {
        number: newest.motions,
        member: next_member(client),
        change: MembershipChange::Admit(application.into()),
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

/// The latest header, once all that waits for the present epoch to end has taken effect.
pub async fn await_epoch_end(client: &Client) -> Result<Header, Failure> {
    let mut newest = client.latest_header().await?;
    let ending = newest.epoch_after();
    let wait = async {
        while newest.epoch_ending && newest.epoch_after() == ending {
            sleep(POLL_INTERVAL).await;
            newest = client.latest_header().await?;
        }
        Ok(newest)
    };
    timeout(EPOCH_END_WAIT_MAX, wait)
        .await
        .map_err(|_| Failure::not_now("behind", "an order has yet to end the epoch"))?
}

/// Says why the ledger would refuse the motion, before members spend time on it.
async fn require_open(client: &Client, motion: &MembershipMotion, newest: &Header) -> Result<(), Failure> {
    if let Some(application) = motion.application() {
        let forged = "the application is not signed by both of its keys, or is for another network";
        let flaw = application.flaw().or((!application.is_signed_for(client.network_id())).then_some(forged));
        flaw.map_or(Ok(()), |flaw| Err(Failure::refused("bad_application", flaw)))?;
    }
    let (roster, epochs) = (&client.roster().await?, client.epochs());
    let (founders, epoch) = (&client.network().genesis.members[..], &epochs.current().config);
    let present = Membership {
        founders,
        epoch,
        roster,
        motions: newest.motions,
        pending_switch: newest.pending_switch.as_ref(),
    };
    if let Some((outcome, reason)) = motion.flaw(&present) {
        return Err(Failure::refused(outcome.name(), reason));
    }
    if motion.application().is_some() && motion.member != epochs.next_member() {
        return Err(Failure::refused(Outcome::Lapsed.name(), "the next member gets another number"));
    }
    if motion.change == (MembershipChange::Retire { successor: None }) {
        for Currency { code, issuer, .. } in client.currencies().await? {
            if let Some(issuer) = issuer
                && roster.keeper(client.account(issuer, None).await?.1.member) == Some(motion.member)
            {
                note!(
                    "warning: this freezes the issuer of {code}. Name another with `switchyard currency propose`"
                );
            }
        }
    }
    Ok(())
}

/// Refuses a motion that the ledger would refuse, or after which too few validators would vote.
pub async fn require_ready(client: &Client, motion: &MembershipMotion) -> Result<(), Failure> {
    let newest = await_epoch_end(client).await?;
    require_open(client, motion, &newest).await?;
    let support = client.support_after(motion, &newest).await?;
    let (able, needed) = (support.able.len(), support.needed);
    let advice = if needed > client.committee().size() {
        "A network of one member cannot grow"
    } else {
        "Bring more back"
    };
    let message = format!(
        "the network would stall, so nothing was sent: {able} validators vote beside that of member {}, and the new quorum is \
         {needed}. {advice}",
        motion.member
    );
    let refusal =
        Failure::not_now("not_enough_validators", message).with("able", able).with("needed", needed);
    if support.is_enough() { Ok(()) } else { Err(refusal) }
}
