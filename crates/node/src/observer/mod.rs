//! An observer: a validator's replica, workers and gateway, without a seat or a key. It trusts only the genesis.
//!
//! In the engine's place, one thread runs five tasks, which reach the network through the client API.
//!
//! | Task | Work |
//! |---|---|
//! | [`follower`] | checks, executes and stores the commits of one source after another |
//! | [`lookout`] | learns how far the chain reaches, and whether this one is still canonical |
//! | [`decisions`] | fetches the decision for the newest recovery |
//! | [`relay`] | gets proofs of freshness for the gateway's readers |
//! | [`post`] | takes the workers' events, and carries their downloads |

mod archived;
mod courier;
mod decisions;
mod follower;
mod lookout;
mod options;
mod post;
mod relay;
mod reserve;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use switchyard_archive::{Archiver, ChainStatus, Store};
use switchyard_client::{Client, Network, write_genesis};
use switchyard_engine::budget::Budget;
use switchyard_engine::{Halt, Input, ReadQuestion};
use switchyard_gateway::{Gateway, Seat, Sources};
use switchyard_replica::{Disks, Memory, Reader, Replica};
use switchyard_types::{EpochChain, Genesis, Height, Recovered, Tip, ValidatorId};
use tokio::sync::{mpsc, watch};

pub use self::archived::whole_genesis;
use self::courier::Courier;
use self::follower::Follower;
pub use self::options::{Options, tls_files};
use self::reserve::Reserve;
use crate::archive::{Archivist, Write};
use crate::descriptors::Connections;
use crate::folder::Tenancy;
use crate::founding::Founding;
use crate::monitor::{self, Monitor, Progress};
use crate::signals::Signals;
use crate::start::{STOP_WAIT_MAX, listen, open_replica};
use crate::watcher::Live;
use crate::workers::{Storage, Workers};
use crate::{Config, NodeError, fork};

/// A source that has not begun to answer by then is passed over.
const SOURCE_WAIT_MAX: Duration = Duration::from_secs(3);
/// Room for the connections of a thousand institutions, each of which has two.
const INSTITUTIONS_BYTES: usize = 256 << 20;
const FIRST_LOOK_POLL: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum ObserverError {
    #[error("{} is a validator's folder: give the observer one of its own", .0.display())]
    ValidatorsFolder(PathBuf),
    #[error(
        "an observer may listen for clients off loopback only with TLS: run `switchyard keygen --observer-tls {} --host NAME`",
        .0.display()
    )]
    TlsRequired(PathBuf),
    #[error(transparent)]
    Client(switchyard_client::Error),
    #[error("the genesis is the short form, and the sources have not served its accounts: {0}")]
    NoGenesis(switchyard_client::Error),
    #[error(
        "the observer halted: a recovery has given up blocks that it holds. Move {} aside, and keep it as the record of \
         what was undone. The next start then follows the canonical chain",
        .0.display()
    )]
    GivenUp(PathBuf),
    #[error("the observer halted: {}", .0.to_string().replace("this validator", "it"))]
    Halted(Halt),
}

/// The end of the observer's own chain.
struct Reached {
    epochs: EpochChain,
    tip: Tip,
}

/// Why the tasks have ended, if not for a failure.
#[derive(PartialEq)]
enum Ending {
    Signalled,
    SnapshotInstalled,
}

/// What outlasts a replica.
struct Observer {
    config: Config,
    genesis: Arc<Genesis>,
    client: Client,
    budget: Budget,
    connections: Connections,
    live: Arc<Live>,
    api_listener: TcpListener,
    monitor: Arc<Monitor>,
    progress: Arc<Progress>,
    archive: Option<Store>,
    writes_archive: bool,
    reserve: Reserve,
    sponsors: Vec<ValidatorId>,
}

/// Runs an observer until SIGTERM, SIGINT or a failure. It logs to standard error.
pub fn run(options: &Options) -> Result<(), NodeError> {
    monitor::logged(options.config().map_err(Into::into), |config| run_on(config, options))
}

fn run_on(config: Config, options: &Options) -> Result<(), NodeError> {
    let (signals, data) = (Signals::catch()?, config.data.clone());
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().thread_name("verifier").build()?;
    let result = runtime.block_on(start(options, config, &signals)).map_err(|error| match error {
        NodeError::Halted(Halt::Stranded { .. }) | NodeError::Forked { .. } => {
            ObserverError::GivenUp(data).into()
        }
        NodeError::Halted(halt) => ObserverError::Halted(halt).into(),
        error => error,
    });
    runtime.shutdown_background();
    result
}

async fn start(options: &Options, mut config: Config, signals: &Signals) -> Result<(), NodeError> {
    fork::require_none(&config)?;
    let archive = config.archive()?;
    let mut network = Network::load(&options.net)?.through(&options.sources);
    let is_short = network.genesis.omitted.is_some();
    network.genesis = network.genesis.shortened().unwrap_or(network.genesis);
    let client = Client::new(network, Default::default()).map_err(ObserverError::Client)?;
    switchyard_client::create_folder(&options.folder)?;
    let mut tenancy = Tenancy::claim(&config)?;
    archive.iter().filter(|_| options.writes_archive).for_each(Store::make_folder);
    if is_short {
        config.genesis = options.folder.join(Network::GENESIS_FILE);
        if !config.genesis.exists() {
            let whole = match archived::fetch_genesis(archive.as_ref(), &client.network().genesis).await {
                Some(whole) => whole,
                None => client.whole_genesis().await.map_err(ObserverError::NoGenesis)?,
            };
            write_genesis(&config.genesis, &whole)?;
        }
    }
    let founding = Founding::read(&config.genesis, &tenancy.disks)?;
    if founding.genesis.id() != *client.network_id() {
        return Err(NodeError::content("genesis of this network", &config.genesis)(
            "it is another network's",
        ));
    }
    let settings = config.settings(&founding.genesis);
    crate::archive::make_room(archive.as_ref(), &tenancy.disks, &founding.genesis, &settings)?;
    switchyard_replica::make_room(&tenancy.disks, &founding.genesis, &settings)?;
    let written = archive.as_ref().filter(|_| options.writes_archive);
    let reserve = Reserve::lend(written, &tenancy.disks, &founding.genesis, &settings)?;
    tenancy.write_pid_file()?;
    let observer = Observer::new(config, founding.genesis.clone(), client.with_timeout(SOURCE_WAIT_MAX))?;
    let observer = Observer {
        archive,
        writes_archive: options.writes_archive,
        reserve,
        sponsors: options.sponsors.clone(),
        ..observer
    };
    let Observer { config, genesis, monitor, .. } = &observer;
    let (api, http, version) = (config.listen.api, config.listen.http, env!("CARGO_PKG_VERSION"));
    tracing::info!(network = %genesis.id(), name = genesis.name, %api, %http, version, "starting an observer");
    let _server = monitor::serve(listen("http", http)?, observer.connections.http, monitor.clone())?;
    let _watcher = observer.live.clone().watch(config.clone(), genesis.clone(), monitor.clone())?;
    founding.settle(&config.genesis, &tenancy.disks)?;
    let mut rewinds = 0;
    loop {
        match observer.run_replica(&tenancy.disks, signals).await {
            Ok(Ending::SnapshotInstalled) => {}
            Err(NodeError::Halted(Halt::Overshot { height })) => {
                fork::rewind(config, &tenancy.disks, height, &mut rewinds)?;
            }
            ending => return ending.map(drop),
        }
        tracing::info!("starting again with what it has fetched");
        observer.progress.note_start();
        signals.obey_at_once();
    }
}

impl Observer {
    fn new(config: Config, genesis: Genesis, client: Client) -> Result<Self, NodeError> {
        let (committee, genesis, progress) =
            (genesis.committee(), Arc::new(genesis), Arc::<Progress>::default());
        Ok(Self {
            budget: Budget::new(config.buffer_cap_bytes(committee), committee)?,
            connections: Connections::allowed(committee)?,
            live: Arc::new(Live::new(&config)?),
            api_listener: listen("api", config.listen.api)?,
            monitor: Arc::new(Monitor::new(&config, &genesis).of_observer(progress.clone())),
            config,
            genesis,
            client,
            progress,
            archive: None,
            writes_archive: false,
            reserve: Reserve::default(),
            sponsors: Vec::new(),
        })
    }

    async fn run_replica(&self, disks: &Disks, signals: &Signals) -> Result<Ending, NodeError> {
        let Replica { recovered, executor, writer, reader, chores } =
            open_replica(&self.config, &self.genesis, disks)?;
        let Recovered { epochs, tip, standstill, .. } = recovered;
        tracing::info!(height = %tip.header.height, epoch = %epochs.current().epoch, standstill, "opened the disk");
        if let Some(store) = self.archive.as_ref().filter(|_| tip.header.height == Height(0))
            && archived::install_snapshot(self, store, reader.clone()).await
        {
            return Ok(Ending::SnapshotInstalled);
        }
        self.progress.note_reached(tip.header.height, epochs.current().epoch);
        let reached = watch::Sender::new(Reached { epochs, tip });
        // No epochs are noted in it, so it is never saved, and a validator that inherits the folder vouches for nothing.
        let memory = Arc::new(Memory::open(disks, &self.genesis)?);
        self.reserve.take_back(disks);
        let (gateway, questions) = self.start_gateway(reader.clone(), memory.clone())?;
        let (post, executions) = post::Post::new();
        let storage = Storage { executor, writer, reader: reader.clone(), chores, memory: memory.clone() };
        let workers = Workers::start(&self.genesis, 0, storage, post.mailbox.clone(), self.monitor.clone())?;
        let archivist = self.archivist(&reader, &memory).map(Archivist::start).transpose()?;
        let follower = Follower::new(
            self,
            &workers,
            &gateway,
            &reached,
            executions,
            reader.snapshot_throttle(),
            standstill.is_some(),
        );
        let mut ending = tokio::select! {
            ending = post.run(self, &workers, signals.defer()) => ending,
            halt = follower.run() => Err(halt.into()),
            halt = lookout::run(self, &reached, &memory) => Err(halt.into()),
            never = decisions::run(self, &reached, &memory) => match never {},
            never = archived::measure(self) => match never {},
            never = relay::run(self, &gateway, &reached, questions) => match never {},
        };
        drop(gateway);
        // The next start can prune a full disk only as far as the archive reaches.
        if let (Err(NodeError::Storage(error)), Some(archivist)) = (&ending, &archivist)
            && self.writes_archive
        {
            tracing::error!(%error, "its storage has failed, so it archives what it holds and then stops");
            signals.obey_at_once();
            tokio::select! {
                () = archivist.await_round() => {}
                halt = lookout::run(self, &reached, &memory) => ending = Err(halt.into()),
            }
        }
        if let Err(NodeError::Halted(halt)) = &ending {
            fork::record(&self.config, halt, &reader);
            if matches!(halt, Halt::Stranded { .. } | Halt::Overshot { .. }) {
                archived::note_recoveries(self, &memory).await;
            }
        }
        // No write of the old log's may be in flight when the disk is opened again.
        workers.stop(
            if matches!(ending, Ok(Ending::SnapshotInstalled) | Err(NodeError::Halted(Halt::Overshot { .. })))
            {
                Duration::MAX
            } else {
                STOP_WAIT_MAX
            },
        );
        ending
    }

    fn archivist(&self, reader: &Reader, memory: &Arc<Memory>) -> Option<Archivist> {
        let (store, genesis, monitor) = (self.archive.clone()?, self.genesis.clone(), self.monitor.clone());
        let write = self.writes_archive.then(|| -> Write {
            let mut archiver =
                Archiver::new(store.clone(), reader.clone(), &genesis, self.config.genesis.clone());
            let (history, memory, progress) =
                (reader.history().clone(), memory.clone(), self.progress.clone());
            let client = self.client.clone();
            Box::new(move |archive, goes_on| {
                // The first look may show that a recovery has given up this chain.
                while progress.has_fresh_proof().is_none() && goes_on() {
                    std::thread::sleep(FIRST_LOOK_POLL);
                }
                let Some(is_proved) = progress.has_fresh_proof() else { return Ok(()) };
                let known = client.epochs();
                let [decision, known_decision] =
                    [&history.handoffs(), known.handoffs()].map(|its| memory.decision_for(its));
                archiver.round(archive, ChainStatus { known, known_decision, is_proved, decision }, goes_on)
            })
        });
        Some(Archivist { store, genesis, reader: reader.clone(), monitor, write })
    }

    /// The first source may have missed a recovery. Without a quorum's word, any other may tell of it.
    async fn learn_of_recoveries(&self) {
        if self.client.latest_header().await.is_err() {
            futures_util::future::join_all(
                self.sources().iter().map(|source| self.client.learn_from(*source)),
            )
            .await;
        }
    }

    fn start_gateway(
        &self,
        reader: Reader,
        memory: Arc<Memory>,
    ) -> Result<(Gateway, mpsc::UnboundedReceiver<ReadQuestion>), NodeError> {
        let mut config = self.live.gateway_config(&self.config, &self.budget, self.connections);
        if !self.sponsors.is_empty() {
            self.live.follow_institutions(&self.sponsors, &reader);
            config.connections_bytes += INSTITUTIONS_BYTES;
            config.buffer_cap_bytes += INSTITUTIONS_BYTES;
        }
        let (courier, monitor, (asked, questions)) =
            (Arc::new(Courier::new(self.client.clone())), self.monitor.clone(), mpsc::unbounded_channel());
        let sources = Sources {
            genesis: self.genesis.clone(),
            seat: Seat::Observer(Box::new(move |request| {
                let courier = courier.clone();
                Box::pin(async move { courier.pass_on(request).await })
            })),
            reader,
            memory,
            engine: Box::new(move |input| {
                if let Input::Read(question) = input {
                    asked.send(question).ok();
                }
            }),
            status: Box::new(|| None),
            health: Box::new(move || monitor.health()),
            figures: self.monitor.api.clone(),
            observe: Box::new(|_, _| {}),
        };
        Ok((Gateway::start(self.api_listener.try_clone()?, config, sources)?, questions))
    }

    /// The client's numbers for the observers that it follows, or else for the present members' validators.
    fn sources(&self) -> Vec<ValidatorId> {
        let observers: Vec<_> = self.client.observers().collect();
        if observers.is_empty() { self.client.validators().collect() } else { observers }
    }

    fn name_of(&self, source: ValidatorId) -> String {
        let observers = &self.client.network().observers;
        match self.client.observers().position(|observer| observer == source) {
            Some(observer) => format!("the observer at {}", observers[observer]),
            None => format!("validator {source}"),
        }
    }
}
