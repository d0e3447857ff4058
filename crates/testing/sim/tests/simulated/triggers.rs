//! No trouble outlasts its cause. Each test applies a trigger to a loaded network and removes it. Waits must then be
//! normal within 3 s, and the whole episode may take at most 1.3 times the calm bytes for each committed line.

use std::time::Duration;

use switchyard_types::link::Lane;

use crate::fixture::*;

const RECOVERY: Duration = seconds(3);
const VALIDATORS: usize = 16;
/// They send four fifths of the load.
const BUSY: [MachineId; 2] = [3, 4];
/// Transfers a second, in payments of several. That is 1.6 MB, so the windows' spare room does not carry it.
const LOAD: u64 = 10_000;

struct Night {
    cluster: Cluster,
    busy: CrowdId,
    light: CrowdId,
    /// What the trigger has cost so far.
    spans: Vec<Figures>,
}

fn hardware() -> Hardware {
    let mut hardware = Hardware::new(0.5, 1_000.0);
    hardware.costs.transfer = Duration::from_micros(9);
    hardware
}

fn crowd(machines: &[MachineId]) -> Crowd {
    Crowd { transfers_per_payment: 20, is_tagged: true, runs_client: true, ..Crowd::at(machines) }
}

impl Night {
    fn start(protocol: &'static str, round_trips: Vec<Vec<u64>>) -> Self {
        let setup = Setup::on(hardware(), protocol, VALIDATORS);
        let mut cluster = Cluster::start(Setup { seed: seed(), map: Some(Map::new(round_trips)), ..setup }, None);
        cluster.expect_voting(&cluster.everyone(), 2 * SOON);
        let light = cluster.add_crowd(crowd(&Vec::from_iter(5..VALIDATORS)), LOAD / 5);
        cluster.run_for(seconds(3));
        let busy = cluster.add_crowd(crowd(&BUSY), LOAD * 4 / 5);
        cluster.run_for(seconds(3));
        Self { cluster, busy, light, spans: Vec::new() }
    }

    fn endure(&mut self, span: Duration) {
        self.spans.push(self.cluster.measure(span));
    }

    fn waits(&self, figures: &Figures) -> [Duration; 2] {
        [self.busy, self.light].map(|crowd| figures.of(crowd).wait(99).unwrap_or(Duration::MAX))
    }

    fn show(&self, figures: &Figures) -> String {
        let [busy, light] = self.waits(figures).map(|wait| wait.as_millis().min(99_999));
        format!("{}k/{busy}/{light}", figures.committed_per_second() / 1000)
    }
}

fn recovers(name: &str, round_trips: fn() -> Vec<Vec<u64>>, trigger: fn(&mut Night)) {
    let mut faults = Vec::new();
    for protocol in switchyard_modules::all() {
        if std::env::var("PROTOCOL").is_ok_and(|its| its != protocol.name) { continue; }
        let night = &mut Night::start(protocol.name, round_trips());
        let calm = night.cluster.measure(seconds(2));
        trigger(night);
        (0..3).for_each(|_| night.endure(RECOVERY / 3));
        night.endure(seconds(1));
        let (before, after) = (night.waits(&calm), night.waits(night.spans.last().unwrap()));
        let bytes: u64 = night.spans.iter().map(|its| its.usage.bytes_by_lane.iter().sum::<u64>()).sum();
        let lines: f64 = night.spans.iter().map(|its| its.committed_per_second() as f64 * its.span.as_secs_f64()).sum();
        let ratio = bytes as f64 / VALIDATORS as f64 / lines / calm.bytes_per_transfer(&Lane::ALL) as f64;
        let views: u64 = night.spans.iter().map(|its| its.view_changes).sum();
        let copies: u64 = night.spans.iter().map(|its| its.of(night.busy).copies + its.of(night.light).copies).sum();
        let is_ok = (0..2).all(|crowd| after[crowd] < before[crowd] * 3 / 2) && ratio <= 1.3;
        let spans = Vec::from_iter(night.spans.iter().map(|its| night.show(its))).join(" ");
        println!("ROW {name:9} {:8} {} x{ratio:.2} v{views} c{copies} calm {} | {spans}", protocol.name, if is_ok { "ok  " } else { "FAIL" }, night.show(&calm));
        faults.extend((!is_ok).then_some(protocol.name));
    }
    assert!(faults.is_empty(), "{faults:?}");
}

fn far() -> Vec<Vec<u64>> {
    Vec::from_iter((0..5).map(|from| Vec::from_iter((0..5).map(|to| if from == to { 2 } else { 300 }))))
}

fn pause_all(night: &mut Night) {
    (0..VALIDATORS).for_each(|machine| night.cluster.pause(machine));
    night.endure(seconds(3));
    (0..VALIDATORS).for_each(|machine| night.cluster.resume(machine));
}

fn change_hardware(night: &mut Night, worse: Hardware) {
    (0..VALIDATORS).for_each(|machine| night.cluster.set_hardware(machine, worse));
    (0..2).for_each(|_| night.endure(seconds(2)));
    (0..VALIDATORS).for_each(|machine| night.cluster.set_hardware(machine, hardware()));
}

#[test]
fn after_all_validators_have_paused() {
    recovers("pause", wan5, pause_all);
}

#[test]
fn after_all_have_paused_with_long_round_trips() {
    recovers("farpause", far, pause_all);
}

#[test]
fn after_a_flood_of_ten_times_the_capacity() {
    recovers("flood", wan5, |night| {
        let flood = night.cluster.add_crowd(crowd(&[0, 1, 2]), 30 * LOAD);
        (0..3).for_each(|_| night.endure(seconds(2)));
        night.cluster.withdraw(flood);
    });
}

#[test]
fn after_the_processors_were_too_slow() {
    recovers("cpu", wan5, |night| change_hardware(night, Hardware { cores: 0.1, ..hardware() }));
}

#[test]
fn after_the_lines_were_too_narrow() {
    recovers("narrow", wan5, |night| change_hardware(night, Hardware { uplink_mbit: 8.0, ..hardware() }));
}

/// No queue explains the delay, so taking less would only commit less.
#[test]
fn after_votes_were_slow() {
    recovers("slowvotes", wan5, |night| {
        let everyone = night.cluster.everyone();
        let rule = Rule::one_way(&everyone, &everyone, Effect::Delay(millis(350))).only(&[Topic::Seal]);
        let rule = night.cluster.impose(rule);
        (0..3).for_each(|_| night.endure(seconds(2)));
        night.cluster.lift(rule);
    });
}

/// Three validators ignore their windows, and have as much ordered as the pools take.
#[test]
fn after_validators_have_flooded() {
    recovers("greedy", wan5, |night| {
        let flood = night.cluster.add_crowd(crowd(&[0, 1, 2]), 30 * LOAD);
        (0..3).for_each(|machine| night.cluster.machines[machine].is_greedy = true);
        (0..3).for_each(|_| night.endure(seconds(2)));
        (0..3).for_each(|machine| night.cluster.machines[machine].is_greedy = false);
        night.cluster.withdraw(flood);
    });
}

#[test]
fn after_a_busy_client_was_starved() {
    recovers("starved", wan5, |night| {
        for _ in 0..3 {
            night.cluster.freeze_crowd(night.busy, millis(900));
            night.endure(seconds(1));
        }
    });
}
