//! Each answer to a submission, against the chain.

use foldhash::HashSet;
use switchyard_types::{After, Cut, Entry, Height, Lookup, Name, Scope};

use super::books::{Key, key_of};
use super::{Case, Findings, Promise, at};
use crate::record::{Answer, Placement, Write};

pub fn check(case: &Case, findings: &mut Findings) {
    let may_settle = case.record.writes.iter().filter(|write| !had_no_effect(&write.answer));
    let may_settle: HashSet<_> = may_settle.map(|write| key_of(&write.submission)).collect();
    for write in &case.record.writes {
        let Write { submission, route, span, answer } = write;
        let (key, id) = (key_of(submission), submission.content.id);
        let found = case.books.entries.get(&key);
        let settled = found.is_some_and(|(_, entry)| entry.submission.content == submission.content);
        let describe = || {
            let chain = found
                .map_or("no block".into(), |(height, entry)| format!("block {height}, {:?}", entry.outcomes));
            format!("{id} got {answer:?} by {route:?} {}; its id is in {chain}", at(span.ended))
        };
        match answer {
            Answer::Receipt(_) if case.rollbacks.undid(answer, *span) => {}
            Answer::Receipt(placement) => {
                findings.require(Promise::Durable, settled && case.is_placed(key, placement), describe);
            }
            Answer::Refused(cause) => {
                let true_word = match cause.as_str() {
                    _ if had_no_effect(answer) => !settled || may_settle.contains(&key),
                    "outcome_unknown" | "early" | "full" => true,
                    "out_of_order" => found
                        .filter(|_| settled)
                        .is_none_or(|(height, entry)| case.follows_its_predecessor(*height, entry)),
                    "conflict" => !settled && (found.is_some() || case.rollbacks.may_have_undone(*span)),
                    _ => !settled,
                };
                findings.require(Promise::Refusals, true_word, describe);
            }
            Answer::Garbled(_) | Answer::Balances { .. } => {
                findings.require(Promise::Certified, false, describe)
            }
            Answer::None => {}
        }
    }
}

/// Whether the answer says that this attempt has had no effect and will have none.
fn had_no_effect(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(cause) if ["busy", "behind", "unavailable"].contains(&cause.as_str()))
}

impl Case<'_> {
    /// Whether the entry had to wait for another, and the chain has that one before it. Only then may it settle after
    /// `out_of_order`.
    fn follows_its_predecessor(&self, height: Height, entry: &Entry) -> bool {
        let content = &entry.submission.content;
        let is_earlier =
            |(its_height, its): &(Height, &Entry)| (*its_height, its.index) < (height, entry.index);
        let after = content.terms.after.map(|After { scope, id }| (scope, Lookup::Id(id)));
        let mut wanted = Vec::from_iter(after);
        if let Some(Name { label, cut: Cut::Offsets(offsets), .. }) = &content.name {
            for ((actor, _), offset) in content.action.actors().into_iter().zip(offsets) {
                wanted.extend(
                    offset
                        .first
                        .checked_sub(1)
                        .map(|line| (actor, Lookup::Line { label: label.clone(), line })),
                );
            }
        }
        let is_held = |(scope, lookup): &(Scope, Lookup)| {
            self.books
                .entries
                .values()
                .any(|its| is_earlier(its) && its.1.submission.content.is_found_by(*scope, lookup))
        };
        !wanted.is_empty() && wanted.iter().all(is_held)
    }

    pub fn is_placed(&self, key: Key, Placement { height, block, index, outcomes }: &Placement) -> bool {
        let same = |(found, entry): &(Height, &Entry)| {
            (found, entry.index, &entry.outcomes) == (height, *index, outcomes)
        };
        self.books.entries.get(&key).is_some_and(same) && self.chain.hash_at(*height) == Some(*block)
    }
}
