//! Keeps a release away from data of a later version, which it would take for damage and try to mend.
//!
//! An empty file, such as `version-4`, is durable before anything of that version is written. Until then the data folder
//! is as the release before left it, so a validator can go back.

use switchyard_store::{Disk, StoreError};
use switchyard_types::{Build, FormatVersion};

const PREFIX: &str = "version-";

pub(crate) fn note(disk: &dyn Disk, version: FormatVersion) -> Result<(), StoreError> {
    // Every release that looks for the file runs version 3.
    if version <= FormatVersion::V3 {
        return Ok(());
    }
    let name = format!("{PREFIX}{version}");
    if disk.open(&name)?.is_none() {
        disk.create(&name)?.sync()?;
    }
    disk.sync()
}

pub(crate) fn require(disk: &dyn Disk, release: Build) -> Result<(), StoreError> {
    let names = disk.list()?;
    let noted = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).max();
    Ok(noted.map_or(Ok(()), |number| release.require(FormatVersion(number)))?)
}
