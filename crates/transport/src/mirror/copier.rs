//! Cuts one lane's writes into datagrams, so that each byte travels in two.
//!
//! A write's second copy goes in front of the next write. That often takes no further packet, and one burst
//! of loss rarely takes both.

use std::time::{Duration, Instant};

use switchyard_types::Committee;
use switchyard_types::link::Lane;

use super::Datagram;

/// Datagrams have no congestion window, so a lane is mirrored only while it is slower than its even share of
/// the first limit, and than the second.
const BYTES_PER_S_TO_ALL_MAX: usize = 48 << 20;
const BYTES_PER_S_MAX: usize = 1 << 20;
/// How far a lane may run ahead of its rate.
const BURST: Duration = Duration::from_millis(250);
/// A longer write is left to TCP, which paces it.
const WRITE_BYTES_MAX: usize = 32 << 10;
/// What is kept counts against the peer's share of the buffers, and must leave room for the largest frame.
const IDLE_BYTES_MAX: usize = 8 << 10;

pub(crate) struct Copier {
    lane: Lane,
    /// All that the lane has written, mirrored or not.
    written_bytes: u64,
    /// The last write, if it still needs its second copy.
    kept: Vec<u8>,
    bytes_per_s: f64,
    /// When the writes so far would have left at that rate.
    even_at: Instant,
}

impl Copier {
    pub fn new(now: Instant, lane: Lane, committee: Committee) -> Self {
        let bytes_per_s = BYTES_PER_S_MAX.min(BYTES_PER_S_TO_ALL_MAX / committee.size()) as f64;
        Self { lane, written_bytes: 0, kept: Vec::new(), bytes_per_s, even_at: now }
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.even_at <= now + BURST
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept.capacity()
    }

    /// Counts a write that is not mirrored.
    pub fn skip(&mut self, now: Instant, write: &[u8]) {
        self.count(now, write);
        self.kept = Vec::new();
    }

    pub fn copy(
        &mut self,
        now: Instant,
        write: &[u8],
        piece_bytes: usize,
        mut send: impl FnMut(Datagram<'_>),
    ) {
        if write.len() > WRITE_BYTES_MAX {
            return self.skip(now, write);
        }
        let earlier = self.kept.len();
        self.kept.extend_from_slice(write);
        let offsets = (self.written_bytes - earlier as u64..).step_by(piece_bytes);
        for (offset, bytes) in offsets.zip(self.kept.chunks(piece_bytes)) {
            send(Datagram::Bytes { lane: self.lane, offset, bytes });
        }
        self.kept.drain(..earlier);
        self.kept.shrink_to(IDLE_BYTES_MAX);
        self.count(now, write);
    }

    /// A lane that is too fast stays so by this count, since a copy with gaps is of little use.
    fn count(&mut self, now: Instant, write: &[u8]) {
        self.written_bytes += write.len() as u64;
        let start = self.even_at.clamp(now, now + 2 * BURST);
        self.even_at = start + Duration::from_secs_f64(write.len() as f64 / self.bytes_per_s);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Writes `bytes` every 10 ms for 10 s, and returns how many of the writes are mirrored.
    fn mirrored(copier: &mut Copier, start: Instant, bytes: usize) -> usize {
        let times = (0..1_000).map(|step| start + Duration::from_millis(10 * step));
        let fits = |&now: &Instant| {
            let fits = copier.has_room(now);
            copier.skip(now, &vec![0; bytes]);
            fits
        };
        times.filter(fits).count()
    }

    #[test]
    fn a_lane_is_mirrored_only_while_it_keeps_to_its_rate() {
        let start = Instant::now();
        let mut copier = Copier::new(start, Lane::Bulk, Committee::new(49));
        assert_eq!(mirrored(&mut copier, start, 10_000), 1_000);
        assert_eq!(mirrored(&mut copier, start + Duration::from_secs(10), 100_000), 3);
        assert!(mirrored(&mut copier, start + Duration::from_secs(20), 100) > 950);
    }

    #[test]
    fn long_writes_take_up_a_peers_share_only_until_the_next() {
        let now = Instant::now();
        let mut copier = Copier::new(now, Lane::Bulk, Committee::new(199));
        for bytes in [WRITE_BYTES_MAX - 1, WRITE_BYTES_MAX, WRITE_BYTES_MAX, 4] {
            copier.copy(now, &vec![0; bytes], 1_400, |_| {});
            assert!(copier.kept_bytes() <= bytes.max(IDLE_BYTES_MAX));
        }
    }

    proptest! {
        #[test]
        fn each_byte_travels_twice_at_its_offset(sizes in vec(1..=WRITE_BYTES_MAX, 1..8), piece_bytes in 500..9_000usize) {
            let (now, skipped) = (Instant::now(), 5);
            let stream: Vec<u8> = (0..=skipped + sizes.iter().sum::<usize>()).map(|at| (at % 251) as u8).collect();
            let mut copier = Copier::new(now, Lane::Votes, Committee::new(4));
            let (mut copies, mut rest) = (vec![0; stream.len()], &stream[..]);
            copier.skip(now, rest.split_off(..skipped).unwrap());
            for size in sizes.into_iter().chain([1]) {
                copier.copy(now, rest.split_off(..size).unwrap(), piece_bytes, |datagram| {
                    let Datagram::Bytes { offset, bytes, .. } = datagram else { panic!("{datagram:?}") };
                    let range = offset as usize..offset as usize + bytes.len();
                    assert!(bytes.len() <= piece_bytes && bytes == &stream[range.clone()]);
                    copies[range].iter_mut().for_each(|count| *count += 1);
                });
            }
            prop_assert!(copies[skipped..stream.len() - 1].iter().all(|&count| count == 2));
        }
    }
}
