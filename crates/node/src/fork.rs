//! The record of a fork. A validator that has seen two conflicting certificates cannot know which chain the
//! members will keep, so it does not start again while the record is there.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use switchyard_types::*;

use crate::{Config, NodeError};

const PREFIX: &str = "fork-in-epoch-";

/// The record is kept twice, so that it outlasts one disk that is full or lost.
fn folders(config: &Config) -> [&Path; 2] {
    [&config.mark_folder, &config.data]
}

pub(crate) fn record(config: &Config, epoch: EpochNumber, certificates: &[Certificate; 2]) {
    for folder in folders(config) {
        let path = folder.join(format!("{PREFIX}{epoch}"));
        // The name alone bars a start, and a full disk usually has room for that.
        let write = || -> io::Result<()> {
            let mut file = File::create(&path)?;
            File::open(folder)?.sync_all()?;
            file.write_all(&encode(certificates))?;
            file.sync_all()
        };
        let path = path.display();
        match write() {
            Ok(()) => tracing::error!(%path, "kept both certificates as evidence"),
            Err(error) => {
                tracing::error!(%path, %error, ?certificates, "cannot keep the certificates as evidence")
            }
        }
    }
}

pub(crate) fn require_none(config: &Config) -> Result<(), NodeError> {
    for folder in folders(config) {
        let names = match fs::read_dir(folder).and_then(|entries| entries.collect::<io::Result<Vec<_>>>()) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            names => names.map_err(NodeError::file("look for the record of a fork", folder))?,
        };
        if let Some(record) =
            names.iter().find(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX))
        {
            return Err(NodeError::Forked { path: record.path() });
        }
    }
    Ok(())
}
