//! Keeps TCP's packets small enough for a path that drops large ones and sends no ICMP.
//!
//! The kernel fixes a connection's segment size when it is made, and resends a packet at the size that it first had. So
//! the sender cuts its own writes into packets, and a connection that holds too large a packet is made anew.

use std::io;
use std::time::{Duration, Instant};

use socket2::SockRef;

use crate::flow::{Class, DATAGRAM_BYTES_MIN};

/// What is left of a packet of 1,280 bytes beside the longest headers, and what fits wherever a datagram does.
const STEPS: [usize; 2] = [1_180, PAYLOAD_BYTES_MIN];
pub(crate) const PAYLOAD_BYTES_MIN: usize = payload_bytes(DATAGRAM_BYTES_MIN);
/// After this time a clamped link tries whole packets again, on the bulk connection, where no vote waits behind them.
const HOLD: Duration = Duration::from_secs(300);
/// If they do not get through, the link has ended by this much later.
const TRIAL: Duration = Duration::from_secs(60);

/// What TCP carries in a packet as large as this datagram's, even with all its options.
pub(crate) const fn payload_bytes(datagram_bytes: usize) -> usize {
    datagram_bytes + 8 - 60
}

/// Writes to a TCP socket in packets of a chosen size.
#[derive(Default)]
pub(crate) struct Cutter {
    /// The kernel adds the next write to a packet of which it took only so much.
    open_bytes: usize,
}

impl Cutter {
    /// Writes at most one packet.
    pub fn send(
        &mut self,
        socket: &SockRef<'_>,
        bytes: &[u8],
        payload_bytes_max: usize,
    ) -> io::Result<usize> {
        let wanted = bytes.len().min(payload_bytes_max.saturating_sub(self.open_bytes).max(1));
        // Nothing is joined to the end of a record, not even when it is resent.
        let taken = socket.send_with_flags(&bytes[..wanted], libc::MSG_EOR | libc::MSG_NOSIGNAL)?;
        self.open_bytes = if taken < wanted { self.open_bytes + taken } else { 0 };
        Ok(taken)
    }
}

/// What stuck connections have shown of the path to one peer. It serves where datagrams cannot measure that path, and
/// each link hands it on to the next.
#[derive(Clone, Copy)]
pub(crate) enum Clamp {
    Off,
    Held { bytes: usize, until: Instant },
    OnTrial { bytes: usize, until: Instant },
}

impl Clamp {
    pub fn payload_bytes_max(self, class: Class) -> Option<usize> {
        match (self, class) {
            (Self::Held { bytes, .. }, _) | (Self::OnTrial { bytes, .. }, Class::Urgent) => Some(bytes),
            _ => None,
        }
    }

    /// Returns whether a trial begins, for which the bulk connection must send a whole packet.
    pub fn advance(&mut self, now: Instant) -> bool {
        match *self {
            Self::Held { bytes, until } if now >= until => {
                *self = Self::OnTrial { bytes, until: now + TRIAL };
                return true;
            }
            Self::OnTrial { until, .. } if now >= until => *self = Self::Off,
            _ => {}
        }
        false
    }

    /// The clamp for the next link, if this one ends with so many bytes stuck in each connection.
    pub fn after(self, now: Instant, stuck_bytes: [usize; 2]) -> Self {
        let steps = [Class::Urgent, Class::Heavy].map(|class| {
            let largest =
                stuck_bytes[class as usize].min(self.payload_bytes_max(class).unwrap_or(usize::MAX));
            STEPS.into_iter().find(|step| *step < largest)
        });
        match (steps.into_iter().flatten().min(), self) {
            (Some(step), _) => {
                let bytes = step.min(self.payload_bytes_max(Class::Urgent).unwrap_or(step));
                Self::Held { bytes, until: now + HOLD }
            }
            (None, Self::OnTrial { bytes, .. }) => Self::Held { bytes, until: now },
            (None, _) => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(clamp: Clamp) -> [Option<usize>; 2] {
        [Class::Urgent, Class::Heavy].map(|class| clamp.payload_bytes_max(class))
    }

    #[test]
    fn each_stuck_link_lowers_the_size_by_a_step_unless_its_packets_were_small() {
        let after = |links: &[[usize; 2]]| {
            limits(links.iter().fold(Clamp::Off, |clamp, stuck| clamp.after(Instant::now(), *stuck)))
        };
        assert_eq!(after(&[[0, 0], [100, 460]]), [None; 2]);
        assert_eq!(after(&[[0, 9_000], [0, 0]]), [Some(1_180); 2]);
        assert_eq!(after(&[[700, 0]]), [Some(460); 2]);
        assert_eq!(after(&[[9_000, 9_000]; 3]), [Some(460); 2]);
    }

    #[test]
    fn votes_go_in_whole_packets_again_only_after_bulk_data_has() {
        let start = Instant::now();
        let mut clamp = Clamp::Off.after(start, [700, 0]);
        assert!(!clamp.advance(start + HOLD / 2) && clamp.advance(start + HOLD));
        assert_eq!(limits(clamp), [Some(460), None]);
        for stuck_bytes in [0, 9_000] {
            assert_eq!(limits(clamp.after(start + HOLD, [0, stuck_bytes])), [Some(460); 2]);
        }
        assert!(!clamp.advance(start + HOLD + TRIAL));
        assert_eq!(limits(clamp), [None; 2]);
    }
}
