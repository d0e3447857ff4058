//! Puts one lane's bytes in order, whichever path brings them, and cuts them into frames: a little-endian
//! `u32` length, then that many bytes.

use std::ops::Range;

use crate::LinkError;

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// What an idle connection keeps of its buffer.
const IDLE_BYTES_MAX: usize = 4 << 10;
const ISLANDS_MAX: usize = 16;

/// It grows with the bytes that arrive, never by an announced length, and spans one largest frame at most.
pub(crate) struct Inbox {
    buffer: Vec<u8>,
    /// The offset in the stream of the buffer's first byte.
    start: u64,
    taken: usize,
    /// The buffer has no gap before this.
    filled: usize,
    /// The parts of the stream that wait behind a gap. No two touch.
    islands: Vec<Range<u64>>,
    frame_bytes_max: usize,
}

impl Inbox {
    pub fn new(frame_bytes_max: usize) -> Self {
        Self { buffer: Vec::new(), start: 0, taken: 0, filled: 0, islands: Vec::new(), frame_bytes_max }
    }

    pub fn room(&self) -> usize {
        self.bytes_max() - (self.filled - self.taken)
    }

    /// The offset of the first byte that is missing.
    pub fn end(&self) -> u64 {
        self.start + self.filled as u64
    }

    /// Takes as much of `bytes` as there is room for, and says how much that was, counting what it already had.
    pub fn insert(&mut self, offset: u64, bytes: &[u8]) -> usize {
        let had = self.end().saturating_sub(offset).min(bytes.len() as u64) as usize;
        let gap = offset.saturating_sub(self.end());
        let fits = (self.room() as u64).saturating_sub(gap).min((bytes.len() - had) as u64) as usize;
        if fits == 0 || (gap > 0 && self.islands.len() == ISLANDS_MAX) {
            return had;
        }
        self.drop_taken();
        self.place(self.filled + gap as usize, &bytes[had..had + fits]);
        let first = self.end() + gap;
        self.mark(first..first + fits as u64);
        had + fits
    }

    fn drop_taken(&mut self) {
        let taken = std::mem::take(&mut self.taken);
        self.buffer.drain(..taken);
        self.start += taken as u64;
        self.filled -= taken;
    }

    fn place(&mut self, at: usize, bytes: &[u8]) {
        let needed = at + bytes.len();
        if needed > self.buffer.capacity() {
            self.buffer.reserve_exact((2 * needed).min(self.bytes_max()) - self.buffer.len());
        }
        self.buffer.resize(self.buffer.len().max(at), 0);
        let (over, beyond) = bytes.split_at(bytes.len().min(self.buffer.len() - at));
        self.buffer[at..at + over.len()].copy_from_slice(over);
        self.buffer.extend_from_slice(beyond);
    }

    fn mark(&mut self, mut new: Range<u64>) {
        self.islands.retain(|island| {
            let apart = island.end < new.start || new.end < island.start;
            if !apart {
                new = new.start.min(island.start)..new.end.max(island.end);
            }
            apart
        });
        if new.start == self.end() {
            self.filled = (new.end - self.start) as usize;
        } else {
            self.islands.push(new);
        }
    }

    pub fn has_frame(&self) -> Result<bool, LinkError> {
        Ok(self.whole_frame_bytes()?.is_some())
    }

    pub fn pop(&mut self) -> Result<Option<&[u8]>, LinkError> {
        Ok(self.whole_frame_bytes()?.map(|bytes| {
            self.taken += LENGTH_BYTES + bytes;
            &self.buffer[self.taken - bytes..self.taken]
        }))
    }

    pub fn allocated_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    pub fn shrink_if_empty(&mut self) {
        if self.taken == self.buffer.len() {
            self.drop_taken();
            self.buffer.shrink_to(IDLE_BYTES_MAX);
        }
    }

    fn bytes_max(&self) -> usize {
        LENGTH_BYTES + self.frame_bytes_max
    }

    fn whole_frame_bytes(&self) -> Result<Option<usize>, LinkError> {
        let Some((length, rest)) = self.buffer[self.taken..self.filled].split_first_chunk() else {
            return Ok(None);
        };
        let bytes = u32::from_le_bytes(*length) as usize;
        if bytes > self.frame_bytes_max {
            return Err(LinkError::Oversized { bytes, bytes_max: self.frame_bytes_max });
        }
        Ok((bytes <= rest.len()).then_some(bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const FRAME_BYTES_MAX: usize = 40;

    /// Feeds `stream` in order, `step` bytes at a time. Before each step comes one of the `early` pieces.
    /// The inbox may shrink only while those last, so that it is tried both ways.
    fn feed(stream: &[u8], step: usize, early: &[(u64, &[u8])]) -> Result<Vec<Vec<u8>>, LinkError> {
        let (mut inbox, mut frames, mut fed) = (Inbox::new(FRAME_BYTES_MAX), Vec::new(), 0);
        let mut early = early.iter();
        while fed < stream.len() {
            let copied = early.next().map(|(offset, bytes)| inbox.insert(*offset, bytes));
            fed += inbox.insert(fed as u64, &stream[fed..stream.len().min(fed + step)]);
            assert!(inbox.allocated_bytes() <= LENGTH_BYTES + FRAME_BYTES_MAX);
            assert!(inbox.islands.len() <= ISLANDS_MAX);
            while let Some(frame) = inbox.pop()? {
                frames.push(frame.to_vec());
            }
            if copied.is_some() {
                inbox.shrink_if_empty();
            }
        }
        Ok(frames)
    }

    #[test]
    fn bytes_behind_a_gap_count_once_it_is_filled() {
        let (mut inbox, stream) =
            (Inbox::new(FRAME_BYTES_MAX), switchyard_types::encode(&b"a vote".to_vec()));
        for (piece, end) in [(7..10, 0), (2..5, 0), (0..3, 5), (5..7, 10)] {
            assert!(!inbox.has_frame().unwrap());
            inbox.insert(piece.start as u64, &stream[piece]);
            assert_eq!(inbox.end(), end);
        }
        assert_eq!(inbox.pop().unwrap(), Some(&b"a vote"[..]));
    }

    #[test]
    fn scattered_bytes_make_only_so_many_islands() {
        let mut inbox = Inbox::new(FRAME_BYTES_MAX);
        let taken: usize = (1..20).map(|island| inbox.insert(2 * island, &[0])).sum();
        assert_eq!(taken, ISLANDS_MAX);
        assert_eq!(inbox.insert(0, &[0; 40]), 40);
    }

    proptest! {
        #[test]
        fn frames_survive_any_split(frames in vec(vec(any::<u8>(), 0..=FRAME_BYTES_MAX), 0..20), step in 1..99usize) {
            let stream: Vec<u8> = frames.iter().flat_map(switchyard_types::encode).collect();
            prop_assert_eq!(feed(&stream, step, &[]).unwrap(), frames);
        }

        #[test]
        fn frames_survive_any_split_and_any_early_copies(
            frames in vec(vec(any::<u8>(), 0..=FRAME_BYTES_MAX), 0..20),
            step in prop_oneof![1..4usize, 1..99usize],
            early in vec((0..60usize, 0..30usize), 0..200),
        ) {
            let stream: Vec<u8> = frames.iter().flat_map(switchyard_types::encode).collect();
            let piece = |(turn, (ahead, bytes)): (usize, (usize, usize))| {
                let start = (turn * step + ahead).saturating_sub(10).min(stream.len());
                (start as u64, &stream[start..stream.len().min(start + bytes)])
            };
            let early: Vec<_> = early.into_iter().enumerate().map(piece).collect();
            prop_assert_eq!(feed(&stream, step, &early).unwrap(), frames);
        }

        #[test]
        fn a_liars_pieces_stay_within_the_limits(
            pieces in vec((prop_oneof![0..150u64, u64::MAX - 50..=u64::MAX], vec(0..2u8, 0..60)), 0..100),
        ) {
            let pieces: Vec<_> = pieces.iter().map(|(offset, bytes)| (*offset, &bytes[..])).collect();
            let within = matches!(feed(&[0; 100], 1, &pieces), Ok(_) | Err(LinkError::Oversized { .. }));
            prop_assert!(within);
        }

        #[test]
        fn a_length_past_the_limit_is_refused_before_its_body(length in FRAME_BYTES_MAX as u32 + 1..) {
            let refused = matches!(feed(&length.to_le_bytes(), 1, &[]), Err(LinkError::Oversized { .. }));
            prop_assert!(refused);
        }
    }
}
