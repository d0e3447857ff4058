//! A pacs.028 or a pacs.002 concerns only a payment that agrees with all that it names.

use rand::{RngExt, SeedableRng};
use switchyard_client::{Client, HoldAnswer, Network, Options};
use switchyard_types::{AccountId, Line, TestKey, Transfer};

use super::iso_banks::*;
use super::messages::{SETTLED, expect, rejected, send};
use super::service::Adapter;
use super::start_net;

const PAID: &str = "<TxSts>ACSC<";

fn with_banks(test: impl FnOnce(&[Adapter; 3])) {
    let (net, banks) = (start_net(), Banks::new());
    test(&[0, 1, 2].map(|member| banks.start(&net.folder, member, &member.to_string())));
}

#[track_caller]
fn expect_no_status(reply: &str, reason: &str) {
    assert!(!reply.contains("<TxSts>"), "{reply}");
    expect(reply, &element("Cd", reason));
}

fn amount(currency: &str, amount: &str) -> String {
    element("OrgnlTxRef", &format!("<IntrBkSttlmAmt Ccy='{currency}'>{amount}</IntrBkSttlmAmt>"))
}

#[test]
fn with_three_keys_for_all_an_enquiry_confirms_exactly_the_payments_that_were_made() {
    with_banks(|banks| {
        let (random, mut tried) = (&mut rand::rngs::StdRng::seed_from_u64(0), Vec::new());
        for _ in 0..60 {
            let (payer, bics) = (random.random_range(0..3), [A, B, C]);
            let payee = (payer + random.random_range(1..3)) % 3;
            let key = [uetr(1), uetr(2), element("TxId", "1")][random.random_range(0..3)].clone();
            let [reference, currency, sum] =
                [["X", "Y"], ["EUR", "USD"], ["5.00", "7.00"]].map(|pool| pool[random.random_range(0..2)]);
            let ids = element("EndToEndId", reference) + &key;
            let message =
                pacs_009(bics[payer], bics[payee], &ids).replace("EUR", currency).replace("5.00", sum);
            let enquiry =
                pacs_028(&[&original(&ids), &agents(bics[payer], bics[payee]), &amount(currency, sum)]);
            tried.push(([payer, payee], enquiry, send(&banks[payer], &message).contains(PAID)));
        }
        assert!(tried.iter().filter(|(.., is_paid)| *is_paid).count() >= 9);
        for (parties, enquiry, is_paid) in tried {
            for reply in parties.map(|party| send(&banks[party], &enquiry)) {
                assert_eq!(reply.contains(PAID), is_paid, "{enquiry} got {reply}");
            }
        }
    });
}

#[test]
fn a_bank_in_the_middle_hears_of_the_leg_that_it_names() {
    with_banks(|[a, b, c]| {
        let ids = original(&uetr(1));
        expect(&send(a, &pacs_009(A, B, &uetr(1))), PAID);
        let onward = hold(b, c, pacs_008(B, C, &uetr(1)));
        send(c, &pacs_002("RJCT", &[&ids]));
        expect(&onward.join().unwrap(), &rejected("MS03"));
        let debtor = element("OrgnlTxRef", &agent("DbtrAgt", A));
        expect(&send(b, &pacs_028(&[&ids, &agents(B, A), &debtor])), PAID);
        expect(&send(b, &pacs_028(&[&ids, &agents(B, C), &debtor])), &rejected("MS03"));
        expect_no_status(&send(b, &pacs_028(&[&about("M", "009"), &ids, &agents(B, C)])), "AM05");
    });
}

#[test]
fn an_enquiry_about_a_return_is_not_one_about_its_original() {
    with_banks(|[a, b, _]| {
        let (both, only_id) = (element("TxId", "1") + &uetr(1), element("TxId", "2"));
        [&both, &only_id].iter().for_each(|ids| expect(&send(a, &pacs_009(A, B, ids)), PAID));
        let unmade = pacs_028(&[&original(&(element("TxId", "R-1") + &uetr(1))), &agents(B, A)]);
        for (second, reason) in [("004", "NOOR"), ("009", "CH21")] {
            let groups = format!("</GrpHdr>{}{}", about("X", "004"), about("Y", second));
            expect_no_status(&send(b, &unmade.replace("</GrpHdr>", &groups)), reason);
        }
        let ask =
            |message_id, ids| send(b, &pacs_028(&[&about(message_id, "004"), &original(ids), &agents(B, A)]));
        for ids in [&both, &only_id] {
            expect(&send(b, &pacs_004(B, A, &original(ids))), PAID);
            expect(&ask("M", ids), r#"Ccy="EUR">1.00<"#);
        }
        let named = pacs_004(B, A, &(element("RtrId", "R-2") + &original(&both))).replace(">M<", ">N<");
        expect(&send(b, &named), PAID);
        expect_no_status(&ask("N", &both), "CH21");
        let ids = about("N", "004") + &original(&(element("TxId", "R-2") + &uetr(1)));
        for (sum, reply) in [("1.00", PAID), ("5.00", PAID), ("2.00", "<Cd>AM09<")] {
            expect(&send(b, &pacs_028(&[&ids, &amount("EUR", sum)])), reply);
        }
    });
}

#[test]
fn an_answer_by_transaction_id_is_not_taken_for_an_earlier_payments() {
    with_banks(|[a, b, _]| {
        let id = element("TxId", "1");
        let answer = |message_id| {
            send(b, &pacs_002("ACCP", &[&about(message_id, "008"), &original(&id), &agents(B, A)]))
        };
        hold(a, b, pacs_008(A, B, &id));
        expect(&answer("M"), PAID);
        hold(a, b, pacs_008(A, B, &(id.clone() + &uetr(1))).replace(">M<", ">N<"));
        expect_no_status(&answer("N"), "AM05");
        expect(&answer("M"), PAID);
        hold(a, b, pacs_008(A, B, &(id.clone() + &uetr(2))));
        expect_no_status(&answer("M"), "CH21");
    });
}

#[test]
fn an_answer_ends_only_the_hold_that_it_names() {
    with_banks(|[a, b, c]| {
        let (ids, named) = (original(&uetr(1)), hold(a, b, pacs_008(A, B, &uetr(1))));
        let accept = |parts: &[&str]| send(b, &pacs_002("ACCP", parts));
        expect_no_status(&accept(&[&about("M", "009"), &ids]), "FF01");
        expect_no_status(&accept(&[&ids, &agents(B, C)]), "AM05");
        expect_no_status(&accept(&[&ids, &amount("USD", "5.00")]), "AM09");
        hold(c, b, pacs_008(C, B, &uetr(1)).replace("EUR", "USD"));
        expect_no_status(&accept(&[&ids]), "AM05");
        expect(&accept(&[&ids, &agents(B, A)]), PAID);
        expect(&named.join().unwrap(), PAID);
        expect(&send(c, &pacs_028(&[&ids])), "<TxSts>PDNG<");
    });
}

#[test]
fn a_payee_cannot_relabel_its_payers_debit() {
    // Later versions refuse such an accept.
    let (net, banks) = (super::start_net_in(switchyard_types::FormatVersion::V3), Banks::new());
    let [a, b] = [0, 1].map(|member| banks.start(&net.folder, member, &member.to_string()));
    let ids = element("EndToEndId", "ORDER-1") + &uetr(1);
    let paying = hold(&a, &b, pacs_008(A, B, &ids));
    let hold = await_inbox_message(&b, &mut "0".into(), &ids)["hold"].as_str().unwrap().parse().unwrap();
    let mut forged = Line::from(Transfer {
        from: AccountId(0),
        to: AccountId(1),
        amount: 500,
        reference: "ORDER-2".into(),
    });
    forged.detail.tag = Some([2; 16]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(1)));
        let answered = client.answer_hold(&key, hold, Some(forged), HoldAnswer::Accept(None)).await;
        assert!(answered.unwrap().outcome.is_success());
    });
    expect(&paying.join().unwrap(), PAID);
    for report in ["statement?since=2020-01-01", "notifications"] {
        expect(&a.get(&format!("/v1/iso20022/accounts/0/{report}")).body, &element("Refs", &ids));
    }
    for path in ["/v1/feed", "/v1/accounts/0/statement?since=2020-01-01"] {
        let entries = a.get(path).body;
        assert!(entries.contains("debit") && !entries.contains("ORDER-2"), "{entries}");
    }
}

#[test]
fn an_answer_may_copy_the_agents_of_its_payment() {
    with_banks(|[a, b, _]| {
        hold(a, b, pacs_008(A, B, &uetr(1)));
        expect(&send(b, &pacs_002("ACCP", &[&original(&uetr(1)), &agents(A, B)])), PAID);
    });
}

/// A pays B by a pacs.008 with the `TxId` T-1, in which C has the `role`.
fn pay_with_third_bank([a, b, _]: &[Adapter; 3], role: &str) {
    let message = pacs_008(A, B, &(element("TxId", "T-1") + &uetr(1)));
    hold(a, b, message.replace("</CdtTrfTxInf>", &(agent(role, C) + "</CdtTrfTxInf>")));
    expect(&send(b, &pacs_002("ACCP", &[&original(&uetr(1))])), PAID);
}

#[test]
fn a_payers_enquiry_is_compared_with_all_of_its_instant_payment() {
    with_banks(|banks @ [a, ..]| {
        pay_with_third_bank(banks, "CdtrAgt");
        let other = original(&(element("TxId", "T-2") + &uetr(1)));
        expect_no_status(&send(a, &pacs_028(&[&other, &agents(A, B)])), "AM05");
        let end = element("OrgnlTxRef", &agent("CdtrAgt", C));
        expect(&send(a, &pacs_028(&[&original(&uetr(1)), &agent("InstgAgt", A), &end])), PAID);
    });
}

#[test]
fn a_bank_is_not_told_that_a_payment_which_it_has_passed_on_is_unknown() {
    with_banks(|banks @ [a, ..]| {
        pay_with_third_bank(banks, "DbtrAgt");
        let start = element("OrgnlTxRef", &agent("DbtrAgt", C));
        expect_no_status(&send(a, &pacs_028(&[&original(&uetr(1)), &start])), "CH21");
    });
}

#[test]
fn a_standby_confirms_no_enquiry_with_another_transaction_id() {
    let (net, banks) = (start_net(), Banks::new());
    let ids = |id| element("TxId", id) + &uetr(1);
    let _b = banks.start(&net.folder, 1, "b");
    expect(&send(&banks.start(&net.folder, 0, "first"), &pacs_009(A, B, &ids("T-1"))), PAID);
    let enquiry = pacs_028(&[&original(&ids("T-2")), &agents(A, B)]);
    assert!(
        !send(&banks.start(&net.folder, 0, "standby"), &enquiry).contains(PAID),
        "it confirms another payment"
    );
}

#[test]
fn an_answer_that_also_rejects_its_payment_accepts_nothing() {
    with_banks(|[a, b, c]| {
        let answers = |both: [(&str, String); 2]| {
            let [first, second] = both.map(|(status, parts)| parts + &element("TxSts", status));
            let message = pacs_002("", &["PARTS"]).replace("PARTS<TxSts></TxSts>", "PARTS");
            send(b, &message.replace("PARTS", &format!("{first}</TxInfAndSts><TxInfAndSts>{second}")))
        };
        let ids = |id| element("TxId", id);
        let to = |payer, id| original(&ids(id)) + &agents(B, payer);
        let debtor = element("OrgnlTxRef", &agent("DbtrAgt", "AAAADEFFXXX"));
        for (id, more, rejection) in [
            ("1", String::new(), to(A, "1") + &debtor),
            ("2", String::new(), original(&ids("2")) + &agents(A, B)),
            ("3", uetr(1), to(A, "3")),
        ] {
            let paying = hold(a, b, pacs_008(A, B, &(ids(id) + &more)));
            let acceptance = to(A, id) + &original(&more);
            expect(&answers([("ACCP", acceptance.clone()), ("RJCT", rejection)]), "another TxSts");
            send(b, &pacs_002("RJCT", &[&acceptance]));
            expect(&paying.join().unwrap(), &rejected("MS03"));
        }

        let paying = [(a, A), (c, C)].map(|(payer, bic)| hold(payer, b, pacs_008(bic, B, &ids("4"))));
        answers([("ACCP", to(A, "4")), ("RJCT", to(C, "4"))]);
        let [first, second] = paying.map(|its| its.join().unwrap());
        expect(&first, PAID);
        expect(&second, &rejected("MS03"));
    });
}

#[test]
fn a_return_counts_only_against_the_payment_that_agrees_with_all_of_it() {
    with_banks(|[a, b, _]| {
        let (id, named) = (element("TxId", "7"), |message: String, id| message.replace(">M<", id));
        let both = element("EndToEndId", "X") + &id + &uetr(1);
        expect(&send(a, &named(pacs_009(A, B, &id), ">RETAIL<")), PAID);
        expect(&send(a, &named(pacs_009(A, B, &both), ">TREASURY<")), PAID);
        let give_back = |parts: &[&str]| send(b, &pacs_004(B, A, &(element("RtrId", "R") + &parts.concat())));
        for (parts, reason) in [
            ([about("TREASURY", "009"), original(&id)], "AM05"),
            ([about("RETAIL", "008"), original(&id)], "AM05"),
            ([String::new(), original(&id)], "CH21"),
            ([original(&element("EndToEndId", "Y")), original(&uetr(1))], "AM05"),
            ([original(&element("TxId", "8")), original(&uetr(1))], "AM05"),
        ] {
            expect(&give_back(&[&parts[0], &parts[1]]), &rejected(reason));
        }
        expect(&give_back(&[&about("TREASURY", "009"), &original(&both)]), SETTLED);
        let order = serde_json::json!({"from": 0, "to": 1, "amount": "1.00", "currency": "EUR"});
        a.pay("5b0e7c1a-3d42-4f6e-9a10-000000000002", &order).json(200);
        expect(&give_back(&[&about("NONE", "008"), &original(&uetr(2))]), SETTLED);
        let retail = element("RtrId", "S") + &about("RETAIL", "009") + &original(&id);
        expect(&send(b, &pacs_004(B, A, &retail)), SETTLED);
    });
}

/// The `TxId` 7 has a pacs.008 without a UETR, and a pacs.009 with one. The payee loses its inbox, and the payer is away. These
/// are the replies to one return, under each of the original's `ids` in turn.
fn returns_after_a_lost_inbox(is_instant: bool, ids: [&str; 2]) -> [String; 2] {
    let (net, banks, id) = (start_net(), Banks::new(), element("TxId", "7"));
    let [a, b] = [0, 1].map(|member| banks.start(&net.folder, member, &member.to_string()));
    if is_instant {
        let paying = hold(&a, &b, pacs_008(A, B, &id));
        send(&b, &pacs_002("ACCP", &[&original(&id), &agents(B, A)]));
        expect(&paying.join().unwrap(), PAID);
    } else {
        expect(&send(&a, &pacs_009(A, B, &id)), PAID);
    }
    expect(&send(&a, &pacs_009(A, B, &(id + &uetr(1)))), PAID);
    drop((a, b));
    for file in ["inbox.db", "inbox.db-wal"] {
        std::fs::remove_file(net.folder.path(format!("1/data/{file}"))).ok();
    }
    let b = banks.start(&net.folder, 1, "1");
    ids.map(|ids| send(&b, &pacs_004(B, A, &(element("RtrId", "R") + &original(ids)))))
}

#[test]
fn a_return_is_paid_once_although_the_inbox_has_lost_its_original_and_a_namesake() {
    let (id, both) = (element("TxId", "7"), element("TxId", "7") + &uetr(1));
    let [first, second] = returns_after_a_lost_inbox(false, [&id, &both]);
    expect(&first, "<TxSts>PDNG<");
    expect(&second, PAID);
    let [first, second] = returns_after_a_lost_inbox(true, [&id, &both]);
    expect(&first, PAID);
    expect(&second, &rejected("AM05"));
}

/// A known issue. Nobody sends a pacs.008 again, and a return's key does not lead from a `TxId` to a UETR.
#[test]
#[should_panic(expected = "it is paid twice")]
fn known_bug_a_return_that_is_repeated_without_its_uetr_counts_against_a_lost_namesake() {
    let (id, both) = (element("TxId", "7"), element("TxId", "7") + &uetr(1));
    let [first, second] = returns_after_a_lost_inbox(true, [&both, &id]);
    expect(&first, PAID);
    assert!(!second.contains(PAID), "it is paid twice");
}

#[test]
fn a_message_that_names_two_payees_is_refused_whatever_accounts_they_have() {
    let (net, mut banks) = (start_net(), Banks::new());
    banks.directory = banks.entry(A, 0) + &banks.entry(B, 1) + &banks.entry_with(C, 2);
    let [a, _b] = [0, 1].map(|member| banks.start(&net.folder, member, &member.to_string()));
    let dollars = pacs_009(A, B, &uetr(1)).replace("EUR", "USD");
    let with_header = |payee| dollars.replace("</GrpHdr>", &(agent("InstdAgt", payee) + "</GrpHdr>"));
    expect(&send(&a, &with_header(C)), &rejected("RC01"));
    expect(&send(&a, &with_header(B)), PAID);
}
