//! Whose payment a line is, where its accounts or its BIC alone would mislead.

use super::iso_banks::*;
use super::messages::{expect, rejected, send};
use super::{eventually, start_net};
use crate::calendar::{self, Calendar, DAY};
use crate::{OPENING, balance};

const PAID: &str = "<TxSts>ACSC<";
const PENDING: &str = "<TxSts>PDNG<";
const NEW: &str = "NNNNDEFF";

fn pay_and_deliver(bank: &super::service::Http, message: &str) {
    eventually(|| Some(send(bank, message)).filter(|it| it.contains(PAID) && !it.contains("undelivered")));
}

#[test]
fn a_return_counts_only_against_the_payment_between_its_own_banks() {
    let (net, mut banks) = (start_net(), Banks::new());
    let back = |from, to, id| {
        pacs_004(from, to, &(element("RtrId", id) + &original(&uetr(1)))).replace("1.00", "5.00")
    };
    banks.directory = banks.entry_with(A, 0) + &banks.entry_with(B, 1) + &banks.entry_with(C, 9);
    let [a, shared] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    pay_and_deliver(&a, &pacs_009(A, B, &uetr(1)));
    pay_and_deliver(&shared, &pacs_009(B, C, &uetr(1)));
    drop(shared);
    banks.directory = banks.directory.replace("EUR = 9", "EUR = 17");
    let shared = banks.start(&net.folder, 1, "b");
    expect(&send(&shared, &back(C, B, "C-1")), PAID);
    expect(&send(&shared, &back(B, A, "B-1")), PAID);
    expect(&send(&shared, &back(C, B, "C-2")), &rejected("AM09"));
    expect(&send(&shared, &back(B, A, "B-2")), &rejected("AM09"));
}

#[test]
fn a_customers_line_uses_no_key_of_a_bank() {
    let (net, banks, token) = (start_net(), Banks::new(), "t".repeat(32));
    let with_caller = |line: &str| {
        net.folder.write("a/token", &token);
        net.folder.write("a/adapter.toml", "[[callers]]\ntoken_file = 'token'\naccounts = '0'");
        net.folder.command(line)
    };
    let (adapter, _b) = (banks.launch(with_caller, &net.folder, 0, "a"), banks.start(&net.folder, 1, "b"));
    let a = adapter.with("authorization", &format!("Bearer {token}"));
    await_status(&a, 200);
    let tag = |number| uetr(number).replace("<UETR>", "").replace("</UETR>", "");
    pay_and_deliver(&a, &pacs_009(A, B, &uetr(1)));
    let outbox = rusqlite::Connection::open(net.folder.path("a/data/outbox.db")).unwrap();
    let copied: String =
        outbox.query_row("SELECT lower(hex(digest)) FROM sent", [], |row| row.get(0)).unwrap();
    for (number, digest) in [(2, "ab".repeat(32)), (3, copied)] {
        let line = format!("transfer --from 8 --to 3 --amount 1 --tag {} --digest {digest}", tag(number));
        net.folder.run(&line).done();
        // This read brings the index up to that line.
        a.get("/v1/feed?after=now").json(200);
        expect(&send(&a, &pacs_009(A, B, &uetr(number))), PAID);
    }
}

#[test]
fn payments_without_a_uetr_follow_their_bank_through_new_bics() {
    let (net, mut banks, ids) = (start_net(), Banks::new(), element("TxId", "1"));
    for (former, bic) in [("", A), (A, NEW), (NEW, "OOOODEFF")] {
        if bic != A {
            banks.rename(former, bic);
        }
        banks.directory = banks.entry(bic, 0) + &banks.entry(B, 1);
        let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        pay_and_deliver(&a, &pacs_009(A, B, &ids));
        if bic != A {
            expect(&send(&a, &pacs_009(bic, B, &ids)), &rejected("AM05"));
            expect(&send(&a, &pacs_028(&[&original(&ids), &agents(bic, B)])), PAID);
            expect(&send(&b, &pacs_004(B, bic, &(element("RtrId", bic) + &original(&ids)))), PAID);
        }
    }
    assert_eq!(balance(&net.folder, 1), OPENING + 300);
}

#[test]
fn a_transaction_id_pays_nothing_under_a_new_bic_at_a_new_adapter() {
    let (net, mut banks) = (start_net(), Banks::new());
    for bic in [A, NEW] {
        if bic != A {
            banks.rename(A, bic);
        }
        banks.directory = banks.entry(bic, 0) + &banks.entry(B, 1);
        let [a, _b] = [(0, bic), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        send(&a, &pacs_009(bic, B, &element("TxId", "1")));
    }
    assert!(balance(&net.folder, 1) <= OPENING + 500, "the TxId has paid again");
}

#[test]
fn a_new_adapter_knows_the_old_bic_while_every_other_is_down() {
    let (net, mut banks) = (start_net(), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    pay_and_deliver(&a, &pacs_009(A, B, &element("TxId", "1")));
    drop((a, b));
    banks.rename(A, NEW);
    expect(
        &send(&banks.start(&net.folder, 0, "new"), &pacs_009(NEW, B, &element("TxId", "1"))),
        &rejected("AM05"),
    );
    assert_eq!(balance(&net.folder, 1), OPENING + 500);
}

#[test]
fn payments_without_a_uetr_follow_a_branch_to_its_head_office() {
    const BRANCH: &str = "AAAADEFF123";
    let (net, mut banks) = (start_net(), Banks::new());
    // The head office is new in the first round, and has had an account of its own in the second.
    for (id, beside) in [("1", String::new()), ("2", banks.entry_with(A, 8))] {
        let (ids, payee) = (element("TxId", id), banks.entry_with(B, 1));
        let [old, new] = [BRANCH, A].map(|bic| banks.entry_with(bic, 0));
        banks.forget();
        let start = |banks: &mut Banks, directory: String| {
            banks.directory = directory + &payee;
            [0, 1].map(|member| banks.start(&net.folder, member, &format!("{id}-{member}")))
        };
        pay_and_deliver(&start(&mut banks, old + &beside)[0], &pacs_009(BRANCH, B, &ids));
        banks.rename(BRANCH, A);
        let [a, b] = start(&mut banks, new);
        expect(&send(&a, &pacs_009(A, B, &ids)), &rejected("AM05"));
        expect(&send(&a, &pacs_028(&[&original(&ids), &agents(A, B)])), PAID);
        expect(&send(&b, &pacs_004(B, A, &(element("RtrId", "R") + &original(&ids)))), PAID);
    }
    assert_eq!(balance(&net.folder, 1), OPENING + 800);
}

#[test]
fn an_old_uetr_pays_nothing_from_a_new_account() {
    let (mut calendar, mut banks, token) = (Calendar::start(None), Banks::new(), "t".repeat(32));
    for (account, amount, status) in [(0, "5", PAID), (4, "6", &rejected("AM05"))] {
        banks.directory = (banks.entry_with(A, account) + &banks.entry_with(B, 1)).replace("EUR", "XXX");
        let (folder, dir) = (&calendar.net.folder, format!("a-{account}"));
        let with_caller = |line: &str| {
            folder.write(&format!("{dir}/token"), &token);
            let callers = format!("[[callers]]\ntoken_file = 'token'\naccounts = '{account}'");
            folder.write(&format!("{dir}/adapter.toml"), &callers);
            calendar.command(line)
        };
        let b = banks.start_by(|line| calendar.command(line), folder, 1, &format!("b-{account}"));
        let adapter = banks.launch(with_caller, folder, 0, &dir);
        let a = adapter.with("authorization", &format!("Bearer {token}"));
        await_status(&a, 200);
        expect(&send(&a, &pacs_009(A, B, &uetr(1)).replace("EUR", "XXX").replace("5.00", amount)), status);
        drop((adapter, b));
        for _ in 0..2 {
            calendar.pass(40 * DAY);
            calendar.run("transfer --from 8 --to 9 --amount 1").done();
        }
    }
    assert_eq!(calendar.balance(1), calendar::OPENING + 5);
}

#[test]
fn a_branch_with_a_bic_of_its_own_is_not_taken_for_its_head_office() {
    const BRANCH: &str = "AAAADEFF123";
    let (net, mut banks, ids) = (start_net(), Banks::new(), element("TxId", "1"));
    banks.directory = banks.entry_with(BRANCH, 0) + &banks.entry_with(B, 1) + &banks.entry_with(A, 8);
    let both = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    [&ids, &uetr(1)].iter().for_each(|ids| pay_and_deliver(&both[0], &pacs_009(BRANCH, B, ids)));
    drop(both);
    banks.rename(BRANCH, NEW);
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    expect(&send(&a, &pacs_028(&[&original(&uetr(1)), &agents(NEW, B)])), PAID);
    let back = |bic| send(&b, &pacs_004(B, bic, &(element("RtrId", bic) + &original(&uetr(1)))));
    expect(&back(A), &rejected("NOOR"));
    [BRANCH, NEW].iter().for_each(|bic| expect(&back(bic), PAID));
    drop(a);
    expect(&send(&banks.start(&net.folder, 0, "standby"), &pacs_009(NEW, B, &ids)), &rejected("AM05"));
    assert_eq!([1, 8].map(|account| balance(&net.folder, account)), [OPENING + 800, OPENING]);
}

/// B returns a payment without a UETR to A's new BIC, at the adapter of A in `dir`. Gives the return.
fn return_to_a_new_bic(folder: &crate::fixture::Folder, banks: &mut Banks, dir: &str) -> String {
    let ids = element("TxId", "1");
    let both = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(folder, member, dir));
    pay_and_deliver(&both[0], &pacs_009(A, B, &ids));
    drop(both);
    banks.rename(A, NEW);
    let [_a, b] = [(0, dir), (1, "b")].map(|(member, dir)| banks.start(folder, member, dir));
    let back = pacs_004(B, NEW, &(element("RtrId", "R") + &original(&ids)));
    pay_and_deliver(&b, &back);
    back
}

#[test]
fn a_return_under_a_former_bics_key_comes_to_one_standby_and_is_not_rejected_by_another() {
    let (net, mut banks) = (start_net(), Banks::new());
    let back = return_to_a_new_bic(&net.folder, &mut banks, "a-standby");
    let reply = send(&banks.start(&net.folder, 1, "b-standby"), &back);
    [PAID, "This repeats"].iter().for_each(|part| expect(&reply, part));
    expect(&send(&banks.start(&net.folder, 1, "b-third"), &back.replace(">R<", ">S<")), PAID);
    assert_eq!(balance(&net.folder, 0), OPENING - 300);
}

#[test]
fn a_paid_return_is_not_rejected_although_no_adapter_has_had_the_former_bic() {
    let (net, mut banks) = (start_net(), Banks::new());
    let back = return_to_a_new_bic(&net.folder, &mut banks, "a");
    let [_a, b] =
        [(0, "a-standby"), (1, "b-standby")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let reply = eventually(|| Some(send(&b, &back)).filter(|reply| !reply.contains(PENDING)));
    assert!(!reply.contains("RJCT"), "the paid return is rejected");
    [PAID, "This repeats"].iter().for_each(|part| expect(&reply, part));
    assert_eq!(balance(&net.folder, 0), OPENING - 400);
}

#[test]
fn a_new_bank_with_a_leavers_account_has_transaction_ids_of_its_own() {
    let (net, mut banks) = (start_net(), Banks::new());
    let [_, newcomers] = [A, NEW].map(|bic| {
        banks.directory = banks.entry(bic, 0) + &banks.entry(B, 1);
        let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        send(&a, &pacs_009(bic, B, &element("TxId", "1")))
    });
    assert!(!newcomers.contains(&rejected("AM05")), "the newcomer is taken for the leaver");
    assert_eq!(balance(&net.folder, 1), OPENING + 1000);
}

#[test]
fn the_message_of_a_former_branch_does_not_go_to_its_head_office_at_another_member() {
    const BRANCH: &str = "AAAADEFF123";
    let (net, mut banks) = (start_net(), Banks::new());
    banks.directory = banks.entry_with(BRANCH, 0) + &banks.entry_with(B, 1);
    let [branch, b] = [(0, "branch"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let to_branch = pacs_009(B, BRANCH, &uetr(1));
    pay_and_deliver(&b, &to_branch);
    pay_and_deliver(&branch, &pacs_009(BRANCH, B, &uetr(2)));
    drop((branch, b));

    let head_office = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    head_office.set_nonblocking(true).unwrap();
    let address = head_office.local_addr().unwrap();
    banks.directory = banks.entry_with(B, 1)
        + &format!("[[banks]]\nbic = '{A}'\naccounts.EUR = 2\nadapter = 'http://{address}'");
    let b = banks.start(&net.folder, 1, "b");
    let peer = b.with("content-type", "application/octet-stream");
    let index = rusqlite::Connection::open_with_flags(
        net.folder.path("b/data/index.db"),
        rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY,
    )
    .unwrap();
    let mut lines = index.prepare("SELECT line FROM lines WHERE coalesce(key, tag) NOT NULL").unwrap();
    let lines = Vec::from_iter(lines.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap().flatten());
    assert_eq!(lines.len(), 2);
    for line in lines {
        let reply = peer.call("POST", "/v1/peer/recalls", &[&[0; 16], &line[..]].concat()).unwrap();
        assert!(head_office.accept().is_err(), "a recall has sent the message to the head office");
        expect(&reply.body, "unknown_bank");
    }
    let key = hex::decode(uetr(1).replace("UETR", "").replace(['<', '/', '>', '-'], "")).unwrap();
    assert_eq!(peer.call("POST", "/v1/peer/reminders", &key).unwrap().status, 404);
    assert!(head_office.accept().is_err(), "a reminder has sent the message to the head office");
}

#[test]
fn an_old_statement_gives_no_uetr_that_an_instant_payment_never_had() {
    let (mut calendar, mut banks, ids) = (Calendar::start(None), Banks::new(), element("TxId", "1"));
    banks.directory = (banks.entry_with(A, 0) + &banks.entry_with(B, 1)).replace("EUR", "XXX");
    let start = |calendar: &Calendar, member, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
    };
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| start(&calendar, member, dir));
    let paying = hold(&a, &b, pacs_008(A, B, &ids).replace("EUR", "XXX"));
    let held = inbox(&b, "after=0")["letters"][0]["height"].take();
    let between = calendar.run("transfer --from 8 --to 9 --amount 1").done()["height"].take();
    assert!(between.as_u64().unwrap() > held.as_u64().unwrap());
    let between = calendar.run(&format!("block {between}")).done()["time"].take();
    expect(&send(&b, &pacs_002("ACCP", &[&original(&ids), &agents(B, A)])), PAID);
    expect(&paying.join().unwrap(), PAID);
    drop((a, b));
    for _ in 0..2 {
        calendar.pass(60 * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    for (member, dir) in [(0, "a-standby"), (1, "b-standby")] {
        let standby = start(&calendar, member, dir);
        for since in ["2020-01-01", between.as_str().unwrap()] {
            let statement =
                standby.get(&format!("/v1/iso20022/accounts/{member}/statement?since={since}")).body;
            expect(&statement, "<Ntry>");
            assert!(!statement.contains("<UETR>"), "the statement invents a UETR");
        }
    }
}

#[test]
fn a_return_has_the_currency_of_its_original() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    for ids in [uetr(1), element("TxId", "1")] {
        pay_and_deliver(&a, &pacs_009(A, B, &ids).replace("EUR", "USD"));
        let back = |id| pacs_004(B, A, &(element("RtrId", id) + &original(&ids))).replace("1.00", "5.00");
        expect(&send(&b, &back("R-1")), &rejected("NOOR"));
        expect(&send(&b, &back("R-2").replace("EUR", "USD")), PAID);
    }
    assert_eq!([0, 4].map(|account| balance(&net.folder, account)), [OPENING; 2]);
}

#[test]
fn an_answer_by_transaction_id_accepts_nothing_if_a_payment_in_another_currency_fits_too() {
    let (net, banks, id) = (start_net(), Banks::new(), element("TxId", "1"));
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let in_euros = hold(&a, &b, pacs_008(A, B, &id));
    hold(&a, &b, pacs_008(A, B, &(id.clone() + &uetr(1))).replace("EUR", "USD"));
    let accept = |more: &str| send(&b, &pacs_002("ACCP", &[&original(&id), &agents(B, A), more]));
    expect(&accept(""), "<Cd>CH21<");
    assert_eq!(balance(&net.folder, 1), OPENING);
    expect(&accept(&element("OrgnlTxRef", "<IntrBkSttlmAmt Ccy='EUR'>5.00</IntrBkSttlmAmt>")), PAID);
    expect(&in_euros.join().unwrap(), PAID);
}

#[test]
fn a_standby_with_an_old_directory_neither_pays_again_nor_denies_a_payment() {
    let (net, mut banks, token) = (start_net(), Banks::new(), "t".repeat(32));
    let (old, ids) = (banks.stated(), [uetr(1), element("TxId", "1")]);
    banks.rename(A, NEW);
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let both = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    ids.iter().for_each(|ids| pay_and_deliver(&both[0], &pacs_009(A, B, ids)));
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
        expect(&send(&standby, &pacs_009(A, B, ids)), PENDING);
        expect(&send(&standby, &pacs_009(A, B, ids).replace("5.00", "6.00")), &rejected("AM05"));
        expect(&send(&standby, &pacs_028(&[&original(ids), &agents(A, B)])), "unknown:");
    }
    assert_eq!(balance(&net.folder, 1), OPENING + 1000);
}
