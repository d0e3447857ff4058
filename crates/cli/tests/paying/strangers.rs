//! A name belongs to its payer, so strangers who choose the same one do not clash.

use crate::fixture::Net;
use crate::{OPENING, balance};

#[test]
fn two_files_under_one_name_both_pay_only_if_they_share_no_payer() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let submit = |payers: &[u32]| {
        let lines = String::from_iter(payers.iter().map(|payer| format!("{payer},20,100\n")));
        folder.write("wages.csv", &format!("from,to,amount\n{lines}"));
        folder.run("submit wages.csv --name wages")
    };
    submit(&[1]).done();
    submit(&[2]).done();
    assert_eq!(submit(&[3, 2]).json["error"], "conflict");
    assert_eq!(balance(folder, 20), OPENING + 200);
}
