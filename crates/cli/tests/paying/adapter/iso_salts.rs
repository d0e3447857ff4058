//! Messages that were paid under another salt than the adapter has.

use switchyard_types::FormatVersion;

use super::iso_banks::*;
use super::messages::{expect, rejected, send};
use super::service::Adapter;
use super::start_net_in;
use crate::fixture::Folder;
use crate::{OPENING, balance};

const PAID: &str = "<TxSts>ACSC<";

fn start_with(banks: &Banks, folder: &Folder, dir: &str, salt: &str) -> Adapter {
    crate::new_key(folder, salt);
    let with_salt = |line: &str| {
        folder.write(
            &format!("{dir}/adapter.toml"),
            &format!("instant_seconds = 600\nsalt_file = '../{salt}'"),
        );
        folder.command(line)
    };
    banks.start_by(with_salt, folder, 0, dir)
}

#[test]
fn no_salt_makes_a_settled_payment_look_rejected() {
    for version in [FormatVersion::V4, FormatVersion::NEWEST] {
        let (net, banks) = (start_net_in(version), Banks::new());
        let (a, b) = (start_with(&banks, &net.folder, "a", "first.key"), banks.start(&net.folder, 1, "b"));
        let messages = [
            pacs_009(A, B, &uetr(1)),
            pacs_009(A, B, &element("TxId", "1")),
            pacs_004(A, B, &original(&uetr(3))),
            pacs_008(A, B, &uetr(2)),
        ];
        expect(&send(&b, &pacs_009(B, A, &uetr(3))), PAID);
        messages[..3].iter().for_each(|message| expect(&send(&a, message), PAID));
        let paying = hold(&a, &b, messages[3].clone());
        expect(&send(&b, &pacs_002("ACCP", &[&original(&uetr(2))])), PAID);
        expect(&paying.join().unwrap(), PAID);
        drop(a);

        let a = start_with(&banks, &net.folder, "a", "second.key");
        messages.iter().for_each(|message| expect(&send(&a, message), "This repeats"));
        let amended = messages[0].replace("</CdtTrfTxInf>", "<RmtInf/></CdtTrfTxInf>");
        expect(&send(&a, &amended), &rejected("AM05"));
        drop((a, b));

        // Only the first adapter's copy is left to bring a message to this one.
        let (a, b) =
            (start_with(&banks, &net.folder, "a", "third.key"), banks.start(&net.folder, 1, "new-b"));
        await_inbox_message(&b, &mut "0".into(), &uetr(1));
        drop(a);

        let standby = start_with(&banks, &net.folder, "standby", "fourth.key");
        for message in &messages {
            // The second form is one that is refused before any look-up.
            for form in [message.clone(), element("Envelope", &(element("AppHdr", "").repeat(2) + message))] {
                expect(&send(&standby, &form), "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR<");
            }
        }
        expect(&send(&standby, &messages[0].replace("5.00", "6.00")), &rejected("AM05"));
        assert_eq!(balance(&net.folder, 1), OPENING + 1100);
    }
}

#[test]
fn a_standby_with_another_salt_and_an_old_directory_neither_repeats_nor_denies_a_payment() {
    let (net, mut banks, token) = (start_net_in(FormatVersion::NEWEST), Banks::new(), "t".repeat(32));
    let (old, ids) = (banks.stated(), [uetr(1), element("TxId", "1")]);
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let both = [start_with(&banks, &net.folder, "a", "first.key"), banks.start(&net.folder, 1, "b")];
    ids.iter().for_each(|ids| expect(&send(&both[0], &pacs_009(A, B, ids)), PAID));
    banks.directory = old;
    let with_caller = |line: &str| {
        net.folder.write("standby/token", &token);
        net.folder.write("standby/adapter.toml", "[[callers]]\ntoken_file = 'token'\naccounts = '0'");
        net.folder.command(line)
    };
    let adapter = banks.launch(with_caller, &net.folder, 0, "standby");
    let standby = adapter.with("authorization", &format!("Bearer {token}"));
    await_status(&standby, 200);
    for ids in &ids {
        expect(&send(&standby, &pacs_028(&[&original(ids), &agents(A, B)])), "unknown:");
        for amount in ["5.00", "6.00"] {
            expect(&send(&standby, &pacs_009(A, B, ids).replace("5.00", amount)), "<TxSts>PDNG<");
        }
    }
    assert_eq!(balance(&net.folder, 1), OPENING + 1000);
}
