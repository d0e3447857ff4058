mod confirm;
mod diagnosis;
mod text;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use switchyard_client::{Client, Error, StatusReply};
use switchyard_engine::{Counters, PeerStatus, Phase, VOUCH_ADVICE, Versions};
use switchyard_node::survey::{View, is_over_releases, survey_by_member};
use switchyard_types::{
    EpochNumber, Equivocation, FaultModel, Height, NetworkId, Round, Switch, ValidatorId,
};
use switchyard_user_io::{Exit, Failure, Report};

use self::diagnosis::{Diagnosis, State};
use crate::options::NetOptions;

/// A frozen validator must not hold up the view of the others.
const SURVEY_PATIENCE_MAX: Duration = Duration::from_secs(2);
/// Nor may a liar bury it in text.
const WARNINGS_PER_VALIDATOR_MAX: usize = 8;
const TEXT_CHARS_MAX: usize = 300;

/// Show whether the network is idle, settling or stalled, and why. Exits with 0 only if it could commit a transfer
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    net: NetOptions,
}

/// One validator's view, and how every validator looks.
#[derive(Serialize)]
struct Status {
    network: NetworkId,
    name: String,
    test_network: bool,
    /// Whose view this is.
    validator: ValidatorId,
    version: String,
    #[serde(flatten)]
    phase: Phase,
    #[serde(flatten)]
    diagnosis: Diagnosis,
    height: Height,
    network_height: Height,
    oldest_height: u64,
    /// In the viewer's last second.
    transfers_per_second: u32,
    epoch: EpochNumber,
    protocol: String,
    model: FaultModel,
    leader: Option<ValidatorId>,
    round: Round,
    /// Who prepares proposals, unless everyone does.
    panel: Option<Vec<ValidatorId>>,
    pending_switch: Option<Switch>,
    versions: Versions,
    /// The members that have yet to resume after a rollback. None if that cannot be read now.
    suspended: Option<Vec<ValidatorId>>,
    quorum: usize,
    voters: usize,
    buffered_bytes: u64,
    buffer_cap_bytes: u64,
    buffers: BTreeMap<String, u64>,
    counters: Counters,
    /// From every validator that was asked, and checked here.
    evidence: Vec<Equivocation>,
    /// What validators say that operators should see to, and who says it.
    warnings: BTreeMap<String, Vec<ValidatorId>>,
    validators: Vec<Row>,
}

/// A validator, by its own word if it was asked and answered, and otherwise by that of the viewer.
#[derive(Serialize)]
struct Row {
    validator: ValidatorId,
    name: String,
    /// None if it was not asked.
    answered: Option<bool>,
    state: &'static str,
    /// Why it is not ready, or why it did not answer.
    detail: Option<String>,
    height: Option<Height>,
    version: Option<String>,
    /// That of the viewer's link to it.
    wire_version: Option<u16>,
    clock_skew_ms: Option<f64>,
    round_trip_ms: Option<f64>,
    /// The size of the largest datagrams that the viewer sends it.
    datagram_bytes: Option<u32>,
    offences: u64,
    buffered_bytes: Option<u64>,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    if client.is_institution() {
        let message = "an institution cannot read the validators' status, which is for members. Ask its adapter's /v1/status";
        return Err(Failure::refused("unauthorised", message));
    }
    if let Some(files) = &client.network().tls {
        files.warnings()?.iter().for_each(|warning| note!("warning: {warning}"));
    }
    let mut answers = BTreeMap::new();
    if let Some(validator) = args.net.validator {
        answers.insert(validator, Ok(View::of(&client, validator).await?));
        tokio::time::timeout(SURVEY_PATIENCE_MAX, client.learn_members()).await.ok();
    } else {
        answers = survey_until_one_answers(&client, args.net.timeout).await;
    }
    let views: Vec<_> = answers.values().flatten().collect();
    let Some(viewer) = typical(&views) else {
        let reason = answers.values().find_map(|answer| answer.as_ref().err()).expect("one was asked");
        return Err(Failure::not_now("unavailable", format!("no validator answers: {reason}")));
    };
    let mut status =
        Status::new(&client, corrected(viewer, &views), &answers, checked_evidence(&client, &views).await);
    let may_vouch = |view: &&&View| matches!(view.engine.phase, Phase::Recovering { may_vouch: true, .. });
    for view in views.iter().filter(may_vouch) {
        status
            .warnings
            .entry(format!("it waits for reports. {VOUCH_ADVICE}"))
            .or_default()
            .push(view.validator);
    }
    let exit = match status.diagnosis.state {
        State::Idle | State::Settling => match confirm::obstacle(&client, viewer, &views).await {
            Some(obstacle) => {
                (status.diagnosis.state, status.diagnosis.explanation) = obstacle;
                Exit::NotNow
            }
            None => {
                let suspended = client.with_timeout(SURVEY_PATIENCE_MAX).suspended_members().await;
                status.suspended = suspended.ok().map(|members| members.iter().collect());
                let is_suspended =
                    |row: &Row| status.suspended.iter().flatten().any(|its| *its == row.validator);
                if status.validators.iter().all(is_suspended) {
                    status.diagnosis.state = State::Suspended;
                    status.diagnosis.explanation =
                        "no account can pay, since no member has resumed after a rollback".into();
                    Exit::NotNow
                } else {
                    Exit::Done
                }
            }
        },
        State::Stalled | State::Behind | State::ClocksDiffer | State::Suspended => Exit::NotNow,
    };
    if has_stale_checkpoint(&client) {
        note!(
            "warning: keys have been replaced since this folder's checkpoint, so it still believes a quorum of the old ones. \
             Run `switchyard checkpoint`, compare the fingerprint with another member's, and save it as checkpoint.json"
        );
    }
    Ok(Report::new(text::render(&status), status).exit(exit))
}

/// Storing a newer one unasked would pin the chain of a thief who has spoken first.
fn has_stale_checkpoint(client: &Client) -> bool {
    let trusted_from = client.network().checkpoint.as_ref().map_or(EpochNumber(1), |its| its.trusted_from());
    client.epochs().clone().pinned().trusted_from() > trusted_from
}

/// If all are slow, the cause is likely to be here, as with a name server that takes seconds.
async fn survey_until_one_answers(
    client: &Client,
    timeout: Duration,
) -> BTreeMap<ValidatorId, Result<View, Error>> {
    let deadline = Instant::now() + timeout;
    loop {
        let began = Instant::now();
        let all = survey_by_member(client, SURVEY_PATIENCE_MAX.min(deadline - began)).await;
        if all.values().any(Result::is_ok)
            || began.elapsed() < SURVEY_PATIENCE_MAX
            || Instant::now() >= deadline
        {
            return all;
        }
    }
}

/// The median by height among the best connected voters, which a few odd claims cannot move far.
fn typical<'a>(views: &[&'a View]) -> Option<&'a View> {
    let standing = |view: &View| {
        (!view.node.hung, view.engine.phase == Phase::Voting, view.engine.voters >= view.engine.quorum)
    };
    let best = views.iter().map(|view| standing(view)).max()?;
    let mut candidates: Vec<_> = views.iter().copied().filter(|view| standing(view) == best).collect();
    candidates.sort_by_key(|view| (view.engine.height, view.engine.waiting_us));
    Some(candidates[candidates.len() / 2])
}

fn votes(view: &View) -> bool {
    view.engine.phase == Phase::Voting && !view.node.hung
}

/// A view lags by a moment, so a validator's own word that it does not vote comes first. For one that has not answered,
/// that of most views does.
fn corrected(viewer: &View, views: &[&View]) -> View {
    let mut viewer = viewer.clone();
    let sees_vote =
        |view: &View, id| view.engine.peers.iter().any(|its| its.validator == id && its.live && its.voting);
    let abstains = |id| match views.iter().find(|view| view.validator == id) {
        Some(own) => !votes(own),
        None => 2 * views.iter().filter(|view| sees_vote(view, id)).count() < views.len(),
    };
    for peer in
        viewer.engine.peers.iter_mut().filter(|peer| peer.live && peer.voting && abstains(peer.validator))
    {
        peer.voting = false;
        viewer.engine.voters = viewer.engine.voters.saturating_sub(1);
    }
    viewer
}

fn warnings<'a>(views: impl Iterator<Item = &'a View>) -> BTreeMap<String, Vec<ValidatorId>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for view in views {
        for warning in view.node.warnings.iter().take(WARNINGS_PER_VALIDATOR_MAX) {
            all.entry(clipped(warning)).or_default().push(view.validator);
        }
        if view.node.warnings.len() > WARNINGS_PER_VALIDATOR_MAX {
            all.entry("it has more warnings, which its /status.json lists".into())
                .or_default()
                .push(view.validator);
        }
    }
    all
}

fn clipped(text: &str) -> String {
    text.chars().take(TEXT_CHARS_MAX).collect()
}

/// One proof for each liar. An accusation that does not check out is dropped.
async fn checked_evidence(client: &Client, views: &[&View]) -> Vec<Equivocation> {
    let mut proofs = BTreeMap::new();
    for view in views {
        let accuser = client.surveying(view.validator).with_timeout(SURVEY_PATIENCE_MAX);
        for evidence in &view.engine.evidence {
            if proofs.contains_key(&evidence.first.signer) {
                continue;
            }
            match accuser.epoch(evidence.epoch).await {
                Ok(epoch) if epoch.check_equivocation(evidence).is_ok() => {
                    proofs.insert(evidence.first.signer, evidence.clone());
                }
                _ => break,
            }
        }
    }
    proofs.into_values().collect()
}

impl Status {
    fn new(
        client: &Client,
        viewer: View,
        answers: &BTreeMap<ValidatorId, Result<View, Error>>,
        evidence: Vec<Equivocation>,
    ) -> Self {
        let (genesis, View { validator, node, engine }) = (&client.network().genesis, viewer);
        let (committee, roster) = (client.committee(), client.known_roster());
        let row = |id| {
            let seen = engine.peers.iter().find(|peer| peer.validator == id);
            Row::new(id, roster.name(&genesis.members, id).unwrap_or_default(), answers.get(&id), seen, &node)
        };
        Self {
            network: *client.network_id(),
            name: genesis.name.clone(),
            test_network: genesis.test.is_some(),
            validators: committee.validators().map(row).collect(),
            diagnosis: Diagnosis::of(validator, committee, &engine, node.hung)
                .at_rate(node.transfers_per_second),
            warnings: warnings(answers.values().flatten()),
            validator,
            version: node.version,
            phase: engine.phase,
            height: engine.height,
            network_height: engine.network_height,
            oldest_height: node.oldest_height,
            transfers_per_second: node.transfers_per_second,
            epoch: engine.epoch,
            protocol: engine.protocol,
            model: engine.model,
            leader: engine.leader,
            round: engine.round,
            panel: engine.panel,
            pending_switch: engine.pending_switch,
            versions: engine.versions,
            suspended: None,
            quorum: engine.quorum,
            voters: engine.voters,
            buffered_bytes: node.buffered_bytes,
            buffer_cap_bytes: node.buffer_cap_bytes,
            buffers: node.buffers.into_iter().collect(),
            counters: engine.counters,
            evidence,
        }
    }
}

impl Row {
    fn new(
        validator: ValidatorId,
        name: &str,
        answer: Option<&Result<View, Error>>,
        seen: Option<&PeerStatus>,
        viewer: &StatusReply,
    ) -> Self {
        let (own, live) = (answer.and_then(|answer| answer.as_ref().ok()), seen.filter(|peer| peer.live));
        let trouble = answer.and_then(|answer| match answer {
            Ok(own) => (!own.node.problems.is_empty()).then(|| clipped(&own.node.problems.join("; "))),
            Err(error) => Some(error.to_string()),
        });
        let speaks_otherwise = viewer.other_wire_version.contains(&validator.0.into())
            || own.is_some_and(|own| own.node.other_wire_version.contains(&viewer.validator));
        let is_unreadable = answer.is_some_and(|answer| answer.as_ref().is_err_and(is_over_releases));
        let (state, detail) = match (own.map(|own| &own.engine.phase), live) {
            _ if own.is_some_and(|own| own.node.hung) => ("hung", trouble),
            (_, None) if speaks_otherwise => {
                let peer = viewer.validator;
                (
                    "other_release",
                    Some(format!("validator {peer} has another wire version: upgrade the older")),
                )
            }
            (_, None) if is_unreadable => ("other_release", trouble),
            (Some(Phase::Recovering { reports, reports_needed, .. }), _) => {
                ("recovering", Some(format!("{reports} of the {reports_needed} reports that it needs")))
            }
            (Some(Phase::Following { reason }), _) => ("following", Some(reason.clone())),
            (Some(Phase::Voting), None) if seen.is_some() => ("cut_off", trouble),
            (_, Some(PeerStatus { voting: false, .. })) => ("not_voting", trouble),
            (Some(Phase::Voting), _) | (None, Some(_)) => ("voting", trouble),
            (None, None) => ("down", trouble),
        };
        Self {
            validator,
            name: name.into(),
            answered: answer.map(Result::is_ok),
            state,
            detail,
            height: own.map(|own| own.engine.height).or(live.map(|peer| peer.height)),
            version: own.map(|own| &own.node.version).or(live.map(|peer| &peer.version)).cloned(),
            wire_version: live.and_then(|peer| peer.wire_version),
            clock_skew_ms: live.map(|peer| peer.clock_skew_us as f64 / 1000.0),
            round_trip_ms: live.and_then(|peer| peer.round_trip_us).map(|micros| micros as f64 / 1000.0),
            datagram_bytes: viewer.datagram_bytes.get(&validator.0.into()).copied(),
            offences: seen.map_or(0, |peer| peer.offences),
            buffered_bytes: own.map(|own| own.node.buffered_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_node::survey::sample_status;

    use switchyard_engine::EngineStatus;

    use super::*;

    fn view(validator: u16, dead: Option<u16>) -> View {
        let peer = |number| PeerStatus { live: Some(number) != dead, ..diagnosis::sample_peer(number) };
        let (peers, voters) = ((0..4).map(peer).collect(), 4 - usize::from(dead.is_some()));
        let engine = EngineStatus { peers, voters, quorum: 3, ..sample_status() };
        View { validator: ValidatorId(validator), node: StatusReply::default(), engine }
    }

    #[test]
    fn a_validator_that_does_not_answer_votes_only_if_most_views_say_so() {
        let (thawed, others) = (view(3, None), [view(0, Some(1)), view(2, Some(1))]);
        assert_eq!(corrected(&thawed, &[&others[0], &others[1], &thawed]).engine.voters, 3);
        assert_eq!(corrected(&thawed, &[&others[0], &view(2, None), &thawed]).engine.voters, 4);
    }
}
