//! Lines of every kind: how they are signed, their receipts, and the receipt of one line.

use std::time::Duration;

use serde_json::{Value, json};
use switchyard_types::*;

use super::write::{hex_of, settle};
use super::{bytes, cases, genesis, vectors};
use crate::chain::*;

/// A plain payment has only the fields of its transfer.
pub fn describe(line: LineRef) -> Value {
    let (Transfer { from, to, amount, reference }, detail) = (line.transfer, line.detail);
    let mut fields = json!({"from": from, "to": to, "amount": amount, "reference": reference});
    let arguments = match &detail.operation {
        _ if line.is_plain() => return fields,
        Operation::Pay | Operation::Issue | Operation::Redeem => json!({}),
        Operation::Hold { until } => json!({"until": until}),
        Operation::Accept { hold, held } => json!({"hold": hold, "held": held}),
        Operation::Reject { hold, reason } => {
            json!({"hold": hold, "reason": str::from_utf8(reason).unwrap()})
        }
        Operation::Release { hold } => json!({"hold": hold}),
        Operation::Join(deal) | Operation::Cancel(deal) => {
            let parties: Vec<_> =
                deal.parties.iter().map(|its| json!({"account": its.account, "net": its.net})).collect();
            json!({"nonce": hex::encode(deal.nonce), "until": deal.until, "parties": parties, "id": deal.id()})
        }
    };
    fields["detail"] = json!({
        "operation": detail.operation.name(),
        "arguments": arguments,
        "linked": detail.linked,
        "tag": detail.tag.map(hex::encode),
        "digest": detail.digest,
        "is_return": detail.is_return,
    });
    fields
}

/// None if it proves nothing.
fn line_proves(genesis: &Genesis, receipt: &[u8]) -> Option<Value> {
    let receipt: LineReceipt = borsh::from_slice(receipt).ok()?;
    receipt.check_from(EpochChain::new(genesis)).ok()?;
    let (line, outcome) = (describe(receipt.line.as_ref()), receipt.outcome.name());
    Some(json!({"height": receipt.height, "index": receipt.index(), "line": line, "outcome": outcome}))
}

/// Settles lines of every kind, and returns their receipts. The first has several lines, and nobody has signed the last.
pub fn settle_every_kind(chain: &mut Chain) -> Vec<(&'static str, Receipt)> {
    let until = chain.now + Duration::from_secs(10);
    let line = |operation, from, to, amount| Line::new(operation, transfer(from, to, amount));
    let mut sign = |label: Option<&str>, lines| {
        let action = Action::Lines(lines);
        chain.act(label.map(|label| Name::of_job(label, &action)), action)
    };
    let holds = sign(None, vec![line(Operation::Hold { until }, 1, 2, 30); 3]);
    let hold = |place: usize| holds.content.record_ids()[place].unwrap();
    let [mut payment, fee, mut back] = [(1, 2, 250), (1, 3, 1), (2, 1, 250)]
        .map(|(from, to, amount)| line(Operation::Pay, from, to, amount));
    (payment.detail.linked, payment.detail.digest) = (true, Some(Digest([0xcd; 32])));
    (payment.detail.tag, back.detail.tag, back.detail.is_return) = (Some([0xab; 16]), Some([0xab; 16]), true);
    let parties = [(1, -7), (2, 7)].map(|(account, net)| Party { account: AccountId(account), net });
    let deal = |nonce| Box::new(Deal { nonce: [nonce; 16], until, parties: parties.into() });
    let answers = vec![
        line(Operation::Accept { hold: hold(0), held: 30 }, 1, 2, 20),
        line(Operation::Reject { hold: hold(1), reason: *b"AC04" }, 1, 2, 30),
    ];
    let undecided = vec![line(Operation::Join(deal(2)), 2, 2, 0), line(Operation::Cancel(deal(2)), 2, 2, 0)];
    let submissions = [
        ("a tagged payment, linked to its fee", sign(None, vec![payment, fee])),
        ("a return", sign(None, vec![back])),
        ("three holds", holds),
        ("the first hold is accepted in part, and the second rejected", sign(None, answers)),
        ("a party joins a deal", sign(None, vec![line(Operation::Join(deal(1)), 1, 1, 7)])),
        ("the last party settles it", sign(None, vec![line(Operation::Join(deal(1)), 2, 2, 0)])),
        ("a party joins another deal and cancels it", sign(None, undecided)),
        (
            "the issuer issues and redeems",
            sign(
                Some("funding"),
                vec![line(Operation::Issue, 0, 1, 900), line(Operation::Redeem, 0, 0, 400)],
            ),
        ),
    ];
    let mut receipts =
        Vec::from(submissions.map(|(about, submission)| (about, settle(chain, &[&[submission]], 0))));
    chain.now = until;
    let other = chain.pay(1, 2, 1);
    receipts.push(("the ledger releases the third hold", settle(chain, &[&[other]], 1)));
    for (about, receipt) in &receipts {
        assert!(receipt.inclusion.entry.outcomes.iter().all(|outcome| outcome.is_success()), "{about}");
    }
    receipts
}

/// `whole` has two lines.
pub fn line_receipts(genesis: &Genesis, whole: &Receipt) -> Value {
    let [first, second] = [0, 1].map(|number| whole.of_line(number).unwrap());
    let cases = [
        ("the first line", first.clone()),
        ("the second line", second.clone()),
        ("a changed outcome", LineReceipt { outcome: Outcome::LinkedFailed, ..first.clone() }),
        ("another line's salt", LineReceipt { salt: second.salt, ..first.clone() }),
        ("another line's number", LineReceipt { number: 1, ..first }),
    ];
    json!(cases.map(|(about, its)| json!({"about": about, "receipt": hex_of(&its), "proves": line_proves(genesis, &encode(&its))})))
}

#[test]
fn the_receipt_of_one_line_proves_that_line_or_nothing() {
    for case in cases(&vectors("receipts")["lines"]) {
        assert_eq!(
            json!(line_proves(&genesis(), &bytes(&case["receipt"]))),
            case["proves"],
            "{}",
            case["about"]
        );
    }
}
