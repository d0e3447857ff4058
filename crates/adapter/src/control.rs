//! How the command `adapter promote` reaches the adapter that runs in a folder.
//!
//! The socket is in Linux's abstract namespace, and is named after the folder's inode. So it ends with its process, and no copy
//! or backup of the folder holds anything that could promote a later one. Anybody can use such a name, so each end checks the other's user.

use std::convert::Infallible;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_client::FileError;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};

use crate::caller::Caller;
use crate::service::Adapter;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The adapter speaks first, and the command must then answer so soon. One that has given up on a paused adapter promotes nothing.
const ORDER_WAIT: Duration = Duration::from_secs(2);
const GREETING: u8 = 1;
const PROMOTE: u8 = 2;
const ANSWER_BYTES_MAX: u64 = 64 << 10;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum PromotionError {
    /// Nothing has changed.
    #[error("{0}")]
    NotNow(String),
    #[error("{0}. The adapter may still take over, so run the command again")]
    Unknown(String),
}

/// The socket's name, and the folder's owner.
fn address(folder: &Path) -> io::Result<(String, u32)> {
    let data = folder.join("data").metadata()?;
    Ok((format!("\0switchyard-adapter-{}-{}", data.dev(), data.ino()), data.uid()))
}

fn is_trusted(other: &UnixStream, owner: u32) -> bool {
    let own = rustix::process::geteuid().as_raw();
    other.peer_cred().is_ok_and(|its| [0, own, owner].contains(&its.uid()))
}

/// Has the adapter in `folder` take over, and says whether it was a standby.
pub async fn promote(folder: &Path, patience: Duration) -> Result<bool, PromotionError> {
    let greet = async {
        let (name, owner) = address(folder)?;
        let mut adapter = UnixStream::connect(name).await?;
        if !is_trusted(&adapter, owner) || adapter.read_u8().await.ok() != Some(GREETING) {
            return Err(io::Error::other("run this command as the adapter's user"));
        }
        Ok(adapter)
    };
    let mut adapter = within(patience, greet).await.map_err(|error| {
        PromotionError::NotNow(
            FileError::new(folder, format!("no adapter answers for this folder: {error}")).to_string(),
        )
    })?;
    let order = async {
        let mut answer = Vec::new();
        adapter.write_u8(PROMOTE).await?;
        adapter.take(ANSWER_BYTES_MAX).read_to_end(&mut answer).await?;
        Ok(serde_json::from_slice(&answer)?)
    };
    within(patience, order)
        .await
        .map_err(|error| PromotionError::Unknown(format!("no answer came: {error}")))?
}

async fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(patience, work).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}

impl Adapter {
    pub async fn take_commands(self: Arc<Self>) -> Infallible {
        let mut tries = 0u64;
        loop {
            // The socket of an adapter that has just been killed may outlast its lock on the folder.
            let Err(error) = self.listen_for_commands().await;
            tries += 1;
            if tries == 50 {
                tracing::warn!(%error, "the command `adapter promote` cannot reach this adapter");
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn listen_for_commands(self: &Arc<Self>) -> io::Result<Infallible> {
        let (name, owner) = address(&self.options.folder)?;
        let listener = UnixListener::bind(name)?;
        loop {
            let (command, _) = listener.accept().await?;
            if is_trusted(&command, owner) {
                tokio::spawn(self.clone().obey(command));
            }
        }
    }

    async fn obey(self: Arc<Self>, mut command: UnixStream) -> io::Result<()> {
        command.write_u8(GREETING).await?;
        if within(ORDER_WAIT, command.read_u8()).await? == PROMOTE {
            let answer = self.in_time(self.promote(&Caller::of_all_accounts())).await.map_err(|problem| {
                match self.require_active() {
                    Err(_) => PromotionError::NotNow(problem.message),
                    Ok(()) => PromotionError::Unknown(format!("the adapter does not pay yet: {problem}")),
                }
            });
            command.write_all(&serde_json::to_vec(&answer)?).await?;
        }
        Ok(())
    }
}
