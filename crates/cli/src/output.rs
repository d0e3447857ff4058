//! Standard output, on which a failed write fails the command, and standard error, on which it does not.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use switchyard_user_io::{Failure, Report};

const READER_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Writes a line to standard error. `eprintln!` would abort the command, perhaps midway through a job, if
/// the log's disk were full.
macro_rules! note {
    ($($format:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stderr(), $($format)*).ok();
    }};
}

/// Makes a write past the limit on a file's size fail as on a full disk, instead of ending the process.
pub fn survive_file_size_limit() {
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())
        .expect("this signal can be caught");
}

/// Flushes all that `write` writes to standard output.
pub fn print_with(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<(), Failure> {
    let print = || {
        // `Stdout` reports success on a descriptor that is not open for writing.
        let mut out = io::BufWriter::new(File::from(io::stdout().as_fd().try_clone_to_owned()?));
        write(&mut out).and_then(|()| out.flush())
    };
    print().map_err(lost)
}

pub fn print_line(line: impl Display) -> Result<(), Failure> {
    print_with(|out| writeln!(out, "{line}"))
}

/// Ends once standard output is a pipe without a reader, for a command that may have nothing to write for long.
pub async fn reader_gone() -> Failure {
    // Asked for no events, `poll` reports only errors and hang-ups.
    while poll(&mut [PollFd::new(&io::stdout(), PollFlags::empty())], Some(&Timespec::default())) != Ok(1) {
        tokio::time::sleep(READER_CHECK_INTERVAL).await;
    }
    lost(io::ErrorKind::BrokenPipe.into())
}

pub fn lost(error: io::Error) -> Failure {
    Failure::output_lost("standard output", error)
}

/// For a command that goes on afterwards.
pub fn print_report(report: &Report, json: bool) -> Result<(), Failure> {
    report.shown(json).map_or(Ok(()), print_line)
}

pub fn end_with_report(report: Report, json: bool) -> ExitCode {
    let ending = print_report(&report, json).and_then(|()| report.ending());
    ending.map_or_else(|failure| end_with_failure(&failure, false), Into::into)
}

pub fn end_with_failure(failure: &Failure, json: bool) -> ExitCode {
    if (!json || print_line(serde_json::json!(failure)).is_err()) && !failure.is_logged() {
        note!("error: {failure}");
    }
    failure.exit().into()
}
