//! One line of a receipt, in words and as JSON.

use serde_json::{Value, json};
use switchyard_types::{Digest, LineRef, Operation, Outcome, Party, Transfer};
use switchyard_user_io::values::{show_reason, show_tag, show_time, signed, with_texts};

pub struct ShownLine<'a> {
    pub line: LineRef<'a>,
    pub outcome: Outcome,
    /// The id of its hold or its deal. A new hold lacks it if the line is a rerun's, whose deadline then counts for nothing.
    pub record: Option<Digest>,
}

impl ShownLine<'_> {
    pub fn text(&self) -> String {
        let (Transfer { from, to, amount, reference }, detail) = (self.line.transfer, self.line.detail);
        let payment = format!("{amount} from account {from} to account {to}");
        let mut text = match (&detail.operation, self.record) {
            (Operation::Pay, _) => payment,
            (Operation::Hold { until }, Some(id)) => {
                format!("hold {id} of {payment}, until {}", show_time(*until))
            }
            (Operation::Hold { .. }, None) => format!("a hold of {payment}"),
            (Operation::Accept { hold, held }, _) => format!("{payment}, out of the {held} in hold {hold}"),
            (Operation::Reject { hold, reason }, _) => {
                format!("the payee rejects hold {hold} of {payment}, with reason {}", show_reason(reason))
            }
            (Operation::Release { hold }, _) => {
                format!("{amount} goes back to account {from}, since {hold} has ended unpaid")
            }
            (Operation::Join(deal), _) => {
                format!("account {from} joins deal {}, with a debit of {amount}", deal.id())
            }
            (Operation::Cancel(deal), _) => format!("account {from} cancels deal {}", deal.id()),
            (Operation::Issue, _) => format!("account {from} issues {amount} to account {to}"),
            (Operation::Redeem, _) => format!("account {from} redeems {amount}"),
        };
        text.extend((!reference.is_empty()).then(|| format!(", reference {reference:?}")));
        let relation = if detail.is_return { "returning" } else { "tag" };
        text.extend(detail.tag.map(|tag| format!(", {relation} {}", show_tag(&tag))));
        text.extend(detail.digest.map(|digest| format!(", digest {digest}")));
        if let (Operation::Join(deal), Outcome::Settled) = (&detail.operation, self.outcome) {
            text.extend(
                deal.parties.iter().map(|Party { account, net }| format!("\n  account {account}: {net:+}")),
            );
        }
        text
    }

    pub fn json(&self) -> Value {
        let (Transfer { from, to, amount, reference }, detail) = (self.line.transfer, self.line.detail);
        let mut json = json!({
            "from": from, "to": to, "amount": amount, "reference": reference, "status": self.outcome.name(),
            "operation": detail.operation.name(), "hold": self.record, "tag": detail.tag.as_ref().map(show_tag),
            "digest": detail.digest, "return": detail.is_return, "linked": detail.linked,
        });
        match &detail.operation {
            Operation::Hold { until } => json["until"] = json!(self.record.map(|_| show_time(*until))),
            Operation::Accept { held, .. } => {
                json["held"] = json!(held);
                json = with_texts(json, &["held"]);
            }
            Operation::Reject { reason, .. } => json["reason"] = show_reason(reason).into(),
            Operation::Join(deal) | Operation::Cancel(deal) => {
                json["parties"] = deal.parties.iter().map(party_json).collect()
            }
            Operation::Pay | Operation::Release { .. } | Operation::Issue | Operation::Redeem => {}
        }
        with_texts(json, &["amount"])
    }
}

pub fn party_json(party: &Party) -> Value {
    with_texts(json!({"account": party.account, "net": signed(party.net)}), &["net"])
}
