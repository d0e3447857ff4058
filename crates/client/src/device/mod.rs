//! Keys that stay in a PKCS#11 device, such as a hardware security module.
//!
//! Every signature is checked before it is sent. A device that is absent, faulty or slow gives `device_unavailable` (exit 3),
//! so try again later. A wrong PIN or a missing key gives `device_refused` (exit 2). In the libraries, the error's `may_pass`
//! tells the two apart. A program logs in again by itself if the device has ended its session, or has been away.
//! It never repeats a login that the device has refused.

mod library;
mod pin;
mod queue;
mod token;
mod uri;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, OnceLock, mpsc};

use parking_lot::Mutex;
use switchyard_crypto::{Context, Digest, PublicKey, Signature};
use tokio::sync::oneshot;

use self::pin::Pin;
pub use self::pin::is_pin_file;
use self::queue::Queue;
use self::token::Token;
pub use self::uri::DeviceUri;
use self::uri::{KeyName, TokenName};
use crate::Error;

const ALWAYS_REPLIES: &str = "the queue answers every job";

type Device = Arc<Queue<Token>>;

/// The keys of one token and PIN share a session, which lasts as long as the process. If a thread closed it when the last
/// key was dropped, that call would race with the library's own destructors at the process's exit.
static DEVICES: Mutex<BTreeMap<(TokenName, Option<Digest>), Device>> = Mutex::new(BTreeMap::new());
static OWNING_PROCESS: OnceLock<u32> = OnceLock::new();

#[derive(Debug)]
struct Fault {
    reason: String,
    may_pass: bool,
}

impl Fault {
    fn passing(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), may_pass: true }
    }

    fn lasting(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), may_pass: false }
    }

    fn of(self, key: &KeyName) -> Error {
        let name = match &key.label {
            Some(label) => format!("{:?}", String::from_utf8_lossy(label)),
            None => format!("with the id {}", hex::encode(key.id.as_deref().unwrap_or_default())),
        };
        let detail = format!("the device of the key {name} cannot sign: {}", self.reason);
        Error::Device { detail, may_pass: self.may_pass }
    }
}

#[derive(Clone)]
pub(crate) struct DeviceKey {
    device: Device,
    key: Arc<(KeyName, PublicKey)>,
}

impl DeviceKey {
    /// Blocks until it has logged in and found the key.
    pub fn open(uri: DeviceUri) -> Result<Self, Error> {
        let open = || {
            let (device, name) = (device(&uri)?, uri.key.clone());
            let public = wait(&device, move |token| token.public_key(&name))?;
            Ok(Self { device, key: Arc::new((uri.key.clone(), public)) })
        };
        open().map_err(|fault: Fault| fault.of(&uri.key))
    }

    pub fn public_key(&self) -> PublicKey {
        self.key.1
    }

    pub fn sign(&self, context: Context, message: Vec<u8>) -> Result<Signature, Error> {
        let key = self.key.clone();
        wait(&self.device, move |token| token.sign(&key, &context, &message))
            .map_err(|fault| fault.of(&self.key.0))
    }

    /// The device is spared the work if the caller has gone before its turn.
    pub async fn sign_async(&self, context: Context, message: Vec<u8>) -> Result<Signature, Error> {
        require_own_process().map_err(|fault| fault.of(&self.key.0))?;
        let (key, message, (reply, answer)) = (self.key.clone(), Arc::new(message), oneshot::channel());
        let wanted = Arc::downgrade(&message);
        let sign = move |token: &mut Token| {
            token.sign(
                &key,
                &context,
                &wanted.upgrade().ok_or_else(|| Fault::passing("nobody waits for it"))?,
            )
        };
        self.device.push(sign, |result| drop(reply.send(result)));
        answer.await.expect(ALWAYS_REPLIES).map_err(|fault| fault.of(&self.key.0))
    }
}

fn device(uri: &DeviceUri) -> Result<Device, Fault> {
    require_own_process()?;
    let pin = Pin::find(uri.pin_file.as_deref())?;
    Ok(match DEVICES.lock().entry((uri.token.clone(), pin.as_ref().map(|pin| pin.digest))) {
        Entry::Occupied(known) => known.get().clone(),
        Entry::Vacant(new) => {
            new.insert(Queue::start(Token::new(uri.token.clone(), pin), uri.token.timeout)?.into()).clone()
        }
    })
}

fn wait<T: Send + 'static>(
    device: &Device,
    work: impl FnOnce(&mut Token) -> Result<T, Fault> + Send + 'static,
) -> Result<T, Fault> {
    require_own_process()?;
    let (reply, answer) = mpsc::channel();
    device.push(work, move |result| drop(reply.send(result)));
    answer.recv().expect(ALWAYS_REPLIES)
}

/// Neither the threads nor a library's sessions survive a fork.
fn require_own_process() -> Result<(), Fault> {
    let is_own = *OWNING_PROCESS.get_or_init(std::process::id) == std::process::id();
    is_own.then_some(()).ok_or_else(|| {
        Fault::lasting(
            "this process was forked after a device had been opened: load such keys only after the fork",
        )
    })
}
