//! The debits and credits of a member or an account.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use switchyard_api::movements_request::Holder;
use switchyard_api::{Cause, Movement, Movements, MovementsDigest, MovementsRequest, Refusal};
use switchyard_types::*;

use super::follow::{each_block, follow};
use super::freshness::Checker;
use super::turns::Source;
use crate::context::Context;
use crate::limits::PROGRESS_INTERVAL;
use crate::outlet::Replies;
use crate::room::Caller;
use crate::stored::{self, StoredBlock, behind};

/// Accounts whose member is looked up under one hold of the ledger's lock.
const LOOKUPS_PER_LOCK_MAX: usize = 512;

pub fn movements(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    request: MovementsRequest,
) -> Result<Replies<Movements>, Refusal> {
    let (holder, last_sent) = (holder_of(context, &request)?, Mutex::new(Instant::now()));
    follow(context, caller, checker, request.span.unwrap_or_default(), move |context, heights| {
        let until = *heights.end();
        let (mut replies, last) = read_on(context, holder, heights, |stored, held| {
            Some(of_block(stored, held, request.with_proofs)).filter(|reply| !reply.movements.is_empty())
        })?;
        let mut last_sent = last_sent.lock();
        let is_due = last == until || (replies.is_empty() && last_sent.elapsed() >= PROGRESS_INTERVAL);
        if is_due && replies.last().is_none_or(|reply| reply.height < last.0) {
            replies.push(mark_of(&context.sources.reader.history().header(last).map_err(stored::refusal)?));
        }
        if !replies.is_empty() {
            *last_sent = Instant::now();
        }
        Ok((replies, last))
    })
}

/// It takes a follower's place, and like a follower reads one commit at a time.
pub async fn movements_digest(
    context: &Arc<Context>,
    request: MovementsRequest,
) -> Result<MovementsDigest, Refusal> {
    let (holder, span) = (holder_of(context, &request)?, request.span.unwrap_or_default());
    let (mut next, until) = (Height(span.from_height.max(1)), Height(span.until_height.unwrap_or(u64::MAX)));
    context.require(until)?;
    let (_place, mut digest) = (context.follower()?, MovementsDigest::default());
    // Of each submission that concerns the holder, only the place of its first transfer is filled in.
    let places = |stored: &StoredBlock, held: &HashSet<AccountId>| {
        let entries = stored.block.entries.iter().filter(|entry| of_entry(entry, held).next().is_some());
        let movements = entries.map(|entry| Movement { index: entry.index, ..Movement::default() }).collect();
        Some(Movements { height: stored.height().0, movements, ..Movements::default() })
    };
    while next <= until {
        let read = move |context: &Context| read_on(context, holder, next..=until, places);
        let (blocks, last) = context.read(Source::Disk, read).await?;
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
        Some(Holder::Member(member)) if member as usize >= context.sources.genesis.members.len() => {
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
        let quiet_until = context.sources.reader.activity().quiet_until(AccountId(account), *heights.start());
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
    let transfers = block.entries.iter().flat_map(|entry| entry.submission.content.transfers());
    let named: Vec<_> = transfers.flat_map(|transfer| [transfer.from, transfer.to]).collect();
    let mut held = HashSet::default();
    for ids in named.chunks(LOOKUPS_PER_LOCK_MAX) {
        let ledger = context.sources.reader.ledger().read();
        let ledger = ledger.live().map_err(|_| behind(ledger.certified().height))?;
        if ledger.certified().height < block.header.height {
            return Err(behind(ledger.certified().height));
        }
        held.extend(
            ids.iter().filter(|&&id| ledger.account(id).is_some_and(|account| account.member == member)),
        );
    }
    Ok(held)
}

/// Says only how far the stream has come.
fn mark_of(header: &Header) -> Movements {
    let block_hash = Bytes::copy_from_slice(&header.hash().0);
    Movements { height: header.height.0, time_us: header.time.0, block_hash, ..Movements::default() }
}

fn of_block(stored: &StoredBlock, held: &HashSet<AccountId>, with_proofs: bool) -> Movements {
    let Block { header, entries } = &stored.block;
    let mut reply = mark_of(header);
    for (position, entry) in entries.iter().enumerate() {
        let before = reply.movements.len();
        reply.movements.extend(of_entry(entry, held));
        if with_proofs && reply.movements.len() > before {
            reply.inclusions.push(stored.prove(position).inclusion);
            reply.finality = stored.finality.bytes.clone();
        }
    }
    reply
}

fn of_entry(entry: &Entry, held: &HashSet<AccountId>) -> impl Iterator<Item = Movement> {
    let content = &entry.submission.content;
    let transfers = content.transfers().iter().zip(&entry.outcomes).zip(entry.index..);
    transfers.filter_map(|((transfer, &outcome), index)| {
        // A payee that did not exist then may have been opened since: leave it out, whenever this is read.
        let credit = outcome != Outcome::UnknownAccount && held.contains(&transfer.to);
        let debit = held.contains(&transfer.from);
        (debit || credit).then(|| Movement {
            index,
            id: Bytes::copy_from_slice(&content.id.0),
            from_account: transfer.from.0,
            to_account: transfer.to.0,
            amount: transfer.amount,
            reference: transfer.reference.clone(),
            status: outcome.name().into(),
            debit,
            credit,
        })
    })
}
