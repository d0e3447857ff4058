//! `genesis.json`, in its long form or its short one.

use std::path::Path;

use serde::Deserialize;
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{FormatVersion, GENESIS_VERSION, Genesis, UNCOVERED_GENESIS};

use crate::file::{FileError, Placement, read_text, write_file};

pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    parse_genesis(&read_text(path)?).map_err(|reason| FileError::new(path, reason))
}

/// Reads the text of a genesis file.
pub fn parse_genesis(text: &str) -> Result<Genesis, String> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let not_genesis = |error: &serde_json::Error| format!("not a genesis file: {error}");
    let parsed = serde_json::from_str::<Genesis>(text);
    // A later version may have other fields.
    let version = match &parsed {
        Ok(genesis) => genesis.version,
        Err(error) => serde_json::from_str::<Versioned>(text).map_err(|_| not_genesis(error))?.version,
    };
    if FormatVersion::of(version).is_none() {
        return Err(format!(
            "its version is {version}, and this release reads versions 1 to {GENESIS_VERSION}"
        ));
    }
    let genesis = parsed.map_err(|error| not_genesis(&error))?;
    let members = genesis.members.len();
    if !(1..=VALIDATORS_MAX).contains(&members) {
        return Err(format!("a network has 1 to {VALIDATORS_MAX} members, not {members}"));
    }
    if !genesis.is_well_formed() {
        return Err("it has been changed: `omitted` does not fit the rest".into());
    }
    genesis.is_covered_by_id().then_some(genesis).ok_or(UNCOVERED_GENESIS.into())
}

/// Each account takes one line.
pub fn write_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    const PLAIN: &str = "a genesis is plain data";
    let rest = serde_json::to_string_pretty(&genesis.without_accounts()).expect(PLAIN);
    // No string holds a raw line break, so this finds the field and nothing else.
    let (before, after) = rest.split_once("\n  \"accounts\": [],").expect("the list is empty");
    let mut text = Vec::from(before);
    if genesis.omitted.is_none() {
        text.extend(b"\n  \"accounts\": [");
        for (number, account) in genesis.accounts.iter().enumerate() {
            text.extend(if number == 0 { &b"\n    "[..] } else { b",\n    " });
            serde_json::to_writer(&mut text, account).expect(PLAIN);
        }
        text.extend(b"\n  ],");
    }
    text.extend(after.bytes().chain(*b"\n"));
    write_file(path, text, Placement::Replace)
}
