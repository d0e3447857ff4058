//! A machine's own record of the newest entry that it has seen. An archive that lacks that entry is empty or cut short, as when
//! its disk is not mounted. Writing on from there, or pruning behind it, would split the history between two archives.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{NetworkId, ProposalId};

use crate::format::{IndexEntry, entry_name, seal, unseal};
use crate::{ArchiveError, Store};

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Seen {
    number: u64,
    /// The last proposal up to that entry.
    end: ProposalId,
}

impl Seen {
    fn of(entry: &IndexEntry) -> Self {
        Self { number: entry.number, end: entry.end.place().1 }
    }
}

/// The file is read at each use, so an operator who removes it need not restart anything.
pub(crate) struct Landmark {
    file: PathBuf,
    writing: Mutex<()>,
}

impl Landmark {
    pub fn new(file: PathBuf) -> Self {
        Self { file, writing: Mutex::default() }
    }

    pub fn exists(&self) -> bool {
        self.file.exists()
    }

    pub fn require_in(&self, store: &Store, network: &NetworkId) -> Result<(), ArchiveError> {
        let Some(seen) = self.read()? else { return Ok(()) };
        match store.entry(network, seen.number) {
            Ok(entry) if Seen::of(&entry) == seen => Ok(()),
            Ok(_) => Err(self.doubt(ArchiveError::object(&entry_name(seen.number), "has been replaced"))),
            Err(error @ ArchiveError::Object { .. }) => Err(self.doubt(error)),
            Err(error) => Err(error),
        }
    }

    /// After a failure the older record stays. A full disk must not stop the pruning that frees it.
    pub fn advance_to(&self, entry: &IndexEntry) {
        let _turn = self.writing.lock();
        if self.read().is_ok_and(|seen| seen.is_none_or(|seen| seen.number < entry.number))
            && let Err(error) = self.write(&Seen::of(entry))
        {
            tracing::warn!(%error, file = %self.file.display(), "cannot record where the archive ends");
        }
    }

    fn read(&self) -> Result<Option<Seen>, ArchiveError> {
        match fs::read(&self.file) {
            Ok(bytes) => unseal("", &bytes).map(Some).map_err(|_| self.doubt("that record is damaged")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(self.doubt(format!("that record cannot be read: {error}"))),
        }
    }

    fn write(&self, seen: &Seen) -> io::Result<()> {
        let draft = self.file.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&seal(seen).0)?;
        file.sync_all()?;
        fs::rename(draft, &self.file)?;
        File::open(self.file.with_file_name("."))?.sync_all()
    }

    fn doubt(&self, reason: impl ToString) -> ArchiveError {
        ArchiveError::CutShort { reason: reason.to_string(), record: self.file.clone() }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Digest;

    use super::*;
    use crate::index::tests::entry;

    #[test]
    fn a_new_process_neither_reads_nor_extends_an_archive_that_lacks_what_an_earlier_one_saw() {
        let [vault, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stranger = Store::at(vault.path().to_str().unwrap()).unwrap();
        let start = |name: &str| stranger.clone().remembered_in(home.path().join(name));
        let network = entry(0, 0).network;
        let refuses = |name| {
            [start(name).newest_entry(&network).err(), start(name).append(&entry(2, 3)).err()]
                .iter()
                .all(|error| matches!(error, Some(ArchiveError::CutShort { .. })))
        };
        (0..2).for_each(|number| assert!(start("writer").append(&entry(number, number + 1)).unwrap()));
        start("reader").newest_entry(&network).unwrap();

        fs::remove_file(vault.path().join(entry_name(1))).unwrap();
        assert!(refuses("writer") && refuses("reader"));
        let mut other = entry(1, 9);
        other.end.certificate.statement.subject = Digest([1; 32]);
        stranger.append(&other).unwrap();
        assert!(refuses("writer") && refuses("reader"));
        fs::write(home.path().join("writer"), "damaged").unwrap();
        assert!(refuses("writer"));

        fs::remove_file(home.path().join("writer")).unwrap();
        assert!(start("writer").append(&entry(2, 10)).unwrap());
    }
}
