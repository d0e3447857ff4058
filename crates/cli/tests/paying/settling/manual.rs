use std::path::Path;
use std::process::Command;

use super::{Banks, fields};
use crate::fixture::BINARY;

#[test]
fn the_examples_in_the_manual_run() {
    let banks = Banks::start();
    // The first only starts a network.
    let examples = include_str!("../../../../../docs/guides/settling.md").split("```sh\n").skip(2);
    let script: String = examples.map(|rest| rest.split_once("```").unwrap().0).collect();
    let path =
        format!("{}:{}", Path::new(&*BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    std::os::unix::fs::symlink(".", banks.0.folder.path("net")).unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", &script]).current_dir(banks.0.folder.path(""));
    let output = bash.env("PATH", path).env("SWITCHYARD_NET", "net").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!([banks.money(2), banks.money(8)], [(1050 + 25_000 + 100_000 + 100, 0), (0, 0)]);
    assert_eq!(fields(&banks.audit()["currencies"][0], "supply held"), "100300000 0");
}
