//! Cuts a connection's bytes into messages: a little-endian `u32` length, then that many bytes. The length's top bit
//! marks a packet.

use crate::LinkError;
use crate::flow::{ITEM_OVERHEAD_BYTES, Message};

const LENGTH_BYTES: usize = size_of::<u32>();
const PACKET: u32 = 1 << 31;
/// What an idle connection keeps of its buffer.
const IDLE_BYTES_MAX: usize = 4 << 10;

pub(crate) fn encode(message: &Message<impl AsRef<[u8]>>, out: &mut Vec<u8>) {
    let (bytes, mark) = match message {
        Message::Frame(bytes) => (bytes.as_ref(), 0),
        Message::Packet(bytes) => (bytes.as_ref(), PACKET),
    };
    out.extend_from_slice(&(bytes.len() as u32 | mark).to_le_bytes());
    out.extend_from_slice(bytes);
}

/// It grows with the bytes that arrive, never by an announced length, and spans one largest message at most.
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
    pub fn append(&mut self, bytes: &[u8]) -> usize {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        let fits = bytes.len().min(self.room());
        let needed = self.buffer.len() + fits;
        if needed > self.buffer.capacity() {
            self.buffer.reserve_exact((2 * needed).min(self.bytes_max()) - self.buffer.len());
        }
        self.buffer.extend_from_slice(&bytes[..fits]);
        fits
    }

    pub fn has_message(&self) -> Result<bool, LinkError> {
        Ok(self.whole_message()?.is_some())
    }

    pub fn pop(&mut self) -> Result<Option<Message<&[u8]>>, LinkError> {
        Ok(self.whole_message()?.map(|(bytes, is_packet)| {
            self.taken += LENGTH_BYTES + bytes;
            let bytes = &self.buffer[self.taken - bytes..self.taken];
            if is_packet { Message::Packet(bytes) } else { Message::Frame(bytes) }
        }))
    }

    pub fn allocated_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    pub fn shrink_if_empty(&mut self) {
        if self.taken == self.buffer.len() {
            self.buffer.drain(..std::mem::take(&mut self.taken));
            self.buffer.shrink_to(IDLE_BYTES_MAX);
        }
    }

    fn bytes_max(&self) -> usize {
        LENGTH_BYTES + ITEM_OVERHEAD_BYTES + self.frame_bytes_max
    }

    /// The next message's length, and whether it is a packet.
    fn whole_message(&self) -> Result<Option<(usize, bool)>, LinkError> {
        let Some((length, rest)) = self.buffer[self.taken..].split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length);
        let (bytes, is_packet) = ((length & !PACKET) as usize, length & PACKET != 0);
        let bytes_max = self.frame_bytes_max + if is_packet { ITEM_OVERHEAD_BYTES } else { 0 };
        if bytes > bytes_max {
            return Err(LinkError::Oversized { bytes, bytes_max });
        }
        Ok((bytes <= rest.len()).then_some((bytes, is_packet)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const FRAME_BYTES_MAX: usize = 40;

    /// Feeds `stream`, `step` bytes at a time, and encodes again what comes out.
    fn feed(stream: &[u8], step: usize, shrinks: bool) -> Result<Vec<u8>, LinkError> {
        let (mut inbox, mut out, mut fed) = (Inbox::new(FRAME_BYTES_MAX), Vec::new(), 0);
        while fed < stream.len() {
            fed += inbox.append(&stream[fed..stream.len().min(fed + step)]);
            assert!(inbox.allocated_bytes() <= inbox.bytes_max());
            while let Some(message) = inbox.pop()? {
                encode(&message, &mut out);
            }
            if shrinks {
                inbox.shrink_if_empty();
            }
        }
        Ok(out)
    }

    proptest! {
        #[test]
        fn messages_survive_any_split(
            messages in vec((vec(any::<u8>(), 0..=FRAME_BYTES_MAX), any::<bool>()), 0..20),
            step in 1..99usize,
            shrinks: bool,
        ) {
            let mut stream = Vec::new();
            for (bytes, is_packet) in messages {
                encode(&if is_packet { Message::Packet(bytes) } else { Message::Frame(bytes) }, &mut stream);
            }
            prop_assert_eq!(feed(&stream, step, shrinks).unwrap(), stream);
        }

        #[test]
        fn a_length_past_the_limit_is_refused_before_its_body(
            length in prop_oneof![FRAME_BYTES_MAX as u32 + 1..PACKET, PACKET + (FRAME_BYTES_MAX + ITEM_OVERHEAD_BYTES) as u32 + 1..],
        ) {
            let refused = matches!(feed(&length.to_le_bytes(), 1, false), Err(LinkError::Oversized { .. }));
            prop_assert!(refused);
        }
    }
}
