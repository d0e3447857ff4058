//! Follows what changes around a running validator: its peers' addresses, its TLS files, the members' records, and the room on its disks.
//! At each look it tells systemd's watchdog, if there is one, that the validator is not hung.

use std::io;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use switchyard_engine::budget::Budget;
use switchyard_gateway::{InstitutionClients, Tls};
use switchyard_replica::{AnyLedger, History, Reader};
use switchyard_types::{Genesis, NetworkId, Registry, Roster, ValidatorId, ValidatorSet};
use tokio::sync::watch;

use crate::descriptors::Connections;
use crate::folder::{FilePair, TlsFiles};
use crate::monitor::{DiskSpace, Monitor, Surroundings};
use crate::withdrawals::{Reach, Withdrawals, posts_in};
use crate::{ApiTls, Config, NodeError};

const INTERVAL: Duration = Duration::from_millis(500);

/// The settings that a running validator follows.
pub(crate) struct Live {
    /// The address that each member has posted, or else the one in `listed_peers`.
    pub peers: watch::Sender<Vec<String>>,
    /// As the configuration has them.
    pub listed_peers: watch::Sender<Vec<String>>,
    pub tls: Option<watch::Sender<Tls>>,
    me: ValidatorId,
    sources: Mutex<Sources>,
}

/// What the settings in force were made from.
#[derive(Default)]
struct Sources {
    tls: Option<TlsFiles>,
    roster: Arc<Roster>,
    suspended: ValidatorSet,
    institutions: Arc<InstitutionClients>,
    /// An observer admits only the institutions of these.
    sponsors: Option<Vec<ValidatorId>>,
    ledger: Weak<RwLock<AnyLedger>>,
    chain: Option<(NetworkId, History)>,
    withdrawals: Withdrawals,
}

impl Sources {
    fn parse(&self, files: &TlsFiles) -> Result<Tls, NodeError> {
        files.parse(&self.roster, self.suspended, &self.institutions)
    }

    /// A rollback may have undone a withdrawal or a change of sponsor, so an institution waits for its sponsor and the overseer.
    fn admitted(&self, registry: &Registry, roster: &Roster, suspended: ValidatorSet) -> InstitutionClients {
        let is_served = |sponsor: ValidatorId| {
            self.sponsors.as_ref().is_none_or(|own| {
                own.iter().any(|its| *its == sponsor || Some(*its) == roster.keeper(sponsor))
            })
        };
        let mut clients = InstitutionClients::new();
        for (_, record) in registry.institutions().filter(|_| registry.oversight().awaited().is_none()) {
            if is_served(record.sponsor) && !suspended.contains(record.sponsor) {
                let keeper = roster.keeper(record.sponsor).unwrap_or(record.sponsor);
                for certificate in &record.client_certificates {
                    let bics = record.names.bics.iter().map(|bic| (bic.clone(), keeper));
                    clients.entry(certificate.0).or_default().extend(bics);
                }
            }
        }
        clients
    }
}

/// Each part is taken by itself, so that trouble with one never keeps a withdrawn client in.
#[derive(Clone, PartialEq)]
struct Files {
    config: Result<Config, String>,
    tls: Option<[Result<FilePair, String>; 2]>,
}

impl Live {
    pub fn new(config: &Config) -> Result<Self, NodeError> {
        let sources = Sources {
            tls: config.api_tls.as_ref().map(TlsFiles::read).transpose()?,
            withdrawals: Withdrawals::open(&config.mark_folder)?,
            ..Sources::default()
        };
        let tls = sources.tls.as_ref().map(|files| sources.parse(files)).transpose()?;
        let [peers, listed_peers] = [(); 2].map(|()| watch::Sender::new(config.peers.clone()));
        Ok(Self {
            peers,
            listed_peers,
            tls: tls.map(watch::Sender::new),
            me: config.validator,
            sources: sources.into(),
        })
    }

    /// From now on it heeds the members' records in the ledger of this `reader`.
    pub fn follow(&self, network: NetworkId, reader: &Reader) {
        self.sources.lock().chain = Some((network, reader.history().clone()));
        self.sources.lock().ledger = Arc::downgrade(reader.ledger());
        self.take_roster();
    }

    /// For an observer, which takes no member's record from the ledger, but admits the institutions of these `sponsors`.
    pub fn follow_institutions(&self, sponsors: &[ValidatorId], reader: &Reader) {
        self.sources.lock().sponsors = Some(sponsors.to_vec());
        self.sources.lock().ledger = Arc::downgrade(reader.ledger());
        self.take_roster();
    }

    /// Dials the addresses in a peer's `roster`, for want of one of its own. It admits no client on that word.
    pub fn take_directions(&self, roster: &Roster) {
        let sources = self.sources.lock();
        if sources.roster.contacts.is_empty() {
            self.send_peers(roster);
        }
    }

    /// A ledger that is hung must not stop the watcher, which reports that.
    fn take_roster(&self) {
        let sources = &mut *self.sources.lock();
        let read = |ledger: Arc<RwLock<AnyLedger>>| {
            let ledger = ledger.try_read_for(INTERVAL / 5)?;
            ledger.live().ok().map(|its| (its.roster(), its.registry(), its.certified().suspended()))
        };
        let Some((roster, registry, suspended)) = sources.ledger.upgrade().and_then(read) else { return };
        let institutions = sources.admitted(&registry, &roster, suspended);
        let mut has_changed = institutions != *sources.institutions;
        sources.institutions = institutions.into();
        let roster = sources.chain.as_ref().map(|(network, history)| {
            let reach = Reach {
                network: *network,
                handoffs: history.handoffs(),
                height: history.tip().height,
                oldest: history.oldest(),
            };
            sources.withdrawals.heed(roster, reach, |blocks| posts_in(history, blocks))
        });
        if let Some(roster) = roster.filter(|its| (its, suspended) != (&sources.roster, sources.suspended)) {
            tracing::info!(records = roster.contacts.len(), "took the members' records from the chain");
            self.send_peers(&roster);
            (sources.roster, sources.suspended, has_changed) = (roster, suspended, true);
        }
        if let Some((live, files)) = self.tls.as_ref().zip(sources.tls.as_ref()).filter(|_| has_changed)
            && let Ok(tls) = sources.parse(files)
        {
            live.send_replace(tls);
        }
    }

    /// A validator dials from its own listed address, so it can post the next one before it moves.
    fn send_peers(&self, roster: &Roster) {
        let mut peers = self.listed_peers.borrow().clone();
        for (member, contact) in &roster.contacts {
            if let Some(address) = contact.peer.clone().filter(|_| *member != self.me) {
                peers.resize(peers.len().max(member.index() + 1), String::new());
                peers[member.index()] = address;
            }
        }
        self.peers.send_replace(peers);
    }

    /// A gateway that is started with it follows the TLS files.
    pub fn gateway_config(
        &self,
        config: &Config,
        budget: &Budget,
        connections: Connections,
    ) -> switchyard_gateway::Config {
        switchyard_gateway::Config {
            me: config.validator,
            tls: self.tls.as_ref().map(|tls| tls.subscribe()),
            buffer_cap_bytes: budget.cap_bytes,
            clients_bytes: budget.clients_bytes,
            connections_bytes: budget.connections_bytes,
            sockets_max: connections.api,
        }
    }

    /// Watches until the returned value is dropped.
    pub fn watch(
        self: Arc<Self>,
        config: Config,
        genesis: Arc<Genesis>,
        monitor: Arc<Monitor>,
    ) -> io::Result<impl Sized> {
        let (running, stopped) = channel::<()>();
        let mut paths = config.api_tls.clone();
        let first = Files::read(&config, &mut paths).config.unwrap_or_else(|_| config.clone());
        let (mut seen, mut taken, mut trouble) = (None, None, None);
        let mut look = move || {
            let files = Files::read(&config, &mut paths);
            // A file that is being written must first read the same twice.
            let is_steady = seen.replace(files.clone()).as_ref() == Some(&files);
            if is_steady && taken.as_ref() != Some(&files) {
                trouble = self.take(files.clone(), &first, &genesis);
                match &trouble {
                    Some(error) => tracing::warn!(error, "a change to its files is not in force"),
                    None if taken.is_some() => tracing::info!("took a change to its files"),
                    None => {}
                }
                taken = Some(files);
            }
            self.take_roster();
            let roster = self.sources.lock().roster.clone();
            let folders = [("data", &config.data), ("mark", &config.mark_folder)];
            let tls = self.tls.as_ref().map(|tls| tls.borrow().clone());
            monitor.set_surroundings(Surroundings {
                disks: folders.into_iter().filter_map(|(folder, path)| space(folder, path)).collect(),
                certificate: tls.as_ref().map(|tls| tls.validity.clone()),
                listed_valid_seconds: tls.as_ref().and_then(Tls::listed_valid_seconds),
                access_warnings: tls.iter().flat_map(Tls::warnings).collect(),
                file_trouble: trouble.clone(),
                roster,
            });
            if !monitor.health().hung {
                switchyard_server::report_life();
            }
        };
        look();
        std::thread::Builder::new().name("watcher".into()).spawn(move || {
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                look();
            }
        })?;
        Ok(running)
    }

    /// Returns why some of them are not in force. `first` is the configuration as the validator started with it.
    fn take(&self, Files { config, tls }: Files, first: &Config, genesis: &Genesis) -> Option<String> {
        let pairs = tls.into_iter().flatten().enumerate().map(|(place, pair)| self.take_pair(place, pair?));
        let config = config.and_then(|config| self.take_config(config, first, genesis));
        pairs.chain([config]).filter_map(Result::err).reduce(|all, one| format!("{all}; {one}"))
    }

    fn take_pair(&self, place: usize, pair: FilePair) -> Result<(), String> {
        let sources = &mut *self.sources.lock();
        if let Some((live, mut files)) = self.tls.as_ref().zip(sources.tls.clone()) {
            files.0[place] = pair;
            live.send_replace(sources.parse(&files).map_err(|error| error.to_string())?);
            sources.tls = Some(files);
        }
        Ok(())
    }

    fn take_config(&self, config: Config, first: &Config, genesis: &Genesis) -> Result<(), String> {
        if config.file.is_some() {
            config.check(genesis).map_err(|error| error.to_string())?;
        }
        // An address that is inserted by mistake would shift all those after it.
        if config.peers.len() > first.peers.len() {
            return Err(format!(
                "`peers` lists {} addresses, and a longer list needs a restart. The chain gives those of newcomers",
                config.peers.len()
            ));
        }
        let sources = &mut *self.sources.lock();
        self.listed_peers.send_replace(config.peers.clone());
        self.send_peers(&sources.roster);
        let rest = |config: &Config| {
            (
                config.api_tls.is_some(),
                Config { peers: Vec::new(), api_tls: None, trusts_backups: false, ..config.clone() },
            )
        };
        if rest(&config) == rest(first) { Ok(()) } else { Err("a changed setting needs a restart".into()) }
    }
}

impl Files {
    /// `paths` are those of the last configuration that gave any.
    fn read(running: &Config, paths: &mut Option<ApiTls>) -> Self {
        let config = running.file.as_deref().map_or_else(|| Ok(running.clone()), Config::load);
        *paths = config.as_ref().ok().and_then(|config| config.api_tls.clone()).or(paths.take());
        let pairs = paths.as_ref().map(TlsFiles::read_pairs);
        Self {
            config: config.map_err(|error| error.to_string()),
            tls: pairs.map(|pairs| pairs.map(|pair| pair.map_err(|error| error.to_string()))),
        }
    }
}

fn space(folder: &'static str, path: &Path) -> Option<DiskSpace> {
    let disk = rustix::fs::statvfs(path).ok()?;
    Some(DiskSpace {
        folder,
        free_bytes: disk.f_bavail * disk.f_frsize,
        size_bytes: disk.f_blocks * disk.f_frsize,
    })
}
