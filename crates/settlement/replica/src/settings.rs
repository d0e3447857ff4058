use std::time::Duration;

use switchyard_application::StateSize;
use switchyard_store::SEGMENT_BYTES_DEFAULT;
use switchyard_types::{Build, ValidatorId};

use crate::snapshot::PACKED_BYTES_USUAL;

/// About what the default `snapshot_every_transfers` take in the log.
const LOG_BYTES_PER_SNAPSHOT: u64 = 64 << 20;
/// However large a snapshot is, it waits for no more than this many times those transfers, since a start replays them.
const SPACING_MAX: u64 = 6;
/// With more submissions than this in a minute, the replay of a whole period would take over a few seconds.
const BUSY_SUBMISSIONS: u64 = 1_600_000;
const PERIOD_HALVINGS_MAX: u32 = 2;
/// About what one thread can write within a group's part of the default period.
const PIECES_PER_TURN_MAX: u32 = 80_000;
/// Old snapshots only anchor reads of old heights, and are kept this many times further apart than they were taken.
const THINNING: u64 = 20;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Decides when this validator takes its snapshots.
    pub me: ValidatorId,
    pub release: Build,
    pub segment_bytes: u32,
    /// The block time between two snapshots. A busy ledger shortens it.
    pub snapshot_period: Duration,
    /// A snapshot is left out unless so many transfers have followed the last, or as many bytes as they take.
    /// A large ledger raises it.
    pub snapshot_every_transfers: u64,
    /// A delta is saved after so many transfers, counted in the same way. That bounds what a start replays.
    pub delta_every_transfers: u64,
    /// How many pages of names are indexed in memory before their index goes to disk.
    pub name_pages_per_run: u64,
    /// How many pairs of an account and a block are indexed in memory before they go to disk.
    pub activity_marks_per_run: usize,
    /// How much history to keep, both in block time and in running time. None keeps all.
    pub retain: Option<Duration>,
    /// Whether it prunes only what has been [read back](crate::Custody) from an archive.
    pub awaits_archive: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            me: ValidatorId(0),
            release: Build::THIS,
            segment_bytes: SEGMENT_BYTES_DEFAULT,
            snapshot_period: Duration::from_secs(40),
            snapshot_every_transfers: 250_000,
            delta_every_transfers: 100_000,
            name_pages_per_run: 64,
            activity_marks_per_run: 1_000_000,
            retain: None,
            awaits_archive: false,
        }
    }
}

impl Settings {
    /// For tests of whole processes, in which a few payments are to lead to snapshots and to pruning.
    pub fn miniature() -> Self {
        let snapshot_period = Duration::from_millis(400);
        Self { segment_bytes: 16 << 10, snapshot_period, snapshot_every_transfers: 1, ..Self::default() }
    }

    /// Spaces the snapshots so that the log between two is about as large as one, and yet is quick to replay.
    pub(crate) fn for_state(self, size: StateSize) -> Self {
        let spacing =
            (u64::from(size.pieces) * PACKED_BYTES_USUAL / LOG_BYTES_PER_SNAPSHOT).clamp(1, SPACING_MAX);
        let halves_again = |done: &u32| {
            size.recent_submissions >> done > BUSY_SUBMISSIONS
                && size.pieces <= PIECES_PER_TURN_MAX >> (done + 1)
        };
        Self {
            snapshot_period: self.snapshot_period
                / (1 << (0..PERIOD_HALVINGS_MAX).take_while(halves_again).count()),
            snapshot_every_transfers: self.snapshot_every_transfers.saturating_mul(spacing),
            ..self
        }
    }

    /// How long a request pins. A peer asks for nothing while it loads a snapshot, which takes far less than a period.
    pub(crate) fn pin_lifetime(&self) -> Duration {
        self.snapshot_period
    }

    /// The transfers between two old snapshots that are kept.
    pub(crate) fn kept_span(&self) -> u64 {
        self.snapshot_every_transfers.saturating_mul(THINNING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_come_sooner_on_a_busy_ledger_and_later_on_a_large_one() {
        let spacing = |pieces, rate: u64| {
            let size = StateSize { pieces, recent_submissions: 65 * rate, ..StateSize::default() };
            let settings = Settings::default().for_state(size);
            (settings.snapshot_period.as_secs(), settings.snapshot_every_transfers)
        };
        assert_eq!(spacing(2_100, 20_000), (40, 250_000));
        assert_eq!(spacing(4_600, 90_000), (10, 500_000));
        assert_eq!(spacing(74_000, 1_000), (40, 1_500_000));
        assert_eq!(spacing(80_000, 100_000), (40, 1_500_000));
    }
}
