use std::ffi::OsString;
use std::fs::{self, File};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::value_parser;
use serde_json::json;
use switchyard_client::{Client, Network, Options};
use switchyard_engine::budget::Budget;
use switchyard_harness::ports::{Host, PORTS_PER_VALIDATOR};
use switchyard_harness::processes::{ProcessError, Processes};
use switchyard_harness::testnet::{OPENING_BALANCE_DEFAULT, Spec, WriteError};
use switchyard_node::test_network::validators_in;
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Committee, FormatVersion, TestNetwork, Timestamp};
use switchyard_user_io::{Failure, Report, check_replaceable, values};

use crate::protocols;
use crate::signals::StopSignals;

/// Within the network's folder, until all is written.
const DRAFT_FOLDER: &str = ".unfinished-testnet";
const VALIDATORS_DEFAULT: usize = 4;
const BASE_PORT_DEFAULT: u16 = 7400;
/// Validators that hold a long history take a while to replay it.
pub const READY_PATIENCE: Duration = Duration::from_secs(300);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Write a test network, and run each of its validators as a process until Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// The network's folder. If it holds a network already, that one runs and the other options are ignored
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// [default: 4, or one for each line of --hosts]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=VALIDATORS_MAX as i64))]
    validators: Option<u16>,
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = value_parser!(u32).range(2..))]
    accounts: u32,
    /// Let the accounts share this many keys, which makes a large network quick to found [default: one for each]
    #[arg(long, value_name = "N")]
    account_keys: Option<NonZeroU32>,
    /// Such as EUR,USD,JPY:0, where a number gives the decimal places instead of 2. Account A has the one at place
    /// (A / validators) % count. Member 0 issues each, through its first account in it
    #[arg(long, value_name = "CODES", value_delimiter = ',', value_parser = values::currency)]
    currencies: Vec<(String, u8)>,
    /// Make member 0 the overseer, and enrol two banks: AAAADEFF with account 0, and BBBBFRPP with account 1. Their
    /// adapters are expected on ports 8080 and 8081
    #[arg(long, conflicts_with = "hosts")]
    institutions: bool,
    /// Of each account, in minor units
    #[arg(long, value_name = "AMOUNT", default_value_t = OPENING_BALANCE_DEFAULT)]
    opening_balance: u64,
    /// The first protocol
    #[arg(long, default_value = switchyard_modules::all()[0].name)]
    protocol: String,
    /// Delay messages between validators as this file describes
    #[arg(long, value_name = "FILE")]
    wan: Option<PathBuf>,
    /// Each validator takes three ports, counting from this one [default: the first free ones from 7400]
    #[arg(long, value_name = "PORT", conflicts_with = "hosts")]
    base_port: Option<u16>,
    /// Only write the folders, for validators at the host:port on each line of this file
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// All keys follow from it [default: random, or 0 with --hosts]
    #[arg(long)]
    seed: Option<u64>,
    /// Have each validator prune history older than this [default: keep it whole]
    #[arg(long, value_name = "SECONDS")]
    prune_after_seconds: Option<NonZeroU64>,
    /// Each validator's cap on buffered messages [default: 384, or more among over 64 validators]
    #[arg(long, value_name = "MIB")]
    buffer_cap_mib: Option<u32>,
    /// Each validator's threads for checking signatures [default: to suit the machine]
    #[arg(long, value_name = "N")]
    verifiers: Option<NonZeroUsize>,
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    let mut signals = StopSignals::catch()?;
    let network = if args.dir.join(Network::GENESIS_FILE).exists() {
        note!("using the network that {} holds", args.dir.display());
        Network::load(&args.dir)?
    } else {
        let spec = args.spec()?;
        note!("writing a test network to {}", args.dir.display());
        write(&spec, &args.dir)?
    };
    let (genesis, folder) = (&network.genesis, args.dir.display());
    let test = genesis.test.ok_or(switchyard_client::Error::NotTestNetwork)?;
    let (validators, accounts) = (network.newest_size(), test.accounts);
    let report = |state: &str| {
        let text = format!(
            "{state}: a test network of {validators} validators and {accounts} accounts in {folder}; \
             anyone can derive its keys"
        );
        let json = json!({
            "state": state, "dir": folder.to_string(), "network": genesis.id(), "seed": test.seed,
            "accounts": accounts, "validators": network.newest_addresses(),
        });
        Report::new(text, json)
    };
    if args.hosts.is_some() {
        return Ok(report("written"));
    }
    let mut processes = own_processes(&args.dir, network.committee())?;
    validators_in(&args.dir).iter().for_each(|validator| _ = processes.add(validator));
    let _supervising = File::open(&args.dir).inspect(|folder| _ = folder.try_lock_shared());
    let outcome = tokio::select! {
        biased;
        () = signals.received() => Ok(Report::printed()),
        Err(failure) = supervise(&mut processes, (&args.dir, &network), report("ready"), (args.institutions, json)) => Err(failure),
    };
    processes.stop_all().await;
    outcome
}

/// A run that is killed here leaves only a draft, which the next one removes.
fn write(spec: &Spec, folder: &Path) -> Result<Network, Failure> {
    let draft = folder.join(DRAFT_FOLDER);
    let failed = |error| Failure::file(&draft, error);
    if draft.exists() {
        fs::remove_dir_all(&draft).map_err(failed)?;
    }
    spec.write(&draft).map_err(write_failure)?;
    let names =
        fs::read_dir(&draft).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    let mut names: Vec<OsString> = names.map_err(failed)?;
    names.sort_by_key(|name| name == Network::GENESIS_FILE);
    for path in names.iter().filter(|name| *name != Network::ADDRESS_FILE).map(|name| folder.join(name)) {
        check_replaceable(&path)?;
        if fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(Failure::file(&path, "it is not empty, and the folder has no genesis"));
        }
    }
    names.iter().try_for_each(|name| fs::rename(draft.join(name), folder.join(name))).map_err(failed)?;
    fs::remove_dir(&draft).and_then(|()| File::open(folder)?.sync_all()).map_err(failed)?;
    Ok(Network::load(folder)?)
}

/// Validators that run this very executable.
pub fn own_processes(folder: &Path, committee: Committee) -> Result<Processes, Failure> {
    let binary = std::env::current_exe().map_err(|error| Failure::not_now("system", error))?;
    Ok(Processes::new(&binary, folder, committee))
}

/// Ends only if the network does not start. It stays when validators die, since they may be restarted by hand.
async fn supervise(
    processes: &mut Processes,
    (folder, network): (&Path, &Network),
    ready: Report,
    (enrols, json): (bool, bool),
) -> Result<std::convert::Infallible, Failure> {
    let client = Client::new(network.clone(), Options::default())?;
    processes.start_all().map_err(process_failure)?;
    processes.wait_ready(&client, READY_PATIENCE).await.map_err(process_failure)?;
    if enrols {
        let overseer = super::sample_banks::enrol(&client).await?;
        note!(
            "member {overseer} is the overseer, and `switchyard institution list` shows the enrolled banks. \
             With --as-institution BIC, a command sees only what that bank may"
        );
    }
    drop(client);
    crate::output::print_report(&ready, json)?;
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        processes.reap().iter().for_each(|exited| note!("{exited}"));
        for newcomer in validators_in(folder).iter() {
            if processes.add(newcomer)
                && let Err(error) = processes.start(newcomer)
            {
                note!("{error}");
            }
        }
    }
}

impl Args {
    fn spec(&self) -> Result<Spec, Failure> {
        // Machines that each write the network for themselves must agree on the genesis.
        let (seed, time) = match self.hosts {
            Some(_) => (0, Timestamp(0)),
            None => (rand::random::<u32>().into(), switchyard_client::now()),
        };
        let Self { accounts, opening_balance, account_keys, .. } = *self;
        let spec = Spec {
            hosts: self.hosts.as_deref().map_or_else(|| self.loopback(), |path| self.read_hosts(path))?,
            test: TestNetwork { seed: self.seed.unwrap_or(seed), accounts, opening_balance, account_keys },
            currencies: self.currencies.clone(),
            protocol: self.protocol.clone(),
            model: protocols::model_of(&self.protocol)?,
            time,
            version: FormatVersion::NEWEST,
            wan: self.wan.clone(),
            prune_after_seconds: self.prune_after_seconds,
            buffer_cap_mib: self.buffer_cap_mib,
            verifiers: self.verifiers,
        };
        let genesis = spec.genesis();
        protocols::check_genesis(&genesis)?;
        let budget = self.buffer_cap_mib.map(|mib| Budget::new((mib as usize) << 20, genesis.committee()));
        budget.transpose().map_err(|error| Failure::input("usage", error))?;
        Ok(spec)
    }

    fn loopback(&self) -> Result<Vec<Host>, Failure> {
        let validators = self.validators.map_or(VALIDATORS_DEFAULT, usize::from);
        let ports = validators * usize::from(PORTS_PER_VALIDATOR);
        match self.base_port {
            Some(port) => Host::first_free(validators, [port].into_iter()).ok_or_else(|| {
                let message =
                    format!("the {ports} ports from {port} are not all free: choose another --base-port");
                Failure::input("port_busy", message)
            }),
            None => Host::first_free(validators, (BASE_PORT_DEFAULT..u16::MAX).step_by(100))
                .ok_or_else(|| Failure::not_now("port_busy", format!("no {ports} ports in a row are free"))),
        }
    }

    fn read_hosts(&self, path: &Path) -> Result<Vec<Host>, Failure> {
        let text = fs::read_to_string(path).map_err(|error| Failure::file(path, error))?;
        let mut hosts: Vec<Host> = Vec::new();
        for (number, line) in (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty()) {
            let host =
                line.parse().map_err(|error| Failure::file(path, format!("line {number}: {error}")))?;
            if hosts.iter().any(|earlier| earlier.overlaps(&host)) {
                let reason = format!(
                    "line {number}: a validator takes three ports, and an earlier line has one of these"
                );
                return Err(Failure::file(path, reason));
            }
            hosts.push(host);
        }
        let listed = hosts.len();
        match self.validators {
            Some(wanted) if usize::from(wanted) != listed => {
                Err(Failure::file(path, format!("it lists {listed} hosts, and --validators is {wanted}")))
            }
            _ if (1..=VALIDATORS_MAX).contains(&listed) => Ok(hosts),
            _ => Err(Failure::file(
                path,
                format!("a network has 1 to {VALIDATORS_MAX} validators, not {listed}"),
            )),
        }
    }
}

pub fn write_failure(error: WriteError) -> Failure {
    Failure::input("bad_file", error)
}

pub fn process_failure(error: ProcessError) -> Failure {
    match error {
        ProcessError::File(_) | ProcessError::Config(_) => Failure::input("bad_file", error),
        ProcessError::PortBusy { .. } => Failure::input("port_busy", error),
        ProcessError::Exited(_) => Failure::refused("halted", error),
        ProcessError::NotReady { .. } => Failure::not_now("not_ready", error),
    }
}
