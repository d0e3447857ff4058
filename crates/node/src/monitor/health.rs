//! Whether a validator is alive, and whether clients should use it.

use std::time::Duration;

use switchyard_engine::Phase;

use super::Snapshot;

/// The consensus thread publishes a snapshot ten times a second.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const WAITING_MAX: Duration = Duration::from_secs(5);
/// A busy network is always a few blocks ahead of some of its validators.
const LAG_BLOCKS_MAX: u64 = 200;
/// Slow blocks make a short lag a long one.
const LAG_MAX: Duration = Duration::from_secs(2);
/// An idle chain's tip is old, so its next blocks are no sign of a lag.
const LAG_BLOCKS_IGNORED: u64 = 2;

/// Why the process should be restarted, if it should.
pub fn fault(snapshot: Option<&Snapshot>) -> Option<String> {
    let silence = snapshot?.taken.elapsed();
    (silence > SILENCE_MAX).then(|| format!("the consensus thread has not run for {} s", silence.as_secs()))
}

/// Empty when the validator is ready.
pub fn reasons(snapshot: Option<&Snapshot>) -> Vec<String> {
    let Some(Snapshot { engine, tip_time, .. }) = snapshot else {
        return vec!["starting: reading its disk".into()];
    };
    let mut reasons = Vec::from_iter(fault(snapshot));
    match &engine.phase {
        Phase::Recovering { reports, reports_needed } if reports < reports_needed => {
            reasons.push(format!(
                "recovering: {reports} of the {reports_needed} peers that it needs have reported"
            ));
        }
        Phase::Recovering { .. } => {
            reasons.push("recovering: fetching the blocks that its peers hold".into())
        }
        Phase::Following { reason } => reasons.push(format!("following until it is readmitted: {reason}")),
        Phase::Voting => {}
    }
    if engine.voters < engine.quorum {
        reasons.push(format!(
            "no quorum: in touch with {} voters of the {} needed",
            engine.voters, engine.quorum
        ));
    }
    if is_behind(engine.network_height.0.saturating_sub(engine.height.0), engine.network_time - *tip_time) {
        reasons.push(format!(
            "behind: at height {}, and the network at {}",
            engine.height, engine.network_height
        ));
    }
    let waiting = Duration::from_micros(engine.waiting_us);
    if waiting > WAITING_MAX {
        reasons.push(format!("stalled: work has waited {} s with nothing certified", waiting.as_secs()));
    }
    reasons
}

fn is_behind(lag_blocks: u64, tip_age: Duration) -> bool {
    lag_blocks > LAG_BLOCKS_MAX || (lag_blocks > LAG_BLOCKS_IGNORED && tip_age > LAG_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_counts_in_blocks_or_in_time_but_idleness_does_not() {
        assert!(is_behind(170, Duration::from_secs(12)));
        assert!(is_behind(500, Duration::from_secs(1)));
        assert!(!is_behind(20, Duration::from_millis(200)));
        assert!(!is_behind(1, Duration::from_secs(3_600)));
    }
}
