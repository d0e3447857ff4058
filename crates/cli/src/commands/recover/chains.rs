//! The chain that each validator holds and the one that it remembers, and which of them a decision must build on.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::join_all;
use switchyard_api::{HandoffsReply, HandoffsRequest};
use switchyard_client::{Client, decision_in};
use switchyard_harness::survey::{View, survey};
use switchyard_types::*;
use tokio::time::timeout;

/// A validator that takes longer to answer counts as down.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);
/// A liar could send pages for ever.
const PAGES_MAX: usize = 64;

/// One validator's answers. Its chains have been checked from the genesis.
pub struct Answer {
    pub view: View,
    pub chain: EpochChain,
    pub remembered: EpochChain,
    pub accounts: u32,
    decision: Option<Approved<Decision>>,
}

/// What one validator says of its handoffs.
#[derive(Default)]
struct Pages {
    handoffs: Handoffs,
    decision: Option<Approved<Decision>>,
    accounts: u32,
}

async fn ask(client: &Client, validator: ValidatorId, request: HandoffsRequest) -> Option<HandoffsReply> {
    let reply = timeout(ANSWER_WAIT_MAX, client.api(validator).ok()?.get_handoffs(request)).await;
    Some(reply.ok()?.ok()?.into_inner())
}

async fn pages(client: &Client, validator: ValidatorId, remembered: bool) -> Option<Pages> {
    let mut all = Pages::default();
    for _ in 0..PAGES_MAX {
        let request = HandoffsRequest { known_epoch: all.handoffs.epoch().0, remembered, header: None };
        let page = ask(client, validator, request).await?;
        for handoff in &page.handoffs {
            all.handoffs.extend([borsh::from_slice(handoff).ok()?]);
        }
        (all.decision, all.accounts) = (decision_in(&page).or(all.decision), page.accounts);
        if all.handoffs.epoch().0 >= page.epoch {
            return Some(all);
        }
    }
    None
}

/// Those of the validators that answer, the highest first, and apart from them the validators whose handoffs do not hold.
pub async fn answers(client: &Client, without: &[ValidatorId]) -> (Vec<Answer>, Vec<ValidatorId>) {
    let mut views: Vec<_> = survey(client, ANSWER_WAIT_MAX).await.into_iter().flatten().collect();
    views.retain(|view| !without.contains(&view.validator));
    views.sort_by_key(|view| std::cmp::Reverse(view.engine.height));
    let both = async |view: &View| {
        Some((pages(client, view.validator, false).await?, pages(client, view.validator, true).await?))
    };
    let said = join_all(views.iter().map(both)).await;
    let (genesis, mut proved) = (EpochChain::new(&client.network().genesis), HashMap::new());
    // Most validators hold the same headers, so each run of them is checked once.
    let mut prove = |handoffs: &Handoffs| -> Option<EpochChain> {
        let name = |handoff: &Handoff| (handoff.header.hash(), handoff.recovery());
        let names: Vec<_> = handoffs.iter().map(name).collect();
        if !proved.contains_key(&names) {
            proved.insert(names.clone(), genesis.branch(handoffs).ok()?);
        }
        proved.get(&names).cloned()
    };
    let answer = |(view, said): (View, Option<(Pages, Pages)>)| {
        let (held, noted) = said?;
        let (chain, remembered) = (prove(&held.handoffs)?, prove(&noted.handoffs)?);
        Some(Answer { view, chain, remembered, accounts: noted.accounts, decision: held.decision })
    };
    let mut unproved: Vec<_> = views.iter().map(|view| view.validator).collect();
    let answers: Vec<_> = views.into_iter().zip(said).filter_map(answer).collect();
    unproved.retain(|validator| answers.iter().all(|answer| answer.view.validator != *validator));
    (answers, unproved)
}

/// The header at `height` of the validator's `chain`, with the proof of it, which block 0 does not need.
pub async fn header(
    client: &Client,
    (validator, chain): (ValidatorId, &EpochChain),
    height: Height,
) -> Option<(Header, Option<Certificate>)> {
    if height == Height(0) {
        return Some((client.network().genesis.header(), None));
    }
    let request = HandoffsRequest { known_epoch: u64::MAX, remembered: false, header: Some(height.0) };
    let finality: Finality = borsh::from_slice(&ask(client, validator, request).await?.finality).ok()?;
    let Finality { headers, certificate } = finality.check(chain).ok()?.into_inner();
    let header = headers.into_iter().find(|header| header.height == height)?;
    let is_handed_off = |next: &EpochConfig| chain.current().epoch >= next.number;
    header.next_epoch.as_deref().is_none_or(is_handed_off).then_some((header, Some(certificate)))
}

impl Answer {
    fn is_ruled_out_by(&self, other: &EpochChain) -> bool {
        other.rules_out(self.chain.current().era(), self.chain.current().epoch, self.view.engine.height)
    }

    /// Only a recovery may part a chain from the user's checkpoint. Anything else is the work of retired keys.
    fn heeds(&self, checkpoint: &EpochChain) -> bool {
        if checkpoint.later_recoveries(&self.chain).next().is_some() {
            return checkpoint.gives_way_to(&self.chain, self.decision.as_ref());
        }
        let missed = self.chain.later_recoveries(checkpoint).next();
        !self.is_ruled_out_by(
            &missed.map_or(checkpoint.clone(), |missed| checkpoint.before(missed.header.epoch)),
        )
    }

    /// Whether it has passed the recoveries of `standing`, or has yet to come to them.
    fn is_on(&self, standing: &EpochChain) -> bool {
        self.chain.later_recoveries(standing).next().is_none()
            || standing.has_era(self.chain.current().era()) && !self.is_ruled_out_by(standing)
    }
}

/// Says of each answer whether it is on the chain with the latest recovery that any of them holds.
pub fn on_standing_chain(answers: &[Answer], checkpoint: Option<&EpochChain>) -> Vec<bool> {
    let is_credible = |answer: &Answer| checkpoint.is_none_or(|checkpoint| answer.heeds(checkpoint));
    let standing = answers.iter().filter(|answer| is_credible(answer)).reduce(|best, answer| {
        if best.chain.gives_way_to(&answer.chain, answer.decision.as_ref()) { answer } else { best }
    });
    answers
        .iter()
        .map(|answer| is_credible(answer) && standing.is_some_and(|its| answer.is_on(&its.chain)))
        .collect()
}

/// The furthest of the `known` chains that has gone where `kept` does not: to a later recovery, or into a later epoch.
pub fn lost<'a>(kept: &EpochChain, known: impl Iterator<Item = &'a EpochChain>) -> Option<EpochChain> {
    let leads_on = |its: &EpochChain| {
        its.later_recoveries(kept).next().is_none()
            && its.has_era(kept.current().era())
            && its.current().epoch > kept.current().epoch
    };
    let beyond = known.filter(|its| kept.gives_way_to(its, None) || leads_on(its));
    beyond.max_by_key(|its| (its.newest_recovery(), its.current().epoch)).cloned()
}
