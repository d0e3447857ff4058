//! The finalities that one connection's unsent replies keep alive. One of a long commit takes over 100 KiB.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_limits::{Allowance, Charge};

use crate::view::EncodedFinality;

/// So many are remembered, for further replies to share.
const SHARED_MAX: usize = 16;
/// Those from disk may take one part in so many of the room that is still free.
const FREE_ROOM_PARTS: usize = 4;

pub struct HeldFinalities {
    room: Arc<Allowance>,
    held: Arc<Allowance>,
    /// Newest first.
    shared: Mutex<VecDeque<Weak<EncodedFinality>>>,
}

struct Charged(Bytes, #[expect(dead_code, reason = "it is held to be dropped")] Charge);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// The same bytes, which give `held` back with their last copy.
pub fn charged(bytes: impl Into<Bytes>, held: Charge) -> Bytes {
    Bytes::from_owner(Charged(bytes.into(), held))
}

impl HeldFinalities {
    /// For a `connection`'s part of the `room`.
    pub fn new(room: &Arc<Allowance>, connection: &Arc<Allowance>) -> Arc<Self> {
        Arc::new(Self { room: room.clone(), held: connection.part(), shared: Mutex::default() })
    }

    /// An equal finality that counts against the connection, even if that overdraws the room.
    pub fn hold(&self, finality: &EncodedFinality) -> Arc<EncodedFinality> {
        self.find(finality).unwrap_or_else(|| self.add(finality))
    }

    /// The same for a reply that can be refused. A connection that holds none always has room for one.
    pub fn try_hold(&self, finality: &EncodedFinality) -> Option<Arc<EncodedFinality>> {
        let has_room = self.held.held_bytes() <= self.room.free_bytes() / FREE_ROOM_PARTS;
        self.find(finality).or_else(|| has_room.then(|| self.add(finality)))
    }

    fn find(&self, wanted: &EncodedFinality) -> Option<Arc<EncodedFinality>> {
        let is_equal = |held: &Arc<EncodedFinality>| (held.first, held.last) == (wanted.first, wanted.last);
        self.shared.lock().iter().filter_map(Weak::upgrade).find(is_equal)
    }

    fn add(&self, finality: &EncodedFinality) -> Arc<EncodedFinality> {
        let bytes = charged(finality.bytes.clone(), self.held.charge(finality.bytes.len()));
        let (held, mut shared) = (Arc::new(EncodedFinality { bytes, ..*finality }), self.shared.lock());
        shared.push_front(Arc::downgrade(&held));
        shared.truncate(SHARED_MAX);
        held
    }
}
