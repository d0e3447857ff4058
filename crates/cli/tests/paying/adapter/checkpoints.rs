//! An adapter whose folder has a checkpoint.

use super::json::order;
use super::{start_adapter, start_net};

#[test]
fn an_adapter_reads_and_proves_what_was_paid_before_its_checkpoint() {
    let net = start_net();
    let folder = &net.folder;
    let paid = start_adapter(folder, 2, "lost").pay("k", &order(2, 3, "1")).json(200);
    folder.run("keygen --out new.key").done();
    folder.run("validator rekey --member 3 --new-key new.key").done();
    folder.await_status(|status| status["epoch"] == 2);
    folder.run("checkpoint --out checkpoint.json").done();

    let adapter = start_adapter(folder, 2, "new");
    assert_eq!(adapter.pay("k", &order(2, 3, "1")).json(200)["height"], paid["height"]);
    folder.write(
        "receipt.json",
        &adapter.get(&format!("/v1/receipts/{}/{}", paid["height"], paid["index"])).body,
    );
    folder.run("verify --genesis genesis.json --checkpoint checkpoint.json receipt.json").done();
}
