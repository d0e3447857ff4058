//! The adapter's parts, and its start.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Client, FileError};
use switchyard_types::ValidatorId;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::accounts::Accounts;
use crate::books::awaited::Awaited;
use crate::books::coverage::{Coverage, LooseEnds};
use crate::books::follower::Progress;
use crate::books::gaps::Gap;
use crate::books::index::Index;
use crate::books::index_writer::IndexWriter;
use crate::books::stretch::Archive;
use crate::caller::Callers;
use crate::clock::Clock;
use crate::config::Config;
use crate::database;
use crate::http::{Certificate, Rooms, STOP_WAIT_MAX, Server, Shutdown};
use crate::iso::Iso;
use crate::monitor::Monitor;
use crate::monitor::floors::Floors;
use crate::paying::answers::Answers;
use crate::paying::claims::Claims;
use crate::paying::contest::Raises;
use crate::paying::keys::KeySet;
use crate::paying::readiness::Readiness;
use crate::paying::requests::Requests;
use crate::paying::sender::Sender;
use crate::paying::tenure::Phase;
use crate::problem::{Kind, Problem, Result};

/// For the databases, of which each thread may read each, and for the runtime.
const OWN_FILES: usize = 192;
/// A client may have so many connections to each validator, and a courier to each bank.
const FILES_PER_PEER: usize = 3;

pub struct Options {
    pub member: ValidatorId,
    pub folder: PathBuf,
    pub listen: SocketAddr,
    /// Where to serve metrics and probes.
    pub listen_http: Option<SocketAddr>,
    /// It raises no fence until it is promoted.
    pub is_standby: bool,
    /// How long a request waits for its result.
    pub timeout: Duration,
    pub archive: Option<Arc<dyn Archive>>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Key(switchyard_client::Error),
    #[error(
        "cannot find the time zone {0}. Install the package tzdata, or set TZ to a zone that this machine has"
    )]
    TimeZone(String),
    #[error("cannot listen at {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
}

/// What requests share. Its calls are in the other files, by subject.
pub(crate) struct Adapter {
    pub options: Options,
    pub config: Config,
    pub callers: Callers,
    pub client: Client,
    pub keys: KeySet,
    pub accounts: Accounts,
    pub index: Index,
    pub writer: Mutex<IndexWriter>,
    pub clock: Clock,
    pub progress: watch::Sender<Progress>,
    pub coverage: watch::Sender<Coverage>,
    pub loose_ends: tokio::sync::Mutex<LooseEnds>,
    /// What the log has said last of these.
    pub reported_gaps: Mutex<Vec<Gap>>,
    pub archive_failure: Mutex<Option<String>>,
    pub readiness: Readiness,
    pub phase: watch::Sender<Phase>,
    pub raises: Raises,
    pub requests: Requests,
    pub claims: Claims,
    pub sender: Sender,
    pub answers: Answers,
    pub awaited: Awaited,
    pub iso: Iso,
    pub certificate: Option<Arc<Certificate>>,
    pub monitor: Monitor,
    pub shutdown: Shutdown,
}

/// An adapter that holds its folder and its port.
pub struct Service {
    adapter: Arc<Adapter>,
    server: Server,
    pages: Option<Server>,
    _lock: File,
}

impl Service {
    /// With its keys listed, it asks nothing of the network, which may be down. It must run on a runtime with several threads.
    pub async fn open(client: Client, options: Options) -> Result<Self, StartError> {
        if let Some(zone) = crate::time::missing_zone() {
            return Err(StartError::TimeZone(zone));
        }
        let config = Config::load(&options.folder, options.listen)?;
        let client = client.starting_at(options.member).map_err(|error| config.error(error))?;
        let (data, lock) = database::lock_folder(&options.folder)?;
        let certificate = config.tls.as_ref().map(|files| Certificate::load(&config, files));
        let certificate = certificate.transpose()?.map(Arc::new);
        let server = Server::bind(options.listen, certificate.clone())?;
        let pages = options.listen_http.map(|address| Server::bind(address, None)).transpose()?;
        let owner = (options.member, client.network().institution.as_deref());
        let (index, writer) = Index::open(&data, client.network_id(), owner, config.keeping())?;
        let adapter = Adapter {
            callers: Callers::load(&config)?,
            keys: KeySet::load(&config, &client, options.member).await.map_err(StartError::Key)?,
            accounts: Accounts::default(),
            progress: watch::Sender::new(Progress::Checking),
            coverage: watch::Sender::new(Coverage::NONE),
            loose_ends: Default::default(),
            reported_gaps: Mutex::default(),
            archive_failure: Mutex::default(),
            readiness: Readiness::default(),
            phase: watch::Sender::new(if options.is_standby {
                Phase::standing_by()
            } else {
                Phase::Starting
            }),
            raises: Raises::default(),
            requests: Requests::default(),
            claims: Claims::default(),
            sender: Sender::open(&data, client.clone())?,
            answers: Answers::default(),
            awaited: Awaited::default(),
            iso: Iso::open(&config, &data, client.network().genesis.test.is_some())?,
            monitor: Monitor::new(Floors::load(&config)?),
            shutdown: Shutdown::default(),
            writer: writer.into(),
            clock: Clock::new(client.clone()),
            certificate,
            index,
            options,
            config,
            client,
        };
        Ok(Self { adapter: Arc::new(adapter), server, pages, _lock: lock })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    pub fn http_url(&self) -> Option<String> {
        self.pages.as_ref().map(Server::url)
    }

    /// Once `stop` has come, it answers its open requests and returns.
    pub async fn run(self, stop: impl Future<Output = ()>) {
        let (adapter, rooms) = (self.adapter, Rooms::default());
        let (validators, router) = (adapter.client.committee().size(), crate::http::router(adapter.clone()));
        let own_files = {
            // Banks enrol while it runs.
            let adapter = adapter.clone();
            move || OWN_FILES + FILES_PER_PEER * (validators + adapter.iso.bank_count())
        };
        if let Some(pages) = self.pages {
            let router = crate::monitor::router(adapter.clone());
            tokio::spawn(pages.serve(router, rooms.clone(), own_files.clone(), Shutdown::default()));
        }
        if let Some(certificate) = adapter.certificate.clone() {
            tokio::spawn(async move { certificate.keep_current().await });
        }
        let run_out = async {
            stop.await;
            tracing::info!("stopping once the open requests have their answers");
            adapter.shutdown.begin();
            sleep(STOP_WAIT_MAX).await;
        };
        tokio::select! {
            ended = tokio::spawn(adapter.clone().follow()) => match ended.expect("the follower has panicked") {},
            never = adapter.keep_tenure() => match never {},
            ended = tokio::spawn(adapter.clone().keep_reinstating_rejections()) => match ended.expect("a task has panicked") {},
            never = adapter.keep_following_records() => match never {},
            never = adapter.clone().keep_inbox_whole() => match never {},
            ended = tokio::spawn(adapter.clone().keep_messages_safe()) => match ended.expect("a task has panicked") {},
            never = adapter.clone().take_commands() => match never {},
            never = adapter.keep_watching_floors() => match never {},
            never = adapter.monitor.keep_reporting() => match never {},
            () = self.server.serve(router, rooms, own_files, adapter.shutdown.clone()) => {}
            () = run_out => {}
        }
        adapter.monitor.flush();
    }
}

impl Adapter {
    /// Gives `work` the time that a request may take.
    pub async fn in_time<T, E: From<Problem>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let late = |_| Kind::Unknown.because("no result came in time. Send the same request again");
        tokio::time::timeout(self.options.timeout, work).await.map_err(late)?
    }
}
