//! What commands write, and where they refuse to.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::fixture::{Folder, Net, number};
use crate::{OPENING, balance, new_key};

const STATEMENT: &str = "statement --account 2 --since 2020-01-01 --until now";

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

/// The exit status, and what went to standard error.
fn ending(command: &mut Command) -> (Option<i32>, String) {
    let output = command.output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

/// Runs `line` where no file can grow past 512 bytes.
fn cramped(folder: &Folder, line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("ulimit -f 1; exec \"$0\" {line} --net ."), env!("CARGO_BIN_EXE_switchyard")]);
    shell.current_dir(folder.path(""));
    shell
}

fn write_200_payments(folder: &Folder) {
    folder.write("pay.csv", &format!("from,to,amount\n{}", "1,2,1\n".repeat(200)));
}

#[test]
fn output_that_cannot_be_written_fails_every_command() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_200_payments(folder);
    let lines = [
        "submit pay.csv --name wages",
        "transfer --from 1 --to 2 --amount 5 --name rent",
        "balance 1",
        "status",
        "credits --account 2 --from-height 1",
        "credits --account 2 --from-height 1 --until-height 1",
        STATEMENT,
        "--help",
    ];
    for line in lines.iter().flat_map(|line| [line.to_string(), format!("{line} --json")]) {
        let (exit, message) = ending(folder.command(&line).stdout(full_disk()));
        assert!(exit == Some(4) && message.contains("could not be written"), "{line}: {exit:?} {message}");
    }
    assert_eq!(balance(folder, 2), OPENING + 205);
}

#[test]
fn a_file_that_is_cut_short_fails_its_command_and_replaces_nothing() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_200_payments(folder);
    folder.write("kept", "as it was");
    for line in [
        "submit pay.csv --name wages --results kept",
        "transfer --from 1 --to 2 --amount 5 --name rent --receipt kept",
        &format!("{STATEMENT} --out kept"),
        &format!("{STATEMENT} > cut"),
        "credits --account 2 --from-height 1 > cut",
    ] {
        let (exit, message) = ending(&mut cramped(folder, line));
        assert!(exit == Some(4) && message.contains("could not be written"), "{line}: {exit:?} {message}");
    }
    assert_eq!((folder.read("kept"), balance(folder, 2)), ("as it was".into(), OPENING + 205));
}

#[test]
fn messages_that_cannot_be_written_stop_nothing() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_200_payments(folder);
    for (line, exit) in [("submit pay.csv", 0), ("balance 100", 1), ("balance", 2)] {
        assert_eq!(ending(folder.command(line).stderr(full_disk())).0, Some(exit), "{line}");
    }
    assert_eq!(balance(folder, 2), OPENING + 200);
}

#[test]
fn credits_ends_when_its_reader_goes_although_nothing_is_paid() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let mut command = folder.command("credits --account 2 --from-height 1");
    let mut credits = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    BufReader::new(credits.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    assert_eq!(credits.wait().unwrap().code(), Some(4));
}

#[test]
fn no_output_replaces_a_key_or_what_a_network_needs() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_200_payments(folder);
    new_key(folder, "account.key");
    std::os::unix::fs::symlink("account.key", folder.path("link")).unwrap();
    folder.write("client.key", "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n");
    let key = folder.read("account.key");
    (0..2).for_each(|_| _ = folder.run("checkpoint --out checkpoint.json").done());
    for file in ["account.key", "link", "client.key", "validator-0/mark", "genesis.json", "checkpoint.json"] {
        for line in [
            "transfer --from 1 --to 2 --amount 5 --receipt",
            "receipt --from 1 --name rent --receipt",
            "submit pay.csv --results",
            &format!("{STATEMENT} --out"),
            "bench --rate 1 --seconds 1 --save",
        ] {
            folder.run(&format!("{line} {file}")).fails(2, "not replaced");
        }
    }
    assert_eq!((folder.read("account.key"), balance(folder, 2)), (key, OPENING));
}

#[test]
fn verify_exits_with_0_only_if_all_in_the_receipt_settled() {
    let Net { folder, processes: _running } = &Net::start(10);
    folder.write("pay.csv", "from,to,amount\n1,2,10\n1,2,10\n");
    assert_eq!(number(&folder.run("submit pay.csv --name wages").json["settled"]), 1);
    folder.run("receipt --from 1 --name wages --receipt receipt.json");
    let ran = folder.run("verify --genesis genesis.json receipt.json");
    assert!(ran.exit == 1 && ran.json["valid"] == true && ran.json["status"] == "insufficient_funds");
}

#[test]
fn an_output_keeps_its_group_and_the_link_that_leads_to_it() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("shared.json", "");
    // Root may give a file any group, and anybody else one of its own.
    let groups = rustix::process::getgroups().unwrap().into_iter().map(|group| group.as_raw());
    for group in groups.chain([4711]) {
        std::os::unix::fs::chown(folder.path("shared.json"), None, Some(group)).ok();
    }
    let group = || std::os::unix::fs::MetadataExt::gid(&folder.path("shared.json").metadata().unwrap());
    let before = group();
    std::os::unix::fs::symlink("shared.json", folder.path("link")).unwrap();
    folder.run("transfer --from 1 --to 2 --amount 5 --receipt link").done();
    folder.run("verify --genesis genesis.json shared.json").done();
    assert_eq!(group(), before);
}

#[test]
fn an_output_does_not_replace_the_file_that_the_command_prints_to() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("log", "earlier\n");
    let log = std::fs::File::options().append(true).open(folder.path("log")).unwrap();
    let mut transfer = folder.command("transfer --from 1 --to 2 --amount 5 --receipt /dev/fd/1");
    assert_eq!(transfer.stdout(log).output().unwrap().status.code(), Some(2));
    assert_eq!(folder.read("log"), "earlier\n");
}
