//! A link's UDP socket. It is connected to the peer, so the kernel turns strangers away, and a peer's flood overflows
//! only that peer's socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::time::{Duration, Instant, UNIX_EPOCH};

use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::wan::Path;

/// One read fills up to so many slots, each with the datagrams that the kernel has joined.
pub(crate) const SLOTS: usize = 8;
pub(crate) const SLOT_BYTES: usize = 64 << 10;
/// The most that one system call sends.
const TRAIN_BYTES_MAX: usize = 65_000;
/// The kernel's settings may allow less.
const SOCKET_BYTES: usize = 1 << 20;

/// Datagrams that leave in one system call. Only the last may be shorter than the first.
#[derive(Default)]
pub(crate) struct Train {
    bytes: Vec<u8>,
    stride: usize,
}

pub(crate) struct Udp {
    pub socket: UdpSocket,
    state: UdpSocketState,
    remote: SocketAddr,
    path: Path,
    /// Datagrams on their way across the emulated network.
    crossing: VecDeque<(Instant, Vec<u8>)>,
    pub readable: bool,
}

impl Udp {
    pub fn open(local: SocketAddr, remote: SocketAddr, path: Path) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(SOCKET_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BYTES)?;
        let state = UdpSocketState::new((&socket).into())?;
        socket.bind(&local.into())?;
        socket.connect(&remote.into())?;
        let socket = UdpSocket::from_std(socket.into());
        Ok(Self { socket, state, remote, path, crossing: VecDeque::new(), readable: true })
    }

    /// `write` appends a datagram of `bytes` bytes. It leaves with the next [`Self::flush`] at the latest.
    pub fn send(&mut self, now: Instant, train: &mut Train, bytes: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if !self.path.is_emulated() {
            write(self.board(train, bytes));
        } else if !self.path.loses(bytes) {
            let mut datagram = Vec::with_capacity(bytes);
            write(&mut datagram);
            self.crossing.push_back((now + self.path.delay(), datagram));
        }
    }

    /// Sends the train, with the delayed datagrams that are due `by`.
    pub fn flush(&mut self, by: Instant, train: &mut Train) {
        while let Some((_, datagram)) = self.crossing.pop_front_if(|(due, _)| *due <= by) {
            self.board(train, datagram.len()).extend_from_slice(&datagram);
        }
        self.depart(train);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.crossing.front().map(|(due, _)| *due)
    }

    /// Reads once into `slots`, and returns each datagram with the time that it lay unread, if the kernel tells that.
    pub fn receive<'a>(
        &mut self,
        slots: &'a mut [u8],
    ) -> impl Iterator<Item = (&'a mut [u8], Duration)> + use<'a> {
        let (wanted, mut metas) = (slots.len() / SLOT_BYTES, [RecvMeta::default(); SLOTS]);
        let mut chunks = slots.chunks_mut(SLOT_BYTES);
        let mut buffers = [(); SLOTS].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let read = self.state.recv((&self.socket).into(), &mut buffers[..wanted], &mut metas[..wanted]);
        self.readable = match &read {
            Ok(filled) => *filled == wanted.min(quinn_udp::BATCH_SIZE),
            // Any other error is the news that an earlier datagram was refused.
            Err(error) => error.kind() != ErrorKind::WouldBlock,
        };
        let filled = slots.chunks_mut(SLOT_BYTES).zip(metas).take(read.unwrap_or(0));
        let wall_clock = UNIX_EPOCH.elapsed().unwrap_or_default();
        filled.flat_map(move |(slot, meta)| {
            let unread = wall_clock.saturating_sub(meta.timestamp.unwrap_or(wall_clock));
            slot[..meta.len.min(SLOT_BYTES)].chunks_mut(meta.stride.max(1)).map(move |bytes| (bytes, unread))
        })
    }

    fn board<'a>(&self, train: &'a mut Train, bytes: usize) -> &'a mut Vec<u8> {
        let length = train.bytes.len();
        let fits = bytes <= train.stride
            && length.is_multiple_of(train.stride)
            && length + bytes <= TRAIN_BYTES_MAX.min(train.stride * self.state.max_gso_segments());
        if length == 0 || !fits {
            self.depart(train);
            train.stride = bytes;
        }
        &mut train.bytes
    }

    /// A full buffer or a closed port is one more way to lose datagrams.
    fn depart(&self, train: &mut Train) {
        if train.bytes.len() > train.stride {
            let (destination, contents, segment_size) = (self.remote, &train.bytes[..], Some(train.stride));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit).ok();
        } else if !train.bytes.is_empty() {
            self.socket.send(&train.bytes).ok();
        }
        train.bytes.clear();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_comes_with_the_time_that_it_lay_unread() {
        const WAIT: Duration = Duration::from_millis(20);
        let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut udp =
            Udp::open(([127, 0, 0, 1], 0).into(), peer.local_addr().unwrap(), Path::default()).unwrap();
        let mut slots = vec![0; SLOT_BYTES];
        // The kernel starts to stamp a moment after the first socket asks for it.
        assert!((0..500).any(|_| {
            let start = Instant::now();
            peer.send_to(b"vote", udp.socket.local_addr().unwrap()).unwrap();
            std::thread::sleep(WAIT);
            udp.receive(&mut slots).any(|(_, unread)| (WAIT..start.elapsed()).contains(&unread))
        }));
    }
}
