//! Output of any length that is held back until it is known to be whole.

use std::io::{self, Seek, Write};

use tempfile::SpooledTempFile;

use crate::failure::Failure;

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
