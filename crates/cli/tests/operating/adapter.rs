//! A bank's adapter across a recovery that undoes its payments and its fences.

#[allow(dead_code, reason = "the payers' tests use the rest")]
#[path = "../paying/adapter/service.rs"]
mod service;

use serde_json::json;

use self::service::Adapter;
use crate::given_up::{ALL, Doomed};

#[test]
fn an_adapter_forgets_what_a_loss_has_undone_and_pays_it_once_more() {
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
        let waiting = scope.spawn(|| running.pay("in-flight", &order(2)).json(200));
        doomed.recover(&ALL);
        assert_eq!(waiting.join().unwrap()["repeat"], false);
    });
    for ((adapter, from), cursor) in [(running, 2), (start(&doomed, 3), 3)].into_iter().zip(cursors) {
        adapter.get("/v1/payments/undone").fails(404, "not_found");
        let given_up = adapter.get(&format!("/v1/feed?after={cursor}"));
        given_up.fails(409, "given_up");
        for (key, repeat) in [("kept", true), ("undone", false), ("undone", true), ("in-flight", from == 2)] {
            assert_eq!(adapter.pay(key, &order(from)).json(200)["repeat"], repeat, "{key}");
        }
        assert_eq!(adapter.follow(&mut given_up.json(409)["cursor"].as_str().unwrap().into()).len(), 2);
        assert_eq!(adapter.follow(&mut "0".into()).len(), 3);
    }
    assert_eq!(doomed.run("balance 9").done()["balance"], 1006);
}
