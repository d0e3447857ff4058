//! Finding the key for a submission.

use std::path::PathBuf;

use switchyard_client::{Client, Signer};
use switchyard_types::*;

use crate::failure::Failure;

/// The test network's keys, or the error for an option that only a test network can do without.
pub fn test_keys(genesis: &Genesis, option: &str) -> Result<TestNetwork, Failure> {
    genesis
        .test
        .ok_or_else(|| Failure::input("usage", format!("{option} is needed, except on a test network")))
}

/// Who signs a member's order.
#[derive(clap::Args, Clone)]
pub struct OperatorOptions {
    /// The member's operator key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The member, if its key is not the one in the genesis and the command is offline. On a test network,
    /// without --key, the member whose key to derive
    #[arg(long, value_name = "M")]
    member: Option<ValidatorId>,
}

impl OperatorOptions {
    /// Finds the key's member among `operators`, unless the options name it. `implied` is the member to act
    /// as on a test network if they name none.
    pub fn operator(
        &self,
        genesis: &Genesis,
        operators: &[PublicKey],
        implied: Option<ValidatorId>,
    ) -> Result<(ValidatorId, Signer), Failure> {
        self.owner(self.key.as_ref().map(Signer::open_blocking).transpose()?, genesis, operators, implied)
    }

    fn owner(
        &self,
        key: Option<Signer>,
        genesis: &Genesis,
        operators: &[PublicKey],
        implied: Option<ValidatorId>,
    ) -> Result<(ValidatorId, Signer), Failure> {
        if let Some((path, key)) = self.key.as_ref().zip(key) {
            let holder = (0..)
                .zip(operators)
                .find(|(_, listed)| **listed == key.public_key())
                .map(|(member, _)| ValidatorId(member));
            let unlisted = "it is no member's operator key. To sign offline with one that the genesis lacks, put a new checkpoint.json in --net, or give --member";
            let member = self.member.or(holder).ok_or_else(|| Failure::file(path, unlisted))?;
            return Ok((check_member(operators.len(), member)?, key));
        }
        let test = test_keys(genesis, "--key")?;
        let member =
            self.member.or(implied).ok_or_else(|| Failure::input("usage", "give --key or --member"))?;
        Ok((check_member(operators.len(), member)?, test.key(TestKey::Operator(member)).into()))
    }

    /// The same, but asks the network about a key that the genesis does not list.
    pub async fn current_operator(
        &self,
        client: &Client,
        implied: Option<ValidatorId>,
    ) -> Result<(ValidatorId, Signer), Failure> {
        let genesis = &client.network().genesis;
        let mut operators = genesis.operators();
        let key = match &self.key {
            Some(key) => Some(Signer::open(key).await?),
            None => None,
        };
        let is_unlisted = match self.member {
            Some(member) => member.index() >= operators.len(),
            None => key.as_ref().is_some_and(|key| !operators.contains(&key.public_key())),
        };
        if is_unlisted {
            operators = operators_after(client, &client.latest_header().await?).await?;
        }
        // Only a test network implies a member, and that one may have retired.
        self.owner(key, genesis, &operators, implied.map(|member| present(client, member)))
    }
}

/// `member`, or else one that has a seat, as far as the client's folder knows.
fn present(client: &Client, member: ValidatorId) -> ValidatorId {
    let (roster, numbers) = (client.known_roster(), (0..client.members_ever() as u16).map(ValidatorId));
    [member].into_iter().chain(numbers).find_map(|member| roster.keeper(member)).unwrap_or(member)
}

/// The members' operator keys once the block `newest` is final, as the chain proves them.
pub async fn operators_after(client: &Client, newest: &Header) -> Result<Vec<PublicKey>, Failure> {
    client.epoch(newest.next_epoch.as_ref().map_or(newest.epoch, |next| next.number)).await?;
    Ok(client.epochs().operators().to_vec())
}

/// The generation that a live quorum is in.
pub async fn live_generation(client: &Client) -> Result<Generation, Failure> {
    operators_after(client, &client.latest_header().await?).await?;
    Ok(client.epochs().generation())
}

/// Refuses a member that has no seat now.
pub async fn require_seat(client: &Client, member: ValidatorId) -> Result<ValidatorId, Failure> {
    client.latest_header().await?;
    check_member(client.committee().numbers(), member)?;
    client
        .committee()
        .has(member)
        .then_some(member)
        .ok_or_else(|| Failure::input("usage", format!("member {member} has retired")))
}

pub fn check_member(members: usize, member: ValidatorId) -> Result<ValidatorId, Failure> {
    let message =
        || format!("there is no member {member}: they count from 0, and this network has {members}");
    (member.index() < members).then_some(member).ok_or_else(|| Failure::input("usage", message()))
}
