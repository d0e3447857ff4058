//! The archive in a real S3 store.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use switchyard_harness::ports::Host;
use switchyard_node::{Listen, MINIATURE_VARIABLE};

use crate::{BINARY, Running, Validator, eventually};

const KEYS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "archivist"), ("AWS_SECRET_ACCESS_KEY", "a test's secret")];
const SERVERS: [&str; 4] = ["master", "volume", "filer", "s3"];

/// SeaweedFS on loopback, with the bucket `ledger`. Each of its servers takes two `ports`.
fn start_store(folder: &Path, ports: &[u16]) -> Running {
    let mut weed = Command::new("weed");
    weed.args(["server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none"]);
    weed.args(["-master.volumeSizeLimitMB=64", "-volume.max=100", "-s3", "-s3.port.iceberg=0"]);
    weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    for (server, pair) in SERVERS.iter().zip(ports.chunks(2)) {
        weed.args([format!("-{server}.port={}", pair[0]), format!("-{server}.port.grpc={}", pair[1])]);
    }
    let running = Running(
        weed.envs(KEYS).current_dir(folder).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(),
    );
    let mut create = Command::new("curl");
    create.args([
        "--fail",
        "--noproxy",
        "*",
        "--max-time",
        "10",
        "--request",
        "PUT",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
    ]);
    create.args([
        "--user",
        &format!("{}:{}", KEYS[0].1, KEYS[1].1),
        &format!("http://127.0.0.1:{}/ledger", ports[6]),
    ]);
    eventually(|| create.output().unwrap().status.success().then_some(()));
    running
}

#[test]
#[ignore = "needs SeaweedFS and curl"]
fn a_bucket_holds_the_archive_and_its_outage_delays_only_pruning() {
    let (validator, disk) = (Validator::among(1), tempfile::tempdir().unwrap());
    let hosts = Vec::from_iter(Host::free_on_loopback(5).unwrap().iter().map(Host::listen));
    let ports =
        Vec::from_iter(hosts[2..].iter().flat_map(|its| [its.peer, its.api, its.http].map(|its| its.port())));
    let command = |line: &str| {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(&validator.net).env_clear().envs(KEYS);
        command
            .env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", ports[6]))
            .env("AWS_ALLOW_HTTP", "true");
        command.env("SWITCHYARD_NET", ".").env(MINIATURE_VARIABLE, "1").stderr(Stdio::null());
        command
    };
    let json_of = |command: &mut Command| {
        serde_json::from_slice::<serde_json::Value>(&command.arg("--json").output().unwrap().stdout).unwrap()
    };
    let run = |line: &str| json_of(&mut command(line));
    let pay = || {
        Some(run("transfer --from 0 --to 1 --amount 1")).filter(|paid| paid["status"] == "settled").unwrap()
    };
    let await_pruned = |paid: &serde_json::Value| {
        eventually(|| {
            (pay(), run(&format!("block {}", paid["height"])))
                .1
                .get("error")
                .filter(|its| *its == "pruned")
                .cloned()
        })
    };
    let config = validator.home.join("config.toml");
    let settings = "prune_after_seconds = 1\narchive = \"s3://ledger/chain\"\n";
    fs::write(&config, settings.to_owned() + &fs::read_to_string(&config).unwrap()).unwrap();

    let _running = Running(command("node --config validator-0/config.toml").spawn().unwrap());
    validator.await_page("/readyz", "200 OK");
    let _archivers = [0, 1].map(|nth| {
        let Listen { api, http, .. } = hosts[nth];
        let line = format!("observer --dir archiver-{nth} --listen-api {api} --listen-http {http} --archive s3://ledger/chain");
        Running(command(&line).spawn().unwrap())
    });
    let first = pay();
    validator.await_page("/metrics", "\nswitchyard_archive_failing 1");
    let store = start_store(disk.path(), &ports);
    await_pruned(&first);

    store.signal(rustix::process::Signal::STOP);
    let unarchived = pay();
    eventually(|| {
        let (_, page) = (pay(), validator.ask("GET /metrics").ok()?);
        let lag = page.lines().find_map(|line| line.strip_prefix("switchyard_archive_lag_seconds "))?;
        lag.parse().ok().filter(|seconds: &f64| *seconds > 3.0)
    });
    let read = run(&format!("block {} --observer {}", unarchived["height"], hosts[0].api));
    assert!(
        read["hash"].is_string() && read["hash"] == run(&format!("block {}", unarchived["height"]))["hash"],
        "{read}"
    );
    store.signal(rustix::process::Signal::CONT);
    await_pruned(&unarchived);

    drop((_running, _archivers));
    let audit = run("audit --archive s3://ledger/chain");
    assert!(audit["valid"] == true && audit["stretches"].as_u64() > Some(1), "{audit}");
    let receipt =
        run(&format!("receipt --from 0 --id {} --archive s3://ledger/chain", first["id"].as_str().unwrap()));
    assert_eq!(receipt["status"], "settled");
    let refused = json_of(command("audit --archive s3://ledger/chain").env(KEYS[1].0, "a mistyped secret"));
    assert_eq!(refused["error"], "unavailable", "{refused}");
}
