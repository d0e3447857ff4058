//! Accounts: from the ledger with proofs while their height is recent, and from disk after that.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use switchyard_api::*;
use switchyard_ledger::ReadError;
use switchyard_types::{Account, AccountId, AccountProof, AccountsProof, Height, encode};

use super::quotas::{Quota, Turn};
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;
use crate::stored::{self, behind};

/// This many accounts count as one read.
const ACCOUNTS_PER_TURN: usize = 16;
/// Or this many, if they are in a row and need no proofs, as in an audit or a member's statement. Those lie together.
const RUN_PER_TURN: usize = 128;
/// About what an account adds to a reply, and what its proof does in a large ledger.
const STATE_BYTES: usize = 64;
const PROOF_BYTES: usize = 3 << 10;

pub async fn accounts(
    context: &Arc<Context>,
    caller: &Caller,
    request: AccountsRequest,
) -> Result<AccountsReply, Refusal> {
    let (count, proofs) = (request.accounts.len(), !request.without_proofs);
    let is_run = !proofs && request.accounts.is_sorted_by(|a, b| a.checked_add(1) == Some(*b));
    let per_turn = if is_run { RUN_PER_TURN } else { ACCOUNTS_PER_TURN };
    let quota = if proofs { Quota::ProvedBalances } else { Quota::Balances };
    let turn = context.turn(caller, quota, 1 + count / per_turn).await?;
    let nonce = context.nonce_if_any(&request.nonce)?;
    let request = Arc::new(request);
    if let Some(height) = request.height.map(Height) {
        if nonce.is_some() {
            return Err(context.refusal(Cause::Malformed, "a nonce is for a read of the latest state"));
        }
        if request.balances_only {
            context.catch_up(height).await?;
        }
        context.require(height)?;
        return read(&turn, request, Wanted::At(height)).await;
    }
    let read = |height| read(&turn, request.clone(), Wanted::AtLeast(height));
    let (reply, freshness) = context.read_latest(nonce, read).await?;
    Ok(AccountsReply { freshness, ..reply })
}

async fn read(
    turn: &Turn<'_>,
    request: Arc<AccountsRequest>,
    height: Wanted,
) -> Result<AccountsReply, Refusal> {
    let (context, wanted, proofs) = (turn.context, request.clone(), !request.without_proofs);
    let is_latest = matches!(height, Wanted::AtLeast(_));
    // Each proof's memory is used again for the bytes of the next, but only on the thread that took it.
    let encoded = move |context: &Context| {
        let height = match height {
            Wanted::At(height) => height,
            Wanted::AtLeast(height) => height.max(context.sources.reader.ledger().read().certified().height),
        };
        if let Some(reply) = wanted.balances_only.then(|| balances(context, &wanted, height)).flatten() {
            return Ok((height, Some(reply)));
        }
        let found = recent(context, &wanted, height)?;
        Ok((height, found.map(|found| reply(&wanted, height, found)).transpose()?))
    };
    let each_bytes = if proofs { PROOF_BYTES } else { STATE_BYTES };
    let making = turn.begin_reply(request.accounts.len() * each_bytes).await?;
    let (height, recent) = turn.read(Source::Ledger, encoded).await?;
    let _read = turn.caller.charge(recent.as_ref().map_or(0, |its| {
        size_of_val(&its.accounts[..]) + size_of_val(&its.balances[..]) + its.encoded_len()
    }));
    context.catch_up(height).await?;
    match recent {
        Some(reply) if proofs => Ok(AccountsReply { finality: finality(context, height).await?, ..reply }),
        Some(reply) => Ok(reply),
        // The latest state has no proofs until the block of the upgrade to version 3 is final.
        None if proofs && is_latest && height > Height(0) => Err(behind(height)),
        None => {
            drop(making);
            let _turns = (turn.begin_long_work("old balances").await?, context.turn_for_old_state().await?);
            let accounts = context.read(Source::Disk, move |context| old(context, &request, height)).await?;
            Ok(AccountsReply { height: height.0, accounts, ..AccountsReply::default() })
        }
    }
}

#[derive(Clone, Copy)]
enum Wanted {
    At(Height),
    AtLeast(Height),
}

type Found = (Option<Account>, Option<Box<AccountProof>>);

/// None unless the ledger has them all. The ordinary reply then says more.
fn balances(context: &Context, request: &AccountsRequest, height: Height) -> Option<AccountsReply> {
    let summary =
        context.sources.reader.ledger().read().holding(height).ok()?.currencies(height).ok()?.summary;
    if height == Height(0) || request.accounts.iter().any(|id| *id >= summary.accounts) {
        return None;
    }
    let ids = Vec::from_iter(request.accounts.iter().copied().map(AccountId));
    let balances =
        context.each_from_ledger(&ids, |ledger, id| ledger.holding(height)?.balance_at(*id, height));
    let balances = balances.ok()?.into_iter().collect::<Option<_>>()?;
    let reply = AccountsReply { height: height.0, balances, ..AccountsReply::default() };
    if request.without_proofs {
        return Some(reply);
    }
    let proofs =
        context.each_from_ledger(&ids, |ledger, id| ledger.holding(height)?.prove_balance(*id, height));
    let proofs = ids.into_iter().zip(proofs.ok()?.into_iter().flatten());
    Some(AccountsReply { proof: encode(&AccountsProof::of_balances(summary, proofs)).into(), ..reply })
}

/// None if the ledger cannot prove that height.
fn recent(
    context: &Context,
    request: &AccountsRequest,
    height: Height,
) -> Result<Option<Vec<Found>>, Refusal> {
    if height == Height(0) {
        return Ok(None);
    }
    let found = context.each_from_ledger(&request.accounts, |ledger, &id| match request.without_proofs {
        false => ledger.read(AccountId(id), Some(height)).map(|read| (read.account, Some(read.proof.into()))),
        true => ledger.account_at(AccountId(id), height).map(|account| (account, None)),
    });
    match found {
        Ok(found) => Ok(Some(found)),
        Err(ReadError::Behind { certified }) => Err(behind(certified)),
        Err(ReadError::Forgotten { .. }) => Ok(None),
    }
}

fn reply(request: &AccountsRequest, height: Height, found: Vec<Found>) -> Result<AccountsReply, Refusal> {
    let (mut accounts, mut to_join) = (Vec::with_capacity(found.len()), Vec::new());
    for (&id, (account, mut proof)) in request.accounts.iter().zip(found) {
        to_join.extend(proof.take_if(|_| request.joint_proof).map(|proof| (AccountId(id), *proof)));
        let proof = proof.map(|proof| stored::encode_tightly(&proof)).unwrap_or_default();
        accounts.push(state(request, AccountId(id), account, height, proof)?);
    }
    let proof = AccountsProof::join(to_join).map(|proof| encode(&proof).into()).unwrap_or_default();
    Ok(AccountsReply { height: height.0, accounts, proof, ..AccountsReply::default() })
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
    let Account { member, key, balance, frozen, currency, held, fence, institution } =
        account.ok_or_else(|| no_account(id, height))?;
    let institution = institution.unwrap_or_default().0.into();
    let (member, key, currency) = (member.0.into(), Bytes::copy_from_slice(&key.0), currency.0.into());
    Ok(AccountState {
        member,
        key,
        balance,
        frozen,
        proof,
        currency,
        held,
        fence,
        missing: false,
        institution,
    })
}

pub fn no_account(id: AccountId, height: Height) -> Refusal {
    Refusal::new(Cause::NotFound, height.0, format!("there is no account {id} at height {height}"))
}

pub async fn finality(context: &Arc<Context>, height: Height) -> Result<Bytes, Refusal> {
    if let Some(finality) = context.view.recent_finality(height) {
        return Ok(finality.bytes.clone());
    }
    let from_disk = move |context: &Context| context.sources.reader.finality(height).map_err(stored::refusal);
    Ok(encode(&context.read(Source::Disk, from_disk).await?).into())
}
