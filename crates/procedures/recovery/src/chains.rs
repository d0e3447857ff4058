//! The chain that each validator holds and the one that it remembers, and which of them a decision must build on.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::join_all;
use switchyard_api::{HandoffsReply, HandoffsRequest};
use switchyard_client::{Client, decision_in};
use switchyard_node::survey::View;
use switchyard_types::{
    Approved, Certificate, Decision, EpochChain, EpochConfig, EpochNumber, FaultModel, Finality, Handoff,
    Handoffs, Header, Height, Precedence, ValidatorId,
};
use tokio::time::timeout;

/// A validator that takes no connection for so long counts as down.
pub const ANSWER_WAIT_MIN: Duration = Duration::from_secs(2);
/// A liar could send pages for ever.
const PAGES_MAX: usize = 64;

/// One validator's answers. Its chains have been checked from the genesis.
pub struct Answer {
    pub view: View,
    pub chain: EpochChain,
    pub remembered: EpochChain,
    /// That of its checkpoint, or else the one that it holds.
    pinned: EpochChain,
    pub accounts: u32,
    pub decision: Option<Approved<Decision>>,
    remembered_decision: Option<Approved<Decision>>,
}

/// What one validator says of its handoffs.
#[derive(Default)]
pub struct Pages {
    pub handoffs: Handoffs,
    pub decision: Option<Approved<Decision>>,
    accounts: u32,
}

/// A client, and how long it waits for each answer of a validator that has taken its connection.
pub type Asker<'a> = (&'a Client, Duration);

pub async fn ask(
    (client, patience): Asker<'_>,
    validator: ValidatorId,
    request: HandoffsRequest,
) -> Option<HandoffsReply> {
    let reply =
        timeout(patience.max(ANSWER_WAIT_MIN), client.api(validator).ok()?.get_handoffs(request)).await;
    Some(reply.ok()?.ok()?.into_inner())
}

pub async fn height(asker: Asker<'_>, validator: ValidatorId) -> Option<Height> {
    let request = HandoffsRequest { known_epoch: u64::MAX, ..Default::default() };
    Some(Height(ask(asker, validator, request).await?.height))
}

/// Those of the chain that a request of this `kind` asks for.
pub async fn pages(asker: Asker<'_>, validator: ValidatorId, kind: HandoffsRequest) -> Option<Pages> {
    let mut all = Pages::default();
    for _ in 0..PAGES_MAX {
        let request = HandoffsRequest { known_epoch: all.handoffs.epoch().0, ..kind };
        let page = ask(asker, validator, request).await?;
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

/// Retired members too, since a recovery may give them their seats back.
pub fn everyone(client: &Client) -> impl Iterator<Item = ValidatorId> {
    let is_unbound = client.validators().count() == client.committee().size();
    let numbers = (0..client.members_ever() as u16).map(ValidatorId);
    numbers.filter(move |validator| is_unbound || client.validators().any(|only| only == *validator))
}

/// Those of the validators that answer, the highest first, and apart from them the validators whose handoffs do not hold.
pub async fn answers(asker: Asker<'_>, without: &[ValidatorId]) -> (Vec<Answer>, Vec<ValidatorId>) {
    let (client, patience) = asker;
    let [hasty, patient] = [ANSWER_WAIT_MIN, patience].map(|wait| client.with_timeout(wait));
    let look = async |validator| {
        let view = match tokio::join!(View::of(&hasty, validator), height(asker, validator)) {
            (Err(_), Some(_)) => View::of(&patient, validator).await.ok()?,
            (view, _) => view.ok()?,
        };
        timeout(ANSWER_WAIT_MIN, hasty.surveying(validator).learn_members()).await.ok();
        Some(view)
    };
    let survey = async || {
        let heeded = everyone(client).filter(|validator| !without.contains(validator));
        Vec::from_iter(join_all(heeded.map(look)).await.into_iter().flatten())
    };
    let (known, mut views) = (client.known_roster(), survey().await);
    if client.known_roster() != known {
        views = survey().await;
    }
    views.sort_by_key(|view| std::cmp::Reverse(view.engine.height));
    let all_of = async |view: &View| {
        let of = |remembered, pinned| {
            pages(asker, view.validator, HandoffsRequest { remembered, pinned, ..Default::default() })
        };
        Some([of(false, false).await?, of(true, false).await?, of(false, true).await?])
    };
    let said = join_all(views.iter().map(all_of)).await;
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
    let answer = |(view, said): (View, Option<[Pages; 3]>)| {
        let [held, noted, pinned] = said?;
        let (chain, remembered) = (prove(&held.handoffs)?, prove(&noted.handoffs)?);
        Some(Answer {
            view,
            chain,
            remembered,
            pinned: prove(&pinned.handoffs)?,
            accounts: noted.accounts,
            decision: held.decision,
            remembered_decision: noted.decision,
        })
    };
    let mut unproved: Vec<_> = views.iter().map(|view| view.validator).collect();
    let answers: Vec<_> = views.into_iter().zip(said).filter_map(answer).collect();
    unproved.retain(|validator| answers.iter().all(|answer| answer.view.validator != *validator));
    (answers, unproved)
}

/// The header at `height` of the validator's `chain`, with the proof of it, which block 0 does not need.
pub async fn header(
    asker @ (client, _): Asker<'_>,
    (validator, chain): (ValidatorId, &EpochChain),
    height: Height,
) -> Option<(Header, Option<Certificate>)> {
    if height == Height(0) {
        return Some((client.network().genesis.header(), None));
    }
    let request = HandoffsRequest { known_epoch: u64::MAX, header: Some(height.0), ..Default::default() };
    let finality: Finality = borsh::from_slice(&ask(asker, validator, request).await?.finality).ok()?;
    let Finality { headers, certificate, .. } = finality.check(chain).ok()?.into_inner();
    let header = headers.into_iter().find(|header| header.height == height)?;
    let is_handed_off = |next: &EpochConfig| chain.current().epoch >= next.number;
    header.next_epoch.as_deref().is_none_or(is_handed_off).then_some((header, Some(certificate)))
}

/// Pins the validator's blocks from `height` down, as far as only a recovery has made them final.
pub async fn pin_sealed(
    asker: Asker<'_>,
    (validator, chain): (ValidatorId, &mut EpochChain),
    mut height: Height,
) {
    while let Some((header, Some(certificate))) = header(asker, (validator, chain), height).await
        && certificate.statement.slot.round.is_decided()
    {
        chain.pin_sealed(header);
        height = Height(height.0 - 1);
    }
}

impl Answer {
    fn chains(&self) -> [(&EpochChain, &Option<Approved<Decision>>); 3] {
        [(&self.chain, &self.decision), (&self.remembered, &self.remembered_decision), (&self.pinned, &None)]
    }

    /// What it will judge a decision by.
    pub fn memories(&self) -> [(ValidatorId, EpochChain); 2] {
        [&self.remembered, &self.pinned].map(|chain| (self.view.validator, chain.clone()))
    }

    fn has_parted_from(&self, other: &Self) -> bool {
        let (height, frontier) = (self.view.engine.height, self.view.engine.frontier);
        self.chain
            .last_kept_by(&other.chain, height, (frontier.height == height).then_some(frontier.block))
            .is_some()
    }

    fn is_discredited_by(&self, checkpoint: &EpochChain) -> bool {
        checkpoint.discredits(&self.chain, self.view.engine.height, self.decision.as_ref())
    }

    fn place(&self, canonical: &Self) -> Place {
        if canonical.chain.has_missed_a_recovery_of(&self.chain) {
            Place::Disputed
        } else if self.chain.has_missed_a_recovery_of(&canonical.chain) {
            if self.has_parted_from(canonical) { Place::GivenUp } else { Place::Canonical }
        } else if canonical.has_parted_from(self) {
            Place::Disputed
        } else {
            Place::Canonical
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// It has passed the recoveries of the canonical chain, or has yet to come to them.
    Canonical,
    GivenUp,
    /// It holds a recovery that the other chain knows nothing of: an unrelated one, or one by keys that the other chain has
    /// replaced. Or the two have parted without a recovery, which takes such keys too. Only the members can tell which is canonical.
    Disputed,
}

/// Where each answer is, beside the chain with the latest recovery that any of them holds.
pub fn places(answers: &[Answer], checkpoint: Option<&EpochChain>) -> Vec<Place> {
    let is_credible = |answer: &Answer| {
        checkpoint.is_none_or(|its| !answer.is_discredited_by(its) && !its.is_unrelated_to(&answer.chain))
    };
    let is_pinned = |recovery: &Handoff| checkpoint.is_some_and(|checkpoint| checkpoint.holds(recovery));
    let canonical = answers.iter().filter(|answer| is_credible(answer)).reduce(|best, answer| {
        let gives_way = best.chain.precedence_by_consent(&answer.chain, answer.decision.as_ref())
            == Precedence::Theirs
            || best.chain.missed_recoveries(&answer.chain).any(is_pinned);
        if gives_way { answer } else { best }
    });
    // A recovery that nobody vouches for may yet be the members' own, and later than the checkpoint.
    let is_chosen_against = |answer: &Answer| {
        checkpoint.is_some_and(|its| match its.has_missed_a_recovery_of(&answer.chain) {
            true => its.is_unrelated_to(&answer.chain),
            false => answer.is_discredited_by(its),
        })
    };
    let place = |answer: &Answer| match canonical.map(|canonical| answer.place(canonical)) {
        Some(Place::Canonical) if !is_credible(answer) => Place::GivenUp,
        Some(Place::Disputed) if is_chosen_against(answer) => Place::GivenUp,
        place => place.unwrap_or(Place::GivenUp),
    };
    answers.iter().map(place).collect()
}

/// The chains that validators hold or remember, the checkpoint's, and those that the drafter has `shown`. One that the
/// checkpoint discredits counts only on the word of more validators than can lie.
pub fn known<'a>(
    answers: &'a [Answer],
    checkpoint: Option<&'a EpochChain>,
    shown: &'a [EpochChain],
) -> Vec<&'a EpochChain> {
    let is_credible = |(chain, decision): &(&EpochChain, &Option<Approved<Decision>>)| {
        let knowers =
            answers.iter().filter(|its| its.chains().iter().any(|(its, _)| its.has_every_era_of(chain)));
        let height = chain.handoffs().last().map_or(Height(0), |last| last.header.height);
        checkpoint.is_none_or(|checkpoint| {
            let members = checkpoint.current().committee();
            !checkpoint.discredits(chain, height, decision.as_ref())
                || knowers.filter(|its| members.has(its.view.validator)).count() > members.liars_max()
        })
    };
    let said = answers.iter().flat_map(Answer::chains);
    let all = said.chain(shown.iter().map(|chain| (chain, &None)));
    all.filter(is_credible).map(|(chain, _)| chain).chain(checkpoint).collect()
}

/// Whether an honest validator that remembers its chains is in every quorum that there can have been. With fewer, the
/// answers are the same whether or not another recovery came before this one. A chain that goes on under the crash `model`
/// trusts every member with more than this.
pub fn is_past_remembered(answers: &[Answer], known: &[&EpochChain], model: FaultModel) -> bool {
    // One that remembers a recovery which its data lacks attests no chain.
    let remembers = |answer: &&Answer| answer.view.engine.attests || !answer.remembered.handoffs().is_empty();
    let remembering = answers.iter().filter(remembers).map(|answer| answer.view.validator).collect();
    !known.is_empty() && known.iter().all(|chain| chain.has_every_recovery_met(remembering, model))
}

/// Those of the `known` chains that have gone where `kept` does not: to another recovery, or beyond its `epoch`. The one
/// that has come furthest is the last.
pub fn lost<'a>(
    (kept, epoch): (&EpochChain, EpochNumber),
    known: impl Iterator<Item = &'a EpochChain>,
) -> Vec<EpochChain> {
    let leads_on = |its: &EpochChain| {
        !its.has_missed_a_recovery_of(kept) && its.has_every_era_of(kept) && its.current().epoch > epoch
    };
    let mut lost: Vec<_> = known.filter(|its| kept.has_missed_a_recovery_of(its) || leads_on(its)).collect();
    lost.sort_by_key(|its| {
        let recovery = its.handoffs().recoveries().next_back();
        (
            recovery.map(|newest| newest.certificate.statement.slot.round),
            its.current().epoch,
            its.current().id,
        )
    });
    lost.dedup_by_key(|its| its.current().id);
    lost.into_iter().cloned().collect()
}

#[cfg(test)]
pub mod tests {
    use switchyard_engine::EngineStatus;
    use switchyard_node::survey::sample_status;
    use switchyard_types::{
        Committee, Quorum, Recovery, Round, SEAL, SecretKey, Sequence, Slot, Statement, TestKey, TestNetwork,
        Timestamp,
    };

    use super::*;

    const KEYS: TestNetwork = TestNetwork::new(1, 1, 0);

    /// The first epoch has ended with block 1, in `round`, and with so many new keys.
    pub fn answer(height: u64, round: u64, new_keys: u8) -> Answer {
        let genesis = KEYS.genesis(Committee::new(4), "any", FaultModel::Byzantine, Timestamp(0));
        let (remembered, parent) = (EpochChain::new(&genesis), genesis.header().hash());
        let first = remembered.current();
        let mut next = EpochConfig { number: EpochNumber(2), ..first.config.clone() };
        (0..new_keys).for_each(|its| {
            next.validators[usize::from(its)] = SecretKey::from_seed(&[its; 32]).public_key()
        });
        next.follow_by(&first.config, &parent, Round(round).is_decided().then(Recovery::default));
        let header = Header {
            height: Height(1),
            parent,
            epoch: first.epoch,
            generation: first.config.generation,
            next_epoch: Some(next.into()),
            ..genesis.header()
        };
        let slot = Slot { kind: SEAL, round: Round(round), sequence: Sequence(1) };
        let statement = Statement { slot, subject: parent, claim: first.claim_of(&header) };
        let seal = |its| (its, first.sign(its, &KEYS.key(TestKey::Validator(its)), statement).signature);
        let certificate = Quorum { statement, signatures: [0, 1, 2].map(ValidatorId).map(seal).into() };
        let chain = remembered.branch(&[Handoff { header, certificate }]).unwrap();
        let engine = EngineStatus { height: Height(height), ..sample_status() };
        let view = View { validator: ValidatorId(0), node: Default::default(), engine };
        Answer {
            view,
            chain,
            pinned: remembered.clone(),
            remembered,
            accounts: 0,
            decision: None,
            remembered_decision: None,
        }
    }

    #[test]
    fn the_past_is_remembered_only_if_no_liar_and_no_absentee_could_be_all_who_remember() {
        let with_attesters = |count, model| {
            let mut answers = [(); 4].map(|()| answer(5, 0, 0));
            for (place, Answer { view, .. }) in (0..).zip(&mut answers) {
                (view.validator, view.engine.attests) = (ValidatorId(place), place < count);
            }
            is_past_remembered(&answers, &known(&answers, None, &[]), model)
        };
        assert_eq!([0, 2, 3].map(|count| with_attesters(count, FaultModel::Byzantine)), [false, false, true]);
        assert_eq!([1, 2].map(|count| with_attesters(count, FaultModel::Crash)), [false, true]);
    }

    #[test]
    fn unrelated_recoveries_are_disputed_until_a_checkpoint_chooses() {
        let answers = [answer(20, 1 << 63, 1), answer(5, 1 << 63, 0)];
        assert_eq!(places(&answers, None), [Place::Canonical, Place::Disputed]);
        assert_eq!(places(&answers, Some(&answers[0].chain)), [Place::Canonical, Place::GivenUp]);
        assert_eq!(places(&answers, Some(&answers[1].chain)), [Place::GivenUp, Place::Canonical]);
    }

    #[test]
    fn a_recovery_by_keys_that_a_longer_chain_has_replaced_is_disputed_until_a_checkpoint_settles_it() {
        let answers = [answer(20, 0, 2), answer(5, 1 << 63, 0)];
        assert_eq!(places(&answers, None), [Place::Canonical, Place::Disputed]);
        assert_eq!(places(&answers, Some(&answers[1].chain)), [Place::GivenUp, Place::Canonical]);
        assert_eq!(lost((&answers[0].chain, EpochNumber(2)), [&answers[1].chain].into_iter()).len(), 1);
    }

    #[test]
    fn a_longer_chain_of_replaced_keys_is_disputed_and_under_a_checkpoint_counts_for_nothing() {
        let answers = [answer(20, 0, 1), answer(5, 0, 3)];
        let checkpoint = Some(&answers[1].chain);
        assert_eq!(places(&answers, None), [Place::Canonical, Place::Disputed]);
        assert_eq!(places(&answers, checkpoint), [Place::GivenUp, Place::Canonical]);
    }

    #[test]
    fn one_liars_forged_recovery_has_no_say_in_what_a_rollback_undoes() {
        let is_heeded_from = |holders| {
            let mut answers = Vec::from_iter((0..holders).map(|_| answer(20, 1 << 63, 0)));
            answers.push(answer(5, 0, 3));
            let checkpoint = &answers[holders].chain;
            !lost((checkpoint, EpochNumber(2)), known(&answers, Some(checkpoint), &[]).into_iter()).is_empty()
        };
        assert_eq!([1, 2].map(is_heeded_from), [false, true]);
    }
}
