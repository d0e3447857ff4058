//! The first uses of a name, from the ledger's book, which pruning does not touch.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::*;
use switchyard_types::*;

use super::turns::Source;
use crate::context::Context;
use crate::stored::behind;

/// This many parts count as one read.
const PARTS_PER_TURN: usize = 32;
/// The `submit` of release 0.4.0 asks without a job before it sends anything, so this refusal keeps it from a new name.
/// A name that has been used is answered for, since a rerun would take the refusal for its payment's.
const NO_JOB: &str =
    "upgrade this command or client: it may be of release 0.4.0, which could pay a refused line twice";

/// `is_from_rust` says that the call was made with the library which the command uses.
pub async fn names(
    context: &Arc<Context>,
    request: NamesRequest,
    is_from_rust: bool,
) -> Result<NamesReply, Refusal> {
    let (count, label) = (request.parts.len(), request.name);
    let parts: Result<Vec<_>, _> = request.parts.into_iter().map(parse).collect();
    let parts = parts.map_err(|detail| context.refusal(Cause::Malformed, detail))?;
    let job = Some(&request.job[..]).filter(|job| !job.is_empty()).map(<[u8; 16]>::try_from).transpose();
    let job = job.map_err(|_| context.refusal(Cause::Malformed, "a job has 16 bytes"))?;
    let may_be_old_command = is_from_rust && job.is_none();
    let job = job.filter(|job| *job != [0; 16]).map(|job| job_mark(&job));
    let _turn = context.turns.reads.turn(context, 1 + count / PARTS_PER_TURN).await?;
    let needed = context.fresh_height().await?;
    let read = move |context: &Context| {
        let (mut reply, mut bytes) = (NamesReply::default(), 0);
        let mut uses = first_uses(context, &label, job, &parts, needed)?;
        while bytes < REPLY_NAMES_BYTES
            && let Some(first) = uses.next()
        {
            let (first, by) = first?.map(|(first, by)| (Bytes::from(encode(&first)), by)).unwrap_or_default();
            if first.is_empty() && may_be_old_command {
                return Err(context.refusal(Cause::Malformed, NO_JOB));
            }
            bytes += first.len();
            reply.first_uses.push(first);
            reply.used_by.push(by);
        }
        let reader = &context.sources.reader;
        Ok(NamesReply {
            oldest_height: reader.history().oldest().0,
            upgrade_height: reader.history().handoffs().upgrade().map_or(0, |last| last.height.next().0),
            ..reply
        })
    };
    context.read(Source::Disk, read).await
}

fn parse(NamePart { scope, part }: NamePart) -> Result<(Scope, u32), &'static str> {
    match scope.ok_or("give an account or a member")? {
        name_part::Scope::Account(account) => Ok((Scope::Account(AccountId(account)), part)),
        name_part::Scope::Member(number) => Ok((member(number)?, part)),
    }
}

pub(super) fn member(number: u32) -> Result<Scope, &'static str> {
    number.try_into().map(ValidatorId).map(Scope::Member).map_err(|_| "there is no such member")
}

/// Those of `parts` in turn, in a chain that reaches `needed`. Of several uses, one with the `job` mark goes first.
pub(super) fn first_uses(
    context: &Context,
    label: &str,
    _job: Option<[u8; 8]>,
    parts: &[(Scope, u32)],
    needed: Height,
) -> Result<impl Iterator<Item = Result<Option<(FirstUse, UsedBy)>, Refusal>>, Refusal> {
    let reader = &context.sources.reader;
    let height = reader.ledger().read().certified().height;
    if height < needed {
        return Err(behind(height));
    }
    let first_use = move |&(scope, part): &(Scope, u32)| {
        let record = reader
            .name_record(scope, label, part)
            .map_err(|error| context.refusal(Cause::Busy, error.to_string()))?;
        let Some(record) = record else { return Ok(None) };
        let is_further_payer = record.first.result.is_none();
        let contents = Bytes::copy_from_slice(&record.contents);
        Ok(Some((record.first, UsedBy { contents, is_further_payer })))
    };
    Ok(parts.iter().map(first_use))
}
