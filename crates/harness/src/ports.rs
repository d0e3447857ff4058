//! Where a test network's validators listen.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use switchyard_client::Addresses;
use switchyard_node::Listen;

pub const PORTS_PER_VALIDATOR: u16 = 3;
/// Below the ports that systems give to outgoing connections, one of which could take a stopped validator's.
/// Those start at 32,768 on most systems, but at 16,384 on some.
const SPARE_PORTS: Range<u16> = 2_000..15_000;

/// A validator's host and the first of its three ports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub port: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("{text:?} is not host:port with room for {PORTS_PER_VALIDATOR} ports in a row")]
pub struct BadHost {
    text: String,
}

impl FromStr for Host {
    type Err = BadHost;

    fn from_str(text: &str) -> Result<Self, BadHost> {
        let parse = || {
            let (name, port) = text.rsplit_once(':')?;
            let valid = |c: char| c.is_ascii_alphanumeric() || ".-_:[]".contains(c);
            let port = port.parse().ok().filter(|port| (1..=u16::MAX - 2).contains(port))?;
            (!name.is_empty() && name.chars().all(valid)).then(|| Self { name: name.into(), port })
        };
        parse().ok_or_else(|| BadHost { text: text.into() })
    }
}

impl Host {
    /// None if the ports would run out.
    pub fn on_loopback(validators: usize, base_port: u16) -> Option<Vec<Self>> {
        let host = |index| format!("127.0.0.1:{}", usize::from(base_port) + 3 * index).parse().ok();
        (0..validators).map(host).collect()
    }

    /// Loopback ports that are free now. A process starts at a random place and moves on with each call, so
    /// that parallel tests do not choose the same ports before either listens.
    pub fn free_on_loopback(validators: usize) -> Option<Vec<Self>> {
        static NEXT: LazyLock<AtomicUsize> = LazyLock::new(|| usize::from(rand::random::<u16>()).into());
        let take = || NEXT.fetch_add(validators * usize::from(PORTS_PER_VALIDATOR), Ordering::Relaxed);
        let candidates = (0..100).map(|_| SPARE_PORTS.start + (take() % SPARE_PORTS.len()) as u16);
        Self::first_free(validators, candidates)
    }

    pub fn first_free(validators: usize, base_ports: impl Iterator<Item = u16>) -> Option<Vec<Self>> {
        let mut candidates = base_ports.filter_map(|base_port| Self::on_loopback(validators, base_port));
        candidates.find(|hosts| hosts.iter().all(|host| busy_address(&host.listen()).is_none()))
    }

    pub fn addresses(&self) -> Addresses {
        Addresses::consecutive(&self.name, self.port)
    }

    /// The name without the brackets of an IPv6 address.
    pub fn bare_name(&self) -> &str {
        self.name.trim_matches(['[', ']'])
    }

    /// On loopback if that is the host, and otherwise on every interface.
    pub fn listen(&self) -> Listen {
        let ip = match self.bare_name().parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // A name may have addresses of either family.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        let address = |offset| SocketAddr::new(ip, self.port + offset);
        Listen { peer: address(0), api: address(1), http: address(2) }
    }

    pub fn is_loopback(&self) -> bool {
        self.listen().peer.ip().is_loopback()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.name == other.name && self.port.abs_diff(other.port) < PORTS_PER_VALIDATOR
    }
}

/// The first of the addresses on which nothing new can listen, and why.
pub fn busy_address(listen: &Listen) -> Option<(SocketAddr, std::io::Error)> {
    let busy = |address| switchyard_node::listen(address).err().map(|cause| (address, cause));
    [listen.peer, listen.api, listen.http].into_iter().find_map(busy)
}
