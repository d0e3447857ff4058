//! Overlapping faults, drawn from the seed. Any number may be down, but no more may have lost their disks at
//! once than may lie.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use switchyard_types::{FaultModel, Height, Time, ValidatorId, ValidatorSet};

use super::Stage;
use super::disks::Harm;

const STEP_MAX: Duration = Duration::from_millis(1200);
const SWITCH_LEAD_BLOCKS: u64 = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outage {
    Killed,
    Paused,
}

#[derive(Default)]
struct Mix {
    down: BTreeMap<ValidatorId, Outage>,
    /// With the time of the harm. They leave once they vote again.
    harmed: BTreeMap<ValidatorId, Time>,
    backed_up: ValidatorSet,
    switch: Option<Height>,
}

impl Stage {
    pub fn mix(&mut self, duration: Duration) -> Result<()> {
        let (mut mix, deadline) = (Mix::default(), Instant::now() + duration);
        while Instant::now() < deadline {
            mix.harmed.retain(|validator, since| !self.scene.votes(*validator, *since));
            mix.switch.take_if(|height| self.height() >= *height);
            mix.step(self)?;
            let pause = STEP_MAX.mul_f64(self.rng.random::<f64>().powi(2));
            self.wait(pause)?;
        }
        mix.heal(self, usize::MAX)?;
        self.await_height(mix.switch.unwrap_or_default())
    }
}

impl Mix {
    fn step(&mut self, stage: &mut Stage) -> Result<()> {
        let spare = stage.failures_max(FaultModel::Byzantine);
        let (roll, count) = (stage.rng.random_range(0..100), stage.rng.random_range(1..=spare.max(1)));
        let mut victims = stage.victims(usize::MAX);
        if stage.rng.random() {
            victims.reverse();
        }
        victims.retain(|victim| !self.down.contains_key(victim));
        if self.down.len() > spare && roll < 80 || victims.is_empty() {
            return self.heal(stage, count + 1);
        }
        let (first, may_harm) = (victims[0], self.harmed.len() < spare);
        let some = &victims[..count.min(victims.len())];
        match roll {
            0..15 => self.take_down(stage, some, Outage::Killed),
            15..30 => self.take_down(stage, some, Outage::Paused),
            30..38 => stage.restart_after(some, |_, _| Ok(()))?,
            38..41 => stage.restart_after(&victims, |_, _| Ok(()))?,
            41..47 if may_harm => self.harm(stage, first, Stage::wipe)?,
            47..51 if may_harm => self.harm(stage, first, Stage::flip)?,
            51..63 if may_harm => self.back_up_or_restore(stage, &victims)?,
            63..78 if self.switch.is_none() => self.switch(stage)?,
            _ => self.heal(stage, count)?,
        }
        Ok(())
    }

    fn take_down(&mut self, stage: &mut Stage, victims: &[ValidatorId], outage: Outage) {
        match outage {
            Outage::Killed => stage.kill(victims),
            Outage::Paused => stage.pause(victims),
        }
        self.down.extend(victims.iter().map(|victim| (*victim, outage)));
    }

    fn heal(&mut self, stage: &mut Stage, count: usize) -> Result<()> {
        for _ in 0..count.min(self.down.len()) {
            let place = stage.rng.random_range(0..self.down.len());
            let validator = *self.down.keys().nth(place).expect("the place is in range");
            match self.down.remove(&validator) {
                Some(Outage::Killed) => stage.start(&[validator])?,
                _ => stage.resume(&[validator]),
            }
        }
        Ok(())
    }

    fn harm(&mut self, stage: &mut Stage, victim: ValidatorId, harm: Harm) -> Result<()> {
        stage.restart_after(&[victim], harm)?;
        self.harmed.insert(victim, stage.scene.recorder.now());
        Ok(())
    }

    fn back_up_or_restore(&mut self, stage: &mut Stage, running: &[ValidatorId]) -> Result<()> {
        match running.iter().find(|validator| self.backed_up.contains(**validator)) {
            Some(&victim) => {
                self.backed_up.remove(victim);
                self.harm(stage, victim, Stage::restore)
            }
            None => {
                self.backed_up.insert(running[0]);
                stage.back_up(running[0])
            }
        }
    }

    /// Ordering a switch needs a working network, so that comes first. Later faults may meet the boundary.
    fn switch(&mut self, stage: &mut Stage) -> Result<()> {
        self.heal(stage, usize::MAX)?;
        stage.await_votes(&stage.scene.honest.clone())?;
        let (running, mut others) = (stage.protocol(), stage.protocols());
        others.retain(|other| *other != running);
        if let Some(next) = others.choose(&mut stage.rng) {
            self.switch = Some(stage.order_switch(next, SWITCH_LEAD_BLOCKS)?.height);
        }
        Ok(())
    }
}
