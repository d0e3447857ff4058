//! What a client with a short genesis must ask validators about the founding accounts.

use switchyard_types::{Account, AccountId, Genesis, Height, ValidatorId};

use crate::{Client, Error, FileError, Network, Proofs};

impl Client {
    /// The genesis with its accounts. Those that a short one omits are fetched, and checked against the network's id.
    pub async fn whole_genesis(&self) -> Result<Genesis, Error> {
        let mut genesis = self.network().genesis.clone();
        let Some(omitted) = genesis.omitted.take() else { return Ok(genesis) };
        let ids: Vec<_> = (0..omitted.accounts).map(AccountId).collect();
        let client = Self { takes_any_word: true, ..self.clone() };
        for proofs in [Proofs::Skipped, Proofs::Witnessed] {
            genesis.accounts = client.accounts(&ids, Some(Height(0)), proofs).await?.accounts;
            if genesis.is_covered_by_id() && genesis.id() == *self.network_id() {
                return Ok(genesis);
            }
        }
        Err(misfit("the validators' founding accounts do not have its fingerprint".into()))
    }

    /// Confirms which founding accounts a short genesis gives `member`, since the network's id does not cover that. It
    /// fetches them all. Call it before a result depends on [`Genesis::member_of`].
    pub async fn confirm_founding_accounts(&self, member: ValidatorId) -> Result<(), Error> {
        let genesis = &self.network().genesis;
        let Some(counts) = genesis.omitted.as_ref().and_then(|omitted| omitted.by_member.as_ref()) else {
            return Ok(());
        };
        let [start, end] =
            [member.index(), member.index() + 1].map(|end| counts.iter().take(end).sum::<u32>());
        let is_misplaced =
            |(id, account): &(u32, Account)| (start..end).contains(id) != (account.member == member);
        match (0..).zip(self.whole_genesis().await?.accounts).find(is_misplaced) {
            Some((id, Account { member, .. })) => Err(misfit(format!(
                "`by_member` is wrong, since account {id} is member {member}'s: get a sound copy"
            ))),
            None => Ok(()),
        }
    }
}

fn misfit(reason: String) -> Error {
    Error::File(FileError { path: Network::GENESIS_FILE.into(), reason })
}
