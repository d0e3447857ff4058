//! A network of release 0.7.0 that was killed under load. `scripts/write-old-network.sh` made it, with `SETTLING=1`.
//!
//! Its blocks and snapshots have holds, deals, a new currency, a fence and a member that joined and left. One hold and
//! one deal were still open, and their deadlines have passed since.

use crate::fixture::*;
use crate::upgrade::assert_keeps_its_receipts;

#[test]
fn a_network_of_0_7_0_opens_whole_and_goes_on() {
    let mut net = Net::unpack_of("0.7.0", "settling");
    net.start_all();
    let folder = &net.folder;
    folder.run("transfer --from 2 --to 3 --amount 1 --name new").done();
    assert_keeps_its_receipts(folder);
    assert_eq!(folder.run("transfer --from 2 --to 3 --amount 1 --name first").done()["repeat"], true);

    for (name, state) in [("accepted", "accepted"), ("rejected", "rejected"), ("open", "expired")] {
        let place = format!("hold place --from 10 --to 11 --amount 100 --expires-in 86400 --name {name}");
        assert_eq!(folder.run(&place).json["state"], state);
    }
    for (name, state) in [("settled", "settled"), ("open", "expired")] {
        assert_eq!(folder.run(&format!("deal show deal-{name}.json")).json["state"], state);
    }
    assert_eq!(folder.run("issue --to 101 --amount 500 --name funding --issuer 100").done()["repeat"], true);
    assert_eq!(folder.run("balance 101").done()["balance"], 500);
    assert!(number(&folder.run("fence raise 14").done()["fence"]) > 1);
    assert_eq!(folder.run("audit").done()["valid"], true);
}
