//! The members' operators, who keep asking for the plan's switch and changes until they have happened.

use std::time::Duration;

use switchyard_types::{EpochConfig, FormatVersion, Height, Time};

use super::Plan;
use crate::*;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Operators {
    first: &'static str,
    /// None if the plan has no switch.
    second: Option<&'static str>,
    next_request: Time,
    /// The newest block at the last request.
    height: Option<Height>,
    changes: Vec<(Change, Duration)>,
    /// The last change that they asked for, and when.
    asked: Option<(Change, Time)>,
}

impl Operators {
    pub fn new(plan: &Plan) -> Self {
        let (second, delay) = plan.switch.unzip();
        Self {
            first: plan.setup.protocol,
            second,
            next_request: Time(0) + delay.unwrap_or_default(),
            height: None,
            changes: plan.changes.clone(),
            asked: None,
        }
    }

    pub fn are_done(&self, cluster: &Cluster) -> bool {
        let EpochConfig { number, protocol, .. } = &cluster.epoch().config;
        self.second.is_none_or(|second| number.0 > 1 && protocol == second)
    }

    /// Asks one of the `machines` for the next change, if that is due. False once all are made.
    pub fn change_members(&mut self, cluster: &mut Cluster, machines: &[MachineId]) -> bool {
        let Some(&(change, due)) = self.changes.iter().find(|(change, _)| !cluster.has_made(*change)) else {
            return false;
        };
        let (now, last) = (cluster.now(), self.asked.filter(|(last, _)| *last == change));
        if now >= last.map_or(Time(0) + due, |(_, then)| then + ASK_AGAIN_AFTER) {
            (self.asked, self.height) = (Some((change, now)), None);
            let (order, machine) = (cluster.change_order(change), cluster.dice.pick(machines));
            cluster.submit(machine, &order);
        }
        true
    }

    /// Submits to `machine`, or with none, to any. A protocol follows itself by way of a rejoin, since the
    /// ledger refuses a switch to the one that runs.
    pub fn act(&mut self, cluster: &mut Cluster, machine: Option<MachineId>) {
        // Earlier versions may lack the larger quorum for leaving a crash epoch.
        let is_old = cluster.epoch().version < FormatVersion::V3;
        let waiting = cluster.now() < self.next_request || cluster.newest().wants_successor() || is_old;
        let Some(second) = self.second.filter(|_| !waiting && !self.are_done(cluster)) else { return };
        self.next_request = cluster.now() + ASK_AGAIN_AFTER;
        let (anyone, blocks) =
            (cluster.dice.below(cluster.setup.validators), 3 + cluster.dice.below(6) as u64);
        // Liars can make blocks so fast that a near height has always passed by the time that its order is in one.
        let height = cluster.newest().height;
        let blocks = blocks
            + self.height.replace(height).filter(|_| machine.is_some()).map_or(0, |last| height.0 - last.0);
        let order = if second == self.first {
            cluster.rejoin_order(anyone)
        } else {
            cluster.switch_order(second, blocks)
        };
        cluster.submit(machine.unwrap_or(anyone), &order);
    }
}
