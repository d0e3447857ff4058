//! A test network with currencies and shared keys, and what `balance` shows of it.

use std::time::Duration;

use serde_json::json;
use switchyard_client::{Client, Job, Network, Options};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::{Net, number};

#[test]
fn an_idle_network_frees_an_expired_hold_and_balances_show_each_stage() {
    let mut spec = Spec::local(4, 100, "hotstuff", FaultModel::Byzantine).unwrap();
    (spec.test.opening_balance, spec.test.account_keys) = (1 << 55, 3.try_into().ok());
    spec.currencies = vec![("EUR".into(), 2), ("USD".into(), 2)];
    let mut net = Net::write(&spec);
    net.start_all();
    let folder = &net.folder;
    assert_eq!(folder.run("transfer --from 3 --to 4 --amount 1").json["status"], "wrong_currency");

    let held_at = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let transfer =
            Transfer { from: AccountId(5), to: AccountId(12), amount: 3, reference: String::new() };
        let hold = Line::new(Operation::Hold { until: client.id_time() + Duration::from_secs(4) }, transfer);
        let key = spec.test.key(TestKey::Account(AccountId(2)));
        let payment = client.pay(&key, &Job::new("hold", vec![hold])).await.unwrap();
        assert_eq!(payment.outcome(), Outcome::Held);
        payment.results[0].height.0
    });
    let shown = |options: &str| {
        let account = folder.run(&format!("balance 5 {options}")).done();
        json!(["balance_text", "held", "held_text", "currency"].map(|field| &account[field]))
    };
    assert_eq!(shown(&format!("--height {held_at}")), json!(["36028797018963965", 3, "3", "USD"]));
    folder.await_status(|status| number(&status["height"]) > held_at);
    assert_eq!(shown(""), json!(["36028797018963968", 0, "0", "USD"]));
    folder.run("audit").done();
}
