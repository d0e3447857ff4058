//! When a validator gives up on a silent panel.

use switchyard_protocol::Reason;

use super::batches_tests::laggard;
use super::*;
use crate::tuning::{FREEZE_SLACK, HEARTBEAT_STEP};

const LEADER: ValidatorId = ValidatorId(1);
const SILENCE_MAX_MS: u64 = HEARTBEAT_STEP.saturating_add(FREEZE_SLACK).as_millis() as u64;

/// It sits on a panel of four that needs three, and a batch of its own waits if `submitted` says since when.
fn member(submitted: Option<u64>) -> Core {
    let mut core = laggard(Height(0));
    (core.leader, core.epoch.panel) = (Some(LEADER), Some(core.peers.committee().validators().collect()));
    if let Some(at) = submitted {
        core.own_batches.add(Time(0) + ms(at), Batch::new(vec![1].into()).unwrap());
    }
    core
}

/// The `frozen` are last heard at 1,000 ms. Returns the first millisecond at which the panel is suspected.
fn suspects_at(mut core: Core, frozen: &[u16]) -> Option<u64> {
    (1000..3000).find(|&at| {
        core.now = Time(0) + ms(at);
        for peer in core.peers.others().filter(|peer| at == 1000 || !frozen.contains(&peer.0)) {
            core.peers.hear(core.now, peer);
        }
        core.watch_leader();
        core.epoch.events.iter().any(|event| matches!(event, Event::Suspect(LEADER, Reason::PanelStalled)))
    })
}

#[test]
fn a_panel_is_suspected_once_more_members_have_missed_a_heartbeat_than_it_can_spare() {
    assert_eq!(suspects_at(member(Some(0)), &[2, 3]), Some(1000 + SILENCE_MAX_MS));
    assert_eq!(suspects_at(member(Some(0)), &[3]), None);
}

#[test]
fn a_silent_panel_is_not_suspected_until_it_has_had_time_for_a_batch() {
    assert_eq!(suspects_at(member(None), &[2, 3]), None);
    let core = member(Some(1500));
    let trip = core.outlook().trip.as_micros().div_ceil(1000) as u64;
    assert_eq!(suspects_at(core, &[2, 3]), Some(1500 + trip + SILENCE_MAX_MS));
}

#[test]
fn a_quorum_of_the_panel_counts_as_word_from_its_members() {
    let mut core = member(Some(0));
    core.epoch.panel_heard = Time(0) + ms(1100);
    assert_eq!(suspects_at(core, &[2, 3]), Some(1100 + SILENCE_MAX_MS));
}
