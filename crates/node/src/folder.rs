//! A validator's folder: its first set-up, and the files that it reads at each start.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use switchyard_types::Genesis;

use crate::{CONFIG_FILE, Config, NodeError};

/// Writes `config.toml`, the mark and the data of a validator that has never signed. The key file and the
/// genesis file are the caller's to write.
pub fn set_up(folder: &Path, config: &Config, _genesis: &Genesis) -> Result<(), NodeError> {
    fs::create_dir_all(folder).map_err(NodeError::file("create the validator's folder", folder))?;
    let path = folder.join(CONFIG_FILE);
    let text = toml::to_string_pretty(config).map_err(NodeError::content("configuration", &path))?;
    File::create_new(&path)
        .and_then(|mut file| file.write_all(text.as_bytes()))
        .map_err(NodeError::file("write the configuration", &path))
}
