//! A member's opening accounts, as a file.

use switchyard_types::{Account, CurrencyId, FoundingCurrency, PublicKey, ValidatorId};
use switchyard_user_io::values;

use crate::money_file::{Columns, Layout, Row};

pub struct AccountsFile<'a> {
    pub member: ValidatorId,
    /// Those of the genesis. With several, each row must name its own.
    pub currencies: &'a [FoundingCurrency],
}

impl AccountsFile<'_> {
    fn currency(&self, code: &str) -> Result<CurrencyId, String> {
        let codes = self.currencies.iter().map(|currency| &currency.code[..]);
        match codes.clone().position(|known| known == code) {
            Some(number) => Ok(CurrencyId(number as u8)),
            None if code.is_empty() && codes.len() == 1 => Ok(CurrencyId(0)),
            None => Err(format!(
                "each account needs one of the currencies {}",
                codes.collect::<Vec<_>>().join(", ")
            )),
        }
    }
}

impl Layout for AccountsFile<'_> {
    type Record = Account;

    const REQUIRED: &'static [&'static str] = &["key", "balance"];
    const IS_NUMBERED: bool = true;

    fn records(&self) -> &'static str {
        "accounts"
    }

    fn resembles_a_row(text: &str) -> bool {
        text.split(|c: char| !c.is_ascii_hexdigit()).any(|word| word.parse::<PublicKey>().is_ok())
    }

    fn take_header(&mut self, _: &Row) -> Result<&'static [&'static str], String> {
        Ok(if self.currencies.is_empty() { &[] } else { &["currency"] })
    }

    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(Account, u64)>, String> {
        // The genesis as a whole is checked for weak keys.
        let key = |text: &str| text.parse().map_err(|_| "a public key is 64 hexadecimal digits".into());
        let (key, balance) = (columns.get(row, "key", key)?, columns.get(row, "balance", values::balance)?);
        let currency = match self.currencies {
            [] => CurrencyId(0),
            _ => columns.get(row, "currency", |code| self.currency(code))?,
        };
        Ok(Some((Account { currency, ..Account::new(self.member, key, balance) }, balance)))
    }
}
