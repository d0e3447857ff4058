use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_sim::liars::Pen;
pub use switchyard_sim::*;
pub use switchyard_types::*;

/// The time in which a network that can make progress must.
pub const SOON: Duration = Duration::from_secs(5);

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn id(machine: MachineId) -> ValidatorId {
    ValidatorId(machine as u16)
}

/// Runs the scenario on a network that has settled one payment, then audits the disks.
/// The test's output is the trace, in as much detail as the variable `TRACE` names.
pub fn run(setup: Setup, scenario: impl FnOnce(&mut Cluster)) {
    println!("{setup:?}");
    let detail =
        std::env::var("TRACE").map_or(Ok(Detail::Events), |name| clap::ValueEnum::from_str(&name, true));
    let mut cluster = Cluster::start(setup, Some(Trace::new(detail.unwrap(), |line| println!("{line}"))));
    let everyone = cluster.everyone();
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    scenario(&mut cluster);
    cluster.audit();
}

pub fn on_every_protocol(validators: usize, scenario: impl Fn(&mut Cluster)) {
    switchyard_modules::all()
        .iter()
        .for_each(|protocol| run(Setup::new(protocol.name, validators), &scenario));
}

pub fn on_byzantine_protocols(validators: usize, scenario: impl Fn(&mut Cluster)) {
    for protocol in
        switchyard_modules::all().iter().filter(|protocol| protocol.model == FaultModel::Byzantine)
    {
        run(Setup::new(protocol.name, validators), &scenario);
    }
}

/// Settles a payment from each of the machines, on all of them.
#[track_caller]
pub fn all_settle(cluster: &mut Cluster, machines: &[MachineId]) {
    for &machine in machines {
        cluster.settle(machine, machines, SOON);
    }
}

/// Makes a liar that sends what `lie` returns, where it returns anything. Returns the count of its lies.
pub fn lie_with(
    cluster: &mut Cluster,
    machine: MachineId,
    mut lie: impl FnMut(&mut Pen, Message) -> Option<Vec<Message>> + 'static,
) -> Rc<Cell<usize>> {
    let lies = Rc::new(Cell::new(0));
    let count = lies.clone();
    cluster.corrupt(
        machine,
        Box::new(move |pen, _, truth| {
            lie(pen, truth.clone()).inspect(|_| count.set(count.get() + 1)).unwrap_or(vec![truth])
        }),
    );
    lies
}

pub fn switch(cluster: &mut Cluster, to: &str, machines: &[MachineId]) {
    let (order, next) = (cluster.switch_order(to, 4), cluster.epoch().config.number.next());
    cluster.submit(machines[0], &order);
    cluster.expect("the next epoch begins", SOON, |cluster| cluster.epoch().config.number == next);
    assert_eq!(cluster.epoch().config.protocol, to);
    cluster.expect_voting(machines, SOON);
}

pub fn buffered_bytes(cluster: &Cluster, machine: MachineId) -> usize {
    cluster.status(machine).unwrap().buffered_bytes.iter().map(|(_, bytes)| bytes).sum()
}

pub fn batch_of(submission: &Submission) -> Batch {
    Batch::of(std::slice::from_ref(submission)).unwrap()
}
