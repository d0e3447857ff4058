//! The result of a procedure, which a command prints on standard output. Progress goes into [notes](crate::note).

use serde::Serialize;
use serde_json::Value;

use crate::{Exit, Failure};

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

    /// What there is to show in that form, if anything.
    pub fn shown(&self, json: bool) -> Option<String> {
        if !json {
            return (!self.text.is_empty()).then(|| self.text.trim_end().into());
        }
        let (Value::Object(fields), Value::Object(error)) = (&self.json, serde_json::json!(self.unwritten))
        else {
            return (!self.json.is_null()).then(|| self.json.to_string());
        };
        Some(Value::from_iter(fields.clone().into_iter().chain(error)).to_string())
    }

    /// How the command ends once the result has been shown.
    pub fn ending(self) -> Result<Exit, Failure> {
        self.unwritten.map_or(Ok(self.exit), Err)
    }
}
