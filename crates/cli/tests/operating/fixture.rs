use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use switchyard_client::{Client, Keys, Network, Options, read_genesis};
use switchyard_crypto::HashDomain;
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::{Spec, validator_folder};
use switchyard_node::{Config, MINIATURE_VARIABLE};
use switchyard_types::*;
use tempfile::TempDir;

/// `SWITCHYARD_BINARY` names another build, to see whether a test catches an earlier release's faults.
pub static BINARY: LazyLock<String> =
    LazyLock::new(|| std::env::var("SWITCHYARD_BINARY").unwrap_or(env!("CARGO_BIN_EXE_switchyard").into()));
/// Only ends a test that would hang.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A finished command.
#[derive(Debug)]
pub struct Ran {
    pub exit: i32,
    pub json: Value,
}

impl Ran {
    pub fn of(child: Child) -> Self {
        let output = child.wait_with_output().unwrap();
        let json =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("no JSON object: {output:?}"));
        Self { exit: output.status.code().unwrap(), json }
    }

    #[track_caller]
    pub fn done(self) -> Value {
        assert_eq!(self.exit, 0, "{}", self.json);
        self.json
    }

    #[track_caller]
    pub fn fails(&self, exit: i32, words: &str) {
        let message = self.json["message"].as_str().unwrap_or_default();
        assert!(self.exit == exit && message.contains(words), "{self:?}");
    }
}

/// A folder in which commands run, and which is their `--net` unless they name another.
pub struct Folder {
    root: TempDir,
    /// Whether its commands run with [`MINIATURE_VARIABLE`].
    pub is_miniature: bool,
    /// Whether every member resumes as soon as `recover submit` has succeeded.
    pub resumes_members: bool,
}

impl Folder {
    pub fn new() -> Self {
        Self { root: tempfile::tempdir().unwrap(), is_miniature: false, resumes_members: true }
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    /// `line` holds the arguments, between spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&*BINARY);
        command.args(line.split_whitespace()).current_dir(self.path("")).env("SWITCHYARD_NET", ".");
        command.envs(self.is_miniature.then_some((MINIATURE_VARIABLE, "1")));
        command
    }

    pub fn spawn(&self, line: &str) -> Child {
        self.command(line)
            .arg("--json")
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    }

    pub fn run(&self, line: &str) -> Ran {
        let ran = Ran::of(self.spawn(line));
        if self.resumes_members && line.starts_with("recover submit") && ran.exit == 0 {
            self.resume_members();
        }
        ran
    }

    /// Ends the suspension of each member whose operator key is derived, or lies in this folder or in its validator's.
    pub fn resume_members(&self) {
        self.resume_members_by(|line| self.run(line));
    }

    pub fn resume_members_by(&self, run: impl Fn(&str) -> Ran) {
        let members = run("member list").json["members"].as_array().cloned().unwrap_or_default();
        for listed in members.iter().filter(|its| its["suspended"] == true) {
            let member = &listed["member"];
            let folders = [self.path(""), self.path(format!("validator-{member}"))];
            let files = folders.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|its| its.path());
            let is_its_key = |file: &PathBuf| {
                file.file_name().is_some_and(|name| name.to_string_lossy().contains("key"))
                    && switchyard_client::Signer::open_blocking(file)
                        .is_ok_and(|key| listed["operator_key"] == key.public_key().to_string())
            };
            let key = files.filter(is_its_key).map(|file| format!("--key {}", file.display())).next();
            let resumed = run(&format!("member resume --member {member} {}", key.unwrap_or_default()));
            assert!(resumed.exit == 0 || resumed.json["error"] == "unauthorised", "{resumed:?}");
        }
    }

    /// Runs `calls` with a client of this folder's test network, and with the keys of all its accounts.
    pub fn with_client<T>(&self, calls: impl AsyncFnOnce(Client, Arc<dyn Keys>) -> T) -> T {
        let network = Network::load(&self.path("")).unwrap();
        let keys = Arc::new(network.genesis.test.unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { calls(Client::new(network, Options::default()).unwrap(), keys).await })
    }

    /// Returns the first status that meets `condition`.
    pub fn await_status(&self, condition: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let json = self.run("status").json;
            if json["state"].is_string() && condition(&json) {
                return json;
            }
            assert!(Instant::now() < deadline, "the status stayed {json}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Validators on PBFT, with 100 accounts.
pub struct Net {
    /// Comes first, so that the validators die before their folder goes.
    pub processes: Processes,
    pub folder: Folder,
}

impl Net {
    pub fn start(opening_balance: u64) -> Self {
        Self::of(4, opening_balance)
    }

    pub fn metric(&self, validator: ValidatorId, name: &str) -> u64 {
        self.metric_if_any(validator, name).unwrap()
    }

    /// A series with labels appears only once it has been counted.
    pub fn metric_if_any(&self, validator: ValidatorId, name: &str) -> Option<u64> {
        let config = Config::load(&self.processes.folder(validator).join("config.toml")).unwrap();
        let mut stream = TcpStream::connect(config.listen.http).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let (page, start) = (std::io::read_to_string(stream).unwrap(), format!("switchyard_{name} "));
        Some(page.lines().find_map(|line| line.strip_prefix(&start))?.parse::<f64>().unwrap() as u64)
    }

    pub fn of(validators: usize, opening_balance: u64) -> Self {
        Self::in_version(FormatVersion::NEWEST, validators, opening_balance)
    }

    pub fn in_version(version: FormatVersion, validators: usize, opening_balance: u64) -> Self {
        let mut spec = Spec::local(validators, 100, "pbft", FaultModel::Byzantine).unwrap();
        (spec.version, spec.test.opening_balance) = (version, opening_balance);
        let mut net = Self::write(&spec);
        net.start_all();
        // These are written in the background, and a recovery asks for them.
        let has_noted = |validator| net.folder.path(format!("validator-{validator}/epochs")).exists();
        net.folder.await_status(|_| (0..validators).all(has_noted));
        // In an older version each validator announces the newest unasked, which would race with a test's own blocks.
        if version < FormatVersion::NEWEST {
            net.folder.await_status(|status| {
                status["versions"]["ready"].as_array().map(Vec::len) == Some(validators)
            });
        }
        net
    }

    /// Starts nothing.
    pub fn write(spec: &Spec) -> Self {
        let folder = Folder::new();
        let network = spec.write(&folder.path("")).unwrap();
        Self { processes: Processes::new(BINARY.as_ref(), &folder.path(""), network.committee()), folder }
    }

    /// A stopped network that release 0.3.0 left. Only the ports and the configuration files are new.
    pub fn unpack(sample: &str) -> Self {
        let net = Self::unpack_of("0.3.0", sample);
        assert_eq!(read_genesis(&net.folder.path(Network::GENESIS_FILE)).unwrap().version, 1);
        net
    }

    pub fn unpack_of(release: &str, sample: &str) -> Self {
        let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
        spec.test.seed = 0;
        let net = Self::write(&spec);
        let root = net.folder.path("");
        for validator in (0..4).map(ValidatorId) {
            std::fs::remove_dir_all(validator_folder(&root, validator).join("data")).unwrap();
        }
        let archive = format!("{}/tests/samples/{release}-{sample}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("tar").args(["xf", &archive]).current_dir(&root).status().unwrap().success());
        net
    }

    /// Returns when `testnet` would say that the network is ready.
    pub fn start_all(&mut self) {
        self.processes.start_all().unwrap();
        self.await_running();
    }

    pub fn await_running(&mut self) {
        let network = Network::load(&self.folder.path("")).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = Client::new(network, Options::default()).unwrap();
            self.processes.wait_ready(&client, PATIENCE).await.unwrap();
        });
    }
}

/// A job that has made its checks and its claims. It says that it is paying before it does, and a full socket holds it there.
pub struct HeldJob(Child, UnixStream);

impl HeldJob {
    pub fn start(folder: &Folder, line: &str, name: &str, payers: &[u32]) -> Self {
        let (notes, mut full) = UnixStream::pair().unwrap();
        full.set_nonblocking(true).unwrap();
        while full.write(b".").is_ok() {}
        full.set_nonblocking(false).unwrap();
        let job = folder
            .command(line)
            .arg("--json")
            .stdout(Stdio::piped())
            .stderr(OwnedFd::from(full))
            .spawn()
            .unwrap();
        let claim =
            format!("claim {:.32}", HashDomain::new("switchyard 1 claim").hash_value(&name).to_string());
        let deadline = Instant::now() + PATIENCE;
        for payer in payers {
            let look_up =
                || folder.command(&format!("receipt --from {payer} --name")).arg(&claim).output().unwrap();
            while !look_up().stdout.starts_with(b"zero_amount") {
                assert!(Instant::now() < deadline, "it has not claimed account {payer}");
            }
        }
        Self(job, notes)
    }

    pub fn finish(mut self) -> Ran {
        std::io::copy(&mut self.1, &mut std::io::sink()).unwrap();
        Ran::of(self.0)
    }
}

/// Lets `child` run in short turns until the `condition` holds, and leaves it stopped.
pub fn step_until(child: &Child, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    signal(child, Signal::STOP);
    while !condition() {
        assert!(Instant::now() < deadline, "it got no further");
        signal(child, Signal::CONT);
        std::thread::sleep(Duration::from_millis(20));
        signal(child, Signal::STOP);
    }
}

pub fn signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

pub fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a count"))
}
