//! Checks what a healthy view cannot show: that its quorum is still alive, and that its clocks agree with this machine's.

use std::time::Duration;

use switchyard_client::{Client, Overview};
use switchyard_engine::EngineStatus;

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
    // The view may have aged while other validators were awaited.
    let aged = wrong_clocks(&viewer.engine)?;
    let cause = View::of(&client, validator).await.map_or(Some(aged), |view| wrong_clocks(&view.engine))?;
    Some((State::ClocksDiffer, cause))
}

fn wrong_clocks(view: &EngineStatus) -> Option<String> {
    let usable = if view.doubts_time { view.wall_time } else { view.network_time };
    let seconds = Overview::clock_gap(usable, view.wall_time)?.as_secs();
    Some(format!(
        "the validators' clocks and this machine's differ by {seconds} s, so no transfer from here can settle: \
         set whichever are wrong"
    ))
}

#[cfg(test)]
mod tests {
    use switchyard_types::Timestamp;

    use super::*;
    use crate::commands::status::sample_status;

    #[test]
    fn clocks_that_would_refuse_a_transfer_are_an_obstacle() {
        let is_obstacle = |ahead_seconds: i64| {
            let time = Timestamp(switchyard_client::now().0.saturating_add_signed(ahead_seconds * 1_000_000));
            wrong_clocks(&EngineStatus { network_time: time, wall_time: time, ..sample_status() }).is_some()
        };
        assert_eq!([-60, 10, 3600].map(is_obstacle), [true, false, true]);
    }
}
