//! Room that an archiver which prunes sets aside, so that it can still open its log when its disk is full.
//!
//! It can prune only what it has archived, and archive only with its log open. Each start takes a little room for good, so
//! the reserve is lent only to a start that can reach the archive, and is taken back once the log is open.

use std::sync::atomic::{AtomicBool, Ordering};

use switchyard_archive::{Archive, Store};
use switchyard_replica::{Disks, Settings, StoreError, has_room};
use switchyard_types::Genesis;

const FILE: &str = "reserve";
const SEGMENTS: u64 = 2;
const WRITE_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct Reserve {
    bytes: u64,
    is_owed: AtomicBool,
}

impl Reserve {
    /// `archive` is the one that this observer writes, if any.
    pub fn lend(
        archive: Option<&Store>,
        disks: &Disks,
        genesis: &Genesis,
        settings: &Settings,
    ) -> Result<Self, StoreError> {
        let Some(archive) = archive.filter(|_| settings.retain.is_some()) else {
            return disks.data.remove(FILE).map(|()| Self::default());
        };
        let held = disks.data.open(FILE)?.map_or(Ok(0), |file| file.size())?;
        let bytes = match has_room(disks, settings.segment_bytes) {
            true => Some(SEGMENTS * u64::from(settings.segment_bytes)).filter(|whole| held != *whole),
            false => Archive::reopen(archive, genesis, None).is_ok().then_some(held),
        };
        let Some(bytes) = bytes else { return Ok(Self::default()) };
        disks.data.remove(FILE).map(|()| Self { bytes, is_owed: true.into() })
    }

    /// Takes as much as is left of it.
    pub fn take_back(&self, disks: &Disks) {
        if self.is_owed.swap(false, Ordering::Relaxed)
            && let Ok(file) = disks.data.create(FILE)
        {
            let zeros = [0; WRITE_BYTES as usize];
            _ = (0..self.bytes / WRITE_BYTES).try_for_each(|part| file.write(part * WRITE_BYTES, &zeros));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use switchyard_replica::MemoryDisk;
    use switchyard_types::*;

    use super::*;

    #[test]
    fn only_a_start_that_reaches_the_archive_gets_room_on_a_full_disk() {
        let genesis =
            TestNetwork::new(1, 1, 0).genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        let settings = Settings { retain: Some(Duration::from_secs(1)), ..Settings::miniature() };
        let (data, folder) = (MemoryDisk::new(), tempfile::tempdir().unwrap());
        let (disks, vault) = (Disks::memory(&data, &MemoryDisk::new()), folder.path().join("vault"));
        let archive = Store::at(vault.to_str().unwrap()).unwrap();
        let lend = || Reserve::lend(Some(&archive), &disks, &genesis, &settings).unwrap();
        lend().take_back(&disks);
        let whole = data.used();
        assert_eq!(whole, 2 * settings.segment_bytes as usize);
        data.set_capacity(Some(whole));

        let away = lend();
        assert_eq!(data.used(), whole);
        away.take_back(&disks);
        std::fs::create_dir(vault).unwrap();
        let back = lend();
        disks.data.create("log").unwrap().write(0, &[1; 100]).unwrap();
        back.take_back(&disks);
        assert_eq!(data.used(), whole);

        Reserve::lend(None, &disks, &genesis, &settings).unwrap();
        assert_eq!(data.used(), 100);
    }
}
