//! What happens to validators' files: backups that take their time, restores, wipes and damage.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use rand::prelude::*;
use switchyard_types::ValidatorId;

use super::{ALL, Run, eventually};

/// A copy of a running validator's `data/`, made file by file while the run goes on.
#[derive(Default)]
pub struct Backup {
    files: BTreeMap<String, Vec<u8>>,
    is_under_way: bool,
}

impl Run {
    pub(super) fn home(&self, validator: ValidatorId) -> PathBuf {
        self.calendar.net.processes.folder(validator)
    }

    fn data_files(&self, validator: ValidatorId) -> Vec<String> {
        let entries = fs::read_dir(self.home(validator).join("data")).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.retain(|name| name != "spare");
        names.sort();
        names
    }

    /// Copies each file that is wanted and not yet copied, unless the validator has just removed it.
    fn copy(&mut self, validator: ValidatorId, is_wanted: impl Fn(&str) -> bool) {
        let (data, names) = (self.home(validator).join("data"), self.data_files(validator));
        let backup = &mut self.backups[validator.index()];
        for name in names {
            if backup.is_under_way
                && is_wanted(&name)
                && !backup.files.contains_key(&name)
                && let Ok(bytes) = fs::read(data.join(&name))
            {
                backup.files.insert(name, bytes);
            }
        }
    }

    /// Starts with the segments, as a copy in the order of the files' names does.
    pub(super) fn begin_backups(&mut self) {
        for validator in ALL {
            self.backups[validator.index()] = Backup { files: BTreeMap::new(), is_under_way: true };
            self.copy(validator, |name| name.ends_with(".log"));
        }
    }

    pub(super) fn copy_some_files(&mut self) {
        for validator in ALL {
            let kind = *[".snapshot", "names", "index", "covered", ".activity", ".patch"]
                .choose(&mut self.random)
                .unwrap();
            self.copy(validator, |name| name.ends_with(kind));
        }
    }

    /// Then pays until every mark exposes the backups, since a rollback that no mark shows is not promised to be noticed.
    pub(super) fn end_backups(&mut self) {
        for validator in ALL {
            let takes_later_segments = self.random.random_ratio(1, 4);
            self.copy(validator, |name| takes_later_segments || !name.ends_with(".log"));
            self.backups[validator.index()].is_under_way = false;
        }
        self.pay_credit();
        self.check_books();
        let marks = |run: &Self| ALL.map(|validator| fs::read(run.home(validator).join("mark")).unwrap());
        let before = marks(self);
        eventually(|| {
            self.pay_credit();
            let have_moved = marks(self).iter().zip(&before).all(|(mark, before)| mark != before);
            have_moved.then_some(()).ok_or("the marks stand still".into())
        });
        self.check_books();
    }

    pub(super) fn discard_backup(&mut self, validator: ValidatorId) {
        self.backups[validator.index()] = Backup::default();
    }

    pub(super) fn wipe(&mut self, validator: ValidatorId) {
        self.calendar.net.processes.kill(validator);
        let data = self.home(validator).join("data");
        fs::remove_dir_all(&data).unwrap();
        fs::create_dir(data).unwrap();
    }

    /// The mark is left as it is or deleted, as the runbook allows.
    pub(super) fn restore(&mut self, validator: ValidatorId) {
        self.wipe(validator);
        let (home, files) = (self.home(validator), &self.backups[validator.index()].files);
        println!("  {validator} gets back {:?}", files.keys());
        files.iter().for_each(|(name, bytes)| fs::write(home.join("data").join(name), bytes).unwrap());
        if self.random.random_ratio(1, 4) {
            fs::remove_file(home.join("mark")).unwrap();
        }
    }

    /// Flips a bit in a file of the log and in one of the others, cuts them short or removes them.
    pub(super) fn damage(&mut self, validator: ValidatorId) {
        self.calendar.net.processes.kill(validator);
        let (log, others): (Vec<_>, _) =
            self.data_files(validator).into_iter().partition(|name| name.ends_with(".log"));
        for names in [log, others] {
            let (which, share, how): (f64, f64, _) =
                (self.random.random(), self.random.random(), self.random.random_range(0..4));
            let Some(name) = names.get((which * names.len() as f64) as usize) else { continue };
            let path = self.home(validator).join("data").join(name);
            let mut bytes = fs::read(&path).unwrap();
            let written = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            let offset = (share * written as f64) as usize;
            println!("  {validator} suffers harm {how} at byte {offset} of {name}");
            match how {
                0 => fs::remove_file(path).unwrap(),
                1 => fs::write(path, &bytes[..offset]).unwrap(),
                _ => {
                    bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1);
                    fs::write(path, bytes).unwrap();
                }
            }
        }
    }
}
