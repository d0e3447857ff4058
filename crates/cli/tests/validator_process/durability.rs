//! What a power cut would leave of the files that founding writes, judged from the commands' system calls.

use std::collections::BTreeSet;

use super::*;

/// Runs a command, and checks that it leaves nothing unsynced in `folder`. Returns what it printed.
#[track_caller]
fn run_durably(folder: &Path, line: &str) -> String {
    let mut strace = Command::new("strace");
    strace.args([
        "-f",
        "-y",
        "-z",
        "-e",
        "trace=%file,write,pwrite64,writev,copy_file_range,fsync,fdatasync",
        BINARY,
    ]);
    let output = strace.args(line.split(' ')).current_dir(folder).output().unwrap();
    let trace = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{trace}");
    let (mut unsynced, mut changes, mut saved_mark) = (BTreeSet::new(), 0, None);
    for (call, arguments) in trace.lines().filter_map(|line| line.split_once('(')) {
        let open_file = arguments.split(['<', '>']).nth(1).map(PathBuf::from);
        let last_name = arguments.rsplit('"').nth(1).map(|name| folder.join(name));
        let last_folder = last_name.and_then(|name| name.parent()?.canonicalize().ok());
        let changed = match call.rsplit(' ').next().unwrap() {
            "fsync" | "fdatasync" => {
                let saved = unsynced.take(&open_file.unwrap());
                saved_mark = saved_mark.or(saved.filter(|path: &PathBuf| path.ends_with("mark")));
                continue;
            }
            // The mark is whole once one slot is synced, and the other is only a copy.
            "pwrite64" if open_file == saved_mark => None,
            "write" | "pwrite64" | "writev" | "copy_file_range" => open_file,
            call if call.starts_with("mkdir") || call.starts_with("rename") => last_folder,
            _ => last_folder.filter(|_| arguments.contains("O_CREAT")),
        };
        if let Some(path) = changed.filter(|path| path.starts_with(folder)) {
            unsynced.insert(path);
            changes += 1;
        }
    }
    assert!(changes > 0 && unsynced.is_empty(), "`{line}` left {unsynced:?} unsynced");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
#[ignore = "needs strace"]
fn every_file_of_a_founding_is_on_the_disk_when_its_command_ends() {
    let folder = TempDir::new().unwrap();
    let run = |line: &str| run_durably(&folder.path().canonicalize().unwrap(), line);
    let [validator, operator] = ["validator", "operator"].map(|key| run(&format!("keygen --out {key}")));
    let keys = format!("--validator-key {validator} --operator-key {operator}");
    run(&format!("genesis add --net new/draft --network-name n --name a --address a.invalid:7400 {keys}"));
    run("genesis sign --net new/draft --key operator --no-accounts");
    run("init --net new/draft --key validator --dir var/lib/first");
    run("init --net new/draft --key validator --dir second --replace 0");
    run("keygen --client-tls new/draft");
    run("keygen --api-tls second --host b.invalid");
}
