//! Follows one account through stored blocks, for heights that the ledger no longer holds.

use switchyard_types::*;

/// The block replaced the account's key or froze or thawed it, and does not say what was there before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {height} changed the account's key or froze or thawed it")]
pub struct Overwritten {
    pub height: Height,
}

/// The block's successful orders, each with its member and outcome.
fn orders(block: &Block) -> impl Iterator<Item = (ValidatorId, &MemberOrder, Outcome)> {
    block.entries.iter().filter_map(|entry| match (&entry.submission.content.action, &entry.outcomes[..]) {
        (Action::Member { member, order }, [outcome]) if outcome.is_success() => {
            Some((*member, order, *outcome))
        }
        _ => None,
    })
}

/// Credits less debits, modulo 2^64. Every true balance fits, so the wrapping cancels out.
fn net_credit(id: AccountId, block: &Block) -> u64 {
    let transfers = block
        .entries
        .iter()
        .flat_map(|entry| entry.submission.content.transfers().iter().zip(&entry.outcomes));
    transfers.filter(|(_, outcome)| outcome.is_success()).fold(0, |net: u64, (transfer, _)| {
        let amount_if = |party| if party == id { transfer.amount } else { 0 };
        net.wrapping_add(amount_if(transfer.to)).wrapping_sub(amount_if(transfer.from))
    })
}

/// The account after `block`, from its state just before.
pub fn account_after(id: AccountId, before: Option<Account>, block: &Block) -> Option<Account> {
    let amended = orders(block).fold(before, |state, (member, order, outcome)| match *order {
        MemberOrder::OpenAccount { key } if outcome == Outcome::Opened(id) => {
            Some(Account { member, key, balance: 0, frozen: false })
        }
        MemberOrder::FreezeAccount { account, frozen } if account == id => Some(Account { frozen, ..state? }),
        MemberOrder::RekeyAccount { account, key } if account == id => Some(Account { key, ..state? }),
        _ => state,
    })?;
    Some(Account { balance: amended.balance.wrapping_add(net_credit(id, block)), ..amended })
}

/// The balance just before `block`, from that after it. An account that it opens had none.
pub fn balance_before(id: AccountId, after: u64, block: &Block) -> u64 {
    after.wrapping_sub(net_credit(id, block))
}

/// The account just before `block`, from its state after it.
pub fn account_before(
    id: AccountId,
    after: Option<Account>,
    block: &Block,
) -> Result<Option<Account>, Overwritten> {
    for (_, order, outcome) in orders(block) {
        match *order {
            MemberOrder::OpenAccount { .. } if outcome == Outcome::Opened(id) => return Ok(None),
            MemberOrder::FreezeAccount { account, .. } | MemberOrder::RekeyAccount { account, .. }
                if account == id =>
            {
                return Err(Overwritten { height: block.header.height });
            }
            _ => {}
        }
    }
    Ok(after.map(|after| Account { balance: balance_before(id, after.balance, block), ..after }))
}
