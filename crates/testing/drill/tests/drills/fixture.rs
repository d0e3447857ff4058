use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use switchyard_drill::check::{Limits, Promise, Report, check};
use switchyard_drill::record::Record;
use switchyard_harness::ports::Host;

pub const DRILL: &str = env!("CARGO_BIN_EXE_switchyard-drill");
/// Light enough for two networks on two cores.
pub const LOAD: [&str; 4] = ["--rate", "200", "--seed", "1"];
const VALIDATORS_MAX: usize = 16;

pub fn switchyard() -> PathBuf {
    let path = Path::new(DRILL).with_file_name("switchyard");
    assert!(path.is_file(), "these tests need the validator's binary: run `cargo test --workspace`");
    path
}

#[track_caller]
pub fn assert_kept(output: &Output) {
    let (steps, report) = (String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    assert!(output.status.success(), "{steps}{report}");
}

/// Runs a drill that must keep every promise. One that does not leaves its folder behind.
#[track_caller]
pub fn drill(options: &str) -> Record {
    let mut parent = tempfile::tempdir().unwrap();
    let (folder, mut command) = (parent.path().join("drill"), Command::new(DRILL));
    command.arg("run").args(LOAD).args(options.split(' ')).arg("--switchyard").arg(switchyard());
    // Drills are processes of their own, and could otherwise choose the same free ports.
    let port = Host::free_on_loopback(VALIDATORS_MAX).unwrap()[0].port;
    command.args(["--base-port", &port.to_string()]);
    let output = command.arg("--dir").arg(&folder).output().unwrap();
    parent.disable_cleanup(!output.status.success());
    assert_kept(&output);
    Record::load(&folder.join("record")).unwrap()
}

pub fn report(record: &Record) -> Report {
    check(record, Limits::default()).unwrap()
}

/// Once `doctor` has changed a copy of `record`, the checker must call `promise` broken, with these `words`.
#[track_caller]
pub fn assert_breaks(record: &Record, promise: Promise, words: &str, doctor: impl FnOnce(&mut Record)) {
    let mut record = record.clone();
    doctor(&mut record);
    let report = report(&record);
    assert!(report.broken().contains(&promise) && report.to_string().contains(words), "{report}");
}
