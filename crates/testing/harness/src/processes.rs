//! A test network's validators as child processes.

use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use switchyard_client::{Client, FileError};
use switchyard_engine::{EngineStatus, Phase};
use switchyard_node::{CONFIG_FILE, Config, NodeError};
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Committee, ValidatorId, ValidatorSet};

use crate::ports::busy_address;
use crate::testnet::validator_folder;
use switchyard_node::survey::{View, survey};

const POLL: Duration = Duration::from_millis(50);
/// While a validator is not ready, the members are looked up this often.
const SURVEY_INTERVAL: Duration = Duration::from_secs(3);
/// How long validators have to stop in order before they are killed.
const STOP_GRACE: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Config(#[from] NodeError),
    #[error("validator {validator} cannot listen on {address}: {cause}")]
    PortBusy { validator: ValidatorId, address: SocketAddr, cause: std::io::Error },
    #[error(transparent)]
    Exited(#[from] Exited),
    #[error("validator {validator} is not ready after {waited:.0?}: see {}", log.display())]
    NotReady { validator: ValidatorId, waited: Duration, log: PathBuf },
}

#[derive(Debug, thiserror::Error)]
#[error("validator {validator} has stopped ({status}); its log ends: {last_line}")]
pub struct Exited {
    pub validator: ValidatorId,
    pub status: ExitStatus,
    pub last_line: String,
}

/// Kills what it started when it is dropped, and signals no other process.
pub struct Processes {
    binary: PathBuf,
    net: PathBuf,
    validators: ValidatorSet,
    children: Vec<Option<Child>>,
}

impl Processes {
    /// Starts nothing yet. `binary` is a `switchyard` executable.
    pub fn new(binary: &Path, net: &Path, committee: Committee) -> Self {
        let children = (0..VALIDATORS_MAX).map(|_| None).collect();
        Self {
            binary: binary.into(),
            net: net.into(),
            validators: committee.validators().collect(),
            children,
        }
    }

    /// Takes charge of a newcomer's validator too. False if it has that already.
    pub fn add(&mut self, validator: ValidatorId) -> bool {
        self.validators.insert(validator)
    }

    pub fn folder(&self, validator: ValidatorId) -> PathBuf {
        validator_folder(&self.net, validator)
    }

    pub fn pid(&self, validator: ValidatorId) -> Option<u32> {
        self.children[validator.index()].as_ref().map(Child::id)
    }

    /// Those that were started and not killed, paused ones included.
    pub fn running(&self) -> Vec<ValidatorId> {
        self.validators.iter().filter(|&validator| self.pid(validator).is_some()).collect()
    }

    /// Starts none unless all their ports are free.
    pub fn start_all(&mut self) -> Result<(), ProcessError> {
        let stopped: Vec<_> = self.validators.iter().filter(|&id| self.pid(id).is_none()).collect();
        for &validator in &stopped {
            let config = Config::load(&self.folder(validator).join(CONFIG_FILE))?;
            if let Some((address, cause)) = busy_address(&config.listen) {
                return Err(ProcessError::PortBusy { validator, address, cause });
            }
        }
        stopped.into_iter().try_for_each(|validator| self.start(validator))
    }

    pub fn start(&mut self, validator: ValidatorId) -> Result<(), ProcessError> {
        self.start_with(validator, &[])
    }

    /// `options` are those of the `node` command. Output is appended to the validator's `log`.
    pub fn start_with(&mut self, validator: ValidatorId, options: &[&str]) -> Result<(), ProcessError> {
        let mut command = Command::new(&self.binary);
        command.args(["node", "--config"]).arg(self.folder(validator).join(CONFIG_FILE)).args(options);
        self.start_as(validator, command)
    }

    /// Runs `command` in the validator's place.
    pub fn start_as(&mut self, validator: ValidatorId, mut command: Command) -> Result<(), ProcessError> {
        assert!(self.pid(validator).is_none(), "validator {validator} is running already");
        let path = self.log_path(validator);
        let open = || OpenOptions::new().create(true).append(true).open(&path);
        let log = || open().map_err(|error| FileError::new(&path, error));
        let child = command.stdin(Stdio::null()).stdout(log()?).stderr(log()?).spawn();
        self.children[validator.index()] = Some(child.map_err(|error| FileError::new(&self.binary, error))?);
        Ok(())
    }

    /// As `kill -9`. Returns once the process is gone.
    pub fn kill(&mut self, validator: ValidatorId) {
        self.signal(validator, Signal::KILL);
        if let Some(mut child) = self.children[validator.index()].take() {
            child.wait().expect("a child can be waited for");
        }
    }

    /// Signals them all before it waits for any.
    pub fn kill_all(&mut self) {
        self.running().into_iter().for_each(|validator| self.signal(validator, Signal::KILL));
        self.running().into_iter().for_each(|validator| self.kill(validator));
    }

    pub fn pause(&self, validator: ValidatorId) {
        self.signal(validator, Signal::STOP);
    }

    pub fn resume(&self, validator: ValidatorId) {
        self.signal(validator, Signal::CONT);
    }

    /// Asks them all to stop, and kills those that do not.
    pub async fn stop_all(&mut self) {
        for validator in self.running() {
            self.signal(validator, Signal::TERM);
            self.resume(validator);
        }
        let deadline = Instant::now() + STOP_GRACE;
        while !self.running().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL).await;
            self.reap();
        }
        self.kill_all();
    }

    /// Those that have stopped since the last call, other than by [`Self::kill`].
    pub fn reap(&mut self) -> Vec<Exited> {
        let running = self.running();
        let exited = |validator: ValidatorId| {
            let slot = &mut self.children[validator.index()];
            let status = slot.as_mut()?.try_wait().expect("a child can be waited for")?;
            *slot = None;
            let log = fs::read_to_string(self.log_path(validator)).unwrap_or_default();
            Some(Exited { validator, status, last_line: log.lines().next_back().unwrap_or_default().into() })
        };
        running.into_iter().filter_map(exited).collect()
    }

    /// Waits until every running validator votes, knows the leader and is in touch with all the others. One whose member
    /// has retired is stopped instead.
    pub async fn wait_ready(&mut self, client: &Client, patience: Duration) -> Result<(), ProcessError> {
        let (began, mut surveyed) = (Instant::now(), Instant::now());
        let ready = |status: &EngineStatus, running: usize| {
            status.phase == Phase::Voting
                && status.leader.is_some()
                && status.voters >= running
                && !status.is_before_upgrade
        };
        for validator in self.running() {
            while self.pid(validator).is_some() {
                if View::of(client, validator)
                    .await
                    .is_ok_and(|view| ready(&view.engine, self.running().len()))
                {
                    break;
                }
                let exited = self.reap();
                // An early leaver would wait for ever to be dismissed, if those that it knows have left too.
                if surveyed.elapsed() > SURVEY_INTERVAL || exited.iter().any(|exited| exited.status.success())
                {
                    survey(client, SURVEY_INTERVAL).await;
                    surveyed = Instant::now();
                }
                let retired = client.committee().retired();
                retired.iter().for_each(|leaver| self.kill(leaver));
                if let Some(exited) = exited.into_iter().find(|exited| !retired.contains(exited.validator)) {
                    return Err(exited.into());
                }
                if began.elapsed() > patience {
                    let log = self.log_path(validator);
                    return Err(ProcessError::NotReady { validator, waited: patience, log });
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    fn log_path(&self, validator: ValidatorId) -> PathBuf {
        self.folder(validator).join("log")
    }

    /// A child keeps its id until it is waited for, so the signal cannot reach another process.
    fn signal(&self, validator: ValidatorId, signal: Signal) {
        if let Some(child) = &self.children[validator.index()] {
            // It fails only if the child has exited, which `reap` reports.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.kill_all();
    }
}
