//! A receipt by id or name.

use std::sync::Arc;

use switchyard_api::receipt_request as wire;
use switchyard_api::{Cause, ReceiptReply, ReceiptRequest, Refusal};
use switchyard_ledger::{NameReader, Wanted};
use switchyard_replica::Search;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{AccountId, EpochNumber, Height, Lookup, NameState, Scope, SubmissionId};

use super::names::member;
use super::outcomes::{Trace, trace_fully};
use super::quotas::{Quota, Turn};
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;
use crate::stored::{self, at_odds, behind, pruned};
use crate::submit::HISTORY_UNKNOWN;

/// A receipt counts as this many reads.
const RECEIPT_TURNS: usize = 2;

/// Only a fresh state can show that there is none.
pub async fn receipt(
    context: &Arc<Context>,
    caller: &Caller,
    request: ReceiptRequest,
) -> Result<ReceiptReply, Refusal> {
    let known = EpochNumber(request.known_epoch);
    let (scope, lookup) = parse(request).map_err(|detail| context.refusal(Cause::Malformed, detail))?;
    let turn = context.turn(caller, Quota::Receipts, RECEIPT_TURNS).await?;
    let locate = |needed| locate(&turn, scope, lookup.clone(), needed);
    let height = match locate(Height(0)).await? {
        Ok(height) => height,
        Err(_) => {
            // A block that comes after the search may hold it, so the refusal names no later one.
            let fresh = context.fresh_height().await?;
            locate(fresh).await?.map_err(|(cause, detail)| Refusal::new(cause, fresh.0, detail))?
        }
    };
    context.catch_up(height).await?;
    let block = turn.block(height, true, &[]).await.map_err(|refusal| Refusal {
        detail: format!("it is final in block {height}, but {}", refusal.detail),
        ..refusal
    })?;
    let is_it = |position: &usize| block.entry(*position).submission.content.is_found_by(scope, &lookup);
    let proof = block.prove(block.candidate(scope, &lookup).filter(is_it).ok_or_else(|| at_odds(height))?);
    drop(block);
    let no_room = || context.refusal(Cause::Busy, stored::NO_ROOM_FOR_RECEIPT);
    let proof = proof.try_hold(&caller.finalities).ok_or_else(no_room)?;
    proof.receipt(&context.view, caller, known).await.ok_or_else(no_room)
}

/// The block that holds it in a chain that reaches `needed`, or what a fresh state may say of its absence.
async fn locate(
    turn: &Turn<'_>,
    scope: Scope,
    lookup: Lookup,
    needed: Height,
) -> Result<Result<Height, (Cause, String)>, Refusal> {
    let missing = || (Cause::NotFound, "no block holds it so far".into());
    if let Lookup::Id(id) = lookup {
        match trace_fully(turn, [(scope, id)].into(), needed).await?[0] {
            Trace::Included(height) => return Ok(Ok(height)),
            Trace::Shared(height, owner) => return Err(ask_by(turn.context, owner, height)),
            Trace::Pending => return Ok(Err(missing())),
            Trace::Copied(height, other) => {
                let detail = switchyard_api::ask_by(other, height) + switchyard_api::ID_STILL_OPEN;
                return Ok(Err((Cause::Malformed, detail)));
            }
            Trace::Old => {}
        }
    }
    let search = move |context: &Context| match &lookup {
        Lookup::Id(id) => search_window(context, scope, *id, needed),
        Lookup::Name { label, part } => locate_name(context, (scope, label), *part, 0, needed),
        Lookup::Line { label, line } => locate_name(context, (scope, label), 0, *line, needed),
    };
    Ok(turn.read(Source::Disk, search).await?.ok_or_else(missing))
}

/// The block that holds a `line` of a job, or a `part` of an earlier version's, in a chain that reaches `needed`.
fn locate_name(
    context: &Context,
    (scope, label): (Scope, &str),
    part: u32,
    line: u32,
    needed: Height,
) -> Result<Option<Height>, Refusal> {
    let name = NameReader { names: &context.names(needed)?, scope, label };
    let refusal = |cause, detail| Err(context.refusal(cause, detail));
    match context.name_state(name, Wanted { job: None, start: part.max(line), submissions_max: 1 })? {
        NameState::Unused => Ok(None),
        NameState::HistoryUnknown => refusal(Cause::HistoryUnknown, HISTORY_UNKNOWN),
        NameState::Job(_) if part > 0 => {
            refusal(Cause::Malformed, "this job has no parts: ask by the offset of a line")
        }
        NameState::Job(job) => Ok(job.cuts.first().map(|cut| cut.height)),
        NameState::Closed(_) if line > 0 => refusal(
            Cause::Malformed,
            "an earlier version has used this name, and counted no lines: ask by part",
        ),
        NameState::Closed(closed) => Ok(closed.parts.first().map(|part| part.first.height)),
    }
}

fn parse(request: ReceiptRequest) -> Result<(Scope, Lookup), &'static str> {
    let scope = match request.scope.ok_or("give an account or a member")? {
        wire::Scope::Account(account) => Scope::Account(AccountId(account)),
        wire::Scope::Member(number) => member(number)?,
    };
    let lookup = match request.lookup.ok_or("give an id or a name")? {
        wire::Lookup::Id(id) => {
            Lookup::Id(SubmissionId(id[..].try_into().map_err(|_| "an id has 16 bytes")?))
        }
        wire::Lookup::Name(label) if request.line == 0 => Lookup::Name { label, part: request.part },
        wire::Lookup::Name(label) if request.part == 0 => Lookup::Line { label, line: request.line },
        wire::Lookup::Name(_) => return Err("give a line or a part, and not both"),
    };
    Ok((scope, lookup))
}

/// For an id that the ledger may have forgotten.
fn search_window(
    context: &Context,
    scope: Scope,
    id: SubmissionId,
    needed: Height,
) -> Result<Option<Height>, Refusal> {
    let history = context.sources.reader.history();
    let tip = history.tip();
    if tip.height < needed || tip.time <= id.time() + ID_LATE_MAX {
        return Err(behind(tip.height));
    }
    let (search, first) = match history.find(scope, id).map_err(stored::refusal)? {
        Search::Absent => history.find_shared(scope, id).map_err(stored::refusal)?,
        search => (search, scope),
    };
    match (search, first) {
        (Search::Found(height), Scope::Account(account)) if first != scope => {
            Err(ask_by(context, account, height))
        }
        (Search::Found(height), _) => Ok(Some(height)),
        (Search::Unsure, _) => Err(pruned(history.oldest())),
        (Search::Absent, _) => Ok(None),
    }
}

/// Another account picks its own ids, and could give an accept the id of its payer's own submission. So that entry must not
/// pass for the answer.
fn ask_by(context: &Context, owner: AccountId, height: Height) -> Refusal {
    context.refusal(Cause::Malformed, switchyard_api::ask_by(owner, height))
}
