//! The record of a halt that a restart must not undo. A validator that has seen two conflicting certificates cannot
//! know which chain the members will keep. One whose chain was given up would serve undone payments until it heard
//! its peers again. Neither starts while its record is there.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use switchyard_engine::Halt;
use switchyard_replica::{Disks, Reader, rewind_to_block};
use switchyard_types::{Certificate, Height, encode};

use crate::{Config, NodeError};

const PREFIX: &str = "fork-in-epoch-";
/// It lies in the data folder alone, so it goes with the chain that it condemns.
const GIVEN_UP: &str = "given-up";
/// In one process. A patch could bring the same proposals back at every start.
const REWINDS_MAX: u32 = 3;

/// The record is kept twice, so that it outlasts one disk that is full or lost.
fn folders(config: &Config) -> [&Path; 2] {
    [&config.mark_folder, &config.data]
}

pub(crate) fn record(config: &Config, halt: &Halt, reader: &Reader) {
    match halt {
        Halt::Fork { epoch, certificates } => {
            let own = (certificates.len() == 1).then(|| newest_certificate(reader)).flatten();
            let certificates: Vec<_> = own.iter().chain(certificates).collect();
            let contents: Vec<_> = certificates.iter().flat_map(encode).collect();
            for folder in folders(config) {
                if !keep(folder, &format!("{PREFIX}{epoch}"), &contents) {
                    tracing::error!(?certificates, "these are the conflicting certificates");
                }
            }
        }
        Halt::Stranded { .. } => record_given_up(config, halt),
        _ => {}
    }
}

fn record_given_up(config: &Config, halt: &Halt) {
    keep(&config.data, GIVEN_UP, format!("{halt}\n").as_bytes());
}

/// Takes back the empty proposals after block `height`, which a recovery has given up. If it cannot, the machine halts.
pub(crate) fn rewind(
    config: &Config,
    disks: &Disks,
    height: Height,
    rewinds: &mut u32,
) -> Result<(), NodeError> {
    *rewinds += 1;
    if *rewinds <= REWINDS_MAX && rewind_to_block(disks, height)? {
        tracing::warn!(%height, "a recovery has given up the empty proposals after its newest block, so it takes them back");
        return Ok(());
    }
    let halt = Halt::Stranded { height };
    record_given_up(config, &halt);
    Err(halt.into())
}

fn newest_certificate(reader: &Reader) -> Option<Certificate> {
    let height = reader.history().tip().height;
    let logged = reader.history().commits_from(height).map_while(Result::ok).last();
    logged.map(|commit| commit.certificate).or_else(|| Some(reader.finality(height).ok()?.certificate))
}

/// The name alone bars a start, and a full disk usually has room for that.
fn keep(folder: &Path, name: &str, contents: &[u8]) -> bool {
    let path = folder.join(name);
    let write = || -> io::Result<()> {
        let mut file = File::create(&path)?;
        File::open(folder)?.sync_all()?;
        file.write_all(contents)?;
        file.sync_all()
    };
    let path = path.display();
    write()
        .inspect(|()| tracing::error!(%path, "kept a record of the halt"))
        .inspect_err(|error| tracing::error!(%path, %error, "cannot keep a record of the halt"))
        .is_ok()
}

pub(crate) fn require_none(config: &Config) -> Result<(), NodeError> {
    for folder in folders(config) {
        let names = match fs::read_dir(folder).and_then(|entries| entries.collect::<io::Result<Vec<_>>>()) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            names => names.map_err(NodeError::file("look for the record of a fork", folder))?,
        };
        let is_record = |name: &str| name.starts_with(PREFIX) || name == GIVEN_UP;
        if let Some(record) = names.iter().find(|entry| is_record(&entry.file_name().to_string_lossy())) {
            return Err(NodeError::Forked { path: record.path() });
        }
    }
    Ok(())
}
