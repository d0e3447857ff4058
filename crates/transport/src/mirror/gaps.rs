//! Sees congestion in the numbers of a peer's datagrams. That is sooner than the peer can see it in TCP's
//! counts, and those leave out what the peer's own machine drops.

/// Random loss stays below this share.
const LOST_SHARE_MAX: f32 = 0.05;
const LOST_BY_CHANCE: f32 = 10.0;

#[derive(Default)]
pub(super) struct Gaps {
    next_number: u64,
    /// Recent losses beyond the share.
    excess: f32,
}

impl Gaps {
    /// Whether this datagram shows that too many have been lost.
    pub fn note(&mut self, number: u64) -> bool {
        self.excess += match number.checked_sub(self.next_number) {
            Some(lost) => lost as f32 - (lost as f32 + 1.0) * LOST_SHARE_MAX,
            // It was late, and not lost.
            None => -1.0,
        };
        self.next_number = self.next_number.max(number.saturating_add(1));
        let too_many = self.excess > LOST_BY_CHANCE;
        self.excess = if too_many { 0.0 } else { self.excess.max(0.0) };
        too_many
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_alarm(mut numbers: impl Iterator<Item = u64>) -> Option<u64> {
        let mut gaps = Gaps::default();
        numbers.find(|&number| gaps.note(number))
    }

    #[test]
    fn light_loss_and_reordering_pass_and_heavy_loss_is_soon_seen() {
        assert_eq!(first_alarm((0..10_000).filter(|number| number % 25 != 0)), None);
        assert_eq!(first_alarm((0..10_000).map(|number| number ^ 7)), None);
        assert_eq!(first_alarm((0..10_000).filter(|&number| number < 5_000 || number % 5 != 0)), Some(5_066));
        assert_eq!(first_alarm([u64::MAX, 0].into_iter()), Some(u64::MAX));
    }
}
