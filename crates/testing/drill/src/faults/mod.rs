//! The faults that a drill can inject. Each leaves every validator running, and waits until they all vote.

mod decisions;
mod disks;
mod launch;
mod mix;
mod stage;
mod switches;
mod wiring;

use std::time::Duration;

use anyhow::{Result, ensure};
pub use launch::{Launch, Liars};
pub(crate) use stage::Stage;
use switchyard_types::{FaultModel, ValidatorId, limits};
pub(crate) use wiring::Wiring;

use crate::clients::flood::Flood;
use crate::record::IncidentKind;

/// How long a network that can go on is left with its victims down.
const OUTAGE: Duration = Duration::from_secs(3);
/// Long enough for a stalled network to have to say so.
const STALL: Duration = Duration::from_secs(5);
/// Long enough to measure the network after it has adapted.
const SILENCE: Duration = Duration::from_secs(12);
const OVERLOAD: Duration = Duration::from_secs(4);
const OVERLOAD_AFTERMATH: Duration = Duration::from_secs(10);

/// "The most" is as many as the protocol can lose, less the liars: 16 of 49, or 24 under a crash-only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Kill the leader, and start it again
    KillLeader,
    /// Freeze the leader, and wake it
    PauseLeader,
    /// Kill the most that may fail, the leader among them
    KillMost,
    /// Freeze the most that may fail, the leader among them
    PauseMost,
    /// Kill one too many, and start only as many as it takes to resume
    KillTooMany,
    /// Freeze one too many, and wake one
    PauseTooMany,
    /// Kill all at once
    KillAll,
    /// Freeze all at once
    PauseAll,
    /// Freeze every third validator for 12 s
    SilentEveryThird,
    /// Freeze the leader and those after it, the most that may fail, for 12 s
    SilentInARow,
    /// Partition the most that may fail, the leader among them, from the rest
    CutMost,
    /// Cut one too many off from every other validator, and reconnect one
    CutTooMany,
    /// Restart the leader with an empty disk
    Wipe,
    /// Kill all, and empty the disks of as many as may lie
    KillAllAndWipe,
    /// Restart the leader from an old backup of its data
    Restore,
    /// The same, with the mark beside its key rolled back too
    RestoreWithMark,
    /// Restart the leader with a byte flipped in the middle of its log
    Flip,
    /// Make the leader's writes fail until it stops, then start it again
    FullDisk,
    /// Empty the disks of one too many, and have the members decide to recover
    Recover,
    /// Restart all from old backups, and have the members accept the rollback
    RecoverFromBackups,
    /// Go through every change from one protocol to another
    Switches,
    /// The same, with as many down as a Byzantine protocol can lose
    SwitchesWithMostDown,
    /// The same, with validators killed and restarted around each boundary
    SwitchesWithKills,
    /// Leave a crash-only protocol while the most that can miss the switch are frozen
    LeavePilot,
    /// Add --overload-rate transfers a second for 4 s
    Overload,
    /// Overlapping faults of most kinds, drawn from the seed, for --mix-seconds
    Mix,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Tuning {
    /// Transfers a second during an overload
    #[arg(long, default_value_t = 400_000.0, value_name = "RATE")]
    pub overload_rate: f64,
    /// Load before the first fault, so that it meets snapshots and old segments
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub lead_in_seconds: u64,
    /// How long the mix lasts
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    pub mix_seconds: u64,
}

impl Stage {
    pub fn inject(&mut self, fault: Fault, tuning: Tuning) -> Result<()> {
        let (leader, all, most) =
            (self.victims(1), self.scene.honest.clone(), self.failures_max(self.model()));
        let (most_victims, too_many) = (self.victims(most), self.victims(most + 1));
        match fault {
            Fault::KillLeader => self.kill_for(&leader, OUTAGE)?,
            Fault::PauseLeader => self.pause_for(&leader, OUTAGE)?,
            Fault::KillMost => self.kill_for(&most_victims, OUTAGE)?,
            Fault::PauseMost => self.pause_for(&most_victims, OUTAGE)?,
            Fault::KillTooMany => self.kill_too_many(&too_many)?,
            Fault::PauseTooMany => self.pause_too_many(&too_many)?,
            Fault::KillAll => self.kill_for(&all, Duration::from_secs(1))?,
            Fault::PauseAll => self.pause_for(&all, OUTAGE)?,
            Fault::SilentEveryThird => self.pause_for(&self.every_third(), SILENCE)?,
            Fault::SilentInARow => self.pause_for(&self.in_a_row(leader[0], most), SILENCE)?,
            Fault::CutMost => self.cut_most(&most_victims)?,
            Fault::CutTooMany => self.cut_too_many(&too_many)?,
            Fault::Wipe => self.restart_after(&leader, Self::wipe)?,
            Fault::KillAllAndWipe => self.kill_all_and_wipe()?,
            Fault::Restore => self.roll_back(leader[0], Self::restore)?,
            Fault::RestoreWithMark => self.roll_back(leader[0], Self::restore_with_mark)?,
            Fault::Flip => self.restart_after(&leader, Self::flip)?,
            Fault::FullDisk => self.fill_disk(leader[0])?,
            Fault::Recover => self.recover(&too_many)?,
            Fault::RecoverFromBackups => self.recover_from_backups()?,
            Fault::Switches => self.tour(|_, _| Ok(()))?,
            Fault::SwitchesWithMostDown => self.tour_with_most_down()?,
            Fault::SwitchesWithKills => self.tour(Self::kill_around)?,
            Fault::LeavePilot => self.leave_pilot()?,
            Fault::Overload => self.overload(tuning.overload_rate)?,
            Fault::Mix => self.mix(Duration::from_secs(tuning.mix_seconds))?,
        }
        self.await_votes(&all)
    }

    fn kill_for(&mut self, victims: &[ValidatorId], outage: Duration) -> Result<()> {
        self.kill(victims);
        self.wait(outage)?;
        self.start(victims)
    }

    fn pause_for(&mut self, victims: &[ValidatorId], outage: Duration) -> Result<()> {
        self.pause(victims);
        self.wait(outage)?;
        self.resume(victims);
        Ok(())
    }

    /// Under a crash-only protocol a restarted validator waits for a quorum of others, so it takes two.
    fn kill_too_many(&mut self, victims: &[ValidatorId]) -> Result<()> {
        let (first, rest) = victims.split_at(if self.model() == FaultModel::Crash { 2 } else { 1 });
        self.kill(victims);
        self.wait(STALL)?;
        self.start(first)?;
        self.await_votes(first)?;
        self.await_block()?;
        self.start(rest)
    }

    fn pause_too_many(&mut self, victims: &[ValidatorId]) -> Result<()> {
        self.pause(victims);
        self.end_stall(victims, Self::resume)
    }

    fn cut_most(&mut self, victims: &[ValidatorId]) -> Result<()> {
        self.cut_off([victims].into_iter());
        self.wait(OUTAGE)?;
        self.reconnect(victims);
        Ok(())
    }

    fn cut_too_many(&mut self, victims: &[ValidatorId]) -> Result<()> {
        self.cut_off(victims.chunks(1));
        self.end_stall(victims, Self::reconnect)
    }

    /// One victim gets the `cure` first, and the chain must grow before the rest do.
    fn end_stall(&mut self, victims: &[ValidatorId], cure: fn(&mut Self, &[ValidatorId])) -> Result<()> {
        let (rest, last) = victims.split_at(victims.len() - 1);
        self.wait(STALL)?;
        cure(self, last);
        self.await_block()?;
        cure(self, rest);
        Ok(())
    }

    fn every_third(&self) -> Vec<ValidatorId> {
        let thirds = self.scene.honest.iter().copied().filter(|validator| validator.0.is_multiple_of(3));
        thirds.take(self.failures_max(FaultModel::Byzantine)).collect()
    }

    fn in_a_row(&self, leader: ValidatorId, count: usize) -> Vec<ValidatorId> {
        self.scene.honest.iter().copied().cycle().skip_while(|id| *id != leader).take(count).collect()
    }

    fn overload(&mut self, rate: f64) -> Result<()> {
        let unsigned = self.scene.recorder.now();
        let flood = Flood::sign(&self.scene, rate, OVERLOAD);
        let began = self.scene.recorder.now();
        // Ids that have expired would be no load.
        ensure!(began - unsigned + 2 * OVERLOAD < limits::ID_LATE_MAX, "signing the flood took too long");
        let exchanges = flood.send(&self.scene)?;
        self.note(began, &[], IncidentKind::Overload);
        exchanges.into_iter().for_each(|exchange| exchange.record(&self.scene));
        self.wait(OVERLOAD_AFTERMATH)
    }
}
