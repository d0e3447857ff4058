//! The steps of docs/operations/membership.md, on a founded network with TLS. No member ever edits another's address or certificate.

use std::fs;

use switchyard_harness::processes::Processes;
use switchyard_types::*;

use super::{eventually, free_address, voters};
use crate::fixture::*;

/// Runs a command as a member's own client.
fn run(folder: &Folder, member: u16, line: &str) -> Ran {
    folder.run(&format!("{line} --net HOME/client").replace("HOME", &format!("validator-{member}")))
}

fn post(folder: &Folder, member: u16, parts: &str) {
    run(folder, member, &format!("member post {parts} --key HOME/operator.key")).done();
}

fn keygen(folder: &Folder, member: u16) -> [String; 2] {
    fs::create_dir(folder.path(format!("validator-{member}"))).unwrap();
    ["validator", "operator"].map(|role| {
        folder.run(&format!("keygen --out validator-{member}/{role}.key")).done()["public_key"]
            .as_str()
            .unwrap()
            .into()
    })
}

#[track_caller]
fn await_voters(folder: &Folder, viewer: u16, expected: &[u64]) {
    eventually(|| voters(&run(folder, viewer, "status").json) == expected);
}

fn found() -> Net {
    let folder = Folder::new();
    for member in 0..3 {
        let [validator, operator] = keygen(&folder, member);
        let first = if member == 0 { "--network-name example" } else { "" };
        let keys = format!("--validator-key {validator} --operator-key {operator}");
        folder
            .run(&format!(
                "genesis add --net draft --name m{member} --address {} {keys} {first}",
                free_address()
            ))
            .done();
    }
    for step in [
        "genesis sign --net draft --key HOME/operator.key --no-accounts",
        "init --net draft --dir HOME --tls",
    ] {
        (0..3)
            .for_each(|member| _ = folder.run(&step.replace("HOME", &format!("validator-{member}"))).done());
    }
    let mut processes = Processes::new(BINARY.as_ref(), &folder.path(""), Committee::new(3));
    processes.start_all().unwrap();
    for member in 0..3 {
        eventually(|| run(&folder, member, "status").json["voters"] == 3);
        post(&folder, member, "--api-certificates HOME/api.pem --client-certificates HOME/client/client.pem");
    }
    await_voters(&folder, 0, &[0, 1, 2]);
    Net { processes, folder }
}

fn admit(Net { processes, folder }: &mut Net) {
    let newcomer = ValidatorId(3);
    keygen(folder, 3);
    let apply = format!("member apply elm.json --name elm --address {} --dir validator-3", free_address());
    run(folder, 0, &format!("{apply} --key validator-3/operator.key")).done();
    folder.write("validator-0/readers.pem", &folder.read("validator-3/client/client.pem"));
    let listen = format!("--listen-api {} --listen-http {}", free_address(), free_address());
    processes.add(newcomer);
    processes
        .start_as(
            newcomer,
            folder.command(&format!("observer --net validator-3/client --dir observer {listen}")),
        )
        .unwrap();
    eventually(|| run(folder, 3, "member list").exit == 0);
    folder.run("member join --dir validator-3").fails(3, "no member has this validator key yet");

    folder.write("forged.json", &folder.read("elm.json").replace("\"elm\"", "\"oak\""));
    run(folder, 1, "member propose admit.json --admit forged.json")
        .fails(1, "not signed by both of its keys");
    run(folder, 1, "member propose admit.json --admit elm.json").done();
    (0..3).for_each(|member| {
        _ = run(folder, member, "member approve admit.json --key HOME/operator.key").done()
    });
    run(folder, 1, "member submit admit.json --key HOME/operator.key").done();

    folder.run("member join --dir validator-3 --observer observer").fails(2, "its observer is running");
    processes.kill(newcomer);
    folder.run("member join --dir validator-3 --observer observer").done();
    processes.start(newcomer).unwrap();
    folder.write("validator-0/readers.pem", "");
    [3, 2].into_iter().for_each(|viewer| await_voters(folder, viewer, &[0, 1, 2, 3]));
}

/// Member 3 posts its next certificate before it shows it. A client that has slept since learns of it from the others.
fn renew(folder: &Folder) {
    folder.run("keygen --api-tls validator-3 --host elsewhere.invalid --stage").done();
    post(folder, 3, "--api-certificates HOME/api.pem HOME/api.pem.next");
    run(folder, 2, "status --validator 3").done();
    for file in ["validator-3/api.key", "validator-3/api.pem"] {
        fs::rename(folder.path(format!("{file}.next")), folder.path(file)).unwrap();
    }
    eventually(|| folder.read("validator-3/log").contains("took a change to its files"));
    run(folder, 2, "status --validator 3").done();
    post(folder, 3, "--api-certificates HOME/api.pem");
    assert_eq!(voters(&run(folder, 0, "status").json), [0, 1, 2, 3]);
}

/// Member 1 moves. Then member 2's machine is replaced at a new address, from the founders' draft.
fn move_and_replace(Net { processes, folder }: &mut Net) {
    let (path, host) =
        (folder.path("validator-1/config.toml"), free_address().parse::<super::Host>().unwrap());
    post(folder, 1, &format!("--address {}", host.addresses().peer));
    processes.kill(ValidatorId(1));
    let config = switchyard_node::Config {
        listen: host.listen(),
        ..switchyard_node::Config::as_written(&path).unwrap()
    };
    fs::remove_file(&path).unwrap();
    config.create(&path).unwrap();
    processes.start(ValidatorId(1)).unwrap();
    await_voters(folder, 0, &[0, 1, 2, 3]);

    processes.kill(ValidatorId(2));
    fs::rename(folder.path("validator-2"), folder.path("dead")).unwrap();
    let address = free_address();
    folder.run(&format!("init --net draft --dir validator-2 --key dead/validator.key --replace 2 --address {address} --tls")).done();
    processes.start(ValidatorId(2)).unwrap();
    // Nobody knows its address yet, so it has found the mover and the newcomer by itself.
    eventually(|| run(folder, 2, "status --validator 2").json["voters"] == 4);
    let certificates = "--api-certificates HOME/api.pem --client-certificates HOME/client/client.pem";
    let posted =
        run(folder, 2, &format!("member post --address {address} {certificates} --key dead/operator.key"))
            .done();
    folder.write(
        "both.pem",
        &(folder.read("validator-0/client/client.pem") + &folder.read("dead/client/client.pem")),
    );
    run(folder, 2, "member post --client-certificates both.pem --key dead/operator.key")
        .fails(2, "several holders");
    let old = switchyard_client::certificate_fingerprint(&folder.path("dead/client/client.pem")).unwrap();
    assert!(posted["withdrawn"].as_array().unwrap().contains(&old.to_string().into()), "{posted}");
    await_voters(folder, 3, &[0, 1, 2, 3]);
    eventually(|| {
        folder.run("status --net dead/client --timeout 2").json["message"]
            .as_str()
            .is_some_and(|text| text.contains("no validator answers"))
    });
}

#[test]
fn an_observer_is_promoted_under_a_new_key_and_the_members_clients_stay_admitted() {
    let mut net = found();
    admit(&mut net);
    let (Net { processes, folder }, member) = (&mut net, ValidatorId(2));
    let address = free_address();
    processes.kill(member);
    fs::rename(folder.path("validator-2"), folder.path("dead")).unwrap();
    let mut observer = crate::observers::fixture::Observer::ready(folder, "--net dead/client --dir standby");
    let promote = |dir: &str| {
        format!(
            "validator promote --from standby --dir {dir} --net dead/client --key dead/operator.key --address {address}"
        )
    };
    folder.run(&promote("validator-2")).fails(2, "its observer is running");
    observer.kill();
    folder.run(&promote("dead")).fails(2, "a validator is set up here already");
    folder.run(&promote("draft")).fails(2, "use a new folder");

    // A link to nowhere fails the last step, after the orders and the move.
    let failing = folder.spawn(&promote("validator-2"));
    step_until(&failing, || folder.path("validator-2/promoting").exists());
    std::os::unix::fs::symlink("nowhere/at/all", folder.path("validator-2/config.toml")).unwrap();
    signal(&failing, rustix::process::Signal::CONT);
    Ran::of(failing).fails(2, "config.toml");
    fs::remove_file(folder.path("validator-2/config.toml")).unwrap();
    let report = folder.run(&promote("validator-2")).done();

    assert_ne!(folder.read("validator-2/validator.key"), folder.read("dead/validator.key"));
    assert!(folder.read("dead/client/checkpoint.json").contains(report["key"].as_str().unwrap()));
    assert!(folder.path("validator-2/data").exists() && !folder.path("standby/data").exists());
    processes.start(member).unwrap();
    [0, 2].into_iter().for_each(|viewer| await_voters(folder, viewer, &[0, 1, 2, 3]));
    for validator in [0, 2] {
        eventually(|| folder.run(&format!("status --net dead/client --validator {validator}")).exit == 0);
    }
}

#[test]
fn under_raft_an_observer_is_promoted_only_on_its_members_word_and_then_makes_a_majority() {
    let Net { processes, folder } = &mut Net::start(10);
    let member = ValidatorId(3);
    folder.run("switch now --to raft --in-blocks 3").done();
    crate::observers::fixture::Observer::ready(folder, "--dir standby").kill();
    processes.kill(member);
    fs::rename(folder.path("validator-3"), folder.path("dead")).unwrap();
    let promote =
        format!("validator promote --from standby --dir validator-3 --member 3 --address {}", free_address());
    folder.run(&promote).fails(2, "the old validator must be off");
    assert!(!folder.path("validator-3").exists());
    folder.run(&format!("{promote} --old-machine-is-off")).done();

    assert_ne!(folder.read("validator-3/validator.key"), folder.read("dead/validator.key"));
    processes.start(member).unwrap();
    eventually(|| voters(&folder.run("status").json) == [0, 1, 2, 3]);
    processes.kill(ValidatorId(0));
    folder.run("transfer --from 3 --to 1 --amount 1 --validator 3").done();
}

#[test]
fn a_promotion_that_was_cut_short_is_not_finished_after_a_later_key() {
    let Net { processes: _running, folder } = &Net::start(10);
    crate::observers::fixture::Observer::ready(folder, "--dir standby").kill();
    let promote =
        format!("validator promote --from standby --dir new --member 3 --address {}", free_address());
    let failing = folder.spawn(&promote);
    step_until(&failing, || folder.path("new/promoting").exists());
    std::os::unix::fs::symlink("nowhere/at/all", folder.path("new/config.toml")).unwrap();
    signal(&failing, rustix::process::Signal::CONT);
    Ran::of(failing).fails(2, "config.toml");
    fs::remove_file(folder.path("new/config.toml")).unwrap();

    folder.run("keygen --out later.key").done();
    eventually(|| folder.run("validator rekey --member 3 --new-key later.key").exit == 0);
    folder.run(&promote).fails(1, "another key");
}

#[test]
fn an_unusable_address_is_not_posted_and_spoils_no_new_folder() {
    let Net { processes: _running, folder } = &found();
    run(folder, 1, "member post --api-address ::1:7401 --key HOME/operator.key")
        .fails(2, "clients cannot use");
    run(folder, 1, "member post --api-address [::1]:7401 --key HOME/operator.key").done();
    run(folder, 0, "member list").done();
    let roster = folder.read("validator-0/client/members.json");
    assert!(roster.contains("[::1]:7401"));
    fs::write(folder.path("draft/members.json"), roster.replace("[::1]", "::1")).unwrap();
    folder.run("init --net draft --dir new --key validator-2/validator.key --replace 2 --tls").done();
    for name in ["client.key", "client.pem", "api-ca.pem"] {
        fs::copy(
            folder.path(format!("validator-2/client/{name}")),
            folder.path(format!("new/client/{name}")),
        )
        .unwrap();
    }
    folder.run("member list --net new/client").done();
}

/// A link to nowhere fails one write, as a disk does that fills just then.
#[test]
fn founding_steps_that_fail_half_way_can_be_run_again() {
    let folder = Folder::new();
    let [first, second] = [0, 1].map(|member| {
        let [validator, operator] = keygen(&folder, member);
        let keys = format!("--validator-key {validator} --operator-key {operator}");
        format!(
            "genesis add --net draft --network-name n --name m{member} --address {} {keys}",
            free_address()
        )
    });
    folder.run(&first).done();
    let genesis = folder.read("draft/genesis.json");
    folder.run(&second).done();
    folder.write("draft/genesis.json", &genesis);
    folder.run(&second).done();
    for member in [0, 1] {
        folder
            .run(&format!("genesis sign --net draft --key validator-{member}/operator.key --no-accounts"))
            .done();
    }
    let init = "init --net draft --dir validator-0 --tls";
    fs::create_dir(folder.path("validator-0/client")).unwrap();
    for file in ["client/client.pem", "config.toml"] {
        let path = folder.path(format!("validator-0/{file}"));
        std::os::unix::fs::symlink("nowhere/at/all", &path).unwrap();
        folder.run(init).fails(2, file);
        fs::remove_file(path).unwrap();
    }
    folder.run(init).done();

    // A kill leaves the files that were written before it.
    let (key, last_first) =
        (folder.read("validator-0/client/client.key"), ["config.toml", "mark", "client/client.pem"]);
    for unwritten in 1..=last_first.len() {
        for file in &last_first[..unwritten] {
            fs::remove_file(folder.path(format!("validator-0/{file}"))).unwrap();
        }
        folder.run(init).done();
    }
    assert_eq!(folder.read("validator-0/client/client.key"), key);
}

#[test]
fn a_newcomer_is_set_up_although_the_network_has_stalled_without_it() {
    let Net { processes, folder } = &mut found();
    keygen(folder, 3);
    let apply = format!("member apply elm.json --name elm --address {} --dir validator-3", free_address());
    run(folder, 0, &format!("{apply} --key validator-3/operator.key")).done();
    run(folder, 0, "member propose admit.json --admit elm.json").done();
    for member in 0..3 {
        run(folder, member, "member approve admit.json --key HOME/operator.key").done();
    }
    run(folder, 0, "member submit admit.json --key HOME/operator.key").done();
    for validator in [0, 1] {
        eventually(|| {
            run(folder, 3, &format!("status --validator {validator}")).json["validators"][3].is_object()
        });
    }
    processes.kill(ValidatorId(2));
    folder.run("member join --dir validator-3").done();
}

/// Copies a folder of each validator while all are stopped.
fn restart(net: &mut Net, from: &str, to: &str) {
    let running = [0, 1, 2].map(ValidatorId);
    net.processes.kill_all();
    for [from, to] in running.iter().map(|its| [from, to].map(|name| format!("validator-{its}/{name}"))) {
        fs::remove_dir_all(net.folder.path(&to)).ok();
        crate::given_up::copy(&net.folder, &from, &to);
    }
    running.into_iter().for_each(|validator| net.processes.start(validator).unwrap());
}

fn is_admitted(net: &Net) -> bool {
    net.folder.run("status --net guest --validator 0 --timeout 2").json["validators"].is_array()
}

fn post_clients(net: &Net, guest: &str) {
    post(&net.folder, 1, &format!("--client-certificates HOME/client/client.pem {guest}"));
}

/// Member 1 withdraws the certificate of a guest, and a rollback undoes that. The validators keep all files but the `lost` ones.
fn undo_a_withdrawal(lost: &[&str]) -> Net {
    undo_a_withdrawal_in(found(), lost)
}

fn undo_a_withdrawal_in(mut founded: Net, lost: &[&str]) -> Net {
    let net = &mut founded;
    crate::given_up::copy(&net.folder, "validator-1/client", "guest");
    ["key", "pem"]
        .iter()
        .for_each(|its| fs::remove_file(net.folder.path(format!("guest/client.{its}"))).unwrap());
    net.folder.run("keygen --client-tls guest").done();
    post_clients(net, "guest/client.pem");
    eventually(|| is_admitted(net));
    restart(net, "data", "backup");
    await_voters(&net.folder, 0, &[0, 1, 2]);
    post_clients(net, "");
    eventually(|| !is_admitted(net));

    net.processes.kill_all();
    for (validator, file) in (0..3).flat_map(|its| lost.iter().map(move |file| (its, file))) {
        fs::remove_file(net.folder.path(format!("validator-{validator}/{file}"))).ok();
    }
    restart(net, "backup", "data");
    eventually(|| {
        let status = run(&net.folder, 0, "status").json;
        (0..3).all(|its| status["validators"][its]["state"] == "following")
    });
    run(&net.folder, 0, "recover propose decision.json --accept-loss").done();
    for member in 0..3 {
        run(&net.folder, member, "recover approve decision.json --accept-risk --key HOME/operator.key")
            .done();
    }
    run(&net.folder, 0, "recover submit decision.json").done();
    founded
}

fn resume(net: &Net, member: u16) {
    run(&net.folder, member, "member resume --key HOME/operator.key").done();
}

#[test]
fn a_client_that_only_a_suspended_members_record_admits_can_give_orders_but_cannot_read() {
    let net = &mut undo_a_withdrawal(&["orders", "withdrawn.json"]);
    let guest = |line: &str| net.folder.run(&format!("{line} --net guest --validator 0"));
    [0, 2].into_iter().for_each(|member| resume(net, member));
    eventually(|| guest("block 1").json["error"] == "paused");
    let key = net.folder.run("keygen --out payer.key").done()["public_key"].take();
    let operator = "--key validator-1/operator.key";
    let account =
        guest(&format!("account open --public-key {} {operator}", key.as_str().unwrap())).done()["account"]
            .take();
    guest(&format!("account freeze {account} --name again {operator}")).done();
    let pay = format!("transfer --from {account} --to {account} --amount 1 --name rent --key payer.key");
    for line in
        [&format!("balance {account}"), "block 1", &format!("receipt --from {account} --name rent"), &pay]
    {
        guest(line).fails(1, "has been suspended since a rollback");
    }
    assert_eq!(guest("status").done()["suspended"], serde_json::json!([1]));
    run(&net.folder, 0, &format!("balance {account} --validator 2")).done();

    post_clients(net, "");
    resume(net, 1);
    run(&net.folder, 1, &format!("balance {account} --validator 0")).done();
    assert!(!is_admitted(net));
}

#[test]
fn a_suspended_members_client_can_draft_a_retirement_although_it_cannot_read_the_issuers() {
    let net = found();
    let key = net.folder.run("keygen --out issuer.key").done()["public_key"].take();
    let currency =
        format!("currency propose usd.json --code USD --issuer 0 --public-key {}", key.as_str().unwrap());
    run(&net.folder, 0, &currency).done();
    (0..3).for_each(|member| {
        _ = run(&net.folder, member, "currency approve usd.json --key HOME/operator.key").done()
    });
    run(&net.folder, 0, "currency submit usd.json --key HOME/operator.key").done();
    let net = undo_a_withdrawal_in(net, &["orders", "withdrawn.json"]);
    let guest = |line: &str| net.folder.run(&format!("{line} --net guest --validator 0"));
    eventually(|| guest("block 1").json["error"] == "paused");
    guest("member propose retire.json --retire 2").done();
}

#[test]
fn a_withdrawn_client_stays_out_after_a_rollback() {
    let net = &mut undo_a_withdrawal(&[]);
    (0..3).for_each(|member| resume(net, member));
    assert!(!is_admitted(net));

    // Validator 0 keeps its file as it is now, and later catches up past two posts that end in the list of the backups.
    let file = net.folder.path("validator-0/withdrawn.json");
    let withdrawn = fs::read(&file).unwrap();
    await_voters(&net.folder, 0, &[0, 1, 2]);
    post_clients(net, "");
    post_clients(net, "guest/client.pem");
    eventually(|| is_admitted(net));
    let late = ValidatorId(0);
    net.processes.kill(late);
    fs::write(file, withdrawn).unwrap();
    fs::remove_dir_all(net.folder.path("validator-0/data")).unwrap();
    net.processes.start(late).unwrap();
    eventually(|| is_admitted(net));
}

#[test]
fn a_founded_network_admits_renews_moves_replaces_and_retires() {
    let net = &mut found();
    admit(net);
    renew(&net.folder);
    move_and_replace(net);
    let folder = &net.folder;
    run(folder, 3, "member propose retire.json --retire 0 --successor 3").done();
    (1..4).for_each(|member| {
        _ = run(
            folder,
            member,
            &format!(
                "member approve retire.json --key {}/operator.key",
                if member == 2 { "dead" } else { "HOME" }
            ),
        )
        .done()
    });
    run(folder, 3, "checkpoint --out HOME/client/checkpoint.json").done();
    run(folder, 3, "member submit retire.json --key HOME/operator.key --sign-to order.json").done();
    run(folder, 1, "order send order.json").done();
    await_voters(folder, 3, &[1, 2, 3]);
    eventually(|| run(folder, 0, "status --validator 1 --timeout 2").exit != 0);
}
