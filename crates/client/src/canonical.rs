//! Whether an answer comes from the canonical chain. A chain that a recovery gave up has true certificates, so a
//! liar could show its receipts and blocks to a client that has not heard of that recovery.
//!
//! So nothing is shown without a [`FreshnessProof`] that was asked for after the call began. It covers a generation, and not
//! a height: each block of that generation stood when the validators signed, or became final later in the call. A call can
//! therefore fetch its answer and the proof side by side.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join};
use parking_lot::Mutex;
use switchyard_api::FreshnessRequest;
use switchyard_types::{EpochNumber, Era, FreshnessProof, Nonce, RecoveryId, ValidatorId};
use tokio::time::{Instant, sleep};

use crate::channel::Api;
use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::sharing::Sharing;
use crate::{Client, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct CanonicalCheck {
    requests: Sharing<(), Proved>,
    newest: Mutex<Option<Proved>>,
}

/// A proof that this client has checked.
#[derive(Clone, Copy)]
pub(crate) struct Proved {
    /// The nonce was picked no sooner. The clock only puts this in order with the starts of calls, so it may stop.
    asked_at: Instant,
    pub checked_at: Instant,
    /// Whose keys and quorum it was counted by. The era also fixes the generation.
    era: Era,
    source: ValidatorId,
}

impl Proved {
    pub fn new(asked_at: Instant, era: Era, source: ValidatorId) -> Self {
        Self { asked_at, checked_at: Instant::now(), era, source }
    }
}

impl CanonicalCheck {
    pub fn newest(&self) -> Option<Proved> {
        *self.newest.lock()
    }

    pub fn note(&self, proved: Proved) {
        let newest = &mut *self.newest.lock();
        *newest = newest.filter(|newest| newest.asked_at > proved.asked_at).or(Some(proved));
    }
}

/// When a call began, and the newest recovery that the client knew then.
#[derive(Clone, Copy)]
pub(crate) struct Asking {
    since: Instant,
    recovery: Option<RecoveryId>,
    lapses: u64,
}

impl Asking {
    /// For a later answer of a long call, which needs a proof of its own.
    pub fn again(self) -> Self {
        Self { since: Instant::now(), ..self }
    }
}

impl Client {
    pub(crate) fn asking(&self) -> Asking {
        self.asking_since(Instant::now())
    }

    /// For one of the many answers of a call that began `since` then.
    pub(crate) fn asking_since(&self, since: Instant) -> Asking {
        Asking { since, recovery: self.shared.chain.newest_recovery(), lapses: self.shared.chain.lapses() }
    }

    pub(crate) fn has_news(&self, asking: Asking) -> bool {
        self.shared.chain.newest_recovery() != asking.recovery
    }

    /// Whether witnesses that were heard since `asking` may have counted only by members or keys that have since been replaced.
    pub(crate) fn has_lapsed_words(&self, asking: Asking) -> bool {
        self.shared.chain.lapses() != asking.lapses
    }

    /// As [`Self::is_canonical`], for an answer that may rest on witnesses.
    pub(crate) async fn words_stand(&self, asking: Asking) -> Result<bool, Error> {
        Ok(self.is_canonical(asking).await? && !self.has_lapsed_words(asking))
    }

    /// Whether all that this client has checked since `asking` is canonical. If not, it has learnt of a recovery meanwhile, and
    /// must ask again.
    pub(crate) async fn is_canonical(&self, asking: Asking) -> Result<bool, Error> {
        self.prove_canonical(None, asking).await?;
        Ok(!self.has_news(asking))
    }

    /// Repeats `ask` until its answer is canonical. The proof is fetched beside it, from `prefer` unless that fails.
    pub(crate) async fn on_canonical_chain<T, F: Future<Output = Result<T, Error>>>(
        &self,
        prefer: Option<ValidatorId>,
        ask: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            let asking = self.asking();
            // If both fail, the answer's error says more.
            let (answer, era) = try_join(ask(), self.prove_canonical(prefer, asking).map(Ok)).await?;
            let is_canonical = era? == Some(self.shared.chain.current_era()) && !self.has_news(asking)
                || self.is_canonical(asking).await?;
            if is_canonical && !self.has_lapsed_words(asking) {
                return Ok(answer);
            }
        }
    }

    /// Ends once this client holds a proof that was asked for after `asking`, and gives the era in which that has counted, which
    /// is the newest that it knows. It gives none if the client has learnt of a recovery, since the caller must then start again.
    fn prove_canonical(
        &self,
        prefer: Option<ValidatorId>,
        asking: Asking,
    ) -> BoxFuture<'_, Result<Option<Era>, Error>> {
        Box::pin(async move {
            let (canonical, deadline) = (&self.shared.canonical, Instant::now() + self.timeout);
            let mut proved = canonical.newest().filter(|newest| newest.asked_at > asking.since);
            // The last try is cut short by the deadline, so an earlier one says more.
            let mut earlier = None;
            loop {
                if self.has_news(asking) {
                    return Ok(None);
                }
                if let Some(Proved { era, .. }) =
                    proved.filter(|its| its.era == self.shared.chain.current_era())
                {
                    return Ok(Some(era));
                }
                let (client, prefer) = (
                    self.with_timeout(deadline - Instant::now()),
                    prefer.or(canonical.newest().map(|its| its.source)),
                );
                match canonical
                    .requests
                    .join(&client, None, &[], move |client, _| request_proof(client, prefer))
                    .await
                {
                    Ok(new) => proved = Some(*new),
                    Err(error) if Instant::now() + 2 * RETRY_PAUSE < deadline => {
                        earlier = Some(error);
                        sleep(RETRY_PAUSE).await;
                    }
                    Err(error) => {
                        let error = earlier.unwrap_or(error);
                        let detail =
                            format!("nobody proves that no recovery has given up this chain: {error}");
                        return Err(Error::Unavailable { detail });
                    }
                }
            }
        })
    }
}

async fn request_proof(client: Client, prefer: Option<ValidatorId>) -> Result<Proved, Error> {
    let plan = Plan { kind: Kind::Read, prefer, width: 1 };
    let ask = |validator| check_proof(client.link(validator).clone());
    let proved = client.beside_look(client.run_race(plan, None, ask, Verdict::Done)).await;
    proved.inspect(|proved| client.shared.canonical.note(*proved))
}

async fn check_proof(link: Arc<Link>) -> Result<Proved, Setback> {
    let asked_at = Instant::now();
    check_fetched(&link, asked_at, fetch_proof(&link.api).await?).await
}

/// Its nonce was picked no sooner than it was `asked_at`.
pub(crate) async fn check_fetched(
    link: &Link,
    asked_at: Instant,
    (nonce, proof, epoch): (Nonce, FreshnessProof, EpochNumber),
) -> Result<Proved, Setback> {
    link.chain.require_generation(proof.attestations.generation, epoch, &link.api).await?;
    let era = link.chain.check_in_era(epoch, |epochs| proof.check_standing(&nonce, epochs))?;
    Ok(Proved::new(asked_at, era, link.validator))
}

/// A new nonce, the unchecked proof for it, and the epoch that `source` is in.
pub(crate) async fn fetch_proof(source: &Api) -> Result<(Nonce, FreshnessProof, EpochNumber), Setback> {
    let nonce = Nonce(rand::random());
    let request = FreshnessRequest { nonce: Bytes::copy_from_slice(&nonce.0), ..FreshnessRequest::default() };
    let reply = source.clone().get_freshness(request).await?.into_inner();
    Ok((nonce, decode(&reply.proof)?, EpochNumber(reply.epoch)))
}
