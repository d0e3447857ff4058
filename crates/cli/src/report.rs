//! What a command prints on standard output when it has run. Progress goes to standard error.

use std::process::ExitCode;

use serde::Serialize;
use serde_json::Value;

use crate::failure::{Exit, Failure};
use crate::output::print_line;

/// One result, for a person and for a script.
pub struct Report {
    text: String,
    json: Value,
    exit: Exit,
    /// Why a file that belongs to the result is missing.
    unwritten: Option<Failure>,
}

impl Report {
    /// `json` must serialise as an object. An empty `text` prints nothing.
    pub fn new(text: impl Into<String>, json: impl Serialize) -> Self {
        Self { text: text.into(), json: serde_json::json!(json), exit: Exit::Done, unwritten: None }
    }

    /// For a command that has printed its result while it ran.
    pub fn printed() -> Self {
        Self::new("", Value::Null)
    }

    pub fn field(&self, name: &str) -> &Value {
        &self.json[name]
    }

    pub fn into_parts(self) -> (String, Value) {
        (self.text, self.json)
    }

    /// Adds the lines and the fields of `more`.
    #[must_use]
    pub fn followed_by(mut self, more: Self) -> Self {
        self.text = format!("{}\n{}", self.text.trim_end(), more.text);
        if let (Value::Object(fields), Value::Object(more)) = (&mut self.json, more.json) {
            fields.extend(more);
        }
        Self { unwritten: self.unwritten.or(more.unwritten), ..self }
    }

    /// For a full result that is not a success, such as a receipt for a refused transfer.
    #[must_use]
    pub fn exit(self, exit: Exit) -> Self {
        Self { exit, ..self }
    }

    /// If `written` failed, the result is still printed, and the command ends with that failure.
    #[must_use]
    pub fn unless(self, written: Result<(), Failure>) -> Self {
        Self { unwritten: written.err(), ..self }
    }

    pub fn print(mut self, json: bool) -> ExitCode {
        if let (Value::Object(fields), Value::Object(error)) =
            (&mut self.json, serde_json::json!(self.unwritten))
        {
            fields.extend(error);
        }
        let failure = self.write(json).err().or(self.unwritten);
        failure.map_or(self.exit.into(), |failure| failure.print(false))
    }

    /// For a command that goes on afterwards.
    pub fn write(&self, json: bool) -> Result<(), Failure> {
        match json {
            true if !self.json.is_null() => print_line(&self.json),
            false if !self.text.is_empty() => print_line(self.text.trim_end()),
            _ => Ok(()),
        }
    }
}
