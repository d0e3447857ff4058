//! Makes links. The lower-numbered validator of a pair dials, and dials again whenever the link ends.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use socket2::SockRef;
use switchyard_types::link::HANDSHAKE_BYTES_MAX;
use switchyard_types::{Committee, EpochChain, PublicKey, ValidatorId};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::congestion::Control;
use crate::hello::{Greeting, Hello, LinkError, Refusal, check_key, handshake_bytes, metered};
use crate::lobby::Lobby;

const BACKLOG: i32 = 1_024;
/// Past the first resent SYN, a new attempt finds a healed route sooner than the kernel's backoff would.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// No peer's link comes up more often than this, whoever dials.
const LINK_INTERVAL_MIN: Duration = Duration::from_millis(50);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(400);
/// Bounds the processor time that strangers can take.
const ACCEPT_INTERVAL: Duration = Duration::from_millis(1);
/// Slows arrivals at a full lobby, so that an honest handshake ends before it is the oldest.
const FULL_LOBBY_PAUSE: Duration = Duration::from_millis(4);
const STRANGER_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Options {
    pub me: ValidatorId,
    pub key_seed: [u8; 32],
    pub epochs: EpochChain,
    pub listener: std::net::TcpListener,
    /// Every validator's `host:port`, in order.
    pub peers: Vec<String>,
}

/// A non-blocking socket and its TLS session, which may already hold the first frames.
pub struct Connection {
    pub socket: std::net::TcpStream,
    pub tls: rustls::Connection,
}

/// Both connections to one peer.
pub struct Link {
    pub peer: ValidatorId,
    pub key: PublicKey,
    pub votes: Connection,
    pub bulk: Connection,
    /// Dropping it has the connector dial again.
    pub lease: oneshot::Sender<()>,
}

/// Its thread ends when it is dropped.
pub struct Connector {
    shared: Arc<Shared>,
    _running: oneshot::Sender<()>,
}

struct Shared {
    me: ValidatorId,
    committee: Committee,
    client: TlsConnector,
    server: TlsAcceptor,
    epochs: Mutex<EpochChain>,
    lobby: Mutex<Lobby>,
    peers: Vec<Mutex<Peer>>,
    stranger_logged: Mutex<Option<Instant>>,
    on_link: Box<dyn Fn(Link) + Send + Sync>,
}

#[derive(Default)]
struct Peer {
    /// An accepted connection that waits for the other lane's.
    half: Option<(Hello, Connection)>,
    linked: Option<Instant>,
    failure: Option<String>,
}

impl Connector {
    pub fn start(options: Options, on_link: impl Fn(Link) + Send + Sync + 'static) -> io::Result<Self> {
        let Options { me, key_seed, epochs, listener, peers } = options;
        let committee = epochs.current().committee();
        assert_eq!(peers.len(), committee.size(), "each validator needs an address");
        let (client, server) = crate::tls::endpoints(&key_seed);
        let shared = Arc::new(Shared {
            me,
            committee,
            client,
            server,
            epochs: Mutex::new(epochs),
            lobby: Mutex::new(Lobby::new(HANDSHAKE_BYTES_MAX / handshake_bytes(committee))),
            peers: peers.iter().map(|_| Mutex::default()).collect(),
            stranger_logged: Mutex::default(),
            on_link: Box::new(on_link),
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let context = runtime.enter();
        SockRef::from(&listener).listen(BACKLOG)?;
        listener.set_nonblocking(true)?;
        runtime.spawn(shared.clone().accept_all(TcpListener::from_std(listener)?));
        for (peer, address) in committee.validators().zip(peers).filter(|(peer, _)| *peer > me) {
            runtime.spawn(shared.clone().keep_dialling(peer, address));
        }
        drop(context);
        let (running, stopped) = oneshot::channel();
        std::thread::Builder::new().name("connector".into()).spawn(move || runtime.block_on(stopped).ok())?;
        Ok(Self { shared, _running: running })
    }

    /// Judges keys by the newest of these epochs, unless a peer has already proved a later one.
    pub fn pin(&self, epochs: &EpochChain) {
        let mut pinned = self.shared.epochs.lock();
        if epochs.current().config.number > pinned.current().config.number {
            *pinned = epochs.clone();
        }
    }

    pub fn check_key(&self, peer: ValidatorId, key: PublicKey) -> Result<(), Refusal> {
        check_key(&self.shared.epochs.lock(), peer, Some(key)).map(drop)
    }

    /// Why the last attempt to dial `peer` failed, if it did.
    pub fn failure(&self, peer: ValidatorId) -> Option<String> {
        self.shared.peers[peer.index()].lock().failure.clone()
    }

    /// The memory that unauthenticated connections may be holding.
    pub fn handshake_bytes(&self) -> usize {
        self.shared.lobby.lock().occupied() * handshake_bytes(self.shared.committee)
    }
}

impl Shared {
    async fn keep_dialling(self: Arc<Self>, peer: ValidatorId, address: String) {
        let mut pause = LINK_INTERVAL_MIN;
        loop {
            let attempt = rand::random();
            let lane = |bulk| self.dial(peer, &address, bulk, attempt);
            match tokio::try_join!(lane(false), lane(true)) {
                Ok(((votes, key), (bulk, _))) => {
                    self.peers[peer.index()].lock().failure = None;
                    let (lease, ended) = oneshot::channel();
                    (self.on_link)(Link { peer, key, votes, bulk, lease });
                    ended.await.ok();
                    pause = LINK_INTERVAL_MIN;
                }
                Err(error) => {
                    self.note_failure(peer, &address, &error);
                    pause = REDIAL_PAUSE_MAX.min(pause * 2);
                }
            }
            sleep(LINK_INTERVAL_MIN + (pause - LINK_INTERVAL_MIN).mul_f64(rand::random())).await;
        }
    }

    async fn dial(
        &self,
        peer: ValidatorId,
        address: &str,
        bulk: bool,
        attempt: u64,
    ) -> Result<(Connection, PublicKey), LinkError> {
        let mut socket = within(CONNECT_TIMEOUT, async { Ok(TcpStream::connect(address).await?) }).await?;
        tune(&socket)?;
        let (tls, key) = within(HANDSHAKE_TIMEOUT, async {
            // An address as the name sends no server name: only the key identifies a peer.
            let name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
            let stream = self.client.connect(name, metered(&mut socket)).await?.into();
            let mut greeting = Greeting { stream, me: self.me, epochs: &self.epochs };
            let key = greeting.open(peer, bulk, attempt).await?;
            Ok((session(greeting), key))
        })
        .await?;
        Ok((Connection { socket: socket.into_std()?, tls }, key))
    }

    fn note_failure(&self, peer: ValidatorId, address: &str, error: &LinkError) {
        let failure = Some(error.to_string());
        if std::mem::replace(&mut self.peers[peer.index()].lock().failure, failure.clone()) != failure {
            tracing::warn!(%peer, address, %error, "cannot connect to a peer");
        }
    }

    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut pace = tokio::time::interval(ACCEPT_INTERVAL);
        pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            pace.tick().await;
            let crowded = match listener.accept().await {
                Ok((socket, address)) => {
                    let handshake = tokio::spawn(self.clone().receive(socket, address));
                    self.lobby.lock().admit(address.ip(), handshake.abort_handle())
                }
                Err(error) => {
                    self.note_stranger(None, &error.into());
                    true
                }
            };
            if crowded {
                sleep(FULL_LOBBY_PAUSE).await;
            }
        }
    }

    async fn receive(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        match within(HANDSHAKE_TIMEOUT, self.answer(socket)).await {
            Ok((hello, key, connection)) => self.pair(hello, key, connection),
            Err(error) => self.note_stranger(Some(address), &error),
        }
    }

    async fn answer(&self, mut socket: TcpStream) -> Result<(Hello, PublicKey, Connection), LinkError> {
        tune(&socket)?;
        let stream = self.server.accept(metered(&mut socket)).await?.into();
        let mut greeting = Greeting { stream, me: self.me, epochs: &self.epochs };
        let (hello, key) = greeting.answer().await?;
        if hello.from >= self.me {
            return Err(LinkError::OutOfTurn);
        }
        let tls = session(greeting);
        Ok((hello, key, Connection { socket: socket.into_std()?, tls }))
    }

    fn pair(&self, hello: Hello, key: PublicKey, connection: Connection) {
        let mut peer = self.peers[hello.from.index()].lock();
        let matches = |(other, _): &(Hello, _)| other.attempt == hello.attempt && other.bulk != hello.bulk;
        let Some((_, other)) = peer.half.take().filter(matches) else {
            peer.half = Some((hello, connection));
            return;
        };
        if peer.linked.is_none_or(|linked| linked.elapsed() >= LINK_INTERVAL_MIN) {
            peer.linked = Some(Instant::now());
            let (votes, bulk) = if hello.bulk { (other, connection) } else { (connection, other) };
            (self.on_link)(Link { peer: hello.from, key, votes, bulk, lease: oneshot::channel().0 });
        }
    }

    fn note_stranger(&self, address: Option<SocketAddr>, error: &LinkError) {
        let mut logged = self.stranger_logged.lock();
        if logged.is_none_or(|logged| logged.elapsed() >= STRANGER_LOG_INTERVAL) {
            *logged = Some(Instant::now());
            let address = address.map(tracing::field::display);
            tracing::warn!(address, %error, "an incoming connection failed");
        }
    }
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, LinkError>>,
) -> Result<T, LinkError> {
    timeout(limit, work).await.unwrap_or(Err(LinkError::Silent))
}

fn session(greeting: Greeting<'_>) -> rustls::Connection {
    match greeting.stream {
        TlsStream::Client(stream) => stream.into_inner().1.into(),
        TlsStream::Server(stream) => stream.into_inner().1.into(),
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    Control::Cubic.apply(SockRef::from(socket));
    socket.set_nodelay(true)
}
