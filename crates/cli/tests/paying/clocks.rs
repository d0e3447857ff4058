//! Paying after the clocks have been wrong.

use std::time::Duration;

use switchyard_api::Cause;
use switchyard_client::{Client, Network, Options};
use switchyard_types::*;

use crate::calendar::Calendar;

#[test]
fn the_command_and_the_client_pay_while_block_time_is_ahead() {
    let mut calendar = Calendar::start(None);
    calendar.pass(Duration::from_secs(3600));
    calendar.run("transfer --from 1 --to 2 --amount 1").done();
    calendar.ahead = Duration::ZERO;
    calendar.pass(Duration::ZERO);

    calendar.run("transfer --from 1 --to 2 --amount 1").done();
    calendar.write_file("pay.csv", [(3, 4, 5)]);
    calendar.run("submit pay.csv --results results.csv").done();
    let warnings = calendar.run("status").json["warnings"].to_string();
    assert!(warnings.contains("block time runs slowly"), "{warnings}");

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(Network::load(&calendar.net.folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.as_ref().unwrap().key(TestKey::Account(AccountId(5)));
        let transfer = Transfer { from: AccountId(5), to: AccountId(6), amount: 1, reference: String::new() };
        let pay = async || {
            client.submit(&client.sign(&key, None, Action::Transfers(vec![transfer.clone()])), None).await
        };
        assert!(pay().await.unwrap_err().is_refusal(Cause::Expired));
        pay().await.unwrap();
    });
}
