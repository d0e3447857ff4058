//! The validator's process on this machine.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use switchyard_engine::EngineStatus;
use switchyard_node::Config;
use switchyard_types::ValidatorId;
use switchyard_user_io::Failure;

pub struct Process {
    pid: Pid,
    /// The device and the inode of its data folder, which it keeps open.
    data: (u64, u64),
    http: SocketAddr,
}

#[derive(Deserialize)]
pub struct Page {
    pub validator: Option<ValidatorId>,
    /// None while it starts.
    pub engine: Option<EngineStatus>,
}

fn identity(path: &Path) -> std::io::Result<(u64, u64)> {
    fs::metadata(path).map(|file| (file.dev(), file.ino()))
}

impl Process {
    /// None if the validator does not run.
    pub fn find(config: &Config) -> Result<Option<Self>, Failure> {
        let text = match fs::read_to_string(&config.pid) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            text => text.map_err(|error| Failure::file(&config.pid, error))?,
        };
        let pid = text.trim().parse().ok().filter(|pid| *pid > 0).and_then(Pid::from_raw);
        let pid = pid.ok_or_else(|| Failure::file(&config.pid, "it holds no process id"))?;
        let data = identity(&config.data).map_err(|error| Failure::file(&config.data, error))?;
        let process = Self { pid, data, http: config.listen.http };
        Ok(process.is_running().then_some(process))
    }

    /// A pid file outlasts a crash, and its number may since have gone to another program.
    pub fn is_running(&self) -> bool {
        let files = fs::read_dir(format!("/proc/{}/fd", self.pid.as_raw_nonzero()));
        files
            .into_iter()
            .flatten()
            .flatten()
            .any(|file| identity(&file.path()).is_ok_and(|its| its == self.data))
    }

    pub async fn page(&self) -> Option<Page> {
        page_at(self.http).await
    }

    pub fn terminate(&self) -> Result<(), Failure> {
        kill_process(self.pid, Signal::TERM)
            .map_err(|error| Failure::not_now("system", format!("cannot signal the validator: {error}")))
    }
}

pub async fn page_at(http: SocketAddr) -> Option<Page> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let response = client.get(format!("http://{http}/status.json").parse().ok()?).await.ok()?;
    serde_json::from_slice(&response.into_body().collect().await.ok()?.to_bytes()).ok()
}
