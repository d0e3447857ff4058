//! What a line or an order means to the holder of an account. Statements and feeds have one row for each effect.

use crate::{AccountId, AccountOrder, Action, Entry, LineRef, Operation, Outcome, Posting, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EffectKind {
    /// Money has left the account for good, out of its balance or out of what it held.
    Debit,
    /// Money has come to the account for good.
    Credit,
    /// Its own money is reserved for a hold or a deal.
    Held,
    /// Its own money is free again.
    Released,
    /// The line names the account, but moves none of its money. A payee learns of a hold in this way.
    Notice,
    Refused,
}

impl EffectKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Debit => "debit",
            Self::Credit => "credit",
            Self::Held => "held",
            Self::Released => "released",
            Self::Notice => "notice",
            Self::Refused => "refused",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineEffect {
    pub kind: EffectKind,
    /// What has moved. A notice and a refusal have the amount of their line.
    pub amount: u64,
    /// It changes nothing for a notice or a refusal.
    pub posting: Posting,
}

impl From<Posting> for LineEffect {
    fn from(posting: Posting) -> Self {
        let (kind, amount) = match (posting.balance + posting.held, posting.held) {
            (gain @ 1.., _) => (EffectKind::Credit, gain),
            (rollback @ ..0, _) => (EffectKind::Debit, rollback),
            (0, reserved @ 1..) => (EffectKind::Held, reserved),
            (0, freed) => (EffectKind::Released, freed),
        };
        Self { kind, amount: amount.unsigned_abs() as u64, posting }
    }
}

/// An order that has changed some accounts, and moved no money.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderNotice {
    /// It stands where a line has the name of its [`Operation`].
    pub operation: &'static str,
    /// Nothing, from the first of the accounts to the last. They are all one member's. A fence's number is the reference.
    pub transfer: Transfer,
}

impl Entry {
    pub fn notice(&self) -> Option<OrderNotice> {
        OrderNotice::of(&self.submission.content.action, &self.outcomes)
    }
}

impl OrderNotice {
    pub const OPERATIONS: [&str; 5] =
        ["sign_off", "sign_on", "raise_fence", "resume_currency", "open_accounts"];

    /// Refused orders have none. Nor have the kinds from before version 3, since the statements of past periods must not change.
    pub fn of(action: &Action, outcomes: &[Outcome]) -> Option<Self> {
        let outcome = *outcomes.first()?;
        let (operation, from, to, reference) = match *action {
            Action::Account { account, order } if outcome.is_success() => match order {
                AccountOrder::SIGN_OFF => ("sign_off", account, account, String::new()),
                AccountOrder::SIGN_ON => ("sign_on", account, account, String::new()),
                AccountOrder::RaiseFence { number } => ("raise_fence", account, account, number.to_string()),
                AccountOrder::ResumeCurrency => ("resume_currency", account, account, String::new()),
            },
            Action::Member { member, ref order } if !action.is_of_version_2() => {
                let (opened, _) = order.opened(member, outcome)?;
                ("open_accounts", opened.start, AccountId(opened.end.0.checked_sub(1)?), String::new())
            }
            _ => return None,
        };
        Some(OrderNotice { operation, transfer: Transfer { from, to, amount: 0, reference } })
    }

    /// Its one effect, on the first of its accounts that is the holder's `own`.
    pub fn effect(&self, mut is_own: impl FnMut(AccountId) -> bool) -> Option<LineEffect> {
        let account = (self.transfer.from.0..=self.transfer.to.0).map(AccountId).find(|its| is_own(*its))?;
        Some(LineEffect {
            kind: EffectKind::Notice,
            amount: 0,
            posting: Posting { account, balance: 0, held: 0 },
        })
    }
}

impl LineRef<'_> {
    pub fn waits_in_a_pause(&self) -> bool {
        use Operation::*;
        matches!(self.detail.operation, Pay | Hold { .. } | Accept { .. } | Join(_))
    }

    /// The accounts whose suspension stops it: its actor, and all whose holds or deals it would settle.
    pub fn needs_resumed(self) -> impl Iterator<Item = AccountId> {
        let settles = matches!(self.detail.operation, Operation::Accept { .. } | Operation::Join(_));
        self.accounts().filter(move |account| settles || *account == self.actor())
    }

    pub fn changes_supply(&self) -> bool {
        matches!(self.detail.operation, Operation::Issue | Operation::Redeem)
    }

    /// The effects on the accounts that are the holder's `own`: one for each posting, and a notice or a refusal for each
    /// other account that the line names. So an account has the same effects whoever else is the holder's. `is_own` is asked
    /// only about accounts that existed in the line's block.
    pub fn effects(self, outcome: Outcome, mut is_own: impl FnMut(AccountId) -> bool) -> Vec<LineEffect> {
        let mut effects: Vec<_> =
            self.postings(outcome).filter(|posting| is_own(posting.account)).map(LineEffect::from).collect();
        let &Transfer { from, to, amount, .. } = self.transfer;
        // An account that did not exist then may have been opened since, and its statement must not change by that.
        let both_existed = outcome.is_success()
            || matches!(self.detail.operation, Operation::Pay | Operation::Hold { .. })
                && !matches!(outcome, Outcome::UnknownAccount | Outcome::LinkedFailed);
        let named = if both_existed { [from, to] } else { [self.actor(); 2] };
        let kind = if outcome.is_success() { EffectKind::Notice } else { EffectKind::Refused };
        for account in named {
            if effects.iter().all(|effect| effect.posting.account != account) && is_own(account) {
                effects.push(LineEffect { kind, amount, posting: Posting { account, balance: 0, held: 0 } });
            }
        }
        effects
    }

    /// The payer and the payee to show beside one of its effects. A party to a deal pays no single other party, so it
    /// stands as both.
    pub fn ends(self, effect: &LineEffect) -> (AccountId, AccountId) {
        match self.detail.operation {
            Operation::Join(_) => (effect.posting.account, effect.posting.account),
            _ => (self.transfer.from, self.transfer.to),
        }
    }
}
