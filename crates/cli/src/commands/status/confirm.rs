//! Checks what a healthy view cannot show: that its quorum is still alive, and that its clocks agree with this machine's.

use std::time::Duration;

use switchyard_client::{Client, ClockObstacle, Clocks};
use switchyard_engine::{CLOCKS_ADVICE, EngineStatus};

use super::{State, View, votes};

const PATIENCE: Duration = Duration::from_secs(5);

/// Why a transfer from this machine could not settle, although `viewer` sees nothing wrong.
pub async fn obstacle(client: &Client, viewer: &View, views: &[&View]) -> Option<(State, String)> {
    let validator = viewer.validator;
    let client = client.surveying(validator).with_timeout(PATIENCE);
    if views.iter().filter(|view| votes(view)).count() < viewer.engine.quorum
        && let Err(error) = client.latest_header().await
    {
        let cause =
            format!("validator {validator} counts a quorum, but cannot prove that one is up: {error}");
        return Some((State::Stalled, cause));
    }
    let doubts = |view: &&&View| votes(view) && view.engine.awaits_clocks && view.engine.doubts_time;
    let doubters = views.iter().filter(doubts).count();
    if viewer.engine.awaits_clocks && viewer.engine.voters < viewer.engine.quorum + doubters {
        return Some(explain(ClockObstacle::Waits));
    }
    // The view may have aged while other validators were awaited.
    let aged = client.clock_obstacle(clocks(&viewer.engine)).await?;
    let obstacle = match View::of(&client, validator).await {
        Ok(view) => clocks(&view.engine).obstacle(client.id_time())?,
        Err(_) => aged,
    };
    Some(explain(obstacle))
}

fn clocks(view: &EngineStatus) -> Clocks {
    let EngineStatus { network_time, wall_time, awaits_clocks, doubts_time, .. } = *view;
    Clocks { network_time, wall_time, awaits_clocks, doubts_time }
}

fn explain(obstacle: ClockObstacle) -> (State, String) {
    let (gap, effect) = match obstacle {
        ClockObstacle::Waits => return (State::Stalled, CLOCKS_ADVICE.into()),
        ClockObstacle::Doubted(gap) => (gap, "a transfer from here waits"),
        ClockObstacle::Gap(gap) => (gap, "no transfer from here can settle"),
    };
    let cause = format!(
        "the validators' clocks and this machine's differ by {} s, so {effect}: set whichever are wrong",
        gap.as_secs()
    );
    (State::ClocksDiffer, cause)
}

#[cfg(test)]
mod tests {
    use switchyard_types::Timestamp;

    use super::*;
    use switchyard_node::survey::sample_status;

    #[test]
    fn clocks_that_would_refuse_a_transfer_are_an_obstacle() {
        let is_obstacle = |ahead_seconds: i64| {
            let time = Timestamp(switchyard_client::now().0.saturating_add_signed(ahead_seconds * 1_000_000));
            let view = EngineStatus { network_time: time, wall_time: time, ..sample_status() };
            clocks(&view).obstacle(switchyard_client::now()).is_some()
        };
        assert_eq!([-60, 10, 3600].map(is_obstacle), [true, false, true]);
    }
}
