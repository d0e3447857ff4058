//! The standing orders whose proofs the validators have kept beside their marks.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use switchyard_api::HandoffsRequest;
use switchyard_types::{
    Committee, Digest, EpochChain, Handoff, Header, OrderEvidence, OrderProof, OrderSubject, Proposal,
    Salvage, ValidatorId, ValidatorSet, encode,
};
use switchyard_user_io::note;
use tokio::time::timeout;

use super::chains::{ANSWER_WAIT_MIN, Asker, ask};

/// A liar could send pages for ever.
const PAGES_MAX: usize = 256;

/// Something that has happened to standing orders.
pub enum Step {
    Order(Box<OrderProof>),
    /// Only replaced keys prove it, and too few members hold it. So a liar with those keys could have made it up.
    /// Or it is an account's key whose block an earlier rollback has given up.
    Doubted(Box<OrderProof>),
    /// The rollback of this handoff has kept these.
    Rollback(Box<Handoff>, Salvage),
}

/// The orders and the rollbacks that the `known` chain proves, oldest first. An order whose sealers have since replaced their
/// keys, or whose chain is forgotten, counts on the word of more `members` than can lie. One whose block that chain has given
/// up is in force only if that rollback has kept it, so the rollback alone speaks for it.
pub async fn gather(
    asker: Asker<'_>,
    (members, asked): (Committee, &[ValidatorId]),
    known: &EpochChain,
) -> Vec<Step> {
    let mut proposals = BTreeMap::new();
    let mut shown = BTreeMap::<_, (ValidatorSet, Vec<_>)>::new();
    for (validator, proofs) in asked.iter().zip(join_all(asked.iter().map(|its| of(asker, *its))).await) {
        for evidence in proofs {
            let proof = match evidence {
                OrderEvidence::Order(proof) => *proof,
                OrderEvidence::Rollback(proposal) => {
                    proposals.insert(proposal.id(), proposal);
                    continue;
                }
            };
            // An undone key may have displaced the proof of the one in force, so it is doubted, which freezes its account.
            // An undone issuer may have done the same.
            let is_key = matches!(proof.subject(), Some(OrderSubject::Key(_) | OrderSubject::Issuer(_)));
            let header = proof.header().filter(|_| is_key || !proof.is_given_up_on(known));
            let Some(block) = header.map(Header::hash) else { continue };
            let (holders, copies) = shown.entry((proof.rank(), block, encode(&proof.inclusion))).or_default();
            if members.has(*validator) {
                holders.insert(*validator);
            }
            copies.push(proof);
        }
    }
    let (network, handoffs) = (known.network(), known.handoffs());
    let unpinned = known.before(known.current().epoch);
    let judge = |(holders, copies): (ValidatorSet, Vec<OrderProof>)| {
        let is_attested = holders.len() > members.liars_max();
        let believed = copies.iter().find(|proof| is_attested || proof.holds_on(known));
        let proof = believed.or_else(|| copies.iter().find(|proof| proof.is_sealed_on(&unpinned)))?;
        Some((Box::new(proof.clone()), believed.is_some() && !proof.is_given_up_on(known)))
    };
    let mut proofs = Vec::from_iter(shown.into_values().filter_map(judge));
    proofs.sort_by_cached_key(|(proof, _)| proof.rank_on(network, handoffs));
    let step = |(proof, is_believed)| if is_believed { Step::Order(proof) } else { Step::Doubted(proof) };
    let rollbacks = handoffs
        .recoveries()
        .filter_map(|its| Some(Step::Rollback(its.clone().into(), kept_by(its, &proposals)?)));
    let mut steps = Vec::from_iter(proofs.into_iter().map(step).chain(rollbacks));
    // The sort is stable, so a rollback comes after the orders of the generations that it has ended.
    steps.sort_by_cached_key(|step| match step {
        Step::Rollback(handoff, _) => handoff.header.height,
        Step::Order(proof) | Step::Doubted(proof) => proof.ended_at(network, handoffs).0,
    });
    steps
}

/// A later decision may have finished the one that made the handoff's block. Anybody can name a decision in a false proposal,
/// so only the certified proposal and its ancestors count.
fn kept_by(handoff: &Handoff, proposals: &BTreeMap<Digest, Proposal>) -> Option<Salvage> {
    let certified = proposals.get(&handoff.certificate.statement.subject)?;
    let (mut kept, maker) = (certified.rollback()?.salvage, handoff.rollback().map(|its| its.decision));
    let ancestors = std::iter::successors(Some(certified), |its| proposals.get(&its.parent)).skip(1);
    if let Some(first) = ancestors.filter_map(Proposal::rollback).find(|its| Some(its.decision) == maker) {
        kept.orders.splice(..0, first.salvage.orders);
        kept.leavers.extend(first.salvage.leavers);
    }
    Some(kept)
}

async fn of(asker @ (_, patience): Asker<'_>, validator: ValidatorId) -> Vec<OrderEvidence> {
    let mut proofs = Vec::new();
    let read = async {
        for _ in 0..PAGES_MAX {
            let orders_from = Some(proofs.len() as u32);
            let request = HandoffsRequest { known_epoch: u64::MAX, orders_from, ..Default::default() };
            let page = ask(asker, validator, request).await?.orders;
            if page.is_empty() {
                return Some(());
            }
            for proof in page {
                proofs.push(borsh::from_slice(&proof).ok()?);
            }
        }
        None
    };
    if timeout(patience.max(ANSWER_WAIT_MIN), read).await != Ok(Some(())) {
        note!("warning: validator {validator} has not shown all the orders that it remembers");
    }
    proofs
}
