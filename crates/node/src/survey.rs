//! What validators say of themselves, in full. None of it is proved.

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
    let ask = |validator| {
        let client = client.with_timeout(patience);
        async move { (validator, View::of(&client, validator).await) }
    };
    let asked: JoinSet<_> = client.network().committee().validators().map(ask).collect();
    let mut answers = asked.join_all().await;
    answers.sort_by_key(|(validator, _)| *validator);
    answers.into_iter().map(|(_, answer)| answer).collect()
}
