//! The debits and credits of a member or an account.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use switchyard_api::movements_request::Holder;
use switchyard_api::{Cause, Movement, Movements, MovementsDigest, MovementsRequest, Refusal};
use switchyard_replica::Activity;
use switchyard_types::{
    AccountId, Block, EffectKind, Entry, Header, Height, LineRef, Operation, ValidatorId,
};

use super::follow::{each_block, follow, framed};
use super::freshness::Checker;
use super::turns::Source;
use crate::context::Context;
use crate::limits::PROGRESS_INTERVAL;
use crate::outlet::Replies;
use crate::places::PLACE_TAKEN;
use crate::proxy::Ration;
use crate::room::Caller;
use crate::stored::{self, StoredBlock, behind};

/// Accounts whose member is looked up under one hold of the ledger's lock.
const LOOKUPS_PER_LOCK_MAX: usize = 512;

pub fn movements(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    request: MovementsRequest,
) -> Result<Replies<Bytes>, Refusal> {
    let (holder, last_sent) = (holder_of(context, &request)?, Mutex::new(Instant::now()));
    follow(context, caller, checker, request.span.clone().unwrap_or_default(), move |context, heights| {
        let until = *heights.end();
        let (mut replies, last) =
            read_on(context, holder, heights, |stored, held| of_block(stored, held, &request))?;
        let mut last_sent = last_sent.lock();
        let is_due = last == until || (replies.is_empty() && last_sent.elapsed() >= PROGRESS_INTERVAL);
        if is_due && replies.last().is_none_or(|reply| reply.height < last.0) {
            replies.push(mark_of(&context.sources.reader.history().header(last).map_err(stored::refusal)?));
        }
        if !replies.is_empty() {
            *last_sent = Instant::now();
        }
        replies.iter_mut().for_each(|reply| reply.newest_height = context.view.height().0);
        Ok(framed((replies, last)))
    })
}

/// A client's takes a place, and a peer's goes by its ration.
pub async fn movements_digest(
    context: &Arc<Context>,
    caller: &Caller,
    request: MovementsRequest,
) -> Result<MovementsDigest, Refusal> {
    let work = digest(context, request);
    if Ration::current().is_some() {
        return work.await;
    }
    let done = context.place_among(&context.turns.digests, caller)?.run(work).await;
    done.unwrap_or_else(|| Err(context.refusal(Cause::Busy, PLACE_TAKEN)))
}

/// Like a follower it reads one commit at a time.
async fn digest(context: &Arc<Context>, request: MovementsRequest) -> Result<MovementsDigest, Refusal> {
    let (holder, span) = (holder_of(context, &request)?, request.span.unwrap_or_default());
    let (mut next, until) = (Height(span.from_height.max(1)), Height(span.until_height.unwrap_or(u64::MAX)));
    context.require(until)?;
    let (ration, mut digest) = (Ration::current(), MovementsDigest::default());
    // Of each submission that concerns the holder, only the place of its first transfer is filled in.
    let places = |stored: &StoredBlock, held: &HashSet<AccountId>| {
        let entries = stored.block.entries.iter().filter(|entry| concerns(entry, held));
        let movements = entries.map(|entry| Movement { index: entry.index, ..Movement::default() }).collect();
        Some(Movements { height: stored.height().0, movements, ..Movements::default() })
    };
    while next <= until {
        if let Some(ration) = &ration {
            ration.await_credit().await;
        }
        let read = move |context: &Context| read_on(context, holder, next..=until, places);
        let (blocks, last) = context.read(Source::Follower, read).await?;
        for block in blocks {
            block.movements.iter().for_each(|movement| digest.add(block.height, movement.index));
        }
        next = last.next();
    }
    Ok(digest)
}

fn holder_of(context: &Context, request: &MovementsRequest) -> Result<Holder, Refusal> {
    match request.holder {
        None => Err(context.refusal(Cause::Malformed, "give a member or an account")),
        Some(Holder::Member(member))
            if member as usize >= context.view.handoffs().committee(&context.sources.genesis).numbers() =>
        {
            Err(context.refusal(Cause::NotFound, format!("there is no member {member}")))
        }
        Some(holder) => Ok(holder),
    }
}

/// As [`each_block`], with the holder's accounts. It passes over the blocks that leave a single account alone.
fn read_on(
    context: &Context,
    holder: Holder,
    heights: RangeInclusive<Height>,
    reply: impl Fn(&StoredBlock, &HashSet<AccountId>) -> Option<Movements>,
) -> Result<(Vec<Movements>, Height), Refusal> {
    if let Holder::Account(account) = holder {
        let until = |account| context.sources.reader.activity().quiet_until(account, *heights.start());
        let quiet_until = match account < context.sources.genesis.account_count() {
            true => until(AccountId(account)),
            false => until(AccountId(account)).min(until(Activity::OPENED_IN_BULK)),
        };
        if quiet_until > *heights.start() {
            return Ok((Vec::new(), Height(quiet_until.0 - 1).min(*heights.end())));
        }
    }
    each_block(context, heights, |stored| Ok(reply(stored, &held(context, &stored.block, holder)?)))
}

/// The holder's accounts, of those that the block names. An account never changes its member.
fn held(context: &Context, block: &Block, holder: Holder) -> Result<HashSet<AccountId>, Refusal> {
    let member = match holder {
        Holder::Account(account) => return Ok([AccountId(account)].into_iter().collect()),
        Holder::Member(member) => ValidatorId(member as u16),
    };
    let lines = block.entries.iter().flat_map(|entry| entry.submission.content.lines());
    let (mut held, mut opened) = (HashSet::default(), Vec::new());
    let noticed = block.entries.iter().filter_map(Entry::notice).map(|notice| notice.transfer.from);
    for id in lines.flat_map(LineRef::accounts).chain(noticed) {
        match context.sources.genesis.member_of(id) {
            Some(its) => held.extend((its == member).then_some(id)),
            None => opened.push(id),
        }
    }
    for ids in opened.chunks(LOOKUPS_PER_LOCK_MAX) {
        let (mut ids, height) = (ids.to_vec(), block.header.height);
        let own = context.sources.reader.with_ledger(move |ledger| {
            let certified = ledger.certified().height;
            let ledger = ledger.live().ok().filter(|_| certified >= height).ok_or(certified)?;
            ids.retain(|id| ledger.member_of(*id) == Some(member));
            Ok(ids)
        });
        held.extend(own.map_err(behind)?);
    }
    Ok(held)
}

/// Says only how far the stream has come.
fn mark_of(header: &Header) -> Movements {
    let block_hash = Bytes::copy_from_slice(&header.hash().0);
    Movements { height: header.height.0, time_us: header.time.0, block_hash, ..Movements::default() }
}

/// None if no entry concerns the holder.
fn of_block(
    stored: &StoredBlock,
    held: &HashSet<AccountId>,
    request: &MovementsRequest,
) -> Option<Movements> {
    let (Block { header, entries }, mut reply) = (&stored.block, None);
    for (position, entry) in entries.iter().enumerate().filter(|(_, entry)| concerns(entry, held)) {
        let reply = reply.get_or_insert_with(|| mark_of(header));
        if !request.without_movements {
            reply.movements.extend(of_entry(entry, held).chain(of_order(entry, held)));
        }
        if request.with_proofs {
            reply.inclusions.push(stored.prove(position).inclusion);
            reply.finality = stored.finality.bytes.clone();
        }
    }
    reply
}

fn concerns(entry: &Entry, held: &HashSet<AccountId>) -> bool {
    let mut lines = entry.submission.content.lines().zip(&entry.outcomes);
    lines.any(|(line, outcome)| !line.effects(*outcome, |account| held.contains(&account)).is_empty())
        || of_order(entry, held).is_some()
}

fn of_order(entry: &Entry, held: &HashSet<AccountId>) -> Option<Movement> {
    let notice =
        entry.notice().filter(|notice| notice.effect(|account| held.contains(&account)).is_some())?;
    Some(Movement {
        index: entry.index,
        id: Bytes::copy_from_slice(&entry.submission.content.id.0),
        from_account: notice.transfer.from.0,
        to_account: notice.transfer.to.0,
        reference: notice.transfer.reference,
        status: entry.outcomes[0].name().into(),
        operation: notice.operation.into(),
        ..Movement::default()
    })
}

fn of_entry(entry: &Entry, held: &HashSet<AccountId>) -> impl Iterator<Item = Movement> {
    let content = &entry.submission.content;
    let lines = content.lines().zip(&entry.outcomes).zip(entry.index..).zip(content.record_ids());
    lines.flat_map(move |(((line, &outcome), index), record)| {
        let (is_payment, detail) = (line.detail.operation == Operation::Pay, line.detail);
        let effects = line.effects(outcome, |account| held.contains(&account));
        // One movement is both the debit and the credit of a payment between two of the holder's accounts.
        effects.into_iter().take(if is_payment { 1 } else { usize::MAX }).map(move |effect| {
            let (from, to) = line.ends(&effect);
            let (debit, credit) = match is_payment {
                true => (
                    held.contains(&from),
                    !line.effects(outcome, |its| its == to && held.contains(&to)).is_empty(),
                ),
                false => (effect.kind == EffectKind::Debit, effect.kind == EffectKind::Credit),
            };
            Movement {
                index,
                id: Bytes::copy_from_slice(&content.id.0),
                from_account: from.0,
                to_account: to.0,
                amount: effect.amount,
                reference: line.transfer.reference.clone(),
                status: outcome.name().into(),
                debit,
                credit,
                operation: detail.operation.name().into(),
                reserved: effect.posting.held.max(0) as u64,
                freed: (-effect.posting.held).max(0) as u64,
                hold: bytes_of(record.map(|id| id.0)),
                tag: bytes_of(detail.tag),
                digest: bytes_of(detail.digest.map(|digest| digest.0)),
                is_return: detail.is_return,
            }
        })
    })
}

fn bytes_of<const N: usize>(field: Option<[u8; N]>) -> Bytes {
    field.map(|bytes| Bytes::copy_from_slice(&bytes)).unwrap_or_default()
}
