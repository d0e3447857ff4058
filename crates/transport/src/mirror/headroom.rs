//! Whether this validator's network has room for mirrors at all. Its links tend to share a bottleneck, where
//! copies on one link cost packets on all. Their counts together show a rise in loss that is too slight to see
//! on any one. All times are in readings.

use super::ramp::Rest;
use crate::gauge::Packets;

/// Copies do harm if the share of packets lost passes this multiple of what it was without them, plus the margin.
const LOST_FACTOR_MAX: f32 = 1.5;
const LOST_SHARE_MARGIN: f32 = 0.01;
const LOST_BY_CHANCE: f32 = 10.0;
const REST_MIN: u32 = 60;

pub(crate) struct Headroom {
    /// The recent readings in which nothing was mirrored.
    without: Packets,
    /// Recent losses beyond what those lead one to expect.
    excess: f32,
    rest: Rest,
}

impl Headroom {
    pub fn new() -> Self {
        Self { without: Packets::default(), excess: 0.0, rest: Rest::new(REST_MIN) }
    }

    /// Takes what all links sent and lost since the last reading. Returns whether any may be mirrored.
    pub fn advance(&mut self, packets: Packets, mirrored: bool) -> bool {
        let Packets { sent, lost } = self.without;
        if mirrored {
            let share_max = LOST_FACTOR_MAX * lost.max(0.0) / sent.max(1.0) + LOST_SHARE_MARGIN;
            self.excess = packets.excess(self.excess, share_max);
        } else {
            (self.without, self.excess) = (Packets { sent: sent / 2.0, lost: lost / 2.0 } + packets, 0.0);
        }
        let harmed = self.excess > LOST_BY_CHANCE;
        self.rest.advance(harmed, harmed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of ten minutes' readings in which it mirrors, given the losses among each 2,000 packets.
    fn mirrored_share(lost_without: f32, lost_with: f32) -> f32 {
        let (mut headroom, mut mirrored) = (Headroom::new(), false);
        let reading = |_: &u32| {
            let lost = if mirrored { lost_with } else { lost_without };
            mirrored = headroom.advance(Packets { sent: 2_000.0, lost }, mirrored);
            mirrored
        };
        (0..1_200).filter(reading).count() as f32 / 1_200.0
    }

    #[test]
    fn copies_go_on_while_loss_stays_about_what_it_was() {
        assert_eq!([mirrored_share(20.0, 40.0), mirrored_share(60.0, 90.0)], [1.0; 2]);
    }

    #[test]
    fn copies_that_raise_the_loss_are_hardly_tried_again() {
        assert!(mirrored_share(20.0, 65.0) < 0.01);
    }
}
