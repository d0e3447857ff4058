//! What the chain has made of names, from the ledger's book, which pruning does not touch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_api::*;
use switchyard_ledger::{NameReader, Names, Wanted};
use switchyard_types::{AccountId, Height, NameState, Scope, ValidatorId, encode, job_mark};

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::proxy;
use crate::room::Caller;
use crate::stored::behind;

/// This many names, or results of submissions, count as one read.
const RECORDS_PER_TURN: usize = 32;
/// A long read gives up its thread after this time, and queues for it again.
const SHIFT: Duration = Duration::from_millis(10);
/// Releases up to 0.6.0 asked in other fields, and must not take an empty reply for unused names.
const NO_QUERY: &str = "give at least one query. If this program is of release 0.6.0 or earlier, upgrade it";

struct Query {
    scope: Scope,
    label: String,
    wanted: Wanted,
}

impl Context {
    /// The names at the certified height, which must have reached `needed`. They may wait for the disk.
    pub(crate) fn names(&self, needed: Height) -> Result<impl Names, Refusal> {
        let names = self.sources.reader.names().map_err(|_| behind(self.view.height()))?;
        if names.height() < needed { Err(behind(names.height())) } else { Ok(names) }
    }

    pub(super) fn name_state(
        &self,
        name: NameReader<impl Names>,
        wanted: Wanted,
    ) -> Result<NameState, Refusal> {
        name.state(wanted).map_err(|error| self.refusal(Cause::Busy, error.to_string()))
    }
}

pub async fn names(
    context: &Arc<Context>,
    caller: &Caller,
    request: NamesRequest,
) -> Result<NamesReply, Refusal> {
    let queries: Result<Vec<_>, _> = request.queries.into_iter().map(parse).collect();
    let queries = queries.and_then(|queries| if queries.is_empty() { Err(NO_QUERY) } else { Ok(queries) });
    let queries = queries.map_err(|detail| context.refusal(Cause::Malformed, detail))?;
    let turn = context.turn(caller, Quota::Other, 1 + queries.len() / RECORDS_PER_TURN).await?;
    let (needed, queries) = (context.fresh_height().await?, Arc::<[_]>::from(queries));
    let (mut states, mut room, mut long_work) = (Vec::new(), proxy::page_bytes(REPLY_NAMES_BYTES), None);
    let mut held = Vec::new();
    while states.len() < queries.len() && room > 0 {
        let (queries, done) = (queries.clone(), states.len());
        let job = move |context: &Context| read(context, &queries[done..], needed, room);
        if done > 0 && long_work.is_none() {
            long_work = Some(turn.begin_long_work("names").await?);
        }
        let more = match long_work {
            None => turn.read(Source::Disk, job).await?,
            Some(_) => context.read(Source::Disk, job).await?,
        };
        let bytes = more.iter().map(Bytes::len).sum();
        held.push(caller.charge(bytes));
        room = room.saturating_sub(bytes);
        states.extend(more);
    }
    Ok(NamesReply { states, oldest_height: context.sources.reader.history().oldest().0 })
}

/// The states of the first few `queries`: as many as fill the `room`, or as one shift finds.
fn read(context: &Context, queries: &[Query], needed: Height, room: usize) -> Result<Vec<Bytes>, Refusal> {
    let (names, mut states, mut bytes, mut results) = (&context.names(needed)?, Vec::new(), 0, 0);
    let began = Instant::now();
    for Query { scope, label, wanted } in queries {
        let state = context.name_state(NameReader { names, scope: *scope, label }, *wanted)?;
        results += match &state {
            NameState::Job(job) => job.cuts.len(),
            NameState::Closed(closed) => closed.parts.len(),
            NameState::Unused | NameState::HistoryUnknown => 0,
        };
        let state = encode(&state);
        bytes += state.len();
        states.push(state.into());
        if bytes >= room || began.elapsed() >= SHIFT {
            break;
        }
    }
    // The work is done, so this only slows the reads that follow.
    context.turns.quotas[Quota::Other as usize].charge(results / RECORDS_PER_TURN);
    Ok(states)
}

fn parse(NameQuery { scope, name: label, start, job }: NameQuery) -> Result<Query, &'static str> {
    let scope = match scope.ok_or("give an account or a member")? {
        name_query::Scope::Account(account) => Scope::Account(AccountId(account)),
        name_query::Scope::Member(number) => member(number)?,
    };
    let job = (!job.is_empty()).then(|| job[..].try_into().map(job_mark)).transpose();
    let job = job.map_err(|_| "a job has 16 bytes")?;
    Ok(Query { scope, label, wanted: Wanted { job, start, submissions_max: REPLY_CUTS_MAX } })
}

pub(super) fn member(number: u32) -> Result<Scope, &'static str> {
    number.try_into().map(ValidatorId).map(Scope::Member).map_err(|_| "there is no such member")
}
