//! The workload's holds, deals, linked lines, issues and fences.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use switchyard_types::*;

use super::Workload;
use crate::chain::*;
use crate::model::Model;

impl Workload {
    pub(super) fn lines(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let first = match self.random.random_range(0..10) {
            0..4 => self.answer(model),
            4..7 => Some(self.deal_line(chain.now, model)),
            _ => None,
        };
        let issuer =
            model.bank.currencies.choose(&mut self.random).unwrap().issuer.filter(|_| self.one_in(3));
        let actor = first
            .as_ref()
            .map(|line| line.as_ref().actor())
            .or(issuer)
            .unwrap_or_else(|| self.account(model));
        let mut lines = Vec::from_iter(first);
        while lines.is_empty() || self.one_in(3) {
            let again = lines.last().filter(|_| self.one_in(5)).cloned();
            lines.push(again.unwrap_or_else(|| self.own_line(actor, chain.now, model)));
        }
        let last = lines.len() - 1;
        lines[..last].iter_mut().for_each(|line| line.detail.linked = !self.one_in(3));
        let needs_name =
            lines.iter().any(|line| matches!(line.detail.operation, Operation::Issue | Operation::Redeem));
        let submission = chain.submission(model.key_of(actor), Action::Lines(lines));
        match needs_name || self.one_in(4) {
            true => named(submission, &format!("job {}", self.sent.len()), 0, 0),
            false => submission,
        }
    }

    fn deadline(&mut self, now: Timestamp) -> Timestamp {
        let seconds =
            *[-1, 0, 1, 3, 10, 10, 30, 30, 30, 300, 301, 32 * 24 * 3600].choose(&mut self.random).unwrap();
        Timestamp(now.0.strict_add_signed(seconds * 1_000_000))
    }

    fn own_line(&mut self, AccountId(actor): AccountId, now: Timestamp, model: &Model) -> Line {
        let amount =
            *[0, 1, 7, 7, 1_000, 1_000, OPENING_BALANCE / 2, u64::MAX].choose(&mut self.random).unwrap();
        let to = self.account(model).0;
        match self.random.random_range(0..8) {
            0 => Line::new(Operation::Issue, transfer(actor, to, amount)),
            1 => Line::new(Operation::Redeem, transfer(actor, actor, amount)),
            2..4 => transfer(actor, to, amount).into(),
            _ => {
                let until = self.deadline(now);
                self.labelled(hold(actor, to, amount, until))
            }
        }
    }

    fn labelled(&mut self, mut line: Line) -> Line {
        line.transfer.reference = "x".repeat(*[0, 0, 1, 35].choose(&mut self.random).unwrap());
        line.detail.tag = self.one_in(2).then_some([u8::from(self.one_in(2)); 16]);
        line.detail.digest = self.one_in(3).then_some(Digest::ZERO);
        line
    }

    /// Accepts or rejects a hold, which may have ended or been forgotten.
    fn answer(&mut self, model: &Model) -> Option<Line> {
        let (bank, may_have_ended) = (&model.bank, self.one_in(3));
        let records = if self.one_in(12) { &bank.forgotten } else { &bank.records };
        let holds = records.values().filter_map(|record| match record.kind {
            HoldKind::Hold { payer, payee, amount, .. } if may_have_ended || record.ended.is_none() => {
                Some((record.id, payer.0, payee.0, amount))
            }
            _ => None,
        });
        let (hold, payer, payee, amount) = holds.choose(&mut self.random)?;
        let held = amount + u64::from(self.one_in(20));
        let (operation, taken) = match *[held, held, held / 2].choose(&mut self.random).unwrap() {
            _ if self.one_in(3) => (Operation::Reject { hold, reason: *b"AC04" }, held),
            taken => (Operation::Accept { hold, held }, taken),
        };
        let line = HoldLabels::of(bank.placings[&hold].0.as_ref()).line(
            operation,
            [payer, payee].map(AccountId),
            taken,
        );
        Some(if self.one_in(6) { self.labelled(line) } else { line })
    }

    fn deal_line(&mut self, now: Timestamp, model: &Model) -> Line {
        if self.deals.is_empty() || self.one_in(6) {
            let mut accounts = std::collections::BTreeSet::new();
            while accounts.len() < 2 || self.one_in(3) {
                accounts.insert(self.account(model));
            }
            let party = |account| Party { account, net: self.random.random_range(-3..=3) * 100 };
            let mut parties: Vec<_> = accounts.into_iter().map(party).collect();
            parties[0].net -= parties.iter().map(|party| party.net).sum::<i128>();
            let deal = Deal { nonce: self.random.random(), until: self.deadline(now), parties };
            self.deals.push(deal);
        }
        let age = if self.one_in(6) { self.random.random_range(0..self.deals.len()) } else { 0 };
        let deal = self.deals[self.deals.len() - 1 - age].clone();
        let party = deal.parties.choose(&mut self.random).unwrap().account.0;
        if self.one_in(8) { cancel(&deal, party) } else { join(&deal, party) }
    }

    pub(super) fn account_order(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let paused = model.bank.currencies.iter().filter(|currency| currency.paused).choose(&mut self.random);
        let account = paused.and_then(|currency| currency.issuer).unwrap_or_else(|| self.account(model));
        let order = match paused.is_some() || self.one_in(4) {
            true => AccountOrder::ResumeCurrency,
            false => AccountOrder::RaiseFence { number: self.random.random_range(0..4) },
        };
        chain.submission(model.key_of(account), Action::Account { account, order })
    }

    pub(super) fn currency_motion(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let currency = self.random.random_range(0..4);
        let motion = CurrencyMotion {
            number: model.header.motions + u64::from(self.one_in(8)),
            currency: CurrencyId(currency),
            code: ["EUR", "USD", "CHF", "GBP", "eur"][usize::from(currency) + usize::from(self.one_in(6))]
                .into(),
            exponent: 2,
            issuer: ValidatorId(self.random.random_range(0..=MEMBERS)),
            key: if self.one_in(10) { WEAK_KEY } else { key(self.random.random()) },
        };
        chain.order(1, MemberOrder::SetCurrency(chain.approved(motion, if self.one_in(8) { 2 } else { 3 })))
    }
}
