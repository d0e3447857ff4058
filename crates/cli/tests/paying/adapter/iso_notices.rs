//! Requests to cancel a payment, and their answers.

use serde_json::Value;
use switchyard_crypto::{Context, Purpose};
use switchyard_types::{AccountId, TestKey, encode};

use super::iso_banks::{A, B, Banks, C, pacs_009, uetr};
use super::messages::{SETTLED, expect, message, send};
use super::service::{Adapter, Http};
use super::{eventually, start_net};
use crate::fixture::Net;
use crate::{OPENING, balance};

const DELIVERED: &str = "<StsCd>COMP<";

fn sample(kind: &str) -> String {
    std::fs::read_to_string(format!("../adapter/samples/camt.{kind}.xml")).unwrap()
}

fn read(bank: &Http, cursor: &mut String) -> Vec<Value> {
    let page = bank.get(&format!("/v1/iso20022/notices?after={cursor}")).json(200);
    *cursor = page["cursor"].as_str().unwrap().into();
    page["notices"].as_array().unwrap().iter().map(|notice| notice["message"].clone()).collect()
}

/// The first bank has paid the second the sample's 10.50.
fn pay(net: &Net, banks: &Banks) -> [Adapter; 2] {
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    std::thread::scope(|scope| {
        let paid = scope.spawn(|| send(&a, &message("008", 0)));
        b.get("/v1/iso20022/inbox?wait=60").json(200);
        expect(&send(&a, &sample("056")), "NOOR");
        expect(&send(&b, &message("002", 0)), "<TxSts>ACSC<");
        expect(&paid.join().unwrap(), SETTLED);
    });
    [a, b]
}

#[test]
fn a_recall_names_a_settled_payment_of_its_sender_and_ends_in_a_refusal_or_a_return() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], c) = (pay(&net, &banks), banks.start(&net.folder, 2, "c"));
    let (recall, refusal, [mut at_a, mut at_b]) =
        (sample("056"), sample("029"), ["0-0"; 2].map(String::from));
    let swapped = |text: &str| text.replace(A, "?!").replace(B, A).replace("?!", B);
    for (sender, text, reason) in [
        (&a, recall.replace("-000000000000", "-000000000001"), "NOOR"),
        (&a, recall.replace(B, C), "NOOR"),
        (&b, swapped(&recall), "NOOR"),
        (&a, swapped(&refusal), "NOOR"),
        (&b, recall.clone(), "AG01"),
        (&c, recall.clone(), "AG01"),
        (&a, recall.replace("10.50", "10.51"), "AM09"),
        (&a, recall.replace(B, "ZZZZDEFF"), "RC01"),
        (&a, recall.replace("OrgnlUETR", "OrgnlTxId"), "CH21"),
        (&a, recall.replace("<TxInf>", "<OrgnlGrpInfAndCxl/><TxInf>"), "AG03"),
        (&a, recall.replace("<TxInf>", "<TxInf/><TxInf>"), "FF01"),
    ] {
        expect(&send(sender, &text), &format!("<Cd>{reason}<"));
    }
    // Anybody can reach a bank's adapter, and read a UETR from the chain.
    let stranger = b.with("content-type", "application/octet-stream");
    stranger.call("POST", "/v1/peer/notices", recall.as_bytes()).unwrap().fails(403, "forbidden");
    assert!(read(&b, &mut at_b).is_empty());

    (0..2).for_each(|_| expect(&send(&a, &recall), DELIVERED));
    assert_eq!(read(&b, &mut at_b), [&*recall]);
    expect(&send(&b, &refusal), DELIVERED);
    assert_eq!(read(&a, &mut at_a), [refusal]);
    assert_eq!(balance(&net.folder, 1), OPENING + 1050);

    let again = |number: u32| recall.replace("C-56", &format!("C-{number}"));
    (1..16).for_each(|number| expect(&send(&a, &again(number)), DELIVERED));
    expect(&send(&a, &again(16)), "at most 16");
    assert_eq!(read(&b, &mut at_b).len(), 15);
    expect(&send(&b, &message("004", 0)), SETTLED);
    assert_eq!(balance(&net.folder, 1), OPENING);
}

#[test]
fn a_recall_outlasts_both_adapters_and_its_repeat_mends_a_lost_database() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], recall, mut cursor) = (pay(&net, &banks), sample("056"), "0-0".to_string());
    drop(b);
    expect(&send(&a, &recall), "<StsCd>PDNG<");
    drop(a);
    let (a, b) = (banks.start(&net.folder, 0, "a"), banks.start(&net.folder, 1, "b"));
    assert_eq!(eventually(|| read(&b, &mut cursor).pop()), recall);

    drop(b);
    let b = banks.start(&net.folder, 1, "new");
    expect(&send(&a, &recall), DELIVERED);
    assert_eq!(read(&b, &mut cursor), [recall]);
}

#[test]
fn a_delivered_recall_comes_again_by_itself_to_a_bank_that_has_lost_its_database() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], recall) = (pay(&net, &banks), sample("056"));
    expect(&send(&a, &recall), DELIVERED);
    drop(b);
    let await_recall = |dir| {
        let b = banks.start(&net.folder, 1, dir);
        assert_eq!(eventually(|| read(&b, &mut "0-0".into()).pop()), recall);
    };
    await_recall("new");
    drop(a);
    let _restarted = banks.start(&net.folder, 0, "a");
    await_recall("newer");
}

/// At first only the sender's directory has its new account.
#[test]
fn a_pending_recall_outlasts_a_new_account_and_a_refusal() {
    let (net, mut banks) = (start_net(), Banks::new());
    let ([a, b], recall) = (pay(&net, &banks), sample("056"));
    banks.directory = banks.directory.replace("EUR = 0,", "EUR = 8,");
    drop(a);
    let a = banks.start(&net.folder, 0, "a");
    expect(&send(&a, &recall), "<StsCd>PDNG<");
    drop((a, b));
    banks.directory = banks.directory.replace("EUR = 8, USD = 4", "EUR = 16, USD = 12");
    let (_a, b) = (banks.start(&net.folder, 0, "a"), banks.start(&net.folder, 1, "b"));
    assert_eq!(eventually(|| read(&b, &mut "0-0".into()).pop()), recall);
}

#[test]
fn a_recall_in_utf_16_is_listed_as_utf_8_and_the_list_can_begin_now() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], recall, mut cursor) = (pay(&net, &banks), sample("056"), "now".to_string());
    expect(&send(&a, &recall.replace("C-56", "C-55")), DELIVERED);
    assert!(read(&b, &mut cursor).is_empty() && recall.contains("UTF-8"));
    let wide = format!("\u{feff}{}", recall.replace("UTF-8", "UTF-16"));
    let wide = Vec::from_iter(wide.encode_utf16().flat_map(u16::to_le_bytes));
    expect(&a.call("POST", "/v1/iso20022/messages", &wide).unwrap().body, DELIVERED);
    assert_eq!(read(&b, &mut cursor), [recall]);
}

#[test]
fn one_banks_recalls_leave_room_for_the_next_bank_of_a_chain() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], c) = (pay(&net, &banks), banks.start(&net.folder, 2, "c"));
    expect(&send(&b, &pacs_009(B, C, &uetr(0))), SETTLED);
    (0..16).for_each(|number| {
        expect(&send(&a, &sample("056").replace("C-56", &format!("C-{number}"))), DELIVERED)
    });
    expect(&send(&c, &sample("029").replace(B, C).replace(A, B)), DELIVERED);
}

#[test]
fn a_stranger_learns_nothing_of_a_payment_from_the_routes_for_peers() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, b] = pay(&net, &banks);
    let height = a.pay("key", &super::json::order(0, 2, "1.00")).json(200)["height"].as_u64().unwrap();
    let ask = |bank: &Http, route: &str, body: Vec<u8>| {
        let stranger = bank.with("content-type", "application/octet-stream");
        let reply = stranger.call("POST", &format!("/v1/peer/{route}"), &body).unwrap();
        (reply.status, reply.body)
    };
    for text in [String::new(), message("008", 0)] {
        let at = |height: u64| ask(&a, "redeliveries", encode(&(height, 0u32, [0u8; 32], &text)));
        (1..=height).for_each(|height| assert_eq!(at(height), at(1_000_000)));
    }
    let unsigned = |text: String| ask(&b, "notices", encode(&(0u32, [0u8; 32], [0u8; 64], text)));
    let answers = [("", ""), ("10.50", "10.51"), ("-000000000000", "-000000000001")]
        .map(|(old, new)| unsigned(sample("056").replace(old, new)));
    assert!(answers.iter().all(|its| *its == answers[0] && its.0 == 403), "{answers:?}");
}

#[test]
fn a_recall_bears_the_signature_of_its_senders_account_and_needs_that_of_its_present_key() {
    let (net, banks) = (start_net(), Banks::new());
    let ([a, b], recall) = (pay(&net, &banks), sample("056"));
    let genesis = switchyard_client::Network::load(&net.folder.path("")).unwrap().genesis;
    let key = |account| genesis.test.unwrap().key(TestKey::Account(AccountId(account)));
    let context = Context::new(Purpose::Notice, &genesis.id());
    let signed = |account: u32, text: &str| {
        encode(&(account, blake3::derive_key("switchyard adapter 1 notice", text.as_bytes())))
    };
    expect(&send(&a, &recall), DELIVERED);
    let by = b.get("/v1/iso20022/notices").json(200)["notices"][0]["signed_by"].take();
    assert_eq!((&by["account"], &by["key"]), (&0.into(), &key(0).public_key().to_string().into()));
    assert_eq!(by["signature"], hex::encode(key(0).sign(&context, &signed(0, &recall)).0));
    assert!(by["height"].is_u64());

    let (other, peer) = (recall.replace("C-56", "C-57"), b.with("content-type", "application/octet-stream"));
    let post = |account: u32, signer: u32, text: &str| {
        let signature = key(signer).sign(&context, &signed(account, text));
        let body = encode(&(account, key(signer).public_key(), signature, &other));
        peer.call("POST", "/v1/peer/notices", &body).unwrap().status
    };
    // Another bank's account, another account's key, and the signature of another text.
    assert_eq!([post(2, 2, &other), post(0, 2, &other), post(0, 0, &recall)], [403; 3]);
    assert_eq!(post(0, 0, &other), 204);
    net.folder.run(&format!("account rekey 0 --member 0 --public-key {}", key(8).public_key())).done();
    assert_eq!(post(0, 0, &other), 403, "a replaced key still signs");
    expect(&send(&a, &recall.replace("C-56", "C-58")), DELIVERED);
}
