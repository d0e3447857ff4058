//! A file that a command writes: it appears whole or not at all, and never in place of one that is precious.
//!
//! It keeps the permissions of the file that it replaces. Keys, certificates, a validator's data and a network's settings are
//! precious.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use switchyard_client::{DeviceUri, Draft, Network, Placement, is_pin_file};

use crate::Failure;

/// Enough of a file to tell what it is, even below a certificate's readable summary.
const HEAD_BYTES: u64 = 16 << 10;
/// What describes a network or a validator.
const SETTINGS: [&str; 6] = [
    Network::GENESIS_FILE,
    Network::ADDRESS_FILE,
    Network::LOCAL_FILE,
    "config.toml",
    "clients.pem",
    "readers.pem",
];

/// Reserving it before anything is sent finds a bad path while that is still harmless.
pub struct Destination {
    path: PathBuf,
    draft: Draft,
}

impl Destination {
    pub fn reserve(path: &Path) -> Result<Self, Failure> {
        Self::reserve_as(path, Placement::Replace)
    }

    pub fn reserve_as(path: &Path, placement: Placement) -> Result<Self, Failure> {
        check_no_checkpoint(path)?;
        Self::reserve_unless_precious(path, placement)
    }

    /// Only a checkpoint may take the place of one.
    pub fn reserve_checkpoint(path: &Path) -> Result<Self, Failure> {
        Self::reserve_unless_precious(path, Placement::Replace)
    }

    fn reserve_unless_precious(path: &Path, placement: Placement) -> Result<Self, Failure> {
        if path.metadata().is_ok_and(|existing| !existing.is_file()) || path.to_string_lossy().ends_with('/')
        {
            return Err(Failure::file(path, "it is not a regular file"));
        }
        if is_printed_to(path) {
            return Err(Failure::file(
                path,
                "the command prints to it, so it is not replaced: name another file",
            ));
        }
        check_not_precious(path)?;
        // A link stays, and the file behind it is replaced.
        let draft = Draft::create(&path.canonicalize().unwrap_or(path.into()), placement)
            .map_err(|error| Failure::file(path, format!("it cannot be written: {}", error.kind())))?;
        Ok(Self { path: path.into(), draft })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn write(mut self, text: &str) -> Result<(), Failure> {
        self.push(text)?;
        self.finish()
    }

    pub fn push(&mut self, text: &str) -> Result<(), Failure> {
        self.draft.push(text.as_bytes()).map_err(|error| Failure::output_lost(self.path.display(), error))
    }

    /// Puts all that was pushed in place.
    pub fn finish(self) -> Result<(), Failure> {
        // The command may have opened its keys only after it reserved this.
        if is_pin_file(&self.path) {
            let reason = std::io::Error::other("it holds a PIN, so it is not replaced");
            return Err(Failure::output_lost(self.path.display(), reason));
        }
        self.draft.finish().map_err(|error| Failure::output_lost(self.path.display(), error))
    }
}

/// As `/dev/stdout` is, which may lead to a file that a shell appends to.
fn is_printed_to(path: &Path) -> bool {
    let inode = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    inode(path).is_some_and(|own| {
        ["/dev/stdout", "/dev/stderr"].iter().any(|stream| inode(stream.as_ref()) == Some(own))
    })
}

pub fn check_replaceable(path: &Path) -> Result<(), Failure> {
    check_no_checkpoint(path).and_then(|()| check_not_precious(path))
}

fn check_no_checkpoint(path: &Path) -> Result<(), Failure> {
    let is_named_so = |name: &Path| name.ends_with(Network::CHECKPOINT_FILE);
    match path.canonicalize().is_ok_and(|real| is_named_so(path) || is_named_so(&real)) {
        true => Err(Failure::file(path, "it holds a checkpoint, so it is not replaced: name another file")),
        false => Ok(()),
    }
}

/// Refuses a path at which a key, a certificate, a validator's data or a network's settings would be lost.
fn check_not_precious(path: &Path) -> Result<(), Failure> {
    let Some(real) = path.canonicalize().ok().filter(|real| real.is_file()) else { return Ok(()) };
    let mut head = Vec::new();
    File::open(&real).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head)).map_err(|error| {
        Failure::file(path, format!("it exists and cannot be read, so it is not replaced: {error}"))
    })?;
    let text = String::from_utf8_lossy(&head).replace('\u{feff}', "");
    let holds =
        if hex::decode(text.trim()).is_ok_and(|seed| seed.len() == 32) || DeviceUri::is_one(text.trim()) {
            "a key"
        } else if is_pin_file(&real) {
            "a PIN"
        } else if text.lines().any(|line| line.trim_start_matches([' ', '\t']).starts_with("-----BEGIN ")) {
            "a key or a certificate"
        } else if text.starts_with("SWYDDISK") {
            "a validator's data"
        } else if SETTINGS.iter().any(|name| real.ends_with(name) || path.ends_with(name)) {
            "a network's settings"
        } else {
            return Ok(());
        };
    Err(Failure::file(path, format!("it holds {holds}, so it is not replaced: name another file")))
}
