//! Progress and warnings, which a procedure gives while it runs. A library prints nothing, so the program says where they go.

use std::fmt::Arguments;
use std::sync::OnceLock;

static READER: OnceLock<fn(Arguments)> = OnceLock::new();

/// Notes are dropped until this is called. Only the first call counts.
pub fn send_to(reader: fn(Arguments)) {
    READER.get_or_init(|| reader);
}

pub fn send(line: Arguments) {
    if let Some(read) = READER.get() {
        read(line);
    }
}

/// Sends a line, written as for `format!`.
#[macro_export]
macro_rules! note {
    ($($format:tt)*) => {
        $crate::notes::send(format_args!($($format)*))
    };
}
