//! The three ports on which a validator listens, and the search for free ones.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::str::FromStr;
use std::sync::Mutex;

use switchyard_client::{Addresses, check_address};

use crate::Listen;

pub const PORTS_PER_VALIDATOR: u16 = 3;
/// Below the ports that systems give to outgoing connections, one of which could take a stopped validator's.
/// Those start at 32,768 on most systems, but at 16,384 on some.
const SPARE_PORTS: Range<u16> = 2_000..15_000;
const PORTS_PER_CLAIM: usize = 12;

/// A validator's host and the first of its three ports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub port: u16,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{text:?} is not host:port with room for {PORTS_PER_VALIDATOR} ports in a row. Write an IPv6 address in brackets"
)]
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
            (name.chars().all(valid) && check_address(text).is_ok()).then(|| Self { name: name.into(), port })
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

    /// Loopback ports that are free, and that no call in any process gets again while this process lives.
    pub fn free_on_loopback(validators: usize) -> Option<Vec<Self>> {
        static CLAIMS: Mutex<Vec<UnixDatagram>> = Mutex::new(Vec::new());
        let blocks = (validators * usize::from(PORTS_PER_VALIDATOR)).div_ceil(PORTS_PER_CLAIM);
        let starts: Vec<_> = SPARE_PORTS.step_by(PORTS_PER_CLAIM).collect();
        starts.windows(blocks).find_map(|starts| {
            let claims: Vec<_> = starts.iter().map(|&start| claim(start)).collect::<Option<_>>()?;
            let hosts = Self::first_free(validators, [starts[0]].into_iter())?;
            CLAIMS.lock().expect("nothing panics under this lock").extend(claims);
            Some(hosts)
        })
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

/// A port is free while its validator is down, so that shows nothing of whose it is. A name of a socket does: one
/// process holds it at a time, and only until that process ends.
fn claim(first_port: u16) -> Option<UnixDatagram> {
    let name = net::SocketAddr::from_abstract_name(format!("switchyard-ports-{first_port}")).ok()?;
    UnixDatagram::bind_addr(&name).ok()
}

/// The first of the addresses on which nothing new can listen, and why.
pub fn busy_address(listen: &Listen) -> Option<(SocketAddr, std::io::Error)> {
    // A child that another thread is starting has a copy of the socket for a moment, so closing it would not free the port.
    let stop = |probe: TcpListener| TcpStream::from(OwnedFd::from(probe)).shutdown(Shutdown::Both).ok();
    let busy = |address| crate::listen(address).map(stop).err().map(|cause| (address, cause));
    [listen.peer, listen.api, listen.http].into_iter().find_map(busy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_one_that_clients_can_dial() {
        for text in ["[::1]:7409", "pay_1.example:7409", "127.0.0.1:7409"] {
            assert!(text.parse::<Host>().is_ok(), "{text}");
        }
        let long = "a.".repeat(130) + "a:7409";
        for text in [":7409", "::1:7409", "[::1:7409", "a..b:7409", "127.0.0.256:7409", "127.1:7409", &long] {
            assert!(text.parse::<Host>().is_err(), "{text}");
        }
    }

    #[test]
    fn ports_that_another_has_claimed_are_passed_over_although_nobody_listens() {
        let starts = SPARE_PORTS.step_by(PORTS_PER_CLAIM).step_by(2).take(40);
        let taken: Vec<_> = starts.filter_map(|start| Some((start, claim(start)?))).collect();
        let hosts = Host::free_on_loopback(5).unwrap();
        for (start, _) in &taken {
            assert!(hosts.iter().all(|host| !(*start..start + PORTS_PER_CLAIM as u16).contains(&host.port)));
        }
        assert!(claim(hosts[0].port).is_none() && claim(hosts[4].port).is_none());
    }
}
