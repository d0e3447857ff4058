//! The JSON files that users pass to each other. Each says what it is and which version.

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use switchyard_client::Placement;

use crate::{Destination, Failure};

pub trait Document: Serialize + DeserializeOwned {
    const FORMAT: &str;
    const VERSION: u32;
    const PLACEMENT: Placement = Placement::Replace;

    fn read(path: &Path) -> Result<Self, Failure> {
        Self::parse(path, &std::fs::read(path).map_err(|error| Failure::file(path, error))?)
    }

    fn parse(path: &Path, bytes: &[u8]) -> Result<Self, Failure> {
        let unreadable = |error| Failure::file(path, format!("not a {} file: {error}", Self::FORMAT));
        let Envelope { format, version, body } =
            serde_json::from_slice::<Envelope<serde_json::Value>>(bytes).map_err(unreadable)?;
        if format != Self::FORMAT {
            return Err(Failure::file(path, format!("it is a {format:?} file, not a {} file", Self::FORMAT)));
        }
        if version != Self::VERSION {
            let reason =
                format!("its version is {version}, and this release reads version {}", Self::VERSION);
            return Err(Failure::file(path, reason));
        }
        serde_json::from_value(body).map_err(unreadable)
    }

    fn to_text(&self) -> String {
        let envelope = Envelope { format: Self::FORMAT.into(), version: Self::VERSION, body: self };
        serde_json::to_string_pretty(&envelope).expect("a document is plain data") + "\n"
    }

    fn write(&self, path: &Path) -> Result<(), Failure> {
        Destination::reserve_as(path, Self::PLACEMENT)?.write(&self.to_text())
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: String,
    version: u32,
    #[serde(flatten)]
    body: T,
}
