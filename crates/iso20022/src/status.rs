//! Writes pacs.002.
//!
//! | Reason | Means | Reason | Means |
//! |---|---|---|---|
//! | `AB05` | The payee did not answer in time. | `AM10`, `AM18` | A control total or `NbOfTxs` is wrong. |
//! | `AC03`, `AC06` | An account is unknown, or frozen. | `AM12`, `AM01` | The amount is no number, or is zero. |
//! | `AG01` | The paying account is not yours. | `CH20` | The amount has too many decimals. |
//! | `AM03` | The currency is wrong. | `CH21`, `FF01` | An element is missing, or the format is wrong. |
//! | `AM04` | The payer has too little. | `DT01` | `IntrBkSttlmDt` is no date, or is still to come. |
//! | `AM05` | A different payment has this key. | `NOOR` | A return's original is not known. |
//! | `AM09` | A return exceeds its original, an answer names another amount, or the payee's directory differs. | `RC01` | A bank is not in the directory. |
//! | `AG03` | The message does not ask for a payment through this network. | `TM01` | Its time limit has passed. |

use switchyard_types::Timestamp;

use crate::date::show;
use crate::message::{Ids, Origin};
use crate::money::Unit;
use crate::xml::Writer;

const NOTE_CHARACTERS_MAX: usize = 105;
const NOTES_MAX: usize = 3;
const REPEAT: &str = "This repeats an earlier message, and has moved no more money.";

/// What is reported of one transaction.
#[derive(Default)]
pub struct Status {
    /// Empty if the request has failed, which says nothing about the payment.
    pub code: &'static str,
    pub reason: String,
    pub notes: Vec<String>,
    pub amount: Option<(u64, Unit)>,
    /// The height and the index of the line that has decided it.
    pub place: String,
    pub settled_at: Option<Timestamp>,
}

pub struct Transaction {
    /// The payment's own message, if this is the reply to another.
    pub origin: Origin,
    pub ids: Ids,
    pub status: Status,
}

impl Status {
    /// Of a payment that is on the chain, as the access log names it.
    pub fn outcome(&self) -> &'static str {
        if self.code == "RJCT" { "rejected" } else { "ok" }
    }

    pub fn repeated(mut self, is_repeat: bool) -> Self {
        self.notes.extend(is_repeat.then(|| REPEAT.into()));
        self
    }

    fn write(&self, element: &str, out: &mut Writer) {
        out.leaf(element, self.code);
        if !self.notes.is_empty() {
            out.nest("StsRsnInf", |out| {
                out.leaf("Rsn/Cd", &self.reason);
                for note in &self.notes {
                    let note = Vec::from_iter(note.chars().take(NOTES_MAX * NOTE_CHARACTERS_MAX));
                    note.chunks(NOTE_CHARACTERS_MAX)
                        .for_each(|part| out.leaf("AddtlInf", &String::from_iter(part)));
                }
            });
        }
    }

    /// Of a whole message of payments.
    pub fn of_group(transactions: &[Transaction]) -> Self {
        let mut codes = transactions.iter().map(|one| one.status.code);
        let code = match transactions[0].status.code {
            first if codes.clone().all(|code| code == first) => first,
            _ if codes.any(|code| code == "PDNG") => "PDNG",
            _ => "PART",
        };
        Self { code, ..Self::default() }
    }
}

pub fn report(origin: &Origin, group: &Status, transactions: &[Transaction]) -> String {
    Writer::document("pacs.002.001.10", "FIToFIPmtStsRpt", |out| {
        write_header(out);
        out.nest("OrgnlGrpInfAndSts", |out| {
            write_origin(origin, out);
            group.write("GrpSts", out);
        });
        transactions.iter().for_each(|one| out.nest("TxInfAndSts", |out| write_transaction(one, out)));
    })
}

fn write_origin(Origin { id, name }: &Origin, out: &mut Writer) {
    for (element, text) in [("OrgnlMsgId", id), ("OrgnlMsgNmId", name)] {
        out.leaf(element, if text.is_empty() { "NOTPROVIDED" } else { text });
    }
}

fn write_transaction(Transaction { origin, ids, status }: &Transaction, out: &mut Writer) {
    if !origin.id.is_empty() {
        out.nest("OrgnlGrpInf", |out| write_origin(origin, out));
    }
    out.leaf("OrgnlInstrId", &ids.instruction);
    out.leaf("OrgnlEndToEndId", &ids.end_to_end);
    out.leaf("OrgnlTxId", &ids.transaction);
    out.leaf("OrgnlUETR", &ids.uetr.map(|uetr| uetr.to_string()).unwrap_or_default());
    status.write("TxSts", out);
    out.leaf("FctvIntrBkSttlmDt/DtTm", &status.settled_at.map(show).unwrap_or_default());
    out.leaf("ClrSysRef", &status.place);
    if let Some((amount, unit)) = status.amount {
        out.nest("OrgnlTxRef", |out| write_amount("IntrBkSttlmAmt", amount, unit, out));
    }
}

/// Returns the new message's id.
pub fn write_header(out: &mut Writer) -> String {
    let id = hex::encode(rand::random::<[u8; 16]>());
    out.nest("GrpHdr", |out| {
        out.leaf("MsgId", &id);
        out.leaf("CreDtTm", &format!("{:.6}", jiff::Timestamp::now()));
    });
    id
}

pub fn write_amount(element: &str, amount: u64, unit: Unit, out: &mut Writer) {
    out.open(element, [("Ccy", unit.code())]);
    out.text(&unit.show(amount));
    out.close(element);
}
