//! Two adapters of one bank that do not have the same keys.

use super::json::order;
use super::{start_adapter, start_net};
use crate::new_key;

#[test]
fn an_adapter_denies_a_payment_only_if_no_other_can_be_making_it() {
    let net = start_net();
    let folder = &net.folder;
    for account in [1, 9, 17, 25] {
        let key = new_key(folder, &format!("{account}.key"));
        folder.run(&format!("account rekey {account} --member 1 --public-key {key}")).done();
    }
    let start = |dir: &str, accounts: &[u32]| {
        let entry = |account| format!("[[keys]]\nfile = '../{account}.key'\naccount = {account}\n");
        std::fs::create_dir_all(folder.path(dir)).unwrap();
        folder.write(&format!("{dir}/adapter.toml"), &String::from_iter(accounts.iter().map(entry)));
        let adapter = start_adapter(folder, 1, dir);
        adapter.get(&format!("/v1/payments/none?from={}", accounts[0])).fails(404, "not_found");
        adapter
    };
    // The second adapter has a key that the first lacks, and then takes over each of the first's keys alone.
    for (account, error) in [(25, "wrong_key"), (1, "superseded"), (9, "superseded"), (17, "superseded")] {
        let (first, second) = (start("first", &[1, 9, 17]), start("second", &[account]));
        let (key, path) = (format!("k{account}"), format!("/v1/payments/k{account}"));
        first.get(&format!("{path}?from={account}")).fails(503, error);
        second.get(&path).fails(400, "incomplete");
        second.pay(&key, &order(account, 3, "0.01")).json(200);
        assert_eq!(first.get(&path).json(200)["status"], "settled");
    }
}
