//! Harm to a validator's disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use switchyard_types::{FaultModel, ValidatorId};

use super::Stage;
use crate::record::IncidentKind;

/// How much older than its disk a restored backup is.
pub const BACKUP_AGE: Duration = Duration::from_secs(2);
/// What a full disk leaves for the validator's last words.
const LOG_ROOM_BYTES: u64 = 16 << 10;
const STOP_PATIENCE: Duration = Duration::from_secs(20);

/// Done to a validator that is down.
pub type Harm = fn(&mut Stage, ValidatorId) -> Result<()>;

impl Stage {
    pub fn restart_after(&mut self, victims: &[ValidatorId], harm: Harm) -> Result<()> {
        self.kill(victims);
        victims.iter().try_for_each(|victim| harm(self, *victim))?;
        self.start(victims)
    }

    pub fn kill_all_and_wipe(&mut self) -> Result<()> {
        let (all, victims) =
            (self.scene.honest.clone(), self.victims(self.failures_max(FaultModel::Byzantine)));
        self.kill(&all);
        victims.iter().try_for_each(|victim| self.wipe(*victim))?;
        self.start(&all)
    }

    pub fn roll_back(&mut self, victim: ValidatorId, restore: Harm) -> Result<()> {
        self.back_up(victim)?;
        self.await_votes(&[victim])?;
        self.wait(BACKUP_AGE)?;
        self.restart_after(&[victim], restore)
    }

    /// The validator is frozen meanwhile, so the copy is what a crash would have left.
    pub fn back_up(&mut self, validator: ValidatorId) -> Result<()> {
        let folder = self.processes.folder(validator);
        self.pause(&[validator]);
        self.wait(Duration::from_millis(20))?;
        let began = self.scene.recorder.now();
        replace_folder(&folder.join("backup"), &folder.join("data"))?;
        fs::copy(folder.join("mark"), folder.join("backup-mark")).context("cannot copy the mark")?;
        self.note(began, &[validator], IncidentKind::BackedUp);
        self.resume(&[validator]);
        Ok(())
    }

    pub fn restore(&mut self, validator: ValidatorId) -> Result<()> {
        let (began, folder) = (self.scene.recorder.now(), self.processes.folder(validator));
        replace_folder(&folder.join("data"), &folder.join("backup"))?;
        self.note(began, &[validator], IncidentKind::Restored);
        Ok(())
    }

    pub fn restore_with_mark(&mut self, validator: ValidatorId) -> Result<()> {
        let folder = self.processes.folder(validator);
        fs::copy(folder.join("backup-mark"), folder.join("mark")).context("cannot restore the mark")?;
        self.restore(validator)
    }

    pub fn wipe(&mut self, validator: ValidatorId) -> Result<()> {
        let began = self.scene.recorder.now();
        empty_folder(&self.processes.folder(validator).join("data"))?;
        self.note(began, &[validator], IncidentKind::Wiped);
        Ok(())
    }

    /// Flips a bit in the written part of a segment of the log, if there is one.
    pub fn flip(&mut self, validator: ValidatorId) -> Result<()> {
        let began = self.scene.recorder.now();
        let mut segments = files_in(&self.processes.folder(validator).join("data"))?;
        segments.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
        segments.sort();
        let (which, place): (f64, f64) = (self.rng.random(), self.rng.random_range(0.1..0.9));
        let Some(path) = segments.get((which * segments.len() as f64) as usize) else { return Ok(()) };
        let bytes = fs::read(path)?;
        let Some(written) = bytes.iter().rposition(|byte| *byte != 0) else { return Ok(()) };
        let offset = (place * written as f64) as usize;
        OpenOptions::new().write(true).open(path)?.write_all_at(&[bytes[offset] ^ 0x10], offset as u64)?;
        self.note(began, &[validator], IncidentKind::Flipped);
        Ok(())
    }

    /// Limits the size of the files that the validator's process may write.
    pub fn fill_disk(&mut self, validator: ValidatorId) -> Result<()> {
        let began = self.scene.recorder.now();
        let pid = self.processes.pid(validator).and_then(|pid| Pid::from_raw(pid as i32));
        let bytes = Some(fs::metadata(self.processes.folder(validator).join("log"))?.len() + LOG_ROOM_BYTES);
        let pid = pid.with_context(|| format!("validator {validator} has stopped"))?;
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: bytes, maximum: bytes })?;
        self.note(began, &[validator], IncidentKind::DiskFilled);
        let what = format!("validator {validator} to stop on its full disk");
        self.wait_until(&what, STOP_PATIENCE, |stage| stage.processes.pid(validator).is_none())?;
        self.wait(Duration::from_secs(1))?;
        self.start(&[validator])
    }
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<_>>();
    list().with_context(|| format!("cannot list {}", folder.display()))
}

fn empty_folder(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    Ok(files_in(folder)?.into_iter().try_for_each(fs::remove_file)?)
}

fn replace_folder(folder: &Path, original: &Path) -> Result<()> {
    empty_folder(folder)?;
    for path in files_in(original)? {
        let copy = folder.join(path.file_name().expect("a listed file has a name"));
        fs::copy(&path, copy).with_context(|| format!("cannot copy {}", path.display()))?;
    }
    Ok(())
}
