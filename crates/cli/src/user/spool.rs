//! Output of any length that is held back until it is known to be whole.

use std::io::{self, Seek, Write};

use serde::Serialize;
use switchyard_user_io::Failure;
use tempfile::SpooledTempFile;

/// More than this goes to a temporary file.
const MEMORY_BYTES_MAX: usize = 4 << 20;

pub struct Spool(SpooledTempFile);

impl Spool {
    pub fn new() -> Self {
        Self(SpooledTempFile::new(MEMORY_BYTES_MAX))
    }

    pub fn push(&mut self, text: &str) -> Result<(), Failure> {
        self.0.write_all(text.as_bytes()).map_err(|error| Failure::output_lost("a temporary file", error))
    }

    pub fn copy_to(mut self, out: &mut dyn Write) -> io::Result<()> {
        self.0.rewind()?;
        io::copy(&mut self.0, out).map(drop)
    }
}

/// The items of a JSON array, without its brackets.
pub struct SpooledList {
    spool: Spool,
    is_empty: bool,
}

impl SpooledList {
    pub fn new() -> Self {
        Self { spool: Spool::new(), is_empty: true }
    }

    pub fn extend(&mut self, items: impl Iterator<Item = impl Serialize>) -> Result<(), Failure> {
        let mut text = String::new();
        for item in items {
            text += if std::mem::take(&mut self.is_empty) { "" } else { "," };
            text += &serde_json::to_string(&item).expect("an item is plain data");
        }
        self.spool.push(&text)
    }

    pub fn copy_to(self, out: &mut dyn Write) -> io::Result<()> {
        self.spool.copy_to(out)
    }
}
