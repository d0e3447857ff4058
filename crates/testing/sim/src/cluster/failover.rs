//! Where a crowd that fails over sends its payments. It is a model of release 0.8.0's rules for failover validators, which copies
//! nothing that is merely slow, and has no limit on its retries.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::Time;

use super::{Cluster, MachineId};

/// The client misses a frozen validator's pulses after this, and has called the others.
const SILENCE: Duration = Duration::from_millis(140);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The client's probes bring it back to a validator that has been well for so long.
const RETURN_AFTER: Duration = Duration::from_millis(1_200);

#[derive(Default)]
pub(super) struct Failover {
    /// How many payments await a machine's answer, by when they began.
    open: BTreeMap<(MachineId, Time), usize>,
    /// When each machine was last found to take no payments.
    unwell: BTreeMap<MachineId, Time>,
    /// Refused payments: when to send them again, who refused them, and when they began.
    refused: Vec<(Time, MachineId, Time)>,
}

impl Failover {
    pub fn note_sent(&mut self, machine: MachineId, began: Time) {
        *self.open.entry((machine, began)).or_default() += 1;
    }

    /// False if the client has given that copy up.
    pub fn note_answer(&mut self, machine: MachineId, began: Time) -> bool {
        let Some(count) = self.open.remove(&(machine, began)) else { return false };
        self.open.extend((count > 1).then_some(((machine, began), count - 1)));
        true
    }

    pub fn note_refusal(&mut self, now: Time, machine: MachineId, began: Time) {
        if self.note_answer(machine, began) {
            self.refused.push((now + RETRY_PAUSE, machine, began));
        }
    }

    /// The payments that go again now: to whom, and when they began.
    pub fn take_due(&mut self, cluster: &Cluster) -> Vec<(MachineId, Time)> {
        let now = cluster.now();
        let is_gone = |machine: MachineId| {
            let process = cluster.machines[machine].process.as_ref();
            process.is_none_or(|its| its.paused_since.is_some_and(|since| now - since > SILENCE))
        };
        let turns_away = |machine: MachineId| {
            cluster.machines[machine]
                .process
                .as_ref()
                .is_some_and(|its| its.gateway.admission_queue.room().is_none() || its.engine.is_slow())
        };
        let unwell =
            cluster.everyone().into_iter().filter(|&machine| is_gone(machine) || turns_away(machine));
        self.unwell.extend(unwell.map(|machine| (machine, now)));
        self.unwell.retain(|_, last| now - *last < RETURN_AFTER);
        let lost = self.open.extract_if(.., |(machine, _), _| is_gone(*machine));
        let refused = self.refused.extract_if(.., |(due, ..)| *due <= now).map(|(_, by, began)| (by, began));
        let due =
            Vec::from_iter(lost.flat_map(|(key, count)| std::iter::repeat_n(key, count)).chain(refused));
        due.into_iter().map(|(failed, began)| (self.failover(cluster, failed), began)).collect()
    }

    /// For a new payment of the member whose validator is `home`.
    pub fn choose(&self, cluster: &Cluster, home: MachineId) -> MachineId {
        if self.unwell.contains_key(&home) { self.failover(cluster, home) } else { home }
    }

    fn failover(&self, cluster: &Cluster, absent: MachineId) -> MachineId {
        let in_turn = (absent + 1..cluster.setup.validators).chain(0..absent);
        let well = in_turn.filter(|machine| !self.unwell.contains_key(machine));
        well.min_by_key(|&machine| cluster.network.round_trip(absent, machine).as_millis() / 10)
            .unwrap_or(absent)
    }
}
