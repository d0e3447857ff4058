//! A standby learns what the directories of the adapter that pays have said. With a file that lacks a part of that, it would pay a
//! message again. So it cannot be promoted, and stores that part, so that its later starts refuse the file too.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rusqlite::{Transaction, params};
use switchyard_client::FileError;
use switchyard_types::{Digest, encode};

use super::known::{self, Known};
use super::{Directory, History};
use crate::problem::{Kind, Problem, Result};

pub struct Remembered {
    pub own: Known,
    data: PathBuf,
    /// Those in this run's file.
    histories: Vec<History>,
    lack: Mutex<Option<Problem>>,
}

impl Remembered {
    /// For the directory of a `file` that has been admitted.
    pub fn open(data: &Path, file: &Directory) -> Result<Self, FileError> {
        let own = known::change(data, |transaction| Known::read(transaction))?;
        let histories = file.banks().map(|bank| bank.history.clone()).collect();
        Ok(Self { own, data: data.into(), histories, lack: Mutex::default() })
    }

    pub fn compare(&self, other: &Known) -> Result<()> {
        let Err(lack) = other.check(&self.histories) else { return Ok(()) };
        let advice = format!(
            "its directory.toml is poorer than that of the adapter that pays, so correct it and restart: {lack}"
        );
        // Nobody is told of it before it is stored, so a restart that follows cannot miss it.
        let mut noted = self.lack.lock();
        *noted = Some(Kind::Unavailable.because(advice));
        known::change(&self.data, |transaction| other.store(transaction))
            .map_err(|error| Kind::Database.because(error))
    }

    pub fn require_whole(&self) -> Result<()> {
        self.lack.lock().clone().map_or(Ok(()), Err)
    }
}

impl Known {
    pub fn digest(&self) -> Digest {
        Digest(blake3::hash(&encode(self)).into())
    }

    fn store(&self, transaction: &Transaction) -> rusqlite::Result<()> {
        for (bic, account, dropped) in &self.accounts {
            transaction
                .execute("INSERT OR IGNORE INTO accounts VALUES (?, ?, ?)", params![bic, account, dropped])?;
        }
        for (id, bic) in &self.clearing_ids {
            transaction.execute("INSERT OR IGNORE INTO clearing_ids VALUES (?, ?)", [id, bic])?;
        }
        // The poorer file may take a bank's later BIC for its first.
        for (bic, id) in self.ids.iter().filter(|(bic, id)| bic != id) {
            transaction
                .execute("INSERT INTO banks VALUES (?1, ?2) ON CONFLICT DO UPDATE SET id = ?2", [bic, id])?;
        }
        for (bic, id) in &self.ids {
            transaction.execute("INSERT OR IGNORE INTO banks VALUES (?, ?)", [bic, id])?;
        }
        Ok(())
    }
}
