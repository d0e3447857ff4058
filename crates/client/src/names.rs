//! What the chain has made of a name, even if its blocks are pruned. There is no proof of that, so it rests on
//! the validators' word. Concurrent calls about a few names each share their requests.
//!
//! `payment` and `name_states` replace the call `uses_by_job` of release 0.6.0. Its `for_known_cuts` and `for_new_names` need
//! no replacement.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_api::question::Call;
use switchyard_api::{CARRIED_REPLY_BYTES, Cause, NameQuery, NamesReply, NamesRequest, name_query};
use switchyard_types::{
    Content, Cut, FirstResult, FirstUse, IncludedCut, JobProgress, Name, NameState, Note, Offset, Scope,
    ValidatorId, job_mark, limits,
};

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::sharing::Sharing;
use crate::witness::unproved;
use crate::{Client, Error};

const REQUESTS_AT_ONCE: usize = 4;
/// So many fit one request, even under the longest name.
const QUERIES_PER_REQUEST: usize = 2048;
const BULK_QUERIES_MIN: usize = 100;

pub(crate) const HISTORY_UNKNOWN: &str = "an earlier release may have used this name, and the members have not imported \
    the old names yet. Named payments of accounts from before the upgrade wait for that import, which the manual's page \
    on upgrades describes. Payments without a name go on";

/// A scope, and the line or old part from which its results are wanted.
type Query = (Scope, u32);

/// The answer lacks the queries for which a reply had no room.
pub(crate) type NameReads = Sharing<NameQuery, foldhash::HashMap<NameQuery, NameState>>;

#[derive(Clone, Debug, Default)]
pub struct FirstUses {
    /// In the order asked. None stands for a submission that no block has included so far.
    pub uses: Vec<Option<FirstUse>>,
}

impl Client {
    /// The state of the name `label` in each of `scopes`, with all its results. More validators than can lie vouch for each.
    /// A client that is bound to one takes its receipts instead, and asks the others only about results whose blocks it lacks.
    /// Earlier versions could let several jobs use one name. The state is then that of `job`, if it is one of them.
    pub async fn name_states(
        &self,
        label: &str,
        job: Option<&[u8; 16]>,
        scopes: &[Scope],
    ) -> Result<Vec<NameState>, Error> {
        let job = job.map(|job| Bytes::copy_from_slice(job)).unwrap_or_default();
        let name = &NameQuery { name: label.into(), job, ..NameQuery::default() };
        let client = if scopes.len() >= BULK_QUERIES_MIN { &self.for_bulk() } else { self };
        loop {
            let generation = self.generation();
            let pages: Vec<_> =
                scopes.chunks(QUERIES_PER_REQUEST).map(|page| client.checked_states(name, page)).collect();
            let states = stream::iter(pages).buffered(REQUESTS_AT_ONCE).try_concat().await;
            if self.generation() == generation {
                return states;
            }
        }
    }

    /// For each scope, the result of its submission with that number under the name `label`, counted from 0.
    pub async fn first_uses(&self, label: &str, parts: &[(Scope, u32)]) -> Result<FirstUses, Error> {
        let scopes: Vec<_> = parts.iter().map(|(scope, _)| *scope).collect();
        let first_use = |(state, (_, part)): (NameState, &Query)| match state {
            NameState::Unused => Ok(None),
            NameState::HistoryUnknown => Err(history_unknown()),
            NameState::Closed(name) => Ok(name.parts.into_iter().nth(*part as usize).map(|old| old.first)),
            NameState::Job(JobProgress { job, cuts, .. }) => Ok(cuts.get(*part as usize).map(|cut| {
                let result = FirstResult::new(cut.id, cut.index, &Vec::from_iter(cut.results.outcomes()));
                FirstUse { height: cut.height, time: cut.time, job, result: Some(result) }
            })),
        };
        let states = self.name_states(label, None, &scopes).await?;
        Ok(FirstUses { uses: states.into_iter().zip(parts).map(first_use).collect::<Result<_, _>>()? })
    }

    /// For each query, the state of the name with its first results from that line or old part on.
    pub(crate) async fn states_from(
        &self,
        label: &str,
        job: &[u8; 16],
        queries: &[Query],
    ) -> Result<Vec<NameState>, Error> {
        let name = NameQuery { name: label.into(), job: Bytes::copy_from_slice(job), ..NameQuery::default() };
        let mut states = Vec::new();
        while let Some(page) = queries[states.len()..].chunks(QUERIES_PER_REQUEST).next() {
            states.extend(self.agreed_states(&name, page).await?);
        }
        Ok(states)
    }

    /// A client that is bound to one validator takes its word only that there is no such note.
    pub(crate) async fn note(&self, note: Note<'_>) -> Result<Option<IncludedCut>, Error> {
        let name = &NameQuery { name: note.label(), ..NameQuery::default() };
        let read = |client: Self| async move {
            Ok::<_, Error>(match Box::pin(client.whole_states(name, &[Note::SCOPE])).await?.pop() {
                Some(NameState::Job(mut job)) => job.cuts.pop(),
                _ => None,
            })
        };
        match read(self.clone()).await? {
            Some(_) if self.only.is_some() => read(self.unbound()).await.map_err(unproved),
            found => Ok(found),
        }
    }

    /// Whether no signing of these contents is in a block, nor anything else that has taken their place under the name.
    pub(crate) async fn is_name_open(&self, content: &Content) -> Result<bool, Error> {
        let Some(Name { label, job, cut }) = &content.name else { return Ok(true) };
        let Cut::Offsets(offsets) = cut else { return Ok(false) };
        let actors = Vec::from_iter(content.action.actors().into_iter().map(|(actor, _)| actor));
        let is_open = |(state, offset): (&NameState, &Offset)| match state {
            NameState::Unused => true,
            NameState::Job(its) => its.job == job_mark(job) && its.done <= offset.first,
            NameState::Closed(_) | NameState::HistoryUnknown => false,
        };
        Ok(self.name_states(label, Some(job), &actors).await?.iter().zip(offsets).all(is_open))
    }

    async fn checked_states(&self, name: &NameQuery, scopes: &[Scope]) -> Result<Vec<NameState>, Error> {
        let mut states = self.whole_states(name, scopes).await?;
        if self.only.is_some() {
            self.prove_names(name, scopes, &mut states).await?;
        }
        Ok(states)
    }

    pub(crate) async fn whole_states(
        &self,
        name: &NameQuery,
        scopes: &[Scope],
    ) -> Result<Vec<NameState>, Error> {
        let mut states = vec![NameState::Unused; scopes.len()];
        let mut wanted: Vec<_> = (0..scopes.len()).map(|place| (place, 0)).collect();
        while !wanted.is_empty() {
            let queries: Vec<_> = wanted.iter().map(|(place, start)| (scopes[*place], *start)).collect();
            let pieces = self.agreed_states(name, &queries).await?;
            let unanswered = wanted.split_off(pieces.len());
            for ((place, _), piece) in std::mem::replace(&mut wanted, unanswered).into_iter().zip(pieces) {
                append(&mut states[place], piece);
                wanted.extend(next_start(&states[place]).map(|start| (place, start)));
            }
        }
        Ok(states)
    }

    /// The states of the first few `queries`, and of one at least.
    async fn agreed_states(&self, name: &NameQuery, queries: &[Query]) -> Result<Vec<NameState>, Error> {
        let query = |&(scope, start): &Query| {
            let scope = match scope {
                Scope::Account(account) => name_query::Scope::Account(account.0),
                Scope::Member(member) => name_query::Scope::Member(member.0.into()),
            };
            NameQuery { scope: Some(scope), start, ..name.clone() }
        };
        let (prefer, queries) = (self.validator_for(queries[0].0), Vec::from_iter(queries.iter().map(query)));
        // A name that is too long must not make the others' request too large.
        if queries.len() >= BULK_QUERIES_MIN || name.name.len() > limits::NAME_BYTES_MAX {
            return self.request_states(prefer, queries).await;
        }
        let request = move |client: Client, queries: Vec<NameQuery>| async move {
            let client = if queries.len() >= BULK_QUERIES_MIN { client.for_bulk() } else { client };
            let states = client.request_states(prefer, queries.clone()).await?;
            Ok(queries.into_iter().zip(states).collect())
        };
        let reads = if self.is_paying { &self.shared.names_for_payments } else { &self.shared.names };
        loop {
            let found = reads.join(self, None, &queries, request).await?;
            let states = Vec::from_iter(queries.iter().map_while(|query| found.get(query).cloned()));
            if !states.is_empty() {
                return Ok(states);
            }
        }
    }

    async fn request_states(
        &self,
        prefer: Option<ValidatorId>,
        queries: Vec<NameQuery>,
    ) -> Result<Vec<NameState>, Error> {
        let request = NamesRequest { queries };
        let (witnesses, mut answers) = (self.live_witnesses(), Vec::new());
        let judge = move |answer| {
            answers.push(answer);
            let witnesses = witnesses.needed();
            match agreed(&answers, witnesses) {
                agreed if agreed.is_empty() => Verdict::Needs(witnesses.saturating_sub(answers.len()).max(1)),
                agreed => Verdict::Done(agreed),
            }
        };
        let plan = Plan { kind: Kind::Read, prefer, width: self.witnesses() };
        let direct = self.shared.direct_links.as_ref().filter(|_| self.is_paying);
        let link = |validator| direct.map_or_else(|| self.link(validator), |links| links.get(validator));
        self.race(plan, |validator| ask(link(validator).clone(), request.clone()), judge).await
    }
}

pub(crate) fn history_unknown() -> Error {
    Error::Refused { cause: Cause::HistoryUnknown, detail: HISTORY_UNKNOWN.into() }
}

fn append(state: &mut NameState, piece: NameState) {
    match (state, piece) {
        (NameState::Job(known), NameState::Job(piece)) => {
            known.cuts.extend(piece.cuts);
            known.done = piece.done;
        }
        (NameState::Closed(known), NameState::Closed(piece)) => {
            known.parts.extend(piece.parts);
            known.has_more = piece.has_more;
        }
        (state, piece) => *state = piece,
    }
}

/// Where the results go on, if `state` lacks some.
fn next_start(state: &NameState) -> Option<u32> {
    match state {
        NameState::Job(JobProgress { done, cuts, .. }) => {
            Some(cuts.last().map_or(0, |last| last.offsets().end)).filter(|end| end < done)
        }
        NameState::Closed(name) => name.has_more.then_some(name.parts.len() as u32),
        _ => None,
    }
}

/// Whether one chain can show a name as `earlier`, and then as `later`.
pub(crate) fn leads_to(earlier: &NameState, later: &NameState) -> bool {
    use NameState::*;
    match (earlier, later) {
        (HistoryUnknown, _) | (Unused, Job(_)) => true,
        (Job(a), Job(b)) => {
            (a.job, a.total) == (b.job, b.total) && a.done <= b.done && b.cuts.starts_with(&a.cuts)
        }
        _ => earlier == later,
    }
}

/// The states that so many `witnesses` bear out, up to the first that they do not. Honest answers differ while a job is
/// running, so they need not be equal. A state is true if it leads to an honest answer, and fresh if one leads to it.
fn agreed(answers: &[Vec<NameState>], witnesses: usize) -> Vec<NameState> {
    let agreed = |place: usize| {
        let words = || answers.iter().filter_map(move |answer| answer.get(place));
        let is_true = |state| words().filter(|word| leads_to(state, word)).count() >= witnesses;
        let is_fresh = |state| words().filter(|word| leads_to(word, state)).count() >= witnesses;
        words().find(|state| is_true(state) && is_fresh(state)).cloned()
    };
    (0..).map_while(agreed).collect()
}

async fn ask(link: Arc<Link>, request: NamesRequest) -> Result<Vec<NameState>, Setback> {
    let asked = request.queries.len();
    let NamesReply { states, .. } = link.witness(Call::GetNames(request)).await?;
    let is_full = states.iter().map(Bytes::len).sum::<usize>() >= CARRIED_REPLY_BYTES;
    if states.len() > asked || states.len() < asked && !is_full {
        return Err(Setback::lie("it answers another question"));
    }
    states.iter().map(|state| decode(state)).collect()
}

#[cfg(test)]
mod tests {
    use switchyard_types::{AccountId, Height, Outcome, SubmissionId, Timestamp};

    use super::*;

    /// The answer of a validator at which each of a job's first lines, with these outcomes, has a cut of its own.
    fn answer(outcomes: &[Outcome]) -> Vec<NameState> {
        let cut = |(first, outcome): (u32, &Outcome)| IncludedCut {
            height: Height(1),
            time: Timestamp(0),
            id: SubmissionId([0; 16]),
            scope: Scope::Account(AccountId(0)),
            index: first,
            first,
            results: [(first, *outcome)].into_iter().collect(),
        };
        let (done, cuts) = (outcomes.len() as u32, (0..).zip(outcomes).map(cut).collect());
        vec![if done == 0 {
            NameState::Unused
        } else {
            NameState::Job(JobProgress { job: [0; 8], total: 9, done, cuts })
        }]
    }

    #[test]
    fn honest_answers_need_not_be_equal_and_a_liar_neither_adds_nor_hides_a_result() {
        let [one, two, three, many] = [1, 2, 3, 9].map(|done| answer(&vec![Outcome::Settled; done]));
        for lie in [answer(&[]), answer(&[Outcome::Frozen]), many] {
            assert_eq!(agreed(&[lie.clone(), one.clone()], 2), []);
            let all = agreed(&[lie, one.clone(), two.clone(), three.clone()], 2);
            assert!([&one, &two, &three].contains(&&all), "{all:?}");
        }
    }
}
