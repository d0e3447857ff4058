//! A wide-area network emulated at the sender, for test networks on one machine.

use std::time::Duration;

use serde::Deserialize;
use switchyard_types::ValidatorId;

const ROUND_TRIP_MS_MAX: f64 = 2_000.0;
const LOSS_PERCENT_MAX: f64 = 20.0;
/// What a datagram carries on a path of 1,500-byte packets.
const PACKET_BYTES: usize = 1_460;
/// What Linux adds to the round trip before it resends a lone packet.
const RETRANSMISSION_FLOOR: Duration = Duration::from_millis(200);

/// The contents of a `--wan` file. Validator `i` is in region `i % regions`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wan {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
    /// A random extra of up to this much on each round trip.
    #[serde(default)]
    jitter_ms: f64,
    /// Of packets, each way.
    #[serde(default)]
    loss_percent: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum WanError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("round_trip_ms needs a row and a column for each of the {regions} regions, and at least one")]
    Shape { regions: usize },
    #[error("{setting} must be from 0 to {max}, not {value}")]
    Range { setting: &'static str, value: f64, max: f64 },
}

impl Wan {
    pub fn parse(text: &str) -> Result<Self, WanError> {
        let wan: Self = toml::from_str(text)?;
        let (regions, rows) = (wan.regions.len(), &wan.round_trip_ms);
        if regions == 0 || rows.len() != regions || rows.iter().any(|row| row.len() != regions) {
            return Err(WanError::Shape { regions });
        }
        let within = |setting, value, max| {
            if (0.0..=max).contains(&value) { Ok(()) } else { Err(WanError::Range { setting, value, max }) }
        };
        rows.iter().flatten().try_for_each(|&ms| within("round_trip_ms", ms, ROUND_TRIP_MS_MAX))?;
        within("jitter_ms", wan.jitter_ms, ROUND_TRIP_MS_MAX)?;
        within("loss_percent", wan.loss_percent, LOSS_PERCENT_MAX)?;
        Ok(wan)
    }

    pub(crate) fn path(&self, from: ValidatorId, to: ValidatorId) -> Path {
        let region = |validator: ValidatorId| validator.index() % self.regions.len();
        let half = |ms: f64| Duration::from_secs_f64(ms / 2_000.0);
        Path {
            one_way: half(self.round_trip_ms[region(from)][region(to)]),
            jitter: half(self.jitter_ms),
            loss: self.loss_percent / 100.0,
        }
    }
}

/// One direction between two validators. The default adds nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Path {
    one_way: Duration,
    jitter: Duration,
    loss: f64,
}

impl Path {
    pub fn delay(&self) -> Duration {
        if self.jitter.is_zero() { self.one_way } else { self.one_way + self.jitter.mul_f64(rand::random()) }
    }

    pub fn is_emulated(&self) -> bool {
        self.is_lossy() || !(self.one_way + self.jitter).is_zero()
    }

    pub fn is_lossy(&self) -> bool {
        self.loss > 0.0
    }

    /// Where packets are lost they have the usual size, whatever loopback allows.
    pub fn packet_bytes(&self, real_bytes: usize) -> usize {
        if self.is_lossy() { real_bytes.min(PACKET_BYTES) } else { real_bytes }
    }

    pub fn loses(&self, bytes: usize) -> bool {
        self.is_lossy()
            && rand::random::<f64>() >= (1.0 - self.loss).powi(bytes.div_ceil(PACKET_BYTES) as i32)
    }

    /// How much later a lost write arrives if nothing follows it, so that only a timer can resend it.
    pub fn timeout_recovery(&self) -> Duration {
        RETRANSMISSION_FLOOR + 2 * self.one_way
    }

    /// How long after the next write's arrival a lost one arrives: that write's acknowledgement takes half a
    /// round trip, the sender waits a quarter in case of reordering, and the copy takes another half.
    pub fn fast_recovery(&self) -> Duration {
        self.one_way * 5 / 2
    }
}
