//! A link's UDP socket. It is connected to the peer, so the kernel turns strangers away, and a peer's flood overflows
//! only that peer's socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::envelope::{ENVELOPE_BYTES, Sealer, write_unsealed};
use crate::flow::Class;
use crate::outlet::{Outlet, Train};
use crate::porter::Porter;
use crate::wan::Path;

/// One read fills up to so many slots, each with the datagrams that the kernel has joined.
pub(crate) const SLOTS: usize = 8;
pub(crate) const SLOT_BYTES: usize = 64 << 10;
/// The most that one system call sends.
const TRAIN_BYTES_MAX: usize = 65_000;
/// The kernel's settings may allow less.
const SOCKET_BYTES: usize = 1 << 20;

pub(crate) struct Udp {
    outlet: Arc<Outlet>,
    path: Path,
    /// Datagrams on their way across the emulated network.
    crossing: VecDeque<(Instant, Class, Vec<u8>)>,
    pub readable: bool,
}

impl Udp {
    pub fn open(
        local: SocketAddr,
        remote: SocketAddr,
        path: Path,
        sealer: Sealer,
        porter: Porter,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(SOCKET_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BYTES)?;
        let state = UdpSocketState::new((&socket).into())?;
        socket.bind(&local.into())?;
        socket.connect(&remote.into())?;
        socket.set_nonblocking(true)?;
        let outlet = Outlet::new(socket.into(), state, remote, sealer, porter);
        Ok(Self { outlet, path, crossing: VecDeque::new(), readable: true })
    }

    pub fn watch(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.outlet.socket.as_raw_fd()), token, Interest::READABLE)
    }

    /// The datagram leaves with the next [`Self::flush`] at the latest.
    pub fn send(&mut self, now: Instant, train: &mut Train, class: Class, number: u64, body: &[u8]) {
        let bytes = body.len() + ENVELOPE_BYTES;
        if !self.path.is_emulated() {
            write_unsealed(number, body, self.board(train, class, bytes));
        } else if !self.path.loses(bytes) {
            let mut datagram = Vec::with_capacity(bytes);
            write_unsealed(number, body, &mut datagram);
            self.crossing.push_back((now + self.path.delay(), class, datagram));
        }
    }

    /// Sends the train, with the delayed datagrams that are due `by`.
    pub fn flush(&mut self, by: Instant, train: &mut Train) {
        while let Some((_, class, datagram)) = self.crossing.pop_front_if(|(due, ..)| *due <= by) {
            self.board(train, class, datagram.len()).extend_from_slice(&datagram);
        }
        self.depart(train);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.crossing.front().map(|(due, ..)| *due)
    }

    /// Reads once into `slots`, and returns each datagram with the time that it lay unread, if the kernel tells that.
    pub fn receive<'a>(
        &mut self,
        slots: &'a mut [u8],
    ) -> impl Iterator<Item = (&'a mut [u8], Duration)> + use<'a> {
        let (wanted, mut metas) = (slots.len() / SLOT_BYTES, [RecvMeta::default(); SLOTS]);
        let mut chunks = slots.chunks_mut(SLOT_BYTES);
        let mut buffers = [(); SLOTS].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let read = self.outlet.state.recv(
            (&self.outlet.socket).into(),
            &mut buffers[..wanted],
            &mut metas[..wanted],
        );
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

    fn board<'a>(&self, train: &'a mut Train, class: Class, bytes: usize) -> &'a mut Vec<u8> {
        let length = train.bytes.len();
        let fits = bytes <= train.stride
            && length.is_multiple_of(train.stride)
            && length + bytes <= TRAIN_BYTES_MAX.min(train.stride * self.outlet.state.max_gso_segments());
        if length == 0 || !fits {
            self.depart(train);
            train.stride = bytes;
        }
        train.is_urgent |= class == Class::Urgent;
        &mut train.bytes
    }

    fn depart(&self, train: &mut Train) {
        if !train.bytes.is_empty() {
            self.outlet.send(train);
        }
        train.is_urgent = false;
        train.bytes.clear();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    fn pair_with(porter: &Porter) -> (Udp, std::net::UdpSocket) {
        let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let (local, remote) = (([127, 0, 0, 1], 0).into(), peer.local_addr().unwrap());
        (Udp::open(local, remote, Path::default(), Sealer::new(&SECRET), porter.clone()).unwrap(), peer)
    }

    fn pair() -> (Udp, std::net::UdpSocket) {
        pair_with(&Porter::start().unwrap())
    }

    fn receive(peer: &std::net::UdpSocket) -> (u64, Vec<u8>) {
        let mut datagram = [0; 2000];
        let bytes = peer.recv(&mut datagram).unwrap();
        let (number, body) = crate::envelope::Opener::new(&SECRET).open(&mut datagram[..bytes]).unwrap();
        (number, body.to_vec())
    }

    #[test]
    fn datagrams_keep_their_order_whichever_thread_sends_them() {
        for (period, is_busy) in (1..=41).cycle().zip([false, true].into_iter().cycle()).take(400) {
            let (porter, mut train, now) = (Porter::start().unwrap(), Train::default(), Instant::now());
            let (mut udp, peer) = pair_with(&porter);
            for number in 1..=40u8 {
                let class = if number % period == 0 { Class::Urgent } else { Class::Heavy };
                udp.send(now, &mut train, class, number.into(), &[number; 100]);
                if number % 4 == 0 {
                    udp.flush(now, &mut train);
                    porter.wake();
                    porter.begin_turn(is_busy);
                }
            }
            for number in 1..=40 {
                assert_eq!(receive(&peer), (number.into(), vec![number; 100]));
            }
        }
    }

    #[test]
    fn a_stalled_porter_holds_up_a_vote_for_one_turn_and_keeps_a_bounded_backlog() {
        let (porter, mut train, now) = (Porter::stalled(), Train::default(), Instant::now());
        let (mut udp, peer) = pair_with(&porter);
        let mut send = |class, number| {
            udp.send(now, &mut train, class, number, &[0; 1400]);
            udp.flush(now, &mut train);
        };
        porter.begin_turn(true);
        send(Class::Heavy, 0);
        send(Class::Urgent, 1);
        assert!(porter.has_urgent());
        porter.begin_turn(true);
        assert_eq!([receive(&peer).0, receive(&peer).0], [0, 1]);
        (2..2 + switchyard_types::link::SEALED_BYTES_MAX as u64 / 1400)
            .for_each(|number| send(Class::Heavy, number));
        assert_eq!(receive(&peer).0, 2);
    }

    #[test]
    fn a_datagram_comes_with_the_time_that_it_lay_unread() {
        const WAIT: Duration = Duration::from_millis(20);
        let (mut udp, peer) = pair();
        let mut slots = vec![0; SLOT_BYTES];
        // The kernel starts to stamp a moment after the first socket asks for it.
        assert!((0..500).any(|_| {
            let start = Instant::now();
            peer.send_to(b"vote", udp.outlet.socket.local_addr().unwrap()).unwrap();
            std::thread::sleep(WAIT);
            udp.receive(&mut slots).any(|(_, unread)| (WAIT..start.elapsed()).contains(&unread))
        }));
    }
}
