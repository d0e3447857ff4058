//! A member's orders: signed and sent at once, or signed offline and sent from another machine.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use switchyard_client::{Client, Network, Signer, read_checkpoint, read_genesis};
use switchyard_motions::members::live_generation;
use switchyard_motions::order_file::OrderFile;
use switchyard_motions::{Business, MotionFile, OTHER_GENERATION, Waivers, carried, check, registry};
use switchyard_types::{
    AccountId, Action, Approved, CurrencyId, EpochChain, Generation, Genesis, Height, InstitutionId,
    MemberOrder, Name, NetworkId, Outcome, Scope, ValidatorId,
};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Exit, Failure, Report, currencies, values};

use super::checkpoint::Trace;
use crate::options::NetOptions;
use crate::user::opened;
use crate::user::receipts::{Run, Summary};
use crate::user::sending::{earlier_run, send, send_signed};
use crate::user::signing::OperatorOptions;

const CROWDED_PAUSE: Duration = Duration::from_millis(500);

/// Send an order that was signed offline with --sign-to
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Have the order carried out. It takes no key, and sending it again does nothing more
    Send {
        file: PathBuf,
        #[command(flatten)]
        risks: Risks,
        #[command(flatten)]
        storing: Storing,
        #[command(flatten)]
        net: NetOptions,
    },
}

/// For orders that change a member's key or seat.
#[derive(clap::Args, Default)]
pub struct Storing {
    /// Where to store the checkpoint that holds a change of a member's key or seat [default: checkpoint.json in --net]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
}

/// Runs `carry_out`. If the `order` changes a member's key or seat, it then waits for that, and stores the checkpoint.
async fn with_trace(
    (client, net): (&Client, &NetOptions),
    order: &MemberOrder,
    path: Option<&Path>,
    carry_out: impl Future<Output = Result<Report, Failure>>,
) -> Result<Report, Failure> {
    let is_change = order.twin().is_some()
        || matches!(order, MemberOrder::ChangeOperator(_) | MemberOrder::ChangeMembers(_));
    let trace = is_change.then(|| Trace::reserve(path, net)).transpose()?;
    let report = carry_out.await?;
    match trace
        .zip(report.field("height").as_u64())
        .filter(|_| report.field("status") == Outcome::Settled.name())
    {
        Some((trace, height)) => Ok(report.followed_by(trace.store(client, Height(height)).await?)),
        None => Ok(report),
    }
}

/// The checks that an order may go ahead without.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Risks {
    /// For a switch: go ahead although some validators lack the protocol, and will halt at it
    #[arg(long)]
    pub leave_behind: bool,
    /// For a validator's new key: go ahead although the network stalls until the validator runs with it
    #[arg(long)]
    pub accept_stall: bool,
}

impl From<Risks> for Waivers {
    fn from(Risks { leave_behind, accept_stall }: Risks) -> Self {
        Self { leave_behind, accept_stall }
    }
}

#[derive(clap::Args)]
pub struct OrderOptions {
    /// Your name for this order. Giving it again under this name, at any time, does nothing more
    #[arg(long, value_parser = values::name)]
    pub name: Option<String>,
    #[command(flatten)]
    operator: OperatorOptions,
    /// Sign offline: write the order to this file, for `order send`. Of --net, only genesis.json and checkpoint.json are read
    #[arg(long, value_name = "FILE")]
    sign_to: Option<PathBuf>,
    /// For how long the file can be sent, by whoever holds it
    #[arg(long, value_name = "HOURS", default_value = "24", requires = "sign_to", value_parser = clap::value_parser!(u64).range(1..=168))]
    valid_hours: u64,
    #[command(flatten)]
    net: NetOptions,
    /// The generation that the approvals of its motion sign, if it submits one.
    #[arg(skip)]
    approved_in: Option<Generation>,
    #[arg(skip)]
    storing: Storing,
}

impl OrderOptions {
    /// For a command that gives several orders.
    pub fn named(name: String, operator: OperatorOptions, net: NetOptions) -> Self {
        let (sign_to, valid_hours, approved_in, storing) = Default::default();
        Self { name: Some(name), operator, sign_to, valid_hours, net, approved_in, storing }
    }

    /// For an order that must come before this one, and that does no harm if it is repeated.
    pub fn for_earlier_step(&self) -> Self {
        Self { name: None, ..Self::named(String::new(), self.operator.clone(), self.net.clone()) }
    }

    pub fn storing(self, storing: Storing) -> Self {
        Self { storing, ..self }
    }

    pub fn genesis(&self) -> Result<Genesis, Failure> {
        Ok(read_genesis(&self.net.net.join(Network::GENESIS_FILE))?)
    }

    pub fn is_offline(&self) -> bool {
        self.sign_to.is_some()
    }

    /// The network, unless the order is signed offline.
    pub fn online(&self) -> Result<Option<Client>, Failure> {
        (!self.is_offline()).then(|| self.net.connect()).transpose()
    }

    /// The network, and the member that gives the order with its operator key.
    pub async fn connect(&self) -> Result<(Client, ValidatorId, Signer), Failure> {
        let client = self.net.connect()?;
        let (member, key) = self.operator.current_operator(&client, None).await?;
        Ok((client, member, key))
    }

    /// Offline, only the genesis can say which currency has a code.
    pub async fn currency(&self, wanted: &str) -> Result<CurrencyId, Failure> {
        if self.sign_to.is_none() {
            return Ok(currencies::look_up(&self.net.connect()?, Some(wanted)).await?.0);
        }
        let advice =
            "the genesis has no such currency: to sign offline, give its `number` in `currency list --json`";
        let founding =
            currencies::find(wanted, self.genesis()?.currencies.iter().map(|currency| &currency.code));
        founding.or(wanted.parse().map(CurrencyId)).map_err(|_| Failure::input("unknown_currency", advice))
    }

    /// Joins the approvals on these copies of a motion, which the order is then to submit.
    pub fn take_motion<M: Business>(&mut self, copies: &[PathBuf]) -> Result<Approved<M>, Failure> {
        let genesis = self.genesis()?;
        let file = MotionFile::load_all(copies, &genesis)?;
        self.approved_in = Some(file.generation());
        file.into_approved(&genesis)
    }

    fn offline_epochs(&self, genesis: &Genesis) -> Result<EpochChain, Failure> {
        let path = self.net.net.join(Network::CHECKPOINT_FILE);
        Ok(if path.exists() { read_checkpoint(&path, genesis)? } else { EpochChain::new(genesis) })
    }

    /// A motion's own, or else the newest that the folder proves.
    fn offline_generation(&self, genesis: &Genesis) -> Result<Generation, Failure> {
        let path = self.net.net.join(Network::CHECKPOINT_FILE);
        let epochs = self.offline_epochs(genesis)?;
        let advice = "signing offline takes a checkpoint from after this network's upgrade to version 3. Write one with \
                      `switchyard checkpoint`, and copy it here";
        self.approved_in.or(epochs.current().config.generation).ok_or_else(|| Failure::file(&path, advice))
    }

    /// On a test network, the holder of `account` gives the order unless the options say who does.
    pub async fn give(self, order: MemberOrder, account: Option<AccountId>) -> Result<Report, Failure> {
        let holder = |genesis: &Genesis| Some(genesis.account(account?)?.member);
        self.give_made(|_, _| order, holder, Risks::default()).await
    }

    /// For an order that names its network and its member. `implied` gives the member on a test network.
    pub async fn give_made(
        self,
        make: impl FnOnce(&NetworkId, ValidatorId) -> MemberOrder,
        implied: impl FnOnce(&Genesis) -> Option<ValidatorId>,
        risks: Risks,
    ) -> Result<Report, Failure> {
        if let Some(path) = &self.sign_to {
            let genesis = self.genesis()?;
            let (member, key) = self.operator.operator(
                &genesis,
                self.offline_epochs(&genesis)?.operators(),
                implied(&genesis),
            )?;
            let (network, valid) = (genesis.id(), Duration::from_secs(self.valid_hours * 3600));
            let chain = (network, self.offline_generation(&genesis)?);
            return OrderFile::sign(chain, &key, member, make(&network, member), self.name, valid)?
                .save(path);
        }
        let client = self.net.connect()?;
        let (member, key) =
            self.operator.current_operator(&client, implied(&client.network().genesis)).await?;
        let order = make(client.network_id(), member);
        let label = self.name.or_else(|| motion_label(member, &order));
        let attempt = async || {
            label.as_deref().map(values::check_new_name).transpose()?;
            if let Some(generation) = self.approved_in
                && generation != live_generation(&client).await?
            {
                return Err(Failure::refused(Outcome::Lapsed.name(), OTHER_GENERATION));
            }
            check(&client, member, &order, risks.into()).await?;
            send(&client, &key, label.clone(), Action::Member { member, order: order.clone() }).await
        };
        let carried = carry_out(&client, label.as_deref(), member, &order, self.net.timeout, attempt);
        with_trace((&client, &self.net), &order, self.storing.checkpoint.as_deref(), carried).await
    }
}

/// Only the look-up of its name shows an order's `conflict` to be final. One that was crowded out by another member's new
/// key, or by another order with its id, is checked and sent again for as long as the `patience` lasts.
async fn carry_out(
    client: &Client,
    label: Option<&str>,
    member: ValidatorId,
    order: &MemberOrder,
    patience: Duration,
    attempt: impl AsyncFn() -> Result<Summary, Failure>,
) -> Result<Report, Failure> {
    let deadline = Instant::now() + patience;
    loop {
        if let Some(done) = done_before(client, label, member, order).await? {
            return Ok(done);
        }
        let is_rekey = matches!(order, MemberOrder::RekeyValidatorAlone { .. });
        match attempt().await {
            Err(failure) if failure.is_conflict() && (is_rekey || label.is_some()) => {}
            Ok(summary) if summary.success => return Ok(summary.report()),
            Err(failure) if failure.exit() != Exit::Refused => return Err(failure),
            // Another member's order may have carried the motion a moment before.
            refused => return carried_before(client, order).await?.map_or(refused, Ok).map(Summary::report),
        }
        if Instant::now() >= deadline {
            let cause = if is_rekey {
                "another member's validator has just had a new key"
            } else {
                "another order has just had its id"
            };
            let not_now = || {
                Failure::not_now("too_soon", format!("{cause}, so nothing was done. Try again in a minute"))
            };
            return done_before(client, label, member, order).await?.ok_or_else(not_now);
        }
        tokio::time::sleep(CROWDED_PAUSE).await;
    }
}

/// A motion is carried at most once, so it names itself. Its result then outlasts its block.
fn motion_label(member: ValidatorId, order: &MemberOrder) -> Option<String> {
    carried::motion_of(order)?;
    Some(format!(
        "motion-{}",
        hex::encode(Name::of_job("", &Action::Member { member, order: order.clone() }).job)
    ))
}

/// An order that has taken effect may since have lapsed or expired, so this comes before any check.
async fn done_before(
    client: &Client,
    label: Option<&str>,
    member: ValidatorId,
    order: &MemberOrder,
) -> Result<Option<Report>, Failure> {
    let mut first = None;
    if let Some(label) = label {
        let run_of = async |order| earlier_run(client, label, &Action::Member { member, order }).await;
        first = match (run_of(order.clone()).await, order.twin()) {
            (Err(failure), Some(twin)) if failure.is_conflict() => run_of(twin).await?,
            (first, _) => first?,
        };
    }
    match (first, order) {
        (Some(first), _) if first.success => Ok(Some(first.report())),
        (None, MemberOrder::OpenAccount { key }) if label == Some(&opened::default_label(key)) => {
            opened::before_upgrade(client, member, key).await
        }
        (refused, _) => Ok(carried_before(client, order).await?.or(refused).map(Summary::report)),
    }
}

pub async fn run(
    Args { step: Step::Send { file: path, risks, storing, net } }: Args,
) -> Result<Report, Failure> {
    let client = net.connect()?;
    let file = OrderFile::load(&path, client.network_id())?;
    let (scope, order) = (Scope::Member(file.member), file.order(&path)?);
    let attempt = async || {
        require_current(&client, &file).await?;
        let time = client.network_time().await?;
        if time >= file.until()
            && let Some(done) = last_result(&client, &file, &order).await?
        {
            return Ok(done);
        }
        file.require_valid_at(time)?;
        check(&client, file.member, &order, risks.into()).await?;
        send_signed(&client, scope, || file.submission_at(client.id_time(), &path)).await
    };
    let carried = carry_out(&client, Some(&file.name), file.member, &order, net.timeout, attempt);
    with_trace((&client, &net), &order, storing.checkpoint.as_deref(), carried).await
}

/// What has become of an order whose hours have passed. It fails until a block shows that no copy can still be included.
async fn last_result(
    client: &Client,
    file: &OrderFile,
    order: &MemberOrder,
) -> Result<Option<Summary>, Failure> {
    client.close_period(file.last_time().next()).await.map_err(|_| {
        let message = format!(
            "nothing was sent now, since the order's hours have passed. But a copy that was sent before can take effect \
             until {}. Run the same command again after that",
            show_time(file.last_time())
        );
        Failure::unknown("unknown", message)
    })?;
    earlier_run(client, &file.name, &Action::Member { member: file.member, order: order.clone() }).await
}

async fn require_current(client: &Client, file: &OrderFile) -> Result<(), Failure> {
    if file.generation == Some(live_generation(client).await?) {
        return Ok(());
    }
    let message = format!(
        "nothing was sent: the order was signed for another generation than the network's, which each recovery and the \
         upgrade to version 3 change. Write a new checkpoint.json with `switchyard checkpoint`, put it in the signer's \
         --net folder, and sign the order again with --name {}",
        file.name
    );
    Err(Failure::refused("expired", message))
}

/// Offline, nothing says which institution has a BIC.
pub async fn institution_number(options: &OrderOptions, name: &str) -> Result<InstitutionId, Failure> {
    match options.online()? {
        Some(client) => Ok(registry::find(&*client.registry().await?, name)?.0),
        None => name.parse().map_err(|_| {
            Failure::input(
                "usage",
                "to sign offline, give the institution's number, which `institution list` shows",
            )
        }),
    }
}

async fn carried_before(client: &Client, order: &MemberOrder) -> Result<Option<Summary>, Failure> {
    Ok(carried::find(client, order).await?.map(|receipt| Summary::of(receipt).of_run(Run::Repeat)))
}
