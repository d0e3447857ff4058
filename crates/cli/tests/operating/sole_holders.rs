//! Backups whose blocks only replaced keys have certified.

use serde_json::{Value, json};

use crate::decisions::{rekey, swap_keys};
use crate::given_up::{ALL, Doomed, copy};
use crate::recovery::approve;
use crate::rollbacks::await_noted;

fn heights(status: &Value) -> Vec<Option<u64>> {
    status["validators"].as_array().unwrap().iter().map(|row| row["height"].as_u64()).collect()
}

/// Validator 0 alone has a newer backup, and two keys were replaced after it.
#[test]
fn a_backup_that_one_member_holds_is_named_as_a_risk_and_copied_only_by_its_ancestry() {
    let mut doomed = Doomed::start();
    let newer = doomed.pay_each(2..8)["height"].clone();
    doomed.await_height(&newer);
    doomed.net.processes.kill_all();
    std::fs::remove_dir_all(doomed.net.folder.path("backup-0")).unwrap();
    copy(&doomed.net.folder, "validator-0/data", "backup-0");
    doomed.net.start_all();
    doomed.pay(8);
    (0..2).for_each(|member| rekey(&mut doomed, member));
    await_noted(&doomed, &ALL, |handoffs, _| handoffs.len() >= 2);
    doomed.net.processes.kill_all();
    (0..2).for_each(|member| swap_keys(&doomed, member));
    doomed.restore(&ALL);

    let (folder, propose) = (&doomed.net.folder, "recover propose decision.json --accept-loss");
    folder.await_status(|status| heights(status).iter().all(Option::is_some));
    // They would have copied by then, if they were to.
    std::thread::sleep(std::time::Duration::from_secs(2));
    folder.run(propose).fails(3, "too few members hold it to rule out a forgery: 0.");
    let propose = format!("{propose} --trust-backups");
    assert_eq!(folder.run(&propose).done()["undone"]["sole_holders"], json!([0]));
    approve(folder, "recover approve decision.json");
    let has_copied = |height: &Option<u64>| *height >= newer.as_u64();
    let status = folder.await_status(|status| heights(status).iter().all(Option::is_some));
    assert!(!heights(&status)[1..].iter().any(has_copied), "they have copied on one member's word");
    folder.run("recover submit decision.json --timeout 60");
    folder.await_status(|status| heights(status).iter().all(has_copied));
}
