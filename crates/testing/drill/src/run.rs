//! One drill from start to end: the network, its clients and observers, and the final collection.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use switchyard_client::{Client, Network, Options};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_harness::workload::{Shape, Workload};
use switchyard_types::{FaultModel, Height, ValidatorId};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;

use crate::clients::banking::{self, Teller};
use crate::clients::{load, probes};
use crate::faults::{Fault, Launch, Stage, Tuning, Wiring};
use crate::observers::{chain, machines};
use crate::record::{End, Event, Incident, IncidentKind, Question, Recorder, Setup, Span};
use crate::scene::Scene;

/// Load before the first fault, between faults and after the last.
const CALM: Duration = Duration::from_millis(1500);
const LOAD_DURATION_MAX: Duration = Duration::from_secs(24 * 3600);
const POLL: Duration = Duration::from_millis(20);
/// For a network that has had its last fault to be whole again, and for the drill to hold its chain.
const SETTLE_PATIENCE: Duration = Duration::from_secs(60);
const FINAL_ACCOUNTS: usize = 2_000;
/// Leaves most of a shared machine to the validators.
const CLIENT_THREADS_MAX: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Transfers a second
    #[arg(long, default_value_t = 2_000.0)]
    pub rate: f64,
    /// Add this many customers a second who use holds, deals, linked lines, issuing, deadlines and fences
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub banking: Option<u32>,
    /// The least time for which the load runs. Faults take as long as they need
    #[arg(long, default_value_t = 0)]
    pub seconds: u64,
    /// Decides the workload, the victims and the mix [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Fetch only this many of the newest blocks from each validator at the end [default: all]
    #[arg(long, value_name = "BLOCKS")]
    pub compare_last: Option<NonZeroU64>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Layout {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=switchyard_types::limits::VALIDATORS_MAX as i64))]
    pub validators: u16,
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(2..))]
    pub accounts: u32,
    /// The protocol of the first epoch
    #[arg(long, default_value = "panel")]
    pub protocol: String,
    /// A wide-area network to emulate
    #[arg(long, value_name = "FILE")]
    pub wan: Option<PathBuf>,
    /// The first of three ports for each validator [default: any free ones]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// Have validators delete history older than this
    #[arg(long, value_name = "SECONDS")]
    pub prune_after_seconds: Option<NonZeroU64>,
}

pub fn model_of(protocol: &str) -> Result<FaultModel> {
    let known = switchyard_modules::all().into_iter().find(|known| known.name == protocol);
    Ok(known.with_context(|| format!("there is no protocol {protocol:?}"))?.model)
}

/// Starts a network in the empty `folder`, injects `faults` in turn, and writes the record.
pub fn drill(
    folder: &Path,
    layout: &Layout,
    launch: Launch,
    load: &Load,
    (faults, tuning): (&[Fault], Tuning),
    record: &Path,
) -> Result<()> {
    let (network, runtime) = (write_network(folder, layout, load)?, runtime(CLIENT_THREADS_MAX)?);
    let cuts = faults.iter().any(|fault| matches!(fault, Fault::CutMost | Fault::CutTooMany));
    let wiring = cuts.then(|| runtime.block_on(Wiring::install(folder, &network))).transpose()?;
    let setup = Setup {
        genesis_json: serde_json::to_string(&network.genesis)?,
        liars: launch.liars.iter().map(|(liar, _)| *liar).collect(),
        faults_known: true,
        pruning: layout.prune_after_seconds.is_some(),
    };
    let scene = open_scene(&runtime, network, &setup, load, record)?;
    let processes = Processes::new(&launch.switchyard, folder, scene.committee());
    let (handle, rng) = (runtime.handle().clone(), ChaCha8Rng::seed_from_u64(load.seed));
    let mut stage = Stage { scene: scene.clone(), runtime: handle, rng, processes, launch, wiring };
    stage.start(&scene.committee().validators().collect::<Vec<_>>())?;
    stage.await_votes(&scene.honest).context("the network did not start")?;

    let (clients, began) = (Clients::start(&runtime, &scene, load), Instant::now());
    let played = stage.wait(CALM + Duration::from_secs(tuning.lead_in_seconds)).and_then(|()| {
        faults.iter().try_for_each(|fault| stage.inject(*fault, tuning).and_then(|()| stage.wait(CALM)))?;
        stage.wait(Duration::from_secs(load.seconds).saturating_sub(began.elapsed()))
    });
    // After a fault that went wrong, the rest of the record is still worth having.
    let finished = stage.wait(Duration::ZERO).and_then(|()| runtime.block_on(clients.finish(&scene, load)));
    close(&scene, played.and(finished).and(stage.wait(Duration::ZERO)))
}

/// Records against a running test network, whose faults are somebody else's work.
pub fn attend(net: &Path, liars: Vec<ValidatorId>, load: &Load, record: &Path) -> Result<()> {
    let (network, runtime) = (Network::load(net)?, runtime(CLIENT_THREADS_MAX)?);
    let has_issuers = !network.genesis.currencies.is_empty();
    ensure!(
        load.banking.is_none() || has_issuers,
        "--banking needs a network made with `testnet --currencies`"
    );
    let genesis_json = serde_json::to_string(&network.genesis)?;
    let setup = Setup { genesis_json, liars, faults_known: false, pruning: true };
    let scene = open_scene(&runtime, network, &setup, load, record)?;
    let ended = runtime.block_on(async {
        let start = scene.client.latest_header().await.context("the network does not answer")?.height;
        await_chain(&scene, start).await
    });
    let ended = ended.and_then(|()| {
        let (clients, deadline) = (Clients::start(&runtime, &scene, load), Duration::from_secs(load.seconds));
        eprintln!("recording for {deadline:?}");
        runtime.block_on(poll(deadline, || scene.interrupted.load(Ordering::Relaxed)));
        runtime.block_on(clients.finish(&scene, load))
    });
    close(&scene, ended)
}

fn write_network(folder: &Path, layout: &Layout, load: &Load) -> Result<Network> {
    let (validators, model) = (layout.validators.into(), model_of(&layout.protocol)?);
    let mut spec =
        Spec::local(validators, layout.accounts, &layout.protocol, model).context("no ports are free")?;
    if let Some(port) = layout.base_port {
        spec.hosts = Host::first_free(validators, [port].into_iter()).context("a port is in use")?;
    }
    (spec.wan, spec.prune_after_seconds) = (layout.wan.clone(), layout.prune_after_seconds);
    if load.banking.is_some() {
        let keys = banking::key_count(layout.validators.into(), layout.accounts);
        spec.test.account_keys = Some(keys.context("--banking needs more --accounts")?);
        spec.currencies = banking::CURRENCIES.map(|code| (code.into(), 2)).into();
    }
    Ok(spec.write(folder)?)
}

pub(crate) fn runtime(threads_max: usize) -> Result<Runtime> {
    let threads = switchyard_harness::cores().min(threads_max);
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

/// Also starts the observers, which run until the runtime is dropped.
fn open_scene(
    runtime: &Runtime,
    network: Network,
    setup: &Setup,
    load: &Load,
    record: &Path,
) -> Result<Arc<Scene>> {
    let _inside = runtime.enter();
    let (committee, test) = (network.committee(), network.genesis.test.context("it is not a test network")?);
    let shape = Shape::reference(load.seed, load.rate, LOAD_DURATION_MAX);
    let scene = Arc::new(Scene {
        tip: Mutex::new(network.genesis.header()),
        client: Client::new(network, Options::default())?,
        test,
        workload: Workload::new(shape, committee, test.accounts, committee.validators().collect()),
        recorder: Recorder::create(record, setup)?,
        pruning: setup.pruning,
        honest: committee.validators().filter(|validator| !setup.liars.contains(validator)).collect(),
        machines: committee.validators().map(|_| Mutex::default()).collect(),
        victims: Mutex::default(),
        load_over: AtomicBool::new(false),
        interrupted: AtomicBool::new(false),
        finalities_noted: Mutex::default(),
    });
    tokio::spawn(chain::follow(scene.clone()));
    for validator in &scene.honest {
        tokio::spawn(machines::sample(scene.clone(), *validator));
    }
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, scene) = (signal(kind)?, scene.clone());
        tokio::spawn(
            async move { scene.interrupted.store(signals.recv().await.is_some(), Ordering::Relaxed) },
        );
    }
    Ok(scene)
}

/// A drill that could not be played to its end still leaves a record, which says why.
fn close(scene: &Scene, ended: Result<()>) -> Result<()> {
    if let Err(error) = ended {
        let (span, kind) =
            (scene.recorder.since(scene.recorder.now()), IncidentKind::Abandoned(format!("{error:#}")));
        scene.recorder.note(Event::Incident(Incident { span, validators: Vec::new(), kind }));
    }
    scene.recorder.finish()
}

struct Clients {
    load: JoinHandle<Span>,
    probes: JoinHandle<()>,
    banking: Option<JoinHandle<()>>,
}

impl Clients {
    fn start(runtime: &Runtime, scene: &Arc<Scene>, load: &Load) -> Self {
        runtime.block_on(scene.client.connect());
        let probes = runtime.spawn(probes::send(scene.clone(), load.seed));
        let banking = load.banking.map(|rate| runtime.spawn(banking::send(scene.clone(), load.seed, rate)));
        Self { load: runtime.spawn(load::send(scene.clone())), probes, banking }
    }

    /// Ends the load, and then asks every honest validator for its history and its balances.
    async fn finish(self, scene: &Arc<Scene>, load: &Load) -> Result<()> {
        scene.load_over.store(true, Ordering::Relaxed);
        let (span, ()) = (self.load.await?, self.probes.await?);
        if let Some(banking) = self.banking {
            banking.await?;
        }
        let since = scene.recorder.now();
        poll(SETTLE_PATIENCE, || scene.honest.iter().all(|validator| scene.votes(*validator, since))).await;
        let height = scene.client.latest_header().await.context("the last height cannot be read")?.height;
        if load.banking.is_some() {
            let teller = Teller(scene.clone());
            join_all(scene.honest.iter().map(|validator| teller.take_inventory(*validator, height))).await;
        }
        await_chain(scene, height).await?;

        let from = Height(load.compare_last.map_or(0, |blocks| height.0.saturating_sub(blocks.get())) + 1);
        let mut rng = scene.workload.rng(u64::MAX);
        let accounts: Vec<_> = (0..FINAL_ACCOUNTS).map(|_| scene.workload.payee(&mut rng)).collect();
        let collect = async |validator: &ValidatorId| {
            tokio::spawn(chain::fetch_history(scene.clone(), *validator, from, height)).await?;
            let question = Question::Balances { accounts: accounts.clone(), height: Some(height) };
            scene.read_at(*validator, question).await;
            anyhow::Ok(())
        };
        join_all(scene.honest.iter().map(collect)).await.into_iter().collect::<Result<()>>()?;
        scene.recorder.note(Event::End(End { load: span, height }));
        Ok(())
    }
}

async fn await_chain(scene: &Scene, height: Height) -> Result<()> {
    let reached = poll(SETTLE_PATIENCE, || scene.tip.lock().height >= height).await;
    reached
        .then_some(())
        .with_context(|| format!("no validator serves block {}", scene.tip.lock().height.next()))
}

/// Whether `done` came true in time.
async fn poll(patience: Duration, done: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while !done() && Instant::now() < deadline {
        tokio::time::sleep(POLL).await;
    }
    done()
}
