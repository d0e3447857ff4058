//! Fetches the validators' [proofs of rollbacks](RollbackProof), so that every new checkpoint carries them.

use futures_util::future::join_all;
use switchyard_api::HandoffsRequest;
use switchyard_client::Client;
use switchyard_types::{Electorate, EpochChain, Generation, RollbackProof, ValidatorId};

use crate::chains::{ANSWER_WAIT_MIN, Asker, ask, pages};

/// A liar could name any number.
const PROOFS_MAX: u32 = 64;

/// Has the checkpoint of these `epochs` carry every proof that an answering validator holds.
pub async fn gather_proofs(client: &Client, epochs: &mut EpochChain) {
    if epochs.handoffs().iter().all(|its| its.rollback().is_none()) {
        return;
    }
    let asked = client.validators().map(|validator| proofs_of((client, ANSWER_WAIT_MIN), validator, epochs));
    let proofs = join_all(asked).await;
    proofs.into_iter().flatten().flatten().for_each(|proof| epochs.carry(proof.into()));
}

async fn proofs_of(
    asker: Asker<'_>,
    validator: ValidatorId,
    known: &EpochChain,
) -> Option<Vec<RollbackProof>> {
    let request = HandoffsRequest { known_epoch: u64::MAX, ..Default::default() };
    let count = ask(asker, validator, request).await?.rollbacks.min(PROOFS_MAX);
    let proof = async |number| {
        let shown =
            pages(asker, validator, HandoffsRequest { rollback: Some(number), ..Default::default() }).await?;
        let epochs = known.before(shown.handoffs.epoch()).branch(&shown.handoffs).ok()?;
        RollbackProof::new(&epochs, &shown.decision?).filter(is_approved)
    };
    Some(join_all((0..count).map(proof)).await.into_iter().flatten().collect())
}

/// A checkpoint carries one copy of each decision, so a liar's must not be one without approvals. From version 5 on, members
/// approve with the keys that the rollback restores.
fn is_approved(RollbackProof { epochs, decision }: &RollbackProof) -> bool {
    let round = decision.motion.round();
    let recovery = epochs.handoffs().recoveries().find(|its| its.certificate.statement.slot.round == round);
    let ended = recovery.expect("a proof holds its recovery").header.epoch;
    let members = epochs.before(ended).electorate();
    let keys = epochs.before(ended.next()).operators()[..members.keys.len()].to_vec();
    let restored = Electorate { keys, ..members.clone() };
    [members, restored].iter().any(|its| decision.has_quorum_of(Generation::first(epochs.network()), its))
}
