//! A message is paid once, and then reaches the payee's bank whole.

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

use super::iso_banks::*;
use super::messages::{REPEATED, expect, rejected, send};
use super::service::Http;
use super::start_net;
use crate::calendar::{Calendar, DAY};
use crate::{OPENING, balance};

const PAID: &str = "<TxSts>ACSC<";

fn deliver(bank: &Http, message: &str) {
    let mut replies = std::iter::repeat_with(|| send(bank, message)).take(20);
    expect(&replies.find(|reply| !reply.contains("undelivered")).unwrap(), PAID);
}

#[test]
fn a_transaction_id_pays_once_whatever_entry_its_payer_gets() {
    let (net, mut banks) = (start_net(), Banks::new());
    banks.directory = banks.directory.replace("'AAAADEFF'", "'AAAADEFF'\nclearing_ids = ['0210']");
    let (branch, ids) = ("AAAADEFF500", element("TxId", "1"));
    let member = element("ClrSysMmbId/MmbId", "0210");
    let messages = [
        pacs_009(branch, B, &ids),
        pacs_009(A, B, &element("TxId", "2")).replace(&element("BICFI", A), &member),
    ];
    let refund = |id| pacs_004(B, branch, &(element("RtrId", id) + &original(&ids)));
    {
        let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        messages.iter().for_each(|message| deliver(&a, message));
        deliver(&b, &refund("R-1"));
    }
    banks.rename(A, "DDDDDEFF");
    banks.directory += &banks.entry(branch, 0);
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    messages.iter().for_each(|message| expect(&send(&a, message), "This repeats"));
    expect(&send(&b, &refund("R-1")), "This repeats");
    expect(&send(&a, &pacs_028(&[&original(&ids), &agents(branch, B)])), PAID);
    deliver(&b, &refund("R-2"));
    assert_eq!(balance(&net.folder, 1), OPENING + 800);
}

#[test]
fn another_days_payment_is_no_repeat() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let dated = |day| {
        pacs_009(A, B, &element("TxId", "1"))
            .replace("</GrpHdr>", &(element("IntrBkSttlmDt", day) + "</GrpHdr>"))
    };
    deliver(&a, &dated("2025-01-06"));
    expect(&send(&a, &dated("2025-01-07")), &rejected("AM05"));
    expect(&send(&a, &dated("2025-01-06").replace(">M<", ">AGAIN<")), REPEATED);
}

#[test]
fn messages_follow_a_change_to_a_standby_and_no_cursor_skips_one() {
    let (net, banks) = (start_net(), Banks::new());
    let start = |member, dir| banks.start(&net.folder, member, dir);
    let (a, first, c) = (start(0, "a"), start(1, "first"), start(2, "c"));
    deliver(&a, &pacs_009(A, B, &uetr(1)));
    deliver(&c, &pacs_009(C, B, &uetr(2)));
    drop(c);
    let (standby, cursor) = (start(1, "standby"), &mut "0".to_string());
    await_status(&first, 503);
    deliver(&a, &pacs_009(A, B, &uetr(3)));
    await_inbox_message(&standby, cursor, &uetr(3));
    first.get("/v1/iso20022/inbox?after=now").fails(503, "superseded");

    // Only the first adapter has the second message, which has come before all that the bank has read.
    drop((first, standby));
    await_inbox_message(&start(1, "first"), cursor, &uetr(2));
}

#[test]
fn a_new_banks_messages_come_once_the_payee_has_the_new_directory() {
    let (net, mut banks) = (start_net(), Banks::new());
    let (a, c) = (banks.start(&net.folder, 0, "a"), banks.start(&net.folder, 2, "c"));
    expect(&send(&c, &pacs_009(C, B, &uetr(1))), "undelivered");
    // To find this one missing makes the payee note how far it has compared.
    expect(&send(&a, &pacs_009(A, B, &uetr(2))), "undelivered");
    let new = banks.directory.clone();
    banks.forget();
    banks.directory = banks.entry(A, 0) + &banks.entry(B, 1);
    let cursor = &mut "0".to_string();
    await_inbox_message(&banks.start(&net.folder, 1, "b"), cursor, &uetr(2));
    banks.directory = new;
    await_inbox_message(&banks.start(&net.folder, 1, "b"), cursor, &uetr(1));
}

#[test]
fn a_message_comes_after_the_validators_have_pruned_its_block() {
    let (mut calendar, mut banks) = (Calendar::start(Some(1)), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let start = |calendar: &Calendar, member, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
    };
    let (a, b) = (start(&calendar, 0, "a"), start(&calendar, 1, "b"));
    deliver(&a, &pacs_009(A, B, &uetr(1)).replace("EUR", "XXX"));
    let inbox_message = await_inbox_message(&b, &mut "0".into(), &uetr(1));
    calendar.write_file("others.csv", (0..260_000).map(|_| (2, 3, 1)));
    for round in 0.. {
        let read =
            |validator| calendar.run(&format!("block {} --validator {validator}", inbox_message["height"]));
        if (0..4).all(|validator| read(validator).json["error"] == "pruned") {
            break;
        }
        assert!(round < 10, "the validators do not prune");
        calendar.pass(DAY / 4);
        calendar.run("submit others.csv --results others-results.csv").done();
        [&a, &b].iter().for_each(|bank| drop(bank.get("/v1/feed?after=now").json(200)));
    }
    drop(b);
    for file in ["inbox.db", "inbox.db-wal"] {
        std::fs::remove_file(calendar.net.folder.path(format!("b/data/{file}"))).unwrap();
    }
    assert_eq!(await_inbox_message(&start(&calendar, 1, "b"), &mut "0".into(), &uetr(1)), inbox_message);
}

#[test]
fn fast_clocks_delete_neither_an_inbox_message_nor_its_copy() {
    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let dated = |id, day| {
        let message = pacs_009(A, B, &element("TxId", id)).replace("EUR", "XXX");
        message.replace("</GrpHdr>", &(element("IntrBkSttlmDt", day) + "</GrpHdr>"))
    };
    let start = |calendar: &Calendar| {
        [(0, "a"), (1, "b")].map(|(member, dir)| {
            banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
        })
    };
    deliver(&start(&calendar)[0], &dated("unread", "2025-01-06"));
    calendar.pass(40 * DAY);
    let [a, b] = start(&calendar);
    deliver(&a, &dated("later", "2025-01-06"));
    assert_eq!(inbox(&b, "after=0")["letters"].as_array().unwrap().len(), 2);
    // Only the copy tells the two days apart.
    expect(&send(&a, &dated("unread", "2025-01-07")), &rejected("AM05"));
}

#[test]
fn the_payee_gets_every_part_of_a_message_and_its_statement_has_the_true_ids() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let ids = element("EndToEndId", "Überweisung-Müller-Köln-2027-000017") + &element("TxId", "1");
    let inner =
        element("SplmtryData/Envlp", r#"<Note xml:lang="en">Do not <b>credit</b> before Monday</Note>"#);
    let (end, header) = (
        format!("{inner}</CdtTrfTxInf>{}", element("SplmtryData/Envlp/Batch", "17")),
        element("AppHdr/BizMsgIdr", "7"),
    );
    let message = pacs_009(A, B, &ids).replace("</CdtTrfTxInf>", &end);
    expect(&send(&a, &message.replace("b>", "xml:b>")), &rejected("FF01"));
    deliver(&a, &element("Envelope", &(header.clone() + &message)));
    assert_eq!(await_inbox_message(&b, &mut "0".into(), &end)["header"], header);
    for (bank, account) in [(&a, 0), (&b, 1)] {
        for report in ["statement?since=2020-01-01", "notifications"] {
            expect(
                &bank.get(&format!("/v1/iso20022/accounts/{account}/{report}")).body,
                &element("Refs", &ids),
            );
        }
    }
    assert_eq!(balance(&net.folder, 1), OPENING + 500);
}

#[test]
fn a_missing_message_is_listed_and_comes_even_if_its_payer_is_away_for_a_week() {
    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let start = |calendar: &Calendar, member, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
    };
    drop(start(&calendar, 1, "b"));
    expect(&send(&start(&calendar, 0, "a"), &pacs_009(A, B, &uetr(1)).replace("EUR", "XXX")), "undelivered");
    calendar.pass(7 * DAY);
    let b = start(&calendar, 1, "b");
    let missing = || b.get("/v1/iso20022/missing").json(200)["payments"].as_array().unwrap().len();
    let is_listed = |_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        missing() == 1
    };
    assert!((0..1200).any(is_listed));
    let _a = start(&calendar, 0, "a");
    await_inbox_message(&b, &mut "0".into(), &uetr(1));
    assert_eq!(missing(), 0);
}

#[test]
fn a_message_comes_after_both_banks_have_got_other_accounts() {
    let (net, mut banks) = (start_net(), Banks::new());
    drop(banks.start(&net.folder, 1, "b"));
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8").replace("EUR = 1", "EUR = 9");
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    await_inbox_message(&b, &mut "0".into(), &uetr(1));
    expect(&send(&a, &pacs_009(A, B, &uetr(1))), "This repeats");
    expect(&send(&a, &pacs_028(&[&original(&uetr(1)), &agents(A, B)])), PAID);
}

#[test]
fn the_directory_may_list_an_adapters_own_certificate() {
    let (net, mut banks) = (start_net(), Banks::new());
    let (key, mut terms) =
        (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]).unwrap());
    terms.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    net.folder.write("b.pem", &terms.self_signed(&key).unwrap().pem());
    net.folder.write("b.key", &key.serialize_pem());
    std::fs::create_dir(net.folder.path("b")).unwrap();
    net.folder.write("b/adapter.toml", "tls = { certificate = '../b.pem', key = '../b.key' }");
    net.folder.write("b/directory.toml", &Banks::new().stated());
    let b = super::start_adapter(&net.folder, 1, "b");
    let way = format!("adapter = 'https://{}'\ncertificate = '../b.pem'", b.address);
    banks.directory = format!("{}[[banks]]\nbic = '{B}'\naccounts.EUR = 1\n{way}", banks.entry(A, 0));
    deliver(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1)));
}

#[test]
fn a_message_from_before_all_that_the_adapter_remembers_is_not_paid_again() {
    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let start = |calendar: &Calendar, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, 0, dir)
    };
    let dated = |number, calendar: &Calendar| {
        let day = format!("{:.10}Z", (jiff::Timestamp::now() + calendar.ahead).to_string());
        let message = pacs_009(A, A, &uetr(number)).replace("EUR", "XXX");
        message.replace("</GrpHdr>", &(element("IntrBkSttlmDt", &day) + "</GrpHdr>"))
    };
    let with_uetr = dated(1, &calendar);
    let (old, lost) = (with_uetr.replace(&uetr(1), &element("TxId", "1")), start(&calendar, "lost"));
    [&old, &with_uetr].iter().for_each(|message| deliver(&lost, message));
    drop(lost);
    // A new index reads back beyond one gap between blocks, which may be a leap of the clocks.
    for _ in 0..2 {
        calendar.pass(40 * DAY);
        calendar.run("transfer --from 2 --to 3 --amount 1").done();
    }
    let a = start(&calendar, "new");
    expect(&send(&a, &old), "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>history_missing");
    expect(&send(&a, &with_uetr), REPEATED);
    deliver(&a, &dated(2, &calendar));
}

#[test]
fn a_standby_without_the_old_entry_knows_a_clearing_ids_payment() {
    let (net, mut banks) = (start_net(), Banks::new());
    banks.directory = banks.directory.replace("'AAAADEFF'", "'AAAADEFF'\nclearing_ids = ['0210']");
    let message = pacs_009(A, B, &element("TxId", "1"))
        .replace(&element("BICFI", A), &element("ClrSysMmbId/MmbId", "0210"));
    let _b = banks.start(&net.folder, 1, "b");
    deliver(&banks.start(&net.folder, 0, "first"), &message);
    banks.rename(A, "DDDDDEFF");
    send(&banks.start(&net.folder, 0, "standby"), &message);
    assert_eq!(balance(&net.folder, 1), OPENING + 500, "the message has paid twice");
}

#[test]
fn a_message_pays_once_although_its_caller_lists_only_the_banks_new_account() {
    let (net, mut banks) = (start_net(), Banks::new());
    let (folder, token) = (&net.folder, "a".repeat(32));
    let _b = banks.start(folder, 1, "b");
    std::fs::create_dir(folder.path("a")).unwrap();
    folder.write("a/token", &token);
    for (account, reply) in [(0, PAID), (8, REPEATED)] {
        banks.directory = banks.directory.replace("EUR = 0", &format!("EUR = {account}"));
        folder.write("a/directory.toml", &banks.stated());
        folder.write(
            "a/adapter.toml",
            &format!("callers = [{{ token_file = 'token', accounts = '{account}' }}]"),
        );
        let a = super::start_adapter(folder, 0, "a");
        let caller = a.with("authorization", &format!("Bearer {token}"));
        await_status(&caller, 200);
        expect(&send(&caller, &pacs_009(A, B, &uetr(1))), reply);
    }
    assert_eq!(balance(folder, 1), OPENING + 500);
}

#[test]
fn a_message_comes_after_its_payer_has_got_another_bic_and_another_account() {
    let (net, mut banks) = (start_net(), Banks::new());
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(1))), "undelivered");
    drop(banks.start(&net.folder, 1, "b"));
    banks.rename(A, "DDDDDEFF");
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let [_a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    await_inbox_message(&b, &mut "0".into(), &uetr(1));
}

#[test]
fn a_payment_can_be_returned_after_its_payer_has_got_another_account() {
    let (net, mut banks) = (start_net(), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    deliver(&a, &pacs_009(A, B, &uetr(1)));
    drop((a, b));
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let [_a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let reply = send(&b, &pacs_004(B, A, &original(&uetr(1))));
    assert!(!reply.contains(&rejected("NOOR")), "a due return is refused");
    expect(&reply, PAID);
}

/// Release 0.7.0 ignored the declaration, and paid such a message.
#[test]
fn a_paid_message_in_a_form_that_is_no_longer_taken_is_not_called_rejected() {
    let (net, banks) = (start_net(), Banks::new());
    let a = banks.start(&net.folder, 0, "a");
    let message = pacs_009(A, A, &(element("EndToEndId", "Müller") + &uetr(1)));
    deliver(&a, &message);
    let reply = send(&a, &format!("<?xml version='1.0' encoding='ISO-8859-1'?>{message}"));
    assert!(!reply.contains("RJCT"), "a paid message is called rejected");
    expect(&reply, PAID);
    let unpaid =
        format!("<?xml version='1.0' encoding='ISO-8859-1'?>{}", message.replace(&uetr(1), &uetr(2)));
    expect(&send(&a, &unpaid), "<GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>FF01<");
    let prefixes = String::from_iter((0..200).map(|number| format!(" xmlns:p{number}='u'")));
    for refused in [
        message.replace("<Document", &format!("<Document{prefixes}")),
        message.replace("'EUR'", "'EUR' xml:Ccy='EUR'"),
        message.replace("</FICdtTrf>", &(element("SplmtryData", &"x".repeat(70_000)) + "</FICdtTrf>")),
        element("Envelope", &(element("AppHdr", "").repeat(2) + &message)),
    ] {
        expect(&send(&a, &refused), "This repeats");
    }
}

#[test]
fn a_new_message_that_has_one_uetr_three_times_pays_once() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let single = pacs_009(A, B, &uetr(1));
    let one = &single[single.find("<CdtTrfTxInf>").unwrap()..single.find("</FICdtTrf>").unwrap()];
    let three = single.replace(one, &(one.repeat(2) + &one.replace("5.00", "7.00")));
    let reply = send(&a, &three.replace("<NbOfTxs>1<", "<NbOfTxs>3<"));
    assert_eq!([PAID, &rejected("AM05")].map(|part| reply.matches(part).count()), [1, 2], "{reply}");
    assert_eq!(balance(&net.folder, 1), OPENING + 500);
}
