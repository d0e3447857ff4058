//! Admitting and retiring members.

mod founded;
mod liars;
mod undone;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use switchyard_client::{Cause, Client, Job, Network, Options};
use switchyard_harness::ports::Host;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::fixture::*;

fn free_address() -> String {
    Host::free_on_loopback(1).unwrap()[0].addresses().peer
}

fn voters(status: &Value) -> Vec<u64> {
    let rows = status["validators"].as_array().into_iter().flatten();
    rows.filter(|row| row["answered"] == true && row["state"] == "voting")
        .map(|row| number(&row["validator"]))
        .collect()
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came to hold");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// It takes the lock that `testnet` does, and so starts the newcomer itself.
pub fn admit(Net { processes, folder }: &mut Net, member: u16) {
    let supervising = std::fs::File::open(folder.path("")).unwrap();
    supervising.lock_shared().unwrap();
    let mut command =
        folder.spawn(&format!("member now --admit new-{member} --address {} --timeout 120", free_address()));
    let config = folder.path(format!("validator-{member}/config.toml"));
    eventually(|| config.exists() || command.try_wait().unwrap().is_some());
    processes.add(ValidatorId(member));
    processes.start(ValidatorId(member)).unwrap();
    assert_eq!(Ran::of(command).done()["member"], member);
}

struct StopsOnDrop<'a>(&'a AtomicBool);

impl Drop for StopsOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// One client pays under names, which takes witnesses, and reads what it has paid. No call may fail.
async fn pay_until(network: Network, is_over: &AtomicBool) -> u64 {
    let (test, options) =
        (network.genesis.test.unwrap(), Options { timeout: PATIENCE, ..Options::default() });
    let client = &Client::new(Network { roster: None, ..network }, options).unwrap();
    let pay = async |payer: u32| {
        let (from, to, key, mut paid) =
            (AccountId(payer), AccountId(50 + payer), test.key(TestKey::Account(AccountId(payer))), 0);
        while !is_over.load(Ordering::Relaxed) {
            let transfer = Transfer { from, to, amount: 1, reference: String::new() };
            let job = Job::new(format!("paid-{paid}"), [Line::new(Operation::Pay, transfer)]);
            assert_eq!(client.pay(&key, &job).await.unwrap().outcome(), Outcome::Settled);
            paid += 1;
            assert_eq!(client.account(to, None).await.unwrap().1.balance, test.opening_balance + paid);
            let unused = Lookup::Name { label: "unused".into(), part: 0 };
            let refusal = client.receipt(Scope::Account(from), &unused).await.unwrap_err();
            assert!(refusal.is_refusal(Cause::NotFound), "{refusal}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        paid
    };
    futures_util::future::join_all((0..4).map(pay)).await.into_iter().sum()
}

/// Makes the `changes` while a client pays, and then audits the chain.
fn under_load(net: &mut Net, changes: impl FnOnce(&mut Net)) {
    let (network, is_over) = (Network::load(&net.folder.path("")).unwrap(), AtomicBool::new(false));
    let paid = std::thread::scope(|scope| {
        let (payer, stop) = (
            scope.spawn(|| Runtime::new().unwrap().block_on(pay_until(network, &is_over))),
            StopsOnDrop(&is_over),
        );
        changes(net);
        drop(stop);
        payer.join().unwrap()
    });
    let audit = net.folder.run("audit").done();
    assert!(paid > 0 && number(&audit["transfers"]) >= paid, "{audit}");
}

/// Under each of two protocols, a newcomer takes the place and the accounts of a founder.
fn replace_two_founders(founders: u16, first: &str, second: &str) -> Net {
    let mut net = Net::write(&Spec::local(founders.into(), 100, first, FaultModel::Byzantine).unwrap());
    net.start_all();
    under_load(&mut net, |net| {
        for leaver in 0..2 {
            admit(net, founders + leaver);
            net.folder.run(&format!("member now --retire {leaver} --successor {}", founders + leaver)).done();
            eventually(|| {
                net.processes
                    .reap()
                    .pop()
                    .inspect(|exited| {
                        assert!(exited.validator.0 == leaver && exited.status.success(), "{exited}")
                    })
                    .is_some()
            });
            if leaver == 0 {
                net.folder.run(&format!("switch now --to {second} --in-blocks 3")).done();
            }
        }
    });
    let status =
        net.folder.await_status(|status| voters(status) == Vec::from_iter(2..u64::from(founders) + 2));
    assert_eq!(status["validators"][usize::from(founders) - 1]["name"], format!("new-{}", founders + 1));
    net
}

#[test]
fn the_members_do_not_change_under_raft_in_version_4() {
    let spec = Spec::local(3, 100, "raft", FaultModel::Crash).unwrap();
    let mut net = Net::write(&Spec { version: FormatVersion::V4, ..spec });
    net.start_all();
    net.folder.run("member now --retire 2").fails(1, "cannot change under `raft`");
}

#[test]
fn a_running_client_outlasts_all_the_founders_under_hotstuff_and_pbft() {
    let Net { mut processes, folder } = replace_two_founders(2, "hotstuff", "pbft");
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt paid.json").done();
    folder.run("checkpoint --out pinned.json").done();
    folder.run("verify --genesis genesis.json --checkpoint pinned.json paid.json").done();
    assert_eq!(folder.run("account freeze 0 --member 3").json["status"], "not_held");
    folder.run("account freeze 0 --member 0").fails(1, "its member has retired");
    folder.run("account freeze 0 --member 2").done();

    // `testnet` starts the newcomers too, and lets the leavers stop.
    processes.kill_all();
    let mut testnet = folder.command("testnet --dir . --json");
    let mut testnet = testnet.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let ready =
        serde_json::Deserializer::from_reader(testnet.stdout.take().unwrap()).into_iter::<Value>().next();
    let admitted = folder.run(&format!("member now --admit elm --address {}", free_address()));
    signal(&testnet, rustix::process::Signal::TERM);
    testnet.wait().unwrap();
    assert_eq!(ready.unwrap().unwrap()["state"], "ready");
    assert_eq!((admitted.exit, &admitted.json["pid"]), (0, &Value::Null), "{admitted:?}");
}

#[test]
fn members_change_under_pbft_and_panel_unless_the_network_would_stall() {
    let Net { mut processes, folder } = replace_two_founders(4, "pbft", "panel");
    let proposed = folder.run("member propose motion.json --retire 2").done();
    assert_eq!(json!([proposed["size"], proposed["liars"], proposed["liars_before"]]), json!([3, 0, 1]));
    folder.run("member approve motion.json --member 0").fails(2, "has retired");
    for member in 3..6 {
        folder.run("member submit motion.json").fails(1, "of the 3 approvals");
        folder.run(&format!("member approve motion.json --member {member}")).done();
    }
    // The files' addresses still serve if the posted ones are wrong at both ends of a link.
    (2..4).for_each(|member| {
        _ = folder.run(&format!("member post --member {member} --address {}", free_address())).done()
    });
    processes.kill(ValidatorId(3));
    processes.kill(ValidatorId(2));
    (2..4).for_each(|validator| processes.start(ValidatorId(validator)).unwrap());
    eventually(|| folder.run("status --validator 3").json["voters"] == 4);

    processes.kill(ValidatorId(5));
    folder.await_status(|status| status["voters"] == 3);
    folder.run("member now --admit elm").fails(3, "the new quorum is 4");
    processes.start(ValidatorId(5)).unwrap();
    folder.await_status(|status| voters(status).len() == 4);

    folder.run("member submit motion.json").done();
    eventually(|| folder.run("balance 2").done()["frozen"] == true);
    assert_eq!(folder.run("transfer --from 2 --to 3 --amount 1").json["status"], "frozen");
    let members = &folder.run("member list").done()["members"];
    assert_eq!(
        json!([members[0]["keeper"], members[2]["keeper"], members[2]["retired"]]),
        json!([4, null, true])
    );
    folder.run("member propose again.json --retire 2").fails(1, "retired already");
    folder.run("member submit motion.json").done();
}

#[test]
fn an_upgraded_network_changes_its_members_and_an_empty_disk_remembers_who_has_left() {
    let net = &mut Net::unpack_of("0.6.0", "jobs");
    net.start_all();
    admit(net, 4);
    let Net { processes, folder } = net;
    folder.run("member now --retire 0 --successor 4").done();
    eventually(|| !processes.reap().is_empty());
    // No block is final now without the votes of validator 1 and the newcomer.
    processes.kill(ValidatorId(2));
    folder.run("account freeze 0 --member 4").done();
    folder.run("audit").done();

    processes.kill_all();
    for validator in 0..2 {
        std::fs::remove_dir_all(folder.path(format!("validator-{validator}/data"))).unwrap();
    }
    std::fs::remove_file(folder.path("validator-0/epochs")).unwrap();
    folder.write("validator-0/log", "");
    (0..2).for_each(|validator| processes.start(ValidatorId(validator)).unwrap());
    eventually(|| folder.read("validator-0/log").contains("its member has retired"));
}

#[test]
fn a_second_run_finishes_an_admission_that_was_cut_short_after_its_motion() {
    let net = &mut Net::start(10);
    // A file is in the way of the newcomer's folder.
    net.folder.write("validator-4", "");
    let first = format!("member now --admit new-4 --address {} --timeout 120", free_address());
    assert_ne!(net.folder.run(&first).exit, 0);
    assert!(net.folder.run("member list").done().to_string().contains("new-4"));
    std::fs::remove_file(net.folder.path("validator-4")).unwrap();
    admit(net, 4);
    net.folder.await_status(|status| voters(status) == [0, 1, 2, 3, 4]);
}
