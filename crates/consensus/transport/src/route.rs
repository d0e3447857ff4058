//! From a peer's `host:port` to two open sockets.
//!
//! Only the first dial waits for the resolver, which has its own time limits. Later ones use its last answer while
//! it is asked again, so a slow or dead name server delays no link.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::{TcpSocket, TcpStream};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::{LinkError, kernel};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The head start of each address over the next, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);
/// Past the first resent SYN, a new attempt finds a healed route sooner than the kernel's backoff would.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);

/// Finds the addresses of a `host:port`. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub(crate) fn system_resolver() -> Resolver {
    Arc::new(|name| Ok(name.to_socket_addrs()?.collect()))
}

/// The address from which a validator dials, and so sends its datagrams. Its peers' firewalls may admit no other.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    address: Option<SocketAddr>,
    /// The validator listens on every address, so some peer may know it by another.
    is_one_of_many: bool,
}

impl Source {
    /// `published` is the validator's own entry in its list of peers.
    pub fn new(listening: SocketAddr, published: &str) -> Self {
        let is_one_of_many = listening.ip().is_unspecified();
        let mut address = if is_one_of_many { published.parse().ok() } else { Some(listening) };
        address.iter_mut().for_each(|address| address.set_port(0));
        Self { address, is_one_of_many }
    }
}

async fn dial(from: Option<SocketAddr>, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let can_reach = |from: &SocketAddr| {
        from.is_ipv4() == to.is_ipv4() && (to.ip().is_loopback() || !from.ip().is_loopback())
    };
    if let Some(from) = from.filter(can_reach) {
        kernel::choose_port_late(&socket);
        // Behind address translation the published address is not this machine's, and the kernel chooses.
        socket.bind(from).ok();
    }
    socket.connect(to).await
}

pub(crate) struct Route {
    pub name: String,
    /// The last dial came from one of many addresses and had no answer, so the kernel chooses for the next.
    tries_any_source: bool,
    resolver: Resolver,
    /// In the order in which they are tried.
    addresses: Vec<SocketAddr>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    next_lookup: Instant,
}

impl Route {
    pub fn new(name: String, resolver: Resolver) -> Self {
        let addresses = Vec::from_iter(name.parse().ok());
        Self { name, tries_any_source: false, resolver, addresses, lookup: None, next_lookup: Instant::now() }
    }

    /// Both sockets lead to the first address that takes them.
    pub async fn connect(&mut self, source: Source) -> Result<(SocketAddr, [TcpStream; 2]), LinkError> {
        if self.name.parse::<SocketAddr>().is_err() {
            self.look_up().await?;
        }
        let from = if std::mem::take(&mut self.tries_any_source) { None } else { source.address };
        let attempt = |(place, &address): (u32, &SocketAddr)| async move {
            if place > 0 {
                sleep(HEAD_START * place).await;
            }
            let both = async { tokio::try_join!(dial(from, address), dial(from, address)) };
            let sockets = timeout(CONNECT_TIMEOUT, both).await.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
            (address, sockets)
        };
        let mut attempts: JoinSet<_> = (0..).zip(&self.addresses).map(attempt).collect();
        let mut failures = Vec::new();
        while let Some(Ok((address, sockets))) = attempts.join_next().await {
            match sockets {
                Ok(sockets) => {
                    self.addresses.sort_by_key(|other| *other != address);
                    return Ok((address, sockets.into()));
                }
                Err(cause) => {
                    let is_unanswered = cause.kind() != io::ErrorKind::ConnectionRefused;
                    self.tries_any_source |= is_unanswered && from.is_some() && source.is_one_of_many;
                    failures.push(format!("{address}: {cause}"));
                }
            }
        }
        failures.sort();
        Err(LinkError::Unreachable(failures.join("; ")))
    }

    /// Puts an address last, since what answered there was not the peer.
    pub fn demote(&mut self, address: SocketAddr) {
        self.addresses.sort_by_key(|other| *other == address);
    }

    async fn look_up(&mut self) -> Result<(), LinkError> {
        if self.lookup.is_none() {
            if self.addresses.is_empty() {
                tokio::time::sleep_until(self.next_lookup.into()).await;
            }
            if Instant::now() >= self.next_lookup {
                let (resolver, name) = (self.resolver.clone(), self.name.clone());
                self.lookup = Some(spawn_blocking(move || resolver(&name)));
            }
        }
        let is_due = |lookup: &&mut JoinHandle<_>| self.addresses.is_empty() || lookup.is_finished();
        let Some(lookup) = self.lookup.as_mut().filter(is_due) else { return Ok(()) };
        let answer = lookup.await.map_err(io::Error::from).flatten();
        (self.lookup, self.next_lookup) = (None, Instant::now() + LOOKUP_INTERVAL);
        match answer {
            Ok(mut found) => {
                // Name servers rotate their answers, which must not undo the order that dialling has found.
                found.sort_by_key(|address| self.addresses.iter().position(|known| known == address));
                self.addresses = found;
            }
            Err(cause) if self.addresses.is_empty() => {
                return Err(LinkError::Lookup { name: self.name.clone(), cause });
            }
            Err(error) => tracing::debug!(name = self.name, %error, "keeping a name's last addresses"),
        }
        Ok(())
    }
}
