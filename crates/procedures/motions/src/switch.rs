//! Whether a motion can pass as the chain stands, and when its switch would come.

use std::time::{Duration, Instant};

use switchyard_client::{Client, Support};
use switchyard_types::limits::EMPTY_BLOCKS_MAX;
use switchyard_types::{Committee, Header, Height, Motion, Outcome, Switch, ValidatorId};
use switchyard_user_io::Failure;

/// The pace at which an idle network makes blocks to reach a switch that is near.
const IDLE_BLOCKS_PER_SECOND: f64 = 20.0;
/// How long the chain is watched to find its pace.
const PACE_SPAN: Duration = Duration::from_secs(1);
/// A century.
const FORECAST_MAX: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

/// The protocol that orders the block after `newest`.
pub async fn running(client: &Client, newest: &Header) -> Result<String, Failure> {
    Ok(match &newest.next_epoch {
        Some(next) => next.protocol.clone(),
        None => client.epochs().protocol_of(newest).to_owned(),
    })
}

/// Why the ledger would refuse `motion` in the block after `newest`.
pub fn obstacle(motion: &Motion, newest: &Header, running: &str) -> Option<(Outcome, String)> {
    let Motion { number, switch, cancel } = motion;
    Some(match &newest.pending_switch {
        _ if *number != newest.motions => (
            Outcome::Lapsed,
            "a motion has been carried, or a switch made, since this motion was written".into(),
        ),
        Some(pending) if *cancel && pending == switch => return None,
        _ if *cancel => (Outcome::NoSuchSwitch, "that switch is not pending".into()),
        Some(Switch { protocol, height, .. }) => (
            Outcome::SwitchPending,
            format!("a switch to {protocol} at height {height} is pending: cancel it first"),
        ),
        None if switch.protocol == running => {
            (Outcome::UnsuitableProtocol, format!("{running} is running already"))
        }
        None if switch.height <= newest.height.next() => (
            Outcome::HeightPassed,
            format!("height {} is too near: the chain is at {}", switch.height, newest.height),
        ),
        None => return None,
    })
}

pub async fn require_open(client: &Client, motion: &Motion, newest: &Header) -> Result<(), Failure> {
    match obstacle(motion, newest, &running(client, newest).await?) {
        Some((outcome, reason)) => Err(Failure::refused(outcome.name(), reason)),
        None => Ok(()),
    }
}

/// With `leave_behind`, validators that lack the protocol may halt at the switch if the rest can go on.
pub async fn require_support(
    client: &Client,
    switch: &Switch,
    newest: &Header,
    leave_behind: bool,
) -> Result<(), Failure> {
    refusal(client.committee(), switch, &client.support(switch, newest).await?, leave_behind)
        .map_or(Ok(()), Err)
}

fn refusal(committee: Committee, switch: &Switch, support: &Support, leave_behind: bool) -> Option<Failure> {
    let (code, harm, advice) = if !support.is_enough() {
        ("not_enough_validators", "the network would stall", "")
    } else if support.lacking.is_empty() || leave_behind {
        return None;
    } else {
        ("protocol_missing", "some validators would halt", ". Have them upgraded, or give --leave-behind")
    };
    let message = format!(
        "{harm} at the switch, so nothing was sent: {}{advice}",
        describe_support(committee, switch, support)
    );
    Some(Failure::not_now(code, message).with("able", support.able.len()).with("needed", support.needed))
}

pub fn describe_support(
    committee: Committee,
    switch: &Switch,
    Support { able, lacking, needed, laggards }: &Support,
) -> String {
    let absent = committee
        .validators()
        .filter(|validator| !able.contains(*validator) && !lacking.contains(*validator));
    let protocol = switch.protocol.escape_debug();
    format!(
        "{} validators are live and can run {protocol}, and it takes {needed}{}{}{}",
        able.len(),
        listed("not voting", absent),
        listed("their release lacks it", lacking.iter()),
        listed(
            "not known to have seen a change of members or keys, so they must first catch up or be replaced",
            laggards.iter()
        ),
    )
}

/// Such as " (not: 3, 7)", or nothing for no validators.
pub fn listed(label: &str, validators: impl Iterator<Item = ValidatorId>) -> String {
    let list = validators.map(|validator| validator.to_string()).collect::<Vec<_>>().join(", ");
    if list.is_empty() { list } else { format!(" ({label}: {list})") }
}

/// How long the chain takes to reach `height` once the switch is pending, if traffic stays as it is now. None if
/// it would never get there.
pub async fn time_to(client: &Client, height: Height) -> Result<Option<Duration>, Failure> {
    let (earlier, began) = (client.latest_header().await?, Instant::now());
    tokio::time::sleep(PACE_SPAN).await;
    let newest = client.latest_header().await?;
    let pace = newest.height.0.saturating_sub(earlier.height.0) as f64 / began.elapsed().as_secs_f64();
    Ok(forecast(height.0.saturating_sub(newest.height.0), pace, earlier.wants_successor()))
}

/// `is_hastened` says that `pace`, in blocks a second, includes the empty blocks that lead up to a switch.
fn forecast(blocks: u64, pace: f64, is_hastened: bool) -> Option<Duration> {
    let (near, far) = (blocks.min(EMPTY_BLOCKS_MAX), blocks.saturating_sub(EMPTY_BLOCKS_MAX));
    let seconds = |blocks: u64, pace: f64| if blocks == 0 { 0.0 } else { blocks as f64 / pace };
    let near_pace = if is_hastened { pace } else { pace.max(IDLE_BLOCKS_PER_SECOND) };
    Duration::try_from_secs_f64(seconds(far, pace) + seconds(near, near_pace))
        .ok()
        .filter(|wait| *wait < FORECAST_MAX)
}

/// Refuses a motion that the ledger would refuse, or whose switch would stall the network.
pub async fn require_ready(client: &Client, motion: &Motion, leave_behind: bool) -> Result<(), Failure> {
    let newest = client.latest_header().await?;
    require_open(client, motion, &newest).await?;
    if motion.cancel { Ok(()) } else { require_support(client, &motion.switch, &newest, leave_behind).await }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{FaultModel, ValidatorSet};

    use super::*;

    #[test]
    fn a_forecast_goes_by_traffic_and_then_by_empty_blocks() {
        let seconds =
            |blocks, pace, is_hastened| forecast(blocks, pace, is_hastened).map(|wait| wait.as_secs());
        assert_eq!(seconds(200, 0.0, false), Some(10));
        assert_eq!(seconds(200, 4.0, true), Some(50));
        assert_eq!(seconds(EMPTY_BLOCKS_MAX + 100, 1.0, false), Some(600));
        assert_eq!(seconds(EMPTY_BLOCKS_MAX + 1, 0.0, false), None);
        assert_eq!(seconds(u64::MAX, 100.0, false), None);
    }

    #[test]
    fn validators_that_lack_the_protocol_are_left_behind_only_on_purpose() {
        let switch = Switch { protocol: "paxos".into(), model: FaultModel::Byzantine, height: Height(9) };
        let [able, lacking] = [0..5, 5..7].map(|validators| validators.map(ValidatorId).collect());
        let support = Support { able, lacking, needed: 5, laggards: ValidatorSet::default() };
        let refused = refusal(Committee::new(7), &switch, &support, false);
        assert!(format!("{refused:?}").contains("their release lacks it: 5, 6"), "{refused:?}");
        assert!(refusal(Committee::new(7), &switch, &support, true).is_none());
    }
}
