//! One validator as an operator meets it: its start, its stop and its HTTP pages.

mod bucket;
#[cfg(target_os = "linux")]
mod careless_clients;
mod dashboard;
mod devices;
mod durability;
mod endings;
#[allow(dead_code, reason = "the operators' tests use the rest")]
#[path = "../operating/fixture.rs"]
mod fixture;
mod generated_client;
mod live_files;
mod probes;
#[allow(dead_code, reason = "the payers' tests use the rest")]
#[path = "../paying/adapter/service.rs"]
mod service;

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use switchyard_harness::testnet::{Spec, validator_folder};
use switchyard_node::{Config, Interposer, Listen, LogLevel, NodeError};
use switchyard_types::{FaultModel, FormatVersion, Genesis, ValidatorId};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_switchyard");
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Validator 0 of a network whose others never start.
struct Validator {
    net: TempDir,
    home: PathBuf,
    listen: Listen,
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

impl Validator {
    fn among(validators: usize) -> Self {
        Self::in_version(FormatVersion::NEWEST, validators)
    }

    fn in_version(version: FormatVersion, validators: usize) -> Self {
        let spec = Spec { version, ..Spec::local(validators, 10, "pbft", FaultModel::Byzantine).unwrap() };
        let net = TempDir::new().unwrap();
        spec.write(net.path()).unwrap();
        Self { home: validator_folder(net.path(), ValidatorId(0)), net, listen: spec.hosts[0].listen() }
    }

    /// Founds the network again, under a genesis in which this member has another name.
    fn rename(&self, name: &str) {
        let (genesis_file, config_file) =
            (self.net.path().join("genesis.json"), self.home.join("config.toml"));
        let mut genesis: Genesis = serde_json::from_slice(&fs::read(&genesis_file).unwrap()).unwrap();
        genesis.members[0].name = name.into();
        fs::write(genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
        let config = Config::load(&config_file).unwrap();
        fs::remove_dir_all(&config.data).unwrap();
        fs::remove_file(self.home.join("mark")).unwrap();
        fs::remove_file(config_file).unwrap();
        switchyard_node::set_up(&self.home, &config, &genesis).unwrap();
    }

    /// The status page after its script has run.
    fn browse(&self) -> String {
        let (profile, mut browser) = (TempDir::new().unwrap(), Command::new("chromium"));
        browser.args(["--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking"]);
        browser.args([
            "--disable-component-update",
            "--disable-sync",
            "--virtual-time-budget=900",
            "--dump-dom",
        ]);
        // Chromium does not start its sandbox as root.
        browser.args((profile.path().metadata().unwrap().uid() == 0).then_some("--no-sandbox"));
        browser.arg(format!("--user-data-dir={}", profile.path().display()));
        String::from_utf8(browser.arg(format!("http://{}/", self.listen.http)).output().unwrap().stdout)
            .unwrap()
    }

    /// `preamble` is for the shell that becomes the validator.
    fn start(&self, preamble: &str) -> Running {
        let script = format!("{preamble} exec \"$0\" node --config config.toml");
        let mut shell = Command::new("sh");
        Running(
            shell
                .args(["-c", &script, BINARY])
                .current_dir(&self.home)
                .stderr(Stdio::piped())
                .spawn()
                .unwrap(),
        )
    }

    /// Runs it on a thread of this process, with `interposer` before its links.
    fn embed(&self, mut interposer: impl Interposer + 'static) -> JoinHandle<Result<(), NodeError>> {
        let config =
            Config { log_level: LogLevel::Warn, ..Config::load(&self.home.join("config.toml")).unwrap() };
        std::thread::spawn(move || {
            switchyard_node::run_with(config, false, &mut interposer)
                .inspect_err(|error| println!("the embedded validator has ended: {error}"))
        })
    }

    #[track_caller]
    fn assert_refuses(&self, status: i32, words: &str) {
        let (code, log) = self.start("").end();
        assert!(code == Some(status) && log.contains(words), "{code:?}: {log}");
    }

    fn transfer(&self) -> Running {
        let mut command = Command::new(BINARY);
        command.args(["transfer", "--from", "0", "--to", "1", "--amount", "5", "--net"]).arg(self.net.path());
        Running(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap())
    }

    /// Runs a command in the network's folder, and returns its exit status and all that it printed.
    fn run(&self, line: &str) -> (Option<i32>, String) {
        let mut command = Command::new(BINARY);
        let output =
            command.args(line.split(' ')).current_dir(&self.net).env("SWITCHYARD_NET", ".").output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    fn ask(&self, request: &str) -> std::io::Result<String> {
        let (mut socket, mut reply) = (TcpStream::connect(self.listen.http)?, String::new());
        socket.write_all(format!("{request} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes())?;
        socket.read_to_string(&mut reply).map(|_| reply)
    }

    #[track_caller]
    fn await_page(&self, path: &str, words: &str) -> String {
        eventually(|| self.ask(&format!("GET {path}")).ok().filter(|reply| reply.contains(words)))
    }
}

impl Running {
    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn end(mut self) -> (Option<i32>, String) {
        let (status, mut log) = (eventually(|| self.0.try_wait().unwrap()), String::new());
        self.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
        (status.code(), log)
    }
}

#[track_caller]
fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn sigterm_stops_it_cleanly() {
    let validator = Validator::among(1);
    let running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    let pid = fs::read_to_string(validator.home.join("pid")).unwrap();
    assert_eq!(pid, format!("{}\n", running.0.id()));
    running.signal(Signal::TERM);
    let (code, log) = running.end();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!((code, lines.last().unwrap()["message"].as_str()), (Some(0), Some("stopped")));
    assert!(!validator.home.join("pid").exists());
}

#[test]
fn a_second_process_is_refused_and_leaves_the_first_alone() {
    let validator = Validator::among(1);
    let first = validator.start("");
    validator.await_page("/readyz", "200 OK");
    validator.assert_refuses(1, "another validator process is using");
    assert_eq!(fs::read_to_string(validator.home.join("pid")).unwrap(), format!("{}\n", first.0.id()));
}

#[test]
fn a_busy_port_is_named() {
    let validator = Validator::among(1);
    let _squatter = TcpListener::bind(validator.listen.api).unwrap();
    validator.assert_refuses(1, &format!("cannot listen on {}, which is `listen.api`", validator.listen.api));
}

#[test]
fn settings_that_do_not_fit_the_network_are_named() {
    let validator = Validator::among(4);
    let path = validator.home.join("config.toml");
    let good = fs::read_to_string(&path).unwrap();
    for (from, to, words) in [
        ("validator = 0", "validator = 4", "the genesis has 4 members"),
        ("validator = 0", "validator = 2", "holds the key of validator 0"),
        ("peers = [", "peers = ['a:1',", "lists 5 addresses"),
        ("peers = [\n", "peers = [#", "lists 3 addresses"),
        ("\",\n]", "x\",\n]", "not host:port"),
        ("verifiers =", "buffer_cap_mib = 8\nverifiers =", "set `buffer_cap_mib` to at least"),
        ("verifiers =", "buffer_cap = 256\nverifiers =", "unknown field `buffer_cap`"),
        ("api = \"127.0.0.1", "api = \"0.0.0.0", "set [api_tls]"),
    ] {
        fs::write(&path, good.replace(from, to)).unwrap();
        validator.assert_refuses(2, words);
    }
}

#[test]
fn an_exposed_or_missing_key_is_named() {
    let validator = Validator::among(1);
    let key = validator.home.join("validator.key");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    validator.assert_refuses(2, "chmod 600");
    fs::remove_file(&key).unwrap();
    validator.assert_refuses(2, "validator.key");
}

#[test]
fn a_failed_write_stops_it_and_says_why() {
    let validator = Validator::among(1);
    let running = validator.start("ulimit -f 1;");
    let _transfer = validator.transfer();
    let (code, log) = running.end();
    assert!(code == Some(1) && log.contains("storage failed") && log.contains("File too large"), "{log}");
    let last: serde_json::Value = serde_json::from_str(log.lines().last().unwrap()).expect(&log);
    assert!(last["message"] == "stopped" && last["error"].is_string(), "{log}");
}

#[test]
fn it_stops_cleanly_when_its_log_cannot_be_written_either() {
    let validator = Validator::among(1);
    let running = validator.start("ulimit -f 1; exec 2>/dev/full;");
    let _transfer = validator.transfer();
    assert_eq!(running.end().0, Some(1));
}

#[test]
fn without_a_quorum_it_is_alive_but_not_ready() {
    let validator = Validator::among(4);
    let _running = validator.start("");
    let reply = validator.await_page("/readyz", "no quorum");
    assert!(reply.contains("503") && reply.contains("recovering: 0 of the"), "{reply}");
    assert!(validator.ask("GET /livez").unwrap().contains("200 OK"));
    assert!(validator.ask("POST /").unwrap().contains("405"));
}

#[test]
fn metrics_time_a_transfer_and_hold_all_that_the_alerts_use() {
    let validator = Validator::among(1);
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    assert_eq!(validator.transfer().end().0, Some(0));
    for stage in ["intake", "proposal", "certificate", "ordering", "receipt", "execute", "fsync"] {
        validator.await_page("/metrics", &format!("switchyard_stage_seconds_count{{stage=\"{stage}\"}}"));
    }
    let metrics = validator.await_page("/metrics", "switchyard_transfers_total 1\n");
    let alerts =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/alerts.yml")).unwrap();
    let words = alerts.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("switchyard_")) {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name} is missing");
    }
}

#[test]
#[ignore = "needs chromium"]
fn a_browser_shows_the_status_page_and_a_name_stays_text() {
    let validator = Validator::among(1);
    validator.rename("<img src=x>");
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    assert_eq!(validator.transfer().end().0, Some(0));
    validator.await_page("/metrics", "switchyard_transfers_total 1\n");
    validator.await_page("/status.json", "transfers_per_s");
    let page = validator.browse();
    for words in
        [">Ready<", ">pbft (byzantine)<", ">1 of 1, need 1<", "of 384.0 MiB", "<path d=\"M", "; leader<"]
    {
        assert!(page.contains(words), "{words} is missing from {page}");
    }
    assert!(page.contains(">&lt;img src=x&gt;</td>") && !page.contains("<img"), "{page}");
}
