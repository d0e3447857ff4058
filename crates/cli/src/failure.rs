//! How a command ends when it cannot do its job.

use std::fmt::Display;
use std::path::Path;
use std::process::ExitCode;

use serde::Serialize;
use serde_json::{Map, Value};

use crate::output::print_line;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    /// Refused or wrong.
    Refused = 1,
    /// Bad usage or input.
    Input = 2,
    /// Not now, and nothing was sent.
    NotNow = 3,
    /// The outcome is unknown: no answer came, or it could not be written.
    Unknown = 4,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Serialises as `{"error": code, "message": ..., further fields}`.
#[derive(Debug, Serialize)]
pub struct Failure {
    #[serde(skip)]
    exit: Exit,
    /// Scripts match on it.
    #[serde(rename = "error")]
    code: &'static str,
    message: String,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

impl Failure {
    pub fn new(exit: Exit, code: &'static str, message: impl Display) -> Self {
        Self { exit, code, message: message.to_string(), fields: Map::new() }
    }

    pub fn refused(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Refused, code, message)
    }

    pub fn input(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Input, code, message)
    }

    pub fn not_now(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::NotNow, code, message)
    }

    /// The message must say how to find out safely.
    pub fn unknown(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Unknown, code, message)
    }

    /// A file that the user named cannot be read, understood or created.
    pub fn file(path: &Path, cause: impl Display) -> Self {
        Self::input("bad_file", format!("{}: {cause}", path.display()))
    }

    /// The command may have moved money, so the status must not read as a refusal or as "nothing was sent".
    pub fn output_lost(place: impl Display, cause: impl Display) -> Self {
        let message = format!(
            "{place} could not be written: {cause}. Whatever was sent stands, so repeat a payment or an order only \
             under the name that it had"
        );
        Self::unknown("output_lost", message)
    }

    /// Only a later release can tell, so the status must not read as a refusal.
    pub fn newer_format(message: impl Display) -> Self {
        Self::unknown("newer_format", message)
    }

    pub fn is_conflict(&self) -> bool {
        self.code == "conflict"
    }

    pub fn exit(&self) -> Exit {
        self.exit
    }

    /// Adds a field to the JSON form.
    #[must_use]
    pub fn with(mut self, field: &str, value: impl Serialize) -> Self {
        self.fields.insert(field.into(), serde_json::json!(value));
        self
    }

    pub fn print(&self, json: bool) -> ExitCode {
        if !json || print_line(serde_json::json!(self)).is_err() {
            note!("error: {}", self.message);
        }
        self.exit.into()
    }
}
