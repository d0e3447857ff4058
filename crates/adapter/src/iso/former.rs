//! What the adapter remembers of its earlier directories, since payments and their messages outlast a directory.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use rusqlite::{Transaction, params};
use switchyard_client::{FileError, now};
use switchyard_types::{AccountId, Timestamp};

use crate::database;

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS clearing_ids (id TEXT NOT NULL, bic TEXT NOT NULL, UNIQUE (id, bic));
    CREATE TABLE IF NOT EXISTS bics (bic TEXT NOT NULL, former TEXT NOT NULL, UNIQUE (bic, former));
    CREATE TABLE IF NOT EXISTS addresses (bic TEXT NOT NULL UNIQUE, address TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS accounts (bic TEXT NOT NULL, account INTEGER NOT NULL, dropped INTEGER, UNIQUE (bic, account))";

pub struct Former {
    /// Each with a BIC that it has or has had.
    pub clearing_ids: Vec<(String, String)>,
    /// Each BIC with one that it has replaced.
    pub bics: BTreeSet<(String, String)>,
    pub accounts: Vec<FormerAccount>,
    /// For each BIC, that of its last adapter.
    pub addresses: HashMap<String, String>,
}

pub struct FormerAccount {
    pub bic: String,
    pub account: AccountId,
    /// When the adapter first started without it.
    pub dropped: Timestamp,
}

impl Former {
    /// Notes what the present directory pairs with BICs, and reads the earlier notes.
    pub fn update(
        data: &Path,
        clearing_ids: &[(String, String)],
        accounts: &[(AccountId, String)],
        addresses: &[[&str; 2]],
    ) -> Result<Self, FileError> {
        let path = data.join("directory.db");
        let update = |transaction: &Transaction| {
            note_new_bics(transaction, clearing_ids, accounts)?;
            for (id, bic) in clearing_ids {
                transaction
                    .execute("INSERT INTO clearing_ids VALUES (?, ?) ON CONFLICT DO NOTHING", [id, bic])?;
            }
            transaction.execute("UPDATE accounts SET dropped = ? WHERE dropped IS NULL", [now().0 as i64])?;
            for (account, bic) in accounts {
                let list =
                    "INSERT INTO accounts VALUES (?, ?, NULL) ON CONFLICT DO UPDATE SET dropped = NULL";
                transaction.execute(list, params![bic, account.0])?;
            }
            for pair in addresses {
                transaction.execute(
                    "INSERT INTO addresses VALUES (?1, ?2) ON CONFLICT DO UPDATE SET address = ?2",
                    *pair,
                )?;
            }
            Self::read(transaction)
        };
        database::open(&path, "PRAGMA synchronous = FULL", TABLES)?
            .write(update)
            .map_err(database::damaged(&path))
    }

    fn read(transaction: &Transaction) -> rusqlite::Result<Self> {
        let mut ids = transaction.prepare("SELECT id, bic FROM clearing_ids")?;
        let mut accounts =
            transaction.prepare("SELECT bic, account, dropped FROM accounts WHERE dropped NOT NULL")?;
        let accounts = accounts.query_map([], |row| {
            let (bic, account, dropped): (_, _, i64) = row.try_into()?;
            Ok(FormerAccount { bic, account: AccountId(account), dropped: Timestamp(dropped as u64) })
        })?;
        let mut addresses = transaction.prepare("SELECT bic, address FROM addresses")?;
        let mut bics = transaction.prepare("SELECT bic, former FROM bics")?;
        Ok(Self {
            bics: bics.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?,
            addresses: addresses.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?,
            clearing_ids: ids.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?,
            accounts: accounts.collect::<Result<_, _>>()?,
        })
    }
}

/// A BIC replaces one that the present directory lacks, if it has taken over an account or a clearing id of that one. It must
/// be new, or be that branch's head office. Any other bank has `TxId`s of its own.
fn note_new_bics(
    transaction: &Transaction,
    clearing_ids: &[(String, String)],
    accounts: &[(AccountId, String)],
) -> rusqlite::Result<()> {
    let sql =
        "SELECT bic, account, id FROM accounts LEFT JOIN clearing_ids USING (bic) WHERE dropped IS NULL";
    let last: Vec<(String, u32, Option<String>)> =
        transaction.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    for (former, account, id) in &last {
        if accounts.iter().any(|(_, bic)| bic == former) {
            continue;
        }
        let by_account = accounts.iter().filter(|(its, _)| its.0 == *account).map(|(_, bic)| bic);
        let by_id = clearing_ids.iter().filter(|(its, _)| Some(its) == id.as_ref()).map(|(_, bic)| bic);
        let is_heir = |bic: &&String| {
            let mut its_accounts = last.iter().filter(|(known, ..)| known == *bic).map(|(_, its, _)| its);
            its_accounts.all(|its| its != account && **bic == format!("{former:.8}XXX"))
        };
        for bic in by_account.chain(by_id).filter(is_heir) {
            let inherit =
                "INSERT OR IGNORE INTO bics SELECT ?1, ?2 UNION SELECT ?1, former FROM bics WHERE bic = ?2";
            transaction.execute(inherit, [bic, former])?;
        }
    }
    Ok(())
}
