//! What shows a payment's group header: its digest from version 5 on, and before that the mark in its submission's id. Release
//! 0.7.0 has set no mark, so nothing may be guessed of its payments.

use switchyard_types::*;

use super::iso_banks::*;
use super::messages::{expect, rejected, send};
use super::service::Http;
use super::{eventually, start_net, start_net_in};
use crate::fixture::{Folder, Net};
use crate::pruned::{prune_once, pruning_net};
use crate::{OPENING, balance};

const PAID: &str = "<TxSts>ACSC<";
const PENDING: &str = "<TxSts>PDNG<";

#[derive(Clone, Copy, PartialEq)]
enum Payer {
    Present,
    BeforeVersion5,
    Release070,
}

fn dated(payee: &str, day: &str) -> String {
    pacs_009(A, payee, &element("TxId", "1"))
        .replace("</GrpHdr>", &(element("IntrBkSttlmDt", day) + "</GrpHdr>"))
}

impl Payer {
    const MARKING: [Self; 2] = [Self::Present, Self::BeforeVersion5];

    fn net(self) -> Net {
        if self == Self::Present { start_net() } else { start_net_in(FormatVersion::V4) }
    }

    /// For release 0.7.0, it brings the `message` that has been [paid](Self::prepare) to its `payee`.
    fn deliver(self, payee: &Http, message: &str) {
        if self != Self::Release070 {
            return;
        }
        let line = eventually(|| payee.get("/v1/iso20022/missing").json(200)["payments"].get(0).cloned());
        let tag = hex::decode(line["tag"].as_str().unwrap().replace('-', "")).unwrap();
        let (place, salt) = (
            ["height", "index"].map(|name| line[name].as_u64().unwrap()),
            blake3::keyed_hash(&[0; 32], &tag),
        );
        let body = encode(&(place[0], place[1] as u32, salt.as_bytes(), message));
        // A delivery is answered without a length, which this client calls an error.
        payee
            .with("content-type", "application/octet-stream")
            .call("POST", "/v1/peer/redeliveries", &body)
            .ok();
        await_inbox_message(payee, &mut "0".into(), "TxId");
    }

    /// For release 0.7.0, it makes the submission with which that pays A's `message` to A or B.
    fn prepare(self, folder: &Folder, message: &str) {
        if self != Self::Release070 {
            return;
        }
        let (payee, to) = if message.contains(B) { (B, 1) } else { (A, 0) };
        let within = |name: &str| {
            Some(message.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>"))?.0)
        };
        let tag =
            within("UETR").map(|uetr| hex::decode(uetr.replace('-', "")).unwrap()).unwrap_or_else(|| {
                let parts: &[&[u8]] = &[b"AAAADEFFXXX", within("TxId").unwrap().as_bytes()];
                let mut tag = blake3::hash(&encode(&("switchyard adapter 1 transaction", parts))).as_bytes()
                    [..16]
                    .to_vec();
                (tag[6], tag[8]) = (tag[6] & 0x0f | 0x40, tag[8] & 0x3f | 0x80);
                tag
            });
        let essence = element("CdtTrfTxInf", &within("CdtTrfTxInf").unwrap().replace('\'', "\""));
        let digest =
            blake3::keyed_hash(blake3::keyed_hash(&[0; 32], &tag).as_bytes(), &encode(&(A, payee, essence)));
        let line = Line {
            transfer: Transfer {
                from: AccountId(0),
                to: AccountId(to),
                amount: 500,
                reference: String::new(),
            },
            detail: LineDetail {
                tag: tag.try_into().ok(),
                digest: Some(Digest(digest.into())),
                ..Default::default()
            },
        };
        folder.with_client(async |client, keys| {
            let fence = Some(client.raise_fence(&*keys, AccountId(0)).await.unwrap().0.number);
            let (terms, action) = (Terms { fence, ..client.terms() }, Action::Lines(vec![line]));
            client.pay_unnamed(&*keys, terms, &action, &[], |_| Ok(())).await.unwrap();
        });
    }
}

fn pay_and_deliver(bank: &Http, message: &str) {
    eventually(|| Some(send(bank, message)).filter(|it| it.contains(PAID) && !it.contains("undelivered")));
}

/// The standby's reply to the second of two equal transfers, which were both due when the first was paid.
fn next_days_reply(payer: Payer, payee: &str) -> String {
    let (net, banks) = (payer.net(), Banks::new());
    let b = banks.start(&net.folder, 1, "b");
    payer.prepare(&net.folder, &dated(payee, "2025-01-06"));
    let first = banks.start(&net.folder, 0, "first");
    payer.deliver(if payee == B { &b } else { &first }, &dated(payee, "2025-01-06"));
    pay_and_deliver(&first, &dated(payee, "2025-01-06"));
    drop(first);
    let standby = banks.start(&net.folder, 0, "standby");
    eventually(|| {
        Some(send(&standby, &dated(payee, "2025-01-07"))).filter(|reply| !reply.contains("undelivered"))
    })
}

#[test]
fn a_standby_rejects_the_next_days_equal_transfer() {
    Payer::MARKING.into_iter().for_each(|payer| expect(&next_days_reply(payer, B), &rejected("AM05")));
}

/// The payee's word for the first date is not enough for a rejection.
#[test]
fn a_standby_neither_pays_nor_rejects_the_next_days_equal_transfer_after_0_7_0() {
    let reply = next_days_reply(Payer::Release070, B);
    [PENDING, "has been paid once"].iter().for_each(|part| expect(&reply, part));
}

#[test]
fn a_standby_tells_a_late_payment_from_the_next_days() {
    Payer::MARKING.into_iter().for_each(|payer| expect(&next_days_reply(payer, A), &rejected("AM05")));
}

#[test]
fn a_standby_tells_a_late_payment_of_0_7_0_from_the_next_days() {
    let reply = next_days_reply(Payer::Release070, A);
    assert!(!reply.contains("This repeats"), "the second day's payment has passed for a repeat");
    expect(&reply, PENDING);
}

#[test]
fn a_standby_does_not_take_the_payees_silence_for_agreement() {
    let taken = rejected("AM05");
    for (payer, status) in
        [(Payer::Release070, PENDING), (Payer::BeforeVersion5, &taken), (Payer::Present, &taken)]
    {
        let (net, banks) = (payer.net(), Banks::new());
        payer.prepare(&net.folder, &dated(B, "2025-01-06"));
        let both = [(0, "first"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        payer.deliver(&both[1], &dated(B, "2025-01-06"));
        pay_and_deliver(&both[0], &dated(B, "2025-01-06"));
        drop(both);
        let standby = banks.start(&net.folder, 0, "standby");
        expect(&send(&standby, &dated(B, "2025-01-07")), status);
        let _b = banks.start(&net.folder, 1, "b");
        pay_and_deliver(&standby, &dated(B, "2025-01-06"));
        assert_eq!(balance(&net.folder, 1), OPENING + 500);
    }
}

fn expect_no_invented_uetr(payer: Payer) {
    let (net, banks) = (payer.net(), Banks::new());
    payer.prepare(&net.folder, &dated(A, "2025-01-06"));
    let first = banks.start(&net.folder, 0, "first");
    payer.deliver(&first, &dated(A, "2025-01-06"));
    [dated(A, "2025-01-06"), pacs_009(A, A, &uetr(1))].iter().for_each(|one| pay_and_deliver(&first, one));
    drop(first);
    let standby = banks.start(&net.folder, 0, "standby");
    let statement = standby.get("/v1/iso20022/accounts/0/statement?since=2020-01-01").body;
    expect(&statement, &uetr(1));
    assert!(!statement.replace(&uetr(1), "").contains("<UETR>"), "the statement invents a UETR");
}

#[test]
fn a_statement_without_the_message_gives_no_uetr_that_the_payment_never_had() {
    Payer::MARKING.into_iter().for_each(expect_no_invented_uetr);
}

#[test]
fn a_statement_without_the_message_gives_no_uetr_that_a_payment_of_0_7_0_never_had() {
    expect_no_invented_uetr(Payer::Release070);
}

/// The first adapter keeps the copy of this `message`, but cannot sign it.
fn try_in_vain(banks: &Banks, folder: &Folder, message: &str) {
    let first = banks.start(folder, 0, "first");
    let lock = rusqlite::Connection::open(folder.path("first/data/signed.db")).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    expect(&send(&first, message), PENDING);
    drop((first, lock));
    super::service::let_go_of(&folder.path("first/data/signed.db"));
}

#[test]
fn the_copy_of_a_try_that_has_not_paid_rejects_no_message_that_has() {
    for (payer, parts) in [
        (Payer::Release070, [PENDING, "has been paid once"]),
        (Payer::BeforeVersion5, [&rejected("AM05"), "another date"]),
        (Payer::Present, [&rejected("AM05"), "another payment has this key"]),
    ] {
        let (net, banks, paid) = (payer.net(), Banks::new(), dated(B, "2025-01-07"));
        let b = banks.start(&net.folder, 1, "b");
        try_in_vain(&banks, &net.folder, &dated(B, "2025-01-06"));
        payer.prepare(&net.folder, &paid);
        payer.deliver(&b, &paid);
        pay_and_deliver(&banks.start(&net.folder, 0, "standby"), &paid);
        let first = banks.start(&net.folder, 0, "first");
        let reply = eventually(|| Some(send(&first, &paid)).filter(|it| !it.contains("PDNG")));
        [PAID, "This repeats"].iter().for_each(|part| expect(&reply, part));
        let reply = send(&first, &dated(B, "2025-01-06"));
        parts.iter().for_each(|part| expect(&reply, part));
        assert_eq!(balance(&net.folder, 1), OPENING + 500);
    }
}

fn expect_the_inbox_message_that_has_paid(payer: Payer) {
    let (net, banks, paid) = (payer.net(), Banks::new(), dated(A, "2025-01-07"));
    try_in_vain(&banks, &net.folder, &dated(A, "2025-01-06"));
    payer.prepare(&net.folder, &paid);
    let standby = banks.start(&net.folder, 0, "standby");
    payer.deliver(&standby, &paid);
    expect(&send(&standby, &paid), PAID);
    drop(standby);

    let first = banks.start(&net.folder, 0, "first");
    let feed = first.get("/v1/feed").json(200);
    let tag = feed["entries"].as_array().unwrap().iter().find_map(|entry| entry["tag"].as_str()).unwrap();
    let peer = first.with("content-type", "application/octet-stream");
    // A delivery is answered without a length, which this client calls an error.
    peer.call("POST", "/v1/peer/reminders", &hex::decode(tag.replace('-', "")).unwrap()).ok();
    assert!(
        !inbox(&first, "after=0").to_string().contains("2025-01-06"),
        "the inbox message has the unpaid try's date"
    );
    if payer == Payer::Release070 {
        // Only the standby's message has shown which of the two has paid.
        return [paid, dated(A, "2025-01-06")].iter().for_each(|one| expect(&send(&first, one), PENDING));
    }
    pay_and_deliver(&first, &paid);
    drop(first);
    for file in ["inbox.db", "inbox.db-wal"] {
        std::fs::remove_file(net.folder.path(format!("first/data/{file}"))).unwrap();
    }
    await_inbox_message(&banks.start(&net.folder, 0, "first"), &mut "0".into(), "2025-01-07");
}

#[test]
fn a_reminder_brings_only_the_try_that_has_paid() {
    Payer::MARKING.into_iter().for_each(expect_the_inbox_message_that_has_paid);
}

#[test]
fn a_reminder_brings_only_the_try_that_0_7_0_has_paid() {
    expect_the_inbox_message_that_has_paid(Payer::Release070);
}

fn amend_after_the_old_account_has_gone_to_a_customer(payer: Payer) {
    let (net, mut banks, token) = (start_net(), Banks::new(), "t".repeat(32));
    payer.prepare(&net.folder, &pacs_009(A, B, &uetr(1)));
    let both = [(0, "first"), (1, "lost")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    pay_and_deliver(&both[0], &pacs_009(A, B, &uetr(1)));
    drop(both);
    let key = crate::new_key(&net.folder, "customer.key");
    net.folder.run(&format!("account rekey 0 --member 0 --public-key {key}")).done();
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let with_caller = |line: &str| {
        net.folder.write("a/token", &token);
        net.folder.write("a/adapter.toml", "[[callers]]\ntoken_file = 'token'\naccounts = '8'");
        net.folder.command(line)
    };
    let adapter = banks.launch(with_caller, &net.folder, 0, "a");
    let (a, amended) = (
        adapter.with("authorization", &format!("Bearer {token}")),
        pacs_009(A, B, &uetr(1)).replace("5.00", "6.00"),
    );
    await_status(&a, 200);
    expect(&send(&a, &amended), &rejected("AM05"));
    let _b = banks.start(&net.folder, 1, "b");
    assert!(!send(&a, &amended).contains(PAID), "the amended message has paid again");
}

#[test]
fn an_amended_message_pays_nothing_although_the_old_account_has_gone_to_a_customer() {
    amend_after_the_old_account_has_gone_to_a_customer(Payer::Present);
}

#[test]
fn an_amended_message_of_0_7_0_pays_nothing_although_the_old_account_has_gone_to_a_customer() {
    amend_after_the_old_account_has_gone_to_a_customer(Payer::Release070);
}

#[test]
fn a_reminder_brings_a_repeat_that_has_the_uetr_and_another_date() {
    let (net, banks) = (start_net(), Banks::new());
    for (dir, day) in [("first", "2025-01-06"), ("standby", "2025-01-07")] {
        let message = dated(A, day).replace(&element("TxId", "1"), &uetr(1));
        pay_and_deliver(&banks.start(&net.folder, 0, dir), &message);
    }
    for file in ["inbox.db", "inbox.db-wal"] {
        std::fs::remove_file(net.folder.path(format!("standby/data/{file}"))).unwrap();
    }
    await_inbox_message(&banks.start(&net.folder, 0, "standby"), &mut "0".into(), &uetr(1));
}

#[test]
fn a_message_of_0_7_0_from_an_account_that_its_payee_has_never_listed_is_missing() {
    let (net, mut banks) = (start_net(), Banks::new());
    Payer::Release070.prepare(&net.folder, &pacs_009(A, B, &uetr(1)));
    // The comparison has passed the first payment once it lists this one.
    expect(&send(&banks.start(&net.folder, 0, "a"), &pacs_009(A, B, &uetr(2))), "undelivered");
    banks.directory = banks.directory.replace("EUR = 0", "EUR = 8");
    let b = banks.start(&net.folder, 1, "b");
    let missing = || b.get("/v1/iso20022/missing").json(200)["payments"].as_array().unwrap().len();
    assert_eq!(
        eventually(|| Some(missing()).filter(|count| *count > 0)),
        2,
        "the payment of 0.7.0 is left out"
    );
}

/// B accepts two instant payments, of which the first has no UETR. Its adapter then lacks their holds, and their
/// inbox messages too unless it `has_inbox_messages`. `between` runs before the accepts. Gives B's camt.054 and camt.053.
fn entries_without_holds(
    mut net: Net,
    has_inbox_messages: bool,
    between: impl FnOnce(&mut Net),
) -> [String; 2] {
    let (mut banks, folder, all) = (Banks::new(), &net.folder, [element("TxId", "1"), uetr(1)]);
    banks.directory = banks.directory.replace("EUR", "XXX");
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(folder, member, dir));
    let paying = all.each_ref().map(|ids| hold(&a, &b, pacs_008(A, B, ids).replace("EUR", "XXX")));
    between(&mut net);
    let folder = &net.folder;
    let last = folder.run("transfer --from 8 --to 9 --amount 1").done()["height"].take();
    let since = folder.run(&format!("block {last}")).done()["time"].take();
    for (ids, paying) in all.iter().zip(paying) {
        expect(&send(&b, &pacs_002("ACCP", &[&original(ids), &agents(B, A)])), PAID);
        expect(&paying.join().unwrap(), PAID);
    }
    drop((a, b));
    // The adapter must drop them itself, or it would take its index for damaged.
    let early = format!("DELETE FROM lines WHERE place < {last} << 16");
    let early = format!("CREATE TRIGGER early AFTER UPDATE ON span BEGIN {early}; END");
    super::service::edit_database(&folder.path("b/data/index.db"), &early);
    for file in ["inbox.db", "inbox.db-wal"].iter().filter(|_| !has_inbox_messages) {
        std::fs::remove_file(folder.path(format!("b/data/{file}"))).unwrap();
    }
    let b = banks.start(folder, 1, "b");
    ["notifications".into(), format!("statement?since={}", since.as_str().unwrap())].map(|path: String| {
        let entries = b.get(&format!("/v1/iso20022/accounts/1/{path}")).body;
        assert_eq!(entries.matches("<Ntry>").count(), 2, "{entries}");
        assert!(!entries.replace(&uetr(1), "").contains("<UETR>"), "an entry invents a UETR");
        entries
    })
}

#[test]
fn an_entry_has_only_its_true_uetr_although_the_index_begins_after_its_hold() {
    entries_without_holds(Net::start(1000), false, |_| ()).iter().for_each(|its| expect(its, &uetr(1)));
}

#[test]
fn an_entry_has_only_its_true_uetr_although_its_hold_is_pruned() {
    let net = pruning_net(FormatVersion::NEWEST);
    entries_without_holds(net, true, prune_once).iter().for_each(|its| expect(its, &uetr(1)));
}

/// A known issue: neither the hold's line nor its inbox message is left to show that the tag is a UETR.
#[test]
#[should_panic(expected = "the entry lacks its UETR")]
fn an_entry_has_only_its_true_uetr_although_its_hold_is_pruned_and_its_inbox_message_is_lost() {
    let entries = entries_without_holds(pruning_net(FormatVersion::NEWEST), false, prune_once);
    assert!(entries.iter().all(|its| its.contains(&uetr(1))), "the entry lacks its UETR");
}
