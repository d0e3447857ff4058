//! The genesis as a validator holds it. A long one is parsed and checked once. Later starts take its short form and
//! its accounts from the data folder, for as long as the genesis file is unchanged.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use switchyard_replica::{Disks, FoundingFile, StoreError};
use switchyard_types::{Account, AccountId, Genesis, NetworkId, PublicKey};

use crate::{NodeError, folder};

/// Tells a changed file without reading it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stamp {
    bytes: u64,
    modified: Option<SystemTime>,
}

impl Stamp {
    fn of(path: &Path) -> Result<Self, NodeError> {
        let file = fs::metadata(path).map_err(NodeError::file("read the file", path))?;
        Ok(Self {
            bytes: file.len(),
            modified: file.modified().ok().filter(|at| *at >= SystemTime::UNIX_EPOCH),
        })
    }
}

/// What is kept beside the accounts.
#[derive(Serialize, Deserialize)]
struct Note {
    stamp: Stamp,
    genesis: Genesis,
}

pub(crate) struct Founding {
    /// In its short form, if it has one.
    pub genesis: Genesis,
    /// The long form, if the data folder has yet to get it.
    unkept: Option<Unkept>,
}

struct Unkept {
    stamp: Stamp,
    genesis: Genesis,
    is_checked: bool,
}

impl Founding {
    /// Checks all but the accounts of a long genesis.
    pub fn read(path: &Path, disks: &Disks) -> Result<Self, NodeError> {
        let (stamp, kept) = (Stamp::of(path)?, kept(disks)?);
        let founding = match kept {
            Some(kept) if kept.stamp == stamp => Self { genesis: kept.genesis, unkept: None },
            _ => Self::parse(path, stamp, kept.map(|kept| kept.genesis.id()))?,
        };
        check(&founding.genesis, path)?;
        Ok(founding)
    }

    fn parse(path: &Path, stamp: Stamp, kept: Option<NetworkId>) -> Result<Self, NodeError> {
        let genesis = folder::read_with(switchyard_client::read_genesis, path)?;
        match genesis.shortened() {
            Some(short) => {
                let unkept = Unkept { stamp, genesis, is_checked: kept == Some(short.id()) };
                Ok(Self { genesis: short, unkept: Some(unkept) })
            }
            None if genesis.omitted.is_some() && kept != Some(genesis.id()) => {
                Err(NodeError::content("genesis for a validator", path)(
                    "it is the short form, and a validator needs the one that lists the accounts",
                ))
            }
            None => Ok(Self { genesis, unkept: None }),
        }
    }

    pub fn is_settled(&self) -> bool {
        self.unkept.is_none()
    }

    /// Checks the accounts and puts them in the data folder, unless an earlier start has.
    pub fn settle(self, path: &Path, disks: &Disks) -> Result<(), NodeError> {
        let Some(Unkept { stamp, genesis, is_checked }) = self.unkept else { return Ok(()) };
        if !is_checked {
            tracing::info!(accounts = genesis.accounts.len(), "checking the founding accounts, this once");
            check(&genesis, path)?;
        }
        write(disks, Note { stamp, genesis: self.genesis }, &genesis.accounts)
    }
}

/// Spares the first start its work. `genesis` is what `path` holds, and has been checked.
pub(crate) fn keep(path: &Path, genesis: &Genesis, disks: &Disks) -> Result<(), NodeError> {
    let Some(short) = genesis.shortened() else { return Ok(()) };
    write(disks, Note { stamp: Stamp::of(path)?, genesis: short }, &genesis.accounts)
}

fn write(disks: &Disks, note: Note, accounts: &[Account]) -> Result<(), NodeError> {
    let note = serde_json::to_vec(&note).expect("a note is plain data");
    Ok(FoundingFile::write(&*disks.data, &note, accounts)?)
}

fn check(genesis: &Genesis, path: &Path) -> Result<(), NodeError> {
    switchyard_ledger::check_genesis(genesis, &switchyard_modules::models())
        .map_err(NodeError::content("genesis", path))
}

/// None if the copy is missing or damaged.
fn kept(disks: &Disks) -> Result<Option<Note>, StoreError> {
    let sound = |file: FoundingFile| file.check().map(|()| file.note);
    match FoundingFile::open(&*disks.data).and_then(|file| file.map(sound).transpose()) {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "reading the genesis again");
            Ok(None)
        }
        note => Ok(note?.and_then(|note| serde_json::from_slice(&note).ok())),
    }
}

/// The accounts of a settled genesis, in order.
pub(crate) fn opening_accounts<'a>(
    genesis: &'a Genesis,
    disks: &Disks,
    key_file: Option<&'a Path>,
) -> Result<Box<dyn Iterator<Item = Account> + 'a>, NodeError> {
    if genesis.omitted.is_some() {
        let pages = FoundingFile::require(&*disks.data)?.into_pages();
        return Ok(Box::new(pages.flat_map(|page| page.expect("this start has read the whole file"))));
    }
    let Some((test, path)) = genesis.test.zip(key_file) else {
        return Ok(Box::new((0..).map_while(|account| genesis.account(AccountId(account)))));
    };
    let open = || File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
    let (bytes, file) = open().map_err(NodeError::file("read the accounts' keys", path))?;
    if bytes != u64::from(test.key_count()) * size_of::<PublicKey>() as u64 {
        let reason = format!("{bytes} bytes are not {} keys", test.key_count());
        return Err(NodeError::content("file of accounts' keys", path)(reason));
    }
    let mut file = BufReader::new(file);
    Ok(Box::new(genesis.test_accounts(std::iter::repeat_with(move || {
        let mut key = PublicKey([0; 32]);
        file.read_exact(&mut key.0).expect("the file's length was checked");
        key
    }))))
}
