//! Payments from before a change of the directory, at adapters that have never had the old one.

use switchyard_types::FormatVersion;

use super::iso_banks::*;
use super::messages::{expect, rejected, send};
use super::{eventually, start_net, start_net_in};
use crate::{OPENING, balance};

const PAID: &str = "<TxSts>ACSC<";

#[test]
fn a_message_comes_from_an_account_that_its_payee_has_never_listed() {
    let (net, mut banks) = (start_net(), Banks::new());
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let [_a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    await_inbox_message(&b, &mut "0".into(), &uetr(1));
    expect(&send(&b, &pacs_028(&[&original(&uetr(1)), &agents(A, B)])), PAID);
}

#[test]
fn the_returns_between_all_accounts_of_two_banks_stay_within_the_original() {
    let (net, mut banks) = (start_net(), Banks::new());
    let back = |id| pacs_004(B, A, &(element("RtrId", id) + &original(&uetr(1)))).replace("1.00", "2.00");
    for (payer, payee, id, reply) in
        [(0, 1, "", ""), (8, 1, "R-1", PAID), (16, 9, "R-2", PAID), (0, 1, "R-3", &rejected("AM09"))]
    {
        banks.directory = banks.entry_with(A, payer) + &banks.entry_with(B, payee);
        let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        eventually(|| {
            Some(send(&a, &pacs_009(A, B, &uetr(1))))
                .filter(|it| it.contains(PAID) && !it.contains("undelivered"))
        });
        if !id.is_empty() {
            expect(&send(&b, &back(id)), reply);
        }
    }
    assert_eq!(
        [0, 8, 16].map(|account| balance(&net.folder, account)),
        [OPENING - 500, OPENING + 200, OPENING + 200]
    );
}

#[test]
fn a_standby_compares_with_the_payees_copy() {
    let (net, banks) = (start_net(), Banks::new());
    let [first, b] = [(0, "first"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let (ids, end) = (element("TxId", "T-1") + &uetr(1), agent("CdtrAgt", C));
    let paying =
        hold(&first, &b, pacs_008(A, B, &ids).replace("</CdtTrfTxInf>", &format!("{end}</CdtTrfTxInf>")));
    expect(&send(&b, &pacs_002("ACCP", &[&original(&ids)])), PAID);
    expect(&paying.join().unwrap(), PAID);
    let standby = banks.start(&net.folder, 0, "standby");
    let enquiry = pacs_028(&[&original(&ids), &agent("InstgAgt", A), &element("OrgnlTxRef", &end)]);
    expect(&eventually(|| Some(send(&standby, &enquiry)).filter(|it| !it.contains("unknown:"))), PAID);
    drop(b);
    expect(&send(&standby, &enquiry), "</OrgnlUETR><StsRsnInf><Rsn><Cd>NARR<");
}

#[test]
fn a_superseded_adapter_tells_no_forwarding_bank_that_nothing_is_on_its_way() {
    let (net, banks) = (start_net(), Banks::new());
    let [first, standby] = ["first", "standby"].map(|dir| banks.start(&net.folder, 0, dir));
    await_status(&first, 503);
    let enquiry = pacs_028(&[&original(&uetr(1)), &element("OrgnlTxRef", &agent("DbtrAgt", C))]);
    expect(&send(&first, &enquiry), "superseded");
    expect(&send(&standby, &enquiry), "NOOR");
}

/// What B gains if a clearing id pays 5.00, gets a new BIC and a new adapter, and sends the `amount` under the same `TxId`.
fn gain_after_a_new_bic(amount: &str, payees_dir: &str) -> u64 {
    let (net, mut banks) = (start_net(), Banks::new());
    let message = by_clearing_id(&pacs_009("0210", B, &element("TxId", "1")), "0210");
    for (bic, amount, payees_dir) in [(A, "5.00", "b"), ("DDDDDEFF", amount, payees_dir)] {
        if bic != A {
            banks.rename(A, bic);
        }
        banks.directory = banks.entry(B, 1) + &banks.entry(bic, 0) + "clearing_ids = ['0210']";
        let [a, _b] = [(0, bic), (1, payees_dir)].map(|(member, dir)| banks.start(&net.folder, member, dir));
        send(&a, &message.replace("5.00", amount));
    }
    balance(&net.folder, 1) - OPENING
}

#[test]
fn a_standby_knows_a_clearing_ids_former_bic() {
    assert_eq!(gain_after_a_new_bic("6.00", "b"), 500);
}

#[test]
fn a_repeat_pays_nothing_although_no_adapter_has_had_the_former_bic() {
    assert_eq!(gain_after_a_new_bic("5.00", "new"), 500);
}

#[test]
fn an_amended_message_pays_nothing_although_no_adapter_has_had_the_former_bic() {
    assert!(gain_after_a_new_bic("6.00", "new") <= 500, "the amended message has paid again");
}

/// The directory falsely claims its `full_history`, and an empty folder has no earlier one to show that.
#[test]
#[should_panic(expected = "the message has paid again")]
fn limit_an_adapter_with_an_empty_folder_believes_a_directory_that_leaves_out_a_former_bic() {
    let (net, mut banks) = (start_net(), Banks::new());
    let message = by_clearing_id(&pacs_009("0210", B, &element("TxId", "1")), "0210");
    banks.directory = banks.entry(B, 1) + &banks.entry(A, 0) + "clearing_ids = ['0210']";
    let _payee = banks.start(&net.folder, 1, "b");
    expect(&send(&banks.start(&net.folder, 0, "a"), &message), "ACSC");
    banks.rename(A, "DDDDDEFF");
    banks.forget();
    send(&banks.start(&net.folder, 0, "empty"), &message);
    assert_eq!(balance(&net.folder, 1) - OPENING, 500, "the message has paid again");
}

#[test]
fn a_message_comes_to_an_account_that_its_payee_has_never_listed() {
    deliver_to_a_payee_after(|banks| banks.directory = banks.directory.replace("EUR = 1", "EUR = 9"));
}

/// The payee's only directory is from after the `change`.
fn deliver_to_a_payee_after(change: impl FnOnce(&mut Banks)) {
    let (net, mut banks) = (start_net(), Banks::new());
    let a = banks.start(&net.folder, 0, "a");
    change(&mut banks);
    let _b = banks.start(&net.folder, 1, "b");
    let reply = send(&a, &pacs_009(A, B, &uetr(1)));
    expect(&reply, PAID);
    assert!(!reply.contains("undelivered"), "the payee refuses the message");
}

/// Runs `test` with a standby that lists a payment from A to A as missing. Only the first adapter had its message.
fn without_any_copy(test: impl FnOnce(&super::service::Http)) {
    let (net, banks) = (start_net(), Banks::new());
    expect(&send(&banks.start(&net.folder, 0, "first"), &pacs_009(A, A, &element("TxId", "1"))), PAID);
    let standby = banks.start(&net.folder, 0, "standby");
    eventually(|| standby.get("/v1/iso20022/missing").json(200)["payments"].get(0).cloned());
    test(&standby);
}

#[test]
fn a_message_that_both_adapters_have_lost_is_listed_until_its_bank_sends_it_again() {
    without_any_copy(|standby| {
        expect(&send(standby, &pacs_009(A, A, &element("TxId", "1"))), "This repeats");
        await_inbox_message(standby, &mut "0".into(), &element("TxId", "1"));
        assert!(missing(standby).is_empty());
    });
}

#[test]
fn a_message_comes_from_a_bic_that_its_payee_has_never_listed() {
    deliver_to_a_payee_after(|banks| banks.rename(A, "DDDDDEFF"));
}

#[test]
fn a_message_comes_after_its_payer_has_got_another_bic_account_and_address() {
    let (net, mut banks) = (start_net(), Banks::new());
    drop(banks.start(&net.folder, 1, "b"));
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    let mut moved = Banks::new();
    banks.rename(A, "DDDDDEFF");
    banks.directory = moved.entry_with("DDDDDEFF", 8) + &banks.entry(B, 1);
    moved.directory = banks.stated();
    let (_a, b) = (moved.start(&net.folder, 0, "a"), banks.start(&net.folder, 1, "b"));
    await_inbox_message(&b, &mut "0".into(), &uetr(1));
}

#[test]
fn a_message_comes_after_its_banks_have_given_up_their_clearing_ids() {
    let (net, mut banks) = (start_net(), Banks::new());
    let entries = [banks.entry(A, 0), banks.entry(B, 1)];
    banks.directory =
        format!("{}clearing_ids = ['0210']\n{}clearing_ids = ['0310']\n", entries[0], entries[1]);
    let message =
        by_clearing_id(&by_clearing_id(&pacs_009("0210", "0310", &element("TxId", "1")), "0210"), "0310");
    expect(&send(&banks.start(&net.folder, 0, "a"), &message), "undelivered");
    banks.directory = entries.concat();
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let reply = send(&a, &message);
    expect(&reply, "This repeats");
    assert!(!reply.contains("undelivered"), "the payee refuses the message");
    await_inbox_message(&b, &mut "0".into(), "0210");
}

fn missing(bank: &super::service::Http) -> Vec<serde_json::Value> {
    bank.get("/v1/iso20022/missing").json(200)["payments"].as_array().unwrap().clone()
}

#[test]
fn a_message_from_an_account_that_its_payee_has_never_listed_is_missing_once() {
    let (net, mut banks) = (start_net(), Banks::new());
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    // Either of two adapters has had the account.
    let other = Banks::new().entry_with(C, 0);
    banks.directory = banks.entry_with(A, 8) + &banks.entry(B, 1) + &other;
    let b = banks.start(&net.folder, 1, "b");
    assert_eq!(eventually(|| Some(missing(&b)).filter(|all| !all.is_empty())).len(), 1);
}

#[test]
fn a_message_from_a_member_without_a_listed_bank_is_missing() {
    let (net, mut banks) = (start_net(), Banks::new());
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    banks.forget();
    banks.directory = banks.entry(B, 1);
    let b = banks.start(&net.folder, 1, "b");
    assert_eq!(eventually(|| missing(&b).pop())["from"], 0);
}

#[test]
fn a_message_that_is_older_than_the_inbox_keeps_its_messages_is_missing() {
    expect_an_old_message_to_be_missing(false);
}

#[test]
fn a_message_that_is_older_than_the_inbox_keeps_its_messages_is_missing_under_a_new_directory() {
    expect_an_old_message_to_be_missing(true);
}

fn expect_an_old_message_to_be_missing(has_new_directory: bool) {
    use crate::calendar::{Calendar, DAY};

    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.entry_with(A, 0).replace("EUR", "XXX");
    let start = |banks: &Banks, calendar: &Calendar, dir: &str| {
        let briefly = |line: &str| {
            calendar.net.folder.write(&format!("{dir}/adapter.toml"), "keep_days = 7");
            calendar.command(line)
        };
        banks.start_by(briefly, &calendar.net.folder, 0, dir)
    };
    let pay = |bank: &super::service::Http, number| {
        expect(&send(bank, &pacs_009(A, A, &uetr(number)).replace("EUR", "XXX")), PAID)
    };
    pay(&start(&banks, &calendar, "first"), 1);
    let standby = start(&banks, &calendar, "standby");
    eventually(|| missing(&standby).pop());
    drop(standby);
    calendar.pass(8 * DAY);
    let mut standby = start(&banks, &calendar, "standby");
    assert_eq!(missing(&standby).len(), 1);
    pay(&standby, 2);
    await_inbox_message(&standby, &mut "0".into(), &uetr(2));
    if has_new_directory {
        // The comparison has passed the older message once it lists this one.
        pay(&start(&banks, &calendar, "first"), 3);
        drop(standby);
        banks.directory += &banks.entry_with(B, 1).replace("EUR", "XXX");
        standby = start(&banks, &calendar, "standby");
        eventually(|| {
            missing(&standby).into_iter().find(|its| uetr(3).contains(its["tag"].as_str().unwrap()))
        });
    }
    let is_older = |its: &serde_json::Value| uetr(1).contains(its["tag"].as_str().unwrap());
    assert!(missing(&standby).iter().any(is_older), "the older message is left out");
}

#[test]
fn no_other_adapters_word_gives_a_bank_an_account() {
    let (net, mut banks) = (start_net(), Banks::new());
    let [a, _c] = [(0, "a"), (2, "c")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    banks.forget();
    banks.directory = banks.directory.replace("EUR = 1", "EUR = 9");
    let b = banks.start(&net.folder, 1, "b");
    let reply = send(&a, &pacs_009(A, B, &uetr(1)));
    [PAID, "undelivered"].iter().for_each(|part| expect(&reply, part));
    assert_eq!(inbox(&b, "after=0")["letters"], serde_json::json!([]), "another's word has counted");
}

/// A known issue: the chain has no `TxId` beside a UETR, and the enquiry may be about a rejected message with the same UETR.
#[test]
#[should_panic(expected = "the settled payment gets no status")]
fn an_enquiry_with_both_ids_gets_its_status_although_no_adapter_has_the_message() {
    let (net, banks, ids) = (start_net(), Banks::new(), element("TxId", "T-1") + &uetr(1));
    expect(&send(&banks.start(&net.folder, 0, "first"), &pacs_009(A, A, &ids)), PAID);
    let standby = banks.start(&net.folder, 0, "standby");
    let ask = |ids: &str| send(&standby, &pacs_028(&[&original(ids), &agents(A, A)]));
    expect(&ask(&uetr(1)), PAID);
    assert!(ask(&ids).contains(PAID), "the settled payment gets no status");
}

#[test]
fn the_names_of_an_instant_payment_stay_only_at_the_payees_adapter() {
    [FormatVersion::V4, FormatVersion::NEWEST].into_iter().for_each(expect_no_names_at_the_payer);
}

fn expect_no_names_at_the_payer(version: FormatVersion) {
    let (net, banks) = (start_net_in(version), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let named = element("Cdtr/Nm", "Flour Mill") + "</CdtTrfTxInf>";
    let paying = hold(&a, &b, pacs_008(A, B, &uetr(1)).replace("</CdtTrfTxInf>", &named));
    expect(&send(&b, &pacs_002("ACCP", &[&original(&uetr(1))])), PAID);
    expect(&paying.join().unwrap(), PAID);
    drop(a);
    let has_name = |file: std::fs::DirEntry| {
        String::from_utf8_lossy(&std::fs::read(file.path()).unwrap()).contains("Flour Mill")
    };
    let mut files = std::fs::read_dir(net.folder.path("a/data")).unwrap().flatten();
    assert!(!files.any(has_name), "the payer's adapter has kept the name");

    let standby = banks.start(&net.folder, 0, "standby");
    expect(&send(&standby, &pacs_028(&[&original(&uetr(1)), &agents(A, B)])), PAID);
    assert!(banks.has_carried(1, "Flour Mill"));
    assert!(!banks.has_carried(0, "Flour Mill"), "the standby has fetched the name");
    assert_eq!(banks.has_carried(0, B), version >= FormatVersion::V5, "that version brings summaries");
}

/// A known issue: a `TxId` is forgotten with its line, so the message looks just like the repeat of a forgotten one.
#[test]
#[should_panic(expected = "the new message is not paid")]
fn a_new_message_that_is_dated_before_the_index_is_paid() {
    use crate::calendar::{Calendar, DAY};

    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let day = element("IntrBkSttlmDt", &format!("{:.10}Z", jiff::Timestamp::now().to_string()));
    for days in [0, 40, 40] {
        calendar.pass(days * DAY);
        calendar.run("transfer --from 2 --to 3 --amount 1").done();
    }
    let a = banks.start_by(|line| calendar.command(line), &calendar.net.folder, 0, "a");
    let message = pacs_009(A, A, &element("TxId", "1")).replace("EUR", "XXX");
    let reply = send(&a, &message.replace("</GrpHdr>", &(day + "</GrpHdr>")));
    assert!(!reply.contains("history_missing"), "the new message is not paid");
    expect(&reply, PAID);
}
