//! The debits and credits of a member or an account.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use switchyard_api::movements_request::Holder;
use switchyard_api::{Cause, Movement, Movements, MovementsRequest, Refusal};
use switchyard_types::*;

use super::follow::each_block;
use crate::context::Context;
use crate::limits::PROGRESS_INTERVAL;
use crate::outlet::Replies;
use crate::room::Caller;
use crate::stored::{StoredBlock, behind};

/// Accounts whose member is looked up under one hold of the ledger's lock.
const LOOKUPS_PER_LOCK_MAX: usize = 512;

pub fn movements(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    request: MovementsRequest,
) -> Result<Replies<Movements>, Refusal> {
    let holder =
        request.holder.ok_or_else(|| context.refusal(Cause::Malformed, "give a member or an account"))?;
    if let Holder::Member(member) = holder
        && member as usize >= context.sources.genesis.members.len()
    {
        return Err(context.refusal(Cause::NotFound, format!("there is no member {member}")));
    }
    let last_sent = Mutex::new(Instant::now());
    each_block(context, caller, request.span.unwrap_or_default(), move |context, stored, is_last| {
        let movements = of_block(stored, &held(context, &stored.block, holder)?, request.with_proofs);
        let mut last_sent = last_sent.lock();
        let is_due = is_last || !movements.movements.is_empty() || last_sent.elapsed() >= PROGRESS_INTERVAL;
        if is_due {
            *last_sent = Instant::now();
        }
        Ok(is_due.then_some(movements))
    })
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
        if ledger.certified().height < block.header.height {
            return Err(behind(ledger.certified().height));
        }
        held.extend(
            ids.iter().filter(|&&id| ledger.account(id).is_some_and(|account| account.member == member)),
        );
    }
    Ok(held)
}

fn of_block(stored: &StoredBlock, held: &HashSet<AccountId>, with_proofs: bool) -> Movements {
    let Block { header, entries } = &stored.block;
    let mut reply = Movements { height: header.height.0, time_us: header.time.0, ..Movements::default() };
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
