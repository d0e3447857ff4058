//! Writes camt.053 and camt.054. They list only debits and credits, since a hold books nothing.

use switchyard_client::Row;
use switchyard_iso20022::message::Ids;
use switchyard_iso20022::xml::Writer;
use switchyard_types::{AccountId, EffectKind, Line};

use super::status::{write_amount, write_header};
use crate::books::booked::Booked;
use crate::books::labels::Placings;
use crate::books::statement::Statement;
use crate::money::Unit;
use crate::paying::mark;
use crate::problem::Result;
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

impl Adapter {
    /// For each row, the ids in its message, if the line may lack some of them and the adapter knows more.
    pub(super) async fn ids_of(&self, rows: &[Row], placings: &Placings) -> Result<Vec<Option<Ids>>> {
        let mut all = Vec::new();
        for row in rows {
            let (tag, mut first) =
                (Tag(row.line.detail.tag.unwrap_or_default()), placings.behind(row).cloned());
            if lacks_hold(row, placings) {
                first = self
                    .iso
                    .inbox
                    .with_tag(tag)?
                    .into_iter()
                    .map(|its| its.booked)
                    .find(|its| its.hold == row.hold);
            }
            // Only the mark of the payer's line shows that its tag is a UETR. Release 0.7.0 has set none.
            let lacks_line = first.is_none() && lacks_hold(row, placings);
            let first = first.unwrap_or_else(|| Booked::from(row.clone()));
            let is_uetr = mark::is_marked(&first.id.0) && !mark::lacks_uetr(first.id);
            let is_in_doubt = lacks_line || first.has_message() && !is_uetr;
            all.push(match self.text_of(&first)? {
                Some(text) if !may_be_cut(&row.line) && text.contains(&tag.to_string()) => None,
                _ => self.evidence(first).await?.message.map(|message| message.ids).or_else(|| {
                    is_in_doubt
                        .then(|| Ids { end_to_end: whole_reference(&row.line).into(), ..Ids::default() })
                }),
            });
            tokio::task::consume_budget().await;
        }
        Ok(all)
    }

    /// The holds behind these rows of an account's feed. It reads that of a message from the chain if it is older than the index.
    pub(super) async fn placings_in_feed(&self, account: AccountId, rows: &mut [Row]) -> Result<Placings> {
        let placings = self.placings(&*rows)?;
        match rows.iter().find(|row| lacks_hold(row, &placings)).map(|row| row.time) {
            Some(since) => {
                Ok(self.in_time(self.label_statement(account, since, rows)).await.unwrap_or(placings))
            }
            None => Ok(placings),
        }
    }
}

/// Whether `row` answers the hold of a message, and that hold's line has not been found.
fn lacks_hold(row: &Row, placings: &Placings) -> bool {
    row.line.detail.digest.is_some() && placings.lacks(row)
}

fn may_be_cut(Line { transfer, detail }: &Line) -> bool {
    detail.digest.is_some() && Ids::may_be_cut(&transfer.reference)
}

fn whole_reference(line: &Line) -> &str {
    if may_be_cut(line) { "" } else { &line.transfer.reference }
}

/// `ids` is what [`Adapter::ids_of`] gives.
pub fn statement(
    Statement { account, unit, opening, closing, rows, .. }: &Statement,
    ids: &[Option<Ids>],
    sequence: Option<u32>,
) -> String {
    let balances = [
        ("OPBD", opening.time, opening.money.balance + opening.money.held),
        ("CLBD", closing.time, closing.money.balance + closing.money.held),
        ("CLAV", closing.time, closing.money.balance),
    ];
    Writer::document("camt.053.001.08", "BkToCstmrStmt", |out| {
        let id = write_header(out);
        out.nest("Stmt", |out| {
            out.leaf("Id", &id);
            out.leaf("ElctrncSeqNb", &sequence.map(|number| number.to_string()).unwrap_or_default());
            out.nest("FrToDt", |out| {
                out.leaf("FrDtTm", &time::show(opening.time));
                out.leaf("ToDtTm", &time::show(closing.time));
            });
            write_account(*account, *unit, out);
            for (code, time, amount) in balances {
                out.nest("Bal", |out| {
                    out.leaf("Tp/CdOrPrtry/Cd", code);
                    write_amount("Amt", amount, *unit, out);
                    out.leaf("CdtDbtInd", "CRDT");
                    out.leaf("Dt/DtTm", &time::show(time));
                });
            }
            out.nest("TxsSummry", |out| write_totals(rows, *unit, out));
            rows.iter().zip(ids).for_each(|(row, ids)| write_entry(row, ids.as_ref(), *unit, out));
        });
    })
}

fn write_totals(rows: &[Row], unit: Unit, out: &mut Writer) {
    let [credits, debits] = [EffectKind::Credit, EffectKind::Debit].map(|kind| {
        let amounts =
            rows.iter().filter(|row| row.effect.kind == kind).map(|row| u128::from(row.effect.amount));
        (amounts.clone().count(), amounts.sum::<u128>())
    });
    let write = |(count, sum): (usize, u128), out: &mut Writer| {
        out.leaf("NbOfNtries", &count.to_string());
        out.leaf("Sum", &unit.show(sum));
    };
    out.nest("TtlNtries", |out| {
        write((credits.0 + debits.0, credits.1 + debits.1), out);
        out.nest("TtlNetNtry", |out| {
            out.leaf("Amt", &unit.show(credits.1.abs_diff(debits.1)));
            out.leaf("CdtDbtInd", if credits.1 >= debits.1 { "CRDT" } else { "DBIT" });
        });
    });
    out.nest("TtlCdtNtries", |out| write(credits, out));
    out.nest("TtlDbtNtries", |out| write(debits, out));
}

pub fn notification(account: AccountId, unit: Unit, rows: &[Row], ids: &[Option<Ids>]) -> String {
    Writer::document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", |out| {
        let id = write_header(out);
        out.nest("Ntfctn", |out| {
            out.leaf("Id", &id);
            write_account(account, unit, out);
            rows.iter().zip(ids).for_each(|(row, ids)| write_entry(row, ids.as_ref(), unit, out));
        });
    })
}

fn write_account(account: AccountId, unit: Unit, out: &mut Writer) {
    out.nest("Acct", |out| {
        out.leaf("Id/Othr/Id", &account.to_string());
        out.leaf("Ccy", unit.code());
    });
}

fn write_entry(
    Row { height, time, index, line, effect, .. }: &Row,
    ids: Option<&Ids>,
    unit: Unit,
    out: &mut Writer,
) {
    let side = match effect.kind {
        EffectKind::Debit => "DBIT",
        EffectKind::Credit => "CRDT",
        _ => return,
    };
    let ((from, to), time) = (line.as_ref().ends(effect), time::show(*time));
    out.nest("Ntry", |out| {
        write_amount("Amt", effect.amount, unit, out);
        out.leaf("CdtDbtInd", side);
        out.leaf("Sts/Cd", "BOOK");
        out.leaf("BookgDt/DtTm", &time);
        out.leaf("ValDt/DtTm", &time);
        out.leaf("AcctSvcrRef", &format!("{height}/{index}"));
        out.leaf(
            "BkTxCd/Prtry/Cd",
            if line.detail.is_return { "return" } else { line.detail.operation.name() },
        );
        out.nest("NtryDtls/TxDtls", |out| {
            out.nest("Refs", |out| write_references(line, ids, out));
            out.nest("RltdPties", |out| {
                out.leaf("DbtrAcct/Id/Othr/Id", &from.to_string());
                out.leaf("CdtrAcct/Id/Othr/Id", &to.to_string());
            });
        });
    });
}

fn write_references(line: &Line, ids: Option<&Ids>, out: &mut Writer) {
    out.leaf("EndToEndId", ids.map_or(whole_reference(line), |ids| &ids.end_to_end));
    match (ids.filter(|ids| ids.uetr.is_none()), line.detail.tag.map(Tag)) {
        (Some(ids), _) => out.leaf("TxId", &ids.transaction),
        (None, Some(tag)) if tag.is_uetr() => out.leaf("UETR", &tag.to_string()),
        (None, Some(tag)) => out.leaf("TxId", &hex::encode(tag.0)),
        (None, None) => {}
    }
}
