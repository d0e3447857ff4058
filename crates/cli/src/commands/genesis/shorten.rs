//! The command `genesis shorten`.
//!
//! The short form takes 14 kB for 49 members. `init` writes it as `client/genesis.json` when there are over 1,000 accounts.
//! Every command reads either form, except `genesis add`, `genesis sign` and `init`. One that needs the accounts fetches them
//! from the validators, and checks them against the fingerprint. `shorten` keeps the long form as `genesis-long.json`, which
//! a client may delete.

use std::fs;

use serde_json::json;
use switchyard_client::{Network, read_genesis, write_genesis};
use switchyard_user_io::{Failure, Report};

use super::Draft;

/// Where the accounts stay, since a validator needs them.
const LONG_FILE: &str = "genesis-long.json";

pub fn run(folder: &Draft) -> Result<Report, Failure> {
    let (path, long_path) = (folder.net.join(Network::GENESIS_FILE), folder.net.join(LONG_FILE));
    let genesis = read_genesis(&path)?;
    let (fingerprint, short) = (folder.check_fingerprint(&genesis)?, genesis.shortened());
    let done = match &short {
        None => format!("{} is short already", path.display()),
        Some(short) => {
            let is_kept = read_genesis(&long_path).is_ok_and(|kept| kept == genesis);
            if !is_kept {
                fs::hard_link(&path, &long_path).map_err(|error| Failure::file(&long_path, error))?;
            }
            write_genesis(&path, short)?;
            format!(
                "{} is now short. Clients do not need the long form, {}",
                path.display(),
                long_path.display()
            )
        }
    };
    let json = json!({ "fingerprint": fingerprint, "shortened": short.is_some() });
    Ok(Report::new(format!("{done}\nfingerprint  {fingerprint}"), json))
}
