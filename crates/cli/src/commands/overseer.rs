use std::path::PathBuf;

use serde_json::json;
use switchyard_client::{Client, Error};
use switchyard_motions::MotionFile;
use switchyard_motions::registry::{find, require_open};
use switchyard_types::{
    AccountId, Action, Header, Oversight, RegistryChange, RegistryMotion, RegistryOrder, Restriction, Target,
    TestKey, ValidatorId,
};
use switchyard_user_io::{Failure, Report, values};

use super::order::{OrderOptions, Risks};
use crate::commands::order::institution_number;
use crate::options::NetOptions;
use crate::user::sending::send;
use crate::user::signing::ApproveArgs;

/// Name the overseer by a motion that members approve, and stop or restore payments as the overseer
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Show the overseer and its restrictions, and check their proof
    Show(NetOptions),
    /// Stop the debits and credits of some accounts. Their holder cannot lift that. It replaces their earlier restriction
    Restrict {
        #[command(flatten)]
        target: TargetOptions,
        /// Leave the other direction open
        #[arg(long, value_name = "DIRECTION")]
        only: Option<Direction>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Lift a restriction
    Lift {
        #[command(flatten)]
        target: TargetOptions,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Write a motion to name or remove the overseer, or to change an institution's sponsor, for members to approve
    Propose {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        terms: MotionOptions,
    },
    Approve(ApproveArgs),
    /// Have an approved motion ordered, as any member
    Submit {
        /// Copies of one motion, whose approvals are joined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Test networks only: propose, approve and submit a motion
    Now(MotionOptions),
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Direction {
    Debits,
    Credits,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TargetOptions {
    /// This account
    #[arg(long, value_parser = values::account)]
    account: Option<AccountId>,
    /// All the accounts of this institution, by a BIC or by its number
    #[arg(long, value_name = "BIC")]
    institution: Option<String>,
    /// This member's own accounts, and any that it opens or takes over. Those of open institutions are not its own
    #[arg(long, value_name = "M")]
    accounts_of: Option<ValidatorId>,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true)))]
struct MotionOptions {
    /// The member whose operator key will restrict accounts
    #[arg(long, value_name = "M", group = "change")]
    overseer: Option<ValidatorId>,
    /// Leave the network without an overseer. Its restrictions stay
    #[arg(long, group = "change")]
    remove: bool,
    /// Give this institution another sponsor instead, by a BIC or by its number
    #[arg(long, value_name = "BIC", group = "change", requires = "sponsor")]
    institution: Option<String>,
    /// Its new sponsor, which can then re-key its accounts
    #[arg(long, value_name = "M", requires = "institution", conflicts_with_all = ["overseer", "remove"])]
    sponsor: Option<ValidatorId>,
    #[command(flatten)]
    net: NetOptions,
}

impl MotionOptions {
    async fn motion(&self, client: &Client) -> Result<(Header, RegistryMotion), Failure> {
        let newest = client.latest_header().await?;
        let change = match self.institution.as_ref().zip(self.sponsor) {
            Some((name, member)) => {
                RegistryChange::Sponsor { institution: find(&*client.registry().await?, name)?.0, member }
            }
            None => RegistryChange::Overseer { member: self.overseer },
        };
        let motion = RegistryMotion { number: newest.motions, change };
        require_open(client, &motion).await.map(|()| (newest, motion))
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Show(net) => show(&net.connect()?).await,
        Step::Restrict { target, only, options } => {
            let stops = |direction| only.is_none_or(|its| its == direction);
            let restriction =
                Restriction { debits: stops(Direction::Debits), credits: stops(Direction::Credits) };
            restrict(target, restriction, options).await
        }
        Step::Lift { target, options } => restrict(target, Restriction::NONE, options).await,
        Step::Propose { file, terms } => {
            let client = terms.net.connect()?;
            let (newest, motion) = terms.motion(&client).await?;
            MotionFile::propose(&client, &newest, motion, &file).await
        }
        Step::Approve(args) => args.approve::<RegistryMotion>(),
        Step::Submit { files, mut options } => {
            let order = RegistryOrder::Move(options.take_motion(&files)?).into();
            options.give_made(|_, _| order, |_| Some(ValidatorId(0)), Risks::default()).await
        }
        Step::Now(terms) => {
            let client = terms.net.connect()?;
            let test = client.network().genesis.test.ok_or(Error::NotTestNetwork)?;
            let order = RegistryOrder::Move(client.approved_by_all(terms.motion(&client).await?.1)?).into();
            let member = client.committee().in_turn(0);
            let key = test.key(TestKey::Operator(member)).into();
            Ok(send(&client, &key, None, Action::Member { member, order }).await?.report())
        }
    }
}

async fn restrict(
    target: TargetOptions,
    restriction: Restriction,
    options: OrderOptions,
) -> Result<Report, Failure> {
    let target = match &target.institution {
        Some(name) => Some(Target::Institution(institution_number(&options, name).await?)),
        None => target.account.map(Target::Account).or(target.accounts_of.map(Target::Member)),
    };
    let order = RegistryOrder::Restrict { target: target.expect("one is required"), restriction };
    give_as_overseer(order, options).await
}

/// On a test network, the overseer gives the order unless the options say who does.
pub async fn give_as_overseer(order: RegistryOrder, options: OrderOptions) -> Result<Report, Failure> {
    order.flaw().map_or(Ok(()), |flaw| Err(Failure::input("usage", flaw)))?;
    let overseer = match options.online()?.filter(|client| client.network().genesis.test.is_some()) {
        Some(client) => client.registry().await?.oversight().overseer.or(Some(ValidatorId(0))),
        None => None,
    };
    options.give_made(|_, _| order.into(), |_| overseer, Risks::default()).await
}

async fn show(client: &Client) -> Result<Report, Failure> {
    let registry = client.registry().await?;
    let Oversight { overseer, is_awaited, restrictions } = registry.oversight();
    let has_retired = overseer.is_some_and(|its| !client.committee().has(its));
    let mut text = match overseer {
        Some(member) if has_retired => {
            format!("the overseer, member {member}, has retired. Only a motion names the next\n")
        }
        Some(member) => format!("member {member} is the overseer\n"),
        None => "the network has no overseer\n".into(),
    };
    if *is_awaited {
        text += "since a rollback, NOTHING SETTLES until the overseer has repeated its orders and has run `switchyard member resume`\n";
    }
    text.extend(restrictions.iter().map(|(target, its)| format!("stopped: the {its} of {target}\n")));
    let objects = restrictions.iter().map(|(target, its)| {
        let mut object = json!(target);
        (object["debits"], object["credits"]) = (its.debits.into(), its.credits.into());
        object
    });
    let json = json!({
        "overseer": overseer, "retired": has_retired, "awaited": is_awaited, "restrictions": Vec::from_iter(objects),
    });
    Ok(Report::new(text, json))
}
