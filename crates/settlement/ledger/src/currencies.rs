//! Currencies: their supply, their issuers, and their pause after an accepted rollback.

use std::sync::Arc;

use switchyard_types::limits::CURRENCIES_MAX;
use switchyard_types::{
    ACCOUNTS_MAX, Account, AccountId, Action, Content, Currency, CurrencyId, CurrencyMotion, FormatVersion,
    FoundingCurrency, HolderCell, Line, LineRef, Note, Operation, Outcome, Scope, Transfer,
};

use crate::accounts::Accounts;
use crate::lines::{Verdict, require};
use crate::register::Stamp;
use crate::state::State;

/// The currencies of a network that starts with these `accounts`.
pub fn opening_currencies(founding: &[FoundingCurrency], accounts: &Accounts) -> Arc<Vec<Currency>> {
    let totals = accounts.totals();
    if founding.is_empty() {
        return Arc::new(vec![Currency { supply: totals[0], ..Currency::default() }]);
    }
    let open = |(FoundingCurrency { code, exponent, issuer }, supply)| Currency {
        code,
        exponent,
        issuer,
        supply,
        paused: false,
    };
    Arc::new(founding.iter().cloned().zip(totals).map(open).collect())
}

impl State {
    fn currency(&self, id: CurrencyId) -> &Currency {
        &self.currencies[usize::from(id.0)]
    }

    fn currency_mut(&mut self, id: CurrencyId) -> &mut Currency {
        &mut Arc::make_mut(&mut self.currencies)[usize::from(id.0)]
    }

    #[inline]
    pub fn check_running(&self, holder: HolderCell) -> Result<(), Outcome> {
        require(!self.currency(holder.currency).paused && !self.is_suspended(holder), Outcome::Paused)
    }

    /// Whether a line that a pause can stop names an account whose currency is paused. From version 4 on, a claim passes,
    /// and so does a payee in another currency than its payer's, whose line is refused in any case.
    pub fn meets_a_pause(&self, content: &Content) -> bool {
        use Operation::*;
        let is_paused = |id| self.accounts.holder(id).is_some_and(|its| self.currency(its.currency).paused);
        let is_lenient = self.follows(FormatVersion::V4);
        let is_stopped = |line: LineRef| match line.detail.operation {
            Pay | Hold { .. } if is_lenient => is_paused(line.transfer.from),
            _ => line.accounts().any(is_paused),
        };
        self.currencies.iter().any(|currency| currency.paused)
            && !(is_lenient && content.is_claim())
            && content.lines().filter(LineRef::waits_in_a_pause).any(is_stopped)
    }

    /// Whether it needs an account that is suspended. Such an account can only be paid. Even a claim waits, since the thief of a
    /// replaced key could spoil a name by it.
    pub fn meets_a_suspension(&self, content: &Content) -> bool {
        let is_suspended = |account| self.check_resumed(account).is_err();
        let is_stopped = |line: LineRef| {
            line.needs_resumed().any(is_suspended) || line.changes_supply() && self.are_issuers_suspended()
        };
        self.may_suspend_anybody()
            && match content.action {
                Action::Account { account, .. } => is_suspended(account),
                _ => content.lines().any(is_stopped),
            }
    }

    fn check_issuer_resumed(&self, issuer: AccountId) -> Result<(), Outcome> {
        self.check_resumed(issuer).and(require(!self.are_issuers_suspended(), Outcome::Paused))
    }

    fn issued_by(&self, account: AccountId) -> Result<CurrencyId, Outcome> {
        let currency = self.accounts.holder(account).map(|holder| holder.currency);
        currency.filter(|id| self.currency(*id).issuer == Some(account)).ok_or(Outcome::NotIssuer)
    }

    /// A pause stops neither this nor [`Self::redeem`], so that the issuer can put the supply right before it resumes.
    pub fn issue(&mut self, transfer: &Transfer) -> Verdict {
        let id = self.issued_by(transfer.from)?;
        self.check_parties(transfer)?;
        self.check_issuer_resumed(transfer.from)?;
        let supply = self.currency(id).supply.checked_add(transfer.amount).ok_or(Outcome::SupplyFull)?;
        self.currency_mut(id).supply = supply;
        Ok(Outcome::Settled)
    }

    pub fn redeem(&mut self, transfer: &Transfer) -> Verdict {
        let id = self.issued_by(transfer.from)?;
        self.check_ends(transfer, 0)?;
        self.check_issuer_resumed(transfer.from)?;
        self.check_funds(transfer)?;
        self.currency_mut(id).supply -= transfer.amount;
        Ok(Outcome::Settled)
    }

    /// Takes back what a successful line has done to a supply.
    pub fn undo_supply(&mut self, Line { transfer, detail }: &Line) {
        match (&detail.operation, self.issued_by(transfer.from)) {
            (Operation::Issue, Ok(id)) => self.currency_mut(id).supply -= transfer.amount,
            (Operation::Redeem, Ok(id)) => self.currency_mut(id).supply += transfer.amount,
            _ => {}
        }
    }

    /// A rollback may have undone a redemption for which cash has left. Only the issuer can know.
    pub fn pause_currencies(&mut self) {
        Arc::make_mut(&mut self.currencies).iter_mut().for_each(|each| each.paused |= each.issuer.is_some());
    }

    /// Takes a currency from an issuer that a lost block has replaced by the account `successor`. It stays paused until a motion
    /// has named the next. Numbers are never given out twice, so an issuer with a lower one is an earlier one.
    pub fn dismiss_issuer(&mut self, id: CurrencyId, successor: AccountId) {
        if usize::from(id.0) < self.currencies.len()
            && let Some(issuer) = self.currency_mut(id).issuer.take_if(|issuer| *issuer < successor)
        {
            self.governance_mut().suspension.dismissed.insert(id, issuer);
        }
    }

    pub fn resume_currency(&mut self, account: AccountId) -> Verdict {
        let id = self.issued_by(account)?;
        require(
            self.accounts.holder(account).is_some_and(|issuer| !self.is_frozen(issuer)),
            Outcome::Frozen,
        )?;
        self.check_issuer_resumed(account)?;
        self.currency_mut(id).paused = false;
        Ok(Outcome::Settled)
    }

    /// What the motion would come to with enough approvals.
    pub fn weigh_currency(&self, motion: &CurrencyMotion) -> Verdict {
        let (place, known) = (usize::from(motion.currency.0), &self.currencies);
        require(motion.number == self.governance.motions, Outcome::Lapsed)?;
        require(place <= known.len() && place < CURRENCIES_MAX, Outcome::UnknownCurrency)?;
        let fits = match known.get(place).filter(|currency| !currency.code.is_empty()) {
            Some(coded) => (&coded.code, coded.exponent) == (&motion.code, motion.exponent),
            None => known.iter().all(|other| other.code != motion.code),
        };
        require(fits && Currency::is_valid(&motion.code, motion.exponent), Outcome::WrongCurrency)?;
        require(self.committee().has(motion.issuer), Outcome::NotIssuer)?;
        require(self.accounts.count < ACCOUNTS_MAX, Outcome::LedgerFull)?;
        require(!motion.key.is_weak(), Outcome::WeakKey)
            .map(|()| Outcome::Opened(AccountId(self.accounts.count)))
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_currency`] has passed. Its order
    /// stands at `index` in its block.
    pub fn set_currency(&mut self, motion: &CurrencyMotion, stamp: Stamp, index: u32) {
        let &CurrencyMotion { currency, exponent, issuer, key, .. } = motion;
        let issuer = self.accounts.open(Account { currency, ..Account::new(issuer, key, 0) }, 1);
        if usize::from(currency.0) == self.currencies.len() {
            Arc::make_mut(&mut self.currencies).push(Currency::default());
        }
        let dismissed = self.governance_mut().suspension.dismissed.remove(&currency);
        if self.follows(FormatVersion::V4) {
            let before = self.currency(currency).issuer.or(dismissed).map_or(Note::SCOPE, Scope::Account);
            self.take_note(Note::Appointment { issuer }, before, stamp, [(index, Outcome::Opened(issuer))]);
        }
        let currency = self.currency_mut(currency);
        *currency = Currency { code: motion.code.clone(), exponent, issuer: Some(issuer), ..*currency };
        self.governance_mut().motions += 1;
    }
}
