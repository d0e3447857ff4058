//! A payer can look up every row of its statement by the row's id, although it has not signed them all.

use std::time::Duration;

use crate::calendar::Calendar;

#[test]
fn an_accept_a_release_and_a_later_line_are_never_called_pending_or_expired() {
    let mut calendar = Calendar::start(None);
    let place = |name, life| {
        let line = format!("hold place --from 1 --to 2 --amount 5 --name {name} --expires-in {life}");
        calendar.run(&line).done()["hold"].as_str().unwrap().to_owned()
    };
    let (brief, accept) = (place("brief", 5), format!("hold accept {}", place("long", 600)));
    let accept = calendar.run(&accept).done()["id"].take();
    let key = crate::new_key(&calendar.net.folder, "firm.key");
    [1, 3]
        .iter()
        .for_each(|payer| _ = calendar.run(&format!("account rekey {payer} --public-key {key}")).done());
    calendar.write_file("both.csv", [(3, 2, 1), (1, 2, 1)]);
    let list = calendar.run("submit both.csv --name both --all-or-nothing --key firm.key").done()["lines"][1]
        ["id"]
        .take();
    calendar.await_answer(&format!("hold show {brief}"), |ran| ran.json["state"] == "expired");
    let release = calendar.run(&format!("hold show {brief} --receipt release.json")).done()["id"].take();

    for has_aged in [false, true] {
        if has_aged {
            calendar.pass(Duration::from_secs(600));
            calendar.run("transfer --from 8 --to 9 --amount 1").done();
        }
        let ask = |command, id: &serde_json::Value| {
            calendar.run(&format!("{command} --from 1 --id {}", id.as_str().unwrap()))
        };
        // The payee may have copied the id of a payment that can still settle.
        ask("outcome", &accept).fails(if has_aged { 2 } else { 4 }, "ask by account 2");
        ask("outcome --unproved", &list).fails(2, "ask by account 3");
        for command in ["outcome", "outcome --unproved", "receipt"] {
            assert_eq!(ask(command, &release).json["status"], "released");
        }
    }
}

#[test]
fn a_refused_accept_is_not_called_pending_to_its_payer() {
    let net = crate::fixture::Net::start(crate::OPENING);
    let run = |line: &str| net.folder.run(line);
    let hold =
        run("hold place --from 1 --to 2 --amount 5 --name goods --expires-in 600").done()["hold"].take();
    run("account freeze 2 --member 2").done();
    let id = run(&format!("hold accept {}", hold.as_str().unwrap())).json["id"].take();
    let status = run(&format!("outcome --from 1 --id {}", id.as_str().unwrap())).json["status"].take();
    assert!(status != "pending" && status != "expired", "a block holds it");
}
