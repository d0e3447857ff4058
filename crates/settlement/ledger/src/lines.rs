//! Executes a submission's lines. An operation's rule only checks it and keeps its records. The money then moves by
//! [`LineRef::postings`], so whoever reads a block knows exactly what the ledger did.

use switchyard_types::{
    Action, Build, Content, Digest, HolderCell, Line, LineRef, Operation, Outcome, Transfer,
};

use crate::register::Stamp;
use crate::state::State;

/// A success, or a refusal that has changed nothing.
pub type Verdict = Result<Outcome, Outcome>;

pub fn require(holds: bool, refusal: Outcome) -> Result<(), Outcome> {
    if holds { Ok(()) } else { Err(refusal) }
}

/// What a line's rule needs to know of its submission and its block.
#[derive(Clone, Copy)]
pub struct Occasion {
    pub stamp: Stamp,
    pub is_named: bool,
}

impl State {
    /// Adds one outcome for each line. Unless all are plain, `records` start with the [`Content::record_ids`].
    pub fn execute_lines(
        &mut self,
        content: &Content,
        records: &[Option<Digest>],
        stamp: Stamp,
        outcomes: &mut Vec<Outcome>,
    ) {
        let Action::Lines(lines) = &content.action else {
            return content
                .lines()
                .for_each(|line| outcomes.push(self.settle(line, self.pay(line.transfer))));
        };
        let (occasion, start) = (Occasion { stamp, is_named: content.name.is_some() }, outcomes.len());
        let new_deals = self.new_deals(lines, records, occasion);
        for group in lines.split_inclusive(|line| !line.detail.linked) {
            self.execute_group(group, &records[outcomes.len() - start..], occasion, outcomes);
        }
        if occasion.is_named {
            self.charge_named_holds(lines, &outcomes[start..], stamp.time);
        } else if !new_deals.is_empty() {
            self.charge_new_deals(new_deals, lines, &outcomes[start..], stamp.time);
        }
    }

    /// Either all the lines succeed, or none changes anything.
    fn execute_group(
        &mut self,
        group: &[Line],
        records: &[Option<Digest>],
        occasion: Occasion,
        outcomes: &mut Vec<Outcome>,
    ) {
        let (start, accounts, holds) = (outcomes.len(), self.accounts.mark(), self.holds.mark());
        for (done, (line, record)) in group.iter().zip(records).enumerate() {
            let verdict = self.execute_line(line, record.as_ref().unwrap_or(&Digest::ZERO), occasion);
            outcomes.push(self.settle(line.as_ref(), verdict));
            if verdict.is_err() {
                self.accounts.go_back(&accounts);
                self.holds.go_back(holds);
                group[..done].iter().rev().for_each(|line| self.undo_supply(line));
                outcomes[start..start + done].fill(Outcome::LinkedFailed);
                return outcomes.resize(start + group.len(), Outcome::LinkedFailed);
            }
        }
    }

    /// `id` is that of the line's hold or deal, if it has one.
    fn execute_line(&mut self, line: &Line, id: &Digest, occasion: Occasion) -> Verdict {
        let Line { transfer, detail } = line;
        match &detail.operation {
            Operation::Pay => self.pay(transfer),
            Operation::Hold { until } => self.place_hold(id, line, *until, occasion),
            Operation::Accept { held, .. } => self.accept_hold(id, line, *held, occasion.stamp),
            Operation::Reject { reason, .. } => self.reject_hold(id, line, *reason, occasion.stamp),
            Operation::Join(deal) => self.join_deal(id, deal, transfer, occasion),
            Operation::Cancel(deal) => self.cancel_deal(id, deal, transfer.from, occasion),
            Operation::Issue => self.issue(transfer),
            Operation::Redeem => self.redeem(transfer),
            Operation::Release { .. } => unreachable!("a submission that holds one is malformed"),
        }
    }

    #[inline]
    pub fn settle(&mut self, line: LineRef, verdict: Verdict) -> Outcome {
        let (Ok(outcome) | Err(outcome)) = verdict;
        let [payer, payee] = line.own_postings(outcome);
        self.accounts.post(payer);
        self.accounts.post(payee);
        line.deal_postings(outcome).for_each(|posting| self.accounts.post(posting));
        outcome
    }

    #[inline]
    fn pay(&self, transfer: &Transfer) -> Verdict {
        // The one rule in which the trial version differs.
        if Build::TRIAL.is_some_and(|trial| self.governance.epoch.version >= trial.version) {
            require(transfer.reference != "trial", Outcome::Frozen)?;
        }
        self.check_running(self.check_parties(transfer)?)?;
        self.check_funds(transfer).map(|()| Outcome::Settled)
    }

    /// The payer, if some money may go from it to the payee.
    #[inline(always)]
    pub fn check_parties(&self, transfer: &Transfer) -> Result<HolderCell, Outcome> {
        self.check_ends(transfer, transfer.amount)
    }

    /// The same, if the payee gains only this `credit`.
    #[inline(always)]
    pub fn check_ends(&self, transfer: &Transfer, credit: u64) -> Result<HolderCell, Outcome> {
        let parties = self.accounts.holder(transfer.from).zip(self.accounts.holder(transfer.to));
        let (payer, payee) = parties.ok_or(Outcome::UnknownAccount)?;
        require(transfer.amount > 0, Outcome::ZeroAmount)?;
        require(!self.is_frozen(payer) && !self.is_frozen(payee), Outcome::Frozen)?;
        require(!self.is_restricted(transfer.from, payer, -i128::from(transfer.amount)), Outcome::Frozen)?;
        require(!self.is_restricted(transfer.to, payee, credit.into()), Outcome::Frozen)?;
        require(payer.currency == payee.currency, Outcome::WrongCurrency).map(|()| payer)
    }

    #[inline]
    pub fn check_funds(&self, transfer: &Transfer) -> Result<(), Outcome> {
        require(self.accounts.balance(transfer.from) >= transfer.amount, Outcome::InsufficientFunds)
    }
}
