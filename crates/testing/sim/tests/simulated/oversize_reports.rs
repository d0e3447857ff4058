//! A leader in a crash epoch asks for any batch that one peer reports. If the report names more bytes than one request
//! may, the leader queues empty requests without end. Members may lie to it as soon as a switch is final elsewhere.

use std::process::{Command, Stdio};
use std::time::Instant;

use switchyard_engine::wire::{Message, Overdue};
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::fixture::*;

/// The pilot's leader seals its last block, and is late to hear the certificate.
fn report_to_the_pilots_leader(bytes: usize) {
    let mut cluster = quiet(lean("raft", 7));
    cluster.settle(1, &cluster.everyone(), SOON);
    let leader = cluster.leader().unwrap();
    let rest = cluster.others(&[leader]);
    let order = cluster.switch_order("pbft", 4);
    cluster.submit(leader, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    cluster.impose(Rule::one_way(&rest, &[leader], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
    cluster.expect("the switch is final", SOON, Cluster::tolerates_lies);

    lie_with(&mut cluster, rest[0], move |pen, message| {
        let Message::Heartbeat(mut heartbeat) = message else { return None };
        let batch = BatchRef { id: BatchId { digest: Digest::ZERO, bytes: bytes as u32 }, source: pen.me };
        heartbeat.overdue = vec![Overdue { batch, available: false }];
        Some(vec![Message::Heartbeat(heartbeat)])
    });
    cluster.run_for(millis(300));
    cluster.heal_network();
    cluster.settle(leader, &cluster.honest(), SOON);
}

/// The scenario runs in a process of its own, since nothing else could stop it.
#[test]
fn a_report_of_an_oversize_batch_does_not_hang_a_leader_that_missed_the_switch() {
    if std::env::var_os("OVERSIZE_REPORT").is_some() {
        return report_to_the_pilots_leader(BATCH_BYTES_MAX + 1);
    }
    let mut child = Command::new(std::env::current_exe().unwrap())
        .arg("a_report_of_an_oversize_batch_does_not_hang")
        .env("OVERSIZE_REPORT", "1")
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() {
        // In its first moment the child still shows the memory of this process, which holds all the other tests.
        std::thread::sleep(millis(10));
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
        let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
        let mebibytes = resident.map_or(0, |kibibytes| kibibytes.parse::<u64>().unwrap() >> 10);
        if mebibytes > 1024 || began.elapsed() > seconds(30) {
            child.kill().unwrap();
            child.wait().unwrap();
            panic!("it still ran after {:?}, with {mebibytes} MiB resident", began.elapsed());
        }
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn control_a_report_of_the_largest_batch_does_no_harm() {
    report_to_the_pilots_leader(BATCH_BYTES_MAX);
}
