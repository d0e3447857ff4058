//! What an included line or order has done.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::AccountId;

/// The ledger's final word on one line or order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The money has moved, or the order has taken effect.
    Settled,
    /// The payer has too little to spend.
    InsufficientFunds,
    /// The payee, or another account that is named, does not exist.
    UnknownAccount,
    /// One of the accounts is frozen, or the overseer has restricted it.
    Frozen,
    /// The amount is zero.
    ZeroAmount,
    /// The order has opened one or more accounts.
    Opened(AccountId),
    /// The key is unsafe or invalid, is already a validator's, or has a fence behind which an outdated service could pay again.
    WeakKey,
    /// The account is another member's, or the order is for the overseer to give.
    NotHeld,
    /// The member has had its share of accounts or keys.
    LedgerFull,
    /// A Byzantine quorum has not approved the motion.
    NotApproved,
    /// The motion or the order no longer applies, as when another motion has been carried since, or a fence is already
    /// that high. A join gets it if its deal is from before an accepted rollback.
    Lapsed,
    /// The protocol is unknown or is running, or has another fault model. Or the members are to change under `raft`.
    UnsuitableProtocol,
    /// The switch's height is not far enough ahead.
    HeightPassed,
    /// Another switch of protocol is pending.
    SwitchPending,
    /// The switch that was to be cancelled is not pending.
    NoSuchSwitch,
    /// It is too soon after the last rejoin, new key or refused motion, or a change of members is still waiting.
    TooSoon,
    /// The amount is reserved: a hold is placed, or a party has joined a deal that waits for others.
    Held,
    /// A hold or a deal has ended without a payment.
    Released,
    /// Another line of its linked group has failed.
    LinkedFailed,
    /// The payer and the payee have different currencies.
    WrongCurrency,
    /// The currency does not exist.
    UnknownCurrency,
    /// No hold with this id, payer, payee and amount is open or remembered. It may have ended in any way.
    /// An answer with another reference, tag, digest or return mark than its open hold's gets this too.
    UnknownHold,
    /// An earlier submission with the same id has placed a hold with this line's id.
    DuplicateHold,
    /// The hold has already been accepted.
    AlreadyAccepted,
    /// The hold has already been rejected.
    AlreadyRejected,
    /// The deadline of the hold or the deal is before the time of the block.
    DeadlinePassed,
    /// The deadline is further ahead than a hold or a deal may last.
    DeadlineTooFar,
    /// The member has had its share of holds and deals.
    TooManyHolds,
    /// This party has already joined the deal.
    AlreadyJoined,
    /// The deal has already settled.
    AlreadySettled,
    /// The deal has already been cancelled.
    AlreadyCancelled,
    /// A deal's amounts do not add up to zero in each currency.
    Unbalanced,
    /// The account is not the currency's issuer.
    NotIssuer,
    /// The currency's supply would not fit 64 bits.
    SupplyFull,
    /// A rollback has been accepted, and the issuer has not resumed the currency, or an account's member or the overseer has not resumed.
    Paused,
}

impl Outcome {
    /// One outcome for several lines: the cause of the first refusal, and `Settled` only if every line has settled.
    pub fn overall(outcomes: &[Self]) -> Self {
        let rank =
            |outcome: &Self| (outcome.is_success(), matches!(outcome, Self::LinkedFailed | Self::Settled));
        outcomes.iter().copied().min_by_key(rank).unwrap_or(Self::Settled)
    }

    /// Whether the line has done what it says. That need not be a payment: its [effects](crate::LineRef::effects) tell.
    pub fn is_success(self) -> bool {
        matches!(self, Self::Settled | Self::Opened(_) | Self::Held | Self::Released)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Settled | Self::Opened(_) => "settled",
            Self::InsufficientFunds => "insufficient_funds",
            Self::UnknownAccount => "unknown_account",
            Self::Frozen => "frozen",
            Self::ZeroAmount => "zero_amount",
            Self::WeakKey => "weak_key",
            Self::NotHeld => "not_held",
            Self::LedgerFull => "ledger_full",
            Self::NotApproved => "not_approved",
            Self::Lapsed => "lapsed",
            Self::UnsuitableProtocol => "unsuitable_protocol",
            Self::HeightPassed => "height_passed",
            Self::SwitchPending => "switch_pending",
            Self::NoSuchSwitch => "no_such_switch",
            Self::TooSoon => "too_soon",
            Self::Held => "held",
            Self::Released => "released",
            Self::LinkedFailed => "linked_failed",
            Self::WrongCurrency => "wrong_currency",
            Self::UnknownCurrency => "unknown_currency",
            Self::UnknownHold => "unknown_hold",
            Self::DuplicateHold => "duplicate_hold",
            Self::AlreadyAccepted => "already_accepted",
            Self::AlreadyRejected => "already_rejected",
            Self::DeadlinePassed => "deadline_passed",
            Self::DeadlineTooFar => "deadline_too_far",
            Self::TooManyHolds => "too_many_holds",
            Self::AlreadyJoined => "already_joined",
            Self::AlreadySettled => "already_settled",
            Self::AlreadyCancelled => "already_cancelled",
            Self::Unbalanced => "unbalanced",
            Self::NotIssuer => "not_issuer",
            Self::SupplyFull => "supply_full",
            Self::Paused => "paused",
        }
    }
}
