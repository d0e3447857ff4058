//! What a drill's clients, observers and faults share.

use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashSet;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use switchyard_client::Client;
use switchyard_harness::workload::Workload;
use switchyard_types::{
    Action, Committee, Content, Digest, Finality, Header, Submission, SubmissionId, TestKey, TestNetwork,
    Time, Transfer, ValidatorId,
};

use crate::record::{Event, Metrics, Recorder};

pub struct Scene {
    pub client: Client,
    pub test: TestNetwork,
    pub workload: Workload,
    pub recorder: Recorder,
    pub pruning: bool,
    pub honest: Vec<ValidatorId>,
    /// The newest block that has been followed.
    pub tip: Mutex<Header>,
    /// By validator.
    pub machines: Vec<Mutex<Machine>>,
    /// The honest victims of the latest fault, which are the likeliest to answer wrongly.
    pub victims: Mutex<Vec<ValidatorId>>,
    pub load_over: AtomicBool,
    /// The user has pressed Ctrl-C.
    pub interrupted: AtomicBool,
    pub finalities_noted: Mutex<HashSet<Digest>>,
}

#[derive(Default)]
pub struct Machine {
    /// Known only if the drill runs the validator.
    pub pid: Option<u32>,
    /// The latest, with the time at which they were asked for.
    pub metrics: Option<(Time, Metrics)>,
}

impl Scene {
    pub fn committee(&self) -> Committee {
        self.client.network().committee()
    }

    pub fn is_loading(&self) -> bool {
        !self.load_over.load(Ordering::Relaxed)
    }

    /// An honest validator: half the time a victim.
    pub fn target(&self) -> ValidatorId {
        let victim = self.victims.lock().choose(&mut rand::rng()).copied().filter(|_| rand::random());
        victim.unwrap_or_else(|| *self.honest.choose(&mut rand::rng()).expect("some are honest"))
    }

    /// Whether a sample taken after `since` shows `validator` voting among a quorum.
    pub fn votes(&self, validator: ValidatorId, since: Time) -> bool {
        let machine = self.machines[validator.index()].lock();
        machine.metrics.as_ref().is_some_and(|(at, metrics)| *at > since && metrics.voting && metrics.ready)
    }

    pub fn sign(&self, id: SubmissionId, transfers: Vec<Transfer>) -> Submission {
        let key = self.test.key(TestKey::Account(transfers[0].from));
        let content =
            Content { id, terms: self.client.terms(), name: None, action: Action::Transfers(transfers) };
        Submission::sign(self.client.network_id(), &key, content)
    }

    /// `finality` is called only if none has been noted under `key`.
    pub fn note_finality(&self, key: Digest, finality: impl FnOnce() -> Finality) {
        if self.finalities_noted.lock().insert(key) {
            self.recorder.note(Event::Finality(finality()));
        }
    }

    /// Decodes and notes a finality as it came from a validator.
    pub fn take_finality(&self, bytes: &[u8]) -> std::io::Result<Finality> {
        let finality: Finality = borsh::from_slice(bytes)?;
        self.note_finality(plain_hash(bytes), || finality.clone());
        Ok(finality)
    }
}

pub fn plain_hash(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}
