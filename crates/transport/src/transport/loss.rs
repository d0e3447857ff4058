//! Finds the links that lose packets, and gives them BBR and a mirror.

use std::io;
use std::time::Instant;

use socket2::SockRef;
use switchyard_types::ValidatorId;

use super::{Links, OpenLink};
use crate::congestion::Control;
use crate::gauge::{Packets, READING_INTERVAL, Reading};
use crate::mirror::{End, Headroom, Mirror};
use crate::stream::Stream;
use crate::tcp_info::TcpInfo;
use crate::wan::Path;
use crate::{Connection, Options};

/// A validator that receives more than this is in a busy network, whose loss may come of its load.
const RECEIVED_BYTES_PER_S_MAX: f64 = (10 << 20) as f64;

pub(super) struct LossWatch {
    me: End,
    /// Each validator's peer port, if its address has one.
    ports: Vec<Option<u16>>,
    kernel: Option<TcpInfo>,
    last_reading: Instant,
    /// At that reading.
    bytes_received: u64,
    headroom: Headroom,
}

impl LossWatch {
    pub fn new(now: Instant, options: &Options) -> io::Result<Self> {
        let listener = options.listener.local_addr()?;
        let kernel = TcpInfo::open(listener).inspect_err(|error| {
            tracing::info!(%error, "this system does not report lost packets, so links cannot adapt to loss");
        });
        Ok(Self {
            me: End { validator: options.me, port: listener.port() },
            ports: options.peers.iter().map(|address| address.rsplit(':').next()?.parse().ok()).collect(),
            kernel: kernel.ok(),
            last_reading: now,
            bytes_received: 0,
            headroom: Headroom::new(),
        })
    }

    /// A link without a mirror is plain TCP in both directions.
    pub fn open_mirror(&self, peer: ValidatorId, votes: &Connection, path: Path) -> Option<Mirror> {
        let end = End { validator: peer, port: self.ports[peer.index()]? };
        let mirror = Mirror::open(votes, self.me, end, path);
        mirror.inspect_err(|error| tracing::warn!(%peer, %error, "cannot open a link's UDP socket")).ok()
    }

    pub fn inspect(&mut self, now: Instant, links: &mut Links) {
        let elapsed = now - self.last_reading;
        if elapsed < READING_INTERVAL {
            return;
        }
        let received = links.counters.bytes_received - self.bytes_received;
        let busy = received as f64 > RECEIVED_BYTES_PER_S_MAX * elapsed.as_secs_f64();
        (self.last_reading, self.bytes_received) = (now, links.counters.bytes_received);
        let (mut open, mut lossy, mut packets) = (0, 0, Packets::default());
        for link in links.open.iter_mut().flatten() {
            if let Ok(reading) = self.read(&link.lanes) {
                packets = packets + link.gauge.record(reading);
            }
            open += 1;
            lossy += usize::from(link.gauge.is_lossy());
        }
        // Loss on most links is loss near this validator, which the quieter ones have yet to show.
        let everywhere = 2 * lossy > open;
        let counters = &mut links.counters;
        let has_room = self.headroom.advance(packets, counters.links_mirrored > 0) && !busy;
        (counters.links_lossy, counters.links_mirrored) = (0, 0);
        for link in links.open.iter_mut().flatten() {
            let lossy = everywhere || link.gauge.is_lossy();
            link.set_control(if lossy { Control::Bbr } else { Control::Cubic });
            let mirrored = link.want_mirror(now, lossy && has_room);
            counters.links_lossy += u32::from(lossy);
            counters.links_mirrored += u32::from(mirrored);
        }
    }

    fn read(&self, [votes, bulk]: &[Stream; 2]) -> io::Result<Reading> {
        let read = |stream: &Stream| -> io::Result<Reading> {
            let Some(kernel) = &self.kernel else { return Ok(stream.stalls.reading()) };
            let reading = kernel.read(stream.socket.local_addr()?, stream.socket.peer_addr()?)?;
            Ok(stream.stalls.reading() + reading)
        };
        // The bulk lane is often idle, and then its round trip is mostly the wait for a delayed acknowledgement.
        Ok(read(votes)? + Reading { queueing: Default::default(), ..read(bulk)? })
    }
}

impl OpenLink {
    fn set_control(&mut self, control: Control) {
        if std::mem::replace(&mut self.control, control) != control {
            self.lanes.iter().for_each(|stream| control.apply(SockRef::from(&stream.socket)));
        }
    }

    /// Returns whether the link is mirrored now.
    fn want_mirror(&mut self, now: Instant, wanted: bool) -> bool {
        let Some(mirror) = &mut self.mirror else { return false };
        if wanted && let Ok(segment_bytes) = SockRef::from(&self.lanes[0].socket).tcp_mss() {
            mirror.fit(segment_bytes as usize);
        }
        mirror.want(wanted, self.gauge.is_congested());
        mirror.is_on(now)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Committee, PublicKey};
    use tokio::sync::oneshot;

    use super::*;
    use crate::Counters;
    use crate::fixture::{self, Side};
    use crate::gauge::Gauge;
    use crate::mirror::Datagram;
    use crate::stream::TURN_BYTES;

    /// Three links whose peers answer every call.
    struct Watched {
        watch: LossWatch,
        links: Links,
        peers: Vec<Side>,
    }

    impl Watched {
        /// The first `lossy` links have just lost packets.
        fn new(lossy: usize) -> Self {
            let (now, mut open, mut peers) = (Instant::now(), Vec::new(), Vec::new());
            for index in 0..3 {
                let ([Side { mirror, lanes }, peer], mut gauge) = (fixture::link(now), Gauge::default());
                // The counts end at zero, where the links' own readings begin.
                for lost in [-3, -2, -1, 0].map(i32::cast_unsigned).into_iter().filter(|_| index < lossy) {
                    gauge.record(Reading { lost, ..Reading::default() });
                }
                let link = OpenLink::new(PublicKey([0; 32]), lanes, Some(mirror), oneshot::channel().0);
                open.push(Some(OpenLink { gauge, ..link }));
                peers.push(peer);
            }
            let me = End { validator: ValidatorId(3), port: 0 };
            let watch = LossWatch {
                me,
                ports: Vec::new(),
                kernel: None,
                last_reading: now,
                bytes_received: 0,
                headroom: Headroom::new(),
            };
            let links = Links { open, ..Links::new(Committee::new(4)) };
            Self { watch, links, peers }
        }

        /// Takes a reading, and returns how many links are lossy and how many mirrored.
        fn inspect(&mut self) -> (u32, u32) {
            let now = self.watch.last_reading + READING_INTERVAL;
            for (link, peer) in self.links.open.iter_mut().flatten().zip(&mut self.peers) {
                let mirror = link.mirror.as_mut().unwrap();
                peer.mirror.send(Datagram::Answer);
                fixture::peek(mirror);
                mirror.receive(now, &mut link.lanes, &mut [0; TURN_BYTES], &mut Counters::default());
            }
            self.watch.inspect(now, &mut self.links);
            (self.links.counters.links_lossy, self.links.counters.links_mirrored)
        }
    }

    #[test]
    fn loss_on_most_links_counts_for_all() {
        assert_eq!([0, 1, 2].map(|lossy| Watched::new(lossy).inspect()), [(0, 0), (1, 1), (3, 3)]);
    }

    #[test]
    fn a_busy_validator_mirrors_nothing() {
        let mut watched = Watched::new(1);
        watched.links.counters.bytes_received += RECEIVED_BYTES_PER_S_MAX as u64;
        assert_eq!([watched.inspect(), watched.inspect()], [(1, 0), (1, 1)]);
    }

    #[test]
    fn a_congested_link_is_not_mirrored() {
        let mut watched = Watched::new(1);
        let gauge = &mut watched.links.open[0].as_mut().unwrap().gauge;
        gauge.record(Reading { lost: (-50i32).cast_unsigned(), ..Reading::default() });
        assert_eq!(watched.inspect(), (1, 0));
    }

    #[test]
    fn a_rise_in_loss_too_slight_for_any_one_link_stops_all_mirrors() {
        let mut watched = Watched::new(3);
        assert_eq!(watched.inspect(), (3, 3));
        for link in watched.links.open.iter_mut().flatten() {
            let [sent, lost] = [-400, -14].map(i32::cast_unsigned);
            link.gauge.record(Reading { sent, lost, ..Reading::default() });
        }
        assert_eq!(watched.inspect(), (3, 0));
        assert!(watched.links.open.iter().flatten().all(|link| !link.gauge.is_congested()));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_link_uses_bbr_until_its_loss_has_passed() {
        let mut watched = Watched::new(1);
        let control = |watched: &Watched, link: usize| {
            SockRef::from(&watched.links.open[link].as_ref().unwrap().lanes[1].socket)
                .tcp_congestion()
                .unwrap()
        };
        for (name, readings) in [("bbr", 1), ("cubic", 60)] {
            // What this system allows shows on a link that the watch leaves alone.
            let clean = SockRef::from(&watched.links.open[2].as_ref().unwrap().lanes[1].socket);
            clean.set_tcp_congestion(name.as_bytes()).ok();
            (0..readings).for_each(|_| _ = watched.inspect());
            assert_eq!(control(&watched, 0), control(&watched, 2));
        }
    }
}
