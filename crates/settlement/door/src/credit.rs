//! A stream's credit: how many bytes of submissions its client may have sent in all.
//!
//! Credit covers only the wait in the admission queue, and is renewed as submissions leave for a batch. So it passes the origin's
//! window on to the clients, who keep what does not fit.

use std::time::Duration;

/// What a stream may send before its first grant, so that a light client never waits for one.
pub const FIRST_CREDIT_BYTES: u64 = 64 << 10;
/// What a stream may have waiting however little it is served. It keeps the admission queue from running dry between two grants.
pub(crate) const BACKLOG_BYTES_MIN: usize = 8 << 10;
/// The most of the window's free room that one stream is offered. Credit cannot be taken back if the window then shrinks.
/// But it must last for the client's round trip, and a failover validator may be in another region.
pub(crate) const OFFERED_BYTES_MAX: usize = 2 << 20;

/// The longest that a stream with pulses is silent while it is owed an answer. They carry its grants too.
pub const PULSE_INTERVAL: Duration = Duration::from_millis(25);

/// One stream's account, which its connection keeps.
pub struct Credit {
    received: u64,
    granted: u64,
    /// The last grant that the client has been sent.
    told: u64,
}

impl Default for Credit {
    fn default() -> Self {
        Self { received: 0, granted: FIRST_CREDIT_BYTES, told: FIRST_CREDIT_BYTES }
    }
}

impl Credit {
    /// The grant for a message that leaves now.
    pub fn tell(&mut self) -> u64 {
        self.told = self.granted;
        self.told
    }

    /// Whether the client has used all that it knows of.
    pub fn is_spent(&self) -> bool {
        self.received >= self.told
    }

    /// Whether a message of its own would double what the client may send.
    pub fn is_worth_telling(&self) -> bool {
        self.unused_bytes() as u64 > 2 * self.told.saturating_sub(self.received)
    }

    pub fn unused_bytes(&self) -> usize {
        self.granted.saturating_sub(self.received) as usize
    }

    /// Counts a message of so many `bytes`, and returns the credit that it found.
    pub(crate) fn spend(&mut self, bytes: usize) -> usize {
        let unused = self.unused_bytes();
        self.received += bytes as u64;
        unused
    }

    /// Lets the stream send at least so many `bytes` more.
    pub(crate) fn renew(&mut self, bytes: usize) {
        if bytes > 0 {
            self.granted = self.granted.max(self.received + bytes as u64);
        }
    }
}
