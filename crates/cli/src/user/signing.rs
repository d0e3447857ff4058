//! Finding the key for a submission.

use std::path::PathBuf;

use switchyard_client::{Client, Signer};
use switchyard_motions::members::{check_member, operators_after};
use switchyard_motions::{Business, MotionFile};
use switchyard_types::{Genesis, PublicKey, TestKey, ValidatorId};
use switchyard_user_io::values::test_keys;
use switchyard_user_io::{Failure, Report};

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

/// Add a member's approval to a motion. Works offline
#[derive(clap::Args)]
pub struct ApproveArgs {
    file: PathBuf,
    #[command(flatten)]
    operator: OperatorOptions,
    /// The folder with the network's genesis.json, and your checkpoint.json if you have one
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    pub net: PathBuf,
}

impl ApproveArgs {
    pub fn approve<M: Business>(self) -> Result<Report, Failure> {
        self.approve_if::<M>(|_, _| Ok(()))
    }

    /// Signs only if `confirm` passes the motion.
    pub fn approve_if<M: Business>(
        self,
        confirm: impl FnOnce(&MotionFile<M>, &Genesis) -> Result<(), Failure>,
    ) -> Result<Report, Failure> {
        let signer = |genesis: &Genesis, keys: &[PublicKey]| self.operator.operator(genesis, keys, None);
        MotionFile::approve(&self.file, &self.net, signer, confirm)
    }
}
