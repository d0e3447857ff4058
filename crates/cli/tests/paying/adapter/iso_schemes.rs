//! What only some schemes put into an instant payment.

use super::iso_banks::*;
use super::messages::{expect, send};
use super::start_net;

#[test]
fn a_payment_counts_its_time_from_its_acceptance_and_its_payer_gets_a_proprietary_reason() {
    let (net, banks) = (start_net(), Banks::new());
    let with_setting = |line: &str| {
        net.folder.write("a/adapter.toml", "instant_seconds = 600\ninstant_from_acceptance = true");
        net.folder.command(line)
    };
    let (a, b) = (banks.start_by(with_setting, &net.folder, 0, "a"), banks.start(&net.folder, 1, "b"));
    let accepted = |number, minutes_ago| {
        let time = jiff::Timestamp::now() - jiff::SignedDuration::from_mins(minutes_ago);
        let stamp = element("AccptncDtTm", &format!("{time:.3}"));
        pacs_008(A, B, &uetr(number)).replace("<InstgAgt>", &(stamp + "<InstgAgt>"))
    };
    expect(&send(&a, &pacs_008(A, B, &uetr(0))), "<Cd>CH21<");
    expect(&send(&a, &accepted(0, 11)), "<Cd>TM01<");
    for (number, reason, told) in [(1, "F002", "<Cd>F002<"), (2, "closed account", "<Cd>MS03<")] {
        let paying = hold(&a, &b, accepted(number, 1));
        send(&b, &pacs_002("RJCT", &[&original(&uetr(number)), &element("StsRsnInf/Rsn/Prtry", reason)]));
        expect(&paying.join().unwrap(), told);
    }
}
