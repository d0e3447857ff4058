//! Which accounts a block concerns.

use switchyard_types::{AccountId, Action, Execution, Header, MemberOrder, Outcome, Step};

use super::{ANY_ACCOUNT, Activity};

/// Each block of the step, with the accounts that its entries name or open, whatever their outcomes.
pub(super) fn touched(step: &Step) -> impl Iterator<Item = (&Header, Vec<AccountId>)> {
    let Execution { headers, outcomes, releases, .. } = &*step.execution;
    let (mut included, mut outcomes, mut releases) = (step.included(), &outcomes[..], releases.iter());
    headers.iter().map(move |header| {
        let mut accounts = Vec::with_capacity(2 * header.transfers as usize);
        for _ in 0..header.entries {
            let Some(glance) = included.next() else {
                accounts
                    .extend(releases.next().into_iter().flat_map(|release| [release.payer, release.payee]));
                continue;
            };
            let outcomes = outcomes.split_off(..glance.weight).expect("each line and order has an outcome");
            match glance.is_order {
                true => accounts.extend(amended(&glance.decode().content.action, outcomes[0])),
                false => glance.accounts(|account| accounts.push(account)),
            }
        }
        (header, accounts)
    })
}

fn amended(order: &Action, outcome: Outcome) -> Vec<AccountId> {
    use MemberOrder::*;
    match (order, outcome) {
        (Action::Member { order: OpenAccounts { .. } | Registry(_), .. }, Outcome::Opened(_)) => {
            vec![ANY_ACCOUNT, Activity::OPENED_IN_BULK]
        }
        (&Action::Account { account, .. }, Outcome::Settled) => vec![ANY_ACCOUNT, account],
        (_, Outcome::Opened(account))
        | (&Action::Member { order: FreezeAccount { account, .. } | RekeyAccount { account, .. }, .. }, _) => {
            vec![account]
        }
        _ => Vec::new(),
    }
}
