//! Changes of protocol under load.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use switchyard_client::Error;
use switchyard_types::{FaultModel, Height, Outcome, Switch};

use super::Stage;
use crate::record::IncidentKind;

/// How long each protocol of a tour runs, which is also how the pace of the chain is measured.
const STAY: Duration = Duration::from_secs(1);
const LEAD_BLOCKS_MIN: u64 = 20;
/// Kills fall within this many blocks of a boundary, either way.
const BOUNDARY_BLOCKS: u64 = 4;
const BOUNDARY_OUTAGE_MAX: Duration = Duration::from_millis(1500);

impl Stage {
    /// Makes every change from one protocol to another once. `meanwhile` runs when a switch has been ordered.
    pub fn tour(&mut self, meanwhile: fn(&mut Self, &Switch) -> Result<()>) -> Result<()> {
        self.itinerary().into_iter().try_for_each(|protocol| self.visit(protocol, meanwhile))
    }

    fn itinerary(&self) -> Vec<&'static str> {
        let (mut names, running) = (self.protocols(), self.protocol());
        names.sort_by_key(|name| *name != running);
        circuit(names.len()).into_iter().map(|index| names[index]).collect()
    }

    fn visit(&mut self, protocol: &str, meanwhile: fn(&mut Self, &Switch) -> Result<()>) -> Result<()> {
        let before = self.height();
        self.wait(STAY)?;
        let switch = self.order_switch(protocol, self.height().0 - before.0)?;
        meanwhile(self, &switch)?;
        self.await_height(switch.height)
    }

    /// Those that this network can run: a crash-only protocol trusts every member.
    pub fn protocols(&self) -> Vec<&'static str> {
        let mut protocols = switchyard_modules::all();
        protocols.retain(|protocol| self.launch.liars.is_empty() || protocol.model == FaultModel::Byzantine);
        protocols.iter().map(|protocol| protocol.name).collect()
    }

    /// Leaving a crash-only protocol takes more validators, so just enough come back for that switch alone.
    pub fn tour_with_most_down(&mut self) -> Result<()> {
        let victims = self.victims(self.failures_max(FaultModel::Byzantine));
        self.kill(&victims);
        let committee = self.scene.committee();
        let needed = &victims[(committee.size() - committee.exit_quorum()).min(victims.len())..];
        // Samples show a new protocol only a moment after the switch.
        let mut running = self.model();
        for protocol in self.itinerary() {
            let needed = if running == FaultModel::Crash { needed } else { &[] };
            running = crate::run::model_of(protocol)?;
            if !needed.is_empty() {
                self.start(needed)?;
                self.await_votes(needed)?;
            }
            self.visit(protocol, |_, _| Ok(()))?;
            if !needed.is_empty() {
                self.kill(needed);
            }
        }
        self.start(&victims)
    }

    /// The frozen validators wake up in a crash epoch that has ended, among liars that were its members.
    pub fn leave_pilot(&mut self) -> Result<()> {
        ensure!(
            self.model() == FaultModel::Crash,
            "leave-pilot needs a network that runs a crash-only protocol"
        );
        let committee = self.scene.committee();
        let laggards = self.victims(committee.size() - committee.exit_quorum());
        self.pause(&laggards);
        self.wait(STAY)?;
        let switch = self.order_switch("panel", 0)?;
        self.await_height(switch.height)?;
        self.wait(STAY)?;
        self.resume(&laggards);
        Ok(())
    }

    pub fn kill_around(&mut self, switch: &Switch) -> Result<()> {
        let height = switch.height.0 - 1 - BOUNDARY_BLOCKS + self.rng.random_range(0..=2 * BOUNDARY_BLOCKS);
        let outage = BOUNDARY_OUTAGE_MAX.mul_f64(self.rng.random());
        self.await_height(Height(height))?;
        let victims = self.victims(self.failures_max(FaultModel::Byzantine));
        self.kill_for(&victims, outage)?;
        self.await_votes(&victims)
    }

    /// Looks further ahead each time that the chain overtakes the motion.
    pub fn order_switch(&mut self, protocol: &str, lead_blocks: u64) -> Result<Switch> {
        let (began, model) = (self.scene.recorder.now(), crate::run::model_of(protocol)?);
        let mut lead_blocks = lead_blocks.max(LEAD_BLOCKS_MIN);
        loop {
            let order = async {
                let newest = self.scene.client.latest_header().await?;
                let switch = Switch {
                    protocol: protocol.into(),
                    model,
                    height: Height(newest.height.0 + lead_blocks),
                };
                self.scene.client.schedule_switch(switch.clone(), &newest).await.map(|_| switch)
            };
            match self.runtime.block_on(order) {
                Ok(switch) => {
                    self.note(began, &[], IncidentKind::SwitchOrdered(switch.clone()));
                    return Ok(switch);
                }
                Err(Error::Rejected { outcome: Outcome::HeightPassed }) => lead_blocks *= 2,
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot order a switch to {protocol}"));
                }
            }
        }
    }
}

/// A walk from 0 back to 0 that goes from each of `places` to each other exactly once.
fn circuit(places: usize) -> Vec<usize> {
    let mut walk = Vec::new();
    for hub in 1..places {
        walk.push(hub);
        walk.extend((hub + 1..places).flat_map(|spoke| [spoke, hub]));
        walk.push(0);
    }
    walk
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_tour_of_three_makes_all_six_changes() {
        assert_eq!(super::circuit(3), [1, 2, 1, 0, 2, 0]);
    }
}
