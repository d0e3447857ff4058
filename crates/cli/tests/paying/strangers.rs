//! A known issue that no rule of the ledger can mend, since it sees nothing that ties the two payments together.

use crate::fixture::Net;
use crate::{OPENING, balance};

#[test]
#[should_panic(expected = "both files have paid")]
fn of_two_files_under_one_name_one_pays_although_they_share_no_payer() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    for payer in [1, 2] {
        folder.write("wages.csv", &format!("from,to,amount\n{payer},20,100\n"));
        assert!(folder.run("submit wages.csv --name wages").exit == 0 || payer == 2);
    }
    assert_eq!(balance(folder, 20), OPENING + 100, "both files have paid");
}
