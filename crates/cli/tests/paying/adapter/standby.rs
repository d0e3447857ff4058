//! When a standby takes over, and when it must not. `crashes` has callers pay meanwhile.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::json;

use super::iso_banks::await_status;
use super::json::order;
use super::service::{Adapter, Http, Reply};
use super::{eventually, start_adapter, start_net};
use crate::fixture::{Folder, signal};
use crate::{OPENING, balance};

pub fn stand_by(folder: &Folder, dir: &str) -> Adapter {
    Adapter::start(folder.command(&format!("adapter --member 0 --dir {dir} --listen 127.0.0.1:0 --standby")))
}

pub fn promote(adapter: &Http) -> Option<Reply> {
    adapter.call("PUT", "/v1/promotion", b"{}").ok()
}

fn await_warmth(standby: &Http) {
    eventually(|| standby.get("/v1/status").body.contains("It is ready to take over").then_some(()));
}

#[test]
fn a_standby_deposes_nobody_until_it_is_promoted_and_the_first_can_be_promoted_back() {
    let net = start_net();
    let (folder, cent) = (&net.folder, order(0, 1, "0.01"));
    let (first, second) = (start_adapter(folder, 0, "a"), stand_by(folder, "b"));
    first.pay("one", &cent).json(200);
    await_warmth(&second);
    second.pay("two", &cent).fails(503, "standby");
    second.get("/v1/payments/two?from=0").fails(503, "standby");
    assert_eq!(second.pay("one", &cent).json(200)["repeat"], true);
    assert_eq!(first.pay("two", &cent).json(200)["repeat"], false);

    signal(&first.process, Signal::STOP);
    assert_eq!(folder.run("adapter promote --dir b").done()["repeat"], false);
    assert_eq!(folder.run("adapter promote --dir b").done()["repeat"], true);
    assert_eq!(["two", "three"].map(|key| second.pay(key, &cent).json(200)["repeat"].clone()), [true, false]);

    // The first has not noticed its successor yet, and must not take itself for the one that pays.
    signal(&first.process, Signal::CONT);
    assert_eq!(first.put("/v1/promotion", &json!({})).json(200)["repeat"], false);
    assert_eq!(["three", "four"].map(|key| first.pay(key, &cent).json(200)["repeat"].clone()), [true, false]);
    second.pay("five", &cent).fails(503, "superseded");
    assert_eq!(balance(folder, 1), OPENING + 4);
    drop(second);
    folder.run("adapter promote --dir b").fails(3, "no adapter answers");
}

#[test]
fn a_promotion_that_was_refused_does_not_come_about_later() {
    let net = start_net();
    let (first, second) = (start_adapter(&net.folder, 0, "a"), stand_by(&net.folder, "b"));
    await_status(&first, 200);
    await_warmth(&second);
    net.processes.running().iter().for_each(|validator| net.processes.pause(*validator));
    net.folder.run("adapter promote --dir b").fails(3, "stays a standby");
    net.processes.running().iter().for_each(|validator| net.processes.resume(*validator));
    await_warmth(&second);
    first.pay("one", &order(0, 1, "0.01")).json(200);

    // Nor does one whose caller has given up on a paused standby.
    signal(&second.process, Signal::STOP);
    let request = "PUT /v1/promotion HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: 2\r\n\r\n{}";
    TcpStream::connect(&second.address).unwrap().write_all(request.as_bytes()).unwrap();
    signal(&second.process, Signal::CONT);
    (0..5).for_each(|_| _ = second.get("/v1/accounts/0").json(200));
    await_warmth(&second);
}

#[test]
fn a_restarted_standby_pays_on_only_if_its_own_folder_was_the_last_to_pay() {
    let net = start_net();
    let (folder, cent) = (&net.folder, order(0, 1, "0.01"));
    let first = stand_by(folder, "a");
    promote(&first).unwrap().json(200);
    drop(first);
    let first = stand_by(folder, "a");
    await_status(&first, 200);

    signal(&first.process, Signal::STOP);
    let copied =
        std::process::Command::new("cp").arg("-a").args(["a", "b"].map(|dir| folder.path(dir))).status();
    assert!(copied.unwrap().success());
    signal(&first.process, Signal::CONT);
    let second = stand_by(folder, "b");
    await_warmth(&second);
    first.pay("one", &cent).json(200);

    drop(first);
    promote(&second).unwrap().json(200);
    await_warmth(&stand_by(folder, "a"));
    second.pay("two", &cent).json(200);
}

#[test]
fn a_query_of_its_database_stops_no_adapter() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    for key in ["one", "two"] {
        adapter.pay(key, &order(0, 1, "0.01")).json(200);
        for name in ["index", "signed"] {
            let path = net.folder.path(format!("a/data/{name}.db"));
            let reader =
                rusqlite::Connection::open_with_flags(path, rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY);
            reader.unwrap().query_row("SELECT value FROM seal", [], |_| Ok(())).unwrap();
        }
    }
    adapter.get("/v1/status").json(200);
}
