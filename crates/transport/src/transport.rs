//! All of a validator's links, driven by one thread.

mod loss;
mod receiving;
mod sending;

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use switchyard_types::link::Lane;
use switchyard_types::link::Recipient;
use switchyard_types::{Committee, EpochChain, PublicKey, ValidatorId};
use tokio::sync::oneshot;

use self::loss::LossWatch;
use self::receiving::Receiving;
use self::sending::Sending;
use crate::alarm::Alarm;
use crate::congestion::Control;
use crate::gauge::Gauge;
use crate::mirror::Mirror;
use crate::stream::Stream;
use crate::wan::Path;
use crate::{Connector, Link, LinkError, Options, Wan};

const LANES: [Lane; 2] = [Lane::Votes, Lane::Bulk];
/// A link's sockets: one for each lane, and then its mirror's.
const SOCKETS: usize = LANES.len() + 1;
const WAKE: Token = Token(usize::MAX);
const INSPECTION_INTERVAL: Duration = Duration::from_millis(250);
/// The longest that the thread reads or writes bulk data before it looks for votes again.
const BULK_SLICE: Duration = Duration::from_micros(300);

#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    Frame {
        from: ValidatorId,
        frame: &'a [u8],
    },
    /// Both lanes came up, or went down with all that they had queued. A peer's frames come only in between.
    Link {
        peer: ValidatorId,
        up: bool,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub frames_received: u64,
    pub bytes_received: u64,
    pub frames_sent: u64,
    pub bytes_sent: u64,
    /// For want of room in the receiver's share.
    pub frames_dropped: u64,
    /// Turns of peers that had used up their share of the processor.
    pub turns_throttled: u64,
    pub links_lost: u64,
    /// At present.
    pub links_lossy: u32,
    /// Those of them to which this validator sends copies.
    pub links_mirrored: u32,
    pub datagrams_received: u64,
    /// Bytes that datagrams brought sooner than TCP.
    pub bytes_rescued: u64,
}

pub struct Transport {
    me: ValidatorId,
    wan: Option<Wan>,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    waker: Arc<Waker>,
    connector: Connector,
    arrivals: mpsc::Receiver<Link>,
    links: Links,
    receiving: Receiving,
    sending: Sending,
    loss: LossWatch,
    next_inspection: Instant,
    woke: Instant,
}

/// The links that are up.
struct Links {
    committee: Committee,
    open: Vec<Option<OpenLink>>,
    /// Closed, and not yet reported.
    lost: Vec<ValidatorId>,
    counters: Counters,
}

struct OpenLink {
    key: PublicKey,
    lanes: [Stream; 2],
    mirror: Option<Mirror>,
    gauge: Gauge,
    control: Control,
    _lease: oneshot::Sender<()>,
}

impl OpenLink {
    fn new(key: PublicKey, lanes: [Stream; 2], mirror: Option<Mirror>, lease: oneshot::Sender<()>) -> Self {
        Self { key, lanes, mirror, gauge: Gauge::default(), control: Control::Cubic, _lease: lease }
    }

    fn watch(&mut self, registry: &Registry, peer: ValidatorId) -> io::Result<()> {
        let token = |socket| Token(SOCKETS * peer.index() + socket);
        for (socket, stream) in self.lanes.iter_mut().enumerate() {
            registry.register(&mut stream.socket, token(socket), Interest::READABLE | Interest::WRITABLE)?;
        }
        let Some(mirror) = &mut self.mirror else { return Ok(()) };
        registry.register(&mut mirror.socket, token(LANES.len()), Interest::READABLE)
    }
}

impl Links {
    fn new(committee: Committee) -> Self {
        let open = committee.validators().map(|_| None).collect();
        Self { committee, open, lost: Vec::new(), counters: Counters::default() }
    }

    fn stream(&mut self, peer: ValidatorId, lane: Lane) -> Option<&mut Stream> {
        self.open[peer.index()].as_mut().map(|link| &mut link.lanes[usize::from(lane == Lane::Bulk)])
    }

    fn close(&mut self, peer: ValidatorId, error: &LinkError) {
        if self.open[peer.index()].take().is_some() {
            tracing::info!(%peer, %error, "link down");
            self.counters.links_lost += 1;
            self.lost.push(peer);
        }
    }

    fn report_lost(&mut self, deliver: &mut impl FnMut(Event<'_>)) {
        self.lost.drain(..).for_each(|peer| deliver(Event::Link { peer, up: false }));
    }
}

impl Transport {
    /// At most `outbound_bytes_per_peer` wait to be sent to each peer.
    pub fn start(options: Options, outbound_bytes_per_peer: usize, wan: Option<Wan>) -> io::Result<Self> {
        let (me, committee, now) = (options.me, options.epochs.current().committee(), Instant::now());
        let (poll, loss) = (Poll::new()?, LossWatch::new(now, &options)?);
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        let (arrive, arrivals) = mpsc::sync_channel(committee.size());
        let ring = waker.clone();
        // A link that finds the queue full is dropped, and so dialled again.
        let connector = Connector::start(options, move |link| {
            if arrive.try_send(link).is_ok() {
                ring.wake().ok();
            }
        })?;
        Ok(Self {
            me,
            wan,
            events: Events::with_capacity(SOCKETS * committee.size() + 2),
            alarm: Alarm::new(poll.registry(), WAKE)?,
            poll,
            waker,
            connector,
            arrivals,
            links: Links::new(committee),
            receiving: Receiving::new(now, committee),
            sending: Sending::new(outbound_bytes_per_peer, committee),
            loss,
            next_inspection: now,
            woke: now,
        })
    }

    /// Lets another thread end a poll.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Waits for work, the waker or `deadline`, and gives each peer with frames one turn. It may return
    /// early with nothing. The time spent in `deliver` counts against the frame's sender.
    pub fn poll(&mut self, deadline: Instant, mut deliver: impl FnMut(Event<'_>)) -> io::Result<()> {
        self.wait(deadline)?;
        self.links.report_lost(&mut deliver);
        while let Ok(link) = self.arrivals.try_recv() {
            self.adopt(link, &mut deliver);
        }
        self.receiving.serve(&mut self.links, &mut deliver);
        if self.woke >= self.next_inspection {
            self.inspect(self.woke);
        }
        self.links.report_lost(&mut deliver);
        Ok(())
    }

    /// When the last poll stopped waiting.
    pub fn woke(&self) -> Instant {
        self.woke
    }

    /// Queues `frame` for each recipient whose link is up and whose share has room.
    pub fn send(&mut self, to: Recipient, lane: Lane, frame: &Bytes) {
        assert!(
            frame.len() <= lane.frame_bytes_max(),
            "{} bytes do not fit a frame of {lane:?}",
            frame.len()
        );
        let lane = if matches!(lane, Lane::Signals | Lane::Votes) { Lane::Votes } else { Lane::Bulk };
        let now = Instant::now();
        for peer in self.links.committee.validators() {
            if to == Recipient::Others || to == Recipient::One(peer) {
                self.sending.queue(now, &mut self.links, peer, lane, frame);
            }
        }
    }

    /// Writes all votes that are due and a slice of the bulk data. The next poll does not wait if any is left.
    pub fn flush(&mut self) {
        self.sending.flush(&mut self.links);
    }

    /// Judges peers by the keys of the newest epoch, and closes the links of those that were replaced.
    pub fn pin(&mut self, epochs: &EpochChain) {
        self.connector.pin(epochs);
        self.inspect(Instant::now());
    }

    pub fn connector(&self) -> &Connector {
        &self.connector
    }

    pub fn counters(&self) -> Counters {
        self.links.counters
    }

    /// The transport's terms of the buffer cap, by owner.
    pub fn buffered_bytes(&self) -> [(&'static str, usize); 3] {
        let streams = || self.links.open.iter().flatten().flat_map(|link| &link.lanes);
        [
            ("inbound", streams().map(|stream| stream.inbox.allocated_bytes()).sum()),
            ("outbound", streams().map(Stream::outbound_bytes).sum()),
            ("handshakes", self.connector.handshake_bytes()),
        ]
    }

    fn wait(&mut self, deadline: Instant) -> io::Result<()> {
        let now = Instant::now();
        let lost = (!self.links.lost.is_empty()).then_some(now);
        let own = [self.receiving.deadline(now), self.sending.deadline(now), lost].into_iter().flatten();
        let deadline = own.fold(deadline.min(self.next_inspection), Instant::min);
        match self.poll.poll(&mut self.events, self.alarm.timeout(now, deadline)?) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.woke = Instant::now(),
        }
        for event in self.events.iter().filter(|event| event.token() != WAKE) {
            let peer = ValidatorId((event.token().0 / SOCKETS) as u16);
            let Some(&lane) = LANES.get(event.token().0 % SOCKETS) else {
                self.receiving.notice_datagrams(peer);
                continue;
            };
            let Some(stream) = self.links.stream(peer, lane) else { continue };
            let hung_up = event.is_read_closed() || event.is_error();
            if event.is_readable() || hung_up {
                stream.on_readable(hung_up);
                self.receiving.notice(peer, lane);
            }
            if event.is_writable() && stream.is_blocked() {
                self.sending.notice(peer, lane);
            }
        }
        Ok(())
    }

    fn adopt(&mut self, link: Link, deliver: &mut impl FnMut(Event<'_>)) {
        let Link { peer, key, votes, bulk, lease } = link;
        if self.connector.check_key(peer, key).is_err() {
            return;
        }
        self.links.close(peer, &LinkError::Replaced);
        self.links.report_lost(deliver);
        let path = self.wan.as_ref().map_or_else(Path::default, |wan| wan.path(self.me, peer));
        let mirror = self.loss.open_mirror(peer, &votes, path);
        let stream = |connection, lane| Stream::new(self.woke, connection, lane, path, self.links.committee);
        let lanes = [stream(votes, Lane::Votes), stream(bulk, Lane::Bulk)];
        let mut link = OpenLink::new(key, lanes, mirror, lease);
        if let Err(error) = link.watch(self.poll.registry(), peer) {
            return tracing::warn!(%peer, %error, "cannot watch a new link");
        }
        LANES.into_iter().for_each(|lane| self.receiving.notice(peer, lane));
        self.links.open[peer.index()] = Some(link);
        tracing::info!(%peer, "link up");
        deliver(Event::Link { peer, up: true });
    }

    fn inspect(&mut self, now: Instant) {
        self.next_inspection = now + INSPECTION_INTERVAL;
        for peer in self.links.committee.validators() {
            if let Err(error) = self.inspect_link(now, peer) {
                self.links.close(peer, &error);
            }
        }
        self.loss.inspect(now, &mut self.links);
    }

    fn inspect_link(&mut self, now: Instant, peer: ValidatorId) -> Result<(), LinkError> {
        let Some(link) = &self.links.open[peer.index()] else { return Ok(()) };
        self.connector.check_key(peer, link.key).map_err(LinkError::Refused)?;
        for lane in LANES {
            let stream = self.links.stream(peer, lane).expect("the link is open");
            stream.check_alive(now)?;
            stream.inbox.shrink_if_empty();
            if stream.needs_keepalive(now) {
                self.sending.queue(now, &mut self.links, peer, lane, &Bytes::new());
            }
        }
        Ok(())
    }
}
