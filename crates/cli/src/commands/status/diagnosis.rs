//! What one validator's view says about the network's progress.

use std::time::Duration;

use serde::Serialize;
use switchyard_engine::{CLOCKS_ADVICE, EngineStatus, Phase};
use switchyard_types::{Committee, Switch, ValidatorId};

/// Longer than replacing a leader takes.
const STALL_MIN: Duration = Duration::from_secs(3);
/// A transfer waits for two syncs in a row, so disks this slow decide how long it takes.
const SLOW_SYNC: Duration = Duration::from_millis(100);
/// More than the blocks in flight at any load.
const LAG_BLOCKS_MIN: u64 = 500;
const IDLE: &str = "a quorum is up, and no transfer is waiting";
const SETTLING: &str = "transfers are being ordered and certified";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Idle,
    Settling,
    Stalled,
    /// The viewer is recovering or catching up, and a quorum may well be at work without it.
    Behind,
    /// The validators would take no transfer from this machine. Nothing here shows whose clocks are wrong.
    ClocksDiffer,
    /// Blocks are committed, but no member has resumed since a rollback, so no account can pay.
    Suspended,
}

#[derive(Debug, Serialize)]
pub struct Diagnosis {
    pub state: State,
    pub explanation: String,
    /// Those that do not vote, or that the viewer cannot reach.
    pub missing: Vec<ValidatorId>,
    /// How many more validators may fail before the network stalls, now or at the pending switch.
    pub may_fail: usize,
    /// The seals that the last block before the pending switch takes.
    pub switch_quorum: Option<usize>,
}

/// The pending switch, and the seals that the last block before it takes.
fn passage(committee: Committee, view: &EngineStatus) -> Option<(&Switch, usize)> {
    view.pending_switch.as_ref().map(|switch| (switch, committee.sealers_needed(view.model, switch.model)))
}

impl Diagnosis {
    pub fn of(viewer: ValidatorId, committee: Committee, view: &EngineStatus, is_hung: bool) -> Self {
        let votes = |id| match view.peers.iter().find(|peer| peer.validator == id) {
            peer if id == viewer => {
                view.phase == Phase::Voting && !is_hung && peer.is_none_or(|own| own.voting)
            }
            peer => peer.is_some_and(|peer| peer.live && peer.voting),
        };
        let missing = committee.validators().filter(|id| !votes(*id)).collect();
        let (state, explanation) = match is_hung {
            true => {
                (State::Stalled, format!("validator {viewer} has hung, and what it shows is old: restart it"))
            }
            false => explain(viewer, committee, view),
        };
        let explanation = explanation
            + &activation(view).filter(|_| state == State::Stalled).unwrap_or_default()
            + clocks(view).filter(|_| state != State::Stalled).unwrap_or_default()
            + &slow_disks(view).unwrap_or_default();
        let switch_quorum = passage(committee, view).map(|(_, needed)| needed);
        let may_fail = view.voters.saturating_sub(switch_quorum.unwrap_or(view.quorum));
        Self { state, explanation, missing, may_fail, switch_quorum }
    }

    /// Under a light load, nothing is waiting at most moments.
    pub fn at_rate(self, transfers_per_second: u32) -> Self {
        match self.state == State::Idle && transfers_per_second > 0 {
            true => {
                Self { state: State::Settling, explanation: self.explanation.replace(IDLE, SETTLING), ..self }
            }
            false => self,
        }
    }
}

fn explain(viewer: ValidatorId, committee: Committee, view: &EngineStatus) -> (State, String) {
    let EngineStatus { voters, quorum, height, network_height, .. } = *view;
    let waited = Duration::from_micros(view.waiting_us);
    let short = quorum.saturating_sub(voters);
    let is_at_impasse = passage(committee, view)
        .is_some_and(|(switch, needed)| voters < needed && switch.height <= height.next().next());
    match &view.phase {
        Phase::Recovering { reports, reports_needed, .. } => {
            let progress = format!(
                "validator {viewer} is recovering: it has {reports} of the {reports_needed} peers' reports that it \
                 needs, and block {height} of {}",
                network_height.max(height)
            );
            (if short > 0 { State::Stalled } else { State::Behind }, progress)
        }
        _ if short > 0 => {
            let size = committee.size();
            let cause = format!("no quorum: {voters} of {size} validators vote and it takes {quorum}");
            let remedy = "If too many have lost their disks, see `switchyard recover`";
            (State::Stalled, format!("{cause}; it resumes when {short} more can vote. {remedy}"))
        }
        _ if network_height.0 >= height.0.saturating_add(LAG_BLOCKS_MIN) => (
            State::Behind,
            format!("validator {viewer} is catching up, at block {height} of {network_height}"),
        ),
        _ if is_at_impasse => (State::Stalled, cause_of_stall(committee, view)),
        _ if view.awaits_clocks && view.doubts_time => (State::Stalled, CLOCKS_ADVICE.into()),
        _ if waited >= STALL_MIN => (
            State::Stalled,
            format!("nothing has been certified for {waited:.1?}: {}", cause_of_stall(committee, view)),
        ),
        _ if waited.is_zero() => (State::Idle, IDLE.into()),
        _ => (State::Settling, SETTLING.into()),
    }
}

/// A validator that lacks the version may have committed its activation, and stopped before anybody else had the certificate.
fn activation(view: &EngineStatus) -> Option<String> {
    let versions = &view.versions;
    (versions.ready.len() >= versions.needed?).then(|| {
        let next = versions.active.next();
        format!(". Version {next} is due and may be active already, which stops validators that lack it: upgrade those")
    })
}

/// What waits although a transfer may settle.
fn clocks(view: &EngineStatus) -> Option<&'static str> {
    (view.holds_await_clocks || view.awaits_clocks).then_some(
        ". Too few validators' clocks agree, so holds, deals or some payers wait: set the wrong clocks, or start the missing \
         validators",
    )
}

/// Names the slow disks, if no quorum can do without them.
fn slow_disks(view: &EngineStatus) -> Option<String> {
    let live = view.peers.iter().filter(|peer| peer.live);
    let (slow, quick): (Vec<_>, Vec<_>) =
        live.partition(|peer| Duration::from_micros(peer.sync_us) >= SLOW_SYNC);
    let least = slow.iter().map(|peer| peer.sync_us / 1000).min().filter(|_| quick.len() < view.quorum)?;
    let names: Vec<_> = slow.iter().map(|peer| peer.validator.to_string()).collect();
    Some(format!(
        ". Disks are slow: a synced write takes {least} ms or more at validators {}",
        names.join(", ")
    ))
}

/// Why nothing is certified although this epoch has its quorum.
fn cause_of_stall(committee: Committee, view: &EngineStatus) -> String {
    let EngineStatus { voters, round, .. } = *view;
    match (passage(committee, view), view.leader) {
        (Some((Switch { protocol, .. }, needed)), _) if voters < needed => {
            format!(
                "the last block before the switch to {protocol} takes {needed} validators, and {voters} vote"
            )
        }
        (_, None) => format!("no leader is agreed in round {round}; check the links between validators"),
        (_, Some(leader)) => {
            format!(
                "validator {leader} leads round {round}; check the links between validators, and their disks"
            )
        }
    }
}

#[cfg(test)]
pub fn sample_peer(number: u16) -> switchyard_engine::PeerStatus {
    switchyard_engine::PeerStatus {
        validator: ValidatorId(number),
        live: true,
        voting: true,
        draining: false,
        off_stream: false,
        height: switchyard_types::Height(9),
        round_trip_us: None,
        sync_us: 500,
        clock_skew_us: 0,
        version: String::new(),
        wire_version: None,
        protocols: Vec::new(),
        offences: 0,
    }
}

#[cfg(test)]
mod tests {
    use switchyard_node::survey::sample_status;
    use switchyard_types::{FaultModel, FormatVersion, Height};

    use super::*;

    fn diagnose(change: impl FnOnce(&mut EngineStatus)) -> Diagnosis {
        let mut view = sample_status();
        change(&mut view);
        Diagnosis::of(ValidatorId(0), Committee::new(49), &view, false)
    }

    #[test]
    fn a_quiet_network_is_idle_only_with_a_quorum() {
        let idle = diagnose(|_| {});
        assert_eq!((idle.state, idle.may_fail), (State::Idle, 5));
        assert_eq!(diagnose(|view| view.voters = 24).state, State::Stalled);
        assert_eq!(diagnose(|view| view.awaits_clocks = true).state, State::Idle);
        assert_eq!(
            diagnose(|view| (view.awaits_clocks, view.doubts_time) = (true, true)).state,
            State::Stalled
        );
    }

    #[test]
    fn slow_disks_are_named_once_a_quorum_needs_them() {
        let peer = |slow: u16, number| switchyard_engine::PeerStatus {
            sync_us: if number < slow { 700_000 } else { 500 },
            ..sample_peer(number)
        };
        let explain =
            |slow| diagnose(|view| view.peers = (0..26).map(|its| peer(slow, its)).collect()).explanation;
        assert!(!explain(1).contains("Disks"));
        assert!(explain(2).ends_with("a synced write takes 700 ms or more at validators 0, 1"));
    }

    #[test]
    fn a_stall_at_an_activation_names_the_new_version() {
        let (active, ready) = (FormatVersion::V3, (0..25).map(ValidatorId).collect());
        let versions = switchyard_engine::Versions { active, runs: active.next(), ready, needed: Some(25) };
        let stalled = diagnose(|view| (view.voters, view.versions) = (24, versions));
        assert!(stalled.explanation.contains("Version 4 is due"), "{stalled:?}");
    }

    fn leave_raft_at(view: &mut EngineStatus, height: u64) {
        let (protocol, height) = ("pbft".into(), Height(height));
        view.pending_switch = Some(Switch { protocol, model: FaultModel::Byzantine, height });
    }

    #[test]
    fn a_switch_that_needs_a_larger_quorum_is_named_as_the_cause() {
        for (voters, height, waiting_us) in [(30, 11, 10_000_000), (40, 11, 0), (40, 14, 10_000_000)] {
            let stalled = diagnose(|view| {
                (view.voters, view.waiting_us) = (voters, waiting_us);
                leave_raft_at(view, height);
            });
            assert_eq!((stalled.state, stalled.may_fail), (State::Stalled, 0));
            assert!(stalled.explanation.contains(&format!("pbft takes 41 validators, and {voters} vote")));
        }
    }

    #[test]
    fn the_margin_is_that_of_a_pending_switch() {
        let idle = diagnose(|view| {
            view.voters = 43;
            leave_raft_at(view, 5000);
        });
        assert_eq!((idle.state, idle.may_fail), (State::Idle, 2));
    }
}
