//! A second path beside a link that loses packets: its bytes travel again in UDP datagrams, so that the
//! receiver need not wait for TCP to resend them. TCP still carries everything, so any datagram may be lost.
//!
//! Each link has a socket of its own, connected to the peer. So the kernel turns strangers away, and a
//! peer's flood overflows only that peer's socket.

mod copier;
mod datagram;
mod gaps;
mod headroom;
mod ramp;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::UdpSocket;
use socket2::{Domain, Socket, Type};
use switchyard_types::ValidatorId;

pub(crate) use self::copier::Copier;
pub(crate) use self::datagram::Datagram;
use self::datagram::{DATAGRAM_BYTES_MAX, OVERHEAD_BYTES, Opener, Sealer};
use self::gaps::Gaps;
pub(crate) use self::headroom::Headroom;
use self::ramp::Ramp;
use crate::stream::Stream;
use crate::wan::Path;
use crate::{Connection, Counters, LinkError};

/// Bytes are mirrored only this long after an answer, so that none go to a firewall.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);
/// Fits a packet on any IPv4 path.
const DATAGRAM_BYTES_MIN: usize = 512;
/// Lasts through a pause of the reading thread, which would otherwise look like congestion.
const SOCKET_BYTES_MAX: usize = 512 << 10;
/// The most that one turn reads.
const TURN_DATAGRAMS: usize = 8;

/// One end of a link.
#[derive(Clone, Copy)]
pub(crate) struct End {
    pub validator: ValidatorId,
    pub port: u16,
}

pub(crate) struct Mirror {
    pub socket: UdpSocket,
    sealer: Sealer,
    opener: Opener,
    path: Path,
    datagram_bytes: usize,
    gaps: Gaps,
    ramp: Ramp,
    /// By the peer, since the last reading.
    stopped: bool,
    wanted: bool,
    answered: Option<Instant>,
    /// A signal with a lower number is a replay.
    next_signal: u64,
}

impl Mirror {
    /// Joins the addresses that `connection` joins, at the two ends' ports.
    pub fn open(connection: &Connection, me: End, peer: End, path: Path) -> Result<Self, LinkError> {
        let (local, remote) = (connection.socket.local_addr()?, connection.socket.peer_addr()?);
        Ok(Self {
            socket: connect(at_port(local, me.port), at_port(remote, peer.port))?,
            sealer: Sealer::new(&datagram::secret(&connection.tls, me.validator)?),
            opener: Opener::new(&datagram::secret(&connection.tls, peer.validator)?),
            path,
            datagram_bytes: DATAGRAM_BYTES_MIN,
            ramp: Ramp::new(me.validator, peer.validator),
            gaps: Gaps::default(),
            stopped: false,
            wanted: false,
            answered: None,
            next_signal: 0,
        })
    }

    /// Call it after each reading.
    pub fn want(&mut self, wanted: bool, congested: bool) {
        self.wanted = self.ramp.advance(wanted, std::mem::take(&mut self.stopped) || congested);
        if self.wanted {
            self.send(Datagram::Call);
        }
    }

    /// Makes datagrams as large as TCP's segments, which fit the path.
    pub fn fit(&mut self, segment_bytes: usize) {
        self.datagram_bytes =
            self.path.packet_bytes(segment_bytes).clamp(DATAGRAM_BYTES_MIN, DATAGRAM_BYTES_MAX);
    }

    /// How many of a lane's bytes one datagram holds.
    pub fn piece_bytes(&self) -> usize {
        self.datagram_bytes - OVERHEAD_BYTES
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.wanted && self.answered.is_some_and(|answered| now - answered < ANSWER_LIFETIME)
    }

    pub fn send(&mut self, datagram: Datagram<'_>) {
        let sealed = self.sealer.seal(datagram);
        if !self.path.loses(sealed.len()) {
            // A full buffer or a closed port is one more way to lose it.
            self.socket.send(sealed).ok();
        }
    }

    /// Gives one turn's datagrams to their lanes. Returns whether there may be more.
    pub fn receive(
        &mut self,
        now: Instant,
        lanes: &mut [Stream; 2],
        scratch: &mut [u8],
        counters: &mut Counters,
    ) -> bool {
        for _ in 0..TURN_DATAGRAMS {
            let sealed = match self.socket.recv(&mut scratch[..DATAGRAM_BYTES_MAX]) {
                Ok(bytes) => &mut scratch[..bytes],
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                // The news that an earlier datagram found no socket.
                Err(_) => continue,
            };
            counters.datagrams_received += 1;
            let Some((number, datagram)) = self.opener.open(sealed) else { continue };
            if self.gaps.note(number) {
                self.send(Datagram::Stop);
            }
            match datagram {
                Datagram::Bytes { lane, offset, bytes } => {
                    _ = lanes[lane as usize].inbox.insert(offset, bytes)
                }
                _ if !self.is_new_signal(number) => {}
                Datagram::Call => self.send(Datagram::Answer),
                Datagram::Answer => self.answered = Some(now),
                Datagram::Stop => (self.stopped, self.wanted) = (true, false),
            }
        }
        true
    }

    fn is_new_signal(&mut self, number: u64) -> bool {
        let new = number >= self.next_signal;
        self.next_signal = self.next_signal.max(number.saturating_add(1));
        new
    }
}

fn at_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address.set_port(port);
    address
}

fn connect(local: SocketAddr, remote: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.set_recv_buffer_size(SOCKET_BYTES_MAX)?;
    socket.set_nonblocking(true)?;
    socket.bind(&local.into())?;
    socket.connect(&remote.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}
