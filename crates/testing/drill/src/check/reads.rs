//! Each answer to a read, against the replay. How fresh it had to be is in `order`.

use switchyard_types::Scope;

use super::{Case, Findings, Promise, at};
use crate::record::{Answer, Question, Read, Route};

pub fn check(case: &Case, findings: &mut Findings) {
    for read in &case.record.reads {
        if read.answer != Answer::None && !case.rollbacks.undid(&read.answer, read.span) {
            findings.require(Promise::SameState, is_right(case, read), || describe(read));
        }
    }
    let Some(end) = case.record.end else { return };
    for &validator in &case.honest {
        let is_final = |read: &&Read| {
            let at_end =
                matches!(read.question, Question::Balances { height, .. } if height == Some(end.height));
            at_end && read.route == Route::Direct(validator)
        };
        let answer = case.record.reads.iter().rfind(is_final).map(|read| &read.answer);
        let describe = || format!("validator {validator} answers {answer:?} at the last height");
        findings.require(Promise::SameState, matches!(answer, Some(Answer::Balances { .. })), describe);
    }
}

pub fn describe(Read { question, route, span, answer }: &Read) -> String {
    format!(
        "{route:?} {}: {:.200} got {:.200}",
        at(span.began),
        format!("{question:?}"),
        format!("{answer:?}")
    )
}

fn is_right(case: &Case, read: &Read) -> bool {
    match (&read.question, &read.answer) {
        (Question::Balances { accounts, height: asked }, Answer::Balances { height, balances }) => {
            let replayed =
                accounts.iter().map(|account| Some(case.books.holding(*account, *height)?.balance));
            asked.is_none_or(|asked| asked == *height)
                && *height <= case.chain.height()
                && replayed.eq(balances.iter().copied().map(Some))
        }
        (Question::Receipt { payer, id }, Answer::Receipt(placement)) => {
            case.is_placed((Scope::Account(*payer), *id), placement)
        }
        (question, Answer::Refused(cause)) => match (cause.as_str(), read.route) {
            ("behind" | "busy" | "unavailable", _) => true,
            ("not_found", _) => matches!(question, Question::Receipt { .. }),
            ("pruned", Route::Direct(validator)) => {
                case.record.setup.pruning || case.timeline.was_away(validator)
            }
            ("pruned", _) => case.record.setup.pruning,
            _ => false,
        },
        _ => false,
    }
}
