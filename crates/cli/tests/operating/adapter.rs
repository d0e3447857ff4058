//! A bank's adapter across a recovery that undoes its payments and its fences.

#[allow(dead_code, reason = "the payers' tests use the rest")]
#[path = "../paying/adapter/iso_banks/mod.rs"]
pub mod iso_banks;
#[path = "../paying/adapter/messages.rs"]
pub mod messages;
#[allow(dead_code, reason = "the payers' tests use the rest")]
#[path = "../paying/adapter/service.rs"]
pub mod service;

use rustix::process::Signal;
use serde_json::json;
use switchyard_harness::ports::Host;
use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use self::messages::*;
use self::service::{Adapter, edit_database, let_go_of};
use crate::banks;
use crate::fixture::{Net, signal};
use crate::given_up::{ALL, Doomed};

#[test]
fn an_adapter_forgets_what_a_rollback_has_undone_and_pays_it_once_more() {
    let mut doomed = Doomed::start();
    let start = |doomed: &Doomed, member: u32| {
        let line = format!("adapter --member {member} --dir a{member} --listen 127.0.0.1:0 --timeout 100");
        Adapter::start(doomed.net.folder.command(&line))
    };
    let order = |from: u32| json!({"from": from, "to": 9, "amount": "1", "currency": "XXX"});
    let (running, stopped) = (start(&doomed, 2), start(&doomed, 3));
    running.pay("kept", &order(2)).json(200);
    doomed.back_up(&stopped.pay("kept", &order(3)).json(200)["height"]);
    drop(running);
    let running = start(&doomed, 2);
    let cursors = [(&running, 2), (&stopped, 3)].map(|(adapter, from)| {
        let mut cursor = "0".to_string();
        adapter.pay("undone", &order(from)).json(200);
        assert_eq!(adapter.follow(&mut cursor).len(), 2);
        cursor
    });
    drop(stopped);

    doomed.net.processes.kill_all();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| running.pay("in-flight", &order(2)));
        crate::suspension::lose(&mut doomed);
        waiting.join().unwrap().fails(503, "history_missing");
    });
    running.accept_gaps();
    running.get("/v1/status").fails(503, "paused");
    let refusal = running.pay("in-flight", &order(2)).json(503);
    assert!(refusal.to_string().contains("until member 2 runs `switchyard member resume`"), "{refusal}");
    doomed.net.folder.resume_members();
    assert_eq!(running.pay("in-flight", &order(2)).json(200)["repeat"], false);
    running.get("/v1/status").json(200);
    let restarted = start(&doomed, 3);
    restarted.accept_gaps();
    for ((adapter, from), cursor) in [(running, 2), (restarted, 3)].into_iter().zip(cursors) {
        adapter.get(&format!("/v1/payments/undone?from={from}")).fails(404, "not_found");
        let given_up = adapter.get(&format!("/v1/feed?after={cursor}"));
        given_up.fails(409, "given_up");
        for (key, repeat) in [("kept", true), ("undone", false), ("undone", true), ("in-flight", from == 2)] {
            assert_eq!(adapter.pay(key, &order(from)).json(200)["repeat"], repeat, "{key}");
        }
        let paused = usize::from(from == 2);
        assert_eq!(
            adapter.follow(&mut given_up.json(409)["cursor"].as_str().unwrap().into()).len(),
            2 + paused
        );
        assert_eq!(adapter.follow(&mut "0".into()).len(), 3 + paused);
    }
    assert_eq!(doomed.run("balance 9").done()["balance"], 1006);
}

#[test]
fn a_bank_whose_record_is_reopened_with_another_account_after_a_rollback_learns_that_accounts_past() {
    const BANK: &str = "AAAADEFF";
    let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    spec.test.opening_balance = 1000;
    let mut net = banks::with_tls(&spec);
    net.start_all();
    let start = |net: &Net, dir: &str, options: &str| {
        let line = format!("adapter --member 1 --dir {dir} --listen 127.0.0.1:0 --timeout 100 {options}");
        Adapter::start(net.folder.command(&line))
    };
    let order = |from: u32| json!({"from": from, "to": 3, "amount": "1", "currency": "XXX"});
    net.folder.run("overseer now --overseer 3").done();
    start(&net, "member", "").pay("old", &order(9)).json(200);
    net.folder.run("transfer --from 2 --to 9 --amount 7").done();
    banks::prepare_bank(&net.folder, BANK);
    net.folder.run(&format!("institution enrol --bics {BANK} --sponsor 1")).done();
    crate::observers::fixture::await_that("the epochs are noted", || {
        ALL.iter().all(|its| net.folder.path(format!("validator-{its}/epochs")).exists())
    });
    let (mut doomed, as_bank) = (Doomed::of(net), banks::as_bank(BANK));
    banks::open(&doomed.net.folder, BANK, 5, "127.0.0.1:1");
    start(&doomed.net, "stopped", &as_bank).pay("undone", &order(5)).json(200);
    let running = start(&doomed.net, "running", &as_bank);
    assert_eq!(running.pay("undone", &order(5)).json(200)["repeat"], true);

    crate::suspension::lose(&mut doomed);
    let post = format!("institution post {BANK} --accounts 9,5 --adapter http://127.0.0.1:1");
    doomed.run(&format!("{post} --client-certificates {BANK}/client.pem")).done();
    doomed.net.folder.resume_members();
    banks::await_admission(&doomed.net.folder, BANK, true);
    let knows_the_past = |adapter: &Adapter| {
        adapter.accept_gaps();
        assert_eq!(adapter.pay("old", &order(9)).json(200)["repeat"], true);
        let amounts = Vec::from_iter(adapter.follow(&mut "0".into()).iter().map(|its| its["amount"].clone()));
        assert_eq!(amounts, ["1", "7"]);
    };
    knows_the_past(&running);
    drop(running);
    let restarted = start(&doomed.net, "stopped", &as_bank);
    knows_the_past(&restarted);
    for repeat in [false, true] {
        assert_eq!(restarted.pay("undone", &order(5)).json(200)["repeat"], repeat);
    }
    assert_eq!(doomed.run("balance 3").done()["balance"], 1002);
}

#[test]
fn messages_and_currencies_that_a_rollback_has_undone_are_forgotten_and_a_pause_uses_no_key() {
    let mut doomed = Doomed::of(Net::start(10_000));
    doomed.run("currency now --code EUR --issuer 0 --existing-money").done();
    let port = Host::free_on_loopback(1).unwrap()[0].port;
    let address = |member: u16| format!("127.0.0.1:{}", port + member - 2);
    let directory = [(2, "AAAADEFF"), (3, "BBBBFRPP")].map(|(member, bic)| {
        format!("[[banks]]\nbic = '{bic}'\naccounts.EUR = {member}\nadapter = 'http://{}'\n", address(member))
    });
    let start =
        |doomed: &Doomed, member: u16| {
            let (folder, address) = (&doomed.net.folder, address(member));
            std::fs::create_dir_all(folder.path(member.to_string())).unwrap();
            folder.write(
                &format!("{member}/directory.toml"),
                &format!("full_history = true\n{}", directory.concat()),
            );
            folder.write(&format!("{member}/adapter.toml"), "instant_seconds = 900");
            Adapter::start(folder.command(&format!(
                "adapter --member {member} --dir {member} --listen {address} --timeout 100"
            )))
        };
    let (a, b) = (start(&doomed, 2), start(&doomed, 3));
    // An adapter raises its fences as it starts, and no such order may follow the block that is backed up.
    for bank in [&a, &b] {
        let is_ready = |_| {
            std::thread::sleep(std::time::Duration::from_millis(20));
            bank.get("/v1/status").status == 200
        };
        assert!((0..5000).any(is_ready), "the adapter never became ready");
    }
    let inbox = |bank: &Adapter, query: &str| bank.get(&format!("/v1/iso20022/inbox?{query}")).json(200);
    let inbox_messages = |bank: &Adapter| inbox(bank, "after=0")["letters"].as_array().unwrap().len();
    let deliver = |kind, number| {
        let (payer, cursor) = (a.http.clone(), inbox(&b, "after=0")["cursor"].take());
        let paying = std::thread::spawn(move || send(&payer, &message(kind, number)));
        (paying, inbox(&b, &format!("after={}&wait=60", cursor.as_str().unwrap()))["letters"][0].take())
    };
    let add_currency = |doomed: &Doomed, code: &str| {
        let added = doomed.run(&format!("currency now --code {code} --issuer 2")).done();
        assert_eq!(a.get(&format!("/v1/accounts/{}", added["account"])).json(200)["currency"], code[..3]);
    };

    let (kept, inbox_message) = deliver("008", 1);
    doomed.back_up(&inbox_message["height"]);
    expect(&send(&b, &message("002", 1)), "<TxSts>ACSC<");
    expect(&kept.join().unwrap(), SETTLED);
    let (undone, _) = deliver("008", 2);
    expect(&send(&b, &message("002", 2)), "<TxSts>ACSC<");
    expect(&undone.join().unwrap(), SETTLED);
    expect(&deliver("009", 3).0.join().unwrap(), "<TxSts>ACSC<");
    deliver("008", 4);
    add_currency(&doomed, "CHF");

    doomed.recover(&ALL);
    [&a, &b].iter().for_each(|bank| bank.accept_gaps());
    expect(&send(&a, &message("028", 1)), "<TxSts>PDNG<");
    expect(&send(&a, &message("028", 2)), "</OrgnlUETR><StsRsnInf><Rsn><Cd>NOOR<");
    expect(&send(&b, &message("004", 1)), &rejected("NOOR"));
    assert_eq!(inbox_messages(&b), 1);
    expect(&send(&b, &message("002", 1)), "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>paused");
    expect(&send(&b, &message("002", 2)), "</OrgnlUETR><StsRsnInf><Rsn><Cd>NOOR<");
    for (kind, number) in [("008", 2), ("009", 3)] {
        expect(
            &send(&a, &message(kind, number)),
            "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>paused",
        );
    }

    doomed.run("currency resume EUR").done();
    expect(&send(&a, &message("008", 4).replace("10.50", "0.01")), &rejected("AM05"));
    let repeats = [deliver("008", 2).0, deliver("009", 3).0];
    [1, 2].iter().for_each(|number| expect(&send(&b, &message("002", *number)), "<TxSts>ACSC<"));
    repeats.into_iter().for_each(|paying| expect(&paying.join().unwrap(), "<TxSts>ACSC<"));
    expect(&send(&a, &message("008", 1)), REPEATED);
    assert_eq!(doomed.run("balance 3").done()["balance"], 10_000 + 3 * 1050);

    // It gets the number that the francs had.
    add_currency(&doomed, "JPY:0");
    drop(b);
    assert_eq!(inbox_messages(&start(&doomed, 3)), 3);
}

#[test]
fn after_a_rollback_a_rejection_stands_and_the_line_of_an_undone_rival_does_not() {
    let mut doomed = Doomed::start();
    let start = |doomed: &Doomed| {
        Adapter::start(
            doomed.net.folder.command("adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100"),
        )
    };
    let order = |amount: &str| json!({"from": 2, "to": 9, "amount": amount, "currency": "XXX"});
    let adapter = start(&doomed);
    adapter.pay("undone", &order("600")).json(200);
    adapter.pay("rejected", &order("500")).json(422);
    drop(adapter);
    doomed.recover(&ALL);

    // Release 0.7.0 kept an undone line if the recovery built on a rival of its block.
    let recovery = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let network = switchyard_client::Network::load(&doomed.net.folder.path("")).unwrap();
        let client = switchyard_client::Client::new(network, Default::default()).unwrap();
        client.latest_header().await.unwrap();
        client.epochs().handoffs().recoveries().next().unwrap().header.height
    });
    let keep = format!(
        "CREATE TRIGGER keep AFTER DELETE ON lines WHEN OLD.place >= {recovery} << 16 BEGIN
         INSERT OR IGNORE INTO lines VALUES (({recovery} << 16) - 1, OLD.key, NULL, NULL, OLD.line); DELETE FROM sound; END"
    );
    edit_database(&doomed.net.folder.path("a/data/index.db"), &keep);
    start(&doomed).accept_gaps();
    assert_eq!(start(&doomed).pay("rejected", &order("500")).json(422)["repeat"], true);
    assert_eq!(start(&doomed).pay("undone", &order("600")).json(200)["repeat"], false);
    assert_eq!(doomed.run("balance 9").done()["balance"], 1600);
}

#[test]
fn a_reader_of_the_inbox_can_tell_which_messages_a_rollback_has_undone() {
    use self::iso_banks::*;

    let (mut doomed, mut banks) = (Doomed::start(), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let [a, c] = [(0, "a"), (2, "c")].map(|(member, dir)| banks.start(&doomed.net.folder, member, dir));
    doomed.back_up(&doomed.pay(2)["height"]);
    let (message, cursor) = (pacs_009(A, C, &uetr(1)).replace("EUR", "XXX"), &mut "0".to_string());
    expect(&send(&a, &message), "<TxSts>ACSC<");
    let undone = await_inbox_message(&c, cursor, &uetr(1));

    doomed.recover(&ALL);
    a.accept_gaps();
    expect(&send(&a, &message), "<TxSts>ACSC<");
    let (canonical, page) = (await_inbox_message(&c, cursor, &uetr(1)), inbox(&c, "after=0"));
    assert_eq!(page["letters"], json!([canonical]));
    assert_ne!(canonical["generation"], undone["generation"]);
    assert_eq!(canonical["generation"], page["generation"]);
    let kept = &page["kept_heights"][undone["generation"].as_str().unwrap()];
    assert!(kept.as_u64().unwrap() < undone["height"].as_u64().unwrap());

    // An adapter that reaches no validator cannot know of a further rollback.
    drop(c);
    let impatient = |line: &str| doomed.net.folder.command(&line.replace("--timeout 100", "--timeout 3"));
    let c = banks.start_by(impatient, &doomed.net.folder, 2, "c");
    doomed.net.processes.kill_all();
    assert!(c.get("/v1/iso20022/inbox").status >= 500);
}

/// The answers to a caller that asks for the first line of each old block. In the last, its account 5 has paid alone.
/// Before that, its account 1 and another's have paid in one submission.
fn fetch_old_receipts() -> Vec<service::Reply> {
    let mut net = Net::unpack_of("0.6.0", "jobs");
    net.start_all();
    let folder = &net.folder;
    folder.write("wages.csv", "from,to,amount\n5,7,10\n6,7,20\n");
    let line = folder.run("submit wages.csv --name wages").done()["lines"][0].take();
    std::fs::create_dir(folder.path("a")).unwrap();
    folder.write("a/token", &"a".repeat(32));
    folder.write("a/adapter.toml", "callers = [{ token_file = 'token', accounts = '1, 5' }]");
    let adapter = Adapter::start(folder.command("adapter --member 1 --dir a --listen 127.0.0.1:0"));
    let caller = adapter.with("authorization", &format!("Bearer {}", "a".repeat(32)));
    (1..=line["height"].as_u64().unwrap())
        .map(|height| caller.get(&format!("/v1/receipts/{height}/0")))
        .collect()
}

#[test]
fn a_receipt_from_before_the_upgrade_goes_only_to_a_caller_whom_all_its_lines_concern() {
    let mut replies = fetch_old_receipts();
    replies.pop().unwrap().json(200);
    assert!(replies.iter().any(|reply| reply.status == 403 && reply.body.contains("other lines")));
}

/// A known issue: an old block hashes each submission whole, so no proof shows only one of its lines.
#[test]
#[should_panic(expected = "the caller's own line is refused")]
fn a_caller_gets_the_receipt_of_its_own_line_from_before_the_upgrade() {
    assert!(fetch_old_receipts().iter().all(|reply| reply.status != 403), "the caller's own line is refused");
}

/// Runs `test` with both banks' adapters and the pacs.008, once a rollback has undone its accept and its hold has expired.
fn after_an_undone_accept(test: impl FnOnce(&Doomed, &iso_banks::Banks, [Adapter; 2], &str)) {
    use self::iso_banks::*;

    let (mut doomed, mut banks) = (Doomed::start(), Banks::new());
    (banks.directory, banks.instant_seconds) = (banks.directory.replace("EUR", "XXX"), 40);
    let [a, c] = [(0, "a"), (2, "c")].map(|(member, dir)| banks.start(&doomed.net.folder, member, dir));
    let message = pacs_008(A, C, &uetr(1)).replace("EUR", "XXX");
    let paying = hold(&a, &c, message.clone());
    doomed.back_up(&doomed.pay(2)["height"]);
    expect(&send(&c, &pacs_002("ACCP", &[&original(&uetr(1))])), "<TxSts>ACSC<");
    expect(&paying.join().unwrap(), SETTLED);

    doomed.recover(&ALL);
    doomed.net.folder.await_status(|_| doomed.run("balance 0").done()["held"] == 0);
    [&a, &c].iter().for_each(|bank| bank.accept_gaps());
    test(&doomed, &banks, [a, c], &message);
}

/// A known issue: the key cannot be freed, since another adapter may have called the payment rejected.
#[test]
#[should_panic(expected = "the payment needs a new UETR")]
fn an_instant_payment_whose_accept_a_rollback_has_undone_can_be_sent_again() {
    use self::iso_banks::*;

    after_an_undone_accept(|doomed, _, [a, c], message| {
        let reply = std::thread::scope(|scope| {
            let paying = scope.spawn(|| send(&a, message));
            let has_inbox_message = || inbox(&c, "after=0")["letters"] != json!([]);
            doomed.net.folder.await_status(|_| paying.is_finished() || has_inbox_message());
            if !paying.is_finished() {
                expect(&send(&c, &pacs_002("ACCP", &[&original(&uetr(1))])), "<TxSts>ACSC<");
            }
            paying.join().unwrap()
        });
        assert!(!reply.contains(&rejected("AB05")), "the payment needs a new UETR");
        expect(&reply, SETTLED);
        expect(&send(&a, message), REPEATED);
        for bank in [&a, &c] {
            expect(&send(bank, &pacs_028(&[&original(&uetr(1)), &agents(A, C)])), SETTLED);
        }
        assert_eq!(doomed.run("balance 2").done()["balance"], 1005);
    });
}

/// The first adapter runs throughout, and so has seen the accept.
#[test]
fn an_instant_payment_whose_accept_a_rollback_has_undone_stays_rejected_at_both_adapters() {
    use self::iso_banks::*;

    after_an_undone_accept(|doomed, banks, [a, c], message| {
        assert_eq!(inbox(&c, "after=0")["letters"], json!([]), "the inbox message has outlasted its hold");
        let enquiry = pacs_028(&[&original(&uetr(1)), &agents(A, C)]);
        let expect_rejected = |adapter: &Adapter| {
            [&enquiry, message].iter().for_each(|its| expect(&send(adapter, its), &rejected("AB05")));
        };
        expect_rejected(&a);
        let standby = banks.start(&doomed.net.folder, 0, "standby");
        expect_rejected(&standby);

        let paying = hold(&standby, &c, pacs_008(A, C, &uetr(2)).replace("EUR", "XXX"));
        expect(&send(&c, &pacs_002("ACCP", &[&original(&uetr(2))])), "<TxSts>ACSC<");
        expect(&paying.join().unwrap(), SETTLED);
        [&a, &standby].into_iter().for_each(expect_rejected);
        expect(&send(&c, &pacs_002("ACCP", &[&original(&uetr(1))])), &rejected("AB05"));
        assert_eq!(doomed.run("balance 0").done()["held"], 0);
        assert_eq!(doomed.run("balance 2").done()["balance"], 1005);
    });
}

#[test]
fn an_instant_payment_that_a_standby_has_called_rejected_after_a_rollback_stays_so_at_the_first_adapter() {
    after_an_undone_accept(|doomed, banks, [a, _c], message| {
        drop(a);
        for dir in ["standby", "a"] {
            let reply = send(&banks.start(&doomed.net.folder, 0, dir), message);
            [&rejected("AB05"), "This repeats"].iter().for_each(|part| expect(&reply, part));
        }
    });
}

#[test]
fn an_enquiry_gives_a_rejection_that_a_rollback_has_undone() {
    use self::iso_banks::*;

    let (mut doomed, mut banks) = (Doomed::start(), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let [a, c] = [(0, "a"), (2, "c")].map(|(member, dir)| banks.start(&doomed.net.folder, member, dir));
    let paying = hold(&a, &c, pacs_008(A, C, &uetr(1)).replace("EUR", "XXX"));
    send(&c, &pacs_002("RJCT", &[&original(&uetr(1))]));
    expect(&paying.join().unwrap(), &rejected("MS03"));
    doomed.recover(&ALL);
    expect(&send(&a, &pacs_028(&[&original(&uetr(1)), &agents(A, C)])), &rejected("MS03"));
}

/// The `adapter` pays no key. An earlier one may have put the rejection of the key `rejected` back on the chain.
fn expect_an_open_gap(adapter: &Adapter, order: &serde_json::Value) {
    adapter.pay("unused", order).fails(503, "history_missing");
    match adapter.pay("rejected", order) {
        reply if reply.status == 422 => assert_eq!(reply.json(422)["cause"], "linked_failed"),
        reply => reply.fails(503, "history_missing"),
    }
}

#[test]
fn a_rejection_stands_if_the_database_is_lost_with_the_blocks() {
    let mut doomed = Doomed::start();
    let start = |doomed: &Doomed, dir: &str| {
        let line = format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout 100");
        Adapter::start(doomed.net.folder.command(&line))
    };
    let order = json!({"from": 2, "to": 9, "amount": "100", "currency": "XXX"});
    doomed.run("account freeze 9 --member 1").done();
    // This one has been paying, and hears nothing of its successor.
    let cut_off = start(&doomed, "cut-off");
    cut_off.get("/v1/payments/none?from=2").fails(404, "not_found");
    signal(&cut_off.process, Signal::STOP);
    start(&doomed, "lost").pay("rejected", &order).json(422);

    doomed.recover(&ALL);
    doomed.run("account unfreeze 9 --member 1").done();
    signal(&cut_off.process, Signal::CONT);
    for adapter in [cut_off, start(&doomed, "new")] {
        adapter.await_gaps();
        adapter.pay("rejected", &order).fails(503, "history_missing");
    }
    // The database turns up, and its acceptance is for no index that has read less.
    let adapter = start(&doomed, "lost");
    adapter.accept_gaps();
    adapter.pay("replacement", &order).json(200);
    adapter.pay("rejected", &order).json(422);
    drop(adapter);
    std::fs::remove_dir_all(doomed.net.folder.path("lost/data")).unwrap();
    expect_an_open_gap(&start(&doomed, "lost"), &order);
    assert_eq!(doomed.run("balance 9").done()["balance"], 1100, "the rejected key has paid");
}

/// The backup has come further on the first chain than the adapter on the second, and a second rollback gives up both.
#[test]
fn an_accepted_rollback_does_not_cover_a_backup_that_has_read_another_undone_chain() {
    let mut doomed = Doomed::start();
    let start = |doomed: &Doomed| {
        Adapter::start(
            doomed.net.folder.command("adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100"),
        )
    };
    let order = |amount: &str| json!({"from": 2, "to": 9, "amount": amount, "currency": "XXX"});
    let adapter = start(&doomed);
    (0..100).for_each(|key| drop(adapter.pay(&key.to_string(), &order("1")).json(200)));
    drop(adapter);
    let [data, backup] = ["a/data", "backup"].map(|name| doomed.net.folder.path(name));
    std::fs::rename(&data, &backup).unwrap();

    doomed.recover(&ALL);
    let adapter = start(&doomed);
    adapter.accept_gaps();
    doomed.run("account freeze 9 --member 1").done();
    assert!(adapter.pay("rejected", &order("1")).json(422)["height"].as_u64() < Some(100));
    drop(adapter);
    doomed.recover(&ALL);
    start(&doomed).accept_gaps();
    doomed.run("account unfreeze 9 --member 1");

    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&backup, &data).unwrap();
    expect_an_open_gap(&start(&doomed), &order("1"));
}

/// With validators that prune after a few payments, or not at all.
fn restart_all(net: &mut Net, is_pruning: bool) {
    const SETTING: &str = "prune_after_seconds = 1\n";
    net.processes.kill_all();
    net.folder.is_miniature = is_pruning;
    for validator in ALL {
        let file = format!("validator-{validator}/config.toml");
        let rest = net.folder.read(&file).replace(SETTING, "");
        net.folder.write(&file, &[if is_pruning { SETTING } else { "" }, &rest].concat());
        let mut command = net.folder.command(&format!("node --config {file}"));
        command.stderr(std::process::Stdio::null());
        net.processes.start_as(switchyard_types::ValidatorId(validator), command).unwrap();
    }
    net.folder.await_status(|status| status["voters"] == 4);
}

fn height_of_recovery(doomed: &Doomed) -> switchyard_types::Height {
    let recovery = tokio::runtime::Runtime::new().map(|runtime| {
        let client = doomed.client(&runtime);
        runtime.block_on(client.latest_header()).unwrap();
        client.epochs().handoffs().recoveries().next().unwrap().header.height
    });
    recovery.unwrap()
}

/// The `adapter` follows the chain meanwhile.
fn prune_up_to(recovery: switchyard_types::Height, doomed: &mut Doomed, adapter: &Adapter) {
    restart_all(&mut doomed.net, true);
    doomed.net.folder.await_status(|_| {
        doomed.run(&format!("transfer --from 0 --to 1 --amount 1 --reference {}", "r".repeat(30))).done();
        adapter.get("/v1/feed?after=now").json(200);
        let read = |validator| doomed.run(&format!("block {recovery} --validator {validator}"));
        ALL.into_iter().all(|validator| read(validator).json["error"] == "pruned")
    });
    restart_all(&mut doomed.net, false);
}

#[test]
fn cursors_from_before_a_rollback_are_judged_although_their_blocks_are_pruned() {
    let mut doomed = Doomed::start();
    let line = "adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100";
    let adapter = Adapter::start(doomed.net.folder.command(line));
    let now = || adapter.get("/v1/feed?after=now").json(200)["cursor"].as_str().unwrap().to_string();
    adapter.pay("first", &rival_order()).json(200);
    let with_lines = now();
    doomed.pay(2);
    let without_lines = now();
    doomed.back_up(&adapter.pay("kept", &rival_order()).json(200)["height"]);
    adapter.pay("undone", &rival_order()).json(200);
    let undone = now();
    doomed.recover(&ALL);
    adapter.accept_gaps();
    adapter.get("/v1/payments/undone?from=2").fails(404, "not_found");
    prune_up_to(height_of_recovery(&doomed), &mut doomed, &adapter);

    for mut kept in [with_lines, without_lines] {
        assert_eq!(adapter.follow(&mut kept).len(), 1);
    }
    let given_up = adapter.get(&format!("/v1/feed?after={undone}"));
    given_up.fails(409, "given_up");
    assert_eq!(adapter.follow(&mut given_up.json(409)["cursor"].as_str().unwrap().into()).len(), 0);
}

/// A rollback of version 5 says which blocks may have had rivals. An earlier one does not.
#[test]
fn a_cursor_at_an_undone_rival_is_refused_although_the_canonical_blocks_are_pruned() {
    let mut doomed = doomed_in_version_4();
    doomed.back_up(&doomed.pay(2)["height"]);
    doomed.pay(3);
    doomed.recover_in_the_old_version();
    let line = "adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100";
    let (adapter, recovery) = (Adapter::start(doomed.net.folder.command(line)), height_of_recovery(&doomed));
    adapter.accept_gaps();
    adapter.pay("later", &rival_order()).json(200);
    prune_up_to(recovery, &mut doomed, &adapter);
    let rival = |depth| format!("{}-{}", recovery.0 - depth, switchyard_types::Digest([1; 32]));
    let statuses = [1, 2].map(|depth| adapter.get(&format!("/v1/feed?after={}", rival(depth))).status);
    assert_eq!(statuses, [410; 2], "the rivals' cursors get {statuses:?}");
}

#[test]
fn the_line_of_an_undone_rival_goes_although_the_canonical_block_is_pruned() {
    let (doomed, adapter) = keep_a_rivals_line(1, true);
    let reply = adapter.get("/v1/payments/undone?from=2");
    assert_ne!(reply.status, 200, "the undone line is shown as settled");
    reply.fails(503, "history_missing");
    // The canonical block may have the same payment.
    adapter.pay("undone", &rival_order()).fails(503, "history_missing");
    assert_eq!(adapter.pay("later", &rival_order()).json(200)["repeat"], true);
    assert_eq!(doomed.run("balance 9").done()["balance"], 1001);
}

#[test]
fn the_line_of_an_earlier_undone_rival_goes_although_the_canonical_block_is_pruned() {
    let (_doomed, adapter) = keep_a_rivals_line(2, true);
    assert_ne!(adapter.get("/v1/payments/undone?from=2").status, 200, "the undone line is shown as settled");
}

#[test]
fn the_line_of_an_undone_rival_goes_although_no_canonical_recovery_follows_it() {
    let (_doomed, adapter) = keep_a_rivals_line(2, false);
    assert_ne!(adapter.get("/v1/payments/undone?from=2").status, 200, "the undone line is shown as settled");
}

fn rival_order() -> serde_json::Value {
    json!({"from": 2, "to": 9, "amount": "1", "currency": "XXX"})
}

/// Starts an adapter whose index has the undone payment `undone`, so many blocks before the recovery.
fn keep_a_rivals_line(depth: u64, is_pruned: bool) -> (Doomed, Adapter) {
    let mut doomed = Doomed::start();
    doomed.back_up(&doomed.pay(2)["height"]);
    let start = |doomed: &Doomed| {
        let line = "adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100";
        Adapter::start(doomed.net.folder.command(line))
    };
    let order = rival_order();
    let index = doomed.net.folder.path("a/data/index.db");
    let adapter = start(&doomed);
    adapter.pay("undone", &order).json(200);
    adapter.get("/v1/payments/undone").json(200);
    drop(adapter);
    let sql = "SELECT key || ', NULL, NULL, ' || quote(line) FROM lines WHERE key NOT NULL";
    let line: String =
        rusqlite::Connection::open(&index).unwrap().query_row(sql, [], |row| row.get(0)).unwrap();
    let_go_of(&index);
    doomed.recover(&ALL);
    let recovery = height_of_recovery(&doomed);

    // The adapter follows the chain while the validators prune it, and then gets the line that release 0.7.0 kept.
    // No earlier release calls an index sound.
    let plant = format!(
        "CREATE TRIGGER plant AFTER INSERT ON lines WHEN NEW.key NOT NULL BEGIN
         INSERT OR IGNORE INTO lines VALUES ((({recovery} - {depth}) << 16) + 65535, {line}); DELETE FROM sound; END"
    );
    let adapter = start(&doomed);
    adapter.accept_gaps();
    adapter.get("/v1/payments/undone?from=2").fails(404, "not_found");
    if is_pruned {
        prune_up_to(recovery, &mut doomed, &adapter);
    }
    drop(adapter);
    edit_database(&index, &plant);
    let adapter = start(&doomed);
    adapter.pay("later", &order).json(200);
    adapter.get("/v1/payments/later").json(200);
    drop(adapter);
    edit_database(&index, "DROP TRIGGER plant");
    let adapter = start(&doomed);
    (doomed, adapter)
}

/// Such a rollback names only the last block on which it has built.
#[test]
fn a_cursor_that_cannot_be_checked_after_a_rollback_of_version_4_is_too_old() {
    let mut doomed = doomed_in_version_4();
    let start = |doomed: &Doomed, dir: &str| {
        let line = format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout 100");
        Adapter::start(doomed.net.folder.command(&line))
    };
    let witness = start(&doomed, "witness");
    witness.pay("first", &rival_order()).json(200);
    doomed.pay(2);
    let mut kept = witness.get("/v1/feed?after=now").json(200)["cursor"].as_str().unwrap().to_string();
    doomed.back_up(&doomed.pay_each(3..6)["height"]);
    witness.pay("undone", &rival_order()).json(200);
    witness.get("/v1/payments/undone").json(200);
    doomed.recover_in_the_old_version();
    witness.await_gaps();
    let newcomer = start(&doomed, "newcomer");
    newcomer.await_gaps();
    prune_up_to(height_of_recovery(&doomed), &mut doomed, &newcomer);

    newcomer.get(&format!("/v1/feed?after={kept}")).fails(410, "too_old");
    assert_eq!(witness.follow(&mut kept).len(), 0);
}

fn doomed_in_version_4() -> Doomed {
    let mut spec =
        switchyard_harness::testnet::Spec::local(4, 10, "pbft", switchyard_types::FaultModel::Byzantine)
            .unwrap();
    (spec.version, spec.test.opening_balance) = (switchyard_types::FormatVersion::V4, 1000);
    let mut net = Net::write(&spec);
    net.start_all();
    Doomed::of(net)
}

#[test]
fn running_adapters_forget_a_record_that_a_rollback_has_undone_and_hold_nothing_for_a_suspended_sponsor() {
    use self::iso_banks::*;

    let mut doomed = Doomed::of(Net::start(10_000));
    doomed.run("currency now --code EUR --issuer 0 --existing-money").done();
    let line =
        |member| format!("adapter --member {member} --dir a{member} --listen 127.0.0.1:0 --timeout 100");
    let [a, b, c] = [0, 1, 2].map(|member| Adapter::start(doomed.net.folder.command(&line(member))));
    let enrol = |doomed: &Doomed, bic: &str, member: u32, adapter: &Adapter| {
        doomed.run(&format!("institution enrol --bics {bic} --sponsor {member}")).done();
        doomed
            .run(&format!("institution post {bic} --accounts {member} --adapter http://{}", adapter.address))
            .done();
        await_status(adapter, 200);
    };
    doomed.run("overseer now --overseer 3").done();
    enrol(&doomed, A, 0, &a);
    enrol(&doomed, B, 1, &b);
    expect(&send(&b, &pacs_009(B, A, &uetr(1))), SETTLED);
    expect(&send(&a, &pacs_009(A, B, &uetr(2))), SETTLED);
    await_status(&c, 200);
    doomed.back_up(&doomed.pay(2)["height"]);
    enrol(&doomed, C, 2, &c);
    expect(&send(&a, &pacs_009(A, C, &uetr(3))), SETTLED);

    crate::suspension::lose(&mut doomed);
    [0, 2, 3].iter().for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
    [&a, &b, &c].iter().for_each(|bank| bank.accept_gaps());
    doomed.run("currency resume EUR").done();
    expect(&send(&a, &pacs_009(A, C, &uetr(3))), &rejected("RC01"));
    expect(&send(&a, &pacs_008(A, B, &uetr(4))), &rejected("AB08"));
    doomed.run("member resume --member 1").done();
    enrol(&doomed, C, 2, &c);
    expect(&send(&a, &pacs_009(A, B, &uetr(2))), REPEATED);
    expect(&send(&a, &pacs_009(A, C, &uetr(3))), SETTLED);
    expect(&send(&c, &pacs_009(C, B, &uetr(5))), SETTLED);
    await_inbox_message(&b, &mut "0".into(), &uetr(5));
    assert_eq!(
        [1, 2].map(|its| doomed.run(&format!("balance {its}")).done()["balance"].take()),
        [10_503, 10_000]
    );
}

#[test]
fn a_recall_waits_for_a_bank_whose_sponsor_is_suspended() {
    use self::iso_banks::*;

    let mut doomed = Doomed::of(Net::start(10_000));
    doomed.run("currency now --code EUR --issuer 0 --existing-money").done();
    doomed.run("overseer now --overseer 3").done();
    let start = |doomed: &Doomed, bic: &str, member: u32| {
        let line = format!("adapter --member {member} --dir a{member} --listen 127.0.0.1:0 --timeout 100");
        let adapter = Adapter::start(doomed.net.folder.command(&line));
        doomed.run(&format!("institution enrol --bics {bic} --sponsor {member}")).done();
        doomed
            .run(&format!("institution post {bic} --accounts {member} --adapter http://{}", adapter.address))
            .done();
        await_status(&adapter, 200);
        adapter
    };
    let (a, b) = (start(&doomed, A, 0), start(&doomed, B, 1));
    expect(&send(&a, &pacs_009(A, B, &uetr(0))), SETTLED);
    doomed.back_up(&doomed.pay(2)["height"]);
    doomed.await_height(&doomed.pay(3)["height"]);
    crate::suspension::lose(&mut doomed);
    [0, 2, 3].iter().for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
    [&a, &b].iter().for_each(|bank| bank.accept_gaps());

    let sample = std::fs::read_to_string("../adapter/samples/camt.056.xml").unwrap();
    let (head, rest) = sample.split_once("<OrgnlUETR>").unwrap();
    let recall = [head, &original(&uetr(0)), rest.split_once("</OrgnlUETR>").unwrap().1].concat();
    expect(&send(&a, &recall.replace("10.50", "5.00")), "<StsCd>PDNG<");
    doomed.run("member resume --member 1").done();
    assert!(b.get("/v1/iso20022/notices?wait=60").body.contains("FIToFIPmtCxlReq"));
}
