//! Accounts: from the ledger with proofs while their height is recent, and from disk after that.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use switchyard_api::*;
use switchyard_ledger::ReadError;
use switchyard_types::*;

use super::turns::Source;
use crate::context::Context;
use crate::limits::ACCOUNTS_PER_LOCK_MAX;
use crate::room::Caller;
use crate::stored::{self, behind};

/// This many accounts count as one read.
const ACCOUNTS_PER_TURN: usize = 16;
/// Or this many, if they are in a row and need no proofs, as in an audit or a member's statement. Those lie together.
const RUN_PER_TURN: usize = 128;

pub async fn accounts(
    context: &Arc<Context>,
    caller: &Caller,
    request: AccountsRequest,
) -> Result<AccountsReply, Refusal> {
    let (count, proofs) = (request.accounts.len(), !request.without_proofs);
    let is_run = !proofs && request.accounts.is_sorted_by(|a, b| a.checked_add(1) == Some(*b));
    let per_turn = if is_run { RUN_PER_TURN } else { ACCOUNTS_PER_TURN };
    let _turn = context.turns.reads.turn(context, 1 + count / per_turn).await?;
    let nonce = context.nonce_if_any(&request.nonce)?;
    let request = Arc::new(request);
    if let Some(height) = request.height.map(Height) {
        if nonce.is_some() {
            return Err(context.refusal(Cause::Malformed, "a nonce is for a read of the latest state"));
        }
        context.require(height)?;
        return read(context, caller, request, Wanted::At(height)).await;
    }
    let read = |height| read(context, caller, request.clone(), Wanted::AtLeast(height));
    let (reply, freshness) = context.read_latest(nonce, read).await?;
    Ok(AccountsReply { freshness, ..reply })
}

async fn read(
    context: &Arc<Context>,
    caller: &Caller,
    request: Arc<AccountsRequest>,
    height: Wanted,
) -> Result<AccountsReply, Refusal> {
    let (wanted, proofs) = (request.clone(), !request.without_proofs);
    let is_latest = matches!(height, Wanted::AtLeast(_));
    let (height, recent) =
        context.read(Source::Ledger, move |context| recent(context, &wanted, height)).await?;
    let _read =
        caller.charge(recent.iter().flatten().map(|state| size_of_val(state) + state.encoded_len()).sum());
    context.catch_up(height).await?;
    let (accounts, finality) = match recent {
        Some(accounts) if proofs => (accounts, finality(context, height).await?),
        Some(accounts) => (accounts, Bytes::new()),
        // The latest state has no proofs until the block of the upgrade to version 3 is final.
        None if proofs && is_latest && height > Height(0) => return Err(behind(height)),
        None => {
            let _turn = context.turn_for_old_state().await?;
            (context.read(Source::Disk, move |context| old(context, &request, height)).await?, Bytes::new())
        }
    };
    Ok(AccountsReply { height: height.0, accounts, finality, freshness: Bytes::new() })
}

#[derive(Clone, Copy)]
enum Wanted {
    At(Height),
    AtLeast(Height),
}

/// The height to read, with the accounts unless the ledger cannot prove that height.
fn recent(
    context: &Context,
    request: &AccountsRequest,
    wanted: Wanted,
) -> Result<(Height, Option<Vec<AccountState>>), Refusal> {
    let ledger = context.sources.reader.ledger();
    let height = match wanted {
        Wanted::At(height) => height,
        Wanted::AtLeast(height) => height.max(ledger.read().certified().height),
    };
    if height == Height(0) {
        return Ok((height, None));
    }
    let mut accounts = Vec::with_capacity(request.accounts.len());
    for ids in request.accounts.chunks(ACCOUNTS_PER_LOCK_MAX) {
        let ledger = ledger.read();
        for id in ids.iter().copied().map(AccountId) {
            let reading = match request.without_proofs {
                false => ledger.read(id, Some(height)).map(|read| (read.account, encode(&read.proof).into())),
                true => ledger.account_at(id, height).map(|account| (account, Bytes::new())),
            };
            match reading {
                Ok((account, proof)) => accounts.push(state(request, id, account, height, proof)?),
                Err(ReadError::Behind { certified }) => return Err(behind(certified)),
                Err(ReadError::Forgotten { .. }) => return Ok((height, None)),
            }
        }
    }
    Ok((height, Some(accounts)))
}

fn old(context: &Context, request: &AccountsRequest, height: Height) -> Result<Vec<AccountState>, Refusal> {
    let ids: Vec<_> = request.accounts.iter().copied().map(AccountId).collect();
    let accounts = context.sources.reader.accounts_at(&ids, height).map_err(stored::refusal)?;
    ids.iter().zip(accounts).map(|(&id, account)| state(request, id, account, height, Bytes::new())).collect()
}

fn state(
    request: &AccountsRequest,
    id: AccountId,
    account: Option<Account>,
    height: Height,
    proof: Bytes,
) -> Result<AccountState, Refusal> {
    if account.is_none() && request.with_missing {
        return Ok(AccountState { missing: true, proof, ..AccountState::default() });
    }
    let missing =
        || Refusal::new(Cause::NotFound, height.0, format!("there is no account {id} at height {height}"));
    let Account { member, key, balance, frozen, currency, held, fence } = account.ok_or_else(missing)?;
    let (member, key, currency) = (member.0.into(), Bytes::copy_from_slice(&key.0), currency.0.into());
    Ok(AccountState { member, key, balance, frozen, proof, currency, held, fence, missing: false })
}

pub(super) async fn finality(context: &Arc<Context>, height: Height) -> Result<Bytes, Refusal> {
    if let Some(finality) = context.view.recent_finality(height) {
        return Ok(finality.bytes.clone());
    }
    let from_disk = move |context: &Context| context.sources.reader.finality(height).map_err(stored::refusal);
    Ok(encode(&context.read(Source::Disk, from_disk).await?).into())
}
