//! A message that gives only a `TxId` may mean a payment that has a UETR too, and that therefore has another tag. The chain lacks
//! that `TxId`, so the inbox keeps an index of it.

use rusqlite::{Transaction, params};
use switchyard_iso20022::mention::Mention;
use switchyard_iso20022::message::{Form, Instruction, Message, Origin, decode};
use switchyard_iso20022::xml::Rules;
use switchyard_types::encode;

use super::agreement::MentionAgreement;
use super::canonical::Proved;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::database;
use crate::problem::{Result, require};
use crate::service::Adapter;

/// The `TxId` under which the inbox lists a payment.
pub fn indexed_id(Instruction { summary, .. }: &Instruction) -> Option<String> {
    let has_both = summary.ids.uetr.is_some() && !summary.ids.transaction.is_empty();
    (has_both && !matches!(summary.form, Form::Return(_))).then(|| summary.ids.transaction.clone())
}

/// Lists the messages up to the `last` that release 0.9.0 has stored since the previous call. It listed only holds.
pub fn complete_index(transaction: &Transaction, last: i64) -> rusqlite::Result<()> {
    let mut unlisted = transaction.prepare(
        "SELECT number, line, message FROM letters LEFT JOIN details USING (number)
         WHERE number > (SELECT coalesce(max(number), 0) FROM details_until) AND transaction_id IS NULL
           AND instr(message, '<TxId') AND instr(message, '<UETR')",
    )?;
    let mut list = transaction
        .prepare("INSERT INTO details VALUES (?1, NULL, ?2) ON CONFLICT DO UPDATE SET transaction_id = ?2")?;
    let mut rows = unlisted.query([])?;
    while let Some(row) = rows.next()? {
        if let Some(id) = stored_id(row.get_ref(2)?.as_str()?) {
            let payer = database::decode::<Proved>(row, 1)?.booked.line.transfer.from;
            list.execute(params![row.get::<_, i64>(0)?, encode(&(payer, id))])?;
        }
    }
    transaction.execute_batch("DELETE FROM details_until")?;
    transaction.execute("INSERT INTO details_until VALUES (?)", [last]).map(drop)
}

/// The [`indexed_id`] of a message's text.
pub fn stored_id(message: &str) -> Option<String> {
    let read = decode(message.as_bytes(), Rules::Present, &mut Origin::default());
    let Ok(Message::Payments(all)) = read else { return None };
    indexed_id(all.first()?)
}

impl Adapter {
    /// Requires that `mention` fits no payment with a UETR as well as it fits `booked`, among those that it `may_mean`. They
    /// may be between any other accounts of the same banks.
    pub(super) async fn require_no_namesake(
        &self,
        caller: &Caller,
        mention: &Mention,
        booked: &Booked,
        may_mean: impl Fn(&Booked) -> bool,
    ) -> Result<()> {
        if mention.ids.uetr.is_some() {
            return Ok(());
        }
        let (directory, transfer, mut others) = (&self.iso.directory(), &booked.line.transfer, Vec::new());
        for payer in directory.accounts_beside(transfer.from) {
            others.extend(self.iso.inbox.with_transaction_id(payer, &mention.ids.transaction)?);
        }
        for other in others.into_iter().filter(|other| may_mean(&other.booked)) {
            let evidence = self.evidence(other.booked).await?;
            let line = &evidence.booked.line;
            let fits = mention.fits_line(line)
                && caller.lists(line.transfer.to)
                && directory.accounts_beside(transfer.to).contains(&line.transfer.to)
                && mention.fits_money(line.transfer.amount, self.unit_of(&line.transfer).await?)
                && mention.fits_message(directory, &evidence);
            require!(
                !fits,
                Incomplete,
                "a payment with a UETR has this TxId too, so give OrgnlMsgId or OrgnlUETR"
            );
        }
        Ok(())
    }
}
