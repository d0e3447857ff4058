//! Which accounts a member holds. An account never changes its member, so the answer is the same at every height.

use std::sync::Arc;

use switchyard_api::*;
use switchyard_types::ValidatorId;

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;

/// This many account numbers count as one read.
const ACCOUNTS_PER_TURN: u32 = 4096;

pub async fn member_accounts(
    context: &Arc<Context>,
    caller: &Caller,
    MemberAccountsRequest { member, first, end }: MemberAccountsRequest,
) -> Result<MemberAccountsReply, Refusal> {
    let Some(count @ ..=READ_MEMBERSHIP_MAX) = end.checked_sub(first) else {
        return Err(context
            .refusal(Cause::Malformed, format!("give a range of up to {READ_MEMBERSHIP_MAX} accounts")));
    };
    if member as usize >= context.view.handoffs().committee(&context.sources.genesis).numbers() {
        return Err(context.refusal(Cause::NotFound, format!("there is no member {member}")));
    }
    let turn = &context.turn(caller, Quota::Balances, 1 + (count / ACCOUNTS_PER_TURN) as usize).await?;
    let member = ValidatorId(member as u16);
    let list = move |context: &Context| context.with_ledger(|ledger| ledger.accounts_of(member, first..end));
    let runs = turn.read(Source::Ledger, list).await?;
    Ok(MemberAccountsReply::new(first, runs))
}
