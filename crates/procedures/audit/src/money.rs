//! Whether each currency's balances and held amounts add up to its supply.

use serde_json::{Value, json};
use switchyard_replica::AnyLedger;
use switchyard_types::{AccountId, Currency, CurrencyId, Posting};
use switchyard_user_io::currencies::label;
use switchyard_user_io::values::{wide, with_texts};

pub struct Money {
    id: CurrencyId,
    currency: Currency,
    balances: u128,
    held: u128,
}

impl Money {
    /// As it was before the `later` postings. A chain that has not reached version 3 has no currencies.
    pub fn count(ledger: &AnyLedger, later: &[Posting]) -> Vec<Self> {
        let Ok(ledger) = ledger.live() else { return Vec::new() };
        let proof = ledger.currencies(ledger.certified().height).expect("the certified height is readable");
        let start = |(id, currency)| Self { id: CurrencyId(id), currency, balances: 0, held: 0 };
        let mut all: Vec<_> = (0..).zip(proof.currencies).map(start).collect();
        for account in (0..ledger.accounts()).filter_map(|id| ledger.account(AccountId(id))) {
            let money = &mut all[usize::from(account.currency.0)];
            money.balances += u128::from(account.balance);
            money.held += u128::from(account.held);
        }
        for &Posting { account, balance, held } in later.iter().rev() {
            let account = ledger.account(account).expect("the ledger has made that posting");
            let money = &mut all[usize::from(account.currency.0)];
            money.balances = money.balances.wrapping_sub(balance as u128);
            money.held = money.held.wrapping_sub(held as u128);
            money.currency.supply = money.currency.supply.wrapping_sub((balance + held) as u64);
        }
        all
    }

    pub fn problem(&self) -> Option<String> {
        (self.balances + self.held != self.currency.supply.into())
            .then(|| format!("money does not add up in {}", self.text()))
    }

    pub fn text(&self) -> String {
        let Self { id, currency: Currency { code, supply, .. }, balances, held } = self;
        format!("{}: a supply of {supply}, with {balances} in balances and {held} held", label(*id, code))
    }

    fn json(&self) -> Value {
        let Self { currency: Currency { code, supply, .. }, balances, held, .. } = self;
        let json = json!({"code": code, "supply": supply, "balances": wide(*balances), "held": wide(*held)});
        with_texts(json, &["supply", "balances", "held"])
    }
}

impl serde::Serialize for Money {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.json().serialize(serializer)
    }
}
