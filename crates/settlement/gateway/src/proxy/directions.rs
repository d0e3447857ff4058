//! A new machine asks the peers that it reaches where the others are. It copies no chain until it hears many of them, so it
//! cannot wait for their records to reach its own ledger.
//!
//! The answers are not checked. Peers are known by their keys, so a liar's directions only waste its own turn.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{Question, RosterReply, RosterRequest};
use switchyard_types::{Contact, Height, Roster, ValidatorId, ValidatorSet, limits};
use tokio::time::sleep;

use crate::context::Context;

/// Each peer's directions stand for this long, which is time to dial them all.
const TURN: Duration = Duration::from_secs(3);
const ROUND_PAUSE: Duration = Duration::from_secs(1);

/// Ends once this validator has a block.
pub async fn ask_for_directions(context: Arc<Context>, take: impl Fn(Roster)) {
    let mut peers = ValidatorSet::from_iter(context.sources.genesis.committee().validators());
    peers.remove(context.config.me);
    while !peers.is_empty() {
        sleep(ROUND_PAUSE).await;
        for peer in peers.iter() {
            if context.view.height() > Height(0) {
                return;
            }
            match roster_of(&context, peer).await {
                Some(roster) if roster.contacts.is_empty() => peers.remove(peer),
                Some(roster) => take(roster),
                None => continue,
            }
            sleep(TURN).await;
        }
    }
}

async fn roster_of(context: &Arc<Context>, peer: ValidatorId) -> Option<Roster> {
    let question =
        Question { challenge: vec![0; 16].into(), call: Some(Call::GetRoster(RosterRequest::default())) };
    let testimony = super::ask(context, peer.0.into(), &question.encode_to_vec())
        .await
        .ok()
        .filter(|its| !its.refused)?;
    let roster: Roster = borsh::from_slice(&RosterReply::decode(testimony.answer).ok()?.roster).ok()?;
    let is_sound = |(member, contact): (&ValidatorId, &Contact)| {
        member.index() < limits::VALIDATORS_MAX && contact.flaw().is_none()
    };
    roster.contacts.iter().all(is_sound).then_some(roster)
}
