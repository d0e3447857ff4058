//! A member's opening accounts, as a file.

use switchyard_types::PublicKey;

use crate::user::money_file::{Columns, Layout, Row};
use crate::user::values;

pub struct OpeningAccount {
    pub key: PublicKey,
    pub balance: u64,
}

pub struct AccountsFile;

impl Layout for AccountsFile {
    type Record = OpeningAccount;

    const REQUIRED: &[&str] = &["key", "balance"];
    const IS_NUMBERED: bool = true;

    fn records(&self) -> &'static str {
        "accounts"
    }

    fn resembles_a_row(text: &str) -> bool {
        text.split(|c: char| !c.is_ascii_hexdigit()).any(|word| word.parse::<PublicKey>().is_ok())
    }

    fn take_header(&mut self, _: &Row) -> Result<&'static [&'static str], String> {
        Ok(&[])
    }

    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(OpeningAccount, u64)>, String> {
        // The genesis as a whole is checked for weak keys.
        let key = |text: &str| text.parse().map_err(|_| "a public key is 64 hexadecimal digits".into());
        let (key, balance) = (columns.get(row, "key", key)?, columns.get(row, "balance", values::balance)?);
        Ok(Some((OpeningAccount { key, balance }, balance)))
    }
}
