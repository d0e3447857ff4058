//! Gets proofs of freshness for the gateway's readers.
//!
//! The gateway's root over its readers' nonces becomes one leaf of a source's tree. So the source's work does not grow
//! with the readers, and each reader's path simply leads on to the root that the validators have signed.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use switchyard_api::{FreshnessReply, FreshnessRequest};
use switchyard_engine::{ReadQuestion, ReadVerdict};
use switchyard_gateway::Gateway;
use switchyard_types::{Era, FreshnessProof, Nonce, Sibling, ValidatorId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::Status;

use super::{Observer, Reached};

/// The least time between two requests. A question covers all before it, so only the newest is sent.
const SPACING: Duration = Duration::from_millis(5);
/// The same while no source has answered for [`WAIT_MAX`]. Among observers that ask each other, each request causes the next.
const UNANSWERED_SPACING: Duration = Duration::from_millis(500);
/// The gateway has refused the readers by then.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// While the latest state is slow to come, reads of the past get a proof of their own after this long.
const PAST_WAIT_MAX: Duration = Duration::from_millis(300);
/// An honest source's proof fails if the era changes while it is on its way.
const TRIES: usize = 2;
/// Each observer of a chain adds at most 25.
const PATH_SIBLINGS_MAX: usize = 512;

pub(super) async fn run(
    observer: &Observer,
    gateway: &Gateway,
    reached: &watch::Sender<Reached>,
    questions: mpsc::UnboundedReceiver<ReadQuestion>,
) -> Infallible {
    let relay =
        &Relay { observer, gateway, reached, source: Cell::default(), unanswered_since: Cell::default() };
    let spaced = stream::unfold((questions, Instant::now()), |(mut questions, due)| async move {
        let mut newest = questions.recv().await?;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        while let Ok(next) = questions.try_recv() {
            newest = ReadQuestion { wants_latest: newest.wants_latest || next.wants_latest, ..next };
        }
        let since = relay.unanswered_since.get().unwrap_or_else(Instant::now);
        relay.unanswered_since.set(Some(since));
        let spacing = if since.elapsed() < WAIT_MAX { SPACING } else { UNANSWERED_SPACING };
        Some((newest, (questions, Instant::now() + spacing)))
    });
    spaced.for_each_concurrent(None, |question| relay.answer(question)).await;
    unreachable!("the gateway outlasts the relay")
}

struct Relay<'a> {
    observer: &'a Observer,
    gateway: &'a Gateway,
    reached: &'a watch::Sender<Reached>,
    /// It is asked first, until another overtakes it. So observers that ask each other soon keep to a source outside their circle.
    source: Cell<Option<ValidatorId>>,
    /// When the first request since the last proof left.
    unanswered_since: Cell<Option<Instant>>,
}

impl Relay<'_> {
    async fn answer(&self, question: ReadQuestion) {
        let of_the_past = self.settle(ReadQuestion { wants_latest: false, ..question });
        if !question.wants_latest {
            of_the_past.await;
            return;
        }
        let mut latest = pin!(async {
            let is_settled = self.observer.progress.owed_for() < WAIT_MAX && self.settle(question).await;
            if !is_settled {
                self.gateway.read_settled(question.token, ReadVerdict::Behind);
            }
            is_settled
        });
        match timeout(PAST_WAIT_MAX, &mut latest).await {
            Ok(true) => {}
            Ok(false) => _ = of_the_past.await,
            Err(_) => _ = tokio::join!(latest, of_the_past),
        }
    }

    /// Whether it has given the gateway a proof.
    async fn settle(&self, question: ReadQuestion) -> bool {
        let nonce = Nonce(rand::random());
        let root = Sibling::Left(nonce.leaf()).parent_with(&question.root);
        let request = FreshnessRequest {
            root: root.0.to_vec().into(),
            latest: question.wants_latest,
            ..Default::default()
        };
        let prove = async {
            for _ in 0..TRIES {
                let first = self.source.get();
                let proved = self.observer.client.first_answer(first, |mut api| {
                    let (request, reached) = (request.clone(), self.reached.subscribe());
                    async move {
                        check(api.get_freshness(request).await?.into_inner(), nonce, question, reached).await
                    }
                });
                let Ok((source, proved)) = proved.await else { continue };
                self.unanswered_since.set(None);
                if self.source.get() == first {
                    self.source.set(Some(source));
                }
                if proved.era == self.reached.borrow().epochs.current().era() {
                    return Some(proved);
                }
            }
            None
        };
        let Ok(Some(Proved { verdict, .. })) = timeout(WAIT_MAX, prove).await else { return false };
        self.gateway.read_settled(question.token, verdict);
        true
    }
}

struct Proved {
    verdict: ReadVerdict,
    era: Era,
}

/// Waits until the observer has come as far as the source, and judges the proof by its own chain. Readers that give no
/// nonce rely on that.
async fn check(
    reply: FreshnessReply,
    nonce: Nonce,
    question: ReadQuestion,
    mut reached: watch::Receiver<Reached>,
) -> tonic::Result<Proved> {
    let proof = borsh::from_slice(&reply.proof).ok();
    let mut proof = proof
        .filter(|proof: &FreshnessProof| proof.path.len() <= PATH_SIBLINGS_MAX)
        .ok_or_else(|| Status::unknown("its proof of freshness is malformed"))?;
    let has_caught_up = |own: &Reached| {
        own.tip.header.height.0 >= reply.height && own.epochs.current().epoch.0 >= reply.epoch
    };
    let own =
        reached.wait_for(has_caught_up).await.map_err(|_| Status::cancelled("the observer is stopping"))?;
    let Reached { epochs, tip } = &*own;
    // The nonce and the question's root are each other's siblings.
    proof.path.insert(0, Sibling::Right(question.root));
    match question.wants_latest {
        true => proof.check_latest(&nonce, &tip.header, epochs),
        false => proof.check_standing(&nonce, epochs),
    }
    .map_err(|error| Status::unknown(error.to_string()))?;
    proof.path[0] = Sibling::Left(nonce.leaf());
    let proof = Arc::new(proof);
    let verdict = match question.wants_latest {
        true => ReadVerdict::Fresh(tip.header.height, proof),
        false => ReadVerdict::Canonical(proof),
    };
    Ok(Proved { verdict, era: epochs.current().era() })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use switchyard_types::{
        Attestation, Attestations, Committee, Digest, EpochChain, EpochNumber, FaultModel, Height, TestKey,
        TestNetwork, Timestamp, Tip, encode,
    };

    use super::*;

    const TEST: TestNetwork = TestNetwork::new(1, 4, 100);
    const NONCE: Nonce = Nonce([1; 16]);
    const ROOT: Digest = Digest([2; 32]);

    /// What an observer at block 0 makes of a source that claims `height`, and whose signers have `sealed` these heights.
    /// None while it waits.
    fn is_taken(signed_for: Nonce, sealed: &[u64], height: u64, wants_latest: bool) -> Option<bool> {
        let genesis = TEST.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(1));
        let (epochs, root) = (EpochChain::new(&genesis), Sibling::Left(signed_for.leaf()).parent_with(&ROOT));
        let (root, generation) = (epochs.bind_to_era(root), epochs.generation());
        let path = Vec::from_iter(epochs.era_sibling(EpochNumber(1)));
        let sign = |(signer, &sealed)| {
            let key = TEST.key(TestKey::Validator(signer));
            (signer, Attestation::sign(&genesis.id(), &key, root, generation, Some(Height(sealed))))
        };
        let signed = genesis.committee().validators().zip(sealed).map(sign).collect();
        let proof = FreshnessProof { path, attestations: Attestations { root, generation, signed } };
        let tip = Tip { header: genesis.header(), anchor: epochs.current().origin() };
        let (reply, own) = (
            FreshnessReply { proof: encode(&proof).into(), epoch: 1, height },
            watch::Sender::new(Reached { epochs, tip }),
        );
        let checked =
            check(reply, NONCE, ReadQuestion { token: 1, root: ROOT, wants_latest }, own.subscribe());
        checked.now_or_never().map(|proved| proved.is_ok())
    }

    #[test]
    fn a_source_cannot_pass_an_old_state_off_as_the_latest() {
        assert_eq!(is_taken(NONCE, &[0, 0, 0], 0, true), Some(true));
        assert_eq!(is_taken(NONCE, &[0, 0, 5], 5, true), None);
        assert_eq!(is_taken(NONCE, &[0, 0, 5], 0, true), Some(false));
        assert_eq!(is_taken(NONCE, &[0, 0, 5], 0, false), Some(true));
        for wants_latest in [false, true] {
            assert_eq!(is_taken(NONCE, &[0, 0], 0, wants_latest), Some(false));
            assert_eq!(is_taken(Nonce([9; 16]), &[0, 0, 0], 0, wants_latest), Some(false));
        }
    }
}
