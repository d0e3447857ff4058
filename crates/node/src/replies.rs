//! The room for pieces of a snapshot on their way from the consensus thread to the download.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use switchyard_replica::ASKS_PER_SOURCE_MAX;
use switchyard_types::{ValidatorId, ValidatorSet};

/// The engine repeats its wish for a snapshot more often than this.
const WISH_LIFETIME: Duration = Duration::from_secs(15);
/// Past this, a peer has room for one reply only, so liars cannot shut out an honest source.
const SHARED_BYTES_MAX: usize = 16 << 20;

/// Open only while the validator is too far behind to vote, when its room for proposals stands empty, but for
/// the replies that mend its history and its names.
#[derive(Default)]
pub struct ReplyRoom {
    wished: Option<Instant>,
    replies: BTreeMap<ValidatorId, usize>,
    bytes: usize,
    /// The few peers that have been asked for history or names.
    pub awaited: ValidatorSet,
    /// What the download itself holds.
    pub download_bytes: usize,
}

impl ReplyRoom {
    pub fn open(&mut self) {
        self.wished = Some(Instant::now());
    }

    pub fn enter(&mut self, peer: ValidatorId, bytes: usize) -> bool {
        let replies = self.replies.entry(peer).or_default();
        let fits = *replies == 0 || (*replies < ASKS_PER_SOURCE_MAX && self.bytes < SHARED_BYTES_MAX);
        let is_open = self.wished.is_some_and(|wished| wished.elapsed() < WISH_LIFETIME);
        let admitted = (fits && is_open) || (*replies == 0 && self.awaited.contains(peer));
        if admitted {
            *replies += 1;
            self.bytes += bytes;
        }
        admitted
    }

    pub fn leave(&mut self, peer: ValidatorId, bytes: usize) {
        *self.replies.get_mut(&peer).expect("its reply has entered") -= 1;
        self.bytes -= bytes;
    }

    pub fn buffered_bytes(&self) -> usize {
        self.bytes + self.download_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_need_a_wish_and_liars_leave_room_for_others() {
        let mut room = ReplyRoom::default();
        assert!(!room.enter(ValidatorId(0), 1));
        room.awaited.insert(ValidatorId(0));
        assert_eq!([1, 0, 0].map(|peer| room.enter(ValidatorId(peer), 1)), [false, true, false]);
        room.open();
        for liar in (0..16).map(ValidatorId) {
            while room.enter(liar, 128 << 10) {}
        }
        assert!(room.buffered_bytes() <= SHARED_BYTES_MAX + 16 * (128 << 10));
        assert!(room.enter(ValidatorId(16), 128 << 10));
    }
}
