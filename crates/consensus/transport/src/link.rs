//! A link that is up: two TCP connections, a UDP socket, and the flow that uses them.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Interest, Registry, Token};
use socket2::SockRef;
use switchyard_types::link::{Delivery, Lane};
use switchyard_types::{Committee, PublicKey, ValidatorId};
use tokio::sync::oneshot;

use crate::clamp::{self, Clamp, PAYLOAD_BYTES_MIN};
use crate::envelope::{self, Opener, Sealer};
use crate::flow::{Class, DATAGRAM_BYTES_MAX, DATAGRAM_BYTES_MIN, Flow, Message, Packet, padding};
use crate::outlet::Train;
use crate::porter::Porter;
use crate::stream::{Stream, TURN_BYTES};
use crate::udp::{SLOT_BYTES, Udp};
use crate::wan::Path;
use crate::{Counters, Link, LinkError};

/// A connection for each class, and then the UDP socket.
pub(crate) const SOCKETS: usize = 3;
/// How long a peer may go without hearing from this validator, and how long the link outlasts the peer's silence.
/// Each time here is for one group of validators, so that rarer heartbeats still make keepalives needless.
const LINK_KEEPALIVE: Duration = Duration::from_secs(1);
const LINK_SILENCE_MAX: Duration = Duration::from_secs(3);
/// The same for one connection, while datagrams or the other connection show that the peer is there.
const CONNECTION_KEEPALIVE: Duration = Duration::from_secs(10);
const CONNECTION_SILENCE_MAX: Duration = Duration::from_secs(30);
/// A UDP header is so much shorter than the shortest TCP header.
const HEADER_SAVING_BYTES: usize = 12;
/// A connection is given up when a large packet has timed out so many times in a row, which takes 3 s or more.
const STUCK_TIMEOUTS: u8 = 4;
/// So many are enough if the link ends anyway, or if datagrams have shown the path to narrow within this time.
const SUSPECT_TIMEOUTS: u8 = 2;
const LATELY: Duration = Duration::from_secs(5);
/// A UDP socket that cannot be opened is tried again this often.
const UDP_RETRY: Duration = Duration::from_secs(2);
/// A peer's turn ends with the first frame past this.
const TURN: Duration = Duration::from_micros(100);
/// A slot holds fewer of an honest peer's shards. Frames that may be lost cannot wait for another turn.
const FRAMES_PER_SLOT_MAX: usize = 64;
/// Delayed bytes leave up to this much early, which offsets a wake-up's lateness and lets them share it.
pub(crate) const DELAY_SLACK: Duration = Duration::from_micros(100);

/// One end of a link, with its peer port if that is known.
pub(crate) type End = (ValidatorId, Option<u16>);

/// Buffers that all links use in turn.
#[derive(Default)]
pub(crate) struct Scratch {
    bytes: Vec<u8>,
    packet: Packet,
    train: Train,
}

pub(crate) struct OpenLink {
    pub key: PublicKey,
    /// Where its datagrams go.
    pub peer_port: Option<u16>,
    streams: [Stream; 2],
    udp: Option<Udp>,
    /// The two ends of that socket, and when it last could not be opened.
    udp_ends: Option<(SocketAddr, SocketAddr)>,
    udp_failed: Option<Instant>,
    porter: Porter,
    sealer: Sealer,
    opener: Opener,
    pub flow: Flow,
    datagram_heard: Option<Instant>,
    path: Path,
    /// The size of a datagram that fits wherever the kernel's TCP packets do.
    kernel_bytes: usize,
    clamp: Clamp,
    _lease: oneshot::Sender<()>,
}

impl OpenLink {
    pub fn new(
        now: Instant,
        link: Link,
        [me, peer]: [End; 2],
        path: Path,
        clamp: Clamp,
        committee: Committee,
        porter: Porter,
    ) -> Result<Self, LinkError> {
        let Link { key, votes, bulk, lease, .. } = link;
        let at =
            |address: SocketAddr, (_, port): End| Some(SocketAddr::new(address.ip().to_canonical(), port?));
        let (local, remote) = (votes.socket.local_addr()?, votes.socket.peer_addr()?);
        let kernel_bytes = kernel_bytes(SockRef::from(&votes.socket), path)?;
        Ok(Self {
            key,
            peer_port: peer.1,
            udp: None,
            udp_ends: at(local, me).zip(at(remote, peer)),
            udp_failed: None,
            porter,
            sealer: Sealer::new(&envelope::secret(&votes.tls, me.0)?),
            opener: Opener::new(&envelope::secret(&votes.tls, peer.0)?),
            streams: [(votes, Lane::Votes), (bulk, Lane::Bulk)].map(|(connection, lane)| {
                Stream::new(now, connection, lane.frame_bytes_among(committee), path)
            }),
            flow: Flow::new(now, kernel_bytes, committee),
            datagram_heard: None,
            path,
            kernel_bytes,
            clamp,
            _lease: lease,
        })
    }

    pub fn watch(&mut self, registry: &Registry, peer: ValidatorId) -> io::Result<()> {
        for (socket, stream) in self.streams.iter_mut().enumerate() {
            registry.register(
                &mut stream.socket,
                token(peer, socket),
                Interest::READABLE | Interest::WRITABLE,
            )?;
        }
        self.open_udp(Instant::now(), registry, peer);
        Ok(())
    }

    /// Does nothing if the socket is open, or has just been tried.
    pub fn open_udp(&mut self, now: Instant, registry: &Registry, peer: ValidatorId) {
        if self.udp.is_some() || self.udp_failed.is_some_and(|failed| now < failed + UDP_RETRY) {
            return;
        }
        let open = || -> io::Result<Udp> {
            let (local, remote) = self.udp_ends.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let udp = Udp::open(local, remote, self.path, self.sealer.clone(), self.porter.clone())?;
            udp.watch(registry, token(peer, SOCKETS - 1)).map(|()| udp)
        };
        match open() {
            Ok(udp) => self.udp = Some(udp),
            Err(error) => {
                if self.udp_failed.replace(now).is_none() {
                    tracing::warn!(%peer, %error, "cannot open a UDP socket");
                }
            }
        }
    }

    /// Returns the class of turn that the socket needs.
    pub fn on_readable(&mut self, socket: usize, hung_up: bool) -> Class {
        match self.streams.get_mut(socket) {
            Some(stream) => stream.on_readable(hung_up),
            None => self.udp.iter_mut().for_each(|udp| udp.readable = true),
        }
        if socket == Class::Heavy as usize { Class::Heavy } else { Class::Urgent }
    }

    pub fn retry_writes(&mut self) {
        self.streams.iter_mut().for_each(Stream::retry);
    }

    pub fn push(&mut self, now: Instant, lane: Lane, frame: &Bytes) {
        match lane {
            Lane::Bulk => self.streams[Class::Heavy as usize].push(now, Message::Frame(frame.clone())),
            _ => self.flow.push(now, lane, frame),
        }
    }

    /// Sends up to `count_max` datagrams of `class`, and says how many.
    pub fn send_datagrams(
        &mut self,
        now: Instant,
        class: Class,
        count_max: u32,
        scratch: &mut Scratch,
    ) -> u32 {
        let (Scratch { packet, train, .. }, mut count) = (scratch, 0);
        while count < count_max
            && let Some(number) = self.flow.next_datagram(now, class, packet)
        {
            let Some(udp) = &mut self.udp else { continue };
            udp.send(now, train, class, number, &packet.bytes);
            // The kernel refuses a whole train for one datagram that is too large for the interface.
            if self.flow.has_probed() {
                udp.flush(now, train);
            }
            count += 1;
        }
        self.udp.iter_mut().for_each(|udp| udp.flush(now + DELAY_SLACK, train));
        count
    }

    /// Gives TCP what datagrams cannot carry.
    pub fn divert(&mut self, now: Instant) {
        for (class, stream) in [Class::Urgent, Class::Heavy].into_iter().zip(&mut self.streams) {
            while let Some(message) = self.flow.divert(now, class, stream.is_blocked()) {
                stream.push(now, message);
            }
        }
    }

    pub fn write(&mut self, now: Instant, class: Class, scratch: &mut Scratch) -> io::Result<()> {
        let measured = self.flow.safe_bytes(now).filter(|bytes| *bytes < self.kernel_bytes);
        let limits = [measured.map(clamp::payload_bytes), self.clamp.payload_bytes_max(class)];
        let stream = &mut self.streams[class as usize];
        stream.payload_bytes_max = limits.into_iter().flatten().min();
        stream.write(now, now + DELAY_SLACK, &mut scratch.bytes)
    }

    /// When it next has something urgent to send, heavy datagrams, and something for the bulk connection.
    pub fn deadlines(&self, now: Instant) -> [Option<Instant>; 3] {
        let [votes, bulk] = self.streams.each_ref().map(|stream| stream.deadline(now));
        let urgent =
            [self.flow.deadline(now, Class::Urgent), votes, self.udp.as_ref().and_then(Udp::deadline)];
        [urgent.into_iter().flatten().min(), self.flow.deadline(now, Class::Heavy), bulk]
    }

    /// Reads each socket of `class` at most once, and delivers frames for one turn. Returns whether there is more.
    pub fn take_turn(
        &mut self,
        class: Class,
        (slots, scratch): (&mut [u8], &mut Scratch),
        held_bytes_max: usize,
        counters: &mut Counters,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<bool, LinkError> {
        let (flow, stream) = (&mut self.flow, &mut self.streams[class as usize]);
        let mut udp = self.udp.as_mut().filter(|_| class == Class::Urgent);
        if let Some(udp) = udp.as_mut().filter(|udp| udp.readable && !flow.has_work()) {
            let mut frames = 0..FRAMES_PER_SLOT_MAX * slots.len() / SLOT_BYTES;
            let mut deliver = |frame: &[u8]| frames.next().into_iter().for_each(|_| deliver(frame));
            // The clock is read last, since a round trip that seems too short would pass for the empty path's.
            let (datagrams, now) = (udp.receive(slots), Instant::now());
            for (sealed, unread) in datagrams {
                counters.bytes_received += sealed.len() as u64;
                let Some(datagram) = self.opener.open(sealed) else { continue };
                (self.datagram_heard, counters.datagrams_received) =
                    (Some(now), counters.datagrams_received + 1);
                flow.take_datagram(now, datagram, unread, held_bytes_max, &mut deliver)?;
            }
        }
        let now = Instant::now();
        counters.bytes_received += stream.read(now, &mut slots[..TURN_BYTES])? as u64;
        let end = Instant::now() + TURN;
        loop {
            if flow.has_work() {
                flow.work(now, &mut scratch.bytes)?;
                deliver(&scratch.bytes);
            } else {
                match stream.inbox.pop()? {
                    Some(Message::Frame(frame)) => deliver(frame),
                    Some(Message::Packet(items)) => deliver(flow.take_packet(now, items)?),
                    None => break,
                }
            }
            if Instant::now() >= end {
                break;
            }
        }
        Ok(flow.has_work() || udp.is_some_and(|udp| udp.readable) || stream.has_more_to_read()?)
    }

    /// A peer that lost power or is cut off sends no reset, so only time tells. Any byte from it keeps the link up.
    ///
    /// A peer may have been frozen together with this process. So once that has `thawed`, the peer has the time to speak.
    pub fn inspect(&mut self, now: Instant, thawed: Instant, committee: Committee) -> Result<(), LinkError> {
        let groups = committee.groups() as u32;
        let has_had_time = now >= thawed + LINK_KEEPALIVE * groups;
        self.follow_path(now)?;
        let [votes, bulk] = &mut self.streams;
        let silences = [votes.inspect(now)?, bulk.inspect(now)?];
        let is_unread = self.udp.as_ref().is_some_and(|udp| udp.readable);
        let silence =
            silences[0].min(silences[1]).min(self.datagram_heard.map_or(Duration::MAX, |heard| now - heard));
        if silence > LINK_SILENCE_MAX * groups && !is_unread && has_had_time
            || silences[0].max(silences[1]) > CONNECTION_SILENCE_MAX * groups
        {
            return Err(LinkError::Silent);
        }
        let is_unheard = now >= votes.spoke.max(self.flow.reached) + LINK_KEEPALIVE * groups;
        for (stream, must_speak) in [(votes, is_unheard), (bulk, false)] {
            if must_speak || now >= stream.spoke + CONNECTION_KEEPALIVE * groups {
                stream.push(now, Message::Frame(Bytes::new()));
            }
        }
        Ok(())
    }

    fn follow_path(&mut self, now: Instant) -> Result<(), LinkError> {
        let has_narrowed = self.flow.narrowed().is_some_and(|then| now < then + LATELY);
        let timeouts = if has_narrowed { SUSPECT_TIMEOUTS } else { STUCK_TIMEOUTS };
        if self.streams.iter().any(|stream| stream.stuck_bytes(timeouts) > PAYLOAD_BYTES_MIN) {
            return Err(LinkError::Stuck);
        }
        let [votes, bulk] = &mut self.streams;
        self.kernel_bytes = kernel_bytes(SockRef::from(&votes.socket), self.path)?;
        self.flow.allow(self.kernel_bytes);
        if self.clamp.advance(now) {
            bulk.push(now, Message::Packet(padding()));
        }
        Ok(())
    }

    /// Returns the clamp for the next link to this peer.
    pub fn end(self, now: Instant, committee: Committee) -> Clamp {
        // If datagrams of every size stopped coming at the same time, the path was cut.
        let (silence, groups) = (self.datagram_heard.map(|heard| now - heard), committee.groups() as u32);
        let was_cut = silence.is_some_and(|silence| (LINK_KEEPALIVE..LATELY).contains(&(silence / groups)));
        let stuck = |stream: &Stream| if was_cut { 0 } else { stream.stuck_bytes(SUSPECT_TIMEOUTS) };
        self.clamp.after(now, self.streams.each_ref().map(stuck))
    }

    /// Time in which the peer has not been heard does not count, since a pause or a cut is no queue.
    pub fn sample(&mut self, now: Instant) -> Delivery {
        let [votes, bulk] = &self.streams;
        let heard = self.datagram_heard.into_iter().fold(votes.heard.max(bulk.heard), Instant::max);
        let streams = self.streams.iter_mut().map(|stream| stream.sample(now, heard));
        streams.fold(self.flow.sample(), |all, one| Delivery {
            time: all.time.max(one.time),
            delivered_bytes: all.delivered_bytes + one.delivered_bytes,
            unsent_bytes: all.unsent_bytes + one.unsent_bytes,
            flying_bytes: all.flying_bytes + one.flying_bytes,
        })
    }

    pub fn inbox_bytes(&self) -> usize {
        self.streams.iter().map(|stream| stream.inbox.allocated_bytes()).sum()
    }

    pub fn outbound_bytes(&self) -> usize {
        self.flow.outbound_bytes() + self.streams.iter().map(Stream::outbound_bytes).sum::<usize>()
    }
}

fn token(peer: ValidatorId, socket: usize) -> Token {
    Token(SOCKETS * peer.index() + socket)
}

fn kernel_bytes(socket: SockRef<'_>, path: Path) -> io::Result<usize> {
    let bytes = path.packet_bytes(socket.tcp_mss()? as usize + HEADER_SAVING_BYTES);
    Ok(bytes.clamp(DATAGRAM_BYTES_MIN, DATAGRAM_BYTES_MAX))
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, TcpListener, TcpStream};

    use rustls::{ClientConnection, ServerConnection};

    use super::*;
    use crate::Connection;

    fn connections() -> [Connection; 2] {
        let ((client, server), listener) =
            (crate::tls::endpoints(&[1; 32]), TcpListener::bind("127.0.0.1:0").unwrap());
        let client = ClientConnection::new(client.config().clone(), IpAddr::from(Ipv4Addr::LOCALHOST).into());
        let server = ServerConnection::new(server.config().clone());
        let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let shake = |mut socket: TcpStream, mut tls: rustls::Connection| {
            std::thread::spawn(move || tls.complete_io(&mut socket).map(|_| Connection { socket, tls }))
        };
        [shake(dialled, client.unwrap().into()), shake(listener.accept().unwrap().0, server.unwrap().into())]
            .map(|end| end.join().unwrap().unwrap())
    }

    fn both_ends() -> [OpenLink; 2] {
        let ([a, b], [a_bulk, b_bulk]) = (connections(), connections());
        [(a, a_bulk, [0, 1]), (b, b_bulk, [1, 0])].map(|(votes, bulk, ids)| {
            let ends = ids.map(|id| (ValidatorId(id), None));
            let link = Link {
                peer: ends[1].0,
                key: PublicKey([0; 32]),
                wire: 0,
                votes,
                bulk,
                lease: oneshot::channel().0,
            };
            OpenLink::new(
                Instant::now(),
                link,
                ends,
                Path::default(),
                Clamp::Off,
                Committee::new(2),
                Porter::start().unwrap(),
            )
            .unwrap()
        })
    }

    #[test]
    fn a_datagram_opens_neither_at_its_sender_nor_on_another_link() {
        let ([sender, receiver], [_, other]) = (both_ends(), both_ends());
        let mut sealed = Vec::new();
        sender.sealer.seal(0, b"vote", &mut sealed);
        let opens = |mut end: OpenLink| end.opener.open(&mut sealed.clone()).is_some();
        assert_eq!([receiver, sender, other].map(opens), [true, false, false]);
    }
}
