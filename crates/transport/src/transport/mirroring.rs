//! Decides which links are mirrored.

use std::io;
use std::time::Instant;

use switchyard_types::ValidatorId;

use super::{Links, OpenLink};
use crate::mirror::{End, Mirror, READING_INTERVAL, Reading, TcpInfo};
use crate::stream::Stream;
use crate::wan::Path;
use crate::{Connection, Options};

pub(super) struct Mirroring {
    me: End,
    /// Each validator's peer port, if its address has one.
    ports: Vec<Option<u16>>,
    kernel: Option<TcpInfo>,
    next_reading: Instant,
}

impl Mirroring {
    pub fn new(now: Instant, options: &Options) -> io::Result<Self> {
        let listener = options.listener.local_addr()?;
        let kernel = TcpInfo::open(listener).inspect_err(|error| {
            tracing::info!(%error, "this system does not report lost packets, so links will not be mirrored");
        });
        Ok(Self {
            me: End { validator: options.me, port: listener.port() },
            ports: options.peers.iter().map(|address| address.rsplit(':').next()?.parse().ok()).collect(),
            kernel: kernel.ok(),
            next_reading: now,
        })
    }

    /// A link without a mirror is plain TCP in both directions.
    pub fn open(&self, peer: ValidatorId, votes: &Connection, path: Path) -> Option<Mirror> {
        let end = End { validator: peer, port: self.ports[peer.index()]? };
        let mirror = Mirror::open(votes, self.me, end, path);
        mirror.inspect_err(|error| tracing::warn!(%peer, %error, "cannot open a link's UDP socket")).ok()
    }

    pub fn inspect(&mut self, now: Instant, links: &mut Links) {
        if now < self.next_reading {
            return;
        }
        self.next_reading = now + READING_INTERVAL;
        let (mut open, mut lossy) = (0, 0);
        for OpenLink { lanes, mirror, .. } in links.open.iter_mut().flatten() {
            let Some(mirror) = mirror else { continue };
            if let Ok(reading) = self.read(lanes) {
                mirror.gauge.record(reading);
            }
            open += 1;
            lossy += usize::from(mirror.gauge.is_lossy());
        }
        // Loss on most links is loss near this validator, which the quieter ones have yet to show.
        let everywhere = 2 * lossy > open;
        links.counters.links_mirrored = 0;
        for mirror in links.open.iter_mut().flatten().filter_map(|link| link.mirror.as_mut()) {
            mirror.want((everywhere || mirror.gauge.is_lossy()) && !mirror.gauge.is_resting());
            links.counters.links_mirrored += u32::from(mirror.is_on(now));
        }
    }

    fn read(&self, [votes, bulk]: &[Stream; 2]) -> io::Result<Reading> {
        let read = |stream: &Stream| -> io::Result<Reading> {
            let Some(kernel) = &self.kernel else { return Ok(stream.stalls.reading()) };
            Ok(stream.stalls.reading()
                + kernel.read(stream.socket.local_addr()?, stream.socket.peer_addr()?)?)
        };
        // The bulk lane is often idle, and then its round trip is mostly the wait for a delayed acknowledgement.
        Ok(read(votes)? + Reading { queueing: Default::default(), ..read(bulk)? })
    }
}
