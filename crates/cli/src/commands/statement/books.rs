//! The rows of a statement, and the balances that they must add up to.

use serde_json::{Value, json};
use switchyard_client::{Movement, is_claim};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::table::{Table, Untrusted};
use crate::user::values::{show_time, wide};

const COLUMNS: [&str; 11] =
    ["kind", "time", "height", "index", "id", "from", "to", "amount", "status", "reference", "balance"];
/// Rows are handed over in pieces of about this size.
const PIECE_BYTES: usize = 64 << 10;

/// The holder's balances after the last block before a moment.
pub struct Position {
    pub time: Timestamp,
    pub height: Height,
    /// One for each of the holder's accounts.
    pub balances: Vec<u64>,
}

impl Position {
    /// Money is conserved, so the sum fits.
    fn total(&self) -> u64 {
        self.balances.iter().sum()
    }
}

pub struct Books<'a> {
    accounts: &'a [AccountId],
    /// Signed and wide, so that movements that do not add up are reported and do not overflow.
    balances: Vec<i128>,
    opening: i128,
    debited: i128,
    credited: i128,
    debits: u64,
    credits: u64,
    refusals: u64,
    table: Table,
}

impl<'a> Books<'a> {
    pub fn open(accounts: &'a [AccountId], opening: &Position) -> Self {
        let mut books = Self {
            accounts,
            balances: opening.balances.iter().map(|balance| i128::from(*balance)).collect(),
            opening: opening.total().into(),
            debited: 0,
            credited: 0,
            debits: 0,
            credits: 0,
            refusals: 0,
            table: Table::new(&COLUMNS),
        };
        books.write_position("opening", opening);
        books
    }

    /// A transfer between two of the holder's accounts is both a debit and a credit.
    pub fn enter(&mut self, movement: Movement) {
        let place = |account| self.accounts.binary_search(&account).ok();
        let (payer, payee) = (place(movement.transfer.from), place(movement.transfer.to));
        let amount = i128::from(movement.transfer.amount);
        if !movement.outcome.is_success() {
            if payer.or(payee).is_some() && !is_claim(movement.transfer) {
                self.refusals += 1;
                self.write("refused", movement);
            }
            return;
        }
        if let Some(payer) = payer {
            self.balances[payer] -= amount;
            (self.debited, self.debits) = (self.debited + amount, self.debits + 1);
            self.write("debit", movement);
        }
        if let Some(payee) = payee {
            self.balances[payee] += amount;
            (self.credited, self.credits) = (self.credited + amount, self.credits + 1);
            self.write("credit", movement);
        }
    }

    fn write(&mut self, kind: &str, Movement { header, index, id, transfer, outcome }: Movement) {
        let Transfer { from, to, amount, reference } = transfer;
        let (time, balance) = (show_time(header.time), self.opening + self.credited - self.debited);
        self.table.push((
            kind,
            time,
            header.height,
            index,
            id.to_string(),
            from,
            to,
            amount,
            outcome.name(),
            Untrusted(reference),
            balance,
        ));
    }

    fn write_position(&mut self, kind: &str, position: &Position) {
        self.table.push((kind, show_time(position.time), position.height, [""; 7], position.total()));
    }

    /// The rows so far, once there are enough to be worth a write.
    pub fn take_piece(&mut self) -> Option<String> {
        (self.table.bytes() >= PIECE_BYTES)
            .then(|| std::mem::replace(&mut self.table, Table::headless()).into_text())
    }

    /// The last rows, and the totals. Fails unless the movements have taken every account to its closing balance.
    pub fn close(mut self, opening: &Position, closing: &Position) -> Result<(String, Value), Failure> {
        if !self.balances.iter().copied().eq(closing.balances.iter().map(|balance| i128::from(*balance))) {
            return Err(Failure::refused(
                "wrong",
                "the movements that validators list do not add up to the balances",
            ));
        }
        self.write_position("closing", closing);
        let totals = json!({
            "opening_balance": opening.total(), "opening_height": opening.height,
            "closing_balance": closing.total(), "closing_height": closing.height, "complete": true,
            "debited": wide(self.debited.unsigned_abs()), "credited": wide(self.credited.unsigned_abs()),
            "debits": self.debits, "credits": self.credits, "refusals": self.refusals,
        });
        Ok((self.table.into_text(), totals))
    }
}
