//! Cuts one connection's bytes into frames: a little-endian `u32` length, then that many bytes.

use crate::LinkError;

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// What an idle connection keeps of its buffer.
const IDLE_BYTES_MAX: usize = 4 << 10;

/// It grows with the bytes that arrive, never by an announced length, and holds one largest frame at most.
pub(crate) struct Inbox {
    buffer: Vec<u8>,
    taken: usize,
    frame_bytes_max: usize,
}

impl Inbox {
    pub fn new(frame_bytes_max: usize) -> Self {
        Self { buffer: Vec::new(), taken: 0, frame_bytes_max }
    }

    pub fn room(&self) -> usize {
        self.bytes_max() - (self.buffer.len() - self.taken)
    }

    /// Takes as much of `bytes` as there is room for, and says how much that was.
    pub fn push(&mut self, bytes: &[u8]) -> usize {
        let bytes = &bytes[..bytes.len().min(self.room())];
        self.buffer.drain(..std::mem::take(&mut self.taken));
        let needed = self.buffer.len() + bytes.len();
        if needed > self.buffer.capacity() {
            self.buffer.reserve_exact((2 * needed).min(self.bytes_max()) - self.buffer.len());
        }
        self.buffer.extend_from_slice(bytes);
        bytes.len()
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
            self.taken = 0;
            self.buffer.clear();
            self.buffer.shrink_to(IDLE_BYTES_MAX);
        }
    }

    fn bytes_max(&self) -> usize {
        LENGTH_BYTES + self.frame_bytes_max
    }

    fn whole_frame_bytes(&self) -> Result<Option<usize>, LinkError> {
        let Some((length, rest)) = self.buffer[self.taken..].split_first_chunk() else { return Ok(None) };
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

    fn feed(mut bytes: &[u8], piece: usize) -> Result<Vec<Vec<u8>>, LinkError> {
        let (mut inbox, mut frames) = (Inbox::new(FRAME_BYTES_MAX), Vec::new());
        while !bytes.is_empty() {
            bytes = &bytes[inbox.push(&bytes[..piece.min(bytes.len())])..];
            assert!(inbox.allocated_bytes() <= LENGTH_BYTES + FRAME_BYTES_MAX);
            while let Some(frame) = inbox.pop()? {
                frames.push(frame.to_vec());
            }
        }
        Ok(frames)
    }

    proptest! {
        #[test]
        fn frames_survive_any_split(frames in vec(vec(any::<u8>(), 0..=FRAME_BYTES_MAX), 0..20), piece in 1..99usize) {
            let bytes: Vec<u8> = frames.iter().flat_map(switchyard_types::encode).collect();
            prop_assert_eq!(feed(&bytes, piece).unwrap(), frames);
        }

        #[test]
        fn a_length_past_the_limit_is_refused_before_its_body(length in FRAME_BYTES_MAX as u32 + 1..) {
            let refused = matches!(feed(&length.to_le_bytes(), 1), Err(LinkError::Oversized { .. }));
            prop_assert!(refused);
        }
    }
}
