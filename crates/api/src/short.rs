//! The short form of an inclusion, which leaves out what the stream's client has already.

use prost::bytes::Bytes;

/// An inclusion's height and position, which come before its submission. Its *tail* is all that comes after.
const HEAD_BYTES: usize = 12;
const DIGEST_BYTES: usize = 32;

/// Writes the short inclusions of one message.
#[derive(Default)]
pub struct Shortener {
    last_tail: Vec<u8>,
}

impl Shortener {
    /// Whether the `inclusion` holds exactly the submission that was `sent`. That of a retry may hold an earlier one.
    pub fn is_echo(inclusion: &[u8], sent: &[u8]) -> bool {
        inclusion[HEAD_BYTES..].starts_with(sent)
    }

    /// The `inclusion` is an [echo](Self::is_echo) of so many bytes.
    pub fn shorten(&mut self, inclusion: &[u8], echoed_bytes: usize) -> Bytes {
        let (head, tail) = (&inclusion[..HEAD_BYTES], &inclusion[HEAD_BYTES + echoed_bytes..]);
        let pairs = tail.rchunks_exact(DIGEST_BYTES).zip(self.last_tail.rchunks_exact(DIGEST_BYTES));
        let shared = pairs.take(u8::MAX.into()).take_while(|(own, last)| own == last).count();
        self.last_tail.clear();
        self.last_tail.extend_from_slice(tail);
        [&[shared as u8], head, &tail[..tail.len() - shared * DIGEST_BYTES]].concat().into()
    }
}

/// Reads the short inclusions of one message. It must be given each, in order.
#[derive(Default)]
pub struct Lengthener {
    head: [u8; HEAD_BYTES],
    tail: Vec<u8>,
}

impl Lengthener {
    /// None if it is malformed.
    pub fn take(&mut self, short: &[u8]) -> Option<()> {
        let ([shared, head @ ..], own) = short.split_first_chunk::<{ 1 + HEAD_BYTES }>()?;
        let replaced = self.tail.len().checked_sub(usize::from(*shared) * DIGEST_BYTES)?;
        self.tail.splice(..replaced, own.iter().copied());
        self.head = *head;
        Some(())
    }

    /// The whole of the inclusion that was taken last.
    pub fn inclusion(&self, sent: &[u8]) -> Vec<u8> {
        let mut whole = Vec::new();
        self.write_inclusion(sent, &mut whole);
        whole
    }

    /// The same, in place of what `whole` holds.
    pub fn write_inclusion(&self, sent: &[u8], whole: &mut Vec<u8>) {
        whole.clear();
        [&self.head, sent, &self.tail].into_iter().for_each(|part| whole.extend_from_slice(part));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inclusion(sent: &[u8], path: &[u8]) -> Bytes {
        let path = Vec::from_iter(path.iter().flat_map(|node| [*node; DIGEST_BYTES]));
        [&[7; HEAD_BYTES], sent, b"outcomes", &path].concat().into()
    }

    #[test]
    fn inclusions_come_back_whole_from_only_their_own_nodes() {
        let (mut writer, mut reader) = (Shortener::default(), Lengthener::default());
        for (path, own) in
            [(&[1, 2, 3][..], 3), (&[4, 2, 3], 1), (&[3], 0), (&[5, 6, 3], 2), (&[], 0), (&[3], 1)]
        {
            let whole = inclusion(b"sent", path);
            let short = writer.shorten(&whole, 4);
            assert_eq!(short.len(), 1 + HEAD_BYTES + 8 + own * DIGEST_BYTES);
            assert!(Shortener::is_echo(&whole, b"sent") && !Shortener::is_echo(&whole, b"a retry"));
            reader.take(&short).unwrap();
            assert_eq!(reader.inclusion(b"sent"), whole);
        }
    }

    #[test]
    fn one_that_is_cut_short_or_shares_more_than_there_was_is_refused() {
        for (shared, length) in (0..=u8::MAX).flat_map(|shared| (0..50).map(move |length| (shared, length))) {
            let mut reader = Lengthener::default();
            reader.take(&[0; 1 + HEAD_BYTES + 70]).unwrap();
            assert_eq!(reader.take(&vec![shared; length]).is_some(), length > HEAD_BYTES && shared <= 2);
        }
    }
}
