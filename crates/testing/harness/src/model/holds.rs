//! The model's rules for holds, and those that deals share with them.

use std::time::Duration;

use switchyard_client::Hold;
use switchyard_types::{AccountId, HoldState, Outcome, Timestamp, Transfer};

use super::{Model, Ruling, Step, refuse_if};

const LIFE_MAX: Duration = Duration::from_secs(31 * 24 * 3600);
/// For so long after its deadline, the ledger remembers how a hold or a deal has ended.
const REMEMBERED: Duration = Duration::from_secs(65);
/// A member may take half of the smaller pool, so while there are fewer holds than this, every member has room.
const ROOM_MIN: usize = 1_000_000;

impl Step<'_> {
    /// Refuses the line if the ledger may have forgotten a record with this deadline, and says that it has.
    pub(super) fn check_remembered(self, until: Timestamp) -> Result<(), Outcome> {
        refuse_if(self.block.time > until + REMEMBERED && self.found == Outcome::UnknownHold, self.found)
    }
}

impl Model {
    pub(super) fn hold(&mut self, step: Step, until: Timestamp) -> Ruling {
        let Step { block, id, transfer: &Transfer { from: payer, to: payee, amount, .. }, .. } = step;
        self.check_payment(step.transfer)?;
        refuse_if(self.holds.contains_key(&id), Outcome::DuplicateHold)?;
        refuse_if(block.time > until, Outcome::DeadlinePassed)?;
        self.check_room(step, until)?;
        self.reserve(payer, amount);
        let (state, placed) = (HoldState::Open, block.height);
        self.holds.insert(id, Hold { id, payer, payee, amount, until, state, placed, ended: None });
        Ok(Outcome::Held)
    }

    pub(super) fn accept(&mut self, step: Step, held: u64) -> Ruling {
        let &Transfer { from, to, amount, .. } = step.transfer;
        refuse_if(step.block.time > self.open_hold(step, held)?.until, Outcome::DeadlinePassed)?;
        let (payer, payee) = (self.account(from)?, self.account(to)?);
        refuse_if(amount == 0, Outcome::ZeroAmount)?;
        refuse_if(payer.frozen || payee.frozen, Outcome::Frozen)?;
        refuse_if(self.currency_of(payer).paused, Outcome::Paused)?;
        self.check_resumed(from).and(self.check_resumed(to))?;
        // No block may include such a line at all.
        refuse_if(amount > held, Outcome::InsufficientFunds)?;
        self.end_hold(step, HoldState::Accepted { amount });
        self.pay(step.transfer)
    }

    pub(super) fn reject(&mut self, step: Step, reason: [u8; 4]) -> Ruling {
        refuse_if(
            step.block.time > self.open_hold(step, step.transfer.amount)?.until,
            Outcome::DeadlinePassed,
        )?;
        self.check_resumed(step.transfer.to)?;
        self.end_hold(step, HoldState::Rejected { reason });
        Ok(Outcome::Released)
    }

    /// The ledger's own release. Before the deadline, the money must stay held.
    pub(super) fn expire(&mut self, step: Step) -> Ruling {
        refuse_if(step.block.time <= self.open_hold(step, step.transfer.amount)?.until, Outcome::Held)?;
        self.end_hold(step, HoldState::Expired);
        Ok(Outcome::Released)
    }

    /// Forgets the ended holds that the ledger may have forgotten by this `time`, so that a long run's memory stays flat.
    pub fn forget_ended_holds(&mut self, time: Timestamp) {
        let known = self.holds.len();
        self.holds.retain(|_, hold| hold.ended.is_none() || time <= hold.until + REMEMBERED);
        self.has_gaps |= self.holds.len() < known;
    }

    /// The hold that `step` names, unless it has ended.
    fn open_hold(&self, step: Step, amount: u64) -> Result<Hold, Outcome> {
        use Outcome::*;
        let Some(&hold) = self.holds.get(&step.id) else {
            let had_ended =
                self.has_gaps && matches!(step.found, AlreadyAccepted | AlreadyRejected | DeadlinePassed);
            return Err(if had_ended { step.found } else { UnknownHold });
        };
        let named = (step.transfer.from, step.transfer.to, amount);
        refuse_if(named != (hold.payer, hold.payee, hold.amount), UnknownHold)?;
        step.check_remembered(hold.until)?;
        match hold.state {
            HoldState::Open => Ok(hold),
            HoldState::Accepted { .. } => Err(AlreadyAccepted),
            HoldState::Rejected { .. } => Err(AlreadyRejected),
            HoldState::Expired => Err(DeadlinePassed),
        }
    }

    /// Gives the whole hold back to its payer.
    fn end_hold(&mut self, step: Step, end: HoldState) {
        let hold = self.holds.get_mut(&step.id).expect("it has been found open");
        (hold.state, hold.ended) = (end, Some(step.block.height));
        let Hold { payer, amount, .. } = *hold;
        self.free(payer, amount);
    }

    /// The model does not count members' shares, so it believes the chain where one may be used up.
    pub(super) fn check_room(&self, step: Step, until: Timestamp) -> Result<(), Outcome> {
        refuse_if(until > step.block.time + LIFE_MAX, Outcome::DeadlineTooFar)?;
        let records =
            || self.holds.len() + self.deals.values().map(|deal| 1 + deal.joined.len()).sum::<usize>();
        refuse_if(step.found == Outcome::TooManyHolds && (self.has_gaps || records() >= ROOM_MIN), step.found)
    }

    pub(super) fn reserve(&mut self, account: AccountId, amount: u64) {
        let account = self.account_mut(account);
        (account.balance, account.held) = (account.balance - amount, account.held + amount);
    }

    pub(super) fn free(&mut self, account: AccountId, amount: u64) {
        let account = self.account_mut(account);
        (account.balance, account.held) = (account.balance + amount, account.held - amount);
    }
}
