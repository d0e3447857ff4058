//! All of a validator's links, driven by one thread.

mod receiving;
mod sending;

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll, Token, Waker};
use switchyard_types::link::{Delivery, Lane, Recipient};
use switchyard_types::{Committee, EpochChain, Era, ValidatorId, ValidatorSet};

use self::receiving::Receiving;
use self::sending::Sending;
use crate::alarm::Alarm;
use crate::clamp::Clamp;
use crate::flow::Class;
use crate::link::{OpenLink, SOCKETS};
use crate::lull::Lull;
use crate::porter::Porter;
use crate::wan::Path;
use crate::{Connector, Link, LinkError, Options, Refusal, Wan};

const WAKE: Token = Token(usize::MAX);
/// Each link is inspected this often, and so many of them at a time.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(250);
const INSPECTED_TOGETHER: usize = 64;
/// An inspection that is later than this shows that the process has been frozen.
const FREEZE_MIN: Duration = Duration::from_millis(500);
/// How long a thread with little else to do reads or writes heavy frames before it looks for votes again.
const SLICE: Duration = Duration::from_micros(300);
/// A leaver keeps its links for so long, to be sent the end of its last epoch.
const PARTING: Duration = Duration::from_secs(1);
/// Every link begins on TCP, and returns to it for a moment when its peer pauses.
const DIVERSION_UNREMARKED: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub enum Event<'a> {
    /// The links now go by another era, which is that of the newest of these epochs. It comes before a newcomer's link.
    Proved(&'a EpochChain),
    Frame {
        from: ValidatorId,
        frame: &'a [u8],
    },
    /// The link came up, or went down with all that it had queued. A peer's frames come only in between.
    Link {
        peer: ValidatorId,
        /// Its wire version, or none if it is down.
        wire: Option<u16>,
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
    /// Turns that had to wait, because their peer's share of the processor and the reserve were both used up.
    pub turns_throttled: u64,
    pub links_lost: u64,
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    /// Lost segments that parity restored. A copy that stands in for one is not counted.
    pub segments_mended: u64,
    pub segments_resent: u64,
    /// At present: the peers that answer by TCP, but that datagrams do not reach.
    pub without_udp: ValidatorSet,
}

pub struct Transport {
    me: ValidatorId,
    port: u16,
    wan: Option<Wan>,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    lull: Lull,
    waker: Arc<Waker>,
    connector: Connector,
    arrivals: mpsc::Receiver<Link>,
    links: Links,
    receiving: Receiving,
    sending: Sending,
    porter: Porter,
    next_inspection: Instant,
    next_inspected: usize,
    /// When this process last ran again after a freeze.
    thawed: Instant,
    /// The era by which the links go, and since when.
    seated: (Era, Instant),
    /// What proves it, until that has been reported.
    proved: Option<EpochChain>,
    woke: Instant,
}

/// The links that are up.
struct Links {
    /// Its numbers never fall, even if a recovery undoes an admission.
    committee: Committee,
    open: Vec<Option<OpenLink>>,
    /// What each peer's last link has handed on.
    clamps: Vec<Clamp>,
    /// Closed, and not yet reported.
    lost: Vec<ValidatorId>,
    /// What all the flows hold of frames that are incomplete or out of turn.
    held_bytes: usize,
    counters: Counters,
}

impl Links {
    fn new(committee: Committee) -> Self {
        let open = (0..committee.numbers()).map(|_| None).collect();
        let clamps = vec![Clamp::Off; committee.numbers()];
        Self { committee, open, clamps, lost: Vec::new(), held_bytes: 0, counters: Counters::default() }
    }

    fn close(&mut self, peer: ValidatorId, error: &LinkError) {
        if let Some(link) = self.open[peer.index()].take() {
            tracing::info!(%peer, %error, "link down");
            self.held_bytes -= link.flow.held_bytes();
            self.clamps[peer.index()] = link.end(Instant::now(), self.committee);
            self.counters.links_lost += 1;
            self.lost.push(peer);
        }
    }

    fn report_lost(&mut self, deliver: &mut impl FnMut(Event<'_>)) {
        self.lost.drain(..).for_each(|peer| deliver(Event::Link { peer, wire: None }));
    }
}

impl Transport {
    /// At most `outbound_bytes_per_peer` wait to be sent to each peer.
    pub fn start(options: Options, outbound_bytes_per_peer: usize, wan: Option<Wan>) -> io::Result<Self> {
        let (me, committee, now) = (options.me, options.epochs.current().committee(), Instant::now());
        let era = options.epochs.current().era();
        let (poll, port) = (Poll::new()?, options.listener.local_addr()?.port());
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
            port,
            wan,
            events: Events::with_capacity(SOCKETS * committee.size() + 2),
            alarm: Alarm::new(poll.registry(), WAKE)?,
            lull: Lull::new(now),
            poll,
            waker,
            connector,
            arrivals,
            links: Links::new(committee),
            receiving: Receiving::new(now, committee),
            sending: Sending::new(now, outbound_bytes_per_peer, committee),
            porter: Porter::start()?,
            next_inspection: now,
            next_inspected: 0,
            thawed: now,
            seated: (era, now),
            proved: None,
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
            self.reseat();
            self.report_members(&mut deliver);
            self.adopt(link, &mut deliver);
        }
        self.receiving.serve(&mut self.links, &mut self.sending, &mut deliver);
        if self.woke >= self.next_inspection {
            self.reseat();
            self.inspect_some(self.woke);
        }
        self.report_members(&mut deliver);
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
            frame.len() <= lane.frame_bytes_among(self.links.committee),
            "{} bytes do not fit a frame of {lane:?}",
            frame.len()
        );
        let (now, committee) = (Instant::now(), self.links.committee);
        let mut queue = |peer| self.sending.queue(now, &mut self.links, peer, lane, frame);
        match to {
            Recipient::One(peer) => queue(peer),
            Recipient::Others => committee.validators().for_each(queue),
        }
    }

    /// Sends all signals and votes, and a slice of the rest. The next poll ends when more can be sent.
    pub fn flush(&mut self) {
        self.porter.begin_turn(self.lull.is_on(self.woke));
        self.sending.flush(&mut self.links, &self.porter, self.woke);
    }

    /// Judges peers by the keys of the newest epoch, and closes the links of those that were replaced.
    pub fn pin(&mut self, epochs: &EpochChain) {
        self.connector.pin(epochs);
        self.heed_keys();
    }

    /// The same for epochs that a peer has proved, and which this validator does not hold yet.
    pub fn learn(&mut self, epochs: &EpochChain) {
        self.connector.learn(epochs);
        self.heed_keys();
    }

    fn heed_keys(&mut self) {
        self.reseat();
        let now = Instant::now();
        self.links.committee.validators().for_each(|peer| self.inspect(now, peer));
    }

    pub fn set_outbound_bytes_per_peer(&mut self, bytes: usize) {
        self.sending.share_bytes = bytes;
    }

    /// Makes room for the members by whom the connector judges keys. The links that are up stay as they are.
    fn reseat(&mut self) {
        let Some(epochs) = self.connector.epochs_unless(self.seated.0) else { return };
        let (members, now) = (epochs.current().committee(), Instant::now());
        let committee = members.padded_to(self.links.committee.numbers());
        self.seated = (epochs.current().era(), now);
        (self.proved, self.links.committee) = (Some(epochs), committee);
        self.links.open.resize_with(committee.numbers(), || None);
        self.links.clamps.resize(committee.numbers(), Clamp::Off);
        self.receiving.reseat(now, committee);
        self.sending.reseat(committee);
    }

    fn report_members(&mut self, deliver: &mut impl FnMut(Event<'_>)) {
        self.proved.take().inspect(|epochs| deliver(Event::Proved(epochs)));
    }

    pub fn connector(&self) -> &Connector {
        &self.connector
    }

    pub fn counters(&self) -> Counters {
        let lacks_udp = |peer: &ValidatorId| {
            let since = self.links.open[peer.index()].as_ref().and_then(|link| link.flow.diverted_since());
            since.is_some_and(|since| self.woke > since + DIVERSION_UNREMARKED)
        };
        Counters {
            without_udp: self.links.committee.validators().filter(lacks_udp).collect(),
            ..self.links.counters
        }
    }

    /// The size of the largest datagrams on each link that has any.
    pub fn datagram_bytes(&self) -> Vec<(ValidatorId, usize)> {
        let links = (0..).map(ValidatorId).zip(&self.links.open);
        links.filter_map(|(peer, link)| Some((peer, link.as_ref()?.flow.datagram_bytes()?))).collect()
    }

    /// Samples each link that is up. Call it several times a second.
    pub fn sample(&mut self) -> impl Iterator<Item = (ValidatorId, Delivery)> {
        let (now, peers) = (Instant::now(), (0..).map(ValidatorId));
        peers
            .zip(&mut self.links.open)
            .filter_map(move |(peer, link)| Some((peer, link.as_mut()?.sample(now))))
    }

    /// While the uplink is full, the links that are up add neither copies nor parity. Call it with each sample.
    pub fn set_uplink_full(&mut self, is_full: bool) {
        self.links.open.iter_mut().flatten().for_each(|link| link.flow.set_uplink_full(is_full));
    }

    /// The transport's terms of the buffer cap, by owner.
    pub fn buffered_bytes(&self) -> [(&'static str, usize); 3] {
        let links = || self.links.open.iter().flatten();
        [
            ("inbound", self.links.held_bytes + links().map(OpenLink::inbox_bytes).sum::<usize>()),
            ("outbound", links().map(OpenLink::outbound_bytes).sum()),
            ("handshakes", self.connector.handshake_bytes()),
        ]
    }

    fn wait(&mut self, deadline: Instant) -> io::Result<()> {
        let mut now = Instant::now();
        let lost = (!self.links.lost.is_empty()).then_some(now);
        let own = [self.receiving.deadline(now), self.sending.deadline(now), lost].into_iter().flatten();
        let deadline = own.fold(deadline.min(self.next_inspection), Instant::min);
        let lull_end = self.lull.end(self.woke, self.links.counters.datagrams_received).min(deadline);
        if lull_end > now {
            std::thread::sleep(lull_end - now);
            now = Instant::now();
        }
        // The next turn takes back what the porter has yet to begin.
        let deadline = if self.porter.has_urgent() { now } else { deadline };
        match self.poll.poll(&mut self.events, self.alarm.timeout(now, deadline)?) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.woke = Instant::now(),
        }
        for event in self.events.iter().filter(|event| event.token() != WAKE) {
            let peer = ValidatorId((event.token().0 / SOCKETS) as u16);
            let Some(link) = &mut self.links.open[peer.index()] else { continue };
            let hung_up = event.is_read_closed() || event.is_error();
            if event.is_readable() || hung_up {
                self.receiving.notice(peer, link.on_readable(event.token().0 % SOCKETS, hung_up));
            }
            if event.is_writable() {
                link.retry_writes();
                self.sending.notice(peer);
            }
        }
        Ok(())
    }

    fn adopt(&mut self, link: Link, deliver: &mut impl FnMut(Event<'_>)) {
        let Link { peer, wire, .. } = link;
        if !self.links.committee.has(peer) || self.connector.check_key(peer, link.key).is_err() {
            return;
        }
        self.links.close(peer, &LinkError::Replaced);
        self.links.report_lost(deliver);
        let path = self.wan.as_ref().map_or_else(Path::default, |wan| wan.path(self.me, peer));
        let ends = [(self.me, Some(self.port)), (peer, self.connector.port(peer))];
        let watched = OpenLink::new(
            self.woke,
            link,
            ends,
            path,
            self.links.clamps[peer.index()],
            self.links.committee,
            self.porter.clone(),
        )
        .and_then(|mut link| Ok(link.watch(self.poll.registry(), peer).map(|()| link)?));
        match watched {
            Ok(link) => self.links.open[peer.index()] = Some(link),
            Err(error) => return tracing::warn!(%peer, %error, "cannot use a new link"),
        }
        [Class::Urgent, Class::Heavy].into_iter().for_each(|class| self.receiving.notice(peer, class));
        self.sending.notice(peer);
        tracing::info!(%peer, wire, "link up");
        deliver(Event::Link { peer, wire: Some(wire) });
    }

    fn inspect_some(&mut self, now: Instant) {
        let (size, first) = (self.links.committee.numbers(), self.next_inspected);
        let end = size.min(first + INSPECTED_TOGETHER);
        if now > self.next_inspection + FREEZE_MIN {
            self.thawed = now;
        }
        self.next_inspection = now + INSPECTION_INTERVAL / size.div_ceil(INSPECTED_TOGETHER) as u32;
        self.next_inspected = end % size;
        (first..end).for_each(|index| self.inspect(now, ValidatorId(index as u16)));
    }

    fn inspect(&mut self, now: Instant, peer: ValidatorId) {
        let Some(link) = &mut self.links.open[peer.index()] else { return };
        self.links.held_bytes -= link.flow.held_bytes();
        link.flow.tidy();
        self.links.held_bytes += link.flow.held_bytes();
        link.open_udp(now, self.poll.registry(), peer);
        let (mended, resent) = link.flow.take_counts();
        self.links.counters.segments_mended += mended;
        self.links.counters.segments_resent += resent;
        let checked = match self.connector.check_key(peer, link.key) {
            Err(Refusal::Retired { .. }) if now < self.seated.1 + PARTING => Ok(()),
            checked => checked.map_err(LinkError::Refused),
        };
        let has_moved = link.flow.diverted_since().is_some() && link.peer_port != self.connector.port(peer);
        let checked = if has_moved { Err(LinkError::Moved) } else { checked };
        match checked.and_then(|()| link.inspect(now, self.thawed, self.links.committee)) {
            Ok(()) => self.sending.notice(peer),
            Err(error) => self.links.close(peer, &error),
        }
    }
}
