//! What a command prints on standard output when it has run. Progress goes to standard error.

use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;

use serde::Serialize;
use serde_json::Value;

use crate::failure::Exit;

/// One result, for a person and for a script.
pub struct Report {
    text: String,
    json: Value,
    exit: Exit,
}

impl Report {
    /// `json` must serialise as an object. An empty `text` prints nothing.
    pub fn new(text: impl Into<String>, json: impl Serialize) -> Self {
        Self { text: text.into(), json: serde_json::json!(json), exit: Exit::Done }
    }

    /// For a command that has printed its result while it ran.
    pub fn printed() -> Self {
        Self::new("", Value::Null)
    }

    /// For a full result that is not a success, such as a receipt for a refused transfer.
    #[must_use]
    pub fn exit(self, exit: Exit) -> Self {
        Self { exit, ..self }
    }

    pub fn print(&self, json: bool) -> ExitCode {
        match json {
            true if !self.json.is_null() => print_line(&self.json),
            false if !self.text.is_empty() => print_line(self.text.trim_end()),
            _ => {}
        }
        self.exit.into()
    }
}

/// Unlike `println!`, survives a reader that has gone away, as `head` does.
pub fn print_line(line: impl Display) {
    let _ = writeln!(std::io::stdout(), "{line}");
}
