//! What earlier directories have said, in `directory.db`. It decides nothing about a payment. It only catches a file that has
//! lost a part of a bank's history, and supplies that part to an export.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OpenFlags, Transaction, params};
use switchyard_client::{FileError, now};
use switchyard_types::{AccountId, Timestamp};

use super::file::{Entry, File, FormerAccount, NAME, full};
use super::history::History;
use crate::{database, time};

const DATABASE: &str = "directory.db";
/// Release 0.8.0 has all but `banks`. It has guessed the pairs in `bics`, so a file may overrule those.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS clearing_ids (id TEXT NOT NULL, bic TEXT NOT NULL, UNIQUE (id, bic));
    CREATE TABLE IF NOT EXISTS bics (bic TEXT NOT NULL, former TEXT NOT NULL, UNIQUE (bic, former));
    CREATE TABLE IF NOT EXISTS addresses (bic TEXT NOT NULL UNIQUE, address TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS accounts (bic TEXT NOT NULL, account INTEGER NOT NULL, dropped INTEGER, UNIQUE (bic, account));
    CREATE TABLE IF NOT EXISTS banks (bic TEXT NOT NULL UNIQUE, id TEXT NOT NULL)";
const UNSTATED: &str = "it must state each bank's former BICs and accounts, or a message could be paid twice. Run `switchyard \
    directory export` on the folder of the adapter that has run longest, and give every adapter that file. If no bank has ever \
    left or changed its BIC, a clearing id or an account, only add `full_history = true` as the first line";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Known {
    /// In the order in which they were first listed, each with its BIC and the time at which a directory first lacked it.
    pub(super) accounts: Vec<(String, u32, Option<i64>)>,
    /// Each with a BIC.
    pub(super) clearing_ids: Vec<(String, String)>,
    /// Each BIC with one that it has replaced.
    #[borsh(skip)]
    replacements: Vec<(String, String)>,
    #[borsh(skip)]
    addresses: BTreeMap<String, String>,
    /// For each BIC, its bank's permanent id.
    pub(super) ids: BTreeMap<String, String>,
}

/// Makes sure that the `file` at `path` keeps all that earlier ones have said, and notes what it adds.
pub fn admit(data: &Path, path: &Path, file: &File, histories: &[History]) -> Result<(), FileError> {
    if !file.full_history && !file.banks.is_empty() {
        return Err(FileError::new(path, UNSTATED));
    }
    let update = |transaction: &Transaction| match Known::read(transaction)?.check(histories) {
        Ok(()) => note(transaction, file, histories).map(Ok),
        lack => Ok(lack),
    };
    change(data, update)?.map_err(|lack| FileError::new(path, lack))
}

pub(super) fn change<T>(
    data: &Path,
    update: impl FnOnce(&Transaction) -> rusqlite::Result<T>,
) -> Result<T, FileError> {
    let own = data.join(DATABASE);
    database::open(&own, "PRAGMA synchronous = FULL", TABLES)?.write(update).map_err(database::damaged(&own))
}

/// The text of the directory in an adapter's `folder`, with all that the adapter remembers of earlier ones. It changes nothing.
pub fn export_directory(folder: &Path) -> Result<String, FileError> {
    let (path, own) = (folder.join(NAME), folder.join("data").join(DATABASE));
    if !own.exists() {
        return Err(FileError::new(&own, "it is missing, so give the folder of an adapter that has run"));
    }
    let known = Connection::open_with_flags(&own, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .and_then(|connection| Known::read(&connection))
        .map_err(|error| FileError::new(&own, error))?;
    let mut file = File::read(&path)?;
    known.complete(&mut file).map_err(|reason| FileError::new(&path, reason))?;
    Ok(file.to_string())
}

fn place_of(histories: &[History], bic: &str) -> Result<usize, String> {
    histories.iter().position(|its| its.bics.iter().any(|its| its == bic)).ok_or_else(|| {
        format!(
            "it drops {bic}, which an earlier directory had. If that bank has a new BIC, add the old one to its \
             `former_bics`. If it has left, keep its entry, with `former_accounts` in place of `accounts`"
        )
    })
}

fn former(account: u32, dropped: Option<i64>) -> FormerAccount {
    let until = time::show(dropped.map_or_else(now, |time| Timestamp(time as u64)));
    FormerAccount { account: AccountId(account), until }
}

impl Known {
    pub(super) fn read(database: &Connection) -> rusqlite::Result<Self> {
        let pairs = |table: &str| -> rusqlite::Result<Vec<(String, String)>> {
            if !database.table_exists(None, table)? {
                return Ok(Vec::new());
            }
            let mut all = database.prepare(&format!("SELECT * FROM {table} ORDER BY rowid"))?;
            all.query_map([], |row| row.try_into())?.collect()
        };
        let mut accounts = database.prepare("SELECT bic, account, dropped FROM accounts ORDER BY rowid")?;
        Ok(Self {
            accounts: accounts.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?,
            clearing_ids: pairs("clearing_ids")?,
            replacements: pairs("bics")?,
            addresses: pairs("addresses")?.into_iter().collect(),
            ids: pairs("banks")?.into_iter().collect(),
        })
    }

    pub(super) fn check(&self, histories: &[History]) -> Result<(), String> {
        for (bic, id) in &self.ids {
            let (place, history) = place_of(histories, bic).map(|place| (place, &histories[place]))?;
            if place != place_of(histories, id)? {
                return Err(format!("it gives {bic} and {id} to different banks, but they are one bank's"));
            }
            // Banks that merge keep the id of either.
            if self.ids.get(history.id()).is_none_or(|its| its != history.id()) {
                return Err(format!(
                    "a bank's first BIC never changes, so `former_bics` must begin with {id}"
                ));
            }
        }
        for (bic, account, dropped) in self.accounts.iter().rev() {
            if !histories[place_of(histories, bic)?].has_had(AccountId(*account)) {
                let entry = former(*account, *dropped).value();
                return Err(format!(
                    "it drops account {account} of {bic}. Add {entry} to that bank's `former_accounts`, or run \
                     `switchyard directory export`"
                ));
            }
        }
        for (id, bic) in &self.clearing_ids {
            if !histories[place_of(histories, bic)?].clearing_ids.contains(id) {
                return Err(format!(
                    "it drops the clearing id {id} of {bic}. Add it to that bank's `former_clearing_ids`, or run \
                     `switchyard directory export`"
                ));
            }
        }
        Ok(())
    }

    fn complete(&self, file: &mut File) -> Result<(), String> {
        // Only the operator can say what has become of a BIC that the last directory had.
        let stated = file.histories()?;
        for (bic, ..) in self.accounts.iter().filter(|(.., dropped)| dropped.is_none()) {
            place_of(&stated, bic)?;
        }
        let mut lacking = Vec::new();
        for bic in self.accounts.iter().map(|(bic, ..)| bic).chain(self.ids.keys()) {
            if place_of(&stated, bic).is_err() && !lacking.contains(&bic) {
                lacking.push(bic);
            }
        }
        // A BIC's successor comes later, and so has its entry by then.
        for bic in lacking.into_iter().rev() {
            self.add_bic(file, bic)?;
        }
        for (bic, account, dropped) in self.accounts.iter().rev() {
            let histories = file.histories()?;
            let place = place_of(&histories, bic)?;
            if !histories[place].has_had(AccountId(*account)) {
                let same = self
                    .accounts
                    .iter()
                    .filter(|its| its.1 == *account && histories[place].bics.contains(&its.0));
                let last =
                    same.map(|its| its.2).fold(*dropped, |last, its| last.zip(its).map(|(a, b)| a.max(b)));
                file.banks[place].former_accounts.insert(0, former(*account, last));
            }
        }
        for (id, bic) in &self.clearing_ids {
            let histories = file.histories()?;
            let place = place_of(&histories, bic)?;
            if !histories[place].clearing_ids.contains(id) {
                file.banks[place].former_clearing_ids.push(id.clone());
            }
        }
        file.full_history = true;
        self.check(&file.histories()?)
    }

    /// Gives a BIC to the bank that has replaced it, or else an entry as a bank that has left.
    fn add_bic(&self, file: &mut File, bic: &str) -> Result<(), String> {
        let histories = file.histories()?;
        let kin = self.ids.iter().filter(|(_, id)| self.ids.get(bic) == Some(id)).map(|(its, _)| its);
        let heirs = self.replacements.iter().filter(|(_, former)| former == bic).map(|(heir, _)| heir);
        let Some(place) = kin.chain(heirs).find_map(|heir| place_of(&histories, heir).ok()) else {
            // Its messages may still lie at an adapter that serves other banks too.
            let host = file.banks.iter().find(|its| its.adapter.as_ref() == self.addresses.get(bic));
            let (adapter, certificate) =
                host.map(|its| (its.adapter.clone(), its.certificate.clone())).unzip();
            let (adapter, certificate) = (adapter.flatten(), certificate.flatten());
            file.banks.push(Entry { bic: bic.into(), adapter, certificate, ..Entry::default() });
            return Ok(());
        };
        let age = |bic: &String| {
            let listed = self.accounts.iter().position(|(its, ..)| its == bic);
            (self.ids.get(bic) != Some(bic), listed.unwrap_or(usize::MAX))
        };
        let (entry, mut bics) = (&mut file.banks[place], histories[place].bics.clone());
        bics.push(bic.into());
        bics.sort_by_key(age);
        bics.pop_if(|last| *last == full(&entry.bic));
        entry.former_bics = bics;
        Ok(())
    }
}

/// It keeps up the tables of release 0.8.0 too, so that an adapter can go back to that.
fn note(transaction: &Transaction, file: &File, histories: &[History]) -> rusqlite::Result<()> {
    transaction.execute("UPDATE accounts SET dropped = ? WHERE dropped IS NULL", [now().0 as i64])?;
    for (entry, history) in file.banks.iter().zip(histories) {
        let bic = full(&entry.bic);
        for its in &history.bics {
            let sql = "INSERT INTO banks VALUES (?1, ?2) ON CONFLICT DO UPDATE SET id = ?2";
            transaction.execute(sql, [its, history.id()])?;
            transaction.execute("INSERT OR IGNORE INTO bics SELECT ?1, ?2 WHERE ?1 != ?2", [&bic, its])?;
        }
        for (account, until) in &history.accounts {
            let sql = "INSERT INTO accounts VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET dropped = ?3";
            transaction.execute(sql, params![bic, account.0, until.map(|time| time.0 as i64)])?;
        }
        for id in &history.clearing_ids {
            transaction.execute("INSERT OR IGNORE INTO clearing_ids VALUES (?, ?)", [id, &bic])?;
        }
        if let Some(address) = &entry.adapter {
            let sql = "INSERT INTO addresses VALUES (?1, ?2) ON CONFLICT DO UPDATE SET address = ?2";
            transaction.execute(sql, [&bic, address])?;
        }
    }
    Ok(())
}
