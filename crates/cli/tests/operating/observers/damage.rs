//! Archives that have lost something other than blocks, or that answer slowly.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use serde_json::json;
use switchyard_archive::{Archive, SnapshotChecker, Store};
use switchyard_types::{Height, ValidatorId};

use super::PAY;
use super::archive::{AUDIT, await_archived, files_in, is_pruned, pay_round, pruning_net};
use super::fixture::*;
use crate::fixture::*;

/// Writes the archive `unseen`, with two lists of handoffs and with a snapshot that has names.
fn write_archive(folder: &Folder) {
    let mut archiver = Observer::start(folder, "--dir archiver --archive unseen");
    await_archived(&mut archiver, &folder.run(&format!("{PAY} --name rent")).done());
    folder.run("switch now --to raft --in-blocks 3").done();
    let mut round = 0;
    await_that("it has names", || {
        round += 1;
        pay_round(folder, &format!("round-{round}"));
        await_archived(&mut archiver, &folder.run(PAY).done());
        folder.path("unseen/names").exists()
    });
    await_archived(&mut archiver, &folder.run(PAY).done());
}

#[test]
fn an_audit_names_lost_objects_that_it_could_do_without() {
    let net = &mut pruning_net();
    write_archive(&net.folder);
    net.processes.kill_all();
    let folder = &net.folder;
    fs::rename(folder.path("unseen"), folder.path("vault")).unwrap();
    for kind in ["genesis", "handoffs", "snapshots"] {
        let file = files_in(&folder.path(format!("vault/{kind}"))).remove(0);
        let height = file.parent().unwrap().file_name().unwrap().to_str().unwrap().parse::<u64>();
        let audit = height.map_or(AUDIT.into(), |height| format!("{AUDIT} --until-height {height}"));
        fs::rename(&file, folder.path("aside")).unwrap();
        let Ran { exit, json } = folder.run(&audit);
        let name = file.file_name().unwrap().to_str().unwrap();
        assert!(exit == 3 && json.to_string().contains(name), "{name}: {json}");
        fs::rename(folder.path("aside"), &file).unwrap();
        folder.run(&audit).done();
    }
}

#[test]
fn lost_snapshots_stop_pruning_but_no_reader() {
    let net = &mut pruning_net();
    let folder = &net.folder;
    write_archive(folder);
    let questions = ["statement --account 1 --since 2020-01-01 --until now", "receipt --from 0 --name rent"];
    let ask = || questions.map(|line| folder.run(&format!("{line} --archive unseen")).done());
    let (truth, first) = (ask(), files_in(&folder.path("unseen/snapshots")).remove(0));
    fs::rename(folder.path("unseen/snapshots"), folder.path("aside")).unwrap();
    assert_eq!(ask(), truth);

    let height: u64 = first.parent().unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
    fs::rename(folder.path("unseen"), folder.path("vault")).unwrap();
    let _archiver = Observer::start(folder, "--dir archiver --archive vault");
    let metric = |name| net.metric(ValidatorId(0), name);
    await_that("it sees the archive", || metric("archive_height") > 0);
    (0..12).for_each(|round| pay_round(folder, &format!("later-{round}")));
    assert!(metric("oldest_height") <= height + 1);
    await_that("it reports the loss", || {
        !is_pruned(folder, &json!(height + 1)) && metric("archive_failing") == 1
    });
    for file in files_in(&folder.path("aside")) {
        let home = folder.path("vault/snapshots").join(file.strip_prefix(folder.path("aside")).unwrap());
        fs::create_dir_all(home.parent().unwrap()).and_then(|()| fs::rename(&file, &home)).unwrap();
    }
    await_that("the validators prune", || is_pruned(folder, &json!(height + 1)));
}

#[test]
fn a_bucket_may_take_over_half_a_minute_for_an_answer_that_keeps_coming() {
    let said = audit_of_bucket(b"<ListBucketResult></ListBucketResult>", Duration::from_millis(900));
    assert!(said.contains("holds no canonical block"), "{said}");
}

/// A known issue. The library fails the whole list.
#[test]
#[should_panic(expected = "Error parsing Path")]
fn known_bug_one_odd_name_makes_a_bucket_unreadable() {
    let list = b"<ListBucketResult><CommonPrefixes><Prefix>chain/index/../</Prefix></CommonPrefixes></ListBucketResult>";
    let said = audit_of_bucket(list, Duration::ZERO);
    assert!(said.contains("holds no canonical block"), "{said}");
}

/// What an audit says of a bucket that answers once with this `list`, and pauses before each byte.
fn audit_of_bucket(list: &'static [u8], pause: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept()?;
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
        write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", list.len())?;
        list.chunks(1).try_for_each(|byte| {
            std::thread::sleep(pause);
            stream.write_all(byte)
        })
    });
    let net = Net::unpack("pbft");
    let mut audit = net.folder.command("audit --archive s3://ledger/chain");
    audit.envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ALLOW_HTTP", "true")]);
    audit.env("AWS_ENDPOINT_URL", endpoint).env("NO_PROXY", "127.0.0.1");
    let output = audit.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn names_that_are_altered_in_place_are_found_before_the_next_pruning() {
    let net = &mut pruning_net();
    write_archive(&net.folder);
    net.processes.kill_all();
    let genesis = switchyard_client::read_genesis(&net.folder.path("genesis.json")).unwrap();
    let store = Store::at(net.folder.path("unseen").to_str().unwrap()).unwrap();
    let (archive, checker) = (Archive::open(&store, &genesis).unwrap().unwrap(), SnapshotChecker::default());
    let [Some(newest), _] = archive.snapshots_around(archive.tip().height).unwrap() else { panic!() };
    let first = archive.block(Height(1)).unwrap().0.header;
    let is_sound = || {
        let pruning = archive.require_past(Height(1), &first, (&checker, &genesis));
        pruning.and(checker.check(&archive, &genesis, &newest)).is_ok()
    };
    // A medium that decays leaves a file's time as it was.
    for (kind, keeps_time) in [("names", true), ("snapshots", false)] {
        let mut files = files_in(&net.folder.path(format!("unseen/{kind}")));
        files.retain(|file| !file.to_str().unwrap().contains("/snapshot-"));
        for was_sound in [true, false] {
            assert_eq!(is_sound(), was_sound, "{kind}");
            for file in &files {
                let (mut bytes, time) =
                    (fs::read(file).unwrap(), file.metadata().unwrap().modified().unwrap());
                bytes[20] ^= 1;
                fs::write(file, bytes).unwrap();
                let time = time + Duration::from_secs((!keeps_time).into());
                fs::File::open(file).unwrap().set_modified(time).unwrap();
            }
        }
    }
}
