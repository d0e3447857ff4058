//! What validators say of themselves, in full. None of it is proved.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_client::{Client, Error, StatusReply};
use switchyard_engine::EngineStatus;
use switchyard_types::ValidatorId;
use tokio::task::JoinSet;

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const UPGRADE: &str = ", which cannot read its status: upgrade the older";

#[derive(Clone, Debug)]
pub struct View {
    pub validator: ValidatorId,
    pub node: StatusReply,
    pub engine: EngineStatus,
}

impl View {
    pub async fn of(client: &Client, validator: ValidatorId) -> Result<Self, Error> {
        let node = client.status(validator).await?;
        let engine = serde_json::from_str(&node.engine_json).map_err(|error| {
            let detail = match node.version.as_str() {
                RELEASE => format!("the status of validator {validator} cannot be read: {error}"),
                its => {
                    format!("validator {validator} runs release {its:.20}, and this is {RELEASE}{UPGRADE}")
                }
            };
            Error::Wrong { detail }
        })?;
        Ok(Self { validator, node, engine })
    }
}

/// Whether [`View::of`] failed on the answer of a validator that runs another release.
pub fn is_over_releases(error: &Error) -> bool {
    matches!(error, Error::Wrong { detail } if detail.ends_with(UPGRADE))
}

/// Asks every validator at once, and gives each `patience`. The answers are in the order of the validators.
pub async fn survey(client: &Client, patience: Duration) -> Vec<Result<View, Error>> {
    survey_by_member(client, patience).await.into_values().collect()
}

/// If the answers bring news of the members or of their addresses, it asks once more.
pub async fn survey_by_member(
    client: &Client,
    patience: Duration,
) -> BTreeMap<ValidatorId, Result<View, Error>> {
    let client = &client.with_timeout(patience);
    let (known, answers) = ((client.committee(), client.known_roster()), ask_all(client).await);
    let mut views = Vec::from_iter(answers.values().flatten());
    views.sort_by_key(|view| view.engine.height);
    if let Some(median) = views.get(views.len() / 2) {
        tokio::time::timeout(patience, client.surveying(median.validator).learn_members()).await.ok();
    }
    if known == (client.committee(), client.known_roster()) { answers } else { ask_all(client).await }
}

async fn ask_all(client: &Client) -> BTreeMap<ValidatorId, Result<View, Error>> {
    let ask = |validator| {
        let client = client.clone();
        async move { (validator, View::of(&client, validator).await) }
    };
    JoinSet::from_iter(client.validators().map(ask)).join_all().await.into_iter().collect()
}

/// For the tests of whatever reads a status.
#[doc(hidden)]
pub fn sample_status() -> EngineStatus {
    use switchyard_engine::Phase;
    use switchyard_types::{
        Digest, EpochNumber, FaultModel, FormatVersion, Frontier, Height, Round, Sequence, Timestamp,
    };

    EngineStatus {
        sealed_members: None,
        sealed_headers: Vec::new(),
        follows_intact: false,
        awaits_key: false,
        frontier: Frontier {
            round: Round(0),
            sequence: Sequence(0),
            proposal: Digest::ZERO,
            height: Height(0),
            block: Digest::ZERO,
        },
        certified: None,
        turn: None,
        key: None,
        attests: false,
        stands_still: false,
        is_before_upgrade: false,
        versions: switchyard_engine::Versions {
            active: FormatVersion::V3,
            runs: FormatVersion::V3,
            ready: Vec::new(),
            needed: None,
        },
        start: Digest::ZERO,
        uptime_us: 0,
        age_us: 0,
        phase: Phase::Voting,
        height: Height(9),
        epoch: EpochNumber(1),
        protocol: "raft".into(),
        model: FaultModel::Crash,
        leader: Some(ValidatorId(0)),
        panel: None,
        round: Round(1),
        pending_switch: None,
        motions: 0,
        quorum: 25,
        voters: 30,
        network_height: Height(9),
        waiting_us: 0,
        network_time: Timestamp(0),
        wall_time: Timestamp(0),
        awaits_clocks: false,
        doubts_time: false,
        holds_await_clocks: false,
        buffered_bytes: Vec::new(),
        peers: Vec::new(),
        evidence: Vec::new(),
        counters: Default::default(),
    }
}
