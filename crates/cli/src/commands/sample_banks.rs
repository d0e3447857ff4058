//! The institutions that `testnet` and `demo` show. They are the banks of the adapter's sample messages.

use switchyard_client::{Client, Error};
use switchyard_types::{
    AccountId, BankNames, InstitutionPost, RegistryChange, RegistryMotion, RegistryOrder, TestKey,
    ValidatorId,
};

/// Each has the account with its place as its number, and an adapter on the port so far above 8080.
pub const SAMPLE_BANKS: [&str; 2] = ["AAAADEFFXXX", "BBBBFRPPXXX"];

/// Gives an order with the operator key that a test network derives for `member`.
pub async fn give(client: &Client, member: ValidatorId, order: RegistryOrder) -> Result<(), Error> {
    let test = client.network().genesis.test.ok_or(Error::NotTestNetwork)?;
    client.change_registry(&test.key(TestKey::Operator(member)), member, order).await.map(drop)
}

/// Does what is left of naming member 0 the overseer, enrolling the banks and opening their records. Returns the overseer.
pub async fn enrol(client: &Client) -> Result<ValidatorId, Error> {
    let (newest, registry) = client.latest_registry().await?;
    let overseer = registry.oversight().overseer.unwrap_or_default();
    if registry.oversight().overseer.is_none() {
        let motion = RegistryMotion {
            number: newest.motions,
            change: RegistryChange::Overseer { member: Some(overseer) },
        };
        give(client, overseer, RegistryOrder::Move(client.approved_by_all(motion)?)).await?;
    }
    for (number, bic) in (0..).zip(SAMPLE_BANKS) {
        let account = AccountId(number);
        let member = client.account(account, None).await?.1.member;
        if registry.named(bic).is_none() {
            let names = BankNames { bics: vec![bic.into()], clearing_ids: Vec::new() };
            give(client, overseer, RegistryOrder::Enrol { member, names }).await?;
        }
        if let Some((institution, _)) = client.registry().await?.named(bic).filter(|(_, its)| !its.is_open())
        {
            let adapter = Some(format!("http://127.0.0.1:{}", 8080 + number));
            let post = InstitutionPost { accounts: vec![account], adapter, ..InstitutionPost::default() };
            give(client, member, RegistryOrder::Post { institution, post }).await?;
        }
    }
    Ok(overseer)
}
