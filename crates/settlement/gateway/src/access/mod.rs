//! Who has made which calls, and how they ended: the access log, and the API's metrics.

mod call;
mod log;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustls::pki_types::CertificateDer;
use switchyard_api::Cause;
use switchyard_trust::{fingerprint, subject};

pub use self::call::{OpenCall, Verdict};
use self::log::Log;
use crate::threads::Threads;

const SUBJECT_CHARACTERS_MAX: usize = 128;
/// Above the number of every [`Cause`].
const CAUSES: usize = 32;

/// For the node's metrics. They outlast a gateway that is started anew.
#[derive(Default)]
pub struct ApiFigures {
    pub calls: AtomicU64,
    pub oldest_height: AtomicU64,
    /// The reads that have failed by a bug of this validator's.
    pub panics: AtomicU64,
    refusals: [AtomicU64; CAUSES],
    not_admitted: AtomicU64,
}

impl ApiFigures {
    /// By cause. Those that have not occurred are there too, so that a rate shows their first occurrence.
    pub fn refusals(&self) -> impl Iterator<Item = (String, u64)> {
        let refusal = |(number, count)| Some((Outcome::Refused(Cause::try_from(number).ok()?), count));
        let refusals = (0i32..).zip(&self.refusals).skip(1).filter_map(refusal);
        (refusals.chain([(Outcome::NotAdmitted, &self.not_admitted)]))
            .map(|(outcome, count)| (outcome.name(), count.load(Relaxed)))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Outcome {
    Answered,
    Refused(Cause),
    /// The request was no valid call, or its client did not read the replies.
    Failed,
    /// The client left before the answer.
    Cancelled,
    NotAdmitted,
}

impl Outcome {
    fn name(self) -> String {
        match self {
            Self::Answered => "ok".into(),
            Self::Refused(cause) => cause.name(),
            Self::Failed => "failed".into(),
            Self::Cancelled => "cancelled".into(),
            Self::NotAdmitted => "not_admitted".into(),
        }
    }
}

#[derive(PartialEq, Eq, Hash)]
struct Client {
    address: IpAddr,
    /// None without TLS, and for a stranger, whose certificate proves nothing.
    name: Option<Name>,
}

#[derive(PartialEq, Eq, Hash)]
struct Name {
    subject: String,
    fingerprint: String,
}

pub struct Access {
    figures: Arc<ApiFigures>,
    /// The readers have their own log, so that payments never wait for a lock that a thread of low priority holds.
    payers: Log,
    readers: Log,
    readers_runtime: tokio::runtime::Id,
}

impl Access {
    pub fn start(figures: Arc<ApiFigures>, threads: &Threads) -> Arc<Self> {
        let (payers, readers) = Default::default();
        let access = Arc::new(Self { figures, payers, readers, readers_runtime: threads.readers.id() });
        for runtime in [&threads.payers, &threads.readers] {
            let (access, readers) = (access.clone(), threads.readers.clone());
            runtime.spawn(async move { access.log().keep(&readers).await });
        }
        access
    }

    pub fn visit(self: &Arc<Self>, address: IpAddr, certificate: Option<&CertificateDer>) -> Visit {
        let name = certificate.map(|certificate| Name {
            subject: subject(certificate).chars().take(SUBJECT_CHARACTERS_MAX).collect(),
            fingerprint: hex::encode(fingerprint(certificate)),
        });
        Visit { access: self.clone(), client: Arc::new(Client { address: address.to_canonical(), name }) }
    }

    /// Writes the last lines.
    pub fn flush(&self) {
        self.payers.flush();
        self.readers.flush();
    }

    fn log(&self) -> &Log {
        let is_reader =
            tokio::runtime::Handle::try_current().is_ok_and(|own| own.id() == self.readers_runtime);
        if is_reader { &self.readers } else { &self.payers }
    }
}

/// One connection's way into the log.
#[derive(Clone)]
pub struct Visit {
    access: Arc<Access>,
    client: Arc<Client>,
}

impl Visit {
    pub fn note(&self, call: &'static str, outcome: Outcome, count: u64) {
        let figures = &self.access.figures;
        match outcome {
            Outcome::Refused(cause) => _ = figures.refusals[cause as usize].fetch_add(count, Relaxed),
            Outcome::NotAdmitted => _ = figures.not_admitted.fetch_add(count, Relaxed),
            _ => {}
        }
        self.access.log().add(&self.client, call, outcome, count);
    }

    fn note_call(&self, call: &'static str, outcome: Outcome) {
        self.access.figures.calls.fetch_add(1, Relaxed);
        self.note(call, outcome, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cause_has_a_counter() {
        assert!((CAUSES as i32..1_000).all(|number| Cause::try_from(number).is_err()));
    }
}
