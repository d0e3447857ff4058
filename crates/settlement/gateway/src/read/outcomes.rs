//! What has become of recent submissions. The ledger knows each one's block, and the [cache](super::cache) the rest.

use std::sync::Arc;

use prost::Message;
use switchyard_api::{Cause, Finding, OutcomesDigest, OutcomesReply, OutcomesRequest, Refusal};
use switchyard_replica::Search;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{AccountId, Header, Height, Lookup, Scope, SubmissionId};
use tokio::time::Instant;

use super::freshness::Checker;
use super::quotas::{Quota, Turn};
use super::turns::Source;
use crate::context::Context;
use crate::limits::LAG_WAIT_MAX;
use crate::proxy;
use crate::room::{CallSort, Caller};
use crate::stored::{self, at_odds, behind};

/// This many ids count as one read.
const IDS_PER_TURN: usize = 16;
/// One submission can have 2,000 lines, so a reply takes no further finding once it has this size.
const REPLY_BYTES_AMPLE: usize = 1 << 20;
/// About what an id adds to a reply, without its proof and with it, and the memory in which its finding is made.
const FINDING_BYTES: usize = 16;
const PROOF_BYTES: usize = 600;
const FINDING_HELD_BYTES: usize = 128;
/// One request has the blocks searched for no more ids than this. Its client asks about the rest one by one.
const SEARCHES_MAX: usize = 2;

/// What is known of an id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trace {
    Included(Height),
    /// That block holds it with a line that the account has signed, but the id belongs to this other one.
    Shared(Height, AccountId),
    /// No block holds it so far.
    Pending,
    /// That block holds another account's answer to a hold of this one. The asker may mean that answer, or a submission of its own
    /// whose id has been copied, and which can still settle.
    Copied(Height, AccountId),
    /// Only a search can tell, mostly because its window has passed and the ledger may have forgotten it.
    Old,
}

pub async fn outcomes(
    context: &Arc<Context>,
    caller: &Caller,
    checker: Checker,
    request: OutcomesRequest,
) -> Result<OutcomesReply, Refusal> {
    if !request.indexes.is_empty() {
        return Box::pin(digest(context, caller, checker, request)).await;
    }
    let (ids, rest) = request.ids.as_chunks();
    if !rest.is_empty() || ids.len() != request.accounts.len() {
        return Err(context.refusal(Cause::Malformed, "give an id of 16 bytes for each account"));
    }
    let turn = context.turn(caller, Quota::Outcomes, 1 + ids.len() / IDS_PER_TURN).await?;
    let query = |(account, id): (&u32, &_)| (Scope::Account(AccountId(*account)), SubmissionId(*id));
    let queries: Arc<[_]> = request.accounts.iter().zip(ids).map(query).collect();
    let mut traces = trace(&turn, queries.clone(), Height(0)).await?;
    // Only a fresh state shows that one is pending. In a stall there is none, but the others can still be found.
    let fresh = if traces.contains(&Trace::Pending) { context.fresh_height().await.ok() } else { None };
    match fresh {
        Some(fresh) => traces = trace_fully(&turn, queries.clone(), fresh).await?,
        None => context.require_canonical(caller, checker).await?,
    }
    let each_bytes = if request.with_proofs { PROOF_BYTES } else { FINDING_BYTES };
    let _making = turn.begin_reply(queries.len() * each_bytes).await?;
    let _findings = caller.calls_of(CallSort::Outcomes).charge(queries.len() * FINDING_HELD_BYTES);
    let unfound = |trace: &Trace| Finding {
        pending: *trace == Trace::Pending && fresh.is_some(),
        ..Finding::default()
    };
    let mut reply = OutcomesReply { findings: traces.iter().map(unfound).collect(), ..Default::default() };

    let included = |(place, trace): (usize, &Trace)| match trace {
        Trace::Included(height) => Some((*height, place)),
        _ => None,
    };
    let mut included: Vec<_> = traces.iter().enumerate().filter_map(included).collect();
    included.sort_unstable();
    let by_block: Vec<_> = included.chunk_by(|a, b| a.0 == b.0).collect();
    let heights: Vec<_> = by_block.iter().map(|of_block| of_block[0].0).collect();
    context.catch_up(heights.last().copied().unwrap_or_default()).await?;
    let (mut held, mut covered, deadline) =
        (caller.calls_of(CallSort::Outcomes).charge(0), Height(0), Instant::now() + LAG_WAIT_MAX);
    for (number, of_block) in by_block.into_iter().enumerate() {
        if Instant::now() > deadline || caller.is_greedy_for(CallSort::Outcomes, 0) {
            return Err(context.refusal(Cause::Busy, "too many look-ups are open on this connection"));
        }
        let (height, mut bytes) = (heights[number], held.bytes());
        let block = match turn.block(height, request.with_proofs, &heights[number + 1..]).await {
            Err(refusal) if refusal.cause() == Cause::Pruned => continue,
            block => block?,
        };
        if request.with_finalities && height > covered {
            (covered, bytes) = (block.finality().last, bytes + block.finality().bytes.len());
            reply.finalities.push(block.finality().bytes.clone());
        }
        for &(_, place) in of_block {
            let ((scope, id), finding) = (queries[place], &mut reply.findings[place]);
            let position = block.candidate(scope, &Lookup::Id(id)).ok_or_else(|| at_odds(height))?;
            finding.height = height.0;
            match request.with_proofs {
                true => finding.inclusion = block.prove(position).inclusion,
                false => (finding.index, finding.outcomes) = block.outcomes(position),
            }
            bytes += finding.encoded_len();
            if bytes >= proxy::page_bytes(REPLY_BYTES_AMPLE) {
                return Ok(reply);
            }
        }
        held.set(bytes);
    }
    Ok(reply)
}

/// Waits briefly for blocks that this validator has yet to reach.
async fn digest(
    context: &Arc<Context>,
    caller: &Caller,
    checker: Checker,
    OutcomesRequest { accounts, height_steps, indexes, .. }: OutcomesRequest,
) -> Result<OutcomesReply, Refusal> {
    if height_steps.len() != indexes.len() || height_steps[0] == 0 || !accounts.is_empty() {
        return Err(context.refusal(Cause::Malformed, "give a height for each index, and no ids"));
    }
    let turn = context.turn(caller, Quota::Outcomes, 1 + indexes.len() / IDS_PER_TURN).await?;
    let mut heights = Vec::from_iter(height_steps.iter().scan(Height(0), |height, step| {
        *height = Height(height.0.saturating_add(*step));
        Some(*height)
    }));
    let counts = Vec::from_iter(heights.chunk_by(|a, b| a == b).map(<[_]>::len));
    heights.dedup();
    context.require_canonical(caller, checker).await?;
    context.catch_up(heights[heights.len() - 1]).await?;
    let (mut digest, mut indexes) = (OutcomesDigest::default(), indexes.into_iter());
    let (mut held, deadline) = (caller.calls_of(CallSort::Outcomes).charge(0), Instant::now() + LAG_WAIT_MAX);
    for (number, count) in counts.into_iter().enumerate() {
        if Instant::now() > deadline || caller.is_greedy_for(CallSort::Outcomes, 0) {
            return Err(context.refusal(Cause::Busy, "too many look-ups are open on this connection"));
        }
        let block = turn.block(heights[number], false, &heights[number + 1..]).await?;
        for index in indexes.by_ref().take(count) {
            if block.add_to(&mut digest, index).is_none() || digest.bytes() > REPLY_BYTES_AMPLE {
                return Ok(OutcomesReply::default());
            }
        }
        held.set(digest.bytes());
    }
    Ok(OutcomesReply { digest: digest.finish(), ..OutcomesReply::default() })
}

/// Asks a ledger that has reached `needed`.
pub async fn trace(
    turn: &Turn<'_>,
    queries: Arc<[(Scope, SubmissionId)]>,
    needed: Height,
) -> Result<Vec<Trace>, Refusal> {
    let read = move |context: &Context| {
        context.each_from_ledger(&queries, |ledger, (scope, id)| {
            let &Header { height, time, .. } = ledger.certified();
            let ledger = ledger.live().ok().filter(|_| height >= needed).ok_or_else(|| behind(height))?;
            let missing = if time <= id.time() + ID_LATE_MAX { Trace::Pending } else { Trace::Old };
            Ok(ledger.find_id(*scope, id).map_or(missing, Trace::Included))
        })
    };
    turn.read(Source::Ledger, read).await
}

/// As [`trace`], but it also looks in the blocks before it calls an id pending, since the ledger knows only first actors.
pub async fn trace_fully(
    turn: &Turn<'_>,
    queries: Arc<[(Scope, SubmissionId)]>,
    needed: Height,
) -> Result<Vec<Trace>, Refusal> {
    let traces = trace(turn, queries.clone(), needed).await?;
    if !traces.contains(&Trace::Pending) {
        return Ok(traces);
    }
    turn.context.catch_up(needed).await?;
    let search = move |context: &Context| {
        let (history, recent) = (context.sources.reader.history(), &context.blocks.recent_ids);
        recent.lock().update(history).map_err(stored::refusal)?;
        let (mut traces, mut searches) = (traces.clone(), 0);
        for (trace, &(scope, id)) in traces.iter_mut().zip(&*queries) {
            if *trace == Trace::Pending && recent.lock().may_hold(id) {
                searches += 1;
                if searches > SEARCHES_MAX {
                    *trace = Trace::Old;
                    continue;
                }
                let signed = || history.find_signed(scope, id).map_err(stored::refusal);
                let is_whole = || history.holds_window_of(id).map_err(stored::refusal);
                *trace = match history.find_shared(scope, id).map_err(stored::refusal)? {
                    (Search::Found(height), first) if first == scope => Trace::Included(height),
                    (Search::Found(height), Scope::Account(other)) => match signed()? {
                        (Search::Found(height), first) if first == scope => Trace::Included(height),
                        (Search::Found(height), Scope::Account(owner)) => Trace::Shared(height, owner),
                        _ if is_whole()? => Trace::Copied(height, other),
                        _ => Trace::Old,
                    },
                    _ if is_whole()? => Trace::Pending,
                    _ => Trace::Old,
                };
            }
        }
        Ok(traces)
    };
    turn.read(Source::Lookup, search).await
}
