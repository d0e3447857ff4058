//! Writes camt.053 and camt.054. They list only debits and credits, since a hold books nothing.

use switchyard_client::{Row, now};
use switchyard_types::{AccountId, EffectKind};

use super::xml::Writer;
use crate::books::statement::Statement;
use crate::money::Unit;
use crate::tag::Tag;
use crate::time;

pub fn statement(Statement { account, unit, opening, closing, rows }: &Statement) -> String {
    let balances = [
        ("OPBD", opening.time, opening.money.balance + opening.money.held),
        ("CLBD", closing.time, closing.money.balance + closing.money.held),
        ("CLAV", closing.time, closing.money.balance),
    ];
    Writer::document("camt.053.001.08", "BkToCstmrStmt", |out| {
        let id = write_header(out);
        out.nest("Stmt", |out| {
            out.leaf("Id", &id);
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
            rows.iter().for_each(|row| write_entry(row, *unit, out));
        });
    })
}

pub fn notification<'a>(account: AccountId, unit: Unit, rows: impl Iterator<Item = &'a Row>) -> String {
    Writer::document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", |out| {
        let id = write_header(out);
        out.nest("Ntfctn", |out| {
            out.leaf("Id", &id);
            write_account(account, unit, out);
            rows.for_each(|row| write_entry(row, unit, out));
        });
    })
}

/// Returns the new message's id.
pub fn write_header(out: &mut Writer) -> String {
    let id = hex::encode(rand::random::<[u8; 16]>());
    out.nest("GrpHdr", |out| {
        out.leaf("MsgId", &id);
        out.leaf("CreDtTm", &time::show(now()));
    });
    id
}

pub fn write_amount(element: &str, amount: u64, unit: Unit, out: &mut Writer) {
    out.open(element, [("Ccy", unit.code())]);
    out.text(&unit.show(amount));
    out.close(element);
}

fn write_account(account: AccountId, unit: Unit, out: &mut Writer) {
    out.nest("Acct", |out| {
        out.leaf("Id/Othr/Id", &account.to_string());
        out.leaf("Ccy", unit.code());
    });
}

fn write_entry(Row { height, time, index, line, effect, .. }: &Row, unit: Unit, out: &mut Writer) {
    let side = match effect.kind {
        EffectKind::Debit => "DBIT",
        EffectKind::Credit => "CRDT",
        _ => return,
    };
    let ((from, to), tag, time) = (line.as_ref().ends(effect), line.detail.tag.map(Tag), time::show(*time));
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
            out.nest("Refs", |out| {
                out.leaf("EndToEndId", &line.transfer.reference);
                match tag {
                    Some(tag) if tag.is_uetr() => out.leaf("UETR", &tag.to_string()),
                    Some(tag) => out.leaf("TxId", &hex::encode(tag.0)),
                    None => {}
                }
            });
            out.nest("RltdPties", |out| {
                out.leaf("DbtrAcct/Id/Othr/Id", &from.to_string());
                out.leaf("CdtrAcct/Id/Othr/Id", &to.to_string());
            });
        });
    });
}
