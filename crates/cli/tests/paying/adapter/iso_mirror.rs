//! A standby has the messages of the adapter that pays.

use serde_json::Value;

use super::iso_banks::*;
use super::messages::{SETTLED, expect, send};
use super::service::{Adapter, Http};
use super::standby::promote;
use super::{eventually, start_net};
use crate::calendar::{Calendar, DAY};
use crate::fixture::Folder;

fn stand_by(banks: &Banks, folder: &Folder, member: usize, dir: &str) -> Adapter {
    banks.launch_unlisted(|line| folder.command(&format!("{line} --standby")), folder, member, dir)
}

fn take_over(banks: &Banks, member: usize, standby: &Http) {
    eventually(|| promote(standby).filter(|reply| reply.status == 200));
    banks.lead_to(member, standby);
}

fn pay(payer: &Http, [from, to]: [&str; 2], number: u32) {
    expect(&send(payer, &pacs_009(from, to, &uetr(number))), SETTLED);
}

fn recall(number: u32) -> String {
    let sample = std::fs::read_to_string("../adapter/samples/camt.056.xml").unwrap().replace("10.50", "5.00");
    let (head, rest) = sample.split_once("<OrgnlUETR>").unwrap();
    [head, &original(&uetr(number)), rest.split_once("</OrgnlUETR>").unwrap().1].concat()
}

/// The numbers of the UETRs after the `cursor`, and the next cursor. A standby refuses to say that there are none.
fn read(bank: &Http, cursor: &str) -> Option<(Vec<u32>, String)> {
    let page: Value =
        serde_json::from_str(&bank.get(&format!("/v1/iso20022/inbox?after={cursor}")).body).ok()?;
    let number = |inbox_message: &Value| inbox_message["tag"].as_str().unwrap()[24..].parse::<u32>().unwrap();
    Some((page["letters"].as_array()?.iter().map(number).collect(), page["cursor"].as_str()?.into()))
}

fn await_inbox_messages(bank: &Http, numbers: &[u32]) -> String {
    eventually(|| read(bank, "0").filter(|(all, _)| all == numbers)).1
}

#[test]
fn a_standby_has_the_inbox_the_outbox_and_the_recalls_although_nobody_else_does() {
    let (net, banks) = (start_net(), Banks::new());
    let folder = &net.folder;
    let (a, b, second) =
        (banks.start(folder, 0, "a"), banks.start(folder, 1, "b"), stand_by(&banks, folder, 1, "2"));
    pay(&a, [A, B], 1);
    let (_, cursor) = read(&b, "0").unwrap();
    pay(&b, [B, A], 2);
    expect(&send(&a, &recall(1)), "<StsCd>COMP<");
    eventually(|| second.get("/v1/iso20022/notices").body.contains("signed_by").then_some(()));
    pay(&a, [A, B], 3);
    await_inbox_messages(&second, &[1, 3]);

    drop((a, b));
    take_over(&banks, 1, &second);
    assert_eq!(read(&second, &cursor).unwrap().0, [3], "the first adapter's cursor is no good");
    await_inbox_messages(&banks.start(folder, 0, "empty"), &[2]);
    let stranger = second.with("content-type", "application/octet-stream");
    stranger.call("POST", "/v1/peer/mirror", &[0; 100]).unwrap().fails(403, "forbidden");
}

/// The payer is down, so only the first adapter has the last inbox message.
#[test]
fn an_adapter_that_comes_back_as_the_standby_hands_over_what_its_successor_lacks() {
    let (net, banks) = (start_net(), Banks::new());
    let folder = &net.folder;
    let (a, b, second) =
        (banks.start(folder, 0, "a"), banks.start(folder, 1, "b"), stand_by(&banks, folder, 1, "2"));
    pay(&a, [A, B], 1);
    await_inbox_messages(&second, &[1]);
    drop(second);
    pay(&a, [A, B], 2);
    pay(&b, [B, A], 4);
    drop((a, b));

    let (second, c) = (banks.start(folder, 1, "2"), banks.start(folder, 2, "c"));
    pay(&c, [C, B], 3);
    let cursor = await_inbox_messages(&second, &[1, 3]);
    let first = stand_by(&banks, folder, 1, "b");
    assert_eq!(await_inbox_messages(&first, &[1, 3, 2]), await_inbox_messages(&second, &[1, 3, 2]));
    await_inbox_messages(&banks.start(folder, 0, "empty"), &[4]);

    take_over(&banks, 1, &first);
    assert_eq!(read(&first, &cursor).unwrap().0, [2]);
}

fn await_words(standby: &Http, words: &str) {
    eventually(|| standby.get("/v1/status").body.contains(words).then_some(()));
}

/// The new fence ends a payment that is on its way, after which the first adapter doubts its account's key.
#[test]
fn an_adapter_that_is_deposed_while_it_pays_copies_its_successors_messages() {
    let (net, mut banks) = (start_net(), Banks::new());
    // A second account would still lead to the bank's address.
    banks.directory = banks.entry(A, 0) + &banks.entry_with(B, 1);
    let folder = &net.folder;
    let (a, [first, second]) =
        (banks.start(folder, 0, "a"), ["1", "2"].map(|dir| stand_by(&banks, folder, 1, dir)));
    take_over(&banks, 1, &first);
    std::thread::scope(|scope| {
        for payer in 1..5u32 {
            let first = &first;
            let is_paid = move |number: u32| {
                send(first, &pacs_009(B, A, &uetr(payer * 100_000 + number)).replace("5.00", "0.01"))
                    .contains("ACSC")
            };
            scope.spawn(move || (0..).take_while(|number| is_paid(*number)).count());
        }
        eventually(|| read(&a, "0").filter(|(all, _)| all.len() > 4));
        take_over(&banks, 1, &second);
    });
    pay(&a, [A, B], 1);
    await_inbox_messages(&first, &[1]);
}

#[test]
fn a_standby_that_cannot_copy_is_not_called_ready_but_can_be_promoted() {
    let (net, banks) = (start_net(), Banks::new());
    let (b, second) = (banks.start(&net.folder, 1, "b"), stand_by(&banks, &net.folder, 1, "2"));
    await_words(&second, "It is ready to take over");
    drop(b);
    let third = stand_by(&banks, &net.folder, 1, "3");
    await_words(&third, "not ready to take over: it does not copy");
    take_over(&banks, 1, &third);
}

#[test]
fn a_standby_whose_directory_lacks_a_former_account_is_neither_promoted_nor_started_again() {
    let (net, mut banks) = (start_net(), Banks::new());
    let folder = &net.folder;
    drop(banks.start(folder, 1, "b"));
    banks.directory = banks.directory.replace("EUR = 1,", "EUR = 9,");
    let (_first, whole) = (banks.start(folder, 1, "b"), banks.stated());
    banks.forget();
    let second = stand_by(&banks, folder, 1, "2");
    await_words(&second, "it drops account 1");
    promote(&second).unwrap().fails(503, "unavailable");
    drop(second);
    let start =
        || Adapter::try_start(folder.command("adapter --member 1 --dir 2 --listen 127.0.0.1:0 --standby"));
    assert!(start().err().unwrap().to_string().contains("it drops account 1"));
    folder.write("2/directory.toml", &whole);
    take_over(&banks, 1, &start().unwrap());
}

#[test]
fn a_superseded_adapter_whose_directory_lacks_a_new_account_is_not_promoted() {
    let (net, mut banks) = (start_net(), Banks::new());
    let first = banks.start(&net.folder, 1, "1");
    banks.directory = banks.directory.replace("EUR = 1,", "EUR = 9,");
    let _second = banks.start(&net.folder, 1, "2");
    await_words(&first, "its directory.toml is poorer");
    promote(&first).unwrap().fails(503, "unavailable");
}

#[test]
fn an_adapter_is_neither_ready_nor_promoted_once_any_of_its_databases_has_failed() {
    let (net, banks) = (start_net(), Banks::new());
    for name in ["inbox", "outbox", "notices"] {
        let dirs = [name.to_string(), format!("{name}-standby")];
        let (first, second) =
            (banks.start(&net.folder, 1, &dirs[0]), stand_by(&banks, &net.folder, 1, &dirs[1]));
        await_words(&second, "It is ready to take over");
        dirs.iter()
            .for_each(|dir| std::fs::remove_file(net.folder.path(format!("{dir}/data/{name}.db"))).unwrap());
        first.get("/v1/status").fails(503, "database");
        promote(&second).unwrap().fails(500, "database");
    }
}

/// Its successor may have had the older one and dropped it, and the bank would take it for a new request.
#[test]
fn a_standby_hands_over_no_recall_that_is_older_than_recalls_are_kept() {
    let (mut calendar, banks) = (Calendar::of(start_net()), Banks::new());
    let start = |calendar: &Calendar, member, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
    };
    let recalls = [recall(1), recall(1).replace("C-56", "C-57")];
    for (round, recall) in recalls.iter().enumerate() {
        let (a, b) = (start(&calendar, 0, "a"), start(&calendar, 1, "b"));
        if round == 0 {
            pay(&a, [A, B], 1);
        }
        eventually(|| send(&a, recall).contains("<StsCd>COMP<").then_some(()));
        drop((a, b));
        calendar.pass(20 * DAY);
    }
    let second = start(&calendar, 1, "2");
    let command = |line: &str| calendar.command(&format!("{line} --standby"));
    let first = banks.launch_unlisted(command, &calendar.net.folder, 1, "b");
    let notices = |bank: &Http| bank.get("/v1/iso20022/notices").json(200)["notices"].take();
    let handed = eventually(|| Some(notices(&second)).filter(|all| all.to_string().contains("C-57")));
    assert_eq!(handed.as_array().unwrap()[..], notices(&first).as_array().unwrap()[1..]);
}
