//! The state from which a run's blocks are replayed.

use std::collections::BTreeMap;

use switchyard_client::{Client, Error};
use switchyard_types::limits::BLOCK_TRANSFERS_MAX;
use switchyard_types::{AccountId, Currency, CurrencyId, Genesis, Height, TestNetwork};

use crate::check::Findings;
use crate::model::{Accounts, Holding, Model, supplies};
use crate::nearby::Nearby;
use crate::replay::Replay;

/// The network as it stands now, from its blocks or from its accounts, whichever is sure to be less to read.
pub(crate) async fn read(
    client: &Client,
    test: TestNetwork,
    findings: &mut Findings,
) -> Result<Replay, Error> {
    let (earlier, near) = (client.currencies().await?, Nearby::find(client).await?);
    if near.height.0 * (BLOCK_TRANSFERS_MAX as u64) < u64::from(test.accounts) {
        match from_blocks(&client.network().genesis, test, &near, findings).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {}
            replay => return replay,
        }
    }
    from_accounts(client, test, &near, &earlier, findings).await
}

async fn from_blocks(
    genesis: &Genesis,
    test: TestNetwork,
    near: &Nearby,
    findings: &mut Findings,
) -> Result<Replay, Error> {
    let mut replay = Replay::new(genesis.header(), Model::founded(genesis, test));
    near.blocks(Height(0), |read| {
        replay.apply(&read.block).into_iter().for_each(|fault| findings.wrong(fault.to_string()))
    })
    .await?;
    Ok(replay)
}

/// The `earlier` currencies were read before `near` was found.
async fn from_accounts(
    client: &Client,
    test: TestNetwork,
    near: &Nearby,
    earlier: &[Currency],
    findings: &mut Findings,
) -> Result<Replay, Error> {
    // Open holds can be read only while the height is recent, so they come before the accounts.
    let (mut currencies, open) = tokio::try_join!(client.currencies(), near.open_holds())?;
    let header = client.block(near.height).await?.block.header;
    let mut accounts = Accounts::founded(&client.network().genesis, test);
    accounts.extend_to(near.count_accounts(test.accounts).await?, Holding::default());
    let mut money = BTreeMap::<CurrencyId, u128>::new();
    near.visit_accounts((0..accounts.count()).map(AccountId), |ids, found| {
        for (&account, &found) in ids.iter().zip(found) {
            *money.entry(found.currency).or_default() += found.money();
            if accounts.get(account) != Some(found) {
                *accounts.get_mut(account) = found;
            }
        }
        accounts.compact();
    })
    .await?;
    // The supplies are the latest ones. They are those of the height too, unless an issuer is at work.
    let adds_up = match currencies.iter().any(|currency| currency.issuer.is_some()) {
        true => earlier != currencies || money == supplies(&currencies),
        false => money.values().sum::<u128>() == u128::from(test.accounts) * u128::from(test.opening_balance),
    };
    if !adds_up {
        findings
            .wrong(format!("the balances at height {} add up to {money:?}, unlike the supply", near.height));
    }
    currencies.iter_mut().zip(money.values()).for_each(|(currency, sum)| currency.supply = *sum as u64);
    Ok(Replay::new(header, Model::resumed(accounts, currencies, &open)))
}
